//! Reads the nodes' stores only outside replays.

use std::io;
use std::sync::{Arc, OnceLock};

use slotsim_agent::audit::{ShardSearch, Stores};
use slotsim_types::{Bitmap, ChainSegment, Fragment, NodeId, PayloadId, ProtocolTime, Slot};

use super::checkpoints::CheckpointKeeper;
use super::gate::ReplayGate;

pub struct GatedStores {
    stores: Arc<dyn Stores>,
    gate: Arc<ReplayGate>,
    checkpoints: Arc<CheckpointKeeper>,
    /// Why the result of a read says nothing about the stores.
    failure: OnceLock<String>,
}

impl GatedStores {
    pub fn new(stores: Arc<dyn Stores>, gate: Arc<ReplayGate>, checkpoints: Arc<CheckpointKeeper>) -> GatedStores {
        GatedStores { stores, gate, checkpoints, failure: OnceLock::new() }
    }

    /// Repeats `read` until no replay has overlapped it.
    fn read_stores<T: Default>(&self, read: impl Fn(&dyn Stores) -> T) -> T {
        while let Some(generation) = self.gate.wait_until_open() {
            let (result, access) = (read(&*self.stores), self.stores.check_access());
            if self.gate.get_open_generation() == Some(generation) {
                _ = access.map_err(|error| self.failure.set(error.to_string()));
                return result;
            }
            self.stores.forget_failed_reads();
        }
        _ = self.failure.set("the audit was waiting for a replay".into());
        T::default()
    }
}

impl Stores for GatedStores {
    fn read_chain(&self, node: NodeId, after_slot: Slot, limit: u32) -> Option<ChainSegment> {
        self.read_stores(|stores| stores.read_chain(node, after_slot, limit))
    }

    fn read_earlier_chain(
        &self,
        node: NodeId,
        after_slot: Slot,
        limit: u32,
        time: ProtocolTime,
    ) -> Option<ChainSegment> {
        self.read_stores(|stores| stores.read_earlier_chain(node, after_slot, limit, time))
    }

    fn list_damaged_nodes(&self) -> Vec<(u32, Bitmap)> {
        self.read_stores(|stores| stores.list_damaged_nodes())
    }

    fn list_holders(&self, validators: &Bitmap, payloads: &[PayloadId], search: ShardSearch) -> Vec<Bitmap> {
        self.read_stores(|stores| stores.list_holders(validators, payloads, search))
    }

    fn read_shards(&self, validators: &Bitmap, payload: PayloadId) -> Vec<(NodeId, Fragment)> {
        self.read_stores(|stores| stores.read_shards(validators, payload))
    }

    fn list_snapshots(&self, validators: &Bitmap) -> Vec<PayloadId> {
        self.read_stores(|stores| stores.list_snapshots(validators))
    }

    fn release_shards(&self, audited_slot: Slot) -> io::Result<()> {
        self.gate.plan.verify_directory().map_err(io::Error::other)?;
        self.stores.release_shards(self.checkpoints.limit_released_slot(audited_slot))
    }

    fn get_released_slot(&self) -> Slot {
        self.read_stores(|stores| stores.get_released_slot())
    }

    fn take_unread_nodes(&self) -> Bitmap {
        self.stores.take_unread_nodes()
    }

    fn start_final_audit(&self) {
        self.stores.start_final_audit();
    }

    fn set_parallel(&self, is_parallel: bool) {
        self.stores.set_parallel(is_parallel);
    }

    fn check_access(&self) -> io::Result<()> {
        match self.failure.get() {
            Some(failure) => Err(io::Error::other(failure.clone())),
            None => Ok(()),
        }
    }
}
