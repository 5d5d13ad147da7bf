//! Compares a run's results with the limits of its case.

use crate::Case;
use slotsim_results::{ExcessCause, PromiseStatus, RowOutcome, SlotRow, Summary};
use slotsim_scenario::kinds::Equivocate;
use slotsim_scenario::{NodeAction, NodeActionCursor, Scenario};
use slotsim_types::{Digest, NodeId, ProposerSelection, Slot};
use std::{collections::BTreeMap, ops::RangeInclusive};

/// Slots within which finality resumes after a fault, and within which a restarted validator signs again.
const RECOVERY_LIMIT_SLOTS: u64 = 5;
/// The limit on finality is promised unless this many scheduled proposers in a row are down.
const MIN_DOWN_PROPOSER_COUNT: u64 = 3;

#[derive(Debug, Default)]
pub struct Evaluation {
    /// Promises that are violated or could not be checked.
    pub broken_promises: Vec<String>,
    /// Limits on lost slots and recovery times that were exceeded.
    pub missed_limits: Vec<String>,
    pub is_timing_valid: bool,
    /// Proven, no-op and empty slots.
    pub outcome_counts: [u64; 3],
    /// Empty slots that the case does not allow.
    pub unexpected_empty_count: usize,
    /// The most slots from a healing slot until a later block was saved.
    pub max_resume_slots: Option<u64>,
    /// The most slots from a restart until the validator signed again.
    pub max_signing_slots: Option<f64>,
    pub history: Option<slotsim_history::Report>,
}

fn contains_slot(ranges: &[RangeInclusive<u64>], slot: u64) -> bool {
    ranges.iter().any(|range| range.contains(&slot))
}

/// Describes what the run's own checker found violated, or could not check.
pub fn list_broken_promises(summary: &Summary) -> Vec<String> {
    let mut broken_promises = summary.failures.clone();
    for (name, result) in summary.promises.iter().filter(|(_, result)| result.status != PromiseStatus::Holds) {
        let finding = result.first_violation.as_ref().or(result.first_missing_data.as_ref());
        broken_promises.push(format!("{name} is {:?}: {finding:?}", result.status));
    }
    broken_promises.extend((!summary.complete).then(|| "the run is incomplete".into()));
    broken_promises
}

/// The same for the history checker.
pub fn list_history_failures(report: &slotsim_history::Report) -> Vec<String> {
    let verdicts = report.verdicts.iter();
    verdicts
        .filter_map(|(property, verdict)| Some(format!("clients: {property:?} {}", verdict.describe_failure()?)))
        .collect()
}

pub fn evaluate_run(case: &Case, scenario: &Scenario, summary: &Summary, rows: &[SlotRow]) -> Evaluation {
    let mut broken_promises = list_broken_promises(summary);
    // No case overloads a link, so drops are the protocol's own doing and must excuse no failed retrieval.
    let excused_count = summary.promises.availability.examined.get("excused_retrievals");
    if let Some(count) = excused_count.filter(|_| summary.queue_drop_count > Some(0)) {
        broken_promises.push(format!("{count} failed retrievals were excused in a run whose link queues overflowed"));
    }
    for row in rows.iter().filter(|row| contains_slot(case.no_quorum_slots, row.slot)) {
        // A clock that is ahead can send the first slot's block just before the fault starts, which can certify it.
        let has_block = matches!(row.outcome, RowOutcome::Proven | RowOutcome::Noop)
            && contains_slot(case.no_quorum_slots, row.slot - 1);
        if has_block || row.vote_certificate_ms.is_some() {
            broken_promises.push(format!("slot {} has a certificate without a quorum", row.slot));
        }
    }

    let mut missed_limits = Vec::new();
    // Slow clocks may exceed the limit of validity, as in `byzantine`. Every promise must hold all the same.
    let excesses = summary.fault_model_excesses.iter().filter(|excess| excess.cause != ExcessCause::SlowClocks);
    missed_limits.extend(excesses.map(|excess| format!("slot {} exceeds the fault model", excess.first_slot)));
    let unexpected_rows = list_unexpected_empty_rows(case, scenario, rows);
    if !unexpected_rows.is_empty() {
        let slots: Vec<_> = unexpected_rows.iter().map(|row| format!("{} ({})", row.slot, row.reason)).collect();
        missed_limits.push(format!("empty with a working proposer: {}", slots.join(", ")));
    }
    let mut max_resume_slots = None;
    let mut signing_limits = BTreeMap::new();
    let is_scheduled = scenario.create_config(Digest::default()).proposer_selection == ProposerSelection::Scheduled;
    let is_proposer_down = |slot| rows.iter().any(|row| row.slot == slot && is_proposer_crashed(scenario, row));
    for &slot in case.healing_slots {
        let save_slot = rows.iter().filter_map(|row| row.saved_in_slot).filter(|&save_slot| save_slot >= slot).min();
        let resume_slots = save_slot.map(|save_slot| save_slot - slot);
        max_resume_slots = max_resume_slots.max(resume_slots);
        let last_slot =
            if is_scheduled { find_last_recovery_slot(slot, is_proposer_down) } else { slot + RECOVERY_LIMIT_SLOTS };
        // A validator has nothing to prevote until there is a block.
        signing_limits.insert(slot, last_slot - slot);
        if save_slot.is_none_or(|save_slot| save_slot > last_slot) {
            missed_limits.push(format!("after slot {slot}, finality resumed in slot {save_slot:?}"));
        }
    }
    let max_signing_slots = summary.recovery_slots.signing.as_ref().map(|percentiles| percentiles.max);
    for (slot, slot_count) in &summary.recovery_slots.delayed_signing {
        if slot_count > signing_limits.get(slot).unwrap_or(&RECOVERY_LIMIT_SLOTS) {
            missed_limits.push(format!("a validator signed again {slot_count} slots after its restart in slot {slot}"));
        }
    }
    let outcomes = summary.slots.outcomes;
    Evaluation {
        broken_promises,
        missed_limits,
        is_timing_valid: summary.timing_valid,
        outcome_counts: [outcomes.proven, outcomes.noop, outcomes.empty],
        unexpected_empty_count: unexpected_rows.len(),
        max_resume_slots,
        max_signing_slots,
        history: None,
    }
}

/// Returns whether a `crash` fault holds the proposer of `row` down. The row's `proposer_down` also covers a running
/// proposer that has not recovered, which is the failure that the limits must detect.
fn is_proposer_crashed(scenario: &Scenario, row: &SlotRow) -> bool {
    let slot_start = scenario.create_config(Digest::default()).get_slot_start(Slot(row.slot));
    let mut cursor = NodeActionCursor::new(scenario.get_fault_schedule().clone());
    let actions = cursor.take_actions(slot_start).filter(|timed| timed.node == NodeId(row.proposer));
    actions.fold(false, |is_crashed, timed| match timed.action {
        NodeAction::Crash => true,
        NodeAction::Restart(_) => false,
        _ => is_crashed,
    })
}

/// Returns the slot by which a block must be saved after `healing_slot`. If the proposers of the last three slots
/// within the limit are down, that is the slot of the next running proposer.
fn find_last_recovery_slot(healing_slot: u64, is_proposer_down: impl Fn(u64) -> bool) -> u64 {
    let limit_slot = healing_slot + RECOVERY_LIMIT_SLOTS;
    let first_slot = limit_slot + 1 - MIN_DOWN_PROPOSER_COUNT;
    limit_slot.max(first_slot + (first_slot..).take_while(|&slot| is_proposer_down(slot)).count() as u64)
}

fn list_unexpected_empty_rows<'a>(case: &Case, scenario: &Scenario, rows: &'a [SlotRow]) -> Vec<&'a SlotRow> {
    let (config, schedule) = (scenario.create_config(Digest::default()), scenario.get_fault_schedule());
    let has_working_proposer = |row: &SlotRow| {
        let proposer = NodeId(row.proposer);
        // A proposer that was cut off during the previous slot lacks that slot's block and the bids.
        let is_connected = |node: &NodeId| {
            [row.slot - 1, row.slot].into_iter().all(|slot| {
                let conditions = schedule.get_network_conditions(config.get_observation_deadline(Slot(slot)));
                !conditions.is_partitioned(proposer, *node) && !conditions.is_partitioned(*node, proposer)
            })
        };
        // Observations and bids arrive from the previous deadline on, so its clock must be right then too.
        let times = [config.get_observation_deadline(Slot(row.slot - 1)), config.get_slot_start(Slot(row.slot))];
        let is_on_time =
            |time| schedule.get_local_faults(proposer, time).clock_offset.abs() < config.timing.slot_duration;
        !row.proposer_down
            && times.into_iter().all(is_on_time)
            && !schedule.get_node_faults(Slot(row.slot), proposer).contains::<Equivocate>()
            && config.is_quorum(&config.iter_validators().filter(is_connected).collect())
    };
    let is_exempt = |slot| contains_slot(case.no_quorum_slots, slot) || contains_slot(case.lossy_slots, slot);
    rows.iter()
        .filter(|row| row.outcome == RowOutcome::Empty && !is_exempt(row.slot) && has_working_proposer(row))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_three_consecutive_down_proposers_at_the_limit_extend_it() {
        let find_last_slot = |down_slots: &[u64]| find_last_recovery_slot(29, |slot| down_slots.contains(&slot));
        assert_eq!(find_last_slot(&[31, 32, 33, 34, 35, 37]), 36);
        assert_eq!(find_last_slot(&[32, 33, 34]), 35);
        for down_slots in [&[][..], &[33, 34], &[34, 35], &[30, 31, 32], &[31, 32, 33], &[31, 33, 34], &[34, 35, 36]] {
            assert_eq!(find_last_slot(down_slots), 34, "with the proposers of {down_slots:?} down");
        }
    }
}
