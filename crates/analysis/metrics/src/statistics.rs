//! Accumulates the figures of `summary.json` from batches and rows.

use crate::{
    delays::MissingReceivers,
    reason::RowOutcome,
    row::SlotRow,
    slot_statistics::{BuilderResult, RunLength, SlotStatistics},
    transactions::TransactionQueue,
};
use serde::{Deserialize, Serialize};
use slotsim_checker::Chain;
use slotsim_recording::{
    Arrivals, BinScale, CounterKind, Histogram, SampleKind, SlotBatch, find_rank, get_percentile_rank, to_milliseconds,
};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Config, Digest, Nanos, Record, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// A slot is overloaded if the host's p99 added delay exceeds this percentage of the slot, or if a message was handled
/// after a later deadline. So is one in which the clock of version 0.3.0 ran without some nodes.
const MAX_HOST_DELAY_PERCENT: Nanos = 2;
/// Timing is invalid if more than this percentage of slots is overloaded or marked.
const MAX_OVERLOADED_SLOT_PERCENT: u64 = 1;
/// Bounds the memory of `missing_receivers`. An arrival of an older item remains in `missing_arrivals`.
const MAX_MISSING_ITEM_COUNT: usize = 4096;

/// Times pooled over nodes and slots, as the upper edge in milliseconds and the count of each non-empty bin.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histograms {
    pub block_arrival_ms: Vec<(f64, u64)>,
    pub payload_arrival_ms: Vec<(f64, u64)>,
    pub proof_arrival_ms: Vec<(f64, u64)>,
    pub time_to_save_ms: Vec<(f64, u64)>,
    /// The saves that running nodes still owed at the end of the run. They rank last.
    #[serde(default)]
    pub missing_save_count: u64,
    #[serde(default)]
    pub missing_arrivals: MissingArrivals,
    /// The arrivals that rank last in their row and followed it. They are in the bins, and not in `missing_arrivals`.
    #[serde(default, skip_serializing_if = "MissingArrivals::is_empty")]
    pub late_arrivals: MissingArrivals,
    /// From the arrival of a transaction until half of the nodes have saved the proven block that includes it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub transaction_latency_ms: Vec<(f64, u64)>,
    /// The transactions without a latency at the end of the run, which rank last; `None` without `[transactions]`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsaved_transaction_count: Option<u64>,
}

/// In milliseconds. A percentile that falls among the saves of [`Histograms::missing_save_count`] is `None`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SaveTimePercentiles {
    /// The measured saves.
    pub count: u64,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

/// How often a running, honest validator reported no arrival of a published item or an overdue proof.
/// These rank last in every percentile.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize, Saveable)]
pub struct MissingArrivals {
    pub block_count: u64,
    pub payload_count: u64,
    pub proof_count: u64,
}

impl MissingArrivals {
    fn is_empty(&self) -> bool {
        *self == MissingArrivals::default()
    }

    fn get_count_mut(&mut self, kind: SampleKind) -> &mut u64 {
        match kind {
            SampleKind::BlockArrival => &mut self.block_count,
            SampleKind::PayloadArrival => &mut self.payload_count,
            SampleKind::ProofArrival => &mut self.proof_count,
            _ => unreachable!("{kind:?} is no arrival"),
        }
    }
}

#[derive(Saveable)]
pub(crate) struct Statistics {
    #[saveable(environment)]
    slot_count: u64,
    slot_duration: Nanos,
    witness_threshold: u64,
    /// The number of batches of slots 1 to `slot_count`.
    batch_count: u64,
    bin_counts: [Vec<u64>; SampleKind::COUNT],
    missing_arrivals: MissingArrivals,
    late_arrivals: MissingArrivals,
    /// The validators that `missing_arrivals` counts.
    missing_receivers: BTreeMap<(Slot, SampleKind), Bitmap>,
    /// The last slot whose row has its final times to save.
    released_slot: Slot,
    missing_save_count: u64,
    noop_run_length: u64,
    noop_run_counts: BTreeMap<u64, u64>,
    pub slots: SlotStatistics,
    pub transactions: Option<TransactionQueue>,
    pub digest: Digest,
    pub model_digest: Digest,
    overloaded_slots: Vec<u64>,
    /// It includes the slots whose rows are not final.
    marked_slots: BTreeSet<u64>,
    /// `None` once a batch has no such count.
    pub queue_drop_count: Option<u64>,
}

impl Statistics {
    pub fn new(config: &Config, slot_count: u64) -> Statistics {
        let builders = (0..config.builder_count).map(|builder| BuilderResult { builder, ..Default::default() });
        let mut slots =
            SlotStatistics { builders: builders.collect(), warmup_slots: config.warmup_slots, ..Default::default() };
        slots.delay_bound.bound_ms = to_milliseconds(config.timing.slot_duration - config.timing.observation_deadline);
        Statistics {
            slot_count,
            slot_duration: config.timing.slot_duration,
            witness_threshold: (config.get_witness_threshold() >> config.get_stake_counter_shift()) as u64,
            batch_count: 0,
            bin_counts: Default::default(),
            missing_arrivals: MissingArrivals::default(),
            late_arrivals: MissingArrivals::default(),
            missing_receivers: BTreeMap::new(),
            released_slot: Slot::GENESIS,
            missing_save_count: 0,
            noop_run_length: 0,
            noop_run_counts: BTreeMap::new(),
            slots,
            transactions: TransactionQueue::new(config),
            digest: Digest::default(),
            model_digest: Digest::default(),
            overloaded_slots: Vec::new(),
            marked_slots: BTreeSet::new(),
            queue_drop_count: Some(0),
        }
    }

    pub fn add_batch(&mut self, batch: &SlotBatch, arrivals: &Arrivals, chain: &Chain) {
        self.count_late_arrivals(arrivals);
        let is_measured = |slot: u64| slot > self.slots.warmup_slots && !self.marked_slots.contains(&slot);
        let late_saves = batch.samples.iter().filter(|&(&(slot, kind), _)| {
            kind == SampleKind::Saved && slot <= self.released_slot && is_measured(slot.0)
        });
        self.missing_save_count =
            self.missing_save_count.saturating_sub(late_saves.map(|(_, it)| it.get_count()).sum());
        let run_slots = 1..=self.slot_count;
        let samples = batch.samples.iter().map(|(&key, histogram)| (key, histogram));
        let groups = arrivals.groups.iter().filter(|(key, _)| {
            let saved = chain.get_slot(key.slot).filter(|_| key.slot <= chain.final_slot);
            !saved.is_some_and(|saved| is_other_item(&saved.record, key.item))
        });
        let arrivals = groups.map(|(key, group)| ((key.slot, key.kind), &group.times));
        let is_counted = |slot: u64| run_slots.contains(&slot) && is_measured(slot);
        for ((_, kind), histogram) in samples.chain(arrivals).filter(|((slot, _), _)| is_counted(slot.0)) {
            let counts = &mut self.bin_counts[kind as usize];
            for &(bin, count) in &histogram.0 {
                counts.resize(counts.len().max(usize::from(bin) + 1), 0);
                counts[usize::from(bin)] += u64::from(count);
            }
        }
        if run_slots.contains(&batch.slot.0) {
            self.batch_count += 1;
            if batch.counters.get(&(batch.slot, CounterKind::OverdueDeletions)) >= Some(&self.witness_threshold) {
                self.slots.overdue_deletion_slots.push(batch.slot.0);
            }
            let has_count = |kind| batch.counters.contains_key(&(batch.slot, kind));
            if has_count(CounterKind::ForcedReleases)
                || has_count(CounterKind::InputsAfterDeadline)
                || self.get_host_delay(batch) > Some(self.slot_duration * MAX_HOST_DELAY_PERCENT / 100)
            {
                self.overloaded_slots.push(batch.slot.0);
            }
        }
        self.queue_drop_count =
            self.queue_drop_count.zip(batch.get_queue_drop_count()).map(|(total, count)| total.saturating_add(count));
    }

    /// Leaves `slot` out of the histograms, to which earlier batches have added its `samples`. Each has the index of its kind.
    pub fn mark_slot<'a>(&mut self, slot: u64, samples: impl Iterator<Item = (usize, &'a Histogram)>) {
        if self.marked_slots.insert(slot) && slot > self.slots.warmup_slots {
            self.remove_samples(samples);
        }
    }

    /// Removes `samples`, which earlier batches have added, from the histograms. Each has the index of its kind.
    pub fn remove_samples<'a>(&mut self, samples: impl Iterator<Item = (usize, &'a Histogram)>) {
        for (kind_index, histogram) in samples {
            let counts = &mut self.bin_counts[kind_index];
            histogram.0.iter().for_each(|&(bin, count)| counts[usize::from(bin)] -= u64::from(count));
        }
    }

    /// Returns the highest p99 of the added delay: that of proofs and deadline timers, of payloads, or of votes.
    fn get_host_delay(&self, batch: &SlotBatch) -> Option<Nanos> {
        let get_p99 = |kind| batch.samples.get(&(batch.slot, kind))?.get_percentile(99);
        let bin = get_p99(SampleKind::PayloadHostDelay).max(get_p99(SampleKind::VoteHostDelay));
        bin.map(|bin| BinScale::new(self.slot_duration).get_time(bin)).max(batch.host_delay.map(|delay| delay.p99))
    }

    pub fn add_missing_arrivals(&mut self, slot: Slot, missing: MissingReceivers) {
        for (kind, validators) in missing.into_iter().filter(|(_, validators)| !validators.is_empty()) {
            *self.missing_arrivals.get_count_mut(kind) += validators.len() as u64;
            self.missing_receivers.insert((slot, kind), validators);
            if self.missing_receivers.len() > MAX_MISSING_ITEM_COUNT {
                self.missing_receivers.pop_first();
            }
        }
    }

    /// Moves the `arrivals` that a final row lacked from `missing_arrivals` to `late_arrivals`, so that each counts once.
    fn count_late_arrivals(&mut self, arrivals: &Arrivals) {
        for (key, group) in arrivals.groups.iter().filter(|(key, _)| !self.marked_slots.contains(&key.slot.0)) {
            if let Some(validators) = self.missing_receivers.get_mut(&(key.slot, key.kind)) {
                let late_count = validators.count_common(&group.validators) as u64;
                *validators = validators.subtract(&group.validators);
                *self.missing_arrivals.get_count_mut(key.kind) -= late_count;
                *self.late_arrivals.get_count_mut(key.kind) += late_count;
            }
        }
    }

    /// `missing_save_count` saves rank last in `row`, whose times to save are now final.
    pub fn add_released_row(&mut self, row: &SlotRow, missing_save_count: u64) {
        self.released_slot = Slot(row.slot);
        self.transactions.iter_mut().for_each(|queue| queue.add_latencies(row, row.slot <= self.slots.warmup_slots));
        self.missing_save_count += if self.slots.is_measured(row) { missing_save_count } else { 0 };
        self.digest = Digest::compute("slotsim/row", &(self.digest, row));
        self.model_digest = row.extend_model_digest(self.model_digest);
    }

    /// The times to save of `row` may still change.
    pub fn add_row(&mut self, row: &SlotRow) {
        self.slots.add_row(row);
        if !self.slots.is_measured(row) && !row.is_marked() {
            self.slots.warmup_outcomes.add_outcome(row.outcome);
        }
        self.transactions.iter_mut().for_each(|queue| queue.add_row(row));
        if row.outcome == RowOutcome::Proven && self.noop_run_length > 0 {
            *self.noop_run_counts.entry(std::mem::take(&mut self.noop_run_length)).or_default() += 1;
        }
        self.noop_run_length += u64::from(row.outcome == RowOutcome::Noop && self.slots.is_measured(row));
    }

    /// Completes the figures that depend on the last row.
    pub fn finish(&mut self) {
        if self.noop_run_length > 0 {
            *self.noop_run_counts.entry(self.noop_run_length).or_default() += 1;
        }
        let runs = self.noop_run_counts.iter().map(|(&length, &count)| RunLength { length, count });
        self.slots.noop_run_lengths = runs.collect();
        let outcomes = &mut self.slots.outcomes;
        outcomes.unsaved = self.slot_count - outcomes.proven - outcomes.noop - outcomes.empty;
    }

    /// Leaves out the marked slots, whose delays their failures explain.
    pub fn iter_overloaded_slots(&self) -> impl Iterator<Item = u64> {
        self.overloaded_slots.iter().copied().filter(|slot| !self.marked_slots.contains(slot))
    }

    pub fn is_timing_valid(&self) -> bool {
        let distorted_count = (self.iter_overloaded_slots().count() + self.marked_slots.len()) as u64;
        distorted_count * 100 <= self.batch_count * MAX_OVERLOADED_SLOT_PERCENT
    }

    /// Iterates over the upper edge in milliseconds and the count of each non-empty bin.
    fn iter_bins(&self, kind: SampleKind) -> impl Iterator<Item = (f64, u64)> + Clone {
        let scale = BinScale::new(self.slot_duration);
        let bins = (0..=u16::MAX).zip(&self.bin_counts[kind as usize]).filter(|&(_, &count)| count > 0);
        bins.map(move |(bin, &count)| (to_milliseconds(scale.get_time(bin)), count))
    }

    /// Returns `None` if no node has saved a block.
    pub fn get_save_time_percentiles(&self, kind: SampleKind) -> Option<SaveTimePercentiles> {
        let bins = Vec::from_iter(self.iter_bins(kind));
        let [p50, p99, max] =
            [50, 99, 100].map(|percent| Histograms::find_percentile(&bins, self.missing_save_count, percent));
        (!bins.is_empty()).then(|| SaveTimePercentiles {
            count: bins.iter().map(|&(_, count)| count).sum(),
            p50,
            p99,
            max,
        })
    }

    pub fn get_histograms(&self) -> Histograms {
        let list_bins = |kind| self.iter_bins(kind).collect();
        Histograms {
            block_arrival_ms: list_bins(SampleKind::BlockArrival),
            payload_arrival_ms: list_bins(SampleKind::PayloadArrival),
            proof_arrival_ms: list_bins(SampleKind::ProofArrival),
            time_to_save_ms: list_bins(SampleKind::Saved),
            missing_save_count: self.missing_save_count,
            missing_arrivals: self.missing_arrivals,
            late_arrivals: self.late_arrivals,
            transaction_latency_ms: self
                .transactions
                .as_ref()
                .map(TransactionQueue::list_latency_bins)
                .unwrap_or_default(),
            unsaved_transaction_count: self.transactions.as_ref().map(TransactionQueue::count_unsaved_transactions),
        }
    }
}

/// Returns whether `record` has a block, and `item` is the id or the payload commitment of another block of its slot.
fn is_other_item(record: &Record, item: Digest) -> bool {
    record.block_id.is_some_and(|id| id != item) && record.payload_commitment != Some(item)
}

impl SlotStatistics {
    /// Returns the figures of the first rows of a run that has no summary yet.
    pub fn from_rows(config: &Config, rows: &[SlotRow]) -> SlotStatistics {
        let mut statistics = Statistics::new(config, rows.len() as u64);
        rows.iter().for_each(|row| statistics.add_row(row));
        statistics.finish();
        statistics.slots
    }
}

impl Histograms {
    pub fn find_transaction_latency_ms(&self, percent: u64) -> Option<f64> {
        Histograms::find_percentile(&self.transaction_latency_ms, self.unsaved_transaction_count?, percent)
    }

    /// Returns a percentile of `bins`, after which `missing_count` samples rank last; `None` if it falls among those.
    pub fn find_percentile(bins: &[(f64, u64)], missing_count: u64, percent: u64) -> Option<f64> {
        let count = bins.iter().map(|&(_, count)| count).sum::<u64>() + missing_count;
        find_rank(bins.iter().copied(), get_percentile_rank(count, percent))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marked_proven_slot_ends_a_run_of_noops() {
        let noop = SlotRow { outcome: RowOutcome::Noop, ..SlotRow::default() };
        let marked = SlotRow { outcome: RowOutcome::Proven, unplanned_failure: "node-exit".into(), ..noop.clone() };
        let rows = Vec::from_iter((1..).zip([noop.clone(), marked, noop]).map(|(slot, row)| SlotRow { slot, ..row }));
        let statistics = SlotStatistics::from_rows(&Config::new_uniform(4, 1), &rows);
        assert_eq!(statistics.noop_run_lengths, [RunLength { length: 1, count: 2 }]);
    }
}
