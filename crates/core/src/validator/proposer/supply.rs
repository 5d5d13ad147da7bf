//! A5: what a proposer sends beside a `proven` block, so that `late` validators can prevote it without a request. A
//! request and its response would add two hops to the block's two.

use super::support::{Prospect, has_payload_spread};
use slotsim_types::{Announcement, Bitmap, Context, Message, NodeId, Slot, View};
use std::sync::Arc;

/// Asks `builders`, which have bid `proven` and so hold the parent's payload, to send the `late` validators their
/// shards, if the quorum needs those validators. All are asked, because all but one may withhold.
pub fn request_shard_push(context: &mut Context, prospect: &Prospect, builders: impl Iterator<Item = NodeId>) {
    let validators = Arc::new(prospect.get_viewers(View::Late));
    if validators.is_empty()
        || prospect.is_conclusive(context.config)
        || has_payload_spread(context.config, prospect.parent)
    {
        return;
    }
    let payload = prospect.parent.block.get_payload_id();
    for builder in builders {
        context.send(builder, Message::ShardPushRequest { payload, validators: validators.clone() });
    }
}

/// Returns the parent's large proof and the validators that have it, if the quorum of `slot` may need others. After a
/// slot without a certified block that is assumed, because faulty validators may have claimed to be `timely`.
pub fn find_needed_proof(context: &Context, prospect: &Prospect, slot: Slot) -> Option<(Announcement, Bitmap)> {
    let (config, parent) = (context.config, prospect.parent);
    let proof = parent.get_proof().filter(|_| !config.has_small_proofs())?;
    let is_needed = parent.reference.slot + 1 < slot
        || !(prospect.get_viewers(View::Late).is_empty() || prospect.is_conclusive(config));
    is_needed.then(|| (Announcement::Proof(proof.clone()), prospect.get_viewers(View::Timely)))
}
