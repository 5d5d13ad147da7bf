//! The parameters of the erasure code, and the assignment of shards to validators (P1).
//!
//! A payload has N shards, any K of which rebuild it. Each validator has C of them in custody, which travel and are stored
//! as one [`crate::Fragment`] under the validator's index. Elsewhere, a validator's "shard" is that fragment.

use crate::{Bitmap, Config, NodeId};

impl Config {
    /// Returns K, the number of distinct shards that rebuild a payload.
    #[inline]
    pub fn get_data_shard_count(&self) -> usize {
        self.data_shard_count.map_or_else(|| self.get_witness_threshold(), |count| count as usize)
    }

    /// Returns C, the number of shards that each validator holds.
    #[inline]
    pub fn get_custody_count(&self) -> usize {
        self.custody_count.unwrap_or(1) as usize
    }

    /// Returns H = K - C + 1: any H validators hold K distinct shards, and some H - 1 do not.
    #[inline]
    pub fn get_holder_threshold(&self) -> usize {
        self.get_data_shard_count() + 1 - self.get_custody_count()
    }

    /// Returns the bytes that all validators together hold for each byte of a payload, without padding and Merkle paths.
    pub fn get_storage_factor(&self) -> f64 {
        f64::from(self.validator_count) * self.get_custody_count() as f64 / self.get_data_shard_count() as f64
    }

    /// Iterates over all N shard indices from `first_index` on, in steps of about N / C. Consecutive validators thus hold
    /// different shards. The step is coprime to N, so any h validators hold at least h + C - 1 distinct ones, or all.
    pub fn iter_shard_cycle(&self, first_index: u32) -> impl Iterator<Item = u32> + use<> {
        let shard_count = self.validator_count;
        let step = (shard_count / self.get_custody_count() as u32..)
            .find(|&step| num_integer::gcd(step, shard_count) == 1)
            .expect("N + 1 is coprime to N");
        std::iter::successors(Some(first_index), move |index| Some((index + step) % shard_count))
            .take(shard_count as usize)
    }

    /// Iterates over the indices of the shards that `validator` holds. The first is its own index.
    pub fn iter_custody_indices(&self, validator: NodeId) -> impl Iterator<Item = u32> + use<> {
        self.iter_shard_cycle(validator.0).take(self.get_custody_count())
    }

    /// Returns whether the validators in `holders` hold K distinct shards.
    pub fn can_rebuild(&self, holders: &Bitmap) -> bool {
        self.decide_rebuild(holders.len(), holders.iter())
    }

    /// Returns whether the validators outside `excluded` hold K distinct shards.
    pub fn can_rebuild_without(&self, excluded: &Bitmap) -> bool {
        let holders = self.iter_validators().filter(|&validator| !excluded.contains(validator));
        self.decide_rebuild(self.validator_count as usize - excluded.len(), holders)
    }

    /// Iterates over `holders` only if `holder_count` does not decide, which it always does with C = 1.
    fn decide_rebuild(&self, holder_count: usize, holders: impl Iterator<Item = NodeId>) -> bool {
        holder_count >= self.get_holder_threshold()
            || (holder_count * self.get_custody_count() >= self.get_data_shard_count()
                && ShardSet::from_holders(self, holders).can_rebuild(self))
    }

    /// Returns the coded bytes in each of the N shards of a payload of `length` bytes: a positive multiple of 64.
    #[inline]
    pub fn get_shard_length(&self, length: u32) -> u32 {
        length.div_ceil(self.get_data_shard_count() as u32).max(1).div_ceil(64).saturating_mul(64)
    }

    /// Returns the coded bytes that each validator holds of a payload of `length` bytes.
    #[inline]
    pub fn get_custody_length(&self, length: u32) -> u32 {
        self.get_shard_length(length).saturating_mul(self.get_custody_count() as u32)
    }

    /// Returns the length of the payload that has as many coded bytes at the default rate, at which the costs of
    /// [`crate::Work::Encoding`] and [`crate::Work::Decoding`] are measured.
    pub fn get_coding_work_bytes(&self, length: u32) -> u32 {
        let byte_count = length as usize * self.get_witness_threshold() / self.get_data_shard_count();
        byte_count.try_into().unwrap_or(u32::MAX)
    }
}

/// The distinct shards of one payload that some validators hold.
#[derive(Clone, Debug, Default)]
pub struct ShardSet(Bitmap);

impl ShardSet {
    pub fn from_holders(config: &Config, holders: impl IntoIterator<Item = NodeId>) -> ShardSet {
        let mut shards = ShardSet::default();
        holders.into_iter().for_each(|holder| shards.add_holder(config, holder));
        shards
    }

    pub fn add_holder(&mut self, config: &Config, holder: NodeId) {
        match config.get_custody_count() {
            1 => self.insert(holder.0),
            _ => config.iter_custody_indices(holder).for_each(|index| self.insert(index)),
        }
    }

    pub fn insert(&mut self, index: u32) {
        self.0.insert(NodeId(index));
    }

    pub fn contains(&self, index: u32) -> bool {
        self.0.contains(NodeId(index))
    }

    pub fn count_shards(&self) -> usize {
        self.0.len()
    }

    pub fn can_rebuild(&self, config: &Config) -> bool {
        self.count_shards() >= config.get_data_shard_count()
    }

    /// Returns the fewest further holders with which a rebuild can be possible.
    pub fn count_missing_holders(&self, config: &Config) -> usize {
        config.get_data_shard_count().saturating_sub(self.count_shards()).div_ceil(config.get_custody_count())
    }
}
