//! Finds the first value that satisfies a constraint, given that all later ones do too. `journal/decisions/search.md` explains why
//! the interval is valid.

use crate::{Constraint, Evaluator, Phase, Trials, Verdict};
use anyhow::Result;
use slotsim_sweep::{Estimate, Sample};
use std::{collections::BTreeMap, ops::Range};

/// The probability that any verdict of the confirmation is wrong.
const ERROR_PROBABILITY: f64 = 0.05;
/// The exploration decides at one standard deviation. Its errors cost only time.
const EXPLORATION_QUANTILE: f64 = 0.84;
const EXPLORATION_SEED_COUNT: u64 = 32;
/// The exploration gives a value the slots that the confirmation may give it, divided by each of these in turn.
const EXPLORATION_DIVISORS: [u64; 2] = [48, 12];
const MIN_EXPLORATION_SLOT_COUNT: u64 = 100;
/// The seeds of the first test of a value, and the factor by which each further test has more.
const FIRST_SEED_COUNT: u64 = 16;
const SEED_COUNT_FACTOR: u64 = 3;
/// By default a value gets enough seeds for this many events at the threshold, which resolves a rate to about 25%.
const DEFAULT_EVENT_COUNT: f64 = 240.0;
/// Runs without any event exclude only a rate at which more than this many are expected.
const MIN_EVENT_COUNT: f64 = 29.5;
pub const MAX_SEED_COUNT: u64 = 10_000;

#[derive(Clone, Copy)]
pub struct LimitPlan {
    pub constraint: Constraint,
    pub value_count: usize,
    pub slot_count: u64,
    pub validator_count: u32,
    /// The most runs of one value; `None` derives it from the threshold.
    pub max_seed_count: Option<u64>,
}

/// The confirmation of one value.
#[derive(Clone, Copy, Debug)]
pub struct Confirmation {
    pub verdict: Verdict,
    /// The runs that gave a sample, also an unknown one.
    pub run_count: usize,
    /// Its interval is the one that gave the verdict, and so is wider than a single 95% interval.
    pub estimate: Option<Estimate>,
}

#[derive(Clone, Debug, Default)]
pub struct Limit {
    /// By the index of the value.
    pub confirmations: BTreeMap<usize, Confirmation>,
}

impl Limit {
    pub fn iter_indices(&self, verdict: Verdict) -> impl Iterator<Item = usize> {
        self.confirmations.iter().filter(move |(_, result)| result.verdict == verdict).map(|(&index, _)| index)
    }

    /// Returns the first index that is confirmed to satisfy the constraint.
    pub fn get_satisfied_index(&self) -> Option<usize> {
        self.iter_indices(Verdict::Satisfied).next()
    }

    /// Returns the last index before [`Limit::get_satisfied_index`] that is confirmed to fail.
    pub fn get_failed_index(&self) -> Option<usize> {
        self.iter_indices(Verdict::Failed)
            .filter(|&index| index < self.get_satisfied_index().unwrap_or(usize::MAX))
            .last()
    }
}

pub fn find_limit(evaluator: &mut impl Evaluator, plan: LimitPlan) -> Result<Limit> {
    let mut open_indices = explore_values(evaluator, plan)?;
    let mut indices: Vec<usize> = open_indices.start.checked_sub(1).into_iter().collect();
    indices.extend(Some(open_indices.end).filter(|&index| index < plan.value_count));
    let (mut limit, mut round_index) = (Limit::default(), 0);
    // At an end of the range, only a test of the value itself can tell whether the limit is inside.
    let borderline_index = open_indices.find(|&index| index > 0 && index + 1 < plan.value_count);
    loop {
        limit.confirmations.extend(confirm_values(evaluator, plan, &indices, round_index)?);
        round_index += 1;
        indices = choose_indices(&limit, plan.value_count, borderline_index, round_index);
        if indices.is_empty() {
            return Ok(limit);
        }
    }
}

impl LimitPlan {
    pub fn get_max_seed_count(&self) -> u64 {
        let Constraint { metric, threshold, .. } = self.constraint;
        let trial_count = self.slot_count * u64::from(metric.count_slot_trials(self.validator_count));
        let events_per_run = threshold.min(100.0 - threshold) / 100.0 * trial_count as f64;
        let is_resolvable = events_per_run * MAX_SEED_COUNT as f64 >= MIN_EVENT_COUNT;
        let seed_count =
            if metric.is_rate() && is_resolvable { (DEFAULT_EVENT_COUNT / events_per_run).round() as u64 } else { 0 };
        self.max_seed_count.unwrap_or(seed_count.clamp(FIRST_SEED_COUNT * SEED_COUNT_FACTOR, MAX_SEED_COUNT))
    }

    /// Returns the cumulative number of seeds at each test of a value.
    fn list_seed_counts(&self) -> Vec<u64> {
        let counts = std::iter::successors(Some(FIRST_SEED_COUNT), |count| Some(count * SEED_COUNT_FACTOR));
        counts.take_while(|&count| count < self.get_max_seed_count()).chain([self.get_max_seed_count()]).collect()
    }
}

/// Bisects with short runs. Values before the result seem to fail, and those after it seem to satisfy the constraint.
/// It is empty, or holds the one value that is too close to the threshold for a verdict.
fn explore_values(evaluator: &mut impl Evaluator, plan: LimitPlan) -> Result<Range<usize>> {
    let LimitPlan { constraint, slot_count, .. } = plan;
    let compute_length = |divisor: u64| {
        let length = plan.get_max_seed_count() * slot_count / (divisor * EXPLORATION_SEED_COUNT);
        length.max(MIN_EXPLORATION_SLOT_COUNT).min(slot_count)
    };
    let [short_length, long_length] = EXPLORATION_DIVISORS.map(compute_length);
    let slot_counts = if 2 * short_length <= long_length { vec![short_length, long_length] } else { vec![long_length] };
    let (mut indices, mut undecided_distances) = (0..plan.value_count, Vec::new());
    let (mut satisfied_index, mut may_unknown_satisfy) = (plan.value_count, constraint.is_lower_bound());
    while !indices.is_empty() {
        // The first value comes first: if it satisfies the constraint, it is the answer whatever later ones do.
        let index = if indices.start == 0 { 0 } else { indices.start.midpoint(indices.end) };
        let (mut estimate, mut verdict) = (None, Verdict::Failed);
        for &slot_count in &slot_counts {
            let seed_offsets = 0..EXPLORATION_SEED_COUNT;
            let trials = Trials { phase: Phase::Exploration, points: vec![vec![index]], slot_count, seed_offsets };
            let samples = &evaluator.run_trials(trials)?[0];
            estimate = constraint.estimate_mean(samples, EXPLORATION_QUANTILE);
            verdict = constraint
                .judge_unknown_samples(samples, EXPLORATION_QUANTILE)
                .unwrap_or(constraint.judge_estimate(estimate));
            // The interval of a rate without any event allows for a burst, which is too cautious here.
            let is_constant =
                constraint.metric.is_rate() && estimate.is_some_and(|rate| [0.0, 100.0].contains(&rate.mean));
            if is_constant || verdict != Verdict::Undecided {
                break;
            }
        }
        if let (Some(Estimate { mean, .. }), Verdict::Undecided) = (estimate, verdict) {
            undecided_distances.push((index, (mean - constraint.threshold).abs()));
        }
        if estimate.map_or(verdict == Verdict::Satisfied, |estimate| constraint.is_satisfied_by(estimate.mean)) {
            (indices.end, satisfied_index) = (index, index);
        } else if may_unknown_satisfy && estimate.is_none() && verdict == Verdict::Undecided {
            indices.end = index;
        } else {
            indices.start = index + 1;
        }
        // The limit can be on either side of an unknown mean. If no earlier value satisfies the constraint, the later ones remain.
        if indices.is_empty() && indices.end < satisfied_index {
            (indices, may_unknown_satisfy) = (indices.end + 1..satisfied_index, false);
        }
    }
    let neighbors = undecided_distances.into_iter().filter(|&(index, _)| (index..=index + 1).contains(&indices.start));
    Ok(neighbors.min_by(|left, right| left.1.total_cmp(&right.1)).map_or(indices, |(index, _)| index..index + 1))
}

/// Tests each of `indices` on seeds that no earlier round has used, adding seeds while its verdict is undecided.
fn confirm_values(
    evaluator: &mut impl Evaluator,
    plan: LimitPlan,
    indices: &[usize],
    round_index: u64,
) -> Result<BTreeMap<usize, Confirmation>> {
    let (LimitPlan { constraint, slot_count, .. }, seed_counts) = (plan, plan.list_seed_counts());
    // The weights of all rounds sum to 1, so the error probabilities of all tests sum to `ERROR_PROBABILITY`.
    let round_weight = 1.0 / ((round_index + 1) * (round_index + 2)) as f64;
    let quantile = 1.0 - ERROR_PROBABILITY * round_weight / (indices.len() * seed_counts.len()) as f64;
    let first_offset = EXPLORATION_SEED_COUNT + round_index * plan.get_max_seed_count();
    let mut pending: BTreeMap<usize, Vec<Sample>> = indices.iter().map(|&index| (index, Vec::new())).collect();
    let (mut confirmations, mut used_seed_count) = (BTreeMap::new(), 0);
    for seed_count in seed_counts {
        if pending.is_empty() {
            break;
        }
        let points = pending.keys().map(|&index| vec![index]).collect();
        let seed_offsets = first_offset + used_seed_count..first_offset + seed_count;
        let results = evaluator.run_trials(Trials { phase: Phase::Confirmation, points, slot_count, seed_offsets })?;
        pending.values_mut().zip(results).for_each(|(samples, new_samples)| samples.extend(new_samples));
        pending.retain(|&index, samples| {
            if evaluator.has_incomplete_run(&[index]) {
                samples.clear();
            }
            let estimate = constraint.estimate_mean(samples, quantile);
            let verdict =
                constraint.judge_unknown_samples(samples, quantile).unwrap_or(constraint.judge_estimate(estimate));
            confirmations.insert(index, Confirmation { verdict, run_count: samples.len(), estimate });
            verdict == Verdict::Undecided
        });
        used_seed_count = seed_count;
    }
    Ok(confirmations)
}

/// Returns up to two untested values that can narrow the interval of `limit`, or none if the search is finished.
fn choose_indices(limit: &Limit, value_count: usize, borderline_index: Option<usize>, round_index: u64) -> Vec<usize> {
    let (failed_index, satisfied_index) = (limit.get_failed_index(), limit.get_satisfied_index());
    let open = failed_index.map_or(0, |index| index + 1)..satisfied_index.unwrap_or(value_count);
    let undecided =
        || limit.iter_indices(Verdict::Undecided).chain(borderline_index).filter(|index| open.contains(index));
    if let Some((first, last)) = undecided().min().zip(undecided().max()) {
        // Steps outward from the undecided values, until the gap to a confirmed one is at most half of their span.
        let span = last - first + 1;
        let choose_distance = |gap: usize, is_confirmed: bool| match is_confirmed {
            true => (gap > span / 2).then(|| span.min(gap.div_ceil(2))),
            false => (gap > 0).then(|| span.div_ceil(2).min(gap)),
        };
        let below = choose_distance(first - open.start, failed_index.is_some()).map(|distance| first - distance);
        let above = choose_distance(open.end - last - 1, satisfied_index.is_some()).map(|distance| last + distance);
        return below.into_iter().chain(above).collect();
    }
    // The exploration missed the limit. Steps away from the confirmed side, and trisects once both sides are confirmed.
    let max_step =
        if failed_index.and(satisfied_index).is_some() { usize::MAX } else { 4_usize.pow(round_index as u32 - 1) };
    let step = open.len().div_ceil(3).min(max_step);
    let distances = [step, 2 * step].into_iter().filter(|&distance| (1..=open.len()).contains(&distance));
    distances
        .map(|distance| if failed_index.is_some() { open.start + distance - 1 } else { open.end - distance })
        .collect()
}
