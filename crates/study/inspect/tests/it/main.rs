//! The integration tests of this crate, which share one binary.

mod arrivals;
mod diff;
mod explain;
