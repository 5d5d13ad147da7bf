//! Tells the host agent which slot a node on the wall clock has saved, so that the agent has it logged and published.

use slotsim_clock::ClockTable;
use slotsim_types::{MonotonicTime, Nanos, SECOND, Slot};
use std::sync::Arc;

/// A running agent publishes a slot within about a second, also if every other process is silent.
const AGENT_TIMEOUT: Nanos = 3 * SECOND;

pub struct SlotReporter {
    table: Arc<ClockTable>,
    /// An unpublished slot, and when it was reported.
    pending: Option<(Slot, MonotonicTime)>,
}

impl SlotReporter {
    pub fn new(table: Arc<ClockTable>) -> SlotReporter {
        SlotReporter { table, pending: None }
    }

    /// Also publishes an earlier slot if the agent is stopped or waits for its disk, because the wall clock runs on without it.
    pub fn report_slot(&mut self, saved_slot: Slot, now: MonotonicTime) {
        self.table.raise_saved_slot(saved_slot);
        if let Some((slot, _)) = self.pending.take_if(|(_, reported_at)| now - *reported_at >= AGENT_TIMEOUT) {
            self.table.raise_published_slot(slot);
        }
        let published_slot = self.table.get_published_slot();
        self.pending = self.pending.into_iter().chain([(saved_slot, now)]).find(|&(slot, _)| slot > published_slot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_publishes_a_slot_only_after_the_agent_has_timed_out_on_it() {
        let table = Arc::new(ClockTable::create().unwrap());
        let mut reporter = SlotReporter::new(table.clone());
        reporter.report_slot(Slot(1), MonotonicTime::ZERO);
        table.raise_published_slot(Slot(1));
        for (slot, expected) in [(2, 1), (3, 1), (4, 1), (5, 2), (6, 2), (7, 2), (8, 5)] {
            reporter.report_slot(Slot(slot), MonotonicTime::ZERO + slot as Nanos * SECOND);
            assert_eq!((table.get_saved_slot(), table.get_published_slot()), (Slot(slot), Slot(expected)));
        }
    }
}
