//! The integration tests of this crate, which share one binary.

mod guide;
mod rounds;
mod scheduler;
