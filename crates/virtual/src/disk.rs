//! The durable contents of one node's simulated disk.

use crate::archive::{Archive, SharedChain};
use parking_lot::Mutex;
use slotsim_machine::{DiskDamage, DiskState, Journal, append_commit};
use slotsim_state::Saveable;
use slotsim_types::{
    Aggregate, ChainSegment, Config, CustodyChange, Fragment, INITIAL_BUFFER_CAPACITY, NodeId, PayloadId,
    PrefetchStage, Read, ReadResult, Slot, Snapshot, StoredState, WorkingSet, Write, prefetch_value, prefetch_vector,
};
use std::sync::Arc;

#[derive(Saveable)]
pub struct DiskContents {
    working_set: WorkingSet,
    pub archive: Archive,
    snapshot: Option<Snapshot>,
}

/// What a reader finds on a disk at one instant, for the checker's audit. All but `unsynced_commit` is durable.
pub struct DiskImage {
    archive: Archive,
    tip_certificate: Option<Arc<Aggregate>>,
    unsynced_commit: Option<Box<ChainSegment>>,
    working_shards: smallvec::SmallVec<[Fragment; 1]>,
}

impl DiskContents {
    pub fn new(config: &Config, node: NodeId) -> DiskContents {
        DiskContents {
            working_set: WorkingSet {
                blocks: Vec::with_capacity(INITIAL_BUFFER_CAPACITY),
                certificates: Vec::with_capacity(INITIAL_BUFFER_CAPACITY),
                timely_views: Vec::with_capacity(INITIAL_BUFFER_CAPACITY),
                shards: Vec::with_capacity(INITIAL_BUFFER_CAPACITY),
                ..WorkingSet::default()
            },
            archive: Archive::new(config, node),
            snapshot: None,
        }
    }

    /// Starts loading what the end of a flush touches.
    #[inline(always)]
    pub fn prefetch_state(&self, stage: PrefetchStage) {
        match stage {
            PrefetchStage::Fields => {
                prefetch_value(&self.working_set);
                prefetch_value(&self.archive);
            }
            PrefetchStage::Buffers => {
                self.working_set.tip.iter().for_each(|tip| prefetch_vector(&tip.blocks));
                prefetch_vector(&self.working_set.blocks);
                prefetch_vector(&self.working_set.certificates);
                prefetch_vector(&self.working_set.timely_views);
                prefetch_vector(&self.working_set.shards);
            }
        }
    }

    pub fn write_snapshot(&mut self, snapshot: Snapshot) {
        self.snapshot = Some(snapshot);
    }

    #[inline]
    pub fn apply_write(&mut self, write: Write, shared: &Mutex<SharedChain>) {
        let is_commit = matches!(write, Write::Commit(_));
        match &write {
            Write::Commit(segment) => self.archive.append_segment(&mut shared.lock(), segment),
            Write::Snapshot(write) => self.archive.apply_snapshot_write(write.clone()),
            _ => {}
        }
        self.working_set.apply(write, |change| match change {
            CustodyChange::Keep(shard) if !is_commit => self.archive.restore_shard(&shared.lock(), shard),
            change => self.archive.apply_custody_change(change),
        });
    }

    /// Makes repaired shards durable, apart from the journal.
    pub fn restore_shards(&mut self, shared: &SharedChain, shards: &[Fragment]) {
        shards.iter().for_each(|shard| self.archive.restore_shard(shared, shard.clone()));
    }

    pub fn apply_damage(&mut self, shared: &SharedChain, damage: DiskDamage) {
        if let Some(max_tip_slot) = damage.get_max_tip_slot(self.get_tip_slot()) {
            self.truncate_chain(shared, max_tip_slot);
        }
        damage.apply_to_working_set(&mut self.working_set);
        self.snapshot.take_if(|_| damage.is_snapshot_lost());
        self.archive.lose_snapshots(
            |slot| damage.is_snapshot_shard_lost(slot),
            |slot| damage.is_snapshot_certificate_lost(slot),
        );
        for slot in damage.list_lost_shard_slots(self.get_tip_slot()) {
            self.archive.lose_shards(slot.0..slot.0 + 1);
        }
    }

    /// Keeps the committed chain up to `max_tip_slot` and the safety state, and nothing else of the working set.
    fn truncate_chain(&mut self, shared: &SharedChain, max_tip_slot: Slot) {
        let length = self.archive.count_blocks_below(shared, max_tip_slot + 1);
        let old_tip = self.working_set.tip.take();
        let tip = old_tip.and_then(|tip| self.archive.truncate(shared, length, &tip.prevote_certificate));
        self.working_set = WorkingSet { tip, safety: self.working_set.safety, ..WorkingSet::default() };
        let tip_slot = self.get_tip_slot();
        self.snapshot.take_if(|snapshot| snapshot.slot > tip_slot);
    }

    fn get_tip_slot(&self) -> Slot {
        self.working_set.get_tip().map_or(Slot::GENESIS, |tip| tip.slot)
    }

    fn get_tip_certificate(&self) -> Option<&Arc<Aggregate>> {
        self.working_set.tip.as_ref().map(|tip| &tip.prevote_certificate)
    }

    pub fn read(&self, shared: &SharedChain, read: Read) -> ReadResult {
        match read {
            Read::Chain { after_slot, limit } => ReadResult::Chain(
                self.get_tip_certificate().and_then(|tip| self.archive.read_chain(shared, after_slot, limit, tip)),
            ),
            Read::Shard(payload) => ReadResult::Shard(
                self.archive
                    .read_shard(shared, payload)
                    .or_else(|| find_shard(&self.working_set.shards, &payload).cloned()),
            ),
        }
    }

    /// Returns what a restarted node finds.
    pub fn load_state(&self, shared: &SharedChain) -> StoredState {
        StoredState {
            working_set: self.working_set.clone(),
            missing_shards: self.archive.list_missing_shards(shared),
            snapshot: self.snapshot.clone().filter(|snapshot| snapshot.slot <= self.get_tip_slot()),
            snapshot_custody: self.archive.get_snapshot_custody().cloned().unwrap_or_default(),
        }
    }

    pub fn into_state(self, shared: &SharedChain) -> DiskState {
        let DiskContents { working_set, archive, snapshot } = self;
        DiskState {
            working_set,
            missing_shards: archive.list_missing_shards(shared),
            snapshot: snapshot.map(|snapshot| (snapshot.slot, snapshot.state.encode_snapshot())),
            snapshot_custody: archive.get_snapshot_custody().cloned().unwrap_or_default(),
        }
    }

    pub fn create_image(&self, journal: &Journal) -> DiskImage {
        DiskImage {
            archive: self.archive.clone(),
            tip_certificate: self.get_tip_certificate().cloned(),
            unsynced_commit: journal.find_unsynced_commit().cloned().map(Box::new),
            working_shards: self.working_set.shards.iter().cloned().collect(),
        }
    }
}

impl DiskImage {
    pub fn read_chain(&self, shared: &SharedChain, after_slot: Slot, limit: u32) -> Option<ChainSegment> {
        let synced =
            self.tip_certificate.as_ref().and_then(|tip| self.archive.read_chain(shared, after_slot, limit, tip));
        append_commit(synced, self.unsynced_commit.as_deref(), after_slot, limit)
    }

    pub fn get_certified_snapshot(&self) -> Option<PayloadId> {
        Some(self.archive.get_snapshot_custody()?.certificate.as_ref()?.snapshot)
    }

    /// See [`Archive::has_shard`].
    #[inline]
    pub fn has_shard(&self, shared: &SharedChain, payload: &PayloadId, shared_height: Option<usize>) -> bool {
        self.archive.has_shard(shared, payload, shared_height) || find_shard(&self.working_shards, payload).is_some()
    }

    pub fn read_shard(&self, shared: &SharedChain, payload: PayloadId) -> Option<Fragment> {
        self.archive.read_shard(shared, payload).or_else(|| find_shard(&self.working_shards, &payload).cloned())
    }
}

fn find_shard<'a>(shards: &'a [Fragment], payload: &PayloadId) -> Option<&'a Fragment> {
    shards.iter().find(|shard| shard.payload == *payload)
}
