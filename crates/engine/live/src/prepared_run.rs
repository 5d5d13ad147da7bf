//! `slotsim run` on the live engine: the checks that precede the run directory, and the start.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use slotsim_results::{RunDirectory, Summary};
use slotsim_scenario::Scenario;
use slotsim_types::Slot;

use crate::checking::StreamingCheck;
use crate::coordinator::Coordinator;
use crate::duration::estimate_duration;
use crate::layout::{Durability, Layout, iter_nodes, write_json};
use crate::preflight::{self, Preflight};
use crate::remote::{Bundle, ClusterClient, ClusterSettings, Launcher, assign_addresses};
use crate::setup::{create_genesis, create_unkeyed_config, reserve_loopback_ports, write_node_files};
use crate::{ClockMode, Deployment, Notification, RunOptions};

/// Fails if the slots from `first_slot` on cannot run on this machine alone, with their data in `directory`.
pub fn check_local_host(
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
        self.local.as_ref().map_or(0, |(preflight, _)| preflight.get_disk_bytes())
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
        let launcher = launcher.map(|command| Launcher { command, host_directory });
        match &local {
            Some((preflight, _)) => {
                write_json(&layout.get_root().join(preflight::FILE_NAME), preflight, Durability::Unsynced)?
            }
            None => Launcher::record(launcher.as_ref(), &layout)?,
        }
        let (genesis, secrets) = create_genesis(&scenario, addresses)?;
        let own_nodes = iter_nodes(&genesis.config).zip(&secrets).filter(|_| cluster.is_none());
        write_node_files(&layout, &genesis, own_nodes)?;
        let mut cluster_client = None;
        if let Some(cluster) = cluster {
            cluster_client =
                Some(ClusterClient::new(cluster.clone(), &plan, &genesis.config, options.interrupt.clone())?);
            Bundle { cluster, plan: plan.clone(), genesis: genesis.clone(), secrets }.write_file(&layout)?;
            let launcher = launcher.as_ref().map(|launcher| launcher.command.clone());
            (options.on_notification)(Notification::StartingHosts { launcher });
        }
        let faults = scenario.create_shared_fault_schedule();
        let check =
            StreamingCheck::open(directory, &scenario, &genesis, faults.clone(), cluster_client.as_ref(), false)?;
        Coordinator { layout, scenario, genesis: Arc::new(genesis), faults, cluster_client, options, started_at }
            .run_plan(plan, check, launcher.as_ref())
    }
}
