//! The host agent, `slotsim host`: runs one machine's nodes and applies their crashes and pauses.
//!
//! It derives the fault schedule from the scenario, and on the protocol clock runs the switch that carries the messages.
//! It starts no node and changes no file until the coordinator has admitted it to a generation.

mod agent;
mod bound;
mod cancellation;
mod checkpoint_jobs;
mod clock;
mod directory;
mod exclusion;
mod flush_records;
mod guide;
mod inventory;
mod io_errors;
mod jobs;
mod join;
mod join_record;
mod journal;
mod launcher;
mod load;
mod local;
mod local_cluster;
mod member;
mod migration;
mod moved_nodes;
mod node;
mod outage;
mod position_reports;
mod process;
mod read_barrier;
mod replay_jobs;
mod replay_record;
mod reporter;
mod stores;
mod takeover;
mod timeline;
mod watchdog;
mod working_directory;

pub use self::journal::stage_host_journal;
pub use self::launcher::run_template;
pub use self::local::run_local_host;
pub use self::local_cluster::{ClockObserver, GuideMismatch, LocalCluster, LocalClusterOptions};
pub use self::member::{HostRole, run_cluster_host};
pub use self::migration::select_latest_proofs;
pub use self::reporter::{Endpoint, reset_endpoints, write_endpoints};
pub use crate::messages::{UnstampedData, UnstampedStore};
