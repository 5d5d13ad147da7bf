//! The contents of `summary.json`; `docs/reference/results.md` describes every field.

use crate::{AttackResult, LossCause, RowOutcome, UnplannedFailure};
use crate::{ModelExcess, PromiseStatus, Promises, Reason, Stall};
use serde::{Deserialize, Serialize};
use slotsim_scenario::FaultKind;
use slotsim_types::Digest;
use std::collections::BTreeMap;

/// The checked result of a run. Its `Display` form is the text that `run` and `check` print.
///
/// A field that format version 1 lacks has `#[serde(default)]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub format_version: u32,
    /// Whether the run ended without an interrupt or a failure, and every slot up to `slot_count` was saved.
    pub complete: bool,
    /// Failures that no injected fault explains, such as a node that panicked.
    pub failures: Vec<String>,
    pub slot_count: u64,
    pub validator_count: u32,
    pub builder_count: u32,
    pub voting_rule: String,
    pub slot_ms: f64,
    pub prevote_deadline_ms: f64,
    pub observation_deadline_ms: f64,
    pub promises: Promises,
    /// The first slot in which W or more validators were faulty.
    pub fault_model_exceeded_in_slot: Option<u64>,
    #[serde(default)]
    pub fault_model_excesses: Vec<ModelExcess>,
    /// Proven payloads that the remaining shards could not rebuild at some time before their expiry.
    #[serde(default)]
    pub lost_payload_count: u64,
    /// The faults that `--slots` dropped or shortened.
    #[serde(default)]
    pub dropped_faults: Vec<String>,
    /// The attacks that have a target, and those that missed it.
    #[serde(default)]
    pub attacks: BTreeMap<FaultKind, AttackResult>,
    /// What `check` could not verify. It is not part of the file.
    #[serde(skip)]
    pub notes: Vec<String>,
    /// Covers every column of every row.
    pub digest: Digest,
    /// Covers the columns that satisfy [`crate::is_model_column`]; `None` in a file before format version 5.
    #[serde(default)]
    pub model_digest: Option<Digest>,
    pub wall_seconds: f64,
    pub cpu_seconds_per_slot: f64,
    pub timing_valid: bool,
    /// Unmarked slots whose timings the host has distorted.
    pub host_overloaded_slots: SlotSet,
    /// Runs of two or more slots during which no block was saved.
    pub finality_stalls: SlotSet,
    /// The listed ranges of `finality_stalls`, with their causes.
    #[serde(default)]
    pub stalls: Vec<Stall>,
    /// Messages that the full queues of modelled links dropped; `None` if a part of the recording has version 1.
    pub queue_drop_count: Option<u64>,
    pub time_to_save_ms: Option<Percentiles>,
    /// The mode of the live engine's clock. All times without `wall` in their name are on that clock.
    #[serde(default)]
    pub clock: Option<String>,
    #[serde(default)]
    pub wall_time_to_save_ms: Option<Percentiles>,
    /// The first slot of an unplanned failure that the protocol could observe, which is any but a stall.
    #[serde(default)]
    pub disturbed_from_slot: Option<u64>,
    /// The first 1,000 of each kind.
    #[serde(default)]
    pub unplanned_failures: Vec<UnplannedFailure>,
    #[serde(flatten)]
    pub slots: SlotStatistics,
    pub recovery_slots: RecoveryTimes,
    pub modelled: Vec<String>,
    pub engine_figures: BTreeMap<String, serde_json::Value>,
    pub histograms: Histograms,
}

/// Exit status of a run that did not finish, lacks data or has invalid timing.
pub const EXIT_INCOMPLETE: u8 = 3;

impl Summary {
    /// Returns 1 if a promise is violated; otherwise 3 if the run or a check is incomplete or the timing is invalid;
    /// otherwise 0.
    pub fn get_exit_status(&self) -> u8 {
        let has_status = |status| self.promises.iter().any(|(_, promise)| promise.status == status);
        if has_status(PromiseStatus::Violated) {
            1
        } else if has_status(PromiseStatus::Incomplete) || !self.complete || !self.timing_valid {
            EXIT_INCOMPLETE
        } else {
            0
        }
    }
}

/// The figures that are derived from the rows. Marked slots count only in the outcomes and the two counts of wrong verdicts
/// on proofs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SlotStatistics {
    pub outcomes: Outcomes,
    /// The slots that unplanned failures have marked, and their part of `outcomes`.
    #[serde(default)]
    pub marked_slots: SlotSet,
    #[serde(default)]
    pub marked_outcomes: Outcomes,
    pub noop_reasons: BTreeMap<Reason, u64>,
    pub empty_reasons: BTreeMap<Reason, u64>,
    #[serde(default)]
    pub loss_causes: BTreeMap<LossCause, u64>,
    pub fault_free: FaultFreeSlots,
    pub late_proofs_accepted: u64,
    pub timely_proofs_dropped: u64,
    pub lost_slots: LostSlots,
    pub delay_bound: DelayBound,
    /// How many runs of consecutive no-op blocks had each length. An empty slot does not end a run.
    pub noop_run_lengths: Vec<RunLength>,
    /// Slots in which at least W validators kept expired shards, because no recent snapshot was certified.
    #[serde(default)]
    pub overdue_deletion_slots: SlotSet,
    pub traffic: Traffic,
    pub builders: Vec<BuilderResult>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcomes {
    pub proven: u64,
    pub noop: u64,
    pub empty: u64,
    pub unsaved: u64,
}

impl Outcomes {
    pub(crate) fn add_outcome(&mut self, outcome: RowOutcome) {
        match outcome {
            RowOutcome::Proven => self.proven += 1,
            RowOutcome::Noop => self.noop += 1,
            RowOutcome::Empty => self.empty += 1,
            RowOutcome::Unsaved => self.unsaved += 1,
        }
    }
}

/// Unmarked slots without an injected fault or an exercised option.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FaultFreeSlots {
    pub slot_count: u64,
    pub proven_count: u64,
    pub proven_and_saved_in_next_slot_count: u64,
}

/// Empty slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LostSlots {
    pub proposer_down: u64,
    pub proposer_up: u64,
}

/// The slots in which each measured delay exceeded the delay bound.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DelayBound {
    pub bound_ms: f64,
    pub exceeded: bool,
    pub payload: DelayExcess,
    pub proof: DelayExcess,
    pub vote: DelayExcess,
    #[serde(default)]
    pub evidence: DelayExcess,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DelayExcess {
    pub max_ms: Option<f64>,
    #[serde(flatten)]
    pub slots: SlotSet,
}

/// A set of slots whose counts are exact and of which the first [`SlotSet::MAX_RANGE_COUNT`] ranges are listed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SlotSet {
    pub slot_count: u64,
    pub range_count: u64,
    pub longest_range_slots: u64,
    /// The first and last slot of each range.
    pub ranges: Vec<(u64, u64)>,
    pub last_range: Option<(u64, u64)>,
}

impl SlotSet {
    pub const MAX_RANGE_COUNT: usize = 200;

    /// Adds `slot`. A set with unlisted ranges ignores a slot below its last member, which it may already contain.
    pub(crate) fn push(&mut self, slot: u64) {
        self.push_with_limit(slot, Self::MAX_RANGE_COUNT);
    }

    /// Like [`SlotSet::push`], for a set that lists `max_range_count` ranges.
    pub(crate) fn push_with_limit(&mut self, slot: u64, max_range_count: usize) {
        let range = match self.last_range {
            Some((_, last)) if slot <= last => return self.insert_earlier_slot(slot, max_range_count),
            Some((first, last)) if slot == last + 1 => (first, slot),
            _ => {
                self.range_count += 1;
                (slot, slot)
            }
        };
        self.slot_count += 1;
        self.longest_range_slots = self.longest_range_slots.max(range.1 - range.0 + 1);
        self.last_range = Some(range);
        if self.range_count <= max_range_count as u64 {
            self.ranges.truncate(self.range_count as usize - 1);
            self.ranges.push(range);
        }
    }

    fn insert_earlier_slot(&mut self, slot: u64, max_range_count: usize) {
        let index = self.ranges.partition_point(|&(_, last)| last < slot);
        if self.range_count == self.ranges.len() as u64 && self.ranges.get(index).is_some_and(|range| slot < range.0) {
            let mut ranges = std::mem::take(self).ranges;
            ranges.insert(index, (slot, slot));
            let slots = ranges.into_iter().flat_map(|(first, last)| first..=last);
            slots.for_each(|slot| self.push_with_limit(slot, max_range_count));
        }
    }
}

impl FromIterator<u64> for SlotSet {
    /// The slots must increase.
    fn from_iter<I: IntoIterator<Item = u64>>(slots: I) -> SlotSet {
        let mut set = SlotSet::default();
        slots.into_iter().for_each(|slot| set.push(slot));
        set
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunLength {
    pub length: u64,
    pub count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub bytes: u64,
    pub messages: u64,
    pub duplicate_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BuilderResult {
    pub builder: u32,
    pub wins: u64,
    pub noops: u64,
    /// The bids of all its blocks.
    pub bids_paid: u64,
    /// The bids of its no-op blocks, which earned nothing.
    pub noop_loss: u64,
    /// The values of its proven blocks, minus `bids_paid` and `penalties_paid`.
    pub profit: i64,
    #[serde(default)]
    pub penalties_paid: u64,
    /// The blocks for which it chose whether to release the proof, and those for which it withheld it.
    #[serde(default)]
    pub options: u64,
    #[serde(default)]
    pub options_exercised: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

/// Slots from a restart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecoveryTimes {
    /// Until the node had reported every saved record and, if it is a builder, had the execution state.
    pub caught_up: Option<Percentiles>,
    /// Restarts that are not in `caught_up`, because the node restarted again or the run ended first.
    #[serde(default)]
    pub unfinished_count: u64,
    /// Until the first slot in which the validator could sign again.
    pub signing: Option<Percentiles>,
    /// Each restart slot whose longest `signing` time exceeds that of an unhindered recovery, with that time.
    #[serde(default)]
    pub delayed_signing: Vec<(u64, u64)>,
}

/// Times pooled over nodes and slots, as the upper edge in milliseconds and the count of each non-empty bin.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histograms {
    pub block_arrival_ms: Vec<(f64, u64)>,
    pub payload_arrival_ms: Vec<(f64, u64)>,
    pub proof_arrival_ms: Vec<(f64, u64)>,
    pub time_to_save_ms: Vec<(f64, u64)>,
    #[serde(default)]
    pub missing_arrivals: crate::arrivals::MissingArrivals,
    /// The arrivals that rank last in their row and followed it. They are in the bins, and not in `missing_arrivals`.
    #[serde(default, skip_serializing_if = "crate::arrivals::MissingArrivals::is_empty")]
    pub late_arrivals: crate::arrivals::MissingArrivals,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slot_set_accepts_slots_below_its_last_member() {
        let mut slots = SlotSet::default();
        [5, 7, 10, 2, 6, 5, 4, 11].into_iter().for_each(|slot| slots.push(slot));
        assert_eq!(slots.ranges, [(2, 2), (4, 7), (10, 11)]);
        assert_eq!((slots.slot_count, slots.range_count, slots.longest_range_slots), (7, 3, 4));
    }

    #[test]
    fn slot_set_counts_ranges_beyond_those_it_lists() {
        let mut slots = SlotSet::default();
        (0..900).filter(|slot| slot % 3 != 2).chain([898, 899, 900]).for_each(|slot| slots.push(slot));
        assert_eq!((slots.slot_count, slots.range_count, slots.longest_range_slots), (602, 300, 4));
        assert_eq!((slots.ranges.len(), slots.ranges[199]), (SlotSet::MAX_RANGE_COUNT, (597, 598)));
    }
}
