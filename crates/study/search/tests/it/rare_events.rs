//! A search confirms a threshold on rare events only if its runs can resolve it.

use slotsim_scenario::Overrides;
use slotsim_search::{Direction, ExecutionOptions, Goal, Search, SearchOptions};
use std::sync::atomic::AtomicBool;

/// Searches a scenario without any false acceptance or violation, and returns the exit status.
fn execute_search(constraint: &str) -> u8 {
    let assignments = ["validators.count=7", "payload.size=1kB", "faults=[{kind='withhold-shards'}]"];
    let search = Search::new(SearchOptions {
        scenario: "quickstart".into(),
        overrides: Overrides { assignments: assignments.map(String::from).into(), slots: Some(5), seed: None },
        variables: vec!["builders.count=2,3".parse().unwrap()],
        goal: Goal::Limit(constraint.parse().unwrap()),
        direction: Direction::Minimize,
        seed_count: None,
    });
    let options =
        ExecutionOptions { thread_count: 2, retention: None, interrupt: &AtomicBool::new(false), on_progress: &|_| {} };
    let (search, output) = (search.unwrap(), tempfile::tempdir().unwrap());
    search.execute(&search.open_directory(Some(output.path()), None).unwrap(), options).unwrap().1
}

#[test]
fn runs_without_an_event_confirm_only_a_threshold_that_they_resolve() {
    for (constraint, expected_status) in [
        ("false_acceptance_percent<0.000001", 3),
        ("false_acceptance_percent<1", 0),
        ("violation_count<0.001", 3),
        ("lost_payload_count<0.001", 3),
        ("missed_attack_count<0.001", 3),
        ("longest_noop_run<5.001", 3),
        ("violation_count<1", 0),
    ] {
        assert_eq!(execute_search(constraint), expected_status, "{constraint}");
    }
}
