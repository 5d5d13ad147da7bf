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
    event::{EventKind, PendingEvent},
    machine::{Machine, ProverJob},
    outbox::Outbox,
    placement::{Location, Placement},
    queue::EventQueue,
    replicas::Replicas,
    router::Router,
    schedule::Schedule,
    setup::Setup,
    window::{BucketNumber, NO_BUCKET},
};
use parking_lot::Mutex;
use slotsim_link::NetworkConditions;
use slotsim_results::{EventCollector, Measurement};
use slotsim_scenario::{IntervalCache, NodeActionCursor};
use slotsim_types::{BackgroundResult, BlockRef, Context, Event, Input, NodeId, Output, ProtocolTime, Slot};
use std::sync::Arc;

/// Receives the node, the true time and the event of every report.
pub type Observer<'a> = &'a mut (dyn FnMut(NodeId, ProtocolTime, &Event) + Send);

pub struct Partition<'a> {
    setup: &'a Setup,
    locations: &'a [Location],
    index: u32,
    machines: Vec<Machine>,
    schedule: Schedule,
    /// The time of the event being handled. It may decrease between nodes.
    now: ProtocolTime,
    outputs: Vec<Output>,
    /// The recipients of the message being sent.
    recipients: Vec<NodeId>,
    pub router: Router<'a>,
    node_actions: NodeActionCursor,
    /// The machines have their fault actions up to this time.
    fault_horizon: ProtocolTime,
    network_conditions: IntervalCache<NetworkConditions>,
    replicas: Replicas,
    chain: Arc<Mutex<SharedChain>>,
    client_requests: Vec<client::ClientRequest>,
    pub collector: EventCollector,
    observer: Option<Observer<'a>>,
    event_count: u64,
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
            index: index as u32,
            machines: placement.partitions[index].iter().map(|&node| Machine::new(setup, node)).collect(),
            schedule: Schedule::new(EventQueue::new(
                placement.windows[index].clone(),
                ProtocolTime::ZERO..ProtocolTime::from_nanos(setup.config.timing.slot_duration),
            )),
            now: ProtocolTime::ZERO,
            outputs: Vec::new(),
            recipients: Vec::new(),
            router: Router::new(placement, index as u32),
            node_actions: NodeActionCursor::new(setup.faults.clone()),
            fault_horizon: ProtocolTime::ZERO,
            network_conditions: IntervalCache::default(),
            replicas: Replicas::default(),
            chain: Arc::default(),
            client_requests: Vec::new(),
            collector,
            observer,
            event_count: 0,
        };
        partition.schedule_starts_and_faults();
        partition
    }

    /// Handles every event of the current slot. There must be no other partition.
    pub fn run_slot(&mut self) {
        while let Some(number) = self.schedule.queue.find_next_bucket() {
            self.run_bucket(number);
        }
    }

    /// Handles the events of bucket `number`. No partition may have an event in an earlier bucket.
    pub fn run_bucket(&mut self, number: BucketNumber) {
        if !self.schedule.queue.load_bucket(number) {
            return;
        }
        if self.machines.len() >= prefetch::MIN_NODE_COUNT {
            for visit_index in (0..).step_by(prefetch::BATCH_LENGTH) {
                self.prefetch_batches(visit_index);
                match self.schedule.queue.current.get_visits().get(visit_index + prefetch::BATCH_LENGTH - 1) {
                    Some(visit) => self.handle_events(visit.end_index as usize),
                    None => break,
                }
            }
        }
        self.handle_events(usize::MAX);
    }

    /// Returns the first bucket of the events that this partition holds, or has put in outboxes since the last call.
    pub fn take_next_bucket(&mut self) -> BucketNumber {
        let own_bucket = self.schedule.queue.find_next_bucket().unwrap_or(NO_BUCKET);
        std::mem::replace(&mut self.router.first_outbox_bucket, NO_BUCKET).min(own_bucket)
    }

    pub fn receive_outbox(&mut self, outbox: &Outbox) {
        for (event, message) in outbox.iter() {
            let value_index =
                self.schedule.insert_message(&self.setup.config, &mut self.replicas.copy_message(message));
            self.schedule.queue.push(PendingEvent { value_index, ..*event });
        }
    }

    /// Records the traffic of `slot`, all of whose events have been handled, and copies the nodes' state to `image`.
    pub fn finish_slot(&mut self, slot: Slot, image: &mut PartitionImage) {
        let slot_start = self.setup.config.get_slot_start(slot);
        for machine in &mut self.machines {
            let byte_count = std::mem::take(&mut machine.sent_byte_count);
            let message_count = std::mem::take(&mut machine.sent_message_count);
            self.collector.record_traffic(machine.id, slot_start, byte_count, message_count);
        }
        self.schedule.queue.start_slot(self.setup.config.get_slot_start(slot + 2));
        self.load_fault_actions(self.setup.config.get_slot_start(slot + 1));
        self.expire_client_requests(slot);
        self.schedule_client_requests(slot + 1);
        image.chain = self.chain.clone();
        image.event_count = self.event_count;
        image.nodes.clear();
        let needs_status = slot.0 >= self.setup.slot_count;
        image.nodes.extend(self.machines.iter().map(|machine| NodeImage {
            disk: machine.disk.create_image(),
            status: machine.process.as_ref().filter(|_| needs_status).map(|process| process.get_status()),
        }));
    }

    /// Handles the events of the current bucket whose index is below `end_index`.
    #[inline(never)]
    fn handle_events(&mut self, end_index: usize) {
        while let Some(event) = self.schedule.queue.current.pop_event(end_index) {
            self.now = event.time;
            self.event_count += 1;
            let delivers_message = match event.kind {
                EventKind::Arrival => self.handle_arrival(event),
                EventKind::Delivery => true,
                kind => {
                    self.handle_machine_event(kind, event.node_index, event.value_index, event.origin);
                    kind == EventKind::FairDelivery
                }
            };
            if delivers_message {
                self.deliver_message(event);
            }
        }
    }

    /// Does all that an event requires, apart from passing on a message.
    #[inline(never)]
    fn handle_machine_event(&mut self, kind: EventKind, node_index: u32, value_index: u32, incarnation: u32) {
        let machine = &mut self.machines[node_index as usize];
        let is_awaited = incarnation == machine.incarnation;
        match kind {
            EventKind::Timer => {
                let timer = self.schedule.take_timer(value_index);
                if is_awaited {
                    self.deliver_input(node_index, |_| Input::Timer(timer));
                }
            }
            EventKind::Flush if is_awaited => {
                machine.disk.complete_flush(&self.chain);
                self.deliver_input(node_index, |_| Input::Flushed);
            }
            EventKind::Result => {
                let input = self.schedule.take_result(value_index);
                if is_awaited && self.apply_result(node_index, &input) {
                    self.deliver_input(node_index, |_| input);
                }
            }
            EventKind::FairDelivery => self.pop_fair_queue(node_index),
            EventKind::UplinkTurn => self.handle_uplink_turn(node_index),
            EventKind::Start => self.start_node(node_index, false),
            EventKind::Fault => self.apply_fault_action(node_index),
            EventKind::ClientRequest => self.request_payload(node_index),
            EventKind::Arrival | EventKind::Delivery | EventKind::Flush => {}
        }
    }

    /// Ends the job that `input` reports, and returns whether the node receives `input`.
    fn apply_result(&mut self, node_index: u32, input: &Input) -> bool {
        match input {
            Input::BackgroundCompleted(BackgroundResult::ShardsStored(shards)) => {
                self.machines[node_index as usize].disk.restore_shards(&self.chain.lock(), shards);
                true
            }
            &Input::ProofComputed(block) => self.finish_proof(node_index, block),
            _ => true,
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
            return machine.hold_input(take_input(&mut self.schedule));
        };
        machine.busy_until = machine.busy_until.max(self.now);
        let mut context = Context {
            now: machine.busy_until.to_node_time(machine.clock_offset),
            node: machine.id,
            config: &self.setup.config,
            backend: &*self.setup.backend,
            outputs: &mut self.outputs,
        };
        process.handle_input(&mut context, take_input(&mut self.schedule));
        let is_catching_up = machine.is_catching_up;
        self.apply_outputs(node_index);
        if is_catching_up {
            self.record_catch_up(node_index);
        }
    }
}
