//! The metrics of the finished runs, and their means and paired differences over seeds.

use crate::metrics::{Measurement, PairSample, Sample, estimate_difference};
use crate::reduction::{EXIT_VIOLATED, read_measurements};
use crate::{AxisType, Difference, Estimate, METRICS, Run, SlotModel, SweepDirectory};
use anyhow::Result;
use serde::{Serialize, Serializer};
use slotsim_results::{EXIT_INCOMPLETE, Finding, PromiseStatus, RunDirectory, Summary};
use slotsim_types::Digest;

#[derive(Debug, Serialize)]
pub struct SweepResults {
    /// For each varied key.
    pub axis_types: Vec<AxisType>,
    /// In the order of the grid.
    pub points: Vec<PointResult>,
    pub unfinished_run_count: usize,
}

#[derive(Debug, Serialize)]
pub struct PointResult {
    /// The value of each varied key.
    pub labels: Vec<String>,
    /// Each label in the unit of its [`AxisType`]; `None` if it has no unit, or if no run has finished.
    pub quantities: Vec<Option<f64>>,
    /// The finished runs, by seed.
    pub runs: Vec<RunResult>,
    /// For each of [`METRICS`]; `None` if no run has a value, or if that of any run is unknown.
    pub estimates: Vec<Option<Estimate>>,
    /// For each varied key, the difference in each of [`METRICS`] from the point with that key's first value; `None` if
    /// this point has the first value.
    pub differences: Vec<Option<Vec<Option<Difference>>>>,
    /// Like `differences`, in real-world time, and `None` for a metric that is not a time. Each run is scaled by its own
    /// speedup before the subtraction.
    pub scaled_differences: Vec<Option<Vec<Option<Difference>>>>,
}

/// The first violation of one promise in a run.
#[derive(Debug, Serialize)]
pub struct Violation {
    pub promise: &'static str,
    #[serde(flatten)]
    pub finding: Finding,
}

pub(crate) fn list_violations(summary: &Summary) -> Vec<Violation> {
    let promises = summary.promises.iter();
    promises
        .filter_map(|(promise, result)| Some(Violation { promise, finding: result.first_violation.clone()? }))
        .collect()
}

/// The pairs of runs of a point and its baseline along one varied key.
struct Comparison {
    baseline_index: usize,
    /// Whether the two points select other faulty nodes with one seed. Only the variation between seeds includes that.
    are_faults_redrawn: bool,
    /// For each of [`METRICS`], a sample of each seed at which both points have a value.
    samples: Vec<Vec<PairSample>>,
    /// The same in real-world time; empty for a metric that is not a time.
    scaled_samples: Vec<Vec<PairSample>>,
}

impl Comparison {
    fn add_seed(&mut self, measurements: &[Option<Measurement>], baselines: &[Option<Measurement>]) {
        for (samples, pair) in self.samples.iter_mut().zip(measurements.iter().zip(baselines)) {
            if let (Some(measurement), Some(baseline)) = pair {
                samples.push(measurement.subtract_baseline(baseline));
            }
        }
    }

    fn add_scaled_seed(&mut self, run: &RunResult, baseline: &RunResult) {
        for (index, samples) in self.scaled_samples.iter_mut().enumerate() {
            let times = run.scale_time(index).zip(baseline.scale_time(index));
            samples.extend(times.map(|(time, baseline_time)| time.subtract_figure(baseline_time)));
        }
    }

    /// `point_models` has the model of each metric at each point.
    fn estimate_differences(
        &self,
        metric_samples: &[Vec<PairSample>],
        point_index: usize,
        point_models: &[Vec<SlotModel>],
    ) -> Vec<Option<Difference>> {
        let estimate_metric = |(metric_index, samples): (usize, &Vec<PairSample>)| {
            estimate_difference(
                samples,
                [point_index, self.baseline_index].map(|index| point_models[index][metric_index]),
            )
        };
        let mut differences = Vec::from_iter(metric_samples.iter().enumerate().map(estimate_metric));
        for difference in differences.iter_mut().flatten().filter(|_| self.are_faults_redrawn) {
            difference.estimate.interval = difference.all_seeds_interval;
        }
        differences
    }
}

#[derive(Debug, Serialize)]
pub struct RunResult {
    pub name: String,
    /// Serialized as text, because JavaScript rounds integers above 2^53.
    #[serde(serialize_with = "serialize_as_text")]
    pub seed: u64,
    pub exit_status: u8,
    pub is_complete: bool,
    /// Whether `--keep summary` has removed its rows and its report.
    pub is_reduced: bool,
    pub slot_ms: f64,
    pub speedup: f64,
    pub promises: Vec<(&'static str, PromiseStatus)>,
    pub unexercised_promises: Vec<&'static str>,
    pub violations: Vec<Violation>,
    pub fault_model_exceeded_in_slot: Option<u64>,
    /// The faults that `--slots` dropped or shortened.
    pub dropped_faults: Vec<String>,
    /// For each of [`METRICS`].
    pub values: Vec<Option<f64>>,
    pub digest: Digest,
    #[serde(skip)]
    samples: Vec<Option<Sample>>,
}

fn serialize_as_text<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(value)
}

impl SweepResults {
    pub fn read(directory: &SweepDirectory) -> Result<SweepResults> {
        let manifest = directory.get_manifest();
        let point_count = manifest.get_point_count();
        let create_comparison = |point_index, axis_index| {
            let baseline_index = manifest.get_baseline_index(point_index, axis_index)?;
            Some(Comparison {
                baseline_index,
                are_faults_redrawn: manifest.are_faults_redrawn(point_index, baseline_index),
                samples: vec![Vec::new(); METRICS.len()],
                scaled_samples: vec![Vec::new(); METRICS.len()],
            })
        };
        let list_comparisons =
            |point_index| (0..manifest.axes.len()).map(|index| create_comparison(point_index, index)).collect();
        let mut points: Vec<(Vec<RunResult>, Vec<Option<Comparison>>)> =
            (0..point_count).map(|point_index| (Vec::new(), list_comparisons(point_index))).collect();
        let mut unfinished_run_count = 0;
        for seed_runs in manifest.list_runs().chunks(point_count) {
            // By point, and empty for an unfinished run. Only one seed's events are in memory at a time.
            let mut seed_measurements: Vec<Vec<Option<Measurement>>> = Vec::new();
            for &run in seed_runs {
                let Some(run_directory) = directory.open_finished_run(run)? else {
                    unfinished_run_count += 1;
                    seed_measurements.push(Vec::new());
                    continue;
                };
                let (result, measurements) = RunResult::read(run, directory.get_run_name(run), &run_directory)?;
                let (earlier_points, later_points) = points.split_at_mut(run.point_index);
                let (runs, comparisons) = &mut later_points[0];
                for comparison in comparisons.iter_mut().flatten() {
                    comparison.add_seed(&measurements, &seed_measurements[comparison.baseline_index]);
                    let (baseline_runs, _) = &earlier_points[comparison.baseline_index];
                    if let Some(baseline) = baseline_runs.last().filter(|baseline| baseline.seed == run.seed) {
                        comparison.add_scaled_seed(&result, baseline);
                    }
                }
                runs.push(result);
                seed_measurements.push(measurements);
            }
        }
        let axis_types: Vec<_> = manifest.axes.iter().map(AxisType::from_axis).collect();
        let estimate_point = |(point_index, (runs, _)): (usize, &(Vec<RunResult>, _))| -> (Vec<_>, Vec<_>) {
            let has_independent_slots = manifest.independent_slots.get(point_index) == Some(&true);
            let list_samples = |index: usize| Vec::from_iter(runs.iter().filter_map(|run| run.samples[index]));
            let metrics = METRICS.iter().enumerate();
            metrics.map(|(index, metric)| metric.estimate_point(&list_samples(index), has_independent_slots)).unzip()
        };
        let (point_estimates, point_models): (Vec<_>, Vec<_>) = points.iter().enumerate().map(estimate_point).unzip();
        let points = points.into_iter().zip(point_estimates).enumerate();
        let points = points.map(|(point_index, ((runs, comparisons), estimates))| {
            let list_differences = |get_samples: fn(&Comparison) -> &Vec<Vec<PairSample>>| {
                let estimate_differences = |comparison: &Comparison| {
                    comparison.estimate_differences(get_samples(comparison), point_index, &point_models)
                };
                comparisons.iter().map(|entry| entry.as_ref().map(estimate_differences)).collect()
            };
            let labels = manifest.get_labels(point_index);
            PointResult {
                quantities: (axis_types.iter().zip(&labels))
                    .map(|(axis_type, label)| {
                        runs.first().and_then(|run| axis_type.parse_label(label, run.slot_ms, run.speedup))
                    })
                    .collect(),
                labels: labels.into_iter().map(String::from).collect(),
                estimates,
                differences: list_differences(|comparison| &comparison.samples),
                scaled_differences: list_differences(|comparison| &comparison.scaled_samples),
                runs,
            }
        });
        Ok(SweepResults { points: points.collect(), axis_types, unfinished_run_count })
    }
}

/// Returns the exit status of a set of runs, where `None` is an unfinished run. A violation outranks everything else.
pub fn combine_exit_statuses(statuses: impl IntoIterator<Item = Option<u8>>) -> u8 {
    let statuses = statuses.into_iter().map(|status| status.unwrap_or(EXIT_INCOMPLETE));
    statuses.max_by_key(|&status| (status == EXIT_VIOLATED, status)).unwrap_or(0)
}

impl RunResult {
    /// Returns the metric at `metric_index` in real-world time, if it is a time.
    fn scale_time(&self, metric_index: usize) -> Option<Sample> {
        match self.samples[metric_index]? {
            Sample::Percentile(sample) => Some(Sample::Percentile(sample.scale_times(self.speedup))),
            sample @ Sample::Censored { .. } => Some(sample),
            Sample::Rate(_) | Sample::Figure(_) | Sample::Amount { .. } => None,
        }
    }

    fn read(run: Run, name: String, directory: &RunDirectory) -> Result<(RunResult, Vec<Option<Measurement>>)> {
        let summary = directory.read_summary()?;
        let measurements = read_measurements(directory, &summary)?;
        let samples: Vec<_> = measurements.iter().map(|measurement| Some(measurement.as_ref()?.sample)).collect();
        let result = RunResult {
            name,
            seed: run.seed,
            exit_status: summary.get_exit_status(),
            is_complete: summary.complete,
            is_reduced: directory.is_reduced(),
            slot_ms: summary.slot_ms,
            speedup: summary.speedup,
            promises: summary.promises.iter().map(|(name, promise)| (name, promise.status)).collect(),
            unexercised_promises: (summary.promises.iter())
                .filter_map(|(name, promise)| (!promise.is_exercised).then_some(name))
                .collect(),
            violations: list_violations(&summary),
            values: samples.iter().map(|sample| sample.and_then(Sample::get_known_value)).collect(),
            digest: summary.digest,
            fault_model_exceeded_in_slot: summary.fault_model_exceeded_in_slot,
            dropped_faults: summary.dropped_faults,
            samples,
        };
        Ok((result, measurements))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn violation_outranks_incomplete_run() {
        assert_eq!(combine_exit_statuses([Some(0), Some(0)]), 0);
        assert_eq!(combine_exit_statuses([Some(0), None]), 3);
        assert_eq!(combine_exit_statuses([Some(3), Some(1), None]), 1);
    }
}
