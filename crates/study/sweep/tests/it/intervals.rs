//! The coverage of the 95% intervals, on seeded series whose true rate is known. `--nocapture` prints the figures.

use fixedbitset::FixedBitSet;
use rand::{Rng, SeedableRng, rngs::StdRng};
use slotsim_sweep::{AmountPair, Difference, Estimate, RatePair, RateSample, SlotModel};

const TRIAL_COUNT: usize = 1000;
/// 95%, less two standard errors of a share of `TRIAL_COUNT` trials.
const MIN_COVERAGE: f64 = 0.936;

/// A stationary two-state Markov chain whose bursts have geometric lengths.
#[derive(Clone, Copy, Debug)]
struct Process {
    slot_count: usize,
    rate: f64,
    /// `None` makes the slots independent.
    mean_burst_length: Option<f64>,
    /// Each seed multiplies the rate by a uniform draw within this distance of 1.
    seed_spread: f64,
}

impl Process {
    fn new(slot_count: usize, rate: f64, mean_burst_length: Option<f64>) -> Process {
        Process { slot_count, rate, mean_burst_length, seed_spread: 0.0 }
    }

    fn draw_sample(&self, random: &mut StdRng) -> RateSample {
        RateSample::from_events(&self.draw_events(self.draw_rate(random), random)).unwrap()
    }

    /// Returns the rate of one seed.
    fn draw_rate(&self, random: &mut StdRng) -> f64 {
        self.rate * (1.0 + self.seed_spread * random.random_range(-1.0..1.0))
    }

    fn draw_events(&self, rate: f64, random: &mut StdRng) -> Vec<bool> {
        if rate == 0.0 {
            return vec![false; self.slot_count];
        }
        let end_probability = self.mean_burst_length.map_or(1.0 - rate, f64::recip);
        let start_probability = end_probability * rate / (1.0 - rate);
        let (mut events, mut is_event) = (Vec::new(), random.random_bool(rate));
        while events.len() < self.slot_count {
            let probability = if is_event { end_probability } else { start_probability };
            let length = 1 + (random.random::<f64>().ln() / (1.0 - probability).ln()) as usize;
            events.resize(self.slot_count.min(events.len() + length), is_event);
            is_event = !is_event;
        }
        events
    }
}

fn assert_coverage(processes: &[Process], seed_counts: &[usize]) {
    assert_coverage_of(Estimate::from_rates, processes, seed_counts);
}

fn assert_coverage_of(
    estimate_rate: fn(&[RateSample]) -> Option<Estimate>,
    processes: &[Process],
    seed_counts: &[usize],
) {
    let mut failures = Vec::new();
    for (process, &seed_count) in processes.iter().flat_map(|process| seed_counts.iter().map(move |n| (process, n))) {
        let (mut random, mut covered_count, mut total_width) = (StdRng::seed_from_u64(1), 0, 0.0);
        for _ in 0..TRIAL_COUNT {
            let samples: Vec<_> = (0..seed_count).map(|_| process.draw_sample(&mut random)).collect();
            let estimate = estimate_rate(&samples).unwrap();
            let (low, high) = estimate.interval.unwrap();
            assert!(0.0 <= low && low <= estimate.mean && estimate.mean <= high && high <= 100.0, "{estimate:?}");
            assert!(low < high, "{estimate:?}");
            covered_count += usize::from((low..=high).contains(&(100.0 * process.rate)));
            total_width += high - low;
        }
        let (coverage, width) = (covered_count as f64 / TRIAL_COUNT as f64, total_width / TRIAL_COUNT as f64);
        let line = format!("{process:?}, {seed_count} seeds: coverage {coverage:.3}, mean width {width:.3}");
        println!("{line}");
        failures.extend((coverage < MIN_COVERAGE).then_some(line));
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

fn compute_interval(slot_count: usize, is_event: impl Fn(usize) -> bool, seed_count: usize) -> (f64, f64) {
    let sample = RateSample::from_events(&(0..slot_count).map(is_event).collect::<Vec<_>>()).unwrap();
    Estimate::from_rates(&vec![sample; seed_count]).unwrap().interval.unwrap()
}

#[test]
fn covers_independent_events_at_every_rate() {
    let rates = [0.000_02, 0.000_3, 0.000_8, 0.01, 0.5, 0.999_7];
    assert_coverage(&rates.map(|rate| Process::new(10_000, rate, None)), &[1, 2, 3, 10]);
    assert_coverage(&[0.01, 0.2, 0.5].map(|rate| Process::new(7, rate, None)), &[1, 3]);
}

#[test]
fn covers_short_bursts_even_if_none_is_observed() {
    let rates = [0.000_4, 0.001_6, 0.003_2, 0.008, 0.05, 0.4];
    assert_coverage(&rates.map(|rate| Process::new(10_000, rate, Some(8.0))), &[1, 3]);
}

#[test]
fn covers_long_bursts_if_ten_are_expected() {
    let processes = [(0.025, 25.0), (0.1, 100.0), (0.4, 100.0)];
    assert_coverage(&processes.map(|(rate, length)| Process::new(10_000, rate, Some(length))), &[1, 3]);
}

#[test]
fn covers_a_rate_that_depends_on_the_seed() {
    let processes = [0.001, 0.2].map(|rate| Process { seed_spread: 0.5, ..Process::new(10_000, rate, None) });
    assert_coverage(&processes, &[2, 3, 4, 10]);
}

#[test]
fn width_follows_the_number_of_bursts() {
    // Clopper and Pearson give 0.0345 to 0.158% for 8 independent events in 10,000 slots.
    let (low, high) = compute_interval(10_000, |slot| slot % 1250 == 0, 1);
    assert!((0.02..0.0346).contains(&low) && (0.158..0.4).contains(&high), "{low} to {high}");
    let (burst_low, burst_high) = compute_interval(10_000, |slot| slot < 8, 1);
    assert!(burst_low < low / 10.0 && burst_high > high, "{burst_low} to {burst_high}");
    // Without events the limit is -ln(0.025) bursts of 8 slots.
    let (low, high) = compute_interval(10_000, |_| false, 3);
    assert!(low == 0.0 && (high - 100.0 * 3.689 * 8.0 / 30_000.0).abs() < 1e-4, "{low} to {high}");
    assert_eq!(compute_interval(10_000, |_| true, 3), (100.0 - high, 100.0));
}

#[test]
#[ignore = "needs much CPU time"]
fn exact_interval_covers_independent_events_and_observed_bursts() {
    let rates = [0.000_02, 0.000_3, 0.000_8, 0.004, 0.01, 0.5, 0.999_7];
    let processes = rates.map(|rate| Process::new(10_000, rate, None));
    assert_coverage_of(Estimate::from_independent_rates, &processes, &[1, 3, 10]);
    let processes = [(0.002, 2.0), (0.008, 2.0), (0.008, 8.0)];
    let processes = processes.map(|(rate, length)| Process::new(10_000, rate, Some(length)));
    assert_coverage_of(Estimate::from_independent_rates, &processes, &[1, 3]);
}

/// The limits are Garwood's for a Poisson count, from published tables.
#[test]
fn rare_independent_events_get_the_poisson_limits() {
    for (counts, expected_low, expected_high) in [
        ([0, 0, 0], 0.0, 3.689),
        ([0, 1, 0], 0.0253, 5.572),
        ([1, 0, 4], 1.623, 11.668),
        ([13, 8, 9], 20.241, 42.827),
        ([28, 41, 31], 81.364, 121.627),
    ] {
        for is_complement in [false, true] {
            let samples = counts.map(|count| {
                let is_event = |slot: usize| count > 0 && slot % (100_000 / count) == 100_000 / count - 1;
                RateSample::from_events(&Vec::from_iter((0..100_000).map(|slot| is_event(slot) != is_complement)))
                    .unwrap()
            });
            let (low, high) = Estimate::from_independent_rates(&samples).unwrap().interval.unwrap();
            let limits = if is_complement { [100.0 - high, 100.0 - low] } else { [low, high] };
            for (limit, expected) in limits.into_iter().zip([expected_low, expected_high]) {
                assert!((limit * 3000.0 - expected).abs() <= 0.002 * expected, "{counts:?}: {limits:?}");
            }
        }
    }
}

#[test]
fn clustered_events_do_not_get_the_exact_interval() {
    type IsEvent = fn(usize, usize) -> bool;
    let cases: [(&str, IsEvent); 4] = [
        ("adjacent slots", |_, slot| slot % 1000 < 2),
        ("one part of each run", |_, slot| slot < 100 && slot % 10 == 0),
        ("one seed", |seed, slot| seed == 0 && slot % 1000 == 0),
        ("frequent", |_, slot| slot % 50 == 0),
    ];
    for (name, is_event) in cases {
        let samples = [0, 1, 2].map(|seed| {
            RateSample::from_events(&Vec::from_iter((0..10_000).map(|slot| is_event(seed, slot)))).unwrap()
        });
        assert_eq!(Estimate::from_independent_rates(&samples), Estimate::from_rates(&samples), "{name}");
    }
}

#[test]
fn approaches_the_normal_interval_with_many_events() {
    for slot_count in [100_000, 10_000_000, 10_000_000_000] {
        for rate in [0.1, 0.5] {
            let event_count = (slot_count as f64 * rate) as u64;
            let sample = RateSample { event_count, slot_count, dispersion: 0.5, adjacent_pair_count: 0 };
            let (low, high) = Estimate::from_rates(&[sample]).unwrap().interval.unwrap();
            let expected_width = 200.0 * 1.96 * (rate * (1.0 - rate) / slot_count as f64).sqrt();
            assert!(((high - low) / expected_width - 1.0).abs() < 0.06, "{sample:?}: {low} to {high}");
        }
    }
}

#[test]
fn other_metrics_use_student_quantile_within_their_range() {
    let estimate_values = |values: &[f64]| Estimate::from_values(values, 0.0..=f64::INFINITY);
    // The standard deviation is 2, and the 97.5% quantile at two degrees of freedom is 4.3027.
    assert_eq!(estimate_values(&[8.0, 10.0, 12.0]).unwrap().to_string(), "10.00 [5.03, 14.97]");
    assert_eq!(estimate_values(&[0.0, 2.0, 4.0]).unwrap().to_string(), "2.00 [0.00, 6.97]");
    assert_eq!(estimate_values(&[5.0]), Some(Estimate { run_count: 1, mean: 5.0, interval: None }));
    assert_eq!(estimate_values(&[5.0, 5.0]).unwrap().interval, None);
    assert_eq!(estimate_values(&[]), None);
    let narrow = Estimate { run_count: 1, mean: 0.0, interval: Some((0.0, 0.001_234)) };
    assert_eq!(narrow.to_string(), "0.0000 [0.0000, 0.0012]");
    let rare = Estimate { run_count: 1, mean: 0.002, interval: Some((0.000_05, 0.3)) };
    assert_eq!(rare.to_string(), "0.0020 [0.0001, 0.3000]");
}

/// Two runs with one seed. Each has the `common` events, and its own.
#[derive(Clone, Copy, Debug)]
struct PairedProcess {
    common_rate: f64,
    common_burst_length: Option<f64>,
    /// Whether the scenarios of the run and of its baseline give no cause for bursts.
    has_independent_slots: [bool; 2],
    /// Whether the metric counts the slots without an event, as `proven_percent` does.
    is_complement: bool,
    added: Process,
    removed: Process,
}

const PAIR_SLOT_COUNT: usize = 2000;

impl PairedProcess {
    /// `added` and `removed` are a rate and a mean burst length.
    fn new(
        common_rate: f64,
        added: (f64, Option<f64>),
        removed: (f64, Option<f64>),
        seed_spread: f64,
    ) -> PairedProcess {
        let [added, removed] = [added, removed]
            .map(|(rate, length)| Process { seed_spread, ..Process::new(PAIR_SLOT_COUNT, rate, length) });
        PairedProcess {
            common_rate,
            common_burst_length: Some(25.0),
            has_independent_slots: [false; 2],
            is_complement: false,
            added,
            removed,
        }
    }

    /// Returns the events of the run and of the baseline of one seed, and their expected difference in percentage points.
    fn draw_pair(&self, random: &mut StdRng) -> ([FixedBitSet; 2], f64) {
        let common_events = Process::new(PAIR_SLOT_COUNT, self.common_rate, self.common_burst_length)
            .draw_events(self.common_rate, random);
        let [(events, rate), (baseline_events, baseline_rate)] = [self.added, self.removed].map(|process| {
            let rate = process.draw_rate(random);
            let own_events = process.draw_events(rate, random);
            (create_events(|slot| (common_events[slot] || own_events[slot]) != self.is_complement), rate)
        });
        ([events, baseline_events], self.compute_difference(rate, baseline_rate))
    }

    fn compute_difference(&self, rate: f64, baseline_rate: f64) -> f64 {
        (if self.is_complement { -100.0 } else { 100.0 }) * (1.0 - self.common_rate) * (rate - baseline_rate)
    }

    /// Returns the means of the point and of its baseline, and their difference, as a sweep computes them.
    fn estimate_seeds(&self, seed_events: &[[FixedBitSet; 2]]) -> ([Estimate; 2], Difference) {
        let [(estimate, model), (baseline_estimate, baseline_model)] = [0, 1].map(|index| {
            let sample_events = |events: &[FixedBitSet; 2]| {
                RateSample::from_events(&Vec::from_iter((0..PAIR_SLOT_COUNT).map(|slot| events[index][slot]))).unwrap()
            };
            let samples = Vec::from_iter(seed_events.iter().map(sample_events));
            match self.has_independent_slots[index] {
                true => (Estimate::from_independent_rates(&samples), SlotModel::from_independent_rates(&samples)),
                false => (Estimate::from_rates(&samples), SlotModel::Bursts),
            }
        });
        let pairs =
            Vec::from_iter(seed_events.iter().flat_map(|[events, baseline]| RatePair::from_events(events, baseline)));
        let difference = Difference::from_rates(&pairs, model, baseline_model).unwrap();
        ([estimate, baseline_estimate].map(Option::unwrap), difference)
    }
}

fn create_events(is_event: impl Fn(usize) -> bool) -> FixedBitSet {
    let mut events = FixedBitSet::with_capacity(PAIR_SLOT_COUNT);
    events.extend((0..PAIR_SLOT_COUNT).filter(|&slot| is_event(slot)));
    events
}

/// Asserts the coverage of the difference on the drawn seeds, and of that over all seeds. The difference must also exclude
/// zero whenever the intervals of the two means are disjoint.
fn assert_difference_coverage(process: PairedProcess, seed_count: usize) {
    let all_seeds_expected = process.compute_difference(process.added.rate, process.removed.rate);
    let (mut random, mut counts, mut contradiction_count) = (StdRng::seed_from_u64(1), [0; 4], 0);
    for _ in 0..TRIAL_COUNT {
        let (pairs, expected_values): (Vec<_>, Vec<f64>) =
            (0..seed_count).map(|_| process.draw_pair(&mut random)).unzip();
        let (means, difference @ Difference { estimate, all_seeds_interval, .. }) = process.estimate_seeds(&pairs);
        let [(low, high), (baseline_low, baseline_high)] = means.map(|mean| mean.interval.unwrap());
        let are_means_disjoint = low > baseline_high || high < baseline_low;
        contradiction_count += usize::from(are_means_disjoint && difference.count_significant_intervals() == 0);
        assert_eq!((estimate.interval.is_some(), all_seeds_interval.is_some()), (true, seed_count > 1));
        let checks = [
            (estimate.interval, expected_values.iter().sum::<f64>() / seed_count as f64),
            (all_seeds_interval, all_seeds_expected),
            (estimate.interval, 0.0),
            (all_seeds_interval, 0.0),
        ];
        for (count, (interval, value)) in counts.iter_mut().zip(checks) {
            *count += usize::from(interval.is_none_or(|(low, high)| (low..=high).contains(&value)));
        }
    }
    let shares = counts.map(|count| count as f64 / TRIAL_COUNT as f64);
    let (coverages, zero_shares) = shares.split_at(2);
    let line = format!("{process:?}, {seed_count} seeds: coverage {coverages:.3?}, containing zero {zero_shares:.3?}");
    println!("{line}");
    assert!(coverages.iter().all(|&coverage| coverage >= MIN_COVERAGE), "{line}");
    assert_eq!(contradiction_count, 0, "{line}");
}

#[test]
fn covers_a_paired_difference() {
    for (common_rate, added, removed) in [
        (0.0, (0.000_3, None), (0.0, None)),
        (0.05, (0.007, Some(2.0)), (0.0, None)),
        (0.3, (0.02, None), (0.01, None)),
        (0.0, (0.5, None), (0.5, None)),
        (0.0, (0.999, None), (0.001, None)),
        (0.05, (0.003, None), (0.003, Some(8.0))),
        (0.05, (0.01, None), (0.01, Some(8.0))),
        (0.0, (0.01, Some(8.0)), (0.0, None)),
        (0.1, (0.05, Some(8.0)), (0.02, Some(8.0))),
        (0.0, (0.4, Some(25.0)), (0.2, Some(25.0))),
    ] {
        for seed_count in [1, 3] {
            let process = PairedProcess::new(common_rate, added, removed, 0.0);
            assert_difference_coverage(process, seed_count);
        }
    }
}

#[test]
fn covers_a_difference_of_rare_independent_events() {
    for (common_rate, added, removed, has_independent_slots) in [
        (0.0, (0.004, None), (0.0, None), [true, true]),
        (0.0, (0.000_3, None), (0.000_3, None), [true, true]),
        (0.004, (0.002, None), (0.001, None), [true, true]),
        (0.0, (0.009, None), (0.002, None), [true, true]),
        (0.0, (0.3, None), (0.001, None), [true, true]),
        // The scenario hides these bursts, so only the events can show them.
        (0.0, (0.008, Some(2.0)), (0.0, None), [true, true]),
        (0.0, (0.003, Some(8.0)), (0.003, None), [false, true]),
        (0.0, (0.004, None), (0.02, Some(8.0)), [true, false]),
    ] {
        for (seed_count, is_complement) in [(1, false), (3, false), (3, true)] {
            let process = PairedProcess::new(common_rate, added, removed, 0.0);
            let process = PairedProcess { common_burst_length: None, has_independent_slots, is_complement, ..process };
            assert_difference_coverage(process, seed_count);
        }
    }
}

#[test]
fn rounding_errors_give_no_interval() {
    let values = [74_999.999_999_999_97, 75_000.0, 74_999.999_999_999_94];
    let estimate = Estimate::from_values(&values, 0.0..=f64::INFINITY);
    assert_eq!(estimate, Some(Estimate { run_count: 3, mean: 75_000.0, interval: None }));
    let estimate = Estimate { run_count: 3, mean: 0.1 + 0.2, interval: Some((0.3, 0.9)) };
    assert_eq!(estimate.to_string(), "0.30 [0.30, 0.90]");
}

#[test]
fn all_seeds_interval_covers_a_difference_that_depends_on_the_seed() {
    for (added_rate, removed_rate) in [(0.007, 0.0), (0.2, 0.0), (0.2, 0.2)] {
        for seed_count in [2, 3, 10] {
            let process = PairedProcess::new(0.05, (added_rate, Some(2.0)), (removed_rate, None), 0.5);
            assert_difference_coverage(process, seed_count);
        }
    }
}

#[test]
fn common_events_do_not_widen_a_difference() {
    let estimate_difference = |common_count: usize| {
        let events = create_events(|slot| slot < common_count || (slot >= 1000 && slot % 50 == 0));
        let pair = RatePair::from_events(&events, &create_events(|slot| slot < common_count)).unwrap();
        Difference::from_rates(&[pair; 3], SlotModel::Bursts, SlotModel::Bursts).unwrap()
    };
    let difference = estimate_difference(500);
    assert_eq!(difference, estimate_difference(0));
    assert_eq!((difference.estimate.mean, difference.higher_count, difference.lower_count), (1.0, 3, 0));
    assert_eq!(difference.count_significant_intervals(), 2);
    assert_eq!(Difference::from_values(&[-8.0, -10.0, -12.0]).unwrap().estimate.to_string(), "-10.00 [-14.97, -5.03]");
}

/// Each of 500 slots differs by an exponential amount with a mean of 1, whose root mean square is the square root of 2.
#[test]
fn covers_a_difference_of_amounts_that_rare_slots_decide() {
    let mut random = StdRng::seed_from_u64(1);
    for (rate, seed_count) in [(0.0002, 3), (0.0002, 10), (0.002, 3), (0.002, 10), (0.02, 3)] {
        let mut draw_pair = |_| {
            let amounts = (0..500).map(|_| if random.random_bool(rate) { -random.random::<f64>().ln() } else { 0.0 });
            AmountPair { difference: amounts.sum(), event_size: std::f64::consts::SQRT_2 }
        };
        let covering_trials = (0..TRIAL_COUNT).filter(|_| {
            let pairs = Vec::from_iter((0..seed_count).map(&mut draw_pair));
            let interval = Difference::from_amounts(&pairs).unwrap().all_seeds_interval;
            interval.is_some_and(|(low, high)| (low..=high).contains(&(500.0 * rate)))
        });
        let coverage = covering_trials.count() as f64 / TRIAL_COUNT as f64;
        assert!(coverage >= MIN_COVERAGE, "coverage {coverage} at rate {rate} with {seed_count} seeds");
    }
}
