//! The log's file keeps every committed entry, and reports damage.

use slotsim_input_log::{FILE_NAME, InputEntry, InputLog, InputLogReader, InputLogWriter, LoggedInput};
use slotsim_scenario::{FaultChange, FaultKind, Overrides, Scenario};
use slotsim_types::{NodeId, ProtocolTime, SECOND, Slot, Transfer};
use std::{fs, path::Path};

const MARKER_BYTES: usize = 8;

fn create_entries() -> Vec<InputEntry> {
    let change = FaultChange::parse_add("crash", &["validators=1".into()]).unwrap();
    let inputs = [
        LoggedInput::Transfers([Transfer { from: 1, to: 2, amount: 3, nonce: 4 }].into()),
        LoggedInput::Fault { change, delay: 4 * SECOND },
        LoggedInput::Failure { lost_nodes: [NodeId(2)].into_iter().collect() },
    ];
    inputs
        .into_iter()
        .zip(1..)
        .map(|(input, seconds)| InputEntry { time: ProtocolTime::from_nanos(seconds * SECOND), input })
        .collect()
}

/// Appends each entry by itself. Returns the file, and its length before the first append and after each.
fn write_entries(directory: &Path) -> (Vec<u8>, Vec<usize>) {
    let (mut writer, path) = (InputLogWriter::open(directory).unwrap(), directory.join(FILE_NAME));
    let mut lengths = vec![fs::read(&path).unwrap().len()];
    for entry in create_entries() {
        writer.append_entries(&[entry]).unwrap();
        lengths.push(fs::read(&path).unwrap().len());
    }
    (fs::read(&path).unwrap(), lengths)
}

#[test]
fn log_continues_after_an_append_that_is_interrupted_at_any_byte() {
    let (directory, entries) = (tempfile::tempdir().unwrap(), create_entries());
    let (bytes, lengths) = write_entries(directory.path());
    for length in lengths[2]..=lengths[3] {
        // A power loss can also leave zeros up to the new length.
        for zero_count in [0, lengths[3] - length] {
            fs::write(directory.path().join(FILE_NAME), [&bytes[..length], &vec![0; zero_count]].concat()).unwrap();
            let mut writer = InputLogWriter::open(directory.path()).unwrap();
            let entry_count = writer.get_entry_count() as usize;
            assert!(entry_count >= 2 + usize::from(length + MARKER_BYTES >= lengths[3]), "length {length}");
            writer.append_entries(&entries[entry_count..]).unwrap();
            assert_eq!(fs::read(directory.path().join(FILE_NAME)).unwrap(), bytes, "length {length}");
        }
    }
    assert_eq!(InputLog::read_directory(directory.path()).unwrap().entries, entries);
}

#[test]
fn flipped_bit_is_an_error_or_changes_no_entry() {
    let directory = tempfile::tempdir().unwrap();
    let (bytes, lengths) = write_entries(directory.path());
    for index in 0..bytes.len() {
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[index] ^= 1 << (index % 8);
        fs::write(directory.path().join(FILE_NAME), damaged_bytes).unwrap();
        let is_in_marker = lengths[1..].iter().any(|&end| (end - MARKER_BYTES..end).contains(&index));
        let entries = InputLog::read_directory(directory.path()).ok().map(|log| log.entries);
        assert_eq!(entries, is_in_marker.then(create_entries), "byte {index}");
    }
}

#[test]
fn follower_sees_an_entry_only_once_it_is_durable() {
    let (source, directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (bytes, lengths) = write_entries(source.path());
    let mut reader = InputLogReader::follow(&directory.path().join(FILE_NAME));
    assert_eq!(reader.read_entries().unwrap(), None);
    for length in lengths[0]..=bytes.len() {
        fs::write(directory.path().join(FILE_NAME), &bytes[..length]).unwrap();
        let index = lengths[1..].iter().position(|&end| end == length);
        assert_eq!(reader.read_entries().unwrap(), index.map(|index| vec![create_entries().remove(index)]));
    }
}

#[test]
fn file_of_format_version_1_opens() {
    let log = InputLog::read_directory(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/version-1")).unwrap();
    assert_eq!(log.entries, create_entries());
}

#[test]
fn fault_command_applies_after_its_delay() {
    let scenario = Scenario::parse("test", "slots = 10", &Overrides::default(), &["view-merge"]).unwrap();
    let log = InputLog { entries: create_entries() };
    let list_faults = |log: &InputLog, slot| {
        log.apply_to_scenario(&scenario).unwrap().get_fault_schedule().list_slot_faults(Slot(slot), None)
    };
    // Slot 5 starts at 6 s.
    assert_eq!([4, 5].map(|slot| list_faults(&log, slot)), [vec![], vec![FaultKind::Crash]]);
    assert_eq!(log.find_failure_time(), Some(ProtocolTime::from_nanos(3 * SECOND)));
}
