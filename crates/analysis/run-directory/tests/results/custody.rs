//! Lost disks and shards: the payloads that they destroy, and the slots in which they exceed the fault model.

use crate::support::*;
use slotsim_results::*;
use slotsim_types::*;

fn create_run() -> Run {
    Run::new(&"p".repeat(12))
}

fn list_excess_ranges(run: Run) -> Vec<(u64, u64)> {
    run.check().0.fault_model_excesses.into_iter().flat_map(|excess| excess.slots.ranges).collect()
}

#[test]
fn shards_that_outlast_a_damaged_chain_keep_only_their_own_payloads() {
    // Seven of ten validators restart at slot 2, after slot 8 was saved.
    for (kept_slot, expected_count) in [(None, 5), (Some(6), 2), (Some(8), 0)] {
        let mut run = create_run();
        for node in (0..7).map(NodeId) {
            run.restart_node(node.0, 10, 10, 2, true);
            if let Some(slot) = kept_slot.map(Slot) {
                run.add_measurement(get_time(10, 1), node.0, Measurement::ShardsKept { node, slot });
            }
        }
        assert_eq!(run.check().0.lost_payload_count, expected_count, "{kept_slot:?}");
    }
}

#[test]
fn repair_that_ends_before_the_next_loss_of_the_same_slot_does_not_count_with_it() {
    // Slot 5, in which three disks are lost, is saved 200 ms into slot 6. A fourth disk is lost in slot 6.
    for (repair_ms, loss_ms, lacks_shards, expected) in
        [(100, 500, false, None), (600, 500, false, Some(6)), (100, 150, false, Some(6)), (100, 500, true, Some(6))]
    {
        let mut run = create_run();
        for node in 0..3 {
            run.restart_node(node, 5, 5, 0, true);
            run.add_event(get_time(6, repair_ms), node, Event::ShardRepaired(run.disks.blocks[1].get_payload_id()));
        }
        run.disks.unrepaired = create_bitmap((0..3).filter(|_| lacks_shards));
        run.add_measurement(get_time(6, loss_ms), 3, Measurement::DiskLost(NodeId(3)));
        assert_eq!(run.check().0.fault_model_exceeded_in_slot, expected, "{repair_ms}, {loss_ms}, {lacks_shards}");
    }
}

/// Returns a run in which validators 0 and 1 lose their disks in slot 5 and repair them in slot 6. Validators 2 and 3 move in
/// `move_slot`, and the check records `create_loss` for them in slot 5.
fn create_failover_run(move_slot: u64, create_loss: impl Fn(NodeId) -> Measurement) -> Run {
    let mut run = create_run();
    (0..2).for_each(|node| run.restart_node(node, 5, 5, 0, true));
    for node in 2..4 {
        run.restart_node(node, move_slot, move_slot, 0, true);
        run.add_measurement(get_time(6, 0) - 1, node, create_loss(NodeId(node)));
    }
    run
}

#[test]
fn host_that_is_lost_while_the_check_lags_counts_from_the_slot_of_its_loss() {
    for (move_slot, lacks_shards, expected) in [(8, false, None), (6, false, Some(6)), (8, true, Some(8))] {
        let check_run = |create_loss: &dyn Fn(NodeId) -> Measurement| {
            let mut run = create_failover_run(move_slot, create_loss);
            run.disks.unrepaired = create_bitmap((0..2).filter(|_| lacks_shards));
            run.check()
        };
        let (summary, rows) = check_run(&|node| Measurement::FutureDiskLoss { node, slot: Slot(move_slot) });
        assert_eq!(summary.fault_model_exceeded_in_slot, expected, "{move_slot}, {lacks_shards}");
        let (backdated_summary, backdated_rows) = check_run(&Measurement::DiskLost);
        assert_eq!(backdated_summary.fault_model_exceeded_in_slot, Some(5));
        assert_eq!((summary.promises, rows), (backdated_summary.promises, backdated_rows));
    }
}

#[test]
fn future_disk_loss_hides_no_earlier_loss_of_the_same_validator() {
    let loss_constructors: [fn(NodeId) -> Measurement; 3] = [
        Measurement::DiskLost,
        |node| Measurement::ShardLost { node, slot: Slot(2) },
        |node| Measurement::FutureDiskLoss { node, slot: Slot(6) },
    ];
    for (index, loss_slot, expected) in [(0, 4, 5), (0, 5, 5), (0, 6, 6), (1, 4, 5), (1, 5, 5), (1, 6, 6), (2, 5, 6)] {
        let mut run = create_failover_run(9, |node| Measurement::FutureDiskLoss { node, slot: Slot(9) });
        for node in 2..4 {
            run.add_measurement(get_time(loss_slot, 100), node, loss_constructors[index](NodeId(node)));
        }
        assert_eq!(run.check().0.fault_model_exceeded_in_slot, Some(expected), "{index}, {loss_slot}");
    }
}

#[test]
fn corrupt_shard_makes_its_validator_faulty_until_it_is_repaired() {
    for (last_loss_slot, lacks_shards, expected) in
        [(5, false, vec![(5, 6)]), (9, false, vec![]), (9, true, vec![(9, 10)])]
    {
        let mut run = create_run();
        for (node, loss_slot) in (0..).map(NodeId).zip([5, 5, 5, last_loss_slot]) {
            run.add_measurement(get_time(loss_slot, 900), node.0, Measurement::ShardLost { node, slot: Slot(2) });
        }
        run.disks.unrepaired = create_bitmap((0..3).filter(|_| lacks_shards));
        assert_eq!(list_excess_ranges(run), expected);
    }
}

#[test]
fn payload_that_corrupt_shards_destroy_is_reported_before_it_can_expire() {
    // A validator reports only its lowest lost slot, and one that is down reports none.
    for (reported_slot, reporter_count, holder_count, expected_count) in
        [(3, 7, 3, 1), (2, 7, 3, 1), (3, 1, 3, 1), (3, 6, 4, 0)]
    {
        let mut run = Run::with_scenario(10, &"p".repeat(12), "protocol.custody_retention_slots = 40", |_, _| {});
        run.disks.final_holders.insert(Slot(3), create_bitmap(10 - holder_count..10));
        for node in (0..reporter_count).map(NodeId) {
            run.add_measurement(get_time(6, 900), node.0, Measurement::ShardLost { node, slot: Slot(reported_slot) });
        }
        let text = format!("{:?}", run.check().0.promises.availability.violations);
        assert_eq!(text.matches("shards remained after the disk losses of slot 6").count(), expected_count, "{text}");
    }
}

#[test]
fn payload_that_expires_before_its_audit_is_judged_by_the_reports() {
    use PromiseStatus::*;
    // The disks are at the end of the run, where slot 3 has expired. The reports are spread over slots 6 and 7.
    for (reported_slot, reporter_count, has_repair, expected) in
        [(3, 7, false, Violated), (3, 7, true, Incomplete), (2, 7, false, Incomplete), (3, 3, false, Holds)]
    {
        let settings = "protocol.custody_retention_slots = 40";
        let mut run = Run::with_scenario(10, &"p".repeat(50), settings, |_, _| {});
        run.disks.final_holders.insert(Slot(3), Bitmap::default());
        run.disks.unrepaired = create_bitmap(0..reporter_count);
        for node in (0..reporter_count).map(NodeId) {
            let time = get_time(6 + u64::from(node.0 % 2), 900);
            run.add_measurement(time, node.0, Measurement::ShardLost { node, slot: Slot(reported_slot) });
        }
        if has_repair {
            let block = run.disks.blocks.iter().find(|block| block.slot == Slot(3)).unwrap();
            run.add_event(get_time(7, 100), 0, Event::ShardRepaired(block.get_payload_id()));
        }
        let availability = run.check().0.promises.availability;
        assert_eq!(availability.status, expected, "{reported_slot}, {reporter_count}, {has_repair}: {availability:?}");
    }
}

#[test]
fn unrepaired_corrupt_shard_counts_toward_the_third_at_the_end_and_excuses_no_other() {
    for (reporter_count, expected) in [(3, PromiseStatus::Holds), (2, PromiseStatus::Violated)] {
        let mut run = create_run();
        run.disks.holders.insert(Slot(2), create_bitmap(0..7));
        run.disks.final_holders.insert(Slot(2), create_bitmap(3..7));
        run.disks.unrepaired = create_bitmap(0..3);
        for node in (0..reporter_count).map(NodeId) {
            run.add_measurement(get_time(9, 900), node.0, Measurement::ShardLost { node, slot: Slot(2) });
        }
        assert_eq!(run.check().0.promises.availability.status, expected);
    }
}

#[test]
fn corrupt_shard_excuses_no_rollback() {
    let mut run = create_run();
    run.restart_node(3, 8, 8, 2, false);
    run.add_measurement(get_time(8, 1), 3, Measurement::ShardLost { node: NodeId(3), slot: Slot(2) });
    assert_eq!(run.check().0.promises.order.status, PromiseStatus::Violated);
}

#[test]
fn validators_whose_disks_the_audit_cannot_read_are_not_down() {
    let mut run = Run::new("pppeeepppp");
    for (slot, node) in (2..=8).flat_map(|slot| (0..4).map(move |node| (slot, node))) {
        run.add_measurement(get_time(slot + 1, 0) - 1, node, Measurement::DiskUnreadable(NodeId(node)));
    }
    let ((summary, rows), (expected_summary, expected_rows)) = (run.check(), Run::new("pppeeepppp").check());
    assert_eq!((summary.stalls, summary.promises), (expected_summary.stalls, expected_summary.promises));
    assert_eq!(rows, expected_rows);
}

#[test]
fn reported_repair_counts_if_its_shard_has_expired_before_the_audit() {
    // The disks are at the end of the run, and lack the shards. Those of slots 1 to 12 have expired only in the longer run.
    // Validators 0 to 2 report complete custody in slot 7, and may find a shard lost afterwards.
    for (slot_count, reported_slot, shard_loss_slot, expected) in [
        (60, 5, None, None),
        (60, 4, None, Some(12)),
        (20, 5, None, Some(12)),
        (60, 10, Some(7), Some(12)),
        (60, 10, Some(8), Some(12)),
    ] {
        let settings = "protocol.custody_retention_slots = 40";
        let mut run = Run::with_scenario(10, &"p".repeat(slot_count), settings, |_, _| {});
        (run.disks.time, run.disks.unrepaired) = (Some(get_time(slot_count as u64, 0)), create_bitmap(0..4));
        for node in (0..3).map(NodeId) {
            run.restart_node(node.0, 5, 5, 0, true);
            let report = Measurement::CustodyComplete { node, saved_slot: Slot(reported_slot) };
            run.add_measurement(get_time(7, 100), node.0, report);
            if let Some(slot) = shard_loss_slot {
                run.add_measurement(get_time(slot, 900), node.0, Measurement::ShardLost { node, slot: Slot(2) });
            }
        }
        run.restart_node(3, 12, 12, 0, true);
        let exceeded_slot = run.check().0.fault_model_exceeded_in_slot;
        assert_eq!(exceeded_slot, expected, "{slot_count}, {reported_slot}, {shard_loss_slot:?}");
    }
}

#[test]
fn unobserved_validator_whose_disk_was_read_excuses_no_lost_payload() {
    for occasion in ["after the disk losses of slot 21", "at the end of the run"] {
        for (unread_count, expected) in [(0, PromiseStatus::Violated), (1, PromiseStatus::Incomplete)] {
            let mut run = create_run();
            run.disks.final_holders.insert(Slot(8), create_bitmap(7..10));
            run.disks.unread_nodes = Some(create_bitmap(0..unread_count));
            run.add_measurement(get_time(21, 0) - 1, 0, Measurement::NodeUnobserved(NodeId(0)));
            for node in (0..7).filter(|_| occasion.contains("losses")) {
                run.add_measurement(get_time(21, 0), node, Measurement::DiskLost(NodeId(node)));
            }
            let availability = run.check().0.promises.availability;
            assert_eq!(availability.status, expected, "{occasion}");
            assert!(availability.first_violation.is_none_or(|finding| finding.message.contains(occasion)));
        }
    }
}

#[test]
fn late_read_of_an_unobserved_disk_proves_no_loss_that_was_repaired() {
    for (read_slot, expected_count) in [(22, 1), (60, 0)] {
        let mut run = create_run();
        run.disks.final_holders.insert(Slot(8), create_bitmap(1..10));
        (run.disks.unread_nodes, run.disks.time) = (Some(Bitmap::default()), Some(get_time(read_slot, 0)));
        run.add_measurement(get_time(21, 0) - 1, 0, Measurement::NodeUnobserved(NodeId(0)));
        run.add_measurement(get_time(21, 0), 0, Measurement::DiskLost(NodeId(0)));
        (1..7).for_each(|node| run.restart_node(node, 21, 21, 0, true));
        assert_eq!(run.check().0.lost_payload_count, expected_count, "{read_slot}");
    }
}

#[test]
fn unobserved_validator_whose_disk_was_read_excuses_no_lost_state() {
    for (unread_count, expected) in [(0, PromiseStatus::Violated), (1, PromiseStatus::Incomplete)] {
        let mut run = Run::with_scenario(10, &"p".repeat(12), "protocol.custody_retention_slots = 40", |_, _| {});
        run.restart_node(5, 5, 5, 0, true);
        run.disks.final_holders.insert(Slot(8), create_bitmap(7..10));
        run.disks.unread_nodes = Some(create_bitmap(0..unread_count));
        run.add_measurement(get_time(21, 0) - 1, 0, Measurement::DiskUnreadable(NodeId(0)));
        assert_eq!(run.check().0.promises.recovery.status, expected);
    }
}

#[test]
fn state_is_lost_only_if_the_unread_disks_cannot_have_the_missing_shards() {
    use PromiseStatus::*;
    for (holder_count, unread_count, expected) in [(3, 1, Incomplete), (2, 1, Violated), (3, 0, Violated)] {
        let mut run = Run::with_scenario(10, &"p".repeat(12), "protocol.custody_retention_slots = 40", |_, _| {});
        run.restart_node(5, 5, 5, 0, true);
        run.disks.final_holders.insert(Slot(8), create_bitmap(10 - holder_count..10));
        for node in 0..unread_count {
            run.add_measurement(get_time(21, 0) - 1, node, Measurement::DiskUnreadable(NodeId(node)));
        }
        assert_eq!(run.check().0.promises.recovery.status, expected, "{holder_count}, {unread_count}");
    }
}

#[test]
fn payload_that_lost_disks_destroy_is_reported_although_it_expires_before_its_audit() {
    #[derive(Clone, Copy, Debug)]
    enum Change {
        Repair,
        Write,
        LogLoss,
    }
    // The disks are at the end of the run, where slot 3 has expired. Four validators restart with empty disks in slot 6, and
    // up to three more in `restart_slot`. A `Change` in slot 7 may give validator 0 its shard back.
    for (last_node, restart_slot, change, expected) in [
        (6, 6, None, true),
        (6, 8, None, true),
        (5, 6, None, false),
        (5, 8, None, false),
        (6, 8, Some(Change::Repair), false),
        (6, 8, Some(Change::Write), false),
        (6, 8, Some(Change::LogLoss), false),
    ] {
        let mut run = Run::with_scenario(10, &"p".repeat(50), "protocol.custody_retention_slots = 40", |_, _| {});
        run.disks.final_holders.insert(Slot(3), Bitmap::default());
        (run.disks.time, run.disks.unrepaired) = (Some(get_time(50, 0)), create_bitmap(0..=last_node));
        (0..=last_node).for_each(|node| run.restart_node(node, 6, if node < 4 { 6 } else { restart_slot }, 0, true));
        let (node, payload, time) = (NodeId(0), run.disks.blocks[2].get_payload_id(), get_time(7, 100));
        match change {
            Some(Change::Repair) => run.add_event(time, 0, Event::ShardRepaired(payload)),
            Some(Change::Write) => run.add_measurement(time, 0, Measurement::ShardWritten { node, payload }),
            Some(Change::LogLoss) => run.add_measurement(time, 0, Measurement::NodeUnobserved(node)),
            None => {}
        }
        let availability = run.check().0.promises.availability;
        let is_lost = availability.violations.iter().any(|finding| finding.slot == 3);
        assert_eq!(is_lost, expected, "{last_node}, {restart_slot}, {change:?}: {availability:?}");
    }
}

#[test]
fn late_audit_reports_a_payload_that_is_lost_in_the_last_slots_of_its_retention() {
    let is_lost = |restart_slot| {
        let mut run = Run::with_scenario(10, &"p".repeat(50), "protocol.custody_retention_slots = 40", |_, _| {});
        run.disks.final_holders.insert(Slot(3), Bitmap::default());
        (run.disks.time, run.disks.unrepaired) = (Some(get_time(50, 0)), create_bitmap(0..7));
        (0..7).for_each(|node| run.restart_node(node, restart_slot, restart_slot, 0, true));
        run.check().0.promises.availability.violations.iter().any(|finding| finding.slot == 3)
    };
    // Slot 43 is saved in slot 44, which ends the custody of slot 3.
    assert_eq!([42, 43, 44, 45].map(is_lost), [true, true, true, false]);
}

/// Validators 4, 6, 8 and 10 lack their shards, so those of 0, 2, 7 and 9 would not suffice after the failure of a third.
#[test]
fn payload_that_any_third_can_make_unavailable_is_a_violation_with_several_shards_a_validator() {
    let mut run = Run::with_scenario(12, "pppp", "protocol = { coding_rate = '1/2', custody_count = 2 }", |_, _| {});
    run.disks.holders.insert(Slot(2), create_bitmap([0, 1, 2, 3, 5, 7, 9, 11]));
    let violation = run.check().0.promises.availability.first_violation;
    assert_eq!(violation.map(|finding| (finding.slot, finding.kind)), Some((2, Some(ViolationKind::TooFewHolders))));
}
