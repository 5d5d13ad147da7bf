//! `simple`: a strategy without estimates and fallbacks, for claims about a voting rule itself.
//!
//! It is not the default, because it turns more honest blocks into no-ops under attack, and lets one builder halt the
//! rules without evidence (journal/decisions/strategies.md).

use crate::builder::{BidOutcomes, HeadStatus};
use crate::proposer::{BidAssessment, BidStatus, ParentStatus, ShardSupply};
use crate::strategy::Strategy;
use slotsim_spec::{auction::list_timeouts, voting::VotingRule};
use slotsim_types::{Availability, Config, Slot, View};

pub struct Simple;

/// What speaks for the outcome of a bid, in increasing priority.
#[derive(Clone, Copy)]
enum Support {
    None,
    OwnView,
    TimelyEvidence,
    LateEvidence,
    TimelyEvidenceWithData,
}

fn get_support(parent: &ParentStatus, bid: &BidStatus) -> Support {
    let config = parent.config;
    let has_data = (parent.is_conclusive(bid) && !parent.has_late_evidence)
        || (config.availability == Availability::Full && config.has_small_proofs() && parent.is_payload_early());
    match bid.claimed_view {
        View::Timely if parent.is_presumed_timely => Support::TimelyEvidenceWithData,
        View::Timely if bid.evidence.is_some() || parent.has_timely_evidence => {
            if has_data && parent.last_proving_slot.is_none() {
                Support::TimelyEvidenceWithData
            } else {
                Support::TimelyEvidence
            }
        }
        View::Late if bid.evidence.is_some() || parent.has_late_evidence || parent.block.slot == Slot::GENESIS => {
            Support::LateEvidence
        }
        view if view == parent.get_default_view() => Support::OwnView,
        _ => Support::None,
    }
}

impl Strategy for Simple {
    fn choose_outcomes(&self, config: &Config, rule: &'static dyn VotingRule, head: &HeadStatus) -> BidOutcomes {
        let bids_proven = head.can_extend_proof
            && head.has_payload
            && (rule.has_evidence(config) || head.is_proof_acceptable(config, rule));
        BidOutcomes { bids_proven, bids_noop: !bids_proven || head.is_outcome_open(config, rule), review_time: None }
    }

    fn assess_bid(&self, parent: &ParentStatus, bid: &BidStatus) -> Option<BidAssessment> {
        let [evidence_timeout, bid_timeout] = list_timeouts(parent.config);
        let support = parent.rule.has_evidence(parent.config).then(|| get_support(parent, bid));
        let waiting_time = match support {
            _ if parent.may_be_below_lock => bid_timeout,
            None | Some(Support::LateEvidence | Support::TimelyEvidenceWithData) => 0,
            Some(Support::TimelyEvidence) => evidence_timeout,
            Some(Support::OwnView | Support::None) => bid_timeout,
        };
        Some(BidAssessment { priority: support.map_or(0, |support| support as u8), waiting_time, is_held: false })
    }

    fn plan_shard_supply(&self, parent: &ParentStatus, bid: &BidStatus) -> ShardSupply {
        ShardSupply { asks_builders: !parent.is_conclusive(bid), own_recipients: Vec::new() }
    }
}
