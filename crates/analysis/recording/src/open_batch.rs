//! The flat accumulators of one slot, and their conversion to a batch that is independent of the input order.

use crate::{
    arrivals::{Arrival, ArrivalKey, Arrivals, RawArrivals, TrueTimes},
    batch::{Action, CounterKind, History, HostDelay, Milestone, SampleKind, SlotBatch},
    closed_batch::{BatchDetails, ClosedBatch, OldSave},
    histogram::{Histogram, get_percentile_rank},
    input::RetrievalResult,
};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, BlockRef, Config, Digest, Nanos, NodeId, Outcome, ProtocolTime, Slot};
use std::collections::{BTreeMap, HashMap};

/// Up to this many distinct actions are searched linearly. Only catch-up and the end of a stall produce more.
const MAX_LINEAR_SEARCH_LENGTH: usize = 24;

/// One action of one node.
#[derive(Clone, Copy, Default, Saveable)]
struct Step {
    node: NodeId,
    action_index: u32,
    /// For `Action::Saved`, the histogram bin of the time to save.
    bin: u16,
}

#[derive(Clone, Default, Saveable)]
pub struct OpenBatch {
    pub slot: Slot,
    actions: Vec<Action>,
    action_indices_by_slot: HashMap<Slot, Vec<u32>>,
    steps: Vec<Step>,
    samples: Vec<((Slot, SampleKind), Vec<u16>)>,
    /// The bin of each [`crate::Measurement::WallTimeToSaveAfterRestart`].
    pub restart_wall_bins: BTreeMap<(NodeId, Slot), u16>,
    arrivals: RawArrivals,
    /// The true time of each vote, by its slot.
    vote_times: Vec<(Slot, Vec<(ProtocolTime, NodeId)>)>,
    pub commitments: BTreeMap<BlockRef, Digest>,
    counters: Vec<((Slot, CounterKind), u64)>,
    pub milestones: Vec<Milestone>,
    pub retrievals: Vec<(NodeId, Slot, RetrievalResult)>,
    pub full_queue_nodes: Bitmap,
    pub proof_delays: Vec<Nanos>,
    pub timer_delays: Vec<Nanos>,
    pub details: BatchDetails,
}

impl OpenBatch {
    pub fn new(slot: Slot) -> OpenBatch {
        OpenBatch { slot, ..OpenBatch::default() }
    }

    #[inline]
    pub fn add_action(&mut self, node: NodeId, action: Action, bin: u16) {
        let action_index = self.intern_action(&action);
        self.steps.push(Step { node, action_index, bin });
    }

    #[inline]
    pub fn add_sample(&mut self, slot: Slot, kind: SampleKind, bin: u16) {
        get_or_insert(&mut self.samples, (slot, kind)).push(bin);
    }

    #[inline]
    pub fn add_arrival(&mut self, key: ArrivalKey, arrival: Arrival) {
        get_or_insert(&mut self.arrivals, key).push(arrival);
    }

    #[inline]
    pub fn add_vote_time(&mut self, slot: Slot, time: ProtocolTime, validator: NodeId) {
        get_or_insert(&mut self.vote_times, slot).push((time, validator));
    }

    #[inline]
    pub fn add_count(&mut self, slot: Slot, kind: CounterKind, count: u64) {
        *get_or_insert(&mut self.counters, (slot, kind)) += count;
    }

    pub fn merge_from(&mut self, other: OpenBatch) {
        let indices: Vec<u32> = other.actions.iter().map(|action| self.intern_action(action)).collect();
        self.steps
            .extend(other.steps.iter().map(|step| Step { action_index: indices[step.action_index as usize], ..*step }));
        other.samples.into_iter().for_each(|(key, bins)| get_or_insert(&mut self.samples, key).extend(bins));
        other.counters.into_iter().for_each(|((slot, kind), count)| self.add_count(slot, kind, count));
        other.arrivals.into_iter().for_each(|(key, arrivals)| get_or_insert(&mut self.arrivals, key).extend(arrivals));
        other.vote_times.into_iter().for_each(|(slot, times)| get_or_insert(&mut self.vote_times, slot).extend(times));
        self.restart_wall_bins.extend(other.restart_wall_bins);
        self.commitments.extend(other.commitments);
        self.milestones.extend(other.milestones);
        self.retrievals.extend(other.retrievals);
        self.full_queue_nodes.union_with(&other.full_queue_nodes);
        self.proof_delays.extend(other.proof_delays);
        self.timer_delays.extend(other.timer_delays);
        self.details.merge_from(other.details);
    }

    /// Groups the nodes with equal histories, and reduces the samples that no earlier batch can change.
    pub fn close(mut self, config: &Config) -> ClosedBatch {
        // A count of 0 differs from an absent one: see `SlotBatch::get_queue_drop_count`.
        self.add_count(self.slot, CounterKind::QueueDrops, 0);
        std::mem::take(&mut self.full_queue_nodes).iter().for_each(|node| self.add_action(node, Action::QueueFull, 0));
        let (steps, ends) = sort_by_node(&self.steps, config.get_node_count());
        let mut histories: Vec<History> = Vec::new();
        let mut history_indices: HashMap<Vec<u32>, usize> = HashMap::new();
        let mut save_bins: Vec<Vec<u16>> = vec![Vec::new(); self.actions.len()];
        let (mut begin, mut history_index, mut action_indices) = (0, 0, Vec::new());
        let (mut restarted_nodes, mut old_saves) = (Bitmap::default(), Vec::new());
        for end in ends {
            let node_steps = &steps[std::mem::replace(&mut begin, end)..end];
            let Some(first_step) = node_steps.first() else { continue };
            action_indices.clear();
            for step in node_steps {
                action_indices.push(step.action_index);
                match &self.actions[step.action_index as usize] {
                    Action::Started { is_restart: true, .. } => _ = restarted_nodes.insert(step.node),
                    Action::Saved(record) if record.outcome != Outcome::Empty => {
                        let (node, slot, is_restarted) = (step.node, record.slot, restarted_nodes.contains(step.node));
                        let wall_bin = self.restart_wall_bins.get(&(node, slot)).copied();
                        // After a restart in an earlier batch, the save of the previous slot is no catch-up.
                        if slot + u64::from(!is_restarted) >= self.slot {
                            save_bins[step.action_index as usize].push(step.bin);
                            if let Some(bin) = wall_bin {
                                get_or_insert(&mut self.samples, (slot, SampleKind::WallSaved)).push(bin);
                            }
                        } else if !is_restarted {
                            old_saves.push(OldSave { node, slot, bin: step.bin, wall_bin });
                        }
                    }
                    _ => {}
                }
            }
            if histories.get(history_index).is_none_or(|history| history.action_indices != action_indices) {
                history_index = history_indices.get(&action_indices).copied().unwrap_or_else(|| {
                    history_indices.insert(action_indices.clone(), histories.len());
                    histories.push(History { nodes: Bitmap::default(), action_indices: action_indices.clone() });
                    histories.len() - 1
                });
            }
            histories[history_index].nodes.insert(first_step.node);
        }

        let mut samples: BTreeMap<_, _> = self.samples.into_iter().collect();
        for (action, bins) in self.actions.iter().zip(save_bins).filter(|(_, bins)| !bins.is_empty()) {
            samples.entry((action.get_slot(), SampleKind::Saved)).or_default().extend(bins);
        }
        self.milestones.sort();
        self.retrievals.sort();
        let batch = SlotBatch {
            slot: self.slot,
            faults: Default::default(),
            actions: renumber_actions(&self.actions, &mut histories),
            histories,
            milestones: self.milestones,
            samples: samples.into_iter().map(|(key, bins)| (key, Histogram::from_samples(&bins))).collect(),
            counters: self.counters.into_iter().collect(),
            retrievals: self.retrievals,
            host_delay: summarize_host_delay(self.proof_delays, self.timer_delays),
        };
        let quorum_votes = self
            .vote_times
            .into_iter()
            .filter_map(|(slot, votes)| Some((slot, find_quorum_time(config, votes)? - config.get_slot_start(slot))));
        self.details.failed_retrievals.sort();
        self.details.slow_retrievals.sort();
        ClosedBatch {
            batch,
            raw_arrivals: self.arrivals,
            arrivals: Arrivals { groups: BTreeMap::new(), commitments: self.commitments },
            true_times: TrueTimes { arrivals: BTreeMap::new(), quorum_votes: quorum_votes.collect() },
            restarted_nodes,
            old_saves,
            details: self.details,
        }
    }

    #[inline]
    fn intern_action(&mut self, action: &Action) -> u32 {
        let found = if self.actions.len() <= MAX_LINEAR_SEARCH_LENGTH {
            self.actions.iter().rposition(|known| known == action).map(|index| index as u32)
        } else {
            let candidates = self.action_indices_by_slot.get(&action.get_slot());
            candidates.into_iter().flatten().copied().find(|&index| self.actions[index as usize] == *action)
        };
        found.unwrap_or_else(|| {
            let index = self.actions.len() as u32;
            self.action_indices_by_slot.entry(action.get_slot()).or_default().push(index);
            self.actions.push(action.clone());
            index
        })
    }
}

/// Returns the time of the Q-th of `votes`.
fn find_quorum_time(config: &Config, mut votes: Vec<(ProtocolTime, NodeId)>) -> Option<ProtocolTime> {
    if config.stakes.is_some() {
        votes.sort_unstable();
        config.find_quorum_value(votes)
    } else {
        let index = Some(config.get_quorum() as usize - 1).filter(|&index| index < votes.len())?;
        Some(votes.select_nth_unstable(index).1.0)
    }
}

#[inline]
fn get_or_insert<K: PartialEq, V: Default>(entries: &mut Vec<(K, V)>, key: K) -> &mut V {
    let index = entries.iter().rposition(|(known, _)| *known == key).unwrap_or_else(|| {
        entries.push((key, V::default()));
        entries.len() - 1
    });
    &mut entries[index].1
}

/// A stable counting sort. Returns the sorted steps and the index at which each node's steps end.
fn sort_by_node(steps: &[Step], node_count: usize) -> (Vec<Step>, Vec<usize>) {
    let mut offsets = vec![0; node_count];
    steps.iter().for_each(|step| offsets[step.node.as_usize()] += 1);
    let mut total = 0;
    for offset in &mut offsets {
        total += std::mem::replace(offset, total);
    }
    let mut sorted = vec![Step::default(); steps.len()];
    for step in steps {
        let offset = &mut offsets[step.node.as_usize()];
        sorted[*offset] = *step;
        *offset += 1;
    }
    (sorted, offsets)
}

/// Returns `actions` in order of first use by `histories`, whose indices it updates.
fn renumber_actions(actions: &[Action], histories: &mut [History]) -> Vec<Action> {
    let mut new_indices = vec![None; actions.len()];
    let mut renumbered = Vec::with_capacity(actions.len());
    for index in histories.iter_mut().flat_map(|history| &mut history.action_indices) {
        let old_index = *index as usize;
        *index = *new_indices[old_index].get_or_insert_with(|| {
            renumbered.push(actions[old_index].clone());
            renumbered.len() as u32 - 1
        });
    }
    renumbered
}

fn summarize_host_delay(mut proof_delays: Vec<Nanos>, mut delays: Vec<Nanos>) -> Option<HostDelay> {
    let get_p99 = |delays: &mut [Nanos]| {
        let index = get_percentile_rank(delays.len() as u64, 99) as usize - 1;
        (!delays.is_empty()).then(|| *delays.select_nth_unstable(index).1)
    };
    delays.extend(&proof_delays);
    Some(HostDelay { p99: get_p99(&mut delays)?, max: *delays.iter().max()?, proof_p99: get_p99(&mut proof_delays) })
}
