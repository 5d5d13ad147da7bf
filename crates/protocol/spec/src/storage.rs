//! What each write means for a disk. The live store, the virtual disk and the tests' disk all apply these functions.

use slotsim_types::{ChainSegment, Fragment, PayloadId, SnapshotCustody, SnapshotWrite, WorkingSet, Write};

/// A change to the shards that a disk keeps for good (P3).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CustodyChange {
    Keep(Fragment),
    /// The block is proven and the disk has no shard of it.
    Missing(PayloadId),
}

/// P3: applies `write`, and passes each resulting change of custody to `on_custody_change`.
pub fn apply_write(set: &mut WorkingSet, write: Write, mut on_custody_change: impl FnMut(CustodyChange)) {
    match write {
        Write::Block(block) => set.blocks.push(block),
        Write::Certificate(certificate) => set.certificates.push(certificate),
        Write::TimelyView(proof) => set.timely_views.push(proof),
        Write::Shard(shard) if set.get_tip().is_some_and(|tip| shard.payload.slot < tip.slot) => {
            on_custody_change(CustodyChange::Keep(shard))
        }
        Write::Shard(shard) => set.shards.push(shard),
        Write::Safety(safety) => set.safety = safety,
        Write::Commit(segment) => apply_commit(set, segment, on_custody_change),
        Write::Snapshot(_) => {}
    }
}

/// P3: a commit keeps the shards of the blocks that it proves, and drops the other shards below the new tip.
fn apply_commit(set: &mut WorkingSet, mut segment: ChainSegment, mut on_custody_change: impl FnMut(CustodyChange)) {
    let mut parent_payload = set.get_tip().map(|tip| tip.get_payload_id());
    for block in &segment.blocks {
        if let Some(payload) = parent_payload.filter(|_| block.parent_proof.is_some()) {
            on_custody_change(match set.shards.iter().position(|shard| shard.payload == payload) {
                Some(index) => CustodyChange::Keep(set.shards.swap_remove(index)),
                None => CustodyChange::Missing(payload),
            });
        }
        parent_payload = Some(block.get_payload_id());
    }
    segment.blocks.drain(..segment.blocks.len() - 1);
    let tip_slot = segment.blocks[0].slot;
    set.blocks.retain(|block| block.slot > tip_slot);
    set.certificates.retain(|certificate| certificate.statement.slot > tip_slot);
    set.timely_views.retain(|proof| proof.claim.block.slot >= tip_slot);
    set.shards.retain(|shard| shard.payload.slot >= tip_slot);
    set.tip = Some(segment);
}

/// C4: a stored certificate deletes the shards of earlier snapshots.
pub fn apply_snapshot_write(custody: &mut SnapshotCustody, write: SnapshotWrite) {
    match write {
        SnapshotWrite::Shard(shard) => custody.shards.push(shard),
        SnapshotWrite::Certificate(certificate) => {
            custody.shards.retain(|shard| shard.payload.slot >= certificate.snapshot.slot);
            custody.certificate = Some(certificate);
        }
    }
}
