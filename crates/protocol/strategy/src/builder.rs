//! The arguments and results of a builder's decision.

use slotsim_spec::views::Arrivals;
use slotsim_spec::voting::{Ballot, VotingRule};
use slotsim_types::{Config, NodeTime, Slot, View};

/// What a builder knows about its head.
#[derive(Default)]
pub struct HeadStatus {
    /// The builder's clock.
    pub now: NodeTime,
    pub bid_slot: Slot,
    pub arrivals: Arrivals,
    /// Whether it has the proof and the proof's post-state.
    pub can_extend_proof: bool,
    pub has_payload: bool,
    pub has_timely_evidence: bool,
    pub has_late_evidence: bool,
    /// Whether its `timely` evidence is conclusive (O3), or nobody needs evidence (O5).
    pub is_conclusive: bool,
    /// Whether a block that proves the head was the only block of an earlier slot, and is not certified.
    pub has_failed_proving_child: bool,
    /// Whether W validators have reported `timely` before a slot with the fallback to `noop`.
    pub has_timely_witness: bool,
    /// Whether N - Q + 1 validators have reported `late` before such a slot.
    pub has_late_witness: bool,
    /// Whether the proposer of such a slot published observations, and then no block.
    pub has_refused_bids: bool,
}

impl HeadStatus {
    /// Returns whether a validator with the builder's arrival times would accept `proven` without evidence.
    pub fn is_proof_acceptable(&self, config: &Config, rule: &dyn VotingRule) -> bool {
        let arrivals = self.arrivals;
        let ballot = Ballot { config, arrivals, claimed_view: View::Timely, own_view: View::Late, is_next_slot: true };
        rule.is_timely(config, arrivals) || rule.accepts_outcome(ballot)
    }

    /// Returns whether the proposer may get evidence for `noop`, possibly too late for a bid to answer it.
    pub fn is_outcome_open(&self, config: &Config, rule: &'static dyn VotingRule) -> bool {
        rule.has_evidence(config) && (!self.is_conclusive || self.has_late_evidence)
    }
}

pub struct BidOutcomes {
    /// It has no effect without [`HeadStatus::can_extend_proof`].
    pub bids_proven: bool,
    pub bids_noop: bool,
    /// A time at which the result can change without any input.
    pub review_time: Option<NodeTime>,
}
