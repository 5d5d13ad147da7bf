//! Finds the payload or the proof that a message publishes.

use slotsim_types::{Message, PayloadId, Slot};

pub fn get_published_payload(message: &Message) -> Option<&PayloadId> {
    match message {
        Message::Gossip(message) => message.get_payload_id(),
        Message::Shard(fragment) | Message::ShardRange(fragment) | Message::PayloadChunk(fragment) => {
            Some(&fragment.payload)
        }
        Message::RebuildStarted(payload) => Some(payload),
        _ => None,
    }
}

/// Returns the slot of the proof that `message` carries or gossips, outside a bid or a block.
pub fn get_published_proof_slot(message: &Message) -> Option<Slot> {
    match message {
        Message::ProofGossip(gossip) => gossip.message.get_payload_id().map(|id| id.slot),
        _ => message.get_proof().map(|proof| proof.claim.block.slot),
    }
}
