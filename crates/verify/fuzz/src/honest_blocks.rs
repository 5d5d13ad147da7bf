//! Inside the delay bound, an honest block with an early proof and payload is proven, whatever other nodes do.

use crate::control_run::ControlRun;
use crate::failure::Failure;
use crate::generator::BLOCK_FAULT_KINDS;
use crate::requirement::Requirement;
use slotsim_results::{RowOutcome, SlotRow};

pub fn check_honest_blocks(
    requirement: &Requirement,
    rows: &[SlotRow],
    validator_count: u32,
    control_run: &mut ControlRun,
) -> Result<(), Failure> {
    let Some(early_arrival_ms) = requirement.early_arrival_ms else { return Ok(()) };
    let blocks: Vec<_> = rows.iter().filter(|row| row.block_id.is_some()).collect();
    // The successor's proposer chooses the outcome, so it must be honest.
    let is_honest = |node| !requirement.excluded.contains(&node) || Some(node) == requirement.slow_validator;
    let decided_blocks = blocks.windows(2).filter(|pair| is_honest(pair[1].proposer));
    let honest_noops = (decided_blocks.map(|pair| pair[0]))
        .filter(|row| (requirement.first_slot..=requirement.last_slot).contains(&row.slot))
        .filter(|row| row.outcome == RowOutcome::Noop && Some(row.proposer) != requirement.slow_validator)
        .filter(|row| !row.fault.split('+').any(|kind| BLOCK_FAULT_KINDS.contains(&kind)));
    let is_early = |control_row: &SlotRow| {
        let arrivals = [control_row.payload_max_ms, control_row.proof_p99_ms];
        control_row.timely_count + control_row.down_validator_count >= validator_count
            && arrivals.iter().all(|arrival| arrival.is_some_and(|time| time <= early_arrival_ms as f64))
    };
    for row in honest_noops {
        if control_run.find_row(row.slot)?.is_some_and(is_early) {
            return Err(Failure::LostSlot { slot: row.slot, outcome: row.outcome, reason: row.reason.to_string() });
        }
    }
    Ok(())
}
