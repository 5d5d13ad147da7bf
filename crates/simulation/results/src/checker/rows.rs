//! Turns the activity of a saved slot into its row, after the checks that need all of that activity.

use super::{Checker, reasons::explain_split};
use crate::recording::MilestoneKind;
use crate::{
    Reason, RowOutcome, SlotRow,
    activity::{BlockActivity, SlotActivity},
    slot_data::SlotData,
};
use slotsim_faults::AttackOutcome;
use slotsim_spec::ProposerRules;
use slotsim_types::{Bitmap, BlockRef, NodeId, Outcome, Slot, View};

impl Checker {
    /// Makes the rows of the verified slots final that were saved during `saved_in_slot` or before.
    pub(super) fn finalize_rows(&mut self, saved_in_slot: Slot) {
        while let Some(entry) = self.activities.first_entry() {
            let slot = *entry.key();
            if slot > self.chain.get_last_slot() || entry.get().saved_in_slot.is_none_or(|slot| slot > saved_in_slot) {
                return;
            }
            let activity = entry.remove();
            self.final_slot = slot;
            self.add_row(slot, activity);
        }
    }

    /// Adds rows for the slots of the run that were never saved.
    pub(super) fn add_unsaved_rows(&mut self) {
        for slot in (self.final_slot.0 + 1..=self.slot_count).map(Slot) {
            self.revise_frame_cause(slot);
            let activity = self.activities.remove(&slot).unwrap_or_default();
            self.add_row(slot, activity);
        }
    }

    fn add_row(&mut self, slot: Slot, mut activity: SlotActivity) {
        let saved = self.chain.get_slot(slot).filter(|_| slot <= self.final_slot);
        let (record, terms) = (saved.map(|saved| saved.record.clone()), saved.and_then(|saved| saved.block));
        let block_id = record.as_ref().and_then(|record| record.block_id);
        activity.select_main_block(record.as_ref());
        let (activity, inactive_block) = (&activity, BlockActivity::default());
        let block = activity.find_main_block(block_id).unwrap_or(&inactive_block);
        let (outcome, reason) = match record.as_ref().map(|record| (record.outcome, record)) {
            Some((Outcome::Proven, record)) => {
                self.check_payload_audit(slot, activity.audit.as_ref());
                let reason = match self.check_proven_slot(record, activity, block) {
                    false => Reason::LateProofAccepted,
                    true if block.timely.len() >= self.quorum => Reason::Timely,
                    true => explain_split(&self.config, block),
                };
                (RowOutcome::Proven, reason)
            }
            Some((Outcome::Noop, _)) => {
                let is_dropped = self.check_noop_slot(slot, activity, block);
                (
                    RowOutcome::Noop,
                    if is_dropped { Reason::TimelyProofDropped } else { self.explain_noop(slot, activity, block) },
                )
            }
            Some((Outcome::Empty, _)) => (RowOutcome::Empty, self.explain_empty_slot(slot, activity, block)),
            None => (RowOutcome::Unsaved, Reason::Unsaved),
        };
        if slot.0 > self.slot_count {
            return;
        }
        let row = SlotRow::from_slot(&SlotData {
            config: &self.config,
            quorum: self.quorum,
            number: slot,
            proposer: self.get_proposer(slot, activity),
            record: record.as_ref(),
            terms,
            outcome,
            reason,
            loss_cause: (outcome == RowOutcome::Empty).then(|| self.find_loss_cause(slot, activity, block)),
            activity,
            block,
        });
        let attack_outcome = AttackOutcome {
            timely_count: block.timely.len(),
            proof_on_time_count: block.proof_on_time_count,
            payload_on_time_count: block.payload_on_time_count,
            block_on_time_count: block.receivers.len(),
            vote_count: block.voters.len(),
            has_prevote_certificate: block.is_certified(),
            has_vote_certificate: block.get_milestone_time(MilestoneKind::VoteCertificate).is_some(),
            has_proven_bid: (self.activities.get(&(slot + 1)))
                .is_some_and(|next| next.bid_times.iter().any(|&(view, _)| view == View::Timely)),
            proposer: NodeId(row.proposer),
            proposed_block_count: activity.blocks.iter().filter(|block| block.proposal.is_some()).count(),
        };
        self.attacks.add_outcome(BlockRef { slot, id: block.id }, &attack_outcome);
        for validator in block.list_false_acceptors().iter().flat_map(Bitmap::iter) {
            self.false_acceptance_counts[validator.as_usize()] += 1;
        }
        self.statistics.add_row(&row);
        self.add_pending_row(row, activity);
    }

    /// Iterates over the blocks that were proposed for `slot` in the frames so far, with their builders.
    pub fn iter_proposals(&self, slot: Slot) -> impl Iterator<Item = (BlockRef, NodeId)> {
        let blocks = self.activities.get(&slot).into_iter().flat_map(|activity| &activity.blocks);
        blocks.filter_map(move |block| Some((BlockRef { slot, id: block.id }, block.proposal?.0)))
    }

    pub(super) fn get_proposer(&self, slot: Slot, activity: &SlotActivity) -> NodeId {
        let mut candidates = self.config.iter_proposer_candidates(slot);
        (self.chain.find_proposer(&self.config, slot))
            .or_else(|| candidates.find(|candidate| !activity.silent_candidates.contains(candidate)))
            .unwrap_or_else(|| self.config.get_scheduled_proposer(slot))
    }

    pub(super) fn is_proposer_down(&self, slot: Slot, activity: &SlotActivity) -> bool {
        activity.absent_candidates.contains(&self.get_proposer(slot, activity))
    }
}
