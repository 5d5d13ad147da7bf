//! Runs a case again under a voting rule that may accept a late proof and lose a successor, but must not halt.

use crate::check::{
    Failure, check_completeness, check_last_retrievals, check_progress, check_promises, check_statuses, reject_case,
    run_variant,
};
use crate::consistency::find_contradiction;
use crate::generator::GRACE_SLOTS;
use crate::requirement::Requirement;
use slotsim_core::voting::find_rule;
use slotsim_results::{Reason, RowOutcome, SlotRow, ViolationKind};
use slotsim_scenario::Scenario;
use slotsim_scenario::kinds::{Equivocate, FalseObservation};
use slotsim_types::{Aggregate, BlockRef, Digest, Slot, View};
use slotsim_virtual::RunOutcome;

/// Checks the scenario in `text` under the `weaker_rule` of its requirements, if they have one.
pub fn check_weaker_rule(text: &str) -> Result<(), Failure> {
    let requirements = Requirement::parse_comments(text).map_err(reject_case)?;
    let Some(rule) = requirements.iter().find_map(|requirement| requirement.weaker_rule.clone()) else { return Ok(()) };
    run_variant(text, rule, |scenario, outcome| check_second_run(scenario, outcome, requirements))
}

fn check_second_run(scenario: &Scenario, outcome: &RunOutcome, requirements: Vec<Requirement>) -> Result<(), Failure> {
    check_promises(&outcome.summary, |finding| {
        matches!(finding.kind, Some(ViolationKind::LateProofAccepted | ViolationKind::LateProofOnSlowClocks))
    })?;
    for mut requirement in requirements {
        if requirement.has_faulty_builders {
            requirement.grace_slots = requirement.grace_slots.max(GRACE_SLOTS as usize);
        }
        let mut rows = outcome.rows.clone();
        for row in rows.iter_mut().filter(|row| row.reason == Reason::TimelyProofDropped) {
            if may_drop_timely_proof(scenario, &requirement, &outcome.rows, row.slot) {
                row.outcome = RowOutcome::Proven;
            }
        }
        check_progress(&requirement, &rows, outcome.summary.validator_count)?;
    }
    if let Some(contradiction) = find_contradiction(&outcome.summary, &outcome.rows) {
        return Err(Failure::Contradiction(contradiction));
    }
    check_statuses(scenario, outcome)?;
    check_last_retrievals(outcome.unanswered_request_slot, scenario.get_final_slot())?;
    check_completeness(&outcome.summary)
}

/// Returns whether the voting rule does not protect the proof of the block of `block_slot`.
fn may_drop_timely_proof(scenario: &Scenario, requirement: &Requirement, rows: &[SlotRow], block_slot: u64) -> bool {
    let has_block = |row: &&SlotRow| matches!(row.outcome, RowOutcome::Proven | RowOutcome::Noop);
    let Some(successor) = rows.iter().filter(|row| row.slot > block_slot).find(has_block) else { return false };
    // A view binds only in the next slot. If that slot is empty, the faults after the interval decide the outcome.
    let is_decided_by_later_faults = successor.slot > block_slot + 1
        && rows
            .iter()
            .any(|row| (requirement.last_slot + 1..=successor.slot).contains(&row.slot) && !row.fault.is_empty());
    is_decided_by_later_faults
        || (block_slot..successor.slot)
            .any(|slot| can_byzantine_observers_form_late_evidence(scenario, Slot(block_slot), Slot(slot)))
}

/// Returns whether the observers of the block of `block_slot` that sign false views in `slot` reach the threshold alone.
fn can_byzantine_observers_form_late_evidence(scenario: &Scenario, block_slot: Slot, slot: Slot) -> bool {
    let config = scenario.create_config(Digest::default());
    let rule = find_rule(&config.voting_rule.name).expect("the scenario has run");
    let byzantine_observers = config.iter_validators().filter(|&validator| {
        let faults = scenario.get_fault_schedule().get_node_faults(slot, validator);
        faults.contains::<FalseObservation>() || faults.contains::<Equivocate>()
    });
    let claim = Aggregate::new_genesis_certificate(BlockRef { slot: block_slot, ..BlockRef::default() });
    rule.meets_threshold(&config, &Aggregate { signers: byzantine_observers.collect(), ..claim }, View::Late)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::run_scenario;

    #[test]
    fn second_run_excuses_a_late_proof_but_no_further_violation_or_unanswered_retrieval() {
        let (scenario, mut outcome) = run_scenario(
            "slots = 10\nvalidators.count = 7\nbuilders.count = 2\nprotocol.voting_rule = 'view-merge-unsigned'\n\
             faults = [{ kind = 'withhold-proof', release_at = '80%', slots = '5' }]",
        )
        .unwrap();
        let check_outcome = |outcome: &RunOutcome| check_second_run(&scenario, outcome, Vec::new());
        assert_eq!(outcome.summary.promises.validity.violation_count, 1);
        check_outcome(&outcome).unwrap();
        outcome.unanswered_request_slot = Some(Slot(6));
        assert!(matches!(check_outcome(&outcome), Err(Failure::UnansweredRetrieval(6))));
        outcome.summary.promises.validity.violation_count += 1;
        assert!(matches!(check_outcome(&outcome), Err(Failure::Violation { promise: "validity", slot: 5, .. })));
    }

    /// Returns whether block 5 may be a no-op. `empty_slot` has no block, and the interval ends with `last_slot`.
    fn is_noop_excused(protocol: &str, fault: &str, empty_slot: u64, last_slot: u64) -> bool {
        let (scenario, mut outcome) = run_scenario(&format!(
            "slots = 10\nvalidators.count = 7\nbuilders.count = 2\nprotocol = {{ {protocol} }}\nfaults = [{{ {fault} }}]"
        ))
        .unwrap();
        for row in &mut outcome.rows {
            row.outcome = if row.slot == empty_slot { RowOutcome::Empty } else { RowOutcome::Proven };
        }
        may_drop_timely_proof(&scenario, &Requirement { last_slot, ..Requirement::default() }, &outcome.rows, 5)
    }

    #[test]
    fn committee_excuses_a_noop_only_if_its_byzantine_observers_reach_the_threshold() {
        let is_excused = |size: u32, threshold: u32, kind: &str, validators: &str, slots: &str| {
            let protocol =
                format!("voting_rule = 'committee', committee_size = {size}, committee_threshold = {threshold}");
            is_noop_excused(
                &protocol,
                &format!("kind = '{kind}', validators = '{validators}', slots = '{slots}'"),
                1,
                10,
            )
        };
        for kind in ["false-observation", "equivocate"] {
            assert!(is_excused(7, 6, kind, "0-1", "5"));
            assert!(!is_excused(7, 5, kind, "0-1", "5"));
            assert!(!is_excused(7, 6, kind, "0-1", "6-9"));
            let members = (0..7).filter(|index| is_excused(1, 1, kind, &format!("{index}-{index}"), "5"));
            assert_eq!(members.count(), 1);
        }
        assert!(!is_excused(7, 6, "invalid-signature", "0-1", "5"));
    }

    #[test]
    fn last_block_may_be_a_noop_only_after_an_empty_slot_and_a_later_fault() {
        let is_excused = |fault_slot: u64, empty_slot, last_slot| {
            let fault = format!("kind = 'pause', validators = '0-0', slots = '{fault_slot}'");
            is_noop_excused("voting_rule = 'frozen-only'", &fault, empty_slot, last_slot)
        };
        assert!(is_excused(6, 6, 5) && is_excused(7, 6, 6));
        assert!(!is_excused(6, 7, 5) && !is_excused(9, 6, 5) && !is_excused(7, 6, 7));
    }
}
