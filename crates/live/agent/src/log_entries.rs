//! Reads a whole event log.

use std::path::Path;

use slotsim_node::{EventLogError, EventLogReader, LogEntry};

const READ_ENTRY_LIMIT: usize = 1024;

/// Iterates over the readable entries of the event log at `path`.
pub fn iter_log_entries(path: &Path) -> impl Iterator<Item = LogEntry> + use<> {
    let mut reader = EventLogReader::new(path);
    let read_batch = move || match reader.read_entries(READ_ENTRY_LIMIT) {
        Err(EventLogError::Discontinuity { .. }) => Some(Vec::new()),
        result => result.ok().filter(|entries| !entries.is_empty()),
    };
    std::iter::from_fn(read_batch).flatten()
}
