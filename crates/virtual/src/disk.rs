//! One node's simulated disk: unsynced writes, fsync timing, and what faults do to the contents.

use crate::archive::{Archive, SharedChain};
use parking_lot::Mutex;
use slotsim_backend::FlushTimer;
use slotsim_types::{
    Aggregate, ChainSegment, Config, CustodyChange, Fragment, INITIAL_BUFFER_CAPACITY, Nanos, NodeId, PayloadId,
    PrefetchStage, Read, ReadResult, SafetyState, Slot, Snapshot, StoredState, WorkingSet, Write, derive_index,
    prefetch_queue, prefetch_value, prefetch_vector,
};
use std::{collections::VecDeque, sync::Arc};

/// The custody shards that a `corrupt` fault destroys, at most.
const CORRUPTED_SHARD_COUNT: u64 = 4;

pub struct Disk {
    journal: Journal,
    /// `working_set` and `archive` are durable.
    working_set: WorkingSet,
    archive: Archive,
    snapshot: Option<Snapshot>,
}

/// The part of a disk that a write or the start of a flush touches.
struct Journal {
    unsynced_writes: VecDeque<Write>,
    /// The number of writes that have left `unsynced_writes`.
    synced_count: u64,
    /// For each outstanding flush, the value that `synced_count` has once it completes.
    flush_targets: VecDeque<u64>,
    flush_timer: FlushTimer,
}

/// What a reader finds on a disk at one instant, for the checker's audit. All but `unsynced_commit` is durable.
pub struct DiskImage {
    archive: Archive,
    tip_certificate: Option<Arc<Aggregate>>,
    unsynced_commit: Option<ChainSegment>,
    working_shards: smallvec::SmallVec<[Fragment; 2]>,
}

impl Disk {
    pub fn new(config: &Config, node: NodeId) -> Disk {
        Disk {
            working_set: WorkingSet {
                blocks: Vec::with_capacity(INITIAL_BUFFER_CAPACITY),
                certificates: Vec::with_capacity(INITIAL_BUFFER_CAPACITY),
                timely_views: Vec::with_capacity(INITIAL_BUFFER_CAPACITY),
                shards: Vec::with_capacity(INITIAL_BUFFER_CAPACITY),
                ..WorkingSet::default()
            },
            archive: Archive::new(config, node),
            snapshot: None,
            journal: Journal {
                unsynced_writes: VecDeque::with_capacity(2 * INITIAL_BUFFER_CAPACITY),
                synced_count: 0,
                flush_targets: VecDeque::with_capacity(INITIAL_BUFFER_CAPACITY),
                flush_timer: FlushTimer::default(),
            },
        }
    }

    pub fn get_archive(&self) -> &Archive {
        &self.archive
    }

    #[inline]
    pub fn append_write(&mut self, write: Write) {
        self.journal.unsynced_writes.push_back(write);
    }

    /// Starts loading what a write and a flush touch, or with `completes_flush` what the end of a flush does.
    #[inline(always)]
    pub fn prefetch_state(&self, stage: PrefetchStage, completes_flush: bool) {
        match stage {
            PrefetchStage::Fields => {
                prefetch_value(&self.journal);
                if completes_flush {
                    prefetch_value(&self.working_set);
                    prefetch_value(&self.archive);
                }
            }
            PrefetchStage::Buffers => {
                prefetch_queue(&self.journal.unsynced_writes, 3);
                prefetch_queue(&self.journal.flush_targets, 1);
                if completes_flush {
                    self.working_set.tip.iter().for_each(|tip| prefetch_vector(&tip.blocks));
                    prefetch_vector(&self.working_set.blocks);
                    prefetch_vector(&self.working_set.certificates);
                    prefetch_vector(&self.working_set.timely_views);
                    prefetch_vector(&self.working_set.shards);
                }
            }
        }
    }

    pub fn write_snapshot(&mut self, snapshot: Snapshot) {
        self.snapshot = Some(snapshot);
    }

    /// Returns when a flush requested at `now` completes. The disk runs one fsync at a time, and the flushes
    /// that wait for the next one share it.
    #[inline]
    pub fn start_flush(&mut self, now: Nanos, fsync_duration: Nanos) -> Nanos {
        self.journal.flush_targets.push_back(self.journal.synced_count + self.journal.unsynced_writes.len() as u64);
        self.journal.flush_timer.start_flush(now, fsync_duration)
    }

    /// Makes the writes of the oldest outstanding flush durable.
    pub fn complete_flush(&mut self, shared: &Mutex<SharedChain>) {
        let write_count = self.journal.flush_targets.pop_front().expect("a flush is outstanding");
        self.sync_writes(write_count, shared);
    }

    /// Makes the first `write_count` writes durable.
    #[inline]
    fn sync_writes(&mut self, write_count: u64, shared: &Mutex<SharedChain>) {
        while self.journal.synced_count < write_count
            && let Some(write) = self.journal.unsynced_writes.pop_front()
        {
            self.journal.synced_count += 1;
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
        if self.journal.unsynced_writes.is_empty() {
            // This rewinds the ring buffer, so that the next writes reuse the same cache lines.
            self.journal.unsynced_writes.clear();
        }
    }

    /// Makes repaired shards durable, apart from the journal.
    pub fn restore_shards(&mut self, shared: &SharedChain, shards: &[Fragment]) {
        shards.iter().for_each(|shard| self.archive.restore_shard(shared, shard.clone()));
    }

    /// Ends the outstanding flushes of a process that has stopped. Their writes all survive or are all lost. Later
    /// writes were still in the process's memory.
    pub fn handle_stop(&mut self, keeps_unsynced_writes: bool, shared: &Mutex<SharedChain>) {
        if let Some(&write_count) = self.journal.flush_targets.back().filter(|_| keeps_unsynced_writes) {
            self.sync_writes(write_count, shared);
        }
        self.journal.unsynced_writes.clear();
        self.journal.flush_targets.clear();
        self.journal.flush_timer = FlushTimer::default();
    }

    /// Moves the tip back by at least `slot_count` slots and discards all later data, votes included.
    pub fn roll_back(&mut self, shared: &SharedChain, slot_count: u64) {
        self.truncate_chain(shared, self.get_tip_slot() - slot_count);
        let lock = self.working_set.get_tip().map(|tip| tip.get_ref()).unwrap_or_default();
        self.working_set.safety = SafetyState { lease_slot: lock.slot, lock };
    }

    /// Loses what fails its checksum (R4): a few custody shards, and each of the safety state, the working set's
    /// shards, the snapshot, each shard and certificate of a coded snapshot, and a suffix of the chain with probability
    /// one half.
    pub fn corrupt(&mut self, shared: &SharedChain, seed: u64) {
        let draw = |stream, counter, bound: u64| derive_index(seed, stream, &[counter], bound as usize) as u64;
        if draw("chain", 0, 2) == 0 {
            self.truncate_chain(shared, Slot(draw("tip", 0, self.get_tip_slot().0 + 1)));
        }
        if draw("safety", 0, 2) == 0 {
            self.working_set.safety = SafetyState::default();
        }
        if draw("working-shards", 0, 2) == 0 {
            self.working_set.shards.clear();
            self.working_set.timely_views.clear();
        }
        if draw("snapshot", 0, 2) == 0 {
            self.snapshot = None;
        }
        self.archive.lose_snapshots(
            |slot| draw("snapshot-shard", slot.0, 2) == 0,
            |slot| draw("snapshot-certificate", slot.0, 2) == 0,
        );
        let tip_slot = self.get_tip_slot().0;
        for slot in (0..CORRUPTED_SHARD_COUNT.min(tip_slot)).map(|counter| draw("shard", counter, tip_slot)) {
            self.archive.lose_shards(slot..slot + 1);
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

    fn find_unsynced_commit(&self) -> Option<&ChainSegment> {
        self.journal.unsynced_writes.iter().find_map(|write| match write {
            Write::Commit(segment) => Some(segment),
            _ => None,
        })
    }

    pub fn read(&self, shared: &SharedChain, read: Read) -> ReadResult {
        match read {
            Read::Chain { after_slot, limit } => {
                let synced =
                    self.get_tip_certificate().and_then(|tip| self.archive.read_chain(shared, after_slot, limit, tip));
                ReadResult::Chain(append_commit(synced, self.find_unsynced_commit(), after_slot, limit))
            }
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

    pub fn create_image(&self) -> DiskImage {
        DiskImage {
            archive: self.archive.clone(),
            tip_certificate: self.get_tip_certificate().cloned(),
            unsynced_commit: self.find_unsynced_commit().cloned(),
            working_shards: self.working_set.shards.iter().cloned().collect(),
        }
    }
}

impl DiskImage {
    pub fn read_chain(&self, shared: &SharedChain, after_slot: Slot, limit: u32) -> Option<ChainSegment> {
        let synced =
            self.tip_certificate.as_ref().and_then(|tip| self.archive.read_chain(shared, after_slot, limit, tip));
        append_commit(synced, self.unsynced_commit.as_ref(), after_slot, limit)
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

/// Extends the `synced` result of a [`Read::Chain`] by `commit`, whose records clients may see already (V5), if all its
/// blocks are above `after_slot` and within `limit`.
fn append_commit(
    synced: Option<ChainSegment>,
    commit: Option<&ChainSegment>,
    after_slot: Slot,
    limit: u32,
) -> Option<ChainSegment> {
    let synced_blocks = synced.as_ref().map_or(&[][..], |segment| &segment.blocks);
    match commit {
        Some(commit)
            if commit.blocks[0].slot > after_slot && synced_blocks.len() + commit.blocks.len() <= limit as usize =>
        {
            Some(ChainSegment { blocks: [synced_blocks, &commit.blocks].concat(), ..commit.clone() })
        }
        _ => synced,
    }
}
