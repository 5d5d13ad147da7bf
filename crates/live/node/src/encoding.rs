//! Separates a message's bulk data from the rest, so that a transport sends and receives it without copying.

use bytes::Bytes;
use slotsim_types::{Blob, Config, GossipMessage, MAX_PROOF_SYSTEM_COUNT, Message, Proof, RepairMessage};

/// The zeros that bring a proof to its wire size.
pub struct ProofPadding {
    zeros: Bytes,
    /// The wire size of each system's proof.
    system_sizes: [usize; MAX_PROOF_SYSTEM_COUNT],
}

impl ProofPadding {
    pub fn new(config: &Config) -> ProofPadding {
        ProofPadding {
            zeros: vec![0; (config.proof_wire_bytes as usize).saturating_sub(Proof::WIRE_SIZE)].into(),
            system_sizes: std::array::from_fn(|index| config.get_proof_system_costs(index as u8).0 as usize),
        }
    }

    pub fn get_max_length(&self) -> usize {
        self.zeros.len()
    }

    /// Returns `None` unless `message` carries a proof.
    pub fn find_padding(&self, message: &Message) -> Option<Bytes> {
        let sizes =
            message.get_proof()?.iter_signatures().filter_map(|(index, _)| self.system_sizes.get(usize::from(index)));
        Some(self.zeros.slice(..sizes.sum::<usize>().saturating_sub(Proof::WIRE_SIZE).min(self.zeros.len())))
    }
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
