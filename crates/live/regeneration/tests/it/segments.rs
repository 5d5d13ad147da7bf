//! Stores that start from a state, and have their old blocks and shards only by regeneration.

use crate::cluster::{Cluster, SETTINGS, Settings, complete_read, count_shards, wait_until};
use crate::common::create_commit;
use slotsim_backend::PayloadRecipe;
use slotsim_regeneration::{RegenerationCounts, StateSource};
use slotsim_store::{DiskFault, Store, apply_disk_fault};
use slotsim_types::*;
use std::fs;
use std::sync::{Arc, Mutex};

const NODE: NodeId = NodeId(1);
const ONE_HOST: Settings = Settings { node_hosts: [0; 7], slot_count: 150, ..SETTINGS };

/// Validator 6 lags. Returns the cluster, and one whose stores have started from its state.
fn start_clusters(states: Option<StateSource>) -> [Cluster; 2] {
    start_clusters_with(ONE_HOST, states)
}

fn start_clusters_with(settings: Settings, states: Option<StateSource>) -> [Cluster; 2] {
    let [mut original, mut segment] = [(); 2].map(|()| Cluster::start(settings));
    (0..7).for_each(|index| original.commit_blocks(NodeId(index), 1..=if index == 6 { 40 } else { 138 }));
    let chain = original.regenerators[0].read_chain(Slot::GENESIS).unwrap();
    let holdings = original.regenerators[0].read_holdings(&chain).unwrap();
    segment.stores.clear();
    segment.regenerators[0].load_holdings(&chain, &holdings, states).unwrap();
    for (node, checkpoint) in original.config.clone().iter_validators().zip(original.take_checkpoint().stores) {
        let (directory, paths) = (segment.get_directory(node), segment.connect_backup(node));
        fs::remove_dir_all(&directory).unwrap();
        let store = Store::open_for_replay(&directory, segment.config.clone(), node, paths, Some(&checkpoint));
        segment.stores.entry(node).or_insert(store.unwrap()).finish_replay(None).unwrap();
    }
    [original, segment]
}

#[test]
fn stores_read_as_the_originals_and_write_only_their_new_slots() {
    let [mut original, mut segment] = start_clusters(None);
    let old_shard_count: u64 = (0..7).map(|index| count_shards(&original.read_files(NodeId(index)))).sum();
    for cluster in [&mut original, &mut segment] {
        (0..6).for_each(|index| cluster.commit_blocks(NodeId(index), 139..=150));
    }
    for node in (0..7).map(NodeId) {
        assert!(segment.read_store(node) == original.read_store(node), "node {node} differs");
        assert_eq!(segment.stores.get_mut(&node).unwrap().take_damage().unwrap(), []);
    }
    segment.wait_for_regeneration();
    assert_eq!(count_shards(&segment.read_files(NODE)), 9);
    let [original, segment] = [&original, &segment].map(|cluster| &cluster.regenerators[0]);
    assert_eq!(segment.get_counts(), RegenerationCounts { segment_boundary: old_shard_count, ..Default::default() });
    assert_eq!(segment.take_damaged_nodes(), []);
    let chain = original.read_chain(Slot::GENESIS).unwrap();
    assert!(segment.read_chain(Slot(138)).unwrap() == chain[chain.len() - 10..]);
    assert!(segment.read_holdings(&chain).unwrap() == original.read_holdings(&chain).unwrap());
}

#[test]
fn disk_faults_that_reach_before_the_start_act_as_on_the_original_store() {
    let corruptions = (1..=3).map(|seed| DiskFault::Corrupt { seed });
    for fault in [DiskFault::Empty, DiskFault::Stale { slot_count: 30 }].into_iter().chain(corruptions) {
        let results = start_clusters(None).map(|mut cluster| {
            cluster.commit_blocks(NODE, 139..=144);
            cluster.stores.remove(&NODE);
            cluster.regenerators[0].suspend_store(NODE);
            let (directory, backup) = (cluster.get_directory(NODE), cluster.connect_backup(NODE).backup);
            apply_disk_fault(&directory, &cluster.config, NODE, fault, None, backup).unwrap();
            cluster.open_store(NODE);
            let (recovered, damaged_contents) = (cluster.stores[&NODE].get_recovered(), cluster.read_store(NODE));
            let tip_slot = recovered.working_set.get_tip().map_or(0, |tip| tip.slot.0);
            assert!(tip_slot < 144 || recovered.missing_shards.len() > 1, "{fault:?} has destroyed nothing");
            cluster.commit_blocks(NODE, tip_slot + 1..=150);
            let contents = cluster.read_store(NODE);
            cluster.wait_for_regeneration();
            assert_eq!(cluster.regenerators[0].get_counts().store_damage, 0, "{fault:?}");
            (recovered, damaged_contents, contents, cluster.regenerators[0].read_holdings(&[]).unwrap())
        });
        assert!(results[0] == results[1], "{fault:?}");
    }
}

#[test]
fn read_starts_from_the_nearest_correct_state_of_the_source() {
    for (wrong_slot, expected_slots, max_step_count) in [(0, vec![128], 10), (128, vec![128, 64], 60)] {
        let (chain, slots) = (Cluster::start(ONE_HOST).chain, Arc::new(Mutex::new(Vec::new())));
        let requested_slots = slots.clone();
        let states: StateSource = Arc::new(move |slot| {
            requested_slots.lock().unwrap().push(slot.0);
            let entry = chain.iter().find(|entry| entry.block.slot >= slot + 2 * u64::from(slot.0 == wrong_slot));
            Ok(Some(entry.unwrap().pre_state.encode_snapshot()))
        });
        let [original, segment] = start_clusters(Some(states));
        let payload = segment.get_payload_id(136);
        for node in (0..6).map(NodeId) {
            let [expected, actual] = [&original, &segment].map(|it| it.stores[&node].get_reader());
            assert!(
                complete_read(|| actual.read_shard(payload)).unwrap() == expected.read_shard(payload).unwrap().unwrap()
            );
        }
        assert_eq!(*slots.lock().unwrap(), expected_slots);
        assert!(segment.regenerators[0].get_step_count() <= max_step_count);
    }
}

/// A virtual disk keeps no other certificate of an old block, and the node's next block contains it.
#[test]
fn tip_after_a_truncation_has_the_prevote_certificate_of_its_former_child() {
    let (mut cluster, node) = (Cluster::start(SETTINGS), NodeId(0));
    let (store, chain) = (cluster.stores.get_mut(&node).unwrap(), &cluster.chain[..6]);
    for entry in chain {
        let Write::Commit(mut segment) = create_commit(&cluster.config, std::slice::from_ref(&entry.block)) else {
            unreachable!()
        };
        Arc::make_mut(&mut segment.prevote_certificate).signers = (0..5).map(NodeId).collect();
        store.append(Write::Commit(segment)).unwrap();
    }
    store.get_flusher().flush().unwrap();
    let expected = chain[4].block.parent_certificate.clone();
    cluster.stores.remove(&node);
    let (directory, backup) = (cluster.get_directory(node), cluster.connect_backup(node).backup);
    apply_disk_fault(&directory, &cluster.config, node, DiskFault::Stale { slot_count: 2 }, None, backup).unwrap();
    cluster.open_store(node);
    let tip = cluster.stores[&node].get_recovered().working_set.tip.unwrap();
    assert_eq!(tip.prevote_certificate, expected);
    let result = cluster.stores[&node].read(Read::Chain { after_slot: Slot(3), limit: 5 }).unwrap();
    assert!(matches!(result, ReadResult::Chain(Some(segment)) if segment == tip));
}

#[test]
fn read_of_a_payload_without_a_recipe_fails_with_that_cause() {
    let get_recipe = &|_| PayloadRecipe::new(NodeId(0));
    let [_, segment] = start_clusters_with(Settings { get_recipe, ..ONE_HOST }, None);
    let read_shard = || segment.stores[&NODE].read(Read::Shard(segment.get_payload_id(2))).unwrap_err();
    wait_until("the read fails", || !read_shard().is_rebuild_pending());
    assert!(read_shard().to_string().contains("no recipe of this build reproduces the payload of slot 1"));
}
