//! Inside the delay bound, an honest block with an early proof and payload is proven, whatever other nodes do.
//!
//! An attack can itself delay an honest block's data. Whether the data is early is therefore taken from a *control run*:
//! the same scenario with only its crashes and its uniform delay.

use crate::check::{Failure, reject_case, run_scenario};
use crate::generator::BLOCK_FAULT_KINDS;
use crate::requirement::Requirement;
use slotsim_results::{RowOutcome, SlotRow};

pub fn check_honest_blocks(text: &str, requirement: &Requirement, rows: &[SlotRow]) -> Result<(), Failure> {
    let Some(early_arrival_ms) = requirement.early_arrival_ms else { return Ok(()) };
    let blocks: Vec<_> = rows.iter().filter(|row| row.block_id.is_some()).collect();
    // The successor's proposer chooses the outcome, so it must be honest and within the bound too.
    let decided_blocks = blocks.windows(2).filter(|pair| !requirement.excluded.contains(&pair[1].proposer));
    let honest_noops: Vec<_> = (decided_blocks.map(|pair| pair[0]))
        .filter(|row| (requirement.first_slot..=requirement.last_slot).contains(&row.slot))
        .filter(|row| row.outcome == RowOutcome::Noop && Some(row.proposer) != requirement.slow_validator)
        .filter(|row| !row.fault.split('+').any(|kind| BLOCK_FAULT_KINDS.contains(&kind)))
        .collect();
    if honest_noops.is_empty() {
        return Ok(());
    }
    let (_, control) = run_scenario(&remove_attacks(text)?)?;
    let is_early = |row: &&SlotRow| {
        control.rows.iter().find(|control_row| control_row.slot == row.slot).is_some_and(|control_row| {
            let payload_lead_ms =
                control.summary.payload_deadline_ms.map_or(0.0, |time| control.summary.observation_deadline_ms - time);
            let arrivals = [control_row.payload_max_ms.map(|time| time + payload_lead_ms), control_row.proof_p99_ms];
            control_row.timely_count + control_row.down_validator_count >= control.summary.validator_count
                && arrivals.iter().all(|arrival| arrival.is_some_and(|time| time <= early_arrival_ms as f64))
        })
    };
    honest_noops.into_iter().find(is_early).map_or(Ok(()), |row| {
        Err(Failure::LostSlot { slot: row.slot, outcome: row.outcome, reason: row.reason.to_string() })
    })
}

/// Returns the scenario of the control run.
fn remove_attacks(text: &str) -> Result<String, Failure> {
    let mut scenario: toml::Table = text.parse().map_err(reject_case)?;
    if let Some(faults) = scenario.get_mut("faults").and_then(toml::Value::as_array_mut) {
        faults.retain(|fault| {
            matches!(fault.get("kind").and_then(toml::Value::as_str), Some("crash" | "delay"))
                && fault.get("groups").is_none()
        });
    }
    Ok(scenario.to_string())
}
