//! The state of one proposed slot, from the observations before it to its vote certificate.

use super::{
    auction::{Auction, Offer, Selection},
    late_votes::LateVotes,
    observations::{ObservationCollection, Publication},
    parent_status::AuctionInputs,
    proof_supply::ProofSupply,
    supply, takeover,
};
use crate::aggregation::{Broadcast, Collector, RELAY_GROWTH_FACTOR};
use crate::chain::Entry;
use crate::follower::Follower;
use crate::round::{Phase, Round};
use crate::validator::head_certificate;
use slotsim_spec::auction::{list_timeouts, may_clock_be_ahead, may_propose};
use slotsim_state::Saveable;
use slotsim_strategy::ParentStatus;
use slotsim_types::{
    Aggregate, Announcement, Attestation, Availability, Bitmap, Block, BroadcastId, Context, Event, Message, Nanos,
    NodeId, NodeTime, SigningDomain, Slot, Statement, StatementKind, Timer, View,
};
use std::sync::Arc;

/// The broadcast ids of a slot start at the slot number times this.
const BROADCAST_IDS_PER_SLOT: u64 = 16;

#[derive(Saveable)]
pub struct Duty {
    pub slot: Slot,
    pub auction: Auction,
    pub proof_supply: ProofSupply,
    pub observations: ObservationCollection,
    /// O7: the slot of the latest head whose certificate went to the builders.
    announced_head_slot: Slot,
    are_demands_answered: bool,
    /// O6: the proposed block, while it has neither evidence for a parent that was presumed `timely` nor a certificate.
    block_without_evidence: Option<Arc<Block>>,
    /// The prevote or vote that is being collected for the proposed block.
    collection: Option<(Statement, Collector)>,
    late_votes: LateVotes,
    /// Ended ones remain, so that their relays' late aggregates count as solicited.
    broadcasts: Vec<Broadcast>,
    broadcast_count: u64,
    responsive: Bitmap,
    /// The times of the timers that end a wait for a bid (A4).
    timeout_times: Vec<NodeTime>,
    is_deferral_timer_set: bool,
}

impl Duty {
    pub fn new(slot: Slot) -> Duty {
        Duty {
            slot,
            auction: Auction::default(),
            proof_supply: ProofSupply::default(),
            observations: ObservationCollection::new(slot - 1),
            announced_head_slot: Slot::GENESIS,
            are_demands_answered: false,
            block_without_evidence: None,
            collection: None,
            late_votes: LateVotes::default(),
            broadcasts: Vec::new(),
            broadcast_count: 0,
            responsive: Bitmap::default(),
            timeout_times: Vec::new(),
            is_deferral_timer_set: false,
        }
    }

    pub fn add_aggregate(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        relay: NodeId,
        aggregate: Arc<Aggregate>,
    ) {
        if aggregate.statement.kind.get_view().is_some() {
            follower.chain.fetch_observed_block(context, relay, &aggregate);
            return self.observations.add_aggregate(follower, relay, aggregate);
        }
        // Otherwise every faulty validator could cost the proposer a verification.
        if self.broadcasts.iter().any(|broadcast| broadcast.has_addressed(relay)) {
            self.collect_aggregate(context, follower, relay, aggregate);
        }
    }

    /// V8.
    pub fn add_attached_prevote(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        signer: NodeId,
        Attestation { statement, signature }: Attestation,
    ) {
        let prevote = Aggregate { statement, signers: Bitmap::from_iter([signer]), signature };
        self.collect_aggregate(context, follower, signer, Arc::new(prevote));
    }

    fn collect_aggregate(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        relay: NodeId,
        aggregate: Arc<Aggregate>,
    ) {
        let Some((statement, collector)) =
            self.collection.as_mut().filter(|(statement, _)| *statement == aggregate.statement)
        else {
            return;
        };
        collector.add_aggregate(&follower.protocol.groups, relay, aggregate);
        let (config, recent_signers) = (context.config, &follower.chain.tree.get_head_certificate().signers);
        let Some(certificate) =
            collector.build_aggregate(context, statement, recent_signers, |merged| config.is_quorum(&merged.signers))
        else {
            return;
        };
        let hint = Some(context.compute_hint(&certificate));
        let announcement = if statement.kind == StatementKind::Prevote {
            self.collection = Some((Statement::new_vote(statement.block), collector.create_successor()));
            Announcement::PrevoteCertificate(certificate.clone(), hint)
        } else {
            self.collection = None;
            Announcement::VoteCertificate(certificate.clone(), hint)
        };
        self.block_without_evidence = None;
        self.responsive.union_with(&certificate.signers);
        context.report(Event::CertificateFormed(certificate));
        self.announce(context, follower, announcement);
    }

    /// V8.
    pub fn add_late_vote(&mut self, context: &mut Context, follower: &Follower, signer: NodeId, vote: Attestation) {
        if let Some(certificate) = self.late_votes.add_vote(context, follower, signer, vote) {
            context.report(Event::CertificateFormed(certificate.clone()));
            self.announce(context, follower, Announcement::VoteCertificate(certificate, None));
        }
    }

    /// Signs and broadcasts the best bid, if the slot has begun and there is still time to prevote. Returns whether it
    /// did. R1 keeps a restart from causing a second block, so nothing is written first.
    ///
    /// `step_sum` is the sum of the clock's steps since the head's block arrived.
    pub fn try_propose(&mut self, context: &mut Context, follower: &Follower, step_sum: Nanos) -> bool {
        let (config, head) = (context.config, follower.chain.tree.get_head());
        let head_slot = head.reference.slot;
        let may_be_ahead = may_clock_be_ahead(config, head_slot, head.received_at, step_sum);
        let has_quorum = || self.observations.has_quorum(context, head_slot);
        if !may_propose(config, context.now, self.slot, head_slot, may_be_ahead, has_quorum) {
            return false;
        }
        if follower.chain.tree.has_pending_block(head_slot, self.slot) {
            return false;
        }
        let inputs = AuctionInputs {
            slot: self.slot,
            follower,
            observations: &self.observations,
            proof_supply: &self.proof_supply,
        };
        match self.auction.select_bid(context, inputs) {
            Selection::Offer(offer) => {
                self.propose(context, follower, &offer);
                true
            }
            Selection::Wait(end_time) => {
                self.wait_for_bid(context, follower, end_time);
                false
            }
        }
    }

    fn wait_for_bid(&mut self, context: &mut Context, follower: &Follower, end_time: Option<NodeTime>) {
        if self.timeout_times.is_empty() {
            // O6: evidence makes builders fetch what they lack for a `proven` bid (A1).
            self.observations.add_demand(false);
            self.answer_demands(context, follower);
        }
        let slot_start = context.config.get_slot_start(self.slot);
        for time in list_timeouts(context.config).map(|timeout| slot_start + timeout).into_iter().chain(end_time) {
            if !self.timeout_times.contains(&time) {
                self.timeout_times.push(time);
                context.set_timer(time, Timer::SlotStart(self.slot));
            }
        }
    }

    fn describe_parent<'c>(&self, context: &Context<'c>, follower: &Follower, parent: &Entry) -> ParentStatus<'c> {
        let inputs = AuctionInputs {
            slot: self.slot,
            follower,
            observations: &self.observations,
            proof_supply: &self.proof_supply,
        };
        self.auction.describe_parent(context, inputs, parent)
    }

    fn expects_timely_observations(&self, context: &Context, follower: &Follower) -> bool {
        let head = self.describe_parent(context, follower, follower.chain.tree.get_head());
        follower.protocol.strategy.expects_timely_observations(&head)
    }

    fn get_observers_if_incomplete(&self, context: &Context, follower: &Follower) -> Option<Bitmap> {
        self.observations
            .get_observers_if_incomplete(context, follower, || self.expects_timely_observations(context, follower))
    }

    /// S3: returns whether to leave the slot, for now, to an earlier candidate that has sent a heartbeat because it lacked
    /// this proposer's head. If Q validators lacked that head too, they prevote whichever block reaches them first.
    pub fn defers_to_earlier_candidate(&mut self, context: &mut Context, follower: &Follower) -> bool {
        let tree = &follower.chain.tree;
        self.observations.has_quorum(context, tree.get_head().reference.slot - 1)
            && (self.defer_proposal(context) || !tree.get_slot_entries(self.slot).is_empty())
    }

    /// S3: returns true until a quarter of the prevote deadline, and sets a timer for that time.
    pub fn defer_proposal(&mut self, context: &mut Context) -> bool {
        let end_time = context.config.get_slot_start(self.slot) + list_timeouts(context.config)[0];
        if context.now < end_time && !std::mem::replace(&mut self.is_deferral_timer_set, true) {
            context.set_timer(end_time, Timer::SlotStart(self.slot));
        }
        context.now < end_time
    }

    fn propose(&mut self, context: &mut Context, follower: &Follower, offer: &Offer) {
        let bid = &*offer.bid;
        let signature = context.sign(SigningDomain::Block, bid.header.get_digest());
        let block = Arc::new(Block { bid: bid.clone(), signature });
        self.collection = Some((Statement::new_prevote(block.get_ref()), Collector::default()));
        context.report(Event::Proposed(block.clone()));
        // The winner comes first, because its proof is on the critical path.
        context.send(block.builder, Message::Announcement(Announcement::Block(block.clone())));
        let parent = follower.chain.tree.find_entry(&block.get_parent()).expect("the bid was validated");
        takeover::send_block(context, &block, &parent.block);
        let (status, bid_status) = (self.describe_parent(context, follower, parent), offer.get_status());
        let attachment = self.observations.find_evidence(parent.reference, bid_status.claimed_view);
        let attachment = attachment.filter(|_| bid_status.evidence.is_none());
        let (mut needed_proof, mut remaining_shards) = (None, Vec::new());
        if block.parent_proof.is_some() {
            remaining_shards = supply::supply_shards(context, follower, parent, &status, &bid_status);
            needed_proof = supply::find_needed_proof(parent, &status, &bid_status);
            if status.is_presumed_timely && bid_status.evidence.is_none() && attachment.is_none() {
                self.block_without_evidence = Some(block.clone());
            }
        }
        let announcement = match attachment {
            Some(evidence) => Announcement::BlockWithEvidence(block, evidence.clone()),
            None => Announcement::Block(block),
        };
        self.announce(context, follower, announcement);
        if let Some(certificate) = follower.chain.find_tip_announcement() {
            self.announce(context, follower, certificate);
        }
        if let Some((proof, holders)) = needed_proof {
            self.start_broadcast(context, follower, proof, context.config.relay_count as usize, Some(&holders));
        }
        // These come last, because under `whole` gossip the block would wait behind them.
        remaining_shards.into_iter().for_each(|shard| context.send(NodeId(shard.index), Message::Shard(shard)));
    }

    pub fn set_collection_timer(&self, context: &mut Context, follower: &Follower) {
        // The relays that have just delivered a vote certificate are more likely to be slow than down.
        let timeout_count = if follower.chain.get_tip_slot() + 1 >= self.slot { 2 } else { 1 };
        let timing = &context.config.timing;
        context.set_timer(
            context.now + timeout_count * timing.relay_timeout + timing.aggregator_timeout,
            Timer::ObservationCollection(self.slot - 1),
        );
    }

    /// A4: if outstanding observations can overrule `late` evidence, requests them after one `relay_timeout` instead of
    /// two. Otherwise the answers could miss the end of the proposer's wait.
    fn set_early_collection_timer(&self, context: &mut Context, follower: &Follower) {
        let (config, head) = (context.config, follower.chain.tree.get_head());
        let timeout = config.timing.relay_timeout + config.timing.aggregator_timeout;
        if !self.observations.is_overdue
            && follower.chain.get_tip_slot() + 1 >= self.slot
            && self.observations.find_evidence(head.reference, View::Timely).is_none()
            && self.expects_timely_observations(context, follower)
        {
            let time = (config.get_observation_deadline(self.slot - 1) + timeout).max(context.now);
            context.set_timer(time, Timer::ObservationCollection(self.slot - 1));
        }
    }

    /// O5: requests the observations after the first demand.
    pub fn answer_demands(&mut self, context: &mut Context, follower: &Follower) {
        let (config, rule, observed_slot) = (context.config, follower.protocol.voting_rule, self.slot - 1);
        if self.observations.is_demanded
            && rule.has_demands(config)
            && !std::mem::replace(&mut self.are_demands_answered, true)
        {
            if context.now >= config.get_observation_deadline(observed_slot)
                && follower.can_omit_observations(config, observed_slot)
            {
                context.report(Event::OmittedObservationsRequested(follower.chain.tree.get_tip().reference));
                self.set_collection_timer(context, follower);
            }
            // O7: a validator that lacks this certificate would sign no view of the head, because O4 covers only one slot.
            if follower.chain.tree.get_head().reference.slot < observed_slot
                && let Some(certificate) = head_certificate::find_announcement(&follower.chain, observed_slot)
            {
                self.announce(context, follower, certificate);
            }
            self.announce(context, follower, Announcement::ObservationRequest(observed_slot));
        }
    }

    /// O6: broadcasts the block again if its prevotes may be waiting for evidence.
    fn attach_evidence(&mut self, context: &mut Context, follower: &Follower) {
        if let Some(block) = self.block_without_evidence.clone()
            && let Some(evidence) = self.observations.find_evidence(block.get_parent(), View::Timely).cloned()
        {
            self.block_without_evidence = None;
            self.announce(context, follower, Announcement::BlockWithEvidence(block, evidence));
        }
    }

    /// A5: under `sampling`, rebuilds the payload of a head with `late` evidence, if the strategy needs it.
    pub fn rebuild_parent_payload(&self, context: &mut Context, follower: &mut Follower) {
        let (config, head) = (context.config, follower.chain.tree.get_head());
        if config.availability != Availability::Full
            && context.now < config.get_slot_start(self.slot)
            && self.observations.find_evidence(head.reference, View::Late).is_some()
            && follower.protocol.strategy.needs_payload(&self.describe_parent(context, follower, head))
        {
            follower.payloads.rebuild_from_every_validator(context, head.block.get_payload_id());
        }
    }

    /// O7: sends the builders the certificate of a head that has no vote certificate.
    pub fn announce_head(&mut self, context: &mut Context, follower: &Follower) {
        let (head_slot, observed_slot) = (follower.chain.tree.get_head().reference.slot, self.slot - 1);
        if (self.announced_head_slot + 1..self.slot).contains(&head_slot)
            && context.now >= context.config.get_observation_deadline(observed_slot)
            && let Some(announcement) = head_certificate::find_announcement(&follower.chain, observed_slot)
        {
            self.announced_head_slot = head_slot;
            send_to_builders(context, &announcement);
        }
    }

    pub fn publish_observations(&mut self, context: &mut Context, follower: &Follower) {
        while let Some(publication) = self.observations.poll_publication(context, follower) {
            match publication {
                Publication::Evidence(evidence) => {
                    self.auction.trust_evidence(&evidence);
                    supply::send_shard_sources(context, follower, &self.observations, &evidence);
                    send_to_builders(context, &Announcement::Observations(evidence));
                    self.attach_evidence(context, follower);
                    self.set_early_collection_timer(context, follower);
                }
                Publication::Quorum(aggregates) => {
                    self.announce(context, follower, Announcement::Observations(Arc::new(aggregates)))
                }
            }
        }
    }

    pub fn request_observations(&mut self, context: &mut Context, follower: &Follower) {
        if let Some(observers) = self.get_observers_if_incomplete(context, follower) {
            let announcement = Announcement::ObservationRequest(self.slot - 1);
            // The first relays have had their turn without a request. Slow ones could not answer before the direct attempt.
            let is_direct = self.broadcasts.iter().any(Broadcast::has_slow_round_trips)
                && !self.observations.has_seen_invalid_aggregate();
            let relay_count = if is_direct { context.config.validator_count as usize } else { RELAY_GROWTH_FACTOR };
            self.start_broadcast(context, follower, announcement, relay_count, Some(&observers));
        }
    }

    /// Sends `announcement` to every validator and builder.
    fn announce(&mut self, context: &mut Context, follower: &Follower, announcement: Announcement) {
        self.start_broadcast(context, follower, announcement.clone(), context.config.relay_count as usize, None);
        send_to_builders(context, &announcement);
        context.send(context.node, Message::Announcement(announcement));
    }

    fn start_broadcast(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        announcement: Announcement,
        relay_count: usize,
        attested: Option<&Bitmap>,
    ) {
        self.broadcast_count += 1;
        let id = BroadcastId(self.slot.0.wrapping_mul(BROADCAST_IDS_PER_SLOT).wrapping_add(self.broadcast_count));
        // The latest observers are better known to be up than the signers of the head's certificate, but unverified.
        if !self.observations.has_seen_invalid_aggregate() {
            self.responsive.union_with(&self.observations.get_observers());
        }
        let responsive = if self.responsive.is_empty() {
            &follower.chain.tree.get_head_certificate().signers
        } else {
            &self.responsive
        };
        let groups = &follower.protocol.groups;
        self.broadcasts.push(Broadcast::start(
            context,
            groups,
            id,
            announcement,
            responsive.clone(),
            relay_count,
            attested,
        ));
    }

    pub fn handle_acknowledgement(&mut self, follower: &Follower, relay: NodeId, id: BroadcastId) {
        if let Some(broadcast) = self.broadcasts.iter_mut().find(|broadcast| broadcast.id == id) {
            broadcast.handle_acknowledgement(&follower.protocol.groups, relay);
        }
    }

    pub fn is_block_broadcast(&self, id: BroadcastId) -> bool {
        self.broadcasts.iter().any(|broadcast| {
            broadcast.id == id
                && matches!(broadcast.announcement, Announcement::Block(_) | Announcement::BlockWithEvidence(..))
        })
    }

    pub fn is_broadcast_finished(&self, id: BroadcastId) -> bool {
        let is_open = |round: Round| {
            round.phase == Phase::Observation
                || self.collection.as_ref().is_some_and(|(statement, _)| Round::from_statement(statement) == round)
        };
        self.broadcasts.iter().filter(|broadcast| broadcast.id == id).all(|broadcast| {
            broadcast.is_delivered() && !Round::from_announcement(&broadcast.announcement).is_some_and(is_open)
        })
    }

    pub fn handle_broadcast_timer(&mut self, context: &mut Context, follower: &Follower, id: BroadcastId) {
        let Some(index) = self.broadcasts.iter().position(|broadcast| broadcast.id == id) else { return };
        // An engine need not deliver such a timer.
        if self.is_broadcast_finished(id) {
            return;
        }
        // O6: the quorum may need validators that were paused or cut off when they should have sent a demand.
        if self.block_without_evidence.is_some() {
            self.observations.add_demand(true);
            self.answer_demands(context, follower);
        }
        let attested = Round::from_announcement(&self.broadcasts[index].announcement).and_then(|round| match &mut self
            .collection
        {
            _ if round.phase == Phase::Observation => self.get_observers_if_incomplete(context, follower),
            Some((statement, collector)) if Round::from_statement(statement) == round => {
                collector.verify_claims(context, &follower.chain.tree.get_head_certificate().signers);
                Some(collector.get_signers(|_| true))
            }
            _ => None,
        });
        if self.observations.has_seen_invalid_aggregate()
            || self.collection.as_ref().is_some_and(|(_, collector)| collector.has_seen_invalid_aggregate())
        {
            self.broadcasts[index].limit_relay_count();
        }
        self.broadcasts[index].handle_timer(context, &follower.protocol.groups, attested.as_ref());
    }
}

fn send_to_builders(context: &mut Context, announcement: &Announcement) {
    for builder in context.config.iter_builders() {
        context.send(builder, Message::Announcement(announcement.clone()));
    }
}
