//! Feeds the nodes' event logs to the checker, in bounded steps.

use std::collections::VecDeque;

use anyhow::Result;
use rayon::prelude::*;
use slotsim_node::{EventLogReader, LogEntry, LogItem};
use slotsim_results::{Collector, Measurement};
use slotsim_types::{Config, Event, Nanos, NodeId};

use crate::layout::Layout;

const READ_ENTRY_LIMIT: usize = 128;

struct NodeLog {
    node: NodeId,
    reader: EventLogReader,
    pending: VecDeque<LogEntry>,
}

impl NodeLog {
    /// Skips the entries before `watermark`, and queues a note of the last start among them. If the node has restarted at
    /// a time that the checker had passed, the checker has seen none of the entries since.
    fn skip_until(&mut self, watermark: Nanos) -> Result<()> {
        let mut start_time = None;
        self.consume_until(watermark, |entry| {
            if matches!(entry.item, LogItem::Event(Event::Started { .. })) {
                start_time = Some(entry.time);
            }
        })?;
        if let Some(time) = start_time {
            self.pending
                .push_front(LogEntry { time, item: LogItem::Measurement(Measurement::SkippedStart(self.node)) });
        }
        Ok(())
    }

    /// Passes each unread entry to `consume_entry`, up to the first whose time is `watermark` or later.
    fn consume_until(&mut self, watermark: Nanos, mut consume_entry: impl FnMut(LogEntry)) -> Result<()> {
        loop {
            if self.pending.is_empty() {
                self.pending = self.reader.read_entries(READ_ENTRY_LIMIT)?.into();
            }
            match self.pending.pop_front_if(|entry| entry.time < watermark) {
                Some(entry) => consume_entry(entry),
                None => return Ok(()),
            }
        }
    }
}

/// Where the checker gets the nodes' events.
pub trait EventSource {
    /// Returns whether the entries before `time`, which has passed, can be fed without waiting for a host.
    fn has_entries_until(&mut self, time: Nanos) -> bool;

    /// Records every entry before `watermark`. Returns whether any log holds a later entry.
    fn feed_until(&mut self, watermark: Nanos, collector: &mut Collector) -> Result<bool>;

    /// Returns the highest timestamp that was recorded.
    fn get_latest_time(&self) -> Nanos;
}

pub fn record_entry(collector: &mut Collector, node: NodeId, LogEntry { time, item }: LogEntry) {
    match item {
        LogItem::Event(event) => collector.record_event(node, time, &event),
        LogItem::Measurement(measurement) => collector.record_measurement(time, measurement),
    }
}

/// A read position in the event logs of some nodes.
pub struct LogTail {
    logs: Vec<NodeLog>,
    latest_time: Nanos,
}

impl LogTail {
    /// Opens the logs and skips the entries before `watermark`, which the checker already has.
    pub fn open(
        layout: &Layout,
        config: &Config,
        nodes: impl Iterator<Item = NodeId>,
        watermark: Nanos,
    ) -> Result<LogTail> {
        let create_log = |node| {
            let reader = EventLogReader::new(layout.get_node_arguments(config, node).event_log);
            NodeLog { node, reader, pending: VecDeque::new() }
        };
        let mut logs: Vec<NodeLog> = nodes.map(create_log).collect();
        logs.par_iter_mut().try_for_each(|log| log.skip_until(watermark))?;
        Ok(LogTail { logs, latest_time: Nanos::MIN })
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.logs.iter().map(|log| log.node)
    }

    pub fn add_logs(&mut self, other: LogTail) {
        self.logs.extend(other.logs);
    }

    /// Passes every entry before `watermark` to `consume_entry`. Returns whether any log holds a later entry.
    pub fn consume_until(&mut self, watermark: Nanos, mut consume_entry: impl FnMut(NodeId, LogEntry)) -> Result<bool> {
        for log in &mut self.logs {
            let node = log.node;
            log.consume_until(watermark, |entry| {
                self.latest_time = self.latest_time.max(entry.time);
                consume_entry(node, entry)
            })?;
        }
        Ok(self.logs.iter().any(|log| !log.pending.is_empty()))
    }
}

impl EventSource for LogTail {
    fn has_entries_until(&mut self, _time: Nanos) -> bool {
        true
    }

    fn feed_until(&mut self, watermark: Nanos, collector: &mut Collector) -> Result<bool> {
        self.consume_until(watermark, |node, entry| record_entry(collector, node, entry))
    }

    fn get_latest_time(&self) -> Nanos {
        self.latest_time
    }
}

#[cfg(test)]
mod tests {
    use slotsim_node::EventLogWriter;
    use slotsim_types::Slot;

    use super::*;

    #[test]
    fn last_start_before_the_watermark_is_not_skipped_silently() {
        let (directory, config, node) = (tempfile::tempdir().unwrap(), Config::new_uniform(4, 1), NodeId(0));
        let layout = Layout::new(directory.path()).unwrap();
        std::fs::create_dir_all(layout.get_node_directory(&config, node)).unwrap();
        let item = LogItem::Event(Event::Started { saved_slot: Slot(0), is_restart: true });
        let entries = [10, 20, 40].map(|time| LogEntry { time, item: item.clone() });
        let mut log = EventLogWriter::open(&layout.get_node_arguments(&config, node).event_log).unwrap();
        entries.iter().for_each(|entry| log.append_entry(entry));
        log.write_frames().unwrap();

        let (mut tail, mut consumed) = (LogTail::open(&layout, &config, [node].into_iter(), 30).unwrap(), Vec::new());
        tail.consume_until(50, |_, entry| consumed.push(entry)).unwrap();
        let skipped_start = LogEntry { time: 20, item: LogItem::Measurement(Measurement::SkippedStart(node)) };
        assert_eq!(consumed, [skipped_start, entries[2].clone()]);
    }
}
