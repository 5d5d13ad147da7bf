//! The thresholds of the protocol, in units of stake. With equal stakes, each validator has one unit.

use crate::{Bitmap, Config, NodeId, Stake, Stakes, derive_random};

/// Maps 64 `random` bits to `0..bound`, as [`crate::derive_index`] does. `bound` is at most [`crate::MAX_TOTAL_STAKE`].
#[inline]
pub fn scale_random(random: u64, bound: Stake) -> Stake {
    (bound >> 64) * Stake::from(random) + ((Stake::from(bound as u64) * Stake::from(random)) >> 64)
}

impl Config {
    /// Returns N, the stake of all validators.
    #[inline]
    pub fn get_total_stake(&self) -> Stake {
        self.stakes.as_ref().map_or(self.validator_count.into(), Stakes::get_total)
    }

    #[inline]
    pub fn get_stake(&self, validator: NodeId) -> Stake {
        self.stakes.as_ref().map_or(1, |stakes| stakes.get_stake(validator))
    }

    #[inline]
    pub fn sum_stake(&self, validators: &Bitmap) -> Stake {
        match &self.stakes {
            None => validators.len() as Stake,
            Some(stakes) => stakes.sum_stake(validators),
        }
    }

    /// Returns the validator that owns `unit`, which is below the total stake.
    pub fn find_stake_owner(&self, unit: Stake) -> NodeId {
        self.stakes.as_ref().map_or(NodeId(unit as u32), |stakes| stakes.find_owner(unit))
    }

    /// Returns a validator with a probability in proportion to its stake. The fault model bounds the faulty stake, whereas
    /// nearly all validators may be faulty by count.
    pub fn draw_validator_by_stake(&self, stream: &str, counters: &[u64]) -> NodeId {
        self.find_stake_owner(scale_random(derive_random(self.seed, stream, counters), self.get_total_stake()))
    }

    /// Returns Q = ceil(2N/3).
    #[inline]
    pub fn get_quorum(&self) -> Stake {
        match &self.stakes {
            None => (2 * u64::from(self.validator_count)).div_ceil(3).into(),
            Some(stakes) => (2 * stakes.get_total()).div_ceil(3),
        }
    }

    /// Returns W = ceil(N/3).
    #[inline]
    pub fn get_witness_threshold(&self) -> Stake {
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

    /// Returns the bits that a 64-bit counter of a recording drops from each stake. They are 0 below a total of 2^62.
    pub fn get_stake_counter_shift(&self) -> u32 {
        self.get_total_stake().ilog2().saturating_sub(61)
    }

    /// Names an amount of stake in a message.
    pub fn describe_stake(&self, stake: Stake) -> String {
        format!("{stake} {}", if self.stakes.is_some() { "units of stake" } else { "validators" })
    }
}
