//! The throughput is the proven bytes divided by the real-world time of the slots that were due to be saved.

use slotsim_results::RowOutcome;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, RunOutcome, RunProgress, run_in_memory};
use std::sync::atomic::{AtomicBool, Ordering};

/// Interrupts the scenario in `text` after `last_slot`.
fn run_until_slot(text: &str, last_slot: u64) -> RunOutcome {
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["frozen-only"]).unwrap();
    let interrupt = AtomicBool::new(false);
    let on_progress = &mut |progress: RunProgress| interrupt.store(progress.slot.0 >= last_slot, Ordering::Relaxed);
    let options = RunOptions {
        thread_count: Some(1),
        on_progress: Some(on_progress),
        interrupt: Some(&interrupt),
        ..RunOptions::default()
    };
    run_in_memory(&scenario, options).unwrap()
}

#[test]
fn throughput_counts_the_slots_of_a_halt_but_not_those_after_an_interruption() {
    let halt = "slots = 30\nextra_slots = 2\nprotocol.strategy = 'simple'
                faults = [{ kind = 'withhold-payload', slots = '11-30' }]";
    for (settings, last_slot) in [("slots = 5000", 30), (halt, u64::MAX)] {
        let text = format!(
            "validators.count = 4\nbuilders.count = 1\npayload.size = '12kB'
             protocol.voting_rule = 'frozen-only'\n{settings}"
        );
        let outcome = run_until_slot(&text, last_slot);
        assert!(outcome.summary.slots.outcomes.unsaved > 10, "{}", outcome.summary);
        let proven_count = outcome.rows.iter().filter(|row| row.outcome == RowOutcome::Proven).count();
        let expected = 1000.0 * proven_count as f64 / outcome.rows.len() as f64;
        let found = outcome.summary.proven_bytes_per_second.unwrap();
        assert!(expected > 300.0 && (found - expected).abs() < 0.001, "{found} B/s instead of {expected}");
    }
}

#[test]
fn throughput_counts_the_slots_of_a_halt_that_an_interruption_ends() {
    let text = "slots = 5000\nvalidators.count = 4\nbuilders.count = 1\npayload.size = '12kB'
                protocol.voting_rule = 'frozen-only'
                faults = [{ kind = 'crash', validators = '50%', slots = '21-5000' }]";
    let summary = run_until_slot(text, 100).summary;
    let (proven_count, found) = (summary.slots.outcomes.proven, summary.proven_bytes_per_second.unwrap());
    // Slot 100 would have been saved only in slot 101.
    let expected = 1000.0 * proven_count as f64 / 99.0;
    assert!(proven_count >= 19 && (found - expected).abs() < 0.001, "{found} B/s instead of {expected}");
}
