//! `committee`: the observations of a sampled committee decide, as in EIP-7732. Without its decision a validator
//! follows its frozen view.

use super::{Ballot, VotingRule, frozen_only::FrozenOnly};
use slotsim_types::{Aggregate, Config, NodeId, Permutation, Slot, Stake, View};

pub struct Committee;

impl VotingRule for Committee {
    fn accepts_outcome(&self, ballot: Ballot) -> bool {
        FrozenOnly.accepts_outcome(ballot)
    }

    fn get_evidence_threshold(&self, config: &Config, view: View) -> Option<Stake> {
        let (size, threshold) = (config.voting_rule.committee_size, config.voting_rule.committee_threshold);
        Some(match view {
            View::Timely => threshold,
            View::Late => size - threshold + 1,
        } as Stake)
    }

    fn observes_on_demand(&self, _config: &Config) -> bool {
        false
    }

    fn is_observer(&self, config: &Config, block_slot: Slot, validator: NodeId) -> bool {
        if config.stakes.is_some() {
            return iter_seat_owners(config, block_slot).any(|owner| owner == validator);
        }
        draw_committee(config, block_slot)(&validator)
    }

    fn count_observers(&self, config: &Config, observations: &Aggregate) -> Stake {
        let (signers, block_slot) = (&observations.signers, observations.statement.block.slot);
        let seat_count = match config.stakes {
            Some(_) => iter_seat_owners(config, block_slot).filter(|&owner| signers.contains(owner)).count(),
            None => signers.iter().filter(draw_committee(config, block_slot)).count(),
        };
        seat_count as Stake
    }
}

/// Returns the membership predicate of a uniform sample of `committee_size` validators, drawn anew for each slot.
fn draw_committee(config: &Config, block_slot: Slot) -> impl Fn(&NodeId) -> bool {
    let ranks = Permutation::new(config.seed, "committee", &[block_slot.0], config.validator_count);
    move |&node| config.is_validator(node) && ranks.get_item(node.0) < config.voting_rule.committee_size
}

/// With unequal stakes each seat is an independent draw by stake, so a validator can have several.
fn iter_seat_owners(config: &Config, block_slot: Slot) -> impl Iterator<Item = NodeId> {
    let seats = 0..u64::from(config.voting_rule.committee_size);
    seats.map(move |seat| config.draw_validator_by_stake("committee", &[block_slot.0, seat]))
}
