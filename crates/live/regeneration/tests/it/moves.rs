//! The loss of a host while the last checkpoint has another placement than the nodes.

use crate::cluster::{Cluster, wait_until};
use crate::spare_shards::commit_blocks_with_crash;
use slotsim_regeneration::{CatalogPart, SavedCatalog, SlotShards, check_rebuild_counts, mark_unrebuilt};
use slotsim_store::{Store, StoreCheckpoint};
use slotsim_types::{Bitmap, NodeId, ProtocolTime};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

const CHECKPOINT_TIME: ProtocolTime = ProtocolTime::from_nanos(1);

/// The catalog of one host, and the names and contents of its files.
type Part = (SavedCatalog, Vec<(String, Vec<u8>)>);

struct Checkpoint {
    node_hosts: [usize; 7],
    parts: Vec<Part>,
    stores: Vec<StoreCheckpoint>,
}

fn take_checkpoint(cluster: &mut Cluster) -> Checkpoint {
    let save_part = |host_index: usize| {
        let (catalog, root) = (cluster.save_catalog(host_index), cluster.directories[host_index].path());
        let read_file = |(name, _): (String, u64)| (name.clone(), fs::read(root.join(name)).unwrap());
        let files = catalog.list_file_lengths().into_iter().map(read_file).collect();
        (catalog, files)
    };
    let parts = (0..cluster.regenerators.len()).map(save_part).collect();
    let stores = cluster.stores.values_mut().map(|store| store.save_checkpoint(CHECKPOINT_TIME).unwrap()).collect();
    Checkpoint { node_hosts: cluster.node_hosts, parts, stores }
}

/// Counts the shards, moves the nodes to `node_hosts`, and asserts that the moved stores get their files back.
#[track_caller]
fn assert_nodes_move(cluster: &mut Cluster, checkpoint: &Checkpoint, lost_host: Option<usize>, node_hosts: [usize; 7]) {
    let has_moved = |node: &NodeId| cluster.node_hosts[node.as_usize()] != node_hosts[node.as_usize()];
    let moved_nodes = Bitmap::from_iter((0..7).map(NodeId).filter(has_moved));
    let expected_files = Vec::from_iter(moved_nodes.iter().map(|node| cluster.read_files(node)));
    lost_host.into_iter().for_each(|index| fs::remove_dir_all(&cluster.directories[index]).unwrap());
    let set_previous_stores = |cluster: &mut Cluster| {
        let is_left = |&(host, node): &(usize, NodeId)| {
            host != cluster.node_hosts[node.as_usize()] && cluster.directories[host].path().exists()
        };
        cluster.previous_stores = checkpoint.node_hosts.into_iter().zip((0..).map(NodeId)).filter(is_left).collect();
    };

    set_previous_stores(cluster);
    let mut slots = BTreeMap::<_, SlotShards>::new();
    for (slot, shards) in
        checkpoint.parts.iter().flat_map(|it| it.0.list_held_slots(&cluster.config, &moved_nodes).unwrap())
    {
        slots.entry(slot).or_default().merge_part(&shards);
    }
    let hosts = cluster.create_hosts((0..7).filter(|&index| !moved_nodes.contains(NodeId(index))));
    check_rebuild_counts(&cluster.config, &*hosts, &slots).map_err(|error| error.to_string()).unwrap();

    cluster.node_hosts = node_hosts;
    set_previous_stores(cluster);
    for &host in &BTreeSet::from(node_hosts) {
        let nodes = cluster.list_nodes(host);
        let owners = BTreeSet::from_iter(nodes.iter().map(|node| checkpoint.node_hosts[node.as_usize()]));
        let restore_files = Vec::from_iter(owners.iter().map(|&owner| {
            move |root: &Path| {
                checkpoint.parts[owner].1.iter().try_for_each(|(name, bytes)| fs::write(root.join(name), bytes))
            }
        }));
        let parts = owners.iter().zip(&restore_files);
        let parts =
            parts.map(|(&owner, restore_files)| CatalogPart { catalog: &checkpoint.parts[owner].0, restore_files });
        cluster.regenerators[host].start_replay(cluster.create_hosts(0..7), &nodes, &Vec::from_iter(parts)).unwrap();
    }
    for node in moved_nodes.iter() {
        cluster.stores.remove(&node);
        let (directory, paths) = (cluster.get_directory(node), cluster.connect_backup(node));
        if directory.exists() {
            fs::rename(&directory, directory.with_extension("moved")).unwrap();
        }
        mark_unrebuilt(&directory).unwrap();
        let store_checkpoint = Some(&checkpoint.stores[node.as_usize()]);
        let mut store =
            Store::open_for_replay(&directory, cluster.config.clone(), node, paths, store_checkpoint).unwrap();
        store.finish_replay(None).unwrap();
        cluster.stores.insert(node, store);
    }
    let regenerators = Vec::from_iter(BTreeSet::from(node_hosts).into_iter().map(|host| &cluster.regenerators[host]));
    // One host at a time, so that none decodes from the stores that a later one rebuilds.
    for regenerator in regenerators.iter().rev() {
        regenerator.finish_replay();
        wait_until("the host has rebuilt its stores", || {
            regenerator.check_shards().map(|()| regenerator.is_complete()).unwrap()
        });
    }
    wait_until("every host has seen that", || !regenerators.iter().any(|it| it.are_shards_needed()));
    assert_eq!(Vec::from_iter(moved_nodes.iter().map(|node| cluster.read_files(node))), expected_files);
}

/// Validator 3 moves to host 2, which is then lost. Without its previous store, host 0 would have two of three shards.
#[test]
fn host_that_is_lost_between_a_move_and_the_next_checkpoint_is_rebuilt() {
    let mut cluster = commit_blocks_with_crash(Cluster::start(None, 3000));
    let checkpoint = take_checkpoint(&mut cluster);
    assert_nodes_move(&mut cluster, &checkpoint, None, [0, 0, 1, 2, 2, 2, 2]);
    assert_nodes_move(&mut cluster, &checkpoint, Some(2), [0, 0, 1, 0, 0, 0, 0]);
}

/// Host 1 takes no node from the part with the spare shards, and renames the previous store of validator 3.
#[test]
fn node_that_returns_is_rebuilt_from_its_previous_store_and_the_spare_shards_of_another_host() {
    let mut cluster = commit_blocks_with_crash(Cluster::start(None, 3000));
    let checkpoint = take_checkpoint(&mut cluster);
    assert_nodes_move(&mut cluster, &checkpoint, None, [0, 0, 1, 2, 2, 2, 2]);
    assert_nodes_move(&mut cluster, &checkpoint, Some(2), [0, 0, 1, 1, 0, 0, 0]);
}

/// Of the validators that are up, only validator 0 keeps its store.
#[test]
fn second_of_four_hosts_that_is_lost_before_the_next_checkpoint_is_rebuilt() {
    let mut cluster = commit_blocks_with_crash(Cluster::start_on_hosts([0, 1, 1, 2, 2, 3, 3], None, 3000));
    let checkpoint = take_checkpoint(&mut cluster);
    assert_nodes_move(&mut cluster, &checkpoint, Some(3), [0, 1, 1, 2, 2, 2, 2]);
    assert_nodes_move(&mut cluster, &checkpoint, Some(2), [0, 1, 1, 0, 0, 1, 1]);
}

#[test]
fn checkpoint_waits_for_a_rebuild_only_if_the_other_stores_lack_shards() {
    let mut cluster = Cluster::start(None, 3000);
    cluster.commit_everywhere(1..=20);
    let regenerator = &cluster.regenerators[2];
    let results = [2, 3].map(|index| {
        mark_unrebuilt(&cluster.get_directory(NodeId(index))).unwrap();
        regenerator.finish_replay();
        regenerator.add_spare_shards(&mut regenerator.save_catalog(CHECKPOINT_TIME).unwrap()).unwrap()
    });
    assert_eq!(results, [true, false]);
}

/// Host 0 has two of the three required shards, and host 1 has no node.
#[test]
fn host_with_most_of_the_stake_is_rebuilt_while_one_of_three_hosts_has_no_nodes() {
    let mut cluster = Cluster::start_on_hosts([0, 0, 2, 2, 2, 2, 2], None, 3000);
    cluster.commit_everywhere(1..=50);
    let checkpoint = take_checkpoint(&mut cluster);
    assert_nodes_move(&mut cluster, &checkpoint, Some(2), [0; 7]);
}

/// Hosts 2 and 3 have five of the seven validators, and host 1 has no node.
#[test]
fn two_lost_hosts_are_rebuilt_while_one_of_four_hosts_has_no_nodes() {
    let mut cluster = Cluster::start_on_hosts([0, 0, 2, 2, 3, 3, 3], None, 3000);
    cluster.commit_everywhere(1..=50);
    let checkpoint = take_checkpoint(&mut cluster);
    assert_nodes_move(&mut cluster, &checkpoint, Some(3), [0, 0, 2, 2, 2, 2, 2]);
    assert_nodes_move(&mut cluster, &checkpoint, Some(2), [0; 7]);
}
