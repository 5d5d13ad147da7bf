//! The robustness suite at 100 validators on the virtual engine, and one case on a small live cluster.

use slotsim_robustness::{CASES, Case, LiveOptions, run_live, run_virtual};
use slotsim_scenario::Overrides;

fn find_case(name: &str) -> Case {
    CASES.into_iter().find(|case| case.name == name).unwrap()
}

fn create_overrides(validator_count: u32, assignments: &[&str]) -> Overrides {
    let sizes = [format!("validators.count={validator_count}"), "builders.count=4".into()];
    let assignments = sizes.into_iter().chain(assignments.iter().map(|text| text.to_string())).collect();
    Overrides { assignments, ..Overrides::default() }
}

#[test]
fn every_case_keeps_the_promises_and_its_limits() {
    for case in &CASES {
        let evaluation = run_virtual(case, &create_overrides(100, &[])).unwrap();
        let has_passed = evaluation.broken_promises.is_empty() && evaluation.missed_limits.is_empty();
        assert!(has_passed && evaluation.outcome_counts[0] > 0, "{}: {evaluation:#?}", case.name);
    }
}

#[test]
fn limits_fail_when_more_than_a_third_is_down() {
    let overrides = create_overrides(100, &["faults.1.validators=random:40%"]);
    let evaluation = run_virtual(&find_case("thirds"), &overrides).unwrap();
    assert!(evaluation.unexpected_empty_count > 0, "{evaluation:#?}");
    assert!(evaluation.missed_limits.iter().any(|message| message.contains("after slot 17")), "{evaluation:#?}");
}

#[test]
fn block_in_a_slot_that_should_lack_a_quorum_fails() {
    let overrides = create_overrides(100, &["faults.1.groups.0.validators=70%"]);
    let evaluation = run_virtual(&find_case("partitions"), &overrides).unwrap();
    assert!(evaluation.broken_promises.iter().any(|message| message.contains("without a quorum")), "{evaluation:#?}");
}

/// Limits on slots depend on the host's speed, so only the promises are asserted.
#[test]
#[ignore = "runs in real time"]
fn clients_see_the_same_history_before_a_kill_and_after_resume() {
    let directory = tempfile::tempdir().unwrap();
    let options = LiveOptions {
        slotsim_path: env!("CARGO_BIN_EXE_slotsim").into(),
        case_directory: directory.path().join("case"),
        client_count: 20,
    };
    let assignments = ["payload.size=100kB", "prover.cost=10ms", "timing.slot=600ms", "slots=16", "extra_slots=16"];
    let evaluation = run_live(&find_case("killed-run"), &create_overrides(10, &assignments), &options).unwrap();
    assert!(evaluation.broken_promises.is_empty(), "{evaluation:#?}");
}
