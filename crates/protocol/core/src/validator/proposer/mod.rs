//! A validator's duties around a slot that it proposes: collecting the previous slot's observations, choosing a bid,
//! and forming and broadcasting the block's two certificates.

mod auction;
mod duty;
mod late_votes;
mod observations;
mod parent_status;
mod proof_supply;
mod supply;
mod takeover;

use crate::follower::Follower;
use crate::proofs;
use crate::round::Round;
use duty::Duty;
use slotsim_spec::ProposerRules;
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, Attestation, Bid, BlockRef, BroadcastId, Context, Expiry, Nanos, NodeId, Slot, Timer};
use std::sync::Arc;

#[derive(Default, Saveable)]
pub struct Proposer {
    /// Every candidate keeps bids and observations, because it may yet become the proposer.
    duties: Vec<Duty>,
    pub takeover: takeover::Takeover,
    /// Keeps a clock that steps back from causing a second block for a slot.
    proposed_slot: Slot,
    /// A3: one above the highest block that this validator had when its clock last stepped.
    first_slot_after_step: Slot,
    /// The sum of the clock's steps. It counts only while the head is below `first_slot_after_step`.
    step_sum: Nanos,
}

impl Proposer {
    pub fn is_active(&self) -> bool {
        !self.duties.is_empty()
    }

    pub fn iter_duty_slots(&self) -> impl Iterator<Item = Slot> {
        self.duties.iter().map(|duty| duty.slot)
    }

    pub fn handle_clock_step(&mut self, follower: &Follower, step: Nanos) {
        self.step_sum = self.sum_steps_since_head(follower).saturating_add(step);
        self.first_slot_after_step = follower.chain.tree.get_highest_slot() + 1;
    }

    fn sum_steps_since_head(&self, follower: &Follower) -> Nanos {
        if follower.chain.tree.get_head().reference.slot < self.first_slot_after_step { self.step_sum } else { 0 }
    }

    /// Returns the duty of `slot`, provided that this validator is a candidate and it is the current or the next slot.
    fn find_or_create_duty(&mut self, context: &mut Context, slot: Slot) -> Option<&mut Duty> {
        if let Some(index) = self.duties.iter().position(|duty| duty.slot == slot) {
            return Some(&mut self.duties[index]);
        }
        if !(context.get_slot()..=context.get_slot() + 1).contains(&slot)
            || !context.config.is_proposer_candidate(slot, context.node)
        {
            return None;
        }
        context.set_timer(context.config.get_slot_start(slot), Timer::SlotStart(slot));
        self.duties.push(Duty::new(slot));
        self.duties.last_mut()
    }

    /// Called at the observation deadline before `slot`.
    pub fn prepare_slot(&mut self, context: &mut Context, follower: &mut Follower, slot: Slot) {
        if let Some(duty) = self.find_or_create_duty(context, slot) {
            if !follower.can_omit_observations(context.config, slot - 1) {
                duty.set_collection_timer(context, follower);
            }
            self.takeover.handle_deadline(context, follower, slot, self.proposed_slot);
            if !self.takeover.is_demoted(slot) {
                takeover::send_heartbeats(context, follower, slot);
            }
            if self.takeover.is_proposer(context, follower, slot) {
                auction::request_head_payload(context, follower, slot);
            }
        }
    }

    /// O5: notes that `from` may need evidence about `observed_slot`.
    pub fn add_demand(&mut self, context: &mut Context, from: NodeId, observed_slot: Slot) {
        if let Some(duty) = self.find_or_create_duty(context, observed_slot + 1) {
            duty.observations.add_demand(context.config.is_validator(from));
        }
    }

    pub fn add_bid(&mut self, context: &mut Context, follower: &mut Follower, from: NodeId, bid: Arc<Bid>) {
        if from == bid.header.builder
            && let Some(duty) = self.find_or_create_duty(context, bid.header.slot)
        {
            duty.auction.add_bid(context, follower, bid);
        }
    }

    /// Handles a query under F5 if a proof relay sent it to the next proposer, and otherwise under F3.
    pub fn handle_proof_query(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        from: NodeId,
        block: BlockRef,
    ) {
        let Follower { protocol, chain, .. } = follower;
        if chain.tree.find_entry(&block).is_some()
            && !proofs::is_early_query(context, from, block.slot)
            && proofs::is_large_proof_relay(context.config, &protocol.groups, chain, from, block.slot)
            && let Some(duty) = self.find_or_create_duty(context, block.slot + 1)
        {
            duty.proof_supply.add_query(from, block);
        } else {
            proofs::handle_query(context, &protocol.groups, chain, from, &block);
        }
    }

    pub fn add_aggregate(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        relay: NodeId,
        aggregate: Arc<Aggregate>,
    ) {
        let slot = Round::from_statement(&aggregate.statement).get_collector_slot();
        if let Some(duty) = self.find_or_create_duty(context, slot) {
            duty.add_aggregate(context, follower, relay, aggregate);
        }
    }

    pub fn add_late_vote(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        from: NodeId,
        slot: Slot,
        vote: Attestation,
        prevote: Option<&Attestation>,
    ) {
        if let Some(duty) = self.duties.iter_mut().find(|duty| duty.slot == slot) {
            duty.add_late_vote(context, follower, from, vote);
            if let Some(&prevote) = prevote {
                duty.add_attached_prevote(context, follower, from, prevote);
            }
        }
    }

    pub fn request_observations(&mut self, context: &mut Context, follower: &Follower, observed_slot: Slot) {
        let Some(duty) = self.duties.iter_mut().find(|duty| duty.slot == observed_slot + 1) else { return };
        duty.observations.is_overdue = true;
        if self.takeover.is_proposer(context, follower, duty.slot) {
            duty.publish_observations(context, follower);
            duty.request_observations(context, follower);
        }
    }

    pub fn handle_acknowledgement(&mut self, context: &Context, follower: &Follower, relay: NodeId, id: BroadcastId) {
        if let Some(duty) = self.duties.iter().find(|duty| duty.is_block_broadcast(id)) {
            self.takeover.handle_block_acknowledgement(context, follower, relay, duty.slot);
        }
        self.duties.iter_mut().for_each(|duty| duty.handle_acknowledgement(follower, relay, id));
    }

    pub fn is_broadcast_finished(&self, id: BroadcastId) -> bool {
        self.duties.iter().all(|duty| duty.is_broadcast_finished(id))
    }

    pub fn handle_broadcast_timer(&mut self, context: &mut Context, follower: &Follower, id: BroadcastId) {
        self.duties.iter_mut().for_each(|duty| duty.handle_broadcast_timer(context, follower, id));
    }

    /// `first_slot` is the first slot in which the validator may sign a block (R3).
    pub fn advance(&mut self, context: &mut Context, follower: &mut Follower, first_slot: Slot) {
        let step_sum = self.sum_steps_since_head(follower);
        for duty in &mut self.duties {
            self.takeover.expire_demotion(context, follower, duty.slot);
            // A candidate that has yielded would repeat the proposer's publications.
            if !self.takeover.has_yielded(context, follower, duty.slot) {
                duty.announce_head(context, follower);
                duty.answer_demands(context, follower);
                duty.publish_observations(context, follower);
                duty.rebuild_parent_payload(context, follower);
                duty.proof_supply.answer_queries(context, follower, duty.slot);
            }
            if duty.slot >= first_slot
                && duty.slot > self.proposed_slot
                && self.takeover.is_proposer(context, follower, duty.slot)
                && !(self.takeover.has_heartbeat(duty.slot) && duty.defers_to_earlier_candidate(context, follower))
                && !(self.takeover.may_lack_heartbeat(context, follower, duty.slot) && duty.defer_proposal(context))
                && duty.try_propose(context, follower, step_sum)
            {
                self.proposed_slot = duty.slot;
            }
        }
    }

    pub fn prune(&mut self, slot: Slot) {
        self.takeover.prune_heartbeats(slot);
        self.duties.retain(|duty| duty.slot.0.abs_diff(slot.0) <= 1);
    }

    pub fn expire_history(&mut self, expiry: Expiry) {
        expiry.reset_slot(&mut self.proposed_slot);
        if expiry.covers_slot(self.first_slot_after_step) {
            (self.first_slot_after_step, self.step_sum) = (Slot::GENESIS, 0);
        }
        self.takeover.expire_history(expiry);
    }
}
