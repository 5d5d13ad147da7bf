//! The driver for the tests of `core`, `gossip` and `faults`.
//!
//! Unlike on the virtual engine, a test can stop at any time, drop or delay any message, inject an input and edit a disk.
//! Work takes no time.

#![forbid(unsafe_code)]

mod cluster;
mod disk;
mod links;
mod workload;

pub use cluster::{Cluster, Filter, Host, LATENCY, NodeFactory};
pub use disk::Disk;
pub use links::Links;
pub use workload::create_protocol;
