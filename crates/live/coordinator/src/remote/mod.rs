//! Runs over several hosts, which need not share a file system. `docs/guides/multi-host.md` is the manual.
//!
//! ```text
//!                 plan service <---- plan and time, 4 times a second ---- plan client
//! coordinator:                                                                        :host
//!                 cluster client --- reports, events and shards ------> data service
//! ```
//!
//! Both services refuse a peer without the run's service key. Every host also serves the plan and the time,
//! so a host can rejoin without the coordinator.

mod admitted_flushes;
mod announcement;
mod cluster;
mod cluster_client;
mod events;
mod launcher;
mod plan_delivery;
mod plan_service;
mod restart;
mod shard_audit_client;
mod start_files;
mod totals;

pub use cluster::ClusterHosts;
pub use cluster_client::ClusterClient;
pub use events::RemoteEvents;
pub use launcher::Launcher;
pub use plan_delivery::{check_ownership, deliver_plan, take_over_hosts};
pub use plan_service::serve_plan;
pub use restart::{
    are_hosts_silent, check_lost_hosts, check_running_chain, find_resumable_plan, find_running_plan, release_hosts,
};
pub use shard_audit_client::ShardAuditClient;
pub use start_files::StartFiles;
