//! The checker's view of the simulated disks: an image that each worker takes at the end of a slot.

use crate::{
    archive::SharedChain,
    disk::DiskImage,
    placement::{Location, Placement},
};
use parking_lot::Mutex;
use slotsim_results::Audit;
use slotsim_types::{Bitmap, ChainSegment, Fragment, NodeId, PayloadId, Slot, Status};
use std::{fs::File, sync::Arc};

#[derive(Default)]
pub struct WorkerImage {
    /// The worker keeps appending to it, which changes nothing that `disks` refer to.
    pub chain: Arc<Mutex<SharedChain>>,
    pub disks: Vec<DiskImage>,
    /// Empty before the scenario's last slot. A node that is down has `None`.
    pub statuses: Vec<Option<Status>>,
    /// The events that the worker has handled since time 0.
    pub event_count: u64,
    /// The slot of the oldest client request that has neither an answer nor a timeout.
    pub unanswered_request_slot: Option<Slot>,
}

/// The images of all workers at one instant.
pub struct ClusterImage<'a> {
    pub placement: &'a Placement,
    pub workers: Vec<WorkerImage>,
    released_chunk_count: usize,
}

impl ClusterImage<'_> {
    pub fn new(placement: &Placement) -> ClusterImage<'_> {
        ClusterImage {
            placement,
            workers: placement.workers.iter().map(|_| Default::default()).collect(),
            released_chunk_count: 0,
        }
    }

    /// Makes the workers share the blocks that their nodes no longer use, and moves those to `spill_file`.
    pub fn release_old_blocks(&mut self, spill_file: Option<&Arc<File>>) {
        let Some((first, others)) = self.workers.split_first() else { return };
        let entries = &mut first.chain.lock().entries;
        for index in self.released_chunk_count..entries.count_old_chunks() {
            if let Some(file) = spill_file {
                entries.spill_chunk(index, file);
            }
            others.iter().for_each(|worker| worker.chain.lock().entries.share_chunk(index, entries));
        }
        self.released_chunk_count = entries.count_old_chunks();
    }

    /// Returns `None` if there is no such node, or no slot has finished.
    fn find_disk(&self, node: NodeId) -> Option<(&DiskImage, &Mutex<SharedChain>)> {
        let location = self.placement.locations.get(node.as_usize())?;
        let worker = &self.workers[location.get_worker() as usize];
        Some((worker.disks.get(location.get_node_index() as usize)?, &worker.chain))
    }

    /// Returns the status of every node, indexed by [`NodeId`].
    pub fn list_statuses(&self) -> Vec<Option<Status>> {
        let find_status = |location: &Location| {
            *self.workers[location.get_worker() as usize].statuses.get(location.get_node_index() as usize)?
        };
        self.placement.locations.iter().map(find_status).collect()
    }
}

impl Audit for ClusterImage<'_> {
    fn read_chain(&mut self, node: NodeId, after_slot: Slot, limit: u32) -> Option<ChainSegment> {
        let (image, chain) = self.find_disk(node)?;
        image.read_chain(&chain.lock(), after_slot, limit)
    }

    fn get_shard_holders(&mut self, payload: PayloadId) -> Bitmap {
        let mut holders = Bitmap::default();
        for (worker, nodes) in self.workers.iter().zip(&self.placement.workers) {
            let chain = worker.chain.lock();
            let shared_height = chain.find_proven_height(&payload);
            for (image, &node) in worker.disks.iter().zip(nodes) {
                if image.has_shard(&chain, &payload, shared_height) {
                    holders.insert(node);
                }
            }
        }
        holders
    }

    fn list_snapshots(&mut self) -> Vec<PayloadId> {
        let images = self.workers.iter().flat_map(|worker| &worker.disks);
        images.filter_map(|image| image.get_certified_snapshot()).collect()
    }

    fn read_shard(&mut self, validator: NodeId, payload: PayloadId) -> Option<Fragment> {
        let (image, chain) = self.find_disk(validator)?;
        image.read_shard(&chain.lock(), payload)
    }
}
