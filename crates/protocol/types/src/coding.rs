//! The parameters of the erasure code, and the assignment of shards to validators (P1).
//!
//! A payload has N coded shards, any K of which rebuild it. Each validator has C of them in custody, which travel and are stored
//! as one [`crate::Fragment`] under the validator's index. Elsewhere, a validator's "shard" is that fragment.
//!
//! With unequal stakes, C is 1, and [`Stakes`] decides N, K and the shards of each validator, which holds at most K of them.

use crate::{Bitmap, Config, Fragment, NodeId, Stake, Stakes};
use std::ops::Range;

impl Config {
    /// Returns N, the number of coded shards.
    #[inline]
    pub fn get_shard_count(&self) -> usize {
        self.stakes.as_ref().map_or(self.validator_count as usize, Stakes::get_shard_count)
    }

    /// Returns K, the number of distinct shards that rebuild a payload.
    #[inline]
    pub fn get_data_shard_count(&self) -> usize {
        self.data_shard_count.map_or_else(|| self.get_default_data_shard_count(), |count| count as usize)
    }

    #[inline]
    fn get_default_data_shard_count(&self) -> usize {
        self.stakes.as_ref().map_or(self.validator_count.div_ceil(3) as usize, Stakes::get_data_shard_count)
    }

    /// Returns C, the number of shards that each validator holds.
    #[inline]
    pub fn get_custody_count(&self) -> usize {
        self.custody_count.unwrap_or(1) as usize
    }

    /// Returns H: any validators with a stake of H hold K distinct shards. With unequal stakes it is W, and less can suffice.
    #[inline]
    pub fn get_holder_threshold(&self) -> Stake {
        if self.stakes.is_some() { self.get_witness_threshold() } else { self.get_owned_shard_threshold() as Stake }
    }

    /// Returns K - C + 1: validators that own so many shards hold K distinct ones, and some that own one fewer do not.
    #[inline]
    pub fn get_owned_shard_threshold(&self) -> usize {
        self.get_data_shard_count() + 1 - self.get_custody_count()
    }

    /// Returns a number of holders whose shards rebuild a payload, if those of all holders do.
    pub fn get_sufficient_holder_count(&self) -> usize {
        self.get_owned_shard_threshold().min(self.validator_count as usize)
    }

    /// Returns the bytes that all validators together hold for each byte of a payload, without padding and Merkle paths.
    pub fn get_storage_factor(&self) -> f64 {
        self.get_shard_count() as f64 * self.get_custody_count() as f64 / self.get_data_shard_count() as f64
    }

    /// Iterates over all N shard indices from `first_index` on, in steps of about N / C. Consecutive validators thus hold
    /// different shards. The step is coprime to N, so any h validators hold at least h + C - 1 distinct ones, or all.
    pub fn iter_shard_cycle(&self, first_index: u32) -> impl Iterator<Item = u32> + use<> {
        let shard_count = self.get_shard_count() as u32;
        let step = (shard_count / self.get_custody_count() as u32..)
            .find(|&step| num_integer::gcd(step, shard_count) == 1)
            .expect("N + 1 is coprime to N");
        std::iter::successors(Some(first_index), move |index| Some((index + step) % shard_count))
            .take(shard_count as usize)
    }

    /// Iterates over the indices of the shards that `validator` holds. With equal stakes, the first is its own index.
    pub fn iter_custody_indices(&self, validator: NodeId) -> impl Iterator<Item = u32> + use<> {
        let span = self.get_custody_span(validator);
        self.iter_shard_cycle((span.start / self.get_custody_count()) as u32).take(span.len())
    }

    /// Returns the positions of the shards of `validator` in the concatenation of all validators' shards.
    #[inline]
    pub fn get_custody_span(&self, validator: NodeId) -> Range<usize> {
        let (index, count) = (validator.as_usize(), self.get_custody_count());
        let Some(stakes) = &self.stakes else { return index * count..(index + 1) * count };
        let shards = stakes.get_shards(validator);
        shards.start..shards.end.min(shards.start + self.get_data_shard_count())
    }

    /// Returns how many of the N shards belong to `validator`. With equal stakes it is 1, whatever C is.
    #[inline]
    pub fn count_owned_shards(&self, validator: NodeId) -> usize {
        self.stakes.as_ref().map_or(1, |stakes| stakes.get_shards(validator).len())
    }

    pub fn sum_owned_shards(&self, validators: &Bitmap) -> usize {
        validators.iter().map(|validator| self.count_owned_shards(validator)).sum()
    }

    /// Returns the validator for which [`Self::count_owned_shards`] counts the shard with `index`.
    pub fn find_shard_owner(&self, index: u32) -> NodeId {
        self.stakes.as_ref().map_or(NodeId(index), |stakes| stakes.find_shard_owner(index))
    }

    /// Returns whether the validators in `holders` hold K distinct shards.
    pub fn can_rebuild(&self, holders: &Bitmap) -> bool {
        self.count_lacking_holders(holders.len(), holders.iter()) == 0
    }

    /// Returns whether the validators outside `excluded` hold K distinct shards.
    pub fn can_rebuild_without(&self, excluded: &Bitmap) -> bool {
        let holders = self.iter_validators().filter(|&validator| !excluded.contains(validator));
        self.count_lacking_holders(self.validator_count as usize - excluded.len(), holders) == 0
    }

    /// Returns the fewest further holders with which `shards`, whose indices are distinct, can rebuild their payload.
    /// With unequal stakes, it assumes that they have the median number of shards.
    pub fn count_missing_holders(&self, shards: &[Fragment]) -> usize {
        self.count_lacking_holders(shards.len(), shards.iter().map(|shard| NodeId(shard.index)))
    }

    /// With equal stakes and C = 1, `holder_count` decides, so `holders` is not read.
    fn count_lacking_holders(&self, holder_count: usize, holders: impl Iterator<Item = NodeId>) -> usize {
        if let Some(stakes) = &self.stakes {
            let shard_count: usize = holders.map(|holder| stakes.get_shards(holder).len()).sum();
            return self
                .get_data_shard_count()
                .saturating_sub(shard_count)
                .div_ceil(stakes.get_median_shard_count())
                .min(self.validator_count as usize);
        }
        let shard_count = if self.get_custody_count() == 1 || holder_count >= self.get_owned_shard_threshold() {
            holder_count + self.get_custody_count() - 1
        } else {
            Bitmap::from_iter(holders.flat_map(|holder| self.iter_custody_indices(holder)).map(NodeId)).len()
        };
        self.get_data_shard_count().saturating_sub(shard_count).div_ceil(self.get_custody_count())
    }

    /// Returns the bytes in each of the N coded shards of a payload of `length` bytes: a positive multiple of 64.
    #[inline]
    pub fn get_coded_shard_length(&self, length: u32) -> u32 {
        length.div_ceil(self.get_data_shard_count() as u32).max(1).div_ceil(64).saturating_mul(64)
    }

    /// Returns the coded bytes that a validator with the mean stake holds of a payload of `length` bytes.
    #[inline]
    pub fn get_shard_length(&self, length: u32) -> u32 {
        let get_mean = |stakes: &Stakes| stakes.get_shard_count().div_ceil(self.validator_count as usize);
        let shard_count = self.stakes.as_ref().map_or(self.get_custody_count(), get_mean);
        self.get_coded_shard_length(length).saturating_mul(shard_count as u32)
    }

    /// Returns the coded bytes that `validator` holds of a payload of `length` bytes.
    #[inline]
    pub fn get_validator_shard_length(&self, length: u32, validator: NodeId) -> u32 {
        self.get_coded_shard_length(length).saturating_mul(self.get_custody_span(validator).len() as u32)
    }

    /// Returns the length of the payload that has as many coded bytes under the default code, for which the costs of
    /// [`crate::Work::Encoding`] and [`crate::Work::Decoding`] are measured.
    pub fn get_coding_work_bytes(&self, length: u32) -> u32 {
        let coded_bytes = length as usize * self.get_default_data_shard_count() * self.get_custody_count();
        (coded_bytes / self.get_data_shard_count()).try_into().unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holder_threshold_is_the_smallest_count_of_which_every_set_rebuilds() {
        for validator_count in 2..=9 {
            let codes = (1..=validator_count).flat_map(|data_count| (1..=data_count).map(move |it| (data_count, it)));
            for (data_shard_count, custody_count) in codes.map(|(first, second)| (Some(first), Some(second))) {
                let config = Config { data_shard_count, custody_count, ..Config::new_uniform(validator_count, 1) };
                let mut max_failing_count = 0;
                for mask in 0..1 << validator_count {
                    let holders: Bitmap = config.iter_validators().filter(|node| mask >> node.0 & 1 == 1).collect();
                    let shards: Bitmap =
                        holders.iter().flat_map(|holder| config.iter_custody_indices(holder)).map(NodeId).collect();
                    let expected = shards.len() >= config.get_data_shard_count();
                    let others = Bitmap::from_iter(config.iter_validators()).subtract(&holders);
                    assert_eq!([config.can_rebuild(&holders), config.can_rebuild_without(&others)], [expected; 2]);
                    max_failing_count = max_failing_count.max(if expected { 0 } else { holders.len() });
                }
                assert_eq!(
                    max_failing_count as Stake + 1,
                    config.get_holder_threshold(),
                    "{data_shard_count:?} {custody_count:?}"
                );
            }
        }
    }
}
