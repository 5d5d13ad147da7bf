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
            && let Some(duration) = self.clock.measure_wall_time_since(&self.config, record.slot + 1)
        {
            let (node, slot) = (self.id, record.slot);
            let measurement = match slot >= self.incarnation.start_slot {
                true => Measurement::WallTimeToSave { slot, duration },
                false => Measurement::WallTimeToSaveAfterRestart { node, slot, duration },
            };
            self.log_measurement(time, measurement);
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
                self.may_be_unrebuilt && slotsim_regeneration::is_unrebuilt(&self.arguments.data_directory);
            (self.published_status, self.published_time) =
                (self.publish_state(node, store.is_custody_verified()), time);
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
        self.publish_deferred_count();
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EventLogReader;
    use crate::test_support::{create_arguments, create_process};
    use slotsim_clock::{ClockTable, get_monotonic_time};
    use slotsim_machine::Incarnation;
    use slotsim_types::{Block, Digest, Record, Slot};
    use std::sync::Arc;

    /// Returns whether a node that has started in `start_slot` measures its save of slot 10, in slot 21.
    fn is_save_measured(start_slot: Slot) -> bool {
        let (directory, table) = (tempfile::tempdir().unwrap(), Arc::new(ClockTable::create().unwrap()));
        table.record_slot_start(Slot(11), get_monotonic_time());
        let arguments = create_arguments(directory.path(), 1);
        let (mut process, _store) = create_process(&arguments, &Clock::Protocol(table));
        let config = process.config.clone();
        process.incarnation = Incarnation::new(&config, config.get_slot_start(start_slot));
        let block = Block::new_genesis(&config, Digest::default());
        let record = Record { outcome: Outcome::Proven, ..Record::derive(&config, Slot(10), &block, &block) };
        let time = config.get_slot_start(Slot(21));
        process.log_event(time, Event::Saved(Box::new(record)));
        process.write_log(time, None).unwrap();
        let entries = EventLogReader::new(&arguments.event_log).read_entries(usize::MAX).unwrap();
        entries.iter().any(|it| {
            matches!(
                it.item,
                LogItem::Measurement(
                    Measurement::WallTimeToSave { .. } | Measurement::WallTimeToSaveAfterRestart { .. }
                )
            )
        })
    }

    #[test]
    fn block_that_is_saved_only_after_a_restart_has_a_wall_time_to_save() {
        assert!(is_save_measured(Slot::GENESIS));
        assert!(is_save_measured(Slot(21)), "the save after a restart has no wall time");
    }
}
