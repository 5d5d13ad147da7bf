//! Separates a message's bulk data from the rest, so that a transport sends and receives it without copying.

use bytes::Bytes;
use slotsim_types::{Blob, Config, GossipMessage, Message, Proof, RepairMessage};

/// Returns the zeros that bring a proof to its wire size.
pub fn create_proof_padding(config: &Config) -> Bytes {
    vec![0; (config.proof_wire_bytes as usize).saturating_sub(Proof::WIRE_SIZE)].into()
}

/// Returns the data that the recipient verifies against a commitment (P1).
pub fn get_fragment_data(message: &mut Message) -> Option<&mut Blob> {
    match message {
        Message::Gossip(GossipMessage::Chunk(fragment))
        | Message::Shard(fragment)
        | Message::ShardRange(fragment)
        | Message::Repair(RepairMessage::Shard(fragment))
        | Message::PayloadChunk(fragment) => Some(&mut fragment.data),
        Message::Twin(message) => get_fragment_data(message),
        Message::ProofGossip(gossip) => match &mut gossip.message {
            GossipMessage::Chunk(padding) => Some(&mut padding.data),
            _ => None,
        },
        _ => None,
    }
}
