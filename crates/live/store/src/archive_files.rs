//! The archive's files as they are on disk, for a rebuild in another process than the node's.

use crate::{
    archive::{Archive, sync_archive},
    chain_table::ChainEntry,
    compact_block::CommittedBlock,
    error::Result,
    layout::Layout,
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
