//! What a trace records of a message.

use crate::{
    Aggregate, Announcement, BlockRef, Config, Digest, Fragment, GossipMessage, Hashed, Header, Message, Slot,
    Statement, StatementKind, View,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;

/// A message without its contents. `docs/guides/inspecting.md` lists the kinds.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    Saveable
)]
pub struct MessageSummary {
    pub kind: String,
    /// The slot of the block or payload that the message concerns.
    pub slot: Option<Slot>,
    pub block_id: Option<Digest>,
    /// Of a chunk or a shard.
    pub index: Option<u32>,
    /// The view that an observation reports, or the one that a bid or block claims for its parent.
    pub view: Option<View>,
    pub bid_value: Option<u64>,
    pub signer_count: Option<u32>,
    pub byte_count: u32,
}

impl MessageSummary {
    pub fn new(config: &Config, message: &Message) -> MessageSummary {
        MessageSummary { byte_count: message.get_wire_size(config) as u32, ..summarize_message(message) }
    }
}

fn summarize_message(message: &Message) -> MessageSummary {
    match message {
        Message::Bid(bid) => summarize_header("bid", &bid.header),
        Message::Relay { announcement, .. } | Message::Announcement(announcement) => {
            summarize_announcement(announcement)
        }
        Message::RelayAcknowledgement(_) => create_summary("relay_acknowledgement", None),
        Message::Attestation(attestation) => summarize_statement(&attestation.statement, ""),
        Message::LateVote(_, attestation, _) => summarize_statement(&attestation.statement, ""),
        Message::Aggregate(aggregate) => summarize_aggregate(aggregate, "_aggregate"),
        Message::Gossip(GossipMessage::Chunk(chunk)) => summarize_fragment("chunk", chunk),
        Message::Gossip(message) => create_summary("gossip_control", message.get_payload_id().map(|id| id.slot)),
        Message::Shard(shard) => summarize_fragment("shard", shard),
        Message::RetrievalPart(part) => summarize_fragment("shard_part", &part.fragment),
        Message::PushPause(_) => create_summary("gossip_control", None),
        Message::ShardRange(range) => summarize_fragment("shard_range", range),
        Message::ShardRequest(payload)
        | Message::SampleRequest { payload, .. }
        | Message::RetrievalPartRequest { payload, .. }
        | Message::ShardPushRequest { payload, .. } => create_summary("shard_request", payload.slot),
        Message::PayloadRequest { payload, .. } => create_summary("payload_request", payload.slot),
        Message::ShardDenial(payload) => create_summary("shard_denial", payload.slot),
        Message::RebuildStarted(payload) => create_summary("rebuild_started", payload.slot),
        Message::PayloadChunk(chunk) => summarize_fragment("retrieved_chunk", chunk),
        Message::ProofRequest(block) | Message::ProofQuery(block) => summarize_block("proof_request", *block),
        Message::ProofOffer(block) => summarize_block("proof_offer", *block),
        Message::ProofPrefix(proof) => summarize_block("proof_prefix", proof.claim.block),
        // The suffix completes the proof.
        Message::ProofSuffix(block) => summarize_block("proof", *block),
        Message::ProofGossip(gossip) => match &gossip.message {
            GossipMessage::Chunk(chunk) => summarize_fragment("proof_chunk", chunk),
            message => create_summary("proof_gossip_control", message.get_payload_id().map(|id| id.slot)),
        },
        Message::SyncRequest { .. } | Message::HeadRequest { .. } => create_summary("sync_request", None),
        Message::SyncResponse(_) | Message::HeadResponse { .. } => create_summary("sync_response", None),
        Message::SnapshotRequest { .. }
        | Message::Snapshot(_)
        | Message::SnapshotAttestation(_)
        | Message::SnapshotCertificateRequest
        | Message::SnapshotCertificate(_) => create_summary("snapshot", None),
        Message::Heartbeat(slot) => create_summary("heartbeat", *slot),
        Message::ObservationDemand(slot) => create_summary("observation_demand", *slot),
        Message::Twin(message) => summarize_message(message),
        Message::Repair(_) => create_summary("repair", None),
    }
}

fn summarize_announcement(announcement: &Announcement) -> MessageSummary {
    match announcement {
        Announcement::Block(block) | Announcement::BlockWithEvidence(block, _) => {
            summarize_header("block", &block.bid.header)
        }
        Announcement::PrevoteCertificate(certificate, _) | Announcement::VoteCertificate(certificate, _) => {
            summarize_aggregate(certificate, "_certificate")
        }
        Announcement::Proof(proof) => summarize_block("proof", proof.claim.block),
        Announcement::ObservationRequest(slot) => create_summary("observation_request", *slot),
        Announcement::Observations(aggregates) => {
            create_summary("observations", aggregates.iter().map(|aggregate| aggregate.statement.block.slot).max())
        }
    }
}

fn create_summary(kind: &str, slot: impl Into<Option<Slot>>) -> MessageSummary {
    MessageSummary { kind: kind.into(), slot: slot.into(), ..MessageSummary::default() }
}

fn summarize_block(kind: &str, block: BlockRef) -> MessageSummary {
    MessageSummary { block_id: Some(block.id), ..create_summary(kind, block.slot) }
}

fn summarize_fragment(kind: &str, fragment: &Fragment) -> MessageSummary {
    MessageSummary { index: Some(fragment.index), ..create_summary(kind, fragment.payload.slot) }
}

fn summarize_header(kind: &str, header: &Hashed<Header>) -> MessageSummary {
    let summary = summarize_block(kind, BlockRef { slot: header.slot, id: *header.get_digest() });
    MessageSummary { view: Some(header.get_claimed_view()), bid_value: Some(header.bid_value), ..summary }
}

fn summarize_statement(statement: &Statement, kind_suffix: &str) -> MessageSummary {
    let name = match statement.kind {
        StatementKind::Prevote => "prevote",
        StatementKind::Vote => "vote",
        StatementKind::Observation(_) | StatementKind::UncertifiedView(_) => "observation",
    };
    let summary = summarize_block(&format!("{name}{kind_suffix}"), statement.block);
    MessageSummary { view: statement.kind.get_view(), ..summary }
}

fn summarize_aggregate(aggregate: &Aggregate, kind_suffix: &str) -> MessageSummary {
    let signer_count = Some(aggregate.signers.len() as u32);
    MessageSummary { signer_count, ..summarize_statement(&aggregate.statement, kind_suffix) }
}
