//! A node that lacks records at the end violates recovery unless its sync still makes progress.

use crate::support::*;
use slotsim_results::*;
use slotsim_types::*;

/// Validator 3 is down for all 100 slots. It then reports `record_counts[i]` records in slot 101 + i, up to the last slot.
fn check_sync(record_counts: [u64; 8]) -> PromiseStatus {
    let (mut run, mut records) = (Run::new(&"p".repeat(100)), Vec::new());
    run.alter_events(|slot, node, event| {
        records.extend((node == 3 && matches!(event, Event::Saved(_))).then(|| event.clone()));
        node != 3 || slot == 0
    });
    run.add_measurement(get_time(1, 0), 3, Measurement::NodeDown(NodeId(3)));
    run.add_event(get_time(101, 0), 3, Event::Started { saved_slot: Slot(0), is_restart: true });
    let mut records = records.into_iter();
    for (slot, count) in (101..).zip(record_counts) {
        records.by_ref().take(count as usize).for_each(|event| run.add_event(get_time(slot, 500), 3, event));
    }
    run.check().0.promises.recovery.status
}

#[test]
fn sync_that_still_gains_on_the_chain_leaves_recovery_incomplete() {
    assert_eq!(check_sync([10; 8]), PromiseStatus::Incomplete);
    assert_eq!(check_sync([0, 0, 0, 30, 0, 0, 30, 0]), PromiseStatus::Incomplete);
}

#[test]
fn sync_that_never_starts_or_stops_or_does_not_gain_on_the_chain_violates_recovery() {
    for record_counts in [[0; 8], [30, 30, 0, 0, 0, 0, 0, 0], [1; 8]] {
        assert_eq!(check_sync(record_counts), PromiseStatus::Violated, "{record_counts:?}");
    }
}

#[test]
fn validator_that_has_synced_and_never_signs_violates_recovery() {
    assert_eq!(check_sync([50, 51, 1, 1, 1, 1, 1, 1]), PromiseStatus::Violated);
}
