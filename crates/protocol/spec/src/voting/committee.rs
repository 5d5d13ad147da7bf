//! `committee`: the observations of a sampled committee decide, as in EIP-7732. Without its decision a validator
//! follows its frozen view.

use super::{Ballot, VotingRule, frozen_only::FrozenOnly};
use slotsim_types::{Aggregate, Config, NodeId, Slot, View, derive_index};

/// A prime above every validator count, so that multiplying by a power of it permutes the indices.
const STRIDE_PRIME: u64 = 2_147_483_647;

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

    /// The committee is the start of an affine permutation of the validators, drawn anew for each slot.
    fn is_observer(&self, config: &Config, block_slot: Slot, validator: NodeId) -> bool {
        let validator_count = u64::from(config.validator_count);
        let draw = |stream, bound| derive_index(config.seed, stream, &[block_slot.0], bound) as u64;
        let stride = (0..=draw("committee stride", 16)).fold(1, |stride, _| stride * STRIDE_PRIME % validator_count);
        let offset = draw("committee offset", validator_count as usize);
        (u64::from(validator.0) * stride + offset) % validator_count < config.voting_rule.committee_size.into()
    }

    fn count_observers(&self, config: &Config, observations: &Aggregate) -> usize {
        let block_slot = observations.statement.block.slot;
        observations.signers.iter().filter(|&signer| self.is_observer(config, block_slot, signer)).count()
    }
}
