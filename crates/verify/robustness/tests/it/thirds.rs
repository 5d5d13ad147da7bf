//! The seeds on which the `thirds` case has missed a limit.

use slotsim_robustness::{CASES, evaluate_run, run_virtual};
use slotsim_scenario::Overrides;

fn assert_case_passes(seed: u64, proposer_selection: &str) {
    let case = CASES.iter().find(|case| case.name == "thirds").unwrap();
    let assignments = vec![format!("protocol.proposer_selection={proposer_selection}")];
    let evaluation = run_virtual(case, &Overrides { assignments, slots: None, seed: Some(seed) }).unwrap();
    assert!(evaluation.broken_promises.is_empty() && evaluation.missed_limits.is_empty(), "{evaluation:?}");
}

#[test]
#[ignore = "needs much CPU time"]
fn run_of_absent_proposers_is_skipped() {
    assert_case_passes(4, "skip-absent");
}

#[test]
#[ignore = "needs much CPU time"]
fn catch_up_finds_a_peer_when_half_of_the_signers_are_down() {
    assert_case_passes(2, "skip-absent");
}

/// See journal/bugs/protocol/thirds-seed-4.md.
#[test]
#[ignore = "needs much CPU time"]
fn finality_resumes_with_the_first_running_scheduled_proposer() {
    assert_case_passes(4, "scheduled");
}

#[test]
fn proposers_that_have_not_recovered_extend_no_limit() {
    let case = CASES.iter().find(|case| case.name == "power-loss").unwrap();
    let partition = r#"faults.3={kind="partition",slots="26-44",groups=[{validators="50%"}]}"#;
    let assignments = ["validators.count=30", "slots=50", partition].map(String::from).to_vec();
    let evaluation = run_virtual(case, &Overrides { assignments, slots: None, seed: None }).unwrap();
    for expected in ["after slot 26, finality resumed", "a validator signed again"] {
        assert!(evaluation.missed_limits.iter().any(|limit| limit.starts_with(expected)), "{evaluation:?}");
    }
}

#[test]
#[ignore = "needs much CPU time"]
fn down_proposers_extend_the_signing_limit_of_only_one_restart() {
    let case = CASES.iter().find(|case| case.name == "thirds").unwrap();
    let scenario = case.load_scenario(&Overrides { seed: Some(4), ..Overrides::default() }).unwrap();
    let mut outcome = slotsim_virtual::run_in_memory(&scenario, Default::default()).unwrap();
    assert!(outcome.summary.recovery_slots.delayed_signing.contains(&(29, 7)), "{:?}", outcome.summary.recovery_slots);
    for (restart, expected_count) in [((29, 7), 0), ((29, 8), 1), ((17, 5), 0), ((17, 6), 1), ((30, 6), 1)] {
        outcome.summary.recovery_slots.delayed_signing = vec![restart];
        let evaluation = evaluate_run(case, &scenario, &outcome.summary, &outcome.rows);
        assert_eq!(evaluation.missed_limits.len(), expected_count, "{restart:?}");
    }
}
