//! The integration tests of this crate, which share one binary.

mod link_model;
mod sockets;
mod tcp;
