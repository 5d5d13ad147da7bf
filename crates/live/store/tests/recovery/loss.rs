//! A store reports a loss of flushed data, and nothing else, until the loss is acknowledged.

use super::*;

/// Returns a disk that records its flush position, and the directory of that file.
fn create_supervised_disk() -> (Disk, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let external_paths =
        ExternalPaths { flush_position: Some(directory.path().join("position")), ..Default::default() };
    (Disk { external_paths, ..Disk::new(None) }, directory)
}

#[track_caller]
fn assert_loss_is_reported(disk: &Disk, expected_text: &str) {
    drop(disk.open_store());
    let mut store = disk.open_store().0;
    let description = store.get_loss_description().expect("a second opening still reports the loss");
    assert!(description.contains(expected_text), "{description}");
    store.acknowledge_loss().unwrap();
    drop(store);
    (0..2).for_each(|_| assert_eq!(disk.open_store().0.get_loss_description(), None));
}

fn create_lease(slot: u64) -> Write {
    Write::Safety(SafetyState { lease_slot: Slot(slot), ..SafetyState::default() })
}

#[test]
fn corrupt_chain_entry_is_a_loss() {
    let (disk, _directory) = create_supervised_disk();
    let chain = disk.write_proven_history(40, 0);
    disk.corrupt_first_occurrence("chain-0000000000", &chain[19].commitment.0);
    assert_loss_is_reported(
        &disk,
        "the chain entry of slot 20 is corrupt or absent; the chain is intact up to slot 19",
    );
}

#[test]
fn older_copy_that_lacks_only_a_vote_is_a_loss_each_time_it_is_restored() {
    let (disk, _directory) = create_supervised_disk();
    disk.write_proven_history(10, 0);
    let mut store = disk.open_store().0;
    let copies = ["log-0", "log-1"].map(|name| (disk.get_path(name), fs::read(disk.get_path(name)).unwrap()));
    write_durably(&mut store, [create_lease(11)]);
    drop(store);
    let has_lost_data = || {
        slotsim_store::has_lost_flushed_data(
            disk.directory.path(),
            disk.config.clone(),
            NODE,
            disk.external_paths.clone(),
        )
        .unwrap()
    };
    for _ in 0..2 {
        assert!(!has_lost_data());
        copies.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        assert!(has_lost_data());
        assert_loss_is_reported(&disk, "the log ends before its latest flush");
    }
}

#[test]
fn corrupt_frame_is_a_loss_also_at_the_end_of_the_log() {
    const LEASE_SLOTS: [u64; 2] = [0x1234_5678, 0x2345_6789];
    for (slot, expected_text) in LEASE_SLOTS.into_iter().zip(["corrupt frames", "ends before its latest flush"]) {
        let (disk, _directory) = create_supervised_disk();
        let mut store = disk.open_store().0;
        LEASE_SLOTS.into_iter().for_each(|slot| write_durably(&mut store, [create_lease(slot)]));
        drop(store);
        disk.corrupt_first_occurrence("log-0", &slot.to_le_bytes());
        assert_loss_is_reported(&disk, expected_text);
    }
}

#[test]
fn writes_that_were_never_flushed_are_no_loss() {
    let (disk, _directory) = create_supervised_disk();
    let model = disk.write_random_history(1, 60);
    let mut store = disk.open_store().0;
    model.draw_writes(&disk.config, 1, 60).into_iter().for_each(|write| store.append(write).unwrap());
    drop(store);
    disk.apply_fault(DiskFault::DropUnsynced);
    assert_eq!(disk.open_store().0.get_loss_description(), None);
}

/// Returns the bytes that this thread has passed to `write` calls.
fn count_written_bytes() -> u64 {
    let statistics = fs::read_to_string("/proc/thread-self/io").unwrap();
    statistics.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}

#[test]
fn recovery_writes_logged_shards_again_although_it_can_read_them() {
    let disk = Disk::new(None);
    let chain = create_proven_chain(&disk.config, 16, 2_000_000);
    let writes = chain.iter().flat_map(|block| create_slot_writes(&disk.config, block)).flatten();
    write_durably(&mut disk.open_store().0, writes);
    let (contents, previous_count) = (fs::read(disk.get_path("shards-0000000000")).unwrap(), count_written_bytes());
    drop(disk.open_store());
    let log_bytes = 2 * fs::metadata(disk.get_path("log-0")).unwrap().len();
    assert!(
        count_written_bytes() - previous_count > log_bytes + 15 * u64::from(disk.config.get_shard_length(2_000_000))
    );
    assert!(fs::read(disk.get_path("shards-0000000000")).unwrap()[8..] == contents[8..]);
}
