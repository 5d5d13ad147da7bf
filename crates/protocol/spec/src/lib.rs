//! The rules of `docs/concepts/protocol.md` as functions of their arguments. Each comment starts with the id of its rule.
//!
//! `slotsim-core` buffers, retries and sets timers, and calls these functions to decide. A `check_*` or `validate_*`
//! function returns the first condition that fails, with its values.

#![forbid(unsafe_code)]

mod arrivals;
pub mod auction;
pub mod blocks;
pub mod draws;
mod proposers;
pub mod recovery;
pub mod signing;
pub mod stalls;
pub mod views;
pub mod voting;

pub use proposers::ProposerRules;

/// Returns `Err($rejection)` from the enclosing function unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $rejection:expr) => {
        if !$condition {
            return Err($rejection);
        }
    };
}
use require;
