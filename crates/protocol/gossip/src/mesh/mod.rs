//! One node's gossipsub mesh: GRAFT, PRUNE and the detection of failed peers.

mod backup;
mod graph;

pub(crate) use backup::BackupRelays;
pub(crate) use graph::Graph;

use crate::{members::Members, router::Entry};
use graph::Connection;
use slotsim_state::Saveable;
use slotsim_types::{Context, GossipMessage, Message, NodeId, PayloadId, Slot, derive_random};

/// The time for which a pruned peer is not grafted (`prune_backoff`).
const BACKOFF_MILLISECONDS: i64 = 60_000;

/// New peers that a node grafts after a slot whose payload did not reach it.
const RECONNECT_PEER_COUNT: usize = 2;

/// With a third of the stake down, this many draws by stake are all down once in 59,049 times. A node with fewer relays
/// dials another one after a missed payload.
const SUFFICIENT_RELAY_COUNT: usize = 10;

#[derive(Saveable)]
pub(crate) struct Mesh {
    peers: Vec<Peer>,
    /// Those of this topic. Under `sampling` the topics of payloads and proofs differ.
    members: Members,
    /// The counter from which peers are drawn.
    sample_count: u64,
}

#[derive(Saveable)]
struct Peer {
    node: NodeId,
    is_in_mesh: bool,
    is_graftable: bool,
    /// The connection is not part of the [`Graph`], and closes once the peer has left the mesh.
    is_temporary: bool,
    /// When the peer last sent a control message or was grafted.
    active_in: Slot,
    pruned_in: Option<Slot>,
}

impl Mesh {
    pub fn new(graph: &Graph, node: NodeId) -> Mesh {
        let create_peer = |&Connection { peer, is_in_mesh, is_graftable }: &Connection| Peer {
            node: peer,
            is_in_mesh,
            is_graftable,
            is_temporary: false,
            active_in: Slot::GENESIS,
            pruned_in: None,
        };
        Mesh {
            peers: graph.connections[node.as_usize()].iter().map(create_peer).collect(),
            members: graph.members.clone(),
            sample_count: 0,
        }
    }

    pub fn iter_mesh_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|peer| peer.is_in_mesh).map(|peer| peer.node)
    }

    pub fn iter_other_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|peer| !peer.is_in_mesh).map(|peer| peer.node)
    }

    /// Returns the validators outside its mesh to which a builder publishes as well, so that they depend on no other builder.
    /// With unequal stakes its whole mesh may be faulty, so the graftable ones are candidates too.
    pub fn sample_ungraftable_peers(&mut self, context: &Context) -> Vec<NodeId> {
        let has_unequal_relays = self.members.has_unequal_relays(context.config);
        if !context.config.has_builder_majority() && !has_unequal_relays {
            return Vec::new();
        }
        let count = context.config.gossip.mesh_degree as usize;
        let indices = self.sample_non_mesh(context, "gossip/publish", count, |peer| {
            (has_unequal_relays || !peer.is_graftable) && context.config.is_validator(peer.node)
        });
        indices.into_iter().map(|index| self.peers[index].node).collect()
    }

    /// Grafts the initial mesh again after a restart, because its peers may have pruned this node.
    pub fn start(&mut self, context: &mut Context) {
        if context.get_slot() > Slot::GENESIS {
            self.peers.iter_mut().filter(|peer| peer.is_in_mesh).for_each(|peer| peer.graft(context));
        }
    }

    /// Tells the mesh that this node holds `payload`. A peer that omits this counts as failed.
    pub fn send_idontwant(&self, context: &mut Context, payload: PayloadId) {
        self.iter_mesh_peers().for_each(|peer| context.send(peer, Message::Gossip(GossipMessage::IDontWant(payload))));
    }

    /// Call for every control message. Handles GRAFT and PRUNE, and returns whether `from` is connected to this node.
    pub fn handle_control(&mut self, context: &mut Context, from: NodeId, message: &GossipMessage) -> bool {
        if *message == GossipMessage::Graft && self.members.contains(from) {
            self.open_connection(context, from);
        }
        let Some(index) = self.peers.iter().position(|peer| peer.node == from) else { return false };
        let is_refused = *message == GossipMessage::Graft
            && self.iter_mesh_peers().filter(|&peer| peer != from).count()
                >= context.config.gossip.mesh_degree_high as usize;
        let peer = &mut self.peers[index];
        // On a clock that lags, the messages about a slot's payload arrive before that slot starts.
        let slot = context.get_slot();
        peer.active_in = message.get_payload_id().map_or(slot, |payload| payload.slot.clamp(slot, slot + 1));
        match message {
            GossipMessage::Graft if is_refused || !peer.is_graftable => peer.prune(context),
            GossipMessage::Graft => peer.is_in_mesh = true,
            GossipMessage::Prune => (peer.is_in_mesh, peer.pruned_in) = (false, Some(slot)),
            _ => {}
        }
        true
    }

    /// Replaces the mesh peers that have been silent since before the previous slot, if this node holds that slot's
    /// payload. Gossipsub would detect their failure by a closed connection, which a node here cannot see.
    pub fn handle_deadline<State>(&mut self, context: &mut Context, entries: &[Entry<State>], slot: Slot) {
        self.peers.retain(|peer| peer.is_in_mesh || !peer.is_temporary);
        let is_previous = |entry: &Entry<State>| entry.assembly.id.slot + 1 == slot && entry.builder.is_some();
        if entries.iter().any(|entry| is_previous(entry) && entry.assembly.is_complete() && !entry.is_missed) {
            for peer in self.peers.iter_mut().filter(|peer| peer.is_in_mesh && peer.active_in + 1 < slot) {
                peer.prune(context);
            }
        } else if entries.iter().any(|entry| is_previous(entry) && (entry.assembly.is_empty() || entry.is_missed)) {
            self.reconnect(context);
        }
        self.replenish(context);
    }

    /// Call when gossip missed a payload. A partition may have lost the peers' PRUNEs, or have left two complete meshes
    /// with no link between them, so this grafts the mesh again and moves a few of its links to other peers.
    fn reconnect(&mut self, context: &mut Context) {
        let mut added =
            self.sample_non_mesh(context, "gossip/reconnect", RECONNECT_PEER_COUNT, |peer| peer.is_graftable);
        added.extend(self.dial_relay(context));
        let mut kept: Vec<&mut Peer> = self.peers.iter_mut().filter(|peer| peer.is_in_mesh).collect();
        kept.sort_by_key(|peer| peer.active_in);
        let surplus_count = (kept.len() + added.len()).saturating_sub(context.config.gossip.mesh_degree as usize);
        for (rank, peer) in kept.into_iter().enumerate() {
            if rank < surplus_count { peer.prune(context) } else { peer.graft(context) }
        }
        added.into_iter().for_each(|index| self.peers[index].graft(context));
    }

    /// Connects a node with few peers to a random relay, and returns that peer's index. Without it, the nodes whose
    /// peers are down could remain a separate component.
    fn dial_relay(&mut self, context: &Context) -> Option<usize> {
        let relays = self.members.relays.clone();
        if self.peers.iter().filter(|peer| relays.contains(&peer.node.0)).count() >= SUFFICIENT_RELAY_COUNT {
            return None;
        }
        let counters = [context.node.0.into(), context.get_slot().0];
        self.open_connection(context, self.members.draw_relay(context.config, "gossip/redial", &counters))
    }

    /// Adds `node` as a temporary peer and returns its index, unless it is connected or may not be grafted.
    fn open_connection(&mut self, context: &Context, node: NodeId) -> Option<usize> {
        let config = context.config;
        let is_graftable = !config.has_builder_majority() || config.is_builder(node) == config.is_builder(context.node);
        if !is_graftable || node == context.node || self.peers.iter().any(|peer| peer.node == node) {
            return None;
        }
        let active_in = context.get_slot();
        self.peers.push(Peer { node, is_in_mesh: false, is_graftable, is_temporary: true, active_in, pruned_in: None });
        Some(self.peers.len() - 1)
    }

    /// Grafts random peers up to `mesh_degree` if the mesh is below `mesh_degree_low`.
    pub fn replenish(&mut self, context: &mut Context) {
        let (gossip, slot) = (context.config.gossip, context.get_slot());
        let mesh_size = self.iter_mesh_peers().count() as u32;
        if mesh_size >= gossip.mesh_degree_low {
            return;
        }
        let timing = &context.config.timing;
        let backoff_slot_count =
            (gossip.scale_milliseconds(timing, BACKOFF_MILLISECONDS) / timing.slot_duration) as u64;
        let is_eligible =
            |peer: &Peer| peer.pruned_in.is_none_or(|pruned_in| slot.0.abs_diff(pruned_in.0) > backoff_slot_count);
        let graft_count = gossip.mesh_degree.saturating_sub(mesh_size) as usize;
        let mut indices =
            self.sample_non_mesh(context, "gossip/graft", graft_count, |peer| peer.is_graftable && is_eligible(peer));
        // After a partition every peer may be in backoff, which would isolate this node until that ends.
        let missing_count = ((gossip.mesh_degree_low - mesh_size) as usize).saturating_sub(indices.len());
        indices.extend(
            self.sample_non_mesh(context, "gossip/graft", missing_count, |peer| {
                peer.is_graftable && !is_eligible(peer)
            }),
        );
        for index in indices {
            self.peers[index].graft(context);
        }
    }

    /// Returns up to `count` random peers outside the mesh.
    pub fn sample_other_peers(&mut self, context: &Context, count: usize) -> Vec<NodeId> {
        let indices = self.sample_non_mesh(context, "gossip/lazy", count, |_| true);
        indices.into_iter().map(|index| self.peers[index].node).collect()
    }

    /// Returns the indices of up to `count` random peers outside the mesh that satisfy `predicate`. They are drawn by stake,
    /// in which a builder counts as the median validator.
    fn sample_non_mesh(
        &mut self,
        context: &Context,
        stream: &str,
        count: usize,
        predicate: impl Fn(&Peer) -> bool,
    ) -> Vec<usize> {
        let mut indices: Vec<usize> = (0..self.peers.len())
            .filter(|&index| !self.peers[index].is_in_mesh && predicate(&self.peers[index]))
            .collect();
        self.sample_count += 1;
        let counters = [context.node.0.into(), context.get_slot().0, self.sample_count];
        let key = derive_random(context.config.seed, stream, &counters);
        indices.sort_by_cached_key(|&index| {
            let (random, node) = (derive_random(key, "", &[index as u64]), self.peers[index].node);
            let Some(stakes) = &context.config.stakes else { return random };
            let weight = if context.config.is_builder(node) { stakes.get_median() } else { stakes.get_stake(node) };
            // The bits of positive numbers have their order.
            (random as f64 / weight as f64).to_bits()
        });
        indices.truncate(count);
        indices
    }
}

impl Peer {
    fn graft(&mut self, context: &mut Context) {
        (self.is_in_mesh, self.active_in) = (true, context.get_slot());
        context.send(self.node, Message::Gossip(GossipMessage::Graft));
    }

    fn prune(&mut self, context: &mut Context) {
        (self.is_in_mesh, self.pruned_in) = (false, Some(context.get_slot()));
        context.send(self.node, Message::Gossip(GossipMessage::Prune));
    }
}
