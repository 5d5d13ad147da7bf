//! The robustness suite: fault scenarios, with limits on what each may cost. `docs/internals/testing.md` describes it.

#![forbid(unsafe_code)]

mod cases;
mod evaluation;
mod live;
mod successors;
mod unplanned;

pub use cases::{CASES, Case};
pub use evaluation::{Evaluation, evaluate_run};
pub use live::{LiveOptions, run_live};
pub use successors::{FAMILIES, Family, GridResult, GridRun, Split};
pub use unplanned::*;

use anyhow::Result;
use slotsim_scenario::Overrides;
use slotsim_virtual::{RunOptions, run_in_memory};

/// Runs `case` on the virtual engine, which has no HTTP clients and no `run` process to kill.
pub fn run_virtual(case: &Case, overrides: &Overrides) -> Result<Evaluation> {
    let scenario = case.load_scenario(overrides)?;
    let outcome = run_in_memory(&scenario, RunOptions::default())?;
    Ok(evaluate_run(case, &scenario, &outcome.summary, &outcome.rows))
}
