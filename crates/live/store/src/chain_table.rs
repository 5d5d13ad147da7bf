//! The committed blocks and their certificates, by slot.

use crate::{
    compact_block::{BlockCodec, CommittedBlock, CompactBlock},
    error::Result,
    layout::Layout,
    table::{Table, TableKind},
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{ChainSegment, Slot};
use std::sync::Arc;

/// Every slot from 1 to the tip has an entry, so an absent one is a hole.
pub(crate) enum ChainEntry {
    Block(CommittedBlock),
    Empty { next_block_slot: Slot },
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
    codec: Arc<BlockCodec>,
    /// The entry that was read last, which is the parent of the next one in a sequential read.
    latest_read: Option<(Slot, Box<CompactBlock>)>,
    /// The entry that was inserted last, which is the parent of the next commit.
    latest_inserted: Option<(Slot, Box<CompactBlock>)>,
}

impl ChainTable {
    pub fn new(layout: &Arc<Layout>) -> ChainTable {
        ChainTable {
            table: Table::new(layout, TableKind::Chain),
            codec: layout.block_codec.clone(),
            latest_read: None,
            latest_inserted: None,
        }
    }

    /// Returns `None` if the entry of `slot` is absent or corrupt, or depends on a parent's entry that is.
    pub fn get_entry(&mut self, slot: Slot) -> Result<Option<ChainEntry>> {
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
        Ok(match self.get_entry(slot)? {
            Some(ChainEntry::Block(committed)) => Some(committed),
            _ => None,
        })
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
        for (index, block) in segment.blocks.iter().enumerate() {
            let empty = StoredEntry::Empty { next_block_slot: block.slot };
            for slot in (block.get_parent().slot + 1).0..block.slot.0 {
                self.table.insert(
                    Slot(slot),
                    &empty,
                    |existing| matches!(existing, StoredEntry::Empty { next_block_slot } if next_block_slot == block.slot),
                )?;
            }
            let is_last = index + 1 == segment.blocks.len();
            self.insert_block(CommittedBlock {
                block: block.clone(),
                prevote_certificate: is_last.then(|| segment.prevote_certificate.clone()),
                vote_certificate: segment.vote_certificate.clone().filter(|_| is_last),
            })?;
        }
        Ok(())
    }

    fn insert_block(&mut self, committed: CommittedBlock) -> Result<()> {
        let slot = committed.block.slot;
        let is_present = self.get_block(slot)?.is_some_and(|existing| {
            existing.block == committed.block
                && (existing.prevote_certificate.is_some() || committed.prevote_certificate.is_none())
        });
        let replaced = self.latest_read.take();
        if is_present {
            return self.table.rewrite_value(slot);
        }
        let latest_inserted = self.latest_inserted.take();
        let parent = self.read_compact_block(committed.block.get_parent().slot, latest_inserted)?;
        let mut compact = self.codec.compact_block(&committed, parent.as_deref());
        if self.codec.expand_block(slot, &compact, parent.as_deref()).as_ref() != Some(&committed) {
            return self.table.replace(slot, &StoredEntry::Block(committed));
        }
        if let Some((_, replaced)) = replaced {
            compact.inherit_certificates(*replaced);
        }
        self.latest_inserted = Some((slot, Box::new(compact.clone())));
        self.table.replace(slot, &StoredEntry::CompactBlock(Box::new(compact)))
    }
}
