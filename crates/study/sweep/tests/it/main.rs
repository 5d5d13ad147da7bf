//! The integration tests of this crate, which share one binary.

mod intervals;
mod sweep;
