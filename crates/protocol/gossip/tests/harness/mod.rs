//! A cluster whose nodes only gossip, on the link model. Tests and examples share it.
#![allow(dead_code, reason = "each test and example uses a part of it")]

pub mod networks;
mod node;
pub mod published;

pub use node::SlotReport;
use node::{BLOCK_TIMER, GossipNode, PUBLICATION_TIMER, SharedState};
use slotsim_backend::ModelledBackend;
use slotsim_gossip::PayloadGossip;
use slotsim_link::{NetworkEffect, NetworkRule, Topology};
use slotsim_spec::ProposerRules;
use slotsim_test_cluster::{Cluster, Links, NodeFactory, create_protocol};
use slotsim_types::{Backend, Config, GossipMessage, Input, Message, Nanos, NodeId, ProtocolTime, Slot, Timer};
use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, MutexGuard},
};

/// How the builder hands out its payload.
#[derive(Clone)]
pub enum Release {
    /// It publishes this long after it gets the block.
    After(Nanos),
    /// It sends the chunks to these nodes, and then stops.
    OnlyTo(Vec<NodeId>),
}

pub struct Simulation {
    pub config: Arc<Config>,
    /// If false, every node knows the block at the start of the slot.
    pub has_block_delay: bool,
    /// Byzantine nodes that follow the protocol, offers included, but never send a chunk.
    pub chunk_withholders: BTreeSet<NodeId>,
    backend: Arc<ModelledBackend>,
    cluster: Cluster,
    state: Arc<Mutex<SharedState>>,
}

impl Simulation {
    pub fn new(mut config: Config, topology: Topology) -> Simulation {
        config.placements = topology.get_placements().to_vec();
        config.gossip.round_trip_time = topology.estimate_round_trip_time();
        let config = Arc::new(config);
        let (backend, state) = (Arc::new(ModelledBackend::new(config.clone())), Arc::<Mutex<SharedState>>::default());
        let (protocol, node_state) = (create_protocol(config.clone(), &*backend), state.clone());
        let create_node: NodeFactory = Box::new(move |protocol, node| {
            let gossip = PayloadGossip::new(protocol.overlay.clone(), &protocol.config, node);
            Box::new(GossipNode { gossip, state: node_state.clone() })
        });
        let cluster = Cluster::with_links(protocol, backend.clone(), create_node, Some(Links::new(topology)));
        let mut simulation =
            Simulation { config, has_block_delay: true, chunk_withholders: BTreeSet::new(), backend, cluster, state };
        simulation.enter_slot(Slot(1));
        simulation
    }

    pub fn start_node(&mut self, node: NodeId) {
        self.lock_state().stopped_nodes.remove(&node);
        self.cluster.restart_node(node);
    }

    pub fn stop_node(&mut self, node: NodeId) {
        self.lock_state().stopped_nodes.insert(node);
        self.cluster.crash_node(node);
    }

    pub fn add_network_rule(&mut self, rule: NetworkRule) {
        self.cluster.links.as_mut().unwrap().conditions.rules.push(rule);
    }

    pub fn get_running_count(&self) -> usize {
        self.config.get_node_count() - self.lock_state().stopped_nodes.len()
    }

    pub fn count_buffered_items(&self) -> usize {
        let running_nodes = self.iter_nodes().filter(|node| !self.lock_state().stopped_nodes.contains(node));
        running_nodes.map(|node| self.cluster.get_status(node).buffered_item_count).sum()
    }

    /// Runs a slot in which the next builder in rotation publishes `payload_bytes`.
    pub fn run_slot(&mut self, payload_bytes: u32) -> SlotReport {
        self.run_slot_with_release(payload_bytes, Release::After(0))
    }

    pub fn run_slot_with_release(&mut self, payload_bytes: u32, release: Release) -> SlotReport {
        let slot = self.lock_state().slot;
        let builder = self.config.get_builder_id((slot.0 % u64::from(self.config.builder_count)) as u32);
        let state = self.backend.create_genesis_state();
        let payload = self.backend.build_payload(&*state, slot, builder, payload_bytes, &[]).get_payload();
        for node in self.iter_nodes() {
            self.cluster.schedule_input(self.get_block_arrival(slot, node), node, Input::Timer(BLOCK_TIMER));
        }
        let block_arrival = self.get_block_arrival(slot, builder);
        match release {
            Release::After(delay) => {
                self.cluster.schedule_input(block_arrival + delay, builder, Input::Timer(PUBLICATION_TIMER))
            }
            Release::OnlyTo(recipients) => {
                self.stop_node(builder);
                for (&to, chunk) in recipients.iter().flat_map(|to| payload.chunks.iter().map(move |chunk| (to, chunk)))
                {
                    let message = GossipMessage::Chunk(chunk.clone());
                    assert!(self.lock_state().record_message(&self.config, builder, to, &message));
                    self.cluster.send_message(block_arrival, builder, to, Message::Gossip(message));
                }
            }
        }
        self.lock_state().payload = Some((payload, builder));
        SlotReport { payload_bytes, ..self.run_empty_slot() }
    }

    /// Runs a slot without a new block.
    pub fn run_empty_slot(&mut self) -> SlotReport {
        let slot = self.lock_state().slot;
        self.lock_state().chunk_withholders.clone_from(&self.chunk_withholders);
        for node in self.iter_nodes() {
            self.cluster.schedule_input(
                self.config.get_observation_deadline(slot),
                node,
                Input::Timer(Timer::Deadline(slot)),
            );
        }
        self.cluster.run_until(self.config.get_slot_start(slot + 1) - 1);
        self.enter_slot(slot + 1);
        let mut report = std::mem::take(&mut self.lock_state().report);
        report.completion_times.sort_unstable();
        report
    }

    /// Moves the time to the start of `slot`, without handling any event.
    fn enter_slot(&mut self, slot: Slot) {
        self.lock_state().slot = slot;
        self.cluster.now = self.config.get_slot_start(slot);
    }

    /// Returns when the block of `slot` reaches `node`: a builder directly from the proposer, a validator through a relay.
    fn get_block_arrival(&self, slot: Slot, node: NodeId) -> ProtocolTime {
        let Links { topology, conditions, .. } = self.cluster.links.as_ref().unwrap();
        let latency = topology.get_latency(self.config.get_scheduled_proposer(slot), node);
        let get_delay = |rule: &NetworkRule| if let NetworkEffect::Delay(delay) = rule.effect { delay } else { 0 };
        let added_delay: Nanos = conditions.rules.iter().map(get_delay).sum();
        let relay_delay =
            if self.config.is_validator(node) { topology.get_latency(node, node) + added_delay } else { 0 };
        let delay = if self.has_block_delay { latency + added_delay + relay_delay } else { 0 };
        self.config.get_slot_start(slot) + delay
    }

    fn iter_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.config.get_node_count() as u32).map(NodeId)
    }

    fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.state.lock().unwrap()
    }
}
