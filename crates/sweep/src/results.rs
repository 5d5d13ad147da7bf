//! The metrics of the finished runs, and their means over seeds.

use crate::{Estimate, METRICS, Run, SweepDirectory, metrics::Sample};
use anyhow::Result;
use serde::{Serialize, Serializer};
use slotsim_results::{PromiseStatus, RunDirectory};
use slotsim_types::Digest;

const EXIT_VIOLATED: u8 = 1;
const EXIT_INCOMPLETE: u8 = 3;

#[derive(Debug, Serialize)]
pub struct SweepResults {
    /// In the order of the grid.
    pub points: Vec<PointResult>,
    pub unfinished_run_count: usize,
}

#[derive(Debug, Serialize)]
pub struct PointResult {
    /// The value of each varied key.
    pub labels: Vec<String>,
    /// The finished runs, by seed.
    pub runs: Vec<RunResult>,
    /// For each of [`METRICS`]; `None` if no run has a value.
    pub estimates: Vec<Option<Estimate>>,
}

#[derive(Debug, Serialize)]
pub struct RunResult {
    pub name: String,
    /// Serialized as text, because JavaScript rounds integers above 2^53.
    #[serde(serialize_with = "serialize_as_text")]
    pub seed: u64,
    pub exit_status: u8,
    pub is_complete: bool,
    pub slot_ms: f64,
    pub promises: Vec<(&'static str, PromiseStatus)>,
    pub unexercised_promises: Vec<&'static str>,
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
        let mut point_runs: Vec<Vec<RunResult>> = (0..manifest.get_point_count()).map(|_| Vec::new()).collect();
        let mut unfinished_run_count = 0;
        for run in manifest.list_runs() {
            match directory.open_finished_run(run)? {
                Some(directory) => point_runs[run.point_index].push(RunResult::read(run, &directory)?),
                None => unfinished_run_count += 1,
            }
        }
        let create_point = |(point_index, runs): (usize, Vec<RunResult>)| PointResult {
            labels: manifest.get_labels(point_index).into_iter().map(String::from).collect(),
            estimates: (METRICS.iter().enumerate())
                .map(|(index, metric)| metric.estimate_mean(runs.iter().filter_map(|run| run.samples[index])))
                .collect(),
            runs,
        };
        Ok(SweepResults {
            points: point_runs.into_iter().enumerate().map(create_point).collect(),
            unfinished_run_count,
        })
    }
}

/// Returns the exit status of a set of runs, where `None` is an unfinished run. A violation outranks everything else.
pub fn combine_exit_statuses(statuses: impl IntoIterator<Item = Option<u8>>) -> u8 {
    let statuses = statuses.into_iter().map(|status| status.unwrap_or(EXIT_INCOMPLETE));
    statuses.max_by_key(|&status| (status == EXIT_VIOLATED, status)).unwrap_or(0)
}

impl RunResult {
    fn read(run: Run, directory: &RunDirectory) -> Result<RunResult> {
        let (summary, rows) = (directory.read_summary()?, directory.read_rows()?);
        anyhow::ensure!(
            rows.len() as u64 == summary.slot_count,
            "{} has {} rows; expected {}. Remove that directory and repeat the sweep",
            directory.get_path().display(),
            rows.len(),
            summary.slot_count
        );
        let samples: Vec<_> = METRICS.iter().map(|metric| metric.measure_run(&summary, &rows)).collect();
        Ok(RunResult {
            name: run.get_name(),
            seed: run.seed,
            exit_status: summary.get_exit_status(),
            is_complete: summary.complete,
            slot_ms: summary.slot_ms,
            promises: summary.promises.iter().map(|(name, promise)| (name, promise.status)).collect(),
            unexercised_promises: (summary.promises.iter())
                .filter_map(|(name, promise)| (!promise.is_exercised).then_some(name))
                .collect(),
            values: samples.iter().map(|sample| sample.map(Sample::get_value)).collect(),
            digest: summary.digest,
            samples,
        })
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
