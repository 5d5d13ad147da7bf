//! The data that a message carries or requests, as far as it can fill a downlink.

use slotsim_types::{
    Config, Context, GossipMessage, GossipMode, Message, NodeId, PayloadId, PayloadPart, Priority, RepairMessage,
    SNAPSHOT_PAGE_BYTES,
};

/// Returns whether `message` carries bytes of a payload, a large proof or a snapshot.
#[inline]
pub fn is_data(config: &Config, message: &Message) -> bool {
    matches!(message.get_priority(config), Priority::Bulk | Priority::Background)
        || matches!(message, Message::RetrievalPart(_))
}

/// Returns the priority and the approximate size of the response, if `message` requests data from `peer`.
/// The parts of a client's retrieval are not included, because they have their own window and precede all other data.
#[inline]
pub fn estimate_response(context: &Context, peer: NodeId, message: &Message) -> Option<(Priority, u64)> {
    let (config, node) = (context.config, context.node);
    let get_shard_bytes = |payload: &PayloadId, holder| match config.is_validator(holder) {
        true => u64::from(config.get_validator_shard_length(payload.length, holder)),
        false => 0,
    };
    let sum_shard_bytes = |payloads: &[PayloadId], holder| payloads.iter().map(|it| get_shard_bytes(it, holder)).sum();
    Some(match message {
        Message::Gossip(message) => (Priority::Bulk, estimate_gossip_response(config, message)?),
        Message::ProofGossip(gossip) => (Priority::Bulk, estimate_gossip_response(config, &gossip.message)?),
        Message::ProofRequest(_) if !config.has_small_proofs() => (Priority::Bulk, config.proof_wire_bytes.into()),
        Message::ShardRequest(payload) => (Priority::Bulk, get_shard_bytes(payload, peer)),
        Message::SampleRequest { payload, validator } => (Priority::Bulk, get_shard_bytes(payload, *validator)),
        Message::PayloadRequest { payload, part: PayloadPart::Shard } => {
            (Priority::Bulk, get_shard_bytes(payload, node))
        }
        Message::PayloadRequest { payload, part: PayloadPart::Whole } => (Priority::Background, payload.length.into()),
        Message::SnapshotRequest { .. } => (Priority::Background, SNAPSHOT_PAGE_BYTES.into()),
        Message::Repair(RepairMessage::Request(payloads)) => (Priority::Background, sum_shard_bytes(payloads, node)),
        Message::Repair(RepairMessage::ShardRequest(payloads)) => {
            (Priority::Background, sum_shard_bytes(payloads, peer))
        }
        Message::Repair(RepairMessage::SnapshotPartRequest { snapshot, .. }) => {
            let part_count = config.get_shard_part_count(snapshot, peer, node);
            (Priority::Background, get_shard_bytes(snapshot, peer) / u64::from(part_count.max(1)))
        }
        _ => return None,
    })
}

#[inline]
fn estimate_gossip_response(config: &Config, message: &GossipMessage) -> Option<u64> {
    match message {
        GossipMessage::Request { payload, first_index, chunks } => {
            Some(u64::from(chunks.count_ones()) * u64::from(config.get_chunk_length(payload.length, *first_index)))
        }
        GossipMessage::BackupRequest(payload) => Some(payload.length.into()),
        GossipMessage::IWant(payload) if config.gossip.mode == GossipMode::Whole => Some(payload.length.into()),
        _ => None,
    }
}
