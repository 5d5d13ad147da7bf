//! A validator's two parts in its group: relaying for the members, and answering the relays that solicit it.

use crate::Protocol;
use crate::aggregation::Batcher;
use crate::chain::Chain;
use crate::follower::Follower;
use crate::round::{Phase, Round};
use slotsim_spec::ProposerRules;
use slotsim_state::Saveable;
use slotsim_types::{
    Announcement, Attestation, Bitmap, BroadcastId, Context, Event, Expiry, Message, NodeId, Slot, Statement,
};

#[derive(Default, Saveable)]
pub struct Relay {
    /// The relays that wait for an attestation of a round.
    solicitations: Vec<(Round, NodeId)>,
    /// This validator's latest attestation of each phase.
    attestations: [Option<Attestation>; Phase::COUNT],
    /// The relay for unsolicited attestations, and the slot in which it solicited. It is the first that has signed the
    /// head's certificate, so that retries do not scatter a group's observations over many relays.
    default_relay: Option<(Slot, NodeId)>,
    batcher: Batcher,
}

impl Relay {
    pub fn new() -> Relay {
        Relay { solicitations: Vec::with_capacity(slotsim_types::INITIAL_BUFFER_CAPACITY), ..Relay::default() }
    }

    /// Acknowledges `announcement` and forwards it unverified, provided that `origin` is entitled to broadcast it.
    /// Returns whether it is.
    pub fn forward_announcement(
        &mut self,
        context: &mut Context,
        protocol: &Protocol,
        origin: NodeId,
        id: BroadcastId,
        announcement: &Announcement,
        skipped: Option<&Bitmap>,
    ) -> bool {
        // S4: a relay that lacks the parent cannot tell which candidate is the proposer.
        let config = context.config;
        let is_candidate = |slot| config.is_proposer_candidate(slot, origin);
        let is_entitled = match announcement {
            Announcement::Block(block) | Announcement::BlockWithEvidence(block, _) => is_candidate(block.slot),
            // O7: a candidate of the next slot may announce the head's prevote certificate.
            Announcement::PrevoteCertificate(..) if is_candidate(context.get_slot() + 1) => true,
            // V8: a candidate may announce the vote certificate of an earlier block.
            Announcement::VoteCertificate(..)
                if is_candidate(context.get_slot()) || is_candidate(context.get_slot() + 1) =>
            {
                true
            }
            Announcement::PrevoteCertificate(certificate, _) | Announcement::VoteCertificate(certificate, _) => {
                is_candidate(certificate.statement.slot)
            }
            // A5: the proposer's clock may already be in the next slot.
            Announcement::Proof(_) => {
                config.is_builder(origin) || is_candidate(context.get_slot()) || is_candidate(context.get_slot() + 1)
            }
            Announcement::ObservationRequest(slot) => is_candidate(*slot + 1),
            Announcement::Observations(aggregates) => {
                aggregates.iter().all(|aggregate| is_candidate(aggregate.statement.slot + 1))
            }
        };
        if !is_entitled {
            return false;
        }
        let mut member_count = 1;
        for &member in &protocol.groups.get_group(context.node).members {
            if member != context.node && skipped.is_none_or(|skipped| !skipped.contains(member)) {
                context.send(member, Message::Announcement(announcement.clone()));
                member_count += 1;
            }
        }
        context.send(origin, Message::RelayAcknowledgement(id));
        if let Some(round) = Round::from_announcement(announcement).filter(|round| round.is_near(context.get_slot())) {
            self.batcher.expect_attestations(round, origin, member_count);
        }
        true
    }

    pub fn add_attestation(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        signer: NodeId,
        attestation: Attestation,
    ) {
        let groups = &follower.protocol.groups;
        if groups.are_in_one_group(context.node, signer)
            && Round::from_statement(&attestation.statement).is_near(context.get_slot())
        {
            self.batcher.add_attestation(
                context,
                &follower.chain.tree,
                signer,
                attestation,
                groups.get_group(signer).members.len(),
            );
        }
    }

    pub fn handle_batch_timer(&mut self, context: &mut Context, chain: &Chain, timer_id: u64) {
        if !self.is_batch_timer_obsolete(chain, timer_id) {
            self.batcher.handle_timer(context, &chain.tree, timer_id);
        }
    }

    pub fn is_batch_timer_obsolete(&self, chain: &Chain, timer_id: u64) -> bool {
        self.batcher.find_pending_round(timer_id).is_none_or(|round| match round.phase {
            Phase::Prevote => chain.tree.get_head().reference.slot >= round.slot,
            Phase::Vote => chain.get_tip_slot() >= round.slot,
            Phase::Observation | Phase::UncertifiedView => false,
        })
    }

    /// Returns whether a relay of the group waits for this validator's observation of `slot`.
    pub fn is_observation_solicited(&self, slot: Slot) -> bool {
        self.solicitations.iter().any(|&(round, _)| round == Round { slot, phase: Phase::Observation })
    }

    /// Sends `relay` this validator's attestation of `round`, now or once there is one.
    pub fn handle_solicitation(&mut self, context: &mut Context, follower: &Follower, relay: NodeId, round: Round) {
        if !follower.protocol.groups.are_in_one_group(context.node, relay) || !round.is_near(context.get_slot()) {
            return;
        }
        let recent_signers = &follower.chain.tree.get_head_certificate().signers;
        if self.default_relay.is_none_or(|(slot, known)| {
            // If a slow relay's solicitation for the previous slot reset the choice, its next one would win.
            let is_outdated = slot == context.get_slot() && round.slot < slot && !recent_signers.contains(relay);
            !is_outdated && (slot != round.slot || (!recent_signers.contains(known) && recent_signers.contains(relay)))
        }) {
            self.default_relay = Some((round.slot, relay));
        }
        if round.phase == Phase::Observation
            && let Some(attestation) = self.attestations[Phase::UncertifiedView as usize]
            && attestation.statement.slot == round.slot
        {
            context.send(relay, Message::Attestation(attestation));
        }
        match self.attestations[round.phase as usize] {
            Some(attestation) if attestation.statement.slot == round.slot => {
                context.send(relay, Message::Attestation(attestation))
            }
            _ if self.solicitations.contains(&(round, relay)) => {}
            _ => self.solicitations.push((round, relay)),
        }
    }

    /// Signs `statement`, whose decision is durable, and sends it to the relays that have solicited it, or else to
    /// the relay that the other members are likely to choose.
    pub fn send_attestation(&mut self, context: &mut Context, follower: &Follower, statement: Statement) {
        if follower.chain.late_vote_sender.has_sent_prevote(statement) {
            return context.report(Event::Attested(statement));
        }
        let round = Round::from_statement(&statement);
        let attestation = Attestation { statement, signature: context.sign_statement(&statement) };
        self.attestations[round.phase as usize] = Some(attestation);
        context.report(Event::Attested(statement));
        let mut is_sent = false;
        // A request for observations also solicits the uncertified view that follows the observation (O4).
        let phase = if round.phase.is_at_deadline() { Phase::Observation } else { round.phase };
        for &(_, relay) in self.solicitations.iter().filter(|(solicited, _)| *solicited == Round { phase, ..round }) {
            context.send(relay, Message::Attestation(attestation));
            is_sent = true;
        }
        self.solicitations.retain(|(solicited, _)| *solicited != round || phase == Phase::Observation);
        if !is_sent {
            let relay =
                self.default_relay.filter(|&(slot, _)| slot == round.slot).map(|(_, relay)| relay).or_else(|| {
                    let group = follower.protocol.groups.get_group(context.node);
                    group.iter_relays(round.slot, &follower.chain.tree.get_head_certificate().signers).next()
                });
            context.send(relay.expect("a group has a member"), Message::Attestation(attestation));
        }
    }

    #[inline]
    pub fn prefetch_buffers(&self) {
        slotsim_types::prefetch_vector(&self.solicitations);
    }

    pub fn prune(&mut self, slot: Slot) {
        self.solicitations.retain(|(round, _)| round.is_near(slot));
        self.batcher.prune(slot);
    }

    pub fn expire_history(&mut self, expiry: Expiry) {
        self.batcher.expire_history(expiry);
        for attestation in &mut self.attestations {
            attestation.take_if(|attestation| expiry.covers_slot(attestation.statement.slot));
        }
    }
}
