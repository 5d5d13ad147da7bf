//! Hands the machine its events in order, as far as each grant allows.

use super::connection::{SwitchConnection, decode_message};
use super::engine::LiveEngine;
use crate::event_loop::MAX_BATCH_DURATION;
use crate::process::Process;
use crate::{Command, NodeError};
use anyhow::{Result, anyhow, ensure};
use slotsim_clock::get_monotonic_time;
use slotsim_machine::{Engine, EventKind, FaultCalendar, Machine, Model, PendingEvent, iter_retrieval_events};
use slotsim_store::Store;
use slotsim_switch::{NodeReport, Packet, Route};
use slotsim_types::{BackgroundResult, Input, Nanos, Slot, StoredState, Timer};
use std::sync::Arc;

/// Faults and retrievals are queued this many slots ahead, so that a node with other events needs no grant to load them.
const LOADED_SLOT_COUNT: u64 = 3;

pub struct ModelDriver<'a> {
    model: Arc<Model>,
    machine: Machine<()>,
    pub engine: LiveEngine<'a>,
    /// The time of the latest event.
    now: Nanos,
    /// The horizon of the latest grant.
    horizon: Nanos,
    /// The faults and the retrievals of earlier slots are queued.
    first_unloaded_slot: Slot,
    has_unpublished_state: bool,
}

impl<'a> ModelDriver<'a> {
    pub fn start(
        process: &'a mut Process,
        connection: &'a mut SwitchConnection,
        (mut store, stored_state): (Store, Option<Box<StoredState>>),
        start_time: Nanos,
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
        let mut engine = LiveEngine::new(process, connection, (store, *stored_state.unwrap_or_default()), start_time);
        engine.queue_event(start);
        Ok(ModelDriver {
            first_unloaded_slot: model.config.get_slot_at(start_time),
            model,
            machine,
            engine,
            now: start_time,
            horizon: start_time - 1,
            has_unpublished_state: false,
        })
    }

    pub fn apply_command(&mut self, command: Command) -> Result<()> {
        self.engine.process.apply_command(command)?;
        let loaded_time = self.engine.calendar.get_horizon();
        self.engine.calendar = FaultCalendar::new(self.engine.process.environment.get_schedule(), self.now);
        self.engine.load_fault_actions(loaded_time);
        self.machine.forget_crash_time();
        Ok(())
    }

    /// Tells the API whether the node has the payloads that clients have requested. It changes no state.
    pub fn answer_lookups(&self) {
        self.engine.process.api.answer_lookups(|id| self.machine.process.as_ref()?.find_payload(id));
    }

    /// Returns whether a fault has stopped the node.
    pub fn is_stopped(&self) -> bool {
        self.machine.process.is_none()
    }

    /// Handles events up to `horizon`. It returns early rather than keep other nodes waiting for messages that are ready.
    pub fn run_until(&mut self, horizon: Nanos, packets: &[Packet]) -> Result<(), NodeError> {
        packets.iter().try_for_each(|packet| self.queue_arrival(packet))?;
        self.horizon = self.horizon.max(horizon);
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

    fn queue_arrival(&mut self, packet: &Packet) -> Result<()> {
        let (Route { from, arrival, order, .. }, horizon) = (packet.route, self.horizon);
        ensure!(
            arrival > horizon,
            "a message of node {from} arrives at {arrival} ns, within the earlier horizon {horizon} ns"
        );
        let (config, message) = (&self.model.config, decode_message(packet)?);
        let kind = EventKind::Arrival {
            wire_size: message.get_wire_size(config) as u32,
            priority: message.get_priority(config),
        };
        *self.engine.schedule_event(arrival, order, kind) = Input::Message { from, received_at: 0, message };
        Ok(())
    }

    fn load_events(&mut self) {
        let config = &*self.model.config;
        while self.first_unloaded_slot < config.get_slot_at(self.horizon + 1) + LOADED_SLOT_COUNT {
            let events = iter_retrieval_events(config, self.first_unloaded_slot);
            let events = events.filter(|event| event.node == self.machine.id && event.time >= self.now);
            events.for_each(|event| self.engine.queue_event(event));
            self.first_unloaded_slot = self.first_unloaded_slot + 1;
            self.engine.load_fault_actions(config.get_slot_start(self.first_unloaded_slot));
        }
    }

    /// Returns the horizon that the next event needs. The clock stops just before a crash until the agent has killed the
    /// process, so the node handles its crash at that earlier horizon. No other event lies in between.
    fn get_next_time(&self) -> Nanos {
        let calendar = &self.engine.calendar;
        let limit = calendar.find_crash_time(self.machine.id).unwrap_or(calendar.get_horizon()) - 1;
        // An obsolete timer needs no grant of its own. It stays queued, because an earlier message can make it necessary again.
        let mut events = self.engine.iter_events().skip_while(|(_, event)| self.is_obsolete_timer(event));
        events.next().map_or(limit, |(time, _)| time.min(limit))
    }

    fn handle_next_event(&mut self) -> Result<(), NodeError> {
        let (time, order) = self.engine.pop_event().expect("an event is due");
        let completion = get_completion(self.engine.get_event());
        let is_deadline = matches!(completion, Some(Input::Timer(Timer::Deadline(_))));
        self.engine.process.has_rebuilt |=
            matches!(completion, Some(Input::BackgroundCompleted(BackgroundResult::Rebuilt { .. })));
        (self.now, self.has_unpublished_state) = (time, true);
        self.engine.advance_log_time(time);
        self.machine.handle_event(&self.model, &mut self.engine, time, order)?;
        self.report_store_findings(is_deadline)
    }

    /// Tells the node of damage that no fault has caused, and of shards that have survived such damage.
    fn report_store_findings(&mut self, is_deadline: bool) -> Result<(), NodeError> {
        let (time, engine) = (self.engine.get_log_time(), &mut self.engine);
        let lost_payloads =
            if is_deadline { engine.process.run_maintenance(time, &mut engine.store)? } else { Vec::new() };
        let found_payloads = engine.store.take_found_shards().into_iter();
        for input in lost_payloads.into_iter().map(Input::ShardLost).chain(found_payloads.map(Input::ShardFound)) {
            self.machine.handle_unplanned_input(&self.model, engine, self.now, input)?;
        }
        if let Some(node) = self.machine.process.as_deref().filter(|_| is_deadline && !self.machine.is_paused()) {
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
            .find_crash_time(self.machine.id)
            .is_some_and(|time| time <= self.machine.get_busy_time());
        let has_changed = std::mem::take(&mut self.has_unpublished_state) && !is_cut;
        let (time, LiveEngine { process, store, connection, outbox, .. }) =
            (self.engine.get_log_time(), &mut self.engine);
        process.finish_batch(time, self.machine.get_started_process().filter(|_| has_changed), store)?;
        process.api.set_paused(self.machine.is_paused());
        release_messages(process, connection, outbox, NodeReport { next_time, ..NodeReport::default() })
    }

    /// Like [`ModelDriver::send_report`] for a node that [is stopped](ModelDriver::is_stopped). It first leaves exactly the
    /// modelled contents in the store. The report holds the clock until the agent has seen the process end.
    pub fn send_final_report(mut self) -> Result<NodeReport, NodeError> {
        self.engine.log_traffic_before(Nanos::MAX);
        let LiveEngine { process, mut store, connection, mut outbox, .. } = self.engine;
        process.api.set_paused(true);
        process.finish_batch(self.now, None, &store)?;
        connection.report_wait()?;
        store.discard_staged_commits()?;
        drop(store);
        let has_failed_write = self.machine.has_failed_write();
        let report = NodeReport { next_time: self.now, has_failed_write, ..NodeReport::default() };
        let report = release_messages(process, connection, &mut outbox, report)?;
        if has_failed_write {
            Err(NodeError::Disk(anyhow!("a `disk-full` fault has failed a write")))
        } else {
            Ok(report)
        }
    }

    fn is_obsolete_timer(&self, event: &PendingEvent) -> bool {
        let Some(&Input::Timer(timer)) = get_completion(event) else { return false };
        self.machine.process.as_ref().is_some_and(|node| node.is_timer_obsolete(timer))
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
    (report.is_caught_up, report.is_ready) = (process.published_status.is_caught_up, process.published_status.is_ready);
    let messages = outbox.drain(..).map(|(route, input)| match input {
        Input::Message { message, .. } => (route, message),
        _ => unreachable!("the model sends only messages"),
    });
    connection.send_report(report, messages)?;
    Ok(report)
}
