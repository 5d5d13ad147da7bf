//! The failures that a process reports, and which of them rule out another replay.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use slotsim_types::{NodeId, ProtocolTime};

/// A crash that repeats at the same bound is deterministic.
const MAX_CRASH_COUNT: u32 = 2;
/// Kills are independent of the replay, unless it exhausts the memory or hangs each time.
const MAX_KILL_COUNT: u32 = 16;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// A signal from outside has ended the node, or its store needs a replay. The log also has each `NodeFailed` as this.
    #[error("node {0} was killed")]
    NodeKilled(NodeId),
    #[error("node {0} timed out")]
    NodeHung(NodeId),
    /// The node has ended by itself, as by a panic.
    #[error("node {0} crashed")]
    NodeCrashed(NodeId),
    #[error("the replay differs: {0}")]
    ReplayDiffers(String),
    /// An intact part cannot be loaded.
    #[error("the replay failed: {0}")]
    ReplayFailed(String),
    /// The nodes may have handled inputs after the watermark in a wrong order.
    #[error("the guiding run differs")]
    ScheduleMismatch,
    /// An error such as a failed read or bind has ended the node. A restart from the disks would meet it too, so it never
    /// rules out a replay. The host stops the run if it lasts.
    #[error("node {0} failed")]
    NodeFailed(NodeId),
}

impl Failure {
    pub fn excludes_replay(&self) -> bool {
        matches!(self, Failure::ReplayDiffers(_) | Failure::ReplayFailed(_))
    }
}

#[derive(Default)]
pub(crate) struct FailureRecord {
    /// Those since the last start of a generation.
    pub failures: BTreeSet<Failure>,
    /// The number of generations that each has ended since the bound became `bound`.
    counts: BTreeMap<Failure, u32>,
    bound: ProtocolTime,
}

impl FailureRecord {
    pub fn record_failure(&mut self, failure: Failure, bound: ProtocolTime) {
        if std::mem::replace(&mut self.bound, bound) != bound {
            self.counts.clear();
        }
        if let Failure::NodeFailed(node) = failure {
            self.failures.insert(Failure::NodeKilled(node));
        } else if self.failures.insert(failure.clone()) {
            let limit = if matches!(failure, Failure::NodeCrashed(_)) { MAX_CRASH_COUNT } else { MAX_KILL_COUNT };
            let count = self.counts.entry(failure.clone()).or_default();
            *count += 1;
            if *count >= limit {
                self.failures.insert(Failure::ReplayFailed(format!("{failure} {count} times in a row")));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_kills_rule_out_the_replay_and_repeated_errors_do_not() {
        for (failure, expected) in [(Failure::NodeKilled(NodeId(1)), true), (Failure::NodeFailed(NodeId(1)), false)] {
            let mut record = FailureRecord::default();
            for _ in 0..MAX_KILL_COUNT {
                record.failures.clear();
                record.record_failure(failure.clone(), ProtocolTime::ZERO);
            }
            assert!(record.failures.contains(&Failure::NodeKilled(NodeId(1))));
            assert_eq!(record.failures.iter().any(|it| matches!(it, Failure::ReplayFailed(_))), expected);
        }
    }
}
