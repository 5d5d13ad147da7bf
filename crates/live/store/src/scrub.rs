//! Decides which slots the background scrub verifies.

use slotsim_types::Slot;
use std::ops::Range;

/// The nodes of a host together verify at most this many slots in each slot and cycle, unless [`MIN_RATE`] needs more.
const HOST_BUDGET_SLOTS: u64 = 2048;
/// A node verifies at least this many slots in each slot, so that its scrub is faster than the chain.
const MIN_RATE: u64 = 2;
/// Within the budget it verifies at least this many, and enough for a pass to take at most [`TARGET_PASS_SLOTS`].
const TARGET_RATE: u64 = 8;
const TARGET_PASS_SLOTS: u64 = 4096;
/// One step verifies at least this many slots, which amortizes its wake-up and its reads from the device.
const MIN_STEP_SLOTS: u64 = 64;

/// Cycles through a range of slots whose ends advance.
#[derive(Default)]
struct Cycle {
    remaining: Range<u64>,
    rate: u64,
    has_new_pass: bool,
}

impl Cycle {
    fn take_slots(&mut self, slots: Range<u64>, max_rate: u64, elapsed_slot_count: u64) -> Range<u64> {
        self.remaining.start = self.remaining.start.max(slots.start);
        if self.remaining.is_empty() {
            self.rate = (slots.end - slots.start).div_ceil(TARGET_PASS_SLOTS).max(TARGET_RATE).min(max_rate);
            self.has_new_pass |= !slots.is_empty();
            self.remaining = slots;
        }
        take_prefix(&mut self.remaining, self.rate * elapsed_slot_count)
    }
}

fn take_prefix(slots: &mut Range<u64>, max_count: u64) -> Range<u64> {
    let prefix = slots.start..slots.end.min(slots.start + max_count);
    slots.start = prefix.end;
    prefix
}

/// The scrub of a running node. Slots in custody have a cycle of their own, because a pass over a long chain can outlast
/// the retention period.
pub(crate) struct PeriodicScrub {
    /// This node's share of the budget.
    max_rate: u64,
    expired: Cycle,
    custody: Cycle,
}

impl PeriodicScrub {
    /// The budget is divided by the `node_count` of the whole run, because one host may have to run every node.
    pub fn new(node_count: usize) -> PeriodicScrub {
        let max_rate = (HOST_BUDGET_SLOTS / node_count as u64).max(MIN_RATE);
        PeriodicScrub { max_rate, expired: Cycle::default(), custody: Cycle::default() }
    }

    /// Returns the number of slots between two calls of [`PeriodicScrub::take_slots`].
    pub fn get_step_interval(&self) -> u64 {
        MIN_STEP_SLOTS.div_ceil(self.max_rate.min(TARGET_RATE))
    }

    /// Returns whether a pass has begun since the previous call.
    pub fn take_pass_start(&mut self) -> bool {
        std::mem::take(&mut self.expired.has_new_pass) | std::mem::take(&mut self.custody.has_new_pass)
    }

    pub fn take_slots(&mut self, custody_start: Slot, tip_slot: Slot) -> [Range<u64>; 2] {
        let (end, elapsed_slot_count) = (tip_slot.0 + 1, self.get_step_interval());
        let boundary = custody_start.0.clamp(1, end);
        [
            self.expired.take_slots(1..boundary, self.max_rate, elapsed_slot_count),
            self.custody.take_slots(boundary..end, self.max_rate, elapsed_slot_count),
        ]
    }
}

/// The pass over every slot that follows a start or damage.
#[derive(Default)]
pub(crate) struct FullScrub {
    remaining: [Range<u64>; 2],
}

impl FullScrub {
    /// Requires every slot from `base_slot` to `tip_slot` again. It continues at its position and wraps around, so that the findings
    /// of one pass cost only one more.
    pub fn restart_pass(&mut self, base_slot: Slot, tip_slot: Slot) {
        let start = base_slot.0.max(1);
        let position = self.remaining.iter().find(|slots| !slots.is_empty()).map_or(start, |slots| slots.start);
        self.remaining = [position..tip_slot.0 + 1, start..position];
    }

    pub fn is_complete(&self) -> bool {
        self.remaining.iter().all(Range::is_empty)
    }

    pub fn take_slots(&mut self, max_count: u64) -> [Range<u64>; 2] {
        let first = take_prefix(&mut self.remaining[0], max_count);
        let second = take_prefix(&mut self.remaining[1], max_count - (first.end - first.start));
        [first, second]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn periodic_scrub_bounds_the_time_between_two_visits_of_a_growing_chain() {
        const FINAL_SLOT: u64 = 100_000;
        for (retention_slots, max_custody_interval) in [(FINAL_SLOT, TARGET_PASS_SLOTS), (1000, 128)] {
            let (mut scrub, mut visit_slots) = (PeriodicScrub::new(50), Vec::from_iter(0..=FINAL_SLOT));
            for tip_slot in (8..=FINAL_SLOT).step_by(8).map(Slot) {
                let custody_start = tip_slot - retention_slots;
                let slots = scrub.take_slots(custody_start, tip_slot).into_iter().flatten();
                for slot in slots.chain(if tip_slot.0 == FINAL_SLOT { 1..FINAL_SLOT } else { 0..0 }) {
                    let interval = tip_slot.0 - std::mem::replace(&mut visit_slots[slot as usize], tip_slot.0);
                    let pass_slots = if slot >= custody_start.0 { max_custody_interval } else { TARGET_PASS_SLOTS };
                    // A new slot waits for the end of one pass, and is the last of the next.
                    assert!(interval <= 2 * pass_slots, "slot {slot} waited {interval} slots until slot {tip_slot}");
                }
            }
        }
    }

    #[test]
    fn nodes_of_a_large_run_stay_within_the_budget_and_verify_each_shard_before_it_expires() {
        for node_count in [300, 1024] {
            let (mut scrub, mut visit_counts) = (PeriodicScrub::new(node_count), [0; 20_001]);
            let interval = scrub.get_step_interval();
            for tip_slot in (interval..=20_000).step_by(interval as usize).map(Slot) {
                let [expired, custody] = scrub.take_slots(tip_slot - 1000, tip_slot);
                let slot_count = expired.count().max(custody.clone().count());
                assert!((slot_count * node_count) as u64 <= HOST_BUDGET_SLOTS * interval);
                custody.for_each(|slot| visit_counts[slot as usize] += 1);
            }
            assert!(!visit_counts[1..19_000].contains(&0));
        }
    }

    #[test]
    fn restarted_full_scrub_covers_every_slot_from_its_position() {
        let mut scrub = FullScrub::default();
        scrub.restart_pass(Slot::GENESIS, Slot(10));
        assert_eq!(scrub.take_slots(4), [1..5, 1..1]);
        scrub.restart_pass(Slot::GENESIS, Slot(12));
        assert_eq!(scrub.take_slots(10), [5..13, 1..3]);
        assert!(!scrub.is_complete());
        assert_eq!(scrub.take_slots(10), [13..13, 3..5]);
        assert!(scrub.is_complete());
    }
}
