//! The fault-free part of a scenario. Its delays are within the bound, so that progress can be required.

use super::{random::Random, validator_sets::TargetOrder};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Digest, Stake};

const STANDARD_SLOT_MS: u64 = 1200;
const WEAKER_RULE_PERCENT: u64 = 50;
/// The share of the cases that also run under the strategy `simple`.
const SIMPLE_STRATEGY_PERCENT: u64 = 25;
/// One case in this many has 300 to 1,000 validators. It takes about as long as all the others.
const LARGE_CASE_PERIOD: u64 = 400;

const BUILDER_STRATEGIES: [&str; 5] = ["rational", "rational", "honest", "naive", "fit-deadline"];
/// A rational builder withholds about one proof in eight, and releases the others at the last moment.
const VOLATILE_ECONOMICS: &str = "value_volatility = \"100%\"\n";
/// A rational builder releases every proof, and no later than the slowest honest one does.
const STABLE_ECONOMICS: &str = "value_volatility = \"0%\"\ndecision_time = \"20%\"\nnoop_penalty = \"25%\"\n";

pub struct Settings {
    pub validators: Vec<u32>,
    pub stakes: Vec<Stake>,
    pub target_order: TargetOrder,
    pub builders: Vec<u32>,
    /// Some builders are rational, and often withhold their proofs.
    pub has_exercised_options: bool,
    /// The keys of the table `economics`, which is not among `tables`.
    pub economics_keys: &'static str,
    pub slot_ms: u64,
    pub prevote_percent: u64,
    pub observation_percent: u64,
    pub has_retention: bool,
    /// The systems are named by their indices. It is 0 without `prover.systems`.
    pub proof_system_count: u64,
    pub has_full_availability: bool,
    /// The keys of `protocol` for a second run of the case.
    pub weaker_rule: Option<toml::Table>,
    pub other_strategy: Option<String>,
    /// The TOML tables of these and all other settings.
    pub tables: String,
}

impl Settings {
    /// `is_demanding` adds late deadlines, many builders, and payloads and proofs that load the links.
    pub fn draw(random: &mut Random, scenario_seed: u64, is_demanding: bool) -> Settings {
        let validator_count = match random.draw_integer(1..=200) {
            1..=110 => random.draw_integer(3..=10),
            111..=180 => random.draw_integer(11..=22),
            181..=199 => random.draw_integer(23..=42),
            _ => random.draw_integer(100..=140),
        };
        let mut size_random = random.fork("large case");
        let is_large = size_random.draw_integer(1..=LARGE_CASE_PERIOD) == 1;
        let validator_count = if is_large { size_random.draw_integer(300..=1000) } else { validator_count };
        let mut demanding_random = random.fork("demanding settings");
        let override_percent = if is_demanding { demanding_random.choose_item(&[40, 100]) } else { 0 };
        // The first values together load the validators' uplinks most, which independent draws would rarely reach.
        let is_heaviest = override_percent == 100 && demanding_random.draw_boolean(35);
        let mut override_value = |value: u64, values: &[u64]| match demanding_random.draw_boolean(override_percent) {
            true if is_heaviest => values[0],
            true => demanding_random.choose_item(values),
            false => value,
        };
        let validator_count = validator_count.max(override_value(0, &[10, 16, 40]));
        let builder_count = override_value(random.draw_integer(1..=6), &[40, 12]);
        let win_shares = random.choose_item(&["[]", "[]", "[1.0]"]);
        let slot_ms = random.choose_item(&[60, 300, 600, 1200, 1200, 4000, 12_000]);
        let (prevote_percent, observation_percent) = (random.draw_integer(25..=40), random.draw_integer(65..=80));
        let prevote_percent = override_value(prevote_percent, &[25, 30, 40]);
        let observation_percent = override_value(observation_percent, &[75, 85, 90]);
        let bid_percent = random.draw_integer(6..=10);
        let aggregator_percent = random.draw_integer(1..=2);
        let skew_us = random.choose_item(&[0, 2, 10]) * slot_ms;
        let availability =
            random.choose_item(if is_demanding { &["full", "sampling"] } else { &["full", "full", "sampling"] });
        let sample_count = random.draw_integer(1..=(validator_count - 1).min(6));
        let relay_count = random.choose_item(&[1, 1, 2, 3]);
        let shard_message_limit = random.fork("shard relays").choose_item(&[6, 1024]);
        let max_kb = override_value(random.choose_item(&[1, 20, 70, 200]), &[2000, 600]);
        let size = match override_value(random.draw_integer(1..=3), &[1]) {
            1 => format!("\"{max_kb}kB\""),
            2 => format!("{{ uniform = [\"0B\", \"{max_kb}kB\"] }}"),
            _ => {
                format!("{{ mixture = [{{ weight = 3, value = \"0B\" }}, {{ weight = 1, value = \"{max_kb}kB\" }}] }}")
            }
        };
        let max_cost_ms = slot_ms * random.draw_integer(5..=35) / 100;
        let proof_size = override_value(
            random.choose_item(&[256, 256, 256, 20_000]),
            &[8192, 8193, 60_000, 300_000, 300_000, 300_000],
        );
        let transport = random.fork("transport").choose_item(&["tcp", "tcp", "tcp-warm", "ideal"]);
        let congestion_control = random.fork("congestion control").choose_item(&["cubic", "bbr", "reno"]);
        let profile = random.choose_item(if is_heaviest { &["global"] } else { &["global", "global", "lan"] });
        let time_scale =
            (10 * STANDARD_SLOT_MS * override_value(random.choose_item(&[1, 1, 3]), &[1])) as f64 / slot_ms as f64;
        let gossip = random.choose_item(&["segmented", "segmented", "segmented", "whole", "announced"]);
        let (chunk_kib, stripe_count) = (random.choose_item(&[32, 64]), random.draw_integer(1..=4));
        let work_time_factor = (slot_ms * random.choose_item(&[0, 1, 1, 1])) as f64 / STANDARD_SLOT_MS as f64;
        // Real cryptography and execution take about a hundred times as long.
        let is_real = validator_count <= 7 && max_kb <= 20 && random.draw_boolean(1) && random.draw_boolean(25);
        let proposer_selection = random.fork("proposer selection").choose_item(&["scheduled", "skip-absent"]);
        let observations = random.fork("observations").choose_item(&["on-demand", "on-demand", "on-demand", "always"]);
        let mut retention_random = random.fork("retention");
        let has_retention = retention_random.draw_boolean(40);
        let retention_slots = retention_random.choose_item(&[1, 1, 1, 2, 8, 20, 50]);
        let retention =
            if has_retention { format!("custody_retention_slots = {retention_slots}\n") } else { "".into() };
        // With this margin, no error makes a proof take longer than the highest `max_cost_ms`.
        let (common_strategy, estimate_error) = match random.fork("fit deadline").draw_boolean(15) {
            true => ("fit-deadline", "estimate_error = 0.1\n"),
            false => ("honest", ""),
        };
        let mut strategy_random = random.fork("builder strategies");
        let (strategies, economics_keys) = match strategy_random.draw_integer(1..=100) {
            1..=6 => (&BUILDER_STRATEGIES[..], VOLATILE_ECONOMICS),
            7..=18 => (&BUILDER_STRATEGIES[..], STABLE_ECONOMICS),
            _ => (&[common_strategy][..], ""),
        };
        let strategy_keys = draw_builder_strategies(&mut strategy_random, builder_count, strategies);
        let mut deadline_random = random.fork("payload deadline");
        // The payloads of demanding cases need the whole time until the observation deadline.
        let payload_deadline = match override_percent == 0 && deadline_random.draw_boolean(25) {
            true => format!("payload_deadline = \"{}%\"\n", deadline_random.draw_integer(50..=observation_percent)),
            false => "".into(),
        };
        let noop_target = if random.fork("no-op target").draw_boolean(20) { "noop_target = \"5%\"\n" } else { "" };
        let mut transaction_random = random.fork("transactions");
        // In a slot of 12 s, from a fraction of a block of 1 kB to more than one of 200 kB.
        let transactions = match transaction_random.draw_boolean(20) {
            true => format!("[transactions]\nrate = {}\n\n", transaction_random.choose_item(&[0.05, 0.2, 5.0, 100.0])),
            false => "".into(),
        };
        let mut coding_random = random.fork("coding");
        let coding = match coding_random.draw_boolean(30) {
            true => draw_coding(&mut coding_random, validator_count, shard_message_limit, max_kb),
            false => String::new(),
        };
        let mut system_random = random.fork("proof systems");
        let proof_system_count = if system_random.draw_boolean(20) { system_random.draw_integer(2..=5) } else { 0 };
        let (proof_threshold, proof_systems) =
            draw_proof_systems(&mut system_random, proof_system_count, proof_size, slot_ms);
        let mut stake_random = random.fork("stakes");
        // The shards of a large validator would load a slow link beyond the delay bound in the demanding cases.
        let has_stakes = coding.is_empty() && override_percent == 0 && stake_random.draw_boolean(25);
        let stake_values =
            if has_stakes { stake_random.choose_item(&[[1, 1, 2], [2, 3, 4], [1, 2, 9]]) } else { [1; 3] };
        // A few validators then hold most of the stake.
        let is_skewed = has_stakes && random.fork("skewed stakes").draw_boolean(25);
        let stake_values: &[Stake] = if is_skewed { &[1, 1, 1, 1, 1, 1, 1, 2, 2, 30] } else { &stake_values };
        let mut stakes = Vec::from_iter((0..validator_count).map(|_| stake_random.choose_item(stake_values)));
        let mut unit_random = random.fork("stake unit");
        let stake_key = if has_stakes && unit_random.draw_boolean(40) {
            // As in a real list, the stakes have no common factor, and some are far below one shard.
            let (unit, dust_percent) =
                (unit_random.choose_item(&[1_000_000_000, 1 << 80]), unit_random.choose_item(&[0, 40]));
            for stake in &mut stakes {
                let base_stake = if unit_random.draw_boolean(dust_percent) { 0 } else { *stake * unit };
                *stake = base_stake + Stake::from(unit_random.draw_integer(1..=3));
            }
            format!("stakes = {:?}\n", Vec::from_iter(stakes.iter().map(Stake::to_string)))
        } else if has_stakes {
            format!("stakes = {stakes:?}\n")
        } else {
            String::new()
        };
        let mut network_random = random.fork("network seed");
        let network_seed = match network_random.draw_boolean(20) {
            true => format!("seed = {}\n", network_random.draw_integer(0..=1000)),
            false => String::new(),
        };
        let builder_regions = match profile == "global" && network_random.draw_boolean(20) {
            true => {
                let indices = 0..network_random.draw_integer(1..=builder_count);
                let regions = indices.map(|_| network_random.choose_item(&["europe", "na-east", "australia"]));
                format!("regions = {:?}\n", Vec::from_iter(regions))
            }
            false => String::new(),
        };
        let mut warmup_random = random.fork("warm-up");
        let warmup = match warmup_random.draw_boolean(10) {
            true => format!("warmup_slots = {}\n", warmup_random.draw_integer(1..=5)),
            false => String::new(),
        };
        let tables = format!(
            r#"{warmup}
[validators]
count = {validator_count}
{stake_key}
[builders]
count = {builder_count}
win_shares = {win_shares}
{builder_regions}{strategy_keys}
[timing]
slot = "{slot_ms}ms"
prevote_deadline = "{prevote_percent}%"
observation_deadline = "{observation_percent}%"
{payload_deadline}bid_cutoff = "{bid_percent}%"
aggregator_timeout = "{aggregator_percent}%"
clock_skew = "{skew_us}us"

[protocol]
proposer_selection = "{proposer_selection}"
observations = "{observations}"
availability = "{availability}"
sample_count = {sample_count}
relay_count = {relay_count}
shard_message_limit = {shard_message_limit}
{coding}{proof_threshold}{noop_target}{retention}
{transactions}[payload]
size = {size}

[prover]
cost = {{ uniform = ["1ms", "{max_cost_ms}ms"] }}
proof_wire_size = "{proof_size}B"
{estimate_error}{proof_systems}
[network]
{network_seed}profile = "{profile}"
transport = "{transport}"
congestion_control = "{congestion_control}"
time_scale = {time_scale:?}
gossip = "{gossip}"
mesh = {{ chunk_size = "{chunk_kib}KiB", stripe_count = {stripe_count} }}

[virtual]
real_backend = {is_real}
work_time_factor = {work_time_factor:?}
"#
        );
        let list_indices = |count| (0..count as u32).collect();
        let (validators, builders) = (list_indices(validator_count), list_indices(builder_count));
        let has_exercised_options = economics_keys == VOLATILE_ECONOMICS;
        // Releases at the last moment split the views until the final slot, which a weaker rule may therefore lose.
        let weaker_rule =
            draw_weaker_rule(&mut random.fork("weaker rule"), validator_count).filter(|_| !has_exercised_options);
        let other_strategy = random.fork("strategy").draw_boolean(SIMPLE_STRATEGY_PERCENT).then(|| "simple".into());
        let scenario_text = format!("seed = {scenario_seed}\n{tables}");
        let scenario =
            Scenario::parse("case", &scenario_text, &Overrides::default(), &slotsim_core::voting::list_rule_names());
        let config = scenario.expect("drawn settings are valid").create_config(Digest::default());
        // Equal stakes count as 1 each.
        let stakes = Vec::from_iter(config.iter_validators().map(|validator| config.get_stake(validator)));
        let target_order = TargetOrder::draw(&mut random.fork("target order"), &config, &stakes);
        Settings {
            validators,
            stakes,
            target_order,
            builders,
            has_exercised_options,
            economics_keys,
            slot_ms,
            prevote_percent,
            observation_percent,
            has_retention,
            proof_system_count,
            has_full_availability: availability == "full",
            weaker_rule,
            other_strategy,
            tables,
        }
    }

    /// Returns W - 1: the most stake that may be Byzantine or have lost its disks.
    pub fn get_max_faulty_stake(&self) -> Stake {
        self.sum_stakes(&self.validators).div_ceil(3) - 1
    }

    /// Returns N - Q: the most stake that may be absent while the other validators make progress.
    pub fn get_max_down_stake(&self) -> Stake {
        self.sum_stakes(&self.validators) / 3
    }

    pub fn sum_stakes(&self, validators: &[u32]) -> Stake {
        validators.iter().map(|&index| self.stakes[index as usize]).sum()
    }

    pub fn has_validator_within(&self, max_stake: Stake) -> bool {
        self.stakes.iter().any(|&stake| stake <= max_stake)
    }

    pub fn list_other_validators(&self, subset: &[u32]) -> Vec<u32> {
        self.validators.iter().copied().filter(|index| !subset.contains(index)).collect()
    }

    /// Returns the most delay on each hop, in thousandths of a slot, at which no builder may cost its successor: a third
    /// of the delay bound, or of the prevote deadline if that is shorter, because a block must reach its voters too.
    pub fn get_max_hop_delay(&self) -> u64 {
        (100 - self.observation_percent).min(self.prevote_percent) * 10 / 3
    }

    /// Formats `permille` of a slot as a TOML duration.
    pub fn format_time(&self, permille: i64) -> String {
        format!("\"{}us\"", permille * self.slot_ms as i64)
    }
}

/// Returns the keys of `[builders]` that give each builder one of `strategies`.
fn draw_builder_strategies(random: &mut Random, builder_count: u64, strategies: &[&str]) -> String {
    if strategies == ["honest"] {
        return String::new();
    }
    let format_entry =
        |index| format!("{{ builders = \"{index}\", strategy = \"{}\" }}", random.choose_item(strategies));
    let entries = Vec::from_iter((0..builder_count).map(format_entry));
    format!("strategies = [{}]\nsafety_margin = \"80%\"\n", entries.join(", "))
}

/// Returns the key of `[protocol]`, and the rest of `[prover]` with an outage that leaves enough systems. The proofs
/// together have at most `total_size` bytes, and none takes longer than the cost implies.
fn draw_proof_systems(random: &mut Random, system_count: u64, total_size: u64, slot_ms: u64) -> (String, String) {
    if system_count == 0 {
        return Default::default();
    }
    let threshold = random.draw_integer(1..=system_count);
    let mut text = "correlation = 0.5\n".to_string();
    for index in 0..system_count {
        let (factor, size) =
            (random.choose_item(&[0.3, 0.6, 0.6, 0.8]), total_size / system_count / random.draw_integer(1..=2));
        text += &format!("\n[[prover.systems]]\nname = \"{index}\"\ncost_factor = {factor}\ncost_sigma = 0.05\n");
        text += &format!(
            "proof_wire_size = \"{size}B\"\nverification_time = \"{}us\"\n",
            slot_ms * random.draw_integer(0..=2)
        );
    }
    for index in threshold..system_count {
        text += &format!("\n[[faults]]\nkind = \"prover-outage\"\nsystems = [\"{index}\"]\nprobability = \"50%\"\n");
    }
    (format!("proof_threshold = {threshold}\n"), text)
}

fn draw_weaker_rule(random: &mut Random, validator_count: u64) -> Option<toml::Table> {
    let name = random.choose_item(&["view-merge-unsigned", "frozen-only", "committee"]);
    let mut keys = toml::Table::from_iter([("voting_rule".into(), name.into())]);
    if name == "committee" {
        let size = random.draw_integer(1..=validator_count);
        let thresholds = [size / 2 + 1, random.draw_integer(1..=size)];
        keys.insert("committee_size".into(), (size as i64).into());
        keys.insert("committee_threshold".into(), (random.choose_item(&thresholds) as i64).into());
    }
    random.draw_boolean(WEAKER_RULE_PERCENT).then_some(keys)
}

/// Returns the keys of a code that tolerates a third of the validators, often with no holder to spare; none for the default.
fn draw_coding(random: &mut Random, validator_count: u64, shard_message_limit: u64, max_payload_kb: u64) -> String {
    /// The shards of the largest payload that does not load the links, at the default rate.
    const MAX_SHARD_TOTAL_KB: u64 = 600;
    let max_holder_threshold = validator_count - 2 * (validator_count / 3);
    let any_holder_threshold = random.draw_integer(1..=max_holder_threshold);
    let holder_threshold = random.choose_item(&[max_holder_threshold, any_holder_threshold]);
    let custody_count = random.choose_item(&[1, 2, 2, 3, 5, 8]);
    let data_shard_count = holder_threshold + custody_count - 1;
    let storage_factor = (validator_count * custody_count).div_ceil(data_shard_count);
    let range_length = validator_count.div_ceil(shard_message_limit).next_power_of_two();
    if (range_length * custody_count..=validator_count).contains(&data_shard_count)
        && storage_factor <= (MAX_SHARD_TOTAL_KB / max_payload_kb).min(128)
    {
        format!("coding_rate = \"{data_shard_count}/{validator_count}\"\ncustody_count = {custody_count}\n")
    } else {
        String::new()
    }
}
