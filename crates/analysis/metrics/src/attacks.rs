//! Whether each attack reached its target, so that a failed attack is not mistaken for a protocol that resisted it.
//! `docs/reference/faults.md` lists the targets. They affect no verdict.

use serde::{Deserialize, Serialize};
use slotsim_checker::SlotSet;
use slotsim_recording::{AttackTarget, SampleKind};
use slotsim_scenario::FaultKind;
use slotsim_state::Saveable;
use slotsim_types::{BlockRef, Digest, NodeId, Slot};
use std::collections::BTreeMap;

/// The attacks of one fault kind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Saveable)]
pub struct AttackResult {
    pub attack_count: u64,
    pub missed_slots: SlotSet,
    /// What the first attack that missed reached instead.
    pub first_miss: Option<String>,
}

/// What happened to the block that a row describes. The first four counts are of validators at the deadline.
pub(crate) struct AttackOutcome {
    pub timely_count: usize,
    pub proof_on_time_count: usize,
    pub payload_on_time_count: usize,
    pub block_on_time_count: usize,
    pub vote_count: usize,
    pub has_prevote_certificate: bool,
    pub has_vote_certificate: bool,
    /// Whether the next proposer got a bid that carries the proof.
    pub has_proven_bid: bool,
    pub proposer: NodeId,
    pub proposed_block_count: usize,
}

/// Returns the attack's kind, and what it reached instead of its target if it missed.
fn evaluate_outcome(target: &AttackTarget, outcome: &AttackOutcome) -> Option<(FaultKind, Option<String>)> {
    let AttackOutcome { timely_count, proof_on_time_count, payload_on_time_count, .. } = *outcome;
    let describe_leak = |item: &str, count: usize, recipient_count: usize| {
        (count > recipient_count)
            .then(|| format!("{count} validators had the {item} by the deadline instead of {recipient_count}"))
    };
    let describe_timely_proof = || {
        (proof_on_time_count >= payload_on_time_count.max(1))
            .then(|| "the proof was on time for every validator that had the payload".into())
    };
    let describe_auction = |has_won: bool| (!has_won).then(|| "another builder won the auction".into());
    let describe_single_block =
        || (outcome.proposed_block_count < 2).then(|| "the proposer signed only one block".into());
    Some(match *target {
        AttackTarget::SplitView { recipient_count } => (
            FaultKind::SplitView,
            (timely_count != recipient_count)
                .then(|| format!("{timely_count} validators were timely instead of {recipient_count}")),
        ),
        AttackTarget::WithholdProof { recipient_count } => {
            (FaultKind::WithholdProof, describe_leak("proof", proof_on_time_count, recipient_count))
        }
        AttackTarget::WithholdPayload { recipient_count } => {
            (FaultKind::WithholdPayload, describe_leak("payload", payload_on_time_count, recipient_count))
        }
        AttackTarget::ProverKiller => (FaultKind::ProverKiller, describe_timely_proof()),
        AttackTarget::SlowBuilder => (FaultKind::SlowBuilder, describe_timely_proof()),
        AttackTarget::OmitProof { has_won_auction } => (FaultKind::OmitProof, describe_auction(has_won_auction)),
        AttackTarget::ChooseWinner { has_won_auction } => (FaultKind::ChooseWinner, describe_auction(has_won_auction)),
        AttackTarget::Equivocate { candidate }
        | AttackTarget::Fork { candidate }
        | AttackTarget::WithholdBlock { proposer: candidate, .. }
        | AttackTarget::WithholdCertificate { proposer: candidate, .. }
            if candidate != outcome.proposer =>
        {
            return None;
        }
        AttackTarget::Equivocate { .. } => (FaultKind::Equivocate, describe_single_block()),
        AttackTarget::Fork { .. } => (FaultKind::Fork, describe_single_block()),
        AttackTarget::WithholdBlock { recipient_count, .. } => {
            (FaultKind::WithholdBlock, describe_leak("block", outcome.block_on_time_count, recipient_count))
        }
        AttackTarget::WithholdCertificate { is_vote_certificate, max_vote_count, .. } => (
            FaultKind::WithholdCertificate,
            match if is_vote_certificate { outcome.has_vote_certificate } else { outcome.has_prevote_certificate } {
                true => max_vote_count.and_then(|count| describe_leak("certificate", outcome.vote_count, count)),
                false => Some("the proposer formed no certificate to withhold".into()),
            },
        ),
        AttackTarget::SecretProof { has_won_auction, member_count } => (
            FaultKind::SecretProof,
            describe_auction(has_won_auction)
                .or_else(|| describe_leak("proof", proof_on_time_count, member_count))
                .or_else(|| (!outcome.has_proven_bid).then(|| "no bid for the next slot carried the proof".into())),
        ),
        AttackTarget::LateRelease(_) => return None,
    })
}

#[derive(Default, Saveable)]
pub(crate) struct AttackTally {
    /// The targets, by block id, of the slots whose rows are not final.
    pending_targets: BTreeMap<Slot, Vec<(Digest, AttackTarget)>>,
    pub results: BTreeMap<FaultKind, AttackResult>,
}

impl AttackTally {
    pub fn add_targets(&mut self, targets: &[(BlockRef, AttackTarget)]) {
        for (block, target) in targets {
            self.pending_targets.entry(block.slot).or_default().push((block.id, target.clone()));
        }
    }

    /// Returns whether a fault schedules a late release of the item of `block` whose arrivals are of `kind`.
    pub fn has_late_release(&self, block: BlockRef, kind: SampleKind) -> bool {
        let mut targets = self.pending_targets.get(&block.slot).into_iter().flatten();
        targets.any(|(id, target)| *id == block.id && matches!(target, AttackTarget::LateRelease(it) if *it == kind))
    }

    pub fn discard_targets(&mut self, slot: Slot) {
        self.pending_targets.remove(&slot);
    }

    /// Counts the attacks on `block`, at most one of each kind. The slots must increase.
    pub fn add_outcome(&mut self, block: BlockRef, outcome: &AttackOutcome) {
        let targets = self.pending_targets.remove(&block.slot).unwrap_or_default();
        let misses: BTreeMap<_, _> = targets
            .iter()
            .filter(|(id, _)| *id == block.id)
            .filter_map(|(_, target)| evaluate_outcome(target, outcome))
            .collect();
        for (kind, miss) in misses {
            let result = self.results.entry(kind).or_default();
            result.attack_count += 1;
            if let Some(miss) = miss {
                result.missed_slots.push(block.slot.0);
                result.first_miss.get_or_insert_with(|| format!("in slot {}, {miss}", block.slot));
            }
        }
    }
}
