//! Hands the machine its events in order, as far as each grant allows.

use super::connection::{SwitchConnection, SwitchMessage};
use super::engine::{EngineState, LiveEngine};
use super::replay::gate_replay_end;
use crate::encoding::decode_arrival;
use crate::process::{MAX_BATCH_DURATION, Process};
use crate::{Command, NodeError};
use anyhow::{Result, ensure};
use slotsim_clock::get_monotonic_time;
use slotsim_machine::{Engine, EventKind, Machine, Model, PendingEvent, iter_retrieval_events};
use slotsim_state::Saveable;
use slotsim_store::Store;
use slotsim_switch::{NodeReport, Packet, Route};
use slotsim_types::{BackgroundResult, Config, Input, ProtocolTime, Slot, StoredState, Timer};
use std::sync::Arc;

/// Faults and retrievals are queued this many slots ahead, so that a node with other events needs no grant to load them.
const LOADED_SLOT_COUNT: u64 = 3;

#[derive(Saveable)]
pub struct DriverState {
    pub machine: Machine<()>,
    /// The time of the latest event.
    now: ProtocolTime,
    /// The horizon of the latest grant.
    pub horizon: ProtocolTime,
    /// The faults and the retrievals of earlier slots are queued.
    pub first_unloaded_slot: Slot,
}

impl DriverState {
    pub fn new(config: &Config, machine: Machine<()>, start_time: ProtocolTime) -> DriverState {
        DriverState {
            machine,
            now: start_time,
            horizon: start_time - 1,
            first_unloaded_slot: config.get_slot_at(start_time),
        }
    }
}

pub struct ModelDriver<'a> {
    pub model: Arc<Model>,
    pub state: DriverState,
    pub engine: LiveEngine<'a>,
    pub has_unpublished_state: bool,
}

/// What remains of a driver whose node has stopped, with the report that holds the clock until its process has ended.
type StoppedNode<'a> = (&'a mut Process, &'a mut SwitchConnection, NodeReport);

impl<'a> ModelDriver<'a> {
    pub fn start(
        process: &'a mut Process,
        connection: &'a mut SwitchConnection,
        (mut store, stored_state): (Store, Option<Box<StoredState>>),
        start_time: ProtocolTime,
    ) -> Result<ModelDriver<'a>, NodeError> {
        process.record_start(start_time, &mut store).map_err(NodeError::Disk)?;
        let environment = &process.environment;
        let (model, mut machine) =
            (environment.get_model(), Machine::new(process.id, environment.get_clock_skew(), ()));
        let start = machine.boot(
            &model,
            &environment.get_schedule(),
            environment.create_node(),
            start_time,
            stored_state.is_some(),
        );
        let mut engine = LiveEngine::new(process, connection, store, EngineState::new(start_time), start_time);
        engine.stored_state = stored_state.map(|state| *state);
        engine.queue_event(start);
        Ok(ModelDriver::new(DriverState::new(&model.config, machine, start_time), engine))
    }

    pub fn new(state: DriverState, engine: LiveEngine<'a>) -> ModelDriver<'a> {
        ModelDriver { model: engine.process.environment.get_model(), state, engine, has_unpublished_state: false }
    }

    pub fn apply_command(&mut self, command: Command) -> Result<()> {
        self.engine.apply_command(command)?;
        self.state.machine.forget_crash_time();
        Ok(())
    }

    /// Blocks until the next frame. Meanwhile it tells the API whether the node has the payloads that clients request.
    pub fn read_frame(&mut self) -> Result<Option<SwitchMessage>> {
        let (LiveEngine { process, connection, .. }, node) = (&mut self.engine, &self.state.machine.process);
        connection
            .wait_for_frame(&process.notifier, || process.api.answer_lookups(|id| node.as_ref()?.find_payload(id)))?;
        connection.read_frame()
    }

    /// Returns whether the process must end, because a fault has stopped the node outside a replay.
    pub fn is_stopped(&self) -> bool {
        self.state.machine.process.is_none() && !self.engine.process.is_replaying()
    }

    /// Handles events up to `horizon`. It returns early rather than keep other nodes waiting for messages that are ready.
    pub fn run_until(&mut self, horizon: ProtocolTime, packets: &[Packet]) -> Result<(), NodeError> {
        packets.iter().try_for_each(|packet| self.queue_arrival(packet))?;
        self.state.horizon = self.state.horizon.max(horizon);
        self.load_events();
        let started_at = get_monotonic_time();
        while !self.is_stopped() && self.get_next_time() <= horizon {
            let completion = self.engine.iter_events().next().and_then(|(_, event)| get_completion(event));
            let may_block = matches!(completion, Some(Input::Flushed | Input::ProofComputed(_)));
            if !self.engine.outbox.is_empty() && (may_block || get_monotonic_time() - started_at > MAX_BATCH_DURATION) {
                break;
            }
            self.handle_next_event()?;
        }
        Ok(())
    }

    /// Returns whether the node has handled every event before `time`, and no other.
    pub fn is_at_barrier(&self, time: ProtocolTime) -> bool {
        self.state.horizon < time && time <= self.get_next_time()
    }

    fn queue_arrival(&mut self, packet: &Packet) -> Result<()> {
        let (Route { from, arrival, order, .. }, horizon) = (packet.route, self.state.horizon);
        ensure!(
            arrival > horizon,
            "a message of node {from} arrives at {arrival} ns, within the earlier horizon {horizon} ns"
        );
        let PendingEvent { input, kind } = decode_arrival(&self.model.config, packet)?.event;
        *self.engine.schedule_event(arrival, order, kind) = input;
        Ok(())
    }

    fn load_events(&mut self) {
        let config = &*self.model.config;
        while self.state.first_unloaded_slot < config.get_slot_at(self.state.horizon + 1) + LOADED_SLOT_COUNT {
            let events = iter_retrieval_events(config, self.state.first_unloaded_slot);
            let events = events.filter(|event| event.node == self.state.machine.id && event.time >= self.state.now);
            events.for_each(|event| self.engine.queue_event(event));
            self.state.first_unloaded_slot = self.state.first_unloaded_slot + 1;
            self.engine.load_fault_actions(config.get_slot_start(self.state.first_unloaded_slot));
        }
    }

    /// Returns the horizon that the next event needs. The clock stops just before a crash until the agent has killed the
    /// process, so the node handles its crash at that earlier horizon. No other event lies in between. In a replay no process is killed,
    /// and a state is saved before the crashes of its instant.
    pub fn get_next_time(&self) -> ProtocolTime {
        let LiveEngine { calendar, process, .. } = &self.engine;
        let is_kill = |&time: &ProtocolTime| !process.is_replaying() && !process.clock.is_save_time(time);
        let kill_time = calendar.find_crash_time(self.state.machine.id).filter(is_kill);
        let limit = kill_time.unwrap_or(calendar.get_horizon()) - 1;
        // An obsolete timer needs no grant of its own. It stays queued, because an earlier message can make it necessary again.
        let mut events = self.engine.iter_events().skip_while(|(_, event)| self.is_obsolete_timer(event));
        events.next().map_or(limit, |(time, _)| time.min(limit))
    }

    pub fn handle_next_event(&mut self) -> Result<(), NodeError> {
        let (time, order) = self.engine.pop_event().expect("an event is due");
        let completion = get_completion(self.engine.get_event());
        let is_deadline = matches!(completion, Some(Input::Timer(Timer::Deadline(_))));
        self.engine.process.has_rebuilt |=
            matches!(completion, Some(Input::BackgroundCompleted(BackgroundResult::Rebuilt { .. })));
        (self.state.now, self.has_unpublished_state) = (time, true);
        self.engine.advance_log_time(time);
        self.engine.process.environment.set_event_time(time);
        self.engine.process.update_deferral(time)?;
        self.state.machine.handle_event(&self.model, &mut self.engine, time, order)?;
        self.report_store_findings(is_deadline)
    }

    /// Runs the scrub, and tells the node of shards that have survived a restart from a damaged disk.
    fn report_store_findings(&mut self, is_deadline: bool) -> Result<(), NodeError> {
        let (time, engine) = (self.engine.get_log_time(), &mut self.engine);
        if is_deadline {
            let lost_payloads = engine.process.run_maintenance(time, &mut engine.store)?;
            assert!(lost_payloads.is_empty(), "a store with a backup has reported lost shards");
        }
        for input in engine.store.take_found_shards().into_iter().map(Input::ShardFound) {
            self.state.machine.handle_unplanned_input(&self.model, engine, self.state.now, input)?;
        }
        if let Some(node) =
            self.state.machine.process.as_deref().filter(|_| is_deadline && !self.state.machine.is_paused())
        {
            engine.process.log_complete_custody(engine.get_log_time(), node, &engine.store);
        }
        Ok(())
    }

    /// Ends a grant: writes its events to the log, shows its results to clients, and then releases its messages.
    pub fn send_report(&mut self) -> Result<NodeReport, NodeError> {
        let next_time = self.get_next_time();
        self.engine.log_traffic_before(next_time);
        // A crash cuts the outputs of a handler, after which the node's status can describe writes that never happened.
        let is_cut = self
            .engine
            .calendar
            .find_crash_time(self.state.machine.id)
            .is_some_and(|time| time <= self.state.machine.get_busy_time());
        let changed_node = self.state.machine.get_started_process().filter(|_| self.has_unpublished_state && !is_cut);
        let (time, LiveEngine { process, store, connection, outbox, .. }) =
            (self.engine.get_log_time(), &mut self.engine);
        // The clock passes the end of a replay only after every node of the run has verified and stored its own.
        if self.state.horizon < process.replay_end_time {
            process.write_log(time, changed_node)?;
        } else {
            process.finish_batch(time, changed_node, store)?;
            process.api.set_paused(self.state.machine.is_paused());
            self.has_unpublished_state = false;
        }
        let next_time = gate_replay_end(process, store, self.state.horizon, next_time)?;
        let report = NodeReport { next_time, last_time: self.state.now, ..NodeReport::default() };
        release_messages(process, connection, outbox, report)
    }

    /// Like [`ModelDriver::send_report`] for a node that [is stopped](ModelDriver::is_stopped).
    pub fn send_final_report(mut self) -> Result<StoppedNode<'a>, NodeError> {
        let mut outbox = std::mem::take(&mut self.engine.outbox);
        let (process, connection, report) = self.close_store()?;
        let report = release_messages(process, connection, &mut outbox, report)?;
        Ok((process, connection, report))
    }

    /// Closes the store of a node that [is stopped](ModelDriver::is_stopped).
    pub fn close_store(mut self) -> Result<StoppedNode<'a>, NodeError> {
        self.engine.log_traffic_before(ProtocolTime::MAX);
        let (LiveEngine { process, store, connection, .. }, DriverState { machine, now, .. }) =
            (self.engine, self.state);
        process.api.set_paused(true);
        process.verify_deferred_signatures()?;
        process.write_log(now, None)?;
        connection.report_wait()?;
        store.close_sealed()?;
        let (next_time, has_failed_write) = (now.max(process.replay_end_time), machine.has_failed_write());
        Ok((process, connection, NodeReport { next_time, last_time: now, has_failed_write, ..NodeReport::default() }))
    }

    fn is_obsolete_timer(&self, event: &PendingEvent) -> bool {
        let Some(&Input::Timer(timer)) = get_completion(event) else { return false };
        self.state.machine.process.as_ref().is_some_and(|node| node.is_timer_obsolete(timer))
    }
}

fn get_completion(event: &PendingEvent) -> Option<&Input> {
    matches!(event.kind, EventKind::Completion { .. }).then_some(&event.input)
}

/// Sends `report`, with the published status added, and the messages in `outbox`.
fn release_messages(
    process: &Process,
    connection: &mut SwitchConnection,
    outbox: &mut Vec<(Route, Input)>,
    mut report: NodeReport,
) -> Result<NodeReport, NodeError> {
    (report.is_caught_up, report.is_repaired) = (process.published_status.is_caught_up, process.is_repaired);
    report.saved_slot = process.published_status.saved_slot;
    let messages = outbox.drain(..).map(|(route, input)| match input {
        Input::Message { message, .. } => (route, message),
        _ => unreachable!("the model sends only messages"),
    });
    connection.send_report(report, messages)?;
    Ok(report)
}
