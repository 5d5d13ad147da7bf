//! `slotsim run` on the live engine.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use slotsim_clock::ClockMode;
use slotsim_control::bundle::{Bundle, ClusterSettings, assign_addresses};
use slotsim_control::layout::{Durability, Layout, iter_nodes, write_json};
use slotsim_control::machines::assign_hosts;
use slotsim_control::plan::Plan;
use slotsim_control::setup::{create_genesis, create_unkeyed_config, reserve_loopback_ports, write_node_files};
use slotsim_preflight::Preflight;
use slotsim_preflight::duration::estimate_duration;
use slotsim_results::{Recorder, RunDirectory, Summary};
use slotsim_scenario::Scenario;
use slotsim_types::Slot;

use crate::checking::create_recorder_options;
use crate::coordinator::OpenRun;
use crate::disk_timeouts::start_disk_probe;
use crate::options::{Deployment, Notification, RunOptions};
use crate::pending_setup::PendingSetup;
use crate::pinned_layout::with_pinned_layout;
use crate::remote::{Launch, Launcher};

/// Fails if the slots from `first_slot` on cannot run on this machine alone, with their data in `directory`.
pub fn check_local_host(
    scenario: &Scenario,
    clock: ClockMode,
    checkpoint_interval: Option<Duration>,
    first_slot: Slot,
    directory: &Path,
    is_overload_allowed: bool,
) -> Result<Preflight> {
    let nodes: Vec<_> = iter_nodes(&create_unkeyed_config(scenario)).collect();
    let preflight = Preflight::estimate(scenario, &nodes, clock, checkpoint_interval, first_slot, directory)?;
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
        scenario.require_real_code()?;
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
                deployment.checkpoint_interval,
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
        with_pinned_layout(directory, |layout| self.set_up_and_run(directory, layout, options))
    }

    fn set_up_and_run(self, directory: &RunDirectory, layout: &Layout, options: RunOptions) -> Result<Summary> {
        let PreparedRun { scenario, deployment, addresses, local, cluster, started_at } = self;
        let (plan, Deployment { launcher, host_directory, first_port, .. }) = (deployment.create_plan(), deployment);
        let _disk_probe = start_disk_probe(layout, plan.host_timeout);
        let launcher = launcher.map(|method| Launcher::new(method, plan.hosts.clone(), host_directory));
        match &local {
            Some((preflight, _)) => {
                Plan { is_setup_pending: true, ..plan.clone() }.write(layout)?;
                write_json(&layout.get_root().join(slotsim_preflight::FILE_NAME), preflight, Durability::Unsynced)?
            }
            None => {
                Launcher::record(launcher.as_ref(), layout)?;
                PendingSetup { plan: plan.clone(), first_port }.write_file(layout)?
            }
        }
        let (mut genesis, secrets) = create_genesis(&scenario, addresses)?;
        let on_long_pilot = &mut |description| (options.on_notification)(Notification::Waiting(description));
        let pilot_options = &mut slotsim_virtual::RunOptions {
            on_long_pilot: Some(on_long_pilot),
            interrupt: Some(options.interrupt),
            ..Default::default()
        };
        let scenario = slotsim_virtual::calibrate_bids(&scenario, pilot_options)?;
        let pilot_cpu_time = pilot_options.pilot_cost.cpu_time;
        genesis.calibrated_scenario = Some(scenario.to_toml()).filter(|text| *text != genesis.scenario);
        let own_nodes = iter_nodes(&genesis.config).zip(&secrets).filter(|_| cluster.is_none());
        write_node_files(layout, &genesis, own_nodes)?;
        if let Some(cluster) = cluster.clone() {
            let manifest = Some(directory.read_manifest()?);
            let data_files = scenario.get_settings().data_files.iter();
            let data_files = data_files.map(|file| (file.name.into(), hex::encode(&file.bytes))).collect();
            let (plan, genesis) = (plan.clone(), genesis.clone());
            Bundle { cluster, plan, genesis, secrets, manifest, data_files, tasks: Vec::new() }.write_file(layout)?;
            let launcher = launcher.as_ref().map(|launcher| launcher.method.get_command().into());
            (options.on_notification)(Notification::StartingHosts { launcher });
        }
        let faults = scenario.create_shared_fault_schedule();
        let recorder = Recorder::create(directory, create_recorder_options(&scenario, &genesis, faults)?)?;
        if cluster.is_some() {
            plan.write(layout)?;
            PendingSetup::remove_file(layout)?;
        }
        let (has_running_hosts, declared_lost_hosts) = Default::default();
        let launcher = launcher.map(|launcher| Launch { launcher, assignment: Some(assign_hosts(&plan, &plan.hosts)) });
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
            is_resumed: false,
            started_at,
            pilot_cpu_time,
        }
        .run_to_end(options)
    }
}
