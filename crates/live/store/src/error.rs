//! Errors of the store. Corrupt data is not an error: it is treated as absent (R4).

use slotsim_types::{Digest, NodeId, Slot};
use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot {operation} {}: {cause}", path.display())]
    Io { operation: &'static str, path: PathBuf, cause: Arc<io::Error> },
    #[error("{} has store format version {found}, expected version {expected} or earlier", path.display())]
    UnsupportedVersion { path: PathBuf, found: u32, expected: u32 },
    #[error(
        "{} belongs to node {found_node} of chain {found_chain}, expected node {expected_node} of chain {expected_chain}",
        path.display()
    )]
    WrongOwner {
        path: PathBuf,
        found_node: NodeId,
        found_chain: Box<Digest>,
        expected_node: NodeId,
        expected_chain: Box<Digest>,
    },
    #[error("the committed blocks are empty or do not extend the tip at slot {tip_slot}")]
    InvalidCommit { tip_slot: Slot },
    #[error("a replay that ended after {replayed_count} writes has not reproduced the {stored_count} writes in {}", path.display())]
    ReplayMismatch { path: PathBuf, stored_count: u64, replayed_count: u64 },
    #[error("the log or a snapshot in {} has changed since a fault stopped node {node}", path.display())]
    BrokenSeal { path: PathBuf, node: NodeId },
    #[error("the store is closed")]
    Closed,
}

impl StoreError {
    pub fn is_replay_mismatch(&self) -> bool {
        matches!(self, StoreError::ReplayMismatch { .. })
    }

    /// Returns whether a read needs a shard that is being rebuilt, so that the caller must repeat it.
    pub fn is_rebuild_pending(&self) -> bool {
        matches!(self, StoreError::Io { cause, .. } if cause.kind() == io::ErrorKind::WouldBlock)
    }
}

pub(crate) type Result<T, E = StoreError> = std::result::Result<T, E>;

pub(crate) trait IoContext<T> {
    /// Names the failed `operation` and its `path`.
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| StoreError::Io { operation, path: path.into(), cause: Arc::new(cause) })
    }
}

/// Maps "file not found" to `None`.
pub(crate) fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
