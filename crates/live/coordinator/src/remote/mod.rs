//! Runs over several hosts, which need not share a file system. `docs/guides/multi-host.md` is the manual.
//!
//! The coordinator sends the plan and the time to each host's service, and fetches reports, events and shards from it.
//! A service refuses a peer without the run's service key.

mod cluster;
mod cluster_client;
mod event_gaps;
mod events;
mod failure_service;
mod launched_hosts;
mod launcher;
mod path_probe;
mod plan_sender;
mod program_path;
mod relocation;
mod request_timer;
mod ssh;
mod survey;
mod totals;

pub use cluster::ClusterHosts;
pub use cluster_client::ClusterClient;
pub use events::RemoteEvents;
pub use failure_service::serve_failures;
pub use launched_hosts::Launch;
pub use launcher::{Launcher, is_extracted};
pub use path_probe::watch_path;
pub use program_path::remove_program_copy;
pub use relocation::{describe_assignment, list_current_machines, relocate_hosts};
pub use slotsim_agent::requests::list_admitted_hosts;
pub use survey::{
    StandbySurvey, are_hosts_silent, check_builds, introduce_standby, learn_joined_hosts, list_running_hosts,
    release_hosts,
};
