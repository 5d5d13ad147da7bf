//! Every node of a run on this machine, from genesis or from a state, on the `fast` clock.
//!
//! It trusts no file and syncs none. It has no supervisor, so any unplanned failure is an error.

mod processes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use rayon::prelude::*;
use signal_hook::consts::SIGCHLD;
use signal_hook::iterator::Signals;
use slotsim_clock::ClockTable;
use slotsim_control::layout::{Layout, create_directory, iter_nodes};
use slotsim_control::plan::Plan;
use slotsim_control::resources::read_thread_activity;
use slotsim_control::stopwatch::{ChangeTimer, Stopwatch};
use slotsim_machine::{EncodedNode, NodeDigest};
use slotsim_node::{DecodedGenesis, export_running_nodes, export_stopped_node, hash_running_nodes, load_states};
use slotsim_regeneration::Regenerator;
use slotsim_scenario::Scenario;
use slotsim_state::DigestCache;
use slotsim_store::read_disk_state;
use slotsim_switch::{Generation, Switch};
use slotsim_types::{Config, MonotonicTime, NodeId, ProtocolTime, Slot};
use slotsim_virtual::GuideState;

pub use self::processes::GuideMismatch;
use self::processes::{ClusterContext, NodeProcesses};
use super::clock::create_switch_settings;
use super::guide::Guide;
use super::node::{HostedNode, RestartBlocker};
use super::timeline::Timeline;
use super::watchdog::Watchdog;

const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// A batch of certificates costs a pairing for each group of validators, so a cluster with too few slots checks them singly.
const MAX_GROUPS_PER_SLOT: usize = 4;
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub struct LocalClusterOptions<'a> {
    /// It has the nodes' secret files, and no stores.
    pub layout: Layout,
    pub genesis: &'a DecodedGenesis,
    pub scenario: &'a Scenario,
    /// It runs in `layout`, and has the holdings of the start state.
    pub regenerator: Regenerator,
    pub start_slot: Slot,
    /// The cluster can be saved only at the start of this slot.
    pub end_slot: Slot,
    /// The time after which a node that does not answer is an error.
    pub node_timeout: Duration,
}

enum ClusterEvent {
    ChildChanged,
    BarrierReached,
    JobFinished,
}

/// What a job sees of the clock.
#[derive(Clone)]
pub struct ClockObserver {
    table: Arc<ClockTable>,
    has_failed: Arc<AtomicBool>,
}

impl ClockObserver {
    pub fn get_table(&self) -> Arc<ClockTable> {
        self.table.clone()
    }

    pub fn get_time(&self) -> ProtocolTime {
        self.table.get_time().max(self.table.get_watermark())
    }

    /// Returns once the event logs have every entry before `time`. Fails if the cluster fails first.
    pub fn wait_until(&self, time: ProtocolTime) -> Result<()> {
        while self.table.get_watermark() < time {
            ensure!(!self.has_failed.load(Ordering::Relaxed), "the cluster has failed");
            thread::sleep(CLOCK_POLL_INTERVAL);
        }
        Ok(())
    }
}

/// The nodes die with this value, and with the thread that uses it. The threads of its switch last as long as the process.
pub struct LocalCluster {
    context: Arc<ClusterContext>,
    scenario: Scenario,
    processes: NodeProcesses,
    timeline: Timeline,
    guide: Option<Guide>,
    start_slot: Slot,
    end_slot: Slot,
    observer: ClockObserver,
    event_sender: Sender<ClusterEvent>,
    events: Receiver<ClusterEvent>,
    watchdog: Watchdog,
    stopwatch: Stopwatch,
    /// The stopwatch's reading at the latest call of the watchdog.
    watched_at: Duration,
    /// Tells for how long the watermark has stood still without a node to wait for.
    idle_timer: ChangeTimer<(ProtocolTime, Option<Duration>)>,
}

impl LocalCluster {
    /// Creates the clock, which stands just before the start slot. [`LocalCluster::start_nodes`] must follow.
    pub fn create(options: LocalClusterOptions) -> Result<LocalCluster> {
        let LocalClusterOptions { layout, genesis, scenario, regenerator, start_slot, end_slot, node_timeout } =
            options;
        let config = genesis.config.clone();
        create_directory(&layout.get_host_directory(0))?;
        genesis.write_cache(&layout.get_genesis_cache_path(0))?;
        let ((event_sender, events), table) = (mpsc::channel(), Arc::new(ClockTable::create()?));
        let [start_time, end_time] = [start_slot, end_slot].map(|slot| config.get_slot_start(slot));
        table.set_barrier(start_time);
        table.set_save_time(end_time);
        table.set_checker_limit(end_time);
        table.set_held_bound(ProtocolTime::MAX, end_time);
        table.raise_published_slot(Slot(u64::MAX));
        table.raise_reached_time(start_time - 1);

        let (barrier_sender, signal_sender) = (event_sender.clone(), event_sender.clone());
        let on_barrier = Box::new(move || _ = barrier_sender.send(ClusterEvent::BarrierReached));
        let switch = Switch::start(create_switch_settings(&config, scenario, table.clone(), on_barrier)?, None)?;
        switch.rewind_clock(start_time, start_time);
        let mut signals = Signals::new([SIGCHLD])?;
        thread::spawn(move || signals.forever().try_for_each(|_| signal_sender.send(ClusterEvent::ChildChanged)));

        let plan = Plan {
            genesis_monotonic_time: Some(MonotonicTime::ZERO),
            failover_timeout: node_timeout,
            ..Plan::default()
        };
        let (timeline, observer) =
            (Timeline::new(scenario, &plan)?, ClockObserver { table: table.clone(), has_failed: Arc::default() });
        let context = Arc::new(ClusterContext { layout, config, plan, table, switch, regenerator });
        Ok(LocalCluster {
            processes: NodeProcesses::new(context.clone())?,
            context,
            scenario: scenario.clone(),
            timeline,
            guide: None,
            start_slot,
            end_slot,
            observer,
            event_sender,
            events,
            watchdog: Watchdog::default(),
            stopwatch: Stopwatch::start(),
            watched_at: Duration::ZERO,
            idle_timer: ChangeTimer::default(),
        })
    }

    pub fn get_observer(&self) -> ClockObserver {
        self.observer.clone()
    }

    pub fn get_regenerator(&self) -> &Regenerator {
        &self.context.regenerator
    }

    /// Selects the guided schedule. `state` is one at or before the start slot; `None` is that of genesis.
    ///
    /// The nodes then verify signatures in batches, so nothing counts before they have been saved at the end slot.
    pub fn start_guide(&mut self, state: Option<GuideState>) {
        let ClusterContext { config, switch, .. } = &*self.context;
        let slot_count = (self.end_slot.0 - self.start_slot.0) as usize;
        let allows_deferral = slot_count * MAX_GROUPS_PER_SLOT >= config.list_validator_groups().len();
        let nodes = iter_nodes(config).collect();
        self.guide = Some(Guide::start(switch.clone(), (&self.scenario, &[]), nodes, state, allows_deferral));
    }

    /// Returns a state of the guiding run from which a cluster at the end slot can start.
    pub fn find_guide_state(&self) -> Option<GuideState> {
        self.guide.as_ref()?.find_state(self.context.config.get_slot_start(self.end_slot) + 1)
    }

    /// Starts a process for each node. `states` is indexed by node, and is `None` at genesis. Returns the latest time until
    /// which the core of a node is busy.
    pub fn start_nodes(&mut self, states: Option<Vec<EncodedNode>>) -> Result<ProtocolTime> {
        let (context, slot) = (self.context.clone(), self.start_slot);
        let (config, start_time) = (&context.config, context.config.get_slot_start(slot));
        let mut busy_time = start_time;
        if let Some(states) = states {
            iter_nodes(config).try_for_each(|node| self.processes.spawn_node(node, true))?;
            let states = iter_nodes(config).zip(states).collect();
            let loaded_nodes = self.run_job(start_time, || load_states(&context.switch, slot, states))?;
            let nodes = &mut self.processes.nodes;
            for past in self.timeline.take_due_actions(start_time - 1) {
                nodes[past.node.as_usize()].faults.apply_action(past.action);
            }
            for (node, loaded) in nodes.iter_mut().zip(loaded_nodes) {
                node.leave_replay(node.faults, loaded.outcome);
                busy_time = busy_time.max(loaded.busy_time);
            }
        }
        self.processes.update_nodes()?;
        let node_hosts = vec![0; config.get_node_count()].into();
        context.switch.begin_generation(Generation { number: 1, members: [(0, 1)].into(), node_hosts });
        Ok(busy_time)
    }

    /// Runs the nodes until just before `time`, and `job` on another thread meanwhile. The faults at `time` wait for the next
    /// call. A failure of the cluster ends the requests and the [waits](ClockObserver::wait_until) of `job`.
    pub fn run_job<T: Send>(&mut self, time: ProtocolTime, job: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let ((result_sender, results), event_sender) = (mpsc::channel(), self.event_sender.clone());
        thread::scope(|scope| {
            scope.spawn(move || {
                _ = result_sender.send(job());
                _ = event_sender.send(ClusterEvent::JobFinished);
            });
            let result = self.supervise_job(time, &results);
            if result.is_err() {
                self.observer.has_failed.store(true, Ordering::Relaxed);
                self.processes.kill_nodes();
            }
            result
        })
    }

    fn supervise_job<T>(&mut self, time: ProtocolTime, results: &Receiver<Result<T>>) -> Result<T> {
        let mut value = None;
        loop {
            let has_reached_time = self.advance_clock(time)?;
            match results.try_recv() {
                Ok(Ok(result)) => value = Some(result),
                Ok(Err(error)) => return Err(self.find_cause(error)),
                Err(mpsc::TryRecvError::Disconnected) if value.is_none() => return Err(anyhow!("a job has panicked")),
                Err(_) => {}
            }
            if let Some(value) = value.take_if(|_| has_reached_time) {
                return Ok(value);
            }
            let first_event = self.events.recv_timeout(WATCH_INTERVAL).ok();
            let events = Vec::from_iter(first_event.into_iter().chain(self.events.try_iter()));
            if events.iter().any(|event| matches!(event, ClusterEvent::ChildChanged)) {
                self.processes.reap_nodes()?;
            }
            self.watch_nodes(has_reached_time)?;
        }
    }

    /// A node's exit has the true cause of the `error` of a job that has read its socket or its files.
    fn find_cause(&mut self, error: anyhow::Error) -> anyhow::Error {
        thread::sleep(WATCH_INTERVAL);
        self.processes.reap_nodes().err().unwrap_or(error)
    }

    /// Applies the faults that are due before `end_time`, and lets the clock run to the next ones. A crash or a restart therefore
    /// takes no protocol time. Returns whether the clock stands at `end_time`.
    fn advance_clock(&mut self, end_time: ProtocolTime) -> Result<bool> {
        let ClusterContext { config, table, switch, .. } = &*self.context;
        let watermark = self.context.get_watermark();
        if watermark < end_time {
            for action in self.timeline.take_due_actions(watermark) {
                let node = &mut self.processes.nodes[action.node.as_usize()];
                node.apply_action(action.action);
                node.add_disk_fault(config, action);
            }
        }
        if self.context.switch.has_generation() {
            self.processes.update_nodes()?;
        }
        let is_settled = self.processes.nodes.iter().all(HostedNode::is_settled);
        if is_settled && watermark >= table.get_barrier() && watermark < end_time {
            table.set_barrier(self.timeline.find_action_time(end_time));
            switch.notify_change();
        }
        Ok(is_settled && watermark >= end_time)
    }

    /// Kills the nodes that hang, whose exit is then an error. Fails if the clock stands still for no node and no barrier.
    fn watch_nodes(&mut self, is_at_barrier: bool) -> Result<()> {
        let (ClusterContext { config, plan, switch, .. }, nodes) = (&*self.context, &mut self.processes.nodes);
        let (now, timeout) = (self.stopwatch.read_time(), plan.failover_timeout);
        if now < self.watched_at + WATCH_INTERVAL / 2 {
            return Ok(());
        }
        self.watched_at = now;
        let (awaited_nodes, watermark, mismatch) = switch.read_scheduler(|scheduler| {
            let busy_nodes = nodes.iter().filter(|node| scheduler.is_busy(node.id));
            let counts = busy_nodes.map(|node| (node.id, scheduler.get_answer_count(node.id) + node.start_count));
            (BTreeMap::from_iter(counts), scheduler.get_watermark(), scheduler.get_mismatch())
        });
        if let Some(mismatch) = mismatch {
            return Err(GuideMismatch(format!("in slot {}, {mismatch}", config.get_slot_at(mismatch.arrival))).into());
        }
        // A node that waits for a shard answers the switch, and so never times out.
        self.context.regenerator.check_recipes()?;
        let read_activity = |id: NodeId| read_thread_activity(nodes[id.as_usize()].get_pid()?);
        // The cluster itself writes nothing that could show a stalled disk.
        let disk_write_count = now.as_nanos() as u64;
        let diagnosis = self.watchdog.diagnose_host(
            config,
            (&awaited_nodes, nodes.len()),
            read_activity,
            disk_write_count,
            timeout,
            now,
        );
        diagnosis.timed_out_nodes.into_iter().for_each(|id| nodes[id.as_usize()].end_hung_process());
        let is_idle = awaited_nodes.is_empty() && !is_at_barrier;
        let idle_duration = self.idle_timer.measure_age((watermark, (!is_idle).then_some(now)), now);
        ensure!(idle_duration < timeout, "the clock has stood at {watermark} ns for {timeout:?}");
        Ok(())
    }

    /// Returns the digest of each node at the end slot, which the clock must have reached. Completes the event logs.
    pub fn hash_nodes(&mut self) -> Result<Vec<NodeDigest>> {
        let cache = DigestCache::default();
        self.save_nodes(hash_running_nodes, |node| node.compute_digest(&cache))
    }

    /// Like [`LocalCluster::hash_nodes`], and returns the states.
    pub fn export_nodes(&mut self) -> Result<Vec<EncodedNode>> {
        self.save_nodes(export_running_nodes, |node| node)
    }

    fn save_nodes<T: Send>(
        &mut self,
        save_running_nodes: impl Fn(&Switch, &Config, Slot, &[NodeId]) -> Result<Vec<T>> + Sync,
        convert_stopped_node: impl Fn(EncodedNode) -> T + Sync,
    ) -> Result<Vec<T>> {
        let (context, slot) = (self.context.clone(), self.end_slot);
        let (running, stopped): (Vec<_>, Vec<_>) = self.processes.nodes.iter().partition(|node| node.is_listening());
        let running = Vec::from_iter(running.iter().map(|node| node.id));
        let stopped =
            Vec::from_iter(stopped.iter().map(|it| (it.id, it.restart_blocker == Some(RestartBlocker::DiskFull))));
        let ClusterContext { config, switch, .. } = &*context;
        let save_stopped_node = |(node, has_failed_write)| {
            let directory = context.get_node_arguments(node).data_directory;
            let disk = read_disk_state(&directory, config, node, context.connect_backup(node)?)?;
            Ok((node, convert_stopped_node(export_stopped_node(switch, config, slot, (node, disk), has_failed_write)?)))
        };
        self.run_job(config.get_slot_start(slot), || {
            let mut values: BTreeMap<_, _> = stopped.into_par_iter().map(save_stopped_node).collect::<Result<_>>()?;
            values.extend(running.iter().copied().zip(save_running_nodes(switch, config, slot, &running)?));
            running.iter().try_for_each(|&node| context.check_deferred_count(node))?;
            Ok(values.into_values().collect())
        })
    }

    /// Ends the processes. Their files stay readable through the regenerator until this value is dropped.
    pub fn stop_nodes(&mut self) {
        self.guide = None;
        self.processes.kill_nodes();
    }
}
