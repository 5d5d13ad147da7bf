//! Finishes an interrupted run from a checkpoint, or else by replaying it. Each recorded row is reproduced, or kept in a subdirectory.

use crate::{ENGINE_NAME, Error, Result, RunOptions, create_run_backend, create_setup, read_scenario_with_inputs, run};
use crate::{checkpoint_files::open_checkpoints, simulation::simulate};
use slotsim_checkpoint::{CHECKPOINT_DIRECTORY, Checkpoint};
use slotsim_files::sync_path;
use slotsim_input_log::{FILE_NAME as INPUT_LOG_FILE, InputLog};
use slotsim_results::{
    CHECKPOINT_FILE, FINAL_FILES, INITIAL_FILES, MANIFEST_FILE, REPLACEMENT_DIRECTORY, Recorder, RunDirectory,
    RunState, SCENARIO_FILE, SLOTS_CSV_FILE, SlotRow, Summary, count_final_rows, get_build_id,
};
use slotsim_scenario::DATA_FILES;
use std::{
    fs, io,
    path::{Path, PathBuf},
};

/// The subdirectory that holds the replay's files until they have been compared.
const REPLAY_DIRECTORY: &str = "replay.tmp";
const EARLIER_RESULTS_PREFIX: &str = "earlier-results";

/// The order in which the replay's files replace the run's: no row precedes its recording, and the manifest comes last.
fn iter_result_files() -> impl Iterator<Item = &'static str> {
    INITIAL_FILES.into_iter().chain([CHECKPOINT_FILE]).chain(FINAL_FILES).chain([MANIFEST_FILE])
}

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

/// Continues the run in `directory` from its latest intact checkpoint. Without one, it replays the run from its seed.
///
/// If a row of `slots.csv` replays differently and another build recorded it, the complete replay becomes the run's
/// result, and the earlier files move to a subdirectory. Within one build a difference is an error. After that error,
/// or an interrupt before every row is reproduced, the results are unchanged.
pub fn resume(directory: &RunDirectory, options: RunOptions) -> Result<ResumeOutcome> {
    let manifest = directory.read_manifest()?;
    if manifest.state == RunState::Complete {
        return Err(Error::AlreadyComplete(directory.get_path().to_owned()));
    }
    directory.verify_identity()?;
    finish_replacement(directory.get_path())?;
    if directory.read_manifest()?.state == RunState::Complete {
        return Ok(ResumeOutcome { summary: directory.read_summary()?, earlier_results: None });
    }
    if let Some(checkpoint) = find_checkpoint(directory)? {
        return Ok(ResumeOutcome { summary: continue_run(directory, checkpoint, options)?, earlier_results: None });
    }
    let replay_path = directory.get_path().join(REPLAY_DIRECTORY);
    let result = replay_and_compare(directory, &replay_path, options);
    directory.verify_identity()?;
    // An interrupted replay continues from its own checkpoints.
    if result.is_ok() && replay_path.join(CHECKPOINT_DIRECTORY).exists() {
        return result;
    }
    let removal = remove_directory(&replay_path);
    result.and_then(|outcome| removal.map(|()| outcome))
}

pub(crate) fn find_checkpoint(directory: &RunDirectory) -> Result<Option<Checkpoint>> {
    let reader = open_checkpoints(directory)?;
    Ok(reader.iter_checkpoints(u64::MAX).find(|checkpoint| reader.has_intact_files(checkpoint)))
}

/// Truncates the files of `directory` to `checkpoint`, and runs from there.
pub(crate) fn continue_run(
    directory: &RunDirectory,
    checkpoint: Checkpoint,
    mut options: RunOptions,
) -> Result<Summary> {
    let setup = create_setup(&read_scenario_with_inputs(directory)?, &mut options)?;
    let recorder = Recorder::reopen(directory, setup.create_recorder_options(), &checkpoint.files)?;
    Ok(simulate(&setup, recorder, Some(directory), Some(checkpoint.state), options)?.summary)
}

/// Runs the inputs of `directory` in `replay_path`, where an earlier replay may have left a checkpoint.
fn replay_run(directory: &RunDirectory, replay_path: &Path, options: RunOptions) -> Result<(RunDirectory, Summary)> {
    let (scenario_text, log) = (directory.read_scenario_text()?, InputLog::read_directory(directory.get_path())?);
    if let Ok(replay) = RunDirectory::open(replay_path)
        && replay.read_scenario_text().is_ok_and(|text| text == scenario_text)
        && InputLog::read_directory(replay_path).is_ok_and(|replay_log| replay_log == log)
        && let Some(checkpoint) = find_checkpoint(&replay)?
    {
        return continue_run(&replay, checkpoint, options).map(|summary| (replay, summary));
    }
    remove_directory(replay_path)?;
    let replay =
        RunDirectory::create(Some(replay_path), &directory.read_manifest()?.scenario, ENGINE_NAME, &scenario_text)?;
    // The replay's seal must describe the run's own file.
    let [log_path, copy_path] = [directory.get_path(), replay_path].map(|path| path.join(INPUT_LOG_FILE));
    add_path(ignore_absent(fs::copy(log_path, &copy_path).and_then(|_| sync_path(&copy_path))), &copy_path)?;
    run(&read_scenario_with_inputs(directory)?, &replay, options).map(|summary| (replay, summary))
}

fn replay_and_compare(directory: &RunDirectory, replay_path: &Path, options: RunOptions) -> Result<ResumeOutcome> {
    let path = directory.get_path();
    let earlier_rows: Vec<SlotRow> = if path.join(SLOTS_CSV_FILE).exists() { directory.read_rows()? } else { vec![] };
    let (replay, summary) = replay_run(directory, replay_path, options)?;
    let (rows, is_complete) = (replay.read_rows()?, replay.read_manifest()?.state == RunState::Complete);
    let [earlier_final_count, final_count] = if rows.starts_with(&earlier_rows) {
        [earlier_rows.len(); 2]
    } else {
        [
            read_final_row_count(directory).unwrap_or(earlier_rows.len()),
            read_final_row_count(&replay).unwrap_or(rows.len()),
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
    for name in iter_result_files().chain([SCENARIO_FILE, INPUT_LOG_FILE]).filter(|name| path.join(name).exists()) {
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
    // A replay reads the data files from the scenario, and makes no copies.
    let is_obsolete = |name: &&str| !replay_path.join(name).exists() && !DATA_FILES.contains(name);
    for name in iter_result_files().filter(is_obsolete) {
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
    let [source, target] = [&source_path, path].map(|path| path.join(CHECKPOINT_DIRECTORY));
    if source.exists() {
        remove_directory(&target)?;
        add_path(fs::rename(source, &target), &target)?;
    }
    for name in iter_result_files().filter(|name| source_path.join(name).exists()) {
        let target = path.join(name);
        // Syncing the directory keeps the order through a power failure.
        add_path(fs::rename(source_path.join(name), &target).and_then(|()| sync_path(path)), &target)?;
    }
    remove_directory(&source_path)
}

pub(crate) fn remove_directory(path: &Path) -> Result<()> {
    add_path(ignore_absent(fs::remove_dir_all(path)), path)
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
