//! Many builders do not overload the one that publishes a payload.

use slotsim_results::RowOutcome;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

fn assert_proven_slots(validator_count: u32, builder_count: u32, faults: &str) {
    let text = format!(
        "slots = 6\nextra_slots = 2\nvalidators.count = {validator_count}\nbuilders.count = {builder_count}
         payload.size = '2MB'\neconomics.proving_budget = {{ mean = '100%', deviation = '0%' }}\nfaults = [{faults}]"
    );
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
    for row in run_in_memory(&scenario, RunOptions::default()).unwrap().rows {
        assert!(row.outcome == RowOutcome::Proven, "slot {} is {} under {text}", row.slot, row.reason);
    }
}

#[test]
#[ignore = "needs much CPU time"]
fn slots_without_faults_are_proven_with_a_thousand_builders() {
    for validator_count in [4, 100, 1000] {
        assert_proven_slots(validator_count, 1000, "");
    }
}

#[test]
fn builders_that_serve_each_other_tolerate_a_crashed_third() {
    assert_proven_slots(100, 600, "{ kind = 'crash', slots = '2-6', builders = 'random:200' }");
}
