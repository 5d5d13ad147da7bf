//! The ways in which a case can fail.

use slotsim_results::RowOutcome;
use slotsim_types::Status;

/// Why a case failed.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the case cannot run: {0}")]
    InvalidCase(String),
    #[error("{promise} is violated in slot {slot}: {message}")]
    Violation { promise: &'static str, slot: u64, message: String },
    #[error("the fault model was exceeded in slot {0}")]
    FaultModelExceeded(u64),
    #[error("slot {slot} is {outcome:?} ({reason}), expected it to be proven")]
    LostSlot { slot: u64, outcome: RowOutcome, reason: String },
    #[error("from slot {slot} on, {slot_count} slots of available proposers in a row have no block")]
    Stall { slot: u64, slot_count: usize },
    #[error("{count} of {expected} validators {action} in slot {slot}, after every fault had ended")]
    AbsentValidators { slot: u64, action: &'static str, count: u32, expected: u32 },
    #[error("node {node} has not recovered by slot {final_slot}: {status:?}")]
    UnrecoveredNode { node: usize, final_slot: u64, status: Option<Status> },
    #[error("the results are inconsistent: {0}")]
    Contradiction(String),
    #[error("the checks are incomplete: {0}")]
    Incomplete(String),
}

pub fn reject_case(error: impl std::fmt::Display) -> Failure {
    Failure::InvalidCase(error.to_string())
}
