//! The inputs of this process, from their submission to their acknowledgement.

use std::collections::{HashMap, VecDeque};
use std::sync::mpsc::{self, Receiver, Sender};

use anyhow::{Result, ensure};
use slotsim_supervisor::{Output, ProcessId};
use slotsim_types::ProtocolTime;

use crate::MAX_PENDING_INPUT_BYTES;

#[derive(Default)]
pub(crate) struct Submissions {
    count: u64,
    /// The size of each unanswered input and the channel for its time, by request id.
    pending: HashMap<u64, (usize, Sender<ProtocolTime>)>,
    /// The number of applied inputs of all processes, without the transient ones.
    applied_count: usize,
    /// Those of `pending` that are committed: `applied_count` after each, its request id and its time.
    committed: VecDeque<(usize, u64, ProtocolTime)>,
}

impl Submissions {
    /// Returns the request id of a new input, and the channel on which its time arrives.
    pub fn add_input(&mut self, length: usize) -> Result<(u64, Receiver<ProtocolTime>)> {
        let byte_count = length + self.pending.values().map(|(length, _)| length).sum::<usize>();
        ensure!(
            byte_count <= MAX_PENDING_INPUT_BYTES,
            "{byte_count} bytes of inputs would wait for the run's log, and the limit is {MAX_PENDING_INPUT_BYTES}"
        );
        let (sender, receiver) = mpsc::channel();
        self.count += 1;
        self.pending.insert(self.count, (length, sender));
        Ok((self.count, receiver))
    }

    /// Answers a transient input of `process` once it is committed, and any other once it is acknowledged.
    pub fn record_output(&mut self, output: &Output, process: ProcessId) {
        match output {
            Output::ApplyInput(input) => {
                self.applied_count += usize::from(!input.is_transient);
                if input.process == process && input.is_transient {
                    self.answer_request(input.request_id, input.time);
                } else if input.process == process {
                    self.committed.push_back((self.applied_count, input.request_id, input.time));
                }
            }
            Output::AcknowledgeInputs(count) => {
                while let Some((_, request_id, time)) = self.committed.pop_front_if(|(it, ..)| *it <= *count) {
                    self.answer_request(request_id, time);
                }
            }
            _ => {}
        }
    }

    fn answer_request(&mut self, request_id: u64, time: ProtocolTime) {
        self.pending.remove(&request_id).into_iter().for_each(|(_, waiter)| _ = waiter.send(time));
    }

    /// Ends every wait with an error.
    pub fn cancel_requests(&mut self) {
        self.pending.clear();
    }
}
