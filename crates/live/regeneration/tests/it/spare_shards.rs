//! The loss of a host whose payloads the other hosts cannot rebuild from their archives.

use crate::cluster::{Cluster, LOST_NODES};
use crate::wait_for_rebuild;
use slotsim_regeneration::{SavedCatalog, check_rebuild_counts};
use slotsim_store::{DamagePlanFile, DiskFault, apply_disk_fault};
use slotsim_types::{Bitmap, NodeId, ProtocolTime};
use std::fs;

/// Validators 1 and 2 are down from slot 11 on, so hosts 0 and 1 have two of the three required shards.
fn start_cluster_with_crash() -> Cluster {
    commit_blocks_with_crash(Cluster::start(None, 3000))
}

pub fn commit_blocks_with_crash(mut cluster: Cluster) -> Cluster {
    cluster.commit_everywhere(1..=10);
    [0, 3, 4, 5, 6].into_iter().for_each(|index| cluster.commit_blocks(NodeId(index), 11..=50));
    cluster
}

#[track_caller]
pub fn assert_host_is_rebuilt(mut cluster: Cluster, catalogs: [SavedCatalog; 2]) {
    let slots = catalogs[1].list_held_slots(&cluster.config, &Bitmap::from_iter(LOST_NODES)).unwrap();
    check_rebuild_counts(&cluster.config, &*cluster.create_hosts(0..4), &slots.into_iter().collect()).unwrap();
    let expected_files = LOST_NODES.map(|node| cluster.read_files(node));
    cluster.lose_host_at_checkpoint(&catalogs);
    cluster.finish_replay();
    wait_for_rebuild(&cluster);
    assert_eq!(LOST_NODES.map(|node| cluster.read_files(node)), expected_files);
}

#[test]
fn host_that_is_lost_during_a_crash_fault_is_rebuilt() {
    let cluster = start_cluster_with_crash();
    let catalogs = [0, 2].map(|host_index| cluster.save_catalog(host_index));
    assert_host_is_rebuilt(cluster, catalogs);
}

#[test]
fn host_that_is_lost_after_a_disk_fault_since_the_checkpoint_is_rebuilt() {
    let mut cluster = Cluster::start(None, 3000);
    cluster.commit_everywhere(1..=50);
    let catalogs = [0, 2].map(|host_index| cluster.save_catalog(host_index));
    for node in [2, 3].map(NodeId) {
        cluster.stores.remove(&node).unwrap().save_checkpoint(ProtocolTime::from_nanos(1)).unwrap();
        cluster.regenerators[1].suspend_store(node);
        let (directory, backup) = (cluster.get_directory(node), cluster.connect_backup(node).backup);
        let path = &directory.with_extension("plan");
        let plan_file = DamagePlanFile { path, fault_time: ProtocolTime::from_nanos(2) };
        apply_disk_fault(&directory, &cluster.config, node, DiskFault::Empty, Some(plan_file), backup).unwrap();
    }
    assert_host_is_rebuilt(cluster, catalogs);
}

#[test]
fn damaged_spare_shards_are_written_again() {
    let cluster = start_cluster_with_crash();
    for (name, _) in &cluster.save_catalog(2).list_file_lengths()[1..] {
        fs::write(cluster.get_root(LOST_NODES[0]).join(name), "damaged").unwrap();
    }
    let catalogs = [0, 2].map(|host_index| cluster.save_catalog(host_index));
    assert_host_is_rebuilt(cluster, catalogs);
}

#[test]
fn spare_shards_are_written_once_and_deleted_when_the_other_hosts_have_enough() {
    let mut cluster = start_cluster_with_crash();
    let list_spare_files = |cluster: &Cluster| {
        let mut files = cluster.save_catalog(2).list_file_lengths().split_off(1);
        files.sort();
        files
    };
    let files = list_spare_files(&cluster);
    assert!(!files.is_empty());
    assert_eq!(list_spare_files(&cluster), files);
    [1, 2].into_iter().for_each(|index| cluster.commit_blocks(NodeId(index), 11..=50));
    assert_eq!(list_spare_files(&cluster), []);
    assert!(!files.iter().any(|(name, _)| cluster.get_root(LOST_NODES[0]).join(name).exists()));
}

#[test]
fn checkpoint_does_not_read_the_spare_shards_of_earlier_ones() {
    let read_byte_count = || -> u64 {
        fs::read_to_string("/proc/thread-self/io").unwrap().split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    let cluster = start_cluster_with_crash();
    let spare_byte_count: u64 = cluster.save_catalog(2).list_file_lengths()[1..].iter().map(|file| file.1).sum();
    let initial_count = read_byte_count();
    cluster.save_catalog(2);
    let byte_count = read_byte_count() - initial_count;
    assert!(byte_count < spare_byte_count, "the checkpoint has read {byte_count} bytes");
}
