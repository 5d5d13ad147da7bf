//! Runs a case again under a strategy that may lose slots during faults, but must keep every promise and recover.

use crate::check::{
    Failure, check_completeness, check_progress, check_promises, is_due_to_slow_clocks, reject_case, run_variant,
};
use crate::consistency::find_contradiction;
use crate::requirement::Requirement;
use slotsim_virtual::RunOutcome;

/// Checks the scenario in `text` under the `other_strategy` of its requirements, if they have one.
pub fn check_other_strategy(text: &str) -> Result<(), Failure> {
    let requirements = Requirement::parse_comments(text).map_err(reject_case)?;
    let Some(name) = requirements.iter().find_map(|requirement| requirement.other_strategy.clone()) else {
        return Ok(());
    };
    let keys = toml::Table::from_iter([("strategy".into(), name.into())]);
    run_variant(text, keys, |_, RunOutcome { summary, rows, .. }| {
        check_promises(summary, |finding| is_due_to_slow_clocks(summary, rows, finding))?;
        for requirement in requirements.iter().filter(|requirement| requirement.is_fault_free()) {
            check_progress(requirement, rows, summary.validator_count)?;
        }
        find_contradiction(summary, rows).map(Failure::Contradiction).map_or(Ok(()), Err)?;
        check_completeness(summary)
    })
}
