//! Chooses the slots at which segments should end.

use serde::{Deserialize, Serialize};
use slotsim_types::Slot;

/// A cluster's start and stop take about the CPU time of 7 slots, and the wall time of 20.
const MIN_SLOT_COUNT: u64 = 32;
/// A segment has at most this share of what each task would get if the remaining slots were divided equally.
const REMAINING_SHARE: f64 = 0.5;
/// The first segment beyond the final slot has this length, and each later one is this many times as long as the one before.
const EXTENSION_FACTOR: u64 = 4;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Schedule {
    pub max_slot_count: u64,
    /// Whether the user has chosen `max_slot_count`. All segments then have it.
    pub is_length_fixed: bool,
    /// How many tasks are expected to run at once.
    pub parallel_task_count: usize,
}

impl Schedule {
    /// Iterates without end over the desired boundaries after `slot`. One of them is `end_slot`, unless `slot` is not below it.
    ///
    /// The first segments are short, so that all workers start before much is planned. So are the last ones, so that all
    /// finish at about the same time. `journal/decisions/live-segments.md` compares other lengths.
    pub fn iter_slots(self, slot: Slot, end_slot: Slot) -> impl Iterator<Item = Slot> {
        let get_next_slot = move |&slot: &Slot| {
            let remaining_count = end_slot.0.saturating_sub(slot.0);
            let slot_count = match remaining_count {
                0 => (slot.0 - end_slot.0 + 1).saturating_mul(EXTENSION_FACTOR),
                _ if self.is_length_fixed => self.max_slot_count.min(remaining_count),
                _ => {
                    let share = f64::min(slot.0 as f64, REMAINING_SHARE * remaining_count as f64)
                        / self.parallel_task_count as f64;
                    let slot_count = (share as u64).max(MIN_SLOT_COUNT).min(self.max_slot_count);
                    // A short remainder is not worth a start of its own.
                    if remaining_count < slot_count + slot_count.min(MIN_SLOT_COUNT) / 2 {
                        remaining_count
                    } else {
                        slot_count
                    }
                }
            };
            slot.0.checked_add(slot_count).map(Slot)
        };
        std::iter::successors(Some(slot), get_next_slot).skip(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_lengths(schedule: Schedule, end_slot: u64) -> Vec<u64> {
        let slots = schedule.iter_slots(Slot::GENESIS, Slot(end_slot)).take_while(|slot| slot.0 <= end_slot);
        slots.scan(0, |previous, slot| Some(slot.0 - std::mem::replace(previous, slot.0))).collect()
    }

    #[test]
    fn segments_are_short_at_both_ends_and_end_exactly_at_the_end_slot() {
        for (parallel_task_count, end_slot) in [(1, 1), (2, 61), (3, 50_003), (128, 50_003), (1000, 5000)] {
            let lengths =
                list_lengths(Schedule { max_slot_count: 512, is_length_fixed: false, parallel_task_count }, end_slot);
            let (last, others) = lengths.split_last().unwrap();
            assert_eq!(lengths.iter().sum::<u64>(), end_slot);
            let (rising, falling) =
                others.split_at(others.iter().position(|it| Some(it) == others.iter().max()).unwrap_or(0));
            assert!(rising.is_sorted() && falling.iter().rev().is_sorted(), "{lengths:?}");
            assert!(others.iter().all(|it| (32..=512).contains(it)) && lengths[0].max(*last) < 48, "{lengths:?}");
        }
    }

    #[test]
    fn fixed_length_holds_to_the_end_slot_and_extensions_grow() {
        let schedule = Schedule { max_slot_count: 8, is_length_fixed: true, parallel_task_count: 4 };
        assert_eq!(
            Vec::from_iter(schedule.iter_slots(Slot::GENESIS, Slot(19)).take(6).map(|it| it.0)),
            [8, 16, 19, 23, 43, 143]
        );
    }
}
