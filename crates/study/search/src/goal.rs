//! What a search looks for.

use crate::Constraint;
use slotsim_sweep::Metric;

#[derive(Clone, Copy)]
pub enum Goal {
    /// The lowest or highest value of the only variable that satisfies the constraint.
    Limit(Constraint),
    /// The values of the variables with the lowest or highest mean of `metric`.
    Extreme { metric: &'static Metric, candidate_count: usize },
}

impl Goal {
    pub(crate) fn get_metric(self) -> &'static Metric {
        let (Goal::Limit(Constraint { metric, .. }) | Goal::Extreme { metric, .. }) = self;
        metric
    }
}
