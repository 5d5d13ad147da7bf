//! A11: a validator that has seen data of a slot, but none of its blocks, fetches the certified one.
//!
//! A relay can acknowledge a block and not forward it. The proposer retries only until it has a quorum, so the other validators
//! behind that relay would be `late`, and would forward no chunk to their children.

use crate::chain::{BlockTree, Chain};
use slotsim_state::Saveable;
use slotsim_types::{BlockRef, Context, GossipMessage, Message, NodeId, Slot, Timer};

/// A response has the blocks of at most this many slots. A validator that is further behind needs a sync.
const MAX_REQUESTED_SLOTS: u64 = 4;

#[derive(Default, Saveable)]
pub struct MissingBlock {
    /// The slot whose timer is set.
    slot: Slot,
    /// The first sender of that slot's data, until it has been asked.
    source: Option<NodeId>,
}

/// Returns the slot in which `message` shows that there is a block.
#[inline]
fn find_data_slot(message: &Message) -> Option<Slot> {
    match message {
        Message::Gossip(GossipMessage::Chunk(data)) | Message::Shard(data) | Message::ShardRange(data) => {
            Some(data.payload.slot)
        }
        Message::ShardRequest(payload) => Some(payload.slot),
        _ => crate::proofs::find_carried_proof(message).map(|proof| proof.claim.block.slot),
    }
}

/// The data of `slot` can precede its start on a clock that is behind the proposer's, and no more of it may follow.
fn is_current_or_imminent(context: &Context, slot: Slot) -> bool {
    let current_slot = context.get_slot();
    slot == current_slot
        || (slot == current_slot + 1 && context.now > context.config.get_observation_deadline(current_slot))
}

impl MissingBlock {
    /// Call for every message. Until the prevote deadline, the proposer's retries may deliver the block.
    #[inline]
    pub fn record_message(&mut self, context: &mut Context, tree: &BlockTree, from: NodeId, message: &Message) {
        if let Some(slot) = find_data_slot(message)
            && slot > tree.get_highest_slot()
            && slot != self.slot
            && is_current_or_imminent(context, slot)
        {
            (self.slot, self.source) = (slot, Some(from));
            context.set_timer(context.config.get_prevote_deadline(slot).max(context.now), Timer::BlockRequest(slot));
        }
    }

    /// Asks the sender of the data, and after each timeout a validator that is drawn by stake.
    pub fn handle_timer(&mut self, context: &mut Context, chain: &Chain, slot: Slot) {
        let (config, node, tree) = (context.config, context.node, &chain.tree);
        let is_in_time = (config.get_slot_start(slot)..config.get_observation_deadline(slot)).contains(&context.now);
        if slot != self.slot || slot <= tree.get_highest_slot() || !is_in_time {
            return;
        }
        let counters = [node.0.into(), config.get_time_counter(context.now)];
        let source = self.source.take().unwrap_or_else(|| config.draw_validator_by_stake("block source", &counters));
        // For an unknown target, the response ends with the sender's head.
        let target = BlockRef { slot, ..BlockRef::default() };
        let after_slot = tree.get_head().reference.slot.max(slot - MAX_REQUESTED_SLOTS);
        if source != node && !chain.is_syncing() {
            context.send(source, Message::SyncRequest { after_slot, target });
        }
        context.set_timer(context.now + 2 * config.timing.relay_timeout, Timer::BlockRequest(slot));
    }

    pub fn prune(&mut self, slot: Slot) {
        if self.slot != slot {
            *self = MissingBlock::default();
        }
    }
}
