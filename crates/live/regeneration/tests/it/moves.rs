//! Losses and moves after which the other stores have too few shards to decode a payload.

use crate::cluster::{Checkpoint, Cluster, LOST_NODES, SETTINGS, Settings, complete_read, start_cluster, wait_until};
use slotsim_regeneration::SAVED_STATE_INTERVAL_SLOTS;
use slotsim_store::{DiskFault, apply_disk_fault};
use slotsim_types::{NodeId, SNAPSHOT_BYTES};

/// Validators 1 and 2 are down from slot 11 on, so hosts 0 and 1 have two of the three shards that decode a payload.
fn start_cluster_with_crash(node_hosts: [usize; 7]) -> Cluster {
    let mut cluster = Cluster::start(Settings { node_hosts, ..SETTINGS });
    cluster.commit_everywhere(1..=10);
    [0, 3, 4, 5, 6].into_iter().for_each(|index| cluster.commit_blocks(NodeId(index), 11..=50));
    cluster
}

/// Asserts that the stores of `lost_nodes` get their files back on the hosts of `node_hosts`.
#[track_caller]
fn assert_nodes_move(cluster: &mut Cluster, checkpoint: &Checkpoint, lost_nodes: &[u32], node_hosts: [usize; 7]) {
    let lost_nodes = Vec::from_iter(lost_nodes.iter().copied().map(NodeId));
    let expected_files = Vec::from_iter(lost_nodes.iter().map(|&node| cluster.read_files(node)));
    cluster.start_replay(checkpoint, &lost_nodes, node_hosts);
    cluster.finish_replay(&lost_nodes);
    cluster.wait_for_regeneration();
    assert_eq!(Vec::from_iter(lost_nodes.iter().map(|&node| cluster.read_files(node))), expected_files);
}

#[test]
fn every_store_is_regenerated_after_the_loss_of_all() {
    let mut cluster = start_cluster(SETTINGS);
    let checkpoint = cluster.take_checkpoint();
    assert_nodes_move(&mut cluster, &checkpoint, &[0, 1, 2, 3, 4, 5, 6], SETTINGS.node_hosts);
}

#[test]
fn host_that_is_lost_during_a_crash_fault_and_after_a_move_is_regenerated() {
    // In the second case, validator 3 returns to its previous host.
    for final_host in [0, 1] {
        let mut cluster = start_cluster_with_crash(SETTINGS.node_hosts);
        let checkpoint = cluster.take_checkpoint();
        assert_nodes_move(&mut cluster, &checkpoint, &[3], [0, 0, 1, 2, 2, 2, 2]);
        assert_nodes_move(&mut cluster, &checkpoint, &[3, 4, 5, 6], [0, 0, 1, final_host, 0, 0, 0]);
    }
}

/// Of the validators that are up, only validator 0 keeps its store.
#[test]
fn second_of_four_hosts_that_is_lost_before_the_next_checkpoint_is_regenerated() {
    let mut cluster = start_cluster_with_crash([0, 1, 1, 2, 2, 3, 3]);
    let checkpoint = cluster.take_checkpoint();
    assert_nodes_move(&mut cluster, &checkpoint, &[5, 6], [0, 1, 1, 2, 2, 2, 2]);
    assert_nodes_move(&mut cluster, &checkpoint, &[3, 4, 5, 6], [0, 1, 1, 0, 0, 1, 1]);
}

#[test]
fn hosts_with_most_of_the_stake_are_regenerated_while_another_has_no_nodes() {
    let mut cluster = start_cluster(Settings { node_hosts: [0, 0, 2, 2, 3, 3, 3], ..SETTINGS });
    let checkpoint = cluster.take_checkpoint();
    assert_nodes_move(&mut cluster, &checkpoint, &[4, 5, 6], [0, 0, 2, 2, 2, 2, 2]);
    assert_nodes_move(&mut cluster, &checkpoint, &[2, 3, 4, 5, 6], [0; 7]);
}

#[test]
fn host_that_is_lost_after_a_disk_fault_since_the_checkpoint_is_regenerated() {
    let mut cluster = start_cluster(SETTINGS);
    let checkpoint = cluster.take_checkpoint();
    for node in [2, 3].map(NodeId) {
        cluster.stores.remove(&node);
        cluster.regenerators[1].suspend_store(node);
        let (directory, backup) = (cluster.get_directory(node), cluster.connect_backup(node).backup);
        apply_disk_fault(&directory, &cluster.config, node, DiskFault::Empty, None, backup).unwrap();
    }
    assert_nodes_move(&mut cluster, &checkpoint, &LOST_NODES.map(|node| node.0), [0, 0, 1, 1, 0, 0, 0]);
}

/// Only two validators have shards, and three are required. The third store of their host must stay without any.
#[test]
fn last_shards_of_a_lost_payload_are_regenerated_and_no_others() {
    let mut cluster = Cluster::start(SETTINGS);
    [5, 6].into_iter().for_each(|index| cluster.commit_blocks(NodeId(index), 1..=20));
    let checkpoint = cluster.take_checkpoint();
    assert_nodes_move(&mut cluster, &checkpoint, &[4, 5, 6], [0, 0, 1, 1, 0, 0, 0]);
}

#[test]
fn first_read_after_a_move_starts_from_a_state_of_the_checkpoint() {
    let (slot_count, node) = (SAVED_STATE_INTERVAL_SLOTS + 10, LOST_NODES[0]);
    let mut cluster = Cluster::start(Settings { slot_count, payload_bytes: 200, ..SETTINGS });
    cluster.commit_blocks(node, 1..=slot_count);
    wait_until("the catalog has a state", || {
        cluster.regenerators[2].save_catalog().unwrap().get_file_length().1 > SNAPSHOT_BYTES.into()
    });
    cluster.lose_host();
    let (reader, entry) = (cluster.stores[&node].get_reader(), &cluster.chain[cluster.chain.len() - 3]);
    assert_eq!(complete_read(|| reader.read_shard(entry.payload.get_id())), Some(entry.payload.get_shard(node)));
    assert!(cluster.regenerators[0].get_step_count() <= 10);
}
