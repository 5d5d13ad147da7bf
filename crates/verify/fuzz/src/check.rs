//! Runs one scenario, and defines the individual checks of its outcome.

use crate::requirement::Requirement;
use slotsim_results::{ExcessCause, Finding, RowOutcome, SlotRow, Summary, ViolationKind};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Slot, Status};
use slotsim_virtual::{RunOptions, RunOutcome, RunProgress, run_in_memory};

/// A node that has caught up holds a few slots of blocks, shards and payloads, and a full payload cache.
const MAX_BUFFERED_ITEMS: usize = 32;

/// The latest block is saved in the following slot, so the last saved slot of a run precedes its final slot by this.
const SAVE_DELAY_SLOTS: u64 = 1;

/// The slots before the final one in which a retrieval may have started and still be unanswered.
const MAX_UNANSWERED_SLOTS: u64 = 1;

/// On a congested network, the most consecutive slots after which a node may have a backlog.
const MAX_BACKLOG_SLOTS: usize = 2;

/// Why a case failed.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the case cannot run: {0}")]
    InvalidCase(String),
    #[error("{promise} is violated in slot {slot}: {message}")]
    Violation { promise: &'static str, slot: u64, message: String },
    #[error("W or more validators were faulty in slot {0}")]
    FaultModelExceeded(u64),
    #[error("slot {slot} is {outcome:?} ({reason}), expected it to be proven")]
    LostSlot { slot: u64, outcome: RowOutcome, reason: String },
    #[error("from slot {slot} on, {slot_count} slots of available proposers in a row have no block")]
    Stall { slot: u64, slot_count: usize },
    #[error("{count} of {expected} validators {action} in slot {slot}, after every fault had ended")]
    AbsentValidators { slot: u64, action: &'static str, count: u32, expected: u32 },
    #[error("node {node} has not recovered by slot {final_slot}: {status:?}")]
    UnrecoveredNode { node: usize, final_slot: u64, status: Option<Status> },
    #[error("a retrieval that started in slot {0} had no answer when the run ended")]
    UnansweredRetrieval(u64),
    #[error("the results are inconsistent: {0}")]
    Contradiction(String),
    #[error("the checks are incomplete: {0}")]
    Incomplete(String),
    #[error("the saved state is incomplete: {0}")]
    ReloadDifference(String),
    #[error("the live run left no results: {0}")]
    LiveRun(String),
    #[error("the engines differ: {0}")]
    RowDifference(String),
    #[error("the engines differ: {0}")]
    SummaryDifference(String),
    #[error("with {keys}: {cause}")]
    Variant { keys: String, cause: Box<Failure> },
}

pub fn run_scenario(text: &str) -> Result<(Scenario, RunOutcome), Failure> {
    let scenario = Scenario::parse("case", text, &Overrides::default(), &slotsim_core::voting::list_rule_names())
        .map_err(reject_case)?;
    let (final_slot, mut has_late_sync) = (scenario.get_final_slot(), false);
    let mut record_slot = |progress: RunProgress| {
        has_late_sync |= progress.slot >= final_slot && progress.results.has_advancing_sync;
    };
    let options = RunOptions { thread_count: Some(1), on_progress: Some(&mut record_slot), ..RunOptions::default() };
    let outcome = run_in_memory(&scenario, options).map_err(reject_case)?;
    if has_late_sync {
        return Err(Failure::Incomplete(format!("a restarted node was still syncing in slot {final_slot}")));
    }
    Ok((scenario, outcome))
}

/// Runs the scenario in `text` with `protocol_keys` added to its table `protocol`, and applies `check` to the outcome.
pub fn run_variant(
    text: &str,
    protocol_keys: toml::Table,
    check: impl FnOnce(&Scenario, &RunOutcome) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let mut scenario: toml::Table = text.parse().map_err(reject_case)?;
    let protocol = scenario.entry("protocol").or_insert_with(|| toml::Table::new().into());
    protocol.as_table_mut().ok_or_else(|| reject_case("`protocol` is not a table"))?.extend(protocol_keys.clone());
    let (scenario, outcome) = run_scenario(&scenario.to_string())?;
    check(&scenario, &outcome).map_err(|cause| match cause {
        Failure::InvalidCase(_) => cause,
        _ => Failure::Variant { keys: toml::Value::from(protocol_keys).to_string(), cause: Box::new(cause) },
    })
}

pub fn reject_case(error: impl std::fmt::Display) -> Failure {
    Failure::InvalidCase(error.to_string())
}

/// Fails for any violation, unless it is the only one of its promise and slot and `is_excused` accepts it.
pub fn check_promises(summary: &Summary, is_excused: impl Fn(&Finding) -> bool) -> Result<(), Failure> {
    for (promise, result) in summary.promises.iter() {
        let unexpected = result.violations.iter().find(|finding| !is_excused(finding));
        // Only the first violation of a slot is listed.
        let repeated = result.violations.first().filter(|_| result.violation_count > result.violations.len() as u64);
        if let Some(finding) = unexpected.or(repeated) {
            return Err(Failure::Violation { promise, slot: finding.slot, message: finding.message.clone() });
        }
    }
    Ok(())
}

/// Only clocks that were slow between the block's slot and its save are an excuse.
pub fn is_due_to_slow_clocks(summary: &Summary, rows: &[SlotRow], finding: &Finding) -> bool {
    let saved_in_slot = rows.iter().find(|row| row.slot == finding.slot).and_then(|row| row.saved_in_slot);
    let excesses = summary.fault_model_excesses.iter().filter(|excess| excess.cause == ExcessCause::SlowClocks);
    let mut ranges = excesses.flat_map(|excess| &excess.slots.ranges);
    finding.kind == Some(ViolationKind::LateProofOnSlowClocks)
        && ranges.any(|&(first, last)| last >= finding.slot && Some(first) <= saved_in_slot)
}

pub fn check_progress(requirement: &Requirement, rows: &[SlotRow], validator_count: u32) -> Result<(), Failure> {
    let Requirement { first_slot, last_slot, excluded, grace_slots, has_faulty_builders, .. } = requirement;
    let last_row = rows.iter().find(|row| row.slot == *last_slot);
    let last_row = last_row.ok_or_else(|| reject_case(format!("last_slot {last_slot} is not a slot of the run")))?;
    let is_required =
        |row: &&SlotRow| (*first_slot..=*last_slot).contains(&row.slot) && !excluded.contains(&row.proposer);
    let required_rows: Vec<_> = rows.iter().filter(is_required).skip(*grace_slots).collect();
    if *has_faulty_builders {
        let has_block = |row: &&SlotRow| matches!(row.outcome, RowOutcome::Proven | RowOutcome::Noop);
        let mut windows = required_rows.windows(grace_slots + 1);
        let stall = windows.find(|window| !window.iter().any(has_block));
        return stall.map_or(Ok(()), |window| Err(Failure::Stall { slot: window[0].slot, slot_count: window.len() }));
    }
    let lost_row = required_rows.iter().find(|row| row.outcome != RowOutcome::Proven);
    if let Some(row) = lost_row {
        return Err(Failure::LostSlot { slot: row.slot, outcome: row.outcome, reason: row.reason.to_string() });
    }
    // A quorum hides a validator that never takes part again, so every one must do so by the end of a fault-free interval.
    let counts = [("voted", last_row.vote_count), ("were timely", last_row.timely_count)];
    match counts.into_iter().find(|&(_, count)| excluded.is_empty() && count < validator_count) {
        Some((action, count)) => {
            Err(Failure::AbsentValidators { slot: *last_slot, action, count, expected: validator_count })
        }
        None => Ok(()),
    }
}

/// Requires every node to have saved the latest slot, and to end without a backlog. `network.packet_loss` continues in the
/// extra slots. If it has kept most payloads outside the delay bound, new backlogs arise until the end, so the duration of
/// each is limited instead (`journal/bugs/tests/final-status-under-packet-loss.md`).
pub fn check_statuses(scenario: &Scenario, outcome: &RunOutcome) -> Result<(), Failure> {
    let is_congested = scenario.get_settings().network.packet_loss.0 > 0
        && outcome.summary.slots.delay_bound.payload.slots.slot_count > scenario.get_slot_count() / 2;
    check_status_history(&outcome.statuses, scenario.get_final_slot().0, is_congested)
}

fn check_status_history(history: &[Vec<Option<Status>>], final_slot: u64, is_congested: bool) -> Result<(), Failure> {
    let is_idle = |status: Status| {
        status.is_ready && status.missing_shard_count == 0 && status.buffered_item_count <= MAX_BUFFERED_ITEMS
    };
    let is_current = |status: Status| status.is_caught_up && status.saved_slot.0 + SAVE_DELAY_SLOTS >= final_slot;
    let final_statuses = history.last().ok_or_else(|| Failure::Incomplete("the run has no statuses".into()))?;
    for (node, &status) in final_statuses.iter().enumerate() {
        let has_backlog = if is_congested {
            let mut backlogs = history.split(|statuses| statuses[node].is_some_and(is_idle));
            backlogs.any(|backlog| backlog.len() > MAX_BACKLOG_SLOTS)
        } else {
            !status.is_some_and(is_idle)
        };
        if has_backlog || !status.is_some_and(is_current) {
            return Err(Failure::UnrecoveredNode { node, final_slot, status });
        }
    }
    Ok(())
}

/// On the quiet network at the end of a case, a retrieval must take far less time than the checker allows.
pub fn check_last_retrievals(unanswered_request_slot: Option<Slot>, final_slot: Slot) -> Result<(), Failure> {
    let overdue_slot = unanswered_request_slot.filter(|&slot| slot + MAX_UNANSWERED_SLOTS < final_slot);
    overdue_slot.map_or(Ok(()), |slot| Err(Failure::UnansweredRetrieval(slot.0)))
}

/// Fails if the run was not checked in full, exceeded the fault model or has invalid timing.
pub fn check_completeness(summary: &Summary) -> Result<(), Failure> {
    if let Some(excess) = summary.fault_model_excesses.iter().find(|excess| excess.cause != ExcessCause::SlowClocks) {
        return Err(Failure::FaultModelExceeded(excess.first_slot));
    }
    if summary.complete
        && summary.timing_valid
        && summary.promises.iter().all(|(_, result)| result.first_missing_data.is_none())
    {
        return Ok(());
    }
    let findings = summary.promises.iter().filter_map(|(_, result)| result.first_missing_data.as_ref());
    let mut causes = summary.failures.clone();
    causes.extend(findings.map(|finding| format!("slot {}: {}", finding.slot, finding.message)));
    Err(Failure::Incomplete(causes.join("; ")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn congestion_limits_each_backlog_instead_of_the_last_one() {
        for (missing_shard_counts, expected) in [
            ([0, 1, 1, 0], [true, true]),
            ([0, 0, 0, 1], [false, true]),
            ([0, 1, 1, 1], [false, false]),
            ([1, 1, 1, 0], [true, false]),
        ] {
            let history = missing_shard_counts.map(|missing_shard_count| {
                let (is_caught_up, is_ready, saved_slot) = (true, true, Slot(9));
                vec![Some(Status { is_caught_up, is_ready, saved_slot, missing_shard_count, buffered_item_count: 0 })]
            });
            let list_verdicts = |final_slot| {
                [false, true].map(|is_congested| check_status_history(&history, final_slot, is_congested).is_ok())
            };
            assert_eq!(list_verdicts(10), expected, "{missing_shard_counts:?}");
            assert_eq!(list_verdicts(11), [false; 2]);
        }
    }

    #[test]
    fn retrieval_may_be_unanswered_only_in_the_last_two_slots() {
        check_last_retrievals(Some(Slot(21)), Slot(22)).unwrap();
        assert!(matches!(check_last_retrievals(Some(Slot(20)), Slot(22)), Err(Failure::UnansweredRetrieval(20))));
    }
}
