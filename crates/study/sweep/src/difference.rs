//! Paired differences between two points, with their 95% confidence intervals. `journal/decisions/paired-differences.md`
//! compares the methods.

use crate::{Estimate, PercentileSample, RateSample, SlotModel, estimate::UPPER_QUANTILE};
use fixedbitset::FixedBitSet;
use serde::Serialize;

/// The upper 97.5% limit of the mean of a Poisson count of 0.
const UNOBSERVED_EVENT_COUNT: f64 = 3.69;

/// The mean over seeds of a metric at one point minus that at its baseline.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Difference {
    /// `run_count` is the number of pairs. The interval of a rate holds for the networks that their seeds drew.
    #[serde(flatten)]
    pub estimate: Estimate,
    /// The interval that also allows for the variation between the networks of different seeds; `None` with one pair.
    pub all_seeds_interval: Option<(f64, f64)>,
    /// The number of pairs whose difference is positive.
    pub higher_count: usize,
    /// The number of pairs whose difference is negative.
    pub lower_count: usize,
}

/// Two rates whose difference is that of a run and its baseline with the same seed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RatePair {
    pub added: RateSample,
    pub removed: RateSample,
    /// Whether the common events are left out. Otherwise `added` is the run's whole rate, and `removed` its baseline's.
    pub are_slots_matched: bool,
}

/// The difference of a figure between a run and its baseline, which rare events can decide.
#[derive(Clone, Copy, Debug)]
pub struct AmountPair {
    pub difference: f64,
    /// What one such event adds to `difference`.
    pub event_size: f64,
}

impl RatePair {
    /// Leaves out the events that both runs have in the same slot, and so their variance. Returns `None` unless
    /// `events` and `baseline_events` have the same, positive length.
    pub fn from_events(events: &FixedBitSet, baseline_events: &FixedBitSet) -> Option<RatePair> {
        let sample_excess = |included: &FixedBitSet, excluded: &FixedBitSet| {
            let is_excess = |index| included.contains(index) && !excluded.contains(index);
            RateSample::from_events(&(0..included.len()).map(is_excess).collect::<Vec<_>>())
        };
        if events.len() != baseline_events.len() {
            return None;
        }
        Some(RatePair {
            added: sample_excess(events, baseline_events)?,
            removed: sample_excess(baseline_events, events)?,
            are_slots_matched: true,
        })
    }

    pub fn get_percentage_points(&self) -> f64 {
        self.added.get_percent() - self.removed.get_percent()
    }
}

impl Difference {
    /// `differences` has one value for each seed. Both intervals are Student's, which has no width if several
    /// seeds agree on a difference other than zero.
    pub fn from_values(differences: &[f64]) -> Option<Difference> {
        let mut estimate = Estimate::from_values(differences, f64::NEG_INFINITY..=f64::INFINITY)?;
        if differences.len() > 1 && estimate.mean != 0.0 {
            estimate = estimate.widen_interval(estimate.mean, estimate.mean);
        }
        Some(Difference {
            estimate,
            all_seeds_interval: estimate.interval,
            higher_count: differences.iter().filter(|&&value| value > 0.0).count(),
            lower_count: differences.iter().filter(|&&value| value < 0.0).count(),
        })
    }

    /// `pairs` has one entry for each seed. Student's margin is combined with one for events that no seed has.
    pub fn from_amounts(pairs: &[AmountPair]) -> Option<Difference> {
        let difference = Difference::from_values(&Vec::from_iter(pairs.iter().map(|pair| pair.difference)))?;
        let Estimate { mean, interval, run_count } = difference.estimate;
        let event_size = pairs.iter().map(|pair| pair.event_size).sum::<f64>() / run_count as f64;
        let event_margin = UNOBSERVED_EVENT_COUNT * event_size / run_count as f64;
        let margin = interval.map_or(0.0, |(_, high)| high - mean).hypot(event_margin);
        let interval = (run_count > 1 && margin > 0.0).then_some((mean - margin, mean + margin)).or(interval);
        Some(Difference {
            estimate: Estimate { mean, interval, run_count },
            all_seeds_interval: interval,
            ..difference
        })
    }

    pub(crate) fn from_percentiles(samples: &[PercentileSample]) -> Option<Difference> {
        let estimate = PercentileSample::estimate_mean(samples, f64::NEG_INFINITY..=f64::INFINITY, UPPER_QUANTILE)?;
        let difference = Difference::from_values(&Vec::from_iter(samples.iter().map(|sample| sample.value)))?;
        Some(Difference { estimate, all_seeds_interval: estimate.interval, ..difference })
    }

    /// Returns percentage points. `pairs` has one entry for each seed. The models are those of the two points' means.
    ///
    /// The intervals of the added and of the removed events are combined by the method of variance estimates recovery.
    pub fn from_rates(pairs: &[RatePair], model: SlotModel, baseline_model: SlotModel) -> Option<Difference> {
        let differences: Vec<f64> = pairs.iter().map(RatePair::get_percentage_points).collect();
        let seed_estimate = Estimate::from_run_percents(&differences, -100.0..=100.0, UPPER_QUANTILE)?;
        let (added, removed): (Vec<_>, Vec<_>) = pairs.iter().map(|pair| (pair.added, pair.removed)).unzip();
        let matched_count = pairs.iter().filter(|pair| pair.are_slots_matched).count();
        // A matched event of one side is an event of `own_model`, and an absence of `other_model`.
        let estimate_side = |samples: &[RateSample], own_model, other_model| {
            let is_independent = match (own_model, other_model) {
                (SlotModel::RareEvents, _) => true,
                (SlotModel::Bursts, SlotModel::RareAbsences) => matched_count == pairs.len(),
                (SlotModel::Bursts, _) => false,
                (SlotModel::RareAbsences, SlotModel::Bursts) => matched_count == 0,
                (SlotModel::RareAbsences, _) => true,
            };
            match is_independent {
                true => RateSample::estimate_independent_percent(samples),
                false => RateSample::estimate_percent(samples, UPPER_QUANTILE),
            }
        };
        let [added_low, added, added_high] = estimate_side(&added, model, baseline_model);
        let [removed_low, removed, removed_high] = estimate_side(&removed, baseline_model, model);
        // No slot is both added and removed, so the rates correlate like two cells of a multinomial distribution.
        // `min` also replaces the NaN of the rates 0 and 100.
        let correlation = -(added * removed / ((100.0 - added) * (100.0 - removed))).sqrt().min(1.0);
        let combine_margins =
            |first: f64, second: f64| (first.powi(2) + second.powi(2) - 2.0 * correlation * first * second).sqrt();
        let low = (seed_estimate.mean - combine_margins(added - added_low, removed_high - removed)).max(-100.0);
        let high = (seed_estimate.mean + combine_margins(added_high - added, removed - removed_low)).min(100.0);
        Some(Difference {
            estimate: Estimate { interval: Some((low, high)), ..seed_estimate },
            all_seeds_interval: seed_estimate.widen_interval(low, high).interval.filter(|_| pairs.len() > 1),
            ..Difference::from_values(&differences)?
        })
    }

    /// Returns how many of the two intervals exclude zero.
    pub fn count_significant_intervals(&self) -> usize {
        let intervals = [self.estimate.interval, self.all_seeds_interval].into_iter().flatten();
        intervals.filter(|&(low, high)| low > 0.0 || high < 0.0).count()
    }
}
