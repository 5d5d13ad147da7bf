//! S3: in the two slots after one without a certified block, the first candidate that is up proposes.

use crate::follower::Follower;
use slotsim_spec::{ProposerRules, auction::list_timeouts};
use slotsim_state::Saveable;
use slotsim_types::{Announcement, Bitmap, Block, Config, Context, Expiry, Message, NodeId, NodeTime, Slot, Timer};
use std::sync::Arc;

#[derive(Default, Saveable)]
pub struct Takeover {
    /// The current and the next slot, if an earlier candidate has sent a heartbeat for it.
    yielded_slots: Vec<Slot>,
    /// The current and the next slot, if any other candidate has sent a heartbeat for it.
    contested_slots: Vec<Slot>,
    /// The slot of this validator's latest acknowledged block, and the members of the groups that answered in time.
    acknowledgements: (Slot, Bitmap),
    /// The latest slot in which this validator ranks below every other candidate.
    demoted_slot: Option<Slot>,
    /// The slot after the latest observation deadline, and the slot of the head at that deadline.
    head_at_deadline: Option<(Slot, Slot)>,
}

impl Takeover {
    pub fn handle_heartbeat(&mut self, context: &Context, from: NodeId, slot: Slot) {
        let candidates = context.config.iter_proposer_candidates(slot);
        if candidates.take_while(|&candidate| candidate != context.node).any(|candidate| candidate == from)
            && !self.yielded_slots.contains(&slot)
        {
            self.yielded_slots.push(slot);
        }
        if context.config.is_proposer_candidate(slot, from) && !self.contested_slots.contains(&slot) {
            self.contested_slots.push(slot);
        }
        self.prune_heartbeats(context.get_slot());
    }

    /// Records that `relay` has acknowledged this validator's block of `slot`. Round trips to the groups of a quorum
    /// before the prevote deadline show that this validator receives in time, even if the block gets no prevotes.
    pub fn handle_block_acknowledgement(&mut self, context: &Context, follower: &Follower, relay: NodeId, slot: Slot) {
        let config = context.config;
        if relay == context.node || !config.is_validator(relay) || context.now >= config.get_prevote_deadline(slot) {
            return;
        }
        if self.acknowledgements.0 != slot {
            self.acknowledgements = (slot, Bitmap::default());
        }
        // This validator may be the only relay of its own group.
        for node in [relay, context.node] {
            for &member in &follower.protocol.groups.get_group(node).members {
                self.acknowledgements.1.insert(member);
            }
        }
    }

    /// Called at the observation deadline before `slot`. Ranks this validator last in `slot` if its block of
    /// `proposed_slot` is the only one of the previous slot, has no certificate and was not acknowledged in time. It may
    /// receive messages too late to collect prevotes, which its heartbeat would not show.
    pub fn handle_deadline(&mut self, context: &mut Context, follower: &Follower, slot: Slot, proposed_slot: Slot) {
        let tree = &follower.chain.tree;
        let head_slot = tree.get_head().reference.slot;
        let is_acknowledged =
            self.acknowledgements.0 == proposed_slot && context.config.is_quorum(&self.acknowledgements.1);
        let has_failed = proposed_slot + 1 == slot
            && !is_acknowledged
            && head_slot < proposed_slot
            && tree.get_slot_entries(proposed_slot).len() == 1;
        self.demoted_slot = has_failed.then_some(slot);
        if has_failed && context.config.allows_takeover(slot, tree.get_expected_parent(slot)) {
            context.set_timer(get_demotion_end(context.config, slot), Timer::SlotStart(slot));
        }
        self.head_at_deadline = Some((slot, head_slot));
    }

    /// Restores this validator's rank if no block of `slot` has arrived by half of the prevote deadline, because the
    /// candidate to which it yielded may be unable to propose.
    pub fn expire_demotion(&mut self, context: &Context, follower: &Follower, slot: Slot) {
        if self.is_demoted(slot)
            && context.now >= get_demotion_end(context.config, slot)
            && follower.chain.tree.get_slot_entries(slot).is_empty()
        {
            self.demoted_slot = None;
        }
    }

    pub fn is_demoted(&self, slot: Slot) -> bool {
        self.demoted_slot == Some(slot)
    }

    /// Returns whether S3 applies to `slot`, another candidate ranks above this one, and that one's heartbeat may be
    /// delayed: this validator is demoted, or it received its head's certificate only after the deadline.
    pub fn may_lack_heartbeat(&self, context: &Context, follower: &Follower, slot: Slot) -> bool {
        let (config, tree) = (context.config, &follower.chain.tree);
        let is_head_late =
            self.head_at_deadline.is_some_and(|known| known.0 == slot && known.1 < tree.get_head().reference.slot);
        config.allows_takeover(slot, tree.get_expected_parent(slot))
            && if self.is_demoted(slot) {
                config.iter_proposer_candidates(slot).any(|candidate| candidate != context.node)
            } else {
                is_head_late && config.get_scheduled_proposer(slot) != context.node
            }
    }

    /// Also forgets the heartbeats that arrived while this clock was ahead. Their senders may be down when that slot comes.
    pub fn prune_heartbeats(&mut self, current_slot: Slot) {
        for slots in [&mut self.yielded_slots, &mut self.contested_slots] {
            slots.retain(|slot| (current_slot..=current_slot + 1).contains(slot));
        }
    }

    /// Returns whether this validator should propose `slot`, given its head and the heartbeats so far.
    pub fn is_proposer(&self, context: &Context, follower: &Follower, slot: Slot) -> bool {
        let mut proposers = context.config.iter_proposers(slot, follower.chain.tree.get_expected_parent(slot));
        proposers.any(|proposer| proposer == context.node) && !self.has_yielded(context, follower, slot)
    }

    /// Returns whether a candidate that ranks above this one has sent a heartbeat for `slot`.
    pub fn has_heartbeat(&self, slot: Slot) -> bool {
        self.yielded_slots.contains(&slot) || (self.is_demoted(slot) && self.contested_slots.contains(&slot))
    }

    /// Returns whether S3 applies to `slot` and a candidate that ranks above this one is up.
    pub fn has_yielded(&self, context: &Context, follower: &Follower, slot: Slot) -> bool {
        self.has_heartbeat(slot) && context.config.allows_takeover(slot, follower.chain.tree.get_expected_parent(slot))
    }

    pub fn expire_history(&mut self, expiry: Expiry) {
        if expiry.covers_slot(self.acknowledgements.0) {
            self.acknowledgements = Default::default();
        }
        self.demoted_slot.take_if(|slot| expiry.covers_slot(*slot));
        self.head_at_deadline.take_if(|(slot, _)| expiry.covers_slot(*slot));
    }
}

fn get_demotion_end(config: &Config, slot: Slot) -> NodeTime {
    config.get_slot_start(slot) + list_timeouts(config)[1]
}

/// Tells the other candidates of `slot` that this one is up, unless it cannot propose.
pub fn send_heartbeats(context: &mut Context, follower: &Follower, slot: Slot) {
    let config = context.config;
    // R2 and R3: observations of slot r + 1 are the first that can end a recovery.
    let can_sign = follower.get_restart_slot().is_none_or(|restart_slot| slot >= restart_slot + 2);
    if can_sign && config.allows_takeover(slot, follower.chain.tree.get_expected_parent(slot)) {
        send_to_other_candidates(context, slot, Message::Heartbeat(slot));
    }
}

/// Sends `block` to the other candidates in one hop if S3 applies, because one of them may have a higher head.
pub fn send_block(context: &mut Context, block: &Arc<Block>, parent: &Block) {
    if context.config.allows_takeover(block.slot, parent) {
        send_to_other_candidates(context, block.slot, Message::Announcement(Announcement::Block(block.clone())));
    }
}

fn send_to_other_candidates(context: &mut Context, slot: Slot, message: Message) {
    let node = context.node;
    for candidate in context.config.iter_proposer_candidates(slot).filter(|&candidate| candidate != node) {
        context.send(candidate, message.clone());
    }
}
