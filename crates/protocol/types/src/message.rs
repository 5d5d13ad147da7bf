//! Messages between nodes.

use crate::{
    Aggregate, Attestation, Bid, Bitmap, Block, BlockRef, ChainSegment, Config, Digest, Evidence, Fragment,
    GossipMessage, GossipMode, Header, NodeId, NodeTime, PayloadId, Priority, Proof, ProofGossipMessage, RepairMessage,
    ShardPart, Slot, SnapshotCertificate, SnapshotPage, Statement, VerificationHint,
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;
use std::{io, sync::Arc};

/// Bytes of transport framing that the link model adds to every message.
const FRAME_OVERHEAD_BYTES: usize = 64;

/// A proof up to this size is a control message, and travels inside the bids and the block that carry it.
const MAX_SMALL_PROOF_BYTES: u32 = 8192;

/// The most bytes of a shard in a [`Message::RetrievalPart`]. With its framing, a part fits in a connection's initial window.
pub const RETRIEVAL_PART_BYTES: usize = 8192;

/// A small item that its origin sends to every validator through relays.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub enum Announcement {
    /// Solicits prevotes.
    Block(Arc<Block>),
    /// Solicits votes.
    PrevoteCertificate(Arc<Aggregate>, Option<Arc<VerificationHint>>),
    VoteCertificate(Arc<Aggregate>, Option<Arc<VerificationHint>>),
    Proof(Arc<Proof>),
    /// Solicits the observations of a slot (O5).
    ObservationRequest(Slot),
    /// The aggregated observations of one slot, one aggregate per statement.
    Observations(Arc<Vec<Arc<Aggregate>>>),
    /// A `Block` with evidence for its parent's outcome, which the block's id and signatures do not cover (A2).
    BlockWithEvidence(Arc<Block>, Evidence),
}

/// Names an announcement among those of one origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct BroadcastId(pub u64);

/// The part of a payload that a retrieval needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub enum PayloadPart {
    /// The requester's own shard.
    Shard,
    Whole,
}

/// A message. Delivery is unreliable and unordered, and the sender is authenticated.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub enum Message {
    /// Between the second nodes of two members of a `fork`, so the core does not handle it. It must be the first variant.
    Twin(#[borsh(deserialize_with = "read_twin_message")] Box<Message>),
    /// From a builder to a proposer.
    Bid(Arc<Bid>),
    /// From an origin to a relay, which forwards it to the members of its group except `skipped`.
    Relay {
        id: BroadcastId,
        announcement: Announcement,
        skipped: Option<Arc<Bitmap>>,
    },
    RelayAcknowledgement(BroadcastId),
    /// From a relay to a member of its group, or from an origin to a builder.
    Announcement(Announcement),
    /// From a validator to a relay of its group.
    Attestation(Attestation),
    /// From a relay to the proposer that collects the statement.
    Aggregate(Arc<Aggregate>),
    Gossip(GossipMessage),
    /// A builder's push of the recipient's shard, or the response to a request.
    Shard(Fragment),
    /// Requests the recipient's own shard, as a sample or for a rebuild.
    ShardRequest(PayloadId),
    /// The response to a `ShardRequest` from a validator that has saved the slot and does not hold its shard.
    ShardDenial(PayloadId),
    /// Asks a builder for the shard of `validator`, which did not answer a request for a sample.
    SampleRequest {
        payload: PayloadId,
        validator: NodeId,
    },
    /// Asks the recipient to supply `part`, rebuilding the payload if necessary.
    PayloadRequest {
        payload: PayloadId,
        part: PayloadPart,
    },
    /// The recipient of a `PayloadRequest` will supply the part, after a rebuild if necessary.
    RebuildStarted(PayloadId),
    /// Part of the response to a `PayloadRequest` for the whole payload.
    PayloadChunk(Fragment),
    /// The response is an `Announcement::Proof`.
    ProofRequest(BlockRef),
    /// Requests the certified blocks above `after_slot`, towards `target` if the recipient has it.
    SyncRequest {
        after_slot: Slot,
        target: BlockRef,
    },
    SyncResponse(Arc<ChainSegment>),
    /// Asks a builder for a page of the state with this root.
    SnapshotRequest {
        root: Digest,
        page_index: u32,
    },
    Snapshot(Box<SnapshotPage>),
    /// From a candidate for proposer of this slot to the later candidates, which then do not take over (S3).
    /// Also from a recovering builder to the builders with higher indices, which then delay their recovery (C6).
    /// The slot is then that of its saved state.
    Heartbeat(Slot),
    /// F3 and F5: asks for the proof of this block, now or when the recipient obtains it.
    ProofQuery(BlockRef),
    /// F4: the sender holds the large proof of this block. The response, if any, is a `ProofRequest`.
    ProofOffer(BlockRef),
    /// A5: asks a builder to send each of `validators` its shard of `payload`, now or when it obtains the payload. Only a
    /// proposer may name other validators than itself.
    ShardPushRequest {
        payload: PayloadId,
        validators: Arc<Bitmap>,
    },
    Repair(RepairMessage),
    /// From the holder of a shard of a coded snapshot to a collector (C3). It is boxed because a second variant of the
    /// largest size would enlarge every message.
    SnapshotAttestation(Box<Attestation>),
    SnapshotCertificateRequest,
    /// From a collector to every validator, or the response to a request; `None` if the sender has no certificate.
    SnapshotCertificate(Option<Arc<SnapshotCertificate>>),
    /// From a `split-view` builder: all bytes of a proof except the last few. The recipient gets the proof when it has
    /// both this message and the `ProofSuffix`, so the core handles neither.
    ProofPrefix(Arc<Proof>),
    /// The last bytes of the proof of this block.
    ProofSuffix(BlockRef),
    /// P6: from a builder to the relay of a range of shards.
    ShardRange(Fragment),
    /// O5: asks the next proposer to request the observations of this slot, because the sender may need evidence.
    ObservationDemand(Slot),
    /// F6: gossip of a large proof.
    ProofGossip(Box<ProofGossipMessage>),
    /// R3: from a restarted node to a validator. `started_at` is the sender's clock at its start.
    HeadRequest {
        started_at: NodeTime,
    },
    /// The prevote certificate of the sender's head, with `started_at` of the request.
    HeadResponse {
        started_at: NodeTime,
        certificate: Arc<Aggregate>,
    },
    /// V8: from a validator to the proposer of this slot, a vote for the parent of that proposer's block, and the prevote
    /// for that block unless it goes through relays.
    LateVote(Slot, Box<Attestation>, Option<Box<Attestation>>),
    /// Requests a part of the recipient's own shard, for a client's retrieval that is overdue.
    RetrievalPartRequest {
        payload: PayloadId,
        part_index: u32,
    },
    /// The response to a `RetrievalPartRequest`. It has at most [`RETRIEVAL_PART_BYTES`] of a shard.
    RetrievalPart(Box<ShardPart>),
    /// `true` asks the recipient to send nothing of [`Priority::Bulk`] for two slots, and `false` ends that pause.
    PushPause(bool),
}

/// Refuses a nested [`Message::Twin`], whose depth a sender could otherwise choose.
fn read_twin_message<R: io::Read>(reader: &mut R) -> io::Result<Box<Message>> {
    let tag @ 1.. = u8::deserialize_reader(reader)? else {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a twin's message contains another one"));
    };
    let tag = [tag];
    let mut reader: &mut dyn io::Read = &mut io::Read::chain(&tag[..], reader);
    Box::deserialize_reader(&mut reader)
}

impl Config {
    /// Returns whether proofs travel inside bids and blocks. A larger proof is only named there, by its claim.
    pub fn has_small_proofs(&self) -> bool {
        self.proof_wire_bytes <= MAX_SMALL_PROOF_BYTES
    }

    /// F6: returns whether proofs travel through a gossipsub mesh, as payloads do, instead of through relays.
    pub fn has_gossiped_proofs(&self) -> bool {
        !self.has_small_proofs() && self.gossip.mode != GossipMode::Segmented
    }

    /// Returns the bytes that `proof` occupies on a link.
    #[inline]
    pub fn get_proof_wire_size(&self, proof: &Proof) -> usize {
        proof
            .iter_signatures()
            .map(|(index, _)| Proof::WIRE_SIZE.max(self.get_proof_system_costs(index).0 as usize))
            .sum()
    }

    /// Returns the bytes by which the proof that travels inside `header`, if any, exceeds its encoding.
    fn get_proof_padding(&self, header: &Header) -> usize {
        header.parent_proof.as_ref().map_or(0, |proof| match self.has_small_proofs() {
            true => self.get_proof_wire_size(proof) - Proof::WIRE_SIZE,
            false => size_of_val(&proof.systems.others[..]),
        })
    }
}

impl Fragment {
    /// Returns the number of [`Message::RetrievalPart`]s in which a validator sends this shard.
    pub fn get_retrieval_part_count(&self, config: &Config) -> u32 {
        self.get_shard_wire_size(config).div_ceil(RETRIEVAL_PART_BYTES) as u32
    }
}

fn sum_wire_sizes(aggregates: &[Arc<Aggregate>]) -> usize {
    aggregates.iter().map(|aggregate| aggregate.get_wire_size()).sum()
}

impl Announcement {
    /// Returns the block that this announces, with or without evidence.
    pub fn get_block(&self) -> Option<&Arc<Block>> {
        match self {
            Announcement::Block(block) | Announcement::BlockWithEvidence(block, _) => Some(block),
            _ => None,
        }
    }

    pub fn get_wire_size(&self, config: &Config) -> usize {
        match self {
            Announcement::Block(block) => block.get_wire_size() + config.get_proof_padding(block),
            Announcement::BlockWithEvidence(block, evidence) => {
                block.get_wire_size() + config.get_proof_padding(block) + sum_wire_sizes(evidence)
            }
            Announcement::PrevoteCertificate(certificate, hint) | Announcement::VoteCertificate(certificate, hint) => {
                certificate.get_wire_size() + hint.as_ref().map_or(0, |_| VerificationHint::WIRE_SIZE)
            }
            Announcement::Proof(proof) => config.get_proof_wire_size(proof),
            Announcement::ObservationRequest(_) => size_of::<Slot>(),
            Announcement::Observations(aggregates) => sum_wire_sizes(aggregates),
        }
    }
}

impl Message {
    /// Returns the bytes that the link model charges, which are the same for real and modelled contents.
    pub fn get_wire_size(&self, config: &Config) -> usize {
        FRAME_OVERHEAD_BYTES
            + match self {
                Message::Twin(message) => message.get_wire_size(config) - FRAME_OVERHEAD_BYTES,
                Message::Bid(bid) => bid.get_wire_size() + config.get_proof_padding(&bid.header),
                Message::Relay { announcement, skipped, .. } => {
                    size_of::<BroadcastId>()
                        + announcement.get_wire_size(config)
                        + skipped.as_ref().map_or(0, |skipped| skipped.get_wire_size())
                }
                Message::RelayAcknowledgement(_) => size_of::<BroadcastId>(),
                Message::Announcement(announcement) => announcement.get_wire_size(config),
                Message::Attestation(attestation) => Statement::WIRE_SIZE + attestation.signature.0.len(),
                Message::Aggregate(aggregate) => aggregate.get_wire_size(),
                Message::Gossip(message) => message.get_wire_size(config),
                Message::Shard(shard) => shard.get_shard_wire_size(config),
                Message::ShardRange(range) => range.get_shard_range_wire_size(config),
                Message::ShardRequest(_)
                | Message::ShardDenial(_)
                | Message::PayloadRequest { .. }
                | Message::RebuildStarted(_) => PayloadId::WIRE_SIZE,
                Message::SampleRequest { .. } => PayloadId::WIRE_SIZE + size_of::<NodeId>(),
                Message::RetrievalPartRequest { .. } => PayloadId::WIRE_SIZE + size_of::<u32>(),
                Message::RetrievalPart(part) => part.get_wire_size(config),
                Message::PushPause(_) => size_of::<bool>(),
                Message::PayloadChunk(chunk) => chunk.get_chunk_wire_size(config),
                Message::ProofRequest(_) | Message::ProofQuery(_) | Message::ProofOffer(_) => size_of::<BlockRef>(),
                Message::ProofPrefix(proof) => config.get_proof_wire_size(proof) - size_of::<BlockRef>(),
                Message::ProofSuffix(_) => size_of::<BlockRef>(),
                Message::ProofGossip(gossip) => {
                    gossip.message.get_wire_size(config) + gossip.proof.as_ref().map_or(0, |_| Proof::WIRE_SIZE)
                }
                Message::SyncRequest { .. } => size_of::<Slot>() + size_of::<BlockRef>(),
                Message::HeadRequest { .. } => size_of::<NodeTime>(),
                Message::HeadResponse { certificate, .. } => size_of::<NodeTime>() + certificate.get_wire_size(),
                Message::SyncResponse(segment) => {
                    let paddings = segment.blocks.iter().map(|block| config.get_proof_padding(block));
                    segment.get_wire_size() + paddings.sum::<usize>()
                }
                Message::SnapshotRequest { .. } => size_of::<Digest>() + size_of::<u32>(),
                Message::Snapshot(page) => page.get_wire_size(),
                Message::SnapshotAttestation(attestation) => Statement::WIRE_SIZE + attestation.signature.0.len(),
                Message::LateVote(_, vote, prevote) => {
                    (1 + usize::from(prevote.is_some())) * (Statement::WIRE_SIZE + vote.signature.0.len())
                }
                Message::SnapshotCertificateRequest => 0,
                Message::SnapshotCertificate(certificate) => certificate.as_ref().map_or(0, |it| it.get_wire_size()),
                Message::Heartbeat(_) | Message::ObservationDemand(_) => size_of::<Slot>(),
                Message::ShardPushRequest { validators, .. } => PayloadId::WIRE_SIZE + validators.get_wire_size(),
                Message::Repair(message) => message.get_wire_size(config),
            }
    }

    #[inline]
    pub fn get_priority(&self, config: &Config) -> Priority {
        match self {
            _ if self.is_gossip_chunk() => Priority::Bulk,
            Message::Shard(_) | Message::ShardRange(_) => Priority::Bulk,
            Message::RetrievalPartRequest { .. } | Message::RetrievalPart(_) | Message::PushPause(_) => {
                Priority::Retrieval
            }
            Message::Twin(message) => message.get_priority(config),
            Message::Repair(message) => message.get_priority(),
            Message::PayloadChunk(_) | Message::Snapshot(_) => Priority::Background,
            Message::SyncResponse(segment) if segment.blocks.len() > 8 => Priority::Background,
            _ if self.get_proof().is_some() && !config.has_small_proofs() => Priority::Bulk,
            _ => Priority::Control,
        }
    }

    /// Returns whether this is a gossiped chunk of a payload or a proof.
    #[inline]
    pub fn is_gossip_chunk(&self) -> bool {
        match self {
            Message::Gossip(message) => message.is_bulk(),
            Message::ProofGossip(gossip) => gossip.message.is_bulk(),
            _ => false,
        }
    }

    /// Returns the slot of the payload that this message requests or supplies outside gossip.
    pub fn get_retrieval_slot(&self) -> Option<Slot> {
        match self {
            Message::ShardRequest(payload)
            | Message::ShardDenial(payload)
            | Message::PayloadRequest { payload, .. }
            | Message::RetrievalPartRequest { payload, .. }
            | Message::RebuildStarted(payload) => Some(payload.slot),
            Message::RetrievalPart(part) => Some(part.fragment.payload.slot),
            Message::Shard(fragment) | Message::PayloadChunk(fragment) => Some(fragment.payload.slot),
            _ => None,
        }
    }

    /// Returns the announcement that this message carries, relayed or not.
    pub fn get_announcement(&self) -> Option<&Announcement> {
        match self {
            Message::Relay { announcement, .. } | Message::Announcement(announcement) => Some(announcement),
            _ => None,
        }
    }

    /// Returns the proof whose bytes this message carries, outside a bid or a block.
    pub fn get_proof(&self) -> Option<&Arc<Proof>> {
        match (self, self.get_announcement()) {
            (Message::ProofPrefix(proof), _) | (_, Some(Announcement::Proof(proof))) => Some(proof),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twin_message_is_decoded_unless_it_is_nested() {
        let twin = Message::Twin(Box::new(Message::Heartbeat(Slot(7))));
        let decode_again = |message: &Message| borsh::from_slice::<Message>(&borsh::to_vec(message).unwrap()).ok();
        assert_eq!(decode_again(&twin).as_ref(), Some(&twin));
        assert_eq!(decode_again(&Message::Twin(Box::new(twin))), None);
    }
}
