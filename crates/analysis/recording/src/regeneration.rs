//! How many shards a live run has computed again from its chain.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::ops::AddAssign;

/// The regenerated shards, by the reason why their store's files lacked them. A shard counts each time that it is read or written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, rename_all = "kebab-case")]
pub struct RegenerationCounts {
    /// The store began with a later segment.
    pub segment_boundary: u64,
    /// The store was lost, or its node has moved to another host.
    pub unplanned_failure: u64,
    /// The host deleted the file to save space.
    pub store_budget: u64,
    /// The file was corrupt or absent.
    pub store_damage: u64,
}

impl RegenerationCounts {
    /// Applies `combine` to the two counts of each cause.
    pub fn combine_counts(self, other: RegenerationCounts, combine: fn(u64, u64) -> u64) -> RegenerationCounts {
        RegenerationCounts {
            segment_boundary: combine(self.segment_boundary, other.segment_boundary),
            unplanned_failure: combine(self.unplanned_failure, other.unplanned_failure),
            store_budget: combine(self.store_budget, other.store_budget),
            store_damage: combine(self.store_damage, other.store_damage),
        }
    }
}

impl AddAssign for RegenerationCounts {
    fn add_assign(&mut self, other: RegenerationCounts) {
        *self = self.combine_counts(other, u64::saturating_add);
    }
}
