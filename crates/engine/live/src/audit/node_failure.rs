//! Tells from its event log whether a node is down after an unplanned exit, as after a failure of its disk.

use std::path::PathBuf;

use parking_lot::Mutex;
use slotsim_node::LogItem;
use slotsim_results::{FailureKind, Measurement};

use crate::stored_data::iter_log_entries;

pub struct NodeFailureDetector {
    event_log: PathBuf,
    /// The length of the log when it was last decoded, and the result.
    cache: Mutex<(u64, bool)>,
}

impl NodeFailureDetector {
    pub fn new(event_log: PathBuf) -> NodeFailureDetector {
        NodeFailureDetector { event_log, cache: Mutex::default() }
    }

    pub fn has_failed(&self) -> bool {
        let Ok(metadata) = self.event_log.metadata() else { return false };
        let mut cache = self.cache.lock();
        if cache.0 != metadata.len() {
            let has_failed = matches!(
                iter_log_entries(&self.event_log).last().map(|entry| entry.item),
                Some(LogItem::Measurement(Measurement::UnplannedFailure { kind: FailureKind::NodeExit, .. }))
            );
            *cache = (metadata.len(), has_failed);
        }
        cache.1
    }
}
