//! `disturbed_from_slot`, and the rules of the wall clock.

use crate::support::*;
use slotsim_results::*;
use slotsim_types::*;

fn create_failure(kind: FailureKind) -> Measurement {
    Measurement::UnplannedFailure { kind, node: Some(NodeId(3)), host: None, wall_time_lost: 0 }
}

fn create_recorder(run: &Run, is_wall_clock: bool) -> Recorder {
    let mut recorder = Recorder::new_in_memory(run.options.clone());
    if is_wall_clock {
        recorder.enable_wall_clock_rules();
    }
    recorder
}

#[test]
fn restart_invalidates_the_timing_on_the_wall_clock_and_marks_slots_on_other_clocks() {
    for (is_wall_clock, marked_count, exit_status) in [(true, 0, 3), (false, 2, 3)] {
        let mut run = Run::new(&"p".repeat(400));
        run.restart_node(3, 6, 6, 4, false);
        run.add_measurement(get_time(6, 0), 3, create_failure(FailureKind::NodeExit));
        let (summary, rows) = run.complete(create_recorder(&run, is_wall_clock), 1);
        assert_eq!((summary.disturbed_from_slot, summary.get_exit_status()), (Some(6), exit_status));
        assert_eq!(rows.iter().filter(|row| row.is_marked()).count() as u64, marked_count);
        assert_eq!(summary.unplanned_failures[0].marked_slots.slot_count, marked_count);
    }
}

#[test]
fn stall_disturbs_no_run() {
    let mut run = Run::new("pppp");
    run.add_measurement(get_time(2, 0), 3, create_failure(FailureKind::Stall));
    let (summary, _) = run.complete(create_recorder(&run, true), 1);
    assert_eq!((summary.disturbed_from_slot, summary.get_exit_status()), (None, 0));
}

#[test]
fn replayed_failure_is_listed_and_changes_nothing_else() {
    let mut run = Run::new("pppp");
    let (mut recorder, kind, nodes) = (create_recorder(&run, false), FailureKind::HostLost, create_bitmap([3, 4]));
    let failure = ReplayedFailure { time: get_time(2, 5), kind, host: Some(1), nodes, wall_time_lost: 2 * SECOND };
    recorder.add_replays(2, vec![failure]).unwrap();
    let ((summary, rows), (expected_summary, expected_rows)) = (run.complete(recorder, 1), Run::new("pppp").check());
    let (nodes, marked_slots) = (vec![3, 4], SlotSet::default());
    let unplanned_failures =
        vec![UnplannedFailure { kind, slot: 2, nodes, host: Some(1), marked_slots, wall_seconds_lost: 2.0 }];
    assert_eq!((summary, rows), (Summary { unplanned_failures, ..expected_summary }, expected_rows));
}

#[test]
fn late_report_lowers_the_first_disturbed_slot() {
    let mut run = Run::new(&"p".repeat(30));
    run.add_measurement(get_time(10, 0), 3, create_failure(FailureKind::MessageLoss));
    let mut recorder = create_recorder(&run, true);
    run.feed(&mut recorder, 1, 20);
    let mut collector = recorder.create_collector();
    collector.record_measurement(get_time(4, 0), create_failure(FailureKind::NodeStopped));
    recorder.advance([&mut collector], get_time(20, 0), &mut run.disks).unwrap();
    assert_eq!(run.complete(recorder, 1).0.disturbed_from_slot, Some(4));
}

#[test]
fn restart_of_a_paused_node_disturbs_the_rows_that_wait_for_its_saves() {
    let faults = "faults = [{ kind = 'pause', validators = '3-3', slots = '6-20' }]";
    let mut run = Run::with_scenario(10, &"p".repeat(30), faults, |_, _| {});
    run.restart_node(3, 18, 21, 4, false);
    run.alter_events(|slot, node, _| node != 3 || !(6..=20).contains(&slot));
    run.add_measurement(get_time(18, 0), 3, create_failure(FailureKind::NodeExit));
    assert_eq!(run.check().0.disturbed_from_slot, Some(5));
}
