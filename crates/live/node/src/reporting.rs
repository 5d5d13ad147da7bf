//! What a node tells the checker and its clients, on either clock.

use crate::clock::Clock;
use crate::process::Process;
use crate::{LogEntry, LogItem, NodeError};
use anyhow::Context;
use slotsim_results::Measurement;
use slotsim_store::Store;
use slotsim_types::{Event, Node, Outcome, ProtocolTime};

impl Process {
    fn log_entry(&mut self, entry: LogEntry) {
        match &mut self.replayed_log {
            Some(log) => log.append_entry(entry),
            None => self.log.append_entry(&entry),
        }
    }

    pub fn log_measurement(&mut self, time: ProtocolTime, measurement: Measurement) {
        self.log_entry(LogEntry { time, item: LogItem::Measurement(measurement) });
    }

    pub fn log_event(&mut self, time: ProtocolTime, event: Event) {
        if let Event::ViewFrozen(view) = &event
            && self.is_log_synced
            && !self.is_replaying()
        {
            self.frozen_slot = view.block.slot;
            self.log.request_background_sync(self.journal.clone());
        }
        if let Event::Saved(record) = &event
            && record.outcome != Outcome::Empty
            && record.slot >= self.incarnation.start_slot
            && let Some(duration) = self.clock.measure_wall_time_since(&self.config, record.slot + 1)
        {
            self.log_measurement(time, Measurement::WallTimeToSave { slot: record.slot, duration });
        }
        self.log_entry(LogEntry { time, item: LogItem::Event(event) });
    }

    /// Writes the events of a batch of inputs to the log, and then shows clients the state of `changed_node`.
    pub fn finish_batch(
        &mut self,
        time: ProtocolTime,
        changed_node: Option<&dyn Node>,
        store: &Store,
    ) -> Result<(), NodeError> {
        self.write_log(time, changed_node)?;
        if let Some(node) = changed_node {
            self.may_be_unrebuilt =
                self.may_be_unrebuilt && slotsim_rebuild::is_unrebuilt(&self.arguments.data_directory);
            (self.published_status, self.published_time) =
                (self.publish_state(node, store.is_custody_verified() && !self.may_be_unrebuilt), time);
        }
        Ok(())
    }

    /// Like [`Process::finish_batch`], but shows clients nothing.
    pub fn write_log(&mut self, time: ProtocolTime, changed_node: Option<&dyn Node>) -> Result<(), NodeError> {
        if !self.incarnation.is_caught_up
            && let Some(status) = changed_node.map(Node::get_status).filter(|status| status.is_caught_up)
        {
            self.incarnation.is_caught_up = true;
            self.log_measurement(time, Measurement::CaughtUp { node: self.id, saved_slot: status.saved_slot });
        }
        if let Some(journal) = self.journal.as_ref().filter(|_| self.log.is_sync_requested()) {
            journal.sync_records().context("cannot sync the host journal").map_err(NodeError::Disk)?;
        }
        match &self.replayed_log {
            Some(log) => log.check_events(),
            None => Ok(self.log.write_frames().map(|()| self.publish_log_length())?),
        }
    }

    /// Lets the log's reader tell a truncated file from a node that has no further events. A replay may shorten the file.
    pub fn publish_log_length(&self) {
        if let Clock::Protocol(table) = &self.clock {
            table.set_event_log_length(self.id, if self.is_replaying() { 0 } else { self.log.get_length() });
        }
    }
}
