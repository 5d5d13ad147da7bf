//! Damage to the files of a store that is open.

use super::*;

#[test]
fn scrub_finds_each_new_corruption_without_a_read_or_a_checkpoint() {
    let disk = Disk::new(None);
    let chain = disk.write_proven_history(300, 1_000_000);
    let mut store = disk.open_store().0;
    assert_eq!(collect_damage(&mut store), []);
    for payload in [4, 290].map(|index| chain[index].get_payload_id()) {
        disk.corrupt_first_occurrence("shards-0000000000", &payload.commitment.0);
        assert_eq!(wait_for_damage(&mut store), [Damage::Shard(payload)]);
        assert_eq!(store.take_lost_shard_slot(), Some(payload.slot));
    }
}

#[test]
#[ignore = "needs much CPU time"]
fn custody_is_unverified_from_the_first_damage_until_every_lost_shard_is_reported() {
    let disk = Disk::new(None);
    let chain = create_proven_chain(&disk.config, 4110, 0);
    let mut store = disk.open_store().0;
    // One flush starts no rotation, so the writer still has its descriptor of the second file.
    write_durably(&mut store, chain.iter().flat_map(|block| create_slot_writes(&disk.config, block)).flatten());
    assert!(store.is_custody_verified());
    fs::remove_file(disk.get_path("shards-0000004096")).unwrap();
    disk.corrupt_first_occurrence("shards-0000000000", &chain[3000].commitment.0);
    assert_eq!(store.get_reader().read_shard(chain[4100].get_payload_id()).unwrap(), None);
    let mut damage = store.take_damage().unwrap();
    assert!(!store.is_custody_verified());
    damage.extend(collect_damage(&mut store));
    let lost_blocks = [&chain[3000..3001], &chain[4095..4109]].concat();
    assert_eq!(damage.len(), lost_blocks.len());
    assert!(lost_blocks.iter().all(|block| damage.contains(&Damage::Shard(block.get_payload_id()))));
}

#[test]
fn opening_names_a_lost_shard_once_and_the_shards_that_outlast_their_chain() {
    let disk = Disk::new(None);
    let chain = disk.write_proven_history(200, 1_000_000);
    let list_findings = || {
        let mut store = disk.open_store().0;
        (store.take_lost_shard_slot(), store.find_kept_shard_slot(Slot(5000)).unwrap())
    };
    (0..2).for_each(|_| assert_eq!(list_findings(), (None, None)));
    disk.corrupt_first_occurrence("shards-0000000000", &chain[4].commitment.0);
    assert_eq!(list_findings(), (Some(chain[4].slot), None));
    disk.corrupt_first_occurrence("chain-0000000000", &chain[19].commitment.0);
    assert_eq!(list_findings(), (None, Some(chain[198].slot)));
}

#[test]
fn one_opening_finds_the_lowest_hole_of_a_damaged_chain() {
    let disk = Disk::new(None);
    let chain = disk.write_proven_history(4200, 0);
    disk.corrupt_first_occurrence("chain-0000000000", &chain[19].commitment.0);
    disk.corrupt_first_occurrence("chain-0000004096", &chain[4100].commitment.0);
    assert_eq!(get_tip_slot(&disk.open_store().1), Slot(19));
}

#[test]
fn read_reports_a_corrupt_block_after_empty_slots() {
    let disk = Disk::new(None);
    let mut chain = create_proven_chain(&disk.config, 2, 0);
    for slot in 5..=7 {
        chain.push(create_child(&disk.config, chain.last().unwrap(), create_payload_id(Slot(slot), 0), true));
    }
    let mut store = disk.open_store().0;
    write_durably(&mut store, chain.iter().flat_map(|block| create_slot_writes(&disk.config, block)).flatten());
    disk.corrupt_first_occurrence("chain-0000000000", &chain[2].commitment.0);
    assert_eq!(store.get_reader().iter_blocks(Slot::GENESIS).count(), 2);
    assert_eq!(store.take_damage().unwrap(), [Damage::Chain(Slot(5))]);
}

#[test]
fn disk_faults_at_a_file_boundary_heal_by_syncing() {
    let disk = Disk::new(None);
    let chain = disk.write_proven_history(4100, 0);
    for slot_count in 3..=6 {
        disk.apply_fault(DiskFault::Stale { slot_count });
        let (mut store, recovered) = disk.open_store();
        assert_eq!(get_tip_slot(&recovered), Slot(4100 - slot_count));
        let (tip, blocks) = chain[4099 - slot_count as usize..].split_first().unwrap();
        write_durably(&mut store, [Write::Shard(create_shard(&disk.config, tip.get_payload_id()))]);
        write_durably(&mut store, blocks.iter().flat_map(|block| create_slot_writes(&disk.config, block)).flatten());
        drop(store);
        disk.apply_fault(DiskFault::DropUnsynced);
        let (store, recovered) = disk.open_store();
        assert_eq!((recovered.missing_shards, store.get_loss_description()), (Vec::new(), None));
        assert!(store.get_reader().iter_blocks(Slot(0)).map(Result::unwrap).eq(chain.iter().cloned()));
    }
}

#[test]
fn repaired_shard_of_a_snapshot_does_not_replace_that_of_the_payload() {
    let disk = Disk::new(None);
    let payload = disk.write_proven_history(20, 1000)[9].get_payload_id();
    let store = disk.open_store().0;
    let snapshot = PayloadId { commitment: Digest([7; 32]), ..payload };
    store.write_repaired_shards(&[create_shard(&disk.config, snapshot)]).unwrap().sync_files().unwrap();
    assert_eq!(store.get_reader().read_shard(payload).unwrap(), Some(create_shard(&disk.config, payload)));
}

#[test]
fn corrupt_shard_is_restored_from_the_log_without_a_restart() {
    let disk = Disk::new(None);
    let chain = create_proven_chain(&disk.config, 20, 1000);
    let (mut store, payload) = (disk.open_store().0, chain[3].get_payload_id());
    write_durably(&mut store, chain.iter().flat_map(|block| create_slot_writes(&disk.config, block)).flatten());
    disk.corrupt_first_occurrence("shards-0000000000", &payload.commitment.0);
    assert_eq!(wait_for_damage(&mut store), [Damage::Shard(payload)]);
    assert_eq!(store.get_reader().read_shard(payload).unwrap(), Some(create_shard(&disk.config, payload)));
    assert_eq!(store.take_found_shards(), [payload]);
}

#[test]
fn corrupt_snapshot_certificate_is_restored_and_hides_no_lost_shard() {
    let disk = Disk::new(Some(1));
    disk.write_proven_history(72, 2_000_000);
    let (mut store, recovered) = disk.open_store();
    let certificate = recovered.snapshot_custody.certificate.unwrap();
    for name in ["snapshot-certificate-0000000064", "snapshot-shard-0000000064"] {
        fs::write(disk.get_path(name), [1; 100]).unwrap();
    }
    assert_eq!(wait_for_damage(&mut store), [Damage::Shard(certificate.snapshot)]);
    assert_eq!(store.get_reader().read_snapshot_custody().unwrap().certificate, Some(certificate));
}

/// Most of these bytes still decode after the change, so only the checksums find it.
#[test]
fn snapshot_file_with_an_inverted_byte_is_never_served() {
    let disk = Disk::new(Some(1));
    disk.write_proven_history(72, 0);
    let backend = slotsim_backend::ModelledBackend::new(disk.config.clone());
    disk.open_store().0.write_snapshot(Snapshot { slot: Slot(64), state: backend.create_genesis_state() });
    let reader = Reader::open(disk.directory.path(), disk.config.clone(), NODE);
    let snapshot = reader.read_snapshot_custody().unwrap().certificate.unwrap().snapshot;
    let cases: [(&str, &dyn Fn() -> bool); 3] = [
        ("snapshot-shard-0000000064", &|| reader.read_shard(snapshot).unwrap().is_some()),
        ("snapshot-certificate-0000000064", &|| reader.read_snapshot_custody().unwrap().certificate.is_some()),
        ("snapshot", &|| disk.open_store().1.snapshot.is_some()),
    ];
    for (name, is_served) in cases {
        let (path, bytes) = (disk.get_path(name), fs::read(disk.get_path(name)).unwrap());
        assert!(is_served(), "{name} is intact");
        for offset in (0..bytes.len()).rev().step_by(bytes.len().div_ceil(8)) {
            fs::write(&path, [&bytes[..offset], &[!bytes[offset]], &bytes[offset + 1..]].concat()).unwrap();
            assert!(!is_served(), "{name} is served with an inverted byte at offset {offset}");
        }
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn replay_neither_replaces_nor_cancels_the_scrub_after_an_opening() {
    for is_new_process in [true, false] {
        let disk = Disk::new(None);
        let payload = disk.write_proven_history(300, 1_000_000)[20].get_payload_id();
        // Two openings leave no shard in the log.
        disk.open_store();
        let checkpoint = disk.open_store().0.save_checkpoint(ProtocolTime::ZERO).unwrap();
        disk.corrupt_first_occurrence("shards-0000000000", &payload.commitment.0);
        let (directory, paths) = (disk.directory.path(), ExternalPaths::default());
        let mut store = match is_new_process {
            true => Store::open_for_replay(directory, disk.config.clone(), NODE, paths, Some(&checkpoint)).unwrap(),
            false => disk.open_store().0,
        };
        store.rewind(Some(&checkpoint)).unwrap();
        store.finish_replay(None).unwrap();
        assert!(!store.is_custody_verified(), "is_new_process: {is_new_process}");
        assert_eq!(collect_damage(&mut store), [Damage::Shard(payload)]);
    }
}

#[test]
fn unreadable_log_is_an_error_and_no_empty_store() {
    let disk = Disk::new(None);
    disk.write_proven_history(3, 1000);
    fs::remove_file(disk.get_path("log-0")).unwrap();
    // Every access to a link to itself fails with `ELOOP`.
    std::os::unix::fs::symlink("log-0", disk.get_path("log-0")).unwrap();
    slotsim_store::read_store_progress(disk.directory.path(), &disk.config, NODE).unwrap_err();
}
