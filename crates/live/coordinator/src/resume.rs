//! `slotsim resume` on the live engine.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use slotsim_agent::host::reset_endpoints;
use slotsim_clock::ClockMode;
use slotsim_control::bundle::Bundle;
use slotsim_control::host_state::HostState;
use slotsim_control::layout::{Layout, iter_nodes};
use slotsim_control::plan::{Plan, merge_joined_hosts};
use slotsim_control::setup::{parse_scenario, reserve_loopback_ports};
use slotsim_node::{Genesis, PortReservation, Secrets};
use slotsim_preflight::{Preflight, check_coordinator_disk, estimate_coordinator_disk, wait_for_disk_space};
use slotsim_results::{Recorder, RunDirectory, Summary};
use slotsim_scenario::{Scenario, SharedFaultSchedule};
use slotsim_supervisor::HostIndex;
use slotsim_types::{NodeId, ProtocolTime};

use crate::checking::create_recorder_options;
use crate::coordinator::OpenRun;
use crate::disk_timeouts::start_disk_probe;
use crate::migration::{is_recording_unwritten, restore_builder_states};
use crate::options::{Deployment, DeploymentChanges, Notification, RunOptions, StartError};
use crate::pending_setup::PendingSetup;
use crate::pinned_layout::with_pinned_layout;
use crate::remote::{
    Launch, Launcher, are_hosts_silent, describe_assignment, list_admitted_hosts, list_current_machines, release_hosts,
    relocate_hosts,
};
use crate::replay::resume_recorder;
use crate::run::{PreparedRun, check_local_host};
use crate::stale_hosts::{StaleHostReleaser, release_hosts_with_children};
use crate::start_files::StartFiles;
use crate::supervision::ExitTimer;

const HOST_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Finishes an interrupted run.
///
/// The supervisor decides whether the nodes replay from a checkpoint or restart from their disks.
/// `read_timer` is the result of [`crate::start_read_timer`].
pub fn resume(
    directory: &RunDirectory,
    changes: DeploymentChanges,
    read_timer: ExitTimer,
    options: RunOptions,
) -> Result<Summary> {
    with_pinned_layout(directory, |layout| resume_with_layout(directory, layout.clone(), changes, read_timer, options))
}

fn resume_with_layout(
    directory: &RunDirectory,
    layout: Layout,
    changes: DeploymentChanges,
    read_timer: ExitTimer,
    options: RunOptions,
) -> Result<Summary> {
    let started_at = Instant::now();
    let has_hosts = layout.get_launcher_path().exists() || layout.get_bundle_path().exists();
    if changes.has_launch_options() && !has_hosts {
        return Err(
            StartError("the run is on one machine, so the options for several hosts do not apply".into()).into()
        );
    }
    if let Some(setup) = PendingSetup::read_file(&layout).map_err(StartError::from)? {
        drop(read_timer);
        let run = prepare_unstarted_hosts(directory, &layout, setup, &changes).map_err(StartError::from)?;
        return run.run(directory, options);
    }
    if !layout.get_plan_path().exists() {
        return Err(StartError(format!(
            "{} does not exist; restore it or, if the run ended before it started a node, use `slotsim run` again",
            layout.get_plan_path().display()
        ))
        .into());
    }
    let read_plan = || -> Result<Plan, StartError> {
        let mut plan = Plan::read(&layout)?;
        changes.update_plan(&mut plan);
        Ok(plan)
    };
    let plan = read_plan()?;
    let _disk_probe = start_disk_probe(&layout, plan.host_timeout);
    drop(read_timer);
    if plan.clock != ClockMode::Wall {
        slotsim_files::enable_full_disk_wait();
    }
    StartFiles::restore_backup(&layout, &changes).map_err(StartError::from)?;
    let plan = read_plan()?;
    if plan.is_setup_pending && !layout.get_host_directory(0).exists() {
        return prepare_unstarted_run(directory, &plan, Deployment::default())
            .map_err(StartError::from)?
            .run(directory, options);
    }
    let genesis = Genesis::read_file(&layout.get_genesis_path()).map_err(StartError::from)?;
    check_scenario_file(directory, &genesis).map_err(StartError::from)?;
    let scenario = parse_scenario(&genesis.get_effective_scenario()).map_err(StartError::from)?;
    let declared_lost_hosts = changes.lost_hosts.iter().copied().collect();
    let run = InterruptedRun { declared_lost_hosts, directory, layout, scenario, genesis, plan, options, started_at };
    let layout = run.layout.clone();
    let start_files = StartFiles::read_files(&layout, &run.plan).map_err(StartError::from)?;
    let result = match run.plan.hosts.is_empty() {
        true => run.resume_locally(&start_files),
        false => run.resume_on_hosts(&changes, &start_files),
    };
    if result.is_err()
        && let Err(error) = start_files.restore_files(&layout)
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

/// Prepares a run that ended before it started a node. `deployment` has what `plan` lacks.
fn prepare_unstarted_run(directory: &RunDirectory, plan: &Plan, deployment: Deployment) -> Result<PreparedRun> {
    let deployment = Deployment {
        clock: plan.clock,
        schedule: plan.schedule,
        host_timeout: Some(plan.host_timeout),
        failover_timeout: Some(plan.failover_timeout),
        checkpoint_interval: plan.checkpoint_interval,
        is_overload_allowed: plan.is_overload_allowed,
        ..deployment
    };
    PreparedRun::new(parse_scenario(&directory.read_scenario_text()?)?, deployment, directory.get_path())
}

fn prepare_unstarted_hosts(
    directory: &RunDirectory,
    layout: &Layout,
    PendingSetup { mut plan, first_port }: PendingSetup,
    changes: &DeploymentChanges,
) -> Result<PreparedRun> {
    changes.update_plan(&mut plan);
    let (launcher, hosts) = (Launcher::select(layout, &plan, changes)?, changes.hosts.as_ref().unwrap_or(&plan.hosts));
    let deployment = Deployment {
        hosts: hosts.clone(),
        host_weights: if hosts.len() == plan.hosts.len() { plan.host_weights.clone() } else { Vec::new() },
        first_port: changes.first_port.unwrap_or(first_port),
        launcher: launcher.as_ref().map(|launcher| launcher.method.clone()),
        host_directory: launcher.and_then(Launcher::resolve_host_directory),
        ..Deployment::default()
    };
    prepare_unstarted_run(directory, &plan, deployment)
}

struct InterruptedRun<'a, 'b> {
    directory: &'a RunDirectory,
    layout: Layout,
    scenario: Scenario,
    genesis: Genesis,
    plan: Plan,
    declared_lost_hosts: BTreeSet<usize>,
    options: RunOptions<'b>,
    started_at: Instant,
}

impl<'a, 'b> InterruptedRun<'a, 'b> {
    fn check_lost_hosts(&self) -> Result<(), StartError> {
        let max_index = self.plan.get_host_count() - 1;
        match self.declared_lost_hosts.last().filter(|&&index| index > max_index) {
            Some(index) => {
                Err(StartError(format!("--lost-hosts names host {index}, and the run has 0 to {max_index}")))
            }
            None => Ok(()),
        }
    }

    fn resume_locally(mut self, start_files: &StartFiles) -> Result<Summary> {
        self.check_lost_hosts()?;
        let config = self.genesis.config.clone();
        let get_path = |node| self.layout.get_node_arguments(&config, node).secrets;
        let secrets: Result<Vec<_>> = iter_nodes(&config).map(|node| Secrets::read_file(&get_path(node))).collect();
        secrets
            .and_then(|secrets| check_secrets(&self.genesis, self.plan.clock, &secrets, get_path))
            .map_err(StartError::from)?;
        let recorder = self.read_recording()?;
        let time = HostState::read(&self.layout, 0).map_err(StartError::from)?.time.max(recorder.get_watermark());
        let (start_slot, root) = (config.get_slot_at(time) + 1, self.layout.get_root());
        let nodes = Vec::from_iter(iter_nodes(&config));
        let (clock, checkpoint_interval) = (self.plan.clock, self.plan.checkpoint_interval);
        wait_for_disk_space("resume", || {
            Ok(Preflight::estimate(&self.scenario, &nodes, clock, checkpoint_interval, start_slot, root)?.requirements)
        });
        check_local_host(&self.scenario, clock, checkpoint_interval, start_slot, root, self.plan.is_overload_allowed)
            .map_err(StartError::from)?;
        start_files.write_backup(&self.layout)?;
        restore_builder_states(self.directory, &self.layout, &self.genesis)?;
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
        reset_endpoints(&self.layout, &self.genesis, &self.plan)?;
        let (run, options) = self.into_open_run(recorder, false);
        run.run_to_end(options)
    }

    fn resume_on_hosts(mut self, changes: &DeploymentChanges, start_files: &StartFiles) -> Result<Summary> {
        let mut bundle = Bundle::read_file(&self.layout.get_bundle_path()).map_err(StartError::from)?;
        merge_joined_hosts(&mut self.plan.joined_hosts, &bundle.plan.joined_hosts);
        bundle.cluster.learn_hosts(&self.plan.joined_hosts);
        self.check_lost_hosts()?;
        let launcher = Launcher::select(&self.layout, &self.plan, changes);
        self.follow_relocated_hosts(&mut bundle, changes)?;
        self.wait_for_silent_hosts(&bundle, changes);
        let hosts = list_admitted_hosts(&bundle.cluster).map_err(StartError::from)?;
        let has_launcher = matches!(launcher, Ok(Some(_)));
        // Before the start time is chosen, the hosts of the previous launcher may not all have started.
        let has_running_hosts = hosts.iter().any(|host| host.genesis_monotonic_time.is_some() || !has_launcher)
            && !hosts.iter().any(|host| host.is_exiting);
        let recorder = self.read_recording()?;
        let mut _releaser = None;
        let launcher = if has_running_hosts {
            crate::remote::check_builds(&self.plan, &hosts).map_err(StartError::from)?;
            if changes.hosts.is_some() || changes.first_port.is_some() {
                self.warn("the run's hosts are still running, so --hosts and --first-port are ignored");
            }
            let launcher =
                Launcher::select(&self.layout, &self.plan, &DeploymentChanges { hosts: None, ..changes.clone() });
            let is_changed = changes.launcher.is_some() || changes.host_directory.is_some();
            if is_changed && let Ok(launcher) = &launcher {
                Launcher::record(launcher.as_ref(), &self.layout)?;
            }
            // It starts only the hosts that have exited.
            launcher.ok().flatten().map(|launcher| Launch { launcher, assignment: None })
        } else {
            let launcher = launcher.map_err(StartError::from)?;
            start_files.write_backup(&self.layout)?;
            match has_launcher {
                true => release_hosts_with_children(&self.layout, &bundle.cluster, true, |_| true)?,
                false => release_hosts(&bundle.cluster, |host| host.is_admitted || host.is_stop_requested)?,
            }
            let assignment = Some(self.prepare_launch(&mut bundle, changes, launcher.as_ref())?);
            _releaser =
                Some(StaleHostReleaser::start(&self.layout, &bundle.cluster, has_launcher).map_err(StartError::from)?);
            launcher.map(|launcher| Launch { launcher, assignment })
        };
        // The previous coordinator may have been lost during the final check.
        let (run, options) =
            self.into_open_run(recorder, has_running_hosts && hosts.iter().any(|host| host.is_stop_requested));
        OpenRun { cluster: Some(bundle.cluster), launcher, has_running_hosts, ..run }.run_to_end(options)
    }

    /// Writes the files from which the hosts start, and returns the hosts of each machine.
    fn prepare_launch(
        &mut self,
        bundle: &mut Bundle,
        changes: &DeploymentChanges,
        launcher: Option<&Launcher>,
    ) -> Result<Vec<Vec<HostIndex>>> {
        ensure!(!self.options.interrupt.load(Ordering::Relaxed), "interrupted before the hosts were started");
        check_secrets(&self.genesis, self.plan.clock, &bundle.secrets, |_| self.layout.get_bundle_path())
            .map_err(StartError::from)?;
        let machines = launcher.map(|launcher| &launcher.machines).or(changes.hosts.as_ref());
        let machines = machines.cloned().unwrap_or_else(|| list_current_machines(&self.plan));
        // The coordinator may be on another machine even if the hosts are not.
        let assignment =
            relocate_hosts(bundle, &mut self.plan, &machines, changes.first_port).map_err(StartError::from)?;
        self.genesis.addresses.clone_from(&bundle.genesis.addresses);
        if bundle.manifest.is_none() {
            // `resume --bundle` needs the manifest, and what had happened before the replicated log began.
            let plan = Plan { origin: Some(self.plan.get_origin()), ..self.plan.clone() };
            let Plan { origin, membership, fault_commands, .. } = plan;
            bundle.plan = Plan { origin, membership, fault_commands, ..bundle.plan.clone() };
            bundle.manifest = Some(self.directory.read_manifest()?);
        }
        bundle.write_file(&self.layout)?;
        self.write_genesis()?;
        reset_endpoints(&self.layout, &self.genesis, &self.plan)?;
        Launcher::record(launcher, &self.layout)?;
        (self.options.on_notification)(Notification::StartingHosts {
            launcher: launcher.map(|it| it.method.get_command().into()),
        });
        let instructions = describe_assignment(&assignment, &machines).filter(|_| launcher.is_none());
        instructions.map(Notification::Notice).into_iter().for_each(&mut *self.options.on_notification);
        Ok(assignment)
    }

    /// Takes the addresses of `changes` if the hosts already run there, after a `resume` that this run directory predates.
    fn follow_relocated_hosts(&mut self, bundle: &mut Bundle, changes: &DeploymentChanges) -> Result<()> {
        let mut relocated = Bundle::read_file(&self.layout.get_bundle_path())?;
        relocated.cluster.learn_hosts(&self.plan.joined_hosts);
        let (mut plan, machines) =
            (self.plan.clone(), changes.hosts.clone().unwrap_or_else(|| list_current_machines(&self.plan)));
        if changes.has_host_options()
            && relocate_hosts(&mut relocated, &mut plan, &machines, changes.first_port).is_ok()
            && relocated.cluster.host_addresses != bundle.cluster.host_addresses
            && list_admitted_hosts(&relocated.cluster)
                .map_err(StartError::from)?
                .iter()
                .any(|host| host.host_addresses == relocated.cluster.host_addresses)
        {
            (*bundle, self.plan) = (relocated, plan);
            self.genesis.addresses.clone_from(&bundle.genesis.addresses);
            self.write_genesis()?;
            bundle.write_file(&self.layout)?;
        }
        Ok(())
    }

    /// Waits for hosts that may only be stalled or cut off, because a launch would start each of them twice.
    fn wait_for_silent_hosts(&mut self, bundle: &Bundle, changes: &DeploymentChanges) {
        let (started_at, timeout) = (Instant::now(), self.plan.host_timeout);
        // A stop alone does not rule them out, because the plan may be from a backup that predates their generation.
        let is_moving = (self.plan.is_interrupted || self.plan.is_released)
            && changes.hosts.as_ref().is_some_and(|hosts| *hosts != list_current_machines(&self.plan));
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

    /// Returns a recorder that has written nothing yet. On several hosts it fails unless the results fit.
    /// It changes no file unless [`is_recording_unwritten`].
    fn read_recording(&self) -> Result<Recorder, StartError> {
        let faults = SharedFaultSchedule::new(self.plan.create_fault_schedule(&self.scenario)?);
        let options = create_recorder_options(&self.scenario, &self.genesis, faults)?;
        if is_recording_unwritten(self.directory)? {
            Recorder::create(self.directory, options.clone()).map_err(anyhow::Error::from)?;
        }
        let recorder = resume_recorder(self.directory, options)?;
        if !self.plan.hosts.is_empty() {
            let first_slot = self.genesis.config.get_slot_at(recorder.get_watermark().max(ProtocolTime::ZERO));
            wait_for_disk_space("resume", || {
                Ok([estimate_coordinator_disk(&self.scenario, first_slot, self.layout.get_root())?])
            });
            check_coordinator_disk(&self.scenario, first_slot, self.layout.get_root())?;
        }
        Ok(recorder)
    }

    fn write_genesis(&self) -> Result<()> {
        self.genesis.write_file(&self.layout.get_genesis_path())
    }

    fn warn(&mut self, message: &str) {
        (self.options.on_notification)(Notification::Warning(message.into()));
    }

    /// Returns the run as one on this machine.
    fn into_open_run(self, recorder: Recorder, is_stop_requested: bool) -> (OpenRun<'a>, RunOptions<'b>) {
        let InterruptedRun { directory, scenario, genesis, plan, declared_lost_hosts, options, started_at, .. } = self;
        let plan =
            Plan { is_stop_requested, is_interrupted: false, is_released: false, is_setup_pending: false, ..plan };
        let (cluster, launcher, has_running_hosts) = Default::default();
        (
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
                is_resumed: true,
                pilot_cpu_time: Duration::ZERO,
                started_at,
            },
            options,
        )
    }
}
