//! Compares a store that fails and is rewound with one that gets the same operations without a failure.

use super::*;
use slotsim_machine::DiskDamage;
use slotsim_store::{
    DamagePlanFile, StoreCheckpoint, StoreError, can_rewind_store, discard_undo_data, save_closed_checkpoint,
};
use slotsim_types::{Nanos, ProtocolTime};
use std::path::Path;

const STEP_COUNT: usize = 70;

/// Step `index` happens at time `2 * index + 1`, and a checkpoint before it at `2 * index`.
enum Operation {
    Write(Vec<Write>),
    Stage(Vec<Write>, ChainSegment),
    Repair(Vec<Fragment>),
    WriteSnapshot(Snapshot),
    Crash(Option<DiskDamage>),
}

/// Everything that a node and its clients can read.
#[derive(Debug, PartialEq)]
struct Observation {
    recovered: Recovered,
    node_view: View,
    client_view: View,
}

#[derive(Debug, Default, PartialEq)]
struct View {
    segments: Vec<Option<ChainSegment>>,
    shards: Vec<Fragment>,
}

const MAX_SLOT: u64 = 200;

fn create_payload(slot: u64) -> PayloadId {
    create_payload_id(Slot(slot), 2_000_000)
}

fn read_view(first_shard_slot: Slot, read: impl Fn(Read) -> ReadResult) -> View {
    let mut view = View::default();
    let chain_reads = (0..MAX_SLOT).map(|slot| Read::Chain { after_slot: Slot(slot), limit: 1 });
    for request in chain_reads.chain((first_shard_slot.0..MAX_SLOT).map(create_payload).map(Read::Shard)) {
        match read(request) {
            ReadResult::Chain(segment) => view.segments.push(segment),
            ReadResult::Shard(shard) => view.shards.extend(shard),
        }
    }
    view
}

fn observe_store(disk: &Disk, store: &Store) -> Observation {
    let (recovered, reader) = (store.get_recovered(), Reader::open(disk.directory.path(), disk.config.clone(), NODE));
    let custody_start =
        disk.config.get_custody_start(get_tip_slot(&recovered), recovered.snapshot_custody.get_certified_slot());
    let node_view = read_view(Slot::GENESIS, |read| store.read(read).unwrap());
    Observation { recovered, node_view, client_view: read_view(custody_start, |read| reader.read(read).unwrap()) }
}

fn draw_operation(config: &Arc<Config>, state: &Recovered, previous: Option<&Operation>, seed: u64) -> Operation {
    let (draw, tip_slot) = (|stream, bound| derive_index(seed, stream, &[], bound), get_tip_slot(state));
    let damages = [DiskDamage::Empty, DiskDamage::Stale { slot_count: 1 + seed % 9 }, DiskDamage::Corrupt { seed }];
    match (draw("operation", 16), previous) {
        (0..2, _) => Operation::Crash(damages.get([0, 1, 1, 2, 2, 2, 3, 3][draw("damage", 8)]).copied()),
        (_, Some(Operation::Stage(_, segment))) => Operation::Write(vec![Write::Commit(segment.clone())]),
        (2..4, _) => {
            Operation::Repair(state.missing_shards.iter().step_by(2).map(|&id| create_shard(config, id)).collect())
        }
        (4, _) => {
            let state = slotsim_backend::ModelledBackend::new(config.clone()).create_genesis_state();
            Operation::WriteSnapshot(Snapshot { slot: tip_slot, state })
        }
        (5..8, _) if tip_slot > state.snapshot_custody.get_certified_slot() => {
            let writes = create_snapshot_writes(config, tip_slot).map(Write::Snapshot);
            Operation::Write(writes.into_iter().take(1 + draw("certified", 4)).collect())
        }
        _ => {
            let mut parent = state.working_set.get_tip().cloned().unwrap_or_else(|| create_genesis(config));
            let (mut writes, mut blocks) = (Vec::new(), Vec::new());
            for index in 0..=draw("count", 3) as u64 {
                let draw = |stream, bound| derive_index(seed, stream, &[index], bound);
                let payload = create_payload(parent.slot.0 + [1, 1, 1, 3][draw("gap", 4)]);
                parent = create_child(config, &parent, payload, draw("proven", 5) > 0);
                let [prevote, vote, _, view] = create_slot_writes(config, &parent);
                writes.extend(prevote.into_iter().chain(vote).chain(view.into_iter().filter(|_| draw("view", 4) > 0)));
                blocks.push(parent.clone());
            }
            match create_commit(config, &blocks) {
                Write::Commit(segment) if draw("staged", 3) == 0 => Operation::Stage(writes, segment),
                commit => Operation::Write([writes, vec![commit]].concat()),
            }
        }
    }
}

fn apply_operation(disk: &Disk, mut store: Store, operation: &Operation, step: usize, is_replay: bool) -> Store {
    let time = 2 * step as Nanos + 1;
    match operation {
        Operation::Write(writes) => write_durably(&mut store, writes.clone()),
        Operation::Stage(writes, segment) => {
            write_durably(&mut store, writes.clone());
            store.stage_commit(segment).unwrap();
        }
        Operation::Repair(shards) => {
            store.write_repaired_shards(shards).unwrap().sync_files().unwrap();
            store.confirm_repaired_shards(shards).unwrap();
        }
        Operation::WriteSnapshot(snapshot) => store.write_snapshot(snapshot.clone()),
        Operation::Crash(damage) if is_replay => {
            store.discard_staged_commits().unwrap();
            damage.iter().for_each(|&damage| store.apply_damage(ProtocolTime::from_nanos(time), damage).unwrap());
        }
        Operation::Crash(damage) => {
            store.discard_staged_commits().unwrap();
            store.close_sealed().unwrap();
            let fault = match *damage {
                None => DiskFault::DropUnsynced,
                Some(DiskDamage::Empty) => DiskFault::Empty,
                Some(DiskDamage::Stale { slot_count }) => DiskFault::Stale { slot_count },
                Some(DiskDamage::Corrupt { seed }) => DiskFault::Corrupt { seed },
            };
            let plan_directory = tempfile::tempdir().unwrap();
            let plan_file = DamagePlanFile {
                path: &plan_directory.path().join("plan"),
                fault_time: ProtocolTime::from_nanos(time),
            };
            apply_disk_fault(disk.directory.path(), &disk.config, NODE, fault, Some(plan_file), None).unwrap();
            return disk.open_store().0;
        }
    }
    store
}

fn read_tree(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let read_path =
        |path: PathBuf| if path.is_dir() { read_tree(&path) } else { [(path.clone(), fs::read(path).unwrap())].into() };
    paths.flat_map(read_path).collect()
}

fn restore_tree(directory: &Path, files: &BTreeMap<PathBuf, Vec<u8>>) {
    fs::remove_dir_all(directory).unwrap();
    for (path, bytes) in files {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
}

impl Disk {
    fn open_for_replay(&self, checkpoint: Option<&StoreCheckpoint>) -> Store {
        let (directory, paths) = (self.directory.path(), self.external_paths.clone());
        Store::open_for_replay(directory, self.config.clone(), NODE, paths, checkpoint).unwrap()
    }

    fn can_rewind(&self, checkpoint: &StoreCheckpoint) -> bool {
        can_rewind_store(self.directory.path(), &self.config, NODE, checkpoint).unwrap()
    }
}

/// Returns the operations, and the observation before each and after the last.
fn run_without_failure(retention_slots: Option<u64>, seed: u64) -> (Vec<Operation>, Vec<Observation>) {
    let disk = Disk::new(retention_slots);
    let (mut store, mut operations) = (disk.open_store().0, Vec::new());
    let mut observations = vec![observe_store(&disk, &store)];
    for step in 0..STEP_COUNT {
        let seed = derive_random(seed, "step", &[step as u64]);
        operations.push(draw_operation(&disk.config, &observations[step].recovered, operations.last(), seed));
        store = apply_operation(&disk, store, &operations[step], step, false);
        observations.push(observe_store(&disk, &store));
    }
    (operations, observations)
}

fn check_replays(retention_slots: Option<u64>, seed: u64) {
    let ((operations, expected), disk) = (run_without_failure(retention_slots, seed), Disk::new(retention_slots));
    let (directory, mut store, mut step) = (disk.directory.path(), disk.open_store().0, 0);
    let (mut checkpoint, mut checkpoint_step, mut copy) = (None, 0, read_tree(directory));
    while step < STEP_COUNT {
        let draw = move |stream, bound| derive_index(seed, stream, &[step as u64], bound);
        if draw("checkpoint", 6) == 0 {
            let time = 2 * step as Nanos;
            let saved = store.save_checkpoint(ProtocolTime::from_nanos(time)).unwrap();
            if matches!(operations[..step].last(), Some(Operation::Crash(_) | Operation::Repair(_))) {
                drop(store);
                let paths = ExternalPaths::default();
                assert!(
                    save_closed_checkpoint(directory, &disk.config, NODE, paths, ProtocolTime::from_nanos(time))
                        .unwrap()
                        == saved,
                    "seed {seed}"
                );
                store = disk.open_store().0;
            }
            if draw("complete", 3) > 0 {
                discard_undo_data(directory, ProtocolTime::from_nanos(time)).unwrap();
                (checkpoint, checkpoint_step) = (Some(saved), step);
                copy.clear();
            }
        }
        store = apply_operation(&disk, store, &operations[step], step, false);
        step += 1;
        let attempt_count = [0, 0, 0, 0, 0, 1, 1, 2][draw("failure", 8)];
        for attempt in 1..=attempt_count {
            let failure = derive_index(seed, "kind", &[step as u64, attempt], 4);
            if failure == 0 {
                store.rewind(checkpoint.as_ref()).unwrap();
            } else {
                drop(store);
                match failure {
                    1 => disk.apply_fault(DiskFault::DropUnsynced),
                    2 if !copy.is_empty() => restore_tree(directory, &copy),
                    _ => copy = read_tree(directory),
                }
                assert!(checkpoint.iter().all(|checkpoint| disk.can_rewind(checkpoint)), "seed {seed}, step {step}");
                store = disk.open_for_replay(checkpoint.as_ref());
            }
            let (files, end_step) = (read_tree(directory), STEP_COUNT.min(step + draw("bound", 5)));
            for index in checkpoint_step..=end_step {
                let Observation { recovered, node_view, .. } = observe_store(&disk, &store);
                assert!(recovered == expected[index].recovered, "seed {seed}: state before replayed step {index}");
                assert!(node_view == expected[index].node_view, "seed {seed}: reads before replayed step {index}");
                if index < end_step {
                    store = apply_operation(&disk, store, &operations[index], index, true);
                }
            }
            assert!(read_tree(directory) == files, "seed {seed}: the replay up to step {end_step} changed a file");
            if attempt == attempt_count {
                store.finish_replay(None).unwrap_or_else(|error| panic!("seed {seed}, step {step}: {error}"));
                step = end_step;
            }
        }
        let actual = observe_store(&disk, &store);
        assert!(actual.recovered == expected[step].recovered, "seed {seed}: state before step {step}");
        assert!(actual.node_view == expected[step].node_view, "seed {seed}: reads before step {step}");
        assert!(actual.client_view == expected[step].client_view, "seed {seed}: files before step {step}");
    }
}

#[test]
#[ignore = "needs much CPU time"]
fn replay_reproduces_every_read_without_retention() {
    (0..3).for_each(|seed| check_replays(None, seed));
}

#[test]
#[ignore = "needs much CPU time"]
fn replay_reproduces_every_read_with_retention() {
    (3..6).for_each(|seed| check_replays(Some(8), seed));
}

#[test]
#[ignore = "takes about a minute of CPU time"]
fn replay_reproduces_every_read_for_many_seeds() {
    std::thread::scope(|scope| {
        for first_seed in 6..10 {
            let retention_slots = (first_seed % 2 == 0).then_some(8);
            scope.spawn(move || (first_seed..30).step_by(4).for_each(|seed| check_replays(retention_slots, seed)));
        }
    });
}

fn write_slots(disk: &Disk, store: &mut Store, blocks: &[Arc<Block>]) {
    write_durably(store, blocks.iter().flat_map(|block| create_slot_writes(&disk.config, block)).flatten());
}

#[test]
fn replay_that_differs_or_ends_early_replaces_nothing() {
    for is_complete in [false, true] {
        let disk = Disk::new(None);
        let (mut store, chain) = (disk.open_store().0, create_proven_chain(&disk.config, 6, 1000));
        write_slots(&disk, &mut store, &chain[..2]);
        let checkpoint = store.save_checkpoint(ProtocolTime::from_nanos(10)).unwrap();
        let create_lease = |slot| [Write::Safety(SafetyState { lease_slot: Slot(slot), lock: chain[1].get_ref() })];
        write_durably(&mut store, create_lease(3));
        write_slots(&disk, &mut store, &chain[2..]);
        let (expected_state, expected_files) = (store.get_recovered(), read_tree(disk.directory.path()));

        store.rewind(Some(&checkpoint)).unwrap();
        write_durably(&mut store, create_lease(if is_complete { 4 } else { 3 }));
        write_slots(&disk, &mut store, &chain[2..5]);
        if is_complete {
            let result =
                create_slot_writes(&disk.config, &chain[5]).into_iter().flatten().try_for_each(|it| store.append(it));
            assert!(result.unwrap_err().is_replay_mismatch());
        }
        assert!(store.finish_replay(None).unwrap_err().is_replay_mismatch());
        drop(store);
        assert!(read_tree(disk.directory.path()) == expected_files);
        assert_eq!(disk.open_store().1, expected_state);
    }
}

#[test]
fn validation_rejects_a_copy_from_before_the_checkpoint_and_accepts_a_lost_log() {
    let disk = Disk::new(None);
    let (mut store, chain) = (disk.open_store().0, create_proven_chain(&disk.config, 4, 1000));
    write_slots(&disk, &mut store, &chain[..2]);
    let (directory, old_files) = (disk.directory.path(), read_tree(disk.directory.path()));
    write_slots(&disk, &mut store, &chain[2..]);
    let checkpoint = store.save_checkpoint(ProtocolTime::from_nanos(10)).unwrap();
    drop(store);

    ["log-0", "log-1"].iter().for_each(|name| fs::remove_file(disk.get_path(name)).unwrap());
    assert!(disk.can_rewind(&checkpoint));
    old_files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    assert!(!disk.can_rewind(&checkpoint), "the copy was restored over the marker");
    restore_tree(directory, &old_files);
    assert!(!disk.can_rewind(&checkpoint));
    assert!(read_tree(directory) == old_files);
}

#[test]
fn checkpoint_alone_creates_a_store_without_its_archive() {
    let (disk, new_disk) = (Disk::new(Some(8)), Disk::new(Some(8)));
    let (mut store, chain) = (disk.open_store().0, create_proven_chain(&disk.config, 6, 1000));
    write_slots(&disk, &mut store, &chain[..3]);
    write_durably(&mut store, create_snapshot_writes(&disk.config, Slot(2)).map(Write::Snapshot));
    let checkpoint = store.save_checkpoint(ProtocolTime::from_nanos(10)).unwrap();
    fs::remove_dir(new_disk.directory.path()).unwrap();
    assert!(!new_disk.can_rewind(&checkpoint));

    let mut new_store = new_disk.open_for_replay(Some(&checkpoint));
    [&mut store, &mut new_store].into_iter().for_each(|store| write_slots(&disk, store, &chain[3..]));
    new_store.finish_replay(None).unwrap();
    assert_eq!(
        new_store.save_checkpoint(ProtocolTime::from_nanos(20)).unwrap(),
        store.save_checkpoint(ProtocolTime::from_nanos(20)).unwrap()
    );
    let has_shard = |block: &Arc<Block>| new_store.get_reader().read_shard(block.get_payload_id()).unwrap().is_some();
    assert_eq!(Vec::from_iter(chain.iter().map(has_shard)), [false, false, true, true, true, false]);
    assert!(new_disk.can_rewind(&checkpoint));
}

#[test]
fn damaged_sealed_store_opens_only_after_a_replay_or_without_its_seal() {
    for (prefix, is_replayed) in [("log-", true), ("snapshot-shard-", true), ("snapshot", true), ("log-", false)] {
        let disk = Disk::new(Some(8));
        disk.write_proven_history(300, 1000);
        let (directory, (mut store, expected)) = (disk.directory.path(), disk.open_store());
        let checkpoint = store.save_checkpoint(ProtocolTime::from_nanos(10)).unwrap();
        store.close_sealed().unwrap();
        let is_damaged = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with(prefix);
        read_tree(directory).into_keys().filter(is_damaged).for_each(|path| fs::remove_file(path).unwrap());

        let errors = [
            Store::open(directory, disk.config.clone(), NODE).err(),
            save_closed_checkpoint(
                directory,
                &disk.config,
                NODE,
                ExternalPaths::default(),
                ProtocolTime::from_nanos(20),
            )
            .err(),
            apply_disk_fault(directory, &disk.config, NODE, DiskFault::Stale { slot_count: 1 }, None, None).err(),
        ];
        assert!(
            errors.iter().all(|error| matches!(error, Some(StoreError::BrokenSeal { .. }))),
            "{prefix}: {errors:?}"
        );
        match is_replayed {
            true => disk.open_for_replay(Some(&checkpoint)).finish_replay(None).unwrap(),
            false => slotsim_store::discard_seal(directory).unwrap(),
        }
        assert_eq!(disk.open_store().1 == expected, is_replayed, "{prefix}");
    }
}

#[test]
fn retention_deletes_no_shard_of_a_kept_checkpoint() {
    let disk = Disk::new(Some(8));
    let (mut store, chain) = (disk.open_store().0, create_proven_chain(&disk.config, 40, 1000));
    write_slots(&disk, &mut store, &chain[..4]);
    let checkpoint = store.save_checkpoint(ProtocolTime::from_nanos(10)).unwrap();
    write_slots(&disk, &mut store, &chain[4..]);
    write_durably(&mut store, create_snapshot_writes(&disk.config, Slot(36)).map(Write::Snapshot));
    drop(store);
    for (oldest_time, expected) in [(10, true), (11, false)] {
        discard_undo_data(disk.directory.path(), ProtocolTime::from_nanos(oldest_time)).unwrap();
        drop(disk.open_store());
        let result = disk.open_for_replay(Some(&checkpoint)).read(Read::Shard(chain[0].get_payload_id()));
        assert_eq!(matches!(result, Ok(ReadResult::Shard(Some(_)))), expected);
    }
}

/// A late audit needs this shard. See journal/bugs/verdicts/bundle-audit-follows-disk-fault.md.
#[test]
fn undo_directory_has_the_shard_that_was_only_in_the_log() {
    let disk = Disk::new(None);
    let chain = disk.write_proven_history(4, 2_000_000);
    let [archived_payload, logged_payload] = [2, 3].map(|index| chain[index].get_payload_id());
    let mut store = disk.open_store().0;
    store.save_checkpoint(ProtocolTime::ZERO).unwrap();
    let reader = Reader::open(disk.directory.path(), disk.config.clone(), NODE);
    assert!(reader.read_logged_shard(logged_payload).unwrap().is_some());

    drop(apply_operation(&disk, store, &Operation::Crash(Some(DiskDamage::Empty)), 0, false));
    let undo_reader = reader.open_undo_readers(ProtocolTime::ZERO).unwrap().remove(0);
    let has_shard = |payload| {
        undo_reader.read_shard(payload).unwrap().is_some() || undo_reader.read_logged_shard(payload).unwrap().is_some()
    };
    assert!(has_shard(archived_payload));
    assert!(has_shard(logged_payload), "the undo directory lacks the logged shard");
}
