//! Decides which nodes move to which hosts.

use std::collections::{BTreeMap, BTreeSet};

use slotsim_types::{NodeId, Stake};

use crate::entry::NodeMove;
use crate::settings::{HostIndex, Settings};

/// A host's number of nodes may differ from its share by this fraction.
const SHARE_TOLERANCE: f64 = 0.1;

/// How a generation distributes the nodes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Placement {
    /// Each host's share of the nodes is proportional to its weight, which is 1 unless it is listed.
    pub weights: BTreeMap<HostIndex, f64>,
    /// Whether nodes move although their hosts answer.
    pub is_planned: bool,
    /// The generation leaves out a host that could stay, so it must not restart from the disks.
    pub needs_replay: bool,
    /// The members that hand over all their nodes. They stay until a checkpoint follows, because the nodes may have to return.
    pub drained_hosts: BTreeSet<HostIndex>,
    /// They answer and have no nodes, and the generation leaves them out.
    pub departing_hosts: BTreeSet<HostIndex>,
}

impl Placement {
    fn get_weight(&self, host: HostIndex) -> f64 {
        self.weights.get(&host).copied().unwrap_or(1.0)
    }

    /// Assigns each node that no host of `members` has in `node_hosts` to the member with the fewest nodes for its weight.
    pub fn list_orphan_moves(&self, node_hosts: &[HostIndex], members: &BTreeSet<HostIndex>) -> Vec<NodeMove> {
        let mut counts = count_nodes(node_hosts, members);
        let move_node = |(node, &from_host)| {
            let get_load = |host, count: &usize| (count + 1) as f64 / self.get_weight(host);
            let (&to_host, count) = (counts.iter_mut())
                .min_by(|first, second| get_load(*first.0, first.1).total_cmp(&get_load(*second.0, second.1)))
                .expect("a generation has a member");
            *count += 1;
            NodeMove { node, from_host, to_host }
        };
        (0..).map(NodeId).zip(node_hosts).filter(|(_, host)| !members.contains(host)).map(move_node).collect()
    }

    /// Returns the next step toward the shares of `members`, which have every node.
    ///
    /// A step moves less than W of the stake, which a restart from the disks tolerates. If no node fits that limit, the step
    /// moves the smallest one.
    pub fn list_balancing_moves(
        &self,
        settings: &Settings,
        node_hosts: &[HostIndex],
        members: &BTreeSet<HostIndex>,
    ) -> Vec<NodeMove> {
        let mut movable_stake = settings.get_witness_threshold() - 1;
        let get_stake = |node_move: &NodeMove| settings.sum_stake([&node_move.node]);
        let mut reserve_stake = |node_move: &&NodeMove| {
            movable_stake.checked_sub(get_stake(node_move)).inspect(|&stake| movable_stake = stake).is_some()
        };
        let candidates = self.list_moves_to_shares(node_hosts, members);
        let moves = Vec::from_iter(candidates.iter().filter(&mut reserve_stake).copied());
        if moves.is_empty() { Vec::from_iter(candidates.into_iter().min_by_key(get_stake)) } else { moves }
    }

    /// Returns whether every member has about its share of the nodes.
    pub fn is_balanced(&self, node_hosts: &[HostIndex], members: &BTreeSet<HostIndex>) -> bool {
        let (counts, shares) = (count_nodes(node_hosts, members), self.list_shares(node_hosts.len(), members));
        shares.iter().all(|(host, share)| (counts[host] as f64 - share).abs() < (SHARE_TOLERANCE * share).max(1.0))
    }

    fn list_shares(&self, node_count: usize, members: &BTreeSet<HostIndex>) -> BTreeMap<HostIndex, f64> {
        let total_weight: f64 = members.iter().map(|&host| self.get_weight(host)).sum();
        members.iter().map(|&host| (host, node_count as f64 * self.get_weight(host) / total_weight)).collect()
    }

    /// Returns the moves after which each member has its share, the most urgent one first.
    fn list_moves_to_shares(&self, node_hosts: &[HostIndex], members: &BTreeSet<HostIndex>) -> Vec<NodeMove> {
        let (counts, shares) = (count_nodes(node_hosts, members), self.list_shares(node_hosts.len(), members));
        let mut excesses = Vec::from_iter(shares.iter().map(|(&host, share)| (counts[&host] as f64 - share, host)));
        let mut host_pairs = Vec::new();
        loop {
            excesses.sort_by(|first, second| first.0.total_cmp(&second.0));
            // A smaller difference would only change its sign.
            let [recipient, .., donor] = &mut excesses[..] else { break };
            if donor.0 - recipient.0 <= 1.0 + 1e-9 {
                break;
            }
            (donor.0, recipient.0) = (donor.0 - 1.0, recipient.0 + 1.0);
            host_pairs.push((donor.1, recipient.1));
        }
        // The nodes of a donor are evenly spaced, so that validators and builders move in proportion.
        let select_nodes = |&host: &HostIndex| {
            let nodes = Vec::from_iter((0..).map(NodeId).zip(node_hosts).filter(|it| *it.1 == host).map(|it| it.0));
            let count = host_pairs.iter().filter(|(donor, _)| *donor == host).count();
            (host, (0..count).map(move |index| nodes[(2 * index + 1) * nodes.len() / (2 * count)]))
        };
        let mut donated_nodes = BTreeMap::from_iter(members.iter().map(select_nodes));
        let create_move = |&(from_host, to_host)| {
            Some(NodeMove { node: donated_nodes.get_mut(&from_host)?.next()?, from_host, to_host })
        };
        host_pairs.iter().filter_map(create_move).collect()
    }
}

/// Returns the stake of the validators on each of `hosts`.
pub(crate) fn sum_host_stakes(
    settings: &Settings,
    node_hosts: &[HostIndex],
    hosts: &BTreeSet<HostIndex>,
) -> BTreeMap<HostIndex, Stake> {
    let mut stakes = BTreeMap::from_iter(hosts.iter().map(|&host| (host, 0)));
    for (node, &host) in (0..).map(NodeId).zip(node_hosts) {
        stakes.entry(host).and_modify(|stake| *stake += settings.sum_stake([&node]));
    }
    stakes
}

/// Returns how often each of `hosts` occurs in `node_hosts`.
pub(crate) fn count_nodes(node_hosts: &[HostIndex], hosts: &BTreeSet<HostIndex>) -> BTreeMap<HostIndex, usize> {
    let mut counts = BTreeMap::from_iter(hosts.iter().map(|&host| (host, 0)));
    node_hosts.iter().for_each(|&host| _ = counts.entry(host).and_modify(|count| *count += 1));
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_move_to_the_members_with_the_fewest_nodes() {
        let moves = Placement::default().list_orphan_moves(&[0, 0, 0, 1, 2, 2, 2, 2], &[0, 1].into());
        let targets = Vec::from_iter(moves.iter().map(|it| (it.node.0, it.from_host, it.to_host)));
        assert_eq!(targets, [(4, 2, 1), (5, 2, 1), (6, 2, 0), (7, 2, 1)]);
    }

    /// Returns the number of moves in each step, and the final host of each node. A tenth of the nodes are builders.
    fn balance_nodes(mut node_hosts: Vec<HostIndex>, weights: &[f64]) -> (Vec<usize>, Vec<HostIndex>) {
        let placement = Placement { weights: weights.iter().copied().enumerate().collect(), ..Placement::default() };
        let (members, mut move_counts) = (BTreeSet::from_iter(0..weights.len()), Vec::new());
        let validator_count = node_hosts.len() as u32 * 9 / 10;
        let settings = Settings { validator_count, ..Settings::default() };
        while !placement.is_balanced(&node_hosts, &members) {
            let moves = placement.list_balancing_moves(&settings, &node_hosts, &members);
            assert!(!moves.is_empty());
            moves.iter().for_each(|it| node_hosts[it.node.as_usize()] = it.to_host);
            move_counts.push(moves.len());
        }
        (move_counts, node_hosts)
    }

    #[test]
    fn new_host_gets_its_share_of_both_roles_in_one_step() {
        let (move_counts, node_hosts) = balance_nodes((0..200).map(|node| node % 3).collect(), &[1.0; 4]);
        assert_eq!(move_counts, [50]);
        assert!((4..=6).contains(&count_nodes(&node_hosts[180..], &[3].into())[&3]));
    }

    #[test]
    fn step_moves_fewer_than_a_third_of_the_validators() {
        let (move_counts, node_hosts) = balance_nodes(vec![0; 100], &[1.0; 4]);
        assert_eq!(move_counts[0], 29 + 8, "validators and builders");
        assert!(count_nodes(&node_hosts, &(0..4).collect()).values().all(|count| (23..=27).contains(count)));
    }

    #[test]
    fn step_is_limited_by_stake_and_moves_a_large_validator_alone() {
        let stakes = vec![12, 3, 3, 6].into();
        let settings = Settings { validator_count: 4, stakes: Some(stakes), ..Settings::default() };
        let placement = Placement { weights: [(0, 1e-9)].into(), ..Placement::default() };
        for (node_hosts, expected) in [([0, 0, 0, 1], vec![1, 2]), ([0, 1, 1, 1], vec![0])] {
            let moves = placement.list_balancing_moves(&settings, &node_hosts, &[0, 1].into());
            assert_eq!(Vec::from_iter(moves.iter().map(|it| it.node.0)), expected);
        }
    }
}
