//! Gives groups of builders the same estimate where their pilots show no significant difference. Bids span only a factor of
//! 1.25, so the sampling errors of separate estimates would decide which of two equal groups wins every slot.

/// The difference, in standard errors, above which two estimates stay separate.
pub(super) const MAX_STANDARD_SCORE: f64 = 3.0;

/// A measured value and its standard error.
#[derive(Clone, Copy, Debug)]
pub(super) struct Estimate {
    pub value: f64,
    pub error: f64,
}

impl Estimate {
    /// Returns the estimate of a probability that is the share `value` of `trial_count` independent trials.
    pub fn from_proportion(value: f64, trial_count: f64) -> Estimate {
        Estimate { value, error: (value * (1.0 - value) / trial_count.max(1.0)).sqrt() }
    }

    fn compute_standard_score(self, other: Estimate) -> f64 {
        (self.value - other.value).abs() / libm::hypot(self.error, other.error).max(f64::EPSILON)
    }
}

/// The distinct estimates of `N` related parameters that earlier groups use.
#[derive(Default)]
pub(super) struct EstimatePool<const N: usize>(Vec<[Estimate; N]>);

impl<const N: usize> EstimatePool<N> {
    /// Returns the values of the first entry from which no parameter of `estimates` differs significantly. Without such an
    /// entry, it adds `estimates` and returns their values.
    pub fn share_values(&mut self, estimates: [Estimate; N]) -> [f64; N] {
        let is_consistent = |entry: &[Estimate; N]| {
            entry.iter().zip(estimates).all(|(left, right)| left.compute_standard_score(right) <= MAX_STANDARD_SCORE)
        };
        let entry = self.0.iter().copied().find(is_consistent).unwrap_or_else(|| {
            self.0.push(estimates);
            estimates
        });
        entry.map(|estimate| estimate.value)
    }
}

/// The pools of one period of a run. A budget is a mean and a deviation.
#[derive(Default)]
pub(super) struct SharedEstimates {
    pub budgets: EstimatePool<2>,
    pub held_budgets: EstimatePool<2>,
    pub late_probabilities: EstimatePool<1>,
    pub release_probabilities: EstimatePool<1>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_insignificant_difference_gets_the_earlier_value() {
        let mut pool = EstimatePool::default();
        for (value, expected) in [(0.5, 0.5), (0.4, 0.5), (0.1, 0.1), (0.15, 0.1), (0.0, 0.0), (1.0, 1.0), (1.0, 1.0)] {
            assert_eq!(pool.share_values([Estimate::from_proportion(value, 100.0)]), [expected], "value: {value}");
        }
    }

    #[test]
    fn one_significant_difference_keeps_all_parameters_separate() {
        let mut pool = EstimatePool::default();
        for values in [[0.5, 0.1], [0.51, 0.2]] {
            assert_eq!(pool.share_values(values.map(|value| Estimate { value, error: 0.01 })), values);
        }
    }
}
