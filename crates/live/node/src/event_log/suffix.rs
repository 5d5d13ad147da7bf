//! Reads and replaces the entries from some time on. The cost depends on their segments, and not on the log's length.

use super::codec::EntryCodec;
use super::{EventLogError, EventLogReader, EventLogWriter, FrameDecoder, LogEntry, LogItem, create_empty_frame};
use slotsim_results::Measurement;
use slotsim_store::read_range;
use slotsim_types::{Event, ProtocolTime, Slot, StatementKind};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

const SEARCH_BLOCK_BYTES: u64 = 64 << 10;
const SKIPPED_BATCH_LENGTH: usize = 128;

impl EventLogReader {
    /// Returns a reader at the last segment whose first entry is before `time`, or else at the start of the log.
    pub fn open_near(path: impl Into<PathBuf>, time: ProtocolTime) -> EventLogReader {
        let reader = EventLogReader::new(path);
        // The first read reports the error again.
        reader.find_segment_before(time).ok().flatten().unwrap_or(reader)
    }

    /// Skips most entries before `time`. Each read opens the file, so reading them frame by frame costs several times as much.
    fn skip_batches_before(&mut self, time: ProtocolTime) {
        let (mut reader, is_earlier) = (self.clone(), |entry: &LogEntry| entry.time < time);
        while reader.read_entries(SKIPPED_BATCH_LENGTH).is_ok_and(|it| !it.is_empty() && it.iter().all(is_earlier)) {
            self.clone_from(&reader);
        }
    }

    fn find_segment_before(&self, time: ProtocolTime) -> io::Result<Option<EventLogReader>> {
        // It verifies the file's header.
        self.clone().read_entries(0).map_err(io::Error::other)?;
        let (file, marker) = (File::open(&self.path)?, create_empty_frame(1));
        let length = file.metadata()?.len();
        for block_offset in (0..length.div_ceil(SEARCH_BLOCK_BYTES)).rev().map(|index| index * SEARCH_BLOCK_BYTES) {
            let mut block = vec![0; (length - block_offset).min(SEARCH_BLOCK_BYTES + marker.len() as u64 - 1) as usize];
            read_range(&file, &mut block, block_offset)?;
            for index in memchr::memmem::rfind_iter(&block, &marker) {
                let (offset, decoder) = (block_offset + index as u64, FrameDecoder::Version2(EntryCodec::default()));
                let reader = EventLogReader { offset, decoder, ..self.clone() };
                if reader.clone().read_entries(1).is_ok_and(|entries| entries.first().is_some_and(|it| it.time < time))
                {
                    return Ok(Some(reader));
                }
            }
        }
        Ok(None)
    }
}

/// The entries of a log from the first one whose time is not before a given time.
pub(crate) struct LogSuffix {
    pub entries: Vec<LogEntry>,
    /// The damage at which `entries` ends, if that is not the end of the log.
    pub damage: Option<EventLogError>,
    path: PathBuf,
    /// The start of the frame that has the first of `entries`, and the earlier entries of that frame.
    frame_offset: u64,
    earlier_entries: Vec<LogEntry>,
}

impl LogSuffix {
    pub fn read_file(path: &Path, time: ProtocolTime) -> Result<LogSuffix, EventLogError> {
        let mut reader = EventLogReader::open_near(path, time);
        reader.skip_batches_before(time);
        let (mut entries, mut frame_offset) = (Vec::<LogEntry>::new(), reader.offset);
        let damage = loop {
            match reader.read_entries(1) {
                Ok(frame) if frame.is_empty() => break None,
                Ok(frame) if entries.is_empty() && frame.iter().all(|it| it.time < time) => {
                    frame_offset = reader.offset
                }
                Ok(frame) => entries.extend(frame),
                Err(error @ EventLogError::Io { .. }) => return Err(error),
                Err(damage) => break Some(damage),
            }
        };
        let earlier_count = entries.iter().take_while(|entry| entry.time < time).count();
        let earlier_entries = entries.drain(..earlier_count).collect();
        Ok(LogSuffix { entries, damage, path: path.into(), frame_offset, earlier_entries })
    }

    /// Replaces the suffix, and any damage after it, with `entries`. No other writer may be used afterwards.
    pub fn replace_entries(&self, entries: &[LogEntry]) -> Result<EventLogWriter, EventLogError> {
        let file = File::options().create(true).write(true).truncate(false).open(&self.path);
        file.and_then(|file| file.set_len(self.frame_offset))
            .map_err(|source| EventLogError::Io { path: self.path.clone(), source })?;
        let mut writer = EventLogWriter::open(&self.path)?;
        self.earlier_entries.iter().chain(entries).for_each(|entry| writer.append_entry(entry));
        writer.write_frames().map(|()| writer)
    }
}

/// Durably cuts the log at `path` at the first event from `time` on that reports a record which the node's store lacks,
/// or that shows a block to be final which no store of the host has. The events before a [`Measurement::DiskLost`] stay,
/// because the tips say nothing about the disk on which those depended.
pub fn remove_uncommitted_events(
    path: &Path,
    time: ProtocolTime,
    node_tip_slot: Slot,
    host_tip_slot: Slot,
) -> Result<(), EventLogError> {
    let is_uncommitted = |entry: &LogEntry| match &entry.item {
        LogItem::Event(Event::Saved(record)) => record.slot >= node_tip_slot,
        LogItem::Event(Event::CertificateFormed(certificate)) => {
            certificate.statement.kind == StatementKind::Vote && certificate.statement.slot > host_tip_slot
        }
        _ => false,
    };
    let suffix = LogSuffix::read_file(path, time)?;
    let is_disk_loss = |entry: &LogEntry| matches!(entry.item, LogItem::Measurement(Measurement::DiskLost(_)));
    let start = suffix.entries.iter().rposition(is_disk_loss).unwrap_or_default();
    let Some(offset) = suffix.entries[start..].iter().position(is_uncommitted) else { return Ok(()) };
    let mut writer = suffix.replace_entries(&suffix.entries[..start + offset])?;
    writer.request_sync();
    writer.write_frames()
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{Block, Config, Digest, NodeId, Record};

    #[test]
    fn log_is_cut_at_the_first_record_that_is_neither_durable_nor_committed_by_its_own_node() {
        let config = Config::new_uniform(4, 1);
        let block = Block::new_genesis(&config, Digest::default());
        let create_event = |slot| Event::Saved(Box::new(Record::derive(&config, Slot(slot as u64), &block, &block)));
        let entries =
            Vec::from_iter((1..8).map(|time| LogEntry {
                time: ProtocolTime::from_nanos(time),
                item: LogItem::Event(create_event(time)),
            }));
        for (durable_time, tip_slot, expected_count) in [(2, 5, 4), (6, 3, 5), (2, 8, 7)] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("events");
            LogSuffix::read_file(&path, ProtocolTime::ZERO).unwrap().replace_entries(&entries).unwrap();
            remove_uncommitted_events(&path, ProtocolTime::from_nanos(durable_time), Slot(tip_slot), Slot(8)).unwrap();
            assert_eq!(EventLogReader::new(&path).read_entries(usize::MAX).unwrap(), entries[..expected_count]);
        }
    }

    #[test]
    fn records_of_a_disk_that_was_lost_afterwards_are_not_cut() {
        let config = Config::new_uniform(4, 1);
        let block = Block::new_genesis(&config, Digest::default());
        let record = LogItem::Event(Event::Saved(Box::new(Record::derive(&config, Slot(3), &block, &block))));
        let items = [record.clone(), LogItem::Measurement(Measurement::DiskLost(NodeId(0))), record];
        let entries = items.map(|item| LogEntry { time: ProtocolTime::ZERO, item });
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("events");
        LogSuffix::read_file(&path, ProtocolTime::ZERO).unwrap().replace_entries(&entries).unwrap();
        remove_uncommitted_events(&path, ProtocolTime::MIN, Slot::GENESIS, Slot(8)).unwrap();
        assert_eq!(EventLogReader::new(&path).read_entries(usize::MAX).unwrap(), entries[..2]);
    }
}
