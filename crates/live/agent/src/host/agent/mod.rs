//! The host agent's event loop. It repeatedly brings each node's process into the state that the faults require.

mod disk_faults;
mod epochs;
mod exits;
mod readiness;
mod reports;
mod wall_clock;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};
use std::{fs, mem};

use anyhow::{Context, Result, ensure};
use nix::unistd::Pid;
use rayon::{ThreadPool, ThreadPoolBuilder};
use slotsim_clock::ClockTable;
use slotsim_control::plan::ClockFigures;
use slotsim_control::plan::{HostPhase, HostState, Plan};
use slotsim_control::resources::CpuTime;
use slotsim_control::stopwatch::Stopwatch;
use slotsim_control::time_bound::{read_time_bound, start_bound_writer};
use slotsim_node::may_store_lack_data;
use slotsim_results::FailureKind;
use slotsim_scenario::{NodeAction, Scenario, TimedNodeAction};
use slotsim_store::DiskFault;
use slotsim_types::{MILLISECOND, Nanos, NodeId};

use super::foreign_store::rename_foreign_store;
use super::jobs::{JobContext, NodeProcess, Outage};
use super::node::{ActiveFaults, HostedNode, NodeState, RunningNode};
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
    Listening(NodeId),
    OutageRecorded(NodeId, Result<()>),
    ClockMeasured(Result<ClockFigures>),
    /// These nodes were ready, each in the start with this `start_count`.
    ReadinessPolled(Vec<(NodeId, u64)>),
    ChildChanged,

    BarrierReached,
    StopRequested,
    Failed(anyhow::Error),
}

/// The protocol time, the monotonic time, the CPU time and the switch's counters.
type CpuMeasurement = (Nanos, Nanos, CpuTime, Vec<(&'static str, u64)>);

pub struct Agent {
    context: Arc<JobContext>,
    /// Nodes die with the thread that spawned them, and these threads last as long as the agent.
    pool: ThreadPool,
    event_sender: Sender<AgentEvent>,
    report_sender: Sender<Report>,
    coordinator_pid: Option<Pid>,
    plan: Plan,
    /// The inode and change time of the plan file that was read last.
    plan_identity: (u64, i64, i64),
    scenario: Scenario,
    timeline: Timeline,
    nodes: BTreeMap<NodeId, HostedNode>,
    /// The faults of every node of the run, since any can move here.
    active_faults: Vec<ActiveFaults>,
    /// The skipped restarts whose disk mode is not applied, until their node is added.
    missed_restarts: BTreeMap<NodeId, Vec<TimedNodeAction>>,
    /// On the wall clock: the latest reading, which the writer of the time bound follows.
    wall_clock_reading: Option<Arc<ClockTable>>,
    /// Indexed by node. Empty in a run on one machine.
    api_addresses: Vec<SocketAddr>,
    /// Whether the attempt's clock had started before this process did.
    is_late: bool,
    /// The latest epoch of the protocol clock that this process has begun.
    epoch_number: Option<u64>,
    watchdog: Watchdog,
    disk_write_count: Arc<AtomicU64>,
    stopwatch: Stopwatch,
    /// The reading of `stopwatch` by which every node must listen.
    startup_deadline: Duration,
    state: HostState,
    cpu_measurement: Option<CpuMeasurement>,
    started_at: Instant,
    reported_at: Instant,
    is_report_due: bool,
    is_polling_readiness: bool,
    stop_requested_at: Option<Instant>,
}

/// Returns whether the store of `node` is missing, unreadable, or another than that of its previous start.
fn is_store_lost(context: &JobContext, node: NodeId) -> bool {
    context.is_store_missing(node)
        || may_store_lack_data(&context.layout.get_node_arguments(&context.config, node), &context.config)
            .unwrap_or(true)
}

impl Agent {
    pub fn new(
        context: JobContext,
        scenario: Scenario,
        plan: Plan,
        state: HostState,
        coordinator_pid: Option<Pid>,
        event_sender: Sender<AgentEvent>,
        report_sender: Sender<Report>,
    ) -> Result<Agent> {
        let mut agent = Agent {
            context: Arc::new(context),
            pool: ThreadPoolBuilder::new().num_threads(JOB_THREAD_COUNT).build()?,
            event_sender,
            report_sender,
            coordinator_pid,
            plan_identity: Default::default(),
            timeline: Timeline::new(&scenario, &plan)?,
            nodes: BTreeMap::new(),
            active_faults: vec![ActiveFaults::default(); scenario.get_topology().get_node_count()],
            missed_restarts: BTreeMap::new(),
            wall_clock_reading: None,
            api_addresses: Vec::new(),
            is_late: plan.genesis_monotonic_time.is_some(),
            epoch_number: None,
            watchdog: Watchdog::default(),
            disk_write_count: Arc::default(),
            stopwatch: Stopwatch::start(),
            startup_deadline: STARTUP_TIMEOUT,
            scenario,
            state,
            plan,
            cpu_measurement: None,
            started_at: Instant::now(),
            reported_at: Instant::now(),
            is_report_due: true,
            is_polling_readiness: false,
            stop_requested_at: None,
        };
        // On the protocol clock a late host learns the time with its first epoch, and adds its nodes then.
        if !agent.is_late || agent.context.clock.is_none() {
            agent.add_initial_nodes();
        } else {
            agent.state.inherited_time_bound = Some(read_time_bound(&agent.context.layout)?);
        }
        agent.find_lost_stores();
        if agent.context.clock.is_none() {
            let reading = Arc::new(ClockTable::create().context("cannot create the clock")?);
            agent.start_bound_writer(reading.clone(), 0)?;
            agent.wall_clock_reading = Some(reading);
        }
        Ok(agent)
    }

    fn start_bound_writer(&mut self, table: Arc<ClockTable>, start_time: Nanos) -> Result<()> {
        let (slot_duration, events) = (self.context.config.timing.slot_duration, self.event_sender.clone());
        let on_failure = move |error| _ = events.send(AgentEvent::Failed(error));
        self.disk_write_count = start_bound_writer(&self.context.layout, table, start_time, slot_duration, on_failure)?;
        Ok(())
    }

    /// Counts the nodes as unrepaired whose stores were erased or replaced while they were down. The coordinator needs that
    /// for a failover, which may precede their next start.
    fn find_lost_stores(&mut self) {
        let is_down =
            |id: &NodeId| self.nodes.get(id).is_none_or(|node| node.has_run && matches!(node.state, NodeState::Down));
        let nodes = self.plan.list_host_nodes(&self.context.config, self.context.host_index);
        self.state
            .unrepaired_nodes
            .extend(nodes.into_iter().filter(is_down).filter(|&id| is_store_lost(&self.context, id)));
        self.state
            .intact_nodes
            .retain(|&id| self.state.unrepaired_nodes.contains(&id) && !self.context.is_store_missing(id));
    }

    fn add_initial_nodes(&mut self) {
        let late_start_time = self.plan.get_time().filter(|&time| time >= 0);
        let active_at = late_start_time.or(self.plan.interrupted_at);
        self.skip_actions(active_at.unwrap_or(Nanos::MIN));
        let restart_time = late_start_time.filter(|_| !self.plan.has_ended(&self.context.config, &self.scenario));
        for id in self.plan.list_host_nodes(&self.context.config, self.context.host_index) {
            self.add_node(id, active_at.is_some(), restart_time.map(|time| (time, 0)));
        }
    }

    /// `restart` holds the time and the wall time lost, if the node ended with an earlier process of any host.
    fn add_node(&mut self, id: NodeId, has_run: bool, restart: Option<(Nanos, Nanos)>) {
        let mut node = HostedNode::new(id, has_run, self.active_faults[id.as_usize()]);
        let is_lost =
            restart.map(|(time, _)| time).or(self.plan.interrupted_at) > Some(0) && self.context.is_store_missing(id);
        for restart in self.missed_restarts.remove(&id).unwrap_or_default() {
            node.add_disk_fault(&self.context.config, restart);
        }
        node.pending_disk_faults.extend(is_lost.then_some((DiskFault::Empty, None)));
        let kind = if is_lost { FailureKind::HostLost } else { FailureKind::HostRestart };
        node.outage = restart.map(|(time, wall_time_lost)| {
            let previous_host = self.plan.membership.find_previous_host(id, time);
            Outage { time, failure: Some((kind, wall_time_lost)), previous_host }
        });
        self.nodes.insert(id, node);
    }

    /// Returns the time from the start of this process's clock until its stop.
    fn get_running_time(&self) -> Option<Nanos> {
        let has_started = self.context.clock.is_none() || self.epoch_number.is_some();
        self.plan.get_time().filter(|_| has_started && self.stop_requested_at.is_none())
    }

    pub fn run_to_end(mut self, events: &Receiver<AgentEvent>) -> Result<()> {
        while self.state.phase != HostPhase::Stopped {
            self.reload_plan()?;
            if self.plan.has_ended(&self.context.config, &self.scenario) {
                self.begin_stop()?;
            }
            let context = self.context.clone();
            let epoch = context.clock.as_ref().map(|clock| self.follow_membership(clock)).transpose()?.flatten();
            self.apply_due_actions();
            self.update_nodes();
            self.update_phase()?;
            if let Some(clock) = context.clock.as_ref().filter(|_| self.get_running_time().is_some()) {
                self.nodes.values_mut().for_each(|node| node.update_attachment(&clock.switch));
                self.move_barrier(clock);
                epoch.into_iter().for_each(|epoch| clock.switch.begin_epoch(epoch));
                self.watch_nodes(clock);
            }
            self.record_wall_clock();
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
        Ok(())
    }

    fn reload_plan(&mut self) -> Result<()> {
        // The nodes outlive a failure of the file system, so the agent keeps its plan if the file is unreadable.
        let Ok(metadata) = fs::metadata(self.context.layout.get_plan_path()) else { return Ok(()) };
        let identity = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        if identity == self.plan_identity && self.plan.genesis_monotonic_time.is_some() {
            return Ok(());
        }
        let Ok(plan) = Plan::read(&self.context.layout) else { return Ok(()) };
        // Only several hosts correct the start of slot 0. On one machine another value is from a corrupt clock file.
        let genesis_monotonic_time = match self.plan.genesis_monotonic_time {
            Some(time) if plan.hosts.is_empty() => Some(time),
            known_time => plan.genesis_monotonic_time.or(known_time),
        };
        let plan = Plan { genesis_monotonic_time, clock_table: self.plan.clock_table.clone(), ..plan };
        self.timeline.update_schedule(&self.scenario, &plan)?;
        if let Some(bundle) = &self.context.bundle {
            let addresses = plan.membership.list_api_addresses(&bundle.genesis.addresses);
            if addresses != self.api_addresses {
                slotsim_node::write_api_addresses(&self.context.genesis_cache_path, &addresses)?;
                self.api_addresses = addresses;
            }
        }
        (self.plan, self.plan_identity) = (plan, identity);
        Ok(())
    }

    fn apply_due_actions(&mut self) {
        let Some(now) = self.get_running_time() else { return };
        let actions: Vec<_> = self.timeline.take_due_actions(now).collect();
        self.apply_actions(&actions);
    }

    fn apply_actions(&mut self, actions: &[TimedNodeAction]) {
        let config = &self.context.config;
        let start_time = config.get_slot_start(self.plan.get_start_slot(config));
        for &timed_action in actions {
            let TimedNodeAction { time, node, action } = timed_action;
            self.active_faults[node.as_usize()].apply_action(action);
            let Some(node) = self.nodes.get_mut(&node) else { continue };
            node.apply_action(action);
            node.add_disk_fault(config, timed_action);
            // An operator can erase the disk of a node that is down.
            if matches!(action, NodeAction::Restart(_)) && self.context.is_store_missing(node.id) {
                node.pending_disk_faults.push((DiskFault::Empty, None));
            }
            node.update_process(&self.plan);
            if let Some(now) = self.plan.get_time().filter(|_| time > start_time && self.context.clock.is_none()) {
                self.state.max_signal_delay = self.state.max_signal_delay.max(now - time);
            }
        }
    }

    fn update_nodes(&mut self) {
        let now = self.plan.get_time().max(self.plan.interrupted_at).unwrap_or(0);
        for node in self.nodes.values_mut() {
            let (id, context, events) = (node.id, &self.context, &self.event_sender);
            match (&mut node.state, self.stop_requested_at) {
                (NodeState::Running(running), Some(requested_at)) => {
                    running.request_exit(requested_at.elapsed() > STOP_TIMEOUT)
                }
                (NodeState::Running(_), None) => node.update_process(&self.plan),
                (NodeState::Down, _) if node.outage.is_some() || !node.pending_disk_faults.is_empty() => {
                    let (outage, mut disk_faults) = (node.outage.take(), mem::take(&mut node.pending_disk_faults));
                    if node.has_run && now > 0 && context.is_store_missing(id) {
                        disk_faults = vec![(DiskFault::Empty, disk_faults.iter().filter_map(|&(_, time)| time).max())];
                    }
                    if disk_faults.iter().any(|&(fault, _)| fault != DiskFault::DropUnsynced) {
                        self.state.unrepaired_nodes.insert(id);
                        self.state.intact_nodes.remove(&id);
                    }
                    let (context, events) = (context.clone(), events.clone());
                    node.state = NodeState::Recording;
                    self.pool.spawn_fifo(move || {
                        let result =
                            context.record_outage(id, outage.map_or(now, |outage| outage.time), outage, &disk_faults);
                        let _ = events.send(AgentEvent::OutageRecorded(id, result));
                    });
                }
                (NodeState::Down, None)
                    if !node.faults.is_crashed
                        && node.restart_blocker.is_none()
                        && node.earliest_start <= Instant::now() =>
                {
                    let (context, events) = (context.clone(), events.clone());
                    (node.state, node.is_kill_due) = (NodeState::Spawning { is_listening: false }, false);
                    node.start_count += 1;
                    let is_lost = node.has_run && is_store_lost(&context, id);
                    if is_lost {
                        self.state.unrepaired_nodes.insert(id);
                    }
                    // `intact_nodes` describes the store of the first start only.
                    if is_lost && node.start_count > 1 {
                        self.state.intact_nodes.remove(&id);
                    }
                    let api_address = self.api_addresses.get(id.as_usize()).copied();
                    // Before the clock starts, `resume` has compared the stores.
                    let plan = (is_lost && self.plan.genesis_monotonic_time.is_some()).then(|| self.plan.clone());
                    self.pool.spawn_fifo(move || {
                        let result = plan.map_or(Ok(()), |plan| rename_foreign_store(&context, &plan, id));
                        let _ = events
                            .send(AgentEvent::Spawned(id, result.and_then(|()| context.spawn_node(id, api_address))));
                    });
                }
                _ => {}
            }
        }
    }

    fn handle_event(&mut self, event: AgentEvent) -> Result<()> {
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
                result.with_context(|| format!("cannot record the outage of node {id}"))?;
                self.nodes.entry(id).and_modify(|node| node.state = NodeState::Down);
            }
            AgentEvent::ClockMeasured(figures) => self.state.clock = Some(figures?),
            AgentEvent::ReadinessPolled(starts) => self.record_ready_nodes(&starts),
            AgentEvent::ChildChanged | AgentEvent::BarrierReached => {}
            AgentEvent::StopRequested => self.begin_stop()?,
            AgentEvent::Failed(error) => return Err(error),
        }
        Ok(())
    }

    fn update_phase(&mut self) -> Result<()> {
        let previous_phase = self.state.phase;
        if self.state.phase == HostPhase::Starting {
            let starting_count =
                self.nodes.values().filter(|node| !node.faults.is_crashed && !node.is_listening()).count();
            ensure!(
                self.stopwatch.read_time() < self.startup_deadline,
                "{starting_count} nodes did not listen within {STARTUP_TIMEOUT:?}"
            );
            if starting_count == 0 {
                (self.state.phase, self.state.startup_seconds) =
                    (HostPhase::Listening, self.started_at.elapsed().as_secs_f64());
            }
        }
        if self.state.phase == HostPhase::Listening && self.plan.genesis_monotonic_time.is_some() {
            self.state.phase = HostPhase::Running;
        }
        if self.stop_requested_at.is_some() && self.nodes.values().all(HostedNode::is_idle) {
            self.context.sync_node_files(&Vec::from_iter(self.nodes.keys().copied()))?;
            self.state.phase = HostPhase::Stopped;
        }
        self.is_report_due |= self.state.phase != previous_phase;
        Ok(())
    }

    fn begin_stop(&mut self) -> Result<()> {
        if self.stop_requested_at.is_none() {
            self.measure_cpu_time()?;
            if let Some(clock) = self.context.clock.as_ref().filter(|_| self.epoch_number.is_some()) {
                self.state.time = self.state.time.max(clock.switch.end_epoch() - 1);
            }
            (self.stop_requested_at, self.state.phase) = (Some(Instant::now()), HostPhase::Stopping);
            self.is_report_due = true;
        }
        Ok(())
    }
}
