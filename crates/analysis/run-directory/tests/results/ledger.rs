//! A sequential live run on the protocol clock is audited on a ledger, although its disks are ahead of the checker.

use crate::{
    resumed_audits::assert_resume_changes_no_result,
    support::{Input, *},
};
use slotsim_results::*;
use slotsim_types::*;

/// Returns a run in which every validator logs the write of each shard, and whose disks are two slots ahead of slot 10.
fn create_logged_run(scenario_text: &str) -> Run {
    let mut run = Run::with_scenario(10, "pppnpeppppppp", scenario_text, |_, _| {});
    (run.has_ledger, run.disks.time) = (true, Some(get_time(12, 0)));
    for payload in Vec::from_iter(run.disks.blocks.iter().map(|block| block.get_payload_id())) {
        for node in (0..10).map(NodeId) {
            run.add_measurement(get_time(payload.slot.0, 60), node.0, Measurement::ShardWritten { node, payload });
        }
    }
    run
}

/// Empties the disks of the first `validator_count` validators in `slot`.
fn empty_disks(run: &mut Run, validator_count: u32, slot: u64) {
    for node in (0..validator_count).map(NodeId) {
        run.restart_node(node.0, slot, slot, 0, true);
        run.add_measurement(get_time(slot, 1), node.0, Measurement::CustodyRestored { node, tip_slot: Slot::GENESIS });
    }
}

fn list_violation_kinds(summary: &Summary) -> Vec<(u64, ViolationKind)> {
    summary.promises.availability.violations.iter().map(|finding| (finding.slot, finding.kind.unwrap())).collect()
}

#[test]
fn shard_that_is_written_after_the_save_does_not_count_for_it() {
    let create_run = || {
        let mut run = create_logged_run("");
        for (time, node, input) in &mut run.inputs {
            let is_write = matches!(input, Input::Measurement(Measurement::ShardWritten { payload, .. }) if payload.slot == Slot(8));
            *time = if is_write && node.0 >= 5 { get_time(10, 0) } else { *time };
        }
        run.disks.working_set_holders = create_bitmap(0..10);
        run
    };
    let summary = assert_resume_changes_no_result(create_run, 8..11);
    assert_eq!(list_violation_kinds(&summary), [(8, ViolationKind::TooFewHolders)]);
}

#[test]
fn written_shard_that_a_store_lacks_is_a_violation() {
    let create_run = || {
        let mut run = create_logged_run("");
        run.disks.holders.insert(Slot(8), create_bitmap(1..10));
        run
    };
    let summary = assert_resume_changes_no_result(create_run, 8..11);
    assert_eq!(list_violation_kinds(&summary), [(8, ViolationKind::ShardNotStored)]);
}

#[test]
fn shard_that_a_replay_writes_again_is_no_violation() {
    let mut run = create_logged_run("");
    run.disks.holders.insert(Slot(8), create_bitmap(7..10));
    run.disks.replayed_holders.insert(Slot(8), create_bitmap(0..10));
    assert_eq!(run.check().0.promises, create_logged_run("").check().0.promises);
}

/// A coordinator that continues from an old recording reads the disks after their later faults.
#[test]
fn disk_that_may_have_had_a_later_fault_is_judged_by_its_log() {
    for (fault_slot, expected_count) in [(11, 0), (13, 1)] {
        let mut run = create_logged_run(&format!(
            "faults = [{{ kind = 'crash', disk = 'empty', validators = '0', slots = '{fault_slot}' }}]"
        ));
        run.disks.holders.insert(Slot(8), create_bitmap(1..10));
        assert_eq!(run.check().0.promises.availability.violation_count, expected_count, "fault in slot {fault_slot}");
    }
}

/// The scripted disks keep every shard, as after a repair from a node's memory.
#[test]
fn losses_before_and_after_a_resume_add_up() {
    let create_run = || {
        let mut run = create_logged_run("");
        empty_disks(&mut run, 4, 8);
        for node in (4..7).map(NodeId) {
            run.restart_node(node.0, 10, 10, 6, true);
            run.add_measurement(get_time(10, 1), node.0, Measurement::CustodyRestored { node, tip_slot: Slot(7) });
            let (first_slot, last_slot) = (Slot(2), Slot(3));
            run.add_measurement(get_time(10, 1), node.0, Measurement::ShardsMissing { node, first_slot, last_slot });
        }
        run
    };
    let summary = assert_resume_changes_no_result(create_run, 8..11);
    let lost_slots = list_violation_kinds(&summary).into_iter().filter(|(_, kind)| *kind == ViolationKind::PayloadLost);
    assert_eq!(Vec::from_iter(lost_slots.map(|(slot, _)| slot)), [2, 3, 7]);
}

/// The log of an unobserved validator may lack writes, and its disk may be gone.
#[test]
fn disturbed_run_continues_with_late_audits() {
    let create_run = || {
        let mut run = create_logged_run("");
        run.add_measurement(get_time(9, 0), 0, Measurement::NodeUnobserved(NodeId(0)));
        run.disks.holders.insert(Slot(8), create_bitmap(1..10));
        run
    };
    let summary = assert_resume_changes_no_result(create_run, 8..11);
    assert_eq!(summary.promises.availability.status, PromiseStatus::Holds);
    assert_eq!(summary.promises.validity.examined["executed_payloads"], 18);
}
