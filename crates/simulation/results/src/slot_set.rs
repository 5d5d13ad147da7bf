//! A set of slots, as ranges.

use serde::{Deserialize, Serialize};

const MAX_PRINTED_RANGE_COUNT: usize = 4;

/// A set of slots whose counts are exact and of which the first [`SlotSet::MAX_RANGE_COUNT`] ranges are listed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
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

    /// Adds `slot` if it is above every member.
    pub(crate) fn push(&mut self, slot: u64) {
        let range = match self.last_range {
            Some((_, last)) if slot <= last => return,
            Some((first, last)) if slot == last + 1 => (first, slot),
            _ => {
                self.range_count += 1;
                (slot, slot)
            }
        };
        self.slot_count += 1;
        self.longest_range_slots = self.longest_range_slots.max(range.1 - range.0 + 1);
        self.last_range = Some(range);
        if self.range_count <= Self::MAX_RANGE_COUNT as u64 {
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
}

impl FromIterator<u64> for SlotSet {
    /// The slots must increase.
    fn from_iter<I: IntoIterator<Item = u64>>(slots: I) -> SlotSet {
        let mut set = SlotSet::default();
        slots.into_iter().for_each(|slot| set.push(slot));
        set
    }
}

pub(crate) fn describe_slots(slots: &SlotSet) -> String {
    let noun = if slots.slot_count == 1 { "slot" } else { "slots" };
    format!("{} {noun} ({})", slots.slot_count, slots.format_ranges())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slot_set_counts_ranges_beyond_those_it_lists() {
        let mut slots = SlotSet::default();
        (0..900).filter(|slot| slot % 3 != 2).chain([898, 899, 900]).for_each(|slot| slots.push(slot));
        assert_eq!((slots.slot_count, slots.range_count, slots.longest_range_slots), (602, 300, 4));
        assert_eq!((slots.ranges.len(), slots.ranges[199]), (SlotSet::MAX_RANGE_COUNT, (597, 598)));
    }
}
