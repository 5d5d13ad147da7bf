//! A case's scenario with only its crashes and its uniform delay.
//!
//! An attack can itself delay data, so the attacked run cannot tell whether a block was early or the network was slow.

use crate::failure::{Failure, reject_case};
use crate::run::run_scenario;
use slotsim_results::SlotRow;
use slotsim_scenario::{FaultKind, Scenario};

/// The run starts with the first query, because most cases need none.
pub struct ControlRun<'a> {
    attacked_scenario: &'a Scenario,
    rows: Option<Vec<SlotRow>>,
}

impl ControlRun<'_> {
    pub fn new(attacked_scenario: &Scenario) -> ControlRun<'_> {
        ControlRun { attacked_scenario, rows: None }
    }

    pub fn find_row(&mut self, slot: u64) -> Result<Option<&SlotRow>, Failure> {
        if self.rows.is_none() {
            let mut settings = self.attacked_scenario.get_settings().clone();
            settings
                .faults
                .retain(|fault| matches!(fault.kind, FaultKind::Crash | FaultKind::Delay) && fault.groups.is_none());
            let scenario = Scenario::from_settings(settings, &slotsim_core::voting::list_rule_names());
            self.rows = Some(run_scenario(&scenario.map_err(reject_case)?)?.rows);
        }
        Ok(self.rows.iter().flatten().find(|row| row.slot == slot))
    }
}
