//! What a node tells the checker and its clients, on either clock.

use crate::clock::Clock;
use crate::process::Process;
use crate::{LogEntry, LogItem, NodeError};
use slotsim_results::Measurement;
use slotsim_store::Store;
use slotsim_types::{Event, Nanos, Node, Outcome};

impl Process {
    pub fn log_measurement(&mut self, time: Nanos, measurement: Measurement) {
        self.log.append_entry(&LogEntry { time, item: LogItem::Measurement(measurement) });
    }

    pub fn log_event(&mut self, time: Nanos, event: Event) {
        if self.is_log_synced && matches!(event, Event::ViewFrozen(_)) {
            match self.clock {
                Clock::Protocol(_) => self.log.request_sync(),
                // The wall clock does not wait for the sync, which would make the node late.
                Clock::Wall => self.log.request_background_sync(),
            }
        }
        if let Event::Saved(record) = &event
            && record.outcome != Outcome::Empty
            && record.slot >= self.start_slot
            && let Some(duration) = self.clock.measure_wall_time_since(&self.config, record.slot + 1)
        {
            self.log_measurement(time, Measurement::WallTimeToSave { slot: record.slot, duration });
        }
        self.log.append_entry(&LogEntry { time, item: LogItem::Event(event) });
    }

    /// Writes the events of a batch of inputs to the log, and then shows clients the state of `changed_node`.
    pub fn finish_batch(
        &mut self,
        time: Nanos,
        changed_node: Option<&dyn Node>,
        store: &Store,
    ) -> Result<(), NodeError> {
        if !self.is_caught_up
            && let Some(status) = changed_node.map(Node::get_status).filter(|status| status.is_caught_up)
        {
            self.is_caught_up = true;
            self.log_measurement(time, Measurement::CaughtUp { node: self.id, saved_slot: status.saved_slot });
        }
        self.log.write_frames().map_err(|error| NodeError::Disk(error.into()))?;
        if let Some(node) = changed_node {
            self.published_status = self.publish_state(node, store.is_custody_verified());
        }
        Ok(())
    }
}
