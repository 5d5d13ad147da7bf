//! Cases in which a coalition of less than a third attacks.

use super::strategies::{draw_strategy, format_members};
use super::{GRACE_SLOTS, Schedule, faults::format_fault};
use std::ops::RangeInclusive;

/// A Byzantine validator remains faulty until a later block has a vote certificate, and it has repaired its shards.
const COALITION_GAP_SLOTS: u64 = 5;

impl Schedule<'_> {
    /// One coalition attacks, or two with different validators do so a few slots apart.
    pub(super) fn add_coalition_attacks(&mut self) {
        let max_stake = self.settings.get_max_faulty_stake();
        let validators = self.extend_subset(&[], max_stake);
        let has_partitions = self.add_coalition(&validators);
        if self.random.fork("second coalition").draw_boolean(30) {
            if has_partitions {
                self.add_fault_free_interval(GRACE_SLOTS);
            } else {
                self.append_slots(COALITION_GAP_SLOTS);
            }
            let successors = self.choose_by_stake(&self.settings.list_other_validators(&validators), max_stake);
            if !successors.is_empty() {
                self.add_coalition(&successors);
            }
        }
        self.add_fault_free_interval(GRACE_SLOTS);
    }

    /// `validators` and all builders but one, or fewer builders, attack. Returns whether the network is partitioned meanwhile.
    fn add_coalition(&mut self, validators: &[u32]) -> bool {
        let settings = self.settings;
        let builder_count = self.random.draw_integer(0..=settings.builders.len() as u64 - 1);
        let builders = self.random.choose_subset(&settings.builders, builder_count as usize);
        let slot_count = self.random.draw_integer(20..=50);
        let slots = self.append_slots(slot_count);
        for _ in 0..self.random.choose_item(&[1, 1, 2, 3]) {
            let (strategy, keys) = draw_strategy(&mut self.random, settings, validators, &builders);
            self.tables += &format_fault(strategy, slots.clone(), &keys);
        }
        let has_partitions = self.random.draw_boolean(30);
        if has_partitions {
            self.tables += &format_fault("fork", slots.clone(), &format_members(validators, &builders));
            self.add_even_partitions(slots, validators);
        } else {
            self.require_progress(slots, validators, 0, true);
        }
        has_partitions
    }

    /// Splits the honest validators anew every few slots, into sides that lack one vote of a quorum or just have it.
    fn add_even_partitions(&mut self, slots: RangeInclusive<u64>, members: &[u32]) {
        let (builders, honest) = (&self.settings.builders, self.settings.list_other_validators(members));
        let last_slot = *slots.end();
        let period = self.random.choose_item(&[1, 2, 4, 10]);
        for first_slot in (slots.start() + 1..=last_slot).step_by(period as usize) {
            let side_count = (honest.len() / 2).max(1) + self.random.choose_item(&[0, 0, 1]);
            let side = format_members(
                &self.random.choose_subset(&honest, side_count),
                &self.random.choose_subset(builders, builders.len() / 2),
            );
            let keys = format!("groups = [{{ {} }}]\n", side.trim_end().replace('\n', ", "));
            self.tables += &format_fault("partition", first_slot..=(first_slot + period - 1).min(last_slot), &keys);
        }
    }
}
