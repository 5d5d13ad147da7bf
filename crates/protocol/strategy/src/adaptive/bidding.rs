//! A1: which outcomes of its head a builder bids.

use super::fallback::has_noop_fallback;
use crate::builder::{BidOutcomes, HeadStatus};
use slotsim_spec::voting::VotingRule;
use slotsim_types::{Config, NodeTime, Slot};

/// Returns until when a builder waits for observations before it bids `noop` for an open outcome in `slot`. If their
/// three hops take longer, that bid arrives after a proposer with evidence has proposed, but before A4's first timeout.
fn get_witness_deadline(config: &Config, slot: Slot) -> NodeTime {
    config.get_slot_start(slot) - config.timing.round_to_tick(config.get_delay_bound() / 6)
}

/// Returns at least one outcome.
pub fn choose_outcomes(config: &Config, rule: &'static dyn VotingRule, head: &HeadStatus) -> BidOutcomes {
    let arrivals = head.arrivals;
    let may_prove = match (head.has_timely_evidence, head.has_late_evidence) {
        // An honest validator had the proof on time. The builder's own arrival times do not survive its restart.
        _ if head.has_timely_witness => true,
        _ if !rule.has_evidence(config) => head.is_proof_acceptable(config, rule),
        // `timely` evidence can follow `late` evidence if the proof was on time.
        (false, true) => arrivals.proof.is_some_and(|time| time <= config.get_observation_deadline(arrivals.slot)),
        _ => true,
    };
    let is_open = head.is_outcome_open(config, rule);
    // A2 reads this bid as an offer of shards, and the post-state can be known without the payload.
    let bids_proven = head.can_extend_proof && head.has_payload && may_prove;
    // A2: without conclusive evidence, a proposer that lacks a large proof signs no block that could fail.
    let may_lack_data = (is_open || !config.has_small_proofs()) && (head.has_late_witness || head.has_refused_bids);
    // Without this bid, a proposer that is `late` and has no evidence could only accept a late proof or lose its slot.
    let witness_deadline = get_witness_deadline(config, head.bid_slot);
    let are_observations_overdue = is_open && head.now >= witness_deadline && !head.has_timely_witness;
    // The validators may have refused `proven` for lack of the shards or the proof (V3, V6). After any other empty slot,
    // this bid would only let a proposer drop the proof.
    let needs_fallback =
        head.has_late_evidence || head.has_failed_proving_child || may_lack_data || are_observations_overdue;
    let has_fallback = has_noop_fallback(config, rule, arrivals, head.bid_slot);
    let needs_noop = if has_fallback { needs_fallback } else { is_open };
    let review_time = (bids_proven && has_fallback && rule.has_evidence(config)).then_some(witness_deadline);
    BidOutcomes { bids_proven, bids_noop: needs_noop || !bids_proven, review_time }
}
