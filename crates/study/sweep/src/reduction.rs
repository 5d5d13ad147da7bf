//! `--keep summary`: replaces the rows and the recording of a run by its measurements of [`METRICS`].

use crate::{METRICS, metrics::Measurement};
use anyhow::{Context, Result, ensure};
use slotsim_results::{
    LOCK_FILE, MANIFEST_FILE, METRICS_FILE, RunDirectory, SCENARIO_FILE, SUMMARY_FILE, Summary, replace_file,
};
use slotsim_scenario::Scenario;
use std::{collections::BTreeMap, fs, str::FromStr};

pub(crate) const EXIT_VIOLATED: u8 = 1;
const KEPT_FILES: [&str; 5] = [LOCK_FILE, MANIFEST_FILE, METRICS_FILE, SCENARIO_FILE, SUMMARY_FILE];
/// An upper estimate of the summary, whose histograms have a bounded number of bins.
const SUMMARY_BYTES: u64 = 400_000;
/// An upper estimate of `metrics.json`, which grows with each change between an event and its absence.
const METRICS_BYTES_PER_SLOT: u64 = 16;

/// The files that a study keeps of a run that violates nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retention {
    All,
    Summary,
}

impl FromStr for Retention {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Retention> {
        match text {
            "all" => Ok(Retention::All),
            "summary" => Ok(Retention::Summary),
            _ => anyhow::bail!("expected `all` or `summary`"),
        }
    }
}

impl Retention {
    /// Returns whether the run with `summary` keeps every file.
    pub fn keeps_files(self, summary: &Summary) -> bool {
        self == Retention::All || summary.get_exit_status() == EXIT_VIOLATED
    }
}

/// Stores the measurements of the finished run in `directory`, and returns the names of the files that it still needs.
pub(crate) fn reduce_files(directory: &RunDirectory, summary: &Summary) -> Result<&'static [&'static str]> {
    if !directory.is_reduced() {
        let measurements = METRICS.iter().zip(measure_rows(directory, summary)?);
        let measurements: BTreeMap<_, _> = measurements.map(|(metric, value)| (metric.name, value)).collect();
        let bytes = serde_json::to_vec(&measurements)?;
        directory.get_identity().write_pinned(|root| replace_file(&root.join(METRICS_FILE), &bytes))?;
    }
    Ok(&KEPT_FILES)
}

/// Returns whether [`reduce_files`] has run in `directory`, and every other file is removed.
pub(crate) fn has_only_kept_files(directory: &RunDirectory) -> bool {
    directory.is_reduced()
        && fs::read_dir(directory.get_path()).is_ok_and(|entries| entries.count() <= KEPT_FILES.len())
}

/// Returns the bytes of a reduced run of `scenario`.
pub fn estimate_reduced_bytes(scenario: &Scenario) -> u64 {
    SUMMARY_BYTES + scenario.to_toml().len() as u64 + METRICS_BYTES_PER_SLOT * scenario.get_settings().slots
}

/// Returns the run's measurement of each of [`METRICS`]. A reduced run lacks those that a later version has added.
pub(crate) fn read_measurements(directory: &RunDirectory, summary: &Summary) -> Result<Vec<Option<Measurement>>> {
    match measure_rows(directory, summary) {
        // The rows are tried first, because another process may reduce the run at any time.
        Err(_) if directory.is_reduced() => {
            let path = directory.get_path().join(METRICS_FILE);
            let read_file =
                || -> Result<BTreeMap<String, Option<Measurement>>> { Ok(serde_json::from_slice(&fs::read(&path)?)?) };
            let mut measurements = read_file().with_context(|| path.display().to_string())?;
            Ok(METRICS.iter().map(|metric| measurements.remove(metric.name).flatten()).collect())
        }
        result => result,
    }
}

fn measure_rows(directory: &RunDirectory, summary: &Summary) -> Result<Vec<Option<Measurement>>> {
    let rows = directory.read_rows()?;
    ensure!(
        rows.len() as u64 == summary.slot_count,
        "{} has {} rows; expected {}. Remove that directory and repeat the sweep",
        directory.get_path().display(),
        rows.len(),
        summary.slot_count
    );
    Ok(METRICS.iter().map(|metric| metric.measure_run(summary, &rows)).collect())
}
