//! The findings about the files of a run.

use crate::directory::{MANIFEST_FILE, RECORDING_FILE, RunDirectory, RunState};
use slotsim_checker::{PromiseResult, ViolationKind};
use slotsim_types::Slot;

/// Compares the files of a run with its recording. A changed file violates agreement, and a missing one is missing data.
pub(super) struct FileCheck<'a> {
    pub directory: &'a RunDirectory,
    pub findings: &'a mut PromiseResult,
}

impl FileCheck<'_> {
    pub fn add_changed_file(&mut self, slot: Slot, name: &str, difference: impl std::fmt::Display) {
        self.findings.add_violation(
            ViolationKind::ChangedFile,
            slot,
            format!("{name} differs from the recording: {difference}"),
        );
    }

    pub fn add_missing_file(&mut self, cause: impl ToString) {
        self.findings.add_missing_data(Slot::GENESIS, cause.to_string());
    }

    /// A run that is killed between its seal and its last write of the manifest is incomplete, and so is a cut file.
    pub fn compare_state(&mut self, is_complete: bool) {
        match self.directory.read_manifest().map(|manifest| manifest.state == RunState::Complete) {
            Ok(is_marked_complete) if is_marked_complete == is_complete => {}
            Ok(true) => self.add_missing_file(format!("{MANIFEST_FILE} says complete, but {RECORDING_FILE} is not")),
            Ok(false) => self.add_missing_file(format!("{MANIFEST_FILE} says incomplete, but {RECORDING_FILE} is not")),
            Err(error) => self.add_missing_file(error),
        }
    }
}
