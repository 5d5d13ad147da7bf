//! The rules that decide what a validator signs: prevotes (V1 to V3, V6, V7), votes (V4) and views (O1, O2, O4, O5).
//!
//! A statement is signed only once what it relies on is durable. Without faults that takes one flush, before the vote.

use super::{custody::Custody, outcome::OutcomeCheck, recovery::Recovery};
use crate::chain::{Entry, FlushAction};
use crate::follower::Follower;
use slotsim_types::{
    Aggregate, BlockRef, Context, Event, FrozenView, ObservationMode, PrevoteRefusal, SafetyState, Slot, Statement,
    StatementKind, View, WorkingSet, Write,
};
use std::sync::Arc;

#[derive(Default)]
pub struct Voter {
    safety: SafetyState,
    /// After a restart only its slot is set, to the end of the lease.
    prevoted_block: BlockRef,
    voted_slot: Slot,
    /// The views of blocks up to this slot can no longer become `timely`, even if the clock steps back.
    frozen_slot: Slot,
    /// O5: the observation of the latest deadline, if it is not signed.
    omitted_observation: Option<Statement>,
    /// The first slot in which the validator may sign prevotes, votes and blocks.
    first_slot: Slot,
    recovery: Option<Box<Recovery>>,
    /// The latest reason for not prevoting each block of the current slot.
    refusals: Vec<(BlockRef, PrevoteRefusal)>,
    pub outcome_check: OutcomeCheck,
}

impl Voter {
    pub fn restore(&mut self, stored: &WorkingSet) {
        self.safety = stored.safety;
        self.prevoted_block.slot = stored.safety.lease_slot;
        let view_slots = stored.timely_views.iter().map(|proof| proof.claim.block.slot);
        self.frozen_slot = view_slots.fold(stored.safety.lock.slot, Slot::max);
        self.first_slot = Slot(u64::MAX);
        self.recovery = Some(Box::default());
    }

    pub fn get_first_slot(&self) -> Slot {
        self.first_slot
    }

    /// Clocks that were ahead have put t too high. As for r, a correct clock at any later time gives a valid bound (R1).
    pub fn correct_first_slot(&mut self, context: &mut Context) {
        if self.recovery.is_none() && self.first_slot > context.get_slot() + 2 {
            self.first_slot = context.get_slot() + 2;
            context.report(Event::Recovered { first_slot: self.first_slot });
        }
    }

    pub fn handle_observations(&mut self, context: &Context, aggregates: &Arc<Vec<Arc<Aggregate>>>) {
        if let Some(recovery) = &mut self.recovery {
            recovery.add_observations(context, aggregates);
        }
    }

    /// Returns a prevote that needs no flush, and that the caller signs at once.
    pub fn advance(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        custody: &mut Custody,
    ) -> Option<Statement> {
        if let Some(slot) = self.recovery.as_mut().and_then(|recovery| recovery.find_recovery_slot(context, follower)) {
            self.raise_lock(follower.chain.tree.get_head().reference);
            (self.recovery, self.first_slot) = (None, slot + 1);
            context.report(Event::Recovered { first_slot: self.first_slot });
        }
        let slot = context.get_slot();
        // The refusals of a slot are reported at its observation deadline, and none may be added afterwards.
        let is_open = slot > self.prevoted_block.slot && context.now < context.config.get_observation_deadline(slot);
        let prevote = if is_open { self.try_prevote(context, follower, custody, slot) } else { None };
        if slot > self.voted_slot {
            self.try_vote(context, follower, custody, slot);
        }
        let is_requested = |observation: &mut Statement| {
            observation.block == self.safety.lock && follower.requested_observations.contains(observation.slot)
        };
        if let Some(observation) = self.omitted_observation.take_if(is_requested) {
            self.flush_decision(context, follower, custody, [FlushAction::Attest(observation)]);
        }
        prevote
    }

    /// O2: a lock never decreases.
    fn raise_lock(&mut self, block: BlockRef) {
        if block.slot >= self.safety.lock.slot {
            self.safety.lock = block;
        }
    }

    /// Makes the blocks, the certificates, the shards and the safety state durable, then carries out `actions`.
    fn flush_decision(
        &self,
        context: &mut Context,
        follower: &mut Follower,
        custody: &mut Custody,
        actions: impl IntoIterator<Item = FlushAction>,
    ) {
        custody.handle_flush_start();
        follower.chain.tree.write_entries(context);
        context.write(Write::Safety(self.safety));
        follower.chain.flush(context, actions);
    }

    fn try_prevote(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        custody: &mut Custody,
        slot: Slot,
    ) -> Option<Statement> {
        for index in 0..follower.chain.tree.get_slot_entries(slot).len() {
            let entry = &follower.chain.tree.get_slot_entries(slot)[index];
            let (block, parent) = (entry.reference, entry.block.get_parent());
            let Err(refusal) = self.check_prevote(context, follower, custody, entry) else {
                self.prevoted_block = block;
                self.frozen_slot = self.frozen_slot.max(parent.slot);
                self.refusals.clear();
                let prevote = Statement::new_prevote(block);
                if !self.needs_prevote_flush(follower, custody, entry) {
                    return Some(prevote);
                }
                self.extend_lease(slot);
                self.flush_decision(context, follower, custody, [FlushAction::Attest(prevote)]);
                return None;
            };
            // Only missing data replaces a reason: the deadline or a commit merely ends the wait for what was missing.
            let is_data_missing = matches!(refusal, PrevoteRefusal::ShardMissing | PrevoteRefusal::ProofMissing);
            match self.refusals.iter_mut().find(|(refused, _)| *refused == block) {
                Some((_, earlier)) if is_data_missing && *earlier != refusal => *earlier = refusal,
                Some(_) => continue,
                None => self.refusals.push((block, refusal)),
            }
            if refusal == PrevoteRefusal::ShardMissing {
                custody.request_parent_shard(context, follower, &block);
            }
        }
        None
    }

    /// Returns whether the lease (V7) or the parent's shard (V3) may not be durable for a prevote of `entry`.
    fn needs_prevote_flush(&self, follower: &Follower, custody: &Custody, entry: &Entry) -> bool {
        let parent = follower.chain.tree.find_entry(&entry.block.get_parent()).expect("V1 found the parent");
        follower.chain.is_flushing()
            || entry.reference.slot > self.safety.lease_slot
            || (entry.block.parent_proof.is_some() && custody.is_shard_unflushed(&parent.block.get_payload_id()))
    }

    fn extend_lease(&mut self, slot: Slot) {
        self.safety.lease_slot = self.safety.lease_slot.max(slot);
    }

    fn check_prevote(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        custody: &Custody,
        entry: &Entry,
    ) -> Result<(), PrevoteRefusal> {
        let block = &entry.block;
        if block.slot < self.first_slot {
            return Err(PrevoteRefusal::Recovering);
        }
        if context.now > context.config.get_prevote_deadline(block.slot) {
            return Err(PrevoteRefusal::DeadlinePassed);
        }
        // V1. The parent of the tip is no longer in the tree; it is below a block that a quorum has locked.
        let parent = follower.chain.tree.find_entry(&block.get_parent()).ok_or(PrevoteRefusal::BelowLock)?;
        if parent.reference.slot < self.safety.lock.slot {
            return Err(PrevoteRefusal::BelowLock);
        }
        // V2.
        if !self.outcome_check.accepts_outcome(context, follower.protocol.voting_rule, entry, parent) {
            return Err(PrevoteRefusal::OutcomeRejected);
        }
        // V3. The shard was written when it arrived, and is flushed before the prevote.
        if block.parent_proof.is_some() && !custody.has_shard(&parent.block.get_payload_id()) {
            return Err(PrevoteRefusal::ShardMissing);
        }
        // V6. A small proof has arrived inside the block.
        if block.parent_proof.is_some() && !context.config.has_small_proofs() && parent.proof.is_none() {
            return Err(PrevoteRefusal::ProofMissing);
        }
        Ok(())
    }

    /// V4.
    fn try_vote(&mut self, context: &mut Context, follower: &mut Follower, custody: &mut Custody, slot: Slot) {
        let Some(entry) = follower.chain.tree.get_slot_entries(slot).iter().find(|entry| entry.certificate.is_some())
        else {
            return;
        };
        let block = entry.reference;
        if slot >= self.first_slot
            && slot >= self.prevoted_block.slot
            && slot >= self.safety.lock.slot
            && context.now <= context.config.get_observation_deadline(slot)
        {
            self.voted_slot = slot;
            self.raise_lock(block);
            // V7. R1 keeps a validator that restarts in this slot silent in the next anyway.
            self.extend_lease(slot + 1);
            self.flush_decision(context, follower, custody, [FlushAction::Attest(Statement::new_vote(block))]);
        }
    }

    /// O1, O2, O4 and O5, at the observation deadline of `slot`.
    pub fn observe_slot(&mut self, context: &mut Context, follower: &mut Follower, custody: &mut Custody, slot: Slot) {
        for (block, reason) in self.refusals.drain(..) {
            context.report(Event::PrevoteWithheld { block, reason });
        }
        self.outcome_check.prune(slot);
        // R1.
        if follower.get_restart_slot().is_some_and(|restart_slot| slot <= restart_slot) {
            return;
        }
        let views =
            if slot > self.frozen_slot { self.freeze_views(context, follower, custody, slot) } else { Vec::new() };
        self.raise_lock(follower.chain.tree.get_head().reference);
        let lock = self.safety.lock;
        self.frozen_slot = self.frozen_slot.max(lock.slot.min(slot));
        let view = follower.chain.tree.find_entry(&lock).map_or(View::Late, |entry| entry.view);
        let observation = Statement { kind: StatementKind::Observation(view), slot, block: lock };
        let is_omitted =
            (lock.slot, view) == (slot, View::Timely) && follower.can_omit_observations(context.config, slot);
        self.omitted_observation = is_omitted.then_some(observation);
        if is_omitted
            && context.config.observation_mode == ObservationMode::OnDemandVolatile
            && !follower.chain.is_flushing()
        {
            return views.into_iter().for_each(|view| context.report(Event::ViewFrozen(view)));
        }
        let mut actions: Vec<_> = views.into_iter().map(FlushAction::ReportView).collect();
        // While blocks are being saved, only evidence needs observations; otherwise recovery (R2) needs them all.
        let is_needed = follower.chain.get_tip_slot() < slot
            || follower.protocol.voting_rule.is_observer(context.config, slot, context.node);
        if lock.slot <= slot && is_needed && !is_omitted {
            actions.push(FlushAction::Attest(observation));
        }
        if lock.slot < slot {
            actions.extend(self.create_uncertified_view(context, follower, slot).map(FlushAction::Attest));
        }
        if !actions.is_empty() {
            self.flush_decision(context, follower, custody, actions);
        }
    }

    /// O4: the block's certificate may still appear, and its successor then needs evidence. Of an equivocating
    /// proposer's blocks, the one that this validator prevoted is the likeliest to be certified.
    fn create_uncertified_view(&self, context: &Context, follower: &Follower, slot: Slot) -> Option<Statement> {
        let (config, rule) = (context.config, follower.protocol.voting_rule);
        let entries = follower.chain.tree.get_slot_entries(slot);
        let entry = entries.iter().find(|entry| entry.reference == self.prevoted_block).or(entries.first())?;
        let statement = Statement { kind: StatementKind::UncertifiedView(entry.view), slot, block: entry.reference };
        (rule.has_evidence(config) && rule.is_observer(config, slot, context.node)).then_some(statement)
    }

    fn freeze_views(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        custody: &mut Custody,
        slot: Slot,
    ) -> Vec<FrozenView> {
        let deadline = context.config.get_observation_deadline(slot);
        let mut views = Vec::new();
        for entry in follower.chain.tree.get_slot_entries_mut(slot) {
            self.frozen_slot = slot;
            let payload = entry.block.get_payload_id();
            if entry.was_complete_at(deadline)
                && custody.ensure_shard(context, &mut follower.payloads, &payload)
                && let Some(proof) = entry.get_proof()
            {
                context.write(Write::TimelyView(proof.clone()));
                entry.view = View::Timely;
            }
            views.push(FrozenView {
                block: entry.reference,
                view: entry.view,
                block_received_at: entry.received_at,
                payload_received_at: entry.payload_received_at,
                proof_received_at: entry.proof.as_ref().map(|&(_, received_at)| received_at),
                has_invalid_proof: entry.has_invalid_proof,
            });
        }
        views
    }
}
