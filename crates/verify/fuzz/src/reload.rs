//! Checks that a saved state is complete.

use slotsim_scenario::Scenario;
use slotsim_types::{Slot, derive_index};
use slotsim_virtual::{CheckpointSchedule, RunOptions, RunOutcome, run_in_memory};

const RELOAD_COUNT: u64 = 4;

/// Runs `scenario` again, saving and loading its state at random slots. Returns how that run differs from `expected`.
pub fn find_reload_difference(scenario: &Scenario, expected: &RunOutcome) -> Option<String> {
    let (seed, final_slot) = (scenario.get_settings().seed, scenario.get_final_slot());
    let draw_slot = |index| 1 + derive_index(seed, "reload-slot", &[index], final_slot.0 as usize) as u64;
    let slots: Vec<u64> = (0..RELOAD_COUNT).map(draw_slot).collect();
    let checkpoints = CheckpointSchedule::Slots(slots.iter().copied().map(Slot).collect());
    let difference =
        match run_in_memory(scenario, RunOptions { thread_count: Some(1), checkpoints, ..Default::default() }) {
            Err(error) => error.to_string(),
            Ok(outcome) if outcome.summary.digest != expected.summary.digest => "the digest differs".into(),
            Ok(outcome) if outcome.summary.promises != expected.summary.promises => "the verdicts differ".into(),
            Ok(outcome) if outcome.statuses != expected.statuses => "the nodes' statuses differ".into(),
            Ok(_) => return None,
        };
    Some(format!("after saving and loading at slots {slots:?}, {difference}"))
}
