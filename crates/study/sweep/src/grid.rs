//! Resolves the options of a sweep to a scenario for each point.

use crate::{
    Axis, Dimension, Manifest, Run, dimension::parse_key, manifest::FORMAT_VERSION, tables::is_reserved_column,
};
use anyhow::{Context, Result, ensure};
use slotsim_scenario::{Overrides, Scenario, Settings};
use slotsim_types::Digest;
use std::path::{Path, PathBuf};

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

/// A grid whose every point is a valid scenario.
pub struct Grid {
    manifest: Manifest,
    point_settings: Vec<Settings>,
    voting_rules: Vec<&'static str>,
}

impl Grid {
    /// Loads and validates the scenario of every point.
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
        };
        manifest.check_size()?;
        let mut point_settings = Vec::new();
        for point_index in 0..manifest.get_point_count() {
            let mut overrides = overrides.clone();
            for (dimension, index) in dimensions.iter().zip(manifest.get_value_indices(point_index)) {
                overrides.assignments.extend_from_slice(&dimension.values[index].assignments);
            }
            let scenario = Scenario::load(scenario, &overrides, voting_rules)
                .with_context(|| format!("in the runs with {}", manifest.describe_point(point_index)))?;
            manifest.first_seed = scenario.get_settings().seed;
            manifest.scenario_digest =
                Digest::compute("slotsim/sweep", &(manifest.scenario_digest, scenario.to_toml()));
            let mut settings = scenario.get_settings().clone();
            point_settings.last().inspect(|previous| settings.share_data_files(previous));
            point_settings.push(settings);
        }
        manifest.check_size()?;
        Ok(Grid { manifest, point_settings, voting_rules: voting_rules.into() })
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

    /// Returns a path that depends only on the grid and the build, so that repeating a command continues its sweep.
    pub fn get_default_path(&self) -> PathBuf {
        let stem = Path::new(&self.manifest.scenario).file_stem().unwrap_or_default().to_string_lossy();
        let text = serde_json::to_string(&self.manifest).expect("a manifest has only string keys");
        let digest = Digest::compute("slotsim/sweep-path", &text);
        let suffix = u32::from_be_bytes([digest.0[0], digest.0[1], digest.0[2], digest.0[3]]);
        Path::new("runs").join(format!("{stem}-sweep-{suffix:08x}"))
    }
}

/// Leaves out the assignments that a varied key overrides in every run.
fn list_fixed_settings(overrides: &Overrides, dimensions: &[Dimension]) -> Vec<String> {
    let is_fixed = |assignment: &&String| dimensions.iter().all(|dimension| dimension.key != parse_key(assignment));
    let slot_assignment = overrides.slots.map(|slot_count| format!("slots={slot_count}"));
    overrides.assignments.iter().filter(is_fixed).cloned().chain(slot_assignment).collect()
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
            if let Some(other) =
                earlier_dimensions.iter().find(|other| other.list_assigned_keys().contains(assigned_key))
            {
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
