//! Result files that something else changes while the run appends to them.

use crate::{files::*, support::*};
use slotsim_results::*;
use slotsim_state::Saver;
use std::{fs, path::Path};

fn flip_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let index = bytes.len() - bytes.len() / 3;
    bytes[index] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn truncate_file(path: &Path) {
    let bytes = fs::read(path).unwrap();
    fs::write(path, &bytes[..bytes.len() / 2]).unwrap();
}

fn replace_with_copy(path: &Path) {
    fs::copy(path, path.with_extension("new")).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
}

fn delete_file(path: &Path) {
    fs::remove_file(path).unwrap();
}

/// Applies `change_file` to the file `name` in slot 20, and finishes the run.
fn record_with_change(name: &str, change_file: fn(&Path)) -> (tempfile::TempDir, RunDirectory, Result<Summary>) {
    let (mut run, (parent, directory)) = (create_run(), create_directory());
    let mut recorder = Recorder::create(&directory, run.options.clone()).unwrap();
    run.feed(&mut recorder, 1, 20);
    change_file(&directory.get_path().join(name));
    run.feed(&mut recorder, 1, 100);
    let result = recorder.finish([], &mut run.disks, EngineReport { is_complete: true, ..Default::default() });
    (parent, directory, result)
}

#[track_caller]
fn assert_change_is_undone(name: &str, change_file: fn(&Path)) {
    let (_expected_parent, expected, expected_summary) = record_run(create_run(), 1);
    let (_parent, directory, result) = record_with_change(name, change_file);
    for name in [name, SLOTS_PARQUET_FILE] {
        assert!(read_file(&directory, name) == read_file(&expected, name), "{name} differs");
    }
    assert_eq!(result.unwrap(), expected_summary);
    assert_eq!(check_directory(&directory).unwrap(), expected_summary);
}

#[test]
fn slot_table_has_its_header_before_the_first_slot() {
    let (_parent, directory) = create_directory();
    let _recorder = Recorder::create(&directory, create_run().options).unwrap();
    assert!(read_file(&directory, SLOTS_CSV_FILE).starts_with(b"slot,block_id,"));
}

#[test]
fn damaged_slot_table_is_written_again() {
    for change_file in [flip_bit, truncate_file] {
        assert_change_is_undone(SLOTS_CSV_FILE, change_file);
    }
}

#[test]
fn replaced_or_deleted_file_is_restored() {
    for name in [SLOTS_CSV_FILE, RECORDING_FILE, TRACE_FILE, ARRIVALS_CSV_FILE] {
        for change_file in [replace_with_copy, delete_file] {
            assert_change_is_undone(name, change_file);
        }
    }
}

#[test]
fn damaged_trace_is_missing_data() {
    for name in [TRACE_FILE, ARRIVALS_CSV_FILE] {
        let (_parent, directory, result) = record_with_change(name, flip_bit);
        for summary in [result.unwrap(), check_directory(&directory).unwrap()] {
            assert!(summary.get_exit_status() == 3 && summary.to_string().contains(name), "{summary}");
        }
    }
}

#[test]
fn trace_that_is_damaged_before_a_resume_is_missing_data() {
    for name in [TRACE_FILE, ARRIVALS_CSV_FILE] {
        let (mut run, (_parent, directory)) = (create_run(), create_directory());
        let mut recorder = Recorder::create(&directory, run.options.clone()).unwrap();
        run.feed(&mut recorder, 1, 20);
        recorder.finish([], &mut run.disks, EngineReport::default()).unwrap();
        flip_bit(&directory.get_path().join(name));
        let summary = run.complete(Recorder::resume(&directory, run.options.clone()).unwrap(), 1).0;
        assert!(summary.get_exit_status() == 3 && summary.to_string().contains(name), "{summary}");
    }
}

#[test]
fn run_with_a_damaged_recording_stays_incomplete_and_check_names_the_damage() {
    let (_parent, directory, result) = record_with_change(RECORDING_FILE, flip_bit);
    let error = result.expect_err("the recording is damaged").to_string();
    assert!(error.contains("evidence.bin") && error.contains("changed during the run"), "{error}");
    assert_eq!(directory.read_manifest().unwrap().state, RunState::Incomplete);
    let summary = check_directory(&directory).unwrap();
    assert!(summary.get_exit_status() == 3 && summary.to_string().contains("is corrupt"), "{summary}");
}

#[test]
fn arrivals_that_are_changed_after_the_run_are_missing_data() {
    let (_parent, directory, _) = record_run(create_run(), 1);
    truncate_file(&directory.get_path().join(ARRIVALS_CSV_FILE));
    assert_eq!(check_directory(&directory).unwrap().get_exit_status(), 3);
}

fn create_traced_live_run() -> Run {
    let mut run = Run::with_scenario(10, &"p".repeat(20), "trace.slots = '1-20'", |_, _| {});
    run.disks.time = Some(get_time(10, 0));
    run
}

/// Interrupts `recorder` after a checkpoint, as a live run does, and resumes from that checkpoint.
fn interrupt_and_resume(mut recorder: Recorder, run: &mut Run, directory: &RunDirectory) -> Recorder {
    recorder.verify_due_files().unwrap();
    let (prefixes, mut saver) = (recorder.list_file_prefixes().unwrap(), Saver::default());
    let section = recorder.save_state(&mut saver);
    recorder.finish([], &mut run.disks, EngineReport::default()).unwrap();
    Recorder::resume_from_state(directory, run.options.clone(), (&saver.into(), &section), &prefixes, &mut |_| None)
        .unwrap()
}

#[test]
fn kill_after_the_removal_of_provisional_arrivals_is_no_change() {
    let (mut run, (_parent, directory)) = (create_traced_live_run(), create_directory());
    let mut recorder = Recorder::create(&directory, run.options.clone()).unwrap();
    run.feed(&mut recorder, 1, 10);
    let final_contents = read_file(&directory, ARRIVALS_CSV_FILE);
    let mut recorder = interrupt_and_resume(recorder, &mut run, &directory);
    recorder.advance([], get_time(10, 0), &mut run.disks).unwrap();
    let prefixes = recorder.list_file_prefixes().unwrap();
    let mut recorder = interrupt_and_resume(recorder, &mut run, &directory);
    let provisional_length = read_file(&directory, ARRIVALS_CSV_FILE).len();
    run.feed(&mut recorder, 1, 11);
    drop(recorder);
    assert!(read_file(&directory, ARRIVALS_CSV_FILE).len() < provisional_length, "no line was removed");

    let summary = run.complete(Recorder::resume(&directory, run.options.clone()).unwrap(), 1).0;
    assert!(!summary.to_string().contains(ARRIVALS_CSV_FILE), "{summary}");
    let prefix = prefixes.iter().find(|prefix| prefix.name == ARRIVALS_CSV_FILE).unwrap();
    assert_eq!(prefix.length, final_contents.len() as u64);
    let (_expected_parent, expected, _) = record_run(create_traced_live_run(), 1);
    assert!(read_file(&directory, ARRIVALS_CSV_FILE) == read_file(&expected, ARRIVALS_CSV_FILE));
}

/// A kill between a truncation and its write would leave less than the recorded prefix.
#[test]
fn resume_does_not_write_the_recorded_prefix_of_the_arrivals_again() {
    let (mut run, (_parent, directory)) = (create_traced_live_run(), create_directory());
    let mut recorder = Recorder::create(&directory, run.options.clone()).unwrap();
    run.feed(&mut recorder, 1, 10);
    recorder.finish([], &mut run.disks, EngineReport::default()).unwrap();
    let expected = read_file(&directory, ARRIVALS_CSV_FILE);
    Recorder::resume(&directory, run.options.clone()).unwrap().add_event_digest(0).unwrap();
    assert!(read_file(&directory, ARRIVALS_CSV_FILE) == expected, "the file was truncated");
}

#[test]
fn trace_that_is_damaged_after_a_kill_is_missing_data() {
    for name in [TRACE_FILE, ARRIVALS_CSV_FILE] {
        let (mut run, (_parent, directory)) = (create_traced_live_run(), create_directory());
        run.feed(&mut Recorder::create(&directory, run.options.clone()).unwrap(), 1, 15);
        truncate_file(&directory.get_path().join(name));
        let summary = run.complete(Recorder::resume(&directory, run.options.clone()).unwrap(), 1).0;
        assert!(summary.to_string().contains(&format!("{name} was changed")), "{summary}");
    }
}

/// Kills a live run after slot 9, and damages both files that have the measurements up to that slot.
fn damage_measurements(run: &mut Run, directory: &RunDirectory) {
    run.feed(&mut Recorder::create(directory, run.options.clone()).unwrap(), 1, 10);
    ["measurements-1.bin", "measurements-3.bin"].iter().for_each(|name| flip_bit(&directory.get_path().join(name)));
}

#[test]
fn damaged_measurements_are_derived_from_the_inputs() {
    let (mut run, (_parent, directory)) = (create_traced_live_run(), create_directory());
    damage_measurements(&mut run, &directory);
    let recorder = Recorder::resume(&directory, run.options.clone()).unwrap();
    assert_eq!(recorder.get_first_unmeasured_slot(), Some(slotsim_types::Slot(9)));
    let mut read_inputs = |slot: slotsim_types::Slot| {
        let mut collector = recorder.create_collector();
        for (time, node, input) in run.inputs.iter().filter(|(time, ..)| run.options.config.get_slot_at(*time) == slot)
        {
            if let Input::Event(event) = input {
                collector.record_event(*node, *time, event);
            }
        }
        (slot.0 == 9).then_some(collector)
    };
    let recorder = Recorder::resume_with_inputs(&directory, run.options.clone(), &mut read_inputs).unwrap();
    assert_eq!(recorder.get_first_unmeasured_slot(), None);
    run.complete(recorder, 1);
    let (_expected_parent, expected, _) = record_run(create_traced_live_run(), 1);
    for name in [NODES_CSV_FILE, ARRIVALS_CSV_FILE] {
        assert!(read_file(&directory, name) == read_file(&expected, name), "{name} differs");
    }
}

#[test]
fn damaged_measurements_without_their_inputs_are_missing_data() {
    let (mut run, (_parent, directory)) = (create_traced_live_run(), create_directory());
    damage_measurements(&mut run, &directory);
    let mut recorder = Recorder::resume(&directory, run.options.clone()).unwrap();
    recorder.abandon_measurements().unwrap();
    let summary = run.complete(recorder, 1).0;
    assert!(summary.to_string().contains("measurements-1.bin was changed"), "{summary}");
}

/// Returns `sent_bytes` of validator 0, which sends 700 bytes in slot 3. The run is killed after slot 9, `change_file` is applied
/// to the measurements up to that slot, and the run is resumed without event logs.
fn read_sent_bytes_after_kill(change_file: fn(&Path)) -> u64 {
    let (mut run, (_parent, directory)) = (create_traced_live_run(), create_directory());
    let mut recorder = Recorder::create(&directory, run.options.clone()).unwrap();
    run.feed(&mut recorder, 1, 3);
    let mut collector = recorder.create_collector();
    collector.record_traffic(slotsim_types::NodeId(0), get_time(3, 0), 700, 7);
    recorder.advance([&mut collector], get_time(3, 0), &mut run.disks).unwrap();
    run.feed(&mut recorder, 1, 10);
    drop(recorder);
    change_file(&directory.get_path().join("measurements-1.bin"));
    let mut recorder = Recorder::resume(&directory, run.options.clone()).unwrap();
    if recorder.get_first_unmeasured_slot().is_some() {
        recorder.abandon_measurements().unwrap();
    }
    run.complete(recorder, 1);
    let table = String::from_utf8(read_file(&directory, NODES_CSV_FILE)).unwrap();
    let [names, values] = [0, 1].map(|index| table.lines().nth(index).unwrap().split(','));
    names.zip(values).find(|&(name, _)| name == "sent_bytes").unwrap().1.parse().unwrap()
}

/// See journal/bugs/storage/damaged-measurements-drop-traffic.md.
#[test]
fn damaged_measurements_without_their_inputs_lose_no_traffic() {
    assert_eq!(read_sent_bytes_after_kill(|_| {}), 700);
    assert_eq!(read_sent_bytes_after_kill(flip_bit), 700, "the earlier traffic is lost");
    assert_eq!(read_sent_bytes_after_kill(|path| std::fs::remove_file(path).unwrap()), 700);
}
