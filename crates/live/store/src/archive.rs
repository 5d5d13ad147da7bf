//! The committed chain and the shards of proven blocks, by slot.

use crate::{
    chain_table::{ChainEntry, ChainTable},
    coded_snapshots::{CodedSnapshots, delete_coded_snapshots},
    error::{IoContext, Result, allow_missing},
    layout::{Layout, sync_path},
    table::{Table, TableKind, sync_table_file},
};
use slotsim_types::{Fragment, PayloadId, Slot};
use std::{fs, path::PathBuf, sync::Arc};

/// What verifying one slot found.
pub(crate) enum Finding {
    Intact,
    ChainHole,
    MissingShard(PayloadId),
}

pub(crate) struct Archive {
    pub layout: Arc<Layout>,
    pub chain: ChainTable,
    shards: Table,
    pub snapshots: CodedSnapshots,
}

impl Archive {
    pub fn new(layout: &Arc<Layout>) -> Archive {
        let (chain, shards) = (ChainTable::new(layout), Table::new(layout, TableKind::Shards));
        Archive { layout: layout.clone(), chain, shards, snapshots: CodedSnapshots::new(layout) }
    }

    /// Returns the shard of a proven payload or of a coded snapshot.
    pub fn get_shard(&mut self, payload: PayloadId) -> Result<Option<Fragment>> {
        let mut shard = self.get_slot_shard(payload.slot)?.filter(|shard| shard.payload == payload);
        if shard.is_none() {
            shard = self.snapshots.get_shard(payload.slot)?.filter(|shard| shard.payload == payload);
        }
        Ok(shard)
    }

    /// Returns the certified snapshot if its shard is absent or corrupt.
    pub fn find_lost_snapshot(&mut self) -> Result<Option<PayloadId>> {
        let slot = self.layout.get_snapshot_slot();
        if slot == Slot::GENESIS || self.snapshots.get_shard(slot)?.is_some() {
            return Ok(None);
        }
        Ok(self.snapshots.get_certificate(slot)?.map(|certificate| certificate.snapshot))
    }

    pub fn get_slot_shard(&mut self, slot: Slot) -> Result<Option<Fragment>> {
        self.shards.get(slot)
    }

    /// Verifies the chain entry of `slot`, which is at most `tip_slot`, and the shard if this node must hold one.
    pub fn verify_slot(&mut self, slot: Slot, tip_slot: Slot) -> Result<Finding> {
        let block = match self.chain.get_entry(slot)? {
            None => return Ok(Finding::ChainHole),
            Some(ChainEntry::Empty { .. }) => return Ok(Finding::Intact),
            Some(ChainEntry::Block(committed)) => committed.block,
        };
        let is_missing = slot < tip_slot
            && self.layout.has_custody(slot, tip_slot)
            && self.chain.get_next_block(slot)?.is_some_and(|child| child.block.parent_proof.is_some())
            && self.get_shard(block.get_payload_id())?.is_none();
        Ok(if is_missing { Finding::MissingShard(block.get_payload_id()) } else { Finding::Intact })
    }

    /// Returns whether the committed block of its slot has another payload than `payload`. The archive has one shard a
    /// slot, which a shard of another block or of a coded snapshot must not replace.
    pub fn has_other_payload(&mut self, payload: PayloadId) -> Result<bool> {
        Ok(self.chain.get_block(payload.slot)?.is_some_and(|committed| committed.block.get_payload_id() != payload))
    }

    pub fn insert_shard(&mut self, shard: &Fragment) -> Result<()> {
        self.shards.insert(shard.payload.slot, shard, |existing| existing == *shard)
    }

    /// Removes the blocks above `new_tip_slot` and the shards from that slot on, up to `old_tip_slot`.
    pub fn roll_back(&mut self, old_tip_slot: Slot, new_tip_slot: Slot) -> Result<()> {
        (new_tip_slot.0..old_tip_slot.0).map(Slot).try_for_each(|slot| {
            self.chain.table.remove(slot + 1)?;
            self.shards.remove(slot)
        })
    }

    /// Closes the descriptors, which would still read and write a file that was deleted or replaced.
    pub fn close_files(&mut self) {
        self.chain.table.close_file();
        self.shards.close_file();
        self.snapshots.close_files();
    }

    pub fn take_unsynced_paths(&mut self) -> Vec<PathBuf> {
        let paths = self.chain.table.take_unsynced_paths().into_iter().chain(self.shards.take_unsynced_paths());
        paths.chain(self.snapshots.take_unsynced_paths()).collect()
    }
}

/// Makes the archive files at `paths` and their directory entries durable.
pub(crate) fn sync_archive(layout: &Layout, paths: &[PathBuf]) -> Result<()> {
    paths.iter().try_for_each(|path| sync_table_file(path))?;
    sync_path(&layout.directory)
}

/// Evicts the clean pages of the archive from the page cache, where they would hide damage on the device.
pub(crate) fn evict_archive_pages(layout: &Layout) -> Result<()> {
    for path in layout.list_files()? {
        if TableKind::ALL.iter().any(|kind| kind.parse_first_slot(&path).is_some()) {
            let result = fs::File::open(&path).and_then(|file| slotsim_files::evict_pages(&file, 0, None));
            allow_missing(result).add_context("evict", &path)?;
        }
    }
    Ok(())
}

/// Deletes the shard files whose slots are all audited and have left custody at the durable `tip_slot`, and the coded
/// snapshots before the one of `snapshot_slot`, whose certificate is durable (C4).
pub(crate) fn delete_expired_shards(layout: &Layout, tip_slot: Slot, snapshot_slot: Slot) -> Result<()> {
    if snapshot_slot == Slot::GENESIS {
        return Ok(());
    }
    delete_coded_snapshots(layout, |slot| slot < snapshot_slot)?;
    let custody_start =
        layout.config.get_custody_start(tip_slot, snapshot_slot).min(layout.read_first_unaudited_slot());
    let last_slot_offset = TableKind::Shards.get_slots_per_file(&layout.config) - 1;
    for path in layout.list_files()? {
        let first_slot = TableKind::Shards.parse_first_slot(&path);
        if first_slot.is_some_and(|first_slot| first_slot + last_slot_offset < custody_start) {
            fs::remove_file(&path).add_context("delete", &path)?;
        }
    }
    Ok(())
}
