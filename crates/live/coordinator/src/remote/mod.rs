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
mod bundle;
mod cluster;
mod cluster_client;
mod data_service;
mod events;
mod exclusion;
mod flush_history;
mod launcher;
mod link_cuts;
mod messages;
mod observed_stores;
mod plan_client;
mod plan_delivery;
mod restart;
mod shard_audit_client;
mod start_files;
mod totals;

pub use bundle::{Bundle, ClusterSettings, assign_addresses};
pub use cluster::ClusterHosts;
pub use cluster_client::ClusterClient;
pub use data_service::{DataService, serve_plan};
pub use events::RemoteEvents;
pub use exclusion::{EXCLUSION_POLL_INTERVAL, LEASE_DURATION, poll_exclusion};
pub use launcher::Launcher;
pub use link_cuts::truncate_stored_cuts;
pub use messages::HostReport;
#[cfg(test)]
pub use messages::{Json, Request};
pub use observed_stores::{ObservedStores, request_observed_stores};
pub use plan_client::{ClockFigures, PlanClient, report_failure};
pub use plan_delivery::{check_ownership, deliver_plan, request_unrepaired_nodes, take_over_hosts};
pub use restart::{
    are_hosts_silent, check_lost_hosts, check_running_chain, find_resumable_plan, find_running_plan, release_hosts,
    request_reference_blocks,
};
pub use shard_audit_client::ShardAuditClient;
pub use start_files::StartFiles;
