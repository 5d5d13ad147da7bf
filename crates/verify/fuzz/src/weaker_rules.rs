//! Runs a case again under a voting rule that may accept a late proof and lose a successor, but must not halt.

use crate::check::{Failure, check_completeness, check_progress, check_statuses, reject_case, run_scenario};
use crate::consistency::find_contradiction;
use crate::generator::GRACE_SLOTS;
use crate::requirement::Requirement;
use slotsim_results::{RowOutcome, SlotRow};

const LATE_PROOF_VIOLATION: &str = "late proof accepted";

/// Checks the scenario in `text` under the `weaker_rule` of its requirements, if they have one.
pub fn check_weaker_rule(text: &str) -> Result<(), Failure> {
    let requirements = Requirement::parse_comments(text).map_err(reject_case)?;
    let Some(rule) = requirements.iter().find_map(|requirement| requirement.weaker_rule.clone()) else { return Ok(()) };
    let mut scenario: toml::Table = text.parse().map_err(reject_case)?;
    let protocol = scenario.entry("protocol").or_insert_with(|| toml::Table::new().into());
    protocol.as_table_mut().ok_or_else(|| reject_case("`protocol` is not a table"))?.extend(rule.clone());
    check_second_run(&scenario.to_string(), requirements).map_err(|cause| match cause {
        Failure::InvalidCase(_) => cause,
        _ => Failure::WeakerRule { rule: toml::Value::from(rule).to_string(), cause: Box::new(cause) },
    })
}

fn check_second_run(text: &str, requirements: Vec<Requirement>) -> Result<(), Failure> {
    let (scenario, outcome) = run_scenario(text)?;
    for (promise, result) in outcome.summary.promises.iter() {
        if let Some(finding) = result.violations.iter().find(|it| !it.message.starts_with(LATE_PROOF_VIOLATION)) {
            return Err(Failure::Violation { promise, slot: finding.slot, message: finding.message.clone() });
        }
    }
    for mut requirement in requirements {
        if requirement.has_faulty_builders {
            requirement.grace_slots = requirement.grace_slots.max(GRACE_SLOTS as usize);
        }
        // The faults after the interval decide its last block, and these rules may then drop a timely proof.
        let mut rows = outcome.rows.clone();
        let has_block = |row: &SlotRow| matches!(row.outcome, RowOutcome::Proven | RowOutcome::Noop);
        if let Some(row) = rows.iter_mut().rfind(|row| row.slot <= requirement.last_slot && has_block(row)) {
            row.outcome = RowOutcome::Proven;
        }
        // The liars in a committee can suffice for `late` evidence.
        if scenario.get_settings().protocol.voting_rule == "committee" {
            let attacked_rows = rows.iter_mut().filter(|row| has_block(row) && row.fault.contains("false-observation"));
            attacked_rows.for_each(|row| row.outcome = RowOutcome::Proven);
        }
        check_progress(&requirement, &rows, outcome.summary.validator_count)?;
    }
    if let Some(contradiction) = find_contradiction(&outcome.summary, &outcome.rows) {
        return Err(Failure::Contradiction(contradiction));
    }
    check_statuses(&outcome.statuses, scenario.get_final_slot().0)?;
    check_completeness(&outcome.summary)
}
