//! A2: the proposer's choice among the bids.

use super::parent_status::AuctionInputs;
use crate::chain::Entry;
use crate::follower::Follower;
use crate::payloads::Requester;
use slotsim_spec::ProposerRules;
use slotsim_spec::blocks;
use slotsim_state::Saveable;
use slotsim_strategy::{BidAssessment, BidStatus, ParentStatus};
use slotsim_types::{
    Aggregate, Announcement, Bid, BlockRef, Context, Event, Message, NodeId, NodeTime, PayloadPart, Slot,
    StatementKind, Timer, View,
};
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

/// A builder bids for both outcomes, and again when it learns of a new head.
const MAX_BIDS_PER_BUILDER: usize = 6;

#[derive(Clone, Saveable)]
pub struct Offer {
    pub bid: Arc<Bid>,
    has_valid_evidence: bool,
    /// A4: until then, a `proven` bid that this `noop` bid has overtaken may still arrive.
    reordering_deadline: Option<NodeTime>,
    is_fallback: bool,
}

pub enum Selection {
    Offer(Offer),
    /// No bid is acceptable now. The time is the earliest end of a bid's waiting time.
    Wait(Option<NodeTime>),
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
        let (rule, strategy) = (follower.protocol.voting_rule, follower.protocol.strategy);
        let is_fallback = view == View::Late
            && follower.chain.tree.find_entry(&parent).is_some_and(|entry| {
                strategy.has_noop_fallback(context.config, rule, entry.get_arrivals(), header.slot)
            });
        let reordering_timeout = strategy.get_reordering_timeout(context.config).filter(|_| view == View::Late);
        let reordering_deadline = reordering_timeout.map(|timeout| context.now + timeout);
        if let Some(deadline) = reordering_deadline.filter(|&time| time > context.config.get_slot_start(header.slot)) {
            context.set_timer(deadline, Timer::SlotStart(header.slot));
        }
        self.offers.push(Offer { bid, has_valid_evidence, reordering_deadline, is_fallback });
    }

    /// Iterates over the builders of the bids that give `parent` the outcome for which `view` stands.
    fn iter_bidders(&self, parent: BlockRef, view: View) -> impl Iterator<Item = NodeId> + '_ {
        let headers = self.offers.iter().map(|offer| &offer.bid.header);
        headers
            .filter(move |header| (header.get_parent(), header.get_claimed_view()) == (parent, view))
            .map(|header| header.builder)
    }

    pub fn describe_parent<'c>(
        &self,
        context: &Context<'c>,
        inputs: AuctionInputs,
        parent: &Entry,
    ) -> ParentStatus<'c> {
        inputs.describe_parent(context, parent, |view| {
            self.iter_bidders(parent.reference, view).filter(|&builder| builder != parent.block.builder).collect()
        })
    }

    /// Returns the index, the parent and the assessment of each offer that the proposer may take, now or after a wait.
    fn assess_offers<'a>(
        &self,
        context: &Context,
        inputs: AuctionInputs<'a>,
    ) -> Vec<(usize, &'a Entry, BidAssessment)> {
        let (tree, strategy) = (&inputs.follower.chain.tree, inputs.follower.protocol.strategy);
        let mut statuses = BTreeMap::new();
        let assessments = self.offers.iter().enumerate().filter_map(|(index, offer)| {
            let parent = tree.find_entry(&offer.bid.header.get_parent())?;
            let status = statuses.entry(parent.reference).or_insert_with(|| {
                let may_extend =
                    context.config.iter_proposers(inputs.slot, &parent.block).any(|node| node == context.node)
                        && !tree.has_pending_block(parent.reference.slot, inputs.slot);
                may_extend.then(|| self.describe_parent(context, inputs, parent))
            });
            Some((index, parent, strategy.assess_bid(status.as_ref()?, &offer.get_status())?))
        });
        assessments.collect()
    }

    /// Selects the best bid that is valid and acceptable now. Invalid bids are dropped as they come up.
    pub fn select_bid(&mut self, context: &mut Context, inputs: AuctionInputs) -> Selection {
        let (now, slot_start) = (context.now, context.config.get_slot_start(inputs.slot));
        loop {
            let (acceptable, waiting): (Vec<_>, Vec<_>) = (self.assess_offers(context, inputs).into_iter())
                .partition(|(.., assessment)| now >= slot_start + assessment.waiting_time);
            let is_every_offer_held = acceptable.iter().all(|&(index, _, assessment)| {
                assessment.is_held && self.offers[index].reordering_deadline.is_some_and(|deadline| now < deadline)
            });
            let best = acceptable
                .into_iter()
                .min_by_key(|&(index, _, assessment)| Reverse(assessment.get_rank(&self.offers[index].bid.header)));
            let Some((index, parent, _)) = best.filter(|_| !is_every_offer_held) else {
                let waiting_time = waiting.iter().map(|(.., assessment)| assessment.waiting_time).min();
                return Selection::Wait(waiting_time.map(|offset| slot_start + offset));
            };
            let bid = &self.offers[index].bid;
            if inputs.follower.chain.has_valid_parent_certificate(context, bid)
                && blocks::validate_bid(context, bid, &parent.block, parent.get_proof().map(|proof| &**proof)).is_ok()
            {
                return Selection::Offer(self.offers[index].clone());
            }
            self.offers.remove(index);
        }
    }
}

impl Offer {
    pub fn get_status(&self) -> BidStatus<'_> {
        let header = &self.bid.header;
        let evidence = header.evidence.as_deref().filter(|_| self.has_valid_evidence);
        BidStatus { claimed_view: header.get_claimed_view(), evidence, is_fallback: self.is_fallback }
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
