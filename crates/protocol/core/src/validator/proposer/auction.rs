//! A2: the proposer's choice among the bids.

use super::support::{AuctionInputs, BidAssessment};
use crate::chain::Entry;
use crate::follower::Follower;
use crate::payloads::Requester;
use slotsim_spec::ProposerRules;
use slotsim_spec::auction::{Support, get_rank, get_reordering_timeout};
use slotsim_spec::blocks;
use slotsim_state::Saveable;
use slotsim_types::{
    Aggregate, Announcement, Bid, BlockRef, Context, Event, Message, Nanos, NodeId, PayloadPart, Slot, StatementKind,
    Timer, View,
};
use std::{cmp::Reverse, sync::Arc};

/// A builder bids for both outcomes, and again when it learns of a new head.
const MAX_BIDS_PER_BUILDER: usize = 6;

#[derive(Saveable)]
struct Offer {
    bid: Arc<Bid>,
    has_valid_evidence: bool,
    /// A4: until then, a `proven` bid that this `noop` bid has overtaken may still arrive.
    reordering_deadline: Option<Nanos>,
    is_fallback: bool,
}

#[derive(Default, Saveable)]
pub struct Auction {
    offers: Vec<Offer>,
    valid_evidence: Vec<Arc<Aggregate>>,
    invalid_evidence: Vec<Arc<Aggregate>>,
}

impl Auction {
    /// Spares the verification of evidence that this proposer has built.
    pub fn trust_evidence(&mut self, evidence: &[Arc<Aggregate>]) {
        self.valid_evidence.extend_from_slice(evidence);
    }

    /// Verifies each `evidence` once. Many builders can bid with the same one, and repeating the work for each would
    /// delay the later bids beyond the proposer's wait (A4).
    fn verify_evidence(&mut self, context: &mut Context, evidence: &Arc<Aggregate>) -> bool {
        if self.valid_evidence.contains(evidence) {
            return true;
        }
        if self.invalid_evidence.contains(evidence) {
            return false;
        }
        let is_valid = context.verify_aggregate(evidence);
        let verified_evidence = if is_valid { &mut self.valid_evidence } else { &mut self.invalid_evidence };
        verified_evidence.push(evidence.clone());
        is_valid
    }

    pub fn add_bid(&mut self, context: &mut Context, follower: &mut Follower, bid: Arc<Bid>) {
        let header = &bid.header;
        if self.offers.iter().filter(|offer| offer.bid.header.builder == header.builder).count() >= MAX_BIDS_PER_BUILDER
        {
            return;
        }
        follower.chain.import_certificate(
            context,
            header.builder,
            header.parent_certificate.clone(),
            None,
            StatementKind::Prevote,
        );
        // Few nodes may know this head, and the published quorum of observations need not name it.
        let (parent, view) = (header.get_parent(), header.get_claimed_view());
        let head_certificate = follower.chain.tree.get_head_certificate();
        if parent.slot < head_certificate.statement.slot {
            let announcement = Announcement::PrevoteCertificate(head_certificate.clone(), None);
            context.send(header.builder, Message::Announcement(announcement));
        }
        if self.iter_bidders(parent, view).next().is_none() {
            context.report(Event::BidReceived { slot: header.slot, parent, view });
        }
        let has_valid_evidence = header.evidence.as_ref().is_some_and(|evidence| {
            follower.protocol.voting_rule.is_evidence(context.config, header.evidence.as_slice(), parent, view)
                && self.verify_evidence(context, evidence)
        });
        if view == View::Timely {
            fetch_head_payload(context, follower, header.slot, &[header.builder]);
        }
        let is_fallback = view == View::Late
            && follower.chain.tree.find_entry(&parent).is_some_and(|entry| {
                follower.protocol.voting_rule.has_noop_fallback(context.config, entry.get_arrivals(), header.slot)
            });
        let reordering_deadline = (view == View::Late).then(|| context.now + get_reordering_timeout(context.config));
        if let Some(deadline) = reordering_deadline.filter(|&time| time > context.config.get_slot_start(header.slot)) {
            context.set_timer(deadline, Timer::SlotStart(header.slot));
        }
        self.offers.push(Offer { bid, has_valid_evidence, reordering_deadline, is_fallback });
    }

    /// Iterates over the builders of the bids that give `parent` the outcome for which `view` stands.
    pub fn iter_bidders(&self, parent: BlockRef, view: View) -> impl Iterator<Item = NodeId> + '_ {
        let headers = self.offers.iter().map(|offer| &offer.bid.header);
        headers
            .filter(move |header| (header.get_parent(), header.get_claimed_view()) == (parent, view))
            .map(|header| header.builder)
    }

    /// Returns the best bid that is valid and acceptable now, and whether it has valid evidence of its own. Invalid
    /// bids are dropped as they come up.
    pub fn select_bid(&mut self, context: &mut Context, inputs: AuctionInputs) -> Option<(Arc<Bid>, bool)> {
        let follower = inputs.follower;
        loop {
            // A4: a held bid ends no wait, but competes with a bid that does.
            let mut is_every_offer_held = true;
            let ranked_offers = self.offers.iter().enumerate().filter_map(|(index, offer)| {
                let header = &offer.bid.header;
                let parent = follower.chain.tree.find_entry(&header.get_parent())?;
                let (support, is_held) = offer.find_support(context, inputs, self, parent)?;
                is_every_offer_held &= is_held;
                Some((get_rank(header, support), index, parent))
            });
            let (_, index, parent) = ranked_offers.min_by_key(|&(rank, ..)| Reverse(rank))?;
            if is_every_offer_held {
                return None;
            }
            let Offer { bid, has_valid_evidence, .. } = &self.offers[index];
            if follower.chain.has_valid_parent_certificate(context, bid)
                && blocks::validate_bid(context, bid, &parent.block, parent.get_proof().map(|proof| &**proof)).is_ok()
            {
                return Some((bid.clone(), *has_valid_evidence));
            }
            self.offers.remove(index);
        }
    }
}

impl Offer {
    /// Returns `None` if the proposer may not take this offer, or not yet. The flag is set until `reordering_deadline`.
    fn find_support(
        &self,
        context: &Context,
        inputs: AuctionInputs,
        auction: &Auction,
        parent: &Entry,
    ) -> Option<(Support, bool)> {
        let (config, header) = (context.config, &self.bid.header);
        let assessment = BidAssessment::new(inputs, auction, parent, header, self.has_valid_evidence);
        let support = assessment.get_support(context);
        let prefers_proven =
            self.is_fallback || (support == Support::None && inputs.observations.has_evidence(parent.reference));
        let is_acceptable = config.iter_proposers(header.slot, &parent.block).any(|node| node == context.node)
            && context.now >= config.get_slot_start(header.slot) + assessment.get_waiting_time(context, support)
            && !inputs.follower.chain.tree.has_pending_block(parent.reference.slot, header.slot)
            && !assessment.lacks_proof(config);
        let is_held = prefers_proven && self.reordering_deadline.is_some_and(|deadline| context.now < deadline);
        is_acceptable.then_some((support, is_held))
    }
}

/// After a slot without a certified block, starts to fetch the payload of a `timely` head. Validators that have returned
/// since then ask the proposer for their shards (V3).
pub fn request_head_payload(context: &mut Context, follower: &mut Follower, slot: Slot) {
    let head = follower.chain.tree.get_head();
    if head.view == View::Timely {
        let builder = head.block.builder;
        fetch_head_payload(context, follower, slot, &[builder]);
    }
}

fn fetch_head_payload(context: &mut Context, follower: &mut Follower, slot: Slot, sources: &[NodeId]) {
    let payload = follower.chain.tree.get_head().block.get_payload_id();
    if payload.slot != Slot::GENESIS && payload.slot + 1 < slot {
        follower.payloads.retrieve(context, payload, Requester::Local(PayloadPart::Whole), sources);
    }
}
