//! The integration tests of this crate, which share one binary.

mod calibration;
mod harness;
mod network;
mod node;
mod proof_timers;
