//! The list of the unplanned failures: the outages that no fault asked for.

use serde::{Deserialize, Serialize};
use slotsim_checker::SlotSet;
use slotsim_recording::FailureKind;
use slotsim_state::Saveable;
use slotsim_types::Slot;
use std::collections::BTreeMap;

/// The summary lists this many failures of each kind.
const MAX_LISTED_FAILURE_COUNT: usize = 1000;

/// One entry of `unplanned_failures` in `summary.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Saveable)]
pub struct UnplannedFailure {
    pub kind: FailureKind,
    /// The slot in which it began.
    pub slot: u64,
    /// The affected nodes, in increasing order. Builders follow the validators.
    pub nodes: Vec<u32>,
    pub host: Option<u32>,
    pub marked_slots: SlotSet,
    pub wall_seconds_lost: f64,
}

#[derive(Default, Saveable)]
pub(crate) struct FailureLog {
    /// In the order of their first reports.
    pub listed: Vec<UnplannedFailure>,
    counts: BTreeMap<FailureKind, usize>,
    /// See `Entry::WallClock`.
    pub is_wall_clock: bool,
    pub disturbed_from_slot: Option<Slot>,
}

impl FailureLog {
    pub fn add_disturbance(&mut self, slot: Slot) {
        self.disturbed_from_slot = Some(self.disturbed_from_slot.map_or(slot, |first_slot| first_slot.min(slot)));
    }

    /// Adds an entry without nodes or marks to `listed`, and returns its index; `None` if that is full for `kind`.
    pub fn add_entry(&mut self, kind: FailureKind, slot: Slot, host: Option<u32>) -> Option<usize> {
        let count = self.counts.entry(kind).or_default();
        *count += 1;
        let index = (*count <= MAX_LISTED_FAILURE_COUNT).then_some(self.listed.len())?;
        let (nodes, marked_slots) = Default::default();
        self.listed.push(UnplannedFailure { kind, slot: slot.0, nodes, host, marked_slots, wall_seconds_lost: 0.0 });
        Some(index)
    }
}
