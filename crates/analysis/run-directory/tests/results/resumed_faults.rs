//! A resumed recorder describes the injected faults as an uninterrupted one does.

use crate::{files::*, support::*};
use slotsim_results::*;
use slotsim_types::{Event, MILLISECOND, ProtocolTime};

const SLOT_COUNT: u64 = 12;
const END_SLOT: u64 = SLOT_COUNT + 8;

/// Each view is frozen during the batch after that of its proof's release.
fn create_run(faults: &str) -> Run {
    let mut run = Run::with_scenario(10, &"p".repeat(SLOT_COUNT as usize), &format!("faults = [{faults}]"), |_, _| {});
    for (time, _, input) in &mut run.inputs {
        if matches!(input, Input::Event(Event::ViewFrozen(_))) {
            *time += 300 * MILLISECOND;
        }
    }
    run
}

/// Kills and resumes the recorder before each slot, in one run each. The rows and every later entry must be unchanged.
fn assert_resume_changes_no_result(faults: &str) {
    let (mut run, (_parent, expected)) = (create_run(faults), create_directory());
    run.feed(&mut Recorder::create(&expected, run.options.clone()).unwrap(), 1, END_SLOT);
    let expected_rows = expected.read_rows().unwrap();
    assert_eq!(expected_rows.len() as u64, SLOT_COUNT);
    for slot in 1..=SLOT_COUNT {
        let (mut run, (_parent, directory)) = (create_run(faults), create_directory());
        run.feed(&mut Recorder::create(&directory, run.options.clone()).unwrap(), 1, slot);
        let killed_length = read_file(&directory, RECORDING_FILE).len();
        let mut recorder = Recorder::resume(&directory, run.options.clone()).unwrap();
        // The first call appends a seal, which the uninterrupted run lacks.
        recorder.advance([], ProtocolTime::ZERO, &mut run.disks).unwrap();
        recorder.sync_recording().unwrap();
        let sealed_length = read_file(&directory, RECORDING_FILE).len();
        run.feed(&mut recorder, 1, END_SLOT);
        drop(recorder);
        assert_eq!(directory.read_rows().unwrap(), expected_rows, "resume in slot {slot}");
        let [recording, expected_recording] = [&directory, &expected].map(|it| read_file(it, RECORDING_FILE));
        let is_equal = recording[sealed_length..] == expected_recording[killed_length..];
        assert!(is_equal, "the entries differ after a resume in slot {slot}");
    }
}

#[test]
fn delay_of_a_proof_that_was_released_before_the_resume_excludes_the_clock_offset() {
    let fault = "{ kind = 'clock-offset', validators = 'all', slots = '2-10', amount = '20ms' }";
    assert_resume_changes_no_result(fault);
}

#[test]
fn clock_steps_before_the_resume_are_recorded_once() {
    let fault = "{ kind = 'clock-offset', builders = '0-0', slots = '2-4', amount = '20ms' }";
    assert_resume_changes_no_result(fault);
}

#[test]
fn slow_fsync_that_is_pending_at_the_resume_delays_the_next_flush() {
    let faults = "{ kind = 'slow-disk', validators = '0-0', slots = '2-3', amount = '5s' },
        { kind = 'slow-disk', validators = '0-0', slots = '4-6', amount = '1s' }";
    assert_resume_changes_no_result(faults);
}
