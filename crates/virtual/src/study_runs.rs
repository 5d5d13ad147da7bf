//! The runs of sweeps and searches, which have checkpoints only until they are complete.

use crate::resume::{continue_run, find_checkpoint, remove_directory};
use crate::{CheckpointSchedule, Result, RunOptions, run};
use slotsim_checkpoint::CHECKPOINT_DIRECTORY;
use slotsim_results::{RunDirectory, RunState, Summary};
use slotsim_scenario::Scenario;

/// Like [`run`], with the checkpoints that [`resume_study_run`] needs.
pub fn start_study_run(scenario: &Scenario, directory: &RunDirectory, options: RunOptions) -> Result<Summary> {
    let summary = run(scenario, directory, RunOptions { checkpoints: CheckpointSchedule::Latest, ..options })?;
    remove_obsolete_checkpoints(directory).map(|()| summary)
}

/// Continues the unfinished run in `directory`. Returns `None` if it has no intact checkpoint, since a new run is then as fast.
pub fn resume_study_run(directory: &RunDirectory, options: RunOptions) -> Result<Option<Summary>> {
    let Some(checkpoint) = find_checkpoint(directory)? else { return Ok(None) };
    let summary =
        continue_run(directory, checkpoint, RunOptions { checkpoints: CheckpointSchedule::Latest, ..options })?;
    remove_obsolete_checkpoints(directory).map(|()| Some(summary))
}

fn remove_obsolete_checkpoints(directory: &RunDirectory) -> Result<()> {
    match directory.read_manifest()?.state {
        RunState::Complete => {
            remove_directory(&directory.get_identity().pin_directory()?.get_path().join(CHECKPOINT_DIRECTORY))
        }
        RunState::Incomplete => Ok(()),
    }
}
