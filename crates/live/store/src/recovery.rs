//! Rebuilds a consistent state from the log and the archive (R4).

use crate::{
    archive::{Archive, Finding, delete_expired_shards, evict_archive_pages, sync_archive},
    error::{IoContext, Result, StoreError},
    flusher::Flusher,
    layout::{Layout, delete_file, open_writable, sync_path},
    log::read_rotations,
    loss::read_flush_position,
    state::State,
    table::rewrite_unsynced_values,
    table_kind::TableKind,
};
use slotsim_types::{Slot, WorkingSet};
use std::sync::Arc;

/// Opening verifies the chain entries and the shards of this many slots below the tip. The scrub verifies the rest.
const VERIFIED_CHAIN_SLOTS: u64 = 4096;
pub(crate) const VERIFIED_SHARD_SLOTS: u64 = 256;

/// Bounds the shards that return to the working set when the tip falls back.
const MAX_RESTORED_SHARD_BYTES: usize = 8 << 20;

pub(crate) struct Recovery {
    pub state: State,
    pub archive: Archive,
    /// Why flushed data is lost, if any is.
    loss_causes: Vec<String>,
    /// The lowest slot whose shard this recovery was the first to find missing.
    pub lost_shard_slot: Option<Slot>,
    /// Whether the log holds writes beside its checkpoints.
    pub has_writes: bool,
    /// Whether writes before the last one are lost.
    pub has_corrupt_log: bool,
    latest_rotation: u64,
    /// The log file with the latest intact checkpoint, which the next rotation must not overwrite.
    pub checkpoint_file_index: usize,
}

impl Recovery {
    /// Returns the recovery of a store without files.
    pub fn new(layout: &Arc<Layout>) -> Recovery {
        Recovery {
            state: State::default(),
            archive: Archive::new(layout),
            loss_causes: Vec::new(),
            lost_shard_slot: None,
            has_writes: false,
            has_corrupt_log: false,
            latest_rotation: 0,
            checkpoint_file_index: 1,
        }
    }

    /// Replays the log, then verifies the recent part of the archive.
    pub fn run(layout: &Arc<Layout>) -> Result<Recovery> {
        rewrite_unsynced_files(layout)?;
        evict_archive_pages(layout)?;
        let mut recovery = Recovery::replay_log(layout)?;
        if let Some(hole_slot) = recovery.find_chain_hole()? {
            recovery.move_tip_below(hole_slot)?;
            recovery.loss_causes.push(format!("the chain entry of slot {hole_slot} is corrupt or absent"));
        }
        recovery.find_missing_shards()?;
        if !recovery.loss_causes.is_empty() {
            remove_dangling_items(&mut recovery.state.working_set);
        } else if layout.external_paths.journal.is_some() {
            // A power loss may have kept these blocks, and lost the locks of their voters.
            let table = &mut recovery.archive.chain.table;
            table.remove_values(table.list_file_slots(recovery.state.get_tip_slot() + 1)?)?;
        }
        Ok(recovery)
    }

    /// Replays both rotations of the log, since the archive may lack what the older one put there.
    pub fn replay_log(layout: &Arc<Layout>) -> Result<Recovery> {
        let rotations = read_rotations(layout)?;
        let log_end = rotations[1].1.get_end();
        let flushed_end = read_flush_position(layout)?;
        // Positions must increase also after a loss, or a later restore of a copy could go unnoticed.
        let latest_rotation = log_end.max(flushed_end).rotation;
        let has_writes = rotations.iter().any(|(_, rotation)| !rotation.writes.is_empty());
        let mut recovery = Recovery { has_writes, latest_rotation, ..Recovery::new(layout) };
        recovery.archive.snapshots.recover_custody()?;
        let mut has_lost_data = false;
        for (file_index, rotation) in rotations {
            if let Some(checkpoint) = rotation.checkpoint {
                (recovery.state, recovery.checkpoint_file_index, has_lost_data) = (checkpoint, file_index, false);
            }
            has_lost_data |= rotation.has_gap;
            for write in rotation.writes {
                match recovery.state.apply(write, &mut recovery.archive) {
                    Err(StoreError::InvalidCommit { .. }) => has_lost_data = true,
                    result => _ = result?,
                }
            }
        }
        recovery.has_corrupt_log = has_lost_data;
        if has_lost_data {
            recovery.loss_causes.push("the log has corrupt frames".into());
        }
        if log_end < flushed_end {
            recovery.loss_causes.push("the log ends before its latest flush, so it is corrupt or an older copy".into());
        }
        recovery.find_repaired_shards().map(|()| recovery)
    }

    /// Describes why flushed data is lost and what remains; `None` if nothing is lost.
    pub fn describe_loss(&self) -> Option<String> {
        let (causes, tip_slot) = (self.loss_causes.join("; "), self.state.get_tip_slot());
        (!causes.is_empty()).then(|| format!("{causes}; the chain is intact up to slot {tip_slot}"))
    }

    /// Opens the log. The caller starts a rotation before the first write.
    pub fn open_flusher(&self) -> Result<Flusher> {
        Flusher::open(&self.archive.layout, self.latest_rotation, self.checkpoint_file_index)
    }

    /// Makes the state durable as the checkpoint of a new rotation.
    pub fn write_checkpoint(&mut self) -> Result<Flusher> {
        let layout = self.archive.layout.clone();
        let flusher = self.open_flusher()?;
        sync_archive(&layout, &self.archive.take_unsynced_paths())?;
        flusher.start_rotation(&self.state);
        flusher.flush()?;
        delete_expired_shards(&layout, self.state.get_tip_slot(), layout.get_snapshot_slot())?;
        delete_file(&layout.get_damage_hint_path())?;
        Ok(flusher)
    }

    /// Moves the tip to the highest block below `slot` that has its certificates. The archive keeps everything.
    pub fn move_tip_below(&mut self, slot: Slot) -> Result<()> {
        let old_tip_slot = self.state.get_tip_slot();
        self.state.working_set.tip = self.archive.chain.find_tip(slot - 1)?;
        let tip_slot = self.state.get_tip_slot();
        self.state.missing_shards.retain(|payload| payload.slot < tip_slot);
        // A node repairs the shard of each block that it commits unless the working set has it.
        let mut restored_bytes = 0;
        for slot in (tip_slot.0..old_tip_slot.0).map(Slot) {
            if let Some(shard) = self.archive.get_slot_shard(slot)? {
                restored_bytes += shard.data.0.len();
                if restored_bytes > MAX_RESTORED_SHARD_BYTES {
                    break;
                }
                self.state.working_set.shards.push(shard);
            }
        }
        Ok(())
    }

    /// Returns the lowest hole. Only a store that shows no damage leaves its older entries to the scrub.
    fn find_chain_hole(&mut self) -> Result<Option<Slot>> {
        let is_damaged = !self.loss_causes.is_empty()
            || self.archive.layout.get_damage_hint_path().exists()
            || self.find_hole_above(self.state.get_tip_slot() - VERIFIED_CHAIN_SLOTS)?.is_some();
        if is_damaged { self.find_hole_above(Slot::GENESIS) } else { Ok(None) }
    }

    fn find_hole_above(&mut self, after_slot: Slot) -> Result<Option<Slot>> {
        let after_slot = after_slot.max(self.archive.layout.get_base_slot());
        for slot in (after_slot.0 + 1..=self.state.get_tip_slot().0).map(Slot) {
            if self.archive.chain.get_entry(slot)?.is_none() {
                return Ok(Some(slot));
            }
        }
        Ok(None)
    }

    fn find_repaired_shards(&mut self) -> Result<()> {
        // Repaired shards are not in the log. Inserting one again has the next checkpoint sync its file.
        for payload in std::mem::take(&mut self.state.missing_shards) {
            match self.archive.get_shard(payload)? {
                Some(shard) => self.archive.insert_shard(&shard)?,
                None => _ = self.state.missing_shards.insert(payload),
            }
        }
        Ok(())
    }

    fn find_missing_shards(&mut self) -> Result<()> {
        if self.archive.layout.get_backup().is_some() {
            return Ok(());
        }
        let tip_slot = self.state.get_tip_slot();
        for slot in ((tip_slot - VERIFIED_SHARD_SLOTS).0 + 1..tip_slot.0).map(Slot) {
            if let Finding::MissingShard(payload) = self.archive.verify_slot(slot, tip_slot)?
                && self.state.missing_shards.insert(payload)
            {
                self.lost_shard_slot.get_or_insert(slot);
            }
        }
        Ok(())
    }
}

/// Makes whatever recovery can read durable, also if the previous process ended after a failed writeback.
pub(crate) fn rewrite_unsynced_files(layout: &Layout) -> Result<()> {
    for path in layout.list_files()? {
        slotsim_files::sync_listed_file(&path).add_context("sync", &path)?;
        if let Some(kind) = TableKind::ALL.into_iter().find(|kind| kind.parse_first_slot(&path).is_some()) {
            rewrite_unsynced_values(&path, kind.get_slots_per_file(&layout.config))?;
            continue;
        }
        if (0..2).any(|file_index| path == layout.get_log_path(file_index)) {
            slotsim_files::rewrite_pages(&path, 0..u64::MAX).add_context("rewrite", &path)?;
            sync_path(&path)?;
        }
    }
    Ok(())
}

/// Tells the next recovery to verify the whole chain. If the hint is lost, the scrub finds the hole again.
pub(crate) fn write_damage_hint(layout: &Layout) -> Result<()> {
    open_writable(&layout.get_damage_hint_path()).map(drop)
}

/// Removes blocks that do not descend from the tip, certificates without a block, and views without a shard (R4).
fn remove_dangling_items(working_set: &mut WorkingSet) {
    let tip = working_set.get_tip().cloned();
    let mut candidates = std::mem::take(&mut working_set.blocks);
    candidates.sort_by_key(|block| block.slot);
    for block in candidates {
        let parent = block.get_parent();
        let is_child_of_tip = tip.as_ref().map_or(parent.slot == Slot::GENESIS, |tip| tip.get_ref() == parent);
        if is_child_of_tip || working_set.blocks.iter().any(|kept| kept.get_ref() == parent) {
            working_set.blocks.push(block);
        }
    }
    let WorkingSet { blocks, certificates, timely_views, shards, .. } = working_set;
    certificates.retain(|certificate| blocks.iter().any(|block| block.get_ref() == certificate.statement.block));
    timely_views.retain(|proof| {
        let claim = &proof.claim;
        shards
            .iter()
            .any(|shard| (shard.payload.slot, shard.payload.commitment) == (claim.block.slot, claim.commitment))
    });
}
