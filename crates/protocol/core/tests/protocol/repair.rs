//! Shard repair and readiness (P4, P5).

use crate::support::*;
use slotsim_core::testing::{Cluster, Disk, LATENCY};
use slotsim_types::{
    Config, Input, InventoryQuery, Message, NodeId, PayloadId, RebuildStatus, RepairMessage, SegmentState, Slot,
};
use std::{cell::RefCell, collections::BTreeSet, ops::Range, rc::Rc};

fn restart_with_disk(cluster: &mut Cluster, index: u32, edit_disk: impl FnOnce(&mut Disk)) {
    cluster.crash_node(NodeId(index));
    edit_disk(&mut cluster.hosts[index as usize].disk);
    cluster.restart_node(NodeId(index));
}

fn erase_disk(cluster: &mut Cluster, index: u32) {
    restart_with_disk(cluster, index, |disk| *disk = Disk::default());
}

fn lose_shards(cluster: &mut Cluster, validators: Range<u32>, slots: Range<u64>) {
    for index in validators {
        let shards = &mut cluster.hosts[index as usize].disk.shards;
        let lost = shards.iter_mut().filter(|(payload, _)| slots.contains(&payload.slot.0));
        for payload in lost.filter_map(|(&payload, shard)| shard.take().map(|_| payload)).collect::<Vec<_>>() {
            cluster.deliver_input(NodeId(index), Input::ShardLost(payload));
        }
    }
}

fn list_missing_slots(cluster: &Cluster, index: u32) -> Vec<u64> {
    let shards = cluster.hosts[index as usize].disk.shards.iter();
    shards.filter(|(_, shard)| shard.is_none()).map(|(payload, _)| payload.slot.0).collect()
}

fn run_slots(cluster: &mut Cluster, slot_count: i64) {
    cluster.run_until(cluster.now + slot_count * cluster.protocol.config.timing.slot_duration);
}

/// Returns at the first instant, to within a hop, at which the validator is ready.
#[track_caller]
fn run_until_ready(cluster: &mut Cluster, index: u32, max_slot_count: i64) {
    let end_time = cluster.now + max_slot_count * cluster.protocol.config.timing.slot_duration;
    while !cluster.get_status(NodeId(index)).is_ready {
        assert!(cluster.now < end_time, "validator {index}: {:?}", cluster.get_status(NodeId(index)));
        cluster.run_until(cluster.now + LATENCY);
    }
}

/// Returns the rebuilder and the payload of each shard that is requested from now on.
fn record_shard_requests(cluster: &mut Cluster) -> Rc<RefCell<Vec<(NodeId, PayloadId)>>> {
    let requests = Rc::new(RefCell::new(Vec::new()));
    let recorded = requests.clone();
    drop_messages(cluster, move |_, from, _, message| {
        if let Message::Repair(RepairMessage::ShardRequest(payloads)) = message {
            recorded.borrow_mut().extend(payloads.iter().map(|&payload| (from, payload)));
        }
        false
    });
    requests
}

fn drop_repair_messages(cluster: &mut Cluster, is_dropped: impl Fn(u32, &RepairMessage) -> bool + 'static) {
    drop_messages(cluster, move |_, from, _, message| matches!(message, Message::Repair(it) if is_dropped(from.0, it)));
}

#[test]
fn erasing_each_disk_once_the_previous_validator_is_ready_loses_nothing() {
    let mut cluster = create_cluster(7, 1);
    cluster.run_until_slot(1500);
    for index in 0..7 {
        erase_disk(&mut cluster, index);
        run_until_ready(&mut cluster, index, 8);
        assert!(cluster.hosts[index as usize].disk.shards.len() >= 1500);
        assert_eq!(list_missing_slots(&cluster, index), []);
    }
}

#[test]
fn signing_and_records_do_not_wait_for_repair() {
    let mut cluster = create_cluster(7, 1);
    cluster.run_until_slot(20);
    drop_repair_messages(&mut cluster, |_, _| true);
    erase_disk(&mut cluster, 0);
    cluster.run_until_slot(30);
    let status = cluster.get_status(NodeId(0));
    assert!(status.is_caught_up && !status.is_ready && status.saved_slot >= Slot(28), "{status:?}");
    assert!(list_statements(&cluster, NodeId(0)).iter().any(|statement| statement.slot == Slot(29)));
    drop_repair_messages(&mut cluster, |_, _| false);
    run_until_ready(&mut cluster, 0, 4);
}

#[test]
fn a_third_of_the_validators_share_one_rebuild_of_each_payload() {
    let mut cluster = create_cluster(30, 2);
    cluster.run_until_slot(400);
    let requests = record_shard_requests(&mut cluster);
    lose_shards(&mut cluster, 0..9, 1..391);
    (0..9).for_each(|index| run_until_ready(&mut cluster, index, 6));
    let requests = requests.borrow();
    for slot in 1..=390 {
        // W is 10, and the rebuilder's request for its own shard is not recorded.
        let request_count = requests.iter().filter(|(_, payload)| payload.slot == Slot(slot)).count();
        assert!((9..=10).contains(&request_count), "slot {slot}: {request_count}");
    }
    assert!(requests.iter().map(|&(rebuilder, _)| rebuilder).collect::<BTreeSet<_>>().len() >= 15);
}

#[test]
fn most_endangered_payloads_are_repaired_first() {
    let mut cluster = create_cluster(10, 1);
    cluster.run_until_slot(1000);
    // Validators 1 to 4 lack some shards as well, and cannot request them.
    drop_repair_messages(&mut cluster, |from, message| from > 0 && matches!(message, RepairMessage::Request(_)));
    lose_shards(&mut cluster, 1..5, 704..768);
    lose_shards(&mut cluster, 0..1, 1..990);
    while list_missing_slots(&cluster, 0).iter().any(|slot| (704..768).contains(slot)) {
        assert!(cluster.protocol.config.get_slot_at(cluster.now) < Slot(1010));
        cluster.run_until(cluster.now + LATENCY);
    }
    assert!(list_missing_slots(&cluster, 0).contains(&500));
    run_slots(&mut cluster, 2);
    (1..5).for_each(|index| assert_eq!(list_missing_slots(&cluster, index), []));
}

#[test]
fn lost_payloads_block_neither_repair_nor_readiness() {
    let mut cluster = create_cluster(7, 1);
    cluster.run_until_slot(1300);
    // N - W is 4. The first loss spans two scans, and the second shares its batch with payloads that W still hold.
    lose_shards(&mut cluster, 0..5, 1..1100);
    lose_shards(&mut cluster, 0..5, 1203..1204);
    lose_shards(&mut cluster, 0..4, 1200..1290);
    (0..5).for_each(|index| run_until_ready(&mut cluster, index, 10));
    let expected: Vec<_> = (1..1100).chain([1203]).collect();
    for index in 0..5 {
        assert_eq!(list_missing_slots(&cluster, index), expected);
        assert_eq!(cluster.get_status(NodeId(index)).missing_shard_count, expected.len());
    }
    restart_with_disk(&mut cluster, 0, |_| {});
    run_until_ready(&mut cluster, 0, 10);
}

#[test]
fn silence_is_no_answer() {
    // Of W + 1 holders, two are down. In the second case they have lost their shards too, and cannot say so.
    for is_lost in [false, true] {
        let mut cluster = create_cluster(7, 1);
        cluster.run_until_slot(30);
        lose_shards(&mut cluster, 0..3, 1..20);
        lose_shards(&mut cluster, 5..if is_lost { 7 } else { 5 }, 1..20);
        [5, 6].into_iter().for_each(|index| cluster.crash_node(NodeId(index)));
        run_slots(&mut cluster, 40);
        let status = cluster.get_status(NodeId(0));
        assert!(status.is_caught_up && !status.is_ready, "{status:?}");
        [5, 6].into_iter().for_each(|index| cluster.restart_node(NodeId(index)));
        run_until_ready(&mut cluster, 0, 6);
        assert_eq!(list_missing_slots(&cluster, 0).len(), if is_lost { 19 } else { 0 });
    }
}

#[test]
fn validator_that_is_still_syncing_does_not_deny_its_shards() {
    let mut cluster = create_cluster(7, 1);
    cluster.run_until_slot(30);
    drop_messages(&mut cluster, |_, _, to, message| to.0 == 4 && matches!(message, Message::SyncResponse(_)));
    erase_disk(&mut cluster, 4);
    lose_shards(&mut cluster, 0..4, 1..20);
    run_slots(&mut cluster, 20);
    assert!(!cluster.get_status(NodeId(0)).is_ready);
    drop_messages(&mut cluster, |_, _, _, _| false);
    run_until_ready(&mut cluster, 0, 6);
    assert_eq!(list_missing_slots(&cluster, 0).len(), 19);
}

#[test]
fn loss_needs_fresh_answers_of_distinct_validators_and_is_revoked_by_a_shard() {
    let mut cluster = create_cluster(7, 1);
    cluster.run_until_slot(30);
    let latest_query = Rc::new(RefCell::new(None));
    let recorded = latest_query.clone();
    // Validator 0 hears only what this test delivers.
    drop_messages(&mut cluster, move |_, from, to, message| {
        if let (0, Message::Repair(RepairMessage::InventoryRequest(query))) = (from.0, message)
            && query.segment_count > 64
        {
            *recorded.borrow_mut() = Some(*query);
        }
        (from.0 == 0 || to.0 == 0) && matches!(message, Message::Repair(_))
    });
    let deliver = |cluster: &mut Cluster, from, message| {
        let message = Input::Message {
            from: NodeId(from),
            received_at: cluster.now.to_node_time(0),
            message: Message::Repair(message),
        };
        cluster.deliver_input(NodeId(0), message);
    };
    let deny = |query| RepairMessage::Inventory { query, segments: vec![SegmentState::Incomplete; 1024] };
    lose_shards(&mut cluster, 0..1, 1..20);
    run_slots(&mut cluster, 8);
    (1..7).for_each(|from| {
        deliver(&mut cluster, from, RepairMessage::Status { slot: Slot(1), status: RebuildStatus::Lost })
    });
    cluster.run_until(cluster.now + 1);
    let query = latest_query.borrow().expect("a reported loss starts a scan");
    // With its own answer, 4 validators deny their shards. Repeats, builders and other scans add nothing.
    [1, 2, 3, 3, 7].into_iter().for_each(|from| deliver(&mut cluster, from, deny(query)));
    deliver(&mut cluster, 4, deny(InventoryQuery { id: query.id + 1, ..query }));
    assert!(!cluster.get_status(NodeId(0)).is_ready);
    deliver(&mut cluster, 4, deny(query));
    assert!(cluster.get_status(NodeId(0)).is_ready);

    drop_messages(&mut cluster, |_, _, _, _| false);
    run_slots(&mut cluster, 20);
    assert_eq!(list_missing_slots(&cluster, 0), []);
}

#[test]
fn repair_continues_after_restarts_without_repeating_stored_shards() {
    let mut cluster = create_cluster(7, 1);
    cluster.run_until_slot(1000);
    erase_disk(&mut cluster, 0);
    while list_missing_slots(&cluster, 0).first().is_none_or(|&slot| slot == 1) {
        cluster.run_until(cluster.now + LATENCY);
    }
    (0..7).for_each(|index| restart_with_disk(&mut cluster, index, |_| {}));
    let missing_slots = list_missing_slots(&cluster, 0);
    assert!((1..990).contains(&missing_slots.len()), "{}", missing_slots.len());
    let requests = record_shard_requests(&mut cluster);
    run_until_ready(&mut cluster, 0, 10);
    assert_eq!(list_missing_slots(&cluster, 0), []);
    assert!(requests.borrow().iter().all(|(_, it)| it.slot.0 >= 1000 || missing_slots.contains(&it.slot.0)));
}

#[test]
fn readiness_does_not_wait_for_expired_shards() {
    let mut cluster =
        create_configured_cluster(Config { custody_retention_slots: Some(40), ..Config::new_uniform(7, 1) });
    cluster.run_until_slot(300);
    // The in-memory disks delete nothing, so a request for an expired shard would succeed.
    erase_disk(&mut cluster, 0);
    run_until_ready(&mut cluster, 0, 8);
    let (missing_slots, status) = (list_missing_slots(&cluster, 0), cluster.get_status(NodeId(0)));
    assert!(missing_slots.contains(&1) && missing_slots.iter().all(|&slot| Slot(slot + 40) < status.saved_slot));
    assert_eq!(status.missing_shard_count, 0);
}

#[test]
fn shard_that_the_disk_still_has_needs_no_repair() {
    let mut cluster = create_cluster(7, 1);
    cluster.run_until_slot(10);
    let payload = *cluster.hosts[0].disk.shards.keys().next().unwrap();
    cluster.deliver_input(NodeId(0), Input::ShardLost(payload));
    assert!(!cluster.get_status(NodeId(0)).is_ready);
    cluster.deliver_input(NodeId(0), Input::ShardFound(payload));
    assert!(cluster.get_status(NodeId(0)).is_ready);
}

#[test]
fn malformed_repair_messages_are_ignored() {
    let mut cluster = create_cluster(7, 1);
    cluster.run_until_slot(20);
    let payloads: Vec<_> = cluster.hosts[0].disk.shards.keys().copied().collect();
    let query =
        InventoryQuery { id: 1, first_slot: Slot(u64::MAX), segment_slot_count: u32::MAX, segment_count: u32::MAX };
    let lists = [vec![], payloads.clone(), vec![payloads[0]; 2], vec![PayloadId { length: u32::MAX, ..payloads[0] }]];
    let messages = (lists.into_iter())
        .flat_map(|list| [RepairMessage::Request(list.clone()), RepairMessage::ShardRequest(list)])
        .chain([RepairMessage::InventoryRequest(query), RepairMessage::Inventory { query, segments: Vec::new() }]);
    drop_repair_messages(&mut cluster, |_, message| panic!("the validator answered with {message:?}"));
    for message in messages.map(Message::Repair) {
        cluster.deliver_message(NodeId(0), NodeId(1), message);
    }
    run_slots(&mut cluster, 2);
}
