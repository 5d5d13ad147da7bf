//! Turns the ledger's reads into entries of the recording when the checker reaches them, and follows those entries in a `resume`.

use super::{Custody, DiskLedger};
use crate::{
    audits::{
        question::QuestionKind,
        reads::{ChainRead, PayloadRead},
    },
    checker::Checker,
    disks::Audit,
};
use slotsim_recording::{Entry, PayloadAudit, StateAudit};
use slotsim_types::{Block, Digest, PayloadId, Slot};
use std::sync::Arc;

impl DiskLedger {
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
        while let Some(payload) = self.find_unaudited_payload(checker) {
            let read = self.first_audits.remove(&payload.slot).filter(|read| read.payload == payload);
            let holders = self.get_shard_holders(payload);
            match read.ok_or(QuestionKind::UnauditedPayload).and_then(|read| self.verify_read(checker, read)) {
                Ok(audit) => {
                    self.add_custody(checker, payload, audit.post_state);
                    let is_rebuilt = audit.is_rebuilt && checker.run.config.can_rebuild(&holders);
                    return Some(PayloadAudit { holders, is_rebuilt, ..audit });
                }
                Err(kind) => {
                    self.add_custody(checker, payload, None);
                    self.add_question(payload.slot, kind);
                }
            }
        }
        None
    }

    /// Passes the slots that are not proven, and returns the next payload that is both reported and verified.
    fn find_unaudited_payload(&mut self, checker: &Checker) -> Option<PayloadId> {
        let chain = &checker.run.chain;
        while let slot = Slot(self.custody.len() as u64)
            && slot <= chain.saved_slot.min(chain.get_last_slot())
        {
            self.new_holders.retain(|payload, _| payload.slot >= slot);
            match chain.get_proven_payload(slot) {
                None => self.custody.push(None),
                payload => return payload,
            }
        }
        None
    }

    fn verify_read(&mut self, checker: &Checker, read: PayloadRead) -> Result<PayloadAudit, QuestionKind> {
        let PayloadRead { payload, pre_state, audit } = read;
        // After a wrong post-state, which is a violation, the execution continues from the right one.
        let roots =
            [None, checker.run.chain.get_slot(payload.slot).map(|saved| saved.record.pre_state), self.post_state];
        let can_rebuild = |holders| checker.run.config.can_rebuild(holders);
        if !roots.contains(&pre_state) {
            Err(QuestionKind::OtherPreState)
        } else if !can_rebuild(&audit.holders) && can_rebuild(&self.get_shard_holders(payload)) {
            Err(QuestionKind::ShardsLostBeforeAudit)
        } else {
            Ok(audit)
        }
    }

    /// `payload` is the result of [`Self::find_unaudited_payload`], and its execution gave `post_state`.
    fn add_custody(&mut self, checker: &Checker, payload: PayloadId, post_state: Option<Digest>) {
        let lacking = self.validators.subtract(&self.new_holders.remove(&payload).unwrap_or_default());
        let expected = checker.run.chain.get_slot(payload.slot).map(|saved| saved.record.post_state);
        self.custody.push(Some(Custody { lacking, has_post_state: post_state.map(|root| Some(root) == expected) }));
        self.post_state = post_state;
    }

    /// Follows an `entry` of an earlier process, which `checker` has just applied.
    pub fn restore_entry(&mut self, checker: &Checker, entry: &Entry) {
        match entry {
            Entry::ShardLog(shards) => self.next_shards.clone_from(shards),
            Entry::Batch(batch) => {
                // The earlier process has read the disks after the previous batch.
                self.unconfirmed.retain(|payload, _| payload.slot >= self.tip.slot);
                let shards = std::mem::take(&mut self.next_shards);
                self.apply_batch(checker, batch, &shards);
                self.questions.clear();
            }
            Entry::Payload(audit) => {
                while let Some(payload) = self.find_unaudited_payload(checker).filter(|it| it.slot <= audit.slot) {
                    self.add_custody(checker, payload, audit.post_state.filter(|_| payload.slot == audit.slot));
                }
                // The earlier process may have ended before it recorded the others as missing.
                for (_, writers) in self.unconfirmed.iter_mut().filter(|(payload, _)| payload.slot == audit.slot) {
                    *writers = writers.subtract(&audit.holders);
                }
                self.restrict_holders(audit.slot, &audit.holders);
            }
            Entry::MissingShards { slot, validators } => {
                self.unconfirmed.retain(|payload, _| payload.slot != *slot);
                self.add_lacking(*slot, validators);
            }
            _ => {}
        }
        let chain = &checker.run.chain;
        self.verified_tip_slot = chain.tip.slot;
        if self.find_unaudited_payload(checker).is_none() && self.get_audited_slot() == chain.get_last_slot() {
            self.tip = chain.tip.clone();
            self.first_audits.clear();
            self.chains.clear();
        }
    }

    /// Returns the block from which the next reads must continue.
    pub fn get_tip(&self) -> &Arc<Block> {
        &self.tip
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
