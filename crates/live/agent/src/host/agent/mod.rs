//! The host agent's event loop. It repeatedly brings each node's process into the state that the faults require.

mod checkpoints;
mod disk_faults;
mod exits;
mod generations;
mod guidance;
mod protocol_clock;
mod readiness;
mod rebuilds;
mod replay;
mod reports;
mod wall_clock;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::unistd::{Pid, getppid};
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use slotsim_clock::ClockTable;
use slotsim_control::host_state::{HostPhase, HostState};
use slotsim_control::plan::Plan;
use slotsim_control::resources::CpuTime;
use slotsim_control::stopwatch::Stopwatch;
use slotsim_node::ReplayOutcome;
use slotsim_regeneration::RegenerationCounts;
use slotsim_results::DirectoryIdentity;
use slotsim_scenario::{Scenario, TimedNodeAction};
use slotsim_store::StagedLogs;
use slotsim_supervisor::{CheckpointId, CheckpointPlan, GenerationId, Lineage, Output};
use slotsim_switch::Generation as SwitchGeneration;
use slotsim_types::{MILLISECOND, MonotonicTime, Nanos, NodeId, ProtocolTime};

use super::cancellation::CancellationGuard;
use super::guide::Guide;
use super::jobs::{JobContext, find_broken_seal};
use super::launcher::NodeProcess;
use super::load::LoadMeter;
use super::node::{ActiveFaults, HostedNode, NodeState, RestartBlocker, RunningNode};
use super::replay_jobs::Preparation;
use super::reporter::Report;
use super::timeline::Timeline;
use super::watchdog::Watchdog;

const JOB_THREAD_COUNT: usize = 8;
const POLL_INTERVAL: Nanos = 20 * MILLISECOND;
const STARTUP_TIMEOUT: Duration = Duration::from_secs(300);
/// Time for a node to exit after the end of its standard input, before it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

pub enum AgentEvent {
    Spawned(NodeId, Result<NodeProcess>),
    /// The node was not started, because its store has failed the validation.
    StoreLost(NodeId),
    /// The store of a node that is down has failed a checkpoint.
    StoreDamaged(NodeId),
    Listening(NodeId),
    OutageRecorded(NodeId, Result<()>),
    Supervisor(Output),
    /// These nodes were ready, each in the start with this `start_count`.
    ReadinessPolled(Vec<(NodeId, u64)>),
    /// The job has held the clock for this long.
    NodesSaved(CheckpointId, Duration),
    CheckpointUnreadable(anyhow::Error),
    ReplayPrepared(Result<Preparation>),
    ReplayFinished(GenerationId, Result<Option<BTreeMap<NodeId, ReplayOutcome>>>),
    /// The regenerator has the catalog for a rebuild that precedes a restart, or cannot get it.
    CatalogRestored,
    ChildChanged,
    BarrierReached,
    HandoverRequested,
    StopRequested,
    Failed(anyhow::Error),
}

/// The protocol time, the monotonic time, the CPU time and the switch's counters.
type CpuMeasurement = (ProtocolTime, MonotonicTime, CpuTime, Vec<(&'static str, u64)>);

/// A fence that the supervisor has no answer to yet.
struct PendingFence {
    generation: GenerationId,
    must_stop_nodes: bool,
}

/// A replay that has not finished.
struct ActiveReplay {
    generation: GenerationId,
    start_time: ProtocolTime,
    end_time: ProtocolTime,
    lost_nodes: BTreeSet<NodeId>,
    phase: ReplayPhase,
}

enum ReplayPhase {
    StoppingLostNodes(Lineage),
    Preparing,
    Running,
    /// The nodes write their stores. A fence waits for that until the stopwatch reaches `fence_deadline`.
    Finishing {
        fence_deadline: Duration,
    },
    /// The stores are durable, and the supervisor has not ended the replay yet.
    Finished(BTreeMap<NodeId, ReplayOutcome>),
}

/// The unexpected exits of a node since it was last caught up.
struct FailureCount {
    exit_count: u32,
    /// Those that followed a start from its disk.
    failed_start_count: u32,
    earliest_start: Instant,
}

pub struct Agent {
    context: Arc<JobContext>,
    /// Nodes die with the thread that spawned them, and these threads last as long as the agent.
    pool: ThreadPool,
    event_sender: Sender<AgentEvent>,
    report_sender: Sender<Report>,
    coordinator_pid: Option<Pid>,
    /// The copy of `shared_plan` that the agent acts on.
    plan: Plan,
    shared_plan: Arc<Mutex<Plan>>,
    scenario: Scenario,
    timeline: Timeline,
    nodes: BTreeMap<NodeId, HostedNode>,
    /// The faults of every node of the run, since any can move here.
    active_faults: Vec<ActiveFaults>,
    /// The skipped restarts whose disk mode is not applied, until their node is added.
    missed_restarts: BTreeMap<NodeId, Vec<TimedNodeAction>>,
    /// The protocol clock, or the latest reading of the wall clock. The requests for bounds follow it.
    clock_reading: Arc<ClockTable>,
    /// Indexed by node.
    api_addresses: Vec<SocketAddr>,
    pending_fence: Option<PendingFence>,
    /// The previous journal's changes to the stores, from the first fence until the admission.
    staged_logs: Option<StagedLogs>,
    /// The generation that has started, until the switch begins it.
    pending_generation: Option<SwitchGeneration>,
    /// On the protocol clock: set from a failure or a fence until the next generation. No node starts meanwhile.
    is_halted: bool,
    replay: Option<ActiveReplay>,
    /// `None` on the conservative schedule, and while the clock is halted.
    guide: Option<Guide>,
    failure_counts: BTreeMap<NodeId, FailureCount>,
    error_exits: exits::ErrorExits,
    complete_checkpoint: CheckpointId,
    planned_checkpoint: Option<CheckpointPlan>,
    latest_checkpoint_time: ProtocolTime,
    /// The checkpoint for which a job is saving the nodes.
    saving_checkpoint: Option<CheckpointId>,
    total_saving_duration: Duration,
    /// Keeps the writes and copies of the latest checkpoint going.
    checkpoint_guard: CancellationGuard,
    /// The latest bound, until the protocol clock has it.
    committed_bound: Option<ProtocolTime>,
    /// The time at which the latest generation started on this host.
    start_time: ProtocolTime,
    has_clock_started: bool,
    /// The latest reading of the clock, and when it was first seen.
    clock_moved_at: (Option<ProtocolTime>, Instant),
    /// On the wall clock: the nodes that have not been ready since this process restarted them.
    unready_nodes: BTreeSet<NodeId>,
    watchdog: Watchdog,
    /// That of the reporter, and the number of times that it was found between two writes.
    write_step_count: Arc<AtomicU64>,
    idle_disk_count: u64,
    stopwatch: Stopwatch,
    /// The reading of `stopwatch` by which every node must listen.
    startup_deadline: Duration,
    state: HostState,
    /// What the earlier processes of this host have regenerated.
    earlier_regenerated_shards: RegenerationCounts,
    cpu_measurement: Option<CpuMeasurement>,
    started_at: Instant,
    reported_at: Instant,
    is_report_due: bool,
    is_polling_readiness: bool,
    stop_requested_at: Option<Instant>,
    /// Whether the process ends with its nodes, although the check may still need it.
    is_exit_requested: bool,
    /// Whether it has asked the other hosts to take its nodes.
    is_leaving: bool,
    load_meter: LoadMeter,
}

impl Agent {
    pub fn new(
        context: JobContext,
        scenario: Scenario,
        shared_plan: Arc<Mutex<Plan>>,
        state: HostState,
        event_sender: Sender<AgentEvent>,
        (report_sender, write_step_count): (Sender<Report>, Arc<AtomicU64>),
    ) -> Result<Agent> {
        let plan = shared_plan.lock().clone();
        let clock_reading = context.table.clone();
        Ok(Agent {
            coordinator_pid: context.bundle.is_none().then(getppid),
            context: Arc::new(context),
            pool: ThreadPoolBuilder::new().num_threads(JOB_THREAD_COUNT).build()?,
            event_sender,
            report_sender,
            timeline: Timeline::new(&scenario, &Plan::default())?,
            nodes: BTreeMap::new(),
            active_faults: vec![ActiveFaults::default(); scenario.get_topology().get_node_count()],
            missed_restarts: BTreeMap::new(),
            clock_reading,
            api_addresses: Vec::new(),
            pending_fence: None,
            staged_logs: None,
            pending_generation: None,
            is_halted: false,
            replay: None,
            guide: None,
            failure_counts: BTreeMap::new(),
            error_exits: Default::default(),
            complete_checkpoint: CheckpointId::GENESIS,
            earlier_regenerated_shards: state.regenerated_shards,
            planned_checkpoint: None,
            latest_checkpoint_time: ProtocolTime::ZERO,
            saving_checkpoint: None,
            total_saving_duration: Duration::ZERO,
            checkpoint_guard: CancellationGuard::default(),
            committed_bound: None,
            start_time: ProtocolTime::ZERO,
            has_clock_started: false,
            clock_moved_at: (None, Instant::now()),
            unready_nodes: BTreeSet::new(),
            watchdog: Watchdog::default(),
            write_step_count,
            idle_disk_count: 0,
            stopwatch: Stopwatch::start(),
            startup_deadline: STARTUP_TIMEOUT,
            scenario,
            state,
            plan,
            shared_plan,
            cpu_measurement: None,
            started_at: Instant::now(),
            reported_at: Instant::now(),
            is_report_due: true,
            is_polling_readiness: false,
            stop_requested_at: None,
            is_exit_requested: false,
            is_leaving: false,
            load_meter: LoadMeter::default(),
        })
    }

    /// Returns the time from the start of this process's clock until its stop.
    fn get_running_time(&self) -> Option<ProtocolTime> {
        self.plan.get_time().filter(|_| self.has_clock_started && self.stop_requested_at.is_none())
    }

    pub fn run_to_end(
        mut self,
        events: &Receiver<AgentEvent>,
        run_directory: Option<DirectoryIdentity>,
        mut is_needed: impl FnMut(&Plan) -> bool,
    ) -> Result<()> {
        while self.state.phase != HostPhase::Stopped || (!self.is_exit_requested && is_needed(&self.plan)) {
            run_directory.iter().try_for_each(DirectoryIdentity::verify_path)?;
            self.reload_plan()?;
            let has_ended = self.replay.is_none() && self.plan.has_ended(&self.context.config, &self.scenario);
            self.is_exit_requested |= self.is_leaving && self.plan.is_interrupted;
            if has_ended || self.plan.is_interrupted || self.plan.is_released {
                self.begin_stop()?;
            }
            let context = self.context.clone();
            self.answer_fence()?;
            let generation = self.start_clock()?;
            if self.state.phase != HostPhase::Stopped {
                self.record_clock_reading();
            }
            self.apply_due_actions();
            self.update_nodes();
            self.update_phase()?;
            if let Some(clock) = context.clock.as_ref().filter(|_| self.stop_requested_at.is_none()) {
                self.drive_clock(clock, generation);
            }
            self.check_heartbeats();
            self.send_report()?;

            let time_to_action = self.timeline.get_next_time().zip(self.plan.get_time()).map(|(at, now)| at - now);
            // On the protocol clock the switch reports when an action is due.
            let timeout = time_to_action
                .filter(|_| self.stop_requested_at.is_none() && self.context.clock.is_none())
                .unwrap_or(POLL_INTERVAL);
            let first_event = events.recv_timeout(Duration::from_nanos(timeout.clamp(0, POLL_INTERVAL) as u64));
            let mut has_child_changed = false;
            for event in first_event.into_iter().chain(events.try_iter()) {
                has_child_changed |= matches!(event, AgentEvent::ChildChanged);
                self.handle_event(event)?;
            }
            if has_child_changed {
                self.nodes.keys().copied().collect::<Vec<_>>().into_iter().try_for_each(|id| self.reap_node(id))?;
                self.update_stopped_nodes();
            }
        }
        // The final audit may have found damage.
        self.context.regenerator.get().filter(|_| self.plan.is_complete).inspect(|it| it.wait_for_writes());
        Ok(())
    }

    fn reload_plan(&mut self) -> Result<()> {
        let get_key =
            |plan: &Plan| (plan.get_version(), plan.genesis_monotonic_time, plan.log.as_ref().map(Arc::as_ptr));
        let shared_plan = self.shared_plan.lock();
        if get_key(&shared_plan) != get_key(&self.plan) {
            self.plan = shared_plan.clone();
        }
        drop(shared_plan);
        // Only the replicated log decides which fault commands apply.
        if self.plan.is_admitted() { self.timeline.update_schedule(&self.scenario, &self.plan) } else { Ok(()) }
    }

    fn apply_due_actions(&mut self) {
        let Some(now) = self.get_running_time().filter(|_| !self.is_halted) else { return };
        if let Some(replay) = &self.replay {
            return self.skip_actions(replay.end_time - 1, &Vec::from_iter(self.nodes.keys().copied()));
        }
        // The checker needs the watermark at the end of a slot, and must read the disks before the actions at that time.
        // They also wait for the bound, because a replay to an earlier one may end before them.
        let is_held = self.context.clock.as_ref().is_some_and(|clock| {
            [clock.table.get_checker_limit(), clock.table.get_durable_bound(), clock.table.get_released_time()]
                .contains(&(now - 1))
        });
        let actions: Vec<_> = self.timeline.take_due_actions(if is_held { now - 1 } else { now }).collect();
        // A node handles its crash just before the clock reaches it.
        self.abandon_checkpoint(|time| actions.iter().any(|action| action.time == time));
        self.apply_actions(&actions);
    }

    fn apply_actions(&mut self, actions: &[TimedNodeAction]) {
        let config = &self.context.config;

        for &timed_action in actions {
            let TimedNodeAction { time, node, action } = timed_action;
            self.active_faults[node.as_usize()].apply_action(action);
            let Some(node) = self.nodes.get_mut(&node) else { continue };
            node.apply_action(action);
            node.add_disk_fault(config, timed_action);
            node.update_process(&self.plan, config);
            if let Some(now) = self.plan.get_time().filter(|_| time > self.start_time && self.context.clock.is_none()) {
                self.state.max_signal_delay = self.state.max_signal_delay.max(now - time);
            }
        }
    }

    fn update_nodes(&mut self) {
        let now = self.plan.get_time().unwrap_or(ProtocolTime::ZERO).max(self.start_time);
        for node in self.nodes.values_mut() {
            let (id, context, events) = (node.id, &self.context, &self.event_sender);
            let may_start = node.may_start() && !self.is_halted;
            match (&mut node.state, self.stop_requested_at) {
                (NodeState::Running(running), Some(requested_at)) => {
                    running.request_exit(requested_at.elapsed() > STOP_TIMEOUT)
                }
                (NodeState::Running(_), None) => node.update_process(&self.plan, &context.config),
                (NodeState::Down, None) if !node.pending_disk_faults.is_empty() && !context.can_damage_store(id) => {}
                (NodeState::Down, _) if node.outage.is_some() || !node.pending_disk_faults.is_empty() => {
                    let (outage, disk_faults) = (node.outage.take(), mem::take(&mut node.pending_disk_faults));
                    let (context, events) = (context.clone(), events.clone());
                    node.state = NodeState::Recording;
                    self.pool.spawn_fifo(move || {
                        let result =
                            context.record_outage(id, outage.map_or(now, |outage| outage.time), outage, &disk_faults);
                        let _ = events.send(AgentEvent::OutageRecorded(id, result));
                    });
                }
                (NodeState::Down, None)
                    if may_start
                        && self.failure_counts.get(&id).is_none_or(|it| it.earliest_start <= Instant::now()) =>
                {
                    let (context, events) = (context.clone(), events.clone());
                    (node.state, node.is_kill_due) = (NodeState::Spawning { is_listening: false }, false);
                    let is_replay = node.pending_replay.is_some();
                    (node.start_count, node.is_outage_recorded) = (node.start_count + 1, is_replay);
                    let api_address = self.api_addresses.get(id.as_usize()).copied();
                    self.pool.spawn_fifo(move || {
                        let _ = events.send(match is_replay || context.validate_store(id).is_none() {
                            true => AgentEvent::Spawned(id, context.spawn_node(id, api_address, is_replay)),
                            false => AgentEvent::StoreLost(id),
                        });
                    });
                }
                _ => {}
            }
        }
    }

    fn handle_event(&mut self, event: AgentEvent) -> Result<()> {
        self.state.recovery_step_count += u64::from(matches!(
            event,
            AgentEvent::Spawned(..)
                | AgentEvent::Listening(_)
                | AgentEvent::ReplayPrepared(_)
                | AgentEvent::ReplayFinished(..)
                | AgentEvent::Supervisor(Output::Start(_))
        ));
        match event {
            AgentEvent::Spawned(id, process) => {
                let node = self.nodes.get_mut(&id).context("a job reported a node of another host")?;
                let is_listening = matches!(node.state, NodeState::Spawning { is_listening: true });
                node.state = NodeState::Running(RunningNode::new(process?, is_listening));
                self.is_report_due |= is_listening;
                // Its SIGCHLD may have preceded this event.
                self.reap_node(id)?;
            }
            AgentEvent::Listening(id) => {
                if let Some(
                    NodeState::Spawning { is_listening } | NodeState::Running(RunningNode { is_listening, .. }),
                ) = self.nodes.get_mut(&id).map(|node| &mut node.state)
                {
                    (*is_listening, self.is_report_due) = (true, true);
                }
            }
            AgentEvent::OutageRecorded(id, result) => {
                match find_broken_seal(&result) {
                    Some(id) => self.report_damaged_store(id),
                    None => result.with_context(|| format!("cannot record the outage of node {id}"))?,
                }
                self.nodes.entry(id).and_modify(|node| node.state = NodeState::Down);
            }
            AgentEvent::StoreLost(id) => {
                let node = self.nodes.get_mut(&id).context("a job reported a node of another host")?;
                (node.state, node.restart_blocker) = (NodeState::Down, Some(RestartBlocker::Recovery));
                self.request_recovery();
            }
            AgentEvent::StoreDamaged(id) => self.report_damaged_store(id),
            AgentEvent::NodesSaved(id, duration) => {
                self.saving_checkpoint.take_if(|saving| *saving == id);
                self.total_saving_duration += duration;
            }
            AgentEvent::CheckpointUnreadable(error) => self.handle_unreadable_checkpoint(error)?,
            AgentEvent::ReplayPrepared(result) => self.handle_preparation(result.context("cannot prepare the replay")?),
            AgentEvent::ReplayFinished(generation, result) => self.handle_finished_replay(generation, result?),
            AgentEvent::CatalogRestored => self.replay.iter_mut().for_each(|it| it.phase = ReplayPhase::Running),
            AgentEvent::Supervisor(output) => self.handle_supervisor_output(output)?,
            AgentEvent::ReadinessPolled(starts) => self.record_ready_nodes(&starts),
            AgentEvent::ChildChanged | AgentEvent::BarrierReached => {}
            AgentEvent::HandoverRequested => self.begin_handover()?,
            AgentEvent::StopRequested => self.request_exit()?,
            AgentEvent::Failed(error) => return Err(error),
        }
        Ok(())
    }

    /// Starts the replay that restores the store of `id`, which is down.
    fn report_damaged_store(&mut self, id: NodeId) {
        if self.stop_requested_at.is_none() {
            self.report_failure(slotsim_supervisor::Failure::NodeKilled(id));
        }
    }

    fn update_phase(&mut self) -> Result<()> {
        let previous_phase = self.state.phase;
        if self.state.phase == HostPhase::Starting && self.state.generation.is_some() {
            let starting_count =
                self.nodes.values().filter(|node| !node.faults.is_crashed && !node.is_listening()).count();
            ensure!(
                self.stopwatch.read_time() < self.startup_deadline,
                "{starting_count} nodes did not listen within {STARTUP_TIMEOUT:?}"
            );
            // A host that joins a running clock treats its starts like any other restart.
            if starting_count == 0 || self.plan.genesis_monotonic_time.is_some() {
                (self.state.phase, self.state.startup_seconds) =
                    (HostPhase::Listening, self.started_at.elapsed().as_secs_f64());
            }
        }
        if self.state.phase == HostPhase::Listening && self.plan.genesis_monotonic_time.is_some() {
            self.state.phase = HostPhase::Running;
        }
        let has_ended = !(self.is_aborting() || self.is_halted);
        // The final check waits for a recovery that has begun, and on one machine nothing starts the agent again for that.
        let awaits_recovery = self.is_halted && !self.is_aborting() && self.context.bundle.is_none();
        let is_rebuilding =
            has_ended && self.context.regenerator.get().is_some_and(|regenerator| !regenerator.is_complete());
        if self.state.phase == HostPhase::Stopping
            && !is_rebuilding
            && !awaits_recovery
            && self.nodes.values().all(HostedNode::is_idle)
        {
            self.context.sync_node_files(&Vec::from_iter(self.nodes.keys().copied()))?;
            self.context.delete_journal();
            self.state.phase = HostPhase::Stopped;
        }
        self.is_report_due |= self.state.phase != previous_phase;
        Ok(())
    }

    /// Returns whether the nodes stop for another reason than the end of the run, so that no replay follows.
    fn is_aborting(&self) -> bool {
        self.is_exit_requested || self.plan.is_interrupted || self.plan.is_released
    }

    fn request_exit(&mut self) -> Result<()> {
        self.is_exit_requested = true;
        self.begin_stop()
    }

    fn begin_stop(&mut self) -> Result<()> {
        if self.stop_requested_at.is_none() {
            self.measure_cpu_time()?;
            if let Some(clock) = self.context.clock.as_ref().filter(|_| self.has_clock_started) {
                self.state.time = self.state.time.max(clock.switch.end_generation() - 1);
            }
            self.postpone_disk_faults();
            (self.stop_requested_at, self.state.phase) = (Some(Instant::now()), HostPhase::Stopping);
            self.is_report_due = true;
            self.report_load();
        }
        Ok(())
    }
}
