//! Intervals for the percentiles of runs, which a few rare slots can decide. `journal/bugs/sweeps-and-searches/percentile-intervals.md`
//! has their coverage.

use crate::{Estimate, rounding::subtract_figures};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

const REPLICATE_COUNT: usize = 9;
/// The distance of the outermost ranks, in standard errors. It exceeds 1.96, because one lost slot delays several saves.
const MAX_RANK_SCORE: f64 = 3.5;

/// A run's percentile, or its difference between two runs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PercentileSample {
    pub value: f64,
    /// The values at evenly spaced ranks that the percentile could have among other slots of the same network.
    replicates: [f64; REPLICATE_COUNT],
}

impl PercentileSample {
    /// `value` is the percentile `percent` of `bins`, which are sorted and not empty, and of `missing_count` later times.
    pub(crate) fn new(
        value: f64,
        bins: &[(f64, u64)],
        missing_count: u64,
        percent: u64,
        slot_count: usize,
    ) -> PercentileSample {
        let total_count = (bins.iter().map(|bin| bin.1).sum::<u64>() + missing_count) as f64;
        let share = percent as f64 / 100.0;
        // The times of one slot can all be late together, so only the slots count as independent.
        let standard_error = (share * (1.0 - share) / slot_count.max(1) as f64).sqrt();
        let replicates = std::array::from_fn(|index| {
            let score = MAX_RANK_SCORE * (2.0 * index as f64 / (REPLICATE_COUNT - 1) as f64 - 1.0);
            let mut rank = (share + score * standard_error) * total_count;
            let bin = bins.iter().find(|bin| {
                rank -= bin.1 as f64;
                rank <= 0.0
            });
            bin.or(bins.last()).map_or(value, |bin| bin.0)
        });
        PercentileSample { value, replicates }
    }

    /// Rounds to a microsecond, as the report does.
    pub(crate) fn scale_times(self, factor: f64) -> PercentileSample {
        let scale_time = |time: f64| (time * factor * 1000.0).round() / 1000.0;
        PercentileSample { value: scale_time(self.value), replicates: self.replicates.map(scale_time) }
    }

    pub(crate) fn subtract_baseline(self, baseline: PercentileSample) -> PercentileSample {
        let replicates =
            std::array::from_fn(|index| subtract_figures(self.replicates[index], baseline.replicates[index]));
        PercentileSample { value: subtract_figures(self.value, baseline.value), replicates }
    }

    /// Returns the mean, with an interval that contains Student's at every rank.
    pub(crate) fn estimate_mean(
        samples: &[PercentileSample],
        range: RangeInclusive<f64>,
        quantile: f64,
    ) -> Option<Estimate> {
        let estimate_values =
            |values: Vec<f64>| Estimate::from_values_with_factor(&values, range.clone(), 1.0, quantile);
        let estimate = estimate_values(samples.iter().map(|sample| sample.value).collect())?;
        if samples.len() == 1 {
            return Some(estimate);
        }
        let estimate = (0..REPLICATE_COUNT).try_fold(estimate, |estimate, index| {
            let Estimate { mean, interval, .. } =
                estimate_values(samples.iter().map(|sample| sample.replicates[index]).collect())?;
            let (low, high) = interval.unwrap_or((mean, mean));
            Some(estimate.widen_interval(low, high))
        })?;
        Some(Estimate { interval: estimate.interval.filter(|&interval| interval != (0.0, 0.0)), ..estimate })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::estimate::UPPER_QUANTILE;
    use slotsim_types::derive_index;

    /// Each of 500 slots starts a burst of slots of 300 ms with a probability of `rate_per_mille`. The others take a time
    /// that the seed fixes.
    fn draw_run(seed: u64, rate_per_mille: usize, burst_length: u64) -> PercentileSample {
        let burst_count = (0..500).filter(|&slot| derive_index(seed, "slow", &[slot], 1000) < rate_per_mille).count();
        let slow_count = burst_length * burst_count as u64;
        let mut bins = vec![(50.0 + derive_index(seed, "time", &[], 100) as f64 / 10.0, 500 - slow_count)];
        bins.extend((slow_count > 0).then_some((300.0, slow_count)));
        PercentileSample::new(bins[usize::from(slow_count > 5)].0, &bins, 0, 99, 500)
    }

    #[test]
    fn interval_covers_a_percentile_that_rare_slots_decide() {
        for (rate_per_mille, burst_length) in [(10, 1), (5, 1), (20, 1), (2, 2), (10, 2)] {
            let samples = Vec::from_iter((0..3000).map(|seed| draw_run(seed, rate_per_mille, burst_length)));
            let mean = samples.iter().map(|sample| sample.value).sum::<f64>() / 3000.0;
            let estimates =
                samples.chunks(3).map(|runs| PercentileSample::estimate_mean(runs, 0.0..=1e9, UPPER_QUANTILE));
            let intervals = estimates.map(|estimate| estimate.unwrap().interval.unwrap());
            let covering_count = intervals.filter(|&(low, high)| (low..=high).contains(&mean)).count();
            assert!(covering_count >= 950, "{covering_count} of 1000 intervals contain {mean}");
        }
    }

    #[test]
    fn equal_differences_are_significant_unless_they_are_zero_or_of_one_seed() {
        let differences = [&[2.0, 2.0, 2.0][..], &[0.0, 0.0], &[2.0]].map(crate::Difference::from_values);
        assert_eq!(differences.map(|difference| difference.unwrap().count_significant_intervals()), [2, 0, 0]);
    }
}
