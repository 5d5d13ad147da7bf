//! The real end state of a task, from which another task can continue without a plan.

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_planner::ClusterState;
use slotsim_regeneration::Holdings;
use slotsim_results::AuditStart;
use slotsim_state::{Environment, ReuseSharedValues, SavedState};
use slotsim_store::CommittedBlock;
use slotsim_types::{Backend, Blob, Block, Slot};
use slotsim_virtual::GuideState;
use std::sync::Arc;

/// Everything from which a cluster, its guide and its reporter start after genesis.
pub struct StartState {
    pub cluster: ClusterState,
    /// The chain that the holdings of `cluster` refer to.
    pub chain: Vec<CommittedBlock>,
    /// `None` after the conservative schedule.
    pub guide: Option<GuideState>,
    pub audit_start: Option<AuditStart>,
}

/// An encoded [`StartState`].
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct ReachedState {
    slot: Slot,
    /// A saved state with the nodes and the guide.
    machines: Blob,
    holdings: Holdings,
    chain: Vec<CommittedBlock>,
    /// With the snapshot of the block's pre-state.
    audit_start: Option<(Arc<Block>, Blob)>,
}

impl ReachedState {
    pub(super) fn encode(StartState { cluster, chain, guide, audit_start }: StartState) -> ReachedState {
        let ClusterState { slot, nodes, holdings } = cluster;
        let audit_start = audit_start.map(|(block, state)| (block, state.encode_snapshot()));
        ReachedState { slot, machines: Blob(SavedState::new(&(nodes, guide)).to_bytes()), holdings, chain, audit_start }
    }

    pub(super) fn decode(&self, backend: &dyn Backend) -> Result<StartState> {
        let ReachedState { slot, machines, holdings, chain, audit_start } = self.clone();
        let environment = Environment::default().with_value(ReuseSharedValues);
        let (nodes, guide) = SavedState::from_bytes(machines.0)?.load_root(&environment)?;
        let decode_start = |(block, snapshot)| {
            anyhow::Ok((
                block,
                backend.decode_snapshot(&snapshot).context("the audit's start has an invalid snapshot")?,
            ))
        };
        let audit_start = audit_start.map(decode_start).transpose()?;
        Ok(StartState { cluster: ClusterState { slot, nodes, holdings }, chain, guide, audit_start })
    }

    /// Returns the first slot that has not run.
    pub fn get_slot(&self) -> Slot {
        self.slot
    }
}
