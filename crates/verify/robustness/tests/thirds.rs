//! The seeds on which the `thirds` case has missed a limit.

use slotsim_robustness::{CASES, run_virtual};
use slotsim_scenario::Overrides;

fn assert_case_passes(seed: u64, proposer_selection: &str) {
    let case = CASES.iter().find(|case| case.name == "thirds").unwrap();
    let assignments = vec![format!("protocol.proposer_selection={proposer_selection}")];
    let evaluation = run_virtual(case, &Overrides { assignments, slots: None, seed: Some(seed) }).unwrap();
    assert!(evaluation.broken_promises.is_empty() && evaluation.missed_limits.is_empty(), "{evaluation:?}");
}

#[test]
fn run_of_absent_proposers_is_skipped() {
    assert_case_passes(4, "skip-absent");
}

#[test]
fn catch_up_finds_a_peer_when_half_of_the_signers_are_down() {
    assert_case_passes(2, "skip-absent");
}

/// See journal/bug-thirds-seed-4.md.
#[test]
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
