//! The static connection graph, and the mesh with which every node starts.

use crate::members::Members;
use slotsim_types::{Config, GossipConfig, GossipsubLibrary, NodeId, derive_index};

/// Draws for one dial. In a small network every relay may be connected already.
const MAX_DIAL_ATTEMPT_COUNT: u64 = 16;

pub(crate) struct Graph {
    /// Indexed by node. Both the connections and the mesh are symmetric.
    pub connections: Vec<Vec<Connection>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Connection {
    pub peer: NodeId,
    pub is_in_mesh: bool,
}

impl Graph {
    /// Replays the start of a gossipsub network. Each relay dials `peer_count / 2` random relays, and each other member
    /// `peer_count`, because nobody dials it. A node accepts a GRAFT while its mesh is below `mesh_degree_high`.
    pub fn new(config: &Config) -> Graph {
        let (members, gossip) = (Members::new(config), &config.gossip);
        let mut graph = Graph { connections: vec![Vec::new(); config.get_node_count()] };
        for dial_index in 0..gossip.peer_count.min(members.relays.len() as u32) {
            let is_relay_dialing = dial_index < gossip.peer_count.div_ceil(2);
            for node in
                members.all.clone().filter(|node| is_relay_dialing || !members.relays.contains(node)).map(NodeId)
            {
                let draw_relay = |attempt: u64| {
                    let counters = [node.0.into(), dial_index.into(), attempt];
                    let index = derive_index(config.seed, "gossip/dial", &counters, members.relays.len());
                    NodeId(members.relays.start + index as u32)
                };
                let is_new = |&peer: &NodeId| {
                    peer != node && graph.connections[node.as_usize()].iter().all(|connection| connection.peer != peer)
                };
                if let Some(peer) = (0..MAX_DIAL_ATTEMPT_COUNT).map(draw_relay).find(is_new) {
                    graph.connect_nodes(gossip, node, peer);
                }
            }
        }
        if gossip.library == GossipsubLibrary::Go {
            members.all.map(NodeId).for_each(|node| graph.run_first_heartbeat(gossip, node));
        }
        graph
    }

    /// With rust-libp2p, either end grafts a new connection while its mesh is below `mesh_degree_low`.
    fn connect_nodes(&mut self, gossip: &GossipConfig, node: NodeId, peer: NodeId) {
        let sizes = [node, peer].map(|end| self.count_mesh_peers(end));
        let is_in_mesh = gossip.library == GossipsubLibrary::Rust
            && sizes.iter().any(|&size| size < gossip.mesh_degree_low)
            && sizes.iter().all(|&size| size < gossip.mesh_degree_high);
        for (end, peer) in [(node, peer), (peer, node)] {
            self.connections[end.as_usize()].push(Connection { peer, is_in_mesh });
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
                !connection.is_in_mesh && self.count_mesh_peers(connection.peer) < gossip.mesh_degree_high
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
