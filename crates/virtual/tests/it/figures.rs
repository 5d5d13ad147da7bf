//! Figures that clocks, pauses, equivocation or rounding must not distort.

use slotsim_results::{Reason, SlotRow, Summary};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::run_in_memory;

fn run_scenario(settings: &str) -> (Summary, Vec<SlotRow>) {
    let text = format!("validators.count = 20\nbuilders.count = 3\npayload.size = '20kB'\n{settings}");
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
    let outcome = run_in_memory(&scenario, Default::default()).unwrap();
    (outcome.summary, outcome.rows)
}

#[test]
fn clock_skew_is_no_network_delay() {
    let [without_skew, with_skew] = ["0ms", "60ms"].map(|skew| {
        let rows = run_scenario(&format!("slots = 30\ntiming.clock_skew = '{skew}'")).1;
        let rows = Vec::from_iter(rows.iter().filter(|row| row.reason == Reason::Timely));
        [|row: &SlotRow| row.payload_delay_ms, |row: &SlotRow| row.proof_delay_ms]
            .map(|get_delay| rows.iter().map(|row| get_delay(row).unwrap()).sum::<f64>() / rows.len() as f64)
    });
    assert!((0..2).all(|index| (with_skew[index] - without_skew[index]).abs() < 5.0), "{without_skew:?} {with_skew:?}");
}

#[test]
fn payload_delay_includes_a_pause_of_any_length() {
    for slots in ["12", "12-14", "12-20"] {
        let rows = run_scenario(&format!(
            "slots = 30\nfaults = [{{ kind = 'pause', validators = '0-3', slots = '{slots}' }}]"
        ))
        .1;
        assert!(rows[11].payload_delay_ms > Some(1000.0), "{slots}: {:?}", rows[11]);
        assert!(rows[11].payload_max_ms.is_none_or(|time| time > 1200.0), "{slots}: {:?}", rows[11]);
    }
}

#[test]
fn histograms_leave_out_the_unsaved_block_of_an_equivocator() {
    let (summary, rows) = run_scenario("slots = 60\nfaults = [{ kind = 'equivocate', validators = '0-5' }]");
    assert!(summary.attacks.values().any(|result| result.attack_count > 0));
    let arrival_count: u64 = summary.histograms.payload_arrival_ms.iter().map(|&(_, count)| count).sum();
    assert_eq!(arrival_count, rows.iter().map(|row| row.payload_received_count).sum::<u64>());
}

#[test]
fn saves_that_follow_their_row_are_not_missing() {
    // A row waits for at most 256 slots.
    let (summary, rows) = run_scenario(
        "slots = 320\nfaults = [{ kind = 'partition', groups = [{ validators = '3-3' }], slots = '5-310' }]",
    );
    assert!(rows.iter().any(|row| row.block_id.is_some() && row.time_to_save_max_ms.is_none()));
    assert_eq!(summary.histograms.missing_save_count, 0);
    assert!(summary.time_to_save_ms.unwrap().max > Some(300.0 * summary.slot_ms), "{summary}");
}

#[test]
fn chain_of_each_restarted_node_is_compared() {
    let summary = run_scenario("slots = 12\nfaults = [{ kind = 'crash', validators = '0-2', slots = '5-6' }]").0;
    assert_eq!(summary.promises.agreement.examined.get("restored_chains"), Some(&3), "{summary}");
}

#[test]
fn summary_has_the_speedup() {
    assert_eq!(
        ["", "timing.speedup = 4"].map(|setting| run_scenario(&format!("slots = 2\n{setting}")).0.speedup),
        [10.0, 4.0]
    );
}

#[test]
fn option_is_exercised_only_on_a_proof_that_was_computed() {
    let run_fault = |fault: &str| {
        run_scenario(&format!(
            "slots = 30\nprover.cost = '50%'\nbuilders.strategies = [{{ builders = 'all', strategy = 'rational' }}]
             economics = {{ value_volatility = '300%', proving_budget = {{ mean = '70%', deviation = '1%' }} }}
             faults = [{fault}]"
        ))
        .1
    };
    let slot = run_fault("").iter().find(|row| row.slot > 3 && row.option_exercised == Some(true)).unwrap().slot;
    for (keys, expected) in [
        ("kind = 'slow-builder', factor = 1.8", false),
        ("kind = 'slow-builder', factor = 6", false),
        ("kind = 'prover-outage'", false),
        ("kind = 'crash', builders = 'all', offset = '30%'", false),
        ("kind = 'slow-builder', factor = 1.2", true),
        ("kind = 'crash', builders = 'all', offset = '80%'", true),
        ("kind = 'clock-offset', builders = 'all', offset = '30%', amount = '30%'", true),
    ] {
        let row = &run_fault(&format!("{{ {keys}, slots = '{slot}' }}"))[slot as usize - 1];
        assert_eq!(row.option_exercised, Some(expected), "{keys}: {row:?}");
    }
}

/// Returns the rows of 30 slots with rational builders and the further top-level keys in `settings`.
fn run_rational_builders(settings: &str) -> Vec<SlotRow> {
    let economics = "economics = { value_volatility = '300%', proving_budget = { mean = '70%', deviation = '1%' } }";
    let strategies = "builders.strategies = [{ builders = 'all', strategy = 'rational' }]";
    run_scenario(&format!("slots = 30\n{strategies}\n{economics}\n{settings}")).1
}

#[test]
fn slow_clocks_hide_no_exercised_option() {
    for settings in [
        // The builder reports an overdue proof at the previous slot's deadline.
        "prover.cost = '10%'\ntiming.observation_deadline = '95%'
         faults = [{ kind = 'clock-offset', builders = 'all', amount = '-10%' }]",
        // The proof is late in true time, and in time on every clock.
        "prover.cost = '50%'\nfaults = [{ kind = 'clock-offset', validators = 'all', builders = 'all', amount = '-40%' }]",
    ] {
        let mut rows = run_rational_builders(settings);
        rows.retain(|row| row.noop_penalty.is_some() && row.proof_release_ms.is_none());
        assert!(!rows.is_empty(), "{settings}");
        for row in rows {
            let expected = (Some(true), Reason::ProofMissing);
            assert_eq!((row.option_exercised, row.reason), expected, "{settings}: {row:?}");
        }
    }
}

#[test]
fn fast_builder_clock_exercises_no_option_without_a_proof() {
    let run_fault = |fault: &str| {
        let offset = "{ kind = 'clock-offset', builders = 'all', amount = '1ms' }";
        run_rational_builders(&format!("prover.cost = '50%'\nfaults = [{offset}, {fault}]"))
    };
    let slot = run_fault("").iter().find(|row| row.slot > 3 && row.option_exercised == Some(true)).unwrap().slot;
    for (factor, expected) in [(1.2, true), (1.8, false), (6.0, false)] {
        let row =
            &run_fault(&format!("{{ kind = 'slow-builder', factor = {factor}, slots = '{slot}' }}"))[slot as usize - 1];
        assert_eq!(row.option_exercised, Some(expected), "factor = {factor}: {row:?}");
    }
}
