//! Accumulates the figures of `summary.json` from frames and rows.

use crate::{
    BuilderResult, Histograms, Percentiles, Reason, RowOutcome, RunLength, SlotRow, SlotSet, SlotStatistics,
    arrivals::Arrivals,
    evidence::{CounterKind, Frame, SampleKind},
    histogram::{BinScale, find_rank, get_percentile_rank, to_milliseconds},
};
use slotsim_types::{Config, Digest, Nanos};
use std::collections::BTreeMap;

/// A slot is overloaded if the host's p99 added delay exceeds this percentage of the slot, if the protocol clock
/// was released by force, or if a message was handled after a later deadline.
const MAX_HOST_DELAY_PERCENT: Nanos = 2;
/// Timing is invalid if more than this percentage of slots is overloaded.
const MAX_OVERLOADED_SLOT_PERCENT: u64 = 1;

pub(crate) struct Statistics {
    slot_count: u64,
    slot_duration: Nanos,
    /// The number of frames of slots 1 to `slot_count`.
    frame_count: u64,
    bin_counts: [Vec<u64>; SampleKind::COUNT],
    noop_run_length: u64,
    noop_run_counts: BTreeMap<u64, u64>,
    pub slots: SlotStatistics,
    pub digest: Digest,
    pub overloaded_slots: SlotSet,
    pub forced_release_slots: SlotSet,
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
            frame_count: 0,
            bin_counts: Default::default(),
            noop_run_length: 0,
            noop_run_counts: BTreeMap::new(),
            slots,
            digest: Digest::default(),
            overloaded_slots: SlotSet::default(),
            forced_release_slots: SlotSet::default(),
            queue_drop_count: Some(0),
        }
    }

    pub fn add_frame(&mut self, frame: &Frame, arrivals: &Arrivals) {
        let run_slots = 1..=self.slot_count;
        let samples = frame.samples.iter().map(|(&key, histogram)| (key, histogram));
        let arrivals = arrivals.groups.iter().map(|(key, group)| ((key.slot, key.kind), &group.times));
        for ((_, kind), histogram) in samples.chain(arrivals).filter(|((slot, _), _)| run_slots.contains(&slot.0)) {
            let counts = &mut self.bin_counts[kind as usize];
            for &(bin, count) in &histogram.0 {
                counts.resize(counts.len().max(usize::from(bin) + 1), 0);
                counts[usize::from(bin)] += u64::from(count);
            }
        }
        if run_slots.contains(&frame.slot.0) {
            self.frame_count += 1;
            let has_count = |kind| frame.counters.contains_key(&(frame.slot, kind));
            let (is_released, has_late_input) =
                (has_count(CounterKind::ForcedReleases), has_count(CounterKind::InputsAfterDeadline));
            if is_released {
                self.forced_release_slots.push(frame.slot.0);
            }
            if is_released
                || has_late_input
                || self.get_host_delay(frame) > Some(self.slot_duration * MAX_HOST_DELAY_PERCENT / 100)
            {
                self.overloaded_slots.push(frame.slot.0);
            }
        }
        self.queue_drop_count =
            self.queue_drop_count.zip(frame.get_queue_drop_count()).map(|(total, count)| total.saturating_add(count));
    }

    /// Returns the highest p99 of the added delay: that of proofs and deadline timers, of payloads, or of votes.
    fn get_host_delay(&self, frame: &Frame) -> Option<Nanos> {
        let get_p99 = |kind| frame.samples.get(&(frame.slot, kind))?.get_percentile(99);
        let bin = get_p99(SampleKind::PayloadHostDelay).max(get_p99(SampleKind::VoteHostDelay));
        bin.map(|bin| BinScale::new(self.slot_duration).get_time(bin)).max(frame.host_delay.map(|delay| delay.p99))
    }

    pub fn extend_digest(&mut self, row: &SlotRow) {
        self.digest = Digest::compute("slotsim/row", &(self.digest, row));
    }

    /// The times to save of `row` may still change.
    pub fn add_row(&mut self, row: &SlotRow) {
        let slots = &mut self.slots;
        let is_proven = row.outcome == RowOutcome::Proven;
        match row.outcome {
            RowOutcome::Proven => {
                slots.outcomes.proven += 1;
                if self.noop_run_length > 0 {
                    *self.noop_run_counts.entry(std::mem::take(&mut self.noop_run_length)).or_default() += 1;
                }
            }
            RowOutcome::Noop => {
                slots.outcomes.noop += 1;
                *slots.noop_reasons.entry(row.reason).or_default() += 1;
                self.noop_run_length += 1;
            }
            RowOutcome::Empty => {
                slots.outcomes.empty += 1;
                *slots.empty_reasons.entry(row.reason).or_default() += 1;
                slots.lost_slots.proposer_down += u64::from(row.proposer_down);
                slots.lost_slots.proposer_up += u64::from(!row.proposer_down);
            }
            RowOutcome::Unsaved => slots.outcomes.unsaved += 1,
        }
        row.loss_cause.into_iter().for_each(|cause| *slots.loss_causes.entry(cause).or_default() += 1);
        slots.late_proofs_accepted += u64::from(row.reason == Reason::LateProofAccepted);
        slots.timely_proofs_dropped += u64::from(row.reason == Reason::TimelyProofDropped);
        if row.fault.is_empty() {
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
            let revenue = row.block_value.filter(|_| is_proven).unwrap_or(0);
            builder.profit = builder.profit.saturating_add_unsigned(revenue).saturating_sub_unsigned(bid_value);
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

    pub fn is_timing_valid(&self) -> bool {
        self.overloaded_slots.slot_count * 100 <= self.frame_count * MAX_OVERLOADED_SLOT_PERCENT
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

/// Returns the percentiles of increasing values with their counts; `None` if there are no values.
pub fn compute_percentiles(counts: impl Iterator<Item = (f64, u64)> + Clone) -> Option<Percentiles> {
    let count = counts.clone().map(|(_, count)| count).sum();
    let find_percentile = |percent| find_rank(counts.clone(), get_percentile_rank(count, percent));
    Some(Percentiles { count, p50: find_percentile(50)?, p99: find_percentile(99)?, max: find_percentile(100)? })
}
