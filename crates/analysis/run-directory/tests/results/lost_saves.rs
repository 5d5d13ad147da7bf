//! The saves of a delayed node that an unplanned failure prevents.

use crate::{failures::add_failure, support::*};
use slotsim_results::{FailureKind::*, *};
use slotsim_types::*;
use std::ops::Range;

/// Returns a run in which `fault` keeps validator 3 from receiving in slots 6 to 20. If it exits in `exit_slot`, it restarts
/// in `restart_slot`. Otherwise it reports the proofs and records of those slots in slot 21.
fn create_run_with_delayed_validator(fault: &str, exit_and_restart_slots: Option<(u64, u64)>) -> Run {
    let mut run = Run::with_scenario(10, &"p".repeat(30), &format!("faults = [{fault}]"), |_, _| {});
    let mut delayed_events = Vec::new();
    run.alter_events(|slot, node, event| {
        let is_delayed = node == 3 && (6..=20).contains(&slot);
        match event {
            Event::Saved(_) if is_delayed => delayed_events.push(event.clone()),
            Event::ViewFrozen(view) if is_delayed && exit_and_restart_slots.is_none() => delayed_events
                .push(Event::LateProofReceived { block: view.block, received_at: get_time(21, 0).to_node_time(0) }),
            _ => {}
        }
        !is_delayed
    });
    if let Some((exit_slot, restart_slot)) = exit_and_restart_slots {
        run.add_measurement(get_time(exit_slot, 0), 3, Measurement::NodeDown(NodeId(3)));
        add_failure(&mut run, get_time(exit_slot, 0), NodeExit, 3, None);
        run.add_event(get_time(restart_slot, 2), 3, Event::Started { saved_slot: Slot(4), is_restart: true });
        run.add_event(get_time(21, 4), 3, Event::Recovered { first_slot: Slot(23) });
    }
    delayed_events.into_iter().for_each(|event| run.add_event(get_time(21, 3), 3, event));
    run
}

const LONG_PAUSE: &str = "{ kind = 'pause', validators = '3-3', slots = '6-20' }";

const PARTITION: &str = "{ kind = 'partition', groups = [{ validators = '3-3' }], slots = '6-20' }";

/// Requires the times to save of an undisturbed run in each row, except that the slowest are unknown in `lost_save_slots`.
fn assert_save_times_match(fault: &str, rows: &[SlotRow], lost_save_slots: Range<u64>) {
    let expected_rows = create_run_with_delayed_validator(fault, None).check().1;
    let list_times = |row: &SlotRow| [row.time_to_save_p50_ms, row.time_to_save_p99_ms, row.time_to_save_max_ms];
    for (row, mut expected) in rows.iter().zip(expected_rows) {
        if lost_save_slots.contains(&row.slot) {
            (expected.time_to_save_p99_ms, expected.time_to_save_max_ms) = (None, None);
        }
        // The undisturbed validator saves the last slot of its fault on time, so a lost save can raise that median.
        if row.slot == 20 {
            expected.time_to_save_p50_ms =
                expected.time_to_save_p50_ms.map(|ms| ms.max(row.time_to_save_p50_ms.unwrap()));
        }
        assert_eq!(list_times(row), list_times(&expected), "slot {}", row.slot);
    }
}

#[test]
fn saves_that_the_failure_of_a_paused_node_prevents_rank_last() {
    for exit_slot in [6, 10, 20, 21] {
        let rows = create_run_with_delayed_validator(LONG_PAUSE, Some((exit_slot, 21))).check().1;
        assert_save_times_match(LONG_PAUSE, &rows, 5..21);
    }
}

#[test]
fn saves_that_the_failure_of_a_partitioned_node_prevents_rank_last() {
    let rows = create_run_with_delayed_validator(PARTITION, Some((12, 12))).check().1;
    assert!(!rows[..10].iter().any(SlotRow::is_marked));
    assert_save_times_match(PARTITION, &rows, 5..12);
}

#[test]
fn saves_of_a_delayed_node_rank_last_from_the_end_of_its_event_log() {
    for fault in [LONG_PAUSE, PARTITION] {
        let mut run = create_run_with_delayed_validator(fault, Some((21, 21)));
        run.add_measurement(get_time(10, 0), 3, Measurement::NodeUnobserved(NodeId(3)));
        assert_save_times_match(fault, &run.check().1, 5..21);
    }
}

#[test]
fn summary_does_not_understate_the_saves_that_a_failure_prevents() {
    let [expected, actual] = [None, Some((10, 21))]
        .map(|slots| create_run_with_delayed_validator(LONG_PAUSE, slots).check().0.time_to_save_ms.unwrap());
    assert!(expected.p99 > Some(10_000.0) && expected.max >= expected.p99, "{expected:?}");
    assert_eq!((actual.p50.is_some(), actual.p99, actual.max), (true, None, None));
}

#[test]
fn wall_time_of_a_save_after_a_restart_counts_unless_the_save_is_catch_up() {
    // The other nodes save slot 5 in slot 6, while validator 3 is down, or after its restart.
    for (is_stalled, expected) in [(false, false), (true, true)] {
        let mut run = Run::new(if is_stalled { "pppppeeepp" } else { "pppppppppp" });
        run.restart_node(3, 6, 7, 4, false);
        let is_save = |(_, node, input): &&(_, NodeId, _)| {
            node.0 == 3 && matches!(input, crate::support::Input::Event(Event::Saved(record)) if record.slot == Slot(5))
        };
        let time = run.inputs.iter().find(is_save).unwrap().0;
        let measurement = Measurement::WallTimeToSaveAfterRestart { node: NodeId(3), slot: Slot(5), duration: SECOND };
        run.add_measurement(time, 3, measurement);
        assert_eq!(run.check().0.wall_time_to_save_ms.is_some(), expected, "is_stalled is {is_stalled}");
    }
}
