//! The integration tests of this crate, which share one binary.

mod algorithms;
mod interruption;
mod rare_events;
