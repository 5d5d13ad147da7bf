//! Finishes an interrupted run by replaying it. Each recorded row is reproduced, or kept in a subdirectory.

use crate::{ENGINE_NAME, Error, Result, RunOptions, create_run_backend, read_scenario, run};
use slotsim_files::sync_path;
use slotsim_results::{
    CHECKPOINT_FILE, MANIFEST_FILE, NODES_CSV_FILE, RECORDING_FILE, REPLACEMENT_DIRECTORY, RunDirectory, RunState,
    SCENARIO_FILE, SLOTS_CSV_FILE, SLOTS_PARQUET_FILE, SUMMARY_FILE, SlotRow, Summary, TRACE_FILE, count_final_rows,
    get_build_id,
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
    finish_replacement(directory.get_path())?;
    if directory.read_manifest()?.state == RunState::Complete {
        return Ok(ResumeOutcome { summary: directory.read_summary()?, earlier_results: None });
    }
    let replay_path = directory.get_path().join(REPLAY_DIRECTORY);
    // A replay that was killed leaves its directory behind.
    add_path(ignore_absent(fs::remove_dir_all(&replay_path)), &replay_path)?;
    let scenario_text = directory.read_scenario_text()?;
    let replay = RunDirectory::create(Some(&replay_path), &manifest.scenario, ENGINE_NAME, &scenario_text)?;
    let result = replay_and_compare(directory, &replay, options);
    let removal = add_path(ignore_absent(fs::remove_dir_all(&replay_path)), &replay_path);
    result.and_then(|outcome| removal.map(|()| outcome))
}

fn replay_and_compare(directory: &RunDirectory, replay: &RunDirectory, options: RunOptions) -> Result<ResumeOutcome> {
    let path = directory.get_path();
    let earlier_rows: Vec<SlotRow> = if path.join(SLOTS_CSV_FILE).exists() { directory.read_rows()? } else { vec![] };
    let summary = run(&read_scenario(directory)?, replay, options)?;
    let (rows, is_complete) = (replay.read_rows()?, replay.read_manifest()?.state == RunState::Complete);
    let [earlier_final_count, final_count] = if rows.starts_with(&earlier_rows) {
        [earlier_rows.len(); 2]
    } else {
        [
            read_final_row_count(directory).unwrap_or(earlier_rows.len()),
            read_final_row_count(replay).unwrap_or(rows.len()),
        ]
    };
    // An interrupt explains a difference in an unfinished row only if the build is the same.
    let is_same_build = directory.read_manifest()?.is_from_build(get_build_id()?);
    let is_reproduced = |&(index, (earlier_row, row)): &(usize, (&SlotRow, &SlotRow))| {
        earlier_row == row
            || (is_same_build && index >= earlier_final_count.min(final_count) && have_equal_records(earlier_row, row))
    };
    let equal_count = earlier_rows.iter().zip(&rows).enumerate().take_while(is_reproduced).count();
    let mut earlier_results = None;
    if equal_count == earlier_rows.len() {
        if final_count >= earlier_final_count {
            replace_results(path, replay.get_path())?;
        }
    } else if equal_count < rows.len() || is_complete {
        let slot = equal_count as u64 + 1;
        if is_same_build {
            return Err(Error::ReplayMismatch { path: path.to_owned(), slot });
        }
        if is_complete {
            earlier_results = Some(EarlierResults { path: copy_results(path, replay.get_path())?, slot });
            replace_results(path, replay.get_path())?;
        }
    }
    Ok(ResumeOutcome { summary, earlier_results })
}

/// Returns `None` unless the recording shows an interrupt, without which every row must be reproduced in every column.
fn read_final_row_count(directory: &RunDirectory) -> Option<usize> {
    count_final_rows(directory, create_run_backend(directory).ok()?).ok()?
}

fn have_equal_records(left: &SlotRow, right: &SlotRow) -> bool {
    let get_record = |row: &SlotRow| (row.slot, row.outcome, row.block_id, row.builder, row.pre_state, row.post_state);
    get_record(left) == get_record(right)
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

/// The rename of the replay's directory commits the replacement, which a later `resume` finishes after a kill.
fn replace_results(path: &Path, replay_path: &Path) -> Result<()> {
    for name in RESULT_FILES.into_iter().filter(|name| !replay_path.join(name).exists()) {
        remove_file(path, name)?;
    }
    let target = path.join(REPLACEMENT_DIRECTORY);
    let result = sync_path(replay_path).and_then(|()| fs::rename(replay_path, &target));
    add_path(result.and_then(|()| sync_path(path)), &target)?;
    finish_replacement(path)
}

/// Moves the remaining files of a committed replacement into `path`.
fn finish_replacement(path: &Path) -> Result<()> {
    let source_path = path.join(REPLACEMENT_DIRECTORY);
    for name in RESULT_FILES.into_iter().filter(|name| source_path.join(name).exists()) {
        let target = path.join(name);
        // Syncing the directory keeps the order through a power failure.
        add_path(fs::rename(source_path.join(name), &target).and_then(|()| sync_path(path)), &target)?;
    }
    add_path(ignore_absent(fs::remove_dir_all(&source_path)), &source_path)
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
