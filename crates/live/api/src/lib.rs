//! The HTTP API of a live node. `docs/reference/api.md` describes the endpoints, their errors and their limits.
//!
//! [`start_server`] runs it on a thread of its own, which sleeps while no client is connected. The node publishes its
//! status through the [`ApiHandle`], and the server reads records from the store without involving the node. No read
//! changes the state of any node.

#![forbid(unsafe_code)]

mod buffers;
mod client_socket;
mod descriptors;
mod error;
mod events;
mod generations;
mod handle;
mod ledger;
mod log_search;
mod metrics;
mod origin;
mod payload_cache;
mod payloads;
mod proofs;
mod record_server;
mod records;
mod request_queue;
mod response_times;
mod retrieval;
mod routes;
mod server;
mod shard_fetcher;
mod shard_service;
mod spill;
mod submissions;
#[cfg(test)]
#[path = "../../store/tests/common/mod.rs"]
mod test_chain;
mod throttle;
mod timeout;
mod transactions;
mod transfer_pool;

pub use handle::{ApiHandle, ApiOptions, BarrierKind, Counters, GenerationStart};
pub use record_server::{RecordServerOptions, start_record_server};
pub use server::start_server;
pub use submissions::MAX_BATCH_SIZE;
pub use transfer_pool::{MAX_PENDING_TRANSFERS, MAX_POOLED_TRANSFERS};
