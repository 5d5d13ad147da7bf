//! The checker's view of the simulated disks: an image that each worker takes at the end of a slot.

use crate::{archive::SharedChain, disk::DiskImage, placement::Placement};
use parking_lot::Mutex;
use slotsim_results::Audit;
use slotsim_types::{Bitmap, ChainSegment, Fragment, NodeId, PayloadId, Slot, Status};
use std::sync::Arc;

/// Each worker keeps its own copies of this many latest blocks.
const ACTIVE_BLOCK_COUNT: usize = 16;

pub struct NodeImage {
    pub disk: DiskImage,
    /// `None` if the node is down, and before the scenario's last slot.
    pub status: Option<Status>,
}

#[derive(Default)]
pub struct WorkerImage {
    /// The worker keeps appending to it, which changes nothing that `nodes` refer to.
    pub chain: Arc<Mutex<SharedChain>>,
    pub nodes: Vec<NodeImage>,
    /// The events that the worker has handled since time 0.
    pub event_count: u64,
    /// The slot of the oldest client request that has neither an answer nor a timeout.
    pub unanswered_request_slot: Option<Slot>,
}

/// The images of all workers at one instant.
pub struct ClusterImage<'a> {
    pub placement: &'a Placement,
    pub workers: Vec<WorkerImage>,
    deduplicated_length: usize,
}

impl ClusterImage<'_> {
    pub fn new(placement: &Placement) -> ClusterImage<'_> {
        ClusterImage {
            placement,
            workers: placement.workers.iter().map(|_| Default::default()).collect(),
            deduplicated_length: 0,
        }
    }

    /// Makes the workers share the blocks that their nodes no longer use, so that the chain is in memory once.
    pub fn deduplicate_chains(&mut self) {
        let Some((first, others)) = self.workers.split_first() else { return };
        let first_chain = first.chain.lock();
        let length = first_chain.get_length().saturating_sub(ACTIVE_BLOCK_COUNT);
        for worker in others {
            worker.chain.lock().deduplicate_entries(&first_chain, self.deduplicated_length..length);
        }
        self.deduplicated_length = length;
    }

    /// Returns `None` if there is no such node, or no slot has finished.
    fn find_node(&self, node: NodeId) -> Option<(&NodeImage, &Mutex<SharedChain>)> {
        let location = self.placement.locations.get(node.as_usize())?;
        let worker = &self.workers[location.get_worker() as usize];
        Some((worker.nodes.get(location.get_node_index() as usize)?, &worker.chain))
    }

    /// Returns the status of every node, indexed by [`NodeId`].
    pub fn list_statuses(&self) -> Vec<Option<Status>> {
        (0..self.placement.locations.len() as u32).map(|node| self.find_node(NodeId(node))?.0.status).collect()
    }
}

impl Audit for ClusterImage<'_> {
    fn read_chain(&mut self, node: NodeId, after_slot: Slot, limit: u32) -> Option<ChainSegment> {
        let (image, chain) = self.find_node(node)?;
        image.disk.read_chain(&chain.lock(), after_slot, limit)
    }

    fn get_shard_holders(&mut self, payload: PayloadId) -> Bitmap {
        let mut holders = Bitmap::default();
        for (worker, nodes) in self.workers.iter().zip(&self.placement.workers) {
            let chain = worker.chain.lock();
            let shared_height = chain.find_proven_height(&payload);
            for (image, &node) in worker.nodes.iter().zip(nodes) {
                if image.disk.has_shard(&chain, &payload, shared_height) {
                    holders.insert(node);
                }
            }
        }
        holders
    }

    fn list_snapshots(&mut self) -> Vec<PayloadId> {
        let images = self.workers.iter().flat_map(|worker| &worker.nodes);
        images.filter_map(|image| image.disk.get_certified_snapshot()).collect()
    }

    fn read_shard(&mut self, validator: NodeId, payload: PayloadId) -> Option<Fragment> {
        let (image, chain) = self.find_node(validator)?;
        image.disk.read_shard(&chain.lock(), payload)
    }
}
