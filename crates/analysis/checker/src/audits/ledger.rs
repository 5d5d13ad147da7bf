//! Answers the auditors' questions about the disks without reading one.
//!
//! The holders of a payload are the validators that have logged a write of their shard, and have not lost it since. Each write must
//! be confirmed by a read of a [`crate::DiskObserver`]. The answers therefore do not depend on when the disks were read.

mod entries;

use crate::{
    audits::{
        question::{Question, QuestionKind},
        reads::{ChainRead, DiskReads, PayloadRead, SnapshotRead},
    },
    checker::Checker,
    disks::Audit,
    verdict::PromiseStatus,
};
use slotsim_recording::{Action, RestartedCustody, ShardLog, SlotBatch};
use slotsim_state::{ChunkedVec, Saveable};
use slotsim_types::{Bitmap, Block, ChainSegment, Config, Digest, Fragment, NodeId, PayloadId, Slot};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

/// A proven payload that the checker has taken the audit of.
#[derive(Saveable)]
struct Custody {
    /// The validators that hold no shard. There are usually none, which takes no memory.
    lacking: Bitmap,
    /// Whether its execution gave the chain's post-state; `None` if it was not executed.
    has_post_state: Option<bool>,
}

#[derive(Saveable)]
pub struct DiskLedger {
    validators: Bitmap,
    /// Indexed by slot, up to the audited one; `None` for a slot that is not proven.
    custody: ChunkedVec<Option<Custody>>,
    /// The holders of the payloads after that slot.
    new_holders: BTreeMap<PayloadId, Bitmap>,
    /// The holders whose write no window has confirmed yet.
    unconfirmed: BTreeMap<PayloadId, Bitmap>,
    /// The validators whose shard a read has found before they logged its write, as a busy one does.
    found_early: BTreeMap<PayloadId, Bitmap>,
    /// The validators that have lost data and have not restarted since.
    damaged: Bitmap,
    /// The highest observed block.
    tip: Arc<Block>,
    /// The slot of the highest block that the checker has taken.
    verified_tip_slot: Slot,
    /// The observed blocks and first audits that the checker has yet to take.
    chains: VecDeque<ChainRead>,
    first_audits: BTreeMap<Slot, PayloadRead>,
    /// The result of the latest execution that the checker has taken.
    post_state: Option<Digest>,
    window: Window,
    /// During a `resume`, that of the next batch.
    next_shards: ShardLog,
    /// The caller takes them.
    pub questions: Vec<Question>,
}

#[derive(Default, Saveable)]
struct Window {
    first_slot: Slot,
    /// The validators whose disks were read, and the holders among them.
    shards: BTreeMap<PayloadId, (Bitmap, Bitmap)>,
    snapshots: Option<Vec<SnapshotRead>>,
    released_slot: Slot,
    is_at_watermark: bool,
    unread: Bitmap,
}

impl Window {
    fn new(first_slot: Slot, reads: &DiskReads, validators: &Bitmap) -> Window {
        let writes = reads.writes.iter().map(|read| (read.payload, (read.writers.clone(), read.holders.clone())));
        let payloads =
            reads.payloads.iter().map(|read| (read.payload, (validators.clone(), read.audit.holders.clone())));
        Window {
            first_slot,
            shards: writes.chain(payloads).collect(),
            snapshots: reads.snapshots.clone(),
            released_slot: reads.released_slot,
            is_at_watermark: reads.is_at_watermark,
            unread: reads.unread.clone(),
        }
    }
}

impl DiskLedger {
    /// `checker` has had no entry.
    pub fn new(checker: &Checker) -> DiskLedger {
        DiskLedger {
            validators: checker.run.config.iter_validators().collect(),
            custody: ChunkedVec::default(),
            new_holders: BTreeMap::new(),
            unconfirmed: BTreeMap::new(),
            found_early: BTreeMap::new(),
            damaged: Bitmap::default(),
            tip: checker.run.chain.tip.clone(),
            verified_tip_slot: Slot::GENESIS,
            chains: VecDeque::new(),
            first_audits: BTreeMap::new(),
            post_state: None,
            window: Window::default(),
            next_shards: ShardLog::default(),
            questions: Vec::new(),
        }
    }

    /// Every proven payload up to this slot has been audited.
    pub fn get_audited_slot(&self) -> Slot {
        Slot(self.custody.len() as u64) - 1
    }

    /// Returns the validators that hold a shard of each payload that is not audited yet.
    pub fn get_new_holders(&self) -> &BTreeMap<PayloadId, Bitmap> {
        &self.new_holders
    }

    /// Returns the writes that the next reads must cover.
    pub fn get_unconfirmed_writers(&self) -> &BTreeMap<PayloadId, Bitmap> {
        &self.unconfirmed
    }

    /// Takes the result of a later read of all disks for the audited payload of `slot`.
    pub fn restrict_holders(&mut self, slot: Slot, holders: &Bitmap) {
        self.add_lacking(slot, &self.validators.subtract(holders));
    }

    pub fn add_question(&mut self, slot: Slot, kind: QuestionKind) {
        self.questions.push(Question { slot, kind });
    }

    /// Takes the `reads` at the end of the window that begins in `first_slot`. They may repeat earlier blocks and audits.
    ///
    /// Returns false if they lack a block. The checker must then not see the window, because it would blame the nodes.
    pub fn begin_window(&mut self, first_slot: Slot, reads: DiskReads) -> bool {
        let window = Window::new(first_slot, &reads, &self.validators);
        let DiskReads { first_tip, last_tip, chains, payloads, .. } = reads;
        let tip = chains.iter().fold(first_tip, |tip, read| read.find_new_tip(tip).unwrap_or(tip));
        if first_tip.slot > self.tip.slot || tip != last_tip {
            self.add_question(self.tip.slot.min(tip.slot), QuestionKind::MissingBlock);
            return false;
        }
        let known_slot = self.tip.slot;
        for mut read in chains {
            if let Some(block) = read.blocks.last().filter(|it| it.get_ref() == last_tip && it.slot > known_slot) {
                self.tip = block.clone();
            }
            read.blocks.retain(|block| block.slot > known_slot.max(self.verified_tip_slot));
            self.chains.extend((!read.blocks.is_empty()).then_some(read));
        }
        for read in payloads {
            if read.payload.slot >= known_slot.max(self.get_audited_slot() + 1) {
                // A busy validator logs a write only when its core reaches it.
                if window.is_at_watermark {
                    self.new_holders.entry(read.payload).or_default().union_with(&read.audit.holders);
                }
                self.first_audits.insert(read.payload.slot, read);
            }
        }
        self.window = window;
        true
    }

    /// Takes the writes and the losses of the next `batch` of `checker`.
    pub fn apply_batch(&mut self, checker: &Checker, batch: &SlotBatch, shards: &ShardLog) {
        for (&payload, validators) in &shards.discards {
            for holders in [&mut self.new_holders, &mut self.unconfirmed] {
                holders.entry(payload).and_modify(|holders| *holders = holders.subtract(validators));
            }
            if checker.run.chain.get_proven_payload(payload.slot) == Some(payload) {
                self.add_lacking(payload.slot, validators);
            }
        }
        self.add_writers(checker, &shards.writers);
        if batch.has_disk_loss() {
            let damaged = batch.list_reporters(|action| *action == Action::DiskLost);
            self.damaged.union_with(&damaged.intersect(&self.validators));
            let unexplained =
                batch.list_reporters(|action| matches!(action, Action::ShardLost { .. })).subtract(&self.damaged);
            if !unexplained.is_empty() {
                self.add_question(batch.slot, QuestionKind::UnknownLoss(unexplained));
            }
        }
        let restarts = Vec::from_iter(shards.restarts.iter().filter(|(node, _)| self.damaged.contains(**node)));
        if !restarts.is_empty() {
            self.apply_losses(checker, &restarts);
        }
    }

    fn add_writers(&mut self, checker: &Checker, writers: &BTreeMap<PayloadId, Bitmap>) {
        for (&payload, writers) in writers {
            if payload.slot > self.get_audited_slot() {
                self.new_holders.entry(payload).or_default().union_with(writers);
            } else if checker.run.chain.get_proven_payload(payload.slot) == Some(payload) {
                self.edit_lacking(payload.slot, |lacking| lacking.subtract(writers));
            }
            let found = self.found_early.remove(&payload).unwrap_or_default();
            self.unconfirmed.entry(payload).or_default().union_with(&writers.subtract(&found));
            self.found_early.extend(Some((payload, found.subtract(writers))).filter(|(_, found)| !found.is_empty()));
        }
    }

    /// Removes the shards that validators with damaged disks have neither found at their `restarts` nor written since.
    fn apply_losses(&mut self, checker: &Checker, restarts: &[(&NodeId, &RestartedCustody)]) {
        let (mut by_tip, mut missing) = (BTreeMap::<Slot, Bitmap>::new(), BTreeMap::<Slot, Bitmap>::new());
        let mut written = BTreeMap::<PayloadId, Bitmap>::new();
        for &(&node, custody) in restarts {
            by_tip.entry(custody.tip_slot).or_default().insert(node);
            let slots = custody.missing_slots.iter().flat_map(|slots| slots.start.0..slots.end.0).map(Slot);
            slots.for_each(|slot| _ = missing.entry(slot).or_default().insert(node));
            custody.written_payloads.iter().for_each(|&payload| _ = written.entry(payload).or_default().insert(node));
        }
        self.damaged = self.damaged.subtract(&restarts.iter().map(|&(&node, _)| node).collect());
        // For each tip slot, the validators whose chain ends at or before it.
        let mut behind = Bitmap::default();
        for validators in by_tip.values_mut() {
            behind.union_with(validators);
            validators.clone_from(&behind);
        }
        let list_losers = |payload: PayloadId| {
            let mut losers = by_tip.range(..=payload.slot).next_back().map(|(_, it)| it.clone()).unwrap_or_default();
            missing.get(&payload.slot).into_iter().for_each(|validators| losers.union_with(validators));
            written.get(&payload).map_or(losers.clone(), |writers| losers.subtract(writers))
        };
        for (&payload, holders) in self.new_holders.iter_mut().chain(&mut self.unconfirmed).chain(&mut self.found_early)
        {
            *holders = holders.subtract(&list_losers(payload));
        }
        let first_slot = by_tip.keys().chain(missing.keys()).min().copied().unwrap_or_default();
        for slot in (first_slot.0..=self.get_audited_slot().0).map(Slot) {
            let losers = checker.run.chain.get_proven_payload(slot).map(list_losers).unwrap_or_default();
            self.add_lacking(slot, &losers);
        }
    }

    fn edit_lacking(&mut self, slot: Slot, edit: impl FnOnce(&Bitmap) -> Bitmap) {
        if let Some(Some(custody)) = self.custody.get_mut(slot.0 as usize) {
            custody.lacking = edit(&custody.lacking);
        }
    }

    fn add_lacking(&mut self, slot: Slot, validators: &Bitmap) {
        if !validators.is_empty() {
            self.edit_lacking(slot, |lacking| {
                let mut union = lacking.clone();
                union.union_with(validators);
                union
            });
        }
    }

    /// Returns the validators with a new shard of `payload` or a damaged disk, whose disks the window has read without finding it.
    fn list_refuted_holders(&self, window: &Window, payload: PayloadId) -> Bitmap {
        let Window { shards, released_slot, is_at_watermark, unread, .. } = window;
        // A disk that is ahead may have deleted a released shard since.
        let Some((read, found)) = shards.get(&payload).filter(|_| *is_at_watermark || payload.slot > *released_slot)
        else {
            return Bitmap::default();
        };
        let mut uncertain = self.unconfirmed.get(&payload).cloned().unwrap_or_default();
        uncertain.union_with(&self.damaged);
        uncertain.intersect(read).subtract(found).subtract(unread)
    }

    /// Returns the refuted holders of the proven `payload` that had no reason to drop their shard.
    fn list_missing_holders(&self, checker: &Checker, window: &Window, payload: PayloadId) -> Bitmap {
        // A validator that commits another chain, as a Byzantine one may, drops its shards of this chain's payloads.
        if payload.slot <= window.released_slot || checker.agreement.result.status == PromiseStatus::Violated {
            return Bitmap::default();
        }
        let is_honest = |node: &NodeId| !checker.run.timeline.nodes[node.as_usize()].was_byzantine_since(payload.slot);
        self.list_refuted_holders(window, payload).subtract(&self.damaged).iter().filter(is_honest).collect()
    }

    /// Returns whether `reads`, which follow the latest applied batch, lack a shard that a validator has written.
    pub fn has_missing_shard(&self, checker: &Checker, reads: &DiskReads) -> bool {
        let window = Window::new(self.window.first_slot, reads, &self.validators);
        let old_payloads = reads.writes.iter().map(|read| read.payload);
        let old_payloads = old_payloads.filter(|&it| checker.run.chain.get_proven_payload(it.slot) == Some(it));
        let mut payloads = old_payloads.chain(reads.payloads.iter().map(|read| read.payload));
        payloads.any(|payload| !self.list_missing_holders(checker, &window, payload).is_empty())
    }

    /// Requires that a read has found each shard that was written of a proven payload.
    pub fn end_window(&mut self, checker: &Checker) {
        let observed_payloads = self.unconfirmed.keys().copied().filter(|payload| payload.slot < self.tip.slot);
        for payload in Vec::from_iter(observed_payloads) {
            let (slot, refuted) = (payload.slot, self.list_refuted_holders(&self.window, payload));
            let missing = self.list_missing_holders(checker, &self.window, payload);
            let unconfirmed = self.unconfirmed.remove(&payload).unwrap_or_default();
            let first_audit = self.first_audits.get(&slot).map(|read| read.payload);
            if first_audit.or(checker.run.chain.get_proven_payload(slot)) != Some(payload) {
                continue;
            }
            self.add_lacking(slot, &refuted);
            self.new_holders.entry(payload).and_modify(|holders| *holders = holders.subtract(&refuted));
            if !missing.is_empty() {
                self.add_question(slot, QuestionKind::MissingShards(missing));
            }
            let unread = self.window.shards.get(&payload).map_or(unconfirmed.clone(), |it| unconfirmed.subtract(&it.0));
            if !unread.is_empty() {
                self.add_question(slot, QuestionKind::UnreadShards(unread));
            }
        }
        for (payload, (_, found)) in std::mem::take(&mut self.window.shards) {
            let found = found.subtract(&self.get_shard_holders(payload));
            if !found.is_empty() {
                self.found_early.entry(payload).or_default().union_with(&found);
            }
        }
    }
}

/// The ledger deletes no expired shard, and has neither the bytes of a shard nor the chain of a single node.
impl Audit for DiskLedger {
    fn read_chain(&mut self, _node: NodeId, _after_slot: Slot, _limit: u32) -> Option<ChainSegment> {
        None
    }

    fn read_shard(&mut self, _validator: NodeId, _payload: PayloadId) -> Option<Fragment> {
        None
    }

    fn has_block_after(&mut self, _config: &Config, slot: Slot) -> bool {
        self.verified_tip_slot > slot
    }

    fn get_shard_holders(&mut self, payload: PayloadId) -> Bitmap {
        if let Some(read) = self.window.snapshots.iter().flatten().find(|read| read.snapshot == payload) {
            return read.holders.clone();
        }
        let holders = match self.custody.get(payload.slot.0 as usize) {
            Some(custody) => custody.as_ref().map(|custody| self.validators.subtract(&custody.lacking)),
            None => self.new_holders.get(&payload).cloned(),
        };
        holders.unwrap_or_default().subtract(&self.list_refuted_holders(&self.window, payload))
    }

    fn filter_working_set_holders(&mut self, validators: &Bitmap, payload: PayloadId) -> Bitmap {
        validators.intersect(&self.get_shard_holders(payload))
    }

    fn list_snapshots(&mut self) -> Vec<PayloadId> {
        if self.window.snapshots.is_none() {
            self.add_question(self.window.first_slot, QuestionKind::UnreadSnapshots);
        }
        self.window.snapshots.iter().flatten().map(|read| read.snapshot).collect()
    }
}
