//! Reads the nodes' stores only outside replays, and has a replay write the shards again that are lost before their audit.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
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
    /// The payloads up to this slot have had their first audit.
    pub audited_slot: Mutex<Slot>,
    /// The latest slot whose lost shards a replay has written again.
    replayed_slot: Mutex<Slot>,
    /// The result of [`Stores::take_fileless_holders`]; `None` before the final audit.
    fileless_holders: Mutex<Option<BTreeMap<Slot, Bitmap>>>,
}

impl GatedStores {
    pub fn new(stores: Arc<dyn Stores>, gate: Arc<ReplayGate>, checkpoints: Arc<CheckpointKeeper>) -> GatedStores {
        let (failure, audited_slot, replayed_slot, fileless_holders) = Default::default();
        GatedStores { stores, gate, checkpoints, failure, audited_slot, replayed_slot, fileless_holders }
    }

    /// Returns false if the shards of `slot` have had their replay, so that their absence is a finding.
    fn replay_lost_shards(&self, slot: Slot) -> bool {
        let mut replayed_slot = self.replayed_slot.lock();
        if slot <= *replayed_slot || !self.gate.plan.get_copy().can_replay() {
            return false;
        }
        *replayed_slot = slot;
        self.gate.request_replay();
        true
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
        let audited_slot = *self.audited_slot.lock();
        loop {
            let lists = self.read_stores(|stores| stores.audit_holders(validators, payloads, search, audited_slot));
            let lost_slots = payloads.iter().zip(&lists).filter(|(_, it)| !it.lost.is_empty()).map(|(it, _)| it.slot);
            if !lost_slots.max().is_some_and(|slot| self.replay_lost_shards(slot)) {
                if let Some(holders) = &mut *self.fileless_holders.lock() {
                    for (payload, list) in payloads.iter().zip(&lists).filter(|(_, list)| !list.fileless.is_empty()) {
                        holders.entry(payload.slot).or_default().union_with(&list.fileless);
                    }
                }
                return lists.into_iter().map(|it| it.holders).collect();
            }
        }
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

    fn repeat_writes(&self) {
        let plan = self.gate.plan.get_copy();
        if plan.can_replay() {
            self.gate.request_replay();
        }
        if self.gate.plan.get_copy().generation == plan.generation {
            _ = self.failure.set("a store lacks a shard, and the run stopped before a replay could write it".into());
        }
    }

    fn take_fileless_holders(&self) -> BTreeMap<Slot, Bitmap> {
        self.fileless_holders.lock().as_mut().map(std::mem::take).unwrap_or_default()
    }

    fn start_final_audit(&self) {
        *self.fileless_holders.lock() = Some(BTreeMap::new());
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
