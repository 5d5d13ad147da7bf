//! The check across a replay.
//!
//! The checker never goes back. A checkpoint is complete only once the checker has passed it, so a replay gives every event
//! that the checker still lacks. The check pauses during the replay, compares the events that it already had, and continues.

mod checkpoints;
mod failures;
mod gate;
mod gated_stores;

pub use checkpoints::{
    CheckpointKeeper, fetch_checkpoint, remove_checkpoints, resume_recorder, resume_recorder_with_inputs,
};
pub use failures::list_replayed_failures;
pub use gate::ReplayGate;
pub use gated_stores::GatedStores;

#[cfg(test)]
mod tests;
