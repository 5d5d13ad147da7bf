//! `sweep.json`, and the points and runs that it defines.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use slotsim_types::Digest;

/// The version of `sweep.json` and of the tables.
pub(crate) const FORMAT_VERSION: u32 = 3;

const MAX_RUN_COUNT: u64 = 100_000;

/// The contents of `sweep.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub format_version: u32,
    pub program_version: String,
    /// The only build whose runs belong to the sweep; `None` before version 0.3.0.
    pub build_id: Option<Digest>,
    pub scenario: String,
    pub engine: String,
    pub axes: Vec<Axis>,
    /// The `--set` and `--slots` options, as `KEY=VALUE`; empty before format version 3.
    #[serde(default)]
    pub fixed_settings: Vec<String>,
    pub first_seed: u64,
    pub seed_count: u64,
    /// A hash of the resolved scenario of every point.
    pub scenario_digest: Digest,
}

impl Manifest {
    pub(crate) fn check_size(&self) -> Result<()> {
        let run_count =
            self.axes.iter().fold(self.seed_count, |count, axis| count.saturating_mul(axis.labels.len() as u64));
        ensure!(
            (1..=MAX_RUN_COUNT).contains(&run_count),
            "the grid has {run_count} runs; expected 1 to {MAX_RUN_COUNT}"
        );
        let last_seed = self.first_seed.saturating_add(self.seed_count - 1);
        ensure!(last_seed <= i64::MAX as u64, "the last seed is {last_seed}; expected at most {}", i64::MAX);
        Ok(())
    }

    pub fn get_point_count(&self) -> usize {
        self.axes.iter().map(|axis| axis.labels.len()).product()
    }

    /// Returns the runs by seed and then by point, so that an interrupted sweep has whole seeds.
    pub fn list_runs(&self) -> Vec<Run> {
        let seeds = self.first_seed..self.first_seed + self.seed_count;
        seeds.flat_map(|seed| (0..self.get_point_count()).map(move |point_index| Run { point_index, seed })).collect()
    }

    /// Returns the index of `run` in [`Manifest::list_runs`].
    pub fn get_run_index(&self, run: Run) -> usize {
        (run.seed - self.first_seed) as usize * self.get_point_count() + run.point_index
    }

    /// Returns the index of the point's value on each axis. The last axis changes fastest.
    pub fn get_value_indices(&self, point_index: usize) -> Vec<usize> {
        let mut stride = self.get_point_count();
        let get_index = |axis: &Axis| {
            stride /= axis.labels.len();
            point_index / stride % axis.labels.len()
        };
        self.axes.iter().map(get_index).collect()
    }

    /// Returns the point that has the first value of the axis `axis_index`, and otherwise equals `point_index`. Returns
    /// `None` if that is `point_index` itself.
    pub fn get_baseline_index(&self, point_index: usize, axis_index: usize) -> Option<usize> {
        let stride: usize = self.axes[axis_index + 1..].iter().map(|axis| axis.labels.len()).product();
        let value_index = self.get_value_indices(point_index)[axis_index];
        (value_index > 0).then(|| point_index - value_index * stride)
    }

    pub fn get_labels(&self, point_index: usize) -> Vec<&str> {
        self.axes.iter().zip(self.get_value_indices(point_index)).map(|(axis, index)| &*axis.labels[index]).collect()
    }

    /// Returns text such as `a=1, b=2`.
    pub fn describe_point(&self, point_index: usize) -> String {
        let pairs = self.axes.iter().zip(self.get_labels(point_index));
        pairs.map(|(axis, label)| format!("{}={label}", axis.key)).collect::<Vec<_>>().join(", ")
    }
}

/// A varied key and the labels of its values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Axis {
    pub key: String,
    pub labels: Vec<String>,
}

/// One point of the grid with one seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub point_index: usize,
    pub seed: u64,
}

impl Run {
    /// Returns the name of the run's directory.
    pub fn get_name(&self) -> String {
        format!("point-{:03}-seed-{}", self.point_index, self.seed)
    }
}
