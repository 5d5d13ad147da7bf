//! A5: what a proposer sends beside a `proven` block, so that `late` validators can prevote it without a request. A
//! request and its response would add two hops to the block's two.

use super::observations::ObservationCollection;
use crate::chain::Entry;
use crate::follower::Follower;
use slotsim_strategy::{BidStatus, ParentStatus};
use slotsim_types::{Announcement, Availability, Bitmap, Context, Evidence, Fragment, Message, View};
use std::sync::Arc;

/// Sends the `late` validators the head's `evidence` if only `proven` has evidence and its quorum needs them. One that
/// lacks its shard then requests it from a signer, which under `full` holds the payload even if no builder does.
pub fn send_shard_sources(
    context: &mut Context,
    follower: &Follower,
    observations: &ObservationCollection,
    evidence: &Evidence,
) {
    let (config, head) = (context.config, follower.chain.tree.get_head().reference);
    if config.availability == Availability::Full
        && observations.find_evidence(head, View::Late).is_none()
        && !config.is_quorum(&observations.get_viewers(head, View::Timely))
    {
        for validator in observations.get_viewers(head, View::Late).iter() {
            context.send(validator, Message::Announcement(Announcement::Observations(evidence.clone())));
        }
    }
}

/// Has the `late` validators sent their shards, as the strategy plans it. Every builder is asked, because all but one may
/// withhold, and that one may still be rebuilding the payload. Returns the shards that follow the block.
pub fn supply_shards(
    context: &mut Context,
    follower: &Follower,
    parent: &Entry,
    status: &ParentStatus,
    bid: &BidStatus,
) -> Vec<Fragment> {
    let validators = Arc::new(status.late_observers.clone());
    if validators.is_empty() {
        return Vec::new();
    }
    let (supply, payload) = (follower.protocol.strategy.plan_shard_supply(status, bid), parent.block.get_payload_id());
    if supply.asks_builders {
        for builder in context.config.iter_builders() {
            context.send(builder, Message::ShardPushRequest { payload, validators: validators.clone() });
        }
    }
    if !supply.own_recipients.is_empty()
        && let Some(payload) = follower.payloads.get_payload(&payload)
        && let Some(encoded) = context.encode_payload(&payload)
    {
        return supply.own_recipients.into_iter().map(|validator| encoded.get_shard(validator)).collect();
    }
    Vec::new()
}

/// Returns the parent's large proof and the validators that have it, if the quorum may need others. After a slot without
/// a certified block that is assumed, because faulty validators may have claimed to be `timely`.
pub fn find_needed_proof(parent: &Entry, status: &ParentStatus, bid: &BidStatus) -> Option<(Announcement, Bitmap)> {
    let proof = parent.get_proof().filter(|_| !status.config.has_small_proofs())?;
    let is_needed =
        parent.reference.slot + 1 < status.slot || !(status.late_observers.is_empty() || status.is_conclusive(bid));
    is_needed.then(|| (Announcement::Proof(proof.clone()), status.timely_observers.clone()))
}
