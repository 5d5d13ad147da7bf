//! The verdicts of `summary.json`: the promises, the excesses of the fault model and the stalls.

use crate::SlotSet;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Promises {
    pub agreement: PromiseResult,
    pub validity: PromiseResult,
    pub availability: PromiseResult,
    pub order: PromiseResult,
    pub recovery: PromiseResult,
}

impl Promises {
    /// Iterates over the promises with their names.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, &PromiseResult)> {
        let results = [&self.agreement, &self.validity, &self.availability, &self.order, &self.recovery];
        ["agreement", "validity", "availability", "order", "recovery"].into_iter().zip(results)
    }

    /// Derives `is_exercised` from what each check examined.
    pub(crate) fn update_exercised(&mut self) {
        let Promises { agreement, validity, availability, order, recovery } = self;
        let subjects = ["node_records", "proofs", "rebuilt_payloads", "node_records", "restarts"];
        for (promise, subject) in [agreement, validity, availability, order, recovery].into_iter().zip(subjects) {
            promise.is_exercised =
                promise.violation_count > 0 || promise.examined.get(subject).is_some_and(|&count| count > 0);
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PromiseStatus {
    #[default]
    Holds,
    /// No violation was found, but data that the check needs is missing.
    Incomplete,
    Violated,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PromiseResult {
    pub status: PromiseStatus,
    /// False if the run had nothing to test the promise on, such as no restart for recovery.
    #[serde(default)]
    pub is_exercised: bool,
    /// How many items of each kind the check examined.
    pub examined: BTreeMap<String, u64>,
    pub violation_count: u64,
    /// The violation with the lowest slot.
    pub first_violation: Option<Finding>,
    /// The first violation of each violated slot, in slot order.
    #[serde(default)]
    pub violations: Vec<Finding>,
    pub first_missing_data: Option<Finding>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    pub slot: u64,
    pub message: String,
}

impl PromiseResult {
    pub(crate) fn add_examined(&mut self, kind: &str, count: u64) {
        match self.examined.get_mut(kind) {
            Some(total) => *total += count,
            None => drop(self.examined.insert(kind.to_owned(), count)),
        }
    }

    pub(crate) fn add_violation(&mut self, slot: slotsim_types::Slot, message: String) {
        self.status = PromiseStatus::Violated;
        self.violation_count += 1;
        if let Err(index) = self.violations.binary_search_by_key(&slot.0, |finding| finding.slot) {
            self.violations.insert(index, Finding { slot: slot.0, message });
            self.first_violation = self.violations.first().cloned();
        }
    }

    pub(crate) fn add_missing_data(&mut self, slot: slotsim_types::Slot, message: String) {
        self.status = self.status.max(PromiseStatus::Incomplete);
        self.first_missing_data.get_or_insert(Finding { slot: slot.0, message });
    }
}

/// One way in which a run exceeded the fault model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ModelExcess {
    pub cause: ExcessCause,
    pub first_slot: u64,
    /// Names the validators that were faulty in `first_slot`, and their faults.
    pub message: String,
    /// Lists every range.
    pub slots: SlotSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ExcessCause {
    /// W validators were Byzantine or had an unrepaired disk loss.
    FaultyValidators,
    /// W validators were those or had a clock behind by more than `clock_skew`. Only validity depends on this limit.
    SlowClocks,
}

/// Two or more consecutive slots during which no block was saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    pub first_slot: u64,
    pub last_slot: u64,
    /// The cause in most of those slots.
    pub cause: StallCause,
    /// `cause` in words.
    pub message: String,
    /// The kinds of the faults that were injected meanwhile, joined by `+`.
    pub faults: String,
}

/// A slot of a stall has the first of these that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StallCause {
    ClocksAhead,
    ValidatorsDown,
    BuildersDown,
    BuildersWithoutState,
    BlocksRefused,
    ProposersDown,
    Partition,
    ClocksBehind,
    Overload,
    NoBlock,
    NoQuorum,
}

impl std::fmt::Display for StallCause {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(match self {
            StallCause::ClocksAhead => {
                "validators whose clocks were ahead had signed for a future slot, and cannot sign for an earlier one"
            }
            StallCause::ValidatorsDown => "more than a third of the validators were down, paused or recovering",
            StallCause::BuildersDown => "every builder was down or paused",
            StallCause::BuildersWithoutState => "no running builder had the execution state that a bid needs",
            StallCause::BlocksRefused => "the voting rules made more than a third of the validators refuse the blocks",
            StallCause::ClocksBehind => {
                "the clocks of the proposers, or of more than a third of the validators, were behind"
            }
            StallCause::Overload => "links were overloaded, and their queues dropped messages",
            StallCause::Partition => "the network was partitioned",
            StallCause::ProposersDown => "the proposers were down, paused or recovering",
            StallCause::NoBlock => "the proposers were up and proposed no block",
            StallCause::NoQuorum => "the proposed blocks got no quorum",
        })
    }
}
