//! Audits that read the disks long after a payload was saved.

use crate::support::*;
use slotsim_results::*;
use slotsim_types::*;
use std::ops::Range;

/// The disks are in this slot when the audit reads them.
const READ_SLOT: u64 = 16;
const ERASE_SLOT: u64 = 14;
const PAYLOAD_SLOT: Slot = Slot(2);

fn add_writes(run: &mut Run, slot: u64, validators: Range<u32>) {
    let payload = run.disks.blocks[PAYLOAD_SLOT.0 as usize - 1].get_payload_id();
    for node in validators {
        run.add_measurement(get_time(slot, 100), node, Measurement::ShardWritten { node: NodeId(node), payload });
    }
}

/// `writers` store their shard in time, and the audit finds those of `holders`. At the end all have one. Seven are required.
fn create_run(writers: Range<u32>, holders: Range<u32>) -> Run {
    let mut run = Run::new(&"p".repeat(20));
    run.disks.time = Some(get_time(READ_SLOT, 0));
    add_writes(&mut run, PAYLOAD_SLOT.0, writers);
    run.disks.holders.insert(PAYLOAD_SLOT, create_bitmap(holders));
    run.disks.final_holders.insert(PAYLOAD_SLOT, create_bitmap(0..10));
    run
}

fn erase_disks(run: &mut Run, validators: Range<u32>, restart_slot: u64) {
    validators.for_each(|node| run.restart_node(node, ERASE_SLOT, restart_slot, 0, true));
}

#[track_caller]
fn assert_availability(run: Run, expected_status: PromiseStatus, expected_text: &str) {
    let summary = run.check().0;
    assert_eq!(summary.promises.availability.status, expected_status, "{summary}");
    assert!(summary.to_string().contains(expected_text), "{summary}");
}

#[test]
fn disk_that_is_erased_after_the_save_counts_as_a_holder_also_if_it_restarts_after_the_audit() {
    for restart_slot in [ERASE_SLOT, READ_SLOT + 4] {
        let mut run = create_run(0..8, 0..5);
        erase_disks(&mut run, 5..8, restart_slot);
        assert_availability(run, PromiseStatus::Holds, "all five promises hold");
    }
}

#[test]
fn shard_that_was_never_written_is_missing_although_its_disk_is_erased_later() {
    let mut run = create_run(0..6, 0..6);
    erase_disks(&mut run, 6..9, ERASE_SLOT);
    assert_availability(run, PromiseStatus::Violated, "slot 2: 6 honest validators held a shard when it was saved");
}

#[test]
fn written_shard_that_an_intact_disk_lacks_is_missing() {
    assert_availability(create_run(0..10, 0..6), PromiseStatus::Violated, "slot 2: 6 honest validators held a shard");
}

#[test]
fn shard_that_is_written_between_the_save_and_the_audit_is_missing() {
    let mut run = create_run(0..6, 0..10);
    add_writes(&mut run, 9, 6..10);
    assert_availability(run, PromiseStatus::Violated, "slot 2: 6 honest validators held a shard when it was saved");
}

#[test]
fn disk_that_is_erased_with_its_event_log_counts_as_faulty() {
    let mut run = create_run(0..6, 0..6);
    run.alter_events(|slot, node, _| !(7..10).contains(&node) || slot < 2);
    for node in 7..10 {
        run.add_measurement(get_time(2, 0), node, Measurement::NodeUnobserved(NodeId(node)));
        run.add_measurement(get_time(ERASE_SLOT, 0), node, Measurement::DiskLost(NodeId(node)));
    }
    assert_availability(run, PromiseStatus::Holds, "all five promises hold");
}

#[test]
fn validator_of_a_lost_host_counts_as_faulty_in_later_slots_and_excuses_no_other_shard() {
    for (holder_count, expected_status) in [(6, PromiseStatus::Holds), (5, PromiseStatus::Violated)] {
        let mut run = create_run(0..holder_count, 0..holder_count);
        run.alter_events(|_, node, _| node != 9);
        run.add_measurement(get_time(1, 0), 9, Measurement::DiskLost(NodeId(9)));
        run.add_measurement(get_time(1, 1), 9, Measurement::NodeUnobserved(NodeId(9)));
        assert_availability(run, expected_status, "");
    }
}

#[test]
fn losses_that_follow_each_other_before_an_audit_is_judged_do_not_exceed_the_fault_model() {
    for (last_loss_slot, expected) in [(ERASE_SLOT, None), (5, Some(5))] {
        let mut run = create_run(0..6, 0..6);
        for (node, loss_slot) in (6..).zip([5, 5, 5, last_loss_slot]) {
            run.add_measurement(get_time(2, 0), node, Measurement::NodeUnobserved(NodeId(node)));
            run.restart_node(node, loss_slot, loss_slot, 0, true);
        }
        assert_eq!(run.check().0.fault_model_exceeded_in_slot, expected);
    }
}

#[test]
fn payload_whose_shards_are_erased_before_the_audit_does_not_pass() {
    let mut run = create_run(0..10, 0..3);
    erase_disks(&mut run, 3..6, ERASE_SLOT);
    (6..10).for_each(|node| run.restart_node(node, 8, 8, 0, true));
    assert_availability(run, PromiseStatus::Incomplete, "slot 2: disks with shards of the payload were lost");
}

#[test]
fn shard_in_a_working_set_counts_although_later_repairs_fill_the_archives() {
    let mut run = create_run(0..7, 1..10);
    run.disks.working_set_holders = create_bitmap([0]);
    add_writes(&mut run, 9, 7..10);
    assert_availability(run, PromiseStatus::Holds, "all five promises hold");
}

#[test]
fn failed_retrieval_is_judged_by_the_holders_at_its_end() {
    for (holder_count, later_holder_count, expected_count) in [(3, 10, 0), (4, 3, 1)] {
        let mut run = create_run(0..10, 0..10);
        run.disks.final_holders.insert(PAYLOAD_SLOT, create_bitmap(0..later_holder_count));
        let (slot, result, requested_at) = (PAYLOAD_SLOT, RetrievalResult::Failed, get_time(10, 0));
        run.add_measurement(
            get_time(10, 500),
            0,
            Measurement::Retrieval { node: NodeId(0), slot, result, requested_at },
        );
        for validator in (0..10).map(NodeId) {
            let shard = Measurement::ShardAtFailure { validator, slot, is_held: validator.0 < holder_count };
            run.add_measurement(get_time(10, 500), 0, shard);
        }
        let violations = run.check().0.promises.availability.violations;
        assert_eq!(
            violations.iter().filter(|finding| finding.message.contains("failed to return")).count(),
            expected_count
        );
    }
}
