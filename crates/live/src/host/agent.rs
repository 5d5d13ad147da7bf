//! The host agent's event loop. It repeatedly brings each node's process into the state that the faults require.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};
use std::{fs, mem};

use anyhow::{Context, Result, bail, ensure};
use nix::unistd::Pid;
use rayon::{ThreadPool, ThreadPoolBuilder};
use slotsim_clock::get_monotonic_time;
use slotsim_scenario::{Scenario, TimedNodeAction};
use slotsim_types::{MILLISECOND, Nanos, NodeId, derive_random};

use super::jobs::{JobContext, NodeProcess};
use super::node::{ExitCause, HostedNode, NodeState, RestartBlocker, RunningNode};
use super::reporter::Report;
use super::timeline::Timeline;
use crate::layout::get_role_and_index;
use crate::plan::{HostPhase, HostState, Plan, UnexpectedExit};
use crate::remote::ClockFigures;
use crate::resources::CpuTime;

const JOB_THREAD_COUNT: usize = 8;
const POLL_INTERVAL: Nanos = 20 * MILLISECOND;
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(300);
/// Time for a node to exit after the end of its standard input, before it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// The protocol clock waits this long for the next process to start or to end.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(30);

pub enum AgentEvent {
    Spawned(NodeId, Result<NodeProcess>),
    Listening(NodeId),
    OutageRecorded(NodeId, Result<()>),
    ClockMeasured(Result<ClockFigures>),
    ChildChanged,
    BarrierReached,
    StopRequested,
    Failed(anyhow::Error),
}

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
    state: HostState,
    /// The protocol time, the monotonic time and the counters of the latest CPU measurement.
    cpu_measurement: Option<(Nanos, Nanos, CpuTime)>,
    /// The time since the latest event in which a node was not as the faults require. Each wait adds at most its timeout.
    unsettled_duration: Duration,
    started_at: Instant,
    reported_at: Instant,
    is_report_due: bool,
    stop_requested_at: Option<Instant>,
}

impl Agent {
    pub fn new(
        context: JobContext,
        scenario: Scenario,
        plan: Plan,
        host_index: usize,
        coordinator_pid: Option<Pid>,
        event_sender: Sender<AgentEvent>,
        report_sender: Sender<Report>,
    ) -> Result<Agent> {
        let state = HostState::read(&context.layout, host_index)?;
        let late_start_time = plan.get_time().filter(|&time| time >= 0);
        let active_at = late_start_time.or(plan.interrupted_at);
        let ids = plan.list_host_nodes(&context.config, host_index);
        let clock_table_path = plan.clock_table.as_ref().map(|table| table.get_path());
        let mut nodes: BTreeMap<_, _> =
            ids.into_iter().map(|id| (id, HostedNode::new(id, active_at.is_some()))).collect();
        let mut timeline = Timeline::new(&scenario, &plan)?;
        for past in timeline.take_due_actions(active_at.unwrap_or(Nanos::MIN)) {
            nodes.entry(past.node).and_modify(|node| node.faults.apply_action(past.action));
        }
        Ok(Agent {
            context: Arc::new(context),
            pool: ThreadPoolBuilder::new().num_threads(JOB_THREAD_COUNT).build()?,
            event_sender,
            report_sender,
            coordinator_pid,
            plan_identity: Default::default(),
            scenario,
            timeline,
            nodes,
            state: HostState { attempt: plan.attempt, phase: HostPhase::Starting, clock_table_path, ..state },
            plan,
            cpu_measurement: None,
            unsettled_duration: Duration::ZERO,
            started_at: Instant::now(),
            reported_at: Instant::now(),
            is_report_due: true,
            stop_requested_at: None,
        })
    }

    pub fn run_to_end(mut self, events: &Receiver<AgentEvent>) -> Result<()> {
        while self.state.phase != HostPhase::Stopped {
            self.reload_plan()?;
            if self.plan.has_ended(&self.context.config, &self.scenario) {
                self.begin_stop()?;
            }
            self.apply_due_actions();
            self.update_nodes();
            self.update_phase()?;
            self.move_barrier();
            self.send_report()?;

            let time_to_action = self.timeline.get_next_time().zip(self.plan.get_time()).map(|(at, now)| at - now);
            // On the protocol clock the keeper reports when an action is due.
            let timeout = time_to_action
                .filter(|_| self.stop_requested_at.is_none() && self.context.clock.is_none())
                .unwrap_or(POLL_INTERVAL);
            let first_event = events.recv_timeout(Duration::from_nanos(timeout.clamp(0, POLL_INTERVAL) as u64));
            self.unsettled_duration = match first_event {
                Ok(_) => Duration::ZERO,
                Err(_) => self.unsettled_duration + Duration::from_nanos(POLL_INTERVAL as u64),
            };
            let mut has_child_changed = false;
            for event in first_event.into_iter().chain(events.try_iter()) {
                has_child_changed |= matches!(event, AgentEvent::ChildChanged);
                self.handle_event(event)?;
            }
            if has_child_changed {
                self.nodes.keys().copied().collect::<Vec<_>>().into_iter().try_for_each(|id| self.reap_node(id))?;
            }
        }
        Ok(())
    }

    fn reload_plan(&mut self) -> Result<()> {
        // The nodes outlive a failure of the file system, so the agent keeps its plan if the file is unreadable.
        let Ok(metadata) = fs::metadata(self.context.layout.get_plan_path()) else { return Ok(()) };
        let identity = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        if identity == self.plan_identity && self.plan.genesis_unix_nanos.is_some() {
            return Ok(());
        }
        let Ok(plan) = Plan::read(&self.context.layout) else { return Ok(()) };
        let genesis_unix_nanos = plan.genesis_unix_nanos.or(self.plan.genesis_unix_nanos);
        let plan = Plan { genesis_unix_nanos, clock_table: self.plan.clock_table.clone(), ..plan };
        self.timeline.update_schedule(&self.scenario, &plan)?;
        (self.plan, self.plan_identity) = (plan, identity);
        Ok(())
    }

    /// Lets the protocol clock run until the next action, once every node is as the faults require. A crash or a restart
    /// therefore takes no protocol time.
    fn move_barrier(&mut self) {
        let Some(table) = self.plan.clock_table.as_ref().filter(|_| self.state.phase == HostPhase::Running) else {
            return;
        };
        let is_settled = self.nodes.values().all(HostedNode::is_settled);
        if is_settled {
            self.unsettled_duration = Duration::ZERO;
        }
        let end_time = self.plan.get_end_time(&self.context.config, &self.scenario);
        let action_time = self.timeline.get_next_time().map_or(end_time, |time| time.min(end_time));
        let may_run = is_settled || self.unsettled_duration > SETTLING_TIMEOUT;
        table.set_barrier(if may_run { action_time } else { table.get_time() + 1 });
        table.set_applied_command_count(self.plan.fault_commands.len());
    }

    fn apply_due_actions(&mut self) {
        let Some(now) = self.plan.get_time().filter(|_| self.stop_requested_at.is_none()) else { return };
        let actions: Vec<_> = self.timeline.take_due_actions(now).collect();
        self.apply_actions(&actions);
    }

    fn apply_actions(&mut self, actions: &[TimedNodeAction]) {
        let config = &self.context.config;
        let start_time = config.get_slot_start(self.plan.get_start_slot(config));
        for &TimedNodeAction { time, node, action } in actions {
            let Some(node) = self.nodes.get_mut(&node) else { continue };
            node.apply_action(action, derive_random(config.seed, "disk-fault", &[time as u64]));
            node.update_process(&self.plan);
            if let Some(now) = self.plan.get_time().filter(|_| time > start_time) {
                self.state.max_signal_delay = self.state.max_signal_delay.max(now - time);
            }
        }
    }

    fn update_nodes(&mut self) {
        let now = self.plan.get_time().unwrap_or(0);
        let start_time = self.plan.get_time().or(self.plan.interrupted_at);
        for node in self.nodes.values_mut() {
            let (id, context, events) = (node.id, &self.context, &self.event_sender);
            match (&mut node.state, self.stop_requested_at) {
                (NodeState::Running(running), Some(requested_at)) => {
                    running.request_exit(requested_at.elapsed() > STOP_TIMEOUT)
                }
                (NodeState::Running(_), None) => node.update_process(&self.plan),
                (NodeState::Down, _) if node.has_unrecorded_exit || !node.pending_disk_faults.is_empty() => {
                    let has_exited = mem::take(&mut node.has_unrecorded_exit);
                    let disk_faults = mem::take(&mut node.pending_disk_faults);
                    let (context, events) = (context.clone(), events.clone());
                    node.state = NodeState::Recording;
                    self.pool.spawn_fifo(move || {
                        let result = context.record_outage(id, now, has_exited, &disk_faults);
                        let _ = events.send(AgentEvent::OutageRecorded(id, result));
                    });
                }
                (NodeState::Down, None) if !node.faults.is_crashed && node.restart_blocker.is_none() => {
                    let (context, events) = (context.clone(), events.clone());
                    (node.state, node.is_kill_due) = (NodeState::Spawning { is_listening: false }, false);
                    let restart_time = start_time.filter(|&time| node.has_run && time > 0);
                    self.pool.spawn_fifo(move || {
                        let _ = events.send(AgentEvent::Spawned(id, context.spawn_node(id, restart_time)));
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
                self.context.clock.iter().for_each(|clock| clock.set_pid(id, node.get_pid()));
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
            AgentEvent::ChildChanged | AgentEvent::BarrierReached => {}
            AgentEvent::StopRequested => self.begin_stop()?,
            AgentEvent::Failed(error) => return Err(error),
        }
        Ok(())
    }

    /// Handles the exit of a node's process, if it has exited.
    fn reap_node(&mut self, id: NodeId) -> Result<()> {
        let Some(node) = self.nodes.get_mut(&id) else { return Ok(()) };
        let NodeState::Running(running) = &mut node.state else { return Ok(()) };
        let Some(status) = running.process.child.try_wait()? else { return Ok(()) };
        let now = self.plan.get_time().unwrap_or(0);
        if let Some(clock) = &self.context.clock {
            clock.table.detach_node(id);
            clock.set_pid(id, None);
        }
        let is_stopping = self.stop_requested_at.is_some();
        let has_disk_full_fault = node.faults.is_disk_full || self.timeline.is_disk_full_near(id, now);
        let cause = ExitCause::classify(status, running.is_killed, is_stopping, has_disk_full_fault);
        match cause {
            ExitCause::Expected => {}
            ExitCause::InjectedDiskFull => {
                node.restart_blocker = node.faults.is_disk_full.then_some(RestartBlocker::DiskFull)
            }
            ExitCause::ExternalSignal | ExitCause::Failure => {
                let description = describe_exit(&self.context, id, &running.process, status, now);
                if self.state.phase < HostPhase::Running {
                    bail!("start-up failed: {description}");
                }
                self.state
                    .unexpected_exits
                    .push(UnexpectedExit { description, is_failure: cause == ExitCause::Failure });
                node.restart_blocker = Some(RestartBlocker::UnexpectedExit);
            }
        }
        node.has_unrecorded_exit = !is_stopping || node.is_kill_due;
        (node.state, self.is_report_due) = (NodeState::Down, true);
        Ok(())
    }

    fn update_phase(&mut self) -> Result<()> {
        let previous_phase = self.state.phase;
        if self.state.phase == HostPhase::Starting {
            let starting_count =
                self.nodes.values().filter(|node| !node.faults.is_crashed && !node.is_listening()).count();
            ensure!(
                self.started_at.elapsed() < STARTUP_TIMEOUT,
                "{starting_count} nodes did not listen within {STARTUP_TIMEOUT:?}"
            );
            if starting_count == 0 {
                (self.state.phase, self.state.startup_seconds) =
                    (HostPhase::Listening, self.started_at.elapsed().as_secs_f64());
            }
        }
        if self.state.phase == HostPhase::Listening && self.plan.genesis_unix_nanos.is_some() {
            self.state.phase = HostPhase::Running;
            self.context.clock.iter().try_for_each(|clock| clock.start_keeper(self.event_sender.clone()))?;
        }
        if self.stop_requested_at.is_some() && self.nodes.values().all(HostedNode::is_idle) {
            self.state.phase = HostPhase::Stopped;
        }
        self.is_report_due |= self.state.phase != previous_phase;
        Ok(())
    }

    fn begin_stop(&mut self) -> Result<()> {
        if self.stop_requested_at.is_none() {
            self.context.clock.iter().for_each(|clock| clock.stop_keeper());
            self.measure_cpu_time()?;
            (self.stop_requested_at, self.state.phase) = (Some(Instant::now()), HostPhase::Stopping);
        }
        Ok(())
    }

    /// Adds the CPU time since the previous call to the totals. The first slot of an attempt counts as start-up.
    fn measure_cpu_time(&mut self) -> Result<()> {
        let Some(now) = self.plan.get_time().filter(|_| self.stop_requested_at.is_none()) else { return Ok(()) };
        let config = &self.context.config;
        self.state.time = now;
        if config.get_slot_at(now) > self.plan.get_start_slot(config) {
            let cpu_time = CpuTime::measure(self.nodes.values().filter_map(HostedNode::get_pid), self.coordinator_pid)?;
            let wall_time = get_monotonic_time();
            if let Some((previous_time, previous_wall_time, previous_cpu_time)) =
                self.cpu_measurement.replace((now, wall_time, cpu_time))
            {
                self.state.measured_wall_duration += wall_time - previous_wall_time;
                self.state.cpu_time = self.state.cpu_time.add_scaled(cpu_time, 1.0).add_scaled(previous_cpu_time, -1.0);
                self.state.measured_duration += now - previous_time;
            }
        }
        Ok(())
    }

    fn send_report(&mut self) -> Result<()> {
        if self.reported_at.elapsed() >= REPORT_INTERVAL {
            self.reported_at = Instant::now();
            self.measure_cpu_time()?;
        } else if !self.is_report_due {
            return Ok(());
        }
        self.is_report_due = false;
        self.state.has_stopped_node =
            self.context.clock.is_none() && self.nodes.values().any(HostedNode::is_stopped_from_outside);
        let pids = self.nodes.values().map(|node| (node.id, node.get_pid().filter(|_| node.is_listening()))).collect();
        self.report_sender.send(Report { state: self.state.clone(), pids }).ok().context("the reporter thread ended")
    }
}

fn describe_exit(context: &JobContext, id: NodeId, process: &NodeProcess, status: ExitStatus, time: Nanos) -> String {
    let ((role, index), slot) = (get_role_and_index(&context.config, id), context.config.get_slot_at(time));
    let description = format!("{role} {index} ended unexpectedly in slot {slot} ({status})");
    match context.read_stderr(id, process) {
        stderr if stderr.is_empty() => description,
        stderr => format!("{description}: {stderr}"),
    }
}
