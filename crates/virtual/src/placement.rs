//! Assigns nodes to workers so that messages between workers are slow and the workers are equally large.

use crate::{exchange::MAX_WORKER_COUNT, queue::WindowLength};
use slotsim_link::Topology;
use slotsim_types::{Nanos, NodeId};
use std::cmp::Reverse;

/// Larger clusters give a longer lookahead, but their nodes are busy at the same times, which unbalances the rounds.
const MIN_CLUSTERS_PER_WORKER: usize = 2;

/// Clusters must multiply the lookahead by this much to make up for that imbalance.
const MIN_LOOKAHEAD_FACTOR: Nanos = 2;

/// The spanning tree of more nodes would take seconds, without a check for an interrupt. So many nodes fill even short rounds.
const MAX_SPANNING_TREE_NODE_COUNT: usize = 4096;

/// Where a node is simulated. It takes four bytes, because every send looks one up at random.
#[derive(Clone, Copy, Default)]
pub struct Location(u32);

impl Location {
    const WORKER_BITS: u32 = MAX_WORKER_COUNT.ilog2();

    fn new(worker: u32, node_index: u32) -> Location {
        Location(node_index << Location::WORKER_BITS | worker)
    }

    pub fn get_worker(self) -> u32 {
        self.0 % (1 << Location::WORKER_BITS)
    }

    /// Returns the index of the node in its worker.
    pub fn get_node_index(self) -> u32 {
        self.0 >> Location::WORKER_BITS
    }
}

pub struct Placement {
    /// The nodes of each worker. None is empty.
    pub workers: Vec<Vec<NodeId>>,
    /// Indexed by [`NodeId`].
    pub locations: Vec<Location>,
    /// Indexed like `workers`.
    pub window_lengths: Vec<Vec<WindowLength>>,
    /// No message between two workers takes less. It is positive.
    pub lookahead: Nanos,
}

impl Placement {
    /// Joins the nearest nodes into clusters until one would grow too large, then packs the clusters into at most
    /// `worker_count` workers. The latency at which the joining stopped is the lookahead. If that gains
    /// less than [`MIN_LOOKAHEAD_FACTOR`], the nodes are assigned one by one.
    pub fn new(topology: &Topology, worker_count: usize) -> Placement {
        let node_count = topology.get_node_count();
        let nodes = (0..node_count as u32).map(NodeId);
        if worker_count <= 1 {
            return Placement::from_workers(topology, vec![nodes.collect()], Nanos::MAX);
        }
        let max_cluster_size = node_count.div_ceil(worker_count * MIN_CLUSTERS_PER_WORKER);
        // The spanning tree takes quadratic time, so it starts with only the nodes that have the lowest latencies.
        let min_latency = topology.get_min_latency();
        let mut latency_limit = min_latency;
        let (mut clusters, mut lookahead) = loop {
            latency_limit = latency_limit.saturating_mul(2);
            let near_nodes = nodes.clone().filter(|&node| topology.get_min_node_latency(node) < latency_limit);
            if near_nodes.count() > MAX_SPANNING_TREE_NODE_COUNT {
                break (Vec::new(), 0);
            }
            if let Some(result) = join_clusters(topology, max_cluster_size, latency_limit) {
                break result;
            }
        };
        if lookahead < MIN_LOOKAHEAD_FACTOR * min_latency {
            (clusters, lookahead) = (nodes.map(|node| vec![node]).collect(), min_latency);
        }
        clusters.retain(|cluster| !cluster.is_empty());
        // Nodes of one region and link class are busy at the same times, so they are dealt out in turn.
        clusters.sort_by_key(|cluster| {
            let placement = topology.get_placements()[cluster[0].as_usize()];
            (Reverse(cluster.len()), Reverse(placement.uplink_bits_per_second), placement.region)
        });
        let mut workers = vec![Vec::new(); worker_count];
        for cluster in clusters {
            workers.iter_mut().min_by_key(|nodes| nodes.len()).expect("worker_count > 1").extend(cluster);
        }
        workers.retain(|nodes| !nodes.is_empty());
        Placement::from_workers(topology, workers, lookahead)
    }

    fn from_workers(topology: &Topology, workers: Vec<Vec<NodeId>>, lookahead: Nanos) -> Placement {
        let mut locations = vec![Location::default(); workers.iter().map(Vec::len).sum()];
        for (nodes, worker) in workers.iter().zip(0..) {
            for (node, node_index) in nodes.iter().zip(0..) {
                locations[node.as_usize()] = Location::new(worker, node_index);
            }
        }
        let get_length = |&node: &NodeId| WindowLength::from_latency(topology.get_min_node_latency(node));
        let window_lengths = workers.iter().map(|nodes| nodes.iter().map(get_length).collect()).collect();
        Placement { workers, locations, window_lengths, lookahead }
    }
}

/// Returns the clusters, some of them empty, and the latency at which one would have exceeded `max_cluster_size`.
/// Returns `None` if that latency is not below `latency_limit` and some node's latencies all reach that limit.
fn join_clusters(
    topology: &Topology,
    max_cluster_size: usize,
    latency_limit: Nanos,
) -> Option<(Vec<Vec<NodeId>>, Nanos)> {
    let node_count = topology.get_node_count();
    let nodes = (0..node_count as u32).map(NodeId);
    let near_nodes: Vec<_> =
        nodes.clone().filter(|&node| topology.get_min_node_latency(node) < latency_limit).collect();
    let is_complete = near_nodes.len() == node_count;
    let mut clusters: Vec<Vec<NodeId>> = nodes.map(|node| vec![node]).collect();
    let mut cluster_indices: Vec<usize> = (0..node_count).collect();
    for (latency, left, right) in compute_spanning_tree(topology, &near_nodes) {
        let (kept, merged) = (cluster_indices[left.as_usize()], cluster_indices[right.as_usize()]);
        if clusters[kept].len() + clusters[merged].len() > max_cluster_size {
            return (is_complete || latency < latency_limit).then_some((clusters, latency));
        }
        for node in std::mem::take(&mut clusters[merged]) {
            cluster_indices[node.as_usize()] = kept;
            clusters[kept].push(node);
        }
    }
    is_complete.then_some((clusters, Nanos::MAX))
}

/// Returns the edges of a minimum spanning tree of `nodes` by increasing latency (Prim's algorithm).
fn compute_spanning_tree(topology: &Topology, nodes: &[NodeId]) -> Vec<(Nanos, NodeId, NodeId)> {
    let Some((&(mut newest), other_nodes)) = nodes.split_first() else { return Vec::new() };
    let mut candidates: Vec<_> = other_nodes.iter().map(|&node| (Nanos::MAX, newest, node)).collect();
    let mut edges = Vec::with_capacity(candidates.len());
    while !candidates.is_empty() {
        let mut nearest = (Nanos::MAX, 0);
        for (index, candidate) in candidates.iter_mut().enumerate() {
            let node = candidate.2;
            let latency = topology.get_latency(newest, node).min(topology.get_latency(node, newest));
            *candidate = (*candidate).min((latency, newest, node));
            nearest = nearest.min((candidate.0, index));
        }
        let edge = candidates.swap_remove(nearest.1);
        newest = edge.2;
        edges.push(edge);
    }
    edges.sort_unstable();
    edges
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_scenario::{Overrides, Scenario};

    #[test]
    fn large_network_is_placed_without_a_spanning_tree() {
        let overrides = Overrides { assignments: vec!["validators.count=30000".into()], ..Overrides::default() };
        let scenario = Scenario::load("standard", &overrides, &["view-merge"]).unwrap();
        let Placement { workers, lookahead, .. } = Placement::new(scenario.get_topology(), 2);
        assert_eq!(lookahead, scenario.get_topology().get_min_latency());
        assert_eq!(Vec::from_iter(workers.iter().map(Vec::len)), [15_020; 2]);
    }

    #[test]
    fn lookahead_is_the_lowest_latency_between_workers_or_less() {
        let scenario = Scenario::load("standard", &Overrides::default(), &["view-merge"]).unwrap();
        let topology = scenario.get_topology();
        for (worker_count, has_clusters) in [(2, true), (5, true), (16, false), (24, false)] {
            let Placement { workers, lookahead, .. } = Placement::new(topology, worker_count);
            let max_cluster_size = topology.get_node_count().div_ceil(worker_count * MIN_CLUSTERS_PER_WORKER);
            let cluster_latency = join_clusters(topology, max_cluster_size, Nanos::MAX).unwrap().1;
            assert_eq!(lookahead, if has_clusters { cluster_latency } else { topology.get_min_latency() });
            for (index, nodes) in workers.iter().enumerate() {
                for &other in workers[..index].iter().flatten() {
                    assert!(nodes.iter().all(|&node| topology.get_latency(node, other) >= lookahead));
                }
            }
        }
    }
}
