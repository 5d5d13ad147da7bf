//! Means over seeds with their 95% confidence intervals. `journal/decisions/intervals.md` compares the methods.

use crate::rounding::{are_equal_figures, round_figure};
use serde::{Deserialize, Serialize};
use statrs::{
    distribution::{Beta, ContinuousCDF, Normal, StudentsT},
    statistics::Statistics,
};
use std::{fmt, ops::RangeInclusive};

/// The quantile of the upper limit of a two-sided 95% interval.
pub(crate) const UPPER_QUANTILE: f64 = 0.975;
/// The consecutive parts into which a run is divided to measure how its events cluster.
pub(crate) const BATCH_COUNT: usize = 10;
/// A limit allows for one more burst than was observed, of at least this many slots. Without it, runs that happen to
/// contain no burst, or only short ones, would exclude the true rate.
const MIN_UNOBSERVED_BURST_LENGTH: f64 = 8.0;
/// That burst is this many times as long as the observed ones, whose length a few bursts often underestimate.
const UNOBSERVED_BURST_FACTOR: f64 = 2.0;

/// The mean of one metric over the seeds of one point.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Estimate {
    pub run_count: usize,
    pub mean: f64,
    /// The lower and the upper limit; `None` if the runs say nothing about the variance.
    pub interval: Option<(f64, f64)>,
}

/// The events among the slots of one run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RateSample {
    pub event_count: u64,
    pub slot_count: u64,
    /// The variance of `event_count` divided by the one that independent slots would give. For rare events it is about
    /// the length of a burst.
    pub dispersion: f64,
    /// The pairs of consecutive slots that both have the rarer value, which may be the absence of the event.
    pub adjacent_pair_count: u64,
}

impl RateSample {
    /// `events` has one entry for each slot, in order. Returns `None` if it is empty.
    pub fn from_events(events: &[bool]) -> Option<RateSample> {
        let sample = RateSample::from_counts(events, 1)?;
        let rarer_value = 2 * sample.event_count <= sample.slot_count;
        let adjacent_pair_count = events.windows(2).filter(|pair| *pair == [rarer_value; 2]).count() as u64;
        Some(RateSample { adjacent_pair_count, ..sample })
    }

    /// `counts` has the events among the `trial_count` trials of each slot, in order. The result counts every trial as a
    /// slot. Returns `None` if `counts` is empty.
    pub(crate) fn from_counts<T: Copy + Into<u64>>(counts: &[T], trial_count: u32) -> Option<RateSample> {
        let count_events = |counts: &[T]| counts.iter().map(|&count| count.into()).sum::<u64>() as f64;
        let count_trials = |counts: &[T]| counts.len() * trial_count as usize;
        let (event_count, slot_count) = (count_events(counts), count_trials(counts));
        let (rate, batch_count) = (event_count / slot_count as f64, BATCH_COUNT.min(counts.len()));
        let get_squared_residual = |index: usize| {
            let batch = &counts[index * counts.len() / batch_count..(index + 1) * counts.len() / batch_count];
            (count_events(batch) - rate * count_trials(batch) as f64).powi(2)
        };
        let dispersion = if rate > 0.0 && rate < 1.0 && batch_count > 1 {
            let variance = (0..batch_count).map(get_squared_residual).sum::<f64>() / (1.0 - 1.0 / batch_count as f64);
            variance / (event_count * (1.0 - rate))
        } else {
            0.0
        };
        (slot_count > 0).then_some(RateSample {
            event_count: event_count as u64,
            slot_count: slot_count as u64,
            dispersion,
            adjacent_pair_count: 0,
        })
    }

    pub fn get_percent(&self) -> f64 {
        100.0 * self.event_count as f64 / self.slot_count as f64
    }

    /// Returns the lower limit, the mean and the upper limit of the percentage, from the slots within the runs alone.
    /// `samples` must not be empty.
    pub(crate) fn estimate_percent(samples: &[RateSample], quantile: f64) -> [f64; 3] {
        let rate = samples.iter().map(RateSample::get_percent).mean() / 100.0;
        let squared_run_count = (samples.len() as f64).powi(2);
        let slot_count = RateSample::compute_effective_slot_count(samples);
        let variance = samples.iter().map(RateSample::get_rate_variance).sum::<f64>() / squared_run_count;
        let quantile_ratio = get_student_quantile(samples.len() * (BATCH_COUNT - 1), quantile)
            / Normal::standard().inverse_cdf(quantile);
        // `max` also replaces the NaN of a rate of 0 or 1.
        let dispersion = (variance * quantile_ratio.powi(2) * slot_count / (rate * (1.0 - rate))).max(1.0);
        let burst_length = (UNOBSERVED_BURST_FACTOR * dispersion).max(MIN_UNOBSERVED_BURST_LENGTH);
        let compute_limit = |rate| compute_upper_limit(rate, slot_count, dispersion, burst_length, quantile);
        [1.0 - compute_limit(1.0 - rate), rate, compute_limit(rate)].map(|value| 100.0 * value)
    }

    /// The mean weights every run equally, so runs of unequal length count with their harmonic mean.
    pub(crate) fn compute_effective_slot_count(samples: &[RateSample]) -> f64 {
        (samples.len() as f64).powi(2) / samples.iter().map(|sample| 1.0 / sample.slot_count as f64).sum::<f64>()
    }

    fn get_rate_variance(&self) -> f64 {
        let rate = self.event_count as f64 / self.slot_count as f64;
        self.dispersion * rate * (1.0 - rate) / self.slot_count as f64
    }
}

impl Estimate {
    /// Returns Student's interval, cut to `range`. One value, or equal values, give no interval.
    pub fn from_values(values: &[f64], range: RangeInclusive<f64>) -> Option<Estimate> {
        Estimate::from_values_with_factor(values, range, 1.0, UPPER_QUANTILE)
    }

    /// Here and below, `quantile` is that of the upper limit.
    pub(crate) fn from_values_with_factor(
        values: &[f64],
        range: RangeInclusive<f64>,
        margin_factor: f64,
        quantile: f64,
    ) -> Option<Estimate> {
        let (run_count, first_value) = (values.len(), *values.first()?);
        if !values.iter().all(|value| value.is_finite()) {
            return None;
        }
        if values.iter().all(|&value| value == first_value) {
            return Some(Estimate { run_count, mean: first_value, interval: None });
        }
        let mean = values.mean();
        if values.iter().all(|&value| are_equal_figures(value, first_value)) {
            return Some(Estimate { run_count, mean: round_figure(mean, mean), interval: None });
        }
        let margin = margin_factor * get_student_quantile(run_count - 1, quantile) * values.std_dev()
            / (run_count as f64).sqrt();
        let interval = ((mean - margin).max(*range.start()), (mean + margin).min(*range.end()));
        Some(Estimate { run_count, mean, interval: Some(interval) })
    }

    /// Returns a percentage. Its interval contains both the one from the slots within the runs, and Student's over
    /// the runs, which alone reflects what a seed fixes for a whole run, such as the topology.
    pub fn from_rates(samples: &[RateSample]) -> Option<Estimate> {
        Estimate::from_rates_at(samples, UPPER_QUANTILE)
    }

    pub(crate) fn from_rates_at(samples: &[RateSample], quantile: f64) -> Option<Estimate> {
        let percents: Vec<f64> = samples.iter().map(RateSample::get_percent).collect();
        let estimate = Estimate::from_run_percents(&percents, 0.0..=100.0, quantile)?;
        let [low, _, high] = RateSample::estimate_percent(samples, quantile);
        Some(estimate.widen_interval(low, high))
    }

    /// Returns Student's interval with a margin for runs that are not normal.
    pub(crate) fn from_run_percents(percents: &[f64], range: RangeInclusive<f64>, quantile: f64) -> Option<Estimate> {
        // Student's quantile assumes normal runs. Uniform ones need 1.5 times as much with 2 runs, and 1.33 with 3.
        Estimate::from_values_with_factor(percents, range, 1.0 + 1.0 / percents.len() as f64, quantile)
    }

    /// Returns this estimate with an interval that also contains `low` and `high`.
    pub(crate) fn widen_interval(self, low: f64, high: f64) -> Estimate {
        let (previous_low, previous_high) = self.interval.unwrap_or((self.mean, self.mean));
        Estimate { interval: Some((low.min(previous_low), high.max(previous_high))), ..self }
    }
}

fn get_student_quantile(degrees_of_freedom: usize, quantile: f64) -> f64 {
    let distribution = StudentsT::new(0.0, 1.0, degrees_of_freedom as f64).expect("there are at least two samples");
    distribution.inverse_cdf(quantile)
}

/// Clopper and Pearson's upper limit, counted in bursts instead of slots. Theirs adds one event to those observed;
/// this one adds a burst, and takes the beta distribution with the resulting mean and variance.
pub(crate) fn compute_upper_limit(
    rate: f64,
    slot_count: f64,
    dispersion: f64,
    burst_length: f64,
    quantile: f64,
) -> f64 {
    let event_count = rate * slot_count;
    let unit = (event_count * dispersion + burst_length.powi(2)) / (event_count + burst_length);
    // The second parameter is 0, and the limit 1, if every slot is an event.
    Beta::new((event_count + burst_length) / unit, (slot_count - event_count) / unit)
        .map_or(1.0, |distribution| distribution.inverse_cdf(quantile))
}

/// Prints `mean [low, high]`, with at least two significant digits of the distance to the nearer limit.
impl fmt::Display for Estimate {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let get_precision = |magnitude: f64| (1.0 - magnitude.log10().floor()).clamp(2.0, 12.0) as usize;
        let Some((low, high)) = self.interval else {
            let precision = if self.mean == 0.0 { 2 } else { get_precision(self.mean.abs()) };
            return write!(formatter, "{:.precision$}", self.mean);
        };
        let limits = [low, high].into_iter().filter(|&limit| !are_equal_figures(limit, self.mean));
        let distance = limits.map(|limit| (limit - self.mean).abs()).fold(1.0, f64::min);
        let precision = get_precision(distance);
        write!(formatter, "{:.precision$} [{low:.precision$}, {high:.precision$}]", self.mean)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mean_without_an_interval_has_two_significant_digits() {
        let texts = [0.0, 0.00123, 12.345].map(|mean| Estimate { mean, interval: None, run_count: 1 }.to_string());
        assert_eq!(texts, ["0.00", "0.0012", "12.35"]);
    }
}
