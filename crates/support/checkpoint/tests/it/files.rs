use bytes::Bytes;
use slotsim_checkpoint::{CheckpointReader, CheckpointWriter, FilePrefix, Identity};
use slotsim_state::{ChunkedVec, Environment, Saveable, SavedState};
use std::{
    fs,
    path::{Path, PathBuf},
};

const IDENTITY: Identity = [1; 32];
const BLOCKS_PER_SLOT: u64 = 1024;

#[derive(Saveable)]
struct State {
    chain: ChunkedVec<[u8; 32]>,
    nodes: Bytes,
}

fn create_state(slot: u64, block_count: u64) -> State {
    let derive_bytes = |seed: u64| *blake3::hash(&seed.to_le_bytes()).as_bytes();
    let nodes = (0..300).flat_map(|node| derive_bytes(slot << 32 | node)).collect();
    let mut chain = ChunkedVec::default();
    chain.extend((0..block_count).map(derive_bytes));
    State { chain, nodes }
}

fn write_checkpoints(directory: &Path, writer: &mut CheckpointWriter, slots: impl Iterator<Item = u64>) {
    for slot in slots {
        fs::write(directory.join("rows"), "row\n".repeat(slot as usize + 1)).unwrap();
        let state = SavedState::new(&create_state(slot, slot * BLOCKS_PER_SLOT));
        let hash = blake3::hash("row\n".repeat(slot as usize).as_bytes()).into();
        writer.write_checkpoint(slot, state, vec![FilePrefix { name: "rows".into(), length: 4 * slot, hash }]).unwrap();
    }
}

fn create_run(last_slot: u64) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    write_checkpoints(
        directory.path(),
        &mut CheckpointWriter::new(directory.path(), IDENTITY, 0, u64::MAX),
        1..=last_slot,
    );
    directory
}

/// Returns the slots from which the run can continue, after comparing their states.
fn list_usable_slots(directory: &Path, identity: Identity) -> Vec<u64> {
    let reader = CheckpointReader::new(directory, identity);
    let checkpoints = reader.iter_checkpoints(u64::MAX).inspect(|checkpoint| {
        let expected = create_state(checkpoint.slot, checkpoint.slot * BLOCKS_PER_SLOT);
        let state: State = checkpoint.state.load_root(&Environment::default()).unwrap();
        assert!(*state.chain == *expected.chain && state.nodes == expected.nodes);
    });
    checkpoints.filter(|checkpoint| reader.has_intact_files(checkpoint)).map(|checkpoint| checkpoint.slot).collect()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = ["checkpoints", "checkpoints/objects"].map(|name| fs::read_dir(directory.join(name)).unwrap());
    entries.into_iter().flatten().map(|entry| entry.unwrap().path()).filter(|path| path.is_file()).collect()
}

fn sum_file_sizes(directory: &Path) -> u64 {
    list_files(directory).iter().map(|path| path.metadata().unwrap().len()).sum()
}

#[test]
fn growing_list_is_stored_once() {
    let run = create_run(10);
    assert!(list_usable_slots(run.path(), IDENTITY).into_iter().eq((1..=10).rev()));
    assert!(sum_file_sizes(run.path()) < 10 * (BLOCKS_PER_SLOT * 32 + 11_000));
}

#[test]
fn damaged_checkpoint_is_skipped() {
    let run = create_run(3);
    for path in list_files(run.path()) {
        let bytes = fs::read(&path).unwrap();
        for offset in [0, 7, 20, 50, bytes.len() / 2, bytes.len() - 1] {
            let mut flipped = bytes.clone();
            flipped[offset] ^= 1;
            for damaged in [&flipped[..], &bytes[..offset]] {
                fs::write(&path, damaged).unwrap();
                assert!(list_usable_slots(run.path(), IDENTITY).len() < 3, "{path:?}, offset {offset}");
            }
        }
        fs::write(&path, bytes).unwrap();
    }
    fs::rename(run.path().join("checkpoints/slot-2.bin"), run.path().join("checkpoints/slot-3.bin")).unwrap();
    assert_eq!(list_usable_slots(run.path(), IDENTITY), [1]);
}

#[test]
fn foreign_checkpoint_is_skipped() {
    assert!(list_usable_slots(create_run(2).path(), [2; 32]).is_empty());
}

#[test]
fn checkpoint_needs_its_prefix_of_output_files() {
    let run = create_run(3);
    for (rows, expected) in [("row\nrow\nro", &[2, 1][..]), ("row\nrOw\nrow\n", &[1])] {
        fs::write(run.path().join("rows"), rows).unwrap();
        assert_eq!(list_usable_slots(run.path(), IDENTITY), expected);
    }
}

#[test]
fn new_writer_replaces_damaged_objects_and_removes_later_checkpoints() {
    let run = create_run(5);
    for entry in fs::read_dir(run.path().join("checkpoints/objects")).unwrap() {
        fs::write(entry.unwrap().path(), "damaged").unwrap();
    }
    write_checkpoints(run.path(), &mut CheckpointWriter::new(run.path(), IDENTITY, 1, u64::MAX), 3..4);
    assert_eq!(list_usable_slots(run.path(), IDENTITY), [3, 1]);
    assert_eq!(list_files(run.path()).len(), 2 + 6);
}

#[test]
fn writer_replaces_its_own_damaged_objects() {
    let run = tempfile::tempdir().unwrap();
    let mut writer = CheckpointWriter::new(run.path(), IDENTITY, 0, u64::MAX);
    write_checkpoints(run.path(), &mut writer, 1..=5);
    for entry in fs::read_dir(run.path().join("checkpoints/objects")).unwrap() {
        fs::write(entry.unwrap().path(), "damaged").unwrap();
    }
    write_checkpoints(run.path(), &mut writer, 6..=6);
    assert_eq!(list_usable_slots(run.path(), IDENTITY).first(), Some(&6));
}

#[test]
fn size_limit_leaves_evenly_spaced_checkpoints() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = CheckpointWriter::new(directory.path(), IDENTITY, 0, 125_000);
    for slot in 1..=100 {
        writer.write_checkpoint(slot, SavedState::new(&create_state(slot, 0)), vec![]).unwrap();
        assert!(sum_file_sizes(directory.path()) <= 125_000);
    }
    let reader = CheckpointReader::new(directory.path(), IDENTITY);
    let slots: Vec<u64> = reader.iter_checkpoints(u64::MAX).map(|checkpoint| checkpoint.slot).chain([0]).collect();
    assert!(slots.starts_with(&[100, 99]) && slots.windows(2).all(|pair| pair[0] - pair[1] <= 20), "{slots:?}");
}
