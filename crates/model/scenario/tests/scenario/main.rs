//! Tests of the scenario crate through its public API.

mod coding;
mod data_files;
mod diagnostics;
mod economics;
mod fault_queries;
mod faults;
mod fork;
mod large_schedules;
mod loading;
mod placement;
mod removed_settings;
mod selectors;
mod spellings;
mod stakes;
mod workload;

use slotsim_scenario::{Overrides, Scenario, ScenarioError, ScenarioWorkload};
use slotsim_types::{Config, Digest, NodeId};

const VOTING_RULES: [&str; 4] = ["view-merge", "view-merge-unsigned", "frozen-only", "committee"];

const FIRST_BUILDER: NodeId = NodeId(1000);

fn create_workload(scenario: &Scenario) -> ScenarioWorkload {
    scenario.create_workload(&scenario.create_shared_fault_schedule())
}

fn create_overrides(assignments: &[&str]) -> Overrides {
    Overrides { assignments: assignments.iter().map(ToString::to_string).collect(), ..Overrides::default() }
}

fn try_parse_scenario(text: &str, assignments: &[&str]) -> Result<Scenario, ScenarioError> {
    Scenario::parse("study.toml", text, &create_overrides(assignments), &VOTING_RULES)
}

fn parse_scenario(text: &str) -> Scenario {
    try_parse_scenario(text, &[]).unwrap_or_else(|error| panic!("{error}"))
}

fn load_builtin(name: &str, assignments: &[&str]) -> Scenario {
    Scenario::load(name, &create_overrides(assignments), &VOTING_RULES).unwrap_or_else(|error| panic!("{error}"))
}

fn create_config(scenario: &Scenario) -> Config {
    scenario.create_config(Digest::default())
}
