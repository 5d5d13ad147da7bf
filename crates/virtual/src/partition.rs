//! The event loop over the nodes that one thread simulates: it delivers inputs and carries out outputs.

mod background;
mod client;
mod downlink;
mod faults;
mod outputs;
mod prefetch;
mod uplink;

use crate::{
    archive::SharedChain,
    audit::{NodeImage, PartitionImage},
    event::{EventKind, Outbox, Schedule, fill_input},
    machine::{Machine, ProverJob},
    placement::{Location, Placement},
    queue::{EventKey, EventQueue, WindowLength},
    replicas::Replicas,
    setup::Setup,
};
use parking_lot::Mutex;
use slotsim_link::NetworkConditions;
use slotsim_results::{EventCollector, Measurement};
use slotsim_scenario::{IntervalCache, NodeActionCursor};
use slotsim_types::{BackgroundResult, BlockRef, Context, Event, Input, Message, Nanos, NodeId, Output, Slot};
use std::sync::Arc;

/// Receives the node, the true time and the event of every report.
pub type Observer<'a> = &'a mut (dyn FnMut(NodeId, Nanos, &Event) + Send);

pub struct Partition<'a> {
    setup: &'a Setup,
    locations: &'a [Location],
    window_lengths: &'a [Vec<WindowLength>],
    index: u32,
    machines: Vec<Machine>,
    schedule: Schedule,
    /// The time of the event being handled. It may decrease between nodes.
    now: Nanos,
    outputs: Vec<Output>,
    /// Messages for other partitions, indexed by partition.
    pub outboxes: Vec<Outbox>,
    node_actions: NodeActionCursor,
    /// The machines have their fault actions up to this time.
    fault_horizon: Nanos,
    network_conditions: IntervalCache<NetworkConditions>,
    replicas: Replicas,
    chain: Arc<Mutex<SharedChain>>,
    client_requests: Vec<client::ClientRequest>,
    pub collector: EventCollector,
    observer: Option<Observer<'a>>,
    event_count: u64,
    /// The bytes and the messages that each machine has sent during the slot.
    sent_counts: Vec<(u64, u64)>,
}

impl<'a> Partition<'a> {
    pub fn new(
        setup: &'a Setup,
        placement: &'a Placement,
        index: usize,
        collector: EventCollector,
        observer: Option<Observer<'a>>,
    ) -> Partition<'a> {
        let mut partition = Partition {
            setup,
            locations: &placement.locations,
            window_lengths: &placement.window_lengths,
            index: index as u32,
            machines: placement.partitions[index].iter().map(|&node| Machine::new(setup, node)).collect(),
            schedule: Schedule::new(EventQueue::new(
                placement.window_lengths[index].clone(),
                0..setup.config.timing.slot_duration,
            )),
            now: 0,
            outputs: Vec::new(),
            outboxes: placement.partitions.iter().map(|_| Outbox::default()).collect(),
            node_actions: NodeActionCursor::new(setup.faults.clone()),
            fault_horizon: 0,
            network_conditions: IntervalCache::default(),
            replicas: Replicas::default(),
            chain: Arc::default(),
            client_requests: Vec::new(),
            collector,
            observer,
            event_count: 0,
            sent_counts: vec![(0, 0); placement.partitions[index].len()],
        };
        partition.schedule_starts_and_faults();
        partition
    }

    /// Handles the current slot's events in every window that starts before `horizon`, which is within the slot or its end.
    pub fn run_until(&mut self, horizon: Nanos) {
        while self.schedule.queue.start_visit(horizon) {
            self.prefetch_visits();
            while let Some(key) = self.schedule.queue.pop_key() {
                self.now = key.time;
                self.event_count += 1;
                self.handle_event(key);
            }
        }
    }

    /// Returns the lowest start of a window among the events that this partition holds or has put in `outboxes`.
    pub fn get_next_window_start(&self) -> Nanos {
        let starts = self.outboxes.iter().zip(self.window_lengths).flat_map(|(outbox, window_lengths)| {
            outbox.keys.iter().map(|key| window_lengths[key.node_index as usize].get_start(key.time))
        });
        starts.fold(self.schedule.queue.get_next_window_start(), Nanos::min)
    }

    pub fn receive_outbox(&mut self, outbox: &mut Outbox) {
        for (key, event) in outbox.keys.drain(..).zip(outbox.events.drain(..)) {
            let input = self.schedule.push(key.time, key.order, key.node_index, event.kind);
            fill_input(input, event.input);
            self.replicas.localize_input(input);
        }
    }

    /// Records the traffic of `slot`, all of whose events have been handled, and copies the nodes' state to `image`.
    pub fn finish_slot(&mut self, slot: Slot, image: &mut PartitionImage) {
        let slot_start = self.setup.config.get_slot_start(slot);
        for (machine, counts) in self.machines.iter().zip(&mut self.sent_counts) {
            let (byte_count, message_count) = std::mem::take(counts);
            self.collector.record_traffic(machine.id, slot_start, byte_count, message_count);
        }
        self.schedule.queue.start_interval(self.setup.config.get_slot_start(slot + 2));
        self.load_fault_actions(self.setup.config.get_slot_start(slot + 1));
        self.expire_client_requests(slot);
        self.schedule_client_requests(slot + 1);
        image.chain = self.chain.clone();
        image.event_count = self.event_count;
        image.unanswered_request_slot = self.find_unanswered_request_slot();
        image.nodes.clear();
        let needs_status = slot.0 >= self.setup.slot_count;
        image.nodes.extend(self.machines.iter().map(|machine| NodeImage {
            disk: machine.disk.create_image(),
            status: machine.process.as_ref().filter(|_| needs_status).map(|process| process.get_status()),
        }));
    }

    #[inline(always)]
    fn handle_event(&mut self, key: EventKey) {
        let machine = &mut self.machines[key.node_index as usize];
        let event = self.schedule.get_event(&key);
        if let Input::Message { received_at, .. } = &mut event.input {
            *received_at = key.time + machine.clock_offset;
        }
        let is_delivered = match event.kind {
            EventKind::Arrival { .. } if machine.process.is_none() => false,
            EventKind::Arrival { wire_size, .. } if self.setup.topology.has_fair_downlinks() => {
                return self.push_fair_queue(key, wire_size);
            }
            EventKind::Arrival { wire_size, priority } => {
                match machine.downlink.receive_message(&self.setup.topology, key.time, wire_size as usize, priority) {
                    Some(time) if time > key.time => {
                        event.kind = EventKind::Delivery;
                        return self.schedule.queue.push(EventKey { time, ..key });
                    }
                    Some(_) => true,
                    None => {
                        if let Input::Message { message, .. } = &event.input {
                            record_queue_drop(&mut self.collector, machine.id, key.time, message);
                        }
                        false
                    }
                }
            }
            EventKind::Delivery => true,
            EventKind::FairDelivery => {
                self.pop_fair_queue(key.node_index);
                true
            }
            EventKind::Completion { incarnation } if incarnation != machine.incarnation => false,
            EventKind::Completion { .. } => match event.input {
                Input::Flushed => {
                    machine.disk.complete_flush(&self.chain);
                    true
                }
                Input::BackgroundCompleted(BackgroundResult::ShardsStored(ref shards)) => {
                    machine.disk.restore_shards(&self.chain.lock(), shards);
                    true
                }
                Input::ProofComputed(block) => self.finish_proof(key.node_index, block),
                _ => true,
            },
            EventKind::UplinkTurn => {
                self.pop_socket_queues(key.node_index, key.time);
                false
            }
            EventKind::Start => {
                self.start_node(key.node_index, false);
                false
            }
            EventKind::Fault => {
                self.apply_fault_action(key.node_index);
                false
            }
            EventKind::ClientRequest => {
                self.request_payload(key.node_index);
                false
            }
        };
        if is_delivered {
            self.deliver_input(key.node_index, |schedule| schedule.take_input(&key));
        } else {
            self.schedule.take_input(&key);
        }
    }

    /// Returns whether the prover finishes `block` now. It does not if the job was cancelled.
    fn finish_proof(&mut self, node_index: u32, block: BlockRef) -> bool {
        let machine = &mut self.machines[node_index as usize];
        let is_due = |job: &mut ProverJob| job.block == block && job.finish_time == self.now;
        let Some(job) = machine.cold.prover_jobs.extract_if(.., is_due).next() else { return false };
        self.collector
            .record_measurement(self.now, Measurement::ProverCpu { slot: block.slot, cpu_time: job.cpu_time });
        true
    }

    /// Runs a handler as soon as the node's core is free. `take_input` is a closure so that the input moves only once.
    #[inline(always)]
    fn deliver_input(&mut self, node_index: u32, take_input: impl FnOnce(&mut Schedule) -> Input) {
        let machine = &mut self.machines[node_index as usize];
        let Some(process) = machine.process.as_mut().filter(|_| !machine.is_paused) else {
            return machine.hold_input(take_input(&mut self.schedule), &self.setup.config);
        };
        machine.busy_until = machine.busy_until.max(self.now);
        let mut context = Context {
            now: machine.busy_until + machine.clock_offset,
            node: machine.id,
            config: &self.setup.config,
            backend: &*self.setup.backend,
            outputs: &mut self.outputs,
        };
        process.handle_input(&mut context, take_input(&mut self.schedule));
        self.apply_outputs(node_index);
    }
}

#[cold]
fn record_queue_drop(collector: &mut EventCollector, node: NodeId, time: Nanos, message: &Message) {
    let retrieval_slot = message.get_retrieval_slot();
    collector.record_measurement(time, Measurement::QueueDrops { node, retrieval_slot, message_count: 1 });
}
