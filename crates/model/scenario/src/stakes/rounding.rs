//! The stakes of a run that was stored with a `format_version` below 7. Its genesis has whole units, each of which is a shard.

pub(super) const MAX_DRAWN_STAKE: f64 = 1e15;

/// Keeps whole stakes with a small total, if necessary without their common factor. Otherwise each validator gets at least
/// one unit, and the others their share of the rest. A scenario of `format_version` 5 or lower keeps the units that it had.
pub(super) fn round_to_units(stakes: &[f64], total_units: usize, format_version: u32) -> Vec<u32> {
    let total_units = total_units as f64;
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
        assert_eq!(round_to_units(&[3.0, 1.0, 1.0], 128, 6), [3, 1, 1]);
        assert_eq!(round_to_units(&[0.5, 0.25, 0.25], 128, 6), [64, 32, 32]);
        assert_eq!(round_to_units(&[1.0, 1e15, 1e-6], 128, 6), [1, 126, 1]);
    }
}
