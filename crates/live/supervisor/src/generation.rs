//! The processes that run the nodes together.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::settings::{HostIndex, JoinedHost, ProcessId, Settings};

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
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Generation {
    pub id: GenerationId,
    pub coordinator: ProcessId,
    pub members: BTreeMap<HostIndex, ProcessId>,
    /// The hosts whose nodes have moved, in this generation or an earlier one. Empty on the wall clock.
    pub excluded_hosts: BTreeSet<HostIndex>,
    /// The build of all its processes. `None` if they have several, or run on the wall clock.
    pub build: Option<String>,
    /// The hosts that had joined before, so that a process which lacks those entries can reach the members.
    pub joined_hosts: Vec<JoinedHost>,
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

/// Returns the hosts whose nodes have not moved away by `generation`. On the wall clock some may not be members.
pub(crate) fn list_remaining_hosts(settings: &Settings, generation: Option<&Generation>) -> BTreeSet<HostIndex> {
    let Some(generation) = generation else { return settings.hosts.clone() };
    settings.hosts.difference(&generation.excluded_hosts).chain(generation.members.keys()).copied().collect()
}
