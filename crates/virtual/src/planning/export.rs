//! Turns the saved machines of a virtual run into the canonical states of their nodes.

use super::PlanningEngine;
use crate::{
    archive::SharedChain,
    chain_entries::{ChainEntries, ChainEntry},
    disk::DiskContents,
    error::Result,
    guiding_run::GuideState,
    node_states::{NodeStates, StateHeader},
};
use slotsim_machine::{Machine, NodeState, QueuedEvent};
use slotsim_state::{Environment, Rewriter, SavedState, Saver, Section};
use slotsim_types::Slot;
use std::{collections::BTreeMap, ops::Range};

/// All nodes of a virtual run between two slots.
#[derive(Clone)]
pub struct SavedCluster(pub(crate) NodeStates);

pub struct ExportedNode {
    pub state: NodeState,
    /// The number of its committed blocks.
    pub chain_length: usize,
    /// By height, those of them that may differ from [`SavedCluster::get_chain`].
    pub own_entries: BTreeMap<usize, ChainEntry>,
}

impl SavedCluster {
    /// Returns the slot that the cluster runs next.
    pub fn get_slot(&self) -> Slot {
        self.0.header.next_slot
    }

    /// Returns at each height a block that some disk has committed. After a fork they need not form one chain.
    pub fn get_chain(&self) -> &ChainEntries {
        &self.0.chain.entries
    }

    /// Returns everything except [`SavedCluster::get_chain`], which grows with the run.
    pub fn save_without_chain(&self) -> SavedState {
        let NodeStates { header, machines, values, chain: _ } = &self.0;
        let mut saver = Saver::with_shared_values(values);
        saver.save_value(header);
        saver.save_value(machines);
        saver.into()
    }

    /// Reverses [`SavedCluster::save_without_chain`].
    pub fn load_with_chain(saved: SavedState, entries: ChainEntries) -> Result<SavedCluster> {
        let (header, machines): (StateHeader, Vec<Section>) = saved.load_root(&Environment::default())?;
        let values = SavedState { root: Default::default(), ..saved };
        Ok(SavedCluster(NodeStates { header, machines, values, chain: SharedChain { entries } }))
    }
}

impl PlanningEngine {
    /// Returns the state from which [`crate::run_guide`] continues `cluster`.
    pub fn create_guide_state(&self, cluster: &SavedCluster) -> GuideState {
        GuideState::new(&self.setup, &cluster.0)
    }

    /// Loads the nodes with the ids in `indices` through `rewriter`, and passes each to `on_node`. `chain` is what `rewriter` makes
    /// of the cluster's chain.
    pub fn export_nodes(
        &self,
        (cluster, chain): (&SavedCluster, &ChainEntries),
        indices: Range<usize>,
        rewriter: Option<Rewriter>,
        mut on_node: impl FnMut(ExportedNode),
    ) -> Result<()> {
        let (environment, chain) = (self.setup.create_wrapping_environment(), SharedChain { entries: chain.clone() });
        let mut loader = cluster.0.values.create_loader(&environment).with_rewriter(rewriter);
        for section in &cluster.0.machines[indices] {
            let (machine, events): (Machine<DiskContents>, Vec<QueuedEvent>) = loader.load_section(section)?;
            let (machine, contents) = machine.split_contents();
            let (chain_length, own_entries) = contents.archive.list_own_entries(&chain);
            let state = NodeState { activity: machine.into_activity(), events, disk: contents.into_state(&chain) };
            on_node(ExportedNode { state, chain_length, own_entries });
        }
        Ok(())
    }
}
