//! Coded snapshots (C1 to C6): the state stays recoverable while expired shards are deleted.

use crate::support::*;
use slotsim_backend::RealBackend;
use slotsim_core::testing::{Cluster, Disk};
use slotsim_types::{
    Attestation, BlsSignature, Config, Input, MIN_SNAPSHOT_PAGE_COUNT, Message, NodeId, Outcome, Slot,
    SnapshotCertificate,
};
use std::{cell::Cell, rc::Rc, sync::Arc};

fn create_config(validator_count: u32, builder_count: u32) -> Config {
    Config { custody_retention_slots: Some(1), ..Config::new_uniform(validator_count, builder_count) }
}

fn replace_disk(cluster: &mut Cluster, node: NodeId) {
    cluster.crash_node(node);
    cluster.hosts[node.as_usize()].disk = Disk::default();
    cluster.restart_node(node);
}

fn replace_builder_disks(cluster: &mut Cluster) {
    cluster.protocol.config.iter_builders().for_each(|builder| replace_disk(cluster, builder));
}

fn get_slot(cluster: &Cluster) -> u64 {
    cluster.protocol.config.get_slot_at(cluster.now).0 + 1
}

fn get_certified_slot(cluster: &Cluster, validator: u32) -> u64 {
    cluster.hosts[validator as usize].disk.snapshot_custody.get_certified_slot().0
}

/// Runs for 14 slots, and asserts that the last three that are saved are proven.
fn assert_chain_continues(cluster: &mut Cluster) {
    let end_slot = get_slot(cluster) + 14;
    cluster.run_until_slot(end_slot);
    let outcomes = assert_agreement(cluster, &list_nodes(cluster), end_slot as usize - 2);
    assert!(outcomes.ends_with("PPP"), "{outcomes}");
}

#[test]
fn builders_that_lose_their_disks_in_any_slot_recover() {
    for builder_count in [1, 3] {
        for slot in 14..50 {
            let mut cluster = create_configured_cluster(create_config(7, builder_count));
            cluster.run_until_slot(slot);
            replace_builder_disks(&mut cluster);
            assert_chain_continues(&mut cluster);
        }
    }
}

#[test]
fn builders_recover_real_state_from_real_shards() {
    let config = Config { max_payload_bytes: 100_000, ..create_config(4, 1) };
    let backend = Arc::new(RealBackend::from_seed(Arc::new(config.clone())).unwrap());
    let mut cluster = Cluster::new(config, backend);
    cluster.run_until_slot(26);
    assert_eq!(cluster.hosts[0].disk.shards.first_key_value().unwrap().0.slot, Slot(16));
    replace_builder_disks(&mut cluster);
    assert_chain_continues(&mut cluster);
}

#[test]
fn expired_shards_and_old_snapshots_are_deleted() {
    let mut cluster = create_configured_cluster(create_config(7, 2));
    for slot in 30..100 {
        cluster.run_until_slot(slot);
        for host in &cluster.hosts[..7] {
            let shard_counts = (host.disk.shards.len(), host.disk.snapshot_custody.shards.len());
            assert!(shard_counts.0 <= 24 && shard_counts.1 <= 2, "slot {slot}: {shard_counts:?}");
        }
    }
}

#[test]
fn first_snapshot_without_retention_is_in_slot_128_and_deletes_nothing() {
    let mut cluster = create_cluster(7, 2);
    drop_messages(&mut cluster, |slot, _, _, message| {
        assert!(slot >= 128 || !format!("{message:?}").starts_with("Snapshot"), "{message:?}");
        false
    });
    cluster.run_until_slot(30);
    cluster.crash_node(NodeId(0));
    cluster.restart_node(NodeId(0));
    assert_chain_continues(&mut cluster);
    cluster.run_until_slot(142);
    for validator in 0..7 {
        assert_eq!(get_certified_slot(&cluster, validator), 128);
        assert_eq!(cluster.hosts[validator as usize].disk.shards.first_key_value().unwrap().0.slot, Slot(1));
    }
}

/// Delays every page of a snapshot by `delay_percent` of a slot, and returns the counter of those pages.
fn delay_pages(cluster: &mut Cluster, delay_percent: i64) -> Rc<Cell<u32>> {
    let (delay, page_count) =
        (cluster.protocol.config.timing.slot_duration * delay_percent / 100, Rc::new(Cell::new(0)));
    let counter = page_count.clone();
    cluster.filter = Box::new(move |_, _, _, message| {
        let is_page = matches!(message, Message::Snapshot(_));
        counter.set(counter.get() + u32::from(is_page));
        Some(if is_page { delay } else { 0 })
    });
    page_count
}

#[test]
fn download_of_several_slots_requests_each_page_once() {
    let mut cluster = create_configured_cluster(create_config(7, 2));
    let page_count = delay_pages(&mut cluster, 60);
    cluster.run_until_slot(32);
    assert!((0..7).all(|validator| get_certified_slot(&cluster, validator) == 16));
    assert_eq!(page_count.get(), 7 * MIN_SNAPSHOT_PAGE_COUNT);
}

#[test]
fn download_of_several_intervals_is_certified() {
    let mut cluster = create_configured_cluster(create_config(7, 2));
    // Seven windows of 6 slots each take longer than two intervals of 16.
    delay_pages(&mut cluster, 600);
    cluster.run_until_slot(128);
    assert!((0..7).all(|validator| get_certified_slot(&cluster, validator) == 64));
}

#[test]
fn builder_completes_a_download_of_several_slots_from_another_builder() {
    let mut cluster = create_cluster(7, 2);
    cluster.run_until_slot(40);
    let delay = cluster.protocol.config.timing.slot_duration * 6 / 10;
    cluster.filter = Box::new(move |_, _, _, message| match message {
        Message::Snapshot(_) => Some(delay),
        // This prevents a replay from genesis.
        _ => (message.get_retrieval_slot() != Some(Slot(1))).then_some(0),
    });
    replace_disk(&mut cluster, NodeId(7));
    cluster.run_until_slot(52);
    assert_eq!(cluster.get_node(NodeId(7)).get_saved_state().unwrap().slot, Slot(51));
}

#[test]
fn snapshot_that_less_than_a_quorum_holds_deletes_nothing() {
    let mut cluster = create_configured_cluster(create_config(7, 2));
    drop_messages(&mut cluster, |_, _, to, message| matches!(message, Message::Snapshot(_)) && to.0 >= 4);
    cluster.run_until_slot(60);
    assert!(cluster.hosts[..7].iter().all(|host| host.disk.shards.len() == 58));
    assert_eq!(cluster.hosts[0].disk.snapshot_custody.shards.len(), 3);
    replace_builder_disks(&mut cluster);
    assert_chain_continues(&mut cluster);
}

#[test]
fn validators_that_get_no_snapshot_repair_their_shards() {
    let mut cluster = create_configured_cluster(create_config(7, 2));
    drop_messages(&mut cluster, |_, _, to, message| matches!(message, Message::Snapshot(_)) && (5..7).contains(&to.0));
    cluster.run_until_slot(46);
    assert!((0..7).all(|validator| get_certified_slot(&cluster, validator) == 32));
}

#[test]
fn certificate_of_another_snapshot_is_ignored() {
    let mut cluster = create_configured_cluster(create_config(7, 2));
    cluster.run_until_slot(28);
    let mut certificate =
        SnapshotCertificate::clone(cluster.hosts[0].disk.snapshot_custody.certificate.as_ref().unwrap());
    certificate.snapshot.slot = Slot(27);
    let mut forged_aggregate = (*certificate.aggregate).clone();
    forged_aggregate.statement = SnapshotCertificate::create_statement(&certificate.snapshot);
    let forged_certificate = SnapshotCertificate { aggregate: Arc::new(forged_aggregate), ..certificate.clone() };
    for certificate in [certificate, forged_certificate] {
        let message = Message::SnapshotCertificate(Some(Arc::new(certificate)));
        cluster.deliver_message(NodeId(0), NodeId(1), message);
        assert!(cluster.get_status(NodeId(0)).is_ready);
    }
}

#[test]
fn replacing_each_disk_after_the_previous_one_is_ready_keeps_the_state() {
    for first_slot in [26, 33, 38] {
        let mut cluster = create_configured_cluster(create_config(7, 2));
        cluster.run_until_slot(first_slot);
        // No later snapshot is certified, so the repaired shards are the only ones left.
        drop_messages(&mut cluster, |_, _, _, message| matches!(message, Message::Snapshot(_)));
        for validator in (0..7).map(NodeId) {
            replace_disk(&mut cluster, validator);
            let timeout_slot = get_slot(&cluster) + 20;
            while !cluster.get_status(validator).is_ready {
                assert!(get_slot(&cluster) < timeout_slot, "validator {validator} is not ready");
                cluster.run_until(cluster.now + cluster.protocol.config.timing.slot_duration / 10);
            }
            assert!(!cluster.hosts[validator.as_usize()].disk.snapshot_custody.shards.is_empty());
        }
        replace_builder_disks(&mut cluster);
        assert_chain_continues(&mut cluster);
    }
}

#[test]
fn lost_shard_of_a_replaced_snapshot_is_not_taken_for_that_of_a_payload() {
    let (mut cluster, validator) = (create_cluster(4, 1), NodeId(0));
    cluster.run_until_slot(400);
    cluster.crash_node(validator);
    let lost_shard = cluster.hosts[0].disk.snapshot_custody.shards.pop().unwrap();
    cluster.run_until_slot(660);
    cluster.restart_node(validator);
    cluster.run_until(cluster.now + cluster.protocol.config.timing.slot_duration / 2);
    assert_eq!(get_certified_slot(&cluster, 0), lost_shard.payload.slot.0);
    cluster.deliver_input(validator, Input::ShardLost(lost_shard.payload));
    cluster.run_until_slot(700);
    let status = cluster.get_status(validator);
    assert_eq!((status.is_ready, status.missing_shard_count, get_certified_slot(&cluster, 0)), (true, 0, 641));
}

#[test]
fn restarted_validators_certify_the_open_snapshot() {
    for restart_slot in 17..22 {
        let mut cluster = create_configured_cluster(create_config(7, 2));
        cluster.run_until_slot(restart_slot);
        // The other four validators are fewer than Q.
        for validator in (4..7).map(NodeId) {
            cluster.crash_node(validator);
            cluster.restart_node(validator);
        }
        cluster.run_until_slot(31);
        let certified_slots: Vec<_> = (0..7).map(|validator| get_certified_slot(&cluster, validator)).collect();
        assert_eq!(certified_slots, [16; 7], "restart in slot {restart_slot}");
    }
}

/// Restarts all builders, alone and with all validators, in each of the first slots after `snapshot_slot`.
fn assert_certification_survives_restarts(config: Config, snapshot_slot: u64) {
    for first_node in [config.validator_count, 0] {
        for restart_slot in snapshot_slot + 1..snapshot_slot + 5 {
            let mut cluster = create_configured_cluster(config.clone());
            cluster.run_until_slot(restart_slot);
            for node in (first_node..config.validator_count + config.builder_count).map(NodeId) {
                cluster.crash_node(node);
                cluster.restart_node(node);
            }
            cluster.run_until_slot(snapshot_slot + 18);
            let certified_slot = get_certified_slot(&cluster, 0);
            assert_eq!(certified_slot, snapshot_slot, "restart of the nodes from {first_node} in slot {restart_slot}");
        }
    }
}

#[test]
fn restarted_builders_serve_the_open_snapshot() {
    // The replay passes slot 16, and a builder has stored the state of slot 64.
    for (builder_count, snapshot_slot) in [(1, 16), (1, 64), (3, 16), (3, 64)] {
        assert_certification_survives_restarts(create_config(7, builder_count), snapshot_slot);
    }
}

#[test]
fn state_stored_during_downloads_restores_the_open_snapshot() {
    // K is 21, and the builder stores a state in slot 64.
    assert_certification_survives_restarts(Config { custody_retention_slots: Some(42), ..create_config(7, 1) }, 63);
}

#[test]
fn snapshot_that_no_restarted_builder_serves_delays_deletion_by_one_interval() {
    // K is 30, the download window is one slot, and the builder with the latest stored state has that of slot 64.
    let mut cluster = create_configured_cluster(Config { custody_retention_slots: Some(60), ..create_config(4, 4) });
    cluster.run_until_slot(59);
    drop_messages(&mut cluster, |_, _, _, message| matches!(message, Message::Snapshot(_)));
    cluster.run_until_slot(65);
    for builder in (4..8).map(NodeId) {
        cluster.crash_node(builder);
        cluster.restart_node(builder);
    }
    drop_messages(&mut cluster, |_, _, _, _| false);
    // In slot 94, the payloads up to slot 31 have expired.
    for (slot, certified_slot, oldest_shard_slot) in [(89, 30, 27), (94, 30, 30), (100, 90, 38)] {
        cluster.run_until_slot(slot);
        for validator in 0..4 {
            assert_eq!(get_certified_slot(&cluster, validator), certified_slot, "slot {slot}");
            let shards = &cluster.hosts[validator as usize].disk.shards;
            assert_eq!(shards.first_key_value().unwrap().0.slot, Slot(oldest_shard_slot), "slot {slot}");
            for record in &cluster.get_records(NodeId(validator))[oldest_shard_slot as usize..] {
                assert!(record.outcome != Outcome::Proven || shards.keys().any(|payload| payload.slot == record.slot));
            }
        }
    }
    replace_builder_disks(&mut cluster);
    assert_chain_continues(&mut cluster);
}

#[test]
fn validator_that_gets_no_certificate_is_not_ready() {
    // No payload has expired, so only the unknown certificate keeps the validator from being ready.
    let mut cluster = create_configured_cluster(Config { custody_retention_slots: Some(33), ..create_config(7, 2) });
    cluster.run_until_slot(26);
    drop_messages(&mut cluster, |_, _, to, message| {
        matches!(message, Message::SnapshotCertificate(_) | Message::SnapshotAttestation(_)) && to.0 == 0
    });
    replace_disk(&mut cluster, NodeId(0));
    cluster.run_until_slot(34);
    assert_eq!(cluster.get_status(NodeId(0)).missing_shard_count, 0);
    let status = cluster.get_status(NodeId(0));
    assert!(status.is_caught_up && !status.is_ready);
    drop_messages(&mut cluster, |_, _, _, _| false);
    cluster.run_until_slot(37);
    assert!(cluster.get_status(NodeId(0)).is_ready);
}

#[test]
fn builder_that_syncs_without_a_vote_certificate_recovers() {
    let mut cluster = create_configured_cluster(create_config(7, 1));
    cluster.run_until_slot(44);
    let builder = NodeId(7);
    let (disk, config) = (cluster.hosts[0].disk.clone(), cluster.protocol.config.clone());
    let mut segment = disk.working_set.tip.clone().unwrap();
    (segment.blocks, segment.vote_certificate) = (disk.iter_blocks().cloned().collect(), None);
    drop_messages(&mut cluster, |_, _, _, message| matches!(message, Message::SyncResponse(_)));
    replace_disk(&mut cluster, builder);
    cluster.run_until(config.get_slot_start(Slot(46)) - config.timing.slot_duration / 6);
    let message = Message::SyncResponse(Arc::new(segment));
    cluster.deliver_message(builder, NodeId(0), message);
    assert_chain_continues(&mut cluster);
}

#[test]
fn invalid_attestation_does_not_prevent_the_certificate() {
    let mut cluster = create_configured_cluster(create_config(7, 2));
    cluster.run_until_slot(21);
    let snapshot = cluster.hosts[0].disk.snapshot_custody.shards[0].payload;
    let statement = SnapshotCertificate::create_statement(&snapshot);
    let message = Message::SnapshotAttestation(Box::new(Attestation { statement, signature: BlsSignature([0; 48]) }));
    for validator in (0..7).map(NodeId) {
        let (from, received_at, message) = (NodeId(6), cluster.now, message.clone());
        cluster.deliver_input(validator, Input::Message { from, received_at: received_at.to_node_time(0), message });
    }
    cluster.run_until_slot(26);
    assert!((0..7).all(|validator| get_certified_slot(&cluster, validator) == 16));
}
