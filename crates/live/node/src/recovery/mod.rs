//! How a host agent starts its nodes from canonical states and exports those, takes checkpoints, and replays from one.
//!
//! A checkpoint at a time, and a replay that ends at one, include every event before that time. No node action may fall on it.

mod canonical;
mod client;
pub(crate) mod part;
pub(crate) mod requests;
pub(crate) mod value_file;

pub use canonical::{export_running_nodes, export_stopped_node, hash_running_nodes, load_states};
pub use client::{finish_replay, read_replayed_histories, save_running_nodes, save_stopped_node, start_replay};
pub use part::{NodePart, ReplayOutcome};
pub use requests::{LoadedNode, Replay};
