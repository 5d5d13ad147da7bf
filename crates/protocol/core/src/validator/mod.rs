//! The validator: routes each input to its parts, then lets them act on the new state.

mod custody;
pub mod head_certificate;
mod missing_block;
mod outcome;
mod proposer;
mod recovery;
mod relay;
mod repair;
mod sampling;
mod snapshots;
mod voter;

use crate::chain::ChainChange;
use crate::follower::Follower;
use crate::payloads::RetrievalResult;
use crate::proof_receiver::{ProofInput, ProofReceiver};
use crate::round::Round;
use crate::uploads::UploadQueue;
use crate::{Protocol, proofs, shard_relay};
use slotsim_state::{LoadResult, Loader, Saveable, Saver};
use slotsim_types::{
    Announcement, Context, Expiry, Input, Message, Nanos, Node, NodeId, NodeTime, Payload, PayloadId, PrefetchStage,
    ReadPurpose, ReadResult, RepairMessage, SavedNode, Slot, Status, Timer, prefetch_value,
};
use std::sync::Arc;

#[derive(Saveable)]
pub struct Validator {
    id: NodeId,
    follower: Follower,
    voter: voter::Voter,
    relay: relay::Relay,
    custody: custody::Custody,
    sampler: sampling::Sampler,
    proposer: proposer::Proposer,
    snapshots: snapshots::SnapshotCustodian,
    uploads: UploadQueue,
    missing_block: missing_block::MissingBlock,
}

impl Validator {
    pub fn new(protocol: &Arc<Protocol>, node: NodeId) -> Validator {
        Validator {
            id: node,
            follower: Follower::new(protocol, node),
            voter: voter::Voter::default(),
            relay: relay::Relay::new(),
            custody: custody::Custody::new(),
            sampler: sampling::Sampler::default(),
            proposer: proposer::Proposer::default(),
            snapshots: snapshots::SnapshotCustodian::default(),
            uploads: UploadQueue::default(),
            missing_block: missing_block::MissingBlock::default(),
        }
    }

    fn handle_message(&mut self, context: &mut Context, from: NodeId, received_at: NodeTime, message: Message) {
        let follower = &mut self.follower;
        match message {
            Message::Gossip(message) => {
                let completion = follower.payloads.gossip.handle_message(context, from, received_at, message);
                if follower.handle_completion(context, completion) {
                    self.custody.repair.advance(context, follower);
                }
                if follower.payloads.results.is_empty() && !self.proposer.is_active() {
                    return;
                }
            }
            Message::Relay { id, announcement: Announcement::Proof(proof), skipped: None }
                if context.config.is_builder(from) =>
            {
                context.send(from, Message::RelayAcknowledgement(id));
                follower.receive_proof(context, from, received_at, ProofInput::Published(proof));
            }
            Message::Relay { id, announcement, skipped } => {
                if self.relay.forward_announcement(
                    context,
                    &follower.protocol,
                    from,
                    id,
                    &announcement,
                    skipped.as_deref(),
                ) {
                    self.handle_announcement(context, context.node, received_at, announcement);
                }
            }
            Message::Announcement(announcement) => self.handle_announcement(context, from, received_at, announcement),
            Message::Attestation(attestation) => {
                return self.relay.add_attestation(context, follower, from, attestation);
            }
            Message::RelayAcknowledgement(id) => {
                return self.proposer.handle_acknowledgement(context, follower, from, id);
            }
            Message::Aggregate(aggregate) => self.proposer.add_aggregate(context, follower, from, aggregate),
            Message::LateVote(slot, vote, prevote) => {
                return self.proposer.add_late_vote(context, follower, from, slot, *vote, prevote.as_deref());
            }
            Message::ProofQuery(block) => self.proposer.handle_proof_query(context, follower, from, block),
            Message::Bid(bid) => self.proposer.add_bid(context, follower, from, bid),
            Message::ObservationDemand(slot) => self.proposer.add_demand(context, from, slot),
            Message::Heartbeat(slot) => return self.proposer.takeover.handle_heartbeat(context, from, slot),
            Message::Repair(RepairMessage::SnapshotPartRequest { snapshot, part_index }) => {
                return self.snapshots.serve_shard_part(context, from, snapshot, part_index);
            }
            Message::Repair(RepairMessage::SnapshotPart(part)) => {
                follower.payloads.handle_snapshot_part(context, from, *part)
            }
            Message::Repair(message) => return self.custody.repair.handle_message(context, follower, from, message),
            Message::ShardRequest(id) if self.snapshots.is_snapshot(&id) => {
                return self.snapshots.serve_shard(context, from, id);
            }
            Message::Snapshot(_)
            | Message::SnapshotAttestation(_)
            | Message::SnapshotCertificateRequest
            | Message::SnapshotCertificate(_) => {
                return self.snapshots.handle_message(context, follower, from, message);
            }
            Message::ShardRequest(payload) => return self.custody.serve_shard(context, follower, from, payload),
            Message::RetrievalPartRequest { payload, part_index } => {
                return self.custody.serve_retrieval_part(context, from, payload, part_index);
            }
            Message::ShardRange(range) => {
                let Some(shard) = shard_relay::forward_shards(context, from, &range) else { return };
                return self.handle_message(context, from, received_at, Message::Shard(shard));
            }
            Message::Shard(shard) => {
                follower.payloads.handle_shard(context, from, &shard);
                if shard.index == context.node.0 {
                    self.custody.receive_shard(context, follower, from, shard, received_at);
                } else {
                    self.sampler.add_sample(context, &shard, received_at);
                }
            }
            message => follower.handle_input(context, Input::Message { from, received_at, message }),
        }
        self.advance(context);
    }

    fn handle_announcement(
        &mut self,
        context: &mut Context,
        from: NodeId,
        received_at: NodeTime,
        announcement: Announcement,
    ) {
        if let Some(round) = Round::from_announcement(&announcement) {
            self.relay.handle_solicitation(context, &self.follower, from, round);
            self.follower.chain.late_vote_sender.handle_solicitation(context, round);
        }
        if let Announcement::PrevoteCertificate(certificate, _) = &announcement {
            head_certificate::request_missing_block(context, &self.follower.chain, from, certificate.statement.block);
        }
        if let Announcement::Observations(aggregates) = &announcement {
            self.voter.handle_observations(context, aggregates);
            self.custody.handle_observations(context, aggregates);
        }
        if let Announcement::BlockWithEvidence(block, evidence) = &announcement {
            self.voter.outcome_check.add_attachment(block.get_ref(), evidence);
        }
        self.follower.import_announcement(context, from, received_at, announcement);
    }

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        match timer {
            Timer::Deadline(slot) if !self.follower.accept_deadline_timer(context.now, slot) => return,
            Timer::Deadline(slot) => self.handle_deadline(context, slot),
            Timer::Batch(timer_id) => return self.relay.handle_batch_timer(context, &self.follower.chain, timer_id),
            Timer::Broadcast(id) => return self.proposer.handle_broadcast_timer(context, &self.follower, id),
            Timer::ObservationCollection(slot) => self.proposer.request_observations(context, &self.follower, slot),
            Timer::ObservationDemand(slot) => {
                proofs::query_next_group(context, &self.follower.protocol.groups, &self.follower.chain, slot);
                self.custody.rebuild_missing_shards(context, &mut self.follower, slot);
                if !self.relay.is_observation_solicited(slot) {
                    self.follower.handle_input(context, Input::Timer(timer));
                }
                return;
            }
            Timer::BlockRequest(slot) => {
                return self.missing_block.handle_timer(context, &self.follower.chain, slot);
            }
            Timer::Sampling(slot) => return self.sampler.handle_timer(context, slot),
            Timer::Repair => self.custody.repair.handle_request_timer(context),
            Timer::RepairCollection(id) => return self.custody.repair.handle_collection_timer(context, id),
            Timer::SlotStart(_) => {}
            timer => self.follower.handle_input(context, Input::Timer(timer)),
        }
        self.advance(context);
    }

    fn handle_deadline(&mut self, context: &mut Context, slot: Slot) {
        // The timer is early only if the clock has stepped back, in which case it is set again.
        if context.now >= context.config.get_observation_deadline(slot) {
            self.voter.observe_slot(context, &mut self.follower, &mut self.custody, slot);
            head_certificate::send_to_candidates(context, &self.follower.chain, slot);
            ProofReceiver::add_unproven_blocks(&mut self.follower.chain, slot);
            proofs::schedule_query(context, &self.follower.chain);
            proofs::query_large_proof(context, &self.follower.protocol.groups, &self.follower.chain, slot);
            self.custody.request_missing_shards(context, &self.follower, slot);
            self.proposer.prepare_slot(context, &mut self.follower, slot + 1);
        }
        self.follower.handle_deadline(context);
        self.voter.correct_first_slot(context);
        self.relay.prune(context.get_slot());
        self.sampler.prune(context.get_slot());
        self.missing_block.prune(context.get_slot());
        self.custody.handle_deadline(context, &mut self.follower);
        self.proposer.prune(context.get_slot());
        self.snapshots.handle_deadline(context, &mut self.follower);
        if let Some(expiry) = Expiry::find(slot) {
            self.follower.expire_history(context, expiry);
            self.relay.expire_history(expiry);
            self.proposer.expire_history(expiry);
            self.uploads.expire_history(context);
        }
    }

    /// Sets every timer again that stands for a reading of the clock. A redundant `SlotStart` has no effect.
    fn handle_clock_step(&mut self, context: &mut Context, step: Nanos) {
        self.follower.handle_clock_step(context, step);
        self.proposer.handle_clock_step(&self.follower, step);
        let next_slot = context.get_slot() + 1;
        for slot in self.proposer.iter_duty_slots().filter(|&slot| slot > next_slot).chain([next_slot]) {
            context.set_timer(context.config.get_slot_start(slot), Timer::SlotStart(slot));
        }
        self.advance(context);
    }

    fn advance(&mut self, context: &mut Context) {
        let follower = &mut self.follower;
        while let Some(change) = follower.poll_change(context) {
            if let ChainChange::Imported { payload, .. } = change
                && payload.slot > context.get_slot()
            {
                // V1: holds a block that is slightly early.
                context.set_timer(context.config.get_slot_start(payload.slot), Timer::SlotStart(payload.slot));
            }
            if let ChainChange::Imported { block, .. } = change {
                proofs::query_proof_of_late_block(context, &follower.protocol.groups, &follower.chain, block.slot);
            }
            self.custody.handle_change(context, change);
        }
        self.custody.request_head_shard(context, follower);
        while let Some(result) = follower.payloads.results.pop_front() {
            if let RetrievalResult::Shard(shard) = result {
                if self.snapshots.is_snapshot(&shard.payload) {
                    self.snapshots.store_shard(context, follower, shard);
                } else {
                    self.custody.store_retrieved_shard(context, follower, shard);
                }
            }
        }
        self.sampler.advance(context, &mut follower.chain.tree, &self.custody);
        follower.update_readiness();
        if let Some(prevote) = self.voter.advance(context, follower, &mut self.custody) {
            self.relay.send_attestation(context, follower, prevote);
        }
        if self.proposer.is_active() {
            self.proposer.advance(context, follower, self.voter.get_first_slot());
        }
        self.custody.serve_waiting_peers(context);
        self.custody.repair.advance(context, follower);
        // A request for a shard that the validator can derive has its result at once.
        if !follower.payloads.results.is_empty() {
            self.advance(context);
        }
    }
}

impl Node for Validator {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        let first_output_index = context.outputs.len();
        match input {
            Input::Message { from, received_at, message } => {
                self.follower.payloads.flow_control.record_message(context, from, received_at, &message);
                self.missing_block.record_message(context, &self.follower.chain.tree, from, &message);
                self.handle_message(context, from, received_at, message)
            }
            Input::Timer(Timer::Uploads) => return self.uploads.handle_timer(context),
            Input::Timer(timer) => self.handle_timer(context, timer),
            Input::ClockStepped(step) => self.handle_clock_step(context, step),
            Input::Flushed => {
                for statement in self.follower.chain.handle_flushed(context) {
                    self.relay.send_attestation(context, &self.follower, statement);
                }
                self.follower.update_readiness();
            }
            Input::Start(stored) => {
                self.follower.start(context, stored.as_deref());
                if let Some(stored) = stored {
                    self.voter.restore(&stored.working_set);
                    self.snapshots.restore(context, &mut self.follower, &stored.snapshot_custody);
                    self.custody.restore(*stored);
                }
            }
            Input::ReadCompleted {
                purpose: ReadPurpose::ServeShard { peer, slot },
                result: ReadResult::Shard(shard),
            } => self.custody.send_read_shard(context, peer, slot, shard),
            Input::ReadCompleted {
                purpose: ReadPurpose::ServePart { peer, part_index },
                result: ReadResult::Shard(Some(shard)),
            } => snapshots::send_shard_part(context, peer, &shard, part_index),
            Input::ReadCompleted {
                purpose: ReadPurpose::ServeRetrievalPart { peer, part_index },
                result: ReadResult::Shard(Some(shard)),
            } => custody::send_retrieval_part(context, peer, &shard, part_index),
            Input::ShardLost(id) if self.snapshots.is_snapshot(&id) => self.snapshots.forget_shard(&id),
            Input::ShardLost(payload) => self.custody.repair.add_missing_shard(payload),
            Input::ShardFound(payload) => self.custody.repair.remove_missing_shard(context, &payload),
            Input::BackgroundCompleted(result) => {
                self.custody.repair.handle_background_result(context, &self.follower, result)
            }
            input => self.follower.handle_input(context, input),
        }
        self.follower.payloads.flow_control.filter_outputs(context, first_output_index);
        self.uploads.pace_outputs(context, &self.follower.chain.tree, first_output_index);
    }

    fn prefetch_state(&self, input: &Input, stage: PrefetchStage) {
        let Follower { chain, payloads, .. } = &self.follower;
        match (input, stage) {
            (Input::Message { message: Message::Gossip(_), .. } | Input::Timer(Timer::Gossip(_)), _) => {
                payloads.gossip.prefetch_state(input, stage);
                prefetch_value(&payloads.flow_control);
                prefetch_value(&payloads.results);
                prefetch_value(&self.proposer);
                chain.tree.prefetch_last_entry(stage);
            }
            (_, PrefetchStage::Fields) => prefetch_value(self),
            (Input::Flushed, PrefetchStage::Buffers) => {
                chain.prefetch_flush_actions();
                self.relay.prefetch_buffers();
            }
            (_, PrefetchStage::Buffers) => {
                chain.prefetch_buffers();
                payloads.gossip.prefetch_state(input, stage);
                self.relay.prefetch_buffers();
                self.custody.prefetch_buffers();
                if matches!(input, Input::Timer(Timer::Deadline(_))) {
                    self.snapshots.prefetch_buffers();
                }
            }
        }
    }

    fn is_timer_obsolete(&self, timer: Timer) -> bool {
        match timer {
            Timer::Batch(timer_id) => self.relay.is_batch_timer_obsolete(&self.follower.chain, timer_id),
            Timer::Broadcast(id) => self.proposer.is_broadcast_finished(id),
            Timer::BlockRequest(slot) => slot <= self.follower.chain.tree.get_highest_slot(),
            timer => self.follower.is_timer_obsolete(timer),
        }
    }

    fn find_payload(&self, id: &PayloadId) -> Option<Payload> {
        self.follower.payloads.get_payload(id)
    }

    fn save_node(&self, saver: &mut Saver) -> SavedNode {
        SavedNode { id: self.id, honest_state: saver.create_section(self), fault_state: None }
    }

    fn restore_node(&mut self, loader: &mut Loader, saved: &SavedNode) -> LoadResult<()> {
        *self = loader.load_section(&saved.honest_state)?;
        Ok(())
    }

    fn get_status(&self) -> Status {
        let status = self.follower.get_status();
        let buffered_item_count = status.buffered_item_count + self.custody.get_buffered_item_count();
        let missing_shard_count = self.custody.repair.get_missing_shard_count();
        let has_snapshot = self.snapshots.is_ready(&self.follower);
        let is_ready = status.is_ready && has_snapshot && self.custody.repair.is_complete();
        Status { is_ready, missing_shard_count, buffered_item_count, ..status }
    }
}
