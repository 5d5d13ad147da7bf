//! The entries of the replicated log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use slotsim_types::{Nanos, NodeId};

use crate::settings::{HostIndex, ProcessId};

const MAX_VOTING_HOST_COUNT: usize = 5;

/// The default, number 0, stands for the time before the log's first entry, and is part of every lineage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GenerationId {
    /// Increases along a lineage. An attempt that fails leaves a gap.
    pub number: u64,
    /// Random, so that the generations of two timelines differ.
    pub id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Address {
    Host(HostIndex),
    Coordinator(ProcessId),
}

impl Address {
    pub fn get_host(self) -> Option<HostIndex> {
        if let Address::Host(host) = self { Some(host) } else { None }
    }
}

/// The processes that run the nodes together. A process that starts later needs another generation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Generation {
    pub id: GenerationId,
    pub coordinator: ProcessId,
    pub members: BTreeMap<HostIndex, ProcessId>,
    /// The hosts whose nodes have moved, in this generation or an earlier one. Empty on the wall clock.
    pub excluded_hosts: BTreeSet<HostIndex>,
}

impl Generation {
    /// Returns up to five hosts, and the coordinator if their number is even.
    pub fn list_voters(&self) -> Vec<Address> {
        let mut voters: Vec<_> = self.members.keys().take(MAX_VOTING_HOST_COUNT).copied().map(Address::Host).collect();
        if voters.len().is_multiple_of(2) {
            voters.push(Address::Coordinator(self.coordinator));
        }
        voters
    }

    pub(crate) fn iter_addresses(&self) -> impl Iterator<Item = Address> {
        self.members.keys().copied().map(Address::Host).chain([Address::Coordinator(self.coordinator)])
    }
}

/// Starts a generation: the nodes that do not run start from their disks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restart {
    /// No node has reached it. A wall clock that still runs on some member ignores it.
    pub time: Nanos,
    /// The members whose nodes did not run. The nodes of the others continue.
    pub restarted_hosts: BTreeSet<HostIndex>,
    /// The nodes that start with an empty disk.
    pub losses: BTreeMap<NodeId, LossCause>,
    pub moves: Vec<NodeMove>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum LossCause {
    #[error("on a host that does not answer")]
    HostSilent,
    #[error("absent")]
    Absent,
    #[error("damaged")]
    Damaged,
    #[error("from another timeline of the run")]
    Foreign,
    #[error("older than recorded")]
    Outdated,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeMove {
    pub node: NodeId,
    pub from_host: HostIndex,
    pub to_host: HostIndex,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputEntry {
    /// The process that submitted it.
    pub process: ProcessId,
    pub request_id: u64,
    /// In the log this is the submitted `min_time`, and in [`Output::ApplyInput`](crate::Output::ApplyInput) the final time.
    pub time: Nanos,
    pub data: Arc<[u8]>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Entry {
    Generation(Arc<Generation>),
    /// Directly follows its `Generation`, and proves that every member has stored that.
    Restart(Arc<Restart>),
    Bound(Nanos),
    Input(InputEntry),
}
