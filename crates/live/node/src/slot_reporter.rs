//! Tells the host agent which slot a node on the wall clock has saved, so that the agent has it logged and published.

use slotsim_clock::ClockTable;
use slotsim_types::{MonotonicTime, Nanos, SECOND, Slot};
use std::sync::{Arc, Mutex};

/// A running agent publishes a slot within about a second, also if every other process is silent.
const AGENT_TIMEOUT: Nanos = 3 * SECOND;

pub struct SlotReporter {
    table: Arc<ClockTable>,
    state: Mutex<ReportState>,
}

#[derive(Default)]
struct ReportState {
    /// A slot that the agent has not published, and when it was reported.
    pending: Option<(Slot, MonotonicTime)>,
    /// The last slot that was saved while `pending` was overdue.
    unconfirmed_slot: Slot,
}

impl SlotReporter {
    pub fn new(table: Arc<ClockTable>) -> SlotReporter {
        SlotReporter { table, state: Mutex::default() }
    }

    pub fn report_slot(&self, saved_slot: Slot, now: MonotonicTime) {
        self.table.raise_saved_slot(saved_slot);
        let (published_slot, mut state) =
            (self.table.get_published_slot(), self.state.lock().expect("no holder panics"));
        state.pending = state.pending.into_iter().chain([(saved_slot, now)]).find(|&(slot, _)| slot > published_slot);
        if state.pending.is_some_and(|(_, reported_at)| now - reported_at >= AGENT_TIMEOUT) {
            state.unconfirmed_slot = state.unconfirmed_slot.max(saved_slot);
        }
    }

    /// The wall clock runs on while the agent is stopped or waits for its disk, so this includes the slots saved meanwhile.
    pub fn get_published_slot(&self) -> Slot {
        self.table.get_published_slot().max(self.state.lock().expect("no holder panics").unconfirmed_slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_publishes_its_own_slots_only_while_the_agent_is_overdue() {
        let table = Arc::new(ClockTable::create().unwrap());
        let reporter = SlotReporter::new(table.clone());
        // One slot is saved each second.
        for (slot, agent_slot, expected) in
            [(1, 0, 0), (2, 1, 1), (4, 1, 1), (5, 1, 5), (6, 1, 6), (7, 6, 6), (8, 7, 7)]
        {
            table.raise_published_slot(Slot(agent_slot));
            reporter.report_slot(Slot(slot), MonotonicTime::ZERO + slot as Nanos * SECOND);
            assert_eq!((table.get_saved_slot(), reporter.get_published_slot()), (Slot(slot), Slot(expected)));
        }
    }
}
