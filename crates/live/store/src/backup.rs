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
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ArchiveExtent {
    pub tip_slot: Slot,
    /// The slot of the certified snapshot.
    pub snapshot_slot: Slot,
    /// The proven slots in custody of which it has no shard.
    pub missing_slots: Vec<Slot>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum ArchiveReport {
    /// A child of the tip.
    Block(CommittedBlock),
    /// It precedes the block that proves this slot.
    ShardMissing(Slot),
    ShardRepaired(Slot),
    SnapshotCertified(Slot),
    /// The files seem to lack the chain entry or the shard of this slot.
    Suspect(Slot),
}

pub trait ArchiveBackup: Send + Sync + fmt::Debug {
    fn send_report(&self, report: &ArchiveReport) -> io::Result<()>;

    fn set_extent(&self, extent: ArchiveExtent) -> io::Result<()>;

    /// Returns the last block in each `chain` file.
    fn fetch_anchors(&self) -> io::Result<Vec<BlockRef>>;

    /// Returns some consecutive blocks, starting with the first one at or above `first_slot`; none above the tip.
    fn fetch_blocks(&self, first_slot: Slot) -> io::Result<Vec<CommittedBlock>>;

    /// Returns `None` if the node holds no such shard. Fails with [`io::ErrorKind::WouldBlock`] while the payload is
    /// being decoded.
    fn fetch_shard(&self, payload: PayloadId) -> io::Result<Option<Fragment>>;
}

/// A backup, with the last block of each `chain` file. Each block covers its ancestors, so a file that has this *anchor*
/// is of this timeline.
#[derive(Debug)]
pub struct BackupLink {
    pub(crate) backup: Arc<dyn ArchiveBackup>,
    anchors: Mutex<Vec<BlockRef>>,
}

impl BackupLink {
    pub fn connect(backup: Arc<dyn ArchiveBackup>) -> io::Result<Arc<BackupLink>> {
        Ok(Arc::new(BackupLink { anchors: backup.fetch_anchors()?.into(), backup }))
    }

    pub(crate) fn set_extent(&self, extent: ArchiveExtent) -> io::Result<()> {
        self.backup.set_extent(extent)?;
        *self.anchors.lock() = self.backup.fetch_anchors()?;
        Ok(())
    }

    pub(crate) fn send_report(&self, report: &ArchiveReport) -> io::Result<()> {
        self.backup.send_report(report)?;
        if let ArchiveReport::Block(committed) = report {
            let (mut anchors, anchor) = (self.anchors.lock(), committed.block.get_ref());
            anchors.pop_if(|last| is_same_file(last.slot, anchor.slot));
            anchors.push(anchor);
        }
        Ok(())
    }

    /// Returns the highest slot that the backup has.
    pub(crate) fn get_tip_slot(&self) -> Slot {
        self.anchors.lock().last().map_or(Slot::GENESIS, |anchor| anchor.slot)
    }

    pub(crate) fn find_anchor(&self, slot: Slot) -> Option<BlockRef> {
        self.anchors.lock().iter().copied().rfind(|anchor| is_same_file(anchor.slot, slot))
    }
}

pub(crate) fn is_same_file(slot: Slot, other_slot: Slot) -> bool {
    slot.0 / CHAIN_FILE_SLOTS == other_slot.0 / CHAIN_FILE_SLOTS
}
