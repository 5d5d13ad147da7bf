//! F1 to F7: a valid proof that one honest node holds reaches every other.

use crate::{ProposerRules, require};
use ForwardingRejection::*;
use slotsim_types::{Config, GossipMessage, GossipMode, Nanos, NodeId, NodeTime, Slot, derive_index};

/// The validators that a builder or the next proposer asks for a missing proof. If a quorum is timely, all of them are
/// late once in 6,561.
const URGENT_QUERY_COUNT: u32 = 8;
const VALIDATOR_QUERY_COUNT: u32 = 2;

/// What a node knows about the spread of one block's proof.
#[derive(Clone, Copy, Debug)]
pub struct ProofStatus {
    pub slot: Slot,
    /// The node is one of its group's two proof relays.
    pub is_relay: bool,
    pub has_proof: bool,
    /// The node has relayed the proof, or has handed it to the relays.
    pub is_forwarded: bool,
    /// Another member of the node's group has sent the proof.
    pub is_received_from_group: bool,
}

/// Why a node does not send, or does not request, the proof of a block of `slot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForwardingRejection {
    AlreadyForwarded { slot: Slot },
    ReceivedFromGroup { slot: Slot },
    ProofHeld { slot: Slot },
    GenesisBlock,
    NotRelay { slot: Slot },
    SmallProof { byte_count: u32 },
    LargeProof { byte_count: u32 },
    UplinkBusy { sent_at: NodeTime, slot_start: NodeTime },
    LeftToGossip { received_at: NodeTime, early_deadline: NodeTime },
}

/// F1: a validator relays a proof for its builder, unless its group has been served. A builder's retry asks further
/// members, which is needless where the first relays were only slow.
pub fn check_relaying(status: ProofStatus) -> Result<(), ForwardingRejection> {
    let ProofStatus { slot, is_relay, has_proof, is_forwarded, is_received_from_group } = status;
    require!(!(has_proof && is_relay && is_forwarded), AlreadyForwarded { slot });
    require!(!(has_proof && !is_relay && is_received_from_group), ReceivedFromGroup { slot });
    Ok(())
}

/// F1: iterates over the groups to which group `index` passes a proof. They form a generalized de Bruijn graph, in
/// which about sqrt(G) successors suffice to reach each of the G groups in two steps.
pub fn iter_successor_groups(index: usize, group_count: usize) -> impl Iterator<Item = usize> {
    let degree = (group_count - 1).isqrt() + 1;
    (0..degree).map(move |offset| (index * degree + offset) % group_count).filter(move |&other| other != index)
}

/// F2: a node passes a proof on once. Only a relay does so after a member of its group has sent a copy.
pub fn check_forwarding(status: ProofStatus) -> Result<(), ForwardingRejection> {
    require!(status.is_relay || !status.is_received_from_group, ReceivedFromGroup { slot: status.slot });
    require!(!status.is_forwarded, AlreadyForwarded { slot: status.slot });
    Ok(())
}

/// F3: a validator asks for the proof of its head, of `slot`, if it lacks that proof.
pub fn check_proof_query(slot: Slot, has_proof: bool) -> Result<(), ForwardingRejection> {
    require!(!has_proof, ProofHeld { slot });
    require!(slot != Slot::GENESIS, GenesisBlock);
    Ok(())
}

/// F3, F5, A6: iterates over the validators that `node` asks for a proof of `slot`. Each validator asks the next ones
/// by id, so that a sole holder is asked too.
pub fn iter_proof_sources(config: &Config, node: NodeId, slot: Slot) -> impl Iterator<Item = NodeId> + use<> {
    let validator_count = config.validator_count;
    let (first_index, query_count) = if is_urgent_requester(config, node, slot) {
        let index = derive_index(config.seed, "proof source", &[node.0.into(), slot.0], validator_count as usize);
        (index as u32, URGENT_QUERY_COUNT.min(validator_count))
    } else {
        (node.0 + 1, VALIDATOR_QUERY_COUNT.min(validator_count - 1))
    };
    (first_index..first_index + query_count).map(move |index| NodeId(index % validator_count))
}

/// F4: only a small proof is sent without a request. A large one is offered, because most recipients have it or are
/// about to.
pub fn check_proof_push(config: &Config) -> Result<(), ForwardingRejection> {
    require!(config.has_small_proofs(), LargeProof { byte_count: config.proof_wire_bytes });
    Ok(())
}

/// F4: returns whether `node` has no time for an offer and a request, because its bid or its block must follow the
/// proof of `slot`. A small proof reaches the proposer inside the bids.
pub fn is_urgent_requester(config: &Config, node: NodeId, slot: Slot) -> bool {
    config.is_builder(node) || (!config.has_small_proofs() && config.is_proposer_candidate(slot + 1, node))
}

/// F5: only a proof relay asks the next proposer for a missing proof, and only for a large one.
#[inline]
pub fn check_proposer_query(
    config: &Config,
    slot: Slot,
    is_relay: impl FnOnce() -> bool,
) -> Result<(), ForwardingRejection> {
    require!(!config.has_small_proofs(), SmallProof { byte_count: config.proof_wire_bytes });
    require!(is_relay(), NotRelay { slot });
    Ok(())
}

/// F5: the `proposer` of `slot` answers such a query if an upload that begins at `start` ends by the start of that slot.
/// Returns that end.
pub fn check_proof_upload(
    config: &Config,
    proposer: NodeId,
    slot: Slot,
    start: NodeTime,
) -> Result<NodeTime, ForwardingRejection> {
    let sent_at = start + config.get_upload_time(proposer, config.proof_wire_bytes as usize);
    let slot_start = config.get_slot_start(slot);
    require!(sent_at <= slot_start, UplinkBusy { sent_at, slot_start });
    Ok(sent_at)
}

/// F6: a proof relay sends a gossiped proof only if gossip may not deliver it by the deadline. Returns the earliest time
/// to send it.
pub fn check_gossip_fallback(
    config: &Config,
    slot: Slot,
    received_at: NodeTime,
    is_relay: impl FnOnce() -> bool,
) -> Result<NodeTime, ForwardingRejection> {
    let early_deadline = crate::views::get_early_deadline(config, slot);
    require!(received_at > early_deadline, LeftToGossip { received_at, early_deadline });
    require!(is_relay(), NotRelay { slot });
    Ok(config.get_observation_deadline(slot))
}

/// F7: returns the time until a node counts and forwards a proof, or the `gossip` message that may complete one. Under
/// `whole` the last chunk causes the forwarding. Under `announced` each chunk is forwarded unverified.
#[inline]
pub fn get_verification_delay(config: &Config, gossip: Option<&GossipMessage>) -> Nanos {
    let is_verified = gossip.is_none_or(|message| config.gossip.mode == GossipMode::Whole && message.is_bulk());
    if is_verified { config.proof_verification_time } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_group_reaches_every_other_in_two_steps() {
        for group_count in 1..=40 {
            for origin in 0..group_count {
                let first_step: Vec<_> = iter_successor_groups(origin, group_count).chain([origin]).collect();
                let second_step =
                    first_step.iter().flat_map(|&index| iter_successor_groups(index, group_count).chain([index]));
                let reached: std::collections::BTreeSet<_> = second_step.collect();
                assert_eq!(reached.len(), group_count, "from group {origin} of {group_count}");
            }
        }
    }
}
