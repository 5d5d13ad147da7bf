//! The strategies of a coalition.

use super::faults::{format_fault, format_nodes};
use super::{GRACE_SLOTS, Schedule, random::Random, settings::Settings};

const STRATEGIES: [&str; 6] =
    ["withhold-block", "withhold-certificate", "fork", "replay-messages", "choose-winner", "secret-proof"];
/// The first strategies, which need no builder.
const VALIDATOR_STRATEGY_COUNT: usize = 4;

/// Returns the kind and the keys of a strategy of `validators` and `builders`. Only the latter may be empty.
pub fn draw_strategy(
    random: &mut Random,
    settings: &Settings,
    validators: &[u32],
    builders: &[u32],
) -> (&'static str, String) {
    let strategy =
        random.choose_item(if builders.is_empty() { &STRATEGIES[..VALIDATOR_STRATEGY_COUNT] } else { &STRATEGIES });
    let mut keys = format_members(validators, builders);
    keys += &match strategy {
        "choose-winner" => format!("when = \"{}\"\n", random.choose_item(&["always", "proposer", "next-proposer"])),
        "withhold-certificate" => format!("certificate = \"{}\"\n", random.choose_item(&["prevote", "vote"])),
        "replay-messages" => {
            let max_delay = settings.format_time(random.choose_item(&[50, 1000, 3000]));
            format!("share = \"{}%\"\nmax_delay = {max_delay}\n", random.choose_item(&[10, 50, 100]))
        }
        _ => String::new(),
    };
    if matches!(strategy, "withhold-block" | "withhold-certificate") {
        let [prevote, observation] =
            [settings.prevote_percent, settings.observation_percent].map(|percent| percent * 10);
        if random.draw_boolean(75) {
            let times = random.choose_item(&[
                prevote - 60..=prevote,
                observation - 100..=observation + 20,
                900..=1200,
                0..=3000,
            ]);
            keys += &format!("release_at = {}\n", settings.format_time(random.draw_integer(times) as i64));
        }
        if random.draw_boolean(50) {
            keys += &format!("recipients = {}\n", random.draw_integer(0..=settings.validators.len() as u64));
        }
    }
    (strategy, keys)
}

fn format_members(validators: &[u32], builders: &[u32]) -> String {
    format_nodes("validators", validators)
        + &if builders.is_empty() { String::new() } else { format_nodes("builders", builders) }
}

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
            // Under S2 the proposer depends on the head, so two honest validators propose if a withheld certificate splits the heads.
            let may_split_proposers =
                settings.skips_absent_proposers && self.tables.contains("certificate = \"prevote\"");
            self.require_progress(slots, &validators, u64::from(may_split_proposers) * GRACE_SLOTS, true);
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
