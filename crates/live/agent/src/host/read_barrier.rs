//! Brings this host's copy of the input log up to date, by committing an entry and waiting until the copy has passed it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::{Condvar, Mutex};
use slotsim_input_log::LoggedInput;
use slotsim_supervisor::{Output, ProcessId};

#[derive(Default)]
pub struct ReadBarrier {
    process: ProcessId,
    submitted_number: AtomicU64,
    /// The highest sequence number of `process` that the copy has passed.
    applied_number: Mutex<u64>,
    applied_condition: Condvar,
}

impl ReadBarrier {
    pub fn new(process: ProcessId) -> ReadBarrier {
        ReadBarrier { process, ..ReadBarrier::default() }
    }

    /// Takes every output of the supervisor, after the copy has been updated with it.
    pub fn record_output(&self, output: &Output) {
        if let Output::ApplyInput(entry) = output
            && entry.process == self.process
            && let Ok(LoggedInput::ReadBarrier { sequence_number }) = LoggedInput::decode(&entry.data)
        {
            let mut applied_number = self.applied_number.lock();
            *applied_number = sequence_number.max(*applied_number);
            self.applied_condition.notify_all();
        }
    }

    /// Returns once the copy has every input that was committed before the call.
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
    fn barrier_ignores_earlier_barriers_and_those_of_other_processes() {
        let barrier = ReadBarrier::new(7);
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
