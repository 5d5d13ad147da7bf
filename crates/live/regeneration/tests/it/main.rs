//! Regenerates stores after the loss of a host, after real damage, and at the start of a segment.

mod chain;
mod cluster;
#[path = "../../../store/tests/common/mod.rs"]
mod common;
mod moves;
mod recipes;
mod segments;

use cluster::{Cluster, LOST_NODES, SETTINGS, Settings, complete_read, count_shards, start_cluster, wait_until};
use slotsim_regeneration::{CatalogPart, Holdings, LackingShards, RegenerationCounts, StateSource, is_unrebuilt};
use slotsim_store::{DiskFault, apply_disk_fault};
use slotsim_types::*;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Barrier};

const NODE: NodeId = NodeId(1);
const CHAIN_FILE: &str = "chain-0000000000";
const SHARD_FILE: &str = "shards-0000000000";

#[test]
fn lost_stores_read_as_before_at_once_and_get_their_files_back_from_one_generation_of_each_payload() {
    let mut cluster = start_cluster(SETTINGS);
    let expected_reads = LOST_NODES.map(|node| cluster.read_store(node));
    let expected_files = LOST_NODES.map(|node| cluster.read_files(node));
    cluster.lose_host();
    assert_eq!(LOST_NODES.map(|node| cluster.read_store(node)), expected_reads);
    let proven_count = (1..50).filter(|&slot| chain::is_proven(Slot(slot))).count() as u64;
    assert_eq!(cluster.regenerators[0].get_step_count(), proven_count + 1, "node 4 lacks one payload in between");
    assert!(!cluster.get_directory(LOST_NODES[0]).join(CHAIN_FILE).exists(), "a replay has written the archive");

    cluster.finish_replay(&LOST_NODES);
    cluster.wait_for_regeneration();
    assert_eq!(LOST_NODES.map(|node| cluster.read_files(node)), expected_files);
    let unplanned_failure = 2 * expected_files.iter().map(count_shards).sum::<u64>();
    assert_eq!(cluster.regenerators[0].get_counts(), RegenerationCounts { unplanned_failure, ..Default::default() });
    assert!(!LOST_NODES.iter().any(|&node| is_unrebuilt(&cluster.get_directory(node))));
    assert_eq!(cluster.regenerators[0].take_damaged_nodes(), []);
}

#[test]
fn regeneration_that_a_failed_replay_has_interrupted_ends_while_the_nodes_are_down() {
    let mut cluster = start_cluster(SETTINGS);
    let expected = LOST_NODES.map(|node| cluster.read_files(node));
    cluster.lose_host();
    LOST_NODES.iter().for_each(|node| cluster.stores.remove(node).unwrap().finish_replay(None).unwrap());
    let catalog = cluster.regenerators[0].save_catalog().unwrap();
    let part = CatalogPart { catalog: &catalog, restore_files: &|_| panic!("the host has every entry") };
    cluster.regenerators[0].start_replay(&LOST_NODES, &[part]).unwrap();
    assert!(!cluster.get_directory(LOST_NODES[0]).join(SHARD_FILE).exists());

    cluster.regenerators[0].regenerate_from_checkpoint();
    cluster.wait_for_regeneration();
    assert_eq!(LOST_NODES.map(|node| cluster.read_files(node)), expected);
    assert!(!LOST_NODES.iter().any(|&node| is_unrebuilt(&cluster.get_directory(node))));
}

#[test]
fn more_queries_than_connections_get_an_answer_while_a_payload_is_pending() {
    let mut cluster = start_cluster(SETTINGS);
    cluster.block_generation();
    cluster.lose_host();
    let (node, payload) = (LOST_NODES[2], cluster.get_payload_id(1));
    let (reader, client) = (cluster.stores[&node].get_reader(), cluster.connect_client(node));
    std::thread::scope(|scope| {
        let readers = Vec::from_iter((0..120).map(|_| scope.spawn(|| reader.read_shard(payload))));
        assert!(client.is_replaying().unwrap());
        assert!(readers.into_iter().all(|it| it.join().unwrap().unwrap_err().is_rebuild_pending()));
    });
    cluster.write_input_log(&[]);
    assert!(complete_read(|| reader.read_shard(payload)).is_some());
}

#[test]
fn regeneration_repeats_a_failed_step_while_the_store_restarts_and_is_audited() {
    let (mut cluster, node) = (start_cluster(SETTINGS), LOST_NODES[0]);
    let expected_files = cluster.read_files(node);
    cluster.block_generation();
    cluster.lose_host();
    cluster.finish_replay(&LOST_NODES);
    wait_until("the regeneration waits", || {
        cluster.regenerators[0].get_wait_cause().is_some_and(|it| it.contains("magic number"))
    });
    assert!(cluster.stores[&node].read(Read::Shard(cluster.get_payload_id(1))).unwrap_err().is_rebuild_pending());
    assert_eq!(Vec::from_iter(cluster.report_lacking_shards(&LOST_NODES, 31, 49).regenerable.iter()), LOST_NODES[1..]);
    cluster.stores.remove(&node);
    cluster.open_store(node);
    assert_eq!(cluster.stores[&node].get_loss_description(), None);
    assert!(!cluster.regenerators[0].is_complete() && is_unrebuilt(&cluster.get_directory(node)));
    assert_eq!([node, NODE].map(|node| cluster.regenerators[0].can_damage_store(node)), [false, true]);

    cluster.write_input_log(&[]);
    cluster.wait_for_regeneration();
    assert_eq!(cluster.read_files(node), expected_files);
}

#[test]
fn later_audit_finds_the_files_restored_although_no_store_has_a_shard() {
    let cluster = start_cluster(SETTINGS);
    (0..7).for_each(|index| fs::remove_file(cluster.get_directory(NodeId(index)).join(SHARD_FILE)).unwrap());
    let (nodes, payload) = (Bitmap::from_iter(cluster.list_nodes(0)), cluster.get_payload_id(1));
    cluster.connect_client(NODE).restore_shards(nodes, payload).unwrap();
    let shard = cluster.stores[&NODE].get_reader().read_stored_shard(payload).unwrap();
    assert_eq!(shard, Some(cluster.chain[0].payload.get_shard(NODE)));
    assert_eq!(cluster.regenerators[0].get_counts(), RegenerationCounts { store_damage: 2, ..Default::default() });
}

#[test]
fn shard_is_not_written_before_its_first_audit_which_learns_of_its_loss() {
    let mut cluster = Cluster::start(SETTINGS);
    cluster.commit_everywhere(1..=50);
    cluster.set_audited_slot(40);
    let (expected_files, payload) = (cluster.read_files(NODE), cluster.get_payload_id(41));
    fs::remove_file(cluster.get_directory(NODE).join(SHARD_FILE)).unwrap();
    assert_eq!(cluster.read_store(NODE).1[..42], expected_files.1[..42]);
    cluster.connect_client(NODE).restore_shards(Bitmap::from_iter([NODE]), payload).unwrap();
    cluster.wait_for_regeneration();
    assert_eq!(count_shards(&cluster.read_files(NODE)), count_shards(&expected_files) - 6);
    let expected = LackingShards { unaudited: Bitmap::from_iter([NODE]), ..Default::default() };
    assert_eq!(cluster.report_lacking_shards(&[NodeId(0), NODE], 41, 40), expected);
    assert!(cluster.connect_backup(NODE).backup.unwrap().has_pending_damage());

    cluster.set_audited_slot(49);
    cluster.wait_for_regeneration();
    assert_eq!(cluster.read_files(NODE), expected_files);
    assert!(!cluster.connect_backup(NODE).backup.unwrap().has_pending_damage());
}

#[test]
fn client_reads_a_shard_that_only_the_replay_has_written() {
    let (mut cluster, node) = (start_cluster(SETTINGS), LOST_NODES[0]);
    cluster.lose_host();
    cluster.commit_blocks(node, 51..=60);
    let (reader, entry) = (cluster.stores[&node].get_reader(), &cluster.chain[cluster.chain.len() - 2]);
    assert_eq!(complete_read(|| reader.read_shard(entry.payload.get_id())), Some(entry.payload.get_shard(node)));
}

#[test]
fn real_damage_changes_no_read_and_is_repaired_and_listed_once() {
    let (other_timeline, mut intact) =
        (start_cluster(Settings { payload_bytes: 3001, ..SETTINGS }), start_cluster(SETTINGS));
    intact.commit_blocks(NODE, 51..=60);
    let flip_byte = |path: &Path| {
        let mut bytes = fs::read(path).unwrap();
        *bytes.iter_mut().nth_back(5000).unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
    };
    let delete_file = |path: &Path| fs::remove_file(path).unwrap();
    let copy_other_timeline =
        |path: &Path| _ = fs::copy(other_timeline.get_directory(NODE).join(path.file_name().unwrap()), path).unwrap();
    let damages: [&dyn Fn(&Path); 3] = [&flip_byte, &delete_file, &copy_other_timeline];
    for (index, name) in (0..damages.len()).flat_map(|index| [(index, CHAIN_FILE), (index, SHARD_FILE)]) {
        let (mut cluster, case) = (start_cluster(SETTINGS), format!("damage {index} of {name}"));
        damages[index](&cluster.get_directory(NODE).join(name));
        cluster.commit_everywhere(51..=60);
        cluster.set_audited_slot(59);
        assert_ne!(cluster.read_files(NODE), intact.read_files(NODE), "{case}");
        assert_eq!(cluster.read_store(NODE), intact.read_store(NODE), "{case}");
        assert_eq!(cluster.stores.get_mut(&NODE).unwrap().take_damage().unwrap(), [], "{case}");
        cluster.wait_for_regeneration();
        assert_eq!(cluster.read_files(NODE), intact.read_files(NODE), "{case}");
        assert_eq!(cluster.regenerators[0].take_damaged_nodes(), [NODE], "{case}");
    }
}

/// The regenerator writes the chain of a range before it generates its shards.
#[test]
fn damage_to_entries_that_the_running_regeneration_has_written_is_repaired_and_listed() {
    let (mut cluster, node) = (Cluster::start(Settings { slot_count: 80, ..SETTINGS }), LOST_NODES[0]);
    // The regenerator waits at this barrier when it asks for a state, and again before it continues.
    let barrier = Arc::new(Barrier::new(2));
    let source_barrier = barrier.clone();
    let states: StateSource = Arc::new(move |_| {
        (0..2).for_each(|_| _ = source_barrier.wait());
        Ok(None)
    });
    cluster.regenerators[0].load_holdings(&[], &Holdings::new(), Some(states)).unwrap();
    cluster.commit_blocks(node, 1..=70);
    let shard_file = fs::read(cluster.get_directory(node).join(SHARD_FILE)).unwrap();
    cluster.commit_blocks(node, 71..=80);
    let (expected_files, checkpoint) = (cluster.read_files(node), cluster.take_checkpoint());
    let request = Read::Chain { after_slot: Slot(2), limit: 1 };
    cluster.start_replay(&checkpoint, &LOST_NODES, [1, 1, 1, 1, 0, 0, 0]);
    fs::write(cluster.get_directory(node).join(SHARD_FILE), shard_file).unwrap();
    cluster.finish_replay(&LOST_NODES);
    barrier.wait();
    let chain = fs::File::options().write(true).open(cluster.get_directory(node).join(CHAIN_FILE)).unwrap();
    // Erases the index entry of slot 3.
    chain.write_all_at(&[0; 12], 8 + 12 * 3).unwrap();
    let Ok(ReadResult::Chain(segment)) = cluster.stores[&node].read(request) else { panic!("{request:?} failed") };
    assert_eq!(segment.unwrap().blocks, [cluster.chain[2].block.clone()]);

    barrier.wait();
    cluster.wait_for_regeneration();
    assert!(cluster.read_files(node) == expected_files, "the regeneration has ended with known damage");
    assert_eq!(cluster.regenerators[0].take_damaged_nodes(), [node]);
}

#[test]
fn scrub_has_damage_repaired_that_no_read_finds() {
    let mut cluster = start_cluster(SETTINGS);
    let expected_files = cluster.read_files(NODE);
    fs::remove_file(cluster.get_directory(NODE).join(SHARD_FILE)).unwrap();
    wait_until("the scrub finds the damage", || {
        assert_eq!(cluster.stores.get_mut(&NODE).unwrap().take_damage().unwrap(), []);
        cluster.regenerators[0].take_damaged_nodes() == [NODE]
    });
    cluster.wait_for_regeneration();
    assert_eq!(cluster.read_files(NODE), expected_files);
}

#[test]
fn short_store_with_a_damaged_shard_is_not_verified_at_its_opening() {
    let mut cluster = start_cluster(SETTINGS);
    // Two openings leave no shard in the log.
    for _ in 0..3 {
        cluster.stores.remove(&NODE);
        _ = fs::remove_file(cluster.get_directory(NODE).join(SHARD_FILE));
        cluster.open_store(NODE);
    }
    assert!(!cluster.stores[&NODE].is_custody_verified());
}

#[test]
fn damage_is_pending_from_its_detection_until_every_shard_is_repaired_also_across_a_replay() {
    for has_replay in [false, true] {
        let mut cluster = start_cluster(SETTINGS);
        let expected_files = cluster.read_files(NODE);
        let [backup, intact_backup] = [NODE, NodeId(0)].map(|node| cluster.connect_backup(node).backup.unwrap());
        cluster.block_generation();
        fs::remove_file(cluster.get_directory(NODE).join(SHARD_FILE)).unwrap();
        assert!(!cluster.report_lacking_shards(&[NODE], 1, 49).regenerable.is_empty());
        assert!(backup.has_pending_damage() && !intact_backup.has_pending_damage());
        if has_replay {
            cluster.lose_host();
            assert!(backup.has_pending_damage());
            cluster.stores.remove(&NODE);
            cluster.open_store(NODE);
            cluster.finish_replay(&LOST_NODES);
        }
        cluster.write_input_log(&[]);
        wait_until("the damage is repaired", || !backup.has_pending_damage());
        assert!(cluster.read_files(NODE) == expected_files, "has_replay: {has_replay}");
    }
}

#[test]
fn injected_damage_is_not_regenerated_and_does_not_depend_on_real_damage() {
    for fault in [DiskFault::Empty, DiskFault::Stale { slot_count: 9 }, DiskFault::Corrupt { seed: 1 }] {
        let contents = [false, true].map(|is_damaged| {
            let mut cluster = start_cluster(SETTINGS);
            let (directory, undamaged_contents) = (cluster.get_directory(NODE), cluster.read_store(NODE));
            // Two openings leave no block in the log.
            for _ in 0..2 {
                cluster.stores.remove(&NODE);
                cluster.open_store(NODE);
            }
            cluster.stores.remove(&NODE);
            is_damaged.then(|| fs::remove_file(directory.join(CHAIN_FILE)).unwrap());
            cluster.regenerators[0].suspend_store(NODE);
            apply_disk_fault(&directory, &cluster.config, NODE, fault, None, cluster.connect_backup(NODE).backup)
                .unwrap();
            cluster.open_store(NODE);
            assert_ne!(cluster.read_store(NODE), undamaged_contents, "{fault:?}");
            cluster.wait_for_regeneration();
            assert!(is_damaged || cluster.regenerators[0].take_damaged_nodes().is_empty(), "{fault:?}");
            (cluster.read_store(NODE), cluster.read_files(NODE))
        });
        assert_eq!(contents[0], contents[1], "{fault:?}");
    }
}

#[test]
fn catalog_that_a_restart_reads_from_the_stores_restores_them_exactly() {
    let mut cluster = start_cluster(SETTINGS);
    let expected_reads = LOST_NODES.map(|node| cluster.read_store(node));
    cluster.regenerators[2].restart_from_stores(&LOST_NODES).unwrap();
    cluster.lose_host();
    assert_eq!(LOST_NODES.map(|node| cluster.read_store(node)), expected_reads);
}

#[test]
fn lagging_store_gets_the_shards_back_that_every_other_store_has_deleted() {
    let (mut cluster, lagging_node) =
        (Cluster::start(Settings { custody_retention_slots: Some(16), ..SETTINGS }), LOST_NODES[0]);
    cluster.commit_everywhere(1..=20);
    let snapshot = common::create_payload_id(Slot(48), SNAPSHOT_BYTES);
    let aggregate = common::create_aggregate(&cluster.config, SnapshotCertificate::create_statement(&snapshot));
    let write = Write::Snapshot(SnapshotWrite::Certificate(Arc::new(SnapshotCertificate { snapshot, aggregate })));
    for node in (0..7).map(NodeId).filter(|&node| node != lagging_node) {
        cluster.stores.get_mut(&node).unwrap().append(write.clone()).unwrap();
        cluster.commit_blocks(node, 21..=60);
    }
    for node in (0..4).map(NodeId) {
        // An opening deletes the expired shards, and two remove them from the log.
        for _ in 0..2 {
            wait_until("expired shards are deleted", || {
                cluster.stores.remove(&node);
                cluster.open_store(node);
                [SHARD_FILE, "shards-0000000032"].iter().all(|name| !cluster.get_directory(node).join(name).exists())
            });
        }
    }
    let expected_reads = LOST_NODES.map(|node| cluster.read_store(node));
    assert_eq!(expected_reads.each_ref().map(|reads| reads.1[0].is_some()), [true, false, false]);
    cluster.lose_host();
    cluster.finish_replay(&LOST_NODES);
    cluster.wait_for_regeneration();
    let regenerated_shards = cluster.regenerators[0].get_counts();
    assert_eq!(LOST_NODES.map(|node| cluster.read_store(node)), expected_reads);
    assert_eq!(cluster.regenerators[0].get_counts(), regenerated_shards, "a file lacks a shard");
    assert!(!cluster.get_directory(LOST_NODES[1]).join(SHARD_FILE).exists(), "an expired shard was regenerated");
}
