use bytes::Bytes;
use slotsim_checkpoint::{
    EncodedPart, Identity, Owner, PartEncoder, PartId, PartSource, PartStore, PartTarget, copy_part,
};
use slotsim_state::SavedState;
use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};
use tempfile::{TempDir, tempdir};

const IDENTITY: Identity = [1; 32];
const MEBIBYTE: usize = 1 << 20;

fn derive_bytes(seed: i64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes.into()
}

fn create_id(time: i64) -> PartId {
    PartId { time, generation: (1, 7), owner: Owner::Host(0) }
}

/// Every state has the same value of two objects, and a small value of its own.
fn create_state(time: i64) -> SavedState {
    SavedState::new(&(derive_bytes(0, MEBIBYTE + 1), derive_bytes(time, 100)))
}

fn encode_part(time: i64) -> EncodedPart {
    PartEncoder::new(Path::new(""), IDENTITY).encode_part(create_id(time), create_state(time), Vec::new()).unwrap()
}

fn create_store(times: &[i64]) -> (TempDir, PartStore) {
    let directory = tempdir().unwrap();
    let store = PartStore::new(directory.path(), IDENTITY);
    times.iter().for_each(|&time| store.write_part(&encode_part(time)).unwrap());
    (directory, store)
}

fn list_files(directory: &TempDir) -> Vec<PathBuf> {
    let entries = ["checkpoints", "checkpoints/objects"].map(|name| fs::read_dir(directory.path().join(name)).unwrap());
    entries.into_iter().flatten().map(|entry| entry.unwrap().path()).filter(|path| path.is_file()).collect()
}

#[test]
fn copy_takes_only_the_missing_objects_and_is_private() {
    let ((_source_directory, source), (directory, target)) = (create_store(&[2]), create_store(&[1]));
    let part = source.get_part(create_id(2));
    assert_eq!(target.begin_part(&part.read_header().unwrap()).unwrap().len(), 1);
    target.commit_part(&part.read_header().unwrap()).unwrap_err();
    assert_eq!(target.list_parts(), [create_id(1)]);
    copy_part(&part, &target).unwrap();
    assert_eq!(target.read_digest(create_id(2)).unwrap(), encode_part(2).compute_digest());
    assert!(target.read_state(create_id(2)).unwrap() == create_state(2));
    assert_eq!(directory.path().join("checkpoints").metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn damaged_part_is_not_loaded_and_the_next_copy_repairs_it() {
    let (directory, store) = create_store(&[1]);
    for path in list_files(&directory) {
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(&path, bytes).unwrap();
        assert!(!store.verify_part(create_id(1)).unwrap() && store.read_state(create_id(1)).is_err(), "{path:?}");
        store.write_part(&encode_part(1)).unwrap();
        assert!(store.verify_part(create_id(1)).unwrap(), "{path:?}");
    }
}

#[test]
fn part_of_another_build_or_with_another_name_is_not_loaded() {
    let (directory, store) = create_store(&[1]);
    let foreign_store = PartStore::new(directory.path(), [2; 32]);
    assert!(foreign_store.list_parts().is_empty() && foreign_store.read_state(create_id(1)).is_err());
    foreign_store.write_part(&encode_part(2)).unwrap_err();

    let other_id = PartId { generation: (1, 8), ..create_id(1) };
    let [source, target] = [create_id(1), other_id].map(|id| directory.path().join(format!("checkpoints/{id}.part")));
    fs::rename(source, target).unwrap();
    assert!(store.list_parts().is_empty() && store.read_state(other_id).is_err());
}

#[test]
fn deletion_keeps_the_objects_of_a_copy_in_progress() {
    let ((directory, store), part) = (create_store(&[1]), encode_part(2));
    let header = part.read_header().unwrap();
    store.write_objects(part.read_objects(&store.begin_part(&header).unwrap()).unwrap()).unwrap();
    store.retain_parts(|id| id.time == 2).unwrap();
    store.commit_part(&header).unwrap();
    assert!(store.read_state(create_id(2)).unwrap() == create_state(2));
    assert_eq!((store.list_parts(), list_files(&directory).len()), (vec![create_id(2)], 4));
}

#[test]
fn append_only_file_adds_only_its_new_objects_and_is_restored_to_its_length() {
    let ((_directory, store), run, contents) = (create_store(&[]), tempdir().unwrap(), derive_bytes(9, 4 * MEBIBYTE));
    fs::write(run.path().join("evidence"), &contents).unwrap();
    let mut encoder = PartEncoder::new(run.path(), IDENTITY);
    for (time, length, expected_object_count) in [(1, 2 * MEBIBYTE + 5, 4), (2, 3 * MEBIBYTE + 5, 3)] {
        let file_lengths = vec![("evidence".into(), length as u64)];
        let part = encoder.encode_part(create_id(time), SavedState::new(&time), file_lengths).unwrap();
        assert_eq!(store.begin_part(&part.read_header().unwrap()).unwrap().len(), expected_object_count);
        store.write_part(&part).unwrap();
        let target = tempdir().unwrap();
        store.restore_files(create_id(time), target.path()).unwrap();
        assert!(fs::read(target.path().join("evidence")).unwrap() == contents[..length]);
    }
}

#[test]
fn new_part_replaces_the_damaged_objects_that_it_shares_with_an_earlier_one() {
    let (directory, store) = create_store(&[1]);
    list_files(&directory).iter().for_each(|path| fs::write(path, "damaged").unwrap());
    store.write_part(&encode_part(2)).unwrap();
    assert!(store.read_state(create_id(2)).is_ok_and(|state| state == create_state(2)));
}

/// The file has 24 objects, of which a new part scrubs 8.
#[test]
fn new_part_reads_a_bounded_share_of_a_file_and_still_replaces_its_overwritten_objects() {
    let read_byte_count = || -> usize {
        fs::read_to_string("/proc/thread-self/io").unwrap().split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    let ((directory, store), run) = (create_store(&[]), tempdir().unwrap());
    fs::write(run.path().join("spare"), derive_bytes(9, 24 * MEBIBYTE)).unwrap();
    let mut encoder = PartEncoder::new(run.path(), IDENTITY);
    let mut write_part = |time| {
        let (file_lengths, initial_count) = (vec![("spare".into(), 24 * MEBIBYTE as u64)], read_byte_count());
        store.write_part(&encoder.encode_part(create_id(time), SavedState::new(&time), file_lengths).unwrap()).unwrap();
        read_byte_count() - initial_count
    };
    // The counter covers only this thread.
    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| {
        let byte_counts = [1, 2, 3].map(&mut write_part);
        assert_eq!(byte_counts[2] / MEBIBYTE, 8);
        list_files(&directory).iter().for_each(|path| fs::write(path, "damaged").unwrap());
        write_part(4);
    });
    assert!(store.verify_part(create_id(4)).unwrap());
}

#[test]
fn part_that_cannot_be_read_is_neither_damaged_nor_deleted() {
    let (directory, store) = create_store(&[1]);
    let [path, moved_path] =
        [format!("checkpoints/{}.part", create_id(1)), "header".into()].map(|it| directory.path().join(it));
    fs::rename(&path, &moved_path).unwrap();
    // Every access to a link to itself fails with `ELOOP`.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    store.retain_parts(|_| true).unwrap_err();
    store.verify_part(create_id(1)).unwrap_err();
    fs::rename(&moved_path, &path).unwrap();
    assert!(store.read_state(create_id(1)).unwrap() == create_state(1));
}

/// A waiting deletion blocks the writes of objects, which can occupy every thread that the verification needs.
#[test]
fn deletion_does_not_wait_for_the_verification_of_a_new_part() {
    let (directory, store) = create_store(&[1]);
    let path = list_files(&directory).into_iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let (sender, deletions) = std::sync::mpsc::channel();
    let result = std::thread::scope(|scope| {
        scope.spawn(|| store.begin_part(&encode_part(2).read_header().unwrap()).unwrap());
        // This returns once the verification has opened the object, whose read then blocks.
        let _writer = fs::File::options().write(true).open(&path).unwrap();
        scope.spawn(|| sender.send(store.retain_parts(|_| true).is_ok()));
        deletions.recv_timeout(std::time::Duration::from_secs(60))
    });
    assert_eq!(result, Ok(true));
}
