//! `adaptive`: chooses `proven` whenever it estimates that a quorum can get the data, and keeps the weaker voting rules
//! live by a fallback to `noop`.

mod bidding;
mod data;
mod fallback;
mod ranking;
mod supply;
mod waiting;

use crate::builder::{BidOutcomes, HeadStatus};
use crate::proposer::{BidAssessment, BidStatus, ParentStatus, ShardSupply};
use crate::strategy::Strategy;
use ranking::Support;
use slotsim_spec::{views::Arrivals, voting::VotingRule};
use slotsim_types::{Config, Nanos, Slot};

pub struct Adaptive;

impl Strategy for Adaptive {
    fn choose_outcomes(&self, config: &Config, rule: &'static dyn VotingRule, head: &HeadStatus) -> BidOutcomes {
        bidding::choose_outcomes(config, rule, head)
    }

    fn assess_bid(&self, parent: &ParentStatus, bid: &BidStatus) -> Option<BidAssessment> {
        let support = ranking::get_support(parent, bid);
        (!data::lacks_proof(parent, bid)).then(|| BidAssessment {
            priority: support as u8,
            waiting_time: waiting::get_waiting_time(parent, support),
            is_held: bid.is_fallback || (support == Support::None && parent.has_evidence()),
        })
    }

    fn plan_shard_supply(&self, parent: &ParentStatus, bid: &BidStatus) -> ShardSupply {
        supply::plan_shard_supply(parent, bid)
    }

    fn needs_payload(&self, parent: &ParentStatus) -> bool {
        supply::needs_payload(parent)
    }

    fn expects_timely_observations(&self, parent: &ParentStatus) -> bool {
        waiting::expects_timely_observations(parent)
    }

    /// A `noop` bid may have overtaken its builder's `proven` bid.
    fn get_reordering_timeout(&self, config: &Config) -> Option<Nanos> {
        Some(config.timing.prevote_deadline / 16)
    }

    fn has_noop_fallback(
        &self,
        config: &Config,
        rule: &'static dyn VotingRule,
        arrivals: Arrivals,
        slot: Slot,
    ) -> bool {
        fallback::has_noop_fallback(config, rule, arrivals, slot)
    }
}
