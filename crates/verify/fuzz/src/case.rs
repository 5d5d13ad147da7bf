//! Applies every check to one case, in order.

use crate::check::{
    Failure, check_completeness, check_last_retrievals, check_progress, check_promises, check_statuses,
    is_due_to_slow_clocks, reject_case, run_scenario,
};
use crate::consistency::find_contradiction;
use crate::honest_blocks::check_honest_blocks;
use crate::other_strategy::check_other_strategy;
use crate::reload::find_reload_difference;
use crate::requirement::Requirement;
use crate::takeovers::assign_takeovers;
use crate::weaker_rules::check_weaker_rule;
use slotsim_results::{SlotRow, Summary};

/// Runs the scenario in `text` on the calling thread, and returns the first check that fails.
pub fn check_case(text: &str) -> Result<Summary, Failure> {
    let (scenario, outcome) = run_scenario(text)?;
    check_results(text, &outcome.summary, &outcome.rows)?;
    check_statuses(&scenario, &outcome)?;
    check_last_retrievals(outcome.unanswered_request_slot, scenario.get_final_slot())?;
    check_completeness(&outcome.summary)?;
    check_weaker_rule(text)?;
    check_other_strategy(text)?;
    find_reload_difference(&scenario, &outcome).map(Failure::ReloadDifference).map_or(Ok(()), Err)?;
    Ok(outcome.summary)
}

/// Checks the promises, the progress and the consistency of the results of the scenario in `text`, on either engine.
pub fn check_results(text: &str, summary: &Summary, rows: &[SlotRow]) -> Result<(), Failure> {
    let requirements = Requirement::parse_comments(text).map_err(reject_case)?;
    // Validity alone needs clocks that are not behind, so only a late proof may follow from W such clocks.
    check_promises(summary, |finding| is_due_to_slow_clocks(summary, rows, finding))?;
    for requirement in &requirements {
        check_progress(requirement, &assign_takeovers(text, requirement, rows)?, summary.validator_count)?;
        check_honest_blocks(text, requirement, rows)?;
    }
    find_contradiction(summary, rows).map(Failure::Contradiction).map_or(Ok(()), Err)
}
