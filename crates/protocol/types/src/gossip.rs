//! Messages and timers of payload gossip.

use crate::{Config, Fragment, PayloadId, Proof, Slot};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;
use std::sync::Arc;

/// The largest [`crate::GossipConfig::stripe_count`].
pub const MAX_STRIPE_COUNT: u32 = 16;

/// A set of stripes: stripe `i` is bit `i`. Chunk `c` of a payload belongs to stripe `c % stripe_count`.
pub type StripeMask = u16;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub enum GossipMessage {
    Chunk(Fragment),
    /// `segmented`: asks for an `Offer` of each of `stripes`, now or when the recipient completes it.
    Query {
        payload: PayloadId,
        stripes: StripeMask,
    },
    /// `segmented`: the sender holds every chunk of `stripes`.
    Offer {
        payload: PayloadId,
        stripes: StripeMask,
    },
    /// `segmented`: requests chunk `first_index + i * stripe_count` for each bit `i` of `chunks`.
    Request {
        payload: PayloadId,
        first_index: u32,
        chunks: u64,
    },
    /// `segmented`: asks the recipient to push this stripe of future payloads, or renews that subscription.
    Subscribe(u8),
    Unsubscribe(u8),
    /// `whole`: the gossipsub control messages of the same names.
    Graft,
    Prune,
    IHave(PayloadId),
    IWant(PayloadId),
    IDontWant(PayloadId),
    /// `announced`: the sender holds this chunk. The response is a `Request` for it alone.
    ChunkAnnouncement {
        payload: PayloadId,
        index: u32,
    },
    /// Mesh modes: from a backup relay to the publisher, which responds with every chunk.
    BackupRequest(PayloadId),
}

impl GossipMessage {
    /// Returns the payload that this message is about, if any.
    pub fn get_payload_id(&self) -> Option<&PayloadId> {
        match self {
            GossipMessage::Chunk(Fragment { payload, .. })
            | GossipMessage::Query { payload, .. }
            | GossipMessage::Offer { payload, .. }
            | GossipMessage::Request { payload, .. }
            | GossipMessage::ChunkAnnouncement { payload, .. }
            | GossipMessage::IHave(payload)
            | GossipMessage::IWant(payload)
            | GossipMessage::BackupRequest(payload)
            | GossipMessage::IDontWant(payload) => Some(payload),
            GossipMessage::Subscribe(_)
            | GossipMessage::Unsubscribe(_)
            | GossipMessage::Graft
            | GossipMessage::Prune => None,
        }
    }

    /// Returns whether this message carries payload bytes.
    pub fn is_bulk(&self) -> bool {
        matches!(self, GossipMessage::Chunk(_))
    }

    pub fn get_wire_size(&self, config: &Config) -> usize {
        match self {
            GossipMessage::Chunk(chunk) => chunk.get_chunk_wire_size(config),
            GossipMessage::Query { .. } | GossipMessage::Offer { .. } => PayloadId::WIRE_SIZE + size_of::<StripeMask>(),
            GossipMessage::Request { .. } => PayloadId::WIRE_SIZE + size_of::<u32>() + size_of::<u64>(),
            GossipMessage::ChunkAnnouncement { .. } => PayloadId::WIRE_SIZE + size_of::<u32>(),
            GossipMessage::IHave(_)
            | GossipMessage::IWant(_)
            | GossipMessage::IDontWant(_)
            | GossipMessage::BackupRequest(_) => PayloadId::WIRE_SIZE,
            GossipMessage::Subscribe(_)
            | GossipMessage::Unsubscribe(_)
            | GossipMessage::Graft
            | GossipMessage::Prune => 1,
        }
    }
}

/// A gossip message of the proof topic. Its [`PayloadId`] holds the slot and id of a block, and the size of a proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct ProofGossipMessage {
    pub message: GossipMessage,
    /// The signed claim that authenticates a chunk; `None` in a control message.
    pub proof: Option<Arc<Proof>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum GossipTimer {
    /// A repair round is due for the payload of `slot` whose commitment starts with `commitment_prefix`.
    Repair { slot: Slot, commitment_prefix: u32 },
    /// `whole`: the gossipsub heartbeat. `announced`: the timeout for the first chunk or announcement of a payload.
    Heartbeat,
    /// A request for what is missing of this slot's payloads must leave now to be answered by the deadline.
    Overdue(Slot),
}

const _: () = assert!(size_of::<GossipMessage>() <= size_of::<Fragment>() + 8 && size_of::<GossipTimer>() <= 16);

impl Config {
    /// Returns whether builders outnumber validators, whose uplinks then cannot bring every builder a payload in time.
    pub fn has_builder_majority(&self) -> bool {
        self.builder_count > self.validator_count
    }
}
