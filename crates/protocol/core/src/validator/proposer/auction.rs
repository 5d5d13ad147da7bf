//! A2: the proposer's choice among the bids.

use super::offers::{Offer, Offers};
use super::support::{AuctionInputs, BidAssessment};
use crate::chain::Entry;
use crate::follower::Follower;
use crate::payloads::Requester;
use slotsim_spec::auction::{Support, get_rank};
use slotsim_spec::blocks;
use slotsim_types::{
    Aggregate, Announcement, Bid, Context, Event, Message, NodeId, PayloadPart, Slot, StatementKind, View,
};
use std::{cmp::Reverse, sync::Arc};

/// A builder bids for both outcomes, and again when it learns of a new head.
const MAX_BIDS_PER_BUILDER: usize = 6;

#[derive(Default)]
pub struct Auction {
    pub offers: Offers,
    valid_evidence: Vec<Arc<Aggregate>>,
}

impl Auction {
    /// Spares the verification of evidence that this proposer has built.
    pub fn trust_evidence(&mut self, evidence: &[Arc<Aggregate>]) {
        self.valid_evidence.extend_from_slice(evidence);
    }

    pub fn add_bid(&mut self, context: &mut Context, follower: &mut Follower, bid: Arc<Bid>) {
        let header = &bid.header;
        if self.offers.0.iter().filter(|offer| offer.bid.header.builder == header.builder).count()
            >= MAX_BIDS_PER_BUILDER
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
        if self.offers.iter_bidders(parent, view).next().is_none() {
            context.report(Event::BidReceived { slot: header.slot, parent, view });
        }
        let has_valid_evidence = header.evidence.as_ref().is_some_and(|evidence| {
            follower
                .protocol
                .voting_rule
                .check_evidence(context.config, header.evidence.as_slice(), parent, view)
                .is_ok()
                && (self.valid_evidence.contains(evidence) || context.verify_aggregate(evidence))
        });
        if view == View::Timely {
            fetch_head_payload(context, follower, header.slot, &[header.builder]);
        }
        self.offers.0.push(Offer { bid, has_valid_evidence });
    }

    /// Returns the best bid that is valid and acceptable now, and whether it has valid evidence of its own. Invalid
    /// bids are dropped as they come up.
    pub fn select_bid(&mut self, context: &mut Context, inputs: AuctionInputs) -> Option<(Arc<Bid>, bool)> {
        let follower = inputs.follower;
        loop {
            let ranked_offers = self.offers.0.iter().enumerate().filter_map(|(index, offer)| {
                let header = &offer.bid.header;
                let parent = follower.chain.tree.find_entry(&header.get_parent())?;
                let support = offer.find_support(context, inputs, &self.offers, parent)?;
                Some((get_rank(header, support), index, parent))
            });
            let (_, index, parent) = ranked_offers.min_by_key(|&(rank, ..)| Reverse(rank))?;
            let Offer { bid, has_valid_evidence } = &self.offers.0[index];
            if follower.chain.has_valid_parent_certificate(context, bid)
                && blocks::validate_bid(context, bid, &parent.block, parent.get_proof().map(|proof| &**proof)).is_ok()
            {
                return Some((bid.clone(), *has_valid_evidence));
            }
            self.offers.0.remove(index);
        }
    }
}

impl Offer {
    /// Returns `None` if the proposer may not take this offer, or not yet.
    fn find_support(
        &self,
        context: &Context,
        inputs: AuctionInputs,
        offers: &Offers,
        parent: &Entry,
    ) -> Option<Support> {
        let assessment = BidAssessment::new(inputs, offers, parent, &self.bid.header, self.has_valid_evidence);
        assessment.get_status(context).check_bid(context.now).ok()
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
