//! Separates a message's bulk data from the rest, so that a transport sends and receives it without copying.

use anyhow::{Context, Result};
use bytes::Bytes;
use slotsim_machine::{EventKind, PendingEvent, QueuedEvent};
use slotsim_switch::{Packet, Route};
use slotsim_types::{
    Blob, Config, GossipMessage, Input, MAX_PROOF_SYSTEM_COUNT, Message, NodeTime, Proof, RepairMessage,
};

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

pub fn get_bulk_data(message: &mut Message) -> Option<&mut Blob> {
    match message {
        Message::Snapshot(page) => Some(&mut page.data),
        _ => get_fragment_data(message),
    }
}

/// Returns the event of the message in a packet of the switch.
pub fn decode_arrival(config: &Config, Packet { route, body }: &Packet) -> Result<QueuedEvent> {
    let Route { from, arrival: time, order, .. } = *route;
    let mut message: Message =
        borsh::from_slice(&body.encoding).with_context(|| format!("cannot decode a message of node {from}"))?;
    if let Some(data) = get_bulk_data(&mut message) {
        data.0 = body.data.clone();
    }
    let kind =
        EventKind::Arrival { wire_size: message.get_wire_size(config) as u32, priority: message.get_priority(config) };
    let input = Input::Message { from, received_at: NodeTime::ZERO, message };
    Ok(QueuedEvent { time, order, event: PendingEvent { input, kind } })
}
