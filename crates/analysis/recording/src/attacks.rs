//! The target of each attack, which `docs/reference/faults.md` lists. Targets affect no verdict.

use crate::batch::{MilestoneKind, SampleKind, SlotBatch};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_scenario::kinds::{ChooseWinner, Equivocate, Fork, SecretProof, WithholdBlock, WithholdCertificate};
use slotsim_scenario::{BuilderFaults, FaultSchedule, NodeSet, VanishPoint, Withholding};
use slotsim_spec::ProposerRules;
use slotsim_state::Saveable;
use slotsim_types::{BlockRef, Config, NodeId, Slot, StatementKind};

/// What an attack on one block is meant to achieve.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Saveable)]
pub enum AttackTarget {
    SplitView {
        recipient_count: usize,
    },
    WithholdProof {
        recipient_count: usize,
    },
    WithholdPayload {
        recipient_count: usize,
    },
    ProverKiller,
    SlowBuilder,
    OmitProof {
        has_won_auction: bool,
    },
    /// It applies only if `candidate` turns out to be the proposer.
    Equivocate {
        candidate: NodeId,
    },
    /// It accompanies the target of an item that the builder first sends at the deadline or later, and is not counted as an
    /// attack. The release can follow the row or the end of the run, so no event shows that arrivals of this kind are due.
    LateRelease(SampleKind),
    ChooseWinner {
        has_won_auction: bool,
    },
    /// Like the next one, it applies only if `proposer` turns out to be the proposer.
    WithholdBlock {
        proposer: NodeId,
        recipient_count: usize,
    },
    WithholdCertificate {
        proposer: NodeId,
        is_vote_certificate: bool,
        /// Set for a prevote certificate that is withheld until the deadline.
        max_vote_count: Option<usize>,
    },
    SecretProof {
        has_won_auction: bool,
        member_count: usize,
    },
    Fork {
        candidate: NodeId,
    },
}

/// Returns the targets of the attacks on the blocks that were proposed during `batch`.
pub fn list_attack_targets(
    config: &Config,
    schedule: &FaultSchedule,
    batch: &SlotBatch,
) -> Vec<(BlockRef, AttackTarget)> {
    let mut targets = Vec::new();
    for milestone in &batch.milestones {
        let MilestoneKind::Proposed { builder } = milestone.kind else { continue };
        let slot = milestone.block.slot;
        let faults = schedule.get_builder_faults(slot, builder);
        let has_omission = config.iter_builders().any(|bidder| schedule.get_builder_faults(slot, bidder).omit_proof);
        let omission = has_omission.then_some(AttackTarget::OmitProof { has_won_auction: faults.omit_proof });
        let equivocations = (config.iter_proposer_candidates(slot))
            .filter(|&candidate| schedule.get_node_faults(slot, candidate).contains::<Equivocate>())
            .map(|candidate| AttackTarget::Equivocate { candidate });
        let block_targets = list_release_targets(config, &faults).into_iter().chain(omission).chain(equivocations);
        let block_targets = block_targets.chain(list_coalition_targets(config, schedule, slot, builder));
        targets.extend(block_targets.map(|target| (milestone.block, target)));
    }
    targets
}

/// Returns the targets of the coalitions that attack the block of `builder` in `slot`.
fn list_coalition_targets(config: &Config, schedule: &FaultSchedule, slot: Slot, builder: NodeId) -> Vec<AttackTarget> {
    let (attacks, mut targets) = (schedule.get_coalition_attacks(slot), Vec::new());
    if attacks.is_empty() {
        return targets;
    }
    let proposer = config.get_scheduled_proposer(slot);
    // A release before the deadline asks for no particular count.
    let is_withheld = |it: &Withholding| it.release_at.is_none_or(|time| time >= config.timing.observation_deadline);
    if let Some(ChooseWinner(coalition)) = attacks.find_fault() {
        targets.push(AttackTarget::ChooseWinner { has_won_auction: coalition.contains(builder) });
    }
    if let Some(WithholdBlock { coalition, withholding }) = attacks.find_fault()
        && is_withheld(withholding)
    {
        let recipient_count = coalition.count_validators(config, &withholding.recipients);
        targets.push(AttackTarget::WithholdBlock { proposer, recipient_count });
    }
    if let Some(WithholdCertificate { coalition, kind, withholding }) = attacks.find_fault() {
        let is_vote_certificate = *kind == StatementKind::Vote;
        let max_vote_count = (!is_vote_certificate && is_withheld(withholding))
            .then(|| coalition.count_validators(config, &withholding.recipients));
        targets.push(AttackTarget::WithholdCertificate { proposer, is_vote_certificate, max_vote_count });
    }
    if let Some(SecretProof(coalition)) = attacks.find_fault() {
        let member_count = coalition.count_validators(config, &NodeSet::default());
        targets.push(AttackTarget::SecretProof { has_won_auction: coalition.contains(builder), member_count });
    }
    if let Some(Fork(coalition)) = attacks.find_fault() {
        let candidates = config.iter_proposer_candidates(slot).filter(|&candidate| coalition.contains(candidate));
        targets.extend(candidates.map(|candidate| AttackTarget::Fork { candidate }));
    }
    targets
}

/// Returns the targets of the faults that decide who has the payload, and who has the proof, by the deadline.
fn list_release_targets(config: &Config, faults: &BuilderFaults) -> Vec<AttackTarget> {
    if faults.vanish == Some(VanishPoint::Bid) {
        return Vec::new();
    }
    let (payload_deadline, proof_deadline) = (config.timing.get_payload_deadline(), config.timing.observation_deadline);
    // A release before the deadline asks for no particular count.
    let count_recipients = |withholding: &Withholding, deadline| {
        let is_withheld = withholding.release_at.is_none_or(|time| time >= deadline);
        is_withheld.then_some(withholding.recipients.len())
    };
    let payload_recipient_count =
        faults.withhold_payload.as_ref().and_then(|it| count_recipients(it, payload_deadline));
    let payload_target =
        payload_recipient_count.map(|recipient_count| AttackTarget::WithholdPayload { recipient_count });
    let proof_target = match faults {
        _ if faults.vanish.is_some() || faults.invalid_proof || faults.replay_proof || faults.bad_encoding => None,
        BuilderFaults { withhold_proof: Some(withholding), .. } => count_recipients(withholding, proof_deadline)
            .map(|recipient_count| AttackTarget::WithholdProof { recipient_count }),
        BuilderFaults { split_view: Some(split), .. } => {
            Some(AttackTarget::SplitView { recipient_count: split.recipients.len() })
        }
        BuilderFaults { proving_cost: Some(_), .. } => Some(AttackTarget::ProverKiller),
        _ => faults.proving_time_factor.map(|_| AttackTarget::SlowBuilder),
    };
    let is_first_sent_late = |withholding: &Option<Withholding>, deadline| {
        withholding.as_ref().is_some_and(|it| it.release_at.is_some() && count_recipients(it, deadline) == Some(0))
    };
    let is_proof_late = match proof_target {
        Some(AttackTarget::WithholdProof { .. }) => is_first_sent_late(&faults.withhold_proof, proof_deadline),
        _ => matches!(proof_target, Some(AttackTarget::SplitView { recipient_count: 0 })),
    };
    let late_releases = [
        is_first_sent_late(&faults.withhold_payload, payload_deadline)
            .then_some(AttackTarget::LateRelease(SampleKind::PayloadArrival)),
        is_proof_late.then_some(AttackTarget::LateRelease(SampleKind::ProofArrival)),
    ];
    payload_target.into_iter().chain(proof_target).chain(late_releases.into_iter().flatten()).collect()
}
