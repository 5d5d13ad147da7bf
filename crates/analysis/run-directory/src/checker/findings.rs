//! The verdicts of a run in progress.

use super::Checker;
use crate::{ModelExcess, Promises, SlotRow, SlotSet, Stall, UnplannedFailure};
use serde::Serialize;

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
    /// The `fault` column of `open_slot`, as far as it is known. [`crate::Recorder`] fills it in.
    pub open_slot_faults: String,
    /// The rows that follow those of `slots.csv`, and wait for nodes to save their slots.
    #[serde(skip)]
    pub pending_rows: Vec<SlotRow>,
}

impl Checker {
    pub fn get_findings(&self) -> Findings {
        Findings {
            open_slot: self.next_frame_slot.0,
            open_slot_faults: String::new(),
            pending_rows: self.list_pending_rows(),
            promises: self.promises.clone(),
            fault_model_excesses: self.excesses.clone(),
            lost_payload_count: self.custody.lost_slots.len() as u64,
            finality_stalls: self.stalls.slots.clone(),
            stalls: self.stalls.listed.clone(),
            unplanned_failures: self.failures.listed.clone(),
        }
    }
}
