//! Accumulates the figures of `summary.json` from frames and rows.

use crate::{
    BuilderResult, Histograms, Percentiles, Reason, RowOutcome, RunLength, SlotRow, SlotStatistics,
    arrivals::{Arrivals, MissingArrivals, MissingReceivers},
    histogram::{BinScale, Histogram, find_rank, get_percentile_rank, to_milliseconds},
    recording::{CounterKind, Frame, SampleKind},
};
use slotsim_types::{Config, Digest, Nanos};
use std::collections::{BTreeMap, BTreeSet};

/// A slot is overloaded if the host's p99 added delay exceeds this percentage of the slot, or if a message was handled
/// after a later deadline. So is one in which the clock of version 0.3.0 ran without some nodes.
const MAX_HOST_DELAY_PERCENT: Nanos = 2;
/// Timing is invalid if more than this percentage of slots is overloaded or marked.
const MAX_OVERLOADED_SLOT_PERCENT: u64 = 1;
/// Bounds the memory of `missing_receivers`. An arrival of an older item remains in `missing_arrivals`.
const MAX_MISSING_ITEM_COUNT: usize = 4096;

pub(crate) struct Statistics {
    slot_count: u64,
    slot_duration: Nanos,
    witness_threshold: u64,
    /// The number of frames of slots 1 to `slot_count`.
    frame_count: u64,
    bin_counts: [Vec<u64>; SampleKind::COUNT],
    missing_arrivals: MissingArrivals,
    late_arrivals: MissingArrivals,
    /// The validators that `missing_arrivals` counts.
    missing_receivers: MissingReceivers,
    noop_run_length: u64,
    noop_run_counts: BTreeMap<u64, u64>,
    pub slots: SlotStatistics,
    pub digest: Digest,
    pub model_digest: Digest,
    overloaded_slots: Vec<u64>,
    /// It includes the slots whose rows are not final.
    marked_slots: BTreeSet<u64>,
    /// `None` once a frame has no such count.
    pub queue_drop_count: Option<u64>,
}

impl Statistics {
    pub fn new(config: &Config, slot_count: u64) -> Statistics {
        let builders = (0..config.builder_count).map(|builder| BuilderResult { builder, ..Default::default() });
        let mut slots = SlotStatistics { builders: builders.collect(), ..Default::default() };
        slots.delay_bound.bound_ms = to_milliseconds(config.timing.slot_duration - config.timing.observation_deadline);
        Statistics {
            slot_count,
            slot_duration: config.timing.slot_duration,
            witness_threshold: config.get_witness_threshold() as u64,
            frame_count: 0,
            bin_counts: Default::default(),
            missing_arrivals: MissingArrivals::default(),
            late_arrivals: MissingArrivals::default(),
            missing_receivers: MissingReceivers::new(),
            noop_run_length: 0,
            noop_run_counts: BTreeMap::new(),
            slots,
            digest: Digest::default(),
            model_digest: Digest::default(),
            overloaded_slots: Vec::new(),
            marked_slots: BTreeSet::new(),
            queue_drop_count: Some(0),
        }
    }

    pub fn add_frame(&mut self, frame: &Frame, arrivals: &Arrivals) {
        self.count_late_arrivals(arrivals);
        let run_slots = 1..=self.slot_count;
        let samples = frame.samples.iter().map(|(&key, histogram)| (key, histogram));
        let arrivals = arrivals.groups.iter().map(|(key, group)| ((key.slot, key.kind), &group.times));
        let is_counted = |slot: u64| run_slots.contains(&slot) && !self.marked_slots.contains(&slot);
        for ((_, kind), histogram) in samples.chain(arrivals).filter(|((slot, _), _)| is_counted(slot.0)) {
            let counts = &mut self.bin_counts[kind as usize];
            for &(bin, count) in &histogram.0 {
                counts.resize(counts.len().max(usize::from(bin) + 1), 0);
                counts[usize::from(bin)] += u64::from(count);
            }
        }
        if run_slots.contains(&frame.slot.0) {
            self.frame_count += 1;
            if frame.counters.get(&(frame.slot, CounterKind::OverdueDeletions)) >= Some(&self.witness_threshold) {
                self.slots.overdue_deletion_slots.push(frame.slot.0);
            }
            let has_count = |kind| frame.counters.contains_key(&(frame.slot, kind));
            if has_count(CounterKind::ForcedReleases)
                || has_count(CounterKind::InputsAfterDeadline)
                || self.get_host_delay(frame) > Some(self.slot_duration * MAX_HOST_DELAY_PERCENT / 100)
            {
                self.overloaded_slots.push(frame.slot.0);
            }
        }
        self.queue_drop_count =
            self.queue_drop_count.zip(frame.get_queue_drop_count()).map(|(total, count)| total.saturating_add(count));
    }

    /// Leaves `slot` out of the histograms, to which earlier frames have added its `samples`. Each has the index of its kind.
    pub fn mark_slot<'a>(&mut self, slot: u64, samples: impl Iterator<Item = (usize, &'a Histogram)>) {
        if self.marked_slots.insert(slot) {
            for (kind_index, histogram) in samples {
                let counts = &mut self.bin_counts[kind_index];
                histogram.0.iter().for_each(|&(bin, count)| counts[usize::from(bin)] -= u64::from(count));
            }
        }
    }

    /// Returns the highest p99 of the added delay: that of proofs and deadline timers, of payloads, or of votes.
    fn get_host_delay(&self, frame: &Frame) -> Option<Nanos> {
        let get_p99 = |kind| frame.samples.get(&(frame.slot, kind))?.get_percentile(99);
        let bin = get_p99(SampleKind::PayloadHostDelay).max(get_p99(SampleKind::VoteHostDelay));
        bin.map(|bin| BinScale::new(self.slot_duration).get_time(bin)).max(frame.host_delay.map(|delay| delay.p99))
    }

    pub fn add_missing_arrivals(&mut self, missing: MissingReceivers) {
        for ((slot, kind), validators) in missing.into_iter().filter(|(_, validators)| !validators.is_empty()) {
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

    pub fn extend_digest(&mut self, row: &SlotRow) {
        self.digest = Digest::compute("slotsim/row", &(self.digest, row));
        self.model_digest = row.extend_model_digest(self.model_digest);
    }

    /// The times to save of `row` may still change.
    pub fn add_row(&mut self, row: &SlotRow) {
        let slots = &mut self.slots;
        slots.outcomes.add_outcome(row.outcome);
        slots.late_proofs_accepted += u64::from(row.reason == Reason::LateProofAccepted);
        slots.timely_proofs_dropped += u64::from(row.reason == Reason::TimelyProofDropped);
        let is_proven = row.outcome == RowOutcome::Proven;
        if is_proven && self.noop_run_length > 0 {
            *self.noop_run_counts.entry(std::mem::take(&mut self.noop_run_length)).or_default() += 1;
        }
        if row.is_marked() {
            slots.marked_outcomes.add_outcome(row.outcome);
            return slots.marked_slots.push(row.slot);
        }
        match row.outcome {
            RowOutcome::Noop => {
                *slots.noop_reasons.entry(row.reason).or_default() += 1;
                self.noop_run_length += 1;
            }
            RowOutcome::Empty => {
                *slots.empty_reasons.entry(row.reason).or_default() += 1;
                slots.lost_slots.proposer_down += u64::from(row.proposer_down);
                slots.lost_slots.proposer_up += u64::from(!row.proposer_down);
            }
            RowOutcome::Proven | RowOutcome::Unsaved => {}
        }
        row.loss_cause.into_iter().for_each(|cause| *slots.loss_causes.entry(cause).or_default() += 1);
        if row.is_fault_free() {
            slots.fault_free.slot_count += 1;
            slots.fault_free.proven_count += u64::from(is_proven);
            slots.fault_free.proven_and_saved_in_next_slot_count +=
                u64::from(is_proven && row.saved_in_slot == Some(row.slot + 1));
        }
        let bound = &mut slots.delay_bound;
        let excesses = [&mut bound.payload, &mut bound.proof, &mut bound.vote, &mut bound.evidence];
        let delays = [row.payload_delay_ms, row.proof_delay_ms, row.vote_delay_ms, row.evidence_delay_ms];
        for (excess, delay) in excesses.into_iter().zip(delays) {
            let Some(delay) = delay else { continue };
            excess.max_ms = Some(excess.max_ms.map_or(delay, |max| max.max(delay)));
            if delay > bound.bound_ms {
                excess.slots.push(row.slot);
                bound.exceeded = true;
            }
        }
        slots.traffic.bytes += row.bytes;
        slots.traffic.messages += row.messages;
        slots.traffic.duplicate_bytes += row.duplicate_bytes;
        if let Some(builder) = row.builder.and_then(|builder| slots.builders.get_mut(builder as usize)) {
            let bid_value = row.bid_value.unwrap_or(0);
            builder.wins += 1;
            builder.bids_paid = builder.bids_paid.saturating_add(bid_value);
            if !is_proven {
                builder.noops += 1;
                builder.noop_loss = builder.noop_loss.saturating_add(bid_value);
            }
            let penalty = row.noop_penalty.unwrap_or(0);
            builder.penalties_paid = builder.penalties_paid.saturating_add(penalty);
            builder.options += u64::from(row.option_exercised.is_some());
            builder.options_exercised += u64::from(row.option_exercised == Some(true));
            // Before version 0.4.0 a block's value did not move.
            let value = row.final_value.or(row.block_value.map(|value| value as i64));
            let revenue = value.filter(|_| is_proven).unwrap_or(0);
            builder.profit =
                builder.profit.saturating_add(revenue).saturating_sub_unsigned(bid_value.saturating_add(penalty));
        }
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
        distorted_count * 100 <= self.frame_count * MAX_OVERLOADED_SLOT_PERCENT
    }

    /// Iterates over the upper edge in milliseconds and the count of each non-empty bin.
    pub fn iter_bins(&self, kind: SampleKind) -> impl Iterator<Item = (f64, u64)> + Clone {
        let scale = BinScale::new(self.slot_duration);
        let bins = (0..=u16::MAX).zip(&self.bin_counts[kind as usize]).filter(|&(_, &count)| count > 0);
        bins.map(move |(bin, &count)| (to_milliseconds(scale.get_time(bin)), count))
    }

    pub fn get_histograms(&self) -> Histograms {
        let list_bins = |kind| self.iter_bins(kind).collect();
        Histograms {
            block_arrival_ms: list_bins(SampleKind::BlockArrival),
            payload_arrival_ms: list_bins(SampleKind::PayloadArrival),
            proof_arrival_ms: list_bins(SampleKind::ProofArrival),
            time_to_save_ms: list_bins(SampleKind::Saved),
            missing_arrivals: self.missing_arrivals,
            late_arrivals: self.late_arrivals,
        }
    }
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
    /// Returns a percentile of `bins`, after which `missing_count` samples rank last; `None` if it falls among those.
    pub fn find_percentile(bins: &[(f64, u64)], missing_count: u64, percent: u64) -> Option<f64> {
        let count = bins.iter().map(|&(_, count)| count).sum::<u64>() + missing_count;
        find_rank(bins.iter().copied(), get_percentile_rank(count, percent))
    }
}

/// Returns the percentiles of increasing values with their counts; `None` if there are no values.
pub fn compute_percentiles(counts: impl Iterator<Item = (f64, u64)> + Clone) -> Option<Percentiles> {
    let count = counts.clone().map(|(_, count)| count).sum();
    let find_percentile = |percent| find_rank(counts.clone(), get_percentile_rank(count, percent));
    Some(Percentiles { count, p50: find_percentile(50)?, p99: find_percentile(99)?, max: find_percentile(100)? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marked_proven_slot_ends_a_run_of_noops() {
        let noop = SlotRow { outcome: RowOutcome::Noop, ..SlotRow::default() };
        let marked = SlotRow { outcome: RowOutcome::Proven, unplanned_failure: "node-exit".into(), ..noop.clone() };
        let statistics = SlotStatistics::from_rows(&Config::new_uniform(4, 1), &[noop.clone(), marked, noop]);
        assert_eq!(statistics.noop_run_lengths, [RunLength { length: 1, count: 2 }]);
    }
}
