//! What a worker and the pool send to each other. Every request may be repeated.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::usage::{MachineTimes, ProcessTimes};

/// A random number that a worker process draws at its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct WorkerId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct AttemptId(pub u64);

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Phase {
    pub name: String,
    pub duration_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct AttemptStatus {
    /// In the unit of [`TaskOptions::size`](crate::TaskOptions::size).
    pub completed_size: u64,
    /// How often the attempt has reported progress.
    pub progress_count: u64,
    /// Those that have begun, in order.
    pub phases: Vec<Phase>,
    pub machine_times: MachineTimes,
    /// Known once the attempt has a result.
    pub process_times: Option<ProcessTimes>,
    /// Whether a pool has confirmed the result.
    pub is_uploaded: bool,
    /// Why the attempt has ended without a result.
    pub error: Option<String>,
}

/// The whole state of a worker. The answer lists every attempt that the worker should have.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Poll<T> {
    pub worker: WorkerId,
    /// For messages and tables only.
    pub name: String,
    /// How many attempts the worker runs at once.
    pub capacity: usize,
    pub attempts: Vec<(Assignment<T>, AttemptStatus)>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Assignment<T> {
    pub attempt: AttemptId,
    pub task: T,
}

impl<T> Assignment<T> {
    pub(crate) fn convert_task<U>(self, convert: impl FnOnce(T) -> io::Result<U>) -> io::Result<Assignment<U>> {
        Ok(Assignment { attempt: self.attempt, task: convert(self.task)? })
    }
}

/// The bytes of a result from `offset` on.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ResultChunk {
    pub attempt: AttemptId,
    pub offset: usize,
    pub bytes: Vec<u8>,
    /// The last chunk has it.
    pub final_status: Option<AttemptStatus>,
}

/// Why a pool has stopped.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Closure {
    /// The workers exit.
    Ended,
    /// A later pool may continue, so the workers that its owner has not started keep their attempts.
    Interrupted,
}

/// The assignments have encoded tasks.
pub(crate) type PollResponse = Result<Vec<Assignment<Vec<u8>>>, Closure>;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Request {
    /// Answered with a [`PollResponse`].
    Poll(Poll<Vec<u8>>),
    /// Answered with the `Vec<u8>` of the input that has this name.
    ReadInput(String),
    WriteResult(ResultChunk),
    /// The worker exits, because of `error` if there is one.
    Leave {
        worker: WorkerId,
        name: String,
        error: Option<String>,
    },
}
