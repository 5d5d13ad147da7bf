//! The modelled state of all nodes at the start of a segment.

use crate::{error::Result, tables::Definitions};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::{Environment, ReuseSharedValues, SavedState, Saver};
use slotsim_types::{Blob, Slot};
use slotsim_virtual::planning::{ChainEntries, SavedCluster};

/// [`crate::expand`] turns it into the real state. It contains neither the chain nor an execution state, and only the build that
/// planned it can read it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Boundary {
    slot: Slot,
    /// The cluster, and the definitions that it needs beside those of the chain.
    contents: Blob,
}

impl Boundary {
    pub(crate) fn new(cluster: &SavedCluster, definitions: &Definitions) -> Boundary {
        let mut saver = Saver::default();
        saver.save_value(&cluster.save_without_chain());
        saver.save_value(definitions);
        Boundary { slot: cluster.get_slot(), contents: Blob(SavedState::from(saver).to_bytes()) }
    }

    /// Returns the first slot of the segment.
    pub fn get_slot(&self) -> Slot {
        self.slot
    }

    /// `chain` is the modelled one of the pieces up to the boundary.
    pub(crate) fn load_contents(&self, chain: ChainEntries) -> Result<(SavedCluster, Definitions)> {
        let environment = Environment::default().with_value(ReuseSharedValues);
        let (cluster, definitions) = SavedState::from_bytes(self.contents.0.clone())?.load_root(&environment)?;
        Ok((SavedCluster::load_with_chain(cluster, chain)?, definitions))
    }
}
