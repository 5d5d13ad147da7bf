//! Unequal stakes, which are exact, and the coded shards that follow from them (P1).

use crate::{Bitmap, NodeId, stake_sums::sum_weights};
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};

/// An amount of stake, in the smallest unit of the scenario. With equal stakes, each validator has 1.
pub type Stake = u128;

/// The largest total stake. It is below 2^112, so its product with any count below 2^16 fits a [`Stake`].
pub const MAX_TOTAL_STAKE: Stake = 5 * Stake::pow(10, 33);

/// The validators own consecutive units of stake and consecutive shards, in the order of their indices.
///
/// A validator has its share of T nominal shards, rounded up, and K = ceil(T / 3) shards rebuild a payload. Any validators with
/// a third of the stake thus have at least T / 3 shards, and therefore K (journal/decisions/stake.md).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredStakes", into = "StoredStakes")]
pub struct Stakes {
    /// The first unit of each validator, and then the total.
    first_units: Arc<[Stake]>,
    /// The first shard of each validator, and then the number of all.
    first_shards: Arc<[u32]>,
    nominal_shard_count: u32,
    median_stake: Stake,
    median_shard_count: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredStakes {
    /// Each unit is one shard.
    Units(Vec<u32>),
    Exact {
        stakes: Vec<JsonStake>,
        nominal_shard_count: u32,
    },
}

/// An amount of stake in JSON. The amounts of a run are numbers if its total stake is exact as an `f64`, and otherwise
/// decimal strings, because many parsers would round them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "JsonValue", into = "JsonValue")]
pub struct JsonStake {
    pub amount: Stake,
    is_string: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum JsonValue {
    Number(u64),
    String(String),
}

impl JsonStake {
    /// `amount` is at most `total_stake`.
    pub fn new(amount: Stake, total_stake: Stake) -> JsonStake {
        JsonStake { amount, is_string: total_stake >= 1 << f64::MANTISSA_DIGITS }
    }
}

impl From<JsonStake> for JsonValue {
    fn from(JsonStake { amount, is_string }: JsonStake) -> JsonValue {
        if is_string { JsonValue::String(amount.to_string()) } else { JsonValue::Number(amount as u64) }
    }
}

impl TryFrom<JsonValue> for JsonStake {
    type Error = std::num::ParseIntError;

    fn try_from(value: JsonValue) -> Result<JsonStake, Self::Error> {
        Ok(match value {
            JsonValue::Number(amount) => JsonStake { amount: amount.into(), is_string: false },
            JsonValue::String(text) => JsonStake { amount: text.parse()?, is_string: true },
        })
    }
}

/// Gives each unit of stake one shard.
impl From<Vec<u32>> for Stakes {
    fn from(stakes: Vec<u32>) -> Stakes {
        Stakes::new(&Vec::from_iter(stakes.iter().map(|&stake| stake.into())), stakes.iter().sum())
    }
}

impl From<StoredStakes> for Stakes {
    fn from(stored: StoredStakes) -> Stakes {
        match stored {
            StoredStakes::Units(stakes) => stakes.into(),
            StoredStakes::Exact { stakes, nominal_shard_count } => {
                Stakes::new(&Vec::from_iter(stakes.iter().map(|stake| stake.amount)), nominal_shard_count)
            }
        }
    }
}

impl From<Stakes> for StoredStakes {
    fn from(stakes: Stakes) -> StoredStakes {
        let nominal_shard_count = stakes.nominal_shard_count;
        match stakes.get_total() == nominal_shard_count.into() {
            true => StoredStakes::Units(stakes.list_shard_counts()),
            false => StoredStakes::Exact { stakes: stakes.to_json(), nominal_shard_count },
        }
    }
}

/// Returns 0 and the sum of each prefix of `values`, and their median.
fn accumulate_values<T: Copy + Default + Ord + std::ops::Add<Output = T>>(mut values: Vec<T>) -> (Arc<[T]>, T) {
    let mut sums = vec![T::default()];
    values.iter().for_each(|&value| sums.push(sums[sums.len() - 1] + value));
    let middle = values.len() / 2;
    (sums.into(), *values.select_nth_unstable(middle).1)
}

impl Stakes {
    /// The `stakes` are positive, and their total is at most [`MAX_TOTAL_STAKE`]. `nominal_shard_count` is T, and below 2^16.
    pub fn new(stakes: &[Stake], nominal_shard_count: u32) -> Stakes {
        let (first_units, median_stake) = accumulate_values(stakes.to_vec());
        let total_stake = first_units[stakes.len()];
        let count_shards = |stake: &Stake| (stake * Stake::from(nominal_shard_count)).div_ceil(total_stake) as u32;
        let (first_shards, median_shard_count) = accumulate_values(stakes.iter().map(count_shards).collect());
        Stakes { first_units, first_shards, nominal_shard_count, median_stake, median_shard_count }
    }

    /// Returns whether both share their memory. Unlike a comparison, it takes constant time.
    pub fn is_clone_of(&self, other: &Stakes) -> bool {
        Arc::ptr_eq(&self.first_units, &other.first_units)
    }

    #[inline]
    pub fn get_total(&self) -> Stake {
        self.first_units[self.first_units.len() - 1]
    }

    pub fn get_median(&self) -> Stake {
        self.median_stake
    }

    /// Returns no units for a node that is no validator.
    #[inline]
    pub fn get_units(&self, node: NodeId) -> Range<Stake> {
        match self.first_units.get(node.as_usize()..) {
            Some(&[first, end, ..]) => first..end,
            _ => 0..0,
        }
    }

    /// Returns 0 for a node that is no validator.
    #[inline]
    pub fn get_stake(&self, node: NodeId) -> Stake {
        let units = self.get_units(node);
        units.end - units.start
    }

    pub fn sum_stake(&self, validators: &Bitmap) -> Stake {
        sum_weights(&self.first_units, validators)
    }

    /// `unit` is below the total.
    pub fn find_owner(&self, unit: Stake) -> NodeId {
        NodeId(self.first_units.partition_point(|&first| first <= unit) as u32 - 1)
    }

    /// Returns the stake of each validator.
    pub fn to_json(&self) -> Vec<JsonStake> {
        self.first_units.windows(2).map(|pair| JsonStake::new(pair[1] - pair[0], self.get_total())).collect()
    }

    /// Returns false if the shards of each validator are exactly in proportion to its stake.
    pub fn has_rounded_shards(&self) -> bool {
        self.get_shard_count() > self.nominal_shard_count as usize
    }

    pub fn list_shard_counts(&self) -> Vec<u32> {
        self.first_shards.windows(2).map(|pair| pair[1] - pair[0]).collect()
    }

    pub(crate) fn get_shard_count(&self) -> usize {
        self.first_shards[self.first_shards.len() - 1] as usize
    }

    pub(crate) fn get_data_shard_count(&self) -> usize {
        self.nominal_shard_count.div_ceil(3) as usize
    }

    pub(crate) fn get_median_shard_count(&self) -> usize {
        self.median_shard_count as usize
    }

    /// Returns no shards for a node that is no validator.
    #[inline]
    pub(crate) fn get_shards(&self, node: NodeId) -> Range<usize> {
        match self.first_shards.get(node.as_usize()..) {
            Some(&[first, end, ..]) => first as usize..end as usize,
            _ => 0..0,
        }
    }

    /// `index` is below the number of all shards.
    pub(crate) fn find_shard_owner(&self, index: u32) -> NodeId {
        NodeId(self.first_shards.partition_point(|&first| first <= index) as u32 - 1)
    }
}
