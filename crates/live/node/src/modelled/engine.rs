//! Carries out what the machine model decides, with a real store, prover, event log and socket.
//!
//! The clock waits for the host, so each operation blocks until it has really finished.

use super::connection::SwitchConnection;
use crate::clock::Clock;
use crate::process::Process;
use crate::prover::{Prover, select_thread_count};
use crate::{Command, NodeError, sys};
use anyhow::Context;
use slotsim_machine::{
    DiskDamage, Engine, EventKind, FaultCalendar, Incarnation, NO_INPUT, PendingEvent, ScheduledEvent, Storage,
};
use slotsim_results::Measurement;
use slotsim_state::Saveable;
use slotsim_store::Store;
use slotsim_switch::Route;
use slotsim_types::{
    BlockRef, Event, Fragment, Input, Nanos, Node, NodeId, Output, ProtocolTime, Read, ReadResult, Snapshot,
    SnapshotWrite, StoredState, Write,
};
use std::collections::BTreeMap;
use std::time::Duration;
use std::{mem, thread};

/// A node that waits for its prover shows the switch this often that it is not stuck.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
const BOUND_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Saveable)]
pub struct EngineState {
    /// By time, order and sequence number. Only events whose sequence does not matter share a time and an order.
    events: BTreeMap<(ProtocolTime, u64, u64), PendingEvent>,
    event_count: u64,
    /// The latest time of the node. The times of its log never decrease, because readers stop at the first later entry.
    log_time: ProtocolTime,
    /// The bytes and the messages that were sent in the slot of `log_time`, and that the log lacks.
    sent_counts: (u64, u64),
}

impl EngineState {
    pub fn new(start_time: ProtocolTime) -> EngineState {
        EngineState { events: BTreeMap::new(), event_count: 0, log_time: start_time, sent_counts: (0, 0) }
    }
}

pub struct LiveEngine<'a> {
    pub process: &'a mut Process,
    pub connection: &'a mut SwitchConnection,
    pub store: Store,
    /// What the opening of the store found, until the node starts.
    pub stored_state: Option<StoredState>,
    pub calendar: FaultCalendar,
    state: EngineState,
    current_event: PendingEvent,
    current_order: u64,
    current_time: ProtocolTime,
    /// The node has every fault command up to this time.
    command_bound: ProtocolTime,
    outputs: Vec<Output>,
    /// The messages that the switch has not got yet, each as an [`Input::Message`].
    pub outbox: Vec<(Route, Input)>,
    prover: Prover,
    /// The CPU time of the proofs that have finished before the model needs them.
    finished_proofs: Vec<(BlockRef, Nanos)>,
}

impl<'a> LiveEngine<'a> {
    /// The machine has applied every fault action up to and including `applied_time`.
    pub fn new(
        process: &'a mut Process,
        connection: &'a mut SwitchConnection,
        store: Store,
        state: EngineState,
        applied_time: ProtocolTime,
    ) -> LiveEngine<'a> {
        let (config, get_core_count) = (&process.config, || thread::available_parallelism().map_or(1, usize::from));
        let prover_thread_count = select_thread_count(config.is_builder(process.id), config.transport, get_core_count);
        LiveEngine {
            calendar: FaultCalendar::new(process.environment.get_schedule(), applied_time),
            prover: Prover::new(prover_thread_count, process.notifier.clone()),
            process,
            connection,
            store,
            stored_state: None,
            state,
            current_event: PendingEvent { input: NO_INPUT, kind: EventKind::Fault },
            current_order: 0,
            current_time: applied_time,
            command_bound: applied_time,
            outputs: Vec::new(),
            outbox: Vec::new(),
            finished_proofs: Vec::new(),
        }
    }

    /// Returns what a checkpoint needs. Between grants the other fields are empty, or follow from the machine and the faults.
    pub fn split_state(&mut self) -> (&mut Process, &mut Store, &EngineState) {
        let LiveEngine {
            process,
            store,
            state,
            connection: _,
            stored_state: _,
            calendar: _,
            current_event: _,
            current_order: _,
            current_time: _,
            command_bound: _,
            outputs: _,
            outbox: _,
            prover: _,
            finished_proofs: _,
        } = self;
        (process, store, state)
    }

    /// The machine must forget its crash time afterwards.
    pub fn apply_command(&mut self, command: Command) -> anyhow::Result<()> {
        self.process.apply_command(command)?;
        let loaded_time = self.calendar.get_horizon();
        self.calendar.replace_schedule(self.process.environment.get_schedule(), self.current_time);
        self.load_fault_actions(loaded_time);
        Ok(())
    }

    pub fn queue_event(&mut self, ScheduledEvent { time, order, kind, .. }: ScheduledEvent) {
        self.schedule_event(time, order, kind);
    }

    /// Iterates over the events with their times, earliest first.
    pub fn iter_events(&self) -> impl Iterator<Item = (ProtocolTime, &PendingEvent)> {
        self.state.events.iter().map(|(key, event)| (key.0, event))
    }

    /// Like [`LiveEngine::iter_events`], with the order of each.
    pub fn iter_ordered_events(&self) -> impl Iterator<Item = (ProtocolTime, u64, &PendingEvent)> {
        self.state.events.iter().map(|(key, event)| (key.0, key.1, event))
    }

    /// Makes the earliest event the current one, and returns its time and its order.
    pub fn pop_event(&mut self) -> Option<(ProtocolTime, u64)> {
        let ((time, order, _), event) = self.state.events.pop_first()?;
        (self.current_event, self.current_time, self.current_order) = (event, time, order);
        Some((time, order))
    }

    pub fn get_log_time(&self) -> ProtocolTime {
        self.state.log_time
    }

    pub fn advance_log_time(&mut self, time: ProtocolTime) {
        self.log_traffic_before(time);
        self.state.log_time = self.state.log_time.max(time);
    }

    /// Logs what the node has sent, unless that was in the slot of `time` or later.
    pub fn log_traffic_before(&mut self, time: ProtocolTime) {
        let config = &self.process.config;
        if self.state.sent_counts != (0, 0) && config.get_slot_at(time) > config.get_slot_at(self.state.log_time) {
            let (byte_count, message_count) = mem::take(&mut self.state.sent_counts);
            self.process.log_measurement(self.state.log_time, Measurement::Traffic { byte_count, message_count });
        }
    }
}

impl Storage for LiveEngine<'_> {
    type Contents = ();
    type Error = NodeError;

    fn observe_write(&mut self, write: &Write) -> Result<(), NodeError> {
        match write {
            Write::Commit(segment) => self.store.stage_commit(segment)?,
            Write::Snapshot(write) => {
                self.store.stage_snapshot_write(write);
                if matches!(write, SnapshotWrite::Shard(_)) {
                    // Coding the snapshot has taken several times the validator's usual memory.
                    sys::release_freed_memory();
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn sync_writes(&mut self, (): &mut (), writes: impl Iterator<Item = Write>) -> Result<(), NodeError> {
        let mut writes = writes.peekable();
        if writes.peek().is_none() {
            return Ok(());
        }
        for write in writes {
            if matches!(&write, Write::Safety(safety) if safety.lock.slot > self.process.frozen_slot) {
                // The node's vote for the next block follows the sync of the event of its frozen view.
                self.process.log.wait_for_background_sync()?;
            }
            self.store.append(write)?;
        }
        self.process.api.get_counters().flushes.inc_by(1);
        Ok(self.store.get_flusher().flush()?)
    }

    fn sync_shards(&mut self, (): &mut (), shards: &[Fragment]) -> Result<(), NodeError> {
        self.connection.report_wait()?;
        self.store.write_repaired_shards(shards)?.sync_files()?;
        Ok(self.store.confirm_repaired_shards(shards)?)
    }

    /// The store writes it in the background, and finishes that before a fault stops the node.
    fn write_snapshot(&mut self, (): &mut (), snapshot: Snapshot) {
        self.store.write_snapshot(snapshot);
    }

    fn read(&mut self, (): &(), read: Read) -> Result<ReadResult, NodeError> {
        loop {
            match self.store.read(read) {
                Err(error) if error.is_rebuild_pending() => self.connection.report_wait()?,
                result => return Ok(result?),
            }
        }
    }

    fn load_state(&mut self, (): &()) -> StoredState {
        self.stored_state.take().unwrap_or_else(|| {
            self.process.incarnation = Incarnation::new(&self.process.config, self.state.log_time);
            self.store.get_recovered().into_stored_state(&*self.process.backend)
        })
    }

    fn discard_unsynced_writes(&mut self) -> Result<(), NodeError> {
        // A replay also repeats stops that precede the published state.
        if self.state.log_time >= self.process.published_time {
            self.process.api.withdraw_status();
        }
        Ok(self.store.discard_staged_commits()?)
    }

    /// Only a replay calls it. Otherwise the process ends with its node, and the agent damages the store.
    fn apply_damage(&mut self, (): &mut (), _node: NodeId, damage: DiskDamage) -> Result<(), NodeError> {
        Ok(self.store.apply_damage(self.state.log_time, damage)?)
    }
}

impl Engine for LiveEngine<'_> {
    fn get_event(&mut self) -> &mut PendingEvent {
        &mut self.current_event
    }

    fn take_input(&mut self) -> Input {
        mem::replace(&mut self.current_event.input, NO_INPUT)
    }

    fn postpone_event(&mut self, time: ProtocolTime) {
        *self.schedule_event(time, self.current_order, self.current_event.kind) = self.take_input();
    }

    fn schedule_event(&mut self, time: ProtocolTime, order: u64, kind: EventKind) -> &mut Input {
        self.state.event_count += 1;
        &mut self
            .state
            .events
            .entry((time, order, self.state.event_count))
            .or_insert(PendingEvent { input: NO_INPUT, kind })
            .input
    }

    /// The recipient derives the event's kind from the message.
    fn schedule_message(&mut self, to: NodeId, arrival: ProtocolTime, order: u64, _kind: EventKind) -> &mut Input {
        &mut self.outbox.push_mut((Route { from: self.process.id, to, arrival, order }, NO_INPUT)).1
    }

    fn get_outputs(&mut self) -> &mut Vec<Output> {
        &mut self.outputs
    }

    fn get_calendar(&mut self) -> &mut FaultCalendar {
        &mut self.calendar
    }

    fn load_fault_actions(&mut self, time: ProtocolTime) {
        let events = self.calendar.load_actions(time, |node| node == self.process.id);
        events.into_iter().for_each(|event| self.queue_event(event));
    }

    fn wait_for_fault_commands(&mut self, time: ProtocolTime) -> Result<bool, NodeError> {
        let (time, mut has_changed) = (time.min(self.process.environment.max_command_time), false);
        while time > self.command_bound
            && let Clock::Protocol(table) = &self.process.clock
        {
            table.raise_awaited_bound(time);
            self.command_bound = table.get_durable_bound();
            let timeout = if time > self.command_bound { BOUND_POLL_INTERVAL } else { Duration::ZERO };
            if !timeout.is_zero() {
                self.connection.report_wait()?;
            }
            while let Some(command) = self.connection.poll_command(timeout)? {
                self.apply_command(command)?;
                has_changed = true;
            }
        }
        Ok(has_changed)
    }

    fn create_node(&mut self, _id: NodeId) -> Box<dyn Node> {
        self.process.environment.create_node()
    }

    fn start_proof(&mut self, block: BlockRef, cpu_time: Nanos) -> Result<(), NodeError> {
        Ok(self.prover.start_proof(block, cpu_time).context("cannot start the prover")?)
    }

    fn cancel_proofs(&mut self) {
        self.prover.cancel_proofs();
    }

    fn finish_proof(&mut self, block: BlockRef, _modelled_cpu_time: Nanos) -> Result<Nanos, NodeError> {
        loop {
            if let Some((_, cpu_time)) = self.finished_proofs.extract_if(.., |proof| proof.0 == block).next() {
                return Ok(cpu_time);
            }
            self.connection.report_wait()?;
            self.finished_proofs.extend(self.prover.wait_for_proof(HEARTBEAT_INTERVAL));
        }
    }

    fn record_event(&mut self, _node: NodeId, time: ProtocolTime, event: &Event) {
        self.advance_log_time(time);
        self.process.log_event(time, event.clone());
    }

    fn record_measurement(&mut self, time: ProtocolTime, measurement: Measurement) {
        self.advance_log_time(time);
        // Outside a replay the agent logs a crash, once it has killed the process.
        let is_crash = matches!(measurement, Measurement::NodeDown(node) if self.calendar.get_schedule().find_crash_mode(node, time).is_some());
        if !is_crash || self.process.is_replaying() {
            self.process.log_measurement(time, measurement);
        }
    }

    fn record_sent_message(&mut self, _node: NodeId, time: ProtocolTime, wire_size: usize) {
        self.advance_log_time(time);
        self.state.sent_counts = (self.state.sent_counts.0 + wire_size as u64, self.state.sent_counts.1 + 1);
        let counters = self.process.api.get_counters();
        counters.sent_bytes.inc_by(wire_size as u64);
        counters.sent_messages.inc_by(1);
    }

    fn record_dropped_message(&mut self) {
        self.process.api.get_counters().dropped_messages.inc_by(1);
    }

    fn record_received_message(&mut self, wire_size: u32) {
        let counters = self.process.api.get_counters();
        counters.received_bytes.inc_by(wire_size.into());
        counters.received_messages.inc_by(1);
    }
}
