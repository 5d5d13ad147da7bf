//! Faults occur with their probabilities, and cost the slots that follow from those.

use crate::theory::scenarios::run_on_uniform_network;
use crate::theory::statistics::assert_frequency;
use slotsim_results::{RowOutcome, SlotRow};

fn has_fault(row: &SlotRow, kind: &str) -> bool {
    row.fault.split('+').any(|name| name == kind)
}

#[test]
fn faults_are_independent_of_each_other_and_of_the_previous_slot() {
    let faults = [
        ("vanish", 0.2, ""),
        ("prover-killer", 0.2, ""),
        ("slow-builder", 0.05, ""),
        ("false-observation", 0.3, ", validators = '0'"),
        ("delay", 0.5, ", amount = '1ms'"),
    ];
    let tables =
        faults.map(|(kind, probability, keys)| format!("{{ kind = '{kind}', probability = {probability}{keys} }}"));
    let text = format!("slots = 8000\nvalidators.count = 4\nbuilders.count = 2\nfaults = [{}]", tables.join(","));
    let rows = run_on_uniform_network(&text).rows;
    for (index, &(kind, probability, _)) in faults.iter().enumerate() {
        assert_frequency(kind, rows.iter().map(|row| has_fault(row, kind)), probability);
        let repetitions = rows.chunks(2).map(|pair| pair.iter().all(|row| has_fault(row, kind)));
        assert_frequency(&format!("{kind} twice"), repetitions, probability * probability);
        for (other_kind, other_probability, _) in &faults[..index] {
            let overlaps = rows.iter().map(|row| has_fault(row, kind) && has_fault(row, other_kind));
            assert_frequency(&format!("{kind} with {other_kind}"), overlaps, probability * other_probability);
        }
    }
}

#[test]
fn noop_rate_of_one_faulty_builder_is_the_fault_probability_times_its_win_share() {
    let outcome = run_on_uniform_network(
        "slots = 4000\nvalidators.count = 7\nbuilders = { count = 2, win_shares = [0.4, 0.6] }
         faults = [{ kind = 'withhold-proof', builders = '1', probability = 0.5 }]",
    );
    assert_frequency("no-op", outcome.rows.iter().map(|row| row.outcome == RowOutcome::Noop), 0.5 * 0.6);
    assert!(outcome.rows.iter().all(|row| has_fault(row, "withhold-proof") == (row.outcome == RowOutcome::Noop)));
}

#[test]
fn share_of_empty_slots_is_the_share_of_crashed_validators() {
    for (validator_count, down_count) in [(8, 2), (7, 2), (10, 3)] {
        let outcome = run_on_uniform_network(&format!(
            "slots = 3000\nextra_slots = 50\nvalidators.count = {validator_count}\nbuilders.count = 1
             faults = [{{ kind = 'crash', validators = '30%' }}]"
        ));
        let is_empty = |row: &SlotRow| row.outcome == RowOutcome::Empty;
        assert_frequency(
            "empty",
            outcome.rows.iter().map(is_empty),
            f64::from(down_count) / f64::from(validator_count),
        );
        for validator in 0..validator_count {
            let proposals = outcome.rows.iter().map(|row| row.proposer == validator);
            assert_frequency(&format!("proposer {validator}"), proposals, 1.0 / f64::from(validator_count));
        }
        for row in &outcome.rows {
            let is_down = row.proposer < down_count;
            assert_eq!((is_empty(row), row.proposer_down, row.down_validator_count), (is_down, is_down, down_count));
        }
    }
}
