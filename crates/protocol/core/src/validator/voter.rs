//! Applies the rules for prevotes, votes and views to the block tree, and orders the flushes and the signatures.
//!
//! A statement is signed only once what it relies on is durable. A prevote usually needs no flush of its own.

use super::{custody::Custody, outcome::OutcomeCheck, recovery::Recovery};
use crate::chain::{BlockTree, Entry, FlushAction, LateVote};
use crate::follower::Follower;
use slotsim_spec::signing::{Proposal, SigningState};
use slotsim_spec::{recovery, stalls, views};
use slotsim_state::Saveable;
use slotsim_types::{
    Aggregate, BlockRef, Context, Event, FrozenView, PrevoteRefusal, Slot, Statement, StatementKind, View, WorkingSet,
    Write,
};
use std::sync::Arc;

#[derive(Default, Saveable)]
pub struct Voter {
    state: SigningState,
    /// O5: the observation of the latest deadline, if it is not signed.
    omitted_observation: Option<Statement>,
    /// O4: the slot of the latest deadline, while this validator has no block of it to sign a view of.
    missed_slot: Option<Slot>,
    recovery: Option<Box<Recovery>>,
    /// The latest reason for not prevoting each block of the current slot.
    refusals: Vec<(BlockRef, PrevoteRefusal)>,
    pub outcome_check: OutcomeCheck,
}

impl Voter {
    pub fn restore(&mut self, stored: &WorkingSet) {
        self.state =
            SigningState::restore(stored.safety, stored.timely_views.iter().map(|proof| proof.claim.block.slot));
        self.recovery = Some(Box::default());
    }

    pub fn get_first_slot(&self) -> Slot {
        self.state.first_slot
    }

    pub fn correct_first_slot(&mut self, context: &mut Context) {
        if self.recovery.is_none() && self.state.correct_first_slot(context.get_slot()) {
            context.report(Event::Recovered { first_slot: self.state.first_slot });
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
            self.state.finish_recovery(follower.get_restart_slot(), slot, follower.chain.tree.get_head().reference);
            self.recovery = None;
            context.report(Event::Recovered { first_slot: self.state.first_slot });
        }
        let slot = context.get_slot();
        // The refusals of a slot are reported at its observation deadline, and none may be added afterwards.
        let is_open =
            self.state.check_prevote_order(slot).is_ok() && context.now < context.config.get_observation_deadline(slot);
        let prevote = if is_open { self.try_prevote(context, follower, custody, slot) } else { None };
        if self.state.check_vote(context.config, context.now, slot).is_ok() {
            self.try_vote(context, follower, custody, slot);
        }
        let is_requested = |observation: &mut Statement| {
            observation.block == self.state.safety.lock && follower.requested_observations.contains(observation.slot)
        };
        if let Some(observation) = self.omitted_observation.take_if(is_requested) {
            self.flush_decision(context, follower, custody, [FlushAction::Attest(observation)]);
        }
        self.observe_late_block(context, follower, custody);
        prevote
    }

    /// O4: signs the `late` view of a block that has arrived after its deadline. The other validators may be split so
    /// evenly that the successor has no evidence without it.
    fn observe_late_block(&mut self, context: &mut Context, follower: &mut Follower, custody: &mut Custody) {
        if let Some(slot) = self.missed_slot
            && (context.config.get_observation_deadline(slot)..context.config.get_prevote_deadline(slot + 1))
                .contains(&context.now)
            && let Some(view) = self.create_uncertified_view(follower, slot)
        {
            self.missed_slot = None;
            self.state.freeze_views(slot);
            self.flush_decision(context, follower, custody, [FlushAction::Attest(view)]);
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
        context.write(Write::Safety(self.state.safety));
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
            let (tree, rule) = (&follower.chain.tree, follower.protocol.voting_rule);
            let entry = &tree.get_slot_entries(slot)[index];
            let (block, parent) = (entry.reference, tree.find_entry(&entry.block.get_parent()));
            let parent_payload = parent.map(|parent| parent.block.get_payload_id());
            let proposal = Proposal {
                block,
                parent_slot: entry.block.get_parent().slot,
                claimed_view: entry.block.get_claimed_view(),
                has_shard: parent_payload.is_some_and(|payload| custody.has_shard(&payload)),
                has_proof: parent.is_some_and(|parent| parent.proof.is_some()),
            };
            let tip_slot = follower.chain.get_tip_slot();
            let verdict = self.state.check_prevote(context.config, context.now, tip_slot, &proposal, || {
                let parent = parent.expect("only the tip has no parent in the tree");
                self.outcome_check.check_outcome(context, rule, entry, parent)
            });
            let Err(refusal) = verdict.map_err(PrevoteRefusal::from) else {
                let (new_vote, late_vote) = self.decide_late_vote(tree, entry).unzip();
                let new_vote = new_vote.flatten();
                self.state.record_prevote(&proposal);
                self.refusals.clear();
                let prevote = Statement::new_prevote(block);
                let is_shard_unflushed = parent_payload.is_some_and(|payload| custody.is_shard_unflushed(&payload));
                // An outstanding flush may hold the lease or the shard.
                let needs_flush = new_vote.is_some() || self.state.needs_prevote_flush(&proposal, is_shard_unflushed);
                if !follower.chain.is_flushing() && !needs_flush {
                    late_vote.into_iter().for_each(|vote| follower.chain.late_vote_sender.send_vote(context, vote));
                    return Some(prevote);
                }
                self.state.extend_lease(slot);
                let attestations = new_vote.into_iter().chain([prevote]).map(FlushAction::Attest);
                self.flush_decision(
                    context,
                    follower,
                    custody,
                    attestations.chain(late_vote.map(FlushAction::SendLateVote)),
                );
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

    /// V8: returns the late vote that accompanies the prevote for `entry`, and its statement if that is not a repetition.
    fn decide_late_vote(&mut self, tree: &BlockTree, entry: &Entry) -> Option<(Option<Statement>, LateVote)> {
        let proposer = entry.proposer.filter(|_| tree.is_long_vote_stall())?;
        let (parent, slot) = (entry.block.get_parent(), entry.reference.slot);
        let is_new = self.state.check_late_vote(parent.slot).is_ok();
        if is_new {
            self.state.record_vote(parent);
        }
        let has_voted = (self.state.voted_slot, self.state.safety.lock) == (parent.slot, parent);
        let prevote =
            stalls::attaches_prevote(tree.count_unsaved_blocks()).then(|| Statement::new_prevote(entry.reference));
        has_voted.then(|| (is_new.then(|| Statement::new_vote(parent)), LateVote { parent, slot, proposer, prevote }))
    }

    /// Votes for the certified block of `slot`, if there is one.
    fn try_vote(&mut self, context: &mut Context, follower: &mut Follower, custody: &mut Custody, slot: Slot) {
        if let Some(entry) = follower.chain.tree.get_slot_entries(slot).iter().find(|entry| entry.certificate.is_some())
        {
            let block = entry.reference;
            self.state.record_vote(block);
            self.flush_decision(context, follower, custody, [FlushAction::Attest(Statement::new_vote(block))]);
        }
    }

    /// O1, O2, O4 and O5, at the observation deadline of `slot`.
    pub fn observe_slot(&mut self, context: &mut Context, follower: &mut Follower, custody: &mut Custody, slot: Slot) {
        for (block, reason) in self.refusals.drain(..) {
            context.report(Event::PrevoteWithheld { block, reason });
        }
        self.outcome_check.prune(slot);
        if !recovery::may_observe(follower.get_restart_slot(), slot) {
            return;
        }
        let frozen_views =
            if self.state.is_frozen(slot) { Vec::new() } else { self.freeze_views(context, follower, custody, slot) };
        let (config, rule, tree) = (context.config, follower.protocol.voting_rule, &follower.chain.tree);
        let get_view = |block: &BlockRef| tree.find_entry(block).map_or(View::Late, |entry| entry.view);
        let observation = self.state.observe_head(slot, tree.get_head().reference, get_view);
        let is_omitted = views::is_omissible(&observation) && follower.can_omit_observations(config, slot);
        self.omitted_observation = is_omitted.then_some(observation);
        let mut actions: Vec<_> = frozen_views.into_iter().map(FlushAction::ReportView).collect();
        let tip_slot = follower.chain.get_tip_slot();
        if !is_omitted && views::is_observation_needed(config, rule, context.node, &observation, tip_slot) {
            actions.push(FlushAction::Attest(observation));
        }
        self.missed_slot = None;
        if views::needs_uncertified_view(config, rule, context.node, &observation) {
            let view = self.create_uncertified_view(follower, slot);
            self.missed_slot = view.is_none().then_some(slot);
            actions.extend(view.map(FlushAction::Attest));
        }
        if !actions.is_empty() {
            self.flush_decision(context, follower, custody, actions);
        }
    }

    /// O4. Of an equivocating proposer's blocks, the one that this validator prevoted is the likeliest to be certified.
    fn create_uncertified_view(&self, follower: &Follower, slot: Slot) -> Option<Statement> {
        let entries = follower.chain.tree.get_slot_entries(slot);
        let entry = entries.iter().find(|entry| entry.reference == self.state.prevoted_block).or(entries.first())?;
        Some(Statement { kind: StatementKind::UncertifiedView(entry.view), slot, block: entry.reference })
    }

    fn freeze_views(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        custody: &mut Custody,
        slot: Slot,
    ) -> Vec<FrozenView> {
        let rule = follower.protocol.voting_rule;
        let mut views = Vec::new();
        for entry in follower.chain.tree.get_slot_entries_mut(slot) {
            self.state.freeze_views(slot);
            let (payload, arrivals) = (entry.block.get_payload_id(), entry.get_arrivals());
            if rule.is_timely(context.config, arrivals)
                && custody.ensure_shard(context, &mut follower.payloads, &payload)
                && let Some(proof) = entry.get_proof()
            {
                context.write(Write::TimelyView(proof.clone()));
                entry.view = View::Timely;
            }
            views.push(FrozenView {
                block: entry.reference,
                view: entry.view,
                block_received_at: arrivals.block,
                payload_received_at: arrivals.payload,
                proof_received_at: arrivals.proof,
                has_invalid_proof: entry.has_invalid_proof,
            });
        }
        views
    }
}
