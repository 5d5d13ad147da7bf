//! The integration tests of this crate, which share one binary.

mod files;
mod parts;
