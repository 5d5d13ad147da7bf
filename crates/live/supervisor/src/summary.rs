//! The comparison of two copies of the replicated log.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::generation::{Generation, GenerationId};

/// The round, the priority and the id of a Paxos leader.
pub(crate) type BallotKey = (u32, u32, u64);

/// Describes a log well enough to compare it with another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    pub length: usize,
    pub committed_length: usize,
    pub ballot: BallotKey,
    pub is_damaged: bool,
    pub generation_ids: Vec<(usize, GenerationId)>,
    /// The last generation that has a `Start`.
    pub started_generation: Option<Arc<Generation>>,
    /// Those after it. Another log may show that one of them has started.
    pub later_generations: Vec<Arc<Generation>>,
}

impl LogSummary {
    /// Returns whether the committed prefixes differ. Within a generation they cannot, so its id and index suffice.
    pub fn conflicts_with(&self, other: &LogSummary) -> bool {
        !self.has_same_generations(other, self.committed_length.min(other.committed_length))
    }

    /// Returns whether this log, with its suffix, can contain all that `other` has committed.
    pub fn can_extend(&self, other: &LogSummary) -> bool {
        self.length >= other.committed_length && self.has_same_generations(other, other.committed_length)
    }

    fn has_same_generations(&self, other: &LogSummary, length: usize) -> bool {
        let is_in_prefix = |&&(index, _): &&(usize, GenerationId)| index < length;
        self.generation_ids.iter().take_while(is_in_prefix).eq(other.generation_ids.iter().take_while(is_in_prefix))
    }

    pub fn has_generation(&self, generation: GenerationId) -> bool {
        self.generation_ids.iter().rev().any(|&(_, id)| id == generation)
    }

    pub fn get_last_generation(&self) -> GenerationId {
        self.generation_ids.last().map(|&(_, id)| id).unwrap_or_default()
    }

    /// Among the logs of a majority, the one with the highest rank contains every committed entry.
    pub fn get_rank(&self) -> impl Ord + use<> {
        (self.get_last_generation(), self.ballot, self.length)
    }
}
