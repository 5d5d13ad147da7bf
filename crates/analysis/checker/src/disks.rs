//! The checker's access to the nodes' disks, which each engine implements.

use rayon::prelude::*;
use slotsim_types::{Bitmap, ChainSegment, Config, Fragment, NodeId, PayloadId, ProtocolTime, Slot};
use std::collections::BTreeMap;

pub(crate) const CHAIN_READ_LIMIT: u32 = 256;
/// Bounds the payloads that are audited together, and so the memory and the duration of one request to a host.
const MAX_BATCH_BYTES: usize = 64 << 20;
const MAX_BATCH_LENGTH: usize = 256;

/// The time whose state an [`Audit`] reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskTime {
    Watermark,
    /// The nodes run on during the audit. The value, if known, is a reading of their clock after every earlier read.
    Ahead(Option<ProtocolTime>),
}

/// Read access to the nodes' disks, whether the nodes are up or down. The disks may be ahead of the watermark.
pub trait Audit {
    /// Returns what `Read::Chain { after_slot, limit }` returns on the disk of `node`.
    fn read_chain(&mut self, node: NodeId, after_slot: Slot, limit: u32) -> Option<ChainSegment>;

    /// Returns whether the disk of a validator has a block after `slot`.
    fn has_block_after(&mut self, config: &Config, slot: Slot) -> bool {
        config.iter_validators().any(|node| self.read_chain(node, slot, 1).is_some())
    }

    /// Returns the validators whose disk holds their intact shard of `payload`, in custody or in the working set.
    ///
    /// It is called when the payload is saved, when disk losses may have destroyed it, and at the end of the run. It may
    /// leave out the working sets if custody alone has W holders beyond any third.
    fn get_shard_holders(&mut self, payload: PayloadId) -> Bitmap;

    /// Returns those of `validators` for which [`Audit::read_shard`] finds a shard.
    fn filter_working_set_holders(&mut self, validators: &Bitmap, payload: PayloadId) -> Bitmap {
        validators.iter().filter(|&validator| self.read_shard(validator, payload).is_some()).collect()
    }

    /// Reads each disk once for all `payloads`, which are in slot order, and returns an audit for each that can run beside the
    /// others. Returns `None` if single reads are as cheap.
    fn create_payload_audits(&mut self, _payloads: &[PayloadId]) -> Option<Vec<Box<dyn Audit + Send>>> {
        None
    }

    fn get_disk_time(&self) -> DiskTime {
        DiskTime::Watermark
    }

    /// Returns those of `validators` whose disk has their intact shard of the saved `payload` in custody.
    fn filter_shard_holders(&mut self, validators: &Bitmap, payload: PayloadId) -> Bitmap {
        self.filter_working_set_holders(validators, payload)
    }

    /// Returns the certified snapshot on the disk of each validator that has one. Their shards are read like a payload's.
    fn list_snapshots(&mut self) -> Vec<PayloadId> {
        Vec::new()
    }

    /// Returns the shard of `payload` on the disk of `validator`, in custody or in the working set.
    fn read_shard(&mut self, validator: NodeId, payload: PayloadId) -> Option<Fragment>;

    /// Returns [`find_chain_end`] for the disk of each node, from the slot that is paired with it.
    fn list_chain_ends(&mut self, starts: &[(NodeId, Slot)]) -> Vec<Slot> {
        let find_end =
            |&(node, slot)| find_chain_end(slot, |after_slot, limit| self.read_chain(node, after_slot, limit));
        starts.iter().map(find_end).collect()
    }

    /// Lets the disks delete their expired shards up to `audited_slot`, which not even a resumed audit reads again.
    fn release_shards(&mut self, _audited_slot: Slot) -> std::io::Result<()> {
        Ok(())
    }

    /// Returns the highest slot that [`Audit::release_shards`] was given, also from another copy of the run directory.
    fn get_released_slot(&mut self) -> Slot {
        Slot::GENESIS
    }

    /// Returns the nodes whose disks a read did not reach since the previous call, or `None` if that is unknown.
    fn take_unread_nodes(&mut self) -> Option<Bitmap> {
        None
    }

    /// Has the nodes write their latest shards again, if the engine can replay them. The next reads follow that replay.
    fn repeat_writes(&mut self) {}

    /// Returns, by the payload's slot, the holders since the previous call that have their shard only in the model, and in no file.
    fn take_fileless_holders(&mut self) -> BTreeMap<Slot, Bitmap> {
        BTreeMap::new()
    }

    /// Lets the chain and shard reads see what the disk faults from `time` on have destroyed, as far as the disks still keep
    /// it. Only disks that are ahead can have had such a fault. `None` restores the normal reads.
    fn set_audited_time(&mut self, _time: Option<ProtocolTime>) {}

    /// Returns, by the index of their host, the nodes whose stores have had real damage that their host rebuilds.
    fn list_damaged_nodes(&mut self) -> Vec<(u32, Bitmap)> {
        Vec::new()
    }

    /// Fails once a read was abandoned, so that its result says nothing about the disks.
    fn check_access(&self) -> std::io::Result<()> {
        Ok(())
    }
}

/// Returns how many of the first `payloads` form one batch of [`map_payloads`].
pub(crate) fn get_batch_length(payloads: impl Iterator<Item = PayloadId>) -> usize {
    let mut byte_count = 0;
    let fits = |payload: &PayloadId| {
        let has_room = byte_count < MAX_BATCH_BYTES;
        byte_count += payload.length as usize;
        has_room
    };
    payloads.take(MAX_BATCH_LENGTH).take_while(fits).count()
}

/// Applies `audit_payload` to `payloads`, which are in slot order, in parallel batches if `audit` allows that.
pub fn map_payloads<T: Send>(
    audit: &mut dyn Audit,
    mut payloads: &[PayloadId],
    audit_payload: impl Fn(&mut dyn Audit, PayloadId) -> T + Sync,
) -> Vec<T> {
    let mut results = Vec::with_capacity(payloads.len());
    while !payloads.is_empty() {
        let batch;
        (batch, payloads) = payloads.split_at(get_batch_length(payloads.iter().copied()));
        match audit.create_payload_audits(batch) {
            Some(audits) => results
                .par_extend(audits.into_par_iter().zip(batch).map(|(mut audit, &id)| audit_payload(&mut *audit, id))),
            None => results.extend(batch.iter().map(|&id| audit_payload(audit, id))),
        }
    }
    results
}

/// Returns the slot of the last block that `read_chain` reaches from `after_slot` without a hole, or else `after_slot`.
pub fn find_chain_end(mut after_slot: Slot, mut read_chain: impl FnMut(Slot, u32) -> Option<ChainSegment>) -> Slot {
    while let Some(slot) =
        read_chain(after_slot, CHAIN_READ_LIMIT).and_then(|segment| Some(segment.blocks.last()?.slot))
    {
        after_slot = slot.max(after_slot + 1);
    }
    after_slot
}
