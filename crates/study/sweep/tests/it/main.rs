//! The integration tests of this crate, which share one binary.

mod growth;
mod intervals;
mod replaced_directory;
mod sweep;
mod unused_keys;
