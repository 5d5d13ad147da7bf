//! What an attack on one block is meant to achieve. `docs/reference/faults.md` lists the target of each kind.

use crate::ActiveFaults;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_spec::ProposerRules;
use slotsim_types::{Config, NodeId, Slot, StatementKind};
use slotsim_values::selection::NodeSet;

/// A proposed block, for one of the faults of its slot.
pub struct AttackedBlock<'a> {
    pub config: &'a Config,
    pub slot: Slot,
    pub builder: NodeId,
    pub builder_faults: &'a ActiveFaults,
    /// The nodes that the fault selects, if it has a selection.
    pub faulty_nodes: Option<&'a NodeSet>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum AttackTarget {
    /// Exactly this many validators are timely.
    TimelyCount(usize),
    /// At most this many validators have the proof by the deadline.
    MaxProofCount(usize),
    /// At most this many validators have the payload by the deadline.
    MaxPayloadCount(usize),
    /// Fewer validators have the proof by the deadline than the payload.
    LateProof,
    /// A faulty builder wins the auction.
    Auction { has_won: bool },
    /// The proposer signs two blocks. It applies only if the proposer is one of `candidates`.
    TwoBlocks { candidates: Vec<NodeId> },
    /// At most `max_count` validators have the block of `proposer` by the deadline.
    MaxBlockCount { proposer: NodeId, max_count: usize },
    /// At most `max_count` validators have the proof by the deadline, and the next proposer gets a bid that carries it.
    SecretProof { max_count: usize },
    /// `proposer` forms a certificate of `kind`, and at most `max_vote_count` validators vote.
    Certificate { proposer: NodeId, kind: StatementKind, max_vote_count: Option<usize> },
}

/// What happened to an attacked block. The first four counts are of validators at the deadline.
pub struct AttackOutcome {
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

impl AttackTarget {
    /// Returns `None` if none of the faulty nodes is a candidate for proposer.
    pub(crate) fn for_two_blocks(block: &AttackedBlock) -> Option<AttackTarget> {
        let (validators, candidates) = (block.faulty_nodes?, block.config.iter_proposer_candidates(block.slot));
        let candidates: Vec<_> = candidates.filter(|&candidate| validators.contains(candidate)).collect();
        (!candidates.is_empty()).then_some(AttackTarget::TwoBlocks { candidates })
    }

    /// Returns whether the attack took place.
    pub fn applies_to(&self, outcome: &AttackOutcome) -> bool {
        match self {
            AttackTarget::TwoBlocks { candidates } => candidates.contains(&outcome.proposer),
            AttackTarget::MaxBlockCount { proposer, .. } | AttackTarget::Certificate { proposer, .. } => {
                *proposer == outcome.proposer
            }
            _ => true,
        }
    }

    /// Returns what the attack reached instead of its target, if it missed.
    pub fn describe_miss(&self, outcome: &AttackOutcome) -> Option<String> {
        let AttackOutcome { timely_count, proof_on_time_count, payload_on_time_count, .. } = *outcome;
        let describe_leak = |item: &str, count: usize, max_count: usize| {
            (count > max_count)
                .then(|| format!("{count} validators had the {item} by the deadline instead of {max_count}"))
        };
        match *self {
            AttackTarget::TimelyCount(count) => {
                (timely_count != count).then(|| format!("{timely_count} validators were timely instead of {count}"))
            }
            AttackTarget::MaxProofCount(count) => describe_leak("proof", proof_on_time_count, count),
            AttackTarget::MaxPayloadCount(count) => describe_leak("payload", payload_on_time_count, count),
            AttackTarget::LateProof => (proof_on_time_count >= payload_on_time_count.max(1))
                .then(|| "the proof was on time for every validator that had the payload".into()),
            AttackTarget::Auction { has_won } => (!has_won).then(|| "another builder won the auction".into()),
            AttackTarget::MaxBlockCount { max_count, .. } => {
                describe_leak("block", outcome.block_on_time_count, max_count)
            }
            AttackTarget::SecretProof { max_count } => describe_leak("proof", proof_on_time_count, max_count)
                .or_else(|| (!outcome.has_proven_bid).then(|| "no bid for the next slot carried the proof".into())),
            AttackTarget::Certificate { kind, max_vote_count, .. } => {
                if !(if kind == StatementKind::Vote {
                    outcome.has_vote_certificate
                } else {
                    outcome.has_prevote_certificate
                }) {
                    return Some("the proposer formed no certificate to withhold".into());
                }
                describe_leak("certificate", outcome.vote_count, max_vote_count?)
            }
            AttackTarget::TwoBlocks { .. } => {
                (outcome.proposed_block_count < 2).then(|| "the proposer signed only one block".into())
            }
        }
    }
}
