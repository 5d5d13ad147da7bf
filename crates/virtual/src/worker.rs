//! The event loop over the machines that one thread simulates.

mod engine;
mod prefetch;
mod state;

pub use engine::Observer;

use crate::{
    archive::SharedChain, audit::WorkerImage, disk::DiskContents, placement::Placement, queue::WindowLength,
    replicas::Replicas, schedule::Outbox, setup::Setup,
};
use engine::WorkerEngine;
use slotsim_machine::{Engine, EventKind, Machine, fill_input, iter_retrieval_events};
use slotsim_results::EventCollector;
use slotsim_types::{NodeId, ProtocolTime, Slot};
use std::ops::ControlFlow;

/// How often a slot checks for an interrupt. With 100,000 validators, a slot takes seconds.
const STEPS_PER_SLOT: i64 = 256;

pub struct HandledEvent {
    pub node_index: u32,
    pub time: ProtocolTime,
    pub is_arrival: bool,
    /// Whether it has sent a message to another node, or started a proof.
    pub has_sent: bool,
}

pub struct Worker<'a> {
    setup: &'a Setup,
    window_lengths: &'a [Vec<WindowLength>],
    machines: Vec<Machine<DiskContents>>,
    pub engine: WorkerEngine<'a>,
    replicas: Replicas,
    pub event_count: u64,
}

impl<'a> Worker<'a> {
    /// Returns a worker without machines. `boot_machines` or `load_machines` must follow.
    pub fn new(
        setup: &'a Setup,
        placement: &'a Placement,
        index: usize,
        first_slot: Slot,
        collector: EventCollector,
        observer: Option<Observer<'a>>,
    ) -> Worker<'a> {
        let engine = WorkerEngine::new(setup, placement, index, first_slot, collector, observer);
        let (window_lengths, replicas) = (&placement.window_lengths, Replicas::default());
        Worker { setup, window_lengths, machines: Vec::new(), engine, replicas, event_count: 0 }
    }

    /// Starts the machines of `nodes` in their genesis state, at the start of `slot`.
    pub fn boot_machines(&mut self, nodes: &[NodeId], slot: Slot) {
        let (setup, engine) = (self.setup, &mut self.engine);
        let time = setup.model.config.get_slot_start(slot);
        let create_machine = |&id: &NodeId| {
            // The node and its disk are allocated together, so that they share memory pages.
            let process = setup.create_node(id);
            let mut machine =
                Machine::new(id, setup.scenario.get_clock_skew(id), DiskContents::new(&setup.model.config, id));
            engine.queue_local_event(machine.boot(&setup.model, &setup.faults, process, time, false));
            machine
        };
        self.machines = nodes.iter().map(create_machine).collect();
        self.engine.load_fault_actions(time);
    }

    /// Makes every disk hold all of `chain`.
    pub fn replace_chain(&mut self, chain: SharedChain) {
        self.machines.iter_mut().for_each(|machine| machine.disk.contents.archive.adopt_chain(&chain));
        *self.engine.chain.lock() = chain;
    }

    pub fn find_max_busy_time(&self) -> ProtocolTime {
        self.machines.iter().map(Machine::get_busy_time).fold(ProtocolTime::ZERO, Ord::max)
    }

    /// Handles the current slot's events in every window that starts before `horizon`, which is within the slot or its end.
    pub fn run_until(&mut self, horizon: ProtocolTime) {
        self.run_with_callback(horizon, |_| {});
    }

    /// Like [`Worker::run_until`], and calls `on_event` after each event.
    #[inline(always)]
    pub fn run_with_callback(&mut self, horizon: ProtocolTime, mut on_event: impl FnMut(HandledEvent)) {
        while self.engine.schedule.queue.start_visit(horizon) {
            self.prefetch_visits();
            while let Some(key) = self.engine.schedule.queue.pop_key() {
                self.engine.current_key = key;
                self.event_count += 1;
                let is_arrival = matches!(self.engine.get_event().kind, EventKind::Arrival { .. });
                let (machine, send_count) = (&mut self.machines[key.node_index as usize], self.engine.send_count);
                let Ok(()) = machine.handle_event(&self.setup.model, &mut self.engine, key.time, key.order);
                let has_sent = self.engine.send_count != send_count;
                on_event(HandledEvent { node_index: key.node_index, time: key.time, is_arrival, has_sent });
            }
        }
    }

    /// Returns the lowest start of a window among the events that this worker holds or has put in its outboxes.
    pub fn get_next_window_start(&self) -> ProtocolTime {
        let starts = self.engine.outboxes.iter().zip(self.window_lengths).flat_map(|(outbox, window_lengths)| {
            outbox.keys.iter().map(|key| window_lengths[key.node_index as usize].get_start(key.time))
        });
        starts.fold(self.engine.schedule.queue.get_next_window_start(), Ord::min)
    }

    pub fn receive_outbox(&mut self, outbox: &mut Outbox) {
        for (key, event) in outbox.keys.drain(..).zip(outbox.events.drain(..)) {
            let input = self.engine.schedule.push(key.time, key.order, key.node_index, event.kind);
            fill_input(input, event.input);
            self.replicas.localize_input(input);
        }
    }

    /// Records the traffic of `slot`, all of whose events have been handled, and queues those of the next slot.
    pub fn finish_slot(&mut self, slot: Slot) {
        let (config, engine) = (&*self.setup.model.config, &mut self.engine);
        for (machine, counts) in self.machines.iter().zip(&mut engine.sent_counts) {
            let (byte_count, message_count) = std::mem::take(counts);
            engine.collector.record_traffic(machine.id, config.get_slot_start(slot), byte_count, message_count);
        }
        engine.schedule.queue.start_interval(config.get_slot_start(slot + 2));
        engine.load_fault_actions(config.get_slot_start(slot + 1));
        iter_retrieval_events(config, slot + 1).for_each(|event| engine.queue_local_event(event));
    }

    /// Handles all events of `slot`, if this is the only worker.
    pub fn run_slot(&mut self, slot: Slot) {
        self.run_until(self.setup.model.config.get_slot_start(slot + 1));
        self.finish_slot(slot);
    }

    /// Like [`Worker::run_slot`], but leaves the slot unfinished with `Break` once `must_stop` returns true.
    pub fn run_slot_until(&mut self, slot: Slot, must_stop: impl Fn() -> bool) -> ControlFlow<()> {
        let config = &self.setup.model.config;
        let (start, slot_duration) = (config.get_slot_start(slot), config.timing.slot_duration);
        for step in 1..STEPS_PER_SLOT {
            self.run_until(start + slot_duration * step / STEPS_PER_SLOT);
            if must_stop() {
                return ControlFlow::Break(());
            }
        }
        self.run_slot(slot);
        ControlFlow::Continue(())
    }

    /// Copies the nodes' state at the end of `slot` to `image`.
    pub fn fill_image(&self, slot: Slot, image: &mut WorkerImage) {
        let config = &*self.setup.model.config;
        image.chain = self.engine.chain.clone();
        image.event_count = self.event_count;
        let needs_status = slot.0 >= self.setup.model.slot_count;
        let machines = self.machines.iter().take_while(|_| needs_status);
        let request_time = machines.clone().filter_map(Machine::find_unanswered_retrieval_time).min();
        image.unanswered_request_slot = request_time.map(|time| config.get_slot_at(time));
        image.disks.clear();
        image
            .disks
            .extend(self.machines.iter().map(|machine| machine.disk.contents.create_image(&machine.disk.journal)));
        image.statuses = machines.map(|machine| machine.process.as_ref().map(|process| process.get_status())).collect();
    }
}
