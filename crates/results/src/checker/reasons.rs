//! Says why a slot has its outcome, and names the cause of each lost slot.

use super::Checker;
use super::activity::{BlockActivity, SlotActivity};
use super::delays::PAYLOAD_FAULTS;
use crate::evidence::{MilestoneKind, SampleKind};
use crate::{LossCause, Reason};
use slotsim_types::{Availability, Config, Nanos, PrevoteRefusal, Slot, View};

/// Names what the validators that were not timely lacked, given that some were.
pub(super) fn explain_split(block: &BlockActivity) -> Reason {
    if block.payload_on_time_count < block.proof_on_time_count { Reason::PayloadLate } else { Reason::SplitView }
}

/// Names what most validators lacked at the deadline. A missing payload outranks a missing proof.
pub(super) fn explain_noop(config: &Config, activity: &SlotActivity, block: &BlockActivity) -> Reason {
    let has_arrived = |kind: SampleKind| activity.samples[kind as usize].get_count() > 0;
    let has_happened = |kind| block.get_milestone_time(kind).is_some();
    if !block.timely.is_empty() {
        explain_split(block)
    } else if block.payload_on_time_count <= block.proof_on_time_count {
        // Validators that sample do not report a payload that is complete only after the deadline.
        let is_released = config.availability != Availability::Full
            && has_happened(MilestoneKind::PayloadPublished)
            && !activity.has_fault(&PAYLOAD_FAULTS);
        if is_released || has_arrived(SampleKind::PayloadArrival) {
            Reason::PayloadLate
        } else {
            Reason::PayloadMissing
        }
    } else if has_arrived(SampleKind::ProofArrival) {
        Reason::ProofLate
    } else if block.invalid_proof_count > 0 {
        Reason::ProofInvalid
    } else if has_happened(MilestoneKind::ProofPublished) || has_happened(MilestoneKind::ProofOverdue) {
        // Nodes ignore the proof of a block that they have saved as a no-op.
        Reason::ProofLate
    } else {
        Reason::ProofMissing
    }
}

impl Checker {
    pub(super) fn explain_empty_slot(&self, slot: Slot, activity: &SlotActivity, block: &BlockActivity) -> Reason {
        if activity.blocks.is_empty() {
            return if self.is_proposer_down(slot, activity) { Reason::ProposerDown } else { Reason::NoBlock };
        }
        if block.is_certified() {
            return Reason::Orphaned;
        }
        // Refusals are the cause only if the block would have had a quorum without them.
        let prevote_count = block.prevoters.len();
        let is_refused = prevote_count < self.quorum && prevote_count + block.count_refusals() >= self.quorum;
        match block.find_main_refusal().filter(|_| is_refused) {
            Some((PrevoteRefusal::OutcomeRejected, _)) => Reason::OutcomeRejected,
            Some((PrevoteRefusal::ShardMissing, _)) => Reason::ShardMissing,
            Some((PrevoteRefusal::ProofMissing, _)) => Reason::ParentProofMissing,
            Some((PrevoteRefusal::BelowLock, _)) => Reason::BelowLock,
            Some((PrevoteRefusal::DeadlinePassed, _)) => Reason::BlockLate,
            Some((PrevoteRefusal::Recovering, _)) => Reason::ValidatorsRecovering,
            Some((PrevoteRefusal::AlreadyPrevoted, _)) | None => Reason::NoQuorum,
        }
    }

    /// Returns the first step of the empty `slot` that failed, in the order proposal, prevotes, certificate.
    pub(super) fn find_loss_cause(&self, slot: Slot, activity: &SlotActivity, block: &BlockActivity) -> LossCause {
        let proposer = self.get_proposer(slot, activity);
        let is_proposer_absent =
            self.is_proposer_down(slot, activity) || activity.paused_candidates.contains(&proposer);
        if activity.blocks.is_empty() {
            let prevote_deadline = self.config.get_slot_start(slot) + self.config.timing.prevote_deadline;
            return match activity.bid_times.iter().any(|&(_, time)| time < prevote_deadline) {
                _ if is_proposer_absent => LossCause::ProposerDown,
                true => LossCause::BidsRefused,
                false => LossCause::NoBid,
            };
        }
        if block.is_certified() || block.prevoters.len() >= self.quorum {
            return match block.is_certified() {
                _ if is_proposer_absent => LossCause::ProposerDown,
                true => LossCause::CertificateLate,
                false => LossCause::PrevotesLate,
            };
        }
        if activity.blocks.len() > 1 {
            return LossCause::CompetingBlocks;
        }
        let (validator_count, absent_count) = (self.config.validator_count as usize, activity.absent_validator_count);
        if validator_count < self.quorum + absent_count {
            return LossCause::ValidatorsDown;
        }
        let unreached_count =
            validator_count.saturating_sub(block.prevoters.len() + block.count_refusals() + absent_count);
        match block.find_main_refusal().filter(|&(_, count)| count >= unreached_count).map(|(refusal, _)| refusal) {
            Some(PrevoteRefusal::OutcomeRejected) => explain_rejected_outcome(activity, block),
            Some(PrevoteRefusal::ShardMissing) => LossCause::ParentShardLate,
            Some(PrevoteRefusal::ProofMissing) => LossCause::ParentProofLate,
            Some(PrevoteRefusal::BelowLock | PrevoteRefusal::AlreadyPrevoted) => LossCause::BelowLock,
            Some(PrevoteRefusal::Recovering) => LossCause::ValidatorsDown,
            None if is_proposer_absent => LossCause::ProposerDown,
            Some(PrevoteRefusal::DeadlinePassed) | None => LossCause::BlockLate,
        }
    }
}

/// Says why the proposer chose an outcome that too many validators refused.
fn explain_rejected_outcome(activity: &SlotActivity, block: &BlockActivity) -> LossCause {
    let proposed_at = block.proposal.map_or(Nanos::MAX, |(_, time)| time);
    let is_in_time =
        |times: &[(View, Nanos)], view| times.iter().any(|&(known, time)| known == view && time <= proposed_at);
    let views = [View::Timely, View::Late].into_iter();
    let mut supported_views = views.filter(|&view| is_in_time(&activity.evidence_times, view)).peekable();
    if activity.evidence_times.is_empty() {
        LossCause::NoEvidence
    } else if supported_views.peek().is_none() {
        LossCause::EvidenceLate
    } else if supported_views.any(|view| is_in_time(&activity.bid_times, view)) {
        LossCause::BidsRefused
    } else {
        LossCause::BidLate
    }
}
