//! What the coding rate, the custody count and the sample count guarantee. `docs/concepts/availability.md` derives it.

use slotsim_types::{Availability, Config};

/// Returns the most validators that may be down or Byzantine while a proven payload stays retrievable, whichever they are. It
/// is negative if Q holders may not suffice, and `None` under the default code.
pub(crate) fn count_tolerated_failures(config: &Config) -> Option<i64> {
    config.data_shard_count.or(config.custody_count)?;
    Some(config.get_quorum() as i64 - config.get_holder_threshold() as i64)
}

/// Bounds the expected share of validators that accept a payload with K - 1 released shards. At most H - 1 validators get all
/// of their own shards. Each draws its samples among at least Q - 1 others, of which at most H - 2 have theirs.
/// It does not hold for unequal stakes.
pub(crate) fn compute_false_acceptance_bound(config: &Config) -> Option<f64> {
    let (Availability::Sampling { sample_count }, None) = (config.availability, &config.stakes) else { return None };
    let (holder_count, sample_count) = (config.get_holder_threshold() as usize - 1, sample_count as usize);
    let released_count = holder_count.saturating_sub(1);
    let candidate_count = (config.get_quorum() as usize - 1).max(released_count).max(sample_count);
    let get_chance = |index| released_count.saturating_sub(index) as f64 / (candidate_count - index) as f64;
    Some(holder_count as f64 / f64::from(config.validator_count) * (0..sample_count).map(get_chance).product::<f64>())
}
