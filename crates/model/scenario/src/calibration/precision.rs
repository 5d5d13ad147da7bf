//! Decides whether a further pilot could change the results of a run (`journal/decisions/pilot-runs.md`).

use crate::beliefs::ProvingBudget;

/// Shares of the slot are scaled to this, because [`ProvingBudget`] resolves no difference below 1.
const TIME_SCALE: f64 = 1e9;

/// Returns whether an `error` in the budget's `mean` shifts the number of blocks that builders expect to prove by less than
/// the standard deviation of that number between runs. `block_times` has the proving times of the run for each speed of the
/// builders. The result is false if it is empty.
pub(super) fn is_error_negligible(block_times: &[Vec<f64>], mean: f64, deviation: f64, error: f64) -> bool {
    let count_proven = |times: &[f64], mean: f64| {
        let budget = ProvingBudget { mean: TIME_SCALE * mean, deviation: TIME_SCALE * deviation.max(error) };
        times.iter().map(|time| budget.compute_proof_probability(TIME_SCALE * time, 0.0)).sum::<f64>()
    };
    !block_times.is_empty()
        && block_times.iter().all(|times| {
            let [low, expected, high] = [mean - error, mean, mean + error].map(|mean| count_proven(times, mean));
            (high - low) / 2.0 <= (expected * (1.0 - expected / times.len() as f64)).max(0.0).sqrt()
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_matters_if_many_blocks_of_any_builder_are_near_the_budget() {
        let spread_times =
            |count: u32| Vec::from_iter((0..count).map(|index| 0.4 + 0.4 * f64::from(index) / f64::from(count)));
        for (block_times, expected) in [
            (vec![spread_times(100)], true),
            (vec![spread_times(1000)], false),
            (vec![spread_times(100), vec![0.7; 100]], false),
            (vec![], false),
        ] {
            assert_eq!(is_error_negligible(&block_times, 0.7, 0.02, 0.01), expected);
        }
    }
}
