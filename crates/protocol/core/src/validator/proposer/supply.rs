//! A5: what a proposer sends beside a `proven` block, so that `late` validators can prevote it without a request. A
//! request and its response would add two hops to the block's two.

use super::support::BidAssessment;
use slotsim_spec::supply;
use slotsim_types::{Announcement, Bitmap, Context, Message};
use std::sync::Arc;

/// Has the `late` validators sent their shards, if the quorum needs those validators. Every builder is asked, because
/// all but one may withhold, and that one may still be rebuilding the payload.
pub fn supply_shards(context: &mut Context, assessment: &BidAssessment) {
    let status = assessment.get_status(context);
    let Ok(validators) = supply::check_shard_supply(&status).map(Arc::new) else { return };
    let payload = assessment.parent.block.get_payload_id();
    for builder in context.config.iter_builders() {
        context.send(builder, Message::ShardPushRequest { payload, validators: validators.clone() });
    }
    if supply::needs_proposer_shards(&status)
        && let Some(payload) = assessment.follower.payloads.get_payload(&payload)
        && let Some(encoded) = context.encode_payload(&payload)
    {
        validators.iter().for_each(|validator| context.send(validator, Message::Shard(encoded.get_shard(validator))));
    }
}

/// Returns the parent's large proof and the validators that have it, if the quorum may need others.
pub fn find_needed_proof(context: &Context, assessment: &BidAssessment) -> Option<(Announcement, Bitmap)> {
    let proof = assessment.parent.get_proof()?;
    let holders = supply::check_proof_supply(&assessment.get_status(context)).ok()?;
    Some((Announcement::Proof(proof.clone()), holders))
}
