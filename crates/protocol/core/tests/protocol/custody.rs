//! Retrieval and repair of payloads (P3, P4, V3).

use crate::support::*;
use slotsim_core::testing::Disk;
use slotsim_types::{Attestation, Input, Message, NodeId, RepairMessage, Slot, StatementKind, View};

#[test]
fn any_node_retrieves_every_payload_with_a_third_and_the_builders_down() {
    let mut cluster = create_real_cluster(9, 1);
    (0..3).for_each(|index| cluster.crash_node(NodeId(index)));
    cluster.run_until_slot(12);
    let payloads: Vec<_> = cluster.hosts[8].disk.shards.keys().copied().collect();
    assert!(payloads.len() >= 3);
    // Another third goes down before the first has repaired anything, which leaves exactly W holders.
    [3, 4, 5, 9].into_iter().for_each(|index| cluster.crash_node(NodeId(index)));
    (0..3).for_each(|index| cluster.restart_node(NodeId(index)));
    cluster.run_until_slot(18);
    for client in [NodeId(0), NodeId(7)] {
        payloads.iter().for_each(|&payload| cluster.deliver_input(client, Input::PayloadRequested(payload)));
        cluster.run_until(cluster.now + 3 * slotsim_types::SECOND);
        let retrieved = &cluster.hosts[client.as_usize()].retrieved_payloads;
        assert_eq!(retrieved.len(), payloads.len());
        assert!(retrieved.iter().all(|(id, payload)| payload.as_ref().is_ok_and(|payload| payload.id == *id)));
    }
}

#[test]
fn node_retrieves_40_payloads_at_once_for_clients_and_refuses_further_ones() {
    let mut cluster = create_cluster(30, 2);
    cluster.run_until_slot(50);
    let payloads: Vec<_> = cluster.hosts[8].disk.shards.keys().copied().filter(|id| id.slot.0 <= 42).collect();
    payloads.iter().for_each(|&payload| cluster.deliver_input(NodeId(0), Input::PayloadRequested(payload)));
    cluster.run_until_slot(54);
    let retrieved = &cluster.hosts[0].retrieved_payloads;
    assert_eq!((retrieved.iter().filter(|(_, payload)| payload.is_ok()).count(), retrieved.len()), (40, 42));
}

#[test]
fn wiped_validators_repair_their_shards_from_one_rebuild_each() {
    let mut cluster = create_cluster(30, 2);
    cluster.run_until_slot(20);
    let rebuilders = std::rc::Rc::new(std::cell::RefCell::new(std::collections::BTreeSet::new()));
    let recorded = rebuilders.clone();
    drop_messages(&mut cluster, move |_, from, _, message| {
        if let Message::Repair(RepairMessage::ShardRequest(payloads)) = message {
            recorded.borrow_mut().extend(payloads.iter().map(|payload| (payload.slot, from)));
        }
        false
    });
    for index in 0..9 {
        cluster.crash_node(NodeId(index));
        cluster.hosts[index as usize].disk = Disk::default();
        cluster.restart_node(NodeId(index));
    }
    cluster.run_until_slot(30);
    for index in 0..9 {
        assert_eq!(cluster.get_status(NodeId(index)).missing_shard_count, 0);
        assert!(cluster.hosts[index as usize].disk.shards.values().all(Option::is_some));
    }
    assert!((1..=17).all(|slot| rebuilders.borrow().iter().filter(|(rebuilt, _)| *rebuilt == Slot(slot)).count() == 1));
}

/// V3. Three of the seven `late` observations are lost, so that `proven` is the only outcome with evidence.
#[test]
fn validators_without_the_payload_obtain_their_shard_before_prevoting_proven() {
    let mut cluster = create_cluster(12, 2);
    drop_messages(&mut cluster, |slot, from, to, message| match message {
        Message::Gossip(_) | Message::Shard(_) => slot == 3 && (5..12).contains(&to.0),
        Message::Attestation(Attestation { statement, .. }) => {
            (statement.kind, statement.slot) == (StatementKind::Observation(View::Late), Slot(3)) && from.0 >= 9
        }
        Message::ShardPushRequest { .. } => true,
        _ => false,
    });
    cluster.run_until_slot(7);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 5), "PPPPP");
    let has_shard = |index: &usize| {
        cluster.hosts[*index].disk.shards.iter().any(|(payload, shard)| payload.slot == Slot(3) && shard.is_some())
    };
    assert_eq!((0..12).filter(has_shard).count(), 12);
}

#[test]
fn returning_validators_obtain_the_head_shard_before_a_block_requires_it() {
    let mut cluster = create_cluster(12, 2);
    // Validators 8 to 11 miss the payload of slot 3, and no later block reaches anyone.
    drop_messages(&mut cluster, |slot, _, to, message| match message {
        Message::Gossip(_) | Message::Shard(_) if slot == 3 => (8..12).contains(&to.0),
        Message::Bid(bid) => bid.header.slot > Slot(3),
        Message::Gossip(_) => slot > 3,
        _ => false,
    });
    cluster.run_until_slot(7);
    let has_shard =
        |index: &usize| cluster.hosts[*index].disk.working_set.shards.iter().any(|shard| shard.payload.slot == Slot(3));
    assert_eq!((0..12).filter(has_shard).count(), 12);
}
