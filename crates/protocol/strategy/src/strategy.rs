//! The decisions that the protocol leaves to a strategy.

use crate::builder::{BidOutcomes, HeadStatus};
use crate::proposer::{BidAssessment, BidStatus, ParentStatus, ShardSupply};
use slotsim_spec::{views::Arrivals, voting::VotingRule};
use slotsim_types::{Config, Nanos, Slot};

/// A strategy has no state. A node calls it again after every input, and at each time that a result names.
pub trait Strategy: Send + Sync {
    /// A1: returns the outcomes of its head that a builder bids. It sends each bid once.
    fn choose_outcomes(&self, config: &Config, rule: &'static dyn VotingRule, head: &HeadStatus) -> BidOutcomes;

    /// A2, A4: returns how a proposer ranks `bid` and when it may sign it, or `None` if it refuses the bid for now.
    fn assess_bid(&self, parent: &ParentStatus, bid: &BidStatus) -> Option<BidAssessment>;

    /// A5: returns who sends the `late` validators their shards, after the proposer has signed the `proven` `bid`.
    fn plan_shard_supply(&self, _parent: &ParentStatus, _bid: &BidStatus) -> ShardSupply {
        ShardSupply::default()
    }

    /// A5: returns whether a proposer with `late` evidence rebuilds the payload of `parent` under `sampling`.
    fn needs_payload(&self, _parent: &ParentStatus) -> bool {
        false
    }

    /// A4: returns whether a proposer requests the outstanding observations again, although it has `late` evidence.
    fn expects_timely_observations(&self, _parent: &ParentStatus) -> bool {
        false
    }

    /// A4: returns for how long after its arrival a `noop` bid can be [held](BidAssessment::is_held).
    fn get_reordering_timeout(&self, _config: &Config) -> Option<Nanos> {
        None
    }

    /// A1, A2: returns whether a block of `slot` can fall back to `noop` for the parent that `arrivals` describe.
    fn has_noop_fallback(
        &self,
        _config: &Config,
        _rule: &'static dyn VotingRule,
        _arrivals: Arrivals,
        _slot: Slot,
    ) -> bool {
        false
    }
}
