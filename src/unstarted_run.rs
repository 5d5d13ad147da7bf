//! Reuses the directory of a run that ended before it had the files that `resume` needs.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use slotsim_report::REPORT_FILE;
use slotsim_results::{
    Error, INITIAL_FILES, LOCK_FILE, MANIFEST_FILE, OutputLock, RunDirectory, RunState, SCENARIO_FILE, SLOTS_CSV_FILE,
    WORKING_DIRECTORY_NAME,
};

const BUNDLE_FILE: &str = "bundle.json";

/// The files that a run can write before its plan and its recording.
const SETUP_FILES: [&str; 11] = [
    SCENARIO_FILE,
    MANIFEST_FILE,
    REPORT_FILE,
    BUNDLE_FILE,
    "disk-probe",
    "launcher.json",
    "segments.json",
    "setup.json",
    "setup.json.tmp",
    "genesis.json",
    "plan.json.tmp",
];

/// Fails if `directory` holds one of `input_paths`, which [`claim_output_directory`] could take for a setup file.
pub fn refuse_inputs_in_directory(directory: &Path, input_paths: &[PathBuf]) -> Result<()> {
    let Ok(root) = directory.canonicalize() else { return Ok(()) };
    match input_paths.iter().any(|path| path.canonicalize().is_ok_and(|path| path.starts_with(&root))) {
        true => Err(Error::OutputNotEmpty(directory.into()).into()),
        false => Ok(()),
    }
}

/// Creates and locks `directory`, and removes the files of an unstarted run. Fails if it holds any other file.
pub fn claim_output_directory(directory: &Path) -> Result<OutputLock> {
    let (is_preexisting, format_path) = (directory.exists(), || directory.display().to_string());
    fs::create_dir_all(directory).with_context(format_path)?;
    let list_paths = || -> Result<_> {
        let paths = list_unstarted_files(directory).with_context(format_path)?;
        Ok(paths.ok_or_else(|| Error::OutputNotEmpty(directory.into()))?)
    };
    list_paths()?;
    let lock = OutputLock::acquire(directory).inspect_err(|error| {
        if !is_preexisting && !matches!(error, Error::InUse(_)) {
            _ = fs::remove_file(directory.join(LOCK_FILE));
            _ = fs::remove_dir(directory);
        }
    })?;
    // Another run may have used the directory since the first listing.
    list_paths()?.iter().try_for_each(fs::remove_file).with_context(format_path)?;
    Ok(lock)
}

/// Returns the files to remove, in order; `None` unless `directory` is empty or holds only an unstarted run.
fn list_unstarted_files(directory: &Path) -> io::Result<Option<Vec<PathBuf>>> {
    let manifest = RunDirectory::open(directory).and_then(|run| run.read_manifest());
    if manifest.is_ok_and(|manifest| manifest.state == RunState::Complete) {
        return Ok(None);
    }
    let lock_path = directory.join(LOCK_FILE);
    let mut paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    let has_lock = paths.contains(&lock_path) && fs::metadata(&lock_path)?.len() == 0;
    paths.retain(|path| !has_lock || (*path != lock_path && !path.ends_with(WORKING_DIRECTORY_NAME)));
    let matches_names = |path: &Path, names: &[&str]| {
        names.iter().any(|name| path.ends_with(name) || path.ends_with(format!("{name}.tmp")))
    };
    let has_no_rows = || {
        fs::read_to_string(directory.join(SLOTS_CSV_FILE))
            .map_or_else(|error| error.kind() == io::ErrorKind::NotFound, |text| text.lines().nth(1).is_none())
    };
    // A run on several hosts creates its first result files after its bundle and before its plan.
    let is_removable = |path: &PathBuf| {
        matches_names(path, &SETUP_FILES)
            || (matches_names(path, &INITIAL_FILES) && directory.join(BUNDLE_FILE).exists() && has_no_rows())
    };
    // The bundle outlasts the result files, so an interrupted removal leaves an unstarted run.
    paths.sort_by_key(|path| path.ends_with(BUNDLE_FILE));
    Ok(paths.iter().all(|path| has_lock && is_removable(path)).then_some(paths))
}
