//! Answers the auditors' questions about the disks without reading one.
//!
//! The holders of a payload are the validators that have logged a write of their shard, and have not lost it since. Each write must
//! be confirmed by a read of a [`crate::DiskObserver`]. The answers therefore do not depend on when the disks were read.

use crate::{
    audits::reads::{ChainRead, DiskReads, PayloadRead, SnapshotRead},
    availability::describe_missing_shards,
    checker::Checker,
    disks::Audit,
    verdict::PromiseStatus,
};
use slotsim_recording::{Action, Entry, PayloadAudit, RestartedCustody, ShardLog, SlotBatch, StateAudit};
use slotsim_state::{ChunkedVec, Saveable};
use slotsim_types::{Bitmap, BlockRef, ChainSegment, Config, Digest, Fragment, NodeId, PayloadId, Slot};
use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
};

/// Something that the checker needs to know about `slot`, and that the reads do not show.
#[derive(Clone, Debug, PartialEq, Saveable)]
pub struct Question {
    pub slot: Slot,
    pub kind: QuestionKind,
}

#[derive(Clone, Debug, PartialEq, Saveable)]
pub enum QuestionKind {
    MissingSlot,
    MissingBlock,
    /// The slot has inputs in two reports, and the second has reduced its own without the others.
    SplitSlot,
    UnauditedPayload,
    OtherPreState,
    /// No read covers the shards that these validators wrote.
    UnreadShards(Bitmap),
    /// A read did not find them. This one is a violation, unless a repetition answers it.
    MissingShards(Bitmap),
    UnreadBeforeLoss,
    /// These validators have lost data, and have not reported which shards they kept.
    UnknownLoss(Bitmap),
    UnreadSnapshots,
    UnauditedFinalState,
}

impl fmt::Display for QuestionKind {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&match self {
            QuestionKind::MissingSlot => "the next report lacks the slot".into(),
            QuestionKind::MissingBlock => "the next report lacks a committed block after the slot".into(),
            QuestionKind::SplitSlot => "a report has reduced the slot without the inputs of the previous one".into(),
            QuestionKind::UnauditedPayload => "the payload was not audited".into(),
            QuestionKind::OtherPreState => "the payload was executed on another state than the chain's".into(),
            QuestionKind::UnreadShards(nodes) => {
                format!("the shards that {} validators wrote were not read", nodes.len())
            }
            QuestionKind::MissingShards(nodes) => describe_missing_shards(nodes),
            QuestionKind::UnreadBeforeLoss => "the stores were not read before a disk loss".into(),
            QuestionKind::UnknownLoss(nodes) => format!("{} validators have lost unknown shards", nodes.len()),
            QuestionKind::UnreadSnapshots => "the snapshots were not read".into(),
            QuestionKind::UnauditedFinalState => "the final state was not audited".into(),
        })
    }
}

impl fmt::Display for Question {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "slot {}: {}", self.slot, self.kind)
    }
}

impl Question {
    /// Returns the entry that records the question as unanswered.
    pub fn to_entry(&self) -> Entry {
        match &self.kind {
            QuestionKind::MissingShards(nodes) => Entry::MissingShards { slot: self.slot, validators: nodes.clone() },
            kind => Entry::MissingAudit { slot: self.slot, message: kind.to_string() },
        }
    }
}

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
    tip: BlockRef,
    /// The slot of the highest block that the checker has taken.
    verified_tip_slot: Slot,
    /// The observed blocks and first audits that the checker has yet to take.
    chains: VecDeque<ChainRead>,
    first_audits: BTreeMap<Slot, PayloadRead>,
    /// The result of the latest execution that the checker has taken.
    post_state: Option<Digest>,
    window: Window,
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
            tip: checker.run.chain.tip.get_ref(),
            verified_tip_slot: Slot::GENESIS,
            chains: VecDeque::new(),
            first_audits: BTreeMap::new(),
            post_state: None,
            window: Window::default(),
            questions: Vec::new(),
        }
    }

    /// Every proven payload up to this slot has been audited.
    pub fn get_audited_slot(&self) -> Slot {
        Slot(self.custody.len() as u64) - 1
    }

    pub fn add_question(&mut self, slot: Slot, kind: QuestionKind) {
        self.questions.push(Question { slot, kind });
    }

    /// Takes the `reads` at the end of the window that begins in `first_slot`. They may repeat earlier blocks and audits.
    ///
    /// Returns false if they lack a block. The checker must then not see the window, because it would blame the nodes.
    pub fn begin_window(&mut self, first_slot: Slot, reads: DiskReads) -> bool {
        let DiskReads { first_tip, last_tip, chains, payloads, writes, snapshots, released_slot, is_at_watermark } =
            reads;
        let tip = chains.iter().fold(first_tip, |tip, read| read.find_new_tip(tip).unwrap_or(tip));
        if first_tip.slot > self.tip.slot || tip != last_tip {
            self.add_question(self.tip.slot.min(tip.slot), QuestionKind::MissingBlock);
            return false;
        }
        let known_slot = self.tip.slot;
        for mut read in chains {
            read.blocks.retain(|block| block.slot > known_slot);
            self.chains.extend((!read.blocks.is_empty()).then_some(read));
        }
        self.tip = if last_tip.slot > known_slot { last_tip } else { self.tip };
        let shards = writes.into_iter().map(|read| (read.payload, (read.writers, read.holders)));
        self.window = Window { first_slot, shards: shards.collect(), snapshots, released_slot };
        for mut read in payloads {
            let holders = std::mem::take(&mut read.audit.holders);
            if read.payload.slot >= known_slot {
                // A busy validator logs a write only when its core reaches it.
                if is_at_watermark {
                    self.new_holders.entry(read.payload).or_default().union_with(&holders);
                }
                self.first_audits.insert(read.payload.slot, read.clone());
            }
            self.window.shards.insert(read.payload, (self.validators.clone(), holders));
        }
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
            let mut losers = Bitmap::default();
            for (action, nodes) in batch.actions.iter().zip(batch.group_reporters()) {
                match action {
                    Action::DiskLost => self.damaged.union_with(&nodes.intersect(&self.validators)),
                    Action::ShardLost { .. } => losers.union_with(&nodes),
                    _ => {}
                }
            }
            if batch.slot != self.window.first_slot {
                self.add_question(batch.slot, QuestionKind::UnreadBeforeLoss);
            }
            let unexplained = losers.subtract(&self.damaged);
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
    fn list_refuted_holders(&self, payload: PayloadId) -> Bitmap {
        let Some((read, found)) = self.window.shards.get(&payload) else { return Bitmap::default() };
        let mut uncertain = self.unconfirmed.get(&payload).cloned().unwrap_or_default();
        uncertain.union_with(&self.damaged);
        uncertain.intersect(read).subtract(found)
    }

    /// Requires that a read has found each shard that was written of a proven payload.
    pub fn end_window(&mut self, checker: &Checker) {
        // A validator that commits another chain, as a Byzantine one may, drops its shards of this chain's payloads.
        let has_one_chain = checker.agreement.result.status != PromiseStatus::Violated;
        let observed_payloads = self.unconfirmed.keys().copied().filter(|payload| payload.slot < self.tip.slot);
        for payload in Vec::from_iter(observed_payloads) {
            let (slot, refuted) = (payload.slot, self.list_refuted_holders(payload));
            let unconfirmed = self.unconfirmed.remove(&payload).unwrap_or_default();
            let first_audit = self.first_audits.get(&slot).map(|read| read.payload);
            if first_audit.or(checker.run.chain.get_proven_payload(slot)) != Some(payload) {
                continue;
            }
            self.add_lacking(slot, &refuted);
            self.new_holders.entry(payload).and_modify(|holders| *holders = holders.subtract(&refuted));
            let is_honest = |node: &NodeId| !checker.run.timeline.nodes[node.as_usize()].was_byzantine_since(slot);
            let missing = Bitmap::from_iter(refuted.subtract(&self.damaged).iter().filter(is_honest));
            if !missing.is_empty() && slot > self.window.released_slot && has_one_chain {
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

    /// Returns the next observed blocks if `checker` has reports that its verified chain does not reach.
    pub fn take_chain_entry(&mut self, checker: &Checker) -> Option<Entry> {
        let (chain, slot) = (&checker.run.chain, checker.run.timeline.current_slot);
        self.verified_tip_slot = chain.tip.slot;
        let is_due = |read: &mut ChainRead| chain.get_last_slot() < chain.saved_slot && read.batch_slot <= slot;
        let mut read = self.chains.pop_front_if(is_due)?;
        // The blocks that the end of a report has read ahead come one at a time.
        while read.blocks.last().is_some_and(|block| block.slot <= chain.saved_slot)
            && let Some(tip) = read.find_new_tip(chain.tip.get_ref())
            && let Some(next) =
                self.chains.pop_front_if(|next| next.batch_slot <= slot && next.find_new_tip(tip).is_some())
        {
            read.blocks.extend(next.blocks);
            (read.node, read.certificate) = (next.node, next.certificate);
        }
        Some(Entry::Chain { node: read.node, blocks: read.blocks, certificate: read.certificate })
    }

    /// Returns the audit of the next proven payload that is both reported and verified, with its present holders.
    pub fn take_payload_audit(&mut self, checker: &Checker) -> Option<PayloadAudit> {
        let chain = &checker.run.chain;
        while let slot = Slot(self.custody.len() as u64)
            && slot <= chain.saved_slot.min(chain.get_last_slot())
        {
            let (payload, read) = (chain.get_proven_payload(slot), self.first_audits.remove(&slot));
            let holders = payload.and_then(|payload| self.new_holders.remove(&payload)).unwrap_or_default();
            self.new_holders.retain(|payload, _| payload.slot > slot);
            let Some((payload, saved)) = payload.zip(chain.get_slot(slot)) else {
                self.custody.push(None);
                continue;
            };
            // After a wrong post-state, which is a violation, the execution continues from the right one.
            let roots = [None, Some(saved.record.pre_state), self.post_state];
            let read = read.filter(|read| read.payload == payload).ok_or(QuestionKind::UnauditedPayload);
            let read =
                read.and_then(|it| roots.contains(&it.pre_state).then_some(it).ok_or(QuestionKind::OtherPreState));
            let post_state = read.as_ref().ok().and_then(|read| read.audit.post_state);
            let has_post_state = post_state.map(|root| root == saved.record.post_state);
            self.custody.push(Some(Custody { lacking: self.validators.subtract(&holders), has_post_state }));
            self.post_state = post_state;
            match read {
                Ok(PayloadRead { audit, .. }) => {
                    let holders = self.get_shard_holders(payload);
                    let is_rebuilt = audit.is_rebuilt && checker.run.config.can_rebuild(&holders);
                    return Some(PayloadAudit { holders, is_rebuilt, ..audit });
                }
                Err(kind) => self.add_question(slot, kind),
            }
        }
        None
    }

    /// Decides [`crate::Auditor::audit_state`] from the reads of the snapshots and the first audit of each later payload.
    pub fn audit_state(&mut self, checker: &Checker) -> Option<StateAudit> {
        let run = &checker.run;
        let last_slot = run.chain.saved_slot.min(run.chain.get_last_slot());
        self.list_snapshots();
        let snapshots = self.window.snapshots.iter().flatten().filter(|read| read.snapshot.slot <= last_slot);
        let mut bases = Vec::from_iter(snapshots.map(|read| (read.snapshot.slot, read.root)));
        let has_snapshot = !bases.is_empty();
        if !has_snapshot || run.is_retained(Slot(1)) {
            bases.push((Slot::GENESIS, Some(run.backend.get_genesis_root())));
        }
        // A later snapshot may have replaced the one that the disks had at the end.
        let mut is_decided = self.window.snapshots.as_ref().is_some_and(|reads| has_snapshot || reads.is_empty());
        let is_recoverable = |&(base_slot, root): &(Slot, Option<Digest>)| {
            let first_slot = base_slot.max(Slot(1));
            let mut custodies =
                self.custody.iter().take(last_slot.0 as usize + 1).skip(first_slot.0 as usize).flatten();
            run.chain.get_slot(first_slot).is_none_or(|saved| Some(saved.record.pre_state) == root)
                && custodies.clone().all(|it| run.config.can_rebuild(&self.validators.subtract(&it.lacking)))
                && custodies.all(|custody| {
                    is_decided &= custody.has_post_state.is_some();
                    custody.has_post_state == Some(true)
                })
        };
        let base_slot = bases.into_iter().find(is_recoverable).map(|(slot, _)| slot);
        if base_slot.is_none() && !is_decided {
            self.add_question(last_slot, QuestionKind::UnauditedFinalState);
            return None;
        }
        Some(StateAudit { has_snapshot, base_slot })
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
        holders.unwrap_or_default().subtract(&self.list_refuted_holders(payload))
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
