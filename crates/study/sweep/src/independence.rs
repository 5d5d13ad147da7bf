//! What the intervals of a rate assume about bursts. `journal/decisions/intervals.md` explains the conditions.

use crate::estimate::{BATCH_COUNT, UPPER_QUANTILE, compute_upper_limit};
use crate::{Estimate, RateSample};
use statrs::distribution::{ChiSquared, ContinuousCDF, DiscreteCDF, Poisson};
use statrs::statistics::Statistics;

/// Above this rate the variation between seeds matters more than an unobserved burst.
const MAX_RARE_RATE: f64 = 0.01;
/// The significance level of each of the three tests of independence.
const SIGNIFICANCE_LEVEL: f64 = 0.01;

/// The assumption about one rate at one point. Its mean and its differences both use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotModel {
    /// The runs may have missed a burst.
    Bursts,
    /// The slots with the event are rare and independent.
    RareEvents,
    /// The slots without the event are rare and independent.
    RareAbsences,
}

impl SlotModel {
    /// Returns the model of `samples` from a scenario that gives no cause for bursts.
    pub fn from_independent_rates(samples: &[RateSample]) -> SlotModel {
        let rate = samples.iter().map(RateSample::get_percent).mean() / 100.0;
        let rare_rate = rate.min(1.0 - rate);
        if samples.is_empty()
            || rare_rate > MAX_RARE_RATE
            || (rare_rate > 0.0 && contradicts_independence(samples, rate))
        {
            return SlotModel::Bursts;
        }
        if rate < 0.5 { SlotModel::RareEvents } else { SlotModel::RareAbsences }
    }
}

impl RateSample {
    /// Like [`RateSample::estimate_percent`], with Clopper and Pearson's limits for independent slots.
    pub(crate) fn estimate_independent_percent(samples: &[RateSample]) -> [f64; 3] {
        let rate = samples.iter().map(RateSample::get_percent).mean() / 100.0;
        let slot_count = RateSample::compute_effective_slot_count(samples);
        let compute_limit = |rate| compute_upper_limit(rate, slot_count, 1.0, 1.0, UPPER_QUANTILE);
        [1.0 - compute_limit(1.0 - rate), rate, compute_limit(rate)].map(|value| 100.0 * value)
    }
}

impl Estimate {
    /// Like [`Estimate::from_rates`], for a scenario that gives no cause for bursts. If the event or its absence is rare,
    /// and `samples` do not contradict independence, the interval is Clopper and Pearson's. It then holds for the
    /// networks that the seeds drew.
    pub fn from_independent_rates(samples: &[RateSample]) -> Option<Estimate> {
        let estimate = Estimate::from_rates(samples)?;
        if SlotModel::from_independent_rates(samples) == SlotModel::Bursts {
            return Some(estimate);
        }
        let [low, _, high] = RateSample::estimate_independent_percent(samples);
        Some(Estimate { interval: Some((low, high)), ..estimate })
    }
}

/// Returns whether the events cluster in adjacent slots, in parts of a run, or in some seeds. `rate` is in (0, 1).
fn contradicts_independence(samples: &[RateSample], rate: f64) -> bool {
    let is_overdispersed = |statistic: f64, degrees_of_freedom: usize| {
        ChiSquared::new(degrees_of_freedom as f64)
            .is_ok_and(|chi_squared| chi_squared.sf(statistic) < SIGNIFICANCE_LEVEL)
    };
    let compute_seed_term = |sample: &RateSample| {
        let expected_count = rate * sample.slot_count as f64;
        (sample.event_count as f64 - expected_count).powi(2) / (expected_count * (1.0 - rate))
    };
    // A run without the rarer value has no dispersion.
    let mixed_samples = samples.iter().filter(|sample| (1..sample.slot_count).contains(&sample.event_count));
    let batch_statistic = mixed_samples.clone().map(|sample| sample.dispersion * (BATCH_COUNT - 1) as f64).sum();
    let slot_count: u64 = samples.iter().map(|sample| sample.slot_count).sum();
    let pair_count: u64 = samples.iter().map(|sample| sample.adjacent_pair_count).sum();
    let pair_distribution = Poisson::new(rate.min(1.0 - rate).powi(2) * slot_count as f64);
    is_overdispersed(samples.iter().map(compute_seed_term).sum(), samples.len() - 1)
        || is_overdispersed(batch_statistic, mixed_samples.count() * (BATCH_COUNT - 1))
        || (pair_count > 0 && pair_distribution.is_ok_and(|poisson| poisson.sf(pair_count - 1) < SIGNIFICANCE_LEVEL))
}
