//! Disk replacement over a long history: every validator loses its disk, one group after another.

use super::faults::{format_fault, format_nodes};
use super::{GRACE_SLOTS, Schedule};

/// The next group loses its disks as soon as repair at this rate, with some slots to catch up, must have finished.
const REPAIRED_PAYLOADS_PER_SLOT: u64 = 200;
const CATCH_UP_SLOTS: u64 = 9;
/// Bounds the validators times the slots of history, and so the time of a case.
const MAX_HISTORY_COST: u64 = 12_000;

impl Schedule<'_> {
    /// Requires that at least one validator may be faulty.
    pub(super) fn add_disk_replacement(&mut self) {
        let (settings, max_faulty_stake) = (self.settings, self.settings.get_max_faulty_stake());
        let max_history_slots = (MAX_HISTORY_COST / settings.validators.len() as u64).clamp(200, 1500);
        let history_slots = self.random.draw_integer(150..=max_history_slots);
        self.append_slots(history_slots);
        let byzantine_stake = self.random.choose_item(&[0, 0, max_faulty_stake / 2]);
        let byzantine = self.extend_subset(&[], byzantine_stake);
        let group_stake = max_faulty_stake - settings.sum_stakes(&byzantine);
        // A larger validator would exceed the fault model by itself.
        let mut remaining = settings.list_other_validators(&byzantine);
        remaining.retain(|&index| settings.sum_stakes(&[index]) <= group_stake);
        while !remaining.is_empty() {
            let group = self.choose_by_stake(&remaining, group_stake);
            remaining.retain(|validator| !group.contains(validator));
            let disk = self.random.choose_item(&["empty", "empty", "empty", "stale", "corrupt"]);
            self.add_crash(&group, 1, disk);
            self.add_fault_during_repair(&group, &byzantine);
            self.append_slots(CATCH_UP_SLOTS + self.last_slot.div_ceil(REPAIRED_PAYLOADS_PER_SLOT));
        }
        if !byzantine.is_empty() {
            let keys = format_nodes("validators", &byzantine);
            self.tables += &format_fault("false-sync", history_slots..=self.last_slot, &keys);
        }
        self.add_fault_free_interval(GRACE_SLOTS);
    }

    /// Interrupts the repair of `group`, or of its rebuilders and holders.
    fn add_fault_during_repair(&mut self, group: &[u32], byzantine: &[u32]) {
        let (delay_slots, slot_count) = (self.random.draw_integer(0..=3), self.random.draw_integer(1..=5));
        self.append_slots(delay_slots);
        let disk = self.random.choose_item(&["keep", "drop-unsynced"]);
        let validators = &self.settings.validators;
        match self.random.draw_integer(1..=6) {
            1 => self.add_crash(group, slot_count, disk),
            2 => self.add_crash(validators, 1, disk),
            3 => {
                let max_stake = self.settings.get_max_down_stake() - self.settings.sum_stakes(byzantine);
                let down = self.choose_by_stake(validators, max_stake);
                self.add_crash(&down, slot_count, disk)
            }
            4 => {
                let keys = format!("amount = \"{}%\"\n", self.random.draw_integer(1..=30));
                let slots = self.append_slots(slot_count);
                self.tables += &format_fault("loss", slots, &keys);
            }
            _ => {}
        }
    }

    /// The crash ends before the next slot that is appended.
    fn add_crash(&mut self, validators: &[u32], slot_count: u64, disk: &str) {
        let (slots, offset) = (self.append_slots(slot_count), self.random.draw_integer(0..=99));
        let keys = format!("{}offset = \"{offset}%\"\ndisk = \"{disk}\"\n", format_nodes("validators", validators));
        self.tables += &format_fault("crash", slots, &keys);
        self.append_slots(1);
    }
}
