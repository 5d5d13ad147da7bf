//! Chooses sets of validators by their stake, so that faults reach the limits of the fault model.

use super::{Schedule, random::Random};
use slotsim_types::{Config, Stake};
use std::cmp::Reverse;

/// The order in which the faults of a case choose their validators.
pub struct TargetOrder {
    /// The prefix of a selection of several validators, as in `fastest:3`.
    pub selector: &'static str,
    /// `None` if each set is drawn at random.
    validators: Option<Vec<u32>>,
}

impl TargetOrder {
    pub const RANDOM: TargetOrder = TargetOrder { selector: "random", validators: None };

    pub fn draw(random: &mut Random, config: &Config, stakes: &[Stake]) -> TargetOrder {
        let mut validators = Vec::from_iter(0..stakes.len() as u32);
        let selector = match random.draw_integer(1..=100) {
            1..=20 => {
                validators.sort_by_key(|&index| Reverse(config.placements[index as usize].uplink_bits_per_second));
                "fastest"
            }
            // The most validators that a share of the stake can have.
            21..=30 => {
                validators.sort_by_key(|&index| stakes[index as usize]);
                "random"
            }
            _ => return TargetOrder::RANDOM,
        };
        TargetOrder { selector, validators: Some(validators) }
    }
}

impl Schedule<'_> {
    /// Returns `candidates` that hold at most `max_stake`, in increasing order. No further one fits that limit.
    pub(super) fn choose_by_stake(&mut self, candidates: &[u32], max_stake: Stake) -> Vec<u32> {
        let settings = self.settings;
        let (mut chosen, mut remaining) = match &settings.target_order.validators {
            None => (candidates.to_vec(), Vec::new()),
            Some(order) => (Vec::new(), order.iter().copied().filter(|index| candidates.contains(index)).collect()),
        };
        while settings.sum_stakes(&chosen) > max_stake {
            remaining.push(chosen.swap_remove(self.random.draw_integer(0..=chosen.len() as u64 - 1) as usize));
        }
        for index in remaining {
            if settings.sum_stakes(&chosen) + settings.sum_stakes(&[index]) <= max_stake {
                chosen.push(index);
            }
        }
        chosen.sort_unstable();
        chosen
    }

    /// Adds validators to `subset` for as long as it holds at most `max_stake`.
    pub(super) fn extend_subset(&mut self, subset: &[u32], max_stake: Stake) -> Vec<u32> {
        let others = self.settings.list_other_validators(subset);
        let mut extended =
            [subset, &self.choose_by_stake(&others, max_stake - self.settings.sum_stakes(subset))].concat();
        extended.sort_unstable();
        extended
    }
}
