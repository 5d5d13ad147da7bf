//! Protocol data types and the contract between nodes and engines.
//!
//! [`Node`] documents what an engine must do for a node. [`Backend`] hides whether bytes and signatures are real or
//! modelled.

mod attestation;
mod backend;
mod bitmap;
mod block;
mod coding;
mod config;
mod context;
mod digest;
mod event;
mod extension;
mod gossip;
mod ids;
mod message;
mod message_summary;
mod node;
mod output;
mod payload;
mod prefetch;
mod priority;
mod random;
mod record;
mod repair;
mod retention;
mod shard_range;
mod store;
mod tally;
mod timer;
mod totals;
mod transactions;
mod transport;
mod work;
mod workload;

pub use attestation::*;
pub use backend::*;
pub use bitmap::*;
pub use block::*;
pub use config::*;
pub use context::*;
pub use digest::*;
pub use event::*;
pub use gossip::*;
pub use ids::*;
pub use message::*;
pub use message_summary::MessageSummary;
pub use node::*;
pub use output::*;
pub use payload::*;
pub use prefetch::*;
pub use priority::*;
pub use random::*;
pub use record::*;
pub use repair::*;
pub use retention::*;
pub use shard_range::*;
pub use store::*;
pub use tally::Tally;
pub use timer::*;
pub use totals::*;
pub use transactions::*;
pub use transport::*;
pub use work::*;
pub use workload::*;
