//! The strategies of a coalition.

use super::faults::format_nodes;
use super::{random::Random, settings::Settings};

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

pub fn format_members(validators: &[u32], builders: &[u32]) -> String {
    format_nodes("validators", validators)
        + &if builders.is_empty() { String::new() } else { format_nodes("builders", builders) }
}
