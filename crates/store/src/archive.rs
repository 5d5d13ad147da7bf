//! The committed chain and the shards of proven blocks, by slot.

use crate::{
    coded_snapshots::{CodedSnapshots, delete_coded_snapshots},
    error::{IoContext, Result},
    layout::{Layout, sync_path},
    table::{Table, TableKind, sync_table_file},
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{Aggregate, Block, ChainSegment, Fragment, PayloadId, Slot};
use std::{fs, path::PathBuf, sync::Arc};

/// A committed block. The last block of each commit has its certificates.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct CommittedBlock {
    pub block: Arc<Block>,
    pub prevote_certificate: Option<Arc<Aggregate>>,
    pub vote_certificate: Option<Arc<Aggregate>>,
}

/// Every slot from 1 to the tip has an entry, so an absent one is a hole.
#[derive(BorshSerialize, BorshDeserialize)]
enum ChainEntry {
    Block(CommittedBlock),
    Empty { next_block_slot: Slot },
}

/// What verifying one slot found.
pub(crate) enum Finding {
    Intact,
    ChainHole,
    MissingShard(PayloadId),
}

pub(crate) struct Archive {
    pub layout: Arc<Layout>,
    chain: Table,
    shards: Table,
    pub snapshots: CodedSnapshots,
}

impl Archive {
    pub fn new(layout: &Arc<Layout>) -> Archive {
        let (chain, shards) = (Table::new(layout, TableKind::Chain), Table::new(layout, TableKind::Shards));
        Archive { layout: layout.clone(), chain, shards, snapshots: CodedSnapshots::new(layout) }
    }

    /// Returns the first block above `slot`; `None` at the tip or at a hole.
    pub fn get_next_block(&mut self, slot: Slot) -> Result<Option<CommittedBlock>> {
        match self.chain.get(slot + 1)? {
            Some(ChainEntry::Empty { next_block_slot }) => self.get_block(next_block_slot),
            Some(ChainEntry::Block(committed)) => Ok(Some(committed)),
            None => Ok(None),
        }
    }

    pub fn get_block(&mut self, slot: Slot) -> Result<Option<CommittedBlock>> {
        Ok(match self.chain.get(slot)? {
            Some(ChainEntry::Block(committed)) => Some(committed),
            _ => None,
        })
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

    pub fn has_chain_entry(&mut self, slot: Slot) -> Result<bool> {
        Ok(self.chain.get::<ChainEntry>(slot)?.is_some())
    }

    /// Verifies the chain entry of `slot`, which is at most `tip_slot`, and the shard if this node must hold one.
    pub fn verify_slot(&mut self, slot: Slot, tip_slot: Slot) -> Result<Finding> {
        let block = match self.chain.get(slot)? {
            None => return Ok(Finding::ChainHole),
            Some(ChainEntry::Empty { .. }) => return Ok(Finding::Intact),
            Some(ChainEntry::Block(committed)) => committed.block,
        };
        let is_missing = slot < tip_slot
            && self.layout.has_custody(slot, tip_slot)
            && self.get_next_block(slot)?.is_some_and(|child| child.block.parent_proof.is_some())
            && self.get_shard(block.get_payload_id())?.is_none();
        Ok(if is_missing { Finding::MissingShard(block.get_payload_id()) } else { Finding::Intact })
    }

    pub fn insert_blocks(&mut self, segment: &ChainSegment) -> Result<()> {
        for (index, block) in segment.blocks.iter().enumerate() {
            let empty = ChainEntry::Empty { next_block_slot: block.slot };
            for slot in (block.get_parent().slot + 1).0..block.slot.0 {
                self.chain.insert(
                    Slot(slot),
                    &empty,
                    |existing| matches!(existing, ChainEntry::Empty { next_block_slot } if next_block_slot == block.slot),
                )?;
            }
            let is_last = index + 1 == segment.blocks.len();
            let entry = ChainEntry::Block(CommittedBlock {
                block: block.clone(),
                prevote_certificate: is_last.then(|| segment.prevote_certificate.clone()),
                vote_certificate: segment.vote_certificate.clone().filter(|_| is_last),
            });
            self.chain.insert(block.slot, &entry, |existing| {
                matches!(existing, ChainEntry::Block(existing)
                    if existing.block == *block && (existing.prevote_certificate.is_some() || !is_last))
            })?;
        }
        Ok(())
    }

    pub fn insert_shard(&mut self, shard: &Fragment) -> Result<()> {
        self.shards.insert(shard.payload.slot, shard, |existing| existing == *shard)
    }

    /// Removes the blocks above `new_tip_slot` and the shards from that slot on, up to `old_tip_slot`.
    pub fn roll_back(&mut self, old_tip_slot: Slot, new_tip_slot: Slot) -> Result<()> {
        (new_tip_slot.0..old_tip_slot.0).map(Slot).try_for_each(|slot| {
            self.chain.remove(slot + 1)?;
            self.shards.remove(slot)
        })
    }

    pub fn take_unsynced_paths(&mut self) -> Vec<PathBuf> {
        let paths = self.chain.take_unsynced_paths().into_iter().chain(self.shards.take_unsynced_paths());
        paths.chain(self.snapshots.take_unsynced_paths()).collect()
    }
}

/// Makes the archive files at `paths` and their directory entries durable.
pub(crate) fn sync_archive(layout: &Layout, paths: &[PathBuf]) -> Result<()> {
    paths.iter().try_for_each(|path| sync_table_file(path))?;
    sync_path(&layout.directory)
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
