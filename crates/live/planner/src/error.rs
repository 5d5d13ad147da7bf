//! Why a plan ends early, or a boundary cannot be expanded.

use slotsim_types::Slot;

pub type Result<T> = std::result::Result<T, PlanError>;

#[derive(Debug, thiserror::Error)]
pub enum PlanError {
    /// The plan's earlier steps remain valid.
    #[error("no segment can start at slot {slot} or later: {reason}")]
    NoBoundary { slot: Slot, reason: String },
    #[error("cannot expand the boundary at slot {slot}: {reason}")]
    Unconvertible { slot: Slot, reason: String },
    #[error("the pieces of the planned chain end at slot {end_slot}, and the boundary is at slot {slot}")]
    MissingPiece { end_slot: Slot, slot: Slot },
    #[error("cannot read the planned execution state of slot {slot}: {source}")]
    State { slot: Slot, source: std::io::Error },
    #[error("cannot decode the plan: {0}")]
    Load(#[from] slotsim_state::LoadError),
    #[error("cannot start the planner's threads: {0}")]
    Threads(#[from] rayon::ThreadPoolBuildError),
    #[error(transparent)]
    Virtual(#[from] slotsim_virtual::Error),
}
