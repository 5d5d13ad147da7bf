//! Sets of slots of bounded size, as `summary.json` lists them.

use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;

const MAX_PRINTED_RANGE_COUNT: usize = 4;

/// A set of slots whose counts are exact and of which the first [`SlotSet::MAX_RANGE_COUNT`] ranges are listed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Saveable)]
pub struct SlotSet {
    pub slot_count: u64,
    pub range_count: u64,
    pub longest_range_slots: u64,
    /// The first and last slot of each range.
    pub ranges: Vec<(u64, u64)>,
    pub last_range: Option<(u64, u64)>,
}

impl SlotSet {
    pub const MAX_RANGE_COUNT: usize = 200;

    /// Adds `slot`. A set with unlisted ranges ignores a slot below its last member, which it may already contain.
    pub fn push(&mut self, slot: u64) {
        self.push_with_limit(slot, Self::MAX_RANGE_COUNT);
    }

    /// Like [`SlotSet::push`], for a set that lists `max_range_count` ranges.
    pub fn push_with_limit(&mut self, slot: u64, max_range_count: usize) {
        let range = match self.last_range {
            Some((_, last)) if slot <= last => return self.insert_earlier_slot(slot, max_range_count),
            Some((first, last)) if slot == last + 1 => (first, slot),
            _ => {
                self.range_count += 1;
                (slot, slot)
            }
        };
        self.slot_count += 1;
        self.longest_range_slots = self.longest_range_slots.max(range.1 - range.0 + 1);
        self.last_range = Some(range);
        if self.range_count <= max_range_count as u64 {
            self.ranges.truncate(self.range_count as usize - 1);
            self.ranges.push(range);
        }
    }

    /// Returns the first ranges, such as `3, 7-9, ...`.
    pub fn format_ranges(&self) -> String {
        let format_range =
            |&(first, last): &(u64, u64)| if first == last { first.to_string() } else { format!("{first}-{last}") };
        let ranges: Vec<_> = self.ranges.iter().take(MAX_PRINTED_RANGE_COUNT).map(format_range).collect();
        let ellipsis = if self.ranges.len() > ranges.len() { ", ..." } else { "" };
        format!("{}{ellipsis}", ranges.join(", "))
    }

    fn insert_earlier_slot(&mut self, slot: u64, max_range_count: usize) {
        let index = self.ranges.partition_point(|&(_, last)| last < slot);
        if self.range_count == self.ranges.len() as u64 && self.ranges.get(index).is_some_and(|range| slot < range.0) {
            let mut ranges = std::mem::take(self).ranges;
            ranges.insert(index, (slot, slot));
            let slots = ranges.into_iter().flat_map(|(first, last)| first..=last);
            slots.for_each(|slot| self.push_with_limit(slot, max_range_count));
        }
    }
}

impl FromIterator<u64> for SlotSet {
    /// The slots must increase.
    fn from_iter<I: IntoIterator<Item = u64>>(slots: I) -> SlotSet {
        let mut set = SlotSet::default();
        slots.into_iter().for_each(|slot| set.push(slot));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slot_set_accepts_slots_below_its_last_member() {
        let mut slots = SlotSet::default();
        [5, 7, 10, 2, 6, 5, 4, 11].into_iter().for_each(|slot| slots.push(slot));
        assert_eq!(slots.ranges, [(2, 2), (4, 7), (10, 11)]);
        assert_eq!((slots.slot_count, slots.range_count, slots.longest_range_slots), (7, 3, 4));
    }

    #[test]
    fn slot_set_counts_ranges_beyond_those_it_lists() {
        let mut slots = SlotSet::default();
        (0..900).filter(|slot| slot % 3 != 2).chain([898, 899, 900]).for_each(|slot| slots.push(slot));
        assert_eq!((slots.slot_count, slots.range_count, slots.longest_range_slots), (602, 300, 4));
        assert_eq!((slots.ranges.len(), slots.ranges[199]), (SlotSet::MAX_RANGE_COUNT, (597, 598)));
    }
}
