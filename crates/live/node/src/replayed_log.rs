//! The entries of a replay. They stay in memory until it has succeeded, so that a restart from the disks finds the old log.

use crate::event_log::LogSuffix;
use crate::{EventLogWriter, LogEntry, LogItem, NodeError};
use slotsim_results::Measurement;
use slotsim_types::{Nanos, ProtocolTime, Slot};
use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};

pub struct ReplayedLog {
    path: PathBuf,
    start_time: ProtocolTime,
    entries: Vec<LogEntry>,
    /// The events of the file that the replay has not repeated yet. Measurements depend on the host, so none is compared.
    expected_events: VecDeque<LogEntry>,
    /// What the file's [`Measurement::WallTimeToSave`] have measured, which is what clients saw.
    wall_times_to_save: BTreeMap<(ProtocolTime, Slot), Nanos>,
    first_mismatch: Option<String>,
}

impl ReplayedLog {
    /// The file at `path` is ignored unless it `is_compared`.
    pub fn open(path: &Path, start_time: ProtocolTime, is_compared: bool) -> Result<ReplayedLog, NodeError> {
        let (mut expected_events, mut wall_times_to_save) = (VecDeque::new(), BTreeMap::new());
        for entry in if is_compared { LogSuffix::read_file(path, start_time)?.entries } else { Vec::new() } {
            match entry.item {
                LogItem::Event(_) => expected_events.push_back(entry),
                LogItem::Measurement(
                    Measurement::WallTimeToSave { slot, duration }
                    | Measurement::WallTimeToSaveAfterRestart { slot, duration, .. },
                ) => {
                    wall_times_to_save.insert((entry.time, slot), duration);
                }
                LogItem::Measurement(_) => {}
            }
        }
        let (path, entries) = (path.into(), Vec::new());
        Ok(ReplayedLog { path, start_time, entries, expected_events, wall_times_to_save, first_mismatch: None })
    }

    pub fn append_entry(&mut self, mut entry: LogEntry) {
        match &mut entry.item {
            LogItem::Event(_) => {
                if let Some(expected) = self.expected_events.pop_front().filter(|expected| *expected != entry) {
                    self.first_mismatch.get_or_insert_with(|| format!("it has {entry:?}; the log has {expected:?}"));
                }
            }
            LogItem::Measurement(
                Measurement::WallTimeToSave { slot, duration }
                | Measurement::WallTimeToSaveAfterRestart { slot, duration, .. },
            ) => {
                *duration = self.wall_times_to_save.get(&(entry.time, *slot)).copied().unwrap_or(*duration);
            }
            LogItem::Measurement(_) => {}
        }
        self.entries.push(entry);
    }

    /// Fails if an appended event differs from the file's.
    pub fn check_events(&self) -> Result<(), NodeError> {
        self.first_mismatch.clone().map_or(Ok(()), |description| Err(NodeError::ReplayMismatch(description)))
    }

    /// Like [`ReplayedLog::check_events`], and also fails if the file has further events.
    pub fn check_completeness(&self) -> Result<(), NodeError> {
        self.check_events()?;
        let create_error = |expected| NodeError::ReplayMismatch(format!("it lacks the log's {expected:?}"));
        self.expected_events.front().map_or(Ok(()), |expected| Err(create_error(expected)))
    }

    /// Durably replaces the file's entries from the start of the replay on.
    pub fn write_file(self) -> Result<EventLogWriter, NodeError> {
        let mut writer = LogSuffix::read_file(&self.path, self.start_time)?.replace_entries(&self.entries)?;
        writer.request_sync();
        writer.write_frames()?;
        Ok(writer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EventLogReader;
    use slotsim_types::Event;
    use std::fs;

    const START_TIME: Nanos = 7;

    fn create_entry(time: Nanos) -> LogEntry {
        LogEntry {
            time: ProtocolTime::from_nanos(time),
            item: LogItem::Event(Event::Started { saved_slot: Slot(time as u64), is_restart: true }),
        }
    }

    /// Writes the entries 0 to 11, with two in a frame and four in a segment.
    fn write_original_log(path: &Path) {
        let mut writer = EventLogWriter::open(path).unwrap();
        for time in 0..12 {
            writer.append_entry(&create_entry(time));
            match time % 4 {
                1 => writer.write_frames().unwrap(),
                3 => writer.start_segment().unwrap(),
                _ => {}
            }
        }
    }

    fn replay_times(path: &Path, times: impl IntoIterator<Item = Nanos>, is_compared: bool) -> ReplayedLog {
        let mut log = ReplayedLog::open(path, ProtocolTime::from_nanos(START_TIME), is_compared).unwrap();
        times.into_iter().for_each(|time| log.append_entry(create_entry(time)));
        log
    }

    #[test]
    fn log_that_was_cut_at_any_byte_has_each_replayed_entry_once() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("events");
        write_original_log(&path);
        let bytes = fs::read(&path).unwrap();
        for length in 0..=bytes.len() {
            fs::write(&path, &bytes[..length]).unwrap();
            let mut expected = EventLogReader::new(&path).read_entries(usize::MAX).unwrap();
            expected.truncate(START_TIME as usize);
            expected.extend((START_TIME..15).map(create_entry));

            let log = replay_times(&path, START_TIME..14, true);
            log.check_completeness().unwrap();
            assert_eq!(fs::read(&path).unwrap(), bytes[..length]);
            let mut writer = log.write_file().unwrap();
            writer.append_entry(&create_entry(14));
            writer.write_frames().unwrap();
            assert_eq!(EventLogReader::new(&path).read_entries(usize::MAX).unwrap(), expected, "length {length}");
        }
    }

    #[test]
    fn other_or_missing_event_is_a_mismatch_unless_the_log_is_not_compared() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("events");
        write_original_log(&path);
        assert!(matches!(replay_times(&path, [7, 9], true).check_events(), Err(NodeError::ReplayMismatch(_))));
        let short_log = replay_times(&path, 7..11, true);
        short_log.check_events().unwrap();
        assert!(matches!(short_log.check_completeness(), Err(NodeError::ReplayMismatch(_))));
        replay_times(&path, [7, 9], false).check_completeness().unwrap();
    }

    #[test]
    fn log_that_was_truncated_between_two_writers_is_no_mismatch() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("events");
        write_original_log(&path);
        let bytes = fs::read(&path).unwrap();
        for length in 0..=bytes.len() {
            fs::write(&path, &bytes[..length]).unwrap();
            let result = EventLogWriter::open_with_min_length(&path, bytes.len() as u64).and_then(|mut writer| {
                writer.append_entry(&create_entry(12));
                writer.write_frames()
            });
            replay_times(&path, START_TIME..13, true).check_completeness().unwrap();
            assert_eq!(result.is_ok(), length == bytes.len(), "length {length}");
        }
    }

    #[test]
    fn reader_starts_at_the_last_segment_with_an_earlier_entry() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("events");
        write_original_log(&path);
        for (time, first_time) in [(0, 0), (4, 0), (5, 4), (8, 4), (99, 8)] {
            let entries =
                EventLogReader::open_near(&path, ProtocolTime::from_nanos(time)).read_entries(usize::MAX).unwrap();
            assert_eq!(entries, Vec::from_iter((first_time..12).map(create_entry)), "time {time}");
        }
    }
}
