//! The committed chain and the shards of proven blocks, by slot.

use crate::{
    chain_table::{ChainEntry, ChainTable},
    coded_snapshots::{CodedSnapshots, SNAPSHOT_TABLE_KINDS, delete_coded_snapshots, delete_snapshot_files},
    error::{IoContext, Result, allow_missing},
    layout::{Layout, sync_path},
    overlay::Overlay,
    table::{Table, sync_table_file},
    table_kind::TableKind,
    undo::find_first_retained_slot,
};
use slotsim_types::{ChainSegment, Fragment, PayloadId, Slot};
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
    pub shards: Table,
    pub snapshots: CodedSnapshots,
    /// The chain has the commits up to this slot, also those that are not in the log yet.
    staged_tip_slot: Slot,
    /// The shards that were inserted for those commits.
    staged_shards: Vec<PayloadId>,
}

impl Archive {
    pub fn new(layout: &Arc<Layout>) -> Archive {
        let (chain, shards) = (ChainTable::new(layout), Table::new(layout, TableKind::Shards));
        Archive {
            layout: layout.clone(),
            chain,
            shards,
            snapshots: CodedSnapshots::new(layout),
            staged_tip_slot: Slot::GENESIS,
            staged_shards: Vec::new(),
        }
    }

    /// Inserts `segment`, and the `shards` that it moves to custody, before its commit is in the log.
    pub fn stage_commit<'a>(
        &mut self,
        segment: &ChainSegment,
        shards: impl Iterator<Item = &'a Fragment>,
    ) -> Result<()> {
        self.chain.insert_blocks(segment)?;
        self.staged_tip_slot = segment.blocks.last().map_or(self.staged_tip_slot, |block| block.slot);
        for shard in shards {
            self.insert_shard(shard)?;
            self.staged_shards.push(shard.payload);
        }
        Ok(())
    }

    /// Removes what was staged above `tip_slot`.
    pub fn discard_staged_commits(&mut self, tip_slot: Slot) -> Result<()> {
        let slots = tip_slot.0 + 1..=std::mem::take(&mut self.staged_tip_slot).0;
        slots.rev().try_for_each(|slot| self.chain.table.remove(Slot(slot)))?;
        self.staged_shards.drain(..).try_for_each(|payload| self.shards.remove(payload.slot))
    }

    pub fn insert_commit(&mut self, segment: &ChainSegment) -> Result<()> {
        let is_staged = segment.blocks.last().is_some_and(|block| block.slot <= self.staged_tip_slot);
        if is_staged { Ok(()) } else { self.chain.insert_blocks(segment) }
    }

    /// Returns the shard of a proven payload or of a coded snapshot.
    pub fn get_shard(&mut self, payload: PayloadId) -> Result<Option<Fragment>> {
        let mut shard = self.get_slot_shard(payload.slot)?.filter(|shard| shard.payload == payload);
        if shard.is_none() {
            shard = self.snapshots.get_shard(payload.slot)?.filter(|shard| shard.payload == payload);
        }
        Ok(shard)
    }

    pub fn has_corrupt_shard(&mut self, slot: Slot) -> Result<bool> {
        Ok(self.shards.is_corrupt(slot)? || self.snapshots.shards.is_corrupt(slot)?)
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
        if slot < self.layout.get_base_slot() {
            return Ok(Finding::Intact);
        }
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
        if self.staged_shards.extract_if(.., |payload| *payload == shard.payload).next().is_some() {
            return Ok(());
        }
        self.shards.insert(shard.payload.slot, shard, |existing| existing == *shard)
    }

    pub fn remove_shard(&mut self, slot: Slot) -> Result<()> {
        // A removal would create the file of an expired slot again.
        self.get_slot_shard(slot)?.map_or(Ok(()), |_| self.shards.remove(slot))
    }

    /// Returns the payload of the block of `slot` if the chain has its proof.
    pub fn find_proven_payload(&mut self, slot: Slot) -> Result<Option<PayloadId>> {
        let payload = self.chain.get_block(slot)?.map(|committed| committed.block.get_payload_id());
        let is_proven = self.chain.get_next_block(slot)?.is_some_and(|child| child.block.parent_proof.is_some());
        Ok(payload.filter(|_| is_proven))
    }

    /// Removes the blocks above `new_tip_slot` and the shards from that slot on, up to `old_tip_slot`.
    pub fn roll_back(&mut self, old_tip_slot: Slot, new_tip_slot: Slot) -> Result<()> {
        (new_tip_slot.0..old_tip_slot.0).map(Slot).try_for_each(|slot| {
            self.chain.table.remove(slot + 1)?;
            self.shards.remove(slot)
        })
    }

    /// Writes the values of `overlay` that the files lack.
    pub fn copy_overlay_values(&mut self, overlay: &Overlay) -> Result<()> {
        self.close_files();
        let tables =
            [&mut self.shards, &mut self.chain.table, &mut self.snapshots.shards, &mut self.snapshots.certificates];
        tables.into_iter().try_for_each(|table| table.copy_overlay_values(overlay))
    }

    /// Removes the values that a replay on `overlay` has removed, and the shards of `missing_slots`.
    pub fn remove_obsolete_values(
        &mut self,
        overlay: &Overlay,
        missing_slots: impl Iterator<Item = Slot>,
    ) -> Result<()> {
        self.chain.table.remove_obsolete_values(overlay, std::iter::empty())?;
        self.shards.remove_obsolete_values(overlay, missing_slots)?;
        SNAPSHOT_TABLE_KINDS.into_iter().try_for_each(|kind| {
            let slots = overlay.list_written_slots(kind);
            delete_snapshot_files(&self.layout, kind, |slot| !slots.contains(&slot))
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
    // Without syncs the pages are dirty, and this would only start their writeback.
    if !slotsim_files::are_syncs_enabled() {
        return Ok(());
    }
    for path in layout.list_files()? {
        if TableKind::ALL.iter().any(|kind| kind.parse_first_slot(&path.with_extension("")).is_some()) {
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
    let custody_start = custody_start.min(find_first_retained_slot(&layout.directory)?);
    let last_slot_offset = TableKind::Shards.get_slots_per_file(&layout.config) - 1;
    for path in layout.list_files()? {
        if TableKind::Shards.parse_first_slot(&path).is_some_and(|slot| slot + last_slot_offset < custody_start) {
            fs::remove_file(&path).add_context("delete", &path)?;
        }
    }
    Ok(())
}
