//! Attacks inside the delay bound, by builders and by validators, beside validators that are down or slow.

use super::faults::{self, VALIDATOR_KINDS, format_fault, format_nodes};
use super::{GRACE_SLOTS, Schedule};
use crate::requirement::Requirement;

/// The crashes and the delay precede the attacks by this many slots, in which certificates and gossip adapt to them.
const WARMUP_SLOTS: u64 = 4;

impl Schedule<'_> {
    pub(super) fn add_bounded_attacks(&mut self) {
        let settings = self.settings;
        let warmup_slots = self.append_slots(WARMUP_SLOTS);
        let slot_count = self.random.draw_integer(20..=40);
        let slots = self.append_slots(slot_count);
        let all_slots = *warmup_slots.start()..=*slots.end();

        // A lying third and one validator outside the bound are just enough for `late` evidence. Under `sampling`, A2 is
        // sure to overrule it only if a second builder bids `proven`, and so can supply the shards.
        let max_faulty_count = settings.get_max_faulty_count();
        let has_shard_source = settings.has_full_availability || settings.builders.len() > 1;
        let has_slow_validator = max_faulty_count > 0 && has_shard_source && self.random.draw_boolean(20);
        let byzantine_count = self.random.choose_item(&[0, 0, max_faulty_count / 2, max_faulty_count]);
        let byzantine = self.extend_subset(&[], if has_slow_validator { max_faulty_count } else { byzantine_count });
        let max_down_count = settings.get_max_down_count() - byzantine.len();
        let down_count = self.random.choose_item(&[0, max_down_count.div_ceil(2), max_down_count]);
        let excluded =
            self.extend_subset(&byzantine, byzantine.len() + if has_slow_validator { 1 } else { down_count });
        let absent: Vec<_> = excluded.iter().copied().filter(|index| !byzantine.contains(index)).collect();

        if !byzantine.is_empty() {
            let any_kind = self.random.choose_item(&VALIDATOR_KINDS);
            let kind = self.random.choose_item(&["equivocate", any_kind]);
            let kind = if has_slow_validator { "false-observation" } else { kind };
            self.tables += &format_fault(kind, slots.clone(), &format_nodes("validators", &byzantine));
        }
        let hop_delay = self.add_hop_delay(all_slots.clone(), settings.get_max_hop_delay());
        if has_slow_validator {
            let others: Vec<_> = settings.validators.iter().copied().filter(|&index| index != absent[0]).collect();
            // The block reaches it just before the deadline, and the proof after it.
            let amount = settings.format_time((settings.observation_percent * 10 - 2 * hop_delay - 40) as i64);
            let group = format!("{}, builders = \"all\"", format_nodes("validators", &others).trim_end());
            let keys = format!("amount = {amount}\ngroups = [{{ {group} }}]\none_way = true\n");
            // In half of the cases the delay ends before each deadline, so that it relays observations in time.
            self.tables += &if slot_count.is_multiple_of(2) {
                format_fault("delay", all_slots, &keys)
            } else {
                let duration = settings.format_time((settings.observation_percent * 10 - 20) as i64);
                let repetition = format!("duration = {duration}\nevery = 1\nuntil = {}\n", slots.end());
                format_fault("delay", 1..=1, &(keys + &repetition))
            };
        } else if !absent.is_empty() {
            self.tables += &format_fault("crash", all_slots, &format_nodes("validators", &absent));
        }

        // A sole builder that attacks leaves no honest one to bid.
        let percent = if settings.builders.len() > 1 { self.random.choose_item(&[0, 35, 35, 60]) } else { 0 };
        let needs_proven_bids = has_slow_validator && !settings.has_full_availability;
        let all_kinds = if needs_proven_bids { faults::BLOCK_FAULT_KINDS } else { &faults::BUILDER_KINDS };
        let kinds = self.random.choose_item(&[all_kinds, &["withhold-payload"]]);
        self.tables +=
            &faults::draw_successor_attacks(&mut self.random, settings, slots.clone(), hop_delay, percent, kinds);
        let requirement = Requirement {
            first_slot: *slots.start(),
            last_slot: *slots.end(),
            excluded,
            grace_slots: 0,
            has_faulty_builders: true,
            early_arrival_ms: Some((settings.observation_percent - settings.prevote_percent) * settings.slot_ms / 100),
            slow_validator: has_slow_validator.then(|| absent[0]),
            weaker_rule: settings.weaker_rule.clone(),
            other_strategy: settings.other_strategy.clone(),
        };
        self.comments += &requirement.format_comment();
        self.add_fault_free_interval(GRACE_SLOTS);
    }
}
