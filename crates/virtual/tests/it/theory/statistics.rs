//! Hypothesis tests. Every tolerance follows from `SIGNIFICANCE` and the sample size.

use statrs::distribution::{Binomial, DiscreteCDF};

/// The highest probability with which one assertion rejects correct code for a new seed.
const SIGNIFICANCE: f64 = 1e-5;

/// Returns the probability of at least `event_count` events.
fn compute_upper_tail(event_count: u64, trial_count: u64, probability: f64) -> f64 {
    Binomial::new(1.0 - probability, trial_count).unwrap().cdf(trial_count - event_count)
}

/// Asserts by the exact binomial test that independent `trials` are true with at most `probability`.
#[track_caller]
pub fn assert_frequency_at_most(name: &str, trials: impl IntoIterator<Item = bool>, probability: f64) {
    let trials = Vec::from_iter(trials);
    let (event_count, trial_count) = (trials.iter().filter(|&&is_event| is_event).count() as u64, trials.len() as u64);
    assert!(trial_count > 0, "{name}: there are no trials");
    assert!(
        compute_upper_tail(event_count, trial_count, probability) > SIGNIFICANCE / 2.0,
        "{name}: {event_count} of {trial_count}, expected {:.1}",
        probability * trial_count as f64
    );
}

/// Asserts by the exact binomial test that independent `trials` are true with `probability`.
#[track_caller]
pub fn assert_frequency(name: &str, trials: impl IntoIterator<Item = bool>, probability: f64) {
    let trials = Vec::from_iter(trials);
    assert_frequency_at_most(&format!("not {name}"), trials.iter().map(|is_event| !is_event), 1.0 - probability);
    assert_frequency_at_most(name, trials, probability);
}

/// Asserts that independent `samples` have the continuous distribution function `compute_cdf`. The tolerance is that of
/// the Dvoretzky-Kiefer-Wolfowitz inequality.
#[track_caller]
pub fn assert_distribution(name: &str, samples: impl IntoIterator<Item = f64>, compute_cdf: impl Fn(f64) -> f64) {
    let mut probabilities: Vec<_> = samples.into_iter().map(compute_cdf).collect();
    assert!(!probabilities.is_empty(), "{name}: there are no samples");
    probabilities.sort_by(f64::total_cmp);
    let sample_count = probabilities.len() as f64;
    let tolerance = ((2.0 / SIGNIFICANCE).ln() / (2.0 * sample_count)).sqrt();
    for (index, probability) in probabilities.into_iter().enumerate() {
        let distance = (probability - index as f64 / sample_count).max((index + 1) as f64 / sample_count - probability);
        assert!(distance <= tolerance, "{name}: distance {distance} at quantile {probability} exceeds {tolerance}");
    }
}
