//! A4: a slow proposer does not wait for a bid that cannot change its choice.

use slotsim_results::RowOutcome;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

/// See journal/bugs/protocol/useless-wait-empties-slots.md.
#[test]
fn proposer_with_a_late_payload_does_not_wait_for_the_only_builder() {
    let text = "seed = 13\nslots = 40\nvalidators.count = 16\nbuilders.count = 1\npayload.size = '100kB'
        timing = { slot = '12s', observation_deadline = '60%' }\nprover.cost = { uniform = ['1ms', '2s'] }
        economics.proving_budget = { mean = '100%', deviation = '0%' }
        faults = [
            { kind = 'delay', slots = '2-40', amount = '2500ms', groups = [{ validators = '0-3' }], one_way = true },
            { kind = 'split-view', slots = '2-40', recipients = 'random:6', probability = 0.5 },
        ]";
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    let rows = run_in_memory(&scenario, RunOptions::default()).unwrap().rows;
    let outcomes: Vec<_> = rows[21..24].iter().map(|row| row.outcome).collect();
    assert_eq!(outcomes, [RowOutcome::Proven; 3]);
}
