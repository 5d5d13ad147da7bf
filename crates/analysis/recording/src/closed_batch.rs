//! A batch that accepts no more inputs, and in which everything that does not depend on earlier batches is reduced.

use crate::{
    arrivals::{ArrivalGroup, ArrivalKey, Arrivals, RawArrivals, TrueTimes},
    batch::{Action, CounterKind, FailureReport, SampleKind, SlotBatch},
    entry::SlowRetrieval,
    histogram::Histogram,
    shard_log::ShardLog,
};
use slotsim_state::Saveable;
use slotsim_types::{BidBasis, Bitmap, BlockRef, Config, Event, FrozenView, NodeId, ProtocolTime, Slot};
use std::collections::BTreeMap;

/// The result of [`crate::OpenBatch::close`].
#[derive(Clone, Saveable)]
pub struct ClosedBatch {
    /// It lacks its `faults`, and the samples of `old_saves`.
    pub batch: SlotBatch,
    /// Those that [`ClosedBatch::group_arrivals`] has yet to move to `arrivals` and `true_times`.
    pub raw_arrivals: RawArrivals,
    pub arrivals: Arrivals,
    pub true_times: TrueTimes,
    pub restarted_nodes: Bitmap,
    pub(crate) old_saves: Vec<OldSave>,
    pub details: BatchDetails,
}

/// The save of a slot before the previous one. It is a sample unless it is part of a catch-up.
#[derive(Clone, Copy, Saveable)]
pub(crate) struct OldSave {
    pub node: NodeId,
    pub slot: Slot,
    pub bin: u16,
    pub wall_bin: Option<u16>,
}

/// The inputs of a slot that are no part of its [`SlotBatch`].
#[derive(Clone, Default, Saveable)]
pub struct BatchDetails {
    /// A node, with the bytes and the messages that it sent.
    pub node_traffic: Vec<(NodeId, u64, u64)>,
    /// Of the proposed blocks whose basis is not the default.
    pub bid_bases: BTreeMap<BlockRef, BidBasis>,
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
    pub failures: Vec<FailureReport>,
    /// When a node first reported the record of each slot.
    first_save_times: BTreeMap<Slot, ProtocolTime>,
    pub shards: ShardLog,
    /// By its `saved_slot`, the validators that recorded [`crate::Measurement::CustodyComplete`].
    pub complete_validators: BTreeMap<Slot, Bitmap>,
    pub traced: Vec<(ProtocolTime, NodeId, Event)>,
}

/// What the batches before a [`ClosedBatch`] say about its arrivals.
pub trait ArrivalHistory {
    /// Returns the validators that have received the item of `key`.
    fn get_receivers(&self, key: &ArrivalKey) -> Option<&Bitmap>;

    /// If `key` names a whole payload, returns the validators that have frozen a view without it.
    fn get_viewers_without_payload(&self, key: &ArrivalKey) -> Option<&Bitmap>;

    /// Returns the slot of the latest restart of `node`, or else slot 0.
    fn get_restart_slot(&self, node: NodeId) -> Slot;
}

impl ClosedBatch {
    /// After a clock step back, a payload can have a time within the deadline although its validator has frozen a view
    /// without it. Such an element of `raw_arrivals` takes its true time.
    pub fn correct_late_arrivals(&self, raw_arrivals: &mut RawArrivals, history: &dyn ArrivalHistory) {
        for (key, arrivals) in raw_arrivals {
            let own_viewers = self.details.viewers_without_payload.get(&key.slot);
            let late_viewers = [
                history.get_viewers_without_payload(key),
                own_viewers.filter(|_| key.kind == SampleKind::PayloadArrival),
            ];
            for arrival in arrivals {
                if arrival.is_for_view && late_viewers.iter().flatten().any(|it| it.contains(arrival.validator)) {
                    arrival.bin = arrival.bin.max(arrival.report_bin);
                }
            }
        }
    }

    /// Adds the [`CounterKind::EarlyViews`] of `raw_arrivals`.
    pub fn count_early_views(&mut self, config: &Config, raw_arrivals: &RawArrivals, history: &dyn ArrivalHistory) {
        let view_times = BTreeMap::from_iter(self.details.view_times_without_payload.iter().copied());
        for (key, arrivals) in raw_arrivals.iter().filter(|(key, _)| key.kind == SampleKind::PayloadArrival) {
            let late_viewers = history.get_viewers_without_payload(key);
            let mut receivers = history.get_receivers(key).cloned().unwrap_or_default();
            for arrival in arrivals.iter().filter(|arrival| receivers.insert(arrival.validator) && arrival.is_for_view)
            {
                let follows_view = late_viewers.is_some_and(|viewers| viewers.contains(arrival.validator))
                    || view_times
                        .get(&(key.slot, arrival.validator))
                        .is_some_and(|&time| arrival.reported_at > Some(time));
                if follows_view {
                    *self.batch.counters.entry((key.slot, CounterKind::EarlyViews)).or_default() +=
                        (config.get_stake(arrival.validator) >> config.get_stake_counter_shift()) as u64;
                }
            }
        }
    }

    /// Reduces `raw_arrivals` to their samples, and adds a group for each item. An item before a validator's latest restart is
    /// catch-up, and gives no sample.
    pub fn group_arrivals(&mut self, raw_arrivals: &mut RawArrivals, history: &dyn ArrivalHistory) {
        let get_restart_slot =
            |node| if self.restarted_nodes.contains(node) { self.batch.slot } else { history.get_restart_slot(node) };
        for (key, arrivals) in raw_arrivals {
            arrivals.retain(|arrival| arrival.is_for_view || key.slot >= get_restart_slot(arrival.validator));
            self.arrivals.groups.insert(*key, ArrivalGroup::new(arrivals, history.get_receivers(key)));
        }
    }

    /// Returns whether something outside the model has changed the nodes or their disks, so that their logs may be incomplete.
    pub fn has_unplanned_change(&self) -> bool {
        let is_unplanned = |action: &Action| {
            matches!(action, Action::Unobserved | Action::DiskUnreadable | Action::DiskReplaced)
                || matches!(action, Action::FutureDiskLoss { .. })
        };
        let list_shard_losers = || self.batch.list_reporters(|action| matches!(action, Action::ShardLost { .. }));
        self.details.failures.iter().any(|report| report.kind.is_disturbing())
            || self.batch.actions.iter().any(is_unplanned)
            || (self.batch.has_disk_loss()
                && !list_shard_losers().subtract(&self.batch.list_reporters(|it| *it == Action::DiskLost)).is_empty())
    }

    /// Writes what the inputs of the run decide, in an encoding that does not depend on how the nodes' events interleave.
    pub fn write_model_part(&self, writer: &mut impl std::io::Write) {
        let SlotBatch { slot, actions, histories, milestones, samples, counters, .. } = &self.batch;
        let samples = Vec::from_iter(samples.iter().filter(|((_, kind), _)| !kind.depends_on_host()));
        let counters = Vec::from_iter(counters.iter().filter(|((_, kind), _)| !kind.depends_on_host()));
        let old_saves = Vec::from_iter(self.old_saves.iter().map(|save| (save.node, save.slot, save.bin)));
        let mut raw_arrivals = Vec::from_iter(self.raw_arrivals.iter().flat_map(|(key, arrivals)| {
            arrivals.iter().map(move |arrival| (key, arrival.validator, arrival.received_at))
        }));
        raw_arrivals.sort_unstable();
        let arrivals = (&self.arrivals, &self.true_times, raw_arrivals);
        let part = (slot, actions, histories, milestones, samples, counters, old_saves, arrivals, &self.details.shards);
        borsh::to_writer(writer, &part).expect("a hasher accepts every write");
    }

    /// Adds the samples of the old saves. `get_first_timed_slot` returns the first slot whose save is no catch-up of a node.
    pub fn add_old_saves(&mut self, get_first_timed_slot: impl Fn(NodeId) -> Slot) {
        let mut samples = BTreeMap::<_, Vec<u16>>::new();
        for save in self.old_saves.drain(..).filter(|save| save.slot >= get_first_timed_slot(save.node)) {
            samples.entry((save.slot, SampleKind::Saved)).or_default().push(save.bin);
            save.wall_bin
                .iter()
                .for_each(|&bin| samples.entry((save.slot, SampleKind::WallSaved)).or_default().push(bin));
        }
        for (key, bins) in samples {
            self.batch.samples.entry(key).or_default().merge(&Histogram::from_samples(&bins));
        }
    }
}

impl BatchDetails {
    #[inline]
    pub(crate) fn add_save_time(&mut self, slot: Slot, time: ProtocolTime) {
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

    pub(crate) fn merge_from(&mut self, other: BatchDetails) {
        self.node_traffic.extend(other.node_traffic);
        self.bid_bases.extend(other.bid_bases);
        self.failed_retrievals.extend(other.failed_retrievals);
        self.slow_retrievals.extend(other.slow_retrievals);
        merge_bitmaps(&mut self.holders_at_failure, other.holders_at_failure);
        merge_bitmaps(&mut self.repairs, other.repairs);
        self.last_repair_times.extend(other.last_repair_times);
        self.disk_loss_times.extend(other.disk_loss_times);
        self.timely_views.extend(other.timely_views);
        merge_bitmaps(&mut self.viewers_without_payload, other.viewers_without_payload);
        self.view_times_without_payload.extend(other.view_times_without_payload);
        self.failures.extend(other.failures);
        other.first_save_times.into_iter().for_each(|(slot, time)| self.add_save_time(slot, time));
        self.shards.merge_from(other.shards);
        merge_bitmaps(&mut self.complete_validators, other.complete_validators);
        self.traced.extend(other.traced);
    }
}

fn merge_bitmaps<K: Ord>(bitmaps: &mut BTreeMap<K, Bitmap>, others: BTreeMap<K, Bitmap>) {
    others.into_iter().for_each(|(key, nodes)| bitmaps.entry(key).or_default().union_with(&nodes));
}
