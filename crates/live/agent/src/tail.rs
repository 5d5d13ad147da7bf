//! Feeds the nodes' event logs to the checker, in bounded steps.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use backon::BlockingRetryable;
use rayon::prelude::*;
use slotsim_clock::ClockTable;
use slotsim_control::layout::Layout;
use slotsim_node::{EventLogError, EventLogReader, LogEntry, LogItem};
use slotsim_results::Measurement;
use slotsim_types::{Config, Event, NodeId, ProtocolTime, Slot};

use crate::audit::{MIN_TASK_NODE_COUNT, READ_RETRIES, check_directory};
use crate::event_sink::EventSink;

const READ_ENTRY_LIMIT: usize = 128;

struct NodeLog {
    node: NodeId,
    reader: EventLogReader,
    pending: VecDeque<LogEntry>,
    /// The time of the last entry that was read.
    end_time: ProtocolTime,
    /// The entries that were read end with an outage of the node, so it writes none before its next start.
    is_down: bool,
    /// The reader has passed a gap after `end_time`, which it reports only once.
    gap_path: Option<PathBuf>,
}

impl NodeLog {
    /// Skips the entries before `watermark`, and queues what the checker may not know of them.
    ///
    /// If the node has restarted at a time that the checker had passed, the checker has not seen that start. If the log was
    /// erased or cut short while no coordinator read it, the checker has not been told that later entries are missing.
    fn skip_until(&mut self, watermark: ProtocolTime, config: &Config) -> Result<()> {
        // Every node logs its first start before slot 1.
        let first_slot_end = config.get_slot_start(Slot(1));
        let (mut start_time, mut is_unobserved) = (None, watermark >= first_slot_end);
        let result = self.consume_until(watermark, |entry| match entry.item {
            LogItem::Event(Event::Started { .. }) => (start_time, is_unobserved) = (Some(entry.time), false),
            // The log of a node that a replay has moved begins at the checkpoint.
            LogItem::Event(_) => is_unobserved = false,
            LogItem::Measurement(Measurement::NodeUnobserved(_)) => is_unobserved = true,
            _ => {}
        });
        match result {
            // The node's restart appends the segment with which the reader continues.
            Err(EventLogError::Corrupt { .. }) => is_unobserved = true,
            result => result?,
        }
        // A check from genesis has skipped nothing, and so finds only here that the log begins with a later checkpoint.
        let is_first_start =
            |entry: &LogEntry| matches!(entry.item, LogItem::Event(Event::Started { is_restart: false, .. }));
        is_unobserved |= watermark < first_slot_end
            && start_time.is_none()
            && self.pending.front().is_some_and(|entry| entry.time >= first_slot_end)
            && !self.pending.iter().any(is_first_start);
        let loss = is_unobserved.then_some((watermark.max(ProtocolTime::ZERO), Measurement::NodeUnobserved(self.node)));
        let start = start_time.map(|time| (time, Measurement::SkippedStart(self.node)));
        for (time, measurement) in loss.into_iter().chain(start) {
            self.pending.push_front(LogEntry { time, item: LogItem::Measurement(measurement) });
        }
        Ok(())
    }

    /// Passes each unread entry to `consume_entry`, up to the first whose time is `watermark` or later.
    fn consume_until(
        &mut self,
        watermark: ProtocolTime,
        mut consume_entry: impl FnMut(LogEntry),
    ) -> Result<(), EventLogError> {
        loop {
            if self.pending.is_empty() {
                self.read_entries(false)?;
            }
            match self.pending.pop_front_if(|entry| entry.time < watermark) {
                Some(entry) => consume_entry(entry),
                None => return Ok(()),
            }
        }
    }

    /// Appends the next entries to `pending`, and returns whether there were any. Fails if the log of a node that may
    /// be running stays unreadable, because the checker would take that for silence.
    fn read_entries(&mut self, is_replayable: bool) -> Result<bool, EventLogError> {
        let read = || match self.gap_path.take() {
            Some(path) => Err(EventLogError::Discontinuity { path }),
            None => match self.reader.read_entries(READ_ENTRY_LIMIT) {
                Err(EventLogError::Missing { .. }) if self.is_down => Ok(Vec::new()),
                result => result,
            },
        };
        let is_transient = |error: &_| matches!(error, EventLogError::Io { .. } | EventLogError::Missing { .. });
        let entries = match read.retry(READ_RETRIES).when(is_transient).call() {
            Err(EventLogError::Discontinuity { .. }) if !is_replayable => {
                vec![LogEntry {
                    time: self.end_time,
                    item: LogItem::Measurement(Measurement::NodeUnobserved(self.node)),
                }]
            }
            Err(EventLogError::Discontinuity { path }) => {
                self.gap_path = Some(path.clone());
                return Err(EventLogError::Discontinuity { path });
            }
            result => result?,
        };
        for entry in &entries {
            self.end_time = entry.time;
            match entry.item {
                LogItem::Measurement(Measurement::NodeDown(_)) => self.is_down = true,
                LogItem::Event(_) => self.is_down = false,
                LogItem::Measurement(_) => {}
            }
        }
        let has_entries = !entries.is_empty();
        self.pending.extend(entries);
        Ok(has_entries)
    }
}

/// Returns whether a [`LogTail`] has failed because of the file of one node.
pub fn is_log_damaged(error: &anyhow::Error) -> bool {
    error.is::<EventLogError>()
}

/// Where the checker gets the nodes' events.
pub trait EventSource {
    /// Returns whether the entries before `time`, which has passed, can be fed without waiting for a host.
    fn has_entries_until(&mut self, time: ProtocolTime) -> bool;

    /// Records every entry before `watermark`. Returns whether any log holds a later entry.
    fn feed_until(&mut self, watermark: ProtocolTime, sink: &mut EventSink) -> Result<bool>;

    /// Discards what was read ahead, and continues at `start_time`. A replay has replaced the ends of the logs.
    fn reopen_logs(&mut self, start_time: ProtocolTime) -> Result<()>;
}

/// A read position in the event logs of some nodes.
pub struct LogTail {
    logs: Vec<NodeLog>,
    /// A gap after an entry that is later than this is an error and no recorded loss, because a replay can fill it.
    pub replayable_after: Option<ProtocolTime>,
    /// It has the lengths of the logs. While a replay is possible, a shorter log is an error too.
    pub clock_table: Option<Arc<ClockTable>>,
}

impl LogTail {
    /// Opens the logs and skips the entries before `watermark`, which the checker already has. The logs lack no entry
    /// from `replay_start` on.
    pub fn open(
        layout: &Layout,
        config: &Config,
        nodes: impl Iterator<Item = NodeId>,
        watermark: ProtocolTime,
        replay_start: Option<ProtocolTime>,
    ) -> Result<LogTail> {
        check_directory(layout.get_root())?;
        let open_log = |node| -> Result<NodeLog> {
            let path = layout.get_node_arguments(config, node).event_log;
            let is_complete = replay_start.is_some_and(|time| time <= watermark);
            let reader =
                if is_complete { EventLogReader::open_near(path, watermark) } else { EventLogReader::new(path) };
            let mut log = NodeLog {
                node,
                reader,
                pending: VecDeque::new(),
                end_time: ProtocolTime::ZERO,
                is_down: false,
                gap_path: None,
            };
            if is_complete {
                log.consume_until(watermark, drop)?;
            } else {
                log.skip_until(watermark, config)?;
            }
            Ok(log)
        };
        let logs = Vec::from_iter(nodes).into_par_iter().map(open_log).collect::<Result<_>>()?;
        Ok(LogTail { logs, replayable_after: None, clock_table: None })
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.logs.iter().map(|log| log.node)
    }

    pub fn add_logs(&mut self, other: LogTail) {
        self.logs.extend(other.logs);
    }

    /// Passes every entry before `watermark` to `consume_entry`, or none if it fails. Returns whether any log holds a
    /// later entry.
    pub fn consume_until(
        &mut self,
        watermark: ProtocolTime,
        consume_entry: impl FnMut(NodeId, LogEntry),
    ) -> Result<bool> {
        self.read_until(watermark)?;
        Ok(self.take_entries(watermark, consume_entry))
    }

    /// Reads the entries before `watermark` into memory.
    pub fn read_until(&mut self, watermark: ProtocolTime) -> Result<()> {
        self.logs.par_iter_mut().with_min_len(4 * MIN_TASK_NODE_COUNT).try_for_each(|log| {
            let table = self.clock_table.as_ref().filter(|_| self.replayable_after.is_some());
            let written_length = table.map_or(0, |table| table.get_event_log_length(log.node));
            while log.pending.back().is_none_or(|entry| entry.time < watermark) {
                if !log.read_entries(self.replayable_after.is_some_and(|time| log.end_time > time))? {
                    return Ok(log.reader.check_length(written_length)?);
                }
            }
            Ok(())
        })
    }

    /// Does what [`LogTail::consume_until`] does, with the entries in memory.
    pub fn take_entries(&mut self, watermark: ProtocolTime, mut consume_entry: impl FnMut(NodeId, LogEntry)) -> bool {
        for log in &mut self.logs {
            while let Some(entry) = log.pending.pop_front_if(|entry| entry.time < watermark) {
                consume_entry(log.node, entry)
            }
        }
        self.logs.iter().any(|log| !log.pending.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use slotsim_node::EventLogWriter;

    use super::*;

    const NODE: NodeId = NodeId(0);
    const WATERMARK: ProtocolTime = ProtocolTime::from_nanos(100 * slotsim_types::SECOND);

    fn create_start(time: ProtocolTime) -> LogEntry {
        LogEntry { time, item: LogItem::Event(Event::Started { saved_slot: Slot(0), is_restart: true }) }
    }

    fn create_entry(time: ProtocolTime, create_measurement: fn(NodeId) -> Measurement) -> LogEntry {
        LogEntry { time, item: LogItem::Measurement(create_measurement(NODE)) }
    }

    /// Returns what a tail from [`WATERMARK`] on yields for a log of `entries`.
    fn read_tail(entries: &[LogEntry]) -> Vec<LogEntry> {
        read_tail_from(WATERMARK, entries)
    }

    fn read_tail_from(watermark: ProtocolTime, entries: &[LogEntry]) -> Vec<LogEntry> {
        let (directory, config) = (tempfile::tempdir().unwrap(), Config::new_uniform(4, 1));
        let layout = Layout::new(directory.path()).unwrap();
        std::fs::create_dir_all(layout.get_node_directory(&config, NODE)).unwrap();
        let mut log = EventLogWriter::open(&layout.get_node_arguments(&config, NODE).event_log).unwrap();
        entries.iter().for_each(|entry| log.append_entry(entry));
        log.write_frames().unwrap();
        let (mut tail, mut consumed) =
            (LogTail::open(&layout, &config, [NODE].into_iter(), watermark, None).unwrap(), Vec::new());
        tail.consume_until(ProtocolTime::MAX, |_, entry| consumed.push(entry)).unwrap();
        consumed
    }

    #[test]
    fn last_start_before_the_watermark_is_not_skipped_silently() {
        let expected = [create_entry(ProtocolTime::from_nanos(20), Measurement::SkippedStart), create_start(WATERMARK)];
        assert_eq!(
            read_tail(&[10, 20, WATERMARK.as_nanos()].map(ProtocolTime::from_nanos).map(create_start)),
            expected
        );
    }

    #[test]
    fn node_whose_log_was_erased_or_cut_short_is_unobserved_from_the_watermark() {
        let (loss, restart) =
            (create_entry(WATERMARK, Measurement::NodeUnobserved), create_start(WATERMARK + WATERMARK.as_nanos()));
        assert_eq!(read_tail(std::slice::from_ref(&restart)), [loss.clone(), restart]);
        let entries = [
            create_start(ProtocolTime::from_nanos(10)),
            create_entry(ProtocolTime::from_nanos(20), Measurement::NodeUnobserved),
        ];
        assert_eq!(read_tail(&entries), [create_entry(ProtocolTime::from_nanos(10), Measurement::SkippedStart), loss]);
    }

    #[test]
    #[ignore = "waits for timeouts in real time"]
    fn missing_log_is_an_error_unless_its_node_is_down_and_a_replaced_one_is_a_recorded_loss_unless_a_replay_can_restore_it()
     {
        for (is_down, replayable_after) in [(false, None), (true, None), (false, Some(20)), (false, Some(19))] {
            let (directory, config) = (tempfile::tempdir().unwrap(), Config::new_uniform(4, 1));
            let layout = Layout::new(directory.path()).unwrap();
            std::fs::create_dir_all(layout.get_node_directory(&config, NODE)).unwrap();
            let path = layout.get_node_arguments(&config, NODE).event_log;
            let append_entry = |entry| {
                let mut log = EventLogWriter::open(&path).unwrap();
                log.append_entry(&entry);
                log.write_frames().unwrap();
            };
            append_entry(create_start(ProtocolTime::from_nanos(10)));
            append_entry(if is_down {
                create_entry(ProtocolTime::from_nanos(20), Measurement::NodeDown)
            } else {
                create_start(ProtocolTime::from_nanos(20))
            });
            let mut tail = LogTail::open(&layout, &config, [NODE].into_iter(), ProtocolTime::ZERO, None).unwrap();
            tail.consume_until(ProtocolTime::from_nanos(30), |_, _| {}).unwrap();
            std::fs::remove_file(&path).unwrap();
            assert_eq!(tail.consume_until(ProtocolTime::from_nanos(40), |_, _| {}).is_ok(), is_down);
            append_entry(create_start(ProtocolTime::from_nanos(40)));
            let mut entries = Vec::new();
            tail.replayable_after = replayable_after.map(ProtocolTime::from_nanos);
            let result = tail.consume_until(ProtocolTime::from_nanos(50), |_, entry| entries.push(entry));
            if replayable_after == Some(19) {
                assert!(is_log_damaged(&result.unwrap_err()));
                continue;
            }
            assert_eq!(
                entries,
                [
                    create_entry(ProtocolTime::from_nanos(20), Measurement::NodeUnobserved),
                    create_start(ProtocolTime::from_nanos(40))
                ]
            );
        }
    }

    #[test]
    fn gap_fails_every_read_until_no_replay_can_fill_it() {
        let (directory, config) = (tempfile::tempdir().unwrap(), Config::new_uniform(4, 1));
        let layout = Layout::new(directory.path()).unwrap();
        std::fs::create_dir_all(layout.get_node_directory(&config, NODE)).unwrap();
        let (path, time) = (layout.get_node_arguments(&config, NODE).event_log, ProtocolTime::from_nanos(10));
        let mut log = EventLogWriter::open(&path).unwrap();
        log.append_entry(&create_start(time));
        log.write_frames().unwrap();
        let mut tail = LogTail::open(&layout, &config, [NODE].into_iter(), ProtocolTime::ZERO, None).unwrap();
        tail.consume_until(time + 1, |_, _| {}).unwrap();
        std::fs::write(&path, "").unwrap();
        tail.replayable_after = Some(ProtocolTime::ZERO);
        for _ in 0..2 {
            assert!(is_log_damaged(&tail.read_until(WATERMARK).unwrap_err()));
        }
        let mut entries = Vec::new();
        tail.replayable_after = None;
        tail.consume_until(WATERMARK, |_, entry| entries.push(entry)).unwrap();
        assert_eq!(entries, [create_entry(time, Measurement::NodeUnobserved)]);
    }

    #[test]
    fn node_whose_log_begins_after_slot_0_is_unobserved_from_genesis() {
        let first_start = LogItem::Event(Event::Started { saved_slot: Slot(0), is_restart: false });
        for (item, is_unobserved) in
            [(LogItem::Event(Event::Recovered { first_slot: Slot(9) }), true), (first_start, false)]
        {
            let entries = [LogEntry { time: WATERMARK, item }];
            let loss = is_unobserved.then(|| create_entry(ProtocolTime::ZERO, Measurement::NodeUnobserved));
            assert_eq!(read_tail_from(ProtocolTime::ZERO, &entries), Vec::from_iter(loss.into_iter().chain(entries)));
        }
    }

    #[test]
    fn log_that_is_shorter_than_its_node_has_written_is_damaged_also_for_a_new_reader() {
        let (directory, config) = (tempfile::tempdir().unwrap(), Config::new_uniform(4, 1));
        let (layout, table) = (Layout::new(directory.path()).unwrap(), Arc::new(ClockTable::create().unwrap()));
        std::fs::create_dir_all(layout.get_node_directory(&config, NODE)).unwrap();
        let path = layout.get_node_arguments(&config, NODE).event_log;
        let mut log = EventLogWriter::open(&path).unwrap();
        log.append_entry(&create_start(ProtocolTime::from_nanos(10)));
        log.write_frames().unwrap();
        table.set_event_log_length(NODE, log.get_length());
        let bytes = std::fs::read(&path).unwrap();
        for length in 0..=bytes.len() {
            std::fs::write(&path, &bytes[..length]).unwrap();
            let mut tail = LogTail::open(&layout, &config, [NODE].into_iter(), ProtocolTime::ZERO, None).unwrap();
            (tail.replayable_after, tail.clock_table) = (Some(ProtocolTime::ZERO), Some(table.clone()));
            let is_damaged = tail.read_until(WATERMARK).is_err_and(|error| is_log_damaged(&error));
            assert_eq!(is_damaged, length < bytes.len(), "{length} bytes");
        }
    }
}
