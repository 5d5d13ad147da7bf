//! Runs a scenario on the virtual engine, on the calling thread.

use crate::failure::{Failure, reject_case};
use slotsim_scenario::Scenario;
use slotsim_virtual::{RunOptions, RunOutcome, run_in_memory};

pub fn run_scenario(scenario: &Scenario) -> Result<RunOutcome, Failure> {
    run_in_memory(scenario, RunOptions { thread_count: Some(1), ..RunOptions::default() }).map_err(reject_case)
}
