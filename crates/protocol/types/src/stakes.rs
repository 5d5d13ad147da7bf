//! Unequal stakes, in whole units. Each unit is also one coded shard (P1).

use crate::NodeId;
use serde::{Deserialize, Serialize};

/// The validators own consecutive units, in the order of their indices. It is serialized as the list of their stakes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u32>", into = "Vec<u32>")]
pub struct Stakes {
    /// The first unit of each validator, and then the total.
    first_units: Vec<u32>,
    median: u32,
}

impl From<Vec<u32>> for Stakes {
    fn from(mut stakes: Vec<u32>) -> Stakes {
        let mut first_units = vec![0u32];
        stakes.iter().for_each(|&stake| first_units.push(stake.saturating_add(first_units[first_units.len() - 1])));
        stakes.sort_unstable();
        Stakes { first_units, median: stakes.get(stakes.len() / 2).map_or(1, |&stake| stake.max(1)) }
    }
}

impl From<Stakes> for Vec<u32> {
    fn from(stakes: Stakes) -> Vec<u32> {
        stakes.first_units.windows(2).map(|pair| pair[1] - pair[0]).collect()
    }
}

impl Stakes {
    pub fn get_total(&self) -> usize {
        self.first_units[self.first_units.len() - 1] as usize
    }

    pub fn get_median(&self) -> usize {
        self.median as usize
    }

    /// Returns no units for a node that is no validator.
    #[inline]
    pub fn get_units(&self, node: NodeId) -> std::ops::Range<usize> {
        match self.first_units.get(node.as_usize()..) {
            Some(&[first, end, ..]) => first as usize..end as usize,
            _ => 0..0,
        }
    }

    /// `unit` is below the total.
    pub fn find_owner(&self, unit: usize) -> NodeId {
        NodeId(self.first_units.partition_point(|&first| first as usize <= unit) as u32 - 1)
    }
}
