//! The event log against torn tails, corruption and restarts.

use slotsim_node::{EventLogError, EventLogReader, EventLogWriter, LogEntry, LogItem};
use slotsim_types::{
    Aggregate, BlockRef, Digest, Event, NodeId, NodeTime, ProtocolTime, Slot, Statement, StatementKind, View,
    derive_index,
};
use std::{fs, path::Path};

fn create_entry(index: u64) -> LogEntry {
    let block = BlockRef { slot: Slot(index / 3), id: Digest::compute("block", &(index / 3)) };
    LogEntry {
        time: ProtocolTime::from_nanos(index as i64),
        item: LogItem::Event(Event::Attested(Statement::new_vote(block))),
    }
}

/// Appends a frame for each of `entries`.
fn append_frames(path: &Path, entries: &[LogEntry]) {
    let mut writer = EventLogWriter::open(path).unwrap();
    for entry in entries {
        writer.append_entry(entry);
        writer.write_frames().unwrap();
    }
}

fn read_all(path: &Path) -> Vec<LogEntry> {
    EventLogReader::new(path).read_entries(usize::MAX).unwrap()
}

#[test]
fn reader_follows_a_growing_log_through_large_batches() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events");
    let mut reader = EventLogReader::new(&path);
    assert_eq!(reader.read_entries(10).unwrap(), []);
    let entries: Vec<_> = (0..10_000).map(create_entry).collect();
    append_frames(&path, &entries[..5]);
    assert_eq!(reader.read_entries(3).unwrap(), entries[..3]);
    let mut writer = EventLogWriter::open(&path).unwrap();
    entries[5..].iter().for_each(|entry| writer.append_entry(entry));
    writer.write_frames().unwrap();
    assert_eq!(reader.read_entries(usize::MAX).unwrap(), entries[3..]);
}

#[test]
fn restart_replaces_a_tail_torn_at_any_byte() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events");
    let entries: Vec<_> = (0..6).map(create_entry).collect();
    append_frames(&path, &entries);
    let bytes = fs::read(&path).unwrap();
    for length in 0..bytes.len() {
        fs::write(&path, &bytes[..length]).unwrap();
        let mut reader = EventLogReader::new(&path);
        let intact = reader.read_entries(usize::MAX).unwrap();
        assert!(intact.len() < entries.len() && entries.starts_with(&intact), "length {length}");
        append_frames(&path, &entries[intact.len()..]);
        assert_eq!(reader.read_entries(usize::MAX).unwrap(), entries[intact.len()..], "length {length}");
        assert_eq!(read_all(&path), entries, "length {length}");
    }
}

#[test]
fn restart_replaces_a_log_that_a_power_loss_has_zeroed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events");
    fs::write(&path, [0; 5000]).unwrap();
    assert_eq!(read_all(&path), []);
    append_frames(&path, &[create_entry(1)]);
    assert_eq!(read_all(&path), [create_entry(1)]);
}

#[test]
fn corrupt_log_yields_a_proper_prefix() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events");
    let entries: Vec<_> = (0..20).map(create_entry).collect();
    append_frames(&path, &entries);
    let bytes = fs::read(&path).unwrap();
    let mut reported_count = 0;
    for seed in 0..2000 {
        let mut corrupt = bytes.clone();
        corrupt[derive_index(seed, "index", &[], bytes.len())] ^= 1 + derive_index(seed, "mask", &[], 255) as u8;
        fs::write(&path, corrupt).unwrap();
        let mut reader = EventLogReader::new(&path);
        let intact = reader.read_entries(usize::MAX).unwrap_or_default();
        assert!(intact.len() < entries.len() && entries.starts_with(&intact), "seed {seed}");
        reported_count += usize::from(reader.read_entries(usize::MAX).is_err());
    }
    // Only a length that points past the end of the file looks like a torn tail.
    assert!(reported_count > 1800, "{reported_count} corruptions were reported");
}

#[test]
fn refuses_another_format_version() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events");
    fs::write(&path, b"slotlog\x03").unwrap();
    assert!(matches!(EventLogWriter::open(&path), Err(EventLogError::UnknownFormat { .. })));
}

#[test]
fn flipped_bit_that_raises_the_version_does_not_block_the_writer() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events");
    append_frames(&path, &[create_entry(0)]);
    let mut bytes = fs::read(&path).unwrap();
    let version = bytes[7];
    for bit_index in 0..8 {
        bytes[7] = version ^ (1 << bit_index);
        fs::write(&path, &bytes).unwrap();
        EventLogWriter::open(&path).unwrap();
        assert_eq!(read_all(&path), [create_entry(0)]);
    }
}

#[test]
fn later_version_with_valid_frames_is_refused_and_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events");
    append_frames(&path, &[create_entry(0)]);
    let mut bytes = fs::read(&path).unwrap();
    bytes[7] = 13;
    fs::write(&path, &bytes).unwrap();
    assert!(matches!(EventLogWriter::open(&path), Err(EventLogError::UnknownFormat { .. })));
    assert_eq!(fs::read(&path).unwrap(), bytes);
}

#[test]
fn entries_of_any_kind_length_and_time_survive() {
    let create_random_entry = |index: u64| {
        let draw = |stream, bound| derive_index(1, stream, &[index], bound);
        let block =
            BlockRef { slot: Slot(index / 9), id: Digest::compute("block", &(index / 9 + draw("id", 3) as u64)) };
        let signers = (0..draw("signers", 10_000) as u32).step_by(1 + draw("step", 70)).map(NodeId).collect();
        let event = match draw("kind", 5) {
            0 => Event::Attested(Statement::new_vote(block)),
            1 => Event::Attested(Statement { kind: StatementKind::Observation(View::Late), slot: Slot(index), block }),
            2 => Event::CertificateFormed(Aggregate { signers, ..Aggregate::new_genesis_certificate(block) }.into()),
            3 => Event::LateProofReceived { block, received_at: NodeTime::from_nanos(draw("arrival", 1 << 40) as i64) },
            _ => Event::DeletionOverdue,
        };
        LogEntry {
            time: ProtocolTime::from_nanos([i64::MIN, -1, index as i64, i64::MAX][draw("time", 4)]),
            item: LogItem::Event(event),
        }
    };
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events");
    let entries: Vec<_> = (0..3000).map(create_random_entry).collect();
    entries.chunks(1000).for_each(|entries| append_frames(&path, entries));
    assert_eq!(read_all(&path), entries);
}

#[test]
fn digest_that_entries_of_several_kinds_repeat_is_stored_once() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events");
    let create_entries = |slot: u64| {
        let block = BlockRef { slot: Slot(slot), id: Digest::compute("block", &slot) };
        [Event::Attested(Statement::new_vote(block)), Event::PayloadPublished(block), Event::ProofOverdue(block)]
            .map(|event| LogEntry { time: ProtocolTime::from_nanos(slot as i64), item: LogItem::Event(event) })
    };
    append_frames(&path, &(0..100).flat_map(create_entries).collect::<Vec<_>>());
    let length = fs::metadata(&path).unwrap().len();
    assert!(length < 100 * (32 + 3 * 16), "{length} bytes");
}

#[test]
fn log_of_version_1_is_read_and_continued() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events");
    let entries: Vec<_> = (0..60).map(create_entry).collect();
    let (mut bytes, mut history) = (b"slotlog\x01".to_vec(), Vec::new());
    for entry in &entries[..40] {
        let encoded = borsh::to_vec(entry).unwrap();
        let body = lz4_flex::block::compress_with_dict(&encoded, &history[history.len().saturating_sub(1024)..]);
        let length = (body.len() as u32).to_le_bytes();
        bytes.extend([&length[..], &crc32fast::hash(&[&length[..], &body].concat()).to_le_bytes(), &body].concat());
        history.extend(encoded);
    }
    fs::write(&path, bytes).unwrap();
    let mut reader = EventLogReader::new(&path);
    assert_eq!(reader.read_entries(usize::MAX).unwrap(), entries[..40]);
    append_frames(&path, &entries[40..]);
    assert_eq!(reader.read_entries(usize::MAX).unwrap(), entries[40..]);
    assert_eq!(read_all(&path), entries);
}

/// Returns the further entries of `reader`, and the number of discontinuities among them.
fn read_remainder(reader: &mut EventLogReader) -> (Vec<LogEntry>, usize) {
    let (mut entries, mut discontinuity_count) = (Vec::new(), 0);
    loop {
        match reader.read_entries(3) {
            Ok(batch) if batch.is_empty() => return (entries, discontinuity_count),
            Err(EventLogError::Discontinuity { .. }) => discontinuity_count += 1,
            result => entries.extend(result.unwrap()),
        }
    }
}

#[test]
fn flipped_bit_costs_a_later_reader_the_rest_of_its_segment_and_an_earlier_one_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events");
    let entries: Vec<_> = (0..12).map(create_entry).collect();
    append_frames(&path, &entries[..8]);
    let (bytes, mut reader) = (fs::read(&path).unwrap(), EventLogReader::new(&path));
    read_remainder(&mut reader);
    // Byte 7 is the format version.
    for (index, bit) in (0..bytes.len()).filter(|&index| index != 7).flat_map(|index| [(index, 0), (index, 7)]) {
        let mut corrupt = bytes.clone();
        corrupt[index] ^= 1 << bit;
        fs::remove_file(&path).and_then(|()| fs::write(&path, corrupt)).unwrap();
        entries[8..].chunks(2).for_each(|entries| append_frames(&path, entries));
        assert_eq!(read_remainder(&mut reader.clone()).0, entries[8..], "byte {index}");
        let found = read_remainder(&mut EventLogReader::new(&path)).0;
        assert!(entries.starts_with(found.strip_suffix(&entries[8..]).unwrap()), "byte {index}");
    }
}

#[test]
fn older_copy_of_any_length_yields_each_new_entry_once() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events");
    let entries: Vec<_> = (0..30).map(create_entry).collect();
    entries[..8].chunks(4).for_each(|entries| append_frames(&path, entries));
    let (bytes, mut reader) = (fs::read(&path).unwrap(), EventLogReader::new(&path));
    read_remainder(&mut reader);
    for (length, end) in (0..bytes.len()).flat_map(|length| [(length, 9), (length, 30)]) {
        fs::remove_file(&path).and_then(|()| fs::write(&path, &bytes[..length])).unwrap();
        append_frames(&path, &entries[8..end]);
        assert_eq!(read_remainder(&mut reader.clone()), (entries[8..end].to_vec(), 1), "length {length}");
    }
    fs::remove_file(&path).unwrap();
    assert!(matches!(reader.read_entries(1), Err(EventLogError::Missing { .. })));
}

#[test]
fn writer_fails_once_its_path_names_another_file() {
    let directory = tempfile::tempdir().unwrap();
    let [path, copy_path] = ["events", "copy"].map(|name| directory.path().join(name));
    let mut writer = EventLogWriter::open(&path).unwrap();
    fs::copy(&path, &copy_path).and_then(|_| fs::rename(&copy_path, &path)).unwrap();
    let result = (0..32).try_for_each(|index| {
        writer.append_entry(&create_entry(index));
        writer.write_frames()
    });
    assert!(matches!(result, Err(EventLogError::Missing { .. })));
}

#[test]
fn writer_fails_without_writing_once_its_file_is_truncated() {
    for length in [0, 8, 20] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("events");
        let mut writer = EventLogWriter::open(&path).unwrap();
        writer.append_entry(&create_entry(0));
        writer.write_frames().unwrap();
        fs::write(&path, &fs::read(&path).unwrap()[..length]).unwrap();
        writer.append_entry(&create_entry(1));
        assert!(matches!(writer.write_frames(), Err(EventLogError::Missing { .. })), "length {length}");
        append_frames(&path, &[create_entry(2)]);
        assert_eq!(read_all(&path), [create_entry(2)], "length {length}");
    }
}

#[test]
fn writer_fails_once_its_header_is_erased() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events");
    let mut writer = EventLogWriter::open(&path).unwrap();
    fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
    let result = (0..32).try_for_each(|index| {
        writer.append_entry(&create_entry(index));
        writer.write_frames()
    });
    assert!(matches!(result, Err(EventLogError::Missing { .. })));
}
