//! Every builder loses its disk after a long history, and must recover from a coded snapshot (C6).

use super::faults::{format_fault, format_nodes};
use super::{GRACE_SLOTS, PROVEN_SLOTS, Schedule};

/// The slots of available proposers that the recovery may cost, whatever the history.
const RECOVERY_SLOTS: u64 = 15;

impl Schedule<'_> {
    pub(super) fn add_late_state_loss(&mut self) {
        let history_slot_count = self.random.draw_integer(250..=1100);
        let down_stake = self.random.choose_item(&[0, self.settings.get_max_down_stake()]);
        let down = self.extend_subset(&[], down_stake);
        let Schedule { random, settings, .. } = self;
        let down_slot = history_slot_count - random.draw_integer(0..=100);
        let faulty_builders = random.choose_subset(&settings.builders, settings.builders.len() - 1);
        if !faulty_builders.is_empty() && random.draw_boolean(50) {
            let kind = random.choose_item(&["withhold-snapshot", "false-snapshot"]);
            self.tables += &format_fault(kind, 1..=history_slot_count, &format_nodes("builders", &faulty_builders));
        }
        self.append_slots(history_slot_count);
        let crash_slots = self.append_slots(1);
        self.tables += &format_fault("crash", crash_slots, "builders = \"all\"\ndisk = \"empty\"\n");
        let slots = self.append_slots(2 * RECOVERY_SLOTS + PROVEN_SLOTS);
        if !down.is_empty() {
            self.tables += &format_fault("crash", down_slot..=self.last_slot, &format_nodes("validators", &down));
        }
        self.require_progress(slots, &down, RECOVERY_SLOTS, false);
        self.add_fault_free_interval(GRACE_SLOTS);
    }
}
