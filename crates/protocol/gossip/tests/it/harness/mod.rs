//! A discrete-event simulation of gossip alone, on the link model. Tests and examples share it.
#![allow(dead_code, reason = "each test and example uses a part of it")]

pub mod networks;
pub mod published;

use slotsim_backend::ModelledBackend;
use slotsim_gossip::{Completion, Overlay, PayloadGossip};
use slotsim_link::{Downlink, FairQueue, NetworkConditions, NetworkEffect, NetworkRule, Topology, Uplink};
use slotsim_spec::ProposerRules;
use slotsim_types::{
    Backend, Config, Context, Event, GossipMessage, GossipTimer, MILLISECOND, Message, Nanos, NodeId, Output, Payload,
    ProtocolTime, Slot, Timer,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// How the builder hands out its payload.
#[derive(Clone)]
pub enum Release {
    /// It publishes this long after it gets the block.
    After(Nanos),
    /// It sends the chunks to these nodes, and then stops.
    OnlyTo(Vec<NodeId>),
}

/// What happened during one slot.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SlotReport {
    /// The sorted completion times of the slot's payload, from the start of the slot.
    pub completion_times: Vec<Nanos>,
    pub sent_chunk_bytes: u64,
    pub reported_duplicate_bytes: u64,
    pub control_message_count: usize,
    pub timer_count: usize,
    /// The pairs of sender and recipient of chunks.
    pub bulk_pairs: BTreeSet<(NodeId, NodeId)>,
    pub payload_bytes: u32,
}

impl SlotReport {
    pub fn get_percentile_ms(&self, percent: usize) -> f64 {
        let index = (self.completion_times.len() * percent / 100).min(self.completion_times.len().saturating_sub(1));
        self.completion_times.get(index).map_or(f64::NAN, |&time| time as f64 / MILLISECOND as f64)
    }

    /// Returns the copies of the payload sent to running nodes, per node that completed.
    pub fn get_copies_per_node(&self) -> f64 {
        self.sent_chunk_bytes as f64 / f64::from(self.payload_bytes) / self.completion_times.len() as f64
    }
}

enum Action {
    Expect { builder: NodeId },
    Publish,
    Arrive { from: NodeId, message: Message },
    Deliver { from: NodeId, message: GossipMessage },
    PopFairQueue,
    Timer(GossipTimer),
    Prune,
}

pub struct Simulation {
    pub config: Arc<Config>,
    pub conditions: NetworkConditions,
    /// If false, every node knows the block at the start of the slot.
    pub has_block_delay: bool,
    /// Byzantine nodes that follow the protocol, offers included, but never send a chunk.
    pub chunk_withholders: BTreeSet<NodeId>,
    topology: Topology,
    backend: ModelledBackend,
    overlay: Arc<Overlay>,
    /// `None` for a node that is down.
    pub nodes: Vec<Option<PayloadGossip>>,
    links: Vec<(Uplink, Downlink)>,
    fair_queues: Vec<FairQueue<Action>>,
    /// Keyed by time and order of insertion.
    queue: BTreeMap<(ProtocolTime, u64), (NodeId, Action)>,
    event_count: u64,
    slot: Slot,
    payload: Option<Payload>,
    report: SlotReport,
}

impl Simulation {
    pub fn new(mut config: Config, topology: Topology) -> Simulation {
        config.placements = topology.get_placements().to_vec();
        config.gossip.round_trip_time = topology.estimate_round_trip_time();
        let config = Arc::new(config);
        let node_ids = || (0..config.get_node_count() as u32).map(NodeId);
        let mut simulation = Simulation {
            config: config.clone(),
            conditions: NetworkConditions::default(),
            has_block_delay: true,
            chunk_withholders: BTreeSet::new(),
            topology,
            backend: ModelledBackend::new(config.clone()),
            overlay: Arc::new(Overlay::new(&config)),
            nodes: node_ids().map(|_| None).collect(),
            links: node_ids().map(|node| (Uplink::new(node), Downlink::new(node))).collect(),
            fair_queues: node_ids().map(|_| FairQueue::default()).collect(),
            queue: BTreeMap::new(),
            event_count: 0,
            slot: Slot::GENESIS,
            payload: None,
            report: SlotReport::default(),
        };
        node_ids().for_each(|node| simulation.start_node(node));
        simulation.slot = Slot(1);
        simulation
    }

    pub fn start_node(&mut self, node: NodeId) {
        self.nodes[node.as_usize()] = Some(PayloadGossip::new(self.overlay.clone(), &self.config, node));
        self.run_handler(self.config.get_slot_start(self.slot), node, |gossip, context| {
            gossip.start(context);
            None
        });
    }

    pub fn stop_node(&mut self, node: NodeId) {
        self.nodes[node.as_usize()] = None;
    }

    pub fn get_running_count(&self) -> usize {
        self.nodes.iter().flatten().count()
    }

    /// Runs a slot in which the next builder in rotation publishes `payload_bytes`.
    pub fn run_slot(&mut self, payload_bytes: u32) -> SlotReport {
        self.run_slot_with_release(payload_bytes, Release::After(0))
    }

    pub fn run_slot_with_release(&mut self, payload_bytes: u32, release: Release) -> SlotReport {
        let (config, slot) = (self.config.clone(), self.slot);
        let builder = config.get_builder_id((slot.0 % u64::from(config.builder_count)) as u32);
        let state = self.backend.create_genesis_state();
        let payload = self.backend.build_payload(&*state, slot, builder, payload_bytes, &[]).get_payload();
        for node in (0..config.get_node_count() as u32).map(NodeId) {
            self.schedule(self.get_block_arrival(node), node, Action::Expect { builder });
        }
        let block_arrival = self.get_block_arrival(builder);
        match release {
            Release::After(delay) => self.schedule(block_arrival + delay, builder, Action::Publish),
            Release::OnlyTo(recipients) => {
                self.stop_node(builder);
                for (&to, chunk) in recipients.iter().flat_map(|to| payload.chunks.iter().map(move |chunk| (to, chunk)))
                {
                    self.send(block_arrival, builder, to, GossipMessage::Chunk(chunk.clone()));
                }
            }
        }
        self.payload = Some(payload);
        SlotReport { payload_bytes, ..self.run_empty_slot() }
    }

    /// Runs a slot without a new block.
    pub fn run_empty_slot(&mut self) -> SlotReport {
        for node in (0..self.nodes.len() as u32).map(NodeId) {
            self.schedule(self.config.get_observation_deadline(self.slot), node, Action::Prune);
        }
        let end = self.config.get_slot_start(self.slot + 1);
        while let Some(entry) = self.queue.first_entry().filter(|entry| entry.key().0 < end) {
            let ((now, _), (node, action)) = entry.remove_entry();
            self.run_action(now, node, action);
        }
        self.slot = self.slot + 1;
        self.report.completion_times.sort_unstable();
        std::mem::take(&mut self.report)
    }

    /// Returns when the slot's block reaches `node`: a builder directly from the proposer, a validator through a relay.
    fn get_block_arrival(&self, node: NodeId) -> ProtocolTime {
        let latency = self.topology.get_latency(self.config.get_scheduled_proposer(self.slot), node);
        let get_delay = |rule: &NetworkRule| if let NetworkEffect::Delay(delay) = rule.effect { delay } else { 0 };
        let added_delay: Nanos = self.conditions.rules.iter().map(get_delay).sum();
        let relay_delay =
            if self.config.is_validator(node) { self.topology.get_latency(node, node) + added_delay } else { 0 };
        let delay = if self.has_block_delay { latency + added_delay + relay_delay } else { 0 };
        self.config.get_slot_start(self.slot) + delay
    }

    fn run_action(&mut self, now: ProtocolTime, node: NodeId, action: Action) {
        let action = match action {
            Action::Arrive { from, message } => return self.pass_downlink(now, node, from, message),
            Action::PopFairQueue => return self.pop_fair_queue(now, node),
            action => action,
        };
        let payload = self.payload.take();
        let below = self.slot - 1;
        self.run_handler(now, node, |gossip, context| {
            match action {
                Action::Expect { builder } => return gossip.expect_payload(context, payload.as_ref()?.id, builder),
                Action::Deliver { from, message } => return gossip.handle_message(context, from, context.now, message),
                Action::Publish => gossip.publish(context, payload.as_ref()?),
                Action::Timer(timer) => gossip.handle_timer(context, timer),
                Action::Prune => gossip.prune(context, below),
                Action::Arrive { .. } | Action::PopFairQueue => unreachable!("handled by the downlink"),
            }
            None
        });
        self.payload = payload;
    }

    fn pass_downlink(&mut self, now: ProtocolTime, node: NodeId, from: NodeId, message: Message) {
        let (wire_size, priority) = (message.get_wire_size(&self.config), message.get_priority(&self.config));
        let Message::Gossip(message) = message else { return };
        let action = Action::Deliver { from, message };
        if self.topology.has_fair_downlinks() {
            if self.fair_queues[node.as_usize()].push_message(&self.topology, (from, node), wire_size, action).is_ok() {
                self.pop_fair_queue(now, node);
            }
        } else if let Some(at) = self.links[node.as_usize()].1.receive_message(&self.topology, now, wire_size, priority)
        {
            self.schedule(at, node, action);
        }
    }

    fn pop_fair_queue(&mut self, now: ProtocolTime, node: NodeId) {
        if let Some((at, action)) = self.fair_queues[node.as_usize()].pop_message(&self.topology, node, now) {
            self.schedule(at, node, action);
            self.schedule(at, node, Action::PopFairQueue);
        }
    }

    fn run_handler(
        &mut self,
        now: ProtocolTime,
        node: NodeId,
        handler: impl FnOnce(&mut PayloadGossip, &mut Context) -> Option<Completion>,
    ) {
        let Some(gossip) = &mut self.nodes[node.as_usize()] else { return };
        let mut outputs = Vec::new();
        let mut context = Context {
            now: now.to_node_time(0),
            node,
            config: &self.config,
            backend: &self.backend,
            outputs: &mut outputs,
        };
        if let Some(Completion { payload, received_at }) = handler(gossip, &mut context)
            && payload.slot == self.slot
        {
            assert!(gossip.get_payload(&payload).is_some(), "node {node} completed a payload that it does not hold");
            self.report.completion_times.push(received_at - self.config.get_slot_start(self.slot));
        }
        for output in outputs {
            match output {
                Output::Send { to, message: Message::Gossip(message) } => self.send(now, node, to, message),
                Output::SetTimer { at, timer: Timer::Gossip(timer) } => {
                    self.report.timer_count += 1;
                    self.schedule(at.to_protocol_time(0), node, Action::Timer(timer));
                }
                Output::Report(Event::DuplicatesReceived { byte_count, .. }) => {
                    self.report.reported_duplicate_bytes += u64::from(byte_count);
                }
                Output::Report(Event::PayloadReceived { .. }) | Output::Work(_) => {}
                output => panic!("node {node} produced the unexpected output {output:?}"),
            }
        }
    }

    fn send(&mut self, now: ProtocolTime, from: NodeId, to: NodeId, message: GossipMessage) {
        assert_ne!(from, to, "a node sent {message:?} to itself");
        match &message {
            GossipMessage::Chunk(_) if self.chunk_withholders.contains(&from) => return,
            GossipMessage::Chunk(chunk) if self.nodes[to.as_usize()].is_some() => {
                self.report.sent_chunk_bytes +=
                    u64::from(self.config.get_chunk_length(chunk.payload.length, chunk.index));
                self.report.bulk_pairs.insert((from, to));
            }
            GossipMessage::Chunk(_) => {}
            _ => self.report.control_message_count += 1,
        }
        let message = Message::Gossip(message);
        let (wire_size, priority) = (message.get_wire_size(&self.config), message.get_priority(&self.config));
        let uplink = &mut self.links[from.as_usize()].0;
        if let Ok(at) = uplink.send_message(&self.topology, &self.conditions, now, to, wire_size, priority) {
            self.schedule(at, to, Action::Arrive { from, message });
        }
    }

    fn schedule(&mut self, at: ProtocolTime, node: NodeId, action: Action) {
        self.event_count += 1;
        self.queue.insert((at, self.event_count), (node, action));
    }
}
