//! The *recording* of a run: the [`Entry`] values from which every verdict and every figure is derived.
//!
//! ```text
//! events, measurements -> EventCollector -> OpenBatch -> ClosedBatch -> SlotBatch --+-> Entry
//!       fault schedule -> ScheduleReader -------------------------------------------+
//! ```
//!
//! This crate does no I/O. `slotsim-results` keeps the entries in `evidence.bin`.

#![forbid(unsafe_code)]

mod arrivals;
mod attacks;
mod batch;
mod clocks;
mod closed_batch;
mod collector;
mod economics;
mod entry;
mod histogram;
mod input;
mod open_batch;
mod regeneration;
mod rule_objection;
mod schedule;
mod segment_counts;
mod shard_log;

pub use arrivals::*;
pub use attacks::*;
pub use batch::*;
pub use clocks::*;
pub use closed_batch::*;
pub use collector::*;
pub use economics::*;
pub use entry::*;
pub use histogram::*;
pub use input::*;
pub use open_batch::*;
pub use regeneration::RegenerationCounts;
pub use rule_objection::RuleObjection;
pub use schedule::*;
pub use segment_counts::SegmentCounts;
pub use shard_log::*;
