//! The state that a checkpoint holds, and the one function that applies a write to it, live or in a replay.

use crate::{
    archive::Archive,
    backup::{ArchiveExtent, ArchiveReport},
    compact_block::CommittedBlock,
    error::{IoContext, Result, StoreError},
    layout::{Layout, encode},
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;
use slotsim_types::{ChainSegment, CustodyChange, PayloadId, Slot, SnapshotWrite, WorkingSet, Write};
use std::{collections::BTreeSet, io};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The number and the random id of a generation of a live run.
pub type RunGeneration = (u64, u64);

/// Identifies the sequence of writes that a store has got since it was empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize, Saveable)]
pub(crate) struct History {
    pub write_count: u64,
    hash: u64,
}

/// The number and the hash of the writes that a store has got since it was empty.
pub type HistoryDigest = (u64, u64);

impl History {
    pub fn get_digest(self) -> HistoryDigest {
        (self.write_count, self.hash)
    }

    pub fn add_write(&mut self, write: &Write) {
        *self = History { write_count: self.write_count + 1, hash: xxh3_64_with_seed(&encode(write), self.hash) };
    }
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, Saveable)]
pub(crate) struct State {
    pub working_set: WorkingSet,
    pub missing_shards: BTreeSet<PayloadId>,
    /// The generation in which a supervised node last opened the store.
    pub generation: Option<RunGeneration>,
    pub history: History,
}

impl BorshDeserialize for State {
    /// A checkpoint before format version 4 ends after `missing_shards`.
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<State> {
        let ((working_set, missing_shards), mut bytes) = (BorshDeserialize::deserialize_reader(reader)?, Vec::new());
        reader.read_to_end(&mut bytes)?;
        let (generation, history) = if bytes.is_empty() { Default::default() } else { borsh::from_slice(&bytes)? };
        Ok(State { working_set, missing_shards, generation, history })
    }
}

impl State {
    pub fn get_tip_slot(&self) -> Slot {
        self.working_set.get_tip().map_or(Slot::GENESIS, |tip| tip.slot)
    }

    /// Applies `write` and moves what it makes final to `archive`. An invalid commit changes nothing.
    ///
    /// Returns the payloads whose shard is in the archive although the working set of a commit lacked it.
    pub fn apply(&mut self, write: Write, archive: &mut Archive) -> Result<Vec<PayloadId>> {
        if matches!(&write, Write::Commit(segment) if !self.is_extension(segment)) {
            return Err(StoreError::InvalidCommit { tip_slot: self.get_tip_slot() });
        }
        self.history.add_write(&write);
        match &write {
            Write::Commit(segment) => archive.insert_commit(segment)?,
            Write::Snapshot(write) => archive.snapshots.apply(write)?,
            Write::Shard(shard)
                if shard.payload.slot < self.get_tip_slot() && archive.has_other_payload(shard.payload)? =>
            {
                return Ok(Vec::new());
            }
            _ => {}
        }
        let mut changes = Vec::new();
        self.working_set.apply(write, |change| changes.push(change));
        let (layout, tip_slot) = (archive.layout.clone(), self.get_tip_slot());
        let mut found_shards = Vec::new();
        for change in changes {
            match change {
                CustodyChange::Keep(shard) if layout.has_custody(shard.payload.slot, tip_slot) => {
                    archive.insert_shard(&shard)?;
                    self.missing_shards.remove(&shard.payload);
                }
                // The archive already has the shard if the tip fell back before a hole and the node syncs again.
                CustodyChange::Missing(payload) if layout.has_custody(payload.slot, tip_slot) => {
                    match archive.get_shard(payload)? {
                        Some(_) => found_shards.push(payload),
                        None => _ = self.missing_shards.insert(payload),
                    }
                }
                _ => {}
            }
        }
        while self.missing_shards.first().is_some_and(|payload| !layout.has_custody(payload.slot, tip_slot)) {
            self.missing_shards.pop_first();
        }
        Ok(found_shards)
    }

    /// Tells the backup what the archive holds, after an opening or after injected damage.
    pub fn report_extent(&self, layout: &Layout) -> Result<()> {
        let Some(link) = layout.get_backup() else { return Ok(()) };
        let missing_slots = self.missing_shards.iter().map(|payload| payload.slot).collect();
        let extent =
            ArchiveExtent { tip_slot: self.get_tip_slot(), snapshot_slot: layout.get_snapshot_slot(), missing_slots };
        link.set_extent(extent).add_context("report the contents of", &layout.directory)
    }

    /// Tells the backup how `write`, which [`State::apply`] has got last, has changed the archive.
    pub fn report_write(&self, write: &Write, layout: &Layout) -> Result<()> {
        let iter_missing_slots = |first_slot| {
            self.missing_shards.iter().rev().map(|payload| payload.slot).take_while(move |&slot| slot >= first_slot)
        };
        match write {
            Write::Commit(segment) => {
                let missing = iter_missing_slots(segment.blocks[0].get_parent().slot).map(ArchiveReport::ShardMissing);
                layout.send_reports(missing.chain(CommittedBlock::iter_segment(segment).map(ArchiveReport::Block)))
            }
            Write::Shard(shard) if shard.payload.slot < self.get_tip_slot() => {
                let slot = shard.payload.slot;
                layout.send_reports(
                    (iter_missing_slots(slot).last() != Some(slot)).then_some(ArchiveReport::ShardRepaired(slot)),
                )
            }
            Write::Snapshot(SnapshotWrite::Certificate(_)) => {
                layout.send_reports([ArchiveReport::SnapshotCertified(layout.get_snapshot_slot())])
            }
            _ => Ok(()),
        }
    }

    /// Returns whether `segment` is a non-empty chain whose first block is a child of the tip.
    fn is_extension(&self, segment: &ChainSegment) -> bool {
        let Some(first_parent) = segment.blocks.first().map(|block| block.get_parent()) else { return false };
        self.working_set.get_tip().map_or(first_parent.slot == Slot::GENESIS, |tip| tip.get_ref() == first_parent)
            && segment.blocks.windows(2).all(|pair| pair[1].get_parent() == pair[0].get_ref())
    }
}
