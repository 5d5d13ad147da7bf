//! The event loop, and what it does for each output of a node.

use crate::{
    Disk, Links, create_protocol,
    links::{Envelope, LinkEvent},
};
use slotsim_core::Protocol;
use slotsim_types::{
    Backend, BackgroundJob, BackgroundResult, Config, Context, Event, Input, MILLISECOND, Message, Nanos, Node, NodeId,
    Output, Payload, PayloadId, ProtocolTime, Read, ReadResult, Record, Slot, Status, StoredState, Write,
};
use std::{collections::BTreeMap, sync::Arc};

/// Of every message in a cluster without [`Links`].
pub const LATENCY: Nanos = 5 * MILLISECOND;
const FLUSH_DURATION: Nanos = MILLISECOND;

/// One node with its disk and everything that it has reported.
#[derive(Default)]
pub struct Host {
    node: Option<Box<dyn Node>>,
    /// Counts starts, so that the timers and flushes of an earlier one are dropped.
    incarnation: u32,
    unflushed_writes: Vec<Write>,
    pub flush_count: usize,
    /// The timers that were delivered. As in the live engine, obsolete ones are not.
    pub timer_count: usize,
    pub disk: Disk,
    pub clock_offset: Nanos,
    pub events: Vec<Event>,
    pub retrieved_payloads: Vec<(PayloadId, Option<Payload>)>,
}

/// Given the time, sender, recipient and message, returns the delay to add, or `None` to drop the message.
pub type Filter = Box<dyn FnMut(ProtocolTime, NodeId, NodeId, &Message) -> Option<Nanos>>;
pub type NodeFactory = Box<dyn Fn(&Arc<Protocol>, NodeId) -> Box<dyn Node>>;

enum QueuedEvent {
    /// It is dropped if the node has restarted since.
    Input {
        node: NodeId,
        incarnation: u32,
        input: Input,
    },
    Link(LinkEvent),
}

pub struct Cluster {
    pub protocol: Arc<Protocol>,
    pub hosts: Vec<Host>,
    pub filter: Filter,
    pub links: Option<Links>,
    pub now: ProtocolTime,
    backend: Arc<dyn Backend>,
    create_node: NodeFactory,
    /// Keyed by time and sequence number.
    queue: BTreeMap<(ProtocolTime, u64), QueuedEvent>,
    sequence_number: u64,
}

impl Cluster {
    /// Starts honest nodes with a `RotatingWorkload`.
    pub fn new(config: Config, backend: Arc<dyn Backend>) -> Cluster {
        let protocol = create_protocol(Arc::new(config), &*backend);
        Cluster::with_nodes(protocol, backend, Box::new(slotsim_core::create_node))
    }

    pub fn with_nodes(protocol: Arc<Protocol>, backend: Arc<dyn Backend>, create_node: NodeFactory) -> Cluster {
        Cluster::with_links(protocol, backend, create_node, None)
    }

    pub fn with_links(
        protocol: Arc<Protocol>,
        backend: Arc<dyn Backend>,
        create_node: NodeFactory,
        links: Option<Links>,
    ) -> Cluster {
        let node_count = protocol.config.get_node_count() as u32;
        let hosts = (0..node_count).map(|_| Host::default()).collect();
        let filter = Box::new(|_, _, _, _: &Message| Some(0));
        let mut cluster = Cluster {
            protocol,
            hosts,
            filter,
            links,
            now: ProtocolTime::ZERO,
            backend,
            create_node,
            queue: BTreeMap::new(),
            sequence_number: 0,
        };
        (0..node_count).for_each(|node| cluster.start_node(NodeId(node), None));
        cluster
    }

    fn start_node(&mut self, node: NodeId, stored: Option<Box<StoredState>>) {
        let host = &mut self.hosts[node.as_usize()];
        host.node = Some((self.create_node)(&self.protocol, node));
        host.incarnation += 1;
        self.deliver_input(node, Input::Start(stored));
    }

    /// Stops `node` and drops its unflushed writes. Panics if it has no outstanding flush and yet has not reported a
    /// record on its disk, which [`Self::restart_node`] would hide.
    pub fn crash_node(&mut self, node: NodeId) {
        let is_flushing = self
            .queue
            .values()
            .any(|event| matches!(event, QueuedEvent::Input { node: to, input: Input::Flushed, .. } if *to == node));
        let tip_slot = self.hosts[node.as_usize()].disk.working_set.get_tip().map_or(Slot::GENESIS, |tip| tip.slot);
        let (saved_slot, reported_count) = (tip_slot - 1, self.get_records(node).len() as u64);
        assert!(
            is_flushing || reported_count >= saved_slot.0,
            "node {node} reported {reported_count} of {saved_slot} slots"
        );
        let host = &mut self.hosts[node.as_usize()];
        host.node = None;
        host.unflushed_writes.clear();
    }

    /// Starts `node` from its disk. The records there count as reported, because a crash may have come between their
    /// flush and their report.
    pub fn restart_node(&mut self, node: NodeId) {
        let Host { disk, events, .. } = &mut self.hosts[node.as_usize()];
        for (parent, child) in std::iter::once(&self.protocol.genesis).chain(disk.iter_blocks()).zip(disk.iter_blocks())
        {
            let derive_record = |slot| Record::derive(&self.protocol.config, Slot(slot), parent, child);
            events.extend((parent.slot.0.max(1)..child.slot.0).map(|slot| Event::Saved(Box::new(derive_record(slot)))));
        }
        let missing_shards =
            disk.shards.iter().filter(|(_, shard)| shard.is_none()).map(|(&payload, _)| payload).collect();
        let stored = StoredState {
            working_set: disk.working_set.clone(),
            missing_shards,
            snapshot: disk.snapshot.clone(),
            snapshot_custody: disk.snapshot_custody.clone(),
        };
        self.start_node(node, Some(Box::new(stored)));
    }

    pub fn set_clock_offset(&mut self, node: NodeId, clock_offset: Nanos) {
        self.hosts[node.as_usize()].clock_offset = clock_offset;
        self.deliver_input(node, Input::ClockStepped);
    }

    /// Returns the running node with id `node`.
    pub fn get_node(&self, node: NodeId) -> &dyn Node {
        self.hosts[node.as_usize()].node.as_deref().expect("the node is running")
    }

    pub fn get_status(&self, node: NodeId) -> Status {
        self.get_node(node).get_status()
    }

    /// Returns the records that `node` has reported, by slot. Panics if it reported two different ones for a slot.
    pub fn get_records(&self, node: NodeId) -> Vec<Record> {
        let mut records: Vec<Record> = Vec::new();
        for event in &self.hosts[node.as_usize()].events {
            if let Event::Saved(record) = event {
                match records.get(record.slot.0 as usize - 1) {
                    Some(earlier) => assert_eq!(earlier, &**record, "node {node} changed a record"),
                    None => records.push(Record::clone(record)),
                }
                assert!(records.len() as u64 >= record.slot.0, "node {node} skipped a slot before {}", record.slot);
            }
        }
        records
    }

    pub fn run_until_slot(&mut self, slot: u64) {
        self.run_until(self.protocol.config.get_slot_start(Slot(slot)) - self.protocol.config.timing.bid_cutoff - 1);
    }

    pub fn run_until(&mut self, time: ProtocolTime) {
        while let Some(entry) = self.queue.first_entry().filter(|entry| entry.key().0 <= time) {
            let ((at, _), event) = entry.remove_entry();
            self.now = at;
            match event {
                QueuedEvent::Input { node, incarnation, .. }
                    if incarnation != self.hosts[node.as_usize()].incarnation => {}
                QueuedEvent::Input { node, input, .. } => self.deliver_input(node, input),
                QueuedEvent::Link(event) => self.handle_link_event(event),
            }
        }
        self.now = self.now.max(time);
    }

    /// Delivers `input` now, unless `node` is down.
    pub fn deliver_input(&mut self, node: NodeId, input: Input) {
        let host = &mut self.hosts[node.as_usize()];
        let Some(running) = &mut host.node else { return };
        match input {
            Input::Timer(timer) if running.is_timer_obsolete(timer) => return,
            Input::Timer(_) => host.timer_count += 1,
            _ => {}
        }
        let (mut outputs, now) = (Vec::new(), self.now.to_node_time(host.clock_offset));
        running.handle_input(
            &mut Context { now, node, config: &self.protocol.config, backend: &*self.backend, outputs: &mut outputs },
            input,
        );
        outputs.into_iter().for_each(|output| self.apply_output(node, output));
    }

    fn apply_output(&mut self, node: NodeId, output: Output) {
        let host = &mut self.hosts[node.as_usize()];
        let (delay, input) = match output {
            Output::Send { to, message } => return self.send_message(self.now, node, to, message),
            Output::SetTimer { at, timer } => {
                ((at.to_protocol_time(host.clock_offset) - self.now).max(0), Input::Timer(timer))
            }
            Output::Flush => {
                host.flush_count += 1;
                host.unflushed_writes.drain(..).for_each(|write| host.disk.apply_write(&self.protocol.config, write));
                (FLUSH_DURATION, Input::Flushed)
            }
            Output::Read { purpose, read } => {
                let result = match read {
                    Read::Chain { after_slot, limit } => {
                        ReadResult::Chain(host.disk.read_chain(after_slot, limit as usize))
                    }
                    Read::Shard(payload) => ReadResult::Shard(host.disk.read_shard(&payload)),
                };
                (0, Input::ReadCompleted { purpose, result })
            }
            Output::Background(job) => {
                let result = match job {
                    BackgroundJob::ReadShards { peer, payloads } => {
                        let shards = payloads.iter().filter_map(|payload| host.disk.read_shard(payload));
                        BackgroundResult::ShardsRead { peer, shards: shards.collect() }
                    }
                    BackgroundJob::Rebuild(job) => job.run(&*self.backend),
                    BackgroundJob::StoreShards(shards) => {
                        host.disk.shards.extend(shards.iter().map(|shard| (shard.payload, Some(shard.clone()))));
                        BackgroundResult::ShardsStored(shards)
                    }
                };
                (FLUSH_DURATION, Input::BackgroundCompleted(result))
            }
            Output::Prove { block, cpu_time } => (cpu_time, Input::ProofComputed(block)),
            Output::Write(write) => return host.unflushed_writes.push(write),
            Output::WriteSnapshot(snapshot) => return host.disk.snapshot = Some(snapshot),
            Output::PayloadRetrieved { id, payload } => return host.retrieved_payloads.push((id, payload)),
            Output::Report(event) => return host.events.push(event),
            Output::Work(_) => return,
        };
        self.schedule_input(self.now + delay, node, input);
    }

    /// Sends `message` at `time`, whether or not `from` is running.
    pub fn send_message(&mut self, time: ProtocolTime, from: NodeId, to: NodeId, message: Message) {
        let envelope = Envelope { from, to, message };
        if from == to {
            return self.push_event(time, QueuedEvent::Link(LinkEvent::Delivery(envelope)));
        }
        let Some(delay) = (self.filter)(time, from, to, &envelope.message) else { return };
        let events = match &mut self.links {
            Some(links) => links.pass_uplink(&self.protocol.config, time, envelope),
            None => vec![(time + LATENCY, LinkEvent::Delivery(envelope))],
        };
        events.into_iter().for_each(|(time, event)| self.push_event(time + delay, QueuedEvent::Link(event)));
    }

    fn handle_link_event(&mut self, event: LinkEvent) {
        let events = match (event, &mut self.links) {
            (LinkEvent::Delivery(Envelope { from, to, message }), _) => {
                let received_at = self.now.to_node_time(self.hosts[to.as_usize()].clock_offset);
                return self.deliver_input(to, Input::Message { from, received_at, message });
            }
            (LinkEvent::Arrival(envelope), Some(links)) => {
                links.pass_downlink(&self.protocol.config, self.now, envelope)
            }
            (LinkEvent::DownlinkFree(node), Some(links)) => links.pop_fair_queue(self.now, node),
            (_, None) => unreachable!("a cluster without links schedules only deliveries"),
        };
        events.into_iter().for_each(|(time, event)| self.push_event(time, QueuedEvent::Link(event)));
    }

    /// Delivers `input` at `time`, unless `node` is down then or has restarted since.
    pub fn schedule_input(&mut self, time: ProtocolTime, node: NodeId, input: Input) {
        self.push_event(time, QueuedEvent::Input { node, incarnation: self.hosts[node.as_usize()].incarnation, input });
    }

    fn push_event(&mut self, time: ProtocolTime, event: QueuedEvent) {
        self.sequence_number += 1;
        self.queue.insert((time, self.sequence_number), event);
    }
}
