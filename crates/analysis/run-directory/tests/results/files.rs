//! The run directory: writing, reading, resuming and checking it.

use crate::support::*;
use parquet::file::reader::SerializedFileReader;
use slotsim_results::*;
use slotsim_types::Slot;
use slotsim_types::*;
use std::{fs, io, process::Command};
use tempfile::TempDir;

pub fn create_run() -> Run {
    let mut run = Run::with_scenario(10, &"ppnpep".repeat(8), "[trace]\nvalidators = '1'\nslots = '2'", |_, _| {});
    run.restart_node(3, 10, 40, 0, true);
    run
}

pub fn create_directory() -> (TempDir, RunDirectory) {
    let parent = TempDir::new().unwrap();
    let directory = RunDirectory::create(Some(&parent.path().join("run")), "test", "virtual", "seed = 1").unwrap();
    (parent, directory)
}

pub fn record_run(mut run: Run, collector_count: usize) -> (TempDir, RunDirectory, Summary) {
    let (parent, directory) = create_directory();
    let summary = run.complete(Recorder::create(&directory, run.options.clone()).unwrap(), collector_count).0;
    (parent, directory, summary)
}

pub fn read_file(directory: &RunDirectory, name: &str) -> Vec<u8> {
    fs::read(directory.get_path().join(name)).unwrap()
}

pub fn check_directory(directory: &RunDirectory) -> Result<Summary> {
    let sources = CheckSources { stores: Err("there are none".into()), scenario_text: None };
    let mut summary = check_run(directory, create_run().options.backend, sources)?;
    assert_eq!(summary.notes.pop().unwrap(), "payloads were not audited again, because there are none");
    Ok(summary)
}

#[test]
fn files_hold_the_results_and_check_reproduces_them() {
    let (_parent, directory, summary) = record_run(create_run(), 1);
    let directory = RunDirectory::open(directory.get_path()).unwrap();
    assert_eq!(summary.get_exit_status(), 0, "{summary}");
    assert_eq!(directory.read_manifest().unwrap().state, RunState::Complete);
    assert_eq!(directory.read_summary().unwrap(), summary);
    assert_eq!(directory.read_rows().unwrap(), create_run().check().1);
    assert_eq!(check_directory(&directory).unwrap(), summary);

    let file = fs::File::open(directory.get_path().join(SLOTS_PARQUET_FILE)).unwrap();
    let reader = SerializedFileReader::new(file).unwrap();
    let rows: Vec<_> = reader.into_iter().map(|row| row.unwrap().to_string()).collect();
    assert_eq!(rows.len(), 48);
    assert!(rows[4].starts_with("{slot: 5, block_id: null") && rows[4].contains("outcome: \"empty\""), "{}", rows[4]);

    let trace = String::from_utf8(read_file(&directory, TRACE_FILE)).unwrap();
    let events: Vec<serde_json::Value> = trace.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(
        events.iter().all(|event| event["node"] == 1 && (2400.0..3600.0).contains(&event["time_ms"].as_f64().unwrap()))
    );
    assert_eq!(events.iter().filter(|event| event["event"] == "attested").count(), 3);
}

#[test]
fn save_times_command_succeeds_with_a_closed_pipe() {
    let (_parent, directory, _) = record_run(create_run(), 1);
    let (reader, writer) = io::pipe().unwrap();
    drop(reader);
    let mut command = Command::new(env!("CARGO_BIN_EXE_slotsim-save-times"));
    let output = command.arg(directory.get_path()).stdout(writer).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
}

#[test]
fn files_depend_on_neither_interleaving_nor_collector_count() {
    let (_parent, expected, _) = record_run(create_run(), 1);
    let mut run = create_run();
    run.inputs.sort_by_key(|&(_, node, _)| std::cmp::Reverse(node));
    let (_other_parent, found, _) = record_run(run, 5);
    for name in [SLOTS_CSV_FILE, SUMMARY_FILE, RECORDING_FILE, TRACE_FILE] {
        assert!(read_file(&found, name) == read_file(&expected, name), "{name} differs");
    }
}

#[test]
fn interrupted_or_killed_run_is_incomplete_and_resumes_to_the_same_results() {
    let (_parent, expected, expected_summary) = record_run(create_run(), 1);
    for is_killed in [false, true] {
        let (mut run, (_parent, directory)) = (create_run(), create_directory());
        let mut recorder = Recorder::create(&directory, run.options.clone()).unwrap();
        run.feed(&mut recorder, 1, 20);
        if is_killed {
            drop(recorder);
            let torn_recording = [read_file(&directory, RECORDING_FILE), vec![9; 11]].concat();
            fs::write(directory.get_path().join(RECORDING_FILE), torn_recording).unwrap();
        } else {
            assert_eq!(recorder.finish([], &mut run.disks, EngineReport::default()).unwrap().get_exit_status(), 3);
        }
        assert_eq!(directory.read_manifest().unwrap().state, RunState::Incomplete);
        assert!(directory.read_rows().unwrap().len() >= 15);
        assert_eq!(check_directory(&directory).unwrap().get_exit_status(), 3);

        let summary = run.complete(Recorder::resume(&directory, run.options.clone()).unwrap(), 1).0;
        assert_eq!(summary, expected_summary);
        assert!(read_file(&directory, SLOTS_CSV_FILE) == read_file(&expected, SLOTS_CSV_FILE));
        assert_eq!(check_directory(&directory).unwrap(), expected_summary);
        assert_eq!(read_node_counts(&directory), read_node_counts(&expected));
    }
}

#[test]
fn upgrade_that_is_killed_before_it_seals_its_manifest_leaves_no_violation() {
    let (mut run, (_parent, directory)) = (create_run(), create_directory());
    let manifest = Manifest { build_id: Some(Digest::default()), ..directory.read_manifest().unwrap() };
    let write_manifest = |manifest: &Manifest| {
        fs::write(directory.get_path().join(MANIFEST_FILE), serde_json::to_vec(manifest).unwrap()).unwrap()
    };
    write_manifest(&manifest);
    run.feed(&mut Recorder::create(&directory, run.options.clone()).unwrap(), 1, 20);
    Recorder::resume(&directory, run.options.clone()).unwrap().advance([], ProtocolTime::ZERO, &mut run.disks).unwrap();
    let (recording, manifest) = (read_file(&directory, RECORDING_FILE), directory.read_manifest().unwrap());
    write_manifest(&Manifest { scenario: "edited".into(), ..manifest.clone() });
    assert_eq!(check_directory(&directory).unwrap().get_exit_status(), 1);

    write_manifest(&manifest);
    fs::write(directory.get_path().join(RECORDING_FILE), &recording[..recording.len() - 1]).unwrap();
    assert_eq!(check_directory(&directory).unwrap().get_exit_status(), 3);
}

#[test]
fn recording_with_a_corrupt_durable_entry_is_not_continued() {
    let (mut run, (_parent, directory)) = (create_run(), create_directory());
    run.feed(&mut Recorder::create(&directory, run.options.clone()).unwrap(), 1, 20);
    let recording = read_file(&directory, RECORDING_FILE);
    let middle = recording.len() / 2;
    for offset in (middle..middle + 1000).step_by(37).chain([recording.len() - 1]) {
        let mut bytes = recording.clone();
        bytes[offset] ^= 1;
        fs::write(directory.get_path().join(RECORDING_FILE), bytes).unwrap();
        let error = Recorder::resume(&directory, run.options.clone()).err();
        let expected = (offset < recording.len() - 1).then_some(true);
        assert_eq!(error.map(|error| error.to_string().contains("is corrupt")), expected, "byte {offset}");
    }
}

/// Returns the cells of the `_count` columns of `nodes.csv`.
fn read_node_counts(directory: &RunDirectory) -> Vec<(String, String)> {
    let reader = csv::Reader::from_path(directory.get_path().join(NODES_CSV_FILE)).unwrap();
    let cells = reader.into_deserialize::<std::collections::BTreeMap<String, String>>().flat_map(|row| row.unwrap());
    cells.filter(|(name, _)| name.ends_with("_count")).collect()
}

#[test]
fn resumed_audit_needs_no_shard_that_it_has_released() {
    let create_run = || Run::with_scenario(10, &"p".repeat(200), "protocol.custody_retention_slots = 40", |_, _| {});
    let (mut run, (_parent, directory)) = (create_run(), create_directory());
    let mut recorder = Recorder::create(&directory, run.options.clone()).unwrap();
    for kill_slot in [70, 71, 150] {
        run.feed(&mut recorder, 1, kill_slot);
        drop(recorder);
        assert!(run.disks.released_slot >= Slot(kill_slot - 40), "expired shards are not released");
        run.disks.holders.range_mut(..Slot(kill_slot - 42)).for_each(|(_, holders)| *holders = Default::default());
        recorder = Recorder::resume(&directory, run.options.clone()).unwrap();
    }
    let (promises, expected) = (run.complete(recorder, 1).0.promises, create_run().check().0.promises);
    assert_eq!((promises.validity, promises.availability), (expected.validity, expected.availability));
}

#[test]
fn check_fails_on_altered_truncated_or_missing_files() {
    let (_parent, directory, _) = record_run(create_run(), 1);
    let check_altered = |name: &str, alter: &dyn Fn(&[u8]) -> Vec<u8>| {
        let (path, original) = (directory.get_path().join(name), read_file(&directory, name));
        fs::write(&path, alter(&original)).unwrap();
        let exit_status = check_directory(&directory).map(|summary| summary.get_exit_status());
        fs::write(&path, original).unwrap();
        exit_status.ok()
    };
    let replace_text = |old, new| move |bytes: &[u8]| String::from_utf8_lossy(bytes).replacen(old, new, 1).into_bytes();
    let truncate = |bytes: &[u8]| bytes[..bytes.len() / 2].to_vec();
    let flip_bit =
        |bytes: &[u8]| bytes.iter().zip(0..).map(|(byte, index)| byte ^ u8::from(index == bytes.len() - 500)).collect();
    assert_eq!(check_altered(SLOTS_CSV_FILE, &replace_text(",noop,", ",proven,")), Some(1));
    assert_eq!(check_altered(SUMMARY_FILE, &replace_text("\"noop\": 8", "\"noop\": 7")), Some(1));
    assert_eq!(check_altered(SLOTS_CSV_FILE, &truncate), Some(3));
    assert_eq!(check_altered(SUMMARY_FILE, &truncate), Some(3));
    assert_eq!(check_altered(RECORDING_FILE, &truncate), Some(3));
    assert_eq!(check_altered(RECORDING_FILE, &flip_bit), Some(3));
    assert_eq!(check_altered(RECORDING_FILE, &|_| Vec::new()), None);
}

#[test]
fn check_finds_a_recorded_violation_and_later_damage_to_disks() {
    let mut run = create_run();
    run.alter_events(|_, node, event| !matches!(event, Event::Saved(record) if node == 2 && record.slot == Slot(5)));
    let (_parent, directory, summary) = record_run(run, 1);
    assert_eq!((summary.get_exit_status(), check_directory(&directory).unwrap()), (1, summary));

    let (_parent, directory, _) = record_run(create_run(), 1);
    let mut run = create_run();
    for (corrupt_slot, exit_status) in [(None, 0), (Some(Slot(44)), 1)] {
        run.disks.corrupt_slot = corrupt_slot;
        let sources = CheckSources { stores: Ok(&mut run.disks), scenario_text: None };
        let summary = check_run(&directory, run.options.backend.clone(), sources).unwrap();
        assert_eq!(summary.get_exit_status(), exit_status, "{summary}");
    }
}

#[test]
fn engine_failure_makes_the_run_incomplete() {
    let (mut run, (_parent, directory)) = (create_run(), create_directory());
    let mut recorder = Recorder::create(&directory, run.options.clone()).unwrap();
    run.feed(&mut recorder, 1, 100);
    let report =
        EngineReport { is_complete: true, failures: vec!["validator 1 panicked".into()], ..Default::default() };
    recorder.finish([], &mut run.disks, report).unwrap();
    let summary = check_directory(&directory).unwrap();
    assert!(summary.get_exit_status() == 3 && summary.to_string().contains("validator 1 panicked"), "{summary}");
}

#[test]
fn refuses_existing_run_and_other_format_version() {
    let (_parent, directory) = create_directory();
    let path = directory.get_path();
    assert!(matches!(RunDirectory::create(Some(path), "other", "live", ""), Err(Error::OutputNotEmpty(_))));
    assert_eq!(directory.read_scenario_text().unwrap(), "seed = 1");
    fs::write(path.join(MANIFEST_FILE), r#"{"format_version": 99}"#).unwrap();
    assert!(matches!(RunDirectory::open(path), Err(Error::UnsupportedVersion { found: 99, .. })));
}

#[test]
fn manual_names_every_column() {
    let manual = include_str!("../../../../../docs/reference/results.md");
    let undocumented: Vec<_> =
        SlotRow::COLUMNS.iter().filter(|(name, _)| !manual.contains(&format!("`{name}`"))).collect();
    assert!(undocumented.is_empty(), "{undocumented:?}");
}

#[test]
fn validators_with_the_same_fast_clock_share_its_offset_in_the_recording() {
    let [fast_bytes, slow_bytes] = ["20ms", "-20ms"].map(|amount| {
        let faults =
            format!("faults = [{{ kind = 'clock-offset', validators = 'all', slots = '1-4', amount = '{amount}' }}]");
        let (_parent, directory, _) = record_run(Run::with_scenario(1000, "pppp", &faults, |_, _| {}), 1);
        read_file(&directory, RECORDING_FILE).len()
    });
    assert!(fast_bytes < slow_bytes + 4 * 500, "{fast_bytes} bytes with fast clocks, and {slow_bytes} with slow ones");
}

#[test]
fn size_estimate_covers_many_distinct_clock_offsets() {
    let [(fast_bytes, estimated_bytes), (slow_bytes, _)] = [1, -1].map(|sign| {
        let format_fault = |index| {
            let amount_us = sign * (10 << index);
            format!("[[faults]]\nkind = 'clock-offset'\nvalidators = 'random:50%'\namount = '{amount_us}us'\n")
        };
        let text = format!("extra_slots = 2\n{}", String::from_iter((0..12).map(format_fault)));
        let run = Run::with_scenario(1000, "pppp", &text, |_, _| {});
        let estimated_bytes = estimate_result_bytes(&run.options.scenario);
        let (_parent, directory, _) = record_run(run, 1);
        (read_file(&directory, RECORDING_FILE).len() as u64, estimated_bytes)
    });
    let base_bytes =
        estimate_result_bytes(&Run::with_scenario(1000, "pppp", "extra_slots = 2", |_, _| {}).options.scenario);
    let (offset_bytes, max_bytes) = (fast_bytes - slow_bytes, estimated_bytes - base_bytes);
    assert!(offset_bytes <= max_bytes, "the offsets take {offset_bytes} bytes; expected at most {max_bytes}");
}
