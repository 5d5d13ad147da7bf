//! The arguments and results of a proposer's decisions.

use slotsim_spec::{
    views::Arrivals,
    voting::{Ballot, VotingRule},
};
use slotsim_types::{
    Aggregate, Bitmap, BlockRef, BlsSignature, Config, Header, Nanos, NodeId, NodeTime, Slot, Statement, StatementKind,
    View,
};

/// What a proposer knows about a block that it may extend. Observations count here before they are verified.
pub struct ParentStatus<'a> {
    pub config: &'a Config,
    pub rule: &'static dyn VotingRule,
    pub proposer: NodeId,
    /// The proposer's clock.
    pub now: NodeTime,
    /// The proposer's slot.
    pub slot: Slot,
    pub block: BlockRef,
    pub payload_length: u32,
    pub arrivals: Arrivals,
    pub own_view: View,
    /// Whether the proposer holds the whole payload now.
    pub is_payload_held: bool,
    pub timely_observers: Bitmap,
    pub late_observers: Bitmap,
    /// The observers to which a proof relay can send a large proof by the prevote deadline (F5).
    pub reachable_observers: Bitmap,
    pub has_timely_evidence: bool,
    /// `late` evidence can stand beside a `timely` quorum after disks are lost, or through equivocation.
    pub has_late_evidence: bool,
    /// Whether the proposer is `timely` and no validator has demanded evidence (O6).
    pub is_presumed_timely: bool,
    /// Whether the proposer's head is higher, and validators may have locked that (V1).
    pub may_be_below_lock: bool,
    /// The builders, other than the block's, that have bid `proven` for it.
    pub proven_bidders: Bitmap,
    /// The builders, other than the block's, that have bid `noop` for it.
    pub noop_bidders: Bitmap,
    /// The latest earlier slot with a block that carried the proof.
    pub last_proving_slot: Option<Slot>,
}

impl ParentStatus<'_> {
    pub fn has_evidence(&self) -> bool {
        self.has_timely_evidence || self.has_late_evidence
    }

    /// Returns the view that the proposer follows without evidence. That is its own, unless an observer was `timely` and the
    /// rule lets `late` validators follow a `proven` block, because the `timely` ones would refuse `noop`.
    pub fn get_default_view(&self) -> View {
        let (config, arrivals, is_next_slot) = (self.config, self.arrivals, self.block.slot + 1 == self.slot);
        let ballot = Ballot { config, arrivals, claimed_view: View::Timely, own_view: View::Late, is_next_slot };
        let keeps_payload = is_next_slot && !self.timely_observers.is_empty() && self.rule.accepts_outcome(ballot);
        if keeps_payload { View::Timely } else { self.own_view }
    }

    /// Returns whether the proposer had the payload, or its samples, one delay bound before the deadline.
    pub fn is_payload_early(&self) -> bool {
        let deadline = self.config.get_observation_deadline(self.block.slot) - self.config.get_delay_bound();
        self.arrivals.payload.is_some_and(|time| time <= deadline)
    }

    /// O3: returns whether so many validators are `timely`, by the observations or by `bid`, that no others are needed.
    pub fn is_conclusive(&self, bid: &BidStatus) -> bool {
        bid.evidence.is_some_and(|evidence| self.rule.is_conclusive(self.config, evidence))
            || self.rule.is_conclusive(self.config, &self.create_timely_claim(self.timely_observers.clone()))
    }

    /// Returns unsigned `timely` observations by `signers`, for comparison with a threshold.
    pub fn create_timely_claim(&self, signers: Bitmap) -> Aggregate {
        let (kind, block) = (StatementKind::Observation(View::Timely), self.block);
        Aggregate { statement: Statement { kind, slot: block.slot, block }, signers, signature: BlsSignature([0; 48]) }
    }
}

/// What a bid says about its parent.
pub struct BidStatus<'a> {
    /// `Timely` for `proven`, and `Late` for `noop`.
    pub claimed_view: View,
    /// The evidence in the bid, if it is valid.
    pub evidence: Option<&'a Aggregate>,
    /// Whether it is a `noop` bid that arrived under the fallback to `noop`.
    pub is_fallback: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct BidAssessment {
    /// A higher priority outranks any bid value.
    pub priority: u8,
    /// The offset in the slot before which the proposer does not sign this bid.
    pub waiting_time: Nanos,
    /// Until the reordering timeout, a held bid ends no wait, but it competes with a bid that does.
    pub is_held: bool,
}

impl BidAssessment {
    /// A2: among the bids whose waiting time has passed, the proposer signs the one with the highest rank.
    pub fn get_rank(&self, header: &Header) -> impl Ord + Copy + use<> {
        (header.get_parent().slot, self.priority, header.bid_value, header.parent_proof.is_some(), header.builder)
    }
}

#[derive(Default)]
pub struct ShardSupply {
    /// Whether the proposer asks every builder to send the `late` observers their shards.
    pub asks_builders: bool,
    /// The validators to which the proposer sends their shards itself, if it holds the payload.
    pub own_recipients: Vec<NodeId>,
}
