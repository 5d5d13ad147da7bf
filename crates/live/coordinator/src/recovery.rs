//! The coordinator as a driver of the supervisor, which admits the hosts and decides every recovery.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, MutexGuard};
use slotsim_agent::host::stage_host_journal;
use slotsim_agent::lease::LEASE_EXPIRY_DELAY;
use slotsim_agent::requests::create_transport;
use slotsim_clock::ClockMode;
use slotsim_control::input_copies::MemoryCopy;
use slotsim_control::log_follower::LogFollower;
use slotsim_control::plan::{AppliedLog, Plan, merge_joined_hosts};
use slotsim_input_log::LoggedInput;
use slotsim_replication::{SupervisorHandle, Transport};
use slotsim_results::get_build_id;
use slotsim_scenario::{Scenario, SharedFaultSchedule};
use slotsim_store::StagedLogs;
use slotsim_supervisor::{
    Cause, CheckpointSpacing, CoordinatorSettings, DEFAULT_CHECKPOINT_INTERVAL, GenerationId, HostIndex, Input,
    Lineage, Output, ReplaySettings, WITNESS_TIMEOUT,
};
use slotsim_types::{Config, Nanos, NodeId, ProtocolTime};

use crate::fault_model::list_scheduled_faulty_validators;
use crate::fault_socket::UnknownOutcome;
use crate::options::Notification;
use crate::remote::{ClusterClient, watch_path};
use crate::replay::{CheckpointKeeper, ReplayGate};
use crate::shard_audit::ShardAudit;
use crate::shared_plan::SharedPlan;
use crate::start_messages::describe_start;

/// A host may not have applied the disk faults of this many slots before a generation.
const MAX_UNAPPLIED_SLOT_COUNT: Nanos = 2;

/// What the supervisor has last decided.
#[derive(Default)]
pub struct RecoveryStatus {
    /// The coordinator has every input up to this time.
    pub bound: ProtocolTime,
    wait_cause: Option<Cause>,
    /// Whether lost stores are being validated, which assumes that no further fault damages a disk.
    pub has_pending_losses: bool,
    /// The number of checks of the remaining shards that are running.
    pub shard_check_count: usize,
    /// Why the run must stop: a [`Cause`], or a failure of the coordinator.
    failure: Option<anyhow::Error>,
    /// What the user has not been told yet.
    pub notifications: Vec<Notification>,
}

pub struct Recovery {
    pub supervisor: SupervisorHandle,
    /// Increases with each [`Output::RecoveryAdvanced`].
    pub step_count: Arc<AtomicU64>,
    status: Mutex<RecoveryStatus>,
    config: Arc<Config>,
    scenario: Scenario,
    plan: Arc<SharedPlan>,
    faults: SharedFaultSchedule,
    /// `None` on one machine.
    cluster_client: Option<Arc<ClusterClient>>,
    gate: Arc<ReplayGate>,
    checkpoints: Arc<CheckpointKeeper>,
    /// On one machine: what the host journal adds to the stores, from the first count of their shards until the admission.
    staged_logs: Mutex<Option<StagedLogs>>,
}

/// Dropping it stops the supervisor.
pub struct RecoveryGuard(pub Arc<Recovery>);

impl Drop for RecoveryGuard {
    fn drop(&mut self) {
        self.0.supervisor.stop();
    }
}

pub fn create_coordinator_settings(plan: &Plan, config: &Config) -> Result<CoordinatorSettings> {
    let replay = ReplaySettings {
        build: get_build_id()?.to_string(),
        checkpoint_interval: plan.checkpoint_interval.unwrap_or(DEFAULT_CHECKPOINT_INTERVAL),
        checkpoint_spacing: CheckpointSpacing::new(config),
        is_directory_shared: plan.hosts.is_empty(),
    };
    Ok(CoordinatorSettings {
        failover_timeout: plan.failover_timeout,
        host_timeout: plan.host_timeout,
        is_start_manual: false,
        lease_duration: LEASE_EXPIRY_DELAY,
        witness_timeout: if plan.hosts.is_empty() { Duration::ZERO } else { WITNESS_TIMEOUT },
        declared_lost_hosts: BTreeSet::new(),
        surplus_hosts: plan.surplus_hosts.clone(),
        reached_time: (plan.checked_time > ProtocolTime::ZERO).then(|| plan.checked_time - 1),
        replay: (plan.clock != ClockMode::Wall).then_some(replay),
        is_standby: false,
        is_from_bundle: plan.is_from_bundle,
    })
}

impl Recovery {
    /// `faults` has the commands of `plan`, and gets every later one.
    pub fn start(
        (config, scenario): (&Arc<Config>, &Scenario),
        (shared_plan, faults): (&Arc<SharedPlan>, &SharedFaultSchedule),
        (gate, checkpoints): (Arc<ReplayGate>, Arc<CheckpointKeeper>),
        cluster_client: Option<Arc<ClusterClient>>,
        declared_lost_hosts: BTreeSet<HostIndex>,
        is_start_manual: bool,
    ) -> Result<RecoveryGuard> {
        let (plan, layout) = (shared_plan.get_copy(), &shared_plan.layout);
        let coordinator_settings =
            CoordinatorSettings { is_start_manual, declared_lost_hosts, ..create_coordinator_settings(&plan, config)? };
        let transport = match &cluster_client {
            Some(client) => create_transport(client.cluster.clone()),
            None => Transport::Local(plan.get_supervisor_socket_name()),
        };
        let (settings, follower) = (
            plan.create_supervisor_settings(config),
            LogFollower::new(cluster_client.is_some().then(|| layout.clone()), MemoryCopy::create()?, scenario, &plan)?,
        );
        let (supervisor, outputs) = SupervisorHandle::start_coordinator(
            layout.get_root(),
            settings,
            coordinator_settings,
            plan.coordinator_id,
            transport,
        )?;
        let directory_plan = shared_plan.clone();
        supervisor.set_directory_creator(move || directory_plan.verify_directory());
        gate.supervisor.get_or_init(|| supervisor.clone());
        let (config, plan, faults) = (config.clone(), shared_plan.clone(), faults.clone());
        let recovery = Arc::new(Recovery {
            supervisor,
            step_count: Arc::default(),
            status: Mutex::default(),
            config,
            scenario: scenario.clone(),
            plan,
            faults,
            cluster_client,
            gate,
            checkpoints,
            staged_logs: Mutex::default(),
        });
        recovery.start_path_probes();
        let guard = RecoveryGuard(recovery.clone());
        thread::spawn(move || {
            if let Err(error) = recovery.follow_outputs(follower, outputs) {
                recovery.get_status().failure = Some(error);
                // No host is admitted from now on, so the check must wait for none.
                recovery.gate.abandon_waits();
            }
        });
        Ok(guard)
    }

    /// No nodes move on the wall clock, so it needs no probes.
    fn start_path_probes(self: &Arc<Self>) {
        let client = self.cluster_client.as_ref().filter(|_| self.plan.get_copy().clock != ClockMode::Wall);
        let Some(client) = client else { return };
        let recovery = Arc::downgrade(self);
        client.spawn_for_each_host(move |client, host| {
            watch_path(client, host, |is_present| {
                let Some(recovery) = recovery.upgrade() else { return };
                let name = client.get_plan().get_host_name(host);
                let warning = format!("{name} receives only the coordinator's small packets, as behind a wrong MTU");
                recovery.get_status().notifications.extend(is_present.then_some(Notification::Warning(warning)));
                recovery.supervisor.send_input(Input::LargePacketLoss { host, is_present });
            })
        });
    }

    pub fn get_status(&self) -> MutexGuard<'_, RecoveryStatus> {
        self.status.lock()
    }

    /// Returns the time of `input` once it is committed. It waits for as long as the run does.
    pub fn commit_input(&self, min_time: ProtocolTime, input: &LoggedInput) -> Result<ProtocolTime> {
        // A coordinator that is replaced or cut off fails here, so it knows that `input` has no effect.
        let barrier = LoggedInput::ReadBarrier { sequence_number: 0 }.encode();
        ensure!(
            self.supervisor.commit_transient_input(barrier, Duration::MAX).is_ok(),
            "the coordinator has stopped or was replaced before it reached a majority of the hosts"
        );
        ensure!(
            !self.get_status().has_pending_losses,
            "the run is recovering from lost data; repeat the command later"
        );
        self.supervisor.commit_input(min_time, input.encode(), Duration::MAX).context(UnknownOutcome)
    }

    /// Returns why no generation can start, once that is final. Fails if this coordinator must leave the hosts alone.
    pub fn take_stop_cause(&self) -> Result<Option<String>> {
        let Some(error) = self.get_status().failure.take() else { return Ok(None) };
        match error.downcast()? {
            Cause::Replaced => Err(Cause::Replaced.into()),
            cause => Ok(Some(self.describe_cause(&cause))),
        }
    }

    /// Fails once another coordinator has taken over. The hosts then ignore this one's plan.
    pub fn check_leadership(&self) -> Result<()> {
        let is_replaced = self.get_status().failure.as_ref().and_then(|it| it.downcast_ref()) == Some(&Cause::Replaced);
        if is_replaced { Err(Cause::Replaced.into()) } else { Ok(()) }
    }

    /// Returns why the latest attempt at a generation has failed, unless only a silent host delays it.
    pub fn describe_refusal(&self) -> Option<String> {
        let cause = self.get_status().wait_cause.clone().filter(|cause| !matches!(cause, Cause::SilentHosts(_)))?;
        Some(self.describe_cause(&cause))
    }

    /// Returns `cause` with the directories of the hosts that it names.
    fn describe_cause(&self, cause: &Cause) -> String {
        let describe_host = |index| {
            let root = self.cluster_client.as_ref()?.get_contact(index).report.layout.get_root().to_owned();
            root.is_absolute().then(|| {
                format!("; {} was last started in {}", self.plan.get_copy().get_host_name(index), root.display())
            })
        };
        cause.to_string() + &String::from_iter(cause.list_hosts().into_iter().filter_map(describe_host))
    }

    fn follow_outputs(self: &Arc<Self>, mut follower: LogFollower, outputs: Receiver<Output>) -> Result<()> {
        let (mut batch, mut is_checkpoint_pending) = (Vec::new().into_iter(), false);
        loop {
            let Some((output, log)) = batch.next() else {
                let Some(next_batch) = follower.receive_outputs(&outputs)? else { return Ok(()) };
                batch = next_batch.into_iter();
                continue;
            };
            if let (Output::Start(lineage), Some(client)) = (&output, &self.cluster_client) {
                self.adopt_clock(lineage, client);
            }
            log.into_iter().try_for_each(|log| self.apply_log(log))?;
            match output {
                Output::RaiseBound(bound) => self.get_status().bound = bound,
                Output::Start(lineage) => {
                    self.record_start(&lineage)?;
                    self.update_bundle();
                }
                Output::LearnHosts(hosts) => {
                    self.cluster_client.iter().for_each(|client| client.add_hosts(&hosts));
                    // The client has replaced each logged address that another host has.
                    let hosts = self.cluster_client.as_ref().map_or(hosts.clone(), |client| {
                        client.cluster.list_joined_hosts().into_iter().take(hosts.len()).collect()
                    });
                    self.plan.update(|plan| merge_joined_hosts(&mut plan.joined_hosts, &hosts))?;
                    self.update_bundle();
                }
                Output::SlowHosts(hosts) => {
                    let names = hosts.into_iter().map(|host| self.plan.get_copy().get_host_name(host)).collect();
                    self.get_status().notifications.push(Notification::SlowHosts(names));
                }
                Output::TakeCheckpoint(plan) => {
                    // The copy of the coordinator's part may have failed.
                    if std::mem::replace(&mut is_checkpoint_pending, true) {
                        self.cluster_client.iter().for_each(|client| client.request_probes());
                    }
                    self.checkpoints.request_checkpoint(plan, self.supervisor.clone())
                }
                Output::CheckpointComplete(checkpoint) => {
                    is_checkpoint_pending = false;
                    self.checkpoints.record_completion(checkpoint.id)
                }
                Output::VerifyCheckpoint { generation, .. } => {
                    self.gate.close_before(generation);
                    // The coordinator has no service from which a host could fetch a part.
                    let (intact_parts, mismatched_nodes) = Default::default();
                    self.supervisor.send_input(Input::CheckpointVerified {
                        generation,
                        intact_parts,
                        mismatched_nodes,
                    });
                }
                Output::RecoveryAdvanced => _ = self.step_count.fetch_add(1, Ordering::Relaxed),
                Output::Wait(cause) => self.get_status().wait_cause = Some(cause),
                Output::Stop(cause) => return Err(cause.into()),
                Output::ListFaultyValidators { generation, time, pending_inputs } => {
                    self.get_status().has_pending_losses = true;
                    let time = time - MAX_UNAPPLIED_SLOT_COUNT * self.config.timing.slot_duration;
                    let validators = list_scheduled_faulty_validators(
                        &self.config,
                        &follower.predict_schedule(&pending_inputs)?,
                        time,
                    );
                    self.supervisor
                        .send_input(Input::FaultyValidators { generation, validators: validators.iter().collect() });
                }
                Output::CheckShards { generation, holders, node_hosts } => {
                    self.start_shard_audit(generation, holders, node_hosts)
                }
                _ => {}
            }
        }
    }

    /// Continues the clock of the hosts that already run, and starts the mirror of the protocol clock.
    fn adopt_clock(&self, lineage: &Lineage, client: &ClusterClient) {
        let Some((generation, restart)) = lineage.generations.last() else { return };
        let plan = self.plan.get_copy();
        plan.clock_table.iter().for_each(|table| table.raise_time(restart.time));
        if !plan.is_admitted()
            && let Some(genesis) = client.find_running_genesis(&generation.members)
        {
            self.plan.start_clock(genesis);
        }
    }

    /// The file must have a command before the recording has its effects.
    fn apply_log(&self, log: Arc<AppliedLog>) -> Result<()> {
        let known_plan = self.plan.get_copy();
        let new_commands = log.fault_commands.strip_prefix(known_plan.fault_commands.as_slice());
        ensure!(
            new_commands.is_some(),
            "plan.json has a fault command that the run's log lacks; restore both from one copy"
        );
        self.plan.update(|plan| plan.apply_log(log.clone()))?;
        Ok(new_commands.into_iter().flatten().try_for_each(|command| self.faults.apply_command(command))?)
    }

    /// Keeps `bundle.json` current for the machines that join or take over.
    fn update_bundle(&self) {
        let Some(client) = &self.cluster_client else { return };
        let (plan, mut bundle) = (self.plan.get_copy(), client.lock_bundle());
        if plan.joined_hosts.is_empty() {
            return;
        }
        let previous_plan = bundle.plan.clone();
        bundle.copy_hosts(&plan);
        let has_changed = bundle.plan.joined_hosts != previous_plan.joined_hosts
            || bundle.plan.iter_remaining_hosts().ne(previous_plan.iter_remaining_hosts());
        // An older bundle still lets a machine find the run.
        if has_changed && let Err(error) = bundle.write_file(&self.plan.layout) {
            self.get_status().notifications.push(Notification::Warning(format!("{error:#}")));
        }
    }

    fn record_start(&self, lineage: &Lineage) -> Result<()> {
        self.staged_logs.lock().take();
        let (plan, mut status) = (self.plan.get_copy(), self.get_status());
        (status.wait_cause, status.has_pending_losses) = (None, false);
        let Some((_, restart)) = lineage.generations.last() else { return Ok(()) };
        status.bound = status.bound.max(restart.time - 1);
        if restart.get_replay().is_some() {
            self.gate
                .set_replay_end(restart.time, plan.find_held_replay_end(&self.config, &self.scenario, restart.time)?);
        }
        status.notifications.extend(describe_start(&plan, lineage));
        Ok(())
    }

    /// On one machine this process reads the stores, to which the host writes its journal only once it is admitted.
    fn stage_local_journal(&self) -> Result<()> {
        let mut logs = self.staged_logs.lock();
        if logs.is_none() && self.cluster_client.is_none() && !self.plan.get_copy().is_admitted() {
            *logs = stage_host_journal(&self.plan.layout, &self.config, 0)?.map(|(_, logs)| logs);
        }
        Ok(())
    }

    fn start_shard_audit(
        self: &Arc<Self>,
        generation: GenerationId,
        holders: BTreeSet<NodeId>,
        node_hosts: Vec<HostIndex>,
    ) {
        self.get_status().shard_check_count += 1;
        let (recovery, is_stop_requested) = (self.clone(), self.plan.get_copy().is_stop_requested);
        thread::spawn(move || {
            let cluster = recovery.cluster_client.as_ref().map(|client| &client.cluster);
            let result = recovery.stage_local_journal().and_then(|()| {
                // No node would repair the lost stores any more.
                ensure!(!is_stop_requested, "the nodes have stopped");
                ShardAudit::new((&recovery.config, &recovery.plan.layout), cluster, &holders, &node_hosts)
                    .check_repair()
            });
            let result = result.map_err(|error| format!("{error:#}"));
            recovery.supervisor.send_input(Input::ShardsChecked { generation, result });
            recovery.get_status().shard_check_count -= 1;
        });
    }
}
