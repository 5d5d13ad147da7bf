//! What a [`crate::DiskObserver`] has found on the disks. Nothing in it depends on the state of a checker.

use slotsim_recording::PayloadAudit;
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, Bitmap, Block, BlockRef, Digest, NodeId, PayloadId, Slot};
use std::sync::Arc;

/// The reads at the end of a *window*: the slots since the previous reads. Only its first slot may have a disk loss.
#[derive(Clone, Saveable)]
pub struct DiskReads {
    /// The highest certified block before and after the reads.
    pub first_tip: BlockRef,
    pub last_tip: BlockRef,
    pub chains: Vec<ChainRead>,
    /// One for each payload that `chains` shows to be proven.
    pub payloads: Vec<PayloadRead>,
    /// One for each payload of an earlier window that has new writers.
    pub writes: Vec<ShardRead>,
    /// The certified snapshots; `None` if they were not read.
    pub snapshots: Option<Vec<SnapshotRead>>,
    /// The disks may have deleted their shards up to this slot. It is 0 if every shard was found.
    pub released_slot: Slot,
    /// The window has one slot, and the disks were in the state of its end.
    pub is_at_watermark: bool,
    /// The validators whose disks were unreachable, or may already have had a later fault. Their logs stand without a read.
    pub unread: Bitmap,
}

/// Committed blocks from the disk of `node`, and the vote certificate of the last.
#[derive(Clone, Saveable)]
pub struct ChainRead {
    /// The slot by whose end `node` had reported them, or else the first slot after the window.
    pub batch_slot: Slot,
    pub node: NodeId,
    pub blocks: Vec<Arc<Block>>,
    pub certificate: Arc<Aggregate>,
}

/// The first audit of a proven payload.
#[derive(Clone, Saveable)]
pub struct PayloadRead {
    pub payload: PayloadId,
    /// The root of the state on which it was executed.
    pub pre_state: Option<Digest>,
    pub audit: PayloadAudit,
}

/// The disks of `writers` were read, and those of `holders` had their shard of `payload`.
#[derive(Clone, Saveable)]
pub struct ShardRead {
    pub payload: PayloadId,
    pub writers: Bitmap,
    pub holders: Bitmap,
}

#[derive(Clone, Saveable)]
pub struct SnapshotRead {
    pub snapshot: PayloadId,
    pub holders: Bitmap,
    /// The root of the state that their shards rebuild.
    pub root: Option<Digest>,
}

impl ChainRead {
    /// Returns the last block if `blocks` extend `tip`.
    pub(super) fn find_new_tip(&self, tip: BlockRef) -> Option<BlockRef> {
        self.blocks.iter().try_fold(tip, |parent, block| {
            (block.parent_certificate.statement.block == parent && block.slot > parent.slot).then(|| block.get_ref())
        })
    }
}
