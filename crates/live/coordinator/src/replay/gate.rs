//! Keeps the check from reading event logs and stores while a replay changes them.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slotsim_control::host_state::HostState;
use slotsim_replication::SupervisorHandle;
use slotsim_supervisor::{GenerationId, Input};
use slotsim_types::{Nanos, ProtocolTime};

use crate::remote::ClusterClient;
use crate::shared_plan::SharedPlan;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A replay ends at the first time from that of its start entry on at which no node action is due, so within this time.
const MAX_REPLAY_OVERRUN: Nanos = 1000;

pub struct ReplayGate {
    pub(super) plan: Arc<SharedPlan>,
    /// `None` on one machine.
    cluster_client: Option<Arc<ClusterClient>>,
    /// The latest generation that may replay, and whether the gate has been closed since.
    state: Mutex<(GenerationId, bool)>,
    /// The limit that the check has asked for, and the one that the latest replay needs.
    clock_limits: Mutex<(ProtocolTime, ProtocolTime)>,
    interrupt: Arc<AtomicBool>,
    has_failed: AtomicBool,
    pub supervisor: OnceLock<SupervisorHandle>,
    /// The start of a stall that nothing has recorded yet. The next replay includes it in its cost, also if the clock has
    /// moved just before the gate closed.
    pub unrecorded_stall_start: Mutex<Option<Instant>>,
}

impl ReplayGate {
    pub fn new(
        plan: Arc<SharedPlan>,
        cluster_client: Option<Arc<ClusterClient>>,
        interrupt: Arc<AtomicBool>,
    ) -> Arc<ReplayGate> {
        let (state, clock_limits, has_failed) = Default::default();
        Arc::new(ReplayGate {
            plan,
            cluster_client,
            state,
            clock_limits,
            interrupt,
            has_failed,
            supervisor: OnceLock::new(),
            unrecorded_stall_start: Mutex::default(),
        })
    }

    /// Call before any host can start a replay in `generation`.
    pub fn close_before(&self, generation: GenerationId) {
        *self.state.lock() = (generation, true);
    }

    /// Returns `None` during a replay. A read is valid if this returns the same generation before and after it.
    pub fn get_open_generation(&self) -> Option<GenerationId> {
        let (generation, is_closed) = *self.state.lock();
        let has_opened = is_closed && self.have_hosts_reached(generation);
        let mut state = self.state.lock();
        state.1 &= !(has_opened && state.0 == generation);
        (!state.1).then_some(state.0)
    }

    /// Returns `None` if the run ends first.
    pub fn wait_until_open(&self) -> Option<GenerationId> {
        loop {
            let generation = self.get_open_generation();
            if generation.is_some() || self.has_run_ended() {
                return generation;
            }
            sleep(POLL_INTERVAL);
        }
    }

    /// Returns once the next generation has started, or the run has ended.
    pub fn request_replay(&self) {
        let (Some(supervisor), generation) = (self.supervisor.get(), self.plan.get_copy().generation) else { return };
        supervisor.send_input(Input::RequestRecovery);
        while self.plan.get_copy().generation == generation && !self.has_run_ended() {
            sleep(POLL_INTERVAL);
        }
    }

    /// Returns whether a read of the hosts can fail only because the run is stopping.
    pub fn is_run_stopping(&self) -> bool {
        self.has_run_ended() || self.cluster_client.as_ref().is_some_and(|client| client.is_unreachable())
    }

    fn has_run_ended(&self) -> bool {
        self.interrupt.load(Ordering::Relaxed) || self.has_failed.load(Ordering::Relaxed)
    }

    /// Ends the waits for a replay and for hosts, as an interruption does.
    pub fn abandon_waits(&self) {
        self.has_failed.store(true, Ordering::Relaxed);
        self.cluster_client.iter().for_each(|client| client.abandon_waits());
    }

    /// Lets the protocol clock run to `limit`.
    pub fn set_checker_limit(&self, limit: ProtocolTime) {
        self.update_clock_limits(|limits| limits.0 = limit);
    }

    /// Lets a replay reach `time`, although the check waits for it. With a `held_end` it ends there instead, and the actions at
    /// that time wait for the check.
    pub fn set_replay_end(&self, time: ProtocolTime, held_end: Option<ProtocolTime>) {
        self.update_clock_limits(|limits| limits.1 = held_end.map_or(time + MAX_REPLAY_OVERRUN, |end| end - 1));
    }

    fn update_clock_limits(&self, change: impl FnOnce(&mut (ProtocolTime, ProtocolTime))) {
        let (plan, mut limits) = (self.plan.get_copy(), self.clock_limits.lock());
        change(&mut limits);
        let limit = limits.0.max(limits.1);
        if let Some(table) = plan.clock_table.as_ref().filter(|table| table.get_checker_limit() != limit) {
            table.set_checker_limit(limit);
            self.cluster_client.iter().for_each(|client| client.set_checker_limit(limit));
        }
    }

    /// Returns whether every member runs `generation` or a later one, and has finished its replay.
    fn have_hosts_reached(&self, generation: GenerationId) -> bool {
        let plan = self.plan.get_copy();
        let is_current = |state: &HostState| state.generation == Some(plan.generation) && state.replay_time.is_none();
        plan.is_admitted()
            && plan.generation.number >= generation.number
            && match &self.cluster_client {
                Some(client) => plan.iter_members().all(|index| is_current(&client.get_contact(index).report.state)),
                None => HostState::read(&self.plan.layout, 0).is_ok_and(|state| is_current(&state)),
            }
    }
}
