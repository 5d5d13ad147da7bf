//! The builder: routes each input to its parts, then lets them act on the new state.

mod bidder;
mod early_requests;
mod executor;
mod mempool;
mod publisher;
mod shard_supply;
mod snapshots;

use crate::chain::ChainChange;
use crate::follower::{Follower, send_read_result};
use crate::payloads::Requester;
use crate::proof_receiver::ProofInput;
use crate::samples::{self, CustodyPart};
use crate::{Protocol, demand, proofs};
use slotsim_spec::bidding::{PublicationRejection, check_publication};
use slotsim_types::{
    Announcement, Context, Event, Input, Message, Node, NodeId, NodeTime, Payload, PayloadId, ReadPurpose, ReadResult,
    RepairMessage, Snapshot, Status, Timer,
};
use std::sync::Arc;

pub struct Builder {
    follower: Follower,
    executor: executor::Executor,
    mempool: mempool::Mempool,
    bidder: bidder::Bidder,
    publisher: publisher::Publisher,
    /// The value of the latest [`Event::ExecutionLag`].
    is_lagging: bool,
    shard_supply: shard_supply::ShardSupply,
}

#[deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]
impl Builder {
    pub fn new(protocol: &Arc<Protocol>, node: NodeId) -> Builder {
        Builder {
            follower: Follower::new(protocol, node),
            executor: executor::Executor::default(),
            mempool: mempool::Mempool::default(),
            bidder: bidder::Bidder::default(),
            publisher: publisher::Publisher::default(),
            is_lagging: false,
            shard_supply: shard_supply::ShardSupply::default(),
        }
    }

    fn handle_message(&mut self, context: &mut Context, from: NodeId, received_at: NodeTime, message: Message) {
        let follower = &mut self.follower;
        match message {
            Message::Gossip(message) => {
                let completion = follower.payloads.gossip.handle_message(context, from, received_at, message);
                if !follower.handle_completion(context, completion) {
                    return;
                }
            }
            Message::Announcement(announcement) => {
                if let Announcement::Observations(aggregates) = &announcement {
                    self.bidder.add_evidence(context, follower, aggregates);
                }
                follower.import_announcement(context, from, received_at, announcement);
            }
            Message::RelayAcknowledgement(id) => return self.publisher.handle_acknowledgement(follower, from, id),
            Message::SampleRequest { payload, validator } => {
                if context.config.is_validator(validator)
                    && let Some(shard) = follower.payloads.derive_shard(context, &payload, validator)
                {
                    let part = if validator == from { CustodyPart::Whole } else { CustodyPart::Sample };
                    let response = samples::create_response(context, &shard, part);
                    context.send(from, response);
                }
                return;
            }
            Message::ShardPushRequest { payload, validators } => {
                self.shard_supply.add_request(context, follower, from, payload, &validators);
                return self.shard_supply.advance(context, follower);
            }
            Message::SnapshotRequest { root, page_index } => {
                return self.executor.serve_snapshot_page(context, from, &root, page_index);
            }
            Message::SnapshotCertificate(Some(certificate)) => {
                self.executor.snapshot_search.add_certificate(context, from, &certificate)
            }
            Message::Repair(RepairMessage::SnapshotPart(part)) => {
                follower.payloads.handle_snapshot_part(context, from, *part)
            }
            Message::Snapshot(page) => self.executor.import_snapshot_page(context, from, *page),
            Message::Transfer(transfer) if context.config.is_builder(from) => {
                return self.mempool.add_transfer(transfer);
            }
            Message::ProofQuery(block) => proofs::handle_query(context, &mut follower.chain, from, &block),
            Message::Shard(shard) => follower.payloads.handle_shard(context, from, &shard),
            Message::SyncRequest { after_slot, target } => {
                follower.chain.serve_sync_request(context, from, after_slot, &target)
            }
            Message::SyncResponse(segment) => follower.chain.handle_sync_response(context, from, &segment, received_at),
            Message::ProofRequest(block) => follower.chain.serve_proof_request(context, from, &block),
            Message::ProofGossip(gossip) => {
                follower.receive_proof(context, from, received_at, ProofInput::Gossip(gossip))
            }
            Message::ProofOffer(block) => follower.handle_proof_offer(context, from, &block),
            Message::PayloadRequest { payload, part } => {
                follower.payloads.handle_payload_request(context, from, payload, part)
            }
            Message::RebuildStarted(payload) => follower.payloads.handle_rebuild_started(context, from, &payload),
            Message::PayloadChunk(chunk) => follower.payloads.handle_chunk(context, from, chunk),
            Message::Transfer(_) | Message::SnapshotCertificate(None) => {}
            // These are for validators, or for the fault wrapper.
            Message::Bid(_)
            | Message::Relay { .. }
            | Message::Attestation(_)
            | Message::Aggregate(_)
            | Message::ShardRequest(_)
            | Message::ShardRange(_)
            | Message::Sample(_)
            | Message::Heartbeat(_)
            | Message::ObservationDemand(_)
            | Message::Repair(_)
            | Message::SnapshotAttestation(_)
            | Message::SnapshotCertificateRequest
            | Message::ProofPrefix(_)
            | Message::ProofSuffix(_)
            | Message::SecretProof(_)
            | Message::Twin(_) => {}
        }
        self.advance(context);
    }

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        let follower = &mut self.follower;
        match timer {
            Timer::Bid(slot) if !self.bidder.is_timer_pending(slot) => return,
            Timer::Deadline(slot) if !follower.is_deadline_pending(slot) => return,
            Timer::Bid(_) => self.bidder.handle_timer(context),
            Timer::Deadline(_) => {
                follower.handle_deadline(context);
                self.publisher.handle_deadline(context);
                self.executor.handle_deadline(context);
                self.shard_supply.handle_deadline();
                self.mempool.handle_deadline(context, self.executor.get_saved_state());
            }
            Timer::Broadcast(id) => return self.publisher.handle_broadcast_timer(context, follower, id),
            Timer::EarlyRequests(slot) => {
                return early_requests::request_missing_data(context, follower, slot);
            }
            Timer::Shards => return self.publisher.send_shards(context, follower, &mut self.executor),
            Timer::ObservationDemand(slot) => demand::handle_timer(context, &follower.chain, slot),
            Timer::Gossip(timer) => follower.payloads.gossip.handle_timer(context, timer),
            Timer::Sync(request_id) => follower.chain.handle_sync_timer(context, request_id),
            Timer::Proof(timer, slot) => follower.handle_proof_timer(context, timer, slot),
            Timer::Retrieval(timer_id) => follower.payloads.handle_timer(context, timer_id),
            Timer::SlotStart(_)
            | Timer::Batch(_)
            | Timer::ObservationCollection(_)
            | Timer::Sampling(_)
            | Timer::Repair
            | Timer::Uploads
            | Timer::RepairCollection(_)
            | Timer::EarlyBlock(_) => unreachable!("a builder does not set {timer:?}"),
            Timer::Fault(_) => {}
        }
        self.advance(context);
    }

    fn advance(&mut self, context: &mut Context) {
        let follower = &mut self.follower;
        while let Some(change) = follower.poll_change(context) {
            let ChainChange::Imported { block, payload, builder } = change else { continue };
            match check_publication(context.node, builder, payload, |payload| self.bidder.find_payload(payload)) {
                Ok(encoded) => self.publisher.publish_block(context, follower, block, encoded),
                Err(PublicationRejection::OtherBuilder { .. }) => {
                    early_requests::schedule_early_requests(context, payload.slot)
                }
                Err(PublicationRejection::UnknownPayload { .. }) => {}
            }
        }
        // Each part looks for the payloads that it needs, and requests them again at a later input if they are absent.
        follower.payloads.results.clear();
        self.shard_supply.advance(context, follower);
        self.executor.advance(context, follower);
        let is_lagging = self.executor.find_state(&follower.chain.tree.get_head().block.pre_state).is_none();
        if std::mem::replace(&mut self.is_lagging, is_lagging) != is_lagging {
            context.report(Event::ExecutionLag { is_lagging });
        }
        self.bidder.advance(context, follower, &mut self.executor, &self.mempool);
    }
}

impl Node for Builder {
    #[deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        let follower = &mut self.follower;
        match input {
            Input::Message { from, received_at, message } => {
                return self.handle_message(context, from, received_at, message);
            }
            Input::Start(stored) => {
                follower.start(context, stored.as_deref());
                self.executor.start(context, follower, stored.and_then(|stored| stored.snapshot));
                self.bidder.handle_timer(context);
            }
            Input::ClockStepped => {
                follower.set_deadline_timer(context);
                self.bidder.set_timer(context);
            }
            Input::Timer(timer) => return self.handle_timer(context, timer),
            Input::Flushed => {
                follower.chain.handle_flushed(context);
                follower.update_readiness();
            }
            Input::ProofComputed(block) => self.publisher.publish_proof(context, follower, &mut self.executor, &block),
            Input::ReadCompleted { purpose: ReadPurpose::Replay, result: ReadResult::Chain(segment) } => {
                self.executor.handle_replay_read(segment)
            }
            Input::TransferSubmitted(transfer) => return self.mempool.submit_transfer(context, transfer),
            Input::PayloadRequested(payload) => follower.payloads.retrieve(context, payload, Requester::Client, &[]),
            Input::ReadCompleted { purpose: ReadPurpose::Serve(peer), result } => {
                send_read_result(context, peer, result)
            }
            Input::ReadCompleted { purpose: ReadPurpose::Replay | ReadPurpose::ServePart { .. }, .. }
            | Input::BackgroundCompleted(_) => unreachable!("a builder requests no {input:?}"),
            // A builder has no shards in custody.
            Input::ShardLost(_) | Input::ShardFound(_) => {}
        }
        self.advance(context);
    }

    fn is_timer_obsolete(&self, timer: Timer) -> bool {
        match timer {
            Timer::Broadcast(id) => self.publisher.is_broadcast_finished(id),
            timer => self.follower.is_timer_obsolete(timer),
        }
    }

    fn find_payload(&self, id: &PayloadId) -> Option<Payload> {
        self.follower.payloads.get_payload(id)
    }

    fn get_status(&self) -> Status {
        self.follower.get_status()
    }

    fn get_saved_state(&self) -> Option<Snapshot> {
        self.executor.get_saved_state().cloned()
    }
}
