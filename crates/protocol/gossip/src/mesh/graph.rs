//! The static connection graph, and the mesh with which every node starts.

use super::SUFFICIENT_RELAY_COUNT;
use crate::members::Members;
use slotsim_types::{Config, GossipConfig, GossipsubLibrary, NodeId, derive_index};
use std::ops::Range;

/// Draws for one dial. In a small network every relay may be connected already.
const MAX_DIAL_ATTEMPT_COUNT: u64 = 16;

/// The builders that may be in a validator's mesh if builders outnumber validators. A mesh full of builders would
/// exchange a copy with each, and leave the validator's links no capacity for the others.
const MAX_GRAFTABLE_BUILDER_COUNT: usize = 3;

pub(crate) struct Graph {
    /// Indexed by node. Both the connections and the mesh are symmetric.
    pub connections: Vec<Vec<Connection>>,
    pub members: Members,
}

#[derive(Clone, Copy)]
pub(crate) struct Connection {
    pub peer: NodeId,
    pub is_in_mesh: bool,
    pub is_graftable: bool,
}

impl Graph {
    /// Replays the start of a gossipsub network. Each relay dials `peer_count / 2` random relays, and each other member
    /// `peer_count`, because nobody dials it. A node accepts a GRAFT while its mesh is below `mesh_degree_high`.
    ///
    /// Builders that outnumber the validators also dial each other. With unequal stakes, each member then connects to
    /// validators that it draws by stake, which are not in its initial mesh.
    pub fn new(config: &Config) -> Graph {
        let (members, gossip) = (Members::new(config), &config.gossip);
        let mut graph = Graph { connections: vec![Vec::new(); config.get_node_count()], members: members.clone() };
        for dial_index in 0..gossip.peer_count.min(members.relays.len() as u32) {
            let is_relay_dialing = dial_index < gossip.peer_count.div_ceil(2);
            for node in
                members.all.clone().filter(|node| is_relay_dialing || !members.relays.contains(node)).map(NodeId)
            {
                graph.dial_peer(config, node, dial_index, &members.relays);
            }
        }
        if config.has_builder_majority() {
            let non_relays = members.relays.end..members.all.end;
            for dial_index in gossip.peer_count..gossip.peer_count + gossip.peer_count.div_ceil(2) {
                non_relays.clone().for_each(|node| graph.dial_peer(config, NodeId(node), dial_index, &non_relays));
            }
        }
        if gossip.library == GossipsubLibrary::Go {
            members.all.clone().map(NodeId).for_each(|node| graph.run_first_heartbeat(gossip, node));
        }
        if members.has_unequal_relays(config) {
            members.all.map(NodeId).for_each(|node| graph.dial_by_stake(config, node));
        }
        graph
    }

    /// Connects `node` to a random one of `candidates` that it is not connected to, if it finds one.
    fn dial_peer(&mut self, config: &Config, node: NodeId, dial_index: u32, candidates: &Range<u32>) {
        let draw_peer = |attempt: u64| {
            let counters = [node.0.into(), dial_index.into(), attempt];
            NodeId(candidates.start + derive_index(config.seed, "gossip/dial", &counters, candidates.len()) as u32)
        };
        if let Some(peer) = (0..MAX_DIAL_ATTEMPT_COUNT).map(draw_peer).find(|&peer| self.is_new_peer(node, peer)) {
            self.connect_nodes(&config.gossip, node, peer, self.is_graftable(config, node, peer));
        }
    }

    /// Connects `node` to each of `SUFFICIENT_RELAY_COUNT` draws by stake. Its uniformly drawn peers can all be down
    /// within the fault model.
    fn dial_by_stake(&mut self, config: &Config, node: NodeId) {
        for dial_index in 0..SUFFICIENT_RELAY_COUNT as u64 {
            let peer = self.members.draw_relay(config, "gossip/dial by stake", &[node.0.into(), dial_index]);
            if self.is_new_peer(node, peer) {
                self.add_connection(node, peer, false, self.is_graftable(config, node, peer));
            }
        }
    }

    fn is_new_peer(&self, node: NodeId, peer: NodeId) -> bool {
        peer != node && self.connections[node.as_usize()].iter().all(|connection| connection.peer != peer)
    }

    fn is_graftable(&self, config: &Config, node: NodeId, peer: NodeId) -> bool {
        let builders = self.connections[peer.as_usize()].iter().filter(|connection| config.is_builder(connection.peer));
        !config.has_builder_majority()
            || config.is_builder(node) == config.is_builder(peer)
            || builders.count() < MAX_GRAFTABLE_BUILDER_COUNT
    }

    /// With rust-libp2p, either end grafts a new connection while its mesh is below `mesh_degree_low`.
    fn connect_nodes(&mut self, gossip: &GossipConfig, node: NodeId, peer: NodeId, is_graftable: bool) {
        let sizes = [node, peer].map(|end| self.count_mesh_peers(end));
        let is_in_mesh = is_graftable
            && gossip.library != GossipsubLibrary::Go
            && sizes.iter().any(|&size| size < gossip.mesh_degree_low)
            && sizes.iter().all(|&size| size < gossip.mesh_degree_high);
        self.add_connection(node, peer, is_in_mesh, is_graftable);
    }

    fn add_connection(&mut self, node: NodeId, peer: NodeId, is_in_mesh: bool, is_graftable: bool) {
        for (end, peer) in [(node, peer), (peer, node)] {
            self.connections[end.as_usize()].push(Connection { peer, is_in_mesh, is_graftable });
        }
    }

    /// With go-libp2p, a node whose mesh is below `mesh_degree_low` at a heartbeat grafts up to `mesh_degree`.
    fn run_first_heartbeat(&mut self, gossip: &GossipConfig, node: NodeId) {
        let mesh_size = self.count_mesh_peers(node);
        if mesh_size >= gossip.mesh_degree_low {
            return;
        }
        let peers: Vec<NodeId> = (self.connections[node.as_usize()].iter())
            .filter(|connection| {
                connection.is_graftable
                    && !connection.is_in_mesh
                    && self.count_mesh_peers(connection.peer) < gossip.mesh_degree_high
            })
            .map(|connection| connection.peer)
            .take(gossip.mesh_degree.saturating_sub(mesh_size) as usize)
            .collect();
        for (end, peer) in peers.into_iter().flat_map(|peer| [(node, peer), (peer, node)]) {
            for connection in &mut self.connections[end.as_usize()] {
                connection.is_in_mesh |= connection.peer == peer;
            }
        }
    }

    fn count_mesh_peers(&self, node: NodeId) -> u32 {
        self.connections[node.as_usize()].iter().filter(|connection| connection.is_in_mesh).count() as u32
    }
}
