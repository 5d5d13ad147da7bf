//! A2: the proposer's choice among the bids.

use crate::chain::{Entry, validation};
use crate::follower::Follower;
use crate::payloads::Requester;
use slotsim_types::{Aggregate, Announcement, Bid, Context, Message, NodeId, PayloadPart, Slot, StatementKind, View};
use std::{cmp::Reverse, sync::Arc};

/// A builder bids again when it learns of a new head or of evidence.
const MAX_BIDS_PER_BUILDER: usize = 4;

struct Offer {
    bid: Arc<Bid>,
    has_valid_evidence: bool,
}

#[derive(Default)]
pub struct Auction {
    offers: Vec<Offer>,
    valid_evidence: Vec<Arc<Aggregate>>,
}

impl Auction {
    /// Spares the verification of evidence that this proposer has built.
    pub fn trust_evidence(&mut self, evidence: Arc<Aggregate>) {
        self.valid_evidence.push(evidence);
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
            StatementKind::Prevote,
        );
        // Few nodes may know this head, and the published quorum of observations need not name it.
        let head_certificate = follower.chain.tree.get_head_certificate();
        if header.get_parent().slot < head_certificate.statement.slot {
            let announcement = Announcement::PrevoteCertificate(head_certificate.clone());
            context.send(header.builder, Message::Announcement(announcement));
        }
        let view = if header.parent_proof.is_some() { View::Timely } else { View::Late };
        let has_valid_evidence = header.evidence.as_ref().is_some_and(|evidence| {
            follower.protocol.voting_rule.is_evidence(context.config, evidence, header.get_parent(), view)
                && (self.valid_evidence.contains(evidence) || context.verify_aggregate(evidence))
        });
        if view == View::Timely {
            fetch_head_payload(context, follower, header.slot, &[header.builder]);
        }
        self.offers.push(Offer { bid, has_valid_evidence });
    }

    /// Returns the best bid that is valid and acceptable now. Invalid bids are dropped as they come up.
    pub fn select_bid(&mut self, context: &mut Context, follower: &Follower) -> Option<Bid> {
        self.offers.sort_by_key(|Offer { bid, has_valid_evidence }| {
            let header = &bid.header;
            let is_proven = header.parent_proof.is_some();
            Reverse((header.get_parent().slot, *has_valid_evidence, header.bid_value, is_proven, header.builder))
        });
        let mut index = 0;
        while let Some(Offer { bid, .. }) = self.offers.get(index) {
            let parent = follower.chain.tree.find_entry(&bid.header.get_parent());
            // After a slot without a certified block, validators may lack their shards, and the builder may withhold them.
            let acceptable_parent = parent.filter(|parent| {
                bid.header.parent_proof.is_none()
                    || parent.reference.slot + 1 == bid.header.slot
                    || follower.payloads.get_payload(&parent.block.get_payload_id()).is_some()
            });
            let is_own = |parent: &&Entry| {
                context.config.iter_proposers(bid.header.slot, &parent.block).any(|node| node == context.node)
            };
            match acceptable_parent.filter(is_own) {
                None => index += 1,
                Some(parent)
                    if follower.chain.has_valid_parent_certificate(context, bid)
                        && validation::validate_bid(
                            context,
                            bid,
                            &parent.block,
                            parent.get_proof().map(|proof| &**proof),
                        ) =>
                {
                    return Some(Bid::clone(bid));
                }
                Some(_) => _ = self.offers.remove(index),
            }
        }
        None
    }
}

/// Starts to fetch the head's payload before the bids arrive, if A2 will require it and the head has a proof.
pub fn prefetch_head_payload(context: &mut Context, follower: &mut Follower, slot: Slot) {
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
