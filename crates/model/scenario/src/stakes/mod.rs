//! Resolves the validators' exact stakes, and chooses the number of their shards (journal/decisions/stake.md).

mod rounding;

use crate::settings::Settings;
use slotsim_types::{Stake, Stakes, derive_random};
use slotsim_values::distribution::Distribution;
use slotsim_values::error::{SettingError, SettingResult};
use slotsim_values::stake::{DecimalStake, convert_to_integers};
use std::ops::RangeInclusive;

/// The values that a distribution may state.
const STAKE_RANGE: RangeInclusive<f64> = 1e-6..=1e30;

/// The nominal shards of a validator with the mean stake. With more, rounding up would add a smaller share, but each shard has at
/// least 64 bytes.
const MEAN_SHARD_COUNT: usize = 8;

/// The erasure code takes a third of the maximum as data shards, and as many recovery shards as the maximum.
const NOMINAL_SHARD_RANGE: RangeInclusive<usize> = 128..=49_152;

/// With more validators, the mean stake would have fewer than four nominal shards.
const MAX_VALIDATOR_COUNT: u32 = 12_000;

/// Returns `None` if the stakes are equal.
pub(crate) fn resolve_stakes(settings: &Settings) -> SettingResult<Option<Stakes>> {
    let validators = &settings.validators;
    if validators.stake.is_none() && validators.stakes.is_empty() {
        return Ok(None);
    }
    let decimals = list_decimal_stakes(settings)?;
    if decimals.iter().all(|stake| *stake == decimals[0]) {
        return Ok(None);
    }
    if validators.count > MAX_VALIDATOR_COUNT {
        let message = format!("{} exceeds {MAX_VALIDATOR_COUNT}, the limit with unequal stakes", validators.count);
        return Err(SettingError::new("validators.count", message));
    }
    let protocol = &settings.protocol;
    let coding_keys =
        [("coding_rate", protocol.coding_rate.is_some()), ("custody_count", protocol.custody_count.is_some())];
    if let Some((key, _)) = coding_keys.into_iter().find(|&(_, is_set)| is_set) {
        return Err(SettingError::new(
            format!("protocol.{key}"),
            "it needs equal stakes, because unequal ones decide the custody",
        ));
    }
    let max_shard_count =
        (MEAN_SHARD_COUNT * decimals.len()).clamp(*NOMINAL_SHARD_RANGE.start(), *NOMINAL_SHARD_RANGE.end());
    if !settings.has_exact_stakes() {
        let units =
            rounding::round_to_units(&list_approximate_stakes(settings), max_shard_count, settings.format_version);
        return Ok(units.iter().any(|&stake| stake != units[0]).then(|| units.into()));
    }
    let key = if validators.stakes.is_empty() { "validators.stake" } else { "validators.stakes" };
    let stakes = convert_to_integers(&decimals).map_err(|message| SettingError::new(key, message))?;
    Ok(Some(Stakes::new(&stakes, choose_nominal_shard_count(&stakes, max_shard_count))))
}

/// Prefers a count that needs no rounding: the total stake, or else the total without the stakes' common factor.
fn choose_nominal_shard_count(stakes: &[Stake], max_count: usize) -> u32 {
    let (total, divisor) = (stakes.iter().sum(), stakes.iter().copied().fold(0, num_integer::gcd));
    [total, total / divisor].into_iter().find(|&count| count <= max_count as Stake).unwrap_or(max_count as Stake) as u32
}

/// Returns the function that draws the stake of the validator with a given index.
fn create_stake_sampler(settings: &Settings) -> impl Fn(usize) -> f64 {
    let sampler = settings.validators.stake.as_ref().unwrap_or(&Distribution::Fixed(1.0)).create_sampler();
    move |index| sampler.draw_value(derive_random(settings.seed, "stake", &[index as u64]))
}

fn list_decimal_stakes(settings: &Settings) -> SettingResult<Vec<DecimalStake>> {
    let validators = &settings.validators;
    if let Some(distribution) = &validators.stake {
        distribution.validate("validators.stake", &STAKE_RANGE)?;
    }
    if validators.stakes.len() > validators.count as usize {
        let message = format!("{} entries exceed validators.count, {}", validators.stakes.len(), validators.count);
        return Err(SettingError::new("validators.stakes", message));
    }
    let (draw_stake, is_random) =
        (create_stake_sampler(settings), matches!(validators.stake, Some(Distribution::Random(_))));
    let get_stake = |index: usize| match validators.stakes.get(index) {
        Some(entry) => {
            entry.to_string().parse().map_err(|it| SettingError::new(format!("validators.stakes.{index}"), it))
        }
        None => {
            // A random fraction keeps nine significant digits, so that the total stays a short number.
            let stake = draw_stake(index).min(*STAKE_RANGE.end());
            let text = if is_random && stake.fract() != 0.0 { format!("{stake:.8e}") } else { format!("{stake:e}") };
            text.parse().map_err(|message| SettingError::new("validators.stake", message))
        }
    };
    (0..validators.count as usize).map(get_stake).collect()
}

/// The settings must have passed [`list_decimal_stakes`].
fn list_approximate_stakes(settings: &Settings) -> Vec<f64> {
    let draw_stake = create_stake_sampler(settings);
    let get_stake = |index: usize| match settings.validators.stakes.get(index) {
        Some(entry) => entry.to_string().parse().expect("a decimal stake is a number"),
        None => draw_stake(index).min(rounding::MAX_DRAWN_STAKE),
    };
    (0..settings.validators.count as usize).map(get_stake).collect()
}
