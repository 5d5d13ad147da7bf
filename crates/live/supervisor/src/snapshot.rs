//! What replaces the start of the log. Its inputs move to an archive, which only the driver keeps.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::entry::InputEntry;
use crate::generation::Generation;
use crate::state::LogState;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub state: LogState,
    /// Each generation among the replaced entries, with its index.
    pub generations: Vec<(usize, Arc<Generation>)>,
}

/// A snapshot and some of its inputs. The recipient adopts it once it has all of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotBatch {
    pub snapshot: Arc<Snapshot>,
    pub first_input_index: usize,
    pub inputs: Vec<InputEntry>,
}

/// Where a process continues to fetch the committed part of another log.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FetchPosition {
    pub entry_index: usize,
    /// The index in the archive, if a snapshot has replaced that entry.
    pub input_index: usize,
}
