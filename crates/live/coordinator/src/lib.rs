//! The coordinator of a live run.
//!
//! No protocol message passes the coordinator. `docs/internals/live-engine.md` is the manual.

#[macro_use]
extern crate slotsim_console;

mod check_loop;
mod checking;
mod clock_hold;
mod coordinator;
mod disk_timeouts;
mod event_feed;
mod fault_model;
mod fault_socket;
mod figures;
mod hosts;
mod injection;
mod migration;
mod options;
mod pending_setup;
mod pinned_layout;
mod probed_run;
mod recheck;
mod recovery;
mod remote;
mod replay;
mod resume;
mod run;
mod shard_audit;
mod shared_plan;
mod stale_hosts;
mod start_backup;
mod start_files;
mod start_messages;
mod supervision;
mod takeover;
mod unstamped_run;

use std::sync::Arc;

use anyhow::Result;
pub use slotsim_agent::host::{Endpoint, HostRole, run_cluster_host, run_local_host, run_template};
pub use slotsim_clock::{ClockMode, Schedule};
pub use slotsim_control::job_control::install_job_control;
use slotsim_control::layout::{Layout, read_json};
use slotsim_control::plan::Plan;
pub use slotsim_control::process::bind_to_parent;
use slotsim_node::Genesis;
pub use slotsim_preflight::limit_allocator_arenas;
pub use slotsim_results::LIVE_ENGINE_NAME as ENGINE_NAME;
use slotsim_results::RunDirectory;
use slotsim_types::Backend;

use crate::checking::create_backend;
pub use crate::checking::create_recorder_options;
pub use crate::clock_hold::read_held_slot;
pub use crate::disk_timeouts::start_read_timer;
pub use crate::injection::send_fault_change;
pub use crate::options::{
    DEFAULT_FAILOVER_TIMEOUT, DEFAULT_HOST_TIMEOUT, Deployment, DeploymentChanges, LaunchMethod, Notification,
    RunOptions, StartError,
};
pub use crate::recheck::check;
pub use crate::remote::{Launcher, remove_program_copy};
pub use crate::resume::resume;
pub use crate::run::PreparedRun;
pub use crate::supervision::ExitTimer;
pub use crate::takeover::{BundledRun, StandbyOutcome, is_directory_in_use, is_replaced, wait_for_directory};

/// Returns the clock of the run in `directory`; `None` unless a live run has written its plan there.
pub fn read_clock_mode(directory: &RunDirectory) -> Result<Option<ClockMode>> {
    let plan: Option<Plan> = read_json(&Layout::new(directory.get_path())?.get_plan_path())?;
    Ok(plan.map(|plan| plan.clock))
}

/// Returns the backend that verifies the recording of the run in `directory`.
pub fn create_run_backend(directory: &RunDirectory) -> Result<Arc<dyn Backend>> {
    create_backend(&Genesis::read_file(&Layout::new(directory.get_path())?.get_genesis_path())?)
}
