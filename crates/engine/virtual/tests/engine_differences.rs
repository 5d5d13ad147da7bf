//! Outcomes must not depend on what differs between the two engines.

use slotsim_results::RowOutcome;
use slotsim_scenario::{Overrides, Scenario};

fn list_outcomes(text: &str) -> Vec<RowOutcome> {
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    slotsim_virtual::run_in_memory(&scenario, Default::default()).unwrap().rows.iter().map(|row| row.outcome).collect()
}

/// Open: journal/bug-history-builder-restart-outcomes-differ.md
#[test]
#[should_panic(expected = "the outcomes depend on the CPU time")]
fn slot_after_the_restart_of_the_only_builder_does_not_depend_on_cpu_time() {
    let [modelled, slower] = [0.1, 0.2].map(|factor| {
        list_outcomes(&format!(
            "slots = 120\nvalidators.count = 10\nbuilders = {{ count = 1, win_shares = [1] }}\nprover.cost = '2%'\n\
             payload.size = '10kB'\nvirtual.work_time_factor = {factor}\n\
             faults = [{{ kind = 'crash', builders = 'all', slots = '5-6', every = 6 }}]"
        ))
    });
    assert!(modelled == slower, "the outcomes depend on the CPU time");
}
