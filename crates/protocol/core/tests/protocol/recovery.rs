//! Restarts with kept and lost disks (R1 to R4).

use crate::support::*;
use slotsim_core::testing::{Cluster, Disk};
use slotsim_types::{Aggregate, Announcement, BlockRef, Input, Message, NodeId, Slot, Statement, StatementKind, View};
use std::sync::Arc;

#[test]
fn restarted_validator_is_silent_and_not_ready_until_a_later_certificate() {
    let mut cluster = create_cluster(7, 2);
    let node = NodeId(3);
    cluster.run_until(cluster.protocol.config.get_slot_start(Slot(5)) + 1);
    cluster.crash_node(node);
    let earlier_count = list_statements(&cluster, node).len();
    cluster.restart_node(node);
    cluster.run_until_slot(7);
    assert!(!cluster.get_status(node).is_caught_up);
    cluster.run_until_slot(12);
    assert!(cluster.get_status(node).is_caught_up);
    let later = list_statements(&cluster, node).split_off(earlier_count);
    assert_eq!((later[0].kind, later[0].slot), (StatementKind::Prevote, Slot(8)));
}

#[test]
fn cluster_that_restarts_at_once_keeps_its_records_and_resumes() {
    for offset_percent in (0..100).step_by(7) {
        let mut cluster = create_cluster(8, 2);
        let config = cluster.protocol.config.clone();
        cluster.run_until(
            config.get_slot_start(Slot(5)) + config.timing.slot_duration * offset_percent * offset_percent / 10_000,
        );
        let nodes = list_nodes(&cluster);
        nodes.iter().for_each(|&node| cluster.crash_node(node));
        nodes.iter().for_each(|&node| cluster.restart_node(node));
        cluster.run_until_slot(13);
        let outcomes = assert_agreement(&cluster, &nodes, 11);
        assert!(outcomes.starts_with("PPPP") && outcomes.ends_with("PPP"), "offset {offset_percent}: {outcomes}");
    }
}

#[test]
fn observations_of_blocks_that_do_not_exist_cannot_prevent_recovery() {
    let mut cluster = create_cluster(4, 1);
    cluster.run_until_slot(4);
    let nodes = list_nodes(&cluster);
    nodes.iter().for_each(|&node| cluster.crash_node(node));
    nodes.iter().for_each(|&node| cluster.restart_node(node));
    for slot in (4..10).map(Slot) {
        let create_aggregate = |index: u64| {
            let block = BlockRef { slot: Slot(1000 + index), ..BlockRef::default() };
            let statement = Statement { kind: StatementKind::Observation(View::Late), slot, block };
            Arc::new(Aggregate { statement, ..Aggregate::new_genesis_certificate(block) })
        };
        let message =
            Message::Announcement(Announcement::Observations(Arc::new((0..100).map(create_aggregate).collect())));
        for &node in &nodes {
            cluster.deliver_input(
                node,
                Input::Message { from: NodeId(0), received_at: cluster.now.to_node_time(0), message: message.clone() },
            );
        }
        cluster.run_until_slot(slot.0 + 1);
    }
    assert!(assert_agreement(&cluster, &nodes, 8).ends_with("PP"));
}

#[test]
fn catches_up_with_a_batch_boundary_at_every_offset_of_a_noop_run() {
    // Responses hold 128 blocks. Each node is wiped back to another slot, so its boundary falls elsewhere in the run.
    let mut cluster = create_cluster(100, 2);
    drop_messages(&mut cluster, |slot, _, _, message| (132..=156).contains(&slot) && message.get_proof().is_some());
    let mut stale_disks = Vec::new();
    for index in 0..30 {
        cluster.run_until_slot(2 + index as u64);
        stale_disks.push(cluster.hosts[index].disk.clone());
    }
    cluster.run_until_slot(165);
    for (index, disk) in stale_disks.into_iter().enumerate() {
        cluster.crash_node(NodeId(index as u32));
        cluster.hosts[index].disk = disk;
        cluster.restart_node(NodeId(index as u32));
    }
    cluster.run_until_slot(172);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 170)[130..157], format!("P{}P", "N".repeat(25)));
    assert!((0..30).all(|index| cluster.hosts[index].disk.iter_blocks().eq(cluster.hosts[99].disk.iter_blocks())));
}

#[test]
fn wiped_builders_recover_their_state_from_a_peer_or_by_replay() {
    for wiped in [&[NodeId(4)][..], &[NodeId(4), NodeId(5)]] {
        let mut cluster = create_real_cluster(4, 2);
        cluster.run_until_slot(8);
        for &builder in wiped {
            cluster.crash_node(builder);
            cluster.hosts[builder.as_usize()].disk = Disk::default();
            cluster.restart_node(builder);
        }
        cluster.run_until_slot(18);
        assert!(assert_agreement(&cluster, &list_nodes(&cluster), 16).ends_with("PPPP"));
        let records = cluster.get_records(NodeId(0));
        assert!(records[12..].iter().any(|record| record.builder == Some(0)));
        assert_eq!(cluster.get_node(NodeId(4)).get_saved_state().unwrap().state.get_root(), records[15].post_state);
    }
}

/// R3: the first response of 128 blocks ends above r, and below the slots that the node has reported.
#[test]
fn wiped_node_with_a_slow_clock_is_not_caught_up_below_its_reported_slot() {
    for (node, second_response_slot) in [(NodeId(3), 0), (NodeId(7), 0), (NodeId(3), 154), (NodeId(7), 154)] {
        let mut cluster = create_cluster(7, 2);
        cluster.run_until_slot(150);
        let (config, reported_slot) = (cluster.protocol.config.clone(), cluster.get_status(node).saved_slot);
        cluster.crash_node(node);
        cluster.hosts[node.as_usize()].disk = Disk::default();
        cluster.hosts[node.as_usize()].clock_offset = -50 * config.timing.slot_duration;
        drop_messages(&mut cluster, move |slot, _, _, message| {
            slot < second_response_slot && matches!(message, Message::SyncResponse(it) if it.blocks[0].slot > Slot(1))
        });
        cluster.restart_node(node);
        while !cluster.get_status(node).is_caught_up {
            assert!(cluster.now < config.get_slot_start(Slot(160)), "node {node} has not caught up");
            cluster.run_until(cluster.now + slotsim_types::MILLISECOND);
        }
        let saved_slot = cluster.get_status(node).saved_slot;
        assert!(saved_slot >= reported_slot, "node {node} is caught up at slot {saved_slot} after {reported_slot}");
    }
}

/// R3: the node gets delayed certificates above r, and reaches only a peer whose chain is old too.
#[test]
fn wiped_node_with_a_slow_clock_is_not_caught_up_by_old_certificates() {
    let (mut cluster, node, stale_peer) = (create_cluster(7, 2), NodeId(3), NodeId(4));
    cluster.run_until_slot(16);
    let (sender, delayed_messages) = std::sync::mpsc::channel();
    cluster.filter = Box::new(move |_, from, to, message| {
        if to == node {
            sender.send((from, message.clone())).unwrap();
        }
        (to != node).then_some(0)
    });
    cluster.run_until_slot(18);
    drop_messages(&mut cluster, |_, _, _, _| false);
    cluster.run_until_slot(22);
    drop_messages(&mut cluster, move |_, from, to, _| (from == stale_peer) != (to == stale_peer));
    cluster.run_until_slot(30);
    let minority = [node, stale_peer];
    drop_messages(&mut cluster, move |_, from, to, _| minority.contains(&from) != minority.contains(&to));
    let reported_slot = cluster.get_status(node).saved_slot;
    cluster.crash_node(node);
    cluster.run_until_slot(31);
    cluster.hosts[node.as_usize()].disk = Disk::default();
    cluster.hosts[node.as_usize()].clock_offset = -20 * cluster.protocol.config.timing.slot_duration;
    cluster.restart_node(node);
    for (from, message) in delayed_messages {
        cluster.deliver_input(node, Input::Message { from, received_at: cluster.now.to_node_time(0), message });
    }
    cluster.run_until_slot(45);
    let status = cluster.get_status(node);
    assert!(
        !status.is_caught_up || status.saved_slot >= reported_slot,
        "node {node} is caught up below its reported slot {reported_slot}: {status:?}"
    );
    drop_messages(&mut cluster, |_, _, _, _| false);
    cluster.run_until_slot(48);
    assert!(cluster.get_status(node).is_caught_up);
}

/// R3: the second start receives every message of the first one again, 21 slots later, and no other.
#[test]
fn responses_to_an_earlier_start_do_not_confirm_a_tip() {
    for node in [NodeId(3), NodeId(7)] {
        let mut cluster = create_cluster(7, 2);
        let restart_with_empty_disk = |cluster: &mut Cluster| {
            cluster.crash_node(node);
            cluster.hosts[node.as_usize()].disk = Disk::default();
            cluster.restart_node(node);
        };
        cluster.run_until_slot(10);
        let (sender, delayed_messages) = std::sync::mpsc::channel();
        cluster.filter = Box::new(move |now, from, to, message| {
            if to == node {
                sender.send((now, from, message.clone())).unwrap();
            }
            Some(0)
        });
        restart_with_empty_disk(&mut cluster);
        cluster.run_until_slot(16);
        assert!(cluster.get_status(node).is_caught_up);
        drop_messages(&mut cluster, move |slot, _, to, _| slot >= 28 && to == node);
        cluster.run_until_slot(30);
        let delay = 21 * cluster.protocol.config.timing.slot_duration;
        cluster.hosts[node.as_usize()].clock_offset = -delay;
        restart_with_empty_disk(&mut cluster);
        for (sent_at, from, message) in delayed_messages {
            cluster.run_until(sent_at + delay);
            cluster.deliver_input(node, Input::Message { from, received_at: cluster.now.to_node_time(0), message });
        }
        cluster.run_until_slot(38);
        let status = cluster.get_status(node);
        assert_eq!((status.saved_slot, status.is_caught_up), (Slot(14), false), "node {node}");
    }
}

/// R3: about half of the first samples have too few validators that are up.
#[test]
fn restarted_builders_catch_up_with_exactly_a_quorum_of_many_validators_up() {
    let mut cluster = create_cluster(150, 8);
    cluster.run_until_slot(4);
    let builders: Vec<_> = cluster.protocol.config.iter_builders().collect();
    let down = list_non_proposers(&cluster, 4..=10)[..50].to_vec();
    down.iter().chain(&builders).for_each(|&node| cluster.crash_node(node));
    builders.iter().for_each(|&node| cluster.restart_node(node));
    cluster.run_until_slot(8);
    assert!(builders.iter().all(|&node| cluster.get_status(node).is_caught_up));
}

#[test]
fn forged_head_does_not_delay_the_catch_up() {
    let (mut cluster, node) = (create_cluster(4, 1), NodeId(3));
    cluster.run_until_slot(4);
    cluster.crash_node(node);
    cluster.restart_node(node);
    let statement = Statement::new_prevote(BlockRef { slot: Slot(1000), ..BlockRef::default() });
    let certificate = Aggregate { statement, ..Aggregate::clone(&find_proposed_block(&cluster, 3).parent_certificate) };
    let message = Message::HeadResponse { started_at: cluster.now.to_node_time(0), certificate: Arc::new(certificate) };
    cluster.deliver_input(node, Input::Message { from: NodeId(0), received_at: cluster.now.to_node_time(0), message });
    cluster.run_until_slot(9);
    assert!(cluster.get_status(node).is_caught_up);
}
