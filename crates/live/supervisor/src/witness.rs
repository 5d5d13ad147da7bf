//! What a running process remembers of the log. It shows that the hosts were restored while that process ran.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::detector::SILENCE_TICKS;
use crate::generation::{Address, GenerationId};
use crate::summary::LogSummary;

/// The end of the committed prefix of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CommitPosition {
    /// The last one in the prefix.
    generation: GenerationId,
    generation_index: usize,
    length: usize,
}

impl CommitPosition {
    pub fn new(log: &LogSummary) -> Option<CommitPosition> {
        let length = log.committed_length;
        let &(generation_index, generation) = log.generation_ids.iter().rfind(|(index, _)| *index < length)?;
        Some(CommitPosition { generation, generation_index, length })
    }

    /// Returns whether `log` ends before this position. A log that has branched off earlier is another timeline instead.
    pub fn is_after(&self, log: &LogSummary) -> bool {
        log.length <= self.generation_index
            || (log.length < self.length && log.get_last_generation() == self.generation)
    }
}

/// The positions in the polls and reports that a host has received. Only through them does a `resume` learn of a standby, or
/// of a host that has joined after its copy of the log was made.
#[derive(Default)]
pub(crate) struct Witnesses(BTreeMap<Address, (CommitPosition, u64)>);

impl Witnesses {
    pub fn record_poll(&mut self, sender: Address, position: Option<CommitPosition>, tick: u64) {
        self.0.retain(|_, (_, polled_at)| tick - *polled_at < SILENCE_TICKS);
        self.0.extend(position.map(|position| (sender, (position, tick))));
    }

    /// Returns those of the processes that still poll, so that stopping one withdraws its position.
    pub fn list_positions(&self) -> Vec<(Address, CommitPosition)> {
        self.0.iter().map(|(&sender, &(position, _))| (sender, position)).collect()
    }
}
