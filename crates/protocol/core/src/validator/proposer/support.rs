//! Gathers what a proposer knows about a bid's parent, from which A2, A4 and A5 decide.

use super::{observations::ObservationCollection, offers::Offers, proof_supply::ProofSupply};
use crate::chain::Entry;
use crate::follower::Follower;
use slotsim_spec::auction::OutcomeStatus;
use slotsim_spec::estimates::{BidStatus, ParentKnowledge};
use slotsim_types::{Aggregate, Bitmap, Config, Context, Evidence, Header, Slot, View};

/// What a proposer knows besides the bids.
#[derive(Clone, Copy)]
pub struct AuctionInputs<'a> {
    pub follower: &'a Follower,
    pub observations: &'a ObservationCollection,
    pub proof_supply: &'a ProofSupply,
}

/// One outcome of one parent, with what a proposer knows about it.
pub struct BidAssessment<'a> {
    pub follower: &'a Follower,
    observations: &'a ObservationCollection,
    proof_supply: &'a ProofSupply,
    offers: &'a Offers,
    pub parent: &'a Entry,
    slot: Slot,
    view: View,
    /// The verified evidence in the bid, if any.
    bid_evidence: Option<&'a Aggregate>,
}

impl<'a> BidAssessment<'a> {
    pub fn new(
        inputs: AuctionInputs<'a>,
        offers: &'a Offers,
        parent: &'a Entry,
        header: &'a Header,
        has_valid_evidence: bool,
    ) -> BidAssessment<'a> {
        let bid_evidence = header.evidence.as_deref().filter(|_| has_valid_evidence);
        let AuctionInputs { follower, observations, proof_supply } = inputs;
        BidAssessment {
            follower,
            observations,
            proof_supply,
            offers,
            slot: header.slot,
            parent,
            view: header.get_claimed_view(),
            bid_evidence,
        }
    }

    pub fn get_status<'b>(&'b self, context: &Context<'b>) -> BidStatus<'b> {
        let (config, parent) = (context.config, self.parent.reference);
        let outcome = OutcomeStatus {
            parent_slot: parent.slot,
            claimed_view: self.view,
            own_view: self.parent.view,
            has_bid_evidence: self.bid_evidence.is_some(),
            has_timely_evidence: self.observations.find_evidence(parent, View::Timely).is_some(),
            // `late` evidence can stand beside a `timely` quorum after disks are lost, or through equivocation.
            has_late_evidence: self.observations.find_evidence(parent, View::Late).is_some(),
            is_presumed_timely: self.is_presumed_timely(config),
        };
        BidStatus {
            config,
            rule: self.follower.protocol.voting_rule,
            proposer: context.node,
            slot: self.slot,
            head_slot: self.follower.chain.tree.get_head().reference.slot,
            parent: &self.parent.block,
            arrivals: self.parent.get_arrivals(),
            outcome,
            bid_evidence: self.bid_evidence,
            knowledge: self,
        }
    }

    pub fn is_presumed_timely(&self, config: &Config) -> bool {
        self.observations.is_presumed_timely(config, self.follower, self.parent.reference)
    }

    /// Returns the evidence to attach to the block, unless the bid has its own.
    pub fn find_attachment(&self) -> Option<&'a Evidence> {
        self.observations.find_evidence(self.parent.reference, self.view).filter(|_| self.bid_evidence.is_none())
    }
}

impl ParentKnowledge for BidAssessment<'_> {
    fn get_viewers(&self, view: View) -> Bitmap {
        self.observations.get_viewers(self.parent.reference, view)
    }

    fn get_other_bidders(&self, view: View) -> Bitmap {
        let bidders = self.offers.iter_bidders(self.parent.reference, view);
        bidders.filter(|&builder| builder != self.parent.block.builder).collect()
    }

    fn list_reachable_observers(&self, config: &Config, observers: &Bitmap) -> Bitmap {
        self.proof_supply.list_reachable_observers(config, self.follower, self.slot, self.parent.reference, observers)
    }

    fn has_whole_payload(&self) -> bool {
        self.follower.payloads.get_payload(&self.parent.block.get_payload_id()).is_some()
    }

    fn has_quorum(&self, config: &Config) -> bool {
        self.observations.has_quorum(config, self.parent.reference.slot)
    }
}
