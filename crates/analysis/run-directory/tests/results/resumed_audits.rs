//! A resumed recorder reaches the verdicts of an uninterrupted one, at whichever entry its recording ends.

use crate::{files::*, support::*};
use slotsim_results::*;
use slotsim_types::*;
use std::{fs, ops::Range};

const RETENTION: &str = "protocol.custody_retention_slots = 40";
/// The length and the checksum of an entry.
const ENTRY_PREFIX_BYTES: usize = 8;

/// Returns the recording after the batches before `end_slot`, and the disks after their audits.
fn record_until(mut run: Run, end_slot: u64) -> (Vec<u8>, Disks) {
    let (_parent, directory) = create_directory();
    run.feed(&mut Recorder::create(&directory, run.options.clone()).unwrap(), 1, end_slot);
    (read_file(&directory, RECORDING_FILE), run.disks)
}

/// Truncates the recording after each entry of the batches of `slots`, and resumes it. Returns the uninterrupted summary.
#[track_caller]
pub fn assert_resume_changes_no_result(create_run: impl Fn() -> Run, slots: Range<u64>) -> Summary {
    let (_parent, expected, expected_summary) = record_run(create_run(), 1);
    let (mut length, (recording, disks)) =
        (record_until(create_run(), slots.start).0.len(), record_until(create_run(), slots.end));
    loop {
        let (mut run, (_parent, directory)) = (Run { disks: disks.clone(), ..create_run() }, create_directory());
        fs::write(directory.get_path().join(RECORDING_FILE), &recording[..length]).unwrap();
        let recorder = Recorder::resume(&directory, run.options.clone()).unwrap();
        let context =
            format!("resume at byte {length}, in slot {}", recorder.get_watermark().as_nanos() / SLOT_DURATION);
        let summary = run.complete(recorder, 1).0;
        let get_verdicts = |summary: &Summary| {
            let counts = (summary.lost_payload_count, summary.promises.availability.violation_count);
            (summary.get_exit_status(), counts, summary.fault_model_exceeded_in_slot.is_some())
        };
        assert_eq!(get_verdicts(&summary), get_verdicts(&expected_summary), "{context}: {summary}");
        assert_eq!(directory.read_rows().unwrap(), expected.read_rows().unwrap(), "{context}");
        let Some(body_length) = recording[length..].first_chunk() else { return expected_summary };
        length += ENTRY_PREFIX_BYTES + u32::from_le_bytes(*body_length) as usize;
    }
}

/// Three validators have a shard of slot 2 when a node begins to retrieve it, and a fourth repairs its shard meanwhile.
#[test]
fn repair_before_the_resume_does_not_count_for_a_retrieval_that_preceded_it() {
    let create_run = || {
        let (mut run, slot) = (Run::new(&"p".repeat(12)), Slot(2));
        run.disks.time = Some(get_time(12, 0));
        run.add_event(get_time(8, 500), 3, Event::ShardRepaired(run.disks.blocks[1].get_payload_id()));
        let (result, requested_at) = (RetrievalResult::Failed, get_time(8, 0));
        run.add_measurement(get_time(9, 0), 0, Measurement::Retrieval { node: NodeId(0), slot, result, requested_at });
        for validator in (0..10).map(NodeId) {
            let shard = Measurement::ShardAtFailure { validator, slot, is_held: validator.0 < 4 };
            run.add_measurement(get_time(9, 0), 0, shard);
        }
        run
    };
    assert_eq!(assert_resume_changes_no_result(create_run, 8..9).get_exit_status(), 0);
}

/// Returns a run whose disks are at its end, where slot 3 has expired.
fn create_expired_run(unrepaired_count: u32) -> Run {
    let mut run = Run::with_scenario(10, &"p".repeat(44), RETENTION, |_, _| {});
    run.disks.final_holders.insert(Slot(3), Bitmap::default());
    (run.disks.time, run.disks.unrepaired) = (Some(get_time(50, 0)), create_bitmap(0..unrepaired_count));
    run
}

#[test]
fn shards_that_were_reported_lost_before_the_resume_count_with_later_ones() {
    let create_run = || {
        let mut run = create_expired_run(7);
        for node in (0..7).map(NodeId) {
            let time = get_time(6 + u64::from(node.0 % 2), 900);
            run.add_measurement(time, node.0, Measurement::ShardLost { node, slot: Slot(3) });
        }
        run
    };
    assert_eq!(assert_resume_changes_no_result(create_run, 6..8).lost_payload_count, 1);
}

#[test]
fn disks_that_were_erased_before_the_resume_count_with_later_ones() {
    let create_run = || {
        let mut run = create_expired_run(7);
        (0..7).for_each(|node| run.restart_node(node, 6, if node < 4 { 6 } else { 8 }, 0, true));
        run
    };
    assert!(assert_resume_changes_no_result(create_run, 6..8).lost_payload_count > 0);
}

/// The shards are repaired from a node's memory before the final audit.
#[test]
fn disk_losses_whose_audit_was_interrupted_are_audited_after_the_resume() {
    let create_run = || {
        let mut run = Run::new(&"p".repeat(12));
        run.disks.time = Some(get_time(12, 0));
        (0..7).for_each(|node| run.restart_node(node, 10, 10, 2, true));
        run
    };
    assert_eq!(assert_resume_changes_no_result(create_run, 10..11).lost_payload_count, 5);
}

/// Four validators are unrepaired at once only if the first three still count when the fourth disk is lost.
#[test]
fn resume_within_a_batch_keeps_the_unrepaired_validators_and_every_row() {
    let create_run = || {
        let faults = "faults = [{ kind = 'clock-offset', validators = 'all', slots = '6-7', amount = '20ms' },
            { kind = 'slow-disk', validators = '9', slots = '6-7', amount = '2s' }]";
        let mut run = Run::with_scenario(10, "pppppnpepppp", faults, |_, _| {});
        (run.disks.time, run.disks.unrepaired) = (Some(get_time(12, 0)), create_bitmap(0..3));
        (0..3).for_each(|node| run.restart_node(node, 4, 4, 0, true));
        run.restart_node(3, 7, 7, 0, true);
        let (kind, node) = (FailureKind::NodeExit, Some(NodeId(3)));
        let failure = Measurement::UnplannedFailure { kind, node, host: None, wall_time_lost: SECOND };
        run.add_measurement(get_time(7, 0), 3, failure);
        run
    };
    assert_eq!(assert_resume_changes_no_result(create_run, 6..8).fault_model_exceeded_in_slot, Some(7));
}

#[test]
fn last_batch_whose_audit_was_interrupted_is_audited_at_the_end() {
    let create_run = || {
        let mut run = Run::new("pppp");
        run.inputs.retain(|(time, ..)| *time < get_time(6, 0));
        run.disks.blocks.truncate(5);
        run
    };
    assert_eq!(assert_resume_changes_no_result(create_run, 5..6).get_exit_status(), 0);
}

#[test]
fn failed_retrieval_whose_audit_was_interrupted_stays_a_violation() {
    let create_run = || {
        let faults = "faults = [{ kind = 'delay', slots = '1', amount = '1ms' }]";
        let (mut run, slot) = (Run::with_scenario(10, &"p".repeat(12), faults, |_, _| {}), Slot(2));
        run.disks.time = Some(get_time(12, 0));
        let (result, requested_at) = (RetrievalResult::Failed, get_time(8, 0));
        run.add_measurement(get_time(9, 0), 0, Measurement::Retrieval { node: NodeId(0), slot, result, requested_at });
        run
    };
    assert_eq!(assert_resume_changes_no_result(create_run, 9..10).get_exit_status(), 1);
}

#[test]
fn killed_run_keeps_its_traffic_and_arrivals() {
    let create_run = || {
        let mut run = Run::with_scenario(10, &"p".repeat(12), "trace = {}", |_, _| {});
        run.disks.time = Some(get_time(20, 0));
        run
    };
    let (_parent, expected, _) = record_run(create_run(), 1);
    let (mut run, (_parent, directory)) = (create_run(), create_directory());
    let mut recorder = Recorder::create(&directory, run.options.clone()).unwrap();
    for (kill_slot, is_last_batch_lost) in [(2, false), (7, true), (8, false), (18, false)] {
        run.feed(&mut recorder, 1, kill_slot - 1);
        let recording = read_file(&directory, RECORDING_FILE);
        run.feed(&mut recorder, 1, kill_slot);
        drop(recorder);
        if is_last_batch_lost {
            fs::write(directory.get_path().join(RECORDING_FILE), recording).unwrap();
        }
        recorder = Recorder::resume(&directory, run.options.clone()).unwrap();
    }
    run.complete(recorder, 1);
    for name in [NODES_CSV_FILE, ARRIVALS_CSV_FILE] {
        let [found, expected] = [&directory, &expected].map(|it| String::from_utf8(read_file(it, name)).unwrap());
        assert_eq!(found, expected, "{name}");
    }
}

#[test]
fn payloads_that_a_fault_erases_after_a_kill_need_no_second_execution() {
    let faults = "faults = [{ kind = 'crash', validators = '0', slots = '8-9', disk = 'empty' }]";
    let (mut run, (_parent, directory)) =
        (Run::with_scenario(10, &"p".repeat(12), faults, |_, _| {}), create_directory());
    run.disks.time = Some(get_time(10, 0));
    run.feed(&mut Recorder::create(&directory, run.options.clone()).unwrap(), 1, 9);
    run.disks.holders.insert(Slot(3), Bitmap::default());
    let validity = run.complete(Recorder::resume(&directory, run.options.clone()).unwrap(), 1).0.promises.validity;
    assert_eq!(validity.status, PromiseStatus::Holds, "{validity:?}");
}
