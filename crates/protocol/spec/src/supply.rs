//! A5 and A6: how `late` validators and builders get the data that a `proven` successor needs.

use crate::estimates::{BidStatus, can_send_shards, is_payload_early};
use crate::{ProposerRules, require, views::Arrivals};
use SupplyRejection::*;
use slotsim_types::{Availability, Bitmap, Config, Header, Nanos, NodeId, NodeTime, Slot, View, derive_index};

/// The builders that a validator asks for its missing shard. The proposer's request to all covers faulty ones.
const SHARD_SOURCE_COUNT: usize = 2;

/// Why a node does not send, or does not request, shards or a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SupplyRejection {
    NotProposer { node: NodeId, slot: Slot },
    UnknownValidator { validator_count: u32 },
    NoLateValidator,
    Conclusive { late_count: usize },
    PayloadSpread { late_count: usize },
    SmallProof { byte_count: u32 },
    SlotStarted { now: NodeTime, slot_start: NodeTime },
    NoLateEvidence,
    DataNotEarly { own_view: View, sampled_at: Option<NodeTime> },
    UplinkTooSlow { late_count: usize },
    OtherBidder { builder: NodeId },
    SlotPassed { slot: Slot, clock_slot: Slot },
}

/// A5: returns the builders that `validator` asks for its missing shard of `block`. None is the block's own.
pub fn list_shard_sources(config: &Config, validator: NodeId, block: &Header) -> Vec<NodeId> {
    let mut builders: Vec<_> = config.iter_builders().filter(|&builder| builder != block.builder).collect();
    let first_index =
        derive_index(config.seed, "shard source", &[validator.0.into(), block.slot.0], builders.len().max(1));
    builders.rotate_left(first_index);
    builders.truncate(SHARD_SOURCE_COUNT);
    builders
}

/// A5: the proposer of a `proven` block has shards sent to the `late` validators, if the quorum needs them. Returns those
/// validators.
pub fn check_shard_supply(bid: &BidStatus) -> Result<Bitmap, SupplyRejection> {
    let validators = bid.knowledge.get_viewers(View::Late);
    let late_count = validators.len();
    require!(late_count > 0, NoLateValidator);
    // False observations can make evidence conclusive. Under `sampling`, the `late` validators' own requests then
    // suffice only if the builders that they asked hold the payload.
    let has_other_source = bid.config.availability == Availability::Full
        || (!bid.knowledge.get_other_bidders(View::Timely).is_empty() && bid.has_every_bidder_payload());
    require!(!(has_other_source && bid.is_conclusive()), Conclusive { late_count });
    require!(!bid.has_payload_spread(), PayloadSpread { late_count });
    Ok(validators)
}

/// A5: returns whether the proposer sends those shards itself. They are up to twice the payload, so its own uplink is the
/// last resort.
pub fn needs_proposer_shards(bid: &BidStatus) -> bool {
    bid.knowledge.get_other_bidders(View::Timely).is_empty() && !bid.is_conclusive()
}

/// A5: the proposer of a `proven` block broadcasts a large proof, if the quorum may need validators that lack it. After a
/// slot without a certified block that is assumed, because faulty validators may have claimed to be `timely`. Returns
/// the validators that have the proof.
pub fn check_proof_supply(bid: &BidStatus) -> Result<Bitmap, SupplyRejection> {
    require!(!bid.config.has_small_proofs(), SmallProof { byte_count: bid.config.proof_wire_bytes });
    if bid.parent.slot + 1 >= bid.slot {
        let late_count = bid.knowledge.get_viewers(View::Late).len();
        require!(late_count > 0, NoLateValidator);
        require!(!bid.is_conclusive(), Conclusive { late_count });
    }
    Ok(bid.knowledge.get_viewers(View::Timely))
}

/// What the proposer of `slot` knows about a parent whose payload it has only sampled.
pub struct SampledParent<'a> {
    pub slot: Slot,
    pub parent: &'a Header,
    pub arrivals: Arrivals,
    pub own_view: View,
    /// The number of `late` observers; `None` without `late` evidence.
    pub late_count: Option<usize>,
    /// A builder other than the parent's that has bid `proven`.
    pub other_bidder: Option<NodeId>,
}

/// A5: under `sampling`, `proposer` rebuilds a payload whose samples were early and that has `late` evidence nonetheless.
/// No other builder may bid `proven`, and the observations alone do not show that enough shards exist.
pub fn check_proposer_rebuild(
    config: &Config,
    now: NodeTime,
    proposer: NodeId,
    status: &SampledParent,
) -> Result<(), SupplyRejection> {
    let SampledParent { slot, parent, arrivals, own_view, late_count, other_bidder } = *status;
    let (slot_start, late_count) = (config.get_slot_start(slot), late_count.ok_or(NoLateEvidence)?);
    require!(now < slot_start, SlotStarted { now, slot_start });
    require!(
        own_view == View::Timely && is_payload_early(config, arrivals),
        DataNotEarly { own_view, sampled_at: arrivals.payload }
    );
    require!(can_send_shards(config, proposer, parent, late_count), UplinkTooSlow { late_count });
    other_bidder.map_or(Ok(()), |builder| Err(OtherBidder { builder }))
}

/// A5: a builder sends `validators` their shards if `requester` asks only for its own, or is a candidate of the current
/// `slot` or the next.
pub fn check_shard_push(
    config: &Config,
    slot: Slot,
    requester: NodeId,
    validators: &Bitmap,
) -> Result<(), SupplyRejection> {
    let is_candidate = |slot| config.is_proposer_candidate(slot, requester);
    require!(
        validators.iter().eq([requester]) || is_candidate(slot) || is_candidate(slot + 1),
        NotProposer { node: requester, slot }
    );
    let validator_count = config.validator_count;
    require!(validators.is_within(validator_count), UnknownValidator { validator_count });
    Ok(())
}

/// A6: a builder asks for what it lacks of a block whose `slot` has not passed. Returns the time of the requests, which
/// lets them reach the validators by the deadline.
pub fn check_early_request(config: &Config, slot: Slot, clock_slot: Slot) -> Result<NodeTime, SupplyRejection> {
    require!(slot >= clock_slot, SlotPassed { slot, clock_slot });
    Ok(config.get_observation_deadline(slot) - config.get_delay_bound() / 3)
}

/// A6: returns whether those requests include shards. Under `full`, gossip brings the payload from any validator that
/// has it.
pub fn needs_early_rebuild(config: &Config, has_payload: bool) -> bool {
    !has_payload && config.availability != Availability::Full
}

/// A6: returns the upload time of earlier answers up to which a validator writes another: a tenth of one hop's share of
/// the delay bound.
pub fn get_max_answer_backlog(config: &Config) -> Nanos {
    config.get_delay_bound() / 30
}
