//! Keeps the API's view of the input log, which is the acknowledged part of this host's copy. A barrier brings that view up to
//! date, by committing an entry and waiting until the view has passed it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::{Condvar, Mutex};
use slotsim_clock::ClockTable;
use slotsim_input_log::LoggedInput;
use slotsim_supervisor::{Output, ProcessId};

pub struct ReadBarrier {
    process: ProcessId,
    table: Arc<ClockTable>,
    backlog: Mutex<Backlog>,
    submitted_number: AtomicU64,
    /// The highest sequence number of `process` that the view has passed.
    applied_number: Mutex<u64>,
    applied_condition: Condvar,
}

/// The inputs that the copy has, and the view lacks.
#[derive(Default)]
struct Backlog {
    /// These two count as [`Output::AcknowledgeInputs`] does.
    applied_count: usize,
    acknowledged_count: usize,
    /// Each with `applied_count` after it.
    inputs: VecDeque<(usize, LoggedInput)>,
}

impl ReadBarrier {
    pub fn new(process: ProcessId, table: Arc<ClockTable>) -> ReadBarrier {
        let (backlog, submitted_number, applied_number, applied_condition) = Default::default();
        ReadBarrier { process, table, backlog, submitted_number, applied_number, applied_condition }
    }

    /// Takes every output of the supervisor, after the copy has been updated with it.
    pub fn record_output(&self, output: &Output) {
        let Backlog { applied_count, acknowledged_count, inputs } = &mut *self.backlog.lock();
        match output {
            Output::ApplyInput(entry) => {
                *applied_count += usize::from(!entry.is_transient);
                let is_needed = |input: &_| entry.process == self.process || matches!(input, LoggedInput::Transfers(_));
                inputs.extend(LoggedInput::decode(&entry.data).ok().filter(is_needed).map(|it| (*applied_count, it)));
            }
            Output::AcknowledgeInputs(count) => *acknowledged_count = *count,
            _ => {}
        }
        while let Some((_, input)) = inputs.pop_front_if(|(count, _)| count <= acknowledged_count) {
            match input {
                LoggedInput::Transfers(_) => self.table.add_acknowledged_batches(1),
                LoggedInput::ReadBarrier { sequence_number } => {
                    let mut applied_number = self.applied_number.lock();
                    *applied_number = sequence_number.max(*applied_number);
                    self.applied_condition.notify_all();
                }
                _ => {}
            }
        }
    }

    /// Returns once the view has every input that was committed before the call.
    pub fn synchronize_log(
        &self,
        commit_input: impl FnOnce(LoggedInput) -> Result<()>,
        timeout: Duration,
    ) -> Result<()> {
        let deadline = Instant::now() + timeout;
        let sequence_number = self.submitted_number.fetch_add(1, Ordering::SeqCst) + 1;
        commit_input(LoggedInput::ReadBarrier { sequence_number })?;
        let mut applied_number = self.applied_number.lock();
        self.applied_condition.wait_while_until(&mut applied_number, |number| *number < sequence_number, deadline);
        ensure!(
            *applied_number >= sequence_number,
            "read barrier {sequence_number} was not applied within {timeout:?}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_supervisor::InputEntry;
    use slotsim_types::ProtocolTime;

    #[test]
    fn barrier_waits_for_the_acknowledgement_of_earlier_transfers() {
        let barrier = ReadBarrier::new(7, ClockTable::create().unwrap().into());
        let apply_input = |process, input: LoggedInput| {
            let (data, is_transient) = (input.encode().into(), matches!(input, LoggedInput::ReadBarrier { .. }));
            let entry = InputEntry { process, request_id: 0, time: ProtocolTime::ZERO, data, is_transient };
            barrier.record_output(&Output::ApplyInput(entry));
            Ok(())
        };
        (0..2).try_for_each(|_| apply_input(8, LoggedInput::Transfers([].into()))).unwrap();
        for count in 0..=2 {
            barrier.record_output(&Output::AcknowledgeInputs(count));
            let result = barrier.synchronize_log(|input| apply_input(7, input), Duration::ZERO);
            assert_eq!((barrier.table.get_acknowledged_batch_count(), result.is_ok()), (count as u64, count == 2));
        }
    }

    #[test]
    fn barrier_ignores_earlier_barriers_and_those_of_other_processes() {
        let barrier = ReadBarrier::new(7, ClockTable::create().unwrap().into());
        // The calls have the sequence numbers 1 to 3.
        for (process, sequence_number, expected) in [(8, 1, false), (7, 1, false), (7, 3, true)] {
            let data = LoggedInput::ReadBarrier { sequence_number }.encode().into();
            let commit_input = |_| {
                barrier.record_output(&Output::ApplyInput(InputEntry {
                    process,
                    request_id: 0,
                    time: ProtocolTime::ZERO,
                    data,
                    is_transient: true,
                }));
                Ok(())
            };
            assert_eq!(barrier.synchronize_log(commit_input, Duration::ZERO).is_ok(), expected);
        }
    }
}
