//! What validators and builders have in common: following the chain, holding payloads and serving both to peers.

use crate::chain::{Chain, ChainChange};
use crate::demand::{self, RequestedSlots};
use crate::early_proof_chunks::EarlyProofChunks;
use crate::head_query::HeadQuery;
use crate::payloads::{Payloads, Requester};
use crate::periodic_timer::TimerSequence;
use crate::proof_receiver::{ProofInput, ProofReceiver};
use crate::{Protocol, proofs};
use slotsim_gossip::{Completion, PayloadGossip};
use slotsim_spec::recovery;
use slotsim_state::Saveable;
use slotsim_types::{
    Announcement, Context, Event, Expiry, Input, Message, Nanos, NodeId, NodeTime, Output, Read, ReadPurpose,
    ReadResult, Slot, StatementKind, Status, StoredState, Timer,
};
use std::sync::Arc;

#[derive(Saveable)]
pub struct Follower {
    #[saveable(environment)]
    pub protocol: Arc<Protocol>,
    pub chain: Chain,
    pub payloads: Payloads,
    pub proof_receiver: ProofReceiver,
    early_proof_chunks: EarlyProofChunks,
    /// The slot of the highest snapshot that a validator knows to be certified (C3).
    pub certified_snapshot_slot: Slot,
    /// R1: the slot r, until the node shows the records of a vote certificate above it.
    restart_slot: Option<Slot>,
    /// The end of the lease (V7) on disk at the restart, which is the lower bound of r.
    stored_lease_slot: Slot,
    /// R3: present from a restart until the visible tip has reached the heads of the validators.
    head_query: Option<Box<HeadQuery>>,
    deadline_timers: TimerSequence,
    pub requested_observations: RequestedSlots,
}

impl Follower {
    pub fn new(protocol: &Arc<Protocol>, node: NodeId) -> Follower {
        Follower {
            protocol: protocol.clone(),
            chain: Chain::new(&protocol.genesis, protocol.omits_records),
            payloads: Payloads::new(PayloadGossip::new(protocol.overlay.clone(), &protocol.config, node)),
            proof_receiver: ProofReceiver::new(protocol, node),
            early_proof_chunks: EarlyProofChunks::default(),
            certified_snapshot_slot: Slot::GENESIS,
            restart_slot: None,
            stored_lease_slot: Slot::GENESIS,
            head_query: None,
            deadline_timers: TimerSequence::default(),
            requested_observations: RequestedSlots::default(),
        }
    }

    pub fn start(&mut self, context: &mut Context, stored: Option<&StoredState>) {
        if let Some(stored) = stored {
            self.chain.restore(&stored.working_set);
            self.stored_lease_slot = stored.working_set.safety.lease_slot;
            self.restart_slot = Some(self.compute_restart_slot(context));
            self.head_query = Some(Box::new(HeadQuery::new(context)));
        }
        context.report(Event::Started { saved_slot: self.get_status().saved_slot, is_restart: stored.is_some() });
        if stored.is_some() {
            context.report(Event::ChainRestored(self.chain.tree.get_tip().reference));
        }
        if self.stored_lease_slot > Slot::GENESIS {
            context.report(Event::LeaseRestored(self.stored_lease_slot));
        }
        self.payloads.gossip.start(context);
        if let Some(gossip) = &mut self.proof_receiver.gossip {
            gossip.start(context);
        }
        self.schedule_next_deadline(context);
    }

    /// C1, C5: reads the snapshot block of the restored tip's interval unless the node knows its certificate, so that
    /// a validator resumes C2 and C3, and a builder keeps the pre-state when its replay reaches that block. Without
    /// retention a missed snapshot delays no deletion and does not affect readiness.
    pub fn read_open_snapshot_block(&self, context: &mut Context) {
        let interval = context.config.get_snapshot_interval();
        let first_slot = Slot(self.chain.get_tip_slot().0 / interval * interval);
        if context.config.custody_retention_slots.is_some() && self.certified_snapshot_slot < first_slot {
            let read = Read::Chain { after_slot: first_slot - 1, limit: 1 };
            context.outputs.push(Output::Read { purpose: ReadPurpose::SnapshotBlock, read });
        }
    }

    fn compute_restart_slot(&self, context: &Context) -> Slot {
        recovery::compute_restart_slot(context.get_slot(), self.stored_lease_slot)
    }

    /// Returns the lowest slot whose shard a validator must hold and repair (C4).
    pub fn get_custody_start(&self, config: &slotsim_types::Config) -> Slot {
        config.get_custody_start(self.chain.get_tip_slot(), self.certified_snapshot_slot)
    }

    pub fn get_restart_slot(&self) -> Option<Slot> {
        self.restart_slot
    }

    pub fn get_status(&self) -> Status {
        let is_caught_up = self.restart_slot.is_none() && self.head_query.is_none();
        Status {
            is_caught_up,
            is_ready: is_caught_up,
            saved_slot: self.chain.get_visible_tip_slot() - 1,
            missing_shard_count: 0,
            buffered_item_count: self.chain.get_buffered_item_count() + self.payloads.get_buffered_item_count(),
        }
    }

    pub fn update_readiness(&mut self) {
        self.restart_slot.take_if(|slot| recovery::is_caught_up(*slot, self.chain.get_visible_tip_slot()));
        self.head_query.take_if(|query| query.confirms_tip(self.chain.get_visible_tip_slot()));
    }

    /// Does the work of every observation deadline that does not depend on the role.
    pub fn handle_deadline(&mut self, context: &mut Context) {
        // A clock that was ahead at the restart has put r too high. A correct clock at any later time gives a valid r.
        self.restart_slot = self.restart_slot.map(|slot| slot.min(self.compute_restart_slot(context)));
        if let Some(query) = &mut self.head_query {
            query.send_requests(context, self.restart_slot.is_none());
        }
        let slot = context.get_slot();
        self.chain.prune(slot);
        self.chain.discard_stale_blocks(context);
        if let Some(gossip) = &mut self.proof_receiver.gossip {
            gossip.prune(context, slot - 1);
            self.early_proof_chunks.prune(slot);
        }
        self.payloads.prune(context, slot, &self.chain.tree.get_head().block.get_payload_id());
        self.schedule_next_deadline(context);
    }

    /// The next observation deadline derives from the clock, so the sequence follows a clock that steps.
    fn schedule_next_deadline(&mut self, context: &mut Context) {
        let slot = context.get_slot();
        let slot = if context.now < context.config.get_observation_deadline(slot) { slot } else { slot + 1 };
        let deadline = context.config.get_observation_deadline(slot);
        self.deadline_timers.set_timer(context, slot, deadline, Timer::Deadline(slot));
        demand::set_timer(context, slot);
    }

    pub fn handle_clock_step(&mut self, context: &mut Context, step: Nanos) {
        let slot = self.deadline_timers.get_slot();
        let deadline = context.config.get_observation_deadline(slot);
        self.deadline_timers.handle_clock_step(context, step, deadline, Timer::Deadline(slot));
        demand::set_timer(context, slot);
    }

    /// O5: returns whether, as far as this node knows, no node needs the observations of `slot`.
    pub fn can_omit_observations(&self, config: &slotsim_types::Config, slot: Slot) -> bool {
        self.protocol.voting_rule.observes_on_demand(config)
            && self.chain.is_slot_complete(config, slot)
            && !self.requested_observations.contains(slot)
    }

    pub fn is_timer_obsolete(&self, timer: Timer) -> bool {
        match timer {
            Timer::Gossip(timer) => self.payloads.gossip.is_timer_obsolete(timer),
            Timer::ObservationDemand(slot) | Timer::EarlyRequests(slot) => {
                self.chain.is_slot_complete(&self.protocol.config, slot)
            }
            _ => false,
        }
    }

    /// See [`TimerSequence::accept_timer`].
    pub fn accept_deadline_timer(&mut self, now: NodeTime, slot: Slot) -> bool {
        self.deadline_timers.accept_timer(now, slot)
    }

    /// Returns the next change of the chain, after starting or ending the transfers that it concerns.
    pub fn poll_change(&mut self, context: &mut Context) -> Option<ChainChange> {
        let change = self.chain.changes.pop_front()?;
        match change {
            ChainChange::Imported { block, payload, builder } if payload.slot + 1 >= context.get_slot() => {
                let completion = self.payloads.gossip.expect_payload(context, payload, builder);
                self.handle_completion(context, completion);
                // Two bids of one builder can name one payload, and the first block may have left the tree.
                if self.payloads.gossip.get_payload(&payload).is_some() {
                    self.chain.tree.mark_payload_received(&payload, context.now);
                }
                if let Some(gossip) = &mut self.proof_receiver.gossip {
                    gossip.expect_proof(context, block, builder);
                    for (from, chunk) in self.early_proof_chunks.take_chunks(block) {
                        self.receive_proof(context, from, context.now, ProofInput::Gossip(chunk));
                    }
                }
                if self.chain.tree.find_entry(&block).is_some_and(|entry| entry.proof.is_some()) {
                    proofs::schedule_forwarding(context, payload.slot);
                }
            }
            // P4: nothing keeps requesting a no-op's payload.
            ChainChange::Discarded(payload) => self.payloads.finish_retrieval(context, &payload),
            _ => {}
        }
        Some(change)
    }

    /// Returns whether there was a completion.
    pub fn handle_completion(&mut self, context: &mut Context, completion: Option<Completion>) -> bool {
        let Some(Completion { payload, received_at }) = completion else { return false };
        self.chain.tree.mark_payload_received(&payload, received_at);
        self.payloads.finish_retrieval(context, &payload);
        true
    }

    pub fn import_announcement(
        &mut self,
        context: &mut Context,
        from: NodeId,
        received_at: NodeTime,
        announcement: Announcement,
    ) {
        match announcement {
            Announcement::Block(block) | Announcement::BlockWithEvidence(block, _) => {
                self.chain.import_block(context, from, block, received_at)
            }
            Announcement::PrevoteCertificate(certificate, hint) => {
                self.chain.import_certificate(context, from, certificate, hint.as_deref(), StatementKind::Prevote)
            }
            Announcement::VoteCertificate(certificate, hint) => {
                self.chain.import_certificate(context, from, certificate, hint.as_deref(), StatementKind::Vote)
            }
            Announcement::Proof(proof) => self.receive_proof(context, from, received_at, ProofInput::Forwarded(proof)),
            Announcement::Observations(aggregates) => {
                aggregates.iter().for_each(|aggregate| self.chain.fetch_observed_block(context, from, aggregate))
            }
            Announcement::ObservationRequest(slot) => self.requested_observations.insert(context, slot),
        }
    }

    pub fn receive_proof(&mut self, context: &mut Context, from: NodeId, received_at: NodeTime, input: ProofInput) {
        self.proof_receiver.receive_input(context, &self.protocol.groups, &mut self.chain, (from, received_at), input);
    }

    /// Handles the inputs that both roles treat alike, and ignores the rest.
    pub fn handle_input(&mut self, context: &mut Context, input: Input) {
        match input {
            Input::Message { from, received_at, message } => self.handle_message(context, from, received_at, message),
            Input::Timer(Timer::Gossip(timer)) => self.payloads.gossip.handle_timer(context, timer),
            Input::Timer(Timer::ObservationDemand(slot)) if self.protocol.voting_rule.has_demands(context.config) => {
                demand::handle_timer(context, &self.chain, slot)
            }
            Input::Timer(Timer::Sync(request_id)) => self.chain.handle_sync_timer(context, request_id),
            Input::Timer(Timer::Proof(timer, slot)) => {
                self.proof_receiver.handle_timer(context, &self.protocol.groups, &mut self.chain, timer, slot)
            }
            Input::Timer(Timer::Retrieval(timer_id)) => self.payloads.handle_timer(context, timer_id),
            Input::PayloadRequested(payload) => self.payloads.retrieve(context, payload, Requester::Client, &[]),
            Input::ReadCompleted { purpose: ReadPurpose::SnapshotBlock, result: ReadResult::Chain(Some(segment)) } => {
                let block = segment.blocks.into_iter().find(|block| context.config.is_snapshot_block(block));
                self.chain.restore_snapshot_block(block)
            }
            Input::ReadCompleted { purpose: ReadPurpose::Serve(peer), result } => match result {
                ReadResult::Chain(Some(segment)) => context.send(peer, Message::SyncResponse(Arc::new(segment))),
                ReadResult::Shard(Some(shard)) => context.send(peer, Message::Shard(shard)),
                ReadResult::Chain(None) | ReadResult::Shard(None) => {}
            },
            _ => {}
        }
    }

    fn handle_message(&mut self, context: &mut Context, from: NodeId, received_at: NodeTime, message: Message) {
        match message {
            Message::SyncRequest { after_slot, target } => {
                self.chain.serve_sync_request(context, from, after_slot, &target)
            }
            Message::SyncResponse(segment) => self.chain.handle_sync_response(context, from, &segment, received_at),
            Message::HeadRequest { started_at } => {
                let certificate = self.chain.tree.get_head_certificate().clone();
                context.send(from, Message::HeadResponse { started_at, certificate });
            }
            Message::HeadResponse { started_at, certificate } => {
                if let Some(query) = &mut self.head_query {
                    query.add_response(context, from, started_at, &certificate);
                }
                self.update_readiness();
            }
            Message::ProofRequest(block) => self.chain.serve_proof_request(context, from, &block),
            Message::ProofQuery(block) => {
                proofs::handle_query(context, &self.protocol.groups, &mut self.chain, from, &block)
            }
            Message::ProofGossip(gossip) => match gossip.proof.as_ref().map(|proof| proof.claim.block) {
                Some(block)
                    if block.slot > self.chain.get_tip_slot() && self.chain.tree.find_entry(&block).is_none() =>
                {
                    self.early_proof_chunks.add_chunk(context, block, from, gossip)
                }
                _ => self.receive_proof(context, from, received_at, ProofInput::Gossip(gossip)),
            },
            Message::ProofOffer(block) => {
                proofs::handle_offer(context, &self.protocol.groups, &mut self.chain, from, &block)
            }
            Message::PayloadRequest { payload, part } => {
                self.payloads.handle_payload_request(context, from, payload, part)
            }
            Message::RebuildStarted(payload) => self.payloads.handle_rebuild_started(context, from, &payload),
            Message::PayloadChunk(chunk) => self.payloads.handle_chunk(context, from, chunk),
            Message::ShardDenial(payload) => self.payloads.handle_denial(context, from, &payload),
            Message::Shard(shard) => self.payloads.handle_shard(context, from, &shard),
            Message::RetrievalPart(part) => self.payloads.handle_retrieval_part(context, from, *part),
            _ => {}
        }
    }

    pub fn expire_history(&mut self, context: &Context, expiry: Expiry) {
        self.chain.expire_history(context, expiry);
        self.payloads.expire_history(context, expiry);
        self.requested_observations.expire_history(expiry);
    }
}
