//! The contents of `summary.json`; `docs/reference/results.md` describes every field.

use crate::{
    attacks::AttackResult,
    failure_log::UnplannedFailure,
    row::SlotRow,
    slot_statistics::{Outcomes, SlotStatistics},
    stalls::Stall,
    statistics::{Histograms, SaveTimePercentiles},
};
use serde::{Deserialize, Serialize};
use slotsim_checker::{ModelExcess, PromiseStatus, Promises, RecoveryTimes, SlotSet};
use slotsim_recording::{RegenerationCounts, SegmentCounts};
use slotsim_scenario::FaultKind;
use slotsim_types::{Digest, JsonStake, Slot};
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
    /// The stake of each validator; absent if they are equal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stakes: Option<Vec<JsonStake>>,
    pub voting_rule: String,
    pub slot_ms: f64,
    /// `timing.speedup`: how much faster than in the real world the network and the nodes are.
    #[serde(default)]
    pub speedup: f64,
    pub prevote_deadline_ms: f64,
    pub observation_deadline_ms: f64,
    /// Present only if it precedes the observation deadline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payload_deadline_ms: Option<f64>,
    pub promises: Promises,
    /// The first slot in which W or more validators were faulty.
    pub fault_model_exceeded_in_slot: Option<u64>,
    #[serde(default)]
    pub fault_model_excesses: Vec<ModelExcess>,
    /// Proven payloads that the remaining shards could not rebuild at some time before their expiry.
    #[serde(default)]
    pub lost_payload_count: u64,
    /// Retained payloads whose files the final audit has not read again, so that only their first audit stands.
    #[serde(default)]
    pub first_audit_only_payload_count: u64,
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
    /// In real-world time; `None` like [`SlotStatistics::proven_bytes`].
    #[serde(default)]
    pub proven_bytes_per_second: Option<f64>,
    /// The sum of the bids that were paid, in gwei.
    #[serde(default)]
    pub proposer_revenue: u64,
    /// Percentiles of [`Histograms::transaction_latency_ms`]. Each is absent if it falls among the unsaved transactions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transaction_latency_p50_ms: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transaction_latency_p99_ms: Option<f64>,
    /// The mean share of the validators that accepted a payload that cannot be rebuilt, and its bound under `sampling`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub false_acceptance_percent: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub false_acceptance_bound_percent: Option<f64>,
    /// The validators that may fail while a proven payload stays retrievable; absent under the default code.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tolerated_failure_count: Option<i64>,
    pub time_to_save_ms: Option<SaveTimePercentiles>,
    /// The mode of the live engine's clock. All times without `wall` in their name are on that clock.
    #[serde(default)]
    pub clock: Option<String>,
    #[serde(default)]
    pub wall_time_to_save_ms: Option<SaveTimePercentiles>,
    /// The first slot of an unplanned failure that could not be replayed.
    #[serde(default)]
    pub disturbed_from_slot: Option<u64>,
    /// How often a live run has abandoned the guided schedule. That is a defect, which changes no row.
    #[serde(default)]
    pub schedule_mismatch_count: u64,
    /// The first 1,000 of each kind.
    #[serde(default)]
    pub unplanned_failures: Vec<UnplannedFailure>,
    #[serde(default)]
    pub regenerated_shards: RegenerationCounts,
    /// `segments` or `sequential` for a live run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mode: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub segments: Option<SegmentCounts>,
    #[serde(flatten)]
    pub slots: SlotStatistics,
    pub recovery_slots: RecoveryTimes,
    pub modelled: Vec<String>,
    pub engine_figures: BTreeMap<String, serde_json::Value>,
    pub histograms: Histograms,
}

/// Exit status of a run that did not finish, lacks data, was disturbed or has invalid timing.
pub const EXIT_INCOMPLETE: u8 = 3;

/// Returns the speedup of a run before format version 5, which always followed the slot length.
pub(crate) fn get_automatic_speedup(slot_ms: f64) -> f64 {
    12_000.0 / slot_ms
}

impl Summary {
    /// Derives the fields that a file of an earlier format version lacks, and whose defaults would be wrong.
    pub fn fill_later_fields(&mut self) {
        if self.format_version == 1 {
            self.promises.update_exercised();
        }
        if self.format_version < 5 {
            self.speedup = get_automatic_speedup(self.slot_ms);
            self.derive_totals(self.slot_count);
        }
    }

    /// `elapsed_slot_count` is below `slot_count` in an interrupted run, whose later slots count as unsaved but never began.
    pub(crate) fn derive_totals(&mut self, elapsed_slot_count: u64) {
        let seconds =
            (elapsed_slot_count - self.slots.count_unmeasured_slots()) as f64 * self.get_real_world_slot_seconds();
        self.proven_bytes_per_second =
            self.slots.proven_bytes.map(|byte_count| (1e3 * byte_count as f64 / seconds).round() / 1e3);
        [self.transaction_latency_p50_ms, self.transaction_latency_p99_ms] =
            [50, 99].map(|percent| self.histograms.find_transaction_latency_ms(percent));
        self.false_acceptance_percent = (self.slots.false_acceptances)
            .map(|it| 100.0 * it.acceptance_count as f64 / (it.block_count as f64 * f64::from(self.validator_count)));
        self.proposer_revenue =
            self.slots.builders.iter().map(|builder| builder.bids_paid).fold(0, u64::saturating_add);
    }

    pub fn get_real_world_slot_seconds(&self) -> f64 {
        self.slot_ms * self.speedup / 1000.0
    }

    /// Returns 1 if a promise is violated; otherwise 3 if the run or a check is incomplete, the run is disturbed or the
    /// timing is invalid; otherwise 0.
    pub fn get_exit_status(&self) -> u8 {
        let has_status = |status| self.promises.iter().any(|(_, promise)| promise.status == status);
        if has_status(PromiseStatus::Violated) {
            1
        } else if has_status(PromiseStatus::Incomplete)
            || !self.complete
            || !self.timing_valid
            || self.disturbed_from_slot.is_some()
        {
            EXIT_INCOMPLETE
        } else {
            0
        }
    }
}

/// What the checker has found so far. The fields mean what those of [`crate::Summary`] do.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    pub promises: Promises,
    pub fault_model_excesses: Vec<ModelExcess>,
    pub lost_payload_count: u64,
    pub finality_stalls: SlotSet,
    pub stalls: Vec<Stall>,
    pub unplanned_failures: Vec<UnplannedFailure>,
    /// The first slot that is not checked.
    pub open_slot: u64,
    /// The `fault` column of `open_slot`, as far as it is known. The recorder fills it in.
    pub open_slot_faults: String,
    /// The rows that follow those of `slots.csv`, and wait for nodes to save their slots.
    #[serde(skip)]
    pub pending_rows: Vec<SlotRow>,
}

/// How far the checked part of a run has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The highest slot that an honest node has saved.
    pub saved_slot: Slot,
    /// Of the rows written so far, which trail `saved_slot` by a few slots.
    pub outcomes: Outcomes,
    pub has_violation: bool,
    pub has_down_node: bool,
    /// Every honest node that is up has saved the run's last slot and has finished recovering.
    pub have_nodes_caught_up: bool,
    /// They also have no pending retrieval, so the run may end.
    pub is_settled: bool,
    /// An unplanned failure has changed the run.
    pub is_disturbed: bool,
    /// A restarted node is still catching up with the chain or its state, so a run that ends now leaves recovery incomplete.
    pub has_advancing_sync: bool,
    /// A seeded retrieval is still running, so a run that ends now leaves availability incomplete.
    pub has_pending_retrieval: bool,
}

impl Progress {
    /// Returns whether a run on the protocol clock must continue beyond its `extra_slots`.
    pub fn has_open_verdict(&self) -> bool {
        self.has_advancing_sync || self.has_pending_retrieval
    }
}
