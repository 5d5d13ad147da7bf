//! The points and runs of a sweep.

use crate::{Dimension, KeyUsage, columns::is_reserved_column, list_fixed_assignments};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use slotsim_scenario::{FileCache, Overrides, Scenario, Settings};
use slotsim_types::Digest;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// The version of `sweep.json` and of the tables.
pub(crate) const FORMAT_VERSION: u32 = 7;
pub const MAX_RUN_COUNT: u64 = 100_000;

pub struct GridOptions<'a> {
    /// A TOML file or a built-in name.
    pub scenario: &'a str,
    pub engine: &'a str,
    /// Apply to every run, before the varied keys. The seed is the first seed.
    pub overrides: Overrides,
    pub dimensions: Vec<Dimension>,
    pub seed_count: u64,
    /// The valid values of `protocol.voting_rule`.
    pub voting_rules: &'a [&'static str],
}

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
    /// For each point, a hash of its runs' `scenario.toml` without the seed; empty before format version 4.
    #[serde(default)]
    pub point_digests: Vec<Digest>,
    /// For each point, whether its scenario gives no cause for bursts of events; empty before format version 5.
    #[serde(default)]
    pub independent_slots: Vec<bool>,
    /// For each point, the seeds from which the faults of its first run select random nodes; empty before format version 6.
    #[serde(default)]
    pub selection_seeds: Vec<BTreeSet<u64>>,
    /// The digest of every point that the directory has had, by the number in the names of its runs. It is empty in a [`Grid`],
    /// and before format version 7, when that number was the point's index.
    #[serde(default)]
    pub directory_digests: Vec<Digest>,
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
    /// Returns the entry of [`Manifest::point_digests`] if `scenario_text` has this run's point and seed.
    pub(crate) fn compute_point_digest(&self, scenario_text: &str) -> Digest {
        let seed_line = format!("seed = {}", self.seed);
        let lines: Vec<_> = scenario_text.lines().filter(|line| *line != seed_line).collect();
        Digest::compute("slotsim/sweep-point", &lines)
    }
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

    /// Returns whether each of two points has a random selection of faulty nodes that the other lacks.
    pub(crate) fn are_faults_redrawn(&self, point_index: usize, baseline_index: usize) -> bool {
        let seeds = self.selection_seeds.get(point_index).zip(self.selection_seeds.get(baseline_index));
        seeds.is_some_and(|(left, right)| !left.is_subset(right) && !right.is_subset(left))
    }

    pub fn get_point_count(&self) -> usize {
        self.axes.iter().map(|axis| axis.labels.len()).product()
    }

    /// Returns the runs by seed and then by point, so that an interrupted sweep has whole seeds.
    pub fn list_runs(&self) -> Vec<Run> {
        let seeds = self.first_seed..self.first_seed + self.seed_count;
        seeds.flat_map(|seed| (0..self.get_point_count()).map(move |point_index| Run { point_index, seed })).collect()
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

    /// Returns text such as `a=1, b=2`, or the scenario's name if no key is varied.
    pub fn describe_point(&self, point_index: usize) -> String {
        if self.axes.is_empty() {
            return self.scenario.clone();
        }
        let pairs = self.axes.iter().zip(self.get_labels(point_index));
        pairs.map(|(axis, label)| format!("{}={label}", axis.key)).collect::<Vec<_>>().join(", ")
    }
}

/// A grid whose every point is a valid scenario.
pub struct Grid {
    manifest: Manifest,
    point_settings: Vec<Settings>,
    voting_rules: Vec<&'static str>,
}

impl Grid {
    /// Loads the scenario of every point, and validates it with every seed.
    pub fn new(options: GridOptions) -> Result<Grid> {
        check_keys(&options)?;
        let GridOptions { scenario, engine, overrides, dimensions, seed_count, voting_rules } = options;
        let create_axis = |dimension: &Dimension| Axis {
            key: dimension.key.clone(),
            labels: dimension.values.iter().map(|value| value.label.clone()).collect(),
        };
        let mut manifest = Manifest {
            format_version: FORMAT_VERSION,
            program_version: env!("CARGO_PKG_VERSION").into(),
            build_id: Some(slotsim_results::get_build_id()?),
            scenario: scenario.into(),
            engine: engine.into(),
            axes: dimensions.iter().map(create_axis).collect(),
            fixed_settings: list_fixed_settings(&overrides, &dimensions),
            first_seed: 0,
            seed_count,
            scenario_digest: Digest::default(),
            point_digests: Vec::new(),
            independent_slots: Vec::new(),
            selection_seeds: Vec::new(),
            directory_digests: Vec::new(),
        };
        manifest.check_size()?;
        let (mut point_settings, files) = (Vec::new(), FileCache::default());
        let mut key_usages = Vec::from_iter(dimensions.iter().map(KeyUsage::new));
        for point_index in 0..manifest.get_point_count() {
            let mut overrides = overrides.clone();
            for (dimension, index) in dimensions.iter().zip(manifest.get_value_indices(point_index)) {
                overrides.assignments.extend_from_slice(&dimension.values[index].assignments);
            }
            let scenario = Scenario::load_with_cache(scenario, &overrides, voting_rules, &files)
                .with_context(|| format!("in the runs with {}", manifest.describe_point(point_index)))?;
            for (axis_index, value_index) in manifest.get_value_indices(point_index).into_iter().enumerate() {
                let baseline_index = manifest.get_baseline_index(point_index, axis_index).unwrap_or(point_index);
                key_usages[axis_index].add_scenario(value_index, baseline_index, &scenario);
            }
            manifest.first_seed = scenario.get_settings().seed;
            manifest.scenario_digest =
                Digest::compute("slotsim/sweep", &(manifest.scenario_digest, scenario.to_toml()));
            let mut settings = scenario.get_settings().clone();
            point_settings.first().map_or(Ok(()), |first| settings.require_speedup(first))?;
            point_settings.last().inspect(|previous| settings.share_data_files(previous));
            manifest.independent_slots.push(settings.has_independent_slots());
            manifest.selection_seeds.push(scenario.get_fault_schedule().iter_selection_seeds().collect());
            point_settings.push(settings);
        }
        key_usages.iter().try_for_each(KeyUsage::check_keys)?;
        manifest.check_size()?;
        let mut grid = Grid { manifest, point_settings, voting_rules: voting_rules.into() };
        for point_index in 0..grid.point_settings.len() {
            let run = Run { point_index, seed: grid.manifest.first_seed };
            let digest = run.compute_point_digest(&grid.create_scenario(run)?.to_toml());
            grid.manifest.point_digests.push(digest);
        }
        grid.check_seeds(1)?;
        Ok(grid)
    }

    /// Validates every point with the added seeds. After an error the caller must set the previous count again.
    pub fn set_seed_count(&mut self, seed_count: u64) -> Result<()> {
        let previous_count = std::mem::replace(&mut self.manifest.seed_count, seed_count);
        self.manifest.check_size().and_then(|()| self.check_seeds(previous_count))
    }

    /// The seed places nodes in regions and classes and draws selections, so it can make a scenario invalid.
    fn check_seeds(&self, checked_count: u64) -> Result<()> {
        for run in
            self.manifest.list_runs().into_iter().filter(|run| run.seed >= self.manifest.first_seed + checked_count)
        {
            let describe_run =
                || format!("in the run with {}, seed {}", self.manifest.describe_point(run.point_index), run.seed);
            // A workload table is slow to parse, and its validity does not depend on the seed.
            let settings = Settings {
                seed: run.seed,
                workload: Default::default(),
                ..self.point_settings[run.point_index].clone()
            };
            if Scenario::from_settings(settings, &self.voting_rules).is_err() {
                self.create_scenario(run).with_context(describe_run)?;
            }
        }
        Ok(())
    }

    pub(crate) fn get_point_settings(&self, point_index: usize) -> &Settings {
        &self.point_settings[point_index]
    }

    /// Describes what was read from each data file of any point.
    pub fn describe_data_files(&self) -> BTreeSet<&str> {
        self.point_settings.iter().flat_map(|settings| &settings.data_files).map(|file| &*file.description).collect()
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn create_scenario(&self, run: Run) -> Result<Scenario> {
        let settings = Settings { seed: run.seed, ..self.point_settings[run.point_index].clone() };
        Ok(Scenario::from_settings(settings, &self.voting_rules)?)
    }

    /// Returns the number of slots that `run` simulates, `extra_slots` included.
    pub fn get_slot_count(&self, run: Run) -> u64 {
        let settings = &self.point_settings[run.point_index];
        settings.slots + settings.extra_slots
    }

    /// Returns a path that depends only on the points, the first seed and the build, so that a repeated command, also with
    /// more seeds, continues its sweep.
    pub fn get_default_path(&self) -> PathBuf {
        let manifest = Manifest { seed_count: 0, ..self.manifest.clone() };
        let text = serde_json::to_string(&manifest).expect("a manifest has only string keys");
        create_default_path(&manifest.scenario, "sweep", Digest::compute("slotsim/sweep-path", &text))
    }
}

/// Returns the path under `runs/` for the sweep or search with `digest`.
pub fn create_default_path(scenario_name: &str, kind: &str, digest: Digest) -> PathBuf {
    let stem = Path::new(scenario_name).file_stem().unwrap_or_default().to_string_lossy();
    let suffix = u32::from_be_bytes([digest.0[0], digest.0[1], digest.0[2], digest.0[3]]);
    Path::new("runs").join(format!("{stem}-{kind}-{suffix:08x}"))
}

fn list_fixed_settings(overrides: &Overrides, dimensions: &[Dimension]) -> Vec<String> {
    let slot_assignment = overrides.slots.map(|slot_count| format!("slots={slot_count}"));
    list_fixed_assignments(&overrides.assignments, dimensions).into_iter().chain(slot_assignment).collect()
}

/// Rejects keys that would unpair the seeds, repeat a column name, or be overridden by another option.
fn check_keys(options: &GridOptions) -> Result<()> {
    for (index, dimension @ Dimension { key, .. }) in options.dimensions.iter().enumerate() {
        let earlier_dimensions = &options.dimensions[..index];
        for assigned_key in dimension.list_assigned_keys() {
            ensure!(assigned_key != "seed", "--vary {key}: use --seeds N and --seed FIRST to vary the seed");
            ensure!(
                assigned_key != "slots" || options.overrides.slots.is_none(),
                "--vary {key} sets `slots`, which --slots would override"
            );
        }
        for other in earlier_dimensions {
            if let Some(assigned_key) = other.find_overriding_key(dimension) {
                anyhow::bail!("--vary {} and --vary {key} both set `{assigned_key}`", other.key);
            }
        }
        ensure!(earlier_dimensions.iter().all(|other| other.key != *key), "--vary {key} is given twice");
        let varied_keys = options.dimensions.iter().map(|dimension| &*dimension.key);
        ensure!(
            !is_reserved_column(key, varied_keys),
            "--vary {key}: `{key}` is the name of a result column; choose another"
        );
    }
    Ok(())
}
