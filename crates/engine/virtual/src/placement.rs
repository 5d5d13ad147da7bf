//! Assigns nodes to partitions so that the partitions are equally busy in every round.

use crate::{exchange::MAX_WORKER_COUNT, window::Windows};
use slotsim_link::Topology;
use slotsim_types::{Nanos, NodeId};
use std::cmp::Reverse;

/// Where a node is simulated. It takes four bytes, because every send looks one up at random.
#[derive(Clone, Copy, Default)]
pub struct Location(u32);

impl Location {
    const PARTITION_BITS: u32 = MAX_WORKER_COUNT.ilog2();

    fn new(partition: u32, node_index: u32) -> Location {
        Location(node_index << Location::PARTITION_BITS | partition)
    }

    pub fn get_partition(self) -> u32 {
        self.0 % (1 << Location::PARTITION_BITS)
    }

    /// Returns the index of the node in its partition.
    pub fn get_node_index(self) -> u32 {
        self.0 >> Location::PARTITION_BITS
    }
}

pub struct Placement {
    /// The nodes of each partition. None is empty.
    pub partitions: Vec<Vec<NodeId>>,
    /// Indexed by [`NodeId`].
    pub locations: Vec<Location>,
    /// Indexed like `partitions`.
    pub windows: Vec<Vec<Windows>>,
    /// The length of the shortest window. It is positive, and no message takes less.
    pub min_latency: Nanos,
}

impl Placement {
    /// `partition_count` must be between 1 and the node count.
    pub fn new(topology: &Topology, partition_count: usize) -> Placement {
        let mut nodes: Vec<_> = (0..topology.get_node_count() as u32).map(NodeId).collect();
        // Nodes of one region and link class are busy at the same times, so they are assigned round-robin.
        nodes.sort_by_key(|node| {
            let placement = topology.get_placements()[node.as_usize()];
            (Reverse(placement.uplink_bits_per_second), placement.region)
        });
        let min_lookahead = nodes.iter().map(|&node| topology.get_lookahead(node)).min().expect("a run has a node");
        let mut placement = Placement {
            partitions: vec![Vec::new(); partition_count],
            locations: vec![Location::default(); nodes.len()],
            windows: vec![Vec::new(); partition_count],
            min_latency: 2 * min_lookahead,
        };
        for (rank, node) in nodes.into_iter().enumerate() {
            let partition = rank % partition_count;
            placement.partitions[partition].push(node);
            placement.locations[node.as_usize()] = Location::new(partition as u32, (rank / partition_count) as u32);
            placement.windows[partition].push(Windows::new(topology.get_lookahead(node), min_lookahead));
        }
        placement
    }
}
