//! Every builder loses its disk after a long history, and must recover from a coded snapshot (C6).

use super::faults::{format_fault, format_nodes};
use super::random::Random;
use super::settings::Settings;
use super::{PROVEN_SLOTS, Schedule};

/// The slots of available proposers that the recovery may cost, whatever the history.
pub(super) const RECOVERY_SLOTS: u64 = 15;
pub(super) const SLOW_LINK_RECOVERY_SLOTS: u64 = 30;

impl Schedule<'_> {
    pub(super) fn add_late_state_loss(&mut self, recovery_slots: u64) {
        let Schedule { random, settings, .. } = self;
        let history_slot_count = random.draw_integer(250..=1100);
        let down_count = random.choose_item(&[0, settings.get_max_down_count()]);
        let down = random.choose_subset(&settings.validators, down_count);
        let down_slot = history_slot_count - random.draw_integer(0..=100);
        let faulty_builders = random.choose_subset(&settings.builders, settings.builders.len() - 1);
        if !faulty_builders.is_empty() && random.draw_boolean(50) {
            let kind = random.choose_item(&["withhold-snapshot", "false-snapshot"]);
            self.tables += &format_fault(kind, 1..=history_slot_count, &format_nodes("builders", &faulty_builders));
        }
        self.append_slots(history_slot_count);
        let crash_slots = self.append_slots(1);
        self.tables += &format_fault("crash", crash_slots, "builders = \"all\"\ndisk = \"empty\"\n");
        let slots = self.append_slots(2 * recovery_slots + PROVEN_SLOTS);
        if !down.is_empty() {
            self.tables += &format_fault("crash", down_slot..=self.last_slot, &format_nodes("validators", &down));
        }
        self.require_progress(slots, &down, recovery_slots, false);
    }
}

impl Settings {
    /// Returns settings in which one snapshot takes a validator's link up to five slots.
    pub(super) fn draw_slow_links(random: &mut Random) -> Settings {
        let (validator_count, builder_count) =
            (random.draw_integer(4..=16) as u32, random.choose_item(&[1, 2, 12, 40]));
        let (rate_kbit, has_retention) = (random.choose_item(&[200, 200, 400, 1000]), random.draw_boolean(40));
        let retention = if has_retention { "protocol.custody_retention_slots = 32\n" } else { "" };
        let tables = format!(
            r#"{retention}
[validators]
count = {validator_count}

[builders]
count = {builder_count}

[payload]
size = "1kB"

[network]
classes = [
    {{ name = "slow", share = "100%", uplink = "{rate_kbit}kbit/s", downlink = "{rate_kbit}kbit/s", access_latency = "20ms" }},
    {{ name = "hosted", share = "0%", uplink = "1Gbit/s", downlink = "1Gbit/s", access_latency = "1ms" }},
]
"#
        );
        let (validators, builders) = ((0..validator_count).collect(), (0..builder_count).collect());
        Settings {
            validators,
            builders,
            slot_ms: 1200,
            prevote_percent: 25,
            observation_percent: 75,
            has_retention,
            max_payload_kb: 1,
            skips_absent_proposers: false,
            tables,
        }
    }
}
