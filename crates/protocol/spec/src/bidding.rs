//! A1: which outcomes of its head an honest builder bids.

use crate::views::Arrivals;
use crate::voting::{Ballot, VotingRule};
use slotsim_types::{Config, View};

/// What a builder knows about its head.
pub struct HeadStatus {
    pub arrivals: Arrivals,
    /// Whether it has the proof and the proof's post-state.
    pub can_extend_proof: bool,
    pub has_payload: bool,
    pub has_timely_evidence: bool,
    pub has_late_evidence: bool,
    /// Whether its `timely` evidence is conclusive (O3), or nobody needs evidence (O5).
    pub is_conclusive: bool,
}

pub struct BidOutcomes {
    pub bids_proven: bool,
    pub bids_noop: bool,
}

/// A1: returns at least one outcome.
pub fn choose_outcomes(config: &Config, rule: &'static dyn VotingRule, head: &HeadStatus) -> BidOutcomes {
    let arrivals = head.arrivals;
    let may_prove = match (head.has_timely_evidence, head.has_late_evidence) {
        _ if !rule.has_evidence(config) => {
            // If `late` validators accept a proof, then every validator does, so any proof is the safe choice.
            let ballot =
                Ballot { config, arrivals, claimed_view: View::Timely, own_view: View::Late, is_next_slot: true };
            rule.is_timely(config, arrivals) || rule.accepts_outcome(ballot)
        }
        (true, false) => true,
        // `timely` evidence can follow `late` evidence if the proof was on time.
        (false, true) => {
            head.has_payload
                && arrivals.proof.is_some_and(|time| time <= config.get_observation_deadline(arrivals.slot))
        }
        // A2 reads this bid as an offer of shards, and the post-state can be known without the payload.
        _ => head.has_payload,
    };
    // The evidence may reach the proposer too late for a bid to answer it, so an open outcome gets both bids.
    let is_open = rule.has_evidence(config) && (!head.is_conclusive || head.has_late_evidence);
    let bids_proven = head.can_extend_proof && may_prove;
    BidOutcomes { bids_proven, bids_noop: is_open || !bids_proven }
}
