//! A validator's own shards: receiving and serving them (P3), and noting which need repair.

use super::repair::Repair;
use crate::chain::ChainChange;
use crate::follower::Follower;
use crate::payloads::{Payloads, Requester};
use slotsim_spec::ProposerRules;
use slotsim_spec::draws;
use slotsim_state::Saveable;
use slotsim_types::{
    Aggregate, Availability, Bitmap, BlockRef, Context, Fragment, Message, NodeId, NodeTime, Output, PayloadId,
    PayloadPart, Read, ReadPurpose, ShardPart, Slot, StatementKind, StoredState, View, Write, derive_index,
};
use smallvec::SmallVec;
use std::{collections::VecDeque, sync::Arc};

const MAX_WAITING_SAMPLERS: usize = 256;
/// The builders that a validator asks for its missing shard. The proposer's request to all covers faulty ones.
const SHARD_SOURCE_COUNT: usize = 2;

#[derive(Saveable)]
struct HeldShard {
    shard: Fragment,
    received_at: NodeTime,
}

#[derive(Default, Saveable)]
pub struct Custody {
    pub repair: Repair,
    /// Written shards of blocks whose outcome is not yet saved.
    shards: Vec<HeldShard>,
    /// The payloads of the shards that were written after the voter's latest flush started.
    unflushed_payloads: SmallVec<[PayloadId; 2]>,
    /// Verified shards that precede their block: the latest two of each builder and relay, because an equivocating
    /// proposer can sign both of its bids.
    early_shards: Vec<(NodeId, HeldShard)>,
    /// Peers that requested a shard of the current slot before it arrived.
    waiting_peers: Vec<(PayloadId, NodeId)>,
    /// The requests whose shards are being read from the disk.
    pending_reads: VecDeque<(NodeId, PayloadId)>,
    /// Unverified `timely` observations of a block, kept until that block is the head.
    timely_observations: Option<Arc<Aggregate>>,
}

impl Custody {
    pub fn new() -> Custody {
        Custody { shards: Vec::with_capacity(slotsim_types::INITIAL_BUFFER_CAPACITY), ..Custody::default() }
    }

    pub fn restore(&mut self, stored: StoredState) {
        let shards = stored.working_set.shards.into_iter();
        self.shards = shards.map(|shard| HeldShard { shard, received_at: NodeTime::MAX }).collect();
        stored.missing_shards.into_iter().for_each(|payload| self.repair.add_missing_shard(payload));
    }

    pub fn get_buffered_item_count(&self) -> usize {
        self.shards.len() + self.early_shards.len() + self.waiting_peers.len() + self.repair.get_buffered_item_count()
    }

    #[inline]
    pub fn prefetch_buffers(&self) {
        slotsim_types::prefetch_vector(&self.shards);
    }

    fn find_shard(&self, payload: &PayloadId) -> Option<&HeldShard> {
        self.shards.iter().rfind(|held| held.shard.payload == *payload)
    }

    pub fn has_shard(&self, payload: &PayloadId) -> bool {
        self.find_shard(payload).is_some()
    }

    pub fn is_shard_unflushed(&self, payload: &PayloadId) -> bool {
        self.unflushed_payloads.contains(payload)
    }

    pub fn handle_flush_start(&mut self) {
        self.unflushed_payloads.clear();
    }

    pub fn get_arrival_time(&self, payload: &PayloadId) -> Option<NodeTime> {
        self.find_shard(payload).map(|held| held.received_at)
    }

    /// Returns whether this validator holds its shard, after deriving it from the whole payload if necessary (P2).
    pub fn ensure_shard(&mut self, context: &mut Context, payloads: &mut Payloads, payload: &PayloadId) -> bool {
        if !self.has_shard(payload)
            && let Some(shard) = payloads.derive_shard(context, payload, context.node)
        {
            self.store_shard(context, HeldShard { shard, received_at: context.now });
        }
        self.has_shard(payload)
    }

    /// Handles this validator's own shard as a peer sent it.
    pub fn receive_shard(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        from: NodeId,
        shard: Fragment,
        received_at: NodeTime,
    ) {
        let payload = shard.payload;
        let is_known = follower.chain.tree.find_payload_entry(&payload).is_some();
        let is_source =
            || context.config.is_builder(from) || context.config.get_shard_range(context.node).contains(&from.0);
        let is_early = || is_source() && payload.slot.0.abs_diff(context.get_slot().0) <= 1;
        if self.has_shard(&payload) || !(is_known || is_early()) || !context.verify_shard(&shard) {
            return;
        }
        let held = HeldShard { shard, received_at };
        if is_known {
            self.store_shard(context, held);
        } else {
            let previous = self.early_shards.extract_if(.., |(source, _)| *source == from);
            let other = previous.filter(|(_, other)| other.shard.payload != payload).last();
            self.early_shards.extend(other);
            self.early_shards.push((from, held));
        }
    }

    fn store_shard(&mut self, context: &mut Context, held: HeldShard) {
        context.write(Write::Shard(held.shard.clone()));
        self.unflushed_payloads.push(held.shard.payload);
        self.shards.push(held);
    }

    /// Answers the requests that preceded their shard.
    pub fn serve_waiting_peers(&mut self, context: &mut Context) {
        if self.waiting_peers.is_empty() {
            return;
        }
        for HeldShard { shard, .. } in &self.shards {
            for (_, peer) in self.waiting_peers.extract_if(.., |(payload, _)| *payload == shard.payload) {
                context.send(peer, Message::Shard(shard.clone()));
            }
        }
    }

    pub fn store_retrieved_shard(&mut self, context: &mut Context, follower: &Follower, shard: Fragment) {
        let payload = shard.payload;
        if !self.repair.add_shard(context, follower, &shard)
            && !self.has_shard(&payload)
            && follower.chain.tree.find_payload_entry(&payload).is_some()
        {
            self.store_shard(context, HeldShard { shard, received_at: context.now });
        }
    }

    /// A6: under `sampling`, a validator without its shard rebuilds the payload as the builders do, if they outnumber the
    /// validators. Their requests then fill the holders' uplinks, so no builder may have the payload in time for A5.
    pub fn rebuild_missing_shards(&self, context: &mut Context, follower: &mut Follower, slot: Slot) {
        if context.config.availability == Availability::Full || !context.config.has_builder_majority() {
            return;
        }
        for entry in follower.chain.tree.get_slot_entries(slot) {
            let payload = entry.block.get_payload_id();
            if !self.has_shard(&payload) {
                follower.payloads.rebuild_from_every_validator(context, payload);
            }
        }
    }

    /// A5: at the deadline of `slot`, asks other builders than the block's for a shard that this validator neither holds
    /// nor can derive. A builder that can bid `proven` then sends the shard with its bid, three hops before the block.
    pub fn request_missing_shards(&self, context: &mut Context, follower: &Follower, slot: Slot) {
        for entry in follower.chain.tree.get_slot_entries(slot) {
            let payload = entry.block.get_payload_id();
            if entry.payload_received_at.is_some() || self.has_shard(&payload) {
                continue;
            }
            let builders = draws::iter_shard_sources(context.config, context.node, slot);
            let validators = Arc::new(Bitmap::from_iter([context.node]));
            for builder in builders.filter(|&builder| builder != entry.block.builder).take(SHARD_SOURCE_COUNT) {
                context.send(builder, Message::ShardPushRequest { payload, validators: validators.clone() });
            }
        }
    }

    /// V3, A1 and A2: asks the builder and the proposer of `block` for this validator's shard of the parent's payload.
    pub fn request_parent_shard(&self, context: &mut Context, follower: &mut Follower, block: &BlockRef) {
        let entries: Vec<_> = follower.chain.tree.iter_ancestors(block).take(2).collect();
        let [child, parent] = entries[..] else { return };
        let proposer = child.proposer.unwrap_or_else(|| context.config.get_scheduled_proposer(block.slot));
        let mut sources = [child.block.builder, proposer];
        // After a slot without a certified block the proposer is known to hold the payload.
        if parent.reference.slot + 1 < block.slot {
            sources.reverse();
        }
        follower.payloads.retrieve(
            context,
            parent.block.get_payload_id(),
            Requester::Local(PayloadPart::Shard),
            &sources,
        );
    }

    /// Notes which block the quorum of observations after a slot without a vote certificate shows to be `timely`.
    pub fn handle_observations(&mut self, context: &Context, aggregates: &[Arc<Aggregate>]) {
        let is_evidence = |aggregate: &&Arc<Aggregate>| {
            aggregate.statement.kind == StatementKind::Observation(View::Timely)
                && context.config.sum_stake(&aggregate.signers) >= context.config.get_witness_threshold()
        };
        self.timely_observations = aggregates.iter().find(is_evidence).cloned();
    }

    /// Retrieves the head's shard before a block that proves the head requires it (V3). Validators that return from
    /// an outage all lack it, and would have only the rest of the prevote round.
    pub fn request_head_shard(&mut self, context: &mut Context, follower: &mut Follower) {
        let tree = &follower.chain.tree;
        let is_of_head = |observations: &mut Arc<Aggregate>| observations.statement.block == tree.get_head().reference;
        let Some(observations) = self.timely_observations.take_if(is_of_head) else { return };
        let payload = tree.get_head().block.get_payload_id();
        if !self.has_shard(&payload) && context.verify_aggregate(&observations) {
            // Every requester chooses the same observer, which has just shown that it is up and has had the payload.
            let observers = &observations.signers;
            let index = derive_index(context.config.seed, "observer", &[context.get_slot().0], observers.len());
            let sources: Vec<_> =
                observers.iter().nth(index).into_iter().chain([tree.get_head().block.builder]).collect();
            follower.payloads.retrieve_shard_in_background(context, payload, &sources);
        }
    }

    fn find_shard_in_memory(&self, payload: &PayloadId) -> Option<&Fragment> {
        self.find_shard(payload).map(|held| &held.shard).or_else(|| self.repair.find_unstored_shard(payload))
    }

    pub fn serve_retrieval_part(&self, context: &mut Context, peer: NodeId, payload: PayloadId, part_index: u32) {
        if let Some(shard) = self.find_shard_in_memory(&payload) {
            send_retrieval_part(context, peer, shard, part_index);
        } else {
            let purpose = ReadPurpose::ServeRetrievalPart { peer, part_index };
            context.outputs.push(Output::Read { purpose, read: Read::Shard(payload) });
        }
    }

    pub fn serve_shard(&mut self, context: &mut Context, follower: &mut Follower, peer: NodeId, payload: PayloadId) {
        if let Some(shard) = self.find_shard_in_memory(&payload) {
            context.send(peer, Message::Shard(shard.clone()));
        } else if payload.slot < follower.chain.get_tip_slot() {
            self.pending_reads.push_back((peer, payload));
            context.outputs.push(Output::Read {
                purpose: ReadPurpose::ServeShard { peer, slot: payload.slot },
                read: Read::Shard(payload),
            });
        } else if self.waiting_peers.len() < MAX_WAITING_SAMPLERS && !self.waiting_peers.contains(&(payload, peer)) {
            self.waiting_peers.push((payload, peer));
        }
    }

    pub fn send_read_shard(&mut self, context: &mut Context, peer: NodeId, slot: Slot, shard: Option<Fragment>) {
        let index =
            self.pending_reads.iter().position(|(requester, payload)| (*requester, payload.slot) == (peer, slot));
        if let Some((_, payload)) = index.and_then(|index| self.pending_reads.remove(index)) {
            context.send(peer, shard.map_or(Message::ShardDenial(payload), Message::Shard));
        }
    }

    pub fn handle_change(&mut self, context: &mut Context, change: ChainChange) {
        match change {
            ChainChange::Imported { payload, .. } => {
                if let Some(index) = self.early_shards.iter().position(|(_, held)| held.shard.payload == payload) {
                    let (_, held) = self.early_shards.swap_remove(index);
                    self.store_shard(context, held);
                }
            }
            ChainChange::Proven(payload) if !self.has_shard(&payload) => self.repair.add_missing_shard(payload),
            ChainChange::Proven(payload) | ChainChange::Discarded(payload) => {
                self.shards.retain(|held| held.shard.payload != payload);
                self.unflushed_payloads.retain(|unflushed| *unflushed != payload);
            }
        }
    }

    pub fn handle_deadline(&mut self, context: &mut Context, follower: &mut Follower) {
        self.serve_waiting_peers(context);
        self.waiting_peers.clear();
        self.early_shards.retain(|(_, held)| held.shard.payload.slot.0.abs_diff(context.get_slot().0) <= 1);
        self.repair.handle_deadline(context, follower);
    }
}

pub fn send_retrieval_part(context: &mut Context, peer: NodeId, shard: &Fragment, part_index: u32) {
    if let Some(part) = ShardPart::new(shard, part_index, shard.get_retrieval_part_count(context.config)) {
        context.send(peer, Message::RetrievalPart(Box::new(part)));
    }
}
