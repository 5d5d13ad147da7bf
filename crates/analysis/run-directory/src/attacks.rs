//! Whether each attack reached its target, so that a failed attack is not mistaken for a protocol that resisted it.
//! `docs/reference/faults.md` lists the targets. They affect no verdict.

use crate::{
    SlotSet,
    recording::{Frame, MilestoneKind, SampleKind},
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use slotsim_scenario::{BuilderFaults, FaultKind, FaultSchedule, VanishPoint, Withholding};
use slotsim_spec::ProposerRules;
use slotsim_types::{BlockRef, Config, Digest, NodeId, Slot};
use std::collections::BTreeMap;

/// The attacks of one fault kind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AttackResult {
    pub attack_count: u64,
    pub missed_slots: SlotSet,
    /// What the first attack that missed reached instead.
    pub first_miss: Option<String>,
}

/// What an attack on one block is meant to achieve.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum AttackTarget {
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
}

/// What happened to the block that a row describes. The first three counts are of validators at the deadline.
pub(crate) struct AttackOutcome {
    pub timely_count: usize,
    pub proof_on_time_count: usize,
    pub payload_on_time_count: usize,
    pub proposer: NodeId,
    pub proposed_block_count: usize,
}

impl AttackTarget {
    /// Returns the attack's kind, and what it reached instead of its target if it missed.
    fn evaluate_outcome(&self, outcome: &AttackOutcome) -> Option<(FaultKind, Option<String>)> {
        let AttackOutcome { timely_count, proof_on_time_count, payload_on_time_count, .. } = *outcome;
        let describe_leak = |item: &str, count: usize, recipient_count: usize| {
            (count > recipient_count)
                .then(|| format!("{count} validators had the {item} by the deadline instead of {recipient_count}"))
        };
        let describe_timely_proof = || {
            (proof_on_time_count >= payload_on_time_count.max(1))
                .then(|| "the proof was on time for every validator that had the payload".into())
        };
        Some(match *self {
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
            AttackTarget::OmitProof { has_won_auction } => {
                (FaultKind::OmitProof, (!has_won_auction).then(|| "another builder won the auction".into()))
            }
            AttackTarget::Equivocate { .. } => (
                FaultKind::Equivocate,
                (outcome.proposed_block_count < 2).then(|| "the proposer signed only one block".into()),
            ),
            AttackTarget::LateRelease(_) => return None,
        })
    }
}

/// Returns the targets of the attacks on the blocks that were proposed during `frame`.
pub(crate) fn list_attack_targets(
    config: &Config,
    schedule: &FaultSchedule,
    frame: &Frame,
) -> Vec<(BlockRef, AttackTarget)> {
    let mut targets = Vec::new();
    for milestone in &frame.milestones {
        let MilestoneKind::Proposed { builder } = milestone.kind else { continue };
        let slot = milestone.block.slot;
        let faults = schedule.get_builder_faults(slot, builder);
        let has_omission = config.iter_builders().any(|bidder| schedule.get_builder_faults(slot, bidder).omit_proof);
        let omission = has_omission.then_some(AttackTarget::OmitProof { has_won_auction: faults.omit_proof });
        let equivocations = (config.iter_proposer_candidates(slot))
            .filter(|&candidate| schedule.get_validator_faults(slot, candidate).equivocate)
            .map(|candidate| AttackTarget::Equivocate { candidate });
        let block_targets = list_release_targets(config, &faults).into_iter().chain(omission).chain(equivocations);
        targets.extend(block_targets.map(|target| (milestone.block, target)));
    }
    targets
}

/// Returns the targets of the faults that decide who has the payload, and who has the proof, by the deadline.
fn list_release_targets(config: &Config, faults: &BuilderFaults) -> Vec<AttackTarget> {
    if faults.vanish == Some(VanishPoint::Bid) {
        return Vec::new();
    }
    // A release before the deadline asks for no particular count.
    let count_recipients = |withholding: &Withholding| {
        let is_withheld = withholding.release_at.is_none_or(|time| time >= config.timing.observation_deadline);
        is_withheld.then_some(withholding.recipients.len())
    };
    let payload_recipient_count = faults.withhold_payload.as_ref().and_then(count_recipients);
    let payload_target =
        payload_recipient_count.map(|recipient_count| AttackTarget::WithholdPayload { recipient_count });
    let proof_target = match faults {
        _ if faults.vanish.is_some() || faults.invalid_proof || faults.replay_proof || faults.bad_encoding => None,
        BuilderFaults { withhold_proof: Some(withholding), .. } => {
            count_recipients(withholding).map(|recipient_count| AttackTarget::WithholdProof { recipient_count })
        }
        BuilderFaults { split_view: Some(split), .. } => {
            Some(AttackTarget::SplitView { recipient_count: split.recipients.len() })
        }
        BuilderFaults { proving_cost: Some(_), .. } => Some(AttackTarget::ProverKiller),
        _ => faults.proving_time_factor.map(|_| AttackTarget::SlowBuilder),
    };
    let is_first_sent_late = |withholding: &Option<Withholding>| {
        withholding.as_ref().is_some_and(|it| it.release_at.is_some() && count_recipients(it) == Some(0))
    };
    let is_proof_late = match proof_target {
        Some(AttackTarget::WithholdProof { .. }) => is_first_sent_late(&faults.withhold_proof),
        _ => matches!(proof_target, Some(AttackTarget::SplitView { recipient_count: 0 })),
    };
    let late_releases = [
        is_first_sent_late(&faults.withhold_payload).then_some(AttackTarget::LateRelease(SampleKind::PayloadArrival)),
        is_proof_late.then_some(AttackTarget::LateRelease(SampleKind::ProofArrival)),
    ];
    payload_target.into_iter().chain(proof_target).chain(late_releases.into_iter().flatten()).collect()
}

#[derive(Default)]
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

    pub fn has_target(&self, slot: Slot) -> bool {
        self.pending_targets.contains_key(&slot)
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
        let is_applicable = |(id, target): &&(Digest, AttackTarget)| {
            *id == block.id
                && !matches!(target, AttackTarget::Equivocate { candidate } if *candidate != outcome.proposer)
        };
        let misses: BTreeMap<_, _> =
            targets.iter().filter(is_applicable).filter_map(|(_, target)| target.evaluate_outcome(outcome)).collect();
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
