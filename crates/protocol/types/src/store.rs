//! What a node writes to and reads from its disk.
//!
//! A disk holds the *committed chain* (every block up to the highest one with a vote certificate, the *tip*), the
//! validator's shards of the proven blocks below the tip, its [`SnapshotCustody`], a builder's snapshot, and the
//! [`WorkingSet`].

use crate::{
    Aggregate, Block, BlockRef, ChainSegment, ExecutionState, Fragment, PayloadId, Proof, Slot, SnapshotCustody,
    SnapshotWrite,
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;
use std::sync::Arc;

/// What keeps a validator from signing conflicting messages across a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Saveable)]
pub struct SafetyState {
    /// V7: the validator has prevoted in no later slot.
    pub lease_slot: Slot,
    /// Its slot is 0 until the first lock.
    pub lock: BlockRef,
}

/// One atomic change to a disk. It is durable once a later flush has completed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub enum Write {
    /// A block above the tip.
    Block(Arc<Block>),
    /// The prevote certificate of a block above the tip.
    Certificate(Arc<Aggregate>),
    /// A `timely` view of the block that this proof names.
    TimelyView(Arc<Proof>),
    /// This validator's shard. Below the tip it is a repaired shard of a proven block.
    Shard(Fragment),
    Safety(SafetyState),
    /// Appends blocks to the committed chain. The first is a child of the tip, and `vote_certificate` is the last's.
    Commit(ChainSegment),
    Snapshot(SnapshotWrite),
    /// A9: removes the uncertified blocks that name this payload, and its shard.
    Discard(PayloadId),
}

/// A builder's state after every slot below `slot`, which is the slot of a committed block.
#[derive(Clone, Debug, Saveable)]
pub struct Snapshot {
    pub slot: Slot,
    pub state: Arc<dyn ExecutionState>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum Read {
    /// At most `limit` committed blocks, starting with the first above `after_slot`.
    Chain { after_slot: Slot, limit: u32 },
    /// This validator's shard of a proven block below the tip, or of a coded snapshot.
    Shard(PayloadId),
}

/// The result of the [`Read`] of the same name; `None` if the disk holds nothing that matches.
#[derive(Clone, Debug, Saveable)]
pub enum ReadResult {
    Chain(Option<ChainSegment>),
    Shard(Option<Fragment>),
}

/// The part of a disk that concerns the tip and the slots above it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct WorkingSet {
    /// The tip alone, with both of its certificates; `None` while the tip is the genesis block.
    pub tip: Option<ChainSegment>,
    pub blocks: Vec<Arc<Block>>,
    pub certificates: Vec<Arc<Aggregate>>,
    pub timely_views: Vec<Arc<Proof>>,
    pub shards: Vec<Fragment>,
    pub safety: SafetyState,
}

/// A change to the shards that a disk keeps for good (P3).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CustodyChange {
    Keep(Fragment),
    /// The block is proven and the disk has no shard of it.
    Missing(PayloadId),
}

impl WorkingSet {
    pub fn get_tip(&self) -> Option<&Arc<Block>> {
        self.tip.as_ref().and_then(|tip| tip.blocks.last())
    }

    /// Applies `write`, and passes each resulting change of custody to `on_custody_change`.
    pub fn apply(&mut self, write: Write, mut on_custody_change: impl FnMut(CustodyChange)) {
        match write {
            Write::Block(block) => self.blocks.push(block),
            Write::Certificate(certificate) => self.certificates.push(certificate),
            Write::TimelyView(proof) => self.timely_views.push(proof),
            Write::Shard(shard) if self.get_tip().is_some_and(|tip| shard.payload.slot < tip.slot) => {
                on_custody_change(CustodyChange::Keep(shard))
            }
            Write::Shard(shard) => self.shards.push(shard),
            Write::Safety(safety) => self.safety = safety,
            Write::Commit(segment) => self.apply_commit(segment, on_custody_change),
            Write::Snapshot(_) => {}
            Write::Discard(payload) => {
                self.blocks.retain(|block| block.get_payload_id() != payload);
                self.shards.retain(|shard| shard.payload != payload);
            }
        }
    }

    fn apply_commit(&mut self, mut segment: ChainSegment, mut on_custody_change: impl FnMut(CustodyChange)) {
        let mut parent_payload = self.get_tip().map(|tip| tip.get_payload_id());
        for block in &segment.blocks {
            if let Some(payload) = parent_payload.filter(|_| block.parent_proof.is_some()) {
                on_custody_change(match self.shards.iter().position(|shard| shard.payload == payload) {
                    Some(index) => CustodyChange::Keep(self.shards.swap_remove(index)),
                    None => CustodyChange::Missing(payload),
                });
            }
            parent_payload = Some(block.get_payload_id());
        }
        segment.blocks.drain(..segment.blocks.len() - 1);
        let tip_slot = segment.blocks[0].slot;
        self.blocks.retain(|block| block.slot > tip_slot);
        self.certificates.retain(|certificate| certificate.statement.slot > tip_slot);
        self.timely_views.retain(|proof| proof.claim.block.slot >= tip_slot);
        self.shards.retain(|shard| shard.payload.slot >= tip_slot);
        self.tip = Some(segment);
    }
}

/// What a restarted node finds on its disk. Data that failed its checksum is absent.
#[derive(Clone, Debug, Default, Saveable)]
pub struct StoredState {
    pub working_set: WorkingSet,
    /// The proven payloads below the tip of which a validator's disk has no shard, in increasing slots.
    pub missing_shards: Vec<PayloadId>,
    pub snapshot: Option<Snapshot>,
    pub snapshot_custody: SnapshotCustody,
}
