//! `--until-width`: decides how many seeds a sweep needs. `journal/decisions/growing-sweeps.md` has the coverage of each rule.

use crate::{METRICS, Metric, SweepResults};
use anyhow::{Context, Result, ensure};
use std::str::FromStr;

/// A sweep that ended as soon as its intervals were narrow would end where they are too narrow by chance, and cover 90%. So it
/// ends only at a seed count that was chosen, with these margins, before those seeds ran.
const SEED_COUNT_FACTOR: f64 = 1.25;
const EXTRA_SEED_COUNT: u64 = 8;
/// An estimate from few seeds, or of a rare event, can be far too high.
const MAX_GROWTH_FACTOR: u64 = 2;

/// The largest distance between the limits of a metric's intervals, parsed from `METRIC=WIDTH`.
#[derive(Clone, Copy)]
pub struct WidthTarget {
    pub metric: &'static Metric,
    pub width: f64,
}

impl FromStr for WidthTarget {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<WidthTarget> {
        let (name, value) = text.split_once('=').context("expected METRIC=WIDTH, such as noop_percent=0.5")?;
        let metric = Metric::find_by_name(name.trim())?;
        let width = metric.parse_value(value)?;
        ensure!(width > 0.0, "the width is {width}; expected a number above 0");
        Ok(WidthTarget { metric, width })
    }
}

impl WidthTarget {
    /// Returns the width of the widest printed interval of the metric: a mean, or a paired difference. One seed gives infinity,
    /// and several that agree give zero.
    pub fn measure_width(&self, results: &SweepResults) -> Result<f64> {
        let index =
            METRICS.iter().position(|metric| metric.name == self.metric.name).expect("METRICS has every metric");
        let estimates = results.points.iter().flat_map(|point| {
            let differences = point.differences.iter().flatten().flat_map(|differences| differences[index]);
            differences.map(|difference| difference.estimate).chain(point.estimates[index])
        });
        let widths = estimates.map(|estimate| match estimate.interval {
            Some((low, high)) => high - low,
            None if estimate.run_count > 1 => 0.0,
            None => f64::INFINITY,
        });
        widths.reduce(f64::max).with_context(|| format!("no point has a value of {}", self.metric.name))
    }
}

/// Chooses each seed count of a sweep from the widths at the previous one.
#[derive(Default)]
pub struct StoppingRule {
    /// Whether the current seed count was expected to suffice.
    may_stop: bool,
}

impl StoppingRule {
    /// `width_ratio` is the widest interval at `seed_count`, divided by its target. Returns `None` if the sweep is finished.
    pub fn select_seed_count(&mut self, seed_count: u64, width_ratio: f64, max_seed_count: u64) -> Result<Option<u64>> {
        if self.may_stop && width_ratio <= 1.0 {
            return Ok(None);
        }
        // No width falls faster than the inverse of the seed count, once Student's quantile is near its limit.
        let min_needed_count = if seed_count > EXTRA_SEED_COUNT { seed_count as f64 * width_ratio } else { 0.0 };
        ensure!(
            seed_count < max_seed_count && (min_needed_count <= max_seed_count as f64 || width_ratio.is_infinite()),
            "that width needs more than {max_seed_count} seeds, the limit for this grid; raise the width or --slots"
        );
        let needed_count = (SEED_COUNT_FACTOR * seed_count as f64 * width_ratio.powi(2)).ceil() as u64;
        let next_count = needed_count.clamp(seed_count, MAX_GROWTH_FACTOR * seed_count) + EXTRA_SEED_COUNT;
        self.may_stop = needed_count <= MAX_GROWTH_FACTOR * seed_count || next_count >= max_seed_count;
        Ok(Some(next_count.min(max_seed_count)))
    }
}
