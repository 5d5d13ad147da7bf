//! S3: in the two slots after one without a certified block, the first candidate that is up proposes.

use crate::follower::Follower;
use slotsim_spec::ProposerRules;
use slotsim_types::{Announcement, Block, Context, Message, NodeId, Slot};
use std::sync::Arc;

#[derive(Default)]
pub struct Takeover {
    /// The current and the next slot, if an earlier candidate has sent a heartbeat for it.
    yielded_slots: Vec<Slot>,
}

impl Takeover {
    pub fn handle_heartbeat(&mut self, context: &Context, from: NodeId, slot: Slot) {
        let candidates = context.config.iter_proposer_candidates(slot);
        if candidates.take_while(|&candidate| candidate != context.node).any(|candidate| candidate == from)
            && !self.yielded_slots.contains(&slot)
        {
            self.yielded_slots.push(slot);
            self.prune_heartbeats(context.get_slot());
        }
    }

    /// Also forgets the heartbeats that arrived while this clock was ahead. Their senders may be down when that slot comes.
    pub fn prune_heartbeats(&mut self, current_slot: Slot) {
        self.yielded_slots.retain(|slot| (current_slot..=current_slot + 1).contains(slot));
    }

    /// Returns whether this validator should propose `slot`, given its head and the heartbeats so far.
    pub fn is_proposer(&self, context: &Context, follower: &Follower, slot: Slot) -> bool {
        let mut proposers = context.config.iter_proposers(slot, follower.chain.tree.get_expected_parent(slot));
        proposers.any(|proposer| proposer == context.node) && !self.has_yielded(context, follower, slot)
    }

    pub fn has_heartbeat(&self, slot: Slot) -> bool {
        self.yielded_slots.contains(&slot)
    }

    /// Returns whether S3 applies to `slot` and an earlier candidate is up.
    pub fn has_yielded(&self, context: &Context, follower: &Follower, slot: Slot) -> bool {
        self.has_heartbeat(slot) && context.config.allows_takeover(slot, follower.chain.tree.get_expected_parent(slot))
    }
}

/// Tells the later candidates of `slot` that this one is up, unless it cannot propose.
pub fn send_heartbeats(context: &mut Context, follower: &Follower, slot: Slot) {
    let config = context.config;
    // R2 and R3: observations of slot r + 1 are the first that can end a recovery.
    let can_sign = follower.get_restart_slot().is_none_or(|restart_slot| slot >= restart_slot + 2);
    if can_sign && config.allows_takeover(slot, follower.chain.tree.get_expected_parent(slot)) {
        send_to_later_candidates(context, slot, Message::Heartbeat(slot));
    }
}

/// Sends `block` to the later candidates in one hop if S3 applies, because one of them may have a higher head.
pub fn send_block(context: &mut Context, block: &Arc<Block>, parent: &Block) {
    if context.config.allows_takeover(block.slot, parent) {
        send_to_later_candidates(context, block.slot, Message::Announcement(Announcement::Block(block.clone())));
    }
}

fn send_to_later_candidates(context: &mut Context, slot: Slot, message: Message) {
    let node = context.node;
    let candidates = context.config.iter_proposer_candidates(slot).skip_while(|&candidate| candidate != node);
    for candidate in candidates.filter(|&candidate| candidate != node) {
        context.send(candidate, message.clone());
    }
}
