//! The source of the archive entries that a store's files lack although its node has written them.
//!
//! A store reports each change of its archive to an [`ArchiveBackup`], and reads from there what a lost host or real damage
//! has removed. Its node therefore sees no such loss.

use crate::compact_block::CommittedBlock;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use slotsim_types::{BlockRef, Fragment, PayloadId, Slot};
use std::{fmt, io, sync::Arc};

/// The slots of one `chain` file.
pub const CHAIN_FILE_SLOTS: u64 = 4096;

/// What a store holds of the chain that it has reported.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveExtent {
    pub tip_slot: Slot,
    /// The slot of the certified snapshot.
    pub snapshot_slot: Slot,
    /// The proven slots in custody of which it has no shard.
    pub missing_slots: Vec<Slot>,
}

/// The ends of the chain that a backup has of a store.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ChainBounds {
    /// The tip of the state from which the store was created, or a lower one after a disk fault. Only the backup has the
    /// blocks up to this slot and the shards below it, so their absence from the files is no damage.
    pub base_slot: Slot,
    pub tip: Option<BlockRef>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum ArchiveReport {
    /// A child of the tip.
    Block(CommittedBlock),
    /// It precedes the block that proves this slot.
    ShardMissing(Slot),
    ShardRepaired(Slot),
    SnapshotCertified(Slot),
    /// The store has written a damaged coded snapshot again from its memory.
    SnapshotRestored,
    /// The files seem to lack the chain entry or the shard of this slot.
    Suspect(Slot),
}

pub trait ArchiveBackup: Send + Sync + fmt::Debug {
    fn send_report(&self, report: &ArchiveReport) -> io::Result<()>;

    /// Returns true from an [`ArchiveReport::Suspect`] until the store's files are verified and restored.
    fn has_pending_damage(&self) -> bool;

    fn set_extent(&self, extent: ArchiveExtent) -> io::Result<()>;

    fn fetch_bounds(&self) -> io::Result<ChainBounds>;

    /// Returns the [fingerprint](CommittedBlock::get_fingerprint) of `slot` on the chain of the host's nodes. An entry with
    /// another one may be of another timeline of the run.
    fn read_fingerprint(&self, slot: Slot) -> Option<u64>;

    /// Returns some consecutive blocks, starting with the first one at or above `first_slot`; none above the tip.
    fn fetch_blocks(&self, first_slot: Slot) -> io::Result<Vec<CommittedBlock>>;

    /// Returns `None` if the node holds no such shard. Fails with [`io::ErrorKind::WouldBlock`] while the payload is
    /// being regenerated.
    fn fetch_shard(&self, payload: PayloadId) -> io::Result<Option<Fragment>>;
}

/// A backup, with the ends of its chain.
#[derive(Debug)]
pub struct BackupLink {
    pub(crate) backup: Arc<dyn ArchiveBackup>,
    bounds: Mutex<ChainBounds>,
}

impl BackupLink {
    pub fn connect(backup: Arc<dyn ArchiveBackup>) -> io::Result<Arc<BackupLink>> {
        Ok(Arc::new(BackupLink { bounds: backup.fetch_bounds()?.into(), backup }))
    }

    /// See [`ArchiveBackup::has_pending_damage`].
    pub fn has_pending_damage(&self) -> bool {
        self.backup.has_pending_damage()
    }

    pub(crate) fn set_extent(&self, extent: ArchiveExtent) -> io::Result<()> {
        self.backup.set_extent(extent)?;
        *self.bounds.lock() = self.backup.fetch_bounds()?;
        Ok(())
    }

    pub(crate) fn send_report(&self, report: &ArchiveReport) -> io::Result<()> {
        self.backup.send_report(report)?;
        if let ArchiveReport::Block(committed) = report {
            self.bounds.lock().tip = Some(committed.block.get_ref());
        }
        Ok(())
    }

    pub(crate) fn get_tip(&self) -> Option<BlockRef> {
        self.bounds.lock().tip
    }

    /// See [`ChainBounds::base_slot`].
    pub fn get_base_slot(&self) -> Slot {
        self.bounds.lock().base_slot
    }
}
