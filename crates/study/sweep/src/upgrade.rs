//! Continues a sweep that another build left unfinished. Runs of two builds are never mixed, so all of them run again.

use crate::directory::{MANIFEST_FILE, RUNS_DIRECTORY, describe_difference};
use crate::{Manifest, SweepDirectory};
use anyhow::{Context, Result, ensure};
use slotsim_results::replace_file;
use std::fs;
use std::path::{Path, PathBuf};

const RESULT_NAMES: [&str; 9] = [
    RUNS_DIRECTORY,
    "runs.csv",
    "runs.parquet",
    "means.csv",
    "means.parquet",
    "differences.csv",
    "differences.parquet",
    "report.html",
    "report.js",
];

/// If `path` holds an unfinished sweep of another build with the options of `manifest`, moves that sweep into a
/// subdirectory, whose path it returns.
pub fn archive_earlier_sweep(path: &Path, manifest: &Manifest) -> Result<Option<PathBuf>> {
    let Some(directory) = open_earlier_sweep(path, manifest)? else { return Ok(None) };
    let _lock = directory.lock_files()?;
    // Another share may have archived it meanwhile.
    if open_earlier_sweep(path, manifest)?.is_none() {
        return Ok(None);
    }
    let unfinished_runs = directory.list_unfinished_runs(&directory.get_manifest().list_runs())?;
    if unfinished_runs.is_empty() {
        return Ok(None);
    }
    for run in unfinished_runs {
        ensure!(
            directory.try_lock_run(run)?.is_some(),
            "another build is still running the sweep in {}",
            path.display()
        );
    }
    // The manifest is written last, so an archive without one is that of an interrupted call.
    let mut archive_paths = (1..).map(|number| path.join(format!("earlier-results-{number}")));
    let archive_path = archive_paths.find(|path| !path.join(MANIFEST_FILE).exists()).expect("the range has no end");
    move_results(path, &archive_path).with_context(|| format!("cannot move results to {}", archive_path.display()))?;
    replace_file(&archive_path.join(MANIFEST_FILE), &fs::read(path.join(MANIFEST_FILE))?)?;
    replace_file(&path.join(MANIFEST_FILE), &serde_json::to_vec_pretty(manifest)?)?;
    Ok(Some(archive_path))
}

fn open_earlier_sweep(path: &Path, manifest: &Manifest) -> Result<Option<SweepDirectory>> {
    let directory = path.join(MANIFEST_FILE).exists().then(|| SweepDirectory::open(path)).transpose()?;
    Ok(directory.filter(|directory| {
        let stored = directory.get_manifest();
        // The digests cover the defaults, which differ between versions.
        let has_same_scenario = match stored.program_version == manifest.program_version {
            true => stored.scenario_digest == manifest.scenario_digest,
            false => Path::new(&stored.scenario).file_name() == Path::new(&manifest.scenario).file_name(),
        };
        let Manifest { program_version, build_id, scenario_digest, .. } = manifest.clone();
        let upgraded = Manifest { program_version, build_id, scenario_digest, ..stored.clone() };
        has_same_scenario
            && stored.build_id != build_id
            && (stored.format_version < 3 || stored.fixed_settings == manifest.fixed_settings)
            && describe_difference(&upgraded, manifest).is_none()
    }))
}

fn move_results(path: &Path, archive_path: &Path) -> std::io::Result<()> {
    fs::create_dir_all(archive_path)?;
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if RESULT_NAMES.iter().any(|&name| entry.file_name() == name) {
            fs::rename(entry.path(), archive_path.join(entry.file_name()))?;
        }
    }
    Ok(())
}
