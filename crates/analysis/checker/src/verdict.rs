//! The verdicts on the promises, as `summary.json` has them.

use crate::violation::ViolationKind;
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;
use slotsim_types::Slot;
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
    pub fn update_exercised(&mut self) {
        let Promises { agreement, validity, availability, order, recovery } = self;
        let subjects = ["node_records", "proofs", "rebuilt_payloads", "node_records", "restarts"];
        for (promise, subject) in [agreement, validity, availability, order, recovery].into_iter().zip(subjects) {
            promise.is_exercised =
                promise.violation_count > 0 || promise.examined.get(subject).is_some_and(|&count| count > 0);
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Saveable)]
#[serde(rename_all = "lowercase")]
pub enum PromiseStatus {
    #[default]
    Holds,
    /// No violation was found, but data that the check needs is missing.
    Incomplete,
    Violated,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Saveable)]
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Saveable)]
pub struct Finding {
    pub slot: u64,
    /// `None` for missing data, and in a summary before format version 5.
    #[serde(default)]
    pub kind: Option<ViolationKind>,
    pub message: String,
}

impl PromiseResult {
    /// Returns a result that lists `subject` as examined even if the run has none.
    pub(crate) fn new(subject: &str) -> PromiseResult {
        PromiseResult { examined: [(subject.to_owned(), 0)].into(), ..PromiseResult::default() }
    }

    pub fn add_examined(&mut self, kind: &str, count: u64) {
        match self.examined.get_mut(kind) {
            Some(total) => *total += count,
            None => drop(self.examined.insert(kind.to_owned(), count)),
        }
    }

    pub fn add_violation(&mut self, kind: ViolationKind, slot: Slot, message: String) {
        self.status = PromiseStatus::Violated;
        self.violation_count += 1;
        if let Err(index) = self.violations.binary_search_by_key(&slot.0, |finding| finding.slot) {
            self.violations.insert(index, Finding { slot: slot.0, kind: Some(kind), message });
            self.first_violation = self.violations.first().cloned();
        }
    }

    pub fn add_missing_data(&mut self, slot: Slot, message: String) {
        self.status = self.status.max(PromiseStatus::Incomplete);
        self.first_missing_data.get_or_insert(Finding { slot: slot.0, kind: None, message });
    }
}
