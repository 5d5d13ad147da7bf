//! Reads the archive from any thread or process.

use crate::{
    archive::Archive,
    backup::BackupLink,
    chain_table::ChainEntry,
    compact_block::CommittedBlock,
    error::Result,
    layout::{ExternalPaths, Layout},
    log::{Rotation, read_log_file},
    undo::{list_undo_directories, read_preserved_shards},
};
use parking_lot::Mutex;
use slotsim_types::{
    Aggregate, Block, ChainSegment, Config, Fragment, NodeId, PayloadId, ProtocolTime, Read, ReadResult, Record, Slot,
    SnapshotCustody, Write,
};
use std::{
    collections::BTreeSet,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

/// What a store shares with its readers and its scrub.
#[derive(Default)]
pub(crate) struct Monitor {
    tip_slot: AtomicU64,
    /// Slots up to the tip at which a read found nothing. The store verifies them before it reports damage.
    suspect_slots: Mutex<BTreeSet<Slot>>,
}

impl Monitor {
    pub fn get_tip_slot(&self) -> Slot {
        Slot(self.tip_slot.load(Ordering::Acquire))
    }

    pub fn set_tip_slot(&self, slot: Slot) {
        self.tip_slot.store(slot.0, Ordering::Release);
    }

    pub fn add_suspect(&self, slot: Slot) {
        if slot > Slot::GENESIS && slot <= self.get_tip_slot() {
            self.suspect_slots.lock().insert(slot);
        }
    }

    pub fn take_suspects(&self) -> BTreeSet<Slot> {
        std::mem::take(&mut self.suspect_slots.lock())
    }
}

/// Returns the shards that the log has and the archive lacks.
pub(crate) fn list_unarchived_shards(layout: &Arc<Layout>) -> Result<Vec<Fragment>> {
    let (reader, mut archive) = (Reader { layout: layout.clone(), monitor: None }, Archive::new(layout));
    let mut shards = Vec::<Fragment>::new();
    for shard in reader.iter_logged_shards(0)?.chain(reader.iter_logged_shards(1)?) {
        if shards.iter().all(|it| it.payload != shard.payload) && archive.get_shard(shard.payload)?.is_none() {
            shards.push(shard);
        }
    }
    Ok(shards)
}

/// Reads committed blocks, records and kept shards, and verifies the checksum of each.
///
/// It holds no descriptor between calls and is safe while the node writes. It may return committed data whose flush
/// has not completed.
#[derive(Clone)]
pub struct Reader {
    pub(crate) layout: Arc<Layout>,
    pub(crate) monitor: Option<Arc<Monitor>>,
}

impl Reader {
    /// Returns a reader of the store in `directory`, which need not exist yet. It does not replay the log, so after a
    /// power loss it lacks the latest slots until the node has restarted.
    pub fn open(directory: &Path, config: Arc<Config>, node: NodeId) -> Reader {
        Reader { layout: Layout::new(directory, config, node), monitor: None }
    }

    /// Returns a reader of the same store that takes from `backup` what the files have lost.
    pub fn attach_backup(&self, backup: Option<Arc<BackupLink>>) -> Reader {
        let Layout { directory, config, node, .. } = &*self.layout;
        let layout =
            Layout::new_audited(directory, config.clone(), *node, ExternalPaths { backup, ..Default::default() });
        Reader { layout, monitor: None }
    }

    /// Returns readers of the archives from before the recent disk faults at or after `time`, the earliest first.
    pub fn open_undo_readers(&self, time: ProtocolTime) -> Result<Vec<Reader>> {
        let open_reader = |path| Reader { layout: self.layout.with_undo_directory(path), monitor: None };
        Ok(list_undo_directories(&self.layout.directory, time)?.into_iter().map(open_reader).collect())
    }

    pub fn get_backup(&self) -> Option<Arc<BackupLink>> {
        self.layout.external_paths.backup.clone()
    }

    /// Carries out a node's read, which sees no block above the tip.
    pub fn read(&self, read: Read) -> Result<ReadResult> {
        let tip_slot = self.monitor.as_ref().map_or(Slot(u64::MAX), |monitor| monitor.get_tip_slot());
        Ok(match read {
            Read::Chain { after_slot, limit } => ReadResult::Chain(self.read_segment(after_slot, limit, tip_slot)?),
            Read::Shard(payload) => ReadResult::Shard(self.read_shard(payload)?),
        })
    }

    /// Returns at most `limit` consecutive blocks, starting with the first above `after_slot`.
    pub fn read_chain(&self, after_slot: Slot, limit: u32) -> Result<Option<ChainSegment>> {
        self.read_segment(after_slot, limit, Slot(u64::MAX))
    }

    pub fn read_shard(&self, payload: PayloadId) -> Result<Option<Fragment>> {
        let shard = self.read_stored_shard(payload)?;
        if let (None, Some(monitor)) = (&shard, &self.monitor) {
            monitor.add_suspect(payload.slot);
        }
        if shard.is_some() { Ok(shard) } else { self.layout.fetch_shard(payload) }
    }

    /// Like [`Reader::read_shard`], but it reads only the files and never regenerates.
    pub fn read_stored_shard(&self, payload: PayloadId) -> Result<Option<Fragment>> {
        Archive::new(&self.layout).get_shard(payload)
    }

    /// Returns for each of `payloads` whether the files have its intact shard. Payloads in slot order open each file once.
    pub fn verify_shards(&self, payloads: &[PayloadId]) -> Result<Vec<bool>> {
        let mut archive = Archive::new(&self.layout);
        payloads.iter().map(|&payload| Ok(archive.get_shard(payload)?.is_some())).collect()
    }

    /// Returns whether the files have a shard of `slot` that fails its checksum. No modelled fault causes that.
    pub fn has_corrupt_shard(&self, slot: Slot) -> Result<bool> {
        Archive::new(&self.layout).has_corrupt_shard(slot)
    }

    pub fn read_snapshot_custody(&self) -> Result<SnapshotCustody> {
        Archive::new(&self.layout).snapshots.read_custody()
    }

    /// Returns a shard that the log holds, which includes those of the slots that the node has not saved yet. It
    /// decodes both log files, so call [`Reader::read_shard`] first.
    pub fn read_logged_shard(&self, payload: PayloadId) -> Result<Option<Fragment>> {
        if let Some(path) = self.layout.get_undo_directory().filter(|_| self.layout.overlay.is_none()) {
            return Ok(read_preserved_shards(&self.layout, path)?.into_iter().find(|shard| shard.payload == payload));
        }
        for file_index in 0..2 {
            if let Some(shard) = self.iter_logged_shards(file_index)?.find(|shard| shard.payload == payload) {
                return Ok(Some(shard));
            }
        }
        Ok(None)
    }

    pub(crate) fn iter_logged_shards(&self, file_index: usize) -> Result<impl Iterator<Item = Fragment> + use<>> {
        let rotation = Rotation::decode(self.layout.seed, &read_log_file(&self.layout, file_index)?);
        let written = rotation.writes.into_iter().filter_map(|write| match write {
            Write::Shard(shard) => Some(shard),
            _ => None,
        });
        Ok(rotation.checkpoint.into_iter().flat_map(|state| state.working_set.shards).chain(written))
    }

    /// Returns at most `limit` consecutive records, starting at slot `from`, which is at least 1.
    pub fn read_records(&self, from: Slot, limit: u32) -> Result<Vec<Record>> {
        let (mut records, mut slot, mut parent) = (Vec::new(), from, None::<Arc<Block>>);
        for child in self.iter_blocks(from - 1) {
            let child = child?;
            while slot < child.slot && records.len() < limit as usize {
                // Without a parent the slot is empty, and its record depends on the child alone.
                records.push(Record::derive(&self.layout.config, slot, parent.as_ref().unwrap_or(&child), &child));
                slot = slot + 1;
            }
            if records.len() == limit as usize {
                break;
            }
            parent = Some(child);
        }
        Ok(records)
    }

    /// Iterates over the blocks above `after_slot`, up to the tip or the first hole.
    pub fn iter_blocks(&self, after_slot: Slot) -> impl Iterator<Item = Result<Arc<Block>>> + use<> {
        self.iter_committed(after_slot).map(|committed| Ok(committed?.block))
    }

    /// Iterates like [`Reader::iter_blocks`], with the vote certificate of each block that has one.
    pub fn iter_voted_blocks(
        &self,
        after_slot: Slot,
    ) -> impl Iterator<Item = Result<(Arc<Block>, Option<Arc<Aggregate>>)>> + use<> {
        self.iter_committed(after_slot).map(|result| result.map(|entry| (entry.block, entry.vote_certificate)))
    }

    fn iter_committed(&self, after_slot: Slot) -> impl Iterator<Item = Result<CommittedBlock>> + use<> {
        let (mut archive, monitor, mut cursor) = (Archive::new(&self.layout), self.monitor.clone(), Some(after_slot));
        std::iter::from_fn(move || {
            let slot = cursor.take()?;
            let next = archive.chain.get_next_block(slot).transpose();
            match (&next, &monitor) {
                (Some(Ok(committed)), _) => cursor = Some(committed.block.slot).filter(|next_slot| *next_slot > slot),
                (None, Some(monitor)) if slot < monitor.get_tip_slot() => match archive.chain.get_entry(slot + 1) {
                    Ok(Some(ChainEntry::Empty { next_block_slot })) => monitor.add_suspect(next_block_slot),
                    _ => monitor.add_suspect(slot + 1),
                },
                _ => {}
            }
            next
        })
    }

    pub(crate) fn read_segment(&self, after_slot: Slot, limit: u32, max_slot: Slot) -> Result<Option<ChainSegment>> {
        // One block beyond `limit` is read, because a block without certificates is certified in its child.
        let mut entries = self
            .iter_committed(after_slot)
            .take(limit as usize + 1)
            .take_while(|entry| !entry.as_ref().is_ok_and(|entry| entry.block.slot > max_slot))
            .collect::<Result<Vec<_>>>()?;
        let own_certificate = entries.last().and_then(|last| last.prevote_certificate.clone());
        let prevote_certificate = own_certificate
            .filter(|_| entries.len() <= limit as usize)
            .or_else(|| entries.pop().map(|child| child.block.parent_certificate.clone()));
        Ok(prevote_certificate.filter(|_| !entries.is_empty()).map(|prevote_certificate| ChainSegment {
            prevote_certificate,
            vote_certificate: entries.iter().rev().find_map(|entry| entry.vote_certificate.clone()),
            blocks: entries.into_iter().map(|entry| entry.block).collect(),
        }))
    }
}
