//! Where each node runs.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use slotsim_node::NodeAddress;
use slotsim_supervisor::NodeMove;
use slotsim_types::{NodeId, ProtocolTime};

/// The first port of Linux's default range for outgoing connections.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    /// The hosts that have left the run for good, each with the time at which its nodes started elsewhere.
    pub lost_hosts: BTreeMap<usize, Option<ProtocolTime>>,
    /// Every move since the start of the run, in order.
    pub moves: Vec<NodeMove>,
    /// The hosts that have joined the run, and have been members of a generation.
    #[serde(default)]
    pub admitted_hosts: BTreeSet<usize>,
    /// The ports of other programs on each host that has any. The key is the index in `moves` from which on they apply.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub occupied_ports: BTreeMap<usize, BTreeMap<usize, BTreeSet<u16>>>,
}

/// Returns the host on which each node starts. Hosts take nodes in turn, so that each has its share of both roles. In a
/// cycle of turns, each host takes as many as its weight.
pub fn list_initial_hosts(node_count: usize, host_weights: &[u8]) -> Vec<usize> {
    // A host's turns are spread evenly over the cycle, so that a part of one is in proportion too.
    let iter_turns =
        |(index, &weight)| (0..weight).map(move |turn| ((u32::from(turn) << 16) / u32::from(weight), index));
    let cycle: BTreeSet<(u32, usize)> = host_weights.iter().enumerate().flat_map(iter_turns).collect();
    cycle.iter().map(|&(_, index)| index).cycle().take(node_count).collect()
}

impl Membership {
    /// Turns the initial host of each node into its current one.
    pub fn apply_moves(&self, mut hosts: Vec<usize>) -> Vec<usize> {
        self.moves.iter().for_each(|node_move| hosts[node_move.node.as_usize()] = node_move.to_host);
        hosts
    }

    /// Appends the `moves` of one generation, which skip the `occupied_ports` of their new hosts.
    pub fn add_moves(&mut self, moves: &[NodeMove], occupied_ports: &BTreeMap<usize, BTreeSet<u16>>) {
        if !(occupied_ports.is_empty() && self.occupied_ports.is_empty()) {
            self.occupied_ports.insert(self.moves.len(), occupied_ports.clone());
        }
        self.moves.extend(moves);
    }

    /// Returns the ports that the next moves to `to_host` must skip, however many nodes move. `list_addresses` is
    /// [`Membership::list_api_addresses`] with the run's arguments.
    pub fn list_occupied_ports(
        &self,
        to_host: usize,
        list_addresses: impl Fn(&Membership) -> Vec<SocketAddr>,
        is_occupied: impl Fn(SocketAddr) -> bool,
    ) -> BTreeSet<u16> {
        let current_addresses = list_addresses(self);
        let nodes = (0..current_addresses.len() as u32).map(NodeId);
        let moves = Vec::from_iter(nodes.map(|node| NodeMove { node, from_host: to_host, to_host }));
        let (mut known_addresses, mut ports) = (HashSet::<_>::from_iter(current_addresses), BTreeSet::new());
        loop {
            let (mut membership, known_count) = (self.clone(), ports.len());
            membership.add_moves(&moves, &[(to_host, ports.clone())].into());
            let new_addresses = list_addresses(&membership).into_iter().filter(|it| known_addresses.insert(*it));
            ports.extend(new_addresses.filter(|it| is_occupied(*it)).map(|it| it.port()));
            if ports.len() == known_count {
                return ports;
            }
        }
    }

    /// Iterates over the nodes whose move has not started before `time`, so that no host may have reported them as unrepaired.
    pub fn iter_moving_nodes(&self, time: ProtocolTime) -> impl Iterator<Item = NodeId> {
        let is_recent = move |it: &&NodeMove| {
            self.lost_hosts.get(&it.from_host).is_some_and(|moved_at| moved_at.is_none_or(|it| it >= time))
        };
        self.moves.iter().filter(is_recent).map(|node_move| node_move.node)
    }

    /// Returns the address of each node's API, from those in the genesis file. A node that moves gets the next unused port of
    /// its new machine. `joined_addresses` has the services of the hosts that follow the `initial_host_count` first ones.
    pub fn list_api_addresses(
        &self,
        genesis_addresses: &[NodeAddress],
        initial_host_count: usize,
        joined_addresses: &[SocketAddr],
    ) -> Vec<SocketAddr> {
        let mut addresses: Vec<_> = genesis_addresses.iter().map(|address| address.api).collect();
        if self.moves.is_empty() {
            return addresses;
        }
        // The ports of each machine increase with the node, and follow those of its services.
        let mut port_ranges = HashMap::new();
        for address in &addresses {
            port_ranges.entry(address.ip()).or_insert((address.port(), 0)).1 = address.port();
        }
        let (first_port, mut used_addresses) = (addresses[0].port(), HashSet::<_>::from_iter(addresses.clone()));
        for (index, &NodeMove { node, to_host, .. }) in self.moves.iter().enumerate() {
            let ip = match to_host.checked_sub(initial_host_count) {
                Some(position) => {
                    // A later join must not change the result of an earlier move.
                    used_addresses.extend(&joined_addresses[..=position]);
                    joined_addresses[position].ip()
                }
                None => genesis_addresses[to_host].api.ip(),
            };
            let (min_port, last_port) = port_ranges.entry(ip).or_insert((first_port, first_port - 1));
            let end_port = if *last_port < FIRST_EPHEMERAL_PORT { FIRST_EPHEMERAL_PORT } else { u16::MAX };
            let occupied_ports = self.occupied_ports.range(..=index).next_back().and_then(|(_, it)| it.get(&to_host));
            let ports = (last_port.saturating_add(1)..end_port).chain(*min_port..=u16::MAX);
            let ports = ports.filter(|port| occupied_ports.is_none_or(|it| !it.contains(port)));
            let address = ports.map(|port| SocketAddr::new(ip, port)).find(|it| !used_addresses.contains(it));
            let address = address.unwrap_or(SocketAddr::new(ip, u16::MAX));
            used_addresses.remove(&std::mem::replace(&mut addresses[node.as_usize()], address));
            used_addresses.insert(address);
            *last_port = address.port();
        }
        addresses
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_take_nodes_in_proportion_to_their_weights() {
        assert_eq!(list_initial_hosts(9, &[1, 3, 2]), [0, 1, 2, 1, 2, 1, 0, 1, 2]);
    }

    #[test]
    fn moved_nodes_get_unused_ports_of_their_new_machine() {
        let hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"].map(String::from);
        let initial_hosts = list_initial_hosts(6, &[1; 3]);
        let (_, genesis_addresses) = crate::bundle::assign_addresses(&initial_hosts, &hosts, 20_000).unwrap();
        let moves = [(2, 2, 1), (5, 2, 1), (2, 1, 0)];
        let moves = moves.map(|(node, from_host, to_host)| NodeMove { node: NodeId(node), from_host, to_host }).into();
        let membership = Membership { moves, ..Membership::default() };
        assert_eq!(membership.apply_moves(initial_hosts), [0, 1, 0, 0, 1, 1]);
        let addresses = membership.list_api_addresses(&genesis_addresses, 3, &[]);
        let expected = ["127.0.0.1:20006", "127.0.0.2:20004", "127.0.0.2:20006"];
        assert_eq!([2, 4, 5].map(|index| addresses[index].to_string()), expected);
    }

    #[test]
    fn ports_of_nodes_that_have_left_are_used_again_before_the_ephemeral_ones() {
        let (_, genesis_addresses) = crate::bundle::assign_addresses(&[0; 2], &["127.0.0.1".into()], 32_761).unwrap();
        let moves = [(0, 1), (1, 0)].repeat(2).into_iter();
        let moves = moves.map(|(from_host, to_host)| NodeMove { node: NodeId(0), from_host, to_host }).collect();
        let membership = Membership { moves, ..Membership::default() };
        let addresses = membership.list_api_addresses(&genesis_addresses, 1, &[([127, 0, 0, 2], 32_760).into()]);
        assert_eq!([addresses[0].port(), addresses[1].port()], [32_764, 32_766]);
    }

    #[test]
    fn moved_nodes_skip_the_ports_of_other_programs_and_earlier_moves_keep_theirs() {
        let (_, genesis_addresses) = crate::bundle::assign_addresses(&[0; 2], &["127.0.0.1".into()], 20_000).unwrap();
        let joined_addresses = [([127, 0, 0, 2], 19_999).into()];
        let list_addresses = |it: &Membership| it.list_api_addresses(&genesis_addresses, 1, &joined_addresses);
        let (mut membership, first_port) = (Membership::default(), genesis_addresses[0].api.port());
        for (node, offsets) in [(0, vec![0, 1, 2, 4]), (1, vec![3, 5, 6, 7])] {
            let is_occupied = |address: SocketAddr| offsets.contains(&(address.port() - first_port));
            let ports = membership.list_occupied_ports(1, list_addresses, is_occupied);
            membership.add_moves(&[NodeMove { node: NodeId(node), from_host: 0, to_host: 1 }], &[(1, ports)].into());
            membership = serde_json::from_str(&serde_json::to_string(&membership).unwrap()).unwrap();
        }
        assert_eq!(Vec::from_iter(list_addresses(&membership).iter().map(|it| it.port() - first_port)), [3, 4]);
    }

    #[test]
    fn moved_node_does_not_get_the_port_of_a_joined_host() {
        let (_, genesis_addresses) = crate::bundle::assign_addresses(&[0; 2], &["127.0.0.1".into()], 20_000).unwrap();
        let moves = [0, 1].map(|node| NodeMove { node: NodeId(node), from_host: 0, to_host: 1 }).into();
        let service_address = SocketAddr::from(([127, 0, 0, 2], genesis_addresses[0].api.port()));
        let membership = Membership { moves, ..Membership::default() };
        assert!(!membership.list_api_addresses(&genesis_addresses, 1, &[service_address]).contains(&service_address));
    }
}
