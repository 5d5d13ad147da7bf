//! The state that a prefix of the log defines. It is equal in every process.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use slotsim_types::{Nanos, NodeId, ProtocolTime, Slot};

use crate::checkpoint::{Checkpoint, CheckpointId, CheckpointPlan};
use crate::entry::{Entry, InputEntry, Start};
use crate::generation::{Generation, GenerationId};
use crate::lineage::Lineage;
use crate::settings::{JoinedHost, ProcessId, Settings};

/// The bound of a run whose clock has never been allowed to start.
pub(crate) const INITIAL_BOUND: ProtocolTime = ProtocolTime::from_nanos(-1);
/// A checkpoint is this long after the bound. Inputs and the crashes of a slot's start directly follow the bound, and a
/// checkpoint cannot share their time.
const CHECKPOINT_OFFSET: Nanos = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogState {
    pub applied_length: usize,
    /// Transient inputs do not count.
    pub input_count: usize,
    pub bound: ProtocolTime,
    /// No client has read the record of a later slot, unless the wall clock has run on without a majority.
    pub saved_slot: Slot,
    /// `saved_slot` at the last `Start`.
    pub saved_slot_at_start: Slot,
    pub lineage: Lineage,
    pub joined_hosts: Vec<JoinedHost>,
    /// The generation in which each node last lost its store.
    pub loss_generations: BTreeMap<NodeId, GenerationId>,
    /// The last complete checkpoint, unless nodes have restarted from their disks since.
    pub checkpoint: Option<Checkpoint>,
    pub pending_checkpoint: Option<CheckpointPlan>,
    pub last_begun_checkpoint: CheckpointId,
    /// The nodes whose stores lacked flushed data at a replay, until a checkpoint or [`Entry::FinalizeMoves`] shows that they
    /// have written it again.
    pub incomplete_nodes: BTreeSet<NodeId>,
    /// The last generation, until its `Start`.
    unstarted_generation: Option<Arc<Generation>>,
    pub last_input_time: ProtocolTime,
    request_ids: BTreeMap<ProcessId, RequestIds>,
}

/// The requests of one process that have been applied.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct RequestIds {
    last_contiguous_id: u64,
    later_ids: BTreeSet<u64>,
}

impl RequestIds {
    fn insert(&mut self, id: u64) {
        self.later_ids.insert(id);
        while self.later_ids.remove(&(self.last_contiguous_id + 1)) {
            self.last_contiguous_id += 1;
        }
    }

    fn contains(&self, id: u64) -> bool {
        id <= self.last_contiguous_id || self.later_ids.contains(&id)
    }
}

impl LogState {
    pub fn new(settings: &Settings) -> LogState {
        LogState {
            applied_length: 0,
            input_count: 0,
            bound: INITIAL_BOUND,
            saved_slot: Slot::GENESIS,
            saved_slot_at_start: Slot::GENESIS,
            lineage: Lineage { generations: Vec::new(), node_hosts: settings.node_hosts.clone() },
            joined_hosts: Vec::new(),
            loss_generations: BTreeMap::new(),
            checkpoint: Some(Checkpoint::default()),
            pending_checkpoint: None,
            last_begun_checkpoint: CheckpointId::GENESIS,
            incomplete_nodes: BTreeSet::new(),
            unstarted_generation: None,
            last_input_time: ProtocolTime::ZERO,
            request_ids: BTreeMap::new(),
        }
    }

    /// Applies the next `entries`, and returns their inputs with the final times.
    pub fn apply_entries(&mut self, entries: &[Entry]) -> Vec<InputEntry> {
        self.applied_length += entries.len();
        entries.iter().filter_map(|entry| self.apply_entry(entry)).collect()
    }

    fn apply_entry(&mut self, entry: &Entry) -> Option<InputEntry> {
        match entry {
            // A proposal is repeated until its proposer sees it committed.
            _ if self.contains_entry(entry) => {}
            Entry::Generation(generation) => self.unstarted_generation = Some(generation.clone()),
            Entry::Start(start) => {
                let generation = self.unstarted_generation.take()?;
                self.apply_start(generation, start);
            }
            Entry::BeginCheckpoint { holders, .. } => {
                let id = CheckpointId { generation: self.get_generation()?.id, time: self.bound + CHECKPOINT_OFFSET };
                self.last_begun_checkpoint = id;
                self.pending_checkpoint = Some(CheckpointPlan { id, holders: (**holders).clone() });
            }
            Entry::CompleteCheckpoint(checkpoint) => {
                (self.checkpoint, self.pending_checkpoint) = (Some((**checkpoint).clone()), None);
                self.incomplete_nodes.clear();
            }
            Entry::Join(host) => self.joined_hosts.push((**host).clone()),
            Entry::Bound(time) | Entry::ConditionalBound { time, .. } => self.bound = *time,
            Entry::FinalizeMoves => {
                let (_, start) = self.lineage.generations.last()?;
                self.incomplete_nodes.retain(|node| !start.placement.previous_stores.contains_key(node));
            }
            Entry::SavedSlot(slot) => self.saved_slot = *slot,
            Entry::Input(input) => {
                self.request_ids.entry(input.process).or_default().insert(input.request_id);
                self.input_count += usize::from(!input.is_transient);
                self.last_input_time = input.time.max(self.bound + 1).max(self.last_input_time);
                return Some(InputEntry { time: self.last_input_time, ..input.clone() });
            }
        }
        None
    }

    fn apply_start(&mut self, generation: Arc<Generation>, start: &Arc<Start>) {
        (self.bound, self.pending_checkpoint) = (self.bound.max(start.time - 1), None);
        self.saved_slot_at_start = self.saved_slot;
        self.loss_generations.extend(start.losses.keys().map(|&node| (node, generation.id)));
        match start.get_replay() {
            _ if start.time == ProtocolTime::ZERO => {}
            Some(replay) => self.incomplete_nodes.extend(start.losses.keys().chain(&replay.outdated_nodes)),
            None => (self.checkpoint, self.incomplete_nodes) = (None, BTreeSet::new()),
        }
        start.moves.iter().for_each(|it| self.lineage.node_hosts[it.node.as_usize()] = it.to_host);
        self.lineage.generations.push((generation, start.clone()));
    }

    /// Returns whether `entry` would change nothing.
    pub fn contains_entry(&self, entry: &Entry) -> bool {
        match entry {
            Entry::Generation(_) | Entry::Start(_) => false,
            Entry::BeginCheckpoint { previous, .. } => *previous != self.last_begun_checkpoint,
            Entry::CompleteCheckpoint(it) => self.pending_checkpoint.as_ref().is_none_or(|plan| plan.id != it.id),
            Entry::Join(host) => self.joined_hosts.iter().any(|it| it.id == host.id),
            Entry::FinalizeMoves => !self.has_reversible_moves(),
            Entry::Bound(time) => *time <= self.bound,
            Entry::ConditionalBound { max_previous, time } => *time <= self.bound || *max_previous < self.bound,
            Entry::SavedSlot(slot) => *slot <= self.saved_slot,
            Entry::Input(input) => {
                self.request_ids.get(&input.process).is_some_and(|ids| ids.contains(input.request_id))
            }
        }
    }

    /// Returns whether the last generation has previous stores, and lacks its [`Entry::FinalizeMoves`].
    pub fn has_reversible_moves(&self) -> bool {
        let starts = self.lineage.generations.last().into_iter();
        starts
            .flat_map(|(_, start)| start.placement.previous_stores.keys())
            .any(|it| self.incomplete_nodes.contains(it))
    }

    /// Returns whether the store of `node`, whose last checkpoint is at `checkpoint_time`, may lack what it had flushed before
    /// a replay. Its own checkpoint counts too, because a restored log may end before the entry that completes it.
    pub fn is_store_incomplete(&self, node: NodeId, checkpoint_time: Option<ProtocolTime>) -> bool {
        let has_lacked_data = |start: &Start| {
            start.losses.contains_key(&node) || start.get_replay().is_some_and(|it| it.outdated_nodes.contains(&node))
        };
        let mut later_starts =
            self.lineage.generations.iter().rev().take_while(|(_, start)| Some(start.time) >= checkpoint_time);
        self.incomplete_nodes.contains(&node) && later_starts.any(|(_, start)| has_lacked_data(start))
    }

    pub fn get_generation(&self) -> Option<&Arc<Generation>> {
        self.lineage.generations.last().map(|(generation, _)| generation)
    }

    pub fn is_in_lineage(&self, id: GenerationId) -> bool {
        id == GenerationId::default() || self.lineage.generations.iter().rev().any(|(it, _)| it.id == id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conditional_bound_applies_only_after_a_bound_that_its_proposer_has_allowed() {
        for (previous, expected) in [(5, 30), (10, 30), (11, 11), (40, 40)] {
            let [previous, max_previous, time, expected] = [previous, 10, 30, expected].map(ProtocolTime::from_nanos);
            let mut state = LogState::new(&Settings::default());
            state.apply_entries(&[Entry::Bound(previous), Entry::ConditionalBound { max_previous, time }]);
            assert_eq!(state.bound, expected);
        }
    }
}
