//! A host's protocol clock: its table, the descriptors that wake its nodes, and the keeper's thread.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Sender;
use std::thread;
use std::time::Duration;

use nix::libc;
use slotsim_clock::{ClockMode, ClockTable, Keeper, KeeperSettings, get_monotonic_time};
use slotsim_node::{Notifier, WAKE_DESCRIPTOR};
use slotsim_scenario::Scenario;
use slotsim_types::{Config, Nanos, NodeId};

use super::agent::AgentEvent;
use crate::plan::Plan;

/// The window and the step of the horizon are the slot length divided by these (`journal/protocol-clock.md`).
const WINDOW_DIVISOR: Nanos = 300;
const STEP_DIVISOR: Nanos = 600;

pub struct ProtocolClock {
    pub table: Arc<ClockTable>,
    settings: KeeperSettings,
    notifiers: BTreeMap<NodeId, Notifier>,
    is_stopped: AtomicBool,
}

impl ProtocolClock {
    /// Returns a clock that stands at the start of this attempt; `None` for a run on the wall clock.
    pub fn create(
        config: &Config,
        scenario: &Scenario,
        plan: &Plan,
        nodes: &[NodeId],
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
        let start_time = config.get_slot_start(plan.get_start_slot(config));
        let table = Arc::new(ClockTable::create(config.get_node_count(), start_time)?);
        let notifiers = nodes.iter().map(|&node| Ok((node, Notifier::new()?))).collect::<io::Result<_>>()?;
        Ok(Some(Arc::new(ProtocolClock { table, settings, notifiers, is_stopped: AtomicBool::new(false) })))
    }

    /// Makes the process of `command` inherit the descriptor that wakes `node`.
    pub fn pass_wake_descriptor(&self, node: NodeId, command: &mut Command) {
        // The agent has opened other files before, so this is not `WAKE_DESCRIPTOR` itself, and the copy survives `exec`.
        let descriptor = self.notifiers[&node].as_raw_fd();
        let duplicate = move || {
            // SAFETY: `dup2` takes no pointer, and the descriptor that it replaces would be closed by `exec`.
            nix::errno::Errno::result(unsafe { libc::dup2(descriptor, WAKE_DESCRIPTOR) })?;
            Ok(())
        };
        // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
        unsafe { command.pre_exec(duplicate) };
    }

    /// Starts the keeper, which sends an event whenever the clock has reached the agent's barrier.
    pub fn start_keeper(self: &Arc<Self>, events: Sender<AgentEvent>) -> io::Result<()> {
        let clock = self.clone();
        let run = move || {
            let mut keeper = Keeper::new(clock.table.clone(), clock.settings, get_monotonic_time());
            let mut reported_barrier = None;
            while !clock.is_stopped.load(Ordering::Relaxed) {
                let delay = keeper.advance_clock(get_monotonic_time(), |node| clock.notifiers[&node].set_readable());
                let barrier = clock.table.find_reached_barrier();
                if barrier.is_some() && std::mem::replace(&mut reported_barrier, barrier) != barrier {
                    let _ = events.send(AgentEvent::BarrierReached);
                }
                thread::sleep(Duration::from_nanos(delay as u64));
            }
        };
        thread::Builder::new().name("keeper".into()).spawn(run).map(drop)
    }

    pub fn stop_keeper(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}
