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
        let (max_faulty_stake, max_down_stake) = (settings.get_max_faulty_stake(), settings.get_max_down_stake());
        let has_shard_source = settings.has_full_availability || settings.builders.len() > 1;
        let has_slow_validator =
            settings.has_validator_within(max_faulty_stake) && has_shard_source && self.random.draw_boolean(20);
        let byzantine_stake = self.random.choose_item(&[0, 0, max_faulty_stake / 2, max_faulty_stake]);
        let byzantine = self.extend_subset(&[], if has_slow_validator { max_faulty_stake } else { byzantine_stake });
        let spare_stake = max_down_stake - settings.sum_stakes(&byzantine);
        let down_stake = self.random.choose_item(&[0, spare_stake.div_ceil(2), spare_stake]);
        let mut candidates = settings.list_other_validators(&byzantine);
        candidates.retain(|&index| settings.sum_stakes(&[index]) <= max_down_stake);
        let has_slow_validator = has_slow_validator && !candidates.is_empty();
        let absent = match has_slow_validator {
            true => self.random.choose_subset(&candidates, 1),
            false => self.choose_by_stake(&candidates, down_stake),
        };
        let mut excluded = [&byzantine[..], &absent].concat();
        excluded.sort_unstable();

        if !byzantine.is_empty() {
            let any_kind = self.random.choose_item(&VALIDATOR_KINDS);
            let kind = self.random.choose_item(&["equivocate", any_kind]);
            let kind = if has_slow_validator { "false-observation" } else { kind };
            self.tables += &format_fault(kind, slots.clone(), &format_nodes("validators", &byzantine));
            if self.random.fork("no forwarding beside attacks").draw_boolean(25) {
                self.tables += &format_fault("no-forward", slots.clone(), &format_nodes("validators", &byzantine));
            }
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
        let early_arrival_ms = (settings.observation_percent - settings.prevote_percent) * settings.slot_ms / 100;
        let requirement = Requirement {
            first_slot: *slots.start(),
            last_slot: *slots.end(),
            excluded,
            grace_slots: 0,
            has_faulty_builders: true,
            // Another builder can win in the control run, and only an honest one releases its proof at once.
            early_arrival_ms: (!settings.has_exercised_options).then_some(early_arrival_ms),
            slow_validator: has_slow_validator.then(|| absent[0]),
            weaker_rule: settings.weaker_rule.clone(),
            other_strategy: settings.other_strategy.clone(),
        };
        self.comments += &requirement.format_comment();
        self.add_fault_free_interval(GRACE_SLOTS);
    }
}
