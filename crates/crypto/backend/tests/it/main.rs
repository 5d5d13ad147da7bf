//! The integration tests of this crate, which share one binary.

mod conformance;
mod deferral;
mod real;
