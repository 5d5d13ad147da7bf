//! Every planned boundary must equal the state of a run that computes real values throughout.

use crate::support::{CASE_INTERVAL_SLOTS, Plan, create_inputs, list_cases, list_slots, parse_scenario};
use rayon::prelude::*;
use slotsim_scenario::{BUILTIN_SCENARIOS, Overrides, Scenario};
use std::ops::Range;

/// Returns the number of boundaries, and of those that are wrong or have moved. It prints the first of these.
fn check_scenario(name: &str, scenario: &Scenario, first_slot: u64, interval: usize) -> (usize, usize) {
    let (inputs, mut plan) = (create_inputs(scenario, first_slot), Plan::default());
    plan.extend(&inputs, &list_slots(scenario, first_slot, interval), 1);
    let moved = plan.skipped.iter().map(|skipped| format!("{skipped:?}"));
    let failures = Vec::from_iter(moved.chain(plan.list_wrong_boundaries(&inputs)));
    failures.iter().take(2).for_each(|failure| eprintln!("{name}: {failure}"));
    (plan.boundaries.len(), failures.len())
}

fn assert_no_failure(results: impl ParallelIterator<Item = (usize, usize)>) {
    let (boundary_count, failure_count) = results.reduce(|| (0, 0), |left, right| (left.0 + right.0, left.1 + right.1));
    eprintln!("{boundary_count} boundaries, of which {failure_count} are wrong or have moved");
    assert!(boundary_count > 0 && failure_count == 0);
}

fn check_seeds(seeds: Range<u64>) {
    assert_no_failure(seeds.par_bridge().map(|seed| {
        let scenario = parse_scenario(&slotsim_fuzz::generate_case(seed), &Overrides::default());
        check_scenario(&format!("seed {seed}"), &scenario, 1 + seed % 8, 8)
    }));
}

#[test]
fn cases_have_the_planned_states() {
    let cases = list_cases();
    assert_no_failure(cases.par_iter().map(|(name, scenario)| check_scenario(name, scenario, 1, CASE_INTERVAL_SLOTS)));
}

#[test]
fn drawn_scenarios_have_the_planned_states() {
    check_seeds(0..3);
}

#[test]
#[ignore = "takes about 7 s of CPU time for each seed of PLANNER_SEEDS=FIRST..END"]
fn many_drawn_scenarios_have_the_planned_states() {
    let seeds = std::env::var("PLANNER_SEEDS").unwrap_or("3..6".into());
    let (first, end) = seeds.split_once("..").unwrap();
    check_seeds(first.parse().unwrap()..end.parse().unwrap());
}

#[test]
#[ignore = "takes about 30 s of CPU time; PLANNER_FULL_SIZE=SLOTS keeps the scenarios' node counts"]
fn builtin_scenarios_have_the_planned_states() {
    let overrides = match std::env::var("PLANNER_FULL_SIZE") {
        Ok(slots) => Overrides { slots: Some(slots.parse().unwrap()), ..Overrides::default() },
        Err(_) => {
            let assignments = vec!["validators.count=7".into(), "builders.count=4".into()];
            Overrides { assignments, slots: Some(24), seed: None }
        }
    };
    let check_builtin =
        |it: slotsim_scenario::BuiltinScenario| check_scenario(it.name, &parse_scenario(it.text, &overrides), 8, 8);
    assert_no_failure(BUILTIN_SCENARIOS.into_iter().par_bridge().map(check_builtin));
}
