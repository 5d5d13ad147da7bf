//! The thresholds of the protocol, in units of stake. With equal stakes, each validator has one unit.

use crate::{Bitmap, Config, NodeId};

impl Config {
    /// Returns N, the stake of all validators.
    #[inline]
    pub fn get_total_stake(&self) -> usize {
        self.stakes.as_ref().map_or(self.validator_count as usize, |stakes| stakes.get_total())
    }

    #[inline]
    pub fn get_stake(&self, validator: NodeId) -> usize {
        self.stakes.as_ref().map_or(1, |stakes| stakes.get_units(validator).len())
    }

    #[inline]
    pub fn sum_stake(&self, validators: &Bitmap) -> usize {
        match &self.stakes {
            None => validators.len(),
            Some(stakes) => validators.iter().map(|validator| stakes.get_units(validator).len()).sum(),
        }
    }

    /// Returns the validator that owns `unit`, which is below the total stake.
    pub fn find_stake_owner(&self, unit: usize) -> NodeId {
        self.stakes.as_ref().map_or(NodeId(unit as u32), |stakes| stakes.find_owner(unit))
    }

    /// Returns a validator with a probability in proportion to its stake. The fault model bounds the faulty stake, whereas
    /// nearly all validators may be faulty by count.
    pub fn draw_validator_by_stake(&self, stream: &str, counters: &[u64]) -> NodeId {
        self.find_stake_owner(crate::derive_index(self.seed, stream, counters, self.get_total_stake()))
    }

    /// Returns Q = ceil(2N/3).
    #[inline]
    pub fn get_quorum(&self) -> usize {
        (2 * self.get_total_stake()).div_ceil(3)
    }

    /// Returns W = ceil(N/3).
    #[inline]
    pub fn get_witness_threshold(&self) -> usize {
        self.get_total_stake().div_ceil(3)
    }

    #[inline]
    pub fn is_quorum(&self, validators: &Bitmap) -> bool {
        self.sum_stake(validators) >= self.get_quorum()
    }

    /// Returns whether the validators outside `validators` are no quorum.
    pub fn blocks_quorum(&self, validators: &Bitmap) -> bool {
        self.sum_stake(validators) + self.get_quorum() > self.get_total_stake()
    }

    /// Returns the first value of `items` up to which their validators are a quorum.
    pub fn find_quorum_value<T>(&self, items: impl IntoIterator<Item = (T, NodeId)>) -> Option<T> {
        let mut stake = 0;
        items.into_iter().find_map(|(value, validator)| {
            stake += self.get_stake(validator);
            (stake >= self.get_quorum()).then_some(value)
        })
    }

    /// Names an amount of stake in a message.
    pub fn describe_stake(&self, stake: usize) -> String {
        format!("{stake} {}", if self.stakes.is_some() { "units of stake" } else { "validators" })
    }
}
