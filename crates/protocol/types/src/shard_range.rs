//! Runs of consecutive shards, which a builder sends as one message each (P6).

use crate::{Config, NodeId};
use std::ops::Range;

/// A message then has at most 1/512 of the shards. For a payload of 2 MB that fits in TCP's initial window, so the shards
/// arrive before the flush that precedes the votes (`journal/decisions/shard-relays.md`).
const DEFAULT_SHARD_MESSAGE_LIMIT: u32 = 1024;

/// With fewer messages a range would be longer than the payload, which is the longest message otherwise.
pub const MIN_SHARD_MESSAGE_LIMIT: u32 = 6;

impl Config {
    /// Returns the number of shards in each range but the last. It is a power of two, so a range is a Merkle subtree.
    pub fn get_shard_range_length(&self) -> u32 {
        self.validator_count.div_ceil(self.get_shard_message_limit()).next_power_of_two()
    }

    /// Returns whether a range has more than one shard.
    #[inline]
    pub fn has_shard_relays(&self) -> bool {
        self.validator_count > self.get_shard_message_limit()
    }

    fn get_shard_message_limit(&self) -> u32 {
        self.shard_message_limit.unwrap_or(DEFAULT_SHARD_MESSAGE_LIMIT)
    }

    /// Returns the indices of the range that contains the shard of `validator`.
    pub fn get_shard_range(&self, validator: NodeId) -> Range<u32> {
        let length = self.get_shard_range_length();
        let start = validator.0 - validator.0 % length;
        start..start.saturating_add(length).min(self.validator_count)
    }

    /// Returns the range that starts at `first_index`, if there is one.
    pub fn find_shard_range(&self, first_index: u32) -> Option<Range<u32>> {
        Some(self.get_shard_range(NodeId(first_index))).filter(|range| range.start == first_index && !range.is_empty())
    }

    pub fn iter_shard_ranges(&self) -> impl Iterator<Item = Range<u32>> {
        std::iter::successors(self.find_shard_range(0), |range| self.find_shard_range(range.end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_cover_the_validators_within_the_message_limit() {
        for validator_count in (3..100).chain([1024, 1025, 10_000, 30_000]) {
            for shard_message_limit in [None, Some(MIN_SHARD_MESSAGE_LIMIT), Some(7)] {
                let config = Config { shard_message_limit, ..Config::new_uniform(validator_count, 1) };
                assert!(config.iter_shard_ranges().flatten().eq(0..validator_count));
                assert!(config.iter_shard_ranges().count() <= config.get_shard_message_limit() as usize);
                assert!(config.get_shard_range_length() as usize <= config.get_data_shard_count());
                assert_eq!(config.has_shard_relays(), config.get_shard_range_length() > 1);
                assert_eq!(config.find_shard_range(u32::MAX), None);
            }
        }
    }
}
