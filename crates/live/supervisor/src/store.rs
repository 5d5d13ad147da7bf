//! What the supervisor knows about the store of a node.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use slotsim_types::{NodeId, ProtocolTime, Slot};

use crate::generation::GenerationId;
use crate::settings::HostIndex;

/// Increases with every flush of a store, along one lineage. The agent writes `generation` and `incarnation` into the
/// store, durably, before each start of its node. A store without them has the defaults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoreVersion {
    pub generation: GenerationId,
    /// Increases whenever `position` may decrease within a generation, as after an injected disk fault.
    pub incarnation: u32,
    /// The end of the flushed part of the store's log.
    pub position: (u64, u64),
}

pub type StoreVersions = BTreeMap<NodeId, StoreVersion>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreReport {
    pub version: StoreVersion,
    /// The store itself shows that it has lost flushed data, and no fault explains that.
    pub is_damaged: bool,
    /// The node has lost data, by a fault or not, and has not been `ready` since. An unfinished rebuild alone does not count.
    pub is_unrepaired: bool,
    /// A replay has replaced the store, and some of its earlier archives are still missing.
    pub is_rebuilding: bool,
    /// The time of the last checkpoint that the store has saved. No node saves one during a replay.
    pub checkpoint_time: Option<ProtocolTime>,
    /// A protocol time that the node is known to have reached.
    pub reached_time: Option<ProtocolTime>,
    /// The slots of the last committed block and of the lock. They matter only if no host has a running node.
    pub tip_slot: Slot,
    pub lock_slot: Slot,
}

/// The store that a planned move has left on the previous host of its node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PreviousStore {
    pub host: HostIndex,
    /// The latest that was known at the move. The records of the new store replace it in every process.
    pub version: StoreVersion,
}

/// The last replay that a host has let its nodes write to their stores. The host syncs it before the first of them does.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplayCommit {
    pub generation: GenerationId,
    /// The nodes that have confirmed the write, or whose stores show that they have every write of the replay.
    pub nodes: BTreeSet<NodeId>,
}

/// A host's answer to [`Output::Fence`](crate::Output::Fence).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// Every store in the host's directory. Those of other hosts' nodes count only if a planned move is reversed.
    pub stores: BTreeMap<NodeId, StoreReport>,
    /// The nodes that have not been `ready` since their host was last in `restarted_hosts`. Only the wall clock needs them.
    pub unready_nodes: BTreeSet<NodeId>,
    /// If the host's protocol clock ran until the fence: a time that no node of any host has reached.
    pub clock_time: Option<ProtocolTime>,
    /// See [`ReplaySettings::build`](crate::ReplaySettings::build). `None` stands for that of the coordinator.
    pub build: Option<String>,
    /// The generation in which a coordinator has completed the run with this directory.
    pub final_generation: Option<GenerationId>,
    /// The ports that nodes which move here would get, and on which other programs listen.
    pub occupied_ports: BTreeSet<u16>,
    pub replay_commit: ReplayCommit,
}
