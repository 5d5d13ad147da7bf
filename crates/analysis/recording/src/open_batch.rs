//! The flat accumulators of one slot, and their conversion to a batch that is independent of the input order.

use crate::{
    arrivals::{Arrival, ArrivalGroup, ArrivalKey, Arrivals, TrueTimes},
    batch::{Action, CounterKind, FailureReport, History, HostDelay, Milestone, SampleKind, SlotBatch},
    clocks::ClockHistory,
    entry::SlowRetrieval,
    histogram::{Histogram, get_percentile_rank},
    input::RetrievalResult,
};
use slotsim_state::Saveable;
use slotsim_types::{
    BidBasis, Bitmap, BlockRef, Config, Digest, Event, FrozenView, Nanos, NodeId, Outcome, PayloadId, ProtocolTime,
    Slot,
};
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

#[derive(Default, Saveable)]
pub struct OpenBatch {
    pub slot: Slot,
    actions: Vec<Action>,
    action_indices_by_slot: HashMap<Slot, Vec<u32>>,
    steps: Vec<Step>,
    samples: Vec<((Slot, SampleKind), Vec<u16>)>,
    /// The bin of each [`crate::Measurement::WallTimeToSaveAfterRestart`].
    pub restart_wall_bins: BTreeMap<(NodeId, Slot), u16>,
    pub arrivals: Vec<(ArrivalKey, Vec<Arrival>)>,
    /// The true time of each vote, by its slot.
    vote_times: Vec<(Slot, Vec<(ProtocolTime, NodeId)>)>,
    /// A node, with the bytes and the messages that it sent.
    pub node_traffic: Vec<(NodeId, u64, u64)>,
    pub commitments: BTreeMap<BlockRef, Digest>,
    /// Of the proposed blocks whose basis is not the default.
    pub bid_bases: BTreeMap<BlockRef, BidBasis>,
    counters: Vec<((Slot, CounterKind), u64)>,
    pub milestones: Vec<Milestone>,
    pub retrievals: Vec<(NodeId, Slot, RetrievalResult)>,
    /// The asked node, the payload's slot, and the times of the request and of its failure.
    pub failed_retrievals: Vec<(NodeId, Slot, ProtocolTime, ProtocolTime)>,
    pub slow_retrievals: Vec<SlowRetrieval>,
    /// The holders of a shard, by the payload's slot and the time of a failed retrieval.
    pub holders_at_failure: BTreeMap<(Slot, ProtocolTime), Bitmap>,
    /// By the payload's slot, the validators that repaired their shard.
    pub repairs: BTreeMap<Slot, Bitmap>,
    pub last_repair_times: BTreeMap<NodeId, ProtocolTime>,
    pub disk_loss_times: Vec<ProtocolTime>,
    pub timely_views: Vec<(NodeId, FrozenView)>,
    /// By the block's slot, the validators that froze a view without its payload.
    pub viewers_without_payload: BTreeMap<Slot, Bitmap>,
    /// The true time of each such view.
    pub view_times_without_payload: Vec<((Slot, NodeId), ProtocolTime)>,
    pub full_queue_nodes: Bitmap,
    pub failures: Vec<FailureReport>,
    /// When a node first reported the record of each slot.
    first_save_times: BTreeMap<Slot, ProtocolTime>,
    /// See [`crate::ShardWrites::writers`].
    pub shard_writers: BTreeMap<PayloadId, Bitmap>,
    /// By its `saved_slot`, the validators that recorded [`crate::Measurement::CustodyComplete`].
    pub complete_validators: BTreeMap<Slot, Bitmap>,
    pub proof_delays: Vec<Nanos>,
    pub timer_delays: Vec<Nanos>,
    pub traced: Vec<(ProtocolTime, NodeId, Event)>,
}

/// The arrivals and votes that are samples of a sealed batch.
pub struct UnroundedSamples {
    pub arrivals: Vec<(ArrivalKey, Vec<Arrival>)>,
    vote_times: Vec<(Slot, Vec<(ProtocolTime, NodeId)>)>,
}

impl UnroundedSamples {
    /// `clocks` must cover the batch.
    pub fn into_true_times(self, config: &Config, clocks: &ClockHistory) -> TrueTimes {
        let arrivals = self
            .arrivals
            .iter()
            .filter_map(|(key, samples)| Some((*key, clocks.find_extreme_arrivals(config, key, samples)?)));
        let quorum_votes = self.vote_times.into_iter().filter_map(|(slot, mut votes)| {
            let time = if config.stakes.is_some() {
                votes.sort_unstable();
                config.find_quorum_value(votes)?
            } else {
                let index = Some(config.get_quorum() - 1).filter(|&index| index < votes.len())?;
                votes.select_nth_unstable(index).1.0
            };
            Some((slot, time - config.get_slot_start(slot)))
        });
        TrueTimes { arrivals: arrivals.collect(), quorum_votes: quorum_votes.collect() }
    }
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

    #[inline]
    pub fn add_save_time(&mut self, slot: Slot, time: ProtocolTime) {
        self.first_save_times.entry(slot).and_modify(|first_time| *first_time = time.min(*first_time)).or_insert(time);
    }

    /// Returns [`crate::BatchFailures::reports`].
    pub fn take_failure_reports(&mut self) -> Vec<(FailureReport, Slot)> {
        self.failures.sort();
        let reports = std::mem::take(&mut self.failures);
        reports.into_iter().map(|report| (report, self.find_saved_slot(report.time))).collect()
    }

    /// Returns the highest slot that a node reported as saved during this batch and before `time`.
    pub fn find_saved_slot(&self, time: ProtocolTime) -> Slot {
        self.first_save_times.iter().rfind(|&(_, &saved_at)| saved_at < time).map_or(Slot::GENESIS, |(&slot, _)| slot)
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
        self.node_traffic.extend(other.node_traffic);
        self.commitments.extend(other.commitments);
        self.bid_bases.extend(other.bid_bases);
        self.milestones.extend(other.milestones);
        self.retrievals.extend(other.retrievals);
        self.failed_retrievals.extend(other.failed_retrievals);
        self.slow_retrievals.extend(other.slow_retrievals);
        merge_bitmaps(&mut self.repairs, other.repairs);
        self.last_repair_times.extend(other.last_repair_times);
        self.disk_loss_times.extend(other.disk_loss_times);
        self.timely_views.extend(other.timely_views);
        merge_bitmaps(&mut self.viewers_without_payload, other.viewers_without_payload);
        self.view_times_without_payload.extend(other.view_times_without_payload);
        self.full_queue_nodes.union_with(&other.full_queue_nodes);
        self.failures.extend(other.failures);
        merge_bitmaps(&mut self.holders_at_failure, other.holders_at_failure);
        other.first_save_times.into_iter().for_each(|(slot, time)| self.add_save_time(slot, time));
        merge_bitmaps(&mut self.shard_writers, other.shard_writers);
        merge_bitmaps(&mut self.complete_validators, other.complete_validators);
        self.proof_delays.extend(other.proof_delays);
        self.timer_delays.extend(other.timer_delays);
        self.traced.extend(other.traced);
    }

    /// After a clock step back, a payload can have a time within the deadline although its validator has frozen a view
    /// without it. Such an arrival takes its true time. `get_late_viewers` returns those validators of earlier batches.
    pub fn correct_late_arrivals<'a>(&mut self, get_late_viewers: impl Fn(&ArrivalKey) -> Option<&'a Bitmap>) {
        for (key, arrivals) in &mut self.arrivals {
            let own_viewers = self.viewers_without_payload.get(&key.slot);
            let late_viewers = [get_late_viewers(key), own_viewers.filter(|_| key.kind == SampleKind::PayloadArrival)];
            for arrival in arrivals {
                if arrival.is_for_view && late_viewers.iter().flatten().any(|it| it.contains(arrival.validator)) {
                    arrival.bin = arrival.bin.max(arrival.report_bin);
                }
            }
        }
    }

    /// Adds [`CounterKind::EarlyViews`]. `get_late_viewers` and `get_receivers` return the validators of earlier batches.
    pub fn count_early_views<'a>(
        &mut self,
        config: &Config,
        get_late_viewers: impl Fn(&ArrivalKey) -> Option<&'a Bitmap>,
        get_receivers: impl Fn(&ArrivalKey) -> Option<&'a Bitmap>,
    ) {
        let (view_times, mut views) = (BTreeMap::from_iter(self.view_times_without_payload.drain(..)), Vec::new());
        for (key, arrivals) in self.arrivals.iter().filter(|(key, _)| key.kind == SampleKind::PayloadArrival) {
            let (late_viewers, mut receivers) =
                (get_late_viewers(key), get_receivers(key).cloned().unwrap_or_default());
            for arrival in arrivals.iter().filter(|arrival| receivers.insert(arrival.validator) && arrival.is_for_view)
            {
                let follows_view = late_viewers.is_some_and(|viewers| viewers.contains(arrival.validator))
                    || view_times
                        .get(&(key.slot, arrival.validator))
                        .is_some_and(|&time| arrival.reported_at > Some(time));
                views.extend(follows_view.then_some((key.slot, config.get_stake(arrival.validator) as u64)));
            }
        }
        views.into_iter().for_each(|(slot, stake)| self.add_count(slot, CounterKind::EarlyViews, stake));
    }

    /// Groups nodes with equal histories. `start_slots` holds the slot of each node's latest start, and the first slot
    /// whose save it times. A payload or proof before the former, or a record before the latter, is catch-up and gives no
    /// sample. `get_receivers` returns the validators that had an item before this batch.
    pub fn seal<'a>(
        mut self,
        mut start_slots: Vec<(Slot, Slot)>,
        get_receivers: impl Fn(&ArrivalKey) -> Option<&'a Bitmap>,
    ) -> (SlotBatch, Arrivals, UnroundedSamples) {
        // A count of 0 differs from an absent one: see `SlotBatch::get_queue_drop_count`.
        self.add_count(self.slot, CounterKind::QueueDrops, 0);
        std::mem::take(&mut self.full_queue_nodes).iter().for_each(|node| self.add_action(node, Action::QueueFull, 0));
        let (steps, ends) = sort_by_node(&self.steps, start_slots.len());
        let mut histories: Vec<History> = Vec::new();
        let mut history_indices: HashMap<Vec<u32>, usize> = HashMap::new();
        let mut save_bins: Vec<Vec<u16>> = vec![Vec::new(); self.actions.len()];
        let (mut begin, mut history_index, mut action_indices) = (0, 0, Vec::new());
        for (end, (start_slot, first_timed_slot)) in ends.into_iter().zip(&mut start_slots) {
            let node_steps = &steps[std::mem::replace(&mut begin, end)..end];
            let Some(first_step) = node_steps.first() else { continue };
            action_indices.clear();
            for step in node_steps {
                action_indices.push(step.action_index);
                match &self.actions[step.action_index as usize] {
                    Action::Started { is_restart: true, .. } => {
                        (*start_slot, *first_timed_slot) = (self.slot, self.slot)
                    }
                    Action::Saved(record) if record.slot >= *first_timed_slot && record.outcome != Outcome::Empty => {
                        save_bins[step.action_index as usize].push(step.bin);
                        if let Some(&bin) = self.restart_wall_bins.get(&(step.node, record.slot)) {
                            get_or_insert(&mut self.samples, (record.slot, SampleKind::WallSaved)).push(bin);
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
        let groups = self.arrivals.iter_mut().map(|(key, arrivals)| {
            let is_sample =
                |arrival: &Arrival| arrival.is_for_view || key.slot >= start_slots[arrival.validator.as_usize()].0;
            arrivals.retain(is_sample);
            (*key, ArrivalGroup::new(arrivals, get_receivers(key)))
        });
        let arrivals = Arrivals { groups: groups.collect(), commitments: self.commitments };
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
        (batch, arrivals, UnroundedSamples { arrivals: self.arrivals, vote_times: self.vote_times })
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

fn merge_bitmaps<K: Ord>(bitmaps: &mut BTreeMap<K, Bitmap>, others: BTreeMap<K, Bitmap>) {
    others.into_iter().for_each(|(key, nodes)| bitmaps.entry(key).or_default().union_with(&nodes));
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
