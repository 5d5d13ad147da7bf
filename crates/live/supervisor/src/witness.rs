//! What a running process remembers of the log. It shows that the hosts were restored while that process ran.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::detector::SILENCE_TICKS;
use crate::generation::{Address, GenerationId};
use crate::summary::LogSummary;

/// The end of the committed prefix of a log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CommitPosition {
    /// The last one in the prefix.
    generation: GenerationId,
    generation_index: usize,
    length: usize,
    /// All in the prefix.
    generation_ids: Vec<GenerationId>,
}

impl CommitPosition {
    pub fn new(log: &LogSummary) -> Option<CommitPosition> {
        let length = log.committed_length;
        let &(generation_index, generation) = log.generation_ids.iter().rfind(|(index, _)| *index < length)?;
        Some(CommitPosition { generation, generation_index, length, generation_ids: iter_committed_ids(log).collect() })
    }

    /// Returns whether `log` ends before this position. A log that has branched off earlier is another timeline instead.
    pub fn is_after(&self, log: &LogSummary) -> bool {
        let is_other_timeline = log.started_generation.as_ref().is_some_and(|started| {
            iter_committed_ids(log).any(|id| id == started.id) && !self.generation_ids.contains(&started.id)
        });
        (log.length <= self.generation_index && !is_other_timeline)
            || (log.length < self.length && log.get_last_generation() == self.generation)
    }
}

fn iter_committed_ids(log: &LogSummary) -> impl Iterator<Item = GenerationId> {
    log.generation_ids.iter().filter(|(index, _)| *index < log.committed_length).map(|&(_, id)| id)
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
        self.0.iter().map(|(&sender, (position, _))| (sender, position.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::generation::Generation;

    /// Returns a log of `length` entries. `generations` has the index and the random id of each of its generations.
    fn create_log(generations: &[(usize, u64)], length: usize, committed_length: usize) -> LogSummary {
        let generation_ids = Vec::from_iter(
            generations.iter().zip(1..).map(|(&(index, id), number)| (index, GenerationId { number, id })),
        );
        let started_generation =
            generation_ids.last().map(|&(_, id)| Arc::new(Generation { id, ..Default::default() }));
        LogSummary {
            length,
            committed_length,
            ballot: Default::default(),
            is_damaged: false,
            generation_ids,
            started_generation,
            later_generations: Vec::new(),
        }
    }

    #[test]
    fn position_is_after_an_old_copy_and_not_after_a_short_log_that_has_continued_it() {
        let position = CommitPosition::new(&create_log(&[(0, 1), (10, 2), (50, 3)], 60, 60)).unwrap();
        assert!(position.is_after(&create_log(&[(0, 1)], 10, 10)));
        assert!(position.is_after(&create_log(&[(0, 1), (10, 2)], 20, 20)));
        assert!(position.is_after(&create_log(&[(0, 1), (10, 9)], 12, 10)), "an attempt is no timeline");
        assert!(!position.is_after(&create_log(&[(0, 1), (10, 9)], 20, 20)));
    }
}
