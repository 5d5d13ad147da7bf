//! The faults of one phase. They overlap freely, and are limited only by the fault model of `docs/concepts/protocol.md`.

use super::{random::Random, settings::Settings, strategies::draw_strategy};
use std::ops::RangeInclusive;

pub const VALIDATOR_KINDS: [&str; 4] = ["equivocate", "false-observation", "false-sync", "invalid-signature"];
pub const BUILDER_KINDS: [&str; 11] = [
    "slow-builder",
    "prover-killer",
    "vanish",
    "withhold-payload",
    "withhold-proof",
    "split-view",
    "invalid-proof",
    "replay-proof",
    "bad-encoding",
    "withhold-shards",
    "omit-proof",
];
/// The faults that a builder commits with its own block: all but `omit-proof`.
pub const BLOCK_FAULT_KINDS: &[&str] = BUILDER_KINDS.split_last().unwrap().1;

#[derive(Default)]
pub struct Phase {
    pub tables: String,
    /// The most slots by which a validator and a builder may have been ahead together.
    pub max_clock_lead_slots: u64,
}

impl Phase {
    /// Only `byzantine` validators break the rules, and only `faulty` ones lose disk contents.
    pub fn draw(
        random: &mut Random,
        settings: &Settings,
        slots: RangeInclusive<u64>,
        byzantine: &[u32],
        faulty: &[u32],
        does_byzantine_set_change: bool,
    ) -> Phase {
        let mut writer = PhaseWriter { random, settings, slots, phase: Phase::default() };
        // Each phase omits some classes altogether, so that the others are not always hidden by a stalled chain.
        writer.repeat_fault(70, 4, PhaseWriter::add_builder_fault);
        writer.repeat_fault(60, 4, PhaseWriter::add_network_fault);
        writer.repeat_fault(60, 3, PhaseWriter::add_node_fault);
        writer.repeat_fault(10, 1, PhaseWriter::add_overload);
        if !byzantine.is_empty() {
            writer.repeat_fault(100, 4, |writer| writer.add_validator_fault(byzantine));
        }
        // Recovery from a lost disk assumes clocks within one slot. Otherwise only validity depends on clocks: steps
        // that make W validators faulty may let a late proof be accepted, and nothing else.
        let has_disk_loss = writer.random.draw_boolean(60);
        if has_disk_loss {
            writer.repeat_fault(100, 3, |writer| writer.add_disk_loss(faulty));
            writer.repeat_fault(30, 1, |writer| writer.add_clock_step(950));
        } else {
            writer.repeat_fault(60, 2, |writer| writer.add_clock_step(4000));
            // A validator commits the faults of the slot on its clock, so a long step would reach those of another phase.
            writer.repeat_fault(if does_byzantine_set_change { 0 } else { 50 }, 1, PhaseWriter::add_long_clock_step);
        }
        if settings.has_retention {
            writer.repeat_fault(50, 2, PhaseWriter::add_snapshot_fault);
            writer.repeat_fault(80, 2, PhaseWriter::add_state_loss);
        }
        let mut random = writer.random.fork(&format!("slow clocks {}", writer.slots.start()));
        let mut writer = PhaseWriter { random: &mut random, ..writer };
        if !faulty.is_empty() {
            writer.repeat_fault(25, 1, |writer| writer.add_slow_clock_attack(faulty));
        }
        if !byzantine.is_empty() {
            writer.repeat_fault(50, 3, |writer| writer.add_strategy(byzantine));
        }
        writer.repeat_fault(20, 2, PhaseWriter::add_late_proposer);
        writer.repeat_fault(20, 2, PhaseWriter::add_no_forward);
        writer.repeat_fault(20, 2, PhaseWriter::add_bandwidth_limit);
        if !has_disk_loss {
            writer.repeat_fault(50, 1, PhaseWriter::add_clock_drift);
        }
        writer.repeat_fault(if settings.proof_system_count > 0 { 60 } else { 5 }, 3, PhaseWriter::add_prover_outage);
        writer.phase
    }
}

/// Returns up to three faults that `builders` commit in every one of `slots`.
pub fn draw_builder_attack(
    random: &mut Random,
    settings: &Settings,
    slots: RangeInclusive<u64>,
    builders: &[u32],
) -> String {
    let mut writer = PhaseWriter { random, settings, slots, phase: Phase::default() };
    writer.repeat_fault(100, 3, |writer| {
        let (kind, keys) = writer.draw_builder_fault(&BUILDER_KINDS, 0);
        writer.phase.tables += &format_fault(kind, writer.slots.clone(), &(keys + &format_nodes("builders", builders)));
    });
    writer.phase.tables
}

/// Returns up to three builder faults of `kinds` in `percent` of `slots`, aimed for `hop_delay` thousandths of a slot on
/// every hop. Every builder may break the rules with its own block, and all but one with its bid.
pub fn draw_successor_attacks(
    random: &mut Random,
    settings: &Settings,
    slots: RangeInclusive<u64>,
    hop_delay: u64,
    percent: u64,
    kinds: &[&'static str],
) -> String {
    let omitting_builders = random.choose_subset(&settings.builders, settings.builders.len() - 1);
    let mut writer = PhaseWriter { random, settings, slots: slots.clone(), phase: Phase::default() };
    for slot in slots {
        writer.repeat_fault(percent, 3, |writer| {
            let lead = hop_delay * writer.random.draw_integer(0..=5);
            let (kind, mut keys) = writer.draw_builder_fault(kinds, lead);
            if kind == "omit-proof" {
                if omitting_builders.is_empty() {
                    return;
                }
                keys += &format_nodes("builders", &omitting_builders);
            }
            writer.phase.tables += &format_fault(kind, slot..=slot, &keys);
        });
    }
    writer.phase.tables
}

struct PhaseWriter<'a> {
    random: &'a mut Random,
    settings: &'a Settings,
    slots: RangeInclusive<u64>,
    phase: Phase,
}

impl PhaseWriter<'_> {
    /// With a probability of `percent`, calls `add_fault` between 1 and `max_count` times.
    fn repeat_fault(&mut self, percent: u64, max_count: u64, add_fault: impl Fn(&mut Self)) {
        if self.random.draw_boolean(percent) {
            (0..self.random.draw_integer(1..=max_count)).for_each(|_| add_fault(self));
        }
    }

    fn draw_slots(&mut self) -> RangeInclusive<u64> {
        let first_slot = self.random.draw_integer(self.slots.clone());
        match self.random.draw_integer(1..=4) {
            1 => self.slots.clone(),
            2 => first_slot..=(first_slot + self.random.draw_integer(0..=3)).min(*self.slots.end()),
            _ => first_slot..=self.random.draw_integer(first_slot..=*self.slots.end()),
        }
    }

    fn draw_time(&mut self, permille: RangeInclusive<u64>) -> String {
        self.settings.format_time(self.random.draw_integer(permille) as i64)
    }

    /// Adds a fault that applies to whole slots.
    fn add_slot_fault(&mut self, kind: &str, keys: &str) {
        let (slots, percent) = (self.draw_slots(), self.random.choose_item(&[20, 50, 100, 100]));
        self.phase.tables += &format_fault(kind, slots, &format!("probability = \"{percent}%\"\n{keys}"));
    }

    /// Adds a fault that starts at any instant, and may be brief or recur.
    fn add_timed_fault(&mut self, kind: &str, keys: &str) {
        let deadline = self.settings.observation_percent * 10;
        // The two voting rounds take the first tenths of a slot.
        let offset = self.random.choose_item(&[0..=0, 0..=30, 0..=200, deadline - 30..=deadline + 30, 0..=999]);
        let mut keys = format!("{keys}offset = {}\n", self.draw_time(offset));
        let (mut slots, last_slot) = (self.draw_slots(), *self.slots.end());
        if self.random.draw_boolean(45) && slots.start() + 4 < last_slot {
            let length = self.random.draw_integer(1..=3);
            slots = *slots.start()..=slots.start() + length - 1;
            keys += &format!("every = {}\n", length + self.random.choose_item(&[0, 0, 1, 2, 4, 7]));
            keys += &format!("until = {}\n", last_slot - 1);
        }
        if self.random.draw_boolean(30) && *slots.end() < last_slot {
            keys += &format!("duration = {}\n", self.draw_time(1..=999));
        }
        self.phase.tables += &format_fault(kind, slots, &keys);
    }

    /// Returns the kind and the keys of a builder fault, which aims `lead` thousandths of a slot before the deadline.
    fn draw_builder_fault(&mut self, kinds: &[&'static str], lead: u64) -> (&'static str, String) {
        let (kind, deadline) = (self.random.choose_item(kinds), self.settings.observation_percent * 10 - lead);
        let mut keys = match kind {
            "slow-builder" => format!("factor = {}\n", self.random.draw_integer(2..=12)),
            "prover-killer" => format!("cost = {}\nspread = \"3%\"\n", self.draw_time(deadline - 60..=deadline)),
            "vanish" => format!("after = \"{}\"\n", self.random.choose_item(&["bid", "payload"])),
            "withhold-payload" | "withhold-proof" if self.random.draw_boolean(50) => {
                let release = self.random.choose_item(&[deadline - 60..=deadline + 20, 0..=2500]);
                format!("release_at = {}\n", self.draw_time(release))
            }
            "withhold-shards" if self.random.draw_boolean(75) => {
                format!("share = \"{}%\"\n", self.random.draw_integer(0..=100))
            }
            "split-view" => format!("margin = {}\n", self.draw_time(lead..=lead + 60)),
            _ => String::new(),
        };
        if matches!(kind, "withhold-payload" | "withhold-proof" | "split-view") && self.random.draw_boolean(80) {
            keys += &format!("recipients = {}\n", self.draw_validator_count());
        }
        (kind, keys)
    }

    fn add_builder_fault(&mut self) {
        let (kind, mut keys) = self.draw_builder_fault(&BUILDER_KINDS, 0);
        if self.random.draw_boolean(30) {
            keys += &format_nodes("builders", &self.random.choose_nonempty_subset(&self.settings.builders));
        }
        self.add_slot_fault(kind, &keys);
    }

    fn add_prover_outage(&mut self) {
        let keys = match self.settings.proof_system_count {
            0 => String::new(),
            count => format!("systems = [\"{}\"]\n", self.random.draw_integer(0..=count - 1)),
        };
        self.add_slot_fault("prover-outage", &keys);
    }

    /// Raises the payloads to the limit, which exceeds the delay bound on slow links.
    fn add_overload(&mut self) {
        let first_slot = self.random.draw_integer(self.slots.clone());
        let last_slot = (first_slot + 3).min(*self.slots.end());
        self.phase.tables +=
            &format!("\n[[payload.overrides]]\nslots = \"{first_slot}-{last_slot}\"\nsize = \"2MB\"\n");
    }

    fn add_validator_fault(&mut self, byzantine: &[u32]) {
        let validators = if self.random.draw_boolean(70) {
            byzantine.to_vec()
        } else {
            self.random.choose_nonempty_subset(byzantine)
        };
        let kind = self.random.choose_item(&VALIDATOR_KINDS);
        self.add_slot_fault(kind, &format_nodes("validators", &validators));
    }

    fn add_strategy(&mut self, byzantine: &[u32]) {
        let builders = self.random.choose_nonempty_subset(&self.settings.builders);
        let (strategy, keys) = draw_strategy(self.random, self.settings, byzantine, &builders);
        self.add_slot_fault(strategy, &keys);
    }

    fn add_late_proposer(&mut self) {
        let deadline = self.settings.prevote_percent * 10;
        let permille = self.random.choose_item(&[0..=deadline, deadline - 40..=deadline, 0..=1000]);
        let [validators, _] = self.draw_selections();
        let keys = format!("{validators}\namount = {}\n", self.draw_time(permille));
        self.add_slot_fault("late-proposer", &keys);
    }

    fn add_no_forward(&mut self) {
        let [validators, _] = self.draw_selections();
        self.add_slot_fault("no-forward", &format!("{validators}\n"));
    }

    fn add_bandwidth_limit(&mut self) {
        let (mut keys, kilobits) = (self.draw_nodes(), self.random.choose_item(&[200, 1000, 5000, 25_000]));
        for direction in self.random.choose_item::<&[&str]>(&[&["uplink"], &["downlink"], &["uplink", "downlink"]]) {
            keys += &format!("{direction} = \"{kilobits}kbit/s\"\n");
        }
        self.add_timed_fault("bandwidth", &keys);
    }

    /// The error stays within four slots, like that of a step, even if the drift lasts for the whole phase.
    fn add_clock_drift(&mut self) {
        let slot_count = self.slots.end() - self.slots.start() + 1;
        let permille = self.random.draw_integer(1..=(4000 / slot_count).min(500));
        self.add_clock_fault("clock-drift", permille, permille * slot_count);
    }

    /// Prefers the counts next to a threshold.
    fn draw_validator_count(&mut self) -> usize {
        let total = self.settings.validators.len();
        let third = total / 3;
        let any_count = self.random.draw_integer(1..=total as u64 - 1) as usize;
        self.random.choose_item(&[1, third, third, third + 1, total - third - 1, total - third, any_count, any_count])
    }

    /// Random selections are drawn anew for each repetition, so a recurring fault moves.
    fn draw_selections(&mut self) -> [String; 2] {
        let builder_count = self.random.draw_integer(1..=self.settings.builders.len() as u64);
        let validator_count = self.draw_validator_count();
        let selector = self.settings.target_order.selector;
        [format!("validators = \"{selector}:{validator_count}\""), format!("builders = \"random:{builder_count}\"")]
    }

    fn draw_nodes(&mut self) -> String {
        let [validators, builders] = self.draw_selections();
        match self.random.draw_integer(1..=7) {
            1 => "validators = \"all\"\nbuilders = \"all\"\n".into(),
            2 => format!("{builders}\n"),
            3 | 4 => format!("{validators}\n{builders}\n"),
            _ => format!("{validators}\n"),
        }
    }

    fn add_network_fault(&mut self) {
        let kind = self.random.choose_item(&["partition", "partition", "delay", "loss"]);
        let mut keys = match kind {
            "delay" => {
                let permille = self.random.choose_item(&[1..=60, 30..=300, 300..=3000]);
                format!("amount = {}\n", self.draw_time(permille))
            }
            "loss" => format!("amount = \"{}%\"\n", self.random.choose_item(&[1, 5, 15, 30, 50, 80])),
            _ => String::new(),
        };
        if kind == "partition" || self.random.draw_boolean(50) {
            let [validators, builders] = self.draw_selections();
            let groups = match self.random.draw_integer(1..=6) {
                1 => format!("{{ {builders} }}"),
                2 => format!("{{ {validators} }}"),
                3 => format!("{{ {validators} }}, {{ {builders} }}"),
                4 => format!("{{ {validators}, {builders} }}, {{ validators = \"random:1\" }}"),
                _ => format!("{{ {validators}, {builders} }}"),
            };
            keys += &format!("groups = [{groups}]\none_way = {}\n", self.random.draw_boolean(30));
        }
        self.add_timed_fault(kind, &keys);
    }

    fn add_node_fault(&mut self) {
        let kind = self.random.choose_item(&["crash", "crash", "crash", "pause", "pause", "disk-full", "slow-disk"]);
        let keys = match kind {
            "crash" => format!("disk = \"{}\"\n", self.random.choose_item(&["keep", "drop-unsynced"])),
            "slow-disk" => {
                let permille = self.random.choose_item(&[1..=100, 100..=1500]);
                format!("amount = {}\n", self.draw_time(permille))
            }
            _ => String::new(),
        };
        let nodes = self.draw_nodes();
        self.add_timed_fault(kind, &(nodes + &keys));
    }

    fn add_disk_loss(&mut self, faulty: &[u32]) {
        let mut keys = format!("disk = \"{}\"\n", self.random.choose_item(&["empty", "stale", "corrupt"]));
        let has_validators = !faulty.is_empty() && self.random.draw_boolean(85);
        if has_validators {
            let is_whole = self.random.draw_boolean(60);
            let validators = if is_whole { faulty.to_vec() } else { self.random.choose_nonempty_subset(faulty) };
            keys += &format_nodes("validators", &validators);
        }
        if !has_validators || self.random.draw_boolean(25) {
            keys += &format_nodes("builders", &self.random.choose_nonempty_subset(&self.settings.builders));
        }
        self.add_timed_fault("crash", &keys);
    }

    fn add_snapshot_fault(&mut self) {
        let kind = self.random.choose_item(&["withhold-snapshot", "withhold-snapshot", "false-snapshot"]);
        let mut keys = String::new();
        if kind == "withhold-snapshot" && self.random.draw_boolean(80) {
            keys += &format!("recipients = {}\n", self.draw_validator_count());
        }
        if self.random.draw_boolean(50) {
            keys += &format_nodes("builders", &self.random.choose_nonempty_subset(&self.settings.builders));
        }
        self.add_slot_fault(kind, &keys);
    }

    /// Restarts every builder, so that none has the current state.
    fn add_state_loss(&mut self) {
        let disk = self.random.choose_item(&["keep", "stale", "corrupt", "empty", "empty"]);
        self.add_timed_fault("crash", &format!("builders = \"all\"\ndisk = \"{disk}\"\n"));
    }

    fn add_clock_step(&mut self, max_permille: u64) {
        let max_permille = self.random.choose_item(&[100, max_permille]);
        let permille = self.random.draw_integer(1..=max_permille);
        self.add_clock_fault("clock-offset", permille, permille);
    }

    /// Adds a fault with an `amount` of either sign. That and `max_error` are in thousandths of a slot.
    fn add_clock_fault(&mut self, kind: &str, amount: u64, max_error: u64) {
        let sign = self.random.choose_item(&[-1, 1]);
        if sign > 0 {
            self.phase.max_clock_lead_slots += max_error.div_ceil(1000);
        }
        let keys = format!("{}amount = {}\n", self.draw_nodes(), self.settings.format_time(sign * amount as i64));
        self.add_timed_fault(kind, &keys);
    }

    /// Releases proofs after the deadline, but before the slow clocks of the `faulty` validators show it. Those are too
    /// few to make such a proof accepted.
    fn add_slow_clock_attack(&mut self, faulty: &[u32]) {
        let (slots, deadline) = (self.draw_slots(), self.settings.observation_percent * 10);
        let lag = self.random.draw_integer(50..=190);
        let keys =
            format!("{}amount = {}\n", format_nodes("validators", faulty), self.settings.format_time(-(lag as i64)));
        self.phase.tables += &format_fault("clock-offset", slots.clone(), &keys);
        let keys = format!("release_at = {}\n", self.draw_time(deadline..=deadline + lag));
        self.phase.tables += &format_fault("withhold-proof", slots, &keys);
    }

    /// Steps clocks by up to hours. If validators and a builder were that far ahead together, they could sign a block
    /// of a slot that the run never reaches, so a step forward affects one role.
    fn add_long_clock_step(&mut self) {
        let magnitude = self.random.choose_item(&[20, 100, 20_000]) * self.settings.slot_ms;
        let milliseconds = self.random.draw_integer(magnitude / 2..=magnitude);
        let (nodes, sign) = if self.random.draw_boolean(50) {
            (self.draw_nodes(), "-")
        } else {
            let selections = self.draw_selections();
            (self.random.choose_item(&selections) + "\n", "")
        };
        self.add_timed_fault("clock-offset", &format!("{nodes}amount = \"{sign}{milliseconds}ms\"\n"));
    }
}

pub fn format_fault(kind: &str, slots: RangeInclusive<u64>, keys: &str) -> String {
    format!("\n[[faults]]\nkind = \"{kind}\"\nslots = \"{}-{}\"\n{keys}", slots.start(), slots.end())
}

pub fn format_nodes(role: &str, indices: &[u32]) -> String {
    format!("{role} = \"{}\"\n", indices.iter().map(u32::to_string).collect::<Vec<_>>().join(","))
}
