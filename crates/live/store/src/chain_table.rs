//! The committed blocks and their certificates, by slot.

use crate::{
    backup::ArchiveReport,
    compact_block::{BlockCodec, CommittedBlock, CompactBlock},
    error::{IoContext, Result},
    layout::Layout,
    table::Table,
    table_kind::TableKind,
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{BlockRef, ChainSegment, Slot};
use std::sync::Arc;

/// Every slot from 1 to the tip has an entry, so an absent one is a hole.
#[derive(PartialEq)]
pub(crate) enum ChainEntry {
    Block(CommittedBlock),
    Empty { next_block_slot: Slot },
}

impl ChainEntry {
    fn get_fingerprint(&self, slot: Slot) -> u64 {
        match self {
            ChainEntry::Block(committed) => committed.get_fingerprint(slot),
            ChainEntry::Empty { next_block_slot } => next_block_slot.0,
        }
    }

    /// Returns whether this entry, which is above `tip`, cannot be on its chain.
    fn conflicts_with_tip(&self, tip: BlockRef) -> bool {
        let ChainEntry::Block(committed) = self else { return false };
        committed.block.get_parent().slot <= tip.slot && committed.block.get_parent() != tip
    }

    fn into_block(self) -> Option<CommittedBlock> {
        match self {
            ChainEntry::Block(committed) => Some(committed),
            ChainEntry::Empty { .. } => None,
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
enum StoredEntry {
    /// A block that has no lossless compact form, or any block of format version 1.
    Block(CommittedBlock),
    Empty {
        next_block_slot: Slot,
    },
    CompactBlock(Box<CompactBlock>),
}

pub(crate) struct ChainTable {
    pub table: Table,
    layout: Arc<Layout>,
    codec: Arc<BlockCodec>,
    /// The blocks that the backup supplied last.
    fetched_blocks: Vec<CommittedBlock>,
    /// The entry that was read last, which is the parent of the next one in a sequential read.
    latest_read: Option<(Slot, Box<CompactBlock>)>,
    /// The entry that was inserted last, which is the parent of the next commit.
    latest_inserted: Option<(Slot, Box<CompactBlock>)>,
}

impl ChainTable {
    pub fn new(layout: &Arc<Layout>) -> ChainTable {
        ChainTable {
            table: Table::new(layout, TableKind::Chain),
            layout: layout.clone(),
            codec: layout.block_codec.clone(),
            fetched_blocks: Vec::new(),
            latest_read: None,
            latest_inserted: None,
        }
    }

    /// Returns the entry of `slot` from its file, or else from the backup.
    pub fn get_entry(&mut self, slot: Slot) -> Result<Option<ChainEntry>> {
        let (layout, entry) = (self.layout.clone(), self.read_entry(slot)?);
        let Some((link, Some(tip))) = layout.get_backup().map(|link| (link, link.get_tip())) else { return Ok(entry) };
        if slot == Slot::GENESIS || slot > tip.slot {
            return Ok(entry.filter(|entry| !entry.conflicts_with_tip(tip)));
        }
        if entry.as_ref().is_some_and(|entry| Some(entry.get_fingerprint(slot)) == link.backup.read_fingerprint(slot)) {
            return Ok(entry);
        }
        if self.find_fetched_entry(slot).is_none() {
            layout.send_reports((slot > link.get_base_slot()).then_some(ArchiveReport::Suspect(slot)))?;
            let result = link.backup.fetch_blocks(slot);
            self.fetched_blocks = result.add_context("fetch the chain of", &layout.directory)?;
        }
        // A replay may just have rewound the backup.
        Ok(self.find_fetched_entry(slot).or(entry))
    }

    fn find_fetched_entry(&self, slot: Slot) -> Option<ChainEntry> {
        let index = self.fetched_blocks.partition_point(|committed| committed.block.slot < slot);
        let next = self.fetched_blocks.get(index).filter(|next| next.block.get_parent().slot < slot)?;
        let empty = ChainEntry::Empty { next_block_slot: next.block.slot };
        Some(if next.block.slot == slot { ChainEntry::Block(next.clone()) } else { empty })
    }

    fn read_block(&mut self, slot: Slot) -> Result<Option<CommittedBlock>> {
        Ok(self.read_entry(slot)?.and_then(ChainEntry::into_block))
    }

    /// Returns `None` if the entry of `slot` is absent or corrupt, or depends on a parent's entry that is.
    fn read_entry(&mut self, slot: Slot) -> Result<Option<ChainEntry>> {
        let latest_read = self.latest_read.take();
        Ok(match self.table.get(slot)? {
            None => None,
            Some(StoredEntry::Block(committed)) => Some(ChainEntry::Block(committed)),
            Some(StoredEntry::Empty { next_block_slot }) => Some(ChainEntry::Empty { next_block_slot }),
            Some(StoredEntry::CompactBlock(compact)) => {
                let parent = self.read_compact_block(compact.get_parent_slot(slot), latest_read)?;
                let committed = self.codec.expand_block(slot, &compact, parent.as_deref());
                self.latest_read = Some((slot, compact));
                committed.map(ChainEntry::Block)
            }
        })
    }

    fn read_compact_block(
        &mut self,
        slot: Slot,
        cached: Option<(Slot, Box<CompactBlock>)>,
    ) -> Result<Option<Box<CompactBlock>>> {
        if let Some((_, compact)) = cached.filter(|(cached_slot, _)| *cached_slot == slot) {
            return Ok(Some(compact));
        }
        Ok(match self.table.get(slot)? {
            Some(StoredEntry::CompactBlock(compact)) => Some(compact),
            Some(StoredEntry::Block(committed)) => Some(Box::new(self.codec.compact_block(&committed, None))),
            Some(StoredEntry::Empty { .. }) | None => None,
        })
    }

    pub fn get_block(&mut self, slot: Slot) -> Result<Option<CommittedBlock>> {
        Ok(self.get_entry(slot)?.and_then(ChainEntry::into_block))
    }

    /// Returns the first block above `slot`; `None` at the tip or at a hole.
    pub fn get_next_block(&mut self, slot: Slot) -> Result<Option<CommittedBlock>> {
        match self.get_entry(slot + 1)? {
            Some(ChainEntry::Empty { next_block_slot }) => self.get_block(next_block_slot),
            Some(ChainEntry::Block(committed)) => Ok(Some(committed)),
            None => Ok(None),
        }
    }

    /// Returns the highest block up to `max_slot` that has both certificates, in the form of a tip.
    pub fn find_tip(&mut self, max_slot: Slot) -> Result<Option<ChainSegment>> {
        for slot in (1..=max_slot.0).rev() {
            if let Some(CommittedBlock { block, prevote_certificate: Some(prevote_certificate), vote_certificate }) =
                self.get_block(Slot(slot))?
            {
                return Ok(Some(ChainSegment { blocks: vec![block], prevote_certificate, vote_certificate }));
            }
        }
        Ok(None)
    }

    pub fn insert_blocks(&mut self, segment: &ChainSegment) -> Result<()> {
        for committed in CommittedBlock::iter_segment(segment) {
            let block = &committed.block;
            let empty = StoredEntry::Empty { next_block_slot: block.slot };
            for slot in (block.get_parent().slot + 1).0..block.slot.0 {
                self.table.insert(
                    Slot(slot),
                    &empty,
                    |existing| matches!(existing, StoredEntry::Empty { next_block_slot } if next_block_slot == block.slot),
                )?;
            }
            self.insert_block(committed)?;
        }
        Ok(())
    }

    fn insert_block(&mut self, committed: CommittedBlock) -> Result<()> {
        let slot = committed.block.slot;
        let is_present = self.read_block(slot)?.is_some_and(|existing| {
            existing.block == committed.block
                && (existing.prevote_certificate.is_some() || committed.prevote_certificate.is_none())
        });
        let replaced = self.latest_read.take();
        if is_present {
            return self.table.rewrite_value(slot);
        }
        self.write_block(committed, replaced.map(|(_, compact)| *compact))
    }

    /// Writes `entry` unless the file has it. Returns whether it wrote.
    pub fn restore_entry(&mut self, slot: Slot, entry: ChainEntry) -> Result<bool> {
        if self.read_entry(slot)?.as_ref() == Some(&entry) {
            return Ok(false);
        }
        match entry {
            ChainEntry::Block(committed) => self.write_block(committed, None)?,
            ChainEntry::Empty { next_block_slot } => {
                self.table.replace(slot, &StoredEntry::Empty { next_block_slot })?
            }
        }
        Ok(true)
    }

    fn write_block(&mut self, committed: CommittedBlock, replaced: Option<CompactBlock>) -> Result<()> {
        let (slot, latest_inserted) = (committed.block.slot, self.latest_inserted.take());
        let parent = self.read_compact_block(committed.block.get_parent().slot, latest_inserted)?;
        let mut compact = self.codec.compact_block(&committed, parent.as_deref());
        if self.codec.expand_block(slot, &compact, parent.as_deref()).as_ref() != Some(&committed) {
            return self.table.replace(slot, &StoredEntry::Block(committed));
        }
        if let Some(replaced) = replaced {
            compact.inherit_certificates(replaced);
        }
        self.latest_inserted = Some((slot, Box::new(compact.clone())));
        self.table.replace(slot, &StoredEntry::CompactBlock(Box::new(compact)))
    }
}
