//! The static connection graph, and the mesh with which every node starts.

use crate::members::Members;
use slotsim_types::{Config, NodeId, derive_index};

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
    /// `peer_count`, because nobody dials it. Either end grafts a new connection while its mesh is below
    /// `mesh_degree_low`, and the other accepts below `mesh_degree_high`.
    pub fn new(config: &Config) -> Graph {
        let (members, gossip) = (Members::new(config), &config.gossip);
        let mut connections: Vec<Vec<Connection>> = vec![Vec::new(); config.get_node_count()];
        let mut mesh_sizes = vec![0; config.get_node_count()];
        for dial_index in 0..gossip.peer_count.min(members.relays.len() as u32) {
            let first_dialer =
                if dial_index < gossip.peer_count.div_ceil(2) { members.all.start } else { members.relays.end };
            for node in (first_dialer..members.all.end).map(NodeId) {
                let draw_relay = |attempt: u64| {
                    let counters = [node.0.into(), dial_index.into(), attempt];
                    let index = derive_index(config.seed, "gossip/dial", &counters, members.relays.len());
                    NodeId(members.relays.start + index as u32)
                };
                let is_new = |&peer: &NodeId| {
                    peer != node && connections[node.as_usize()].iter().all(|connection| connection.peer != peer)
                };
                let Some(peer) = (0..MAX_DIAL_ATTEMPT_COUNT).map(draw_relay).find(is_new) else { continue };
                let sizes = [mesh_sizes[node.as_usize()], mesh_sizes[peer.as_usize()]];
                let is_in_mesh = crate::whole::ev("GRAFT", 0) == 0
                    && sizes.iter().any(|&size| size < gossip.mesh_degree_low)
                    && sizes.iter().all(|&size| size < gossip.mesh_degree_high);
                for (end, peer) in [(node, peer), (peer, node)] {
                    connections[end.as_usize()].push(Connection { peer, is_in_mesh });
                    mesh_sizes[end.as_usize()] += u32::from(is_in_mesh);
                }
            }
        }
        for node in members.all.clone().map(|n| n as usize) {
            if crate::whole::ev("GRAFT", 0) == 0 || mesh_sizes[node] >= gossip.mesh_degree_low {
                continue;
            }
            for i in 0..connections[node].len() {
                let Connection { peer, is_in_mesh } = connections[node][i];
                if !is_in_mesh
                    && mesh_sizes[node] < gossip.mesh_degree
                    && mesh_sizes[peer.as_usize()] < gossip.mesh_degree_high
                {
                    connections[node][i].is_in_mesh = true;
                    connections[peer.as_usize()].iter_mut().find(|c| c.peer.as_usize() == node).unwrap().is_in_mesh =
                        true;
                    mesh_sizes[node] += 1;
                    mesh_sizes[peer.as_usize()] += 1;
                }
            }
        }
        if crate::whole::ev("DBG", 0) == 2 {
            eprintln!("{}", mesh_sizes.iter().sum::<u32>());
        }
        Graph { connections }
    }
}
