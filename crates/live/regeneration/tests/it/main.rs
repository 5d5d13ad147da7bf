//! Rebuilds stores after the loss of a host and after real damage, and counts the surviving shards.

mod cluster;
#[path = "../../../store/tests/common/mod.rs"]
mod common;
mod lost_payloads;
mod moves;
mod spare_shards;

use cluster::{Cluster, LOST_NODES, wait_until};
use slotsim_regeneration::{
    CatalogPart, HostRequest, RegenerationClient, ShardSources, check_shard_counts, is_unrebuilt, list_unexpired_slots,
};
use slotsim_store::{DiskFault, apply_disk_fault};
use slotsim_types::*;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

const NODE: NodeId = NodeId(1);
const CHAIN_FILE: &str = "chain-0000000000";
const SHARD_FILE: &str = "shards-0000000000";

fn start_cluster(payload_bytes: u32) -> Cluster {
    let mut cluster = Cluster::start(None, payload_bytes);
    cluster.commit_everywhere(1..=50);
    cluster
}

fn wait_for_rebuild(cluster: &Cluster) {
    wait_until("the rebuild completes", || {
        cluster.regenerators[0].is_complete() && !cluster.regenerators[0].are_shards_needed()
    });
    cluster.regenerators[0].check_shards().unwrap();
}

#[test]
fn lost_stores_read_as_before_at_once_and_get_their_files_back_from_one_decoding_of_each_payload() {
    let mut cluster = start_cluster(3000);
    let expected_reads = LOST_NODES.map(|node| cluster.read_store(node));
    let expected_files = LOST_NODES.map(|node| cluster.read_files(node));
    let proven_count = list_unexpired_slots(&cluster.config, &*cluster.create_hosts(0..7)).unwrap().len();
    cluster.lose_host();
    assert_eq!(LOST_NODES.map(|node| cluster.read_store(node)), expected_reads);
    assert_eq!(cluster.network.requested_payload_count.swap(0, Ordering::SeqCst), proven_count);
    assert!(!cluster.get_directory(LOST_NODES[0]).join(CHAIN_FILE).exists(), "a replay has written the archive");

    cluster.finish_replay();
    wait_for_rebuild(&cluster);
    assert_eq!(LOST_NODES.map(|node| cluster.read_files(node)), expected_files);
    assert_eq!(cluster.network.requested_payload_count.load(Ordering::SeqCst), proven_count);
    assert!(!LOST_NODES.iter().any(|&node| is_unrebuilt(&cluster.get_directory(node))));
    assert_eq!(cluster.regenerators[0].take_damaged_nodes(), []);
}

#[test]
fn rebuild_that_a_failed_replay_has_interrupted_ends_while_the_nodes_are_down() {
    let mut cluster = start_cluster(3000);
    let expected = LOST_NODES.map(|node| cluster.read_files(node));
    cluster.lose_host();
    LOST_NODES.iter().for_each(|node| cluster.stores.remove(node).unwrap().finish_replay(None).unwrap());
    let catalog = cluster.regenerators[0].save_catalog(ProtocolTime::from_nanos(2)).unwrap();
    let part = CatalogPart { catalog: &catalog, restore_files: &|_| panic!("the host has every entry") };
    cluster.regenerators[0].start_replay(cluster.create_hosts(0..7), &LOST_NODES, &[part]).unwrap();
    assert!(!cluster.get_directory(LOST_NODES[0]).join(SHARD_FILE).exists());

    cluster.regenerators[0].rebuild_from_checkpoint();
    wait_for_rebuild(&cluster);
    assert_eq!(LOST_NODES.map(|node| cluster.read_files(node)), expected);
    assert!(!LOST_NODES.iter().any(|&node| is_unrebuilt(&cluster.get_directory(node))));
}

/// A host of thousands of unrebuilt stores gets more queries than it can start threads.
#[test]
fn queries_for_shards_share_their_threads() {
    let mut cluster = start_cluster(3000);
    let payload_count = list_unexpired_slots(&cluster.config, &*cluster.create_hosts(0..7)).unwrap().len();
    cluster.lose_host();
    cluster.network.requesting_threads.lock().unwrap().clear();
    cluster.read_store(LOST_NODES[2]);
    let thread_count = cluster.network.requesting_threads.lock().unwrap().len();
    assert!((1..payload_count).contains(&thread_count), "{thread_count} threads decoded {payload_count} payloads");
}

#[test]
fn more_queries_than_connections_get_an_answer_while_a_decoding_waits() {
    let mut cluster = start_cluster(3000);
    cluster.lose_host();
    let (node, payload, network) = (LOST_NODES[2], cluster.chain[0].1.get_id(), cluster.network.clone());
    let (reader, guard) = (cluster.stores[&node].get_reader(), network.response_lock.lock().unwrap());
    let client = RegenerationClient::connect(cluster.get_root(node)).unwrap();
    std::thread::scope(|scope| {
        let readers = Vec::from_iter((0..120).map(|_| scope.spawn(|| reader.read_shard(payload))));
        assert!(client.is_replaying().unwrap());
        assert!(readers.into_iter().all(|it| it.join().unwrap().unwrap_err().is_rebuild_pending()));
    });
    drop(guard);
    wait_until("the shard is decoded", || reader.read_shard(payload).is_ok_and(|shard| shard.is_some()));
}

#[test]
fn rebuild_waits_for_an_unreachable_host_while_the_store_restarts_and_is_audited() {
    let (mut cluster, node) = (start_cluster(3000), LOST_NODES[0]);
    let expected_files = cluster.read_files(node);
    cluster.network.is_partitioned.store(true, Ordering::SeqCst);
    cluster.lose_host();
    cluster.finish_replay();
    wait_until("the rebuild waits", || {
        cluster.regenerators[0].get_wait_cause().is_some_and(|it| it.contains("host 1"))
    });
    let get_payload = |slot| cluster.chain.iter().find(|it| it.0.slot == Slot(slot)).unwrap().1.get_id();
    assert!(cluster.stores[&node].read(Read::Shard(get_payload(1))).unwrap_err().is_rebuild_pending());
    let client = RegenerationClient::connect(cluster.get_root(node)).unwrap();
    let holders = client.filter_holders(Bitmap::from_iter(LOST_NODES), get_payload(31)).unwrap();
    assert_eq!(Vec::from_iter(holders.iter()), LOST_NODES[1..]);
    cluster.stores.remove(&node);
    cluster.open_store(node);
    assert_eq!(cluster.stores[&node].get_loss_description(), None);
    assert!(!cluster.regenerators[0].is_complete() && is_unrebuilt(&cluster.get_directory(node)));

    cluster.network.is_partitioned.store(false, Ordering::SeqCst);
    wait_for_rebuild(&cluster);
    assert_eq!(cluster.read_files(node), expected_files);
}

#[test]
fn rebuild_names_the_payload_of_which_too_few_shards_remain() {
    let mut cluster = start_cluster(3000);
    cluster.lose_host();
    for (node, name) in
        [2, 3].into_iter().flat_map(|index| [SHARD_FILE, "log-0", "log-1"].map(|name| (NodeId(index), name)))
    {
        fs::remove_file(cluster.get_directory(node).join(name)).unwrap();
    }
    cluster.finish_replay();
    wait_until("the rebuild fails", || cluster.regenerators[0].check_shards().is_err());
    let message = format!("{:#}", cluster.regenerators[0].check_shards().unwrap_err());
    assert!(message.contains("2 shards of the payload of slot") && message.contains("3 are required"), "{message}");
}

#[test]
fn final_audit_counts_an_absent_shard_only_once_it_is_rebuilt() {
    for (damaged_count, expected_count) in [(4, 2), (5, 0)] {
        let cluster = start_cluster(3000);
        for node in (0..damaged_count).map(NodeId) {
            for name in [SHARD_FILE, "log-0", "log-1"] {
                fs::remove_file(cluster.get_directory(node).join(name)).unwrap();
            }
        }
        let (nodes, payload) = (Bitmap::from_iter(cluster.list_nodes(0)), cluster.chain[0].1.get_id());
        let client = RegenerationClient::connect(cluster.get_root(NODE)).unwrap();
        assert_eq!(client.restore_shards(nodes, payload).unwrap().iter().count(), expected_count);
        let reader = slotsim_store::Reader::open(&cluster.get_directory(NODE), cluster.config.clone(), NODE);
        assert_eq!(reader.read_shard(payload).unwrap().is_some(), expected_count > 0);
    }
}

#[test]
fn read_of_a_shard_that_only_the_replay_has_written_is_no_shortage() {
    let (mut cluster, node) = (start_cluster(3000), LOST_NODES[0]);
    cluster.lose_host();
    cluster.commit_blocks(node, 51..=60);
    let payload = cluster.chain.windows(2).rfind(|pair| pair[1].0.parent_proof.is_some() && pair[1].0.slot <= Slot(60));
    let result = cluster.stores[&node].get_reader().read_shard(payload.unwrap()[0].1.get_id());
    assert!(result.unwrap_err().is_rebuild_pending());
    cluster.regenerators[0].check_shards().unwrap();
}

#[test]
fn real_damage_changes_no_read_and_is_rebuilt_and_listed_once() {
    let (other_timeline, mut intact) = (start_cluster(3001), start_cluster(3000));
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
        let (mut cluster, case) = (start_cluster(3000), format!("damage {index} of {name}"));
        damages[index](&cluster.get_directory(NODE).join(name));
        cluster.commit_everywhere(51..=60);
        assert_ne!(cluster.read_files(NODE), intact.read_files(NODE), "{case}");
        assert_eq!(cluster.read_store(NODE), intact.read_store(NODE), "{case}");
        assert_eq!(cluster.stores.get_mut(&NODE).unwrap().take_damage().unwrap(), [], "{case}");
        wait_for_rebuild(&cluster);
        assert_eq!(cluster.read_files(NODE), intact.read_files(NODE), "{case}");
        assert_eq!(cluster.regenerators[0].take_damaged_nodes(), [NODE], "{case}");
    }
}

/// The rebuild writes the chain of a range before it asks for its shards.
#[test]
fn damage_to_entries_that_the_running_rebuild_has_written_is_rebuilt_and_listed() {
    let (mut cluster, node) = (start_cluster(3000), LOST_NODES[0]);
    let (expected_files, network) = (cluster.read_files(node), cluster.network.clone());
    let request = Read::Chain { after_slot: Slot(2), limit: 1 };
    cluster.lose_host();
    let response_guard = network.response_lock.lock();
    network.requesting_threads.lock().unwrap().clear();
    cluster.finish_replay();
    wait_until("the rebuild asks for shards", || !network.requesting_threads.lock().unwrap().is_empty());
    let chain = fs::File::options().write(true).open(cluster.get_directory(node).join(CHAIN_FILE)).unwrap();
    // Erases the index entry of slot 3.
    chain.write_all_at(&[0; 12], 8 + 12 * 3).unwrap();
    let Ok(ReadResult::Chain(segment)) = cluster.stores[&node].read(request) else { panic!("{request:?} failed") };
    assert_eq!(segment.unwrap().blocks, [cluster.chain[2].0.clone()]);

    drop(response_guard);
    wait_for_rebuild(&cluster);
    assert!(cluster.read_files(node) == expected_files, "the rebuild has ended with known damage");
    assert_eq!(cluster.regenerators[0].take_damaged_nodes(), [node]);
}

#[test]
fn scrub_has_damage_rebuilt_that_no_read_finds() {
    let mut cluster = start_cluster(3000);
    let expected_files = cluster.read_files(NODE);
    fs::remove_file(cluster.get_directory(NODE).join(SHARD_FILE)).unwrap();
    wait_until("the scrub finds the damage", || {
        assert_eq!(cluster.stores.get_mut(&NODE).unwrap().take_damage().unwrap(), []);
        cluster.regenerators[0].take_damaged_nodes() == [NODE]
    });
    wait_for_rebuild(&cluster);
    assert_eq!(cluster.read_files(NODE), expected_files);
}

#[test]
fn short_store_with_a_damaged_shard_is_not_verified_at_its_opening() {
    let mut cluster = start_cluster(3000);
    // Two openings leave no shard in the log.
    for _ in 0..3 {
        cluster.stores.remove(&NODE);
        _ = fs::remove_file(cluster.get_directory(NODE).join(SHARD_FILE));
        cluster.open_store(NODE);
    }
    assert!(!cluster.stores[&NODE].is_custody_verified());
}

#[test]
fn damage_is_pending_from_its_detection_until_every_shard_is_rebuilt_also_across_a_replay() {
    for has_replay in [false, true] {
        let mut cluster = start_cluster(3000);
        let (expected_files, network) = (cluster.read_files(NODE), cluster.network.clone());
        let [backup, intact_backup] = [NODE, NodeId(0)].map(|node| cluster.connect_backup(node).backup.unwrap());
        let response_guard = network.response_lock.lock();
        fs::remove_file(cluster.get_directory(NODE).join(SHARD_FILE)).unwrap();
        let payload = cluster.chain[0].1.get_id();
        let client = RegenerationClient::connect(cluster.get_root(NODE)).unwrap();
        assert!(!client.filter_holders(Bitmap::from_iter([NODE]), payload).unwrap().is_empty());
        assert!(backup.has_pending_damage() && !intact_backup.has_pending_damage());
        if has_replay {
            cluster.lose_host();
            assert!(backup.has_pending_damage());
            cluster.stores.remove(&NODE);
            cluster.open_store(NODE);
            cluster.finish_replay();
        }
        drop(response_guard);
        wait_until("the damage is rebuilt", || !backup.has_pending_damage());
        assert!(cluster.read_files(NODE) == expected_files, "has_replay: {has_replay}");
    }
}

#[test]
fn injected_damage_is_not_rebuilt_and_does_not_depend_on_real_damage() {
    for fault in [DiskFault::Empty, DiskFault::Stale { slot_count: 9 }, DiskFault::Corrupt { seed: 1 }] {
        let contents = [false, true].map(|is_damaged| {
            let mut cluster = start_cluster(3000);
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
            wait_for_rebuild(&cluster);
            assert!(is_damaged || cluster.regenerators[0].take_damaged_nodes().is_empty(), "{fault:?}");
            (cluster.read_store(NODE), cluster.read_files(NODE))
        });
        assert_eq!(contents[0], contents[1], "{fault:?}");
    }
}

#[test]
fn catalog_that_a_restart_reads_from_the_stores_restores_them_exactly() {
    let mut cluster = start_cluster(3000);
    let expected_reads = LOST_NODES.map(|node| cluster.read_store(node));
    cluster.regenerators[2].restart_from_stores(cluster.create_hosts(0..7), &LOST_NODES).unwrap();
    cluster.lose_host();
    assert_eq!(LOST_NODES.map(|node| cluster.read_store(node)), expected_reads);
}

#[test]
fn retention_keeps_only_the_expired_shards_that_a_lagging_store_needs() {
    let (mut cluster, lagging_node) = (Cluster::start(Some(16), 3000), LOST_NODES[0]);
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
                !cluster.get_directory(node).join("shards-0000000032").exists()
            });
        }
    }
    let slots = cluster.regenerators[2]
        .save_catalog(ProtocolTime::from_nanos(1))
        .unwrap()
        .list_held_slots(&cluster.config, &Bitmap::from_iter(LOST_NODES))
        .unwrap();
    let slots = Vec::from_iter(slots.into_iter().map(|(slot, _)| slot));
    assert_eq!([1, 24, 58].map(|slot| slots.contains(&Slot(slot))), [true, false, true]);
    check_shard_counts(&cluster.config, &*cluster.create_hosts(0..4), &slots).unwrap();

    let expected_reads = cluster.read_store(lagging_node);
    cluster.lose_host();
    cluster.finish_replay();
    wait_for_rebuild(&cluster);
    cluster.network.is_partitioned.store(true, Ordering::SeqCst);
    assert_eq!(cluster.read_store(lagging_node), expected_reads);
}

#[test]
fn count_names_the_first_payload_that_the_remaining_disks_cannot_rebuild() {
    let mut cluster = Cluster::start(None, 3000);
    // Validator 2 has its shard of slot 18 only in its log.
    [60, 60, 18, 3, 60, 60]
        .into_iter()
        .zip(0..)
        .for_each(|(slot, index)| cluster.commit_blocks(NodeId(index), 1..=slot));
    let check_validators = |count| {
        let hosts = cluster.create_hosts(0..count);
        let slots = list_unexpired_slots(&cluster.config, &*hosts).unwrap();
        check_shard_counts(&cluster.config, &*hosts, &slots).map_err(|error| error.to_string())
    };
    assert_eq!(check_validators(6), Ok(()));
    assert_eq!(check_validators(4), Err("2 shards of the payload of slot 19 would remain, and 3 are required".into()));
}

#[test]
fn count_reads_the_index_and_no_shard() {
    let read_byte_count = || -> u64 {
        let text = fs::read_to_string("/proc/thread-self/io").unwrap();
        text.split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    let cluster = start_cluster(100_000);
    let request = HostRequest::ListHolders { slots: (1..=50).map(Slot).collect(), sources: ShardSources::Archive };
    let initial_count = read_byte_count();
    let response = cluster.create_hosts(0..7).send_request(0, &Bitmap::from_iter([NODE]), &request).unwrap();
    let byte_count = read_byte_count() - initial_count;
    assert!(byte_count < 50_000, "the count has read {byte_count} bytes, and the index has 49,152");
    let counts = Vec::from_iter(borsh::from_slice::<Vec<Bitmap>>(&response).unwrap().iter().map(Bitmap::len));
    assert_eq!(counts[..8], [1, 1, 1, 1, 0, 1, 0, 1]);
}
