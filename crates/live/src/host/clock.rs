//! A host's protocol clock: its table, the processes that it wakes, and the keeper's thread.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering};
use std::sync::mpsc::Sender;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use nix::sys::signal::kill;
use nix::unistd::Pid;
use slotsim_clock::{ClockMode, ClockTable, Keeper, KeeperSettings, get_monotonic_time};
use slotsim_node::WAKE_SIGNAL;
use slotsim_scenario::Scenario;
use slotsim_types::{Config, Nanos, NodeId};

use super::agent::AgentEvent;
use crate::plan::Plan;

/// The window and the step of the horizon are the slot length divided by these (`journal/protocol-clock.md`).
const WINDOW_DIVISOR: Nanos = 300;
const STEP_DIVISOR: Nanos = 600;

pub struct ProtocolClock {
    pub table: Arc<ClockTable>,
    pub settings: KeeperSettings,
    /// Set when the clock starts, for the keeper of one of several hosts.
    pub start_signal: OnceLock<()>,
    /// By node; 0 for one without a process on this host.
    pids: Vec<AtomicI32>,
    has_peers: bool,
    is_stopped: AtomicBool,
}

impl ProtocolClock {
    /// Returns a clock that stands at the start of this attempt or at a later `min_time`; `None` for a run on the wall clock.
    pub fn create(
        config: &Config,
        scenario: &Scenario,
        plan: &Plan,
        host_index: usize,
        min_time: Nanos,
    ) -> io::Result<Option<Arc<Self>>> {
        if plan.clock == ClockMode::Wall {
            return Ok(None);
        }
        let slot_duration = config.timing.slot_duration;
        let settings = KeeperSettings {
            slot_duration,
            window: slot_duration / WINDOW_DIVISOR,
            step: slot_duration / STEP_DIVISOR,
            lookahead: scenario.get_topology().get_min_latency(),
            is_paced: plan.clock == ClockMode::Paced,
        };
        let start_time = config.get_slot_start(plan.get_start_slot(config)).max(min_time);
        let table =
            ClockTable::create_for_host(config.get_node_count(), (host_index, plan.get_host_count()), start_time);
        Ok(Some(Arc::new(ProtocolClock {
            table: Arc::new(table?),
            settings,
            pids: (0..config.get_node_count()).map(|_| AtomicI32::new(0)).collect(),
            has_peers: !plan.hosts.is_empty(),
            start_signal: OnceLock::new(),
            is_stopped: AtomicBool::new(false),
        })))
    }

    pub fn set_pid(&self, node: NodeId, pid: Option<Pid>) {
        self.pids[node.as_usize()].store(pid.map_or(0, Pid::as_raw), Ordering::Relaxed);
    }

    /// Starts the keeper, which sends an event whenever the clock has reached the agent's barrier.
    pub fn start_keeper(self: &Arc<Self>, events: Sender<AgentEvent>) -> io::Result<()> {
        if self.has_peers {
            self.start_signal.get_or_init(|| ());
            return Ok(());
        }
        let clock = self.clone();
        let run = move || {
            let mut keeper = Keeper::new(clock.table.clone(), clock.settings, get_monotonic_time());
            let mut reported_barrier = None;
            while !clock.is_stopped() {
                let delay = keeper.advance_clock(get_monotonic_time(), |node| clock.wake_node(node));
                clock.report_reached_barrier(&mut reported_barrier, &events);
                thread::sleep(Duration::from_nanos(delay as u64));
            }
        };
        thread::Builder::new().name("keeper".into()).spawn(run).map(drop)
    }

    pub fn wake_node(&self, node: NodeId) {
        let pid = self.pids[node.as_usize()].load(Ordering::Relaxed);
        if pid > 0 {
            // The process may have just ended.
            let _ = kill(Pid::from_raw(pid), WAKE_SIGNAL);
        }
    }

    /// Sends an event if the clock has reached a barrier other than `reported_barrier`, and updates that.
    pub fn report_reached_barrier(&self, reported_barrier: &mut Option<Nanos>, events: &Sender<AgentEvent>) {
        let barrier = self.table.find_reached_barrier();
        if barrier.is_some() && std::mem::replace(reported_barrier, barrier) != barrier {
            let _ = events.send(AgentEvent::BarrierReached);
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    pub fn stop_keeper(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}
