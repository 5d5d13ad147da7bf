//! Runs whose labels once contradicted their figures, and altered results that the property must reject.

use slotsim_fuzz::find_contradiction;
use slotsim_results::{LossCause, Reason, SlotRow, StallCause, Summary};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

/// Runs 20 validators, of which Q = 14, and asserts that the results are consistent.
fn run_scenario(settings: &str) -> (Summary, Vec<SlotRow>) {
    let text = format!("validators.count = 20\nbuilders.count = 4\npayload.size = '20kB'\n{settings}");
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
    let run = run_in_memory(&scenario, RunOptions { thread_count: Some(1), ..RunOptions::default() }).unwrap();
    assert_eq!(find_contradiction(&run.summary, &run.rows), None);
    (run.summary, run.rows)
}

fn run_faults(slot_count: u64, faults: &str) -> (Summary, Vec<SlotRow>) {
    run_scenario(&format!("slots = {slot_count}\nfaults = [{faults}]"))
}

const OMITTED_PROOFS: &str = "{ kind = 'omit-proof', slots = '10-30' }";
/// The higher latency makes the builders need several slots to execute the payloads again.
const WIPED_BUILDERS: &str = "slots = 290\nnetwork.time_scale = 1\n\
                              payload.overrides = [{ slots = '128-254', size = '100kB' }]\n\
                              faults = [{ kind = 'crash', slots = '255', builders = 'all', disk = 'empty' }]";

#[test]
fn refused_block_that_arrived_on_time_is_not_late() {
    let (summary, rows) = run_faults(40, OMITTED_PROOFS);
    let expected = (Reason::OutcomeRejected, Some(LossCause::BidLate));
    assert!(rows[9..30].iter().all(|row| (row.reason, row.loss_cause) == expected), "{summary}");
    assert_eq!(summary.stalls[0].cause, StallCause::BlocksRefused);
}

#[test]
fn arrivals_of_competing_blocks_do_not_add_up() {
    let rows = run_faults(60, "{ kind = 'equivocate', validators = '0-5' }").1;
    assert!(rows.iter().filter(|row| row.proposer <= 5 && row.payload_received_count == 20).count() >= 5);
}

#[test]
fn block_that_only_a_false_observation_names_was_not_proposed() {
    let faults =
        "{ kind = 'false-observation', validators = '0-5' }, { kind = 'crash', slots = '10-12', builders = 'all' }";
    let row = run_faults(20, faults).1.remove(10);
    assert_eq!((row.reason, row.loss_cause), (Reason::NoBlock, Some(LossCause::NoBid)));
}

#[test]
fn time_to_save_includes_a_third_that_saves_20_slots_later() {
    let row = run_faults(40, "{ kind = 'partition', slots = '11-30', groups = [{ validators = '0-5' }] }").1.remove(9);
    assert!(row.time_to_save_p50_ms < Some(4.0 * 1200.0) && row.time_to_save_max_ms > Some(20.0 * 1200.0), "{row:?}");
}

#[test]
fn crash_before_the_observation_deadline_is_no_late_payload() {
    let row = run_faults(30, "{ kind = 'crash', slots = '10', offset = '70%', validators = 'all' }").1.remove(9);
    assert_eq!((row.reason, row.payload_received_count), (Reason::ViewsMissing, 20));
}

#[test]
fn builder_has_caught_up_only_once_it_has_the_execution_state() {
    let summary = run_scenario(WIPED_BUILDERS).0;
    let (stall, caught_up) = (&summary.stalls[0], summary.recovery_slots.caught_up.unwrap());
    assert_eq!(stall.cause, StallCause::BuildersWithoutState);
    assert!(caught_up.p50 >= (stall.last_slot - stall.first_slot) as f64, "{summary}");
}

#[test]
fn altered_results_are_contradictions() {
    type Alteration = fn(&mut Summary, &mut [SlotRow]);
    let alterations: [(Alteration, &str); 9] = [
        (|_, rows| rows[10].reason = Reason::BlockLate, "the reason"),
        (|_, rows| rows[2].reason = Reason::SplitView, "the reason"),
        (|_, rows| rows[10].loss_cause = Some(LossCause::BlockLate), "loss_cause"),
        (|_, rows| rows[10].loss_cause = Some(LossCause::ProposerDown), "loss_cause"),
        (|_, rows| rows[2].payload_received_count *= 2, "a count above"),
        (|_, rows| rows[8].time_to_save_max_ms = Some(211.0), "the time to save"),
        (|summary, _| *summary.time_to_save_ms.as_mut().unwrap().max.as_mut().unwrap() *= 2.0, "time_to_save_ms"),
        (|summary, _| summary.slots.empty_reasons.clear(), "empty_reasons"),
        (|summary, _| summary.stalls[0].cause = StallCause::NoBlock, "Stall"),
    ];
    let results = run_faults(40, OMITTED_PROOFS);
    for (alter, expected_prefix) in alterations {
        let (mut summary, mut rows) = results.clone();
        alter(&mut summary, &mut rows);
        let contradiction = find_contradiction(&summary, &rows).unwrap_or_default();
        assert!(contradiction.starts_with(expected_prefix), "expected {expected_prefix}: {contradiction}");
    }
    let (mut summary, rows) = run_scenario(WIPED_BUILDERS);
    summary.recovery_slots.caught_up.as_mut().unwrap().max = 0.0;
    assert!(find_contradiction(&summary, &rows).unwrap().starts_with("recovery_slots"));
}

#[test]
fn down_validators_explain_no_empty_percentile() {
    let (summary, mut rows) = run_faults(12, "{ kind = 'crash', validators = '0-2', slots = '3-10' }");
    let row = rows.iter_mut().find(|row| row.down_validator_count == 3 && row.block_received_count == 17).unwrap();
    assert!(row.block_p99_ms.take().is_some());
    assert!(find_contradiction(&summary, &rows).unwrap().starts_with("missing_arrivals"));
}
