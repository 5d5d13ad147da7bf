//! The integration tests of this crate, which share one binary.

mod failover;
mod hosts;
mod rewind;
