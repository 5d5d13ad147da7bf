//! `fork`: a virtual run that equals another run before a slot.

use crate::replay::{ROW_DELAY_SLOTS, have_equal_history, require_reproducible};
use anyhow::Result;
use slotsim_input_log::{InputLog, LoggedInput};
use slotsim_results::{RunDirectory, SlotRow, Summary};
use slotsim_scenario::{FileCache, Scenario};
use slotsim_types::Slot;
use slotsim_virtual::{ENGINE_NAME, RunOptions};
use std::path::Path;

/// A validated fork that has not run.
pub struct Fork {
    source: RunDirectory,
    slot: u64,
    has_changes: bool,
    pub scenario: Scenario,
    fault_commands: InputLog,
}

impl Fork {
    /// `assignments` are `KEY=VALUE`, and their data files are read through `files`.
    pub fn new(
        source: RunDirectory,
        slot: u64,
        assignments: &[String],
        voting_rules: &[&str],
        files: &FileCache,
    ) -> Result<Fork> {
        let scenario = slotsim_virtual::read_scenario(&source)?.fork_at(slot, assignments, voting_rules, files)?;
        require_reproducible(&source, slot)?;
        // Transfers change only the ids and roots of a live run.
        let mut fault_commands = InputLog::read_directory(source.get_path())?;
        fault_commands.entries.retain(|entry| matches!(entry.input, LoggedInput::Fault { .. }));
        Ok(Fork { source, slot, has_changes: !assignments.is_empty(), scenario, fault_commands })
    }

    /// Creates `output`, or else a new directory under `runs/`, with the inputs of the fork.
    pub fn create_directory(&self, output: Option<&Path>) -> Result<RunDirectory> {
        let directory = RunDirectory::create(
            output,
            &self.source.read_manifest()?.scenario,
            ENGINE_NAME,
            &self.scenario.to_toml(),
        )?;
        if !self.fault_commands.entries.is_empty() {
            self.fault_commands.write_directory(directory.get_path())?;
        }
        Ok(directory)
    }

    /// `output` is the result of [`Fork::create_directory`].
    pub fn run_in(&self, output: &RunDirectory, options: RunOptions) -> slotsim_virtual::Result<Summary> {
        slotsim_virtual::fork(&self.source, Slot(self.slot), output, options)
    }

    /// Returns the first slot whose row in `output` differs from the source's, although no change can have affected it.
    pub fn find_differing_slot(&self, output: &RunDirectory) -> Result<Option<u64>> {
        let has_equal_ids = self.source.read_manifest()?.engine == ENGINE_NAME;
        let original_rows = self.source.read_rows()?;
        let is_equal_throughout = !self.has_changes && require_reproducible(&self.source, u64::MAX).is_ok();
        let end_slot = if is_equal_throughout { original_rows.len() as u64 + 1 } else { self.slot };
        let is_settled = |row: &SlotRow| row.saved_in_slot.is_some_and(|slot| slot + ROW_DELAY_SLOTS < end_slot);
        let mut pairs = original_rows.into_iter().zip(output.read_rows()?);
        let pair =
            pairs.find(|(original, row)| is_settled(original) && !have_equal_history(original, row, has_equal_ids));
        Ok(pair.map(|(original, _)| original.slot))
    }
}
