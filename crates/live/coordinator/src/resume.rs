//! `slotsim resume` on the live engine.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use slotsim_agent::host::{record_log_ends, reset_endpoints, write_endpoints};
use slotsim_clock::ClockMode;
use slotsim_control::bundle::Bundle;
use slotsim_control::consistency::{EvidenceEnd, OldCopy, StoppedHost, find_old_copy};
use slotsim_control::foreign_stores::{SavedRows, read_stored_blocks};
use slotsim_control::layout::{Layout, iter_nodes};
use slotsim_control::plan::{HostState, Plan, Restart};
use slotsim_control::setup::{parse_scenario, reserve_loopback_ports};
use slotsim_control::stored_data::HostData;
use slotsim_control::volatile_views::restore_views;
use slotsim_node::{Genesis, PortReservation, Secrets};
use slotsim_preflight::check_coordinator_disk;
use slotsim_results::{FailureKind, Measurement, Progress, Recorder, RunDirectory, Summary};
use slotsim_scenario::{Scenario, SharedFaultSchedule};
use slotsim_types::{NodeId, Slot};

use crate::checking::{StreamingCheck, create_recorder_options};
use crate::coordinator::{Coordinator, start_disk_probe};
use crate::migration::{is_evidence_unwritten, restore_builder_states};
use crate::remote::{
    ClusterClient, Launcher, StartFiles, are_hosts_silent, check_lost_hosts, check_running_chain, find_resumable_plan,
    find_running_plan, release_hosts, take_over_hosts,
};
use crate::supervision::ExitTimer;
use crate::{
    DEFAULT_FAILOVER_TIMEOUT, DEFAULT_HOST_TIMEOUT, Deployment, Notification, PreparedRun, RunOptions, StartError,
    check_local_host,
};

const HOST_POLL_INTERVAL: Duration = Duration::from_millis(250);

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
/// only continues the check. `read_timer` is the result of [`crate::start_read_timer`].
pub fn resume(
    directory: &RunDirectory,
    changes: DeploymentChanges,
    read_timer: ExitTimer,
    options: RunOptions,
) -> Result<Summary> {
    let (layout, started_at) = (Layout::new(directory.get_path())?, Instant::now());
    let has_hosts = layout.get_launcher_path().exists() || layout.get_bundle_path().exists();
    if changes.has_host_options() && !has_hosts {
        return Err(
            StartError("the run is on one machine, so the options for several hosts do not apply".into()).into()
        );
    }
    if !layout.get_plan_path().exists() {
        return Err(StartError(format!(
            "{} does not exist; restore it or, if the run ended before it started a node, use `slotsim run` again",
            layout.get_plan_path().display()
        ))
        .into());
    }
    let mut plan = Plan::read(&layout).map_err(StartError::from)?;
    changes.update_plan(&mut plan);
    let _disk_probe = start_disk_probe(&layout, plan.host_timeout);
    drop(read_timer);
    if plan.is_setup_pending && !layout.get_host_directory(0).exists() {
        return prepare_unstarted_run(directory, &plan).map_err(StartError::from)?.run(directory, options);
    }
    let genesis = Genesis::read_file(&layout.get_genesis_path()).map_err(StartError::from)?;
    check_scenario_file(directory, &genesis).map_err(StartError::from)?;
    let scenario = parse_scenario(&genesis.get_effective_scenario()).map_err(StartError::from)?;
    let run = InterruptedRun { directory, layout, scenario, genesis, plan, options, started_at };
    if run.plan.hosts.is_empty() {
        return run.resume_locally();
    }
    let start_files = StartFiles::read_files(&run.layout, run.plan.attempt + 1).map_err(StartError::from)?;
    let result = run.resume_on_hosts(&changes);
    if result.is_err()
        && let Err(error) = start_files.restore_files()
    {
        eprintln!("warning: {error:#}");
    }
    result
}

/// The nodes run the scenario in `genesis`, and the report describes `scenario.toml`.
fn check_scenario_file(directory: &RunDirectory, genesis: &Genesis) -> Result<()> {
    ensure!(
        parse_scenario(&directory.read_scenario_text()?)?.to_toml() == parse_scenario(&genesis.scenario)?.to_toml(),
        "scenario.toml was changed, and the settings of a run cannot change; undo the edit, which `slotsim check` names"
    );
    Ok(())
}

/// Fails if a key in `secrets`, which is indexed by node id, was changed. `get_path` returns the file with the keys of a node.
fn check_secrets(
    genesis: &Genesis,
    clock: ClockMode,
    secrets: &[Secrets],
    get_path: impl Fn(NodeId) -> PathBuf,
) -> Result<()> {
    for (node, Secrets { signing_keys, transport_key }) in iter_nodes(&genesis.config).zip(secrets) {
        let path = get_path(node);
        ensure!(
            genesis.public_keys.matches_secret_key(node, signing_keys),
            "`signing_keys` of node {node} in {} does not match genesis.json; restore these files",
            path.display()
        );
        // Only the wall clock uses this key.
        ensure!(
            clock != ClockMode::Wall || secrets.iter().filter(|it| it.transport_key == *transport_key).nth(1).is_some(),
            "`transport_key` of node {node} in {} differs from that of the other nodes; copy their value",
            path.display()
        );
    }
    Ok(())
}

/// Prepares a run on one machine that ended before it started a node.
fn prepare_unstarted_run(directory: &RunDirectory, plan: &Plan) -> Result<PreparedRun> {
    let deployment = Deployment {
        clock: plan.clock,
        host_timeout: Some(plan.host_timeout),
        failover_timeout: Some(plan.failover_timeout),
        is_overload_allowed: plan.is_overload_allowed,
        ..Deployment::default()
    };
    PreparedRun::new(parse_scenario(&directory.read_scenario_text()?)?, deployment, directory.get_path())
}

fn get_evidence_end(recorder: &Recorder) -> EvidenceEnd {
    let Progress { saved_slot, has_violation, .. } = recorder.get_progress();
    EvidenceEnd { watermark: recorder.get_watermark().max(0), saved_slot, has_violation }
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
    /// Fails unless the nodes can continue on this machine from what the directory holds. It writes nothing.
    fn validate_local_run(&self, evidence: EvidenceEnd) -> Result<HostData> {
        let InterruptedRun { layout, plan, genesis: Genesis { config, .. }, .. } = self;
        let root = layout.get_root();
        let remedy = "restore a complete copy that was made while the run was stopped, into an empty directory";
        ensure!(
            !plan.is_setup_pending && layout.list_later_clock_paths(plan.attempt)?.is_empty(),
            "{} has files of a later start than its plan.json, as after a restore over the run; {remedy}",
            root.display()
        );
        let get_path = |node| layout.get_node_arguments(config, node).secrets;
        let secrets: Vec<_> =
            iter_nodes(config).map(|node| Secrets::read_file(&get_path(node))).collect::<Result<_>>()?;
        check_secrets(&self.genesis, plan.clock, &secrets, get_path)?;
        let data = HostData::read(layout, config, &self.scenario, plan, 0)?;
        let hosts = [StoppedHost { index: 0, data: &data, reported_time: 0, is_lost: false }];
        if let Some(OldCopy { cause, .. }) = find_old_copy(config, evidence, &hosts) {
            bail!("a part of {} is absent or an old copy: {cause}; {remedy}", root.display());
        }
        let rows = SavedRows::read(layout, evidence);
        let blocks = read_stored_blocks(layout, config, &plan.list_host_nodes(config, 0), rows.last_slot);
        rows.check_stored_blocks(config, &blocks, &plan.list_node_hosts(config))?;
        let start_slot = plan.get_start_slot(config).max(config.get_slot_at(data.end_time) + 1);
        check_local_host(&self.scenario, plan.clock, start_slot, root, plan.is_overload_allowed)?;
        Ok(data)
    }

    fn resume_locally(mut self) -> Result<Summary> {
        if is_evidence_unwritten(self.directory)? {
            self.validate_local_run(EvidenceEnd::default()).map_err(StartError::from)?;
        }
        let (faults, recorder) = self.read_evidence()?;
        let data = self.validate_local_run(get_evidence_end(&recorder)).map_err(StartError::from)?;
        restore_builder_states(self.directory, &self.layout, &self.genesis)?;
        let config = self.genesis.config.clone();
        restore_views(&self.layout, &config, &data.nodes, &data.latest_proofs)?;
        record_log_ends(&self.layout, &config, &data)?;
        let mut check = StreamingCheck::open(self.directory, recorder, None)?;
        let ports = match PortReservation::reclaim(&self.genesis.addresses) {
            Some(ports) => ports,
            None => {
                self.warn("another process has ports of this run, so the URLs in endpoints.json change");
                reserve_loopback_ports(&config)?
            }
        };
        if self.genesis.addresses != ports.get_addresses() {
            self.genesis.addresses = ports.get_addresses().to_vec();
            self.write_genesis()?;
        }
        let pids: Vec<_> = iter_nodes(&config).map(|node| (node, None)).collect();
        write_endpoints(&self.layout, &self.genesis, &self.plan.membership, &pids, |_| &self.layout)?;

        // Even if nothing shows that the nodes started, a power loss may have erased the evidence, so this is a restart.
        self.plan.begin_attempt();
        let state = HostState::read(&self.layout, 0)?;
        let time = check.drain_logs()?.max(state.time);
        self.plan.set_interruption_time(time.max(data.end_time));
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
        self.run_plan(faults, check, None, None)
    }

    fn resume_on_hosts(mut self, changes: &DeploymentChanges) -> Result<Summary> {
        let mut bundle = Bundle::read_file(&self.layout.get_bundle_path()).map_err(StartError::from)?;
        let launcher = Launcher::select(&self.layout, changes);
        self.follow_relocated_hosts(&mut bundle, changes)?;
        self.wait_for_silent_hosts(&bundle, changes);
        if let Some(running_plan) = find_resumable_plan(&bundle.cluster, &self.plan) {
            self.check_continuation(&bundle, &running_plan)?;
            // The run directory may be a copy that is older than the hosts' plan.
            if running_plan.get_precedence() > self.plan.get_precedence() {
                self.plan = running_plan;
                changes.update_plan(&mut self.plan);
                self.plan.write_clock(&self.layout)?;
            } else if running_plan.attempt == self.plan.attempt
                && running_plan
                    .genesis_monotonic_time
                    .is_some_and(|time| Some(time) != self.plan.genesis_monotonic_time)
            {
                // The clock file is absent or corrupt, or was written by a machine with another system time.
                self.plan.genesis_monotonic_time = running_plan.genesis_monotonic_time;
                self.plan.write_clock(&self.layout)?;
            }
            // Before the start time is chosen, the hosts of the previous launcher may not all have started.
            let is_launch_pending = self.plan.genesis_monotonic_time.is_none() && matches!(launcher, Ok(Some(_)));
            if !(self.plan.is_interrupted || self.plan.is_released || is_launch_pending) {
                if changes.has_host_options() {
                    self.warn("the run's hosts are still running, so the options that start them are ignored");
                }
                let (faults, recorder) = self.read_evidence()?;
                if self.plan.clock == ClockMode::Wall && self.plan.genesis_monotonic_time.is_some() {
                    take_over_hosts(&bundle.cluster, &mut self.plan)?;
                }
                let cluster_client = ClusterClient::new(
                    bundle.cluster,
                    &self.plan,
                    &self.genesis.config,
                    self.options.interrupt.clone(),
                )?;
                let check = StreamingCheck::open(self.directory, recorder, Some(&cluster_client))?;
                return self.run_plan(faults, check, Some(cluster_client), None);
            }
            release_hosts(&bundle.cluster)?;
        }

        ensure!(!self.options.interrupt.load(Ordering::Relaxed), "interrupted before the hosts were started");
        let launcher = launcher.map_err(StartError::from)?;
        check_secrets(&self.genesis, self.plan.clock, &bundle.secrets, |_| self.layout.get_bundle_path())
            .map_err(StartError::from)?;
        let has_started = self.plan.has_started();
        self.plan.begin_attempt();
        self.relocate_hosts(&mut bundle, changes).map_err(StartError::from)?;
        let cluster_client = ClusterClient::new(
            bundle.cluster.clone(),
            &self.plan,
            &self.genesis.config,
            self.options.interrupt.clone(),
        )?;
        let (faults, recorder) = self.read_evidence()?;
        let EvidenceEnd { watermark, saved_slot, has_violation } = get_evidence_end(&recorder);
        let check = StreamingCheck::open(self.directory, recorder, Some(&cluster_client))?;
        // The evidence shows a start even if the clock file is lost.
        self.plan.restart = (has_started || watermark > 0).then(|| Restart {
            watermark,
            saved_slot,
            has_violation,
            lost_hosts: changes.lost_hosts.clone(),
            is_interruption_time_pending: true,
            latest_proofs: Vec::new(),
        });
        // An old copy that was restored over the run directory leaves the clock file of an abandoned attempt.
        self.plan.write_clock(&self.layout)?;
        bundle.write_file(&self.layout)?;
        self.write_genesis()?;
        reset_endpoints(&self.layout, &self.genesis, &self.plan.membership)?;
        Launcher::record(launcher.as_ref(), &self.layout)?;
        (self.options.on_notification)(Notification::StartingHosts {
            launcher: launcher.as_ref().map(|launcher| launcher.command.clone()),
        });
        self.run_plan(faults, check, Some(cluster_client), launcher.as_ref())
    }

    /// Fails if the hosts that run `running_plan` belong to another continuation. It must precede the adoption of their
    /// faults, and their release.
    fn check_continuation(&self, bundle: &Bundle, running_plan: &Plan) -> Result<(), StartError> {
        let check_chain = |evidence| check_running_chain(&bundle.cluster, running_plan, &self.layout, evidence);
        // The evidence can only exempt rows, and reading it takes long.
        if check_chain(EvidenceEnd { saved_slot: Slot(u64::MAX), ..EvidenceEnd::default() }).is_err() {
            check_chain(get_evidence_end(&self.read_evidence()?.1))?;
        }
        Ok(())
    }

    /// Takes the addresses of `changes` if the hosts already run there, after a `resume` that this run directory predates.
    fn follow_relocated_hosts(&mut self, bundle: &mut Bundle, changes: &DeploymentChanges) -> Result<()> {
        let mut relocated = Bundle::read_file(&self.layout.get_bundle_path())?;
        let hosts = changes.hosts.as_ref().unwrap_or(&self.plan.hosts);
        if changes.has_host_options()
            && hosts.len() == self.plan.hosts.len()
            && relocated.relocate(hosts, changes.first_port).is_ok()
            && relocated.cluster.host_addresses != bundle.cluster.host_addresses
            && find_running_plan(&relocated.cluster)
                .is_some_and(|plan| plan.host_addresses == relocated.cluster.host_addresses)
        {
            *bundle = relocated;
            self.genesis.addresses.clone_from(&bundle.genesis.addresses);
            self.write_genesis()?;
            bundle.write_file(&self.layout)?;
        }
        Ok(())
    }

    /// Waits for hosts that may only be stalled or cut off, because a new attempt would make them exit.
    fn wait_for_silent_hosts(&mut self, bundle: &Bundle, changes: &DeploymentChanges) {
        let (started_at, timeout) = (Instant::now(), self.plan.host_timeout);
        // A stop alone does not rule them out, because the plan may be from a backup that predates their attempt.
        let is_moving = (self.plan.is_interrupted || self.plan.is_released)
            && changes.hosts.as_ref().is_some_and(|hosts| *hosts != self.plan.hosts);
        if is_moving || !are_hosts_silent(&bundle.cluster, &self.plan) {
            return;
        }
        self.warn(&format!("no host answers; they count as ended after --host-timeout ({timeout:?})"));
        while started_at.elapsed() < timeout
            && !self.options.interrupt.load(Ordering::Relaxed)
            && are_hosts_silent(&bundle.cluster, &self.plan)
        {
            sleep(HOST_POLL_INTERVAL);
        }
    }

    /// Assigns the addresses again, because the coordinator may be on another machine even if the hosts are not.
    fn relocate_hosts(&mut self, bundle: &mut Bundle, changes: &DeploymentChanges) -> Result<()> {
        let (hosts, host_count) = (changes.hosts.as_ref().unwrap_or(&self.plan.hosts), self.plan.hosts.len());
        ensure!(hosts.len() == host_count, "--hosts names {} hosts, and the run has {host_count}", hosts.len());
        for index in &changes.lost_hosts {
            ensure!(*index < host_count, "--lost-hosts names host {index}, and the run has 0 to {}", host_count - 1);
        }
        check_lost_hosts(&self.plan, &self.genesis.config, &changes.lost_hosts)?;
        bundle.relocate(hosts, changes.first_port)?;
        (self.plan.hosts, self.plan.host_addresses) = (hosts.clone(), bundle.cluster.host_addresses.clone());
        self.genesis.addresses.clone_from(&bundle.genesis.addresses);
        Ok(())
    }

    /// Returns the run's faults, and a recorder that has written nothing yet. On several hosts it fails unless the results fit.
    /// It changes no file unless [`is_evidence_unwritten`].
    fn read_evidence(&self) -> Result<(SharedFaultSchedule, Recorder), StartError> {
        let faults = SharedFaultSchedule::new(self.plan.create_fault_schedule(&self.scenario)?);
        let options = create_recorder_options(&self.scenario, &self.genesis, faults.clone())?;
        if is_evidence_unwritten(self.directory)? {
            Recorder::create(self.directory, options.clone()).map_err(anyhow::Error::from)?;
        }
        let recorder = Recorder::resume(self.directory, options).map_err(anyhow::Error::from)?;
        if !self.plan.hosts.is_empty() {
            let first_slot = self.genesis.config.get_slot_at(get_evidence_end(&recorder).watermark);
            check_coordinator_disk(&self.scenario, first_slot, self.layout.get_root())?;
        }
        Ok((faults, recorder))
    }

    fn write_genesis(&self) -> Result<()> {
        self.genesis.write_file(&self.layout.get_genesis_path())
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
