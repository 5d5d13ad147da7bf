//! Derives the rows of `slots.csv` and the figures of `summary.json` from a recording and the checker's verdicts.
//!
//! A column is one entry in `row.rs`, and a figure that follows from the rows is one entry in `slot_statistics.rs`.

#![forbid(unsafe_code)]

mod activities;
mod activity;
mod analysis;
mod attacks;
mod clock_steps;
mod coding;
mod column;
mod delays;
mod explanation;
mod failure_log;
mod lost_saves;
mod pending_rows;
mod reason;
mod row;
mod slot_data;
mod slot_statistics;
mod stalls;
mod statistics;
mod summary;
mod summary_text;
mod transactions;

pub use analysis::{Analysis, RowReceivers};
pub use attacks::AttackResult;
pub use column::ColumnType;
pub use failure_log::UnplannedFailure;
pub use reason::{LossCause, Reason, RowOutcome};
pub use row::{SlotRow, is_host_column, is_model_column};
pub use slot_statistics::*;
pub use stalls::{Stall, StallCause};
pub use statistics::{Histograms, MissingArrivals, SaveTimePercentiles};
pub use summary::{EXIT_INCOMPLETE, Findings, Progress, Summary};
