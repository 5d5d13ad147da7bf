//! A1: which outcomes of its head an honest builder bids.

use crate::arrivals::Arrivals;
use crate::voting::{Ballot, VotingRule};
use slotsim_types::{Config, Nanos, Slot, View};

/// What a builder knows about its head.
#[derive(Default)]
pub struct HeadStatus {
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
    /// Whether [`get_witness_deadline`] of `bid_slot` has passed.
    pub has_witness_deadline_passed: bool,
}

pub struct BidOutcomes {
    pub bids_proven: bool,
    pub bids_noop: bool,
}

/// A1: returns until when a builder waits for observations before it bids `noop` for an open outcome in `slot`. If their
/// three hops take longer, that bid arrives after a proposer with evidence has proposed, but before A4's first timeout.
pub fn get_witness_deadline(config: &Config, slot: Slot) -> Nanos {
    config.get_slot_start(slot) - config.timing.round_to_tick(config.get_delay_bound() / 6)
}

/// A1: returns at least one outcome.
pub fn choose_outcomes(config: &Config, rule: &'static dyn VotingRule, head: &HeadStatus) -> BidOutcomes {
    let arrivals = head.arrivals;
    let may_prove = match (head.has_timely_evidence, head.has_late_evidence) {
        // An honest validator had the proof on time. The builder's own arrival times do not survive its restart.
        _ if head.has_timely_witness => true,
        _ if !rule.has_evidence(config) => {
            // If `late` validators accept a proof, then every validator does, so any proof is the safe choice.
            let ballot =
                Ballot { config, arrivals, claimed_view: View::Timely, own_view: View::Late, is_next_slot: true };
            rule.is_timely(config, arrivals) || rule.accepts_outcome(ballot)
        }
        // `timely` evidence can follow `late` evidence if the proof was on time.
        (false, true) => arrivals.proof.is_some_and(|time| time <= config.get_observation_deadline(arrivals.slot)),
        _ => true,
    };
    // The evidence may reach the proposer too late for a bid to answer it, so an open outcome gets both bids.
    let is_open = rule.has_evidence(config) && (!head.is_conclusive || head.has_late_evidence);
    // A2 reads this bid as an offer of shards, and the post-state can be known without the payload.
    let bids_proven = head.can_extend_proof && head.has_payload && may_prove;
    // A2: without conclusive evidence, a proposer that lacks a large proof signs no block that could fail.
    let may_lack_data = (is_open || !config.has_small_proofs()) && (head.has_late_witness || head.has_refused_bids);
    // Without this bid, a proposer that is `late` and has no evidence could only accept a late proof or lose its slot.
    let are_observations_overdue = is_open && head.has_witness_deadline_passed && !head.has_timely_witness;
    // The validators may have refused `proven` for lack of the shards or the proof (V3, V6). After any other empty slot,
    // this bid would only let a proposer drop the proof.
    let needs_fallback =
        head.has_late_evidence || head.has_failed_proving_child || may_lack_data || are_observations_overdue;
    let needs_noop = if rule.has_noop_fallback(config, arrivals, head.bid_slot) { needs_fallback } else { is_open };
    BidOutcomes { bids_proven, bids_noop: needs_noop || !bids_proven }
}
