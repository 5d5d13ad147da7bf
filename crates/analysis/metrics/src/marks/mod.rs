//! Predicts which slots an unplanned failure may have changed, and marks them. Marks excuse no violation.

mod divergence;
mod failures;
mod lost_saves;
mod missing_events;
mod pauses;
pub(crate) mod state;
