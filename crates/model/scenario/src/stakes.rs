//! Draws the validators' stakes, and rounds them to whole units.

use crate::settings::Settings;
use slotsim_types::{Stakes, derive_random};
use slotsim_values::distribution::Distribution;
use slotsim_values::error::{SettingError, SettingResult, check_range};
use std::ops::RangeInclusive;

const STAKE_RANGE: RangeInclusive<f64> = 1e-6..=1e15;

/// The units of a validator with the mean stake. More would be more exact, but each is a shard of at least 64 bytes.
const MEAN_UNIT_COUNT: usize = 8;

/// The erasure code ends at 49,153 shards.
const TOTAL_UNIT_RANGE: RangeInclusive<usize> = 128..=49_152;

/// With more validators, the mean stake would have fewer than four units.
const MAX_VALIDATOR_COUNT: u32 = 12_000;

/// Returns `None` if the stakes are equal.
pub(crate) fn resolve_stakes(settings: &Settings) -> SettingResult<Option<Stakes>> {
    let validators = &settings.validators;
    let distribution = validators.stake.as_ref().unwrap_or(&Distribution::Fixed(1.0));
    distribution.validate("validators.stake", &STAKE_RANGE)?;
    if validators.stakes.len() > validators.count as usize {
        let message = format!("{} entries exceed validators.count, {}", validators.stakes.len(), validators.count);
        return Err(SettingError::new("validators.stakes", message));
    }
    let sampler = distribution.create_sampler();
    let get_stake = |index: u32| match validators.stakes.get(index as usize) {
        Some(&stake) => check_range(&format!("validators.stakes.{index}"), stake, STAKE_RANGE),
        None => Ok(sampler.draw_value(derive_random(settings.seed, "stake", &[index.into()])).min(*STAKE_RANGE.end())),
    };
    let stakes = (0..validators.count).map(get_stake).collect::<SettingResult<Vec<_>>>()?;
    if stakes.iter().all(|&stake| stake == stakes[0]) {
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
    let units = round_to_units(&stakes, settings.format_version);
    Ok(units.iter().any(|&stake| stake != units[0]).then(|| units.into()))
}

/// Keeps whole stakes with a small total, if necessary without their common factor. Otherwise each validator gets at least
/// one unit, and the others their share of the rest. A scenario of `format_version` 5 or lower keeps the units that it had.
fn round_to_units(stakes: &[f64], format_version: u32) -> Vec<u32> {
    let total_units = (MEAN_UNIT_COUNT * stakes.len()).clamp(*TOTAL_UNIT_RANGE.start(), *TOTAL_UNIT_RANGE.end()) as f64;
    let (total_stake, is_cumulative) = (stakes.iter().sum::<f64>(), format_version >= 6);
    if stakes.iter().all(|stake| stake.fract() == 0.0) {
        let is_reduced = is_cumulative && total_stake > total_units;
        let divisor = if is_reduced { stakes.iter().copied().fold(0.0, compute_gcd) } else { 1.0 };
        if total_stake / divisor <= total_units {
            return stakes.iter().map(|&stake| (stake / divisor) as u32).collect();
        }
    }
    let mut indices = Vec::from_iter(0..stakes.len());
    indices.sort_by(|&left, &right| stakes[left].total_cmp(&stakes[right]));
    let (mut units, mut remaining_units, mut remaining_stake) = (vec![0; stakes.len()], total_units, total_stake);
    // The next validator makes up for each rounding error, so the errors of equal stakes do not add up.
    let mut rounding_error = 0.0;
    for (rank, &index) in indices.iter().enumerate() {
        let max_units = remaining_units - (stakes.len() - 1 - rank) as f64;
        let exact_count = (stakes[index] * (remaining_units + rounding_error) / remaining_stake).max(1.0);
        let unit_count = (exact_count - rounding_error).round().clamp(1.0, max_units);
        rounding_error += if is_cumulative { unit_count - exact_count } else { 0.0 };
        units[index] = unit_count as u32;
        (remaining_units, remaining_stake) = (remaining_units - unit_count, remaining_stake - stakes[index]);
    }
    units
}

/// Returns the greatest common divisor of two whole numbers.
fn compute_gcd(left: f64, right: f64) -> f64 {
    if right == 0.0 { left } else { compute_gcd(right, left % right) }
}

#[cfg(test)]
mod tests {
    use super::round_to_units;

    #[test]
    fn units_keep_the_ratios_and_leave_no_validator_without_stake() {
        assert_eq!(round_to_units(&[3.0, 1.0, 1.0], 6), [3, 1, 1]);
        assert_eq!(round_to_units(&[0.5, 0.25, 0.25], 6), [64, 32, 32]);
        assert_eq!(round_to_units(&[1.0, 1e15, 1e-6], 6), [1, 126, 1]);
    }
}
