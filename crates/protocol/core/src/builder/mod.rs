//! The builder: routes each input to its parts, then lets them act on the new state.

mod bidder;
mod early_requests;
mod evidence;
mod executor;
mod mempool;
mod publisher;
mod shard_supply;
mod snapshots;
mod uplink;

pub use snapshots::OpenSnapshots;

use crate::Protocol;
use crate::chain::ChainChange;
use crate::follower::Follower;
use crate::validator::head_certificate;
use slotsim_state::{LoadResult, Loader, Saveable, Saver};
use slotsim_types::{
    Announcement, Context, Event, Expiry, Input, Message, Node, NodeId, NodeTime, Payload, PayloadId, ReadPurpose,
    ReadResult, RepairMessage, SavedNode, Snapshot, Status, Timer,
};
use std::sync::Arc;

#[derive(Saveable)]
pub struct Builder {
    id: NodeId,
    follower: Follower,
    executor: executor::Executor,
    mempool: mempool::Mempool,
    bidder: bidder::Bidder,
    publisher: publisher::Publisher,
    /// The value of the latest [`Event::ExecutionLag`].
    is_lagging: bool,
    shard_supply: shard_supply::ShardSupply,
    uplink: uplink::Uplink,
}

impl Builder {
    pub fn new(protocol: &Arc<Protocol>, node: NodeId) -> Builder {
        Builder {
            id: node,
            follower: Follower::new(protocol, node),
            executor: executor::Executor::default(),
            mempool: mempool::Mempool::default(),
            bidder: bidder::Bidder::default(),
            publisher: publisher::Publisher::default(),
            is_lagging: false,
            shard_supply: shard_supply::ShardSupply::default(),
            uplink: uplink::Uplink::default(),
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
            Message::RelayAcknowledgement(id) => {
                return self.publisher.handle_acknowledgement(context, follower, from, id);
            }
            Message::SampleRequest { payload, validator } => {
                if context.config.is_validator(validator)
                    && let Some(shard) = follower.payloads.derive_shard(context, &payload, validator)
                {
                    context.send(from, Message::Shard(shard));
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
            Message::Heartbeat(slot) => return follower.chain.recovery_order.handle_heartbeat(context, from, slot),
            Message::Snapshot(page) => self.executor.import_snapshot_page(context, from, *page),
            message => follower.handle_input(context, Input::Message { from, received_at, message }),
        }
        self.advance(context);
    }

    fn advance(&mut self, context: &mut Context) {
        let follower = &mut self.follower;
        while let Some(change) = follower.poll_change(context) {
            let ChainChange::Imported { block, payload, builder } = change else { continue };
            if builder != context.node {
                early_requests::schedule_early_requests(context, &payload);
            } else if let Some(encoded) = self.bidder.find_payload(&payload) {
                self.publisher.publish_block(context, follower, block, encoded);
            }
        }
        // Each part looks for the payloads that it needs, and requests them again at a later input if they are absent.
        follower.payloads.results.clear();
        self.publisher.publish_deferred_proofs(context, follower, &mut self.executor);
        self.shard_supply.advance(context, follower);
        self.executor.advance(context, follower);
        follower.payloads.flow_control.is_recovering_state = self.executor.is_recovering();
        if let Some(saved) = self.executor.get_saved_state() {
            follower.chain.recovery_order.state_slot = saved.slot;
        }
        // Just after a restart, a builder does not know yet how far behind it is.
        let is_starting = follower.get_restart_slot().is_some_and(|slot| context.get_slot() <= slot);
        if is_starting || follower.chain.is_far_behind() || self.executor.is_recovering() {
            follower.chain.recovery_order.send_heartbeats(context);
        }
        self.mempool.update_state(self.executor.get_saved_state());
        let is_lagging = self.executor.find_state(&follower.chain.tree.get_head().block.pre_state).is_none();
        if std::mem::replace(&mut self.is_lagging, is_lagging) != is_lagging {
            context.report(Event::ExecutionLag { is_lagging });
        }
        self.bidder.advance(context, follower, &mut self.executor, &self.mempool);
    }

    fn route_input(&mut self, context: &mut Context, input: Input) {
        let follower = &mut self.follower;
        match input {
            Input::Message { from, received_at, message } => {
                follower.payloads.flow_control.record_message(context, from, received_at, &message);
                return self.handle_message(context, from, received_at, message);
            }
            Input::Start(stored) => {
                follower.start(context, stored.as_deref());
                follower.read_open_snapshot_block(context);
                self.executor.start(context, follower, stored.and_then(|stored| stored.snapshot));
                self.bidder.handle_timer(context);
            }
            Input::ClockStepped(step) => {
                follower.handle_clock_step(context, step);
                self.bidder.handle_clock_step(context, step);
            }
            Input::Timer(Timer::Bid(slot)) if !self.bidder.accept_timer(context.now, slot) => return,
            Input::Timer(Timer::Deadline(slot)) if !follower.accept_deadline_timer(context.now, slot) => return,
            Input::Timer(Timer::Bid(_)) => self.bidder.handle_timer(context),
            Input::Timer(Timer::Deadline(slot)) => {
                head_certificate::send_to_candidates(context, &follower.chain, slot);
                follower.handle_deadline(context);
                self.publisher.handle_deadline(context);
                self.executor.handle_deadline(context);
                self.shard_supply.handle_deadline();
                if let Some(expiry) = Expiry::find(slot) {
                    follower.expire_history(context, expiry);
                    self.publisher.expire_history(expiry, &follower.chain.tree);
                    self.bidder.expire_history(expiry, follower, context.now);
                    self.uplink.expire_history(context);
                }
            }
            Input::Timer(Timer::Broadcast(id)) => return self.publisher.handle_broadcast_timer(context, follower, id),
            Input::Timer(Timer::EarlyRequests(slot)) => {
                return early_requests::request_missing_data(context, follower, slot);
            }
            Input::Timer(Timer::Uploads) => return,
            Input::Timer(Timer::Shards) => return self.publisher.send_shards(context, follower, &mut self.executor),
            Input::Flushed => {
                follower.chain.handle_flushed(context);
                follower.update_readiness();
            }
            Input::ProofComputed(block) => {
                self.publisher.handle_computed_proof(context, follower, &mut self.executor, &block)
            }
            Input::ReadCompleted { purpose: ReadPurpose::Replay, result: ReadResult::Chain(segment) } => {
                self.executor.handle_replay_read(segment)
            }
            Input::TransfersLogged(transfers) => {
                return self.mempool.add_transfers(&transfers, self.executor.get_saved_state());
            }
            input => follower.handle_input(context, input),
        }
        self.advance(context);
    }

    /// Routes `input`, and applies the flow control of both links to the outputs.
    fn process_input(&mut self, context: &mut Context, input: Input) {
        let (first_output_index, is_retry) =
            (context.outputs.len(), matches!(input, Input::Timer(Timer::Broadcast(_))));
        self.route_input(context, input);
        self.follower.payloads.flow_control.filter_outputs(context, first_output_index);
        self.uplink.record_outputs(context, first_output_index, is_retry);
    }
}

impl Node for Builder {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        if let Some(input) = self.uplink.admit_input(context, input) {
            self.process_input(context, input);
        }
        while let Some(request) = self.uplink.pop_due_request(context) {
            self.process_input(context, request);
        }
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

    fn save_node(&self, saver: &mut Saver) -> SavedNode {
        SavedNode { id: self.id, honest_state: saver.create_section(self), fault_state: None }
    }

    fn restore_node(&mut self, loader: &mut Loader, saved: &SavedNode) -> LoadResult<()> {
        *self = loader.load_section(&saved.honest_state)?;
        Ok(())
    }

    fn get_status(&self) -> Status {
        self.follower.get_status()
    }

    fn get_saved_state(&self) -> Option<Snapshot> {
        self.executor.get_saved_state().cloned()
    }
}
