//! The live engine's supervisor.
//!
//! ```text
//! coordinator (run, resume) -- plan.json --> host agent (host) -- signals, stdin --> node processes
//!      ^        ^------------- state.json -------'                                       |
//!      '------------------------------ event logs, stores -------------------------------'
//! ```
//!
//! No protocol message passes the coordinator. `docs/internals/live-engine.md` is the manual.

#[macro_use]
extern crate slotsim_console;

mod audit;
mod cgroup;
mod check_loop;
mod checking;
mod coordinator;
mod duration;
mod fault_socket;
mod figures;
mod host;
mod hosts;
mod injection;
mod job_control;
mod layout;
mod membership;
mod migration;
mod options;
mod plan;
mod preflight;
mod prepared_run;
mod probe;
mod process;
mod recheck;
mod remote;
mod resources;
mod resume;
mod setup;
mod shared_plan;
mod stopwatch;
mod supervision;
mod tail;

use std::sync::Arc;

use anyhow::Result;
use slotsim_node::Genesis;
use slotsim_results::RunDirectory;
use slotsim_types::Backend;

use crate::checking::create_backend;
pub use crate::host::{Endpoint, run_cluster_host, run_local_host};
pub use crate::injection::send_fault_change;
pub use crate::job_control::install_job_control;
use crate::layout::Layout;
pub use crate::options::{
    DEFAULT_FAILOVER_TIMEOUT, DEFAULT_HOST_TIMEOUT, Deployment, DeploymentChanges, Notification, RunOptions, StartError,
};
use crate::plan::Plan;
pub use crate::preflight::limit_allocator_arenas;
pub use crate::prepared_run::PreparedRun;
pub use crate::recheck::check;
pub use crate::resume::resume;
pub use process::bind_to_parent;
pub use slotsim_clock::ClockMode;

pub use slotsim_results::LIVE_ENGINE_NAME as ENGINE_NAME;

/// Returns the clock of the run in `directory`; `None` unless a live run has written its plan there.
pub fn read_clock_mode(directory: &RunDirectory) -> Result<Option<ClockMode>> {
    let plan: Option<Plan> = layout::read_json(&Layout::new(directory.get_path())?.get_plan_path())?;
    Ok(plan.map(|plan| plan.clock))
}

/// Returns the backend that verifies the recording of the run in `directory`.
pub fn create_run_backend(directory: &RunDirectory) -> Result<Arc<dyn Backend>> {
    create_backend(&Genesis::read_file(&Layout::new(directory.get_path())?.get_genesis_path())?)
}
