//! The coordinator's copy of the nodes' flush positions. A restored snapshot of a host's file system takes the host's own
//! copy back with the stores, and leaves no other sign.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use slotsim_control::layout::{Durability, Layout, read_json, write_checked_json};
use slotsim_store::StorePosition;
use slotsim_types::{Nanos, NodeId};

/// Indexed by node.
pub type StorePositions = BTreeMap<u32, StorePosition>;

/// What one host has reported as durable.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FlushHistory {
    /// The host's process that reported `positions`.
    process_id: u64,
    positions: StorePositions,
    /// Every process of the host that has reported.
    #[serde(default)]
    known_process_ids: BTreeSet<u64>,
    /// By node: the process under which its store made the latest reported flush.
    #[serde(default)]
    writer_ids: BTreeMap<u32, u64>,
    /// The stores that lacked a reported flush, each with the time at which the check records that.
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
        if std::mem::replace(&mut self.process_id, process_id) != process_id {
            // An absent store keeps its position, because the next process may have an old copy of it.
            for (&node, &end) in initial_log_ends {
                if self.positions.remove(&node).is_some_and(|position| end < position) {
                    self.add_loss(time, NodeId(node));
                }
            }
        }
        self.positions.extend(positions);
    }

    /// Takes the same report as [`FlushHistory::record_report`]. The positions of two directories cannot be compared, so a
    /// store also lacks a flush if the process that reported it is none of the directory's `earlier_process_ids`.
    pub fn record_writers(
        &mut self,
        time: Nanos,
        (process_id, earlier_process_ids): (u64, &[u64]),
        initial_log_ends: &StorePositions,
        positions: &StorePositions,
    ) {
        if self.known_process_ids.insert(process_id) {
            // Any other directory was empty at some time since, and its event logs have that loss.
            let is_directory_known = earlier_process_ids.iter().any(|id| self.known_process_ids.contains(id));
            for &node in initial_log_ends.keys() {
                if self.writer_ids.get(&node).is_some_and(|id| !earlier_process_ids.contains(id)) {
                    self.writer_ids.remove(&node);
                    if is_directory_known {
                        self.add_loss(time, NodeId(node));
                    }
                }
            }
        }
        let flushes = positions.iter().filter(|&(node, position)| Some(position) > initial_log_ends.get(node));
        self.writer_ids.extend(flushes.map(|(&node, _)| (node, process_id)));
    }

    fn add_loss(&mut self, time: Nanos, node: NodeId) {
        // On the wall clock the check passes a host that does not answer.
        let loss = (time.max(self.watermark), node);
        if !self.losses.contains(&loss) {
            self.losses.push(loss);
        }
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
        self.writer_ids.clear();
    }

    pub fn get_watermark(&self) -> Nanos {
        self.watermark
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

    /// The earlier processes of a directory, the log end of its store of node 0, and the position that the process reports.
    type Start = (&'static [u64], Option<StorePosition>, Option<StorePosition>);

    /// Returns the ids of the processes that find the store lost. The first one has id 1, and flushes up to (2, 100).
    fn list_loss_processes(later_starts: &[Start]) -> Vec<Nanos> {
        let (mut history, first_start) = (FlushHistory::default(), (&[][..], None, Some((2, 100))));
        for (&(earlier_ids, log_end, position), id) in [first_start].iter().chain(later_starts).zip(1..) {
            let [log_ends, positions] = [log_end, position].map(|it| StorePositions::from_iter(it.map(|it| (0, it))));
            history.record_writers(id as Nanos, (id, earlier_ids), &log_ends, &positions);
            history.record_report(id as Nanos, id, &log_ends, positions);
            history = store_and_read(history);
        }
        history.take_losses(Nanos::MAX).into_iter().map(|(time, _)| time).collect()
    }

    #[test]
    fn store_is_lost_if_its_directory_has_missed_a_process_that_flushed() {
        let original = (&[1][..], Some((2, 100)), Some((3, 0)));
        let (empty, unused) = ((&[][..], None, Some((1, 50))), (&[][..], None, None));
        assert_eq!(list_loss_processes(&[empty, original, (&[1, 3], Some((3, 0)), None)]), [3]);
        assert_eq!(list_loss_processes(&[empty, unused, original]), [4]);
        let old_copy = (&[1][..], Some((1, 10)), Some((2, 0)));
        assert_eq!(list_loss_processes(&[old_copy, original]), [2, 3]);
        assert_eq!(list_loss_processes(&[unused, old_copy]), [3]);
    }

    #[test]
    fn store_is_intact_if_its_directory_has_every_process_that_flushed() {
        let (original, empty) = ((&[1][..], Some((2, 100)), Some((2, 100))), (&[][..], None, Some((1, 50))));
        assert_eq!(list_loss_processes(&[(&[], None, None), original]), [0; 0]);
        assert_eq!(list_loss_processes(&[original, original]), [0; 0]);
        assert_eq!(list_loss_processes(&[empty, (&[2], Some((1, 50)), None)]), [0; 0]);
        // The directory has no list of processes, or was created while no coordinator ran.
        for earlier_ids in [&[][..], &[9]] {
            assert_eq!(list_loss_processes(&[(earlier_ids, Some((3, 0)), None)]), [0; 0]);
        }
    }
}
