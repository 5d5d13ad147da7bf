//! What is on disk before a validator signs or shows something, and how few flushes that takes (V3, V5, V7).

use crate::support::*;
use slotsim_core::testing::{Cluster, LATENCY};
use slotsim_types::{Input, MILLISECOND, Message, NodeId, Slot, StatementKind};
use std::{cell::RefCell, rc::Rc};

fn list_prevoted_slots(cluster: &Cluster, node: NodeId) -> Vec<u64> {
    let prevotes = list_statements(cluster, node).into_iter().filter(|it| it.kind == StatementKind::Prevote);
    prevotes.map(|statement| statement.slot.0).collect()
}

/// V3: one validator gets the payload and its shard of slot 3 after the flush of the deadline.
#[test]
fn shard_is_durable_before_a_proven_prevote() {
    let mut cluster = create_cluster(4, 2);
    let late_node = list_non_proposers(&cluster, 4..=4)[0];
    let release_time = cluster.protocol.config.get_observation_deadline(Slot(3)) + 150 * MILLISECOND;
    cluster.filter = Box::new(move |now, _, to, message| {
        let is_delayed = to == late_node && is_payload_data_of(message, 3);
        Some(if is_delayed { (release_time - now).max(0) } else { 0 })
    });
    cluster.run_until(cluster.protocol.config.get_slot_start(Slot(4)) + 3 * LATENCY);
    assert!(find_proposed_block(&cluster, 4).parent_proof.is_some());
    for node in (0..4).map(NodeId) {
        assert_eq!(list_prevoted_slots(&cluster, node), [1, 2, 3, 4]);
        let shards = &cluster.hosts[node.as_usize()].disk.working_set.shards;
        assert!(shards.iter().any(|shard| shard.payload.slot == Slot(3)), "validator {node} has no durable shard");
    }
}

/// V5: no disk has the vote certificate of slot 5.
#[test]
fn record_that_every_node_loses_returns_before_any_is_caught_up() {
    let mut cluster = create_cluster(7, 2);
    drop_messages(&mut cluster, |slot, _, to, _| slot == 5 && to.0 >= 7);
    cluster.run_until(cluster.protocol.config.get_prevote_deadline(Slot(5)));
    let (nodes, records) = (list_nodes(&cluster), cluster.get_records(NodeId(0)));
    assert_eq!(records.len(), 4);
    nodes.iter().for_each(|&node| cluster.crash_node(node));
    nodes.iter().for_each(|&node| cluster.restart_node(node));
    assert!(nodes.iter().all(|&node| cluster.get_status(node).saved_slot == Slot(3)));
    while cluster.now < cluster.protocol.config.get_slot_start(Slot(9)) {
        let mut statuses = nodes.iter().map(|&node| cluster.get_status(node));
        assert!(statuses.all(|status| !status.is_caught_up || status.saved_slot >= Slot(4)));
        cluster.run_until(cluster.now + LATENCY);
    }
    assert_eq!(assert_agreement(&cluster, &nodes, 7), "PPPPN--");
    assert_eq!(cluster.get_records(NodeId(8))[..4], records);
}

/// V5: a node that has not voted for a block may have nothing of it on disk.
#[test]
fn node_that_has_not_voted_flushes_a_record_before_it_shows_it() {
    let (mut cluster, node) = (create_cluster(7, 2), NodeId(8));
    cluster.run_until(cluster.protocol.config.get_prevote_deadline(Slot(5)));
    cluster.crash_node(node);
    cluster.restart_node(node);
    assert_eq!(cluster.get_status(node).saved_slot, Slot(4));
}

/// V7: a validator prevotes in slots 5 to 8 without a vote, loses power, restarts with its clock back in slot 4, and
/// receives the same messages again.
#[test]
fn lease_prevents_a_second_prevote_after_a_restart_with_an_earlier_clock() {
    let mut cluster = create_cluster(12, 2);
    let (config, node) = (cluster.protocol.config.clone(), list_non_proposers(&cluster, 4..=9)[0]);
    cluster.run_until_slot(5);
    let (start, messages) = (cluster.now, Rc::new(RefCell::new(Vec::new())));
    let recorded_messages = messages.clone();
    cluster.filter = Box::new(move |now, from, to, message| {
        if to == node {
            recorded_messages.borrow_mut().push((now + LATENCY, from, message.clone()));
        }
        (!matches!(message, Message::Aggregate(it) if it.statement.kind == StatementKind::Prevote)).then_some(0)
    });
    cluster.run_until(config.get_prevote_deadline(Slot(8)));
    assert_eq!(list_prevoted_slots(&cluster, node), [1, 2, 3, 4, 5, 6, 7, 8]);

    drop_messages(&mut cluster, |_, _, _, _| true);
    let clock_lag = cluster.now - start;
    cluster.crash_node(node);
    cluster.hosts[node.as_usize()].clock_offset = -clock_lag;
    cluster.restart_node(node);
    for (received_at, from, message) in messages.take() {
        cluster.run_until(received_at + clock_lag);
        cluster.deliver_input(node, Input::Message { from, received_at: received_at.to_node_time(0), message });
    }
    assert_eq!(list_prevoted_slots(&cluster, node), [1, 2, 3, 4, 5, 6, 7, 8]);
}
