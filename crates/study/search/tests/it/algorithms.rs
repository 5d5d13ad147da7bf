//! The search algorithms on seeded series whose true rates are known.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use slotsim_search::{Direction, Evaluator, ExtremePlan, LimitPlan, Trials, find_extreme, find_limit};
use slotsim_sweep::{Metric, RateSample, Sample};
use slotsim_types::derive_random;

const SEARCH_COUNT: u64 = 200;

#[derive(Clone, Copy, Debug)]
struct Noise {
    burst_length: usize,
    /// A seed multiplies the rate by a uniform factor within this share of 1.
    seed_spread: f64,
    /// The factor by which runs below 1,000 slots misrepresent the rate.
    short_run_bias: f64,
}

const INDEPENDENT: Noise = Noise { burst_length: 1, seed_spread: 0.0, short_run_bias: 1.0 };

struct Series<F> {
    compute_rate: F,
    noise: Noise,
    seed: u64,
    slot_count: u64,
}

impl<F: Fn(&[usize]) -> f64> Evaluator for Series<F> {
    fn run_trials(&mut self, trials: Trials) -> anyhow::Result<Vec<Vec<Sample>>> {
        let (Noise { burst_length, seed_spread, short_run_bias }, length) = (self.noise, trials.slot_count as usize);
        let draw_sample = |point: &[usize], offset: u64| {
            let counters: Vec<u64> = point.iter().map(|&index| index as u64).chain([offset]).collect();
            let mut random = SmallRng::seed_from_u64(derive_random(self.seed, "series", &counters));
            let factor =
                (1.0 + seed_spread * random.random_range(-1.0..1.0)) * if length < 1000 { short_run_bias } else { 1.0 };
            let rate = ((self.compute_rate)(point) * factor).clamp(1e-12, 0.999);
            let (mut events, mut start) = (vec![false; length], 0);
            while start < length {
                // The gap between bursts is geometric.
                start += ((random.random::<f64>().ln() / (-rate).ln_1p()) as usize).min(length) * burst_length;
                events[start.min(length)..(start + burst_length).min(length)].fill(true);
                start += burst_length;
            }
            Sample::Rate(RateSample::from_events(&events).unwrap())
        };
        let samples: Vec<Vec<Sample>> = (trials.points.iter())
            .map(|point| trials.seed_offsets.clone().map(|offset| draw_sample(point, offset)).collect())
            .collect();
        self.slot_count += trials.slot_count * samples.iter().map(Vec::len).sum::<usize>() as u64;
        Ok(samples)
    }
}

/// Searches 70 values whose rate is 0.1% at `crossing` and falls by `step_factor` with each step. Returns the failed and
/// the satisfied index, and the simulated slots.
fn search_limit(crossing: f64, step_factor: f64, noise: Noise, seed: u64) -> (Option<usize>, Option<usize>, u64) {
    let compute_rate = |point: &[usize]| 0.001 * step_factor.powf(crossing - point[0] as f64);
    let mut series = Series { compute_rate, noise, seed, slot_count: 0 };
    let constraint = "noop_percent<0.1".parse().unwrap();
    let plan = LimitPlan { constraint, value_count: 70, slot_count: 5000, validator_count: 4, max_seed_count: None };
    let limit = find_limit(&mut series, plan).unwrap();
    (limit.get_failed_index(), limit.get_satisfied_index(), series.slot_count)
}

#[test]
fn interval_of_a_limit_is_narrow_and_covers_the_crossing() {
    for (step_factor, noise, max_median_width) in [
        (1.9, INDEPENDENT, 2),
        (1.9, Noise { seed_spread: 0.9, ..INDEPENDENT }, 2),
        (1.9, Noise { burst_length: 8, ..INDEPENDENT }, 4),
        (1.9, Noise { short_run_bias: 30.0, ..INDEPENDENT }, 2),
        (1.9, Noise { short_run_bias: 0.03, ..INDEPENDENT }, 2),
        (1.1, INDEPENDENT, 10),
    ] {
        let (mut covered_count, mut widths, mut slot_counts) = (0, Vec::new(), Vec::new());
        for seed in 0..SEARCH_COUNT {
            let crossing = 20.0 + seed as f64 * 0.137;
            let (failed, satisfied, slot_count) = search_limit(crossing, step_factor, noise, seed);
            let (failed, satisfied) = (failed.unwrap(), satisfied.unwrap());
            covered_count += u64::from((failed as f64..satisfied as f64).contains(&crossing));
            widths.push(satisfied - failed);
            slot_counts.push(slot_count);
        }
        widths.sort();
        slot_counts.sort();
        let [median, p90] = [50, 90].map(|percent| widths.len() * percent / 100);
        println!(
            "factor {step_factor}, {noise:?}: {covered_count} of {SEARCH_COUNT} covered; median and p90 width {}, {}; slots {}, {}",
            widths[median], widths[p90], slot_counts[median], slot_counts[p90]
        );
        assert!(covered_count * 100 >= SEARCH_COUNT * 95 && widths[median] <= max_median_width);
    }
}

#[test]
fn limit_outside_the_range_has_one_confirmed_side() {
    assert!(matches!(search_limit(-5.0, 1.9, INDEPENDENT, 1), (None, Some(0), _)));
    assert!(matches!(search_limit(80.0, 1.9, INDEPENDENT, 1), (Some(69), None, _)));
    // The rate rises with the value.
    assert!(matches!(search_limit(10.0, 0.5, INDEPENDENT, 1), (None, Some(0), _)));
}

#[test]
fn rate_that_equals_the_threshold_everywhere_rarely_gets_a_verdict() {
    let has_verdict = |&seed: &u64| !matches!(search_limit(0.0, 1.0, INDEPENDENT, seed), (None, None, _));
    let verdict_count = (0..SEARCH_COUNT).filter(has_verdict).count() as u64;
    println!("{verdict_count} of {SEARCH_COUNT} searches have a verdict");
    assert!(verdict_count * 100 <= SEARCH_COUNT * 5);
}

#[test]
fn extreme_is_near_the_peak_and_its_interval_covers_its_true_rate() {
    let compute_rate = |point: &[usize]| {
        let squared_distance = (point[0] as f64 - 37.0).powi(2) + (point[1] as f64 - 12.0).powi(2);
        0.01 + 0.2 * (-squared_distance / 100.0).exp() * [0.5, 1.0, 0.2][point[2]]
    };
    let (mut covered_count, mut near_count) = (0, 0);
    for seed in 0..SEARCH_COUNT {
        let plan = ExtremePlan {
            metric: Metric::find_by_name("lost_percent").unwrap(),
            direction: Direction::Maximize,
            value_counts: vec![51, 51, 3],
            is_valid: &|point| point[0] != 37,
            describe_point: &|point| format!("{point:?}"),
            slot_count: 200,
            candidate_count: 192,
            seed_count: 16,
            seed,
        };
        let extreme =
            find_extreme(&mut Series { compute_rate, noise: INDEPENDENT, seed, slot_count: 0 }, &plan).unwrap();
        assert!(extreme.point[0] != 37 && extreme.candidate_count <= 192);
        let ((low, high), percent) = (extreme.estimate.interval.unwrap(), 100.0 * compute_rate(&extreme.point));
        covered_count += u64::from((low..high).contains(&percent));
        near_count += u64::from(percent > 0.85 * 21.0);
    }
    println!("of {SEARCH_COUNT}: {covered_count} covered, {near_count} within 15% of the peak");
    assert!(covered_count * 100 >= SEARCH_COUNT * 92 && near_count * 100 >= SEARCH_COUNT * 90);
}

/// The value at point i is i, except that it is unknown at point 1 on the seed with this offset.
struct UnknownOnSeed(u64);

impl Evaluator for UnknownOnSeed {
    fn run_trials(&mut self, trials: Trials) -> anyhow::Result<Vec<Vec<Sample>>> {
        let get_sample =
            |index, offset| Sample::Figure(if (index, offset) == (1, self.0) { f64::INFINITY } else { index as f64 });
        Ok((trials.points.iter())
            .map(|point| trials.seed_offsets.clone().map(|offset| get_sample(point[0], offset)).collect())
            .collect())
    }
}

/// The value at point i is i. From point 20 on it is unknown, and the function returns its lower limit.
struct UnknownTail(fn(usize) -> f64);

impl Evaluator for UnknownTail {
    fn run_trials(&mut self, trials: Trials) -> anyhow::Result<Vec<Vec<Sample>>> {
        let get_sample = |index| match index {
            ..20 => Sample::Figure(index as f64),
            _ => Sample::Censored { lower_limit: self.0(index) },
        };
        Ok(trials.points.iter().map(|point| vec![get_sample(point[0]); trials.seed_offsets.clone().count()]).collect())
    }
}

#[test]
fn unknown_percentile_decides_only_thresholds_below_its_lower_limit() {
    let [exact_limit, zero_limit]: [fn(usize) -> f64; 2] = [|index| index as f64, |_| 0.0];
    for (text, get_lower_limit, expected) in [
        ("proof_p99_ms>2.5", exact_limit, (Some(2), Some(3))),
        ("proof_p99_ms>2.5", zero_limit, (Some(2), Some(3))),
        ("proof_p99_ms>19.5", exact_limit, (Some(19), Some(20))),
        ("proof_p99_ms<0", exact_limit, (Some(59), None)),
    ] {
        let plan = LimitPlan {
            constraint: text.parse().unwrap(),
            value_count: 60,
            slot_count: 30,
            validator_count: 4,
            max_seed_count: None,
        };
        let limit = find_limit(&mut UnknownTail(get_lower_limit), plan).unwrap();
        assert_eq!((limit.get_failed_index(), limit.get_satisfied_index()), expected, "{text}");
        assert!(limit.confirmations.values().all(|confirmation| confirmation.run_count == 16));
    }
    for (text, get_lower_limit, expected) in [
        ("proof_p99_ms>47.5", exact_limit, Some(48)),
        ("proof_p99_ms>47.5", zero_limit, None),
        ("proof_p99_ms>=500", exact_limit, None),
    ] {
        let plan = LimitPlan {
            constraint: text.parse().unwrap(),
            value_count: 60,
            slot_count: 30,
            validator_count: 4,
            max_seed_count: None,
        };
        let limit = find_limit(&mut UnknownTail(get_lower_limit), plan).unwrap();
        assert_eq!(limit.get_satisfied_index(), expected, "{text}");
        assert!(limit.get_failed_index().is_some_and(|index| index < 20), "{text}: {limit:?}");
    }
}

/// The 60 points of an [`UnknownTail`] in descending order, as `--maximize` has them.
struct ReversedTail(UnknownTail);

impl Evaluator for ReversedTail {
    fn run_trials(&mut self, trials: Trials) -> anyhow::Result<Vec<Vec<Sample>>> {
        let points = trials.points.iter().map(|point| vec![59 - point[0]]).collect();
        self.0.run_trials(Trials { points, ..trials })
    }
}

#[test]
fn unknown_percentile_fails_no_upper_bound_above_its_lower_limit() {
    let constraint = "proof_p99_ms<500".parse().unwrap();
    let plan = LimitPlan { constraint, value_count: 60, slot_count: 30, validator_count: 4, max_seed_count: None };
    let limit = find_limit(&mut ReversedTail(UnknownTail(|index| index as f64)), plan).unwrap();
    assert_eq!((limit.get_failed_index(), limit.get_satisfied_index()), (None, Some(40)));
}

#[test]
fn point_with_an_unknown_percentile_ranks_above_every_known_one() {
    // The finalists are ranked on the seeds with offsets 1 to 4.
    for (seed_offset, expected_means) in [(0, &[0.0, 1.0, 2.0][..]), (3, &[0.0, 2.0])] {
        let run_search = |direction| {
            let plan = ExtremePlan {
                metric: Metric::find_by_name("proof_p99_ms").unwrap(),
                direction,
                value_counts: vec![3],
                is_valid: &|_| true,
                describe_point: &|point| format!("{point:?}"),
                slot_count: 20,
                candidate_count: 192,
                seed_count: 2,
                seed: 1,
            };
            find_extreme(&mut UnknownOnSeed(seed_offset), &plan)
        };
        let message = run_search(Direction::Maximize).unwrap_err().to_string();
        assert!(message.contains("is unknown at the best combination, [1]"), "{message}");
        let finalists = run_search(Direction::Minimize).unwrap().finalists;
        assert_eq!(Vec::from_iter(finalists.into_iter().map(|(_, mean)| mean)), expected_means);
    }
}

/// One point whose runs alternate between 0 and 2. The run with `incomplete_offset` is incomplete.
struct IncompleteOnSeed {
    incomplete_offset: u64,
    end_offset: u64,
}

impl Evaluator for IncompleteOnSeed {
    fn run_trials(&mut self, trials: Trials) -> anyhow::Result<Vec<Vec<Sample>>> {
        self.end_offset = trials.seed_offsets.end;
        let offsets = trials.seed_offsets.filter(|_| !self.has_incomplete_run(&[0]));
        Ok(vec![offsets.map(|offset| Sample::Figure((offset % 2 * 2) as f64)).collect()])
    }

    fn has_incomplete_run(&self, _point: &[usize]) -> bool {
        self.incomplete_offset < self.end_offset
    }
}

#[test]
fn incomplete_run_in_a_later_batch_fails_an_undecided_value() {
    use slotsim_search::Verdict::{Failed, Undecided};
    let constraint = "proof_p99_ms<1".parse().unwrap();
    let plan = LimitPlan { constraint, value_count: 1, slot_count: 30, validator_count: 4, max_seed_count: Some(144) };
    // The batches of the confirmation end at the offsets 192, 224 and 320.
    for (incomplete_offset, expected) in [(200, (Failed, 224)), (u64::MAX, (Undecided, 320))] {
        let mut evaluator = IncompleteOnSeed { incomplete_offset, end_offset: 0 };
        let limit = find_limit(&mut evaluator, plan).unwrap();
        assert_eq!((limit.confirmations[&0].verdict, evaluator.end_offset), expected);
    }
}
