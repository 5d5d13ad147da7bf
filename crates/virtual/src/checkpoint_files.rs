//! The checkpoints in the directory of a virtual run.

use crate::error::Result;
use slotsim_checkpoint::{CHECKPOINT_DIRECTORY, CheckpointReader, CheckpointWriter, FilePrefix, Identity};
use slotsim_console::eprintln;
use slotsim_input_log::InputLog;
use slotsim_results::{RunDirectory, get_build_id};
use slotsim_state::SavedState;
use slotsim_types::{Digest, Slot};
use std::{sync::mpsc, thread};

/// Hashes everything of which the run in `directory` is a function.
fn compute_identity(directory: &RunDirectory) -> Result<Identity> {
    let log = InputLog::read_directory(directory.get_path())?;
    let inputs: Vec<_> = log.entries.iter().map(|entry| (entry.time, entry.input.encode())).collect();
    Ok(Digest::compute("slotsim/virtual/checkpoint", &(get_build_id()?, directory.read_scenario_text()?, inputs)).0)
}

pub fn open_checkpoints(directory: &RunDirectory) -> Result<CheckpointReader> {
    Ok(CheckpointReader::new(directory.get_path(), compute_identity(directory)?))
}

/// The first slot that has not been simulated, the state, and the prefix of each output file.
pub type WriteRequest = (Slot, SavedState, Vec<FilePrefix>);

/// Starts a thread that writes the checkpoints after `start_slot`, until the result is dropped. A send waits for the previous
/// write. A run needs no checkpoint, so a failed write only causes a warning.
pub fn spawn_writer<'scope>(
    scope: &'scope thread::Scope<'scope, '_>,
    directory: &RunDirectory,
    start_slot: Slot,
    max_total_bytes: u64,
) -> Result<mpsc::SyncSender<WriteRequest>> {
    let pinned_directory = directory.get_identity().pin_directory()?;
    let mut writer = CheckpointWriter::new(
        &pinned_directory.get_path(),
        compute_identity(directory)?,
        start_slot.0,
        max_total_bytes,
    );
    let (sender, requests) = mpsc::sync_channel::<WriteRequest>(0);
    let (path, mut has_warned) = (directory.get_path().join(CHECKPOINT_DIRECTORY), false);
    let directory = directory.clone();
    scope.spawn(move || {
        for (slot, state, files) in requests {
            pinned_directory.reopen_working_directory();
            // The recorder reports a replaced directory.
            if directory.verify_identity().is_ok()
                && let Err(error) = writer.write_checkpoint(slot.0, state, files)
                && !std::mem::replace(&mut has_warned, true)
            {
                eprintln!("warning: cannot write the checkpoint of slot {slot} to {}: {error}", path.display());
            }
        }
    });
    Ok(sender)
}
