//! The coordinator of a live run.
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

mod check_loop;
mod checking;
mod coordinator;
mod fault_model;
mod fault_socket;
mod figures;
mod hosts;
mod injection;
mod migration;
mod probe;
mod recheck;
mod recovery;
mod remote;
mod resume;
mod shard_audit;
mod shared_plan;
mod start_files;
mod supervision;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
pub use slotsim_agent::host::{Endpoint, run_cluster_host, run_local_host};
use slotsim_control::bundle::{Bundle, ClusterSettings, assign_addresses};
pub use slotsim_control::job_control::install_job_control;
use slotsim_control::layout::{Durability, Layout, iter_nodes, read_json, write_json};
use slotsim_control::plan::Plan;
use slotsim_control::setup::{create_genesis, create_unkeyed_config, reserve_loopback_ports, write_node_files};
use slotsim_node::Genesis;
use slotsim_preflight::Preflight;
use slotsim_preflight::duration::estimate_duration;
pub use slotsim_preflight::limit_allocator_arenas;
use slotsim_results::{Findings, Progress, Recorder, RunDirectory, Summary};
use slotsim_scenario::Scenario;
use slotsim_types::{Backend, Slot};

use crate::checking::{create_backend, create_recorder_options};
pub use crate::coordinator::start_read_timer;
use crate::coordinator::{OpenRun, start_disk_probe};
pub use crate::injection::send_fault_change;
pub use crate::recheck::check;
use crate::remote::Launcher;
pub use crate::resume::{DeploymentChanges, resume};
pub use crate::supervision::ExitTimer;
pub use slotsim_clock::ClockMode;

pub use slotsim_results::LIVE_ENGINE_NAME as ENGINE_NAME;

pub const DEFAULT_HOST_TIMEOUT: Duration = Duration::from_secs(120);
pub const DEFAULT_FAILOVER_TIMEOUT: Duration = Duration::from_secs(30);

/// What the coordinator tells its caller during a run.
#[derive(Clone, Debug)]
pub enum Notification {
    /// `bundle.json` is written. Without a `launcher`, the user starts the hosts.
    StartingHosts {
        launcher: Option<String>,
    },
    Listening {
        node_count: usize,
        duration: Duration,
        /// How long the remaining slots are expected to take on several hosts.
        estimate: Option<Duration>,
    },
    /// `slot` has been checked. It exceeds `final_slot` while nodes still save blocks or recover.
    Progress {
        slot: Slot,
        final_slot: Slot,
        results: Progress,
        findings: Box<Findings>,
    },
    /// The protocol clock stands still, and waits for this.
    Waiting(String),
    Warning(String),
    Stopping,
}

/// The cause for which the nodes were not started, such as an invalid option or a host's failed preflight.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct StartError(String);

impl From<anyhow::Error> for StartError {
    fn from(error: anyhow::Error) -> StartError {
        StartError(format!("{error:#}"))
    }
}

pub struct RunOptions<'a> {
    pub on_notification: &'a mut dyn FnMut(Notification),
    /// Once it is true, the nodes are stopped and the run is marked incomplete.
    pub interrupt: &'a Arc<AtomicBool>,
}

/// The machines of a run. The default is this machine's loopback interface.
#[derive(Clone, Debug, Default)]
pub struct Deployment {
    pub clock: ClockMode,
    pub hosts: Vec<String>,
    /// The share of the nodes that each of `hosts` runs. Empty for equal shares.
    pub host_weights: Vec<u8>,
    /// The first port on each of `hosts`.
    pub first_port: u16,
    /// A shell command that runs its arguments once on every host, such as `srun`.
    pub launcher: Option<String>,
    /// Where the hosts that `launcher` starts keep their data. The default is in the run directory.
    pub host_directory: Option<PathBuf>,
    /// How long the run waits for anything that does not answer. The default is [`DEFAULT_HOST_TIMEOUT`].
    pub host_timeout: Option<Duration>,
    /// How long a node or host may not answer before it is replaced. The default is [`DEFAULT_FAILOVER_TIMEOUT`].
    pub failover_timeout: Option<Duration>,
    /// Whether to run on the wall clock with fewer cores than the preflight's estimate.
    pub is_overload_allowed: bool,
}

impl Deployment {
    fn create_plan(&self) -> Plan {
        Plan {
            clock: self.clock,
            hosts: self.hosts.clone(),
            host_weights: self.host_weights.clone(),
            host_timeout: self.host_timeout.unwrap_or(DEFAULT_HOST_TIMEOUT),
            failover_timeout: self.failover_timeout.unwrap_or(DEFAULT_FAILOVER_TIMEOUT),
            is_overload_allowed: self.is_overload_allowed,
            ..Plan::default()
        }
    }
}

/// Fails if the slots from `first_slot` on cannot run on this machine alone, with their data in `directory`.
fn check_local_host(
    scenario: &Scenario,
    clock: ClockMode,
    first_slot: Slot,
    directory: &Path,
    is_overload_allowed: bool,
) -> Result<Preflight> {
    let nodes: Vec<_> = iter_nodes(&create_unkeyed_config(scenario)).collect();
    let preflight = Preflight::estimate(scenario, &nodes, clock, first_slot, directory)?;
    preflight.check_requirements(is_overload_allowed)?;
    Ok(preflight)
}

/// A run that has passed its preflight and holds its ports, and has written nothing yet.
pub struct PreparedRun {
    scenario: Scenario,
    deployment: Deployment,
    addresses: Vec<slotsim_node::NodeAddress>,
    /// `None` for several hosts, each of which runs its own preflight.
    local: Option<(Preflight, slotsim_node::PortReservation)>,
    cluster: Option<ClusterSettings>,
    started_at: Instant,
}

impl PreparedRun {
    /// `output_directory` need not exist. It selects the file system whose free space counts.
    pub fn new(scenario: Scenario, mut deployment: Deployment, output_directory: &Path) -> Result<PreparedRun> {
        if deployment.clock != ClockMode::Wall {
            scenario.require_link_model()?;
        }
        // The protocol clock waits for a host with too few cores.
        deployment.is_overload_allowed |= deployment.clock != ClockMode::Wall;
        let (config, started_at) = (create_unkeyed_config(&scenario), Instant::now());
        let (addresses, local, cluster) = if deployment.hosts.is_empty() {
            let preflight = check_local_host(
                &scenario,
                deployment.clock,
                Slot::GENESIS,
                output_directory,
                deployment.is_overload_allowed,
            )?;
            let ports = reserve_loopback_ports(&config)?;
            (ports.get_addresses().to_vec(), Some((preflight, ports)), None)
        } else {
            let (host_count, weight_count) = (deployment.hosts.len(), deployment.host_weights.len());
            ensure!(
                [0, host_count].contains(&weight_count),
                "--host-weights has {weight_count} values for {host_count} hosts"
            );
            slotsim_preflight::check_coordinator_disk(&scenario, Slot::GENESIS, output_directory)?;
            let (cluster, addresses) = assign_addresses(
                &deployment.create_plan().list_initial_hosts(&config),
                &deployment.hosts,
                deployment.first_port,
            )?;
            (addresses, None, Some(cluster))
        };
        Ok(PreparedRun { scenario, deployment, addresses, local, cluster, started_at })
    }

    /// Returns the estimated bytes of the nodes' data on this machine.
    pub fn get_disk_bytes(&self) -> u64 {
        let total_bytes = self.local.as_ref().map_or(0, |(preflight, _)| preflight.get_disk_bytes());
        total_bytes.saturating_sub(slotsim_results::estimate_result_bytes(&self.scenario))
    }

    /// Returns the estimated wall time of the run. For several hosts it comes with [`Notification::Listening`].
    pub fn estimate_duration(&self) -> Option<Duration> {
        let (preflight, _) = self.local.as_ref()?;
        Some(estimate_duration(&self.scenario, self.deployment.clock, Slot::GENESIS, preflight.estimate_time_ratio()))
    }

    /// Runs to the end, and writes the results into `directory`, which was created with [`ENGINE_NAME`].
    pub fn run(self, directory: &RunDirectory, options: RunOptions) -> Result<Summary> {
        let PreparedRun { scenario, deployment, addresses, local, cluster, started_at } = self;
        let (plan, Deployment { launcher, host_directory, .. }) = (deployment.create_plan(), deployment);
        let layout = Layout::new(directory.get_path())?;
        let _disk_probe = start_disk_probe(&layout, plan.host_timeout);
        let launcher = launcher.map(|command| Launcher::new(command, host_directory));
        match &local {
            Some((preflight, _)) => {
                Plan { is_setup_pending: true, ..plan.clone() }.write(&layout)?;
                write_json(&layout.get_root().join(slotsim_preflight::FILE_NAME), preflight, Durability::Unsynced)?
            }
            None => Launcher::record(launcher.as_ref(), &layout)?,
        }
        let (mut genesis, secrets) = create_genesis(&scenario, addresses)?;
        let scenario = slotsim_virtual::calibrate_bids(&scenario, None)?;
        genesis.calibrated_scenario = Some(scenario.to_toml()).filter(|text| *text != genesis.scenario);
        let own_nodes = iter_nodes(&genesis.config).zip(&secrets).filter(|_| cluster.is_none());
        write_node_files(&layout, &genesis, own_nodes)?;
        if let Some(cluster) = cluster.clone() {
            Bundle { cluster, plan: plan.clone(), genesis: genesis.clone(), secrets }.write_file(&layout)?;
            let launcher = launcher.as_ref().map(|launcher| launcher.command.clone());
            (options.on_notification)(Notification::StartingHosts { launcher });
        }
        let faults = scenario.create_shared_fault_schedule();
        let recorder = Recorder::create(directory, create_recorder_options(&scenario, &genesis, faults)?)?;
        let (has_running_hosts, declared_lost_hosts) = Default::default();
        OpenRun {
            directory,
            scenario,
            genesis,
            plan,
            recorder,
            cluster,
            launcher,
            has_running_hosts,
            declared_lost_hosts,
            started_at,
        }
        .run_to_end(options)
    }
}

/// Returns the clock of the run in `directory`; `None` unless a live run has written its plan there.
pub fn read_clock_mode(directory: &RunDirectory) -> Result<Option<ClockMode>> {
    let plan: Option<Plan> = read_json(&Layout::new(directory.get_path())?.get_plan_path())?;
    Ok(plan.map(|plan| plan.clock))
}

/// Returns the backend that verifies the recording of the run in `directory`.
pub fn create_run_backend(directory: &RunDirectory) -> Result<Arc<dyn Backend>> {
    create_backend(&Genesis::read_file(&Layout::new(directory.get_path())?.get_genesis_path())?)
}
