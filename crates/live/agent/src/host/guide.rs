//! The thread of the guiding run, which predicts the order of this host's messages for the guided schedule.
//!
//! The scheduler never waits for it. While the prediction is behind the clock, the nodes run as on the conservative schedule.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use slotsim_console::eprintln;
use slotsim_scenario::{FaultChange, FaultCommand, Scenario};
use slotsim_switch::Switch;
use slotsim_types::{Nanos, NodeId, ProtocolTime};
use slotsim_virtual::{GuideState, GuidingRun, run_guide};

use super::cancellation::{CancellationGuard, CancellationToken};

/// The run saves its state before each slot that is a multiple of this, so the states of all hosts are equal.
const SAVE_INTERVAL_SLOTS: u64 = 32;
/// It stays at most this many slots ahead of the watermark, which covers the time of a save.
const MAX_LEAD_SLOT_COUNT: Nanos = 8;
/// Each host repeats the whole run, and its threads wait for each other, so more of them only cost CPU time
/// (`journal/decisions/many-machines.md`).
const NODES_PER_THREAD: usize = 5000;
const MAX_THREAD_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// For tests of a mismatch: the kind and the options of a fault that only the guiding run has, as for `slotsim fault`.
const FAULT_VARIABLE: &str = "SLOTSIM_GUIDE_FAULT";

/// Dropping it ends the thread.
pub struct Guide {
    switch: Arc<Switch>,
    scenario: Scenario,
    nodes: Arc<[NodeId]>,
    allows_deferral: bool,
    command_count: usize,
    /// The last one that the watermark has passed, and the later ones. Only the current thread has a handle.
    states: Arc<Mutex<Vec<GuideState>>>,
    guard: CancellationGuard,
}

impl Guide {
    /// Predicts for `nodes` from `state`, or else from time 0. It follows a rewind of the clock to a later time.
    ///
    /// With `allows_deferral`, the clock's table gets the slots in which the run rejects no signature. No fault command may follow
    /// then. The run ends at the table's save time.
    pub fn start(
        switch: Arc<Switch>,
        (scenario, commands): (&Scenario, &[FaultCommand]),
        nodes: Arc<[NodeId]>,
        state: Option<GuideState>,
        allows_deferral: bool,
    ) -> Guide {
        let id = switch.update_scheduler(|scheduler| scheduler.enable_guide(scenario.get_settings().timing.slot.0));
        let (scenario, (states, guard)) = (scenario.clone(), Default::default());
        let mut guide = Guide { switch, scenario, nodes, allows_deferral, command_count: 0, states, guard };
        guide.spawn_thread(id, commands, Vec::from_iter(state));
        guide
    }

    /// Rewinds the run if there are new `commands`. None of those takes effect by `bound`, which the clock has not passed.
    pub fn update_commands(&mut self, commands: &[FaultCommand], bound: ProtocolTime) {
        if commands.len() != self.command_count {
            let id = self.switch.update_scheduler(|scheduler| scheduler.truncate_guide(bound + 1));
            let states = self.states.lock().iter().filter(|state| state.reached_time <= bound).cloned().collect();
            self.spawn_thread(id, commands, states);
        }
    }

    /// Returns the state for a checkpoint at `time`.
    pub fn find_state(&self, time: ProtocolTime) -> Option<GuideState> {
        self.states.lock().iter().rfind(|state| state.reached_time < time).cloned()
    }

    fn spawn_thread(&mut self, id: u64, commands: &[FaultCommand], states: Vec<GuideState>) {
        (self.command_count, self.states, self.guard) = (commands.len(), Arc::new(states.into()), Default::default());
        let (switch, nodes, states) = (self.switch.clone(), self.nodes.clone(), self.states.clone());
        let predictor = Predictor {
            id,
            switch,
            nodes,
            states,
            allows_deferral: self.allows_deferral,
            token: self.guard.create_token(),
        };
        let (scenario, commands) = (self.scenario.clone(), commands.to_vec());
        let run_thread = move || {
            if let Err(error) = predictor.run_until_cancelled(&scenario, commands) {
                eprintln!("warning: the guiding run has failed, so the schedule is conservative: {error:#}");
            }
        };
        thread::Builder::new().name("guide".into()).spawn(run_thread).expect("the preflight has counted the thread");
    }
}

struct Predictor {
    id: u64,
    switch: Arc<Switch>,
    nodes: Arc<[NodeId]>,
    states: Arc<Mutex<Vec<GuideState>>>,
    allows_deferral: bool,
    token: CancellationToken,
}

impl Predictor {
    fn run_until_cancelled(&self, scenario: &Scenario, mut commands: Vec<FaultCommand>) -> Result<()> {
        if let Ok(text) = std::env::var(FAULT_VARIABLE) {
            let (kind, options) = text.split_once(' ').unwrap_or((&text, ""));
            let options = Vec::from_iter(options.split_whitespace().map(String::from));
            commands
                .insert(0, FaultCommand { time: ProtocolTime::ZERO, change: FaultChange::parse_add(kind, &options)? });
        }
        let (slot_duration, start) = (scenario.get_settings().timing.slot.0, self.states.lock().last().cloned());
        let scenario = scenario.with_fault_commands(&commands)?;
        let max_thread_count = (thread::available_parallelism()?.get() / 2).clamp(1, MAX_THREAD_COUNT);
        let thread_count = (scenario.get_topology().get_node_count() / NODES_PER_THREAD).clamp(1, max_thread_count);
        Ok(run_guide(&scenario, start.as_ref(), thread_count, |run| self.handle_slot(run, slot_duration))?)
    }

    fn handle_slot(&self, run: &mut GuidingRun, slot_duration: Nanos) -> ControlFlow<()> {
        let table = self.switch.get_table();
        if self.allows_deferral && !run.take_rejection_flag() {
            table.allow_deferral(run.next_slot - 1);
        }
        let get_times = |&node: &NodeId| (node, &run.get_order(node).arrivals[..], &run.get_order(node).send_times[..]);
        let (end_time, nodes) = (run.get_end_time(), self.nodes.iter().map(get_times));
        self.switch.update_scheduler(|scheduler| scheduler.extend_guide(self.id, end_time, nodes));
        let get_watermark = || self.switch.read_scheduler(|scheduler| scheduler.get_watermark());
        if run.next_slot.0.is_multiple_of(SAVE_INTERVAL_SLOTS) {
            let (state, watermark) = (run.save_state(), get_watermark());
            let mut states = self.states.lock();
            states.push(state);
            let obsolete_count = states.iter().rposition(|state| state.reached_time < watermark).unwrap_or(0);
            states.drain(..obsolete_count);
        }
        while !self.token.is_cancelled() && end_time != table.get_save_time() {
            if end_time < get_watermark() + MAX_LEAD_SLOT_COUNT * slot_duration {
                return ControlFlow::Continue(());
            }
            thread::sleep(POLL_INTERVAL);
        }
        ControlFlow::Break(())
    }
}
