//! Inside the delay bound an honest block with an early proof is proven, and no builder costs its successor the slot.

use slotsim_results::{RowOutcome, SlotRow};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

fn run_scenario(text: &str) -> Vec<SlotRow> {
    let scenario = Scenario::parse("test", text, &Overrides::default(), &slotsim_core::voting::list_rule_names());
    let options = RunOptions { thread_count: Some(1), ..RunOptions::default() };
    run_in_memory(&scenario.unwrap(), options).unwrap().rows
}

#[track_caller]
fn assert_no_row(rows: &[SlotRow], is_unexpected: impl Fn(&SlotRow) -> bool) {
    let unexpected: Vec<_> = rows.iter().filter(|row| is_unexpected(row)).map(|row| (row.slot, row.reason)).collect();
    assert_eq!(unexpected, []);
}

/// A7. The delay keeps the evidence from the builders until they have bid both outcomes.
#[test]
fn both_bids_that_an_equivocating_proposer_signs_are_proven() {
    for setting in ["", "prover.cost = '500ms'", "payload.size = '0B'", "protocol.availability = 'sampling'"] {
        let rows = run_scenario(&format!(
            "seed = 5252\nslots = 80\nvalidators.count = 100\nbuilders.count = 4\n{setting}
             faults = [{{ kind = 'equivocate', validators = '0-32' }}, {{ kind = 'delay', amount = '55ms' }}]"
        ));
        assert_no_row(&rows, |row| row.outcome != RowOutcome::Proven);
    }
}
