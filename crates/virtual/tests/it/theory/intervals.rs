//! The coverage of a sweep's 95% intervals on real runs with consecutive seeds, in groups of the default size.

use crate::theory::scenarios::run_scenario;
use crate::theory::statistics::{assert_frequency, assert_frequency_at_most};
use slotsim_sweep::{Estimate, Metric, Sample};
use slotsim_virtual::RunOutcome;
use statrs::distribution::{Binomial, DiscreteCDF};
use statrs::statistics::Statistics;
use std::sync::LazyLock;

const RUN_COUNT: u64 = 450;
const SEEDS_PER_SWEEP: usize = 3;
const SLOT_COUNT: u64 = 100;
const MISS_PROBABILITY: f64 = 0.05;
const VANISH_PROBABILITY: f64 = 0.3;

static RUNS: LazyLock<Vec<RunOutcome>> =
    LazyLock::new(|| (1..=RUN_COUNT).map(|seed| run_seed(seed, VANISH_PROBABILITY)).collect());

/// The rare `delay` changes no outcome, and makes the p99 of a run bimodal.
fn run_seed(seed: u64, vanish_probability: f64) -> RunOutcome {
    run_scenario(&format!(
        "seed = {seed}\nslots = {SLOT_COUNT}\nextra_slots = 2\nvalidators.count = 4\nbuilders.count = 1\npayload.size = '1kB'
         faults = [
             {{ kind = 'vanish', probability = {vanish_probability} }},
             {{ kind = 'delay', amount = '20ms', probability = 0.01 }},
         ]"
    ))
}

fn list_samples(metric: &Metric) -> Vec<Sample> {
    RUNS.iter().map(|run| metric.sample_run(&run.summary, &run.rows).unwrap()).collect()
}

fn excludes_value(estimate: &Estimate, value: f64) -> bool {
    estimate.interval.is_some_and(|(low, high)| !(low..=high).contains(&value))
}

/// Without `true_mean`, the mean of all runs replaces it. Its standard error is a twelfth of one sweep's.
fn assert_coverage(metric_name: &str, true_mean: Option<f64>) {
    let metric = Metric::find_by_name(metric_name).unwrap();
    let samples = list_samples(metric);
    let mean = true_mean.unwrap_or_else(|| samples.iter().map(|sample| sample.get_value()).mean());
    let misses =
        samples.chunks(SEEDS_PER_SWEEP).map(|sweep| excludes_value(&metric.estimate_mean(sweep).unwrap(), mean));
    assert_frequency_at_most(&format!("intervals of {metric_name} that exclude {mean}"), misses, MISS_PROBABILITY);
}

#[test]
#[ignore = "needs much CPU time"]
fn consecutive_seeds_give_independent_binomial_counts() {
    let probability = Binomial::new(VANISH_PROBABILITY, SLOT_COUNT).unwrap().cdf(30);
    let is_low = |run: &RunOutcome| run.summary.slots.outcomes.noop <= 30;
    assert_frequency("at most 30 no-ops", RUNS.iter().map(is_low), probability);
    let row_pairs = RUNS.chunks(2).flat_map(|pair| pair[0].rows.iter().zip(&pair[1].rows));
    let match_probability = VANISH_PROBABILITY.powi(2) + (1.0 - VANISH_PROBABILITY).powi(2);
    assert_frequency("equal outcomes", row_pairs.map(|(row, other)| row.outcome == other.outcome), match_probability);
}

#[test]
#[ignore = "needs much CPU time"]
fn interval_of_a_rate_covers_the_fault_probability() {
    assert_coverage("noop_percent", Some(100.0 * VANISH_PROBABILITY));
}

#[test]
#[ignore = "needs much CPU time"]
fn interval_of_a_paired_difference_covers_the_added_fault_probability() {
    let metric = Metric::find_by_name("noop_percent").unwrap();
    let misses = (1..=100).zip(RUNS.iter()).map(|(seed, baseline)| {
        let run = run_seed(seed, VANISH_PROBABILITY + 0.4);
        let difference = metric.subtract_runs((&run.summary, &run.rows), (&baseline.summary, &baseline.rows));
        excludes_value(&difference.unwrap().estimate, 40.0)
    });
    assert_frequency_at_most("intervals that exclude 40 percentage points", misses, MISS_PROBABILITY);
}

#[test]
#[ignore = "needs much CPU time"]
fn intervals_of_totals_and_medians_cover_their_means() {
    for metric_name in ["builder_profit_per_slot", "messages_per_node_slot", "proof_p50_ms"] {
        assert_coverage(metric_name, None);
    }
}

/// See journal/bugs/sweeps-and-searches/intervals-of-high-percentiles.md.
#[test]
#[ignore = "needs much CPU time"]
fn interval_of_a_high_percentile_covers_its_mean() {
    assert_coverage("time_to_save_p99_ms", None);
}
