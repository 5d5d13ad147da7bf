//! `late-proposer`, `no-forward`, `clock-drift` and `bandwidth` have the effects that their keys predict.

use crate::common::{create_scenario, format_fault};
use slotsim_results::{RowOutcome, SlotRow};
use slotsim_virtual::{RunOptions, run_in_memory};

/// Returns the rows of a run of 31 validators, none of which may count as Byzantine.
fn run_tables(tables: &str) -> Vec<SlotRow> {
    let options = RunOptions { thread_count: Some(1), ..RunOptions::default() };
    let outcome = run_in_memory(&create_scenario(1, 31, tables), options).unwrap();
    assert_eq!(
        (outcome.summary.get_exit_status(), outcome.summary.fault_model_exceeded_in_slot),
        (0, None),
        "{}",
        outcome.summary
    );
    outcome.rows
}

#[test]
fn late_proposer_delays_its_block_and_loses_the_slot_after_the_prevote_deadline() {
    let format_delay =
        |slots, amount| format_fault("late-proposer", slots, &format!("validators = 'all'\namount = '{amount}'"));
    let rows = run_tables(&(format_delay("5-8", "200ms") + &format_delay("12", "310ms")));
    for row in &rows[4..8] {
        assert!(row.outcome == RowOutcome::Proven && (200.0..230.0).contains(&row.block_p50_ms.unwrap()), "{row:?}");
    }
    let lost_slots = rows.iter().filter(|row| row.outcome != RowOutcome::Proven).map(|row| row.slot);
    assert_eq!(Vec::from_iter(lost_slots), [12]);
}

#[test]
fn validators_that_forward_nothing_cost_no_slot_as_a_third_and_make_origins_retry_together() {
    for gossip in ["segmented", "whole", "announced"] {
        let format_validators =
            |slots, validators| format_fault("no-forward", slots, &format!("validators = '{validators}'"));
        let faults = format_validators("3-20", "0-9") + &format_validators("25-27", "all");
        let rows = run_tables(&format!("[network]\ngossip = '{gossip}'\n{faults}"));
        assert!(rows[..23].iter().all(|row| row.outcome == RowOutcome::Proven), "{gossip}");
        // No relay passes a block on, so it reaches the median validator only after a relay timeout of 60 ms.
        assert!(rows[24..27].iter().all(|row| row.block_p50_ms > Some(60.0)), "{gossip}");
        // Nor a proof, so the median validator gets it from the builder, which it asks at 600 ms (F8).
        assert!(rows[24..27].iter().all(|row| row.proof_p50_ms > Some(600.0)), "{gossip}");
    }
}

#[test]
fn drifting_clocks_pass_the_proof_after_the_predicted_number_of_slots() {
    // A proof arrives about 420 ms into its slot, and these clocks show the deadline at 900 - 100 x (slot - 4) ms.
    // None of them proposes meanwhile, which would start the prover early.
    let drift = format_fault("clock-drift", "5-10", "validators = '1-5'\namount = '100ms'");
    let rows = run_tables(&format!("[prover]\ncost = '400ms'\n{drift}"));
    assert_eq!(Vec::from_iter(rows[3..12].iter().map(|row| row.timely_count)), [31, 31, 31, 31, 31, 26, 26, 31, 31]);
}

#[test]
fn limited_link_takes_the_transmission_time_of_the_payload() {
    // With a speedup of 10, 200 kB take 160 ms at a real-world 1 Mbit/s.
    for (keys, is_everyone_delayed) in [("validators = '7'\ndownlink", false), ("builders = 'all'\nuplink", true)] {
        let rows =
            run_tables(&format!("size = '200kB'\n{}", format_fault("bandwidth", "10", &format!("{keys} = '1Mbit/s'"))));
        let is_delayed = |time: Option<f64>| time.unwrap() > 160.0;
        let list_delays = |row: &SlotRow| [is_delayed(row.payload_p50_ms), is_delayed(row.payload_max_ms)];
        assert_eq!(list_delays(&rows[9]), [is_everyone_delayed, true], "{:?}", rows[9]);
        assert_eq!([&rows[8], &rows[14]].map(list_delays), [[false; 2]; 2]);
    }
}
