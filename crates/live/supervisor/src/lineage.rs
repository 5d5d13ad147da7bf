//! The history of a run's generations.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use slotsim_types::ProtocolTime;

use crate::checkpoint::CheckpointId;
use crate::entry::Start;
use crate::failure::Failure;
use crate::generation::{Generation, GenerationId};
use crate::settings::HostIndex;

/// The generations of a run that have started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// The current one is last.
    pub generations: Vec<(Arc<Generation>, Arc<Start>)>,
    /// The current host of each node.
    pub node_hosts: Vec<HostIndex>,
}

impl Lineage {
    /// Returns each generation with the time from which its records may differ from those of another timeline. A wall clock
    /// that keeps running on some host passes the start time before the generation starts, and begins no other timeline.
    pub fn list_branch_times(&self, is_wall_clock: bool) -> Vec<(GenerationId, Option<ProtocolTime>)> {
        let mut processes = BTreeSet::new();
        Vec::from_iter(self.generations.iter().map(|(generation, start)| {
            let is_continued = is_wall_clock && generation.members.values().any(|process| processes.contains(process));
            processes.extend(generation.members.values().copied());
            (generation.id, (!is_continued).then_some(start.time))
        }))
    }

    /// Iterates over the starts that have followed a [`Failure::ScheduleMismatch`].
    pub fn iter_mismatches(&self) -> impl Iterator<Item = &Start> {
        let starts = self.generations.iter().map(|(_, start)| &**start);
        starts.filter(|start| start.failures.contains(&Failure::ScheduleMismatch))
    }

    /// Returns whether a virtual run can guide the nodes: none has restarted from its disk, and no prediction was wrong.
    pub fn is_predictable(&self) -> bool {
        let is_exact = |start: &Start| start.time == ProtocolTime::ZERO || start.get_replay().is_some();
        self.generations.iter().all(|(_, start)| is_exact(start)) && self.iter_mismatches().next().is_none()
    }

    /// Returns the host whose part of `checkpoint` has each node.
    pub fn list_node_hosts_at(&self, checkpoint: CheckpointId) -> Vec<HostIndex> {
        let mut node_hosts = self.node_hosts.clone();
        for (_, start) in self.generations.iter().rev().take_while(|(it, _)| it.id > checkpoint.generation) {
            start.moves.iter().for_each(|it| node_hosts[it.node.as_usize()] = it.from_host);
        }
        node_hosts
    }
}
