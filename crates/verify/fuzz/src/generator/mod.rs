//! Draws a case: the settings, then one to three phases of faults, each followed by an interval that requires progress.

mod bounded;
mod coalition;
mod faults;
mod large_payloads;
mod random;
mod replacement;
mod settings;
mod state_loss;
mod strategies;
mod validator_sets;

use crate::requirement::Requirement;
pub(crate) use faults::BLOCK_FAULT_KINDS;
use faults::{Phase, format_fault, format_nodes};
use random::Random;
use settings::Settings;
use std::ops::RangeInclusive;

/// After the faults end, this many slots of available proposers may still be lost.
pub(crate) const GRACE_SLOTS: u64 = 5;
/// Slots that must be proven at the end of a fault-free interval. Shard repair (P4) has to finish in them too.
const PROVEN_SLOTS: u64 = 7;

/// Returns the scenario file of `seed`.
pub fn generate_case(seed: u64) -> String {
    let mut random = Random::new(seed);
    let is_bounded = random.fork("bounded attacks").draw_boolean(20);
    // A scenario's seed has 63 bits.
    let scenario_seed = seed & i64::MAX as u64;
    let mut large_random = random.fork("large payloads");
    if large_random.draw_boolean(2) {
        let case = large_payloads::draw_case(&mut large_random);
        return format!("# Drawn from fuzz seed {seed}.\nseed = {scenario_seed}\n{case}");
    }
    let settings = Settings::draw(&mut random, scenario_seed, is_bounded);
    let can_be_faulty = settings.has_validator_within(settings.get_max_faulty_stake());
    let mut schedule =
        Schedule { random, settings: &settings, last_slot: 0, comments: String::new(), tables: String::new() };
    if is_bounded {
        schedule.add_bounded_attacks();
    } else if schedule.random.fork("successors").draw_boolean(20) {
        schedule.add_successor_attacks();
    } else if can_be_faulty && schedule.random.fork("disk replacement").draw_boolean(5) {
        schedule.add_disk_replacement();
    } else if schedule.random.fork("late state loss").draw_boolean(4) {
        schedule.add_late_state_loss();
    } else if can_be_faulty && schedule.random.fork("coalition").draw_boolean(12) {
        schedule.add_coalition_attacks();
    } else if can_be_faulty && schedule.random.fork("no forwarding").draw_boolean(5) {
        schedule.add_third_not_forwarding();
    } else if schedule.random.draw_boolean(12) && settings.has_validator_within(settings.get_max_down_stake()) {
        schedule.add_third_down();
    } else {
        schedule.add_phases();
    }
    schedule.tables += &format!("\n[economics]\n{}", settings.economics_keys);
    // Pilot runs take longer than a case, and among builders of one speed their result selects no other winner.
    if schedule.random.fork("proving budget").draw_boolean(98) {
        schedule.tables += "proving_budget = { mean = \"100%\", deviation = \"0%\" }\n";
    }
    let Schedule { comments, tables, last_slot, .. } = schedule;
    format!(
        "# Drawn from fuzz seed {seed}.\n{comments}seed = {scenario_seed}\nslots = {last_slot}\nextra_slots = 2\n{}{tables}",
        settings.tables
    )
}

struct Schedule<'a> {
    random: Random,
    settings: &'a Settings,
    last_slot: u64,
    comments: String,
    tables: String,
}

impl Schedule<'_> {
    fn append_slots(&mut self, slot_count: u64) -> RangeInclusive<u64> {
        self.last_slot += slot_count;
        self.last_slot - slot_count + 1..=self.last_slot
    }

    fn require_progress(
        &mut self,
        slots: RangeInclusive<u64>,
        excluded: &[u32],
        grace_slots: u64,
        has_faulty_builders: bool,
    ) {
        let (first_slot, last_slot) = slots.into_inner();
        let (excluded, grace_slots) = (excluded.to_vec(), grace_slots as usize);
        self.comments += &Requirement {
            first_slot,
            last_slot,
            excluded,
            grace_slots,
            has_faulty_builders: has_faulty_builders || self.settings.has_exercised_options,
            weaker_rule: self.settings.weaker_rule.clone(),
            other_strategy: self.settings.other_strategy.clone(),
            ..Requirement::default()
        }
        .format_comment();
    }

    fn add_fault_free_interval(&mut self, grace_slots: u64) {
        let slots = self.append_slots(grace_slots + PROVEN_SLOTS);
        self.require_progress(slots, &[], grace_slots, false);
    }

    /// A third of the validators crash, together or one by one, and only the slots that they propose may be lost.
    fn add_third_down(&mut self) {
        let down = self.extend_subset(&[], self.settings.get_max_down_stake());
        let slot_count = self.random.draw_integer(12..=40);
        let batch_size = self.random.choose_item(&[1, down.len(), down.len()]);
        for batch in down.chunks(batch_size) {
            let (first_slot, offset) = (self.random.draw_integer(1..=6), self.random.draw_integer(0..=99));
            let keys = format!("{}offset = \"{offset}%\"\n", format_nodes("validators", batch));
            self.tables += &format_fault("crash", first_slot..=slot_count, &keys);
        }
        let slots = self.append_slots(slot_count + GRACE_SLOTS);
        self.require_progress(slots, &down, 0, false);
        self.add_fault_free_interval(0);
    }

    /// A third of the validators forward nothing, and only the slots that they propose may be lost.
    fn add_third_not_forwarding(&mut self) {
        let validators = self.extend_subset(&[], self.settings.get_max_faulty_stake());
        let slot_count = self.random.draw_integer(12..=40);
        let slots = self.append_slots(slot_count);
        self.tables += &format_fault("no-forward", slots.clone(), &format_nodes("validators", &validators));
        self.require_progress(slots, &validators, 0, false);
        self.add_fault_free_interval(0);
    }

    /// Delays every hop by up to `max_delay` thousandths of a slot, and returns the delay.
    fn add_hop_delay(&mut self, slots: RangeInclusive<u64>, max_delay: u64) -> u64 {
        let any_delay = self.random.draw_integer(0..=max_delay);
        let hop_delay = self.random.choose_item(&[max_delay, any_delay]);
        let amount = format!("amount = {}\n", self.settings.format_time(hop_delay as i64));
        self.tables += &format_fault("delay", slots, &amount);
        hop_delay
    }

    /// Only builders are Byzantine, every hop is delayed within the bound, and no slot may be lost.
    fn add_successor_attacks(&mut self) {
        let slot_count = self.random.draw_integer(20..=60);
        let slots = self.append_slots(slot_count);
        let hop_delay = self.add_hop_delay(slots.clone(), self.settings.get_max_hop_delay());
        let kinds = &faults::BUILDER_KINDS;
        self.tables += &faults::draw_successor_attacks(&mut self.random, self.settings, slots, hop_delay, 80, kinds);
        // The last attack's successor is the first slot without faults.
        self.require_progress(1..=self.last_slot + 1, &[], 0, true);
        self.add_fault_free_interval(GRACE_SLOTS);
    }

    fn add_phases(&mut self) {
        let max_faulty_stake = self.settings.get_max_faulty_stake();
        let byzantine_stake =
            self.random.choose_item(&[0, 0, max_faulty_stake / 2, max_faulty_stake, max_faulty_stake]);
        let mut byzantine = self.extend_subset(&[], byzantine_stake);
        if self.settings.has_retention {
            // The first shards are deleted in about slot 22, so the faults begin in any phase of a snapshot's cycle.
            let slot_count = self.random.draw_integer(8..=40);
            self.append_slots(slot_count);
        } else if self.random.fork("first snapshot").draw_boolean(10) {
            // Without retention a snapshot is due in slot 256.
            let slot_count = self.random.draw_integer(230..=280);
            self.append_slots(slot_count);
        }
        let phase_count = self.random.choose_item(&[1, 1, 1, 2, 3]);
        let does_byzantine_set_change =
            phase_count > 1 && !byzantine.is_empty() && self.random.fork("changing Byzantine set").draw_boolean(50);
        for phase_index in 0..phase_count {
            if phase_index > 0 && does_byzantine_set_change {
                byzantine = self.choose_by_stake(&self.settings.list_other_validators(&byzantine), byzantine_stake);
            }
            let faulty = self.extend_subset(&byzantine, max_faulty_stake);
            let slot_count = if self.random.draw_boolean(2) { 100..=200 } else { 6..=40 };
            let slot_count = self.random.draw_integer(slot_count);
            let slots = self.append_slots(slot_count);
            let phase =
                Phase::draw(&mut self.random, self.settings, slots, &byzantine, &faulty, does_byzantine_set_change);
            self.tables += &phase.tables;
            // Blocks that were certified by clocks ahead stay the head until true time has passed them.
            let grace_slots = GRACE_SLOTS + phase.max_clock_lead_slots;
            if self.random.draw_boolean(40) {
                self.add_quorum_interval(&byzantine, &faulty, grace_slots);
            }
            self.add_fault_free_interval(grace_slots);
        }
    }

    /// Heals a bare quorum of validators, none of which was faulty. The others go down, or stay Byzantine, and all
    /// builders but one may attack.
    fn add_quorum_interval(&mut self, byzantine: &[u32], faulty: &[u32], grace_slots: u64) {
        let excluded = self.extend_subset(faulty, self.settings.get_max_down_stake());
        let slots = self.append_slots(3 * grace_slots + PROVEN_SLOTS);
        let mut down = excluded.clone();
        if !byzantine.is_empty() && self.random.draw_boolean(50) {
            down.retain(|validator| !byzantine.contains(validator));
            for kind in faults::VALIDATOR_KINDS.into_iter().filter(|_| self.random.draw_boolean(60)) {
                self.tables += &format_fault(kind, slots.clone(), &format_nodes("validators", byzantine));
            }
        }
        if !down.is_empty() {
            self.tables += &format_fault("crash", slots.clone(), &format_nodes("validators", &down));
        }
        let builders = &self.settings.builders;
        let has_faulty_builders = builders.len() > 1 && self.random.draw_boolean(40);
        if has_faulty_builders {
            let faulty_builders = self.random.choose_subset(builders, builders.len() - 1);
            self.tables +=
                &faults::draw_builder_attack(&mut self.random, self.settings, slots.clone(), &faulty_builders);
        }
        self.require_progress(slots, &excluded, grace_slots, has_faulty_builders);
    }
}
