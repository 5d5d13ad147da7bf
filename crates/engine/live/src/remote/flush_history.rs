//! The coordinator's copy of the nodes' flush positions. A restored snapshot of a host's file system takes the host's own
//! copy back with the stores, and leaves no other sign.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use slotsim_store::StorePosition;
use slotsim_types::{Nanos, NodeId};

use crate::layout::{Durability, Layout, read_json, write_checked_json};

/// Indexed by node.
pub type StorePositions = BTreeMap<u32, StorePosition>;

/// What one host has reported as durable.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FlushHistory {
    /// The host's process that reported `positions`.
    process_id: u64,
    positions: StorePositions,
    /// The stores that ended before those positions, each with the time at which the check records that.
    losses: Vec<(Nanos, NodeId)>,
    /// While its watermark was above the start of one of these and at most the end, the check lacked the host's entries from that
    /// start on. On the wall clock it passes a host that does not answer.
    #[serde(default)]
    event_gaps: Vec<Range<Nanos>>,
    /// The check has the losses before this time.
    #[serde(skip)]
    watermark: Nanos,
}

/// `flush-history.json`.
#[derive(Default, Serialize, Deserialize)]
pub struct FlushHistories {
    pub hosts: Vec<FlushHistory>,
}

impl FlushHistories {
    /// Continues evidence that ends at `watermark`. An unreadable file explains no missing record.
    pub fn read_file(layout: &Layout, watermark: Nanos) -> FlushHistories {
        let mut histories: FlushHistories =
            read_json(&layout.get_flush_history_path()).ok().flatten().unwrap_or_default();
        for history in &mut histories.hosts {
            history.watermark = watermark;
            history.event_gaps.retain(|gap| gap.start < watermark);
            history.event_gaps.iter_mut().for_each(|gap| gap.end = gap.end.min(watermark));
        }
        histories
    }

    /// Only a gap needs a sync, because earlier positions are still true bounds.
    pub fn write_file(&self, layout: &Layout) -> Result<()> {
        let has_gaps = self.hosts.iter().any(|history| !history.event_gaps.is_empty());
        let durability = if has_gaps { Durability::Synced } else { Durability::Unsynced };
        write_checked_json(&layout.get_flush_history_path(), self, durability)
    }
}

impl FlushHistory {
    /// Takes a report of the host's process `process_id`, at whose start the stores had `initial_log_ends`. If the process
    /// is new, the stores that lack a flush of the previous one are lost at `time`.
    pub fn record_report(
        &mut self,
        time: Nanos,
        process_id: u64,
        initial_log_ends: &StorePositions,
        positions: StorePositions,
    ) {
        // On the wall clock the check passes a host that does not answer.
        let time = time.max(self.watermark);
        if std::mem::replace(&mut self.process_id, process_id) != process_id {
            for (node, position) in std::mem::take(&mut self.positions) {
                self.losses
                    .extend(initial_log_ends.get(&node).filter(|&&end| end < position).map(|_| (time, NodeId(node))));
            }
        }
        self.positions.extend(positions);
    }

    /// Notes that the check has reached `watermark` with the host's entries before `end_time`.
    pub fn record_event_end(&mut self, end_time: Nanos, watermark: Nanos) {
        if end_time < watermark {
            self.event_gaps.pop_if(|gap| gap.start == end_time);
            self.event_gaps.push(end_time..watermark);
        }
    }

    /// Returns the time from which the check lacks the host's entries.
    pub fn get_event_end(&self) -> Nanos {
        self.event_gaps.iter().find(|gap| gap.end >= self.watermark).map_or(self.watermark, |gap| gap.start)
    }

    pub fn clear_positions(&mut self) {
        self.positions.clear();
    }

    /// Returns the losses before `watermark` that the check lacks.
    pub fn take_losses(&mut self, watermark: Nanos) -> Vec<(Nanos, NodeId)> {
        let times = std::mem::replace(&mut self.watermark, watermark)..watermark;
        self.losses.iter().copied().filter(|(time, _)| times.contains(time)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `history` as a later coordinator reads it.
    fn store_and_read(history: FlushHistory) -> FlushHistory {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        FlushHistories { hosts: vec![history] }.write_file(&layout).unwrap();
        FlushHistories::read_file(&layout, 0).hosts.remove(0)
    }

    fn create_history() -> FlushHistory {
        let mut history = FlushHistory::default();
        history.record_report(0, 1, &StorePositions::new(), [(0, (2, 100)), (1, (2, 100))].into());
        store_and_read(history)
    }

    #[test]
    fn store_that_lacks_one_reported_flush_is_lost_once() {
        let (mut history, log_ends) = (create_history(), [(0, (2, 99)), (1, (1, 500))].into());
        history.record_report(10, 1, &log_ends, StorePositions::new());
        history.record_report(20, 2, &log_ends, [(0, (3, 0))].into());
        let mut history = store_and_read(history);
        history.record_report(30, 2, &log_ends, StorePositions::new());
        assert_eq!([20, 21, 99].map(|watermark| history.take_losses(watermark).len()), [0, 2, 0]);
    }

    #[test]
    fn stalled_disk_or_omitted_flush_is_no_loss() {
        let mut history = create_history();
        history.record_report(1 << 40, 2, &[(0, (2, 100)), (1, (3, 0))].into(), StorePositions::new());
        assert_eq!(history.take_losses(Nanos::MAX), []);
    }

    #[test]
    fn later_coordinator_continues_with_the_first_entry_that_its_evidence_lacks() {
        let directory = tempfile::tempdir().unwrap();
        let (layout, mut history) = (Layout::new(directory.path()).unwrap(), FlushHistory::default());
        let steps = [(15, 10), (15, 20), (15, 30), (25, 40), (55, 50), (55, 60), (70, 70)];
        steps.iter().for_each(|&(end_time, watermark)| history.record_event_end(end_time, watermark));
        FlushHistories { hosts: vec![history] }.write_file(&layout).unwrap();
        for (end_time, watermark) in steps {
            assert_eq!(FlushHistories::read_file(&layout, watermark).hosts[0].get_event_end(), end_time.min(watermark));
        }
        // The gaps after the evidence are not those of its continuation.
        FlushHistories::read_file(&layout, 20).write_file(&layout).unwrap();
        for watermark in [30, 40, 60] {
            assert_eq!(FlushHistories::read_file(&layout, watermark).hosts[0].get_event_end(), watermark);
        }
    }
}
