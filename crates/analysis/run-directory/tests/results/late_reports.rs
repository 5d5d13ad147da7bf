//! Reports of an unplanned failure that arrive after the frame of their time.

use crate::support::*;
use slotsim_results::*;
use slotsim_types::*;

#[test]
fn failure_lists_an_earlier_slot_that_a_late_report_marks() {
    let (kind, node) = (FailureKind::NodeStopped, Some(NodeId(3)));
    let failure = Measurement::UnplannedFailure { kind, node, host: Some(1), wall_time_lost: 0 };
    let mut run = Run::new(&"p".repeat(12));
    run.add_measurement(get_time(6, 500), 3, failure);
    let mut recorder = Recorder::new_in_memory(run.options.clone());
    run.feed(&mut recorder, 1, 7);

    let mut collectors = [recorder.create_collector()];
    collectors[0].record_measurement(get_time(5, 100), failure);
    recorder.advance(&mut collectors, get_time(7, 0), &mut run.disks).unwrap();
    let (summary, _) = run.complete(recorder, 1);
    assert_eq!(summary.slots.marked_slots.ranges, [(5, 7)]);
    let listed_slots = Vec::from_iter(summary.unplanned_failures.into_iter().map(|failure| failure.marked_slots));
    assert_eq!(listed_slots, [summary.slots.marked_slots]);
}
