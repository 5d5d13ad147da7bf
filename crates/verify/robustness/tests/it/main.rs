//! The integration tests of this crate, which share one binary.

mod invalid_signatures;
mod long_faults;
mod successors;
mod thirds;
