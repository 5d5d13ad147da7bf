//! A disk whose contents a test can read and replace.

use slotsim_spec::SnapshotRules;
use slotsim_spec::storage::{CustodyChange, apply_snapshot_write, apply_write};
use slotsim_types::{
    Block, ChainSegment, Config, Fragment, PayloadId, Slot, Snapshot, SnapshotCustody, WorkingSet, Write,
};
use std::{collections::BTreeMap, sync::Arc};

/// The durable contents of a node's disk.
#[derive(Clone, Default)]
pub struct Disk {
    pub working_set: WorkingSet,
    pub commits: Vec<ChainSegment>,
    /// The shard of each proven payload; `None` if it is missing.
    pub shards: BTreeMap<PayloadId, Option<Fragment>>,
    pub snapshot: Option<Snapshot>,
    pub snapshot_custody: SnapshotCustody,
}

impl Disk {
    pub(crate) fn apply_write(&mut self, config: &Config, write: Write) {
        match &write {
            Write::Commit(segment) => self.commits.push(segment.clone()),
            Write::Snapshot(write) => apply_snapshot_write(&mut self.snapshot_custody, write.clone()),
            _ => {}
        }
        apply_write(&mut self.working_set, write, |change| match change {
            CustodyChange::Keep(shard) => _ = self.shards.insert(shard.payload, Some(shard)),
            CustodyChange::Missing(payload) => _ = self.shards.insert(payload, None),
        });
        let tip_slot = self.working_set.get_tip().map_or(Slot::GENESIS, |tip| tip.slot);
        let custody_start = config.get_custody_start(tip_slot, self.snapshot_custody.get_certified_slot());
        while self.shards.first_key_value().is_some_and(|(payload, _)| payload.slot < custody_start) {
            self.shards.pop_first();
        }
    }

    pub(crate) fn read_shard(&self, payload: &PayloadId) -> Option<Fragment> {
        let archived_shard = self.shards.get(payload).and_then(Option::as_ref);
        let working_shard = self.working_set.shards.iter().find(|shard| shard.payload == *payload);
        archived_shard.or(working_shard).or_else(|| self.snapshot_custody.find_shard(payload)).cloned()
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = &Arc<Block>> {
        self.commits.iter().flat_map(|commit| &commit.blocks)
    }

    pub(crate) fn read_chain(&self, after_slot: Slot, limit: usize) -> Option<ChainSegment> {
        let mut remaining = self.iter_blocks().skip_while(|block| block.slot <= after_slot);
        let blocks: Vec<_> = remaining.by_ref().take(limit).cloned().collect();
        let last_slot = blocks.last()?.slot;
        let prevote_certificate = remaining
            .next()
            .map_or(&self.commits.last()?.prevote_certificate, |child| &child.parent_certificate)
            .clone();
        let mut certificates = self.commits.iter().filter_map(|commit| commit.vote_certificate.clone());
        let vote_certificate = certificates.rfind(|certificate| certificate.statement.slot <= last_slot);
        Some(ChainSegment { blocks: blocks.into(), prevote_certificate, vote_certificate })
    }
}
