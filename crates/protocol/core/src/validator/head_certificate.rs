//! O7: passes a certificate that few validators may hold to the next proposer, and from there to the builders.
//!
//! One honest validator that is locked on a block which they lack can deny their block a quorum.

use crate::chain::Chain;
use slotsim_spec::{ProposerRules, views};
use slotsim_types::{Announcement, Bitmap, BlockRef, Context, Message, NodeId, Slot};

/// Returns the head's certificate if O7 applies at the deadline of `slot`.
pub fn find_announcement(chain: &Chain, slot: Slot) -> Option<Announcement> {
    views::needs_head_certificate(slot, chain.tree.get_head().reference.slot, chain.get_tip_slot())
        .then(|| Announcement::PrevoteCertificate(chain.tree.get_head_certificate().clone(), None))
}

/// Every candidate gets it, because the one that lacks this head may take itself for the proposer (S3). So do
/// those of the slot after, in case the next slot has no block.
pub fn send_to_candidates(context: &mut Context, chain: &Chain, slot: Slot) {
    let (Some(announcement), node) = (find_announcement(chain, slot), context.node) else { return };
    let config = context.config;
    let candidates: Bitmap =
        [slot + 1, slot + 2].into_iter().flat_map(|slot| config.iter_proposer_candidates(slot)).collect();
    for candidate in candidates.iter().filter(|&candidate| candidate != node) {
        context.send(candidate, Message::Announcement(announcement.clone()));
        if let Some(announcement) = chain.find_tip_announcement() {
            context.send(candidate, Message::Announcement(announcement));
        }
    }
}

/// Makes a candidate ask each sender for a certified `block` that it lacks. The first senders may be withholding it.
pub fn request_missing_block(context: &mut Context, chain: &Chain, sender: NodeId, block: BlockRef) {
    if block.slot > chain.tree.get_head().reference.slot && chain.tree.find_entry(&block).is_none() {
        let (config, slot) = (context.config, context.get_slot());
        if context.now >= config.get_observation_deadline(slot) && config.is_proposer_candidate(slot + 1, context.node)
        {
            context.send(sender, Message::SyncRequest { after_slot: block.slot - 1, target: block });
        }
    }
}
