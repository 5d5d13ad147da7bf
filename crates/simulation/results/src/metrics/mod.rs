//! A metric is one number of a run. `definitions` lists them all.

mod definitions;

use crate::{SlotRow, SlotSet, Summary};
pub use definitions::METRICS;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Serialize)]
pub struct Metric {
    pub name: &'static str,
    /// The title of its plot.
    pub title: &'static str,
    pub unit: &'static str,
    #[serde(skip)]
    pub source: MetricSource,
    /// The lowest and highest possible values, which bound its confidence intervals.
    #[serde(skip)]
    pub limits: (f64, f64),
    /// Whether it measures the simulator, and so differs between any two runs.
    #[serde(skip)]
    pub is_simulator_cost: bool,
    #[serde(skip)]
    summary_line: Option<SummaryLine>,
}

/// How a metric is computed. Rows that unplanned failures have marked, and those that give `None`, are left out.
#[derive(Clone, Copy)]
pub enum MetricSource {
    /// The percentage of rows that give `true`.
    RowRate(fn(&SlotRow) -> Option<bool>),
    /// The sum, mean or maximum over the rows.
    RowFigure(Reduction, fn(&SlotRow) -> Option<f64>),
    /// The percentage of slots in a set.
    SlotRate(fn(&Summary) -> &SlotSet),
    Figure(fn(&Summary) -> Option<f64>),
}

#[derive(Clone, Copy)]
pub enum Reduction {
    Sum,
    Mean,
    Max,
}

/// A label, and the text for a value.
type SummaryLine = (&'static str, fn(f64) -> String);

impl Metric {
    /// Defines a metric that is never negative.
    const fn new(name: &'static str, title: &'static str, unit: &'static str, source: MetricSource) -> Metric {
        Metric { name, title, unit, source, limits: (0.0, f64::INFINITY), is_simulator_cost: false, summary_line: None }
    }

    const fn with_limits(self, lowest: f64, highest: f64) -> Metric {
        Metric { limits: (lowest, highest), ..self }
    }

    const fn into_simulator_cost(self) -> Metric {
        Metric { is_simulator_cost: true, ..self }
    }

    /// Prints a value other than zero in the summary, after a `label` of at most 13 characters. If the metric is computed
    /// from the rows, `summary.json` and the run's report also get that value.
    const fn with_summary_line(self, label: &'static str, format_value: fn(f64) -> String) -> Metric {
        assert!(!matches!(self.source, MetricSource::SlotRate(_)), "the summary prints the ranges of a slot set");
        Metric { summary_line: Some((label, format_value)), ..self }
    }

    /// Returns whether this is a percentage of slots.
    pub fn is_rate(&self) -> bool {
        matches!(self.source, MetricSource::RowRate(_) | MetricSource::SlotRate(_))
    }

    pub fn get_difference_unit(&self) -> &'static str {
        if self.unit.starts_with('%') { "percentage points" } else { self.unit }
    }

    /// Returns `None` if no row has a value, or if the metric is not computed from the rows.
    pub fn reduce_rows(&self, rows: &[SlotRow]) -> Option<f64> {
        let mut accumulator = Accumulator::new(self);
        rows.iter().for_each(|row| accumulator.add_row(row));
        accumulator.get_value()
    }

    pub(crate) fn format_summary_line(&self, summary: &Summary) -> Option<(&'static str, String)> {
        let (label, format_value) = self.summary_line?;
        let value = match self.source {
            MetricSource::Figure(compute_value) => compute_value(summary)?,
            _ => *summary.slots.metrics.get(self.name)?,
        };
        (value != 0.0).then(|| (label, format_value(value)))
    }
}

/// Computes a metric from a stream of rows.
pub(crate) struct Accumulator {
    metric: Metric,
    /// The sum or the maximum.
    total: Option<f64>,
    row_count: u64,
}

impl Accumulator {
    fn new(&metric: &Metric) -> Accumulator {
        Accumulator { metric, total: None, row_count: 0 }
    }

    /// Returns one for each of `metrics` that has a summary line.
    pub fn list_for_summary(metrics: &[Metric]) -> Vec<Accumulator> {
        metrics.iter().filter(|metric| metric.summary_line.is_some()).map(Accumulator::new).collect()
    }

    /// Returns the values other than zero, by name.
    pub fn collect_values(accumulators: &[Accumulator]) -> BTreeMap<String, f64> {
        let get_entry = |accumulator: &Accumulator| Some((accumulator.metric.name.into(), accumulator.get_value()?));
        accumulators.iter().filter_map(get_entry).filter(|&(_, value)| value != 0.0).collect()
    }

    pub fn add_row(&mut self, row: &SlotRow) {
        let value = match self.metric.source {
            MetricSource::RowRate(classify_row) => classify_row(row).map(|is_event| 100.0 * f64::from(is_event)),
            MetricSource::RowFigure(_, get_value) => get_value(row),
            MetricSource::SlotRate(_) | MetricSource::Figure(_) => None,
        };
        let Some(value) = value.filter(|_| !row.is_marked()) else { return };
        self.row_count += 1;
        self.total = Some(match (self.total, self.get_reduction()) {
            (None, _) => value,
            (Some(maximum), Reduction::Max) => maximum.max(value),
            (Some(sum), Reduction::Sum | Reduction::Mean) => sum + value,
        });
    }

    fn get_reduction(&self) -> Reduction {
        if let MetricSource::RowFigure(reduction, _) = self.metric.source { reduction } else { Reduction::Mean }
    }

    fn get_value(&self) -> Option<f64> {
        match self.get_reduction() {
            Reduction::Mean => Some(self.total? / self.row_count as f64),
            Reduction::Sum | Reduction::Max => self.total,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{MetricSource::*, Reduction::*, *};

    #[test]
    fn summary_gets_the_nonzero_values_of_unmarked_rows() {
        let create_row = |(proof_p50_ms, failure): (Option<f64>, &str)| SlotRow {
            proof_p50_ms,
            unplanned_failure: failure.into(),
            ..SlotRow::default()
        };
        let rows = [(Some(5.0), ""), (None, ""), (Some(90.0), "resume"), (Some(1.0), "")].map(create_row);
        let metrics = [
            ("sum", RowFigure(Sum, |row| row.proof_p50_ms)),
            ("mean", RowFigure(Mean, |row| row.proof_p50_ms)),
            ("max", RowFigure(Max, |row| row.proof_p50_ms)),
            ("rate", RowRate(|row| Some(row.proof_p50_ms? > 2.0))),
            ("zero", RowRate(|_| Some(false))),
            ("absent", RowFigure(Sum, |_| None)),
        ]
        .map(|(name, source)| Metric::new(name, "", "", source).with_summary_line("", |value| value.to_string()));
        let expected = [Some(6.0), Some(3.0), Some(5.0), Some(50.0), Some(0.0), None];
        assert_eq!(metrics.map(|metric| metric.reduce_rows(&rows)), expected);

        let mut accumulators = Accumulator::list_for_summary(&metrics);
        rows.iter().for_each(|row| accumulators.iter_mut().for_each(|accumulator| accumulator.add_row(row)));
        let expected = [("sum", 6.0), ("mean", 3.0), ("max", 5.0), ("rate", 50.0)];
        assert_eq!(
            Accumulator::collect_values(&accumulators),
            expected.map(|(name, value)| (name.into(), value)).into()
        );
    }
}
