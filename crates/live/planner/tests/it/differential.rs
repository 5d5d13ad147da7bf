//! Every planned boundary must equal the state of a run that computes real values throughout.

use crate::support::{Plan, create_inputs, list_slots, parse_scenario};
use rayon::prelude::*;
use slotsim_scenario::{BUILTIN_SCENARIOS, Overrides, Scenario};
use std::ops::Range;

/// Returns the number of boundaries, and a line for each that is wrong or has moved.
fn check_scenario(name: &str, scenario: &Scenario, first_slot: u64, interval: usize) -> (usize, Vec<String>) {
    let (inputs, mut plan) = (create_inputs(scenario, first_slot), Plan::default());
    plan.extend(&inputs, &list_slots(scenario, first_slot, interval), 1);
    let moved = plan.skipped.iter().map(|skipped| format!("{skipped:?}"));
    (
        plan.boundaries.len(),
        moved.chain(plan.list_wrong_boundaries(&inputs)).map(|it| format!("{name}: {it}")).collect(),
    )
}

fn check_seeds(seeds: Range<u64>) {
    let check_seed = |seed: u64| {
        let scenario = parse_scenario(&slotsim_fuzz::generate_case(seed), &Overrides::default());
        let (boundary_count, failures) = check_scenario(&format!("seed {seed}"), &scenario, 1 + seed % 8, 8);
        failures.iter().take(2).for_each(|failure| eprintln!("{failure}"));
        (boundary_count, failures.len())
    };
    let (boundary_count, failure_count) = seeds
        .clone()
        .par_bridge()
        .map(check_seed)
        .reduce(|| (0, 0), |left, right| (left.0 + right.0, left.1 + right.1));
    eprintln!("seeds {seeds:?}: {boundary_count} boundaries, {failure_count} wrong or moved");
    assert!(boundary_count > 0 && failure_count == 0);
}

#[test]
#[ignore = "takes minutes; PLANNER_SEEDS=FIRST..END selects other seeds"]
fn many_drawn_scenarios_have_the_planned_states() {
    let seeds = std::env::var("PLANNER_SEEDS").unwrap_or("1000..1010".into());
    let (first, end) = seeds.split_once("..").unwrap();
    check_seeds(first.parse().unwrap()..end.parse().unwrap());
}

#[test]
fn builtin_scenarios_have_the_planned_states() {
    for builtin in BUILTIN_SCENARIOS {
        let assignments = vec!["validators.count=7".into(), "builders.count=3".into()];
        let scenario = parse_scenario(builtin.text, &Overrides { assignments, slots: Some(100), seed: None });
        assert_eq!(check_scenario(builtin.name, &scenario, 8, 8).1, [""; 0]);
    }
}
