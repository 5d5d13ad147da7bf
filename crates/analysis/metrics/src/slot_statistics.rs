//! The figures of `summary.json` that follow from the rows alone.

use crate::{
    reason::{LossCause, Reason, RowOutcome},
    row::SlotRow,
};
use serde::{Deserialize, Serialize};
use slotsim_checker::SlotSet;
use slotsim_state::Saveable;
use std::collections::BTreeMap;

/// An entry is `name: Type [rows] = statement`. The statement runs for each row, with `name` bound to the figure.
/// `rows` is `All`, or `Measured` for a figure that leaves out the marked slots and the warm-up.
macro_rules! define_statistics {
    (|$row:ident| $($(#[$attribute:meta])* $name:ident: $type:ty $([$rows:ident] = $update:expr)?,)*) => {
        /// A figure that format version 1 lacks has `#[serde(default)]`.
        #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Saveable)]
        pub struct SlotStatistics {
            $($(#[$attribute])* pub $name: $type,)*
        }

        impl SlotStatistics {
            /// The times to save of the row may still change.
            pub(crate) fn add_row(&mut self, $row: &SlotRow) {
                $($(if Rows::$rows == Rows::All || self.is_measured($row) {
                    let $name = &mut self.$name;
                    $update;
                })?)*
            }
        }
    };
}

#[derive(PartialEq)]
enum Rows {
    All,
    Measured,
}

define_statistics! {
    |row|
    outcomes: Outcomes [All] = outcomes.add_outcome(row.outcome),
    /// The slots that unplanned failures have marked, and their part of `outcomes`.
    #[serde(default)]
    marked_slots: SlotSet [All] = if row.is_marked() { marked_slots.push(row.slot) },
    #[serde(default)]
    marked_outcomes: Outcomes [All] = if row.is_marked() { marked_outcomes.add_outcome(row.outcome) },
    /// The scenario's setting, and the part of `outcomes` in those of its slots that are not marked.
    #[serde(default, skip_serializing_if = "is_default")]
    warmup_slots: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    warmup_outcomes: Outcomes,
    noop_reasons: BTreeMap<Reason, u64> [Measured] =
        count_key(noop_reasons, (row.outcome == RowOutcome::Noop).then_some(row.reason)),
    empty_reasons: BTreeMap<Reason, u64> [Measured] =
        count_key(empty_reasons, (row.outcome == RowOutcome::Empty).then_some(row.reason)),
    #[serde(default)]
    loss_causes: BTreeMap<LossCause, u64> [Measured] = count_key(loss_causes, row.loss_cause),
    fault_free: FaultFreeSlots [Measured] = fault_free.add_row(row),
    late_proofs_accepted: u64 [All] = *late_proofs_accepted += u64::from(row.reason == Reason::LateProofAccepted),
    timely_proofs_dropped: u64 [All] = *timely_proofs_dropped += u64::from(row.reason == Reason::TimelyProofDropped),
    lost_slots: LostSlots [Measured] = lost_slots.add_row(row),
    delay_bound: DelayBound [Measured] = delay_bound.add_row(row),
    /// How many runs of consecutive no-op blocks had each length. An empty slot does not end a run.
    noop_run_lengths: Vec<RunLength>,
    /// Slots in which at least W validators kept expired shards, because no recent snapshot was certified.
    #[serde(default)]
    overdue_deletion_slots: SlotSet,
    /// The payloads of proven blocks; `None` in a file before format version 5, or without rows.
    #[serde(default)]
    proven_bytes: Option<u64> [Measured] = *proven_bytes.get_or_insert(0) += u64::from(row.get_proven_bytes()),
    /// Absent unless a builder released too little of a payload for a rebuild.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    false_acceptances: Option<FalseAcceptances> [Measured] =
        if let Some(count) = row.false_acceptance_count { false_acceptances.get_or_insert_default().add_block(count) },
    traffic: Traffic [Measured] = traffic.add_row(row),
    builders: Vec<BuilderResult> [Measured] =
        if let Some(builder) = row.builder.and_then(|index| builders.get_mut(index as usize)) { builder.add_row(row) },
}

impl SlotStatistics {
    /// Returns whether rates, percentiles and totals include `row`.
    pub fn is_measured(&self, row: &SlotRow) -> bool {
        !row.is_marked() && row.slot > self.warmup_slots
    }

    /// Returns the number of rows for which [`Self::is_measured`] is false.
    pub fn count_unmeasured_slots(&self) -> u64 {
        let Outcomes { proven, noop, empty, unsaved } = self.warmup_outcomes;
        self.marked_slots.slot_count + proven + noop + empty + unsaved
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn count_key<K: Ord>(counts: &mut BTreeMap<K, u64>, key: Option<K>) {
    key.into_iter().for_each(|key| *counts.entry(key).or_default() += 1);
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Saveable)]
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

/// Measured slots without an injected fault or an exercised option.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Saveable)]
pub struct FaultFreeSlots {
    pub slot_count: u64,
    pub proven_count: u64,
    pub proven_and_saved_in_next_slot_count: u64,
}

impl FaultFreeSlots {
    fn add_row(&mut self, row: &SlotRow) {
        if row.is_fault_free() {
            let is_proven = row.outcome == RowOutcome::Proven;
            self.slot_count += 1;
            self.proven_count += u64::from(is_proven);
            self.proven_and_saved_in_next_slot_count += u64::from(is_proven && row.saved_in_slot == Some(row.slot + 1));
        }
    }
}

/// The blocks whose payloads cannot be rebuilt, and the sum of their `false_acceptance_count`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Saveable)]
pub struct FalseAcceptances {
    pub block_count: u64,
    pub acceptance_count: u64,
}

impl FalseAcceptances {
    fn add_block(&mut self, acceptance_count: u32) {
        self.block_count += 1;
        self.acceptance_count += u64::from(acceptance_count);
    }
}

/// Empty slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Saveable)]
pub struct LostSlots {
    pub proposer_down: u64,
    pub proposer_up: u64,
}

impl LostSlots {
    fn add_row(&mut self, row: &SlotRow) {
        if row.outcome == RowOutcome::Empty {
            self.proposer_down += u64::from(row.proposer_down);
            self.proposer_up += u64::from(!row.proposer_down);
        }
    }
}

/// The slots in which each measured delay exceeded the delay bound.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Saveable)]
pub struct DelayBound {
    pub bound_ms: f64,
    pub exceeded: bool,
    pub payload: DelayExcess,
    pub proof: DelayExcess,
    pub vote: DelayExcess,
    #[serde(default)]
    pub evidence: DelayExcess,
}

impl DelayBound {
    fn add_row(&mut self, row: &SlotRow) {
        let excesses = [&mut self.payload, &mut self.proof, &mut self.vote, &mut self.evidence];
        let delays = [row.payload_delay_ms, row.proof_delay_ms, row.vote_delay_ms, row.evidence_delay_ms];
        for (excess, delay) in excesses.into_iter().zip(delays) {
            let Some(delay) = delay else { continue };
            excess.max_ms = Some(excess.max_ms.map_or(delay, |max| max.max(delay)));
            if delay > self.bound_ms {
                excess.slots.push(row.slot);
                self.exceeded = true;
            }
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Saveable)]
pub struct DelayExcess {
    pub max_ms: Option<f64>,
    #[serde(flatten)]
    pub slots: SlotSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Saveable)]
pub struct RunLength {
    pub length: u64,
    pub count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Saveable)]
pub struct Traffic {
    pub bytes: u64,
    pub messages: u64,
    pub duplicate_bytes: u64,
}

impl Traffic {
    fn add_row(&mut self, row: &SlotRow) {
        self.bytes += row.bytes;
        self.messages += row.messages;
        self.duplicate_bytes += row.duplicate_bytes;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Saveable)]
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

impl BuilderResult {
    fn add_row(&mut self, row: &SlotRow) {
        let is_proven = row.outcome == RowOutcome::Proven;
        let bid_value = row.bid_value.unwrap_or(0);
        self.wins += 1;
        self.bids_paid = self.bids_paid.saturating_add(bid_value);
        if !is_proven {
            self.noops += 1;
            self.noop_loss = self.noop_loss.saturating_add(bid_value);
        }
        let penalty = row.noop_penalty.unwrap_or(0);
        self.penalties_paid = self.penalties_paid.saturating_add(penalty);
        self.options += u64::from(row.option_exercised.is_some());
        self.options_exercised += u64::from(row.option_exercised == Some(true));
        // Before version 0.4.0 a block's value did not move.
        let value = row.final_value.or(row.block_value.map(|value| value as i64));
        let revenue = value.filter(|_| is_proven).unwrap_or(0);
        self.profit = self.profit.saturating_add(revenue).saturating_sub_unsigned(bid_value.saturating_add(penalty));
    }
}
