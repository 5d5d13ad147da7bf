//! The condition of `--subject-to`.

use anyhow::{Context, Result};
use serde::Serialize;
use slotsim_sweep::{Estimate, Metric, Sample};
use std::{fmt, str::FromStr};

/// A bound on the mean of a metric over all seeds.
#[derive(Clone, Copy)]
pub struct Constraint {
    pub metric: &'static Metric,
    operator: &'static str,
    pub threshold: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Satisfied,
    Failed,
    /// The interval contains the threshold, or an unknown mean can be on either side of it.
    Undecided,
}

impl Constraint {
    pub fn is_satisfied_by(&self, value: f64) -> bool {
        match self.operator {
            "<" => value < self.threshold,
            "<=" => value <= self.threshold,
            ">" => value > self.threshold,
            _ => value >= self.threshold,
        }
    }

    /// Each limit of the interval holds with the probability `quantile`. That of a count also allows for runs that differ
    /// by one event, and are so rare that `samples` can lack them.
    pub(crate) fn estimate_mean(&self, samples: &[Sample], quantile: f64) -> Option<Estimate> {
        let estimate = self.metric.estimate_mean_at(samples, quantile)?;
        if !self.metric.is_count() {
            return Some(estimate);
        }
        let unobserved_share = 1.0 - (1.0 - quantile).powf(1.0 / estimate.run_count as f64);
        let (low, high) = estimate.interval.unwrap_or((estimate.mean, estimate.mean));
        Some(Estimate { interval: Some(((low - unobserved_share).max(0.0), high + unobserved_share)), ..estimate })
    }

    /// Returns a verdict if one of `samples` is censored. The mean can then be any value above that of the lower limits.
    pub(crate) fn judge_unknown_samples(&self, samples: &[Sample], quantile: f64) -> Option<Verdict> {
        samples.iter().find(|sample| matches!(sample, Sample::Censored { .. }))?;
        let limits = samples.iter().map(|&sample| match sample {
            Sample::Censored { lower_limit } => Sample::Figure(lower_limit),
            _ => sample,
        });
        let estimate = self.estimate_mean(&Vec::from_iter(limits), quantile);
        Some(match (self.judge_estimate(estimate), self.is_lower_bound()) {
            (verdict @ Verdict::Satisfied, true) | (verdict @ Verdict::Failed, false) => verdict,
            _ => Verdict::Undecided,
        })
    }

    pub(crate) fn is_lower_bound(&self) -> bool {
        self.is_satisfied_by(f64::INFINITY)
    }

    /// A metric without a value fails, and equal values of several runs count as exact.
    pub fn judge_estimate(&self, estimate: Option<Estimate>) -> Verdict {
        let Some(Estimate { run_count, mean, interval }) = estimate else { return Verdict::Failed };
        let Some((low, high)) = interval.or((run_count > 1).then_some((mean, mean))) else { return Verdict::Undecided };
        match (self.is_satisfied_by(low), self.is_satisfied_by(high)) {
            (true, true) => Verdict::Satisfied,
            (false, false) => Verdict::Failed,
            _ => Verdict::Undecided,
        }
    }
}

impl FromStr for Constraint {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Constraint> {
        let (operator, (name, value)) = (["<=", ">=", "<", ">"].into_iter())
            .find_map(|operator| Some((operator, text.split_once(operator)?)))
            .context("expected 'METRIC<VALUE' or 'METRIC>VALUE', in quotes, because the shell interprets < and >")?;
        let metric = Metric::find_by_name(name.trim())?;
        let threshold = metric.parse_value(value)?;
        anyhow::ensure!(
            !metric.is_rate() || (threshold > 0.0 && threshold < 100.0),
            "no number of slots can confirm the threshold {threshold}%; expected a percentage above 0 and below 100"
        );
        anyhow::ensure!(
            !metric.is_count() || threshold > 0.0,
            "no number of runs can confirm the threshold {threshold}; expected a mean count above 0, such as 0.5"
        );
        Ok(Constraint { metric, operator, threshold })
    }
}

impl fmt::Display for Constraint {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}{}{}", self.metric.name, self.operator, self.threshold)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_constraints_and_names_the_cause_of_an_error() {
        for (text, expected) in [
            (" noop_percent < 0.1 % ", "noop_percent<0.1"),
            ("proof_p99_ms>=300ms", "proof_p99_ms>=300"),
            ("noop_percent", "in quotes"),
            ("noops<1", "unknown metric `noops`"),
            ("proof_p99_ms<1s", "the unit of proof_p99_ms is ms"),
            ("noop_percent<=0", "above 0"),
            ("violation_count<=0", "a mean count above 0"),
        ] {
            let output = text.parse::<Constraint>().map_or_else(|error| error.to_string(), |parsed| parsed.to_string());
            assert!(output.contains(expected), "{text}: {output}");
        }
    }
}
