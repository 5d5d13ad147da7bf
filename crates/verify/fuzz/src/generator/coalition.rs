//! Cases in which a coalition of less than a third attacks.

use super::strategies::{draw_strategy, format_members};
use super::{GRACE_SLOTS, Schedule, faults::format_fault, settings::Settings};

impl Schedule<'_> {
    /// W - 1 validators and all builders but one, or fewer builders, form a coalition.
    pub(super) fn add_coalition_attacks(&mut self) {
        let settings = self.settings;
        let validators = self.extend_subset(&[], settings.get_max_faulty_count());
        let builder_count = self.random.draw_integer(0..=settings.builders.len() as u64 - 1);
        let builders = self.random.choose_subset(&settings.builders, builder_count as usize);
        let slot_count = self.random.draw_integer(20..=50);
        let slots = self.append_slots(slot_count);
        for _ in 0..self.random.choose_item(&[1, 1, 2, 3]) {
            let (strategy, keys) = draw_strategy(&mut self.random, settings, &validators, &builders);
            self.tables += &format_fault(strategy, slots.clone(), &keys);
        }
        if self.random.draw_boolean(30) {
            self.tables += &format_fault("fork", slots.clone(), &format_members(&validators, &builders));
            self.add_even_partitions(*slots.end(), &validators);
        } else {
            self.require_progress(slots, &validators, 0, true);
        }
        self.add_fault_free_interval(GRACE_SLOTS);
    }

    /// Splits the honest validators anew every few slots, into sides that lack one vote of a quorum or just have it.
    fn add_even_partitions(&mut self, last_slot: u64, members: &[u32]) {
        let Settings { validators, builders, .. } = self.settings;
        let honest: Vec<_> = validators.iter().copied().filter(|index| !members.contains(index)).collect();
        let period = self.random.choose_item(&[1, 2, 4, 10]);
        for first_slot in (2..=last_slot).step_by(period as usize) {
            let side_count = honest.len() / 2 + self.random.choose_item(&[0, 0, 1]);
            let side = format_members(
                &self.random.choose_subset(&honest, side_count),
                &self.random.choose_subset(builders, builders.len() / 2),
            );
            let keys = format!("groups = [{{ {} }}]\n", side.trim_end().replace('\n', ", "));
            self.tables += &format_fault("partition", first_slot..=(first_slot + period - 1).min(last_slot), &keys);
        }
    }
}
