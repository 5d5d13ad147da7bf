//! Faulty builders do what docs/reference/faults.md says, also in a long stall and beside other settings.

use crate::theory::scenarios::run_scenario;
use slotsim_results::RowOutcome;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

#[test]
fn withheld_payload_stays_withheld_in_a_long_stall() {
    let text = "slots = 100\nvalidators.count = 7\nbuilders.count = 1\npayload.size = '5kB'
                protocol = { strategy = 'simple', voting_rule = 'view-merge-unsigned' }
                faults = [{ kind = 'withhold-payload', slots = '5-100' }]";
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge-unsigned"]).unwrap();
    let rows = run_in_memory(&scenario, RunOptions { thread_count: Some(1), ..RunOptions::default() }).unwrap().rows;
    assert!(rows[4].prevote_certificate_ms.is_some(), "the block of slot 5 is not certified");
    assert!(rows[4..].iter().all(|row| row.outcome == RowOutcome::Unsaved), "{:?}", rows[4]);
}

#[test]
fn chosen_winner_outbids_the_larger_block_of_a_faster_builder() {
    let rows = run_scenario(
        "slots = 40\nvalidators.count = 7\npayload.size = '200kB'\nprover.cost = '1s'
         builders = { count = 2, speeds = [1, 2], strategies = [{ builders = 'all', strategy = 'fit-deadline' }] }
         faults = [{ kind = 'choose-winner', builders = '0-0' }]",
    )
    .rows;
    assert_eq!(rows.iter().filter(|row| row.builder != Some(0)).count(), 0);
}

#[test]
fn payload_that_another_builder_supplies_is_not_falsely_accepted() {
    // An equivocating proposer signs the bids of two builders, whose empty payloads are equal.
    let rows = run_scenario(
        "slots = 60\nvalidators.count = 6\nbuilders.count = 2\npayload.size = '0B'
         faults = [{ kind = 'withhold-shards' }, { kind = 'equivocate', validators = '5' }]",
    )
    .rows;
    let (proven, others): (Vec<_>, Vec<_>) = rows.iter().partition(|row| row.outcome == RowOutcome::Proven);
    assert!(!proven.is_empty() && proven.iter().all(|row| row.false_acceptance_count.is_none()), "{proven:?}");
    assert!(others.iter().filter(|row| row.proposer != 5).all(|row| row.false_acceptance_count == Some(0)));
}
