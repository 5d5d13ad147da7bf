//! The validator and the builder, as state machines without I/O. Comments here cite the rules of `docs/concepts/` by id (B1,
//! V2, ...). `slotsim-spec` and `slotsim-strategy` have the functions that decide them.
//!
//! Both roles contain a `Follower`, which tracks the chain and the payloads. The validator adds voting, proposing,
//! aggregation and custody; the builder adds execution, bidding and proving.

#![forbid(unsafe_code)]

mod aggregation;
mod backup_relays;
mod builder;
mod chain;
mod demand;
mod early_proof_chunks;
mod flow_control;
mod follower;
mod head_query;
mod payloads;
mod periodic_timer;
mod proof_receiver;
mod proofs;
mod protocol;
mod round;
mod shard_relay;
mod state_download;
#[cfg(feature = "testing")]
pub mod testing;
mod uploads;
mod validator;

pub use builder::OpenSnapshots;
pub use payloads::scheduler::{CollectionResult, RequestPolicy, ShardRequest, ShardResponse, ShardScheduler};
pub use protocol::{ConfigError, Protocol};
pub use slotsim_spec::voting;
pub use state_download::visit_downloaded_pages;

use slotsim_types::{Node, NodeId};
use std::sync::Arc;

/// Creates the honest validator or builder with id `node`.
pub fn create_node(protocol: &Arc<Protocol>, node: NodeId) -> Box<dyn Node> {
    if protocol.config.is_validator(node) {
        Box::new(validator::Validator::new(protocol, node))
    } else {
        Box::new(builder::Builder::new(protocol, node))
    }
}
