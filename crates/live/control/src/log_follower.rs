//! Applies the replicated log in one process, which is a host or the coordinator.

use std::sync::Arc;
use std::sync::mpsc::Receiver;

use anyhow::Result;
use slotsim_input_log::{InputEntry, LoggedInput};
use slotsim_scenario::{FaultSchedule, Scenario, SharedFaultSchedule};
use slotsim_supervisor::{Lineage, Output, Start};

use crate::input_copies::{InputCopies, MemoryCopy};
use crate::layout::Layout;
use crate::plan::{AppliedLog, Plan};
use slotsim_types::ProtocolTime;

/// One sync of the input log's file covers at most this many outputs.
const MAX_BATCH_OUTPUT_COUNT: usize = 4096;

/// An output of the supervisor, and the log after it if the plan needs that.
pub type AppliedOutput = (Output, Option<Arc<AppliedLog>>);

pub struct LogFollower {
    /// The directory whose input log this process writes. On one machine that is the job of the agent alone.
    layout: Option<Layout>,
    log: AppliedLog,
    schedule: SharedFaultSchedule,
    /// `None` until the first generation of this process has started.
    copies: Option<InputCopies>,
    memory_copy: MemoryCopy,
    unwritten_entries: Vec<InputEntry>,
    /// The failures of the lineage that the copies have.
    written_failure_count: usize,
}

/// Converts an entry of the replicated log to one of the input log. `schedule` has the commands of all earlier entries.
fn decode_input(entry: &slotsim_supervisor::InputEntry, schedule: &SharedFaultSchedule) -> Result<InputEntry> {
    let (mut time, mut input) = (entry.time, LoggedInput::decode(&entry.data)?);
    match &mut input {
        // The submitter cannot add the lead, because it depends on the time that the log chooses.
        LoggedInput::Fault { change, delay } => *delay += schedule.load().get_clock_lead(change, time),
        LoggedInput::NodeExit { exit_time, .. } => time = *exit_time,
        _ => {}
    }
    Ok(InputEntry { time, input })
}

/// Returns an entry for each generation that has restarted nodes after the start of the run.
fn list_failures(lineage: &Lineage) -> Vec<InputEntry> {
    let create_entry = |Start { time, restarted_hosts, losses, .. }: &Start| {
        let input = LoggedInput::Failure { lost_nodes: losses.keys().copied().collect() };
        (*time > ProtocolTime::ZERO && !(restarted_hosts.is_empty() && losses.is_empty()))
            .then_some(InputEntry { time: *time, input })
    };
    let restarts = lineage.generations.iter().filter(|(_, start)| start.get_replay().is_none());
    restarts.filter_map(|(_, start)| create_entry(start)).collect()
}

impl LogFollower {
    pub fn new(
        layout: Option<Layout>,
        memory_copy: MemoryCopy,
        scenario: &Scenario,
        plan: &Plan,
    ) -> Result<LogFollower> {
        let fault_commands =
            Vec::from_iter(plan.fault_commands.iter().take(plan.get_origin().fault_command_count).cloned());
        let schedule = scenario.create_shared_fault_schedule();
        fault_commands.iter().try_for_each(|command| schedule.apply_command(command))?;
        let log = AppliedLog { fault_commands, ..AppliedLog::default() };
        Ok(LogFollower {
            layout,
            log,
            schedule,
            copies: None,
            memory_copy,
            unwritten_entries: Vec::new(),
            written_failure_count: 0,
        })
    }

    /// Waits for the next outputs of the supervisor, and returns them once the input log has their inputs. Returns `None` when
    /// the supervisor has stopped. All queued inputs share one sync, so a slow disk makes batches larger and not the queue.
    pub fn receive_outputs(&mut self, outputs: &Receiver<Output>) -> Result<Option<Vec<AppliedOutput>>> {
        let Ok(first_output) = outputs.recv() else { return Ok(None) };
        let mut batch = Vec::new();
        for output in [first_output].into_iter().chain(outputs.try_iter()).take(MAX_BATCH_OUTPUT_COUNT) {
            // Its answer depends on the schedule as of that output.
            let is_last = matches!(output, Output::ListFaultyValidators { .. });
            let log = self.apply_output(&output)?;
            batch.push((output, log));
            if is_last {
                break;
            }
        }
        if let Some(copies) = &mut self.copies {
            copies.append_entries(&std::mem::take(&mut self.unwritten_entries))?;
        }
        Ok(Some(batch))
    }

    fn apply_output(&mut self, output: &Output) -> Result<Option<Arc<AppliedLog>>> {
        let has_changed = match output {
            Output::ApplyInput(entry) => {
                let entry = decode_input(entry, &self.schedule)?;
                // A command that was committed too late to be valid has no effect in any process.
                let command = entry.to_fault_command().filter(|command| self.schedule.apply_command(command).is_ok());
                let is_written = self.layout.is_some() && !matches!(entry.input, LoggedInput::ReadBarrier { .. });
                self.unwritten_entries.extend(is_written.then_some(entry));
                command.map(|command| self.log.fault_commands.push(command)).is_some()
            }
            Output::Start(lineage) => {
                self.log.lineage.clone_from(lineage);
                if self.layout.is_some() {
                    let failures = list_failures(lineage);
                    let written_count = std::mem::replace(&mut self.written_failure_count, failures.len());
                    self.unwritten_entries.extend(failures.into_iter().skip(written_count));
                }
                true
            }
            _ => false,
        };
        if let (None, Some(layout), Output::Start(_)) = (&self.copies, &self.layout, output) {
            let entries = std::mem::take(&mut self.unwritten_entries);
            self.copies = Some(InputCopies::create(self.memory_copy.clone(), layout.get_root(), &entries)?);
        }
        Ok((has_changed && !self.log.lineage.generations.is_empty()).then(|| Arc::new(self.log.clone())))
    }

    /// Returns the fault schedule as it would be after `pending_inputs`.
    pub fn predict_schedule(&self, pending_inputs: &[slotsim_supervisor::InputEntry]) -> Result<Arc<FaultSchedule>> {
        let schedule = SharedFaultSchedule::new(self.schedule.load().clone());
        for entry in pending_inputs {
            decode_input(entry, &schedule)?
                .to_fault_command()
                .iter()
                .for_each(|command| _ = schedule.apply_command(command));
        }
        Ok(schedule.load().clone())
    }
}

#[cfg(test)]
mod tests {
    use slotsim_input_log::{FILE_NAME, InputLogReader};

    use super::*;
    use crate::setup::parse_scenario;

    #[test]
    fn queued_inputs_share_one_append() {
        let (directory, (sender, outputs)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel());
        let (layout, scenario) = (Layout::new(directory.path()).unwrap(), parse_scenario("").unwrap());
        let mut follower =
            LogFollower::new(Some(layout), MemoryCopy::create().unwrap(), &scenario, &Plan::default()).unwrap();
        sender.send(Output::Start(Lineage::default())).unwrap();
        for request_id in 1..=100 {
            let (time, data) = (ProtocolTime::ZERO, LoggedInput::Transfers([].into()).encode().into());
            let input = slotsim_supervisor::InputEntry { process: 1, request_id, time, data, is_transient: false };
            sender.send(Output::ApplyInput(input)).unwrap();
            sender.send(Output::AcknowledgeInputs(request_id as usize)).unwrap();
        }
        drop(sender);
        while follower.receive_outputs(&outputs).unwrap().is_some() {}
        let mut reader = InputLogReader::follow(&directory.path().join(FILE_NAME));
        let frames = std::iter::from_fn(|| reader.read_entries().unwrap());
        assert_eq!(Vec::from_iter(frames.map(|entries| entries.len())), [100]);
    }
}
