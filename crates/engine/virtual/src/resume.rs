//! Finishes an interrupted run by replaying it. Each recorded row is reproduced, or kept in a subdirectory.

use crate::{ENGINE_NAME, Error, Result, RunOptions, read_scenario, run};
use slotsim_files::sync_path;
use slotsim_results::{
    CHECKPOINT_FILE, MANIFEST_FILE, NODES_CSV_FILE, RECORDING_FILE, RunDirectory, RunState, SCENARIO_FILE,
    SLOTS_CSV_FILE, SLOTS_PARQUET_FILE, SUMMARY_FILE, SlotRow, Summary, TRACE_FILE, get_build_id,
};
use std::{
    fs, io,
    path::{Path, PathBuf},
};

/// The subdirectory that holds the replay's files until they have been compared.
const REPLAY_DIRECTORY: &str = "replay.tmp";
const EARLIER_RESULTS_PREFIX: &str = "earlier-results";

/// The order in which the replay's files replace the run's: no row precedes its recording, and the manifest comes last.
const RESULT_FILES: [&str; 8] = [
    RECORDING_FILE,
    CHECKPOINT_FILE,
    TRACE_FILE,
    SLOTS_CSV_FILE,
    SLOTS_PARQUET_FILE,
    NODES_CSV_FILE,
    SUMMARY_FILE,
    MANIFEST_FILE,
];

/// The result of [`resume`].
#[derive(Debug)]
pub struct ResumeOutcome {
    pub summary: Summary,
    pub earlier_results: Option<EarlierResults>,
}

/// The results of another build of the program, which this build did not reproduce.
#[derive(Debug)]
pub struct EarlierResults {
    /// The run directory that now holds them.
    pub path: PathBuf,
    /// The first slot whose row differs.
    pub slot: u64,
}

/// Replays the run in `directory` from its seed.
///
/// If a row of `slots.csv` replays differently and another build recorded it, the complete replay becomes the run's
/// result, and the earlier files move to a subdirectory. Within one build a difference is an error. After that error,
/// or an interrupt before every row is reproduced, the directory is unchanged.
pub fn resume(directory: &RunDirectory, options: RunOptions) -> Result<ResumeOutcome> {
    let manifest = directory.read_manifest()?;
    if manifest.state == RunState::Complete {
        return Err(Error::AlreadyComplete(directory.get_path().to_owned()));
    }
    let replay_path = directory.get_path().join(REPLAY_DIRECTORY);
    // A replay that was killed leaves its directory behind.
    add_path(ignore_absent(fs::remove_dir_all(&replay_path)), &replay_path)?;
    let scenario_text = directory.read_scenario_text()?;
    let replay = RunDirectory::create(Some(&replay_path), &manifest.scenario, ENGINE_NAME, &scenario_text)?;
    let result = replay_and_compare(directory, &replay, options);
    let removal = add_path(fs::remove_dir_all(&replay_path), &replay_path);
    result.and_then(|outcome| removal.map(|()| outcome))
}

fn replay_and_compare(directory: &RunDirectory, replay: &RunDirectory, options: RunOptions) -> Result<ResumeOutcome> {
    let path = directory.get_path();
    let earlier_rows: Vec<SlotRow> = if path.join(SLOTS_CSV_FILE).exists() { directory.read_rows()? } else { vec![] };
    let summary = run(&read_scenario(directory)?, replay, options)?;
    let (rows, is_complete) = (replay.read_rows()?, replay.read_manifest()?.state == RunState::Complete);
    let equal_count = earlier_rows.iter().zip(&rows).take_while(|(earlier_row, row)| earlier_row == row).count();
    let mut earlier_results = None;
    if equal_count == earlier_rows.len() {
        replace_results(path, replay.get_path())?;
    } else if equal_count < rows.len() || is_complete {
        let slot = equal_count as u64 + 1;
        if directory.read_manifest()?.is_from_build(get_build_id()?) {
            return Err(Error::ReplayMismatch { path: path.to_owned(), slot });
        }
        if is_complete {
            earlier_results = Some(EarlierResults { path: copy_results(path, replay.get_path())?, slot });
            // Without rows, a run that is killed during the replacement resumes like one that has just started.
            remove_file(path, SLOTS_CSV_FILE)?;
            replace_results(path, replay.get_path())?;
        }
    }
    Ok(ResumeOutcome { summary, earlier_results })
}

/// Copies the run in `path` durably to a new subdirectory, which appears only once it is complete, and returns that.
fn copy_results(path: &Path, temporary_parent: &Path) -> Result<PathBuf> {
    let temporary_path = temporary_parent.join(EARLIER_RESULTS_PREFIX);
    add_path(fs::create_dir(&temporary_path), &temporary_path)?;
    for name in RESULT_FILES.into_iter().chain([SCENARIO_FILE]).filter(|name| path.join(name).exists()) {
        let target = temporary_path.join(name);
        add_path(fs::copy(path.join(name), &target).and_then(|_| sync_path(&target)), &target)?;
    }
    let get_target = |number: usize| path.join(format!("{EARLIER_RESULTS_PREFIX}-{number}"));
    let target = get_target(1 + (1..).take_while(|&number| get_target(number).exists()).count());
    let result = sync_path(&temporary_path).and_then(|()| fs::rename(&temporary_path, &target));
    add_path(result.and_then(|()| sync_path(path)), &target)?;
    Ok(target)
}

fn replace_results(path: &Path, replay_path: &Path) -> Result<()> {
    for name in RESULT_FILES {
        let (source, target) = (replay_path.join(name), path.join(name));
        if source.exists() {
            // Syncing the directory keeps the order through a power failure.
            add_path(fs::rename(source, &target).and_then(|()| sync_path(path)), &target)?;
        } else {
            remove_file(path, name)?;
        }
    }
    Ok(())
}

fn remove_file(directory_path: &Path, name: &str) -> Result<()> {
    let path = directory_path.join(name);
    add_path(ignore_absent(fs::remove_file(&path)).and_then(|()| sync_path(directory_path)), &path)
}

fn ignore_absent(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn add_path(result: io::Result<()>, path: &Path) -> Result<()> {
    result.map_err(|source| Error::File { path: path.to_owned(), source })
}
