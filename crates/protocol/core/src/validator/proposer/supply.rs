//! A5: what a proposer sends beside a `proven` block, so that `late` validators can prevote it without a request. A
//! request and its response would add two hops to the block's two.

use super::{observations::ObservationCollection, support::BidAssessment};
use crate::chain::Entry;
use crate::follower::Follower;
use slotsim_types::{
    Announcement, Availability, Bitmap, Config, Context, Evidence, Fragment, Message, Nanos, NodeId, Slot, View,
};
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
        && observations.get_viewers(head, View::Timely).len() < config.get_quorum()
    {
        for validator in observations.get_viewers(head, View::Late).iter() {
            context.send(validator, Message::Announcement(Announcement::Observations(evidence.clone())));
        }
    }
}

/// Has the `late` validators sent their shards, if the quorum needs those validators. Every builder is asked, because
/// all but one may withhold, and that one may still be rebuilding the payload. Returns the shards that follow the block.
pub fn supply_shards(context: &mut Context, assessment: &BidAssessment) -> Vec<Fragment> {
    let validators = Arc::new(assessment.get_viewers(View::Late));
    let is_conclusive = assessment.is_conclusive(context.config);
    // False observations can make evidence conclusive. Under `sampling`, the `late` validators' own requests then
    // suffice only if the builders that they asked hold the payload.
    let has_other_source = context.config.availability == Availability::Full
        || (!assessment.get_other_bidders(View::Timely).is_empty() && assessment.has_every_bidder_payload());
    if validators.is_empty() || (has_other_source && is_conclusive) || assessment.has_payload_spread(context.config) {
        return Vec::new();
    }
    let payload = assessment.parent.block.get_payload_id();
    for builder in context.config.iter_builders() {
        context.send(builder, Message::ShardPushRequest { payload, validators: validators.clone() });
    }
    // The shards are up to twice the payload, so the proposer's own uplink is the last resort.
    if assessment.needs_own_shards(context)
        && !is_conclusive
        && let Some(payload) = assessment.follower.payloads.get_payload(&payload)
        && let Some(encoded) = context.encode_payload(&payload)
    {
        let recipients = list_remaining_recipients(context, assessment.parent, &validators);
        return validators.iter().chain(recipients).map(|validator| encoded.get_shard(validator)).collect();
    }
    Vec::new()
}

/// Returns the other validators outside `late_validators`, if the uplink can deliver every shard of `parent` in time. A
/// false observer reports `timely` without its shard, and the quorum needs it if a further validator is slow. Under
/// `full`, gossip brings it the payload.
fn list_remaining_recipients(context: &Context, parent: &Entry, late_validators: &Bitmap) -> Vec<NodeId> {
    let config = context.config;
    let send_offset = context.now - config.get_slot_start(context.get_slot());
    if config.availability == Availability::Full
        || !can_send_shards(context, parent, config.validator_count as usize, send_offset)
    {
        return Vec::new();
    }
    config.iter_validators().filter(|&node| node != context.node && !late_validators.contains(node)).collect()
}

/// Returns the time one delay bound before the observation deadline of `entry`.
pub fn get_early_arrival_deadline(config: &Config, entry: &Entry) -> Nanos {
    config.get_observation_deadline(entry.reference.slot) - config.get_delay_bound()
}

/// Returns whether this validator had the payload of `entry` one delay bound before the deadline.
pub fn is_payload_early(config: &Config, entry: &Entry) -> bool {
    entry.payload_received_at.is_some_and(|time| time <= get_early_arrival_deadline(config, entry))
}

/// Returns whether `shard_count` shards of `parent` arrive by the prevote deadline if they are sent `send_offset` into the slot.
pub fn can_send_shards(context: &Context, parent: &Entry, shard_count: usize, send_offset: Nanos) -> bool {
    let config = context.config;
    let shard_length = config.get_shard_length(parent.block.payload_length);
    let transfer_time = config.get_upload_time(context.node, shard_count * shard_length as usize)
        + config.get_slow_start_time(shard_length.into());
    send_offset + config.get_delay_bound() / 3 + transfer_time <= config.timing.prevote_deadline
}

/// Returns the parent's large proof and the validators that have it, if the quorum of `slot` may need others. After a
/// slot without a certified block that is assumed, because faulty validators may have claimed to be `timely`.
pub fn find_needed_proof(context: &Context, assessment: &BidAssessment, slot: Slot) -> Option<(Announcement, Bitmap)> {
    let (config, parent) = (context.config, assessment.parent);
    let proof = parent.get_proof().filter(|_| !config.has_small_proofs())?;
    let is_needed = parent.reference.slot + 1 < slot
        || !(assessment.get_viewers(View::Late).is_empty() || assessment.is_conclusive(config));
    is_needed.then(|| (Announcement::Proof(proof.clone()), assessment.get_viewers(View::Timely)))
}
