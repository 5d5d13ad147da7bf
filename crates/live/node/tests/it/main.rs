//! The integration tests of this crate, which share one binary.

mod cluster;
mod event_log;
mod ports;
