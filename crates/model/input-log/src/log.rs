//! A whole log in memory.

use crate::entry::InputEntry;
use crate::error::InputLogError;
use crate::reader::InputLogReader;
use crate::writer::InputLogWriter;
use slotsim_scenario::{FaultCommand, Scenario, ScenarioError};
use slotsim_types::ProtocolTime;
use std::path::Path;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct InputLog {
    /// In the order of their commits.
    pub entries: Vec<InputEntry>,
}

impl InputLog {
    /// Reads the log of the run in `directory`. A run without the file has had no input.
    pub fn read_directory(directory: &Path) -> Result<InputLog, InputLogError> {
        let (mut reader, mut log) = (InputLogReader::open(directory), InputLog::default());
        while let Some(entries) = reader.read_entries()? {
            log.entries.extend(entries);
        }
        Ok(log)
    }

    /// Writes the log to `directory`, which has none yet.
    pub fn write_directory(&self, directory: &Path) -> Result<(), InputLogError> {
        InputLogWriter::open(directory)?.append_entries(&self.entries)
    }

    /// Returns the commands that change the faults of `scenario`. One that was committed too late to be valid has no effect.
    pub fn list_fault_commands(&self, scenario: &Scenario) -> Vec<FaultCommand> {
        let schedule = scenario.create_shared_fault_schedule();
        let commands = self.entries.iter().filter_map(InputEntry::to_fault_command);
        commands.filter(|command| schedule.apply_command(command).is_ok()).collect()
    }

    /// Returns `scenario` with the fault commands in its schedule.
    pub fn apply_to_scenario(&self, scenario: &Scenario) -> Result<Scenario, ScenarioError> {
        scenario.with_fault_commands(&self.list_fault_commands(scenario))
    }

    /// Returns the time of the first recorded failure. No engine can reproduce the run from then on.
    pub fn find_failure_time(&self) -> Option<ProtocolTime> {
        self.entries.iter().filter(|entry| entry.is_failure()).map(|entry| entry.time).min()
    }
}
