//! Tells from its event log whether a node is down after an unplanned exit or a fault, as after a failure of its disk.

use std::path::PathBuf;

use parking_lot::Mutex;
use slotsim_node::LogItem;
use slotsim_results::{FailureKind, Measurement};

use crate::log_entries::iter_log_entries;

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
            let has_failed = is_down_by_exit_or_fault(iter_log_entries(&self.event_log).map(|entry| entry.item));
            *cache = (metadata.len(), has_failed);
        }
        cache.1
    }
}

/// An outage that began with the end of the host or of the run says nothing about the node's disk, and does not count.
fn is_down_by_exit_or_fault(items: impl Iterator<Item = LogItem>) -> bool {
    let (mut items, mut is_down) = (items.peekable(), false);
    while let Some(item) = items.next() {
        match (item, items.peek()) {
            (LogItem::Event(_), _) => is_down = false,
            (
                LogItem::Measurement(Measurement::NodeDown(_)),
                Some(LogItem::Measurement(Measurement::UnplannedFailure { .. })),
            ) => {}
            (
                LogItem::Measurement(
                    Measurement::NodeDown(_) | Measurement::UnplannedFailure { kind: FailureKind::NodeExit, .. },
                ),
                _,
            ) => is_down = true,
            _ => {}
        }
    }
    is_down
}

#[cfg(test)]
mod tests {
    use slotsim_types::{Event, NodeId, Slot};

    use super::*;

    #[test]
    fn store_is_optional_from_an_exit_or_a_fault_until_the_next_start() {
        let start = LogItem::Event(Event::Started { saved_slot: Slot(0), is_restart: true });
        let down = LogItem::Measurement(Measurement::NodeDown(NodeId(0)));
        let [exit, resume] = [FailureKind::NodeExit, FailureKind::Resume].map(|kind| {
            LogItem::Measurement(Measurement::UnplannedFailure { kind, node: None, host: None, wall_time_lost: 0 })
        });
        for (items, expected) in [
            (vec![&start, &down], true),
            (vec![&start, &down, &exit], true),
            (vec![&start, &down, &down, &resume], true),
            (vec![&start, &down, &resume], false),
            (vec![&start, &down, &start], false),
            (vec![&start], false),
        ] {
            assert_eq!(is_down_by_exit_or_fault(items.iter().copied().cloned()), expected, "{items:?}");
        }
    }
}
