//! The history of a run's generations.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use slotsim_types::{ProtocolTime, Slot};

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

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BranchPoint {
    /// The first slot that was not saved, or 0 if none was.
    Slot(Slot),
    /// A log of format 1 has only the start time, which clocks that are ahead or a stall separate from that slot.
    Time(ProtocolTime),
}

impl Lineage {
    /// Returns each generation with the point from which its records may differ from those of another timeline. A wall clock
    /// that keeps running on some host saves further slots before the generation starts, and begins no other timeline.
    pub fn list_branch_points(&self, is_wall_clock: bool) -> Vec<(GenerationId, Option<BranchPoint>)> {
        let mut processes = BTreeSet::new();
        Vec::from_iter(self.generations.iter().map(|(generation, start)| {
            let is_continued = is_wall_clock && generation.members.values().any(|process| processes.contains(process));
            processes.extend(generation.members.values().copied());
            let point = match start.saved_slot {
                Some(Slot::GENESIS) => BranchPoint::Slot(Slot::GENESIS),
                Some(slot) => BranchPoint::Slot(slot + 1),
                None => BranchPoint::Time(start.time),
            };
            (generation.id, (!is_continued).then_some(point))
        }))
    }

    /// Iterates backwards over the starts at the end that are [admission-only](Start::is_admission_only).
    pub fn iter_trailing_admissions(&self) -> impl Iterator<Item = &Start> {
        self.generations.iter().rev().map(|(_, start)| &**start).take_while(|start| start.is_admission_only())
    }

    /// Returns whether the current generation is [admission-only](Start::is_admission_only).
    pub fn is_admission_only(&self) -> bool {
        self.iter_trailing_admissions().next().is_some()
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
