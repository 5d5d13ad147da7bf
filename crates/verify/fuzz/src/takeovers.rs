//! The slots that a Byzantine candidate has taken under S3. See `journal/bugs/tests/fuzz-byzantine-candidate-takes-slot.md`.

use crate::check::{Failure, reject_case};
use crate::requirement::Requirement;
use slotsim_results::{Reason, SlotRow};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_spec::ProposerRules;
use slotsim_types::{Digest, Slot};

/// Returns `rows` with the first candidate as the proposer of each such slot.
///
/// A row names the proposer on the final chain. While a coalition withholds the previous block or its certificate, that
/// slot appears empty, and honest validators must prevote a block of the first candidate instead.
pub fn assign_takeovers(text: &str, requirement: &Requirement, rows: &[SlotRow]) -> Result<Vec<SlotRow>, Failure> {
    let mut assigned_rows = rows.to_vec();
    for (previous, row) in rows.iter().zip(assigned_rows.iter_mut().skip(1)) {
        let is_withheld = requirement.excluded.contains(&previous.proposer)
            && previous.fault.split('+').any(|kind| matches!(kind, "withhold-block" | "withhold-certificate"));
        if is_withheld && matches!(row.reason, Reason::Orphaned | Reason::PrevotesLate) {
            let scenario =
                Scenario::parse("case", text, &Overrides::default(), &slotsim_core::voting::list_rule_names());
            let scenario = scenario.map_err(reject_case)?;
            let candidate = scenario.create_config(Digest::default()).get_scheduled_proposer(Slot(row.slot));
            // `excluded` also has honest validators that are down.
            if requirement.excluded.contains(&candidate.0)
                && scenario.get_fault_schedule().is_byzantine_validator(candidate)
            {
                row.proposer = candidate.0;
            }
        }
    }
    Ok(assigned_rows)
}
