//! `fork`: a virtual run that equals another run before a slot.

use crate::replay::{find_completion_slot, have_equal_history, require_reproducible};
use anyhow::{Result, bail};
use slotsim_input_log::{InputEntry, InputLog};
use slotsim_results::{RunDirectory, SlotRow, Summary, replace_file};
use slotsim_scenario::{DATA_FILES, FileCache, Scenario};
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

/// Returns the commands of `log` that took effect in a run of `source`, before the end of `fork`. Fails if one does not fit `fork`.
fn select_fault_commands(log: InputLog, source: &Scenario, fork: &Scenario) -> Result<InputLog> {
    let [source_schedule, schedule] = [source, fork].map(Scenario::create_shared_fault_schedule);
    let (config, mut entries) = (fork.create_config(Default::default()), Vec::new());
    for entry in log.entries {
        let Some(command) = entry.to_fault_command().filter(|it| source_schedule.apply_command(it).is_ok()) else {
            continue;
        };
        let slot = config.get_slot_at(command.time);
        match schedule.apply_command(&command) {
            Ok(()) => entries.push(entry),
            Err(_) if slot.0 > fork.get_slot_count() => {}
            Err(error) => bail!("the `slotsim fault` command of slot {slot} does not fit the fork's settings: {error}"),
        }
    }
    Ok(InputLog { entries })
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
        let source_scenario = slotsim_virtual::read_scenario(&source)?;
        let scenario = source_scenario.fork_at(slot, assignments, voting_rules, files)?;
        require_reproducible(&source, slot)?;
        // Transfers change only the ids and roots of a live run.
        let fault_commands =
            select_fault_commands(InputLog::read_directory(source.get_path())?, &source_scenario, &scenario)?;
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
        for name in DATA_FILES {
            let (source_path, path) = (self.source.get_path().join(name), directory.get_path().join(name));
            match self.scenario.get_settings().data_files.iter().find(|file| file.name == name) {
                Some(file) => replace_file(&path, &file.bytes)?,
                None if source_path.exists() => replace_file(&path, &std::fs::read(source_path)?)?,
                None => {}
            }
        }
        Ok(directory)
    }

    /// `output` is the result of [`Fork::create_directory`].
    pub fn run_in(&self, output: &RunDirectory, options: RunOptions) -> slotsim_virtual::Result<Summary> {
        slotsim_virtual::fork(&self.source, Slot(self.slot), output, options)
    }

    /// Returns the first slot of true time in which a node's clock can show the slot of the fork.
    fn find_first_changed_slot(&self) -> Result<u64> {
        let commands = Vec::from_iter(self.fault_commands.entries.iter().filter_map(InputEntry::to_fault_command));
        let (scenario, slot) = (self.scenario.with_fault_commands(&commands)?, Slot(self.slot));
        let max_offset = scenario.get_fault_schedule().get_clock_offset_bound(slot);
        Ok(self.slot.saturating_sub((max_offset as u64).div_ceil(scenario.get_settings().timing.slot.0 as u64)))
    }

    /// Returns the first slot whose row in `output` differs from the source's, although no change can have affected it.
    pub fn find_differing_slot(&self, output: &RunDirectory) -> Result<Option<u64>> {
        let has_equal_ids = self.source.read_manifest()?.engine == ENGINE_NAME;
        let original_rows = self.source.read_rows()?;
        let is_equal_throughout = !self.has_changes && require_reproducible(&self.source, u64::MAX).is_ok();
        let end_slot =
            if is_equal_throughout { original_rows.len() as u64 + 1 } else { self.find_first_changed_slot()? };
        let is_settled = |row: &SlotRow| find_completion_slot(row).is_some_and(|slot| slot < end_slot);
        let mut pairs = original_rows.into_iter().zip(output.read_rows()?);
        let pair =
            pairs.find(|(original, row)| is_settled(original) && !have_equal_history(original, row, has_equal_ids));
        Ok(pair.map(|(original, _)| original.slot))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_input_log::LoggedInput;
    use slotsim_scenario::FaultChange;
    use slotsim_types::ProtocolTime;

    #[test]
    fn fork_of_another_length_has_the_commands_of_its_source_or_is_refused() {
        let change = FaultChange::parse_add("withhold-proof", &["slots=8-26".into()]).unwrap();
        let entry = InputEntry {
            time: ProtocolTime::from_nanos(6 * slotsim_types::SECOND),
            input: LoggedInput::Fault { change, delay: 0 },
        };
        for (slot_counts, expected_count) in
            [([40, 30], Some(1)), ([40, 25], None), ([40, 4], Some(0)), ([25, 40], Some(0))]
        {
            let [source, fork] = slot_counts.map(|count| {
                Scenario::parse("test", &format!("slots = {count}"), &Default::default(), &["view-merge"]).unwrap()
            });
            let log = select_fault_commands(InputLog { entries: vec![entry.clone()] }, &source, &fork);
            assert_eq!(log.ok().map(|log| log.entries.len()), expected_count, "{slot_counts:?}");
        }
    }
}
