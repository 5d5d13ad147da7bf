//! The archive's files as they are on disk, for a restoration in another process than the node's.

use crate::{
    archive::{Archive, sync_archive},
    chain_table::ChainEntry,
    compact_block::CommittedBlock,
    error::Result,
    layout::Layout,
    reader::Reader,
    table_kind::TableKind,
};
use slotsim_types::{Config, Fragment, NodeId, PayloadId, Slot};
use std::{path::Path, sync::Arc};

/// Its writes are safe while the node runs.
pub struct ArchiveFiles(Archive);

impl ArchiveFiles {
    pub fn open(directory: &Path, config: Arc<Config>, node: NodeId) -> ArchiveFiles {
        ArchiveFiles(Archive::new(&Layout::new(directory, config, node)))
    }

    /// Returns the first block above `slot`; `None` at the tip or at a hole.
    pub fn read_next_block(&mut self, slot: Slot) -> Result<Option<CommittedBlock>> {
        self.0.chain.get_next_block(slot)
    }

    /// Writes the entries of `committed` and of the empty slots before it, except those that are intact. Returns whether it
    /// wrote any.
    pub fn restore_block(&mut self, committed: &CommittedBlock) -> Result<bool> {
        let (chain, next_block_slot, mut has_written) = (&mut self.0.chain, committed.block.slot, false);
        for slot in (committed.block.get_parent().slot.0 + 1..next_block_slot.0).map(Slot) {
            has_written |= chain.restore_entry(slot, ChainEntry::Empty { next_block_slot })?;
        }
        Ok(chain.restore_entry(next_block_slot, ChainEntry::Block(committed.clone()))? || has_written)
    }

    pub fn read_shard(&mut self, payload: PayloadId) -> Result<Option<Fragment>> {
        Ok(self.0.get_slot_shard(payload.slot)?.filter(|shard| shard.payload == payload))
    }

    /// Returns the shards in the log, which include those of the slots that the node has not saved yet.
    pub fn list_logged_shards(&self) -> Result<Vec<Fragment>> {
        let Layout { directory, config, node, .. } = &*self.0.layout;
        let reader = Reader::open(directory, config.clone(), *node);
        Ok(reader.iter_logged_shards(0)?.chain(reader.iter_logged_shards(1)?).collect())
    }

    /// Returns the slot of the certified snapshot.
    pub fn read_snapshot_slot(&mut self) -> Result<Slot> {
        Ok(self.0.snapshots.read_custody()?.get_certified_slot())
    }

    /// Returns the slot below which the node may have deleted its shards.
    pub fn read_custody_start(&mut self) -> Result<Slot> {
        let snapshot_slot = self.read_snapshot_slot()?;
        let mut tip_slot = snapshot_slot;
        while snapshot_slot > Slot::GENESIS
            && let Some(committed) = self.read_next_block(tip_slot)?
        {
            tip_slot = committed.block.slot;
        }
        Ok(self.0.layout.config.get_custody_start(tip_slot, snapshot_slot))
    }

    pub fn write_shards(&mut self, shards: &[Fragment]) -> Result<()> {
        shards.iter().try_for_each(|shard| self.0.shards.replace(shard.payload.slot, shard))
    }

    /// Returns for each of the increasing `slots` whether the index names a shard. It reads no shard.
    pub fn read_shard_index(&mut self, slots: &[Slot]) -> Result<Vec<bool>> {
        self.0.shards.read_index(slots)
    }

    /// Makes every `chain` and `shards` file durable.
    pub fn sync_files(&self) -> Result<()> {
        let mut paths = self.0.layout.list_files()?;
        paths.retain(|path| [TableKind::Chain, TableKind::Shards].iter().any(|it| it.parse_first_slot(path).is_some()));
        sync_archive(&self.0.layout, &paths)
    }
}
