//! `slotsim resume` on the live engine.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use slotsim_clock::ClockMode;
use slotsim_node::{Genesis, PortReservation};
use slotsim_results::{FailureKind, Measurement, RunDirectory, Summary};
use slotsim_scenario::{Scenario, SharedFaultSchedule};
use slotsim_types::SECOND;

use crate::checking::StreamingCheck;
use crate::coordinator::Coordinator;
use crate::host::{read_time_bound, record_log_ends, reset_endpoints, write_endpoints};
use crate::layout::{Layout, iter_nodes, sync_path};
use crate::migration::restore_builder_states;
use crate::plan::{HostPhase, HostState, Plan, Restart};
use crate::remote::{Bundle, ClusterClient, Launcher, find_running_plan, release_hosts};
use crate::setup::{parse_scenario, reserve_loopback_ports};
use crate::{
    DEFAULT_FAILOVER_TIMEOUT, DEFAULT_HOST_TIMEOUT, Deployment, Notification, PreparedRun, RunOptions, StartError,
    check_local_host,
};

/// What differs from the previous attempt when the nodes start again. The default changes nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DeploymentChanges {
    pub hosts: Option<Vec<String>>,
    pub first_port: Option<u16>,
    /// `Some(None)` if the user starts the hosts from now on.
    pub launcher: Option<Option<String>>,
    pub host_directory: Option<PathBuf>,
    /// The indices of the hosts that may start without their data.
    pub lost_hosts: Vec<usize>,
    pub is_overload_allowed: bool,
    pub host_timeout: Option<Duration>,
    pub failover_timeout: Option<Duration>,
}

impl DeploymentChanges {
    fn update_plan(&self, plan: &mut Plan) {
        // The plan of an earlier version may have no timeout.
        let select_timeout = |change: Option<_>, stored: Duration, default| {
            change.unwrap_or(if stored.is_zero() { default } else { stored })
        };
        plan.host_timeout = select_timeout(self.host_timeout, plan.host_timeout, DEFAULT_HOST_TIMEOUT);
        plan.failover_timeout = select_timeout(self.failover_timeout, plan.failover_timeout, DEFAULT_FAILOVER_TIMEOUT);
        plan.is_overload_allowed |= self.is_overload_allowed;
    }

    /// Returns whether any change applies only to a run over several hosts.
    pub fn has_host_options(&self) -> bool {
        let DeploymentChanges { is_overload_allowed, host_timeout, failover_timeout, .. } = *self;
        *self
            != DeploymentChanges { is_overload_allowed, host_timeout, failover_timeout, ..DeploymentChanges::default() }
    }
}

/// Finishes an interrupted run.
///
/// The interruption becomes a crash of every node: the slot clock continues with the slot after the last one that any
/// node saw, and every node recovers (R1 to R3). Several hosts also run without a coordinator, and while they do this
/// only continues the check.
pub fn resume(directory: &RunDirectory, changes: DeploymentChanges, options: RunOptions) -> Result<Summary> {
    let (layout, started_at) = (Layout::new(directory.get_path())?, Instant::now());
    let has_hosts = layout.get_launcher_path().exists() || layout.get_bundle_path().exists();
    if changes.has_host_options() && !has_hosts {
        return Err(
            StartError("the run is on one machine, so the options for several hosts do not apply".into()).into()
        );
    }
    if !layout.get_plan_path().exists() {
        if has_hosts {
            return Err(StartError("the run ended before it started any host; use `slotsim run` again".into()).into());
        }
        let scenario = parse_scenario(&directory.read_scenario_text()?)?;
        let deployment = Deployment { is_overload_allowed: changes.is_overload_allowed, ..Deployment::default() };
        return PreparedRun::new(scenario, deployment, layout.get_root())?.run(directory, options);
    }
    let (mut plan, genesis) = (Plan::read(&layout)?, Genesis::read_file(&layout.get_genesis_path())?);
    changes.update_plan(&mut plan);
    let scenario = parse_scenario(&genesis.scenario)?;
    let run = InterruptedRun { directory, layout, scenario, genesis, plan, options, started_at };
    if run.plan.hosts.is_empty() { run.resume_locally() } else { run.resume_on_hosts(&changes) }
}

struct InterruptedRun<'a, 'b> {
    directory: &'a RunDirectory,
    layout: Layout,
    scenario: Scenario,
    genesis: Genesis,
    plan: Plan,
    options: RunOptions<'b>,
    started_at: Instant,
}

impl InterruptedRun<'_, '_> {
    fn resume_locally(mut self) -> Result<Summary> {
        restore_builder_states(self.directory, &self.layout, &self.genesis)?;
        let config = self.genesis.config.clone();
        record_log_ends(&self.layout, &config, &Vec::from_iter(iter_nodes(&config)))?;
        let (faults, mut check) = self.open_check(None)?;
        let ports = match PortReservation::reclaim(&self.genesis.addresses) {
            Some(ports) => ports,
            None => {
                self.warn("another process has ports of this run, so the URLs in endpoints.json change");
                reserve_loopback_ports(&config)?
            }
        };
        self.genesis.addresses = ports.get_addresses().to_vec();
        self.write_genesis()?;
        let pids: Vec<_> = iter_nodes(&config).map(|node| (node, None)).collect();
        write_endpoints(&self.layout, &self.genesis, &self.plan.membership, &pids, |_| &self.layout)?;

        // Even if nothing shows that the nodes started, a power loss may have erased the evidence, so this is a restart.
        self.plan.begin_attempt();
        let state = HostState::read(&self.layout, 0)?;
        let time = check.drain_logs()?.max(state.time);
        let bound = if state.phase == HostPhase::Stopped { time } else { read_time_bound(&self.layout)? };
        self.plan.set_interruption_time(time.max(bound));
        if self.plan.clock != ClockMode::Wall {
            self.plan.previous_wall_seconds = state.measured_wall_duration as f64 / SECOND as f64;
        }
        let wall_time_lost = HostState::measure_age(&self.layout, 0);
        for node in iter_nodes(&config) {
            let failure = Measurement::UnplannedFailure {
                kind: FailureKind::Resume,
                node: Some(node),
                host: None,
                wall_time_lost,
            };
            [Measurement::NodeDown(node), failure]
                .into_iter()
                .for_each(|measurement| check.record_measurement(time, measurement));
        }
        let (start_slot, root) = (self.plan.get_start_slot(&config), self.layout.get_root());
        check_local_host(&self.scenario, self.plan.clock, start_slot, root, self.plan.is_overload_allowed)
            .map_err(StartError::from)?;
        self.run_plan(faults, check, None, None)
    }

    fn resume_on_hosts(mut self, changes: &DeploymentChanges) -> Result<Summary> {
        let mut bundle = Bundle::read_file(&self.layout.get_bundle_path())?;
        let launcher = Launcher::select(&self.layout, changes);
        if let Some(running_plan) = find_running_plan(&bundle.cluster) {
            // The run directory may be a copy that is older than the hosts' plan.
            if running_plan.get_precedence() > self.plan.get_precedence() {
                self.plan = running_plan;
                changes.update_plan(&mut self.plan);
                self.plan.write_clock(&self.layout)?;
            }
            // Before the start time is chosen, the hosts of the previous launcher may not all have started.
            let is_launch_pending = self.plan.genesis_unix_nanos.is_none() && matches!(launcher, Ok(Some(_)));
            if !(self.plan.is_interrupted || self.plan.is_released || is_launch_pending) {
                if changes.has_host_options() {
                    self.warn("the run's hosts are still running, so the options that start them are ignored");
                }
                let cluster_client = ClusterClient::new(
                    bundle.cluster,
                    &self.plan,
                    &self.genesis.config,
                    self.options.interrupt.clone(),
                )?;
                let (faults, check) = self.open_check(Some(&cluster_client))?;
                return self.run_plan(faults, check, Some(cluster_client), None);
            }
            release_hosts(&bundle.cluster)?;
        }

        let launcher = launcher.map_err(StartError::from)?;
        let has_started = self.plan.has_started();
        self.plan.begin_attempt();
        self.relocate_hosts(&mut bundle, changes).map_err(StartError::from)?;
        let cluster_client = ClusterClient::new(
            bundle.cluster.clone(),
            &self.plan,
            &self.genesis.config,
            self.options.interrupt.clone(),
        )?;
        let (faults, check) = self.open_check(Some(&cluster_client))?;
        self.plan.restart = has_started.then(|| Restart {
            watermark: self.genesis.config.get_slot_start(check.get_open_slot()),
            lost_hosts: changes.lost_hosts.clone(),
            is_interruption_time_pending: true,
        });
        bundle.write_file(&self.layout)?;
        self.write_genesis()?;
        reset_endpoints(&self.layout, &self.genesis, &self.plan.membership)?;
        Launcher::record(launcher.as_ref(), &self.layout)?;
        (self.options.on_notification)(Notification::StartingHosts {
            launcher: launcher.as_ref().map(|launcher| launcher.command.clone()),
        });
        self.run_plan(faults, check, Some(cluster_client), launcher.as_ref())
    }

    /// Assigns the addresses again, because the coordinator may be on another machine even if the hosts are not.
    fn relocate_hosts(&mut self, bundle: &mut Bundle, changes: &DeploymentChanges) -> Result<()> {
        let (hosts, host_count) = (changes.hosts.as_ref().unwrap_or(&self.plan.hosts), self.plan.hosts.len());
        ensure!(hosts.len() == host_count, "--hosts names {} hosts, and the run has {host_count}", hosts.len());
        for index in &changes.lost_hosts {
            ensure!(*index < host_count, "--lost-hosts names host {index}, and the run has 0 to {}", host_count - 1);
        }
        ensure!(!(0..host_count).all(|index| changes.lost_hosts.contains(&index)), "--lost-hosts names every host");
        bundle.relocate(hosts, changes.first_port)?;
        (self.plan.hosts, self.plan.host_addresses) = (hosts.clone(), bundle.cluster.host_addresses.clone());
        self.genesis.addresses.clone_from(&bundle.genesis.addresses);
        Ok(())
    }

    fn open_check(&self, cluster_client: Option<&Arc<ClusterClient>>) -> Result<(SharedFaultSchedule, StreamingCheck)> {
        let faults = SharedFaultSchedule::new(self.plan.create_fault_schedule(&self.scenario)?);
        let check =
            StreamingCheck::open(self.directory, &self.scenario, &self.genesis, faults.clone(), cluster_client, true)?;
        Ok((faults, check))
    }

    fn write_genesis(&self) -> Result<()> {
        self.genesis.write_file(&self.layout.get_genesis_path())?;
        sync_path(&self.layout.get_genesis_path())
    }

    fn warn(&mut self, message: &str) {
        (self.options.on_notification)(Notification::Warning(message.into()));
    }

    fn run_plan(
        self,
        faults: SharedFaultSchedule,
        check: StreamingCheck,
        cluster_client: Option<Arc<ClusterClient>>,
        launcher: Option<&Launcher>,
    ) -> Result<Summary> {
        let InterruptedRun { layout, scenario, genesis, plan, options, started_at, .. } = self;
        Coordinator { layout, scenario, genesis: Arc::new(genesis), faults, check, cluster_client, options, started_at }
            .run_plan(plan, launcher)
    }
}
