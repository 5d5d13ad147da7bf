//! How a host agent takes checkpoints of its nodes, and has them replay from one.
//!
//! A checkpoint at a time, and a replay that ends at one, include every event before that time. No node action may fall on it.

mod client;
pub(crate) mod part;
pub(crate) mod requests;

pub use client::{finish_replay, read_replayed_histories, save_running_nodes, save_stopped_node, start_replay};
pub use part::{NodePart, ReplayOutcome};
pub use requests::Replay;
