//! `committee`: the observations of a sampled committee decide, as in EIP-7732. Without its decision a validator
//! follows its frozen view.

use super::{Ballot, VotingRule, frozen_only::FrozenOnly};
use slotsim_types::{Aggregate, Config, NodeId, Permutation, Slot, View};

pub struct Committee;

impl VotingRule for Committee {
    fn accepts_outcome(&self, ballot: Ballot) -> bool {
        FrozenOnly.accepts_outcome(ballot)
    }

    fn get_evidence_threshold(&self, config: &Config, view: View) -> Option<usize> {
        let (size, threshold) = (config.voting_rule.committee_size, config.voting_rule.committee_threshold);
        Some(match view {
            View::Timely => threshold,
            View::Late => size - threshold + 1,
        } as usize)
    }

    fn observes_on_demand(&self, _config: &Config) -> bool {
        false
    }

    fn is_observer(&self, config: &Config, block_slot: Slot, validator: NodeId) -> bool {
        draw_committee(config, block_slot)(&validator)
    }

    fn count_observers(&self, config: &Config, observations: &Aggregate) -> usize {
        observations.signers.iter().filter(draw_committee(config, observations.statement.block.slot)).count()
    }
}

/// Returns the membership predicate of a uniform sample of `committee_size` validators, drawn anew for each slot.
fn draw_committee(config: &Config, block_slot: Slot) -> impl Fn(&NodeId) -> bool {
    let ranks = Permutation::new(config.seed, "committee", &[block_slot.0], config.validator_count);
    move |&node| config.is_validator(node) && ranks.get_item(node.0) < config.voting_rule.committee_size
}
