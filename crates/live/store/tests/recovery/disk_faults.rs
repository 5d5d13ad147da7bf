//! A disk fault that is applied again after an interruption leaves the store of a single application.

use super::*;
use slotsim_store::DamagePlanFile;
use slotsim_types::ProtocolTime;
use std::path::Path;

type Files = BTreeMap<PathBuf, Vec<u8>>;

fn read_files(disk: &Disk) -> Files {
    let paths = fs::read_dir(disk.directory.path()).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn apply_planned_fault(disk: &Disk, fault: DiskFault, directory: &Path, fault_time: ProtocolTime) {
    let plan_file = DamagePlanFile { path: &directory.join("plan"), fault_time };
    apply_disk_fault(disk.directory.path(), &disk.config, NODE, fault, Some(plan_file), None).unwrap();
}

#[test]
fn repeated_corruption_loses_each_item_once() {
    for seed in 0..8 {
        let (disk, directory, fault) = (Disk::new(None), tempfile::tempdir().unwrap(), DiskFault::Corrupt { seed });
        disk.write_proven_history(20, 1000);
        let (intact_state, intact_files) = (disk.open_store().1, read_files(&disk));
        apply_planned_fault(&disk, fault, directory.path(), ProtocolTime::from_nanos(1));
        let (damaged_files, expected) = (read_files(&disk), disk.open_store().1);
        assert_ne!(expected, intact_state, "seed {seed}");
        // The fault changes the log first and the archive last.
        for changed_prefixes in [&[][..], &["log"], &["log", "chain"], &["log", "chain", "shards"]] {
            for (path, bytes) in &intact_files {
                let name = path.file_name().unwrap().to_str().unwrap();
                let is_changed = changed_prefixes.iter().any(|prefix| name.starts_with(prefix));
                fs::write(
                    path,
                    if is_changed { damaged_files.get(path).map_or(&[][..], Vec::as_slice) } else { bytes },
                )
                .unwrap();
            }
            apply_planned_fault(&disk, fault, directory.path(), ProtocolTime::from_nanos(1));
            assert_eq!(disk.open_store().1, expected, "seed {seed}, interrupted after {changed_prefixes:?}");
        }
    }
}

#[test]
fn repeated_rollback_loses_no_further_slot_and_a_later_one_does() {
    let (disk, directory, fault) = (Disk::new(None), tempfile::tempdir().unwrap(), DiskFault::Stale { slot_count: 10 });
    disk.write_proven_history(60, 2_000_000);
    let (intact_files, reader) = (read_files(&disk), Reader::open(disk.directory.path(), disk.config.clone(), NODE));
    let assert_tip_slot = |expected| {
        assert_eq!(get_tip_slot(&disk.open_store().1), Slot(expected));
        assert_eq!(reader.iter_blocks(Slot(0)).count() as u64, expected);
    };
    apply_planned_fault(&disk, fault, directory.path(), ProtocolTime::from_nanos(1));
    let stale_files = read_files(&disk);
    let new_log = ["log-0", "log-1"].map(|name| disk.get_path(name)).into_iter().find(|path| path.exists()).unwrap();
    let (mut before_checkpoint, mut after_checkpoint) = (intact_files.clone(), intact_files.clone());
    before_checkpoint.remove(&new_log);
    after_checkpoint.insert(new_log.clone(), stale_files[&new_log].clone());
    for files in [intact_files, before_checkpoint, after_checkpoint, stale_files] {
        disk.apply_fault(DiskFault::Empty);
        files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        apply_planned_fault(&disk, fault, directory.path(), ProtocolTime::from_nanos(1));
        assert_tip_slot(50);
    }
    apply_planned_fault(&disk, fault, directory.path(), ProtocolTime::from_nanos(2));
    assert_tip_slot(40);
}

#[test]
fn deleted_directory_has_no_snapshot_like_an_emptied_one() {
    let disk = Disk::new(Some(20));
    let reader = Reader::open(&disk.get_path("deleted"), disk.config.clone(), NODE);
    assert_eq!(reader.read_snapshot_custody().unwrap(), SnapshotCustody::default());
}

#[test]
fn only_clients_see_a_staged_commit_and_a_stop_removes_it() {
    for is_appended in [false, true] {
        let disk = Disk::new(None);
        let (mut store, chain) = (disk.open_store().0, create_proven_chain(&disk.config, 2, 1000));
        write_durably(&mut store, create_slot_writes(&disk.config, &chain[0]).into_iter().flatten());
        let (commit, reader, payload) =
            (create_commit(&disk.config, &chain[1..]), store.get_reader(), chain[0].get_payload_id());
        let Write::Commit(segment) = &commit else { unreachable!() };
        let read_as_client =
            || [reader.read_chain(Slot(1), 1).unwrap().is_some(), reader.read_shard(payload).unwrap().is_some()];
        let read_as_node = |store: &Store| {
            matches!(store.read(Read::Chain { after_slot: Slot(1), limit: 1 }), Ok(ReadResult::Chain(Some(_))))
        };

        store.stage_commit(segment).unwrap();
        assert_eq!((read_as_client(), read_as_node(&store)), ([true; 2], false));
        write_durably(&mut store, is_appended.then_some(commit));
        store.discard_staged_commits().unwrap();
        assert_eq!((read_as_client(), read_as_node(&store)), ([is_appended; 2], is_appended));
    }
}

#[test]
fn lost_snapshot_is_not_reported_once_a_later_certificate_is_staged() {
    for is_staged in [false, true] {
        let disk = Disk::new(Some(8));
        let (mut store, writes) = (disk.open_store().0, create_snapshot_writes(&disk.config, Slot(2)));
        let chain = create_proven_chain(&disk.config, 4, 1000);
        write_durably(&mut store, chain.iter().flat_map(|block| create_slot_writes(&disk.config, block)).flatten());
        let Some(SnapshotWrite::Certificate(certificate)) = writes.into_iter().last() else { unreachable!() };
        let snapshot = certificate.snapshot;
        write_durably(&mut store, [Write::Snapshot(SnapshotWrite::Certificate(certificate))]);
        assert_eq!(store.get_reader().read_shard(snapshot).unwrap(), None);
        if is_staged {
            create_snapshot_writes(&disk.config, Slot(4)).iter().for_each(|write| store.stage_snapshot_write(write));
        }
        assert_eq!(store.take_damage().unwrap().contains(&Damage::Shard(snapshot)), !is_staged);
    }
}
