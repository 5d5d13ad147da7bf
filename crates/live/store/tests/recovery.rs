//! Compares the store with an in-memory model across crashes and disk faults.

#[path = "recovery/chain_bases.rs"]
mod chain_bases;
mod common;
#[path = "recovery/damage.rs"]
mod damage;
#[path = "recovery/disk_faults.rs"]
mod disk_faults;
#[path = "recovery/host_journal.rs"]
mod host_journal;
#[path = "recovery/loss.rs"]
mod loss;
#[path = "recovery/replay.rs"]
mod replay;

use common::*;
use slotsim_files::format_number;
use slotsim_store::{
    Damage, DiskFault, ExternalPaths, Reader, Recovered, Store, apply_disk_fault, estimate_disk_bytes,
};
use slotsim_types::*;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

const NODE: NodeId = NodeId(0);

#[derive(Clone, Default)]
struct Model {
    working_set: WorkingSet,
    chain: Vec<Arc<Block>>,
    shards: BTreeMap<PayloadId, Fragment>,
    missing_shards: BTreeSet<PayloadId>,
}

impl Model {
    fn apply(&mut self, write: &Write) {
        if let Write::Commit(segment) = write {
            self.chain.extend(segment.blocks.iter().cloned());
        }
        self.working_set.apply(write.clone(), |change| match change {
            CustodyChange::Keep(shard) => {
                self.missing_shards.remove(&shard.payload);
                self.shards.insert(shard.payload, shard);
            }
            CustodyChange::Missing(payload) => drop(self.missing_shards.insert(payload)),
        });
    }

    fn get_recovered(&self) -> Recovered {
        let missing_shards = self.missing_shards.iter().copied().collect();
        Recovered { working_set: self.working_set.clone(), missing_shards, ..Recovered::default() }
    }

    /// Returns the writes of a few slots, with empty slots, no-ops, missing shards and repairs.
    fn draw_writes(&self, config: &Config, seed: u64, step: u64) -> Vec<Write> {
        let mut parent = self.chain.last().cloned().unwrap_or_else(|| create_genesis(config));
        let (mut writes, mut blocks) = (Vec::new(), Vec::new());
        for index in 0..=derive_index(seed, "count", &[step], 3) as u64 {
            let draw = |stream, bound| derive_index(seed, stream, &[step, index], bound);
            let slot = parent.slot + [1, 1, 1, 2, 5][draw("gap", 5)];
            let payload = create_payload_id(slot, draw("length", 2_000_000) as u32);
            parent = create_child(config, &parent, payload, draw("proven", 4) > 0);
            let [prevote, vote, _, view] = create_slot_writes(config, &parent);
            writes.extend(prevote.into_iter().chain(vote).chain(view.into_iter().filter(|_| draw("view", 5) > 0)));
            blocks.push(parent.clone());
        }
        let repaired = self.missing_shards.first().filter(|_| step.is_multiple_of(7));
        writes.extend(repaired.map(|payload| Write::Shard(create_shard(config, *payload))));
        writes.push(create_commit(config, &blocks));
        writes
    }

    fn assert_reads_match(&self, config: &Config, store: &Store) {
        let reader = store.get_reader();
        for (index, block) in self.chain.iter().enumerate() {
            let payload = block.get_payload_id();
            assert_eq!(reader.read_shard(payload).unwrap().as_ref(), self.shards.get(&payload));
            let limit = index % 4 + 1;
            let read = Read::Chain { after_slot: block.get_parent().slot, limit: limit as u32 };
            let ReadResult::Chain(Some(segment)) = store.read(read).unwrap() else { panic!("{read:?} found nothing") };
            assert_eq!(segment.blocks, self.chain[index..self.chain.len().min(index + limit)]);
            assert_eq!(
                segment.prevote_certificate.statement,
                Statement::new_prevote(segment.blocks.last().unwrap().get_ref())
            );
        }
        let blocks = [vec![create_genesis(config)], self.chain.clone()].concat();
        let expected: Vec<_> = (blocks.windows(2))
            .flat_map(|pair| {
                (pair[0].slot.0.max(1)..pair[1].slot.0)
                    .map(|slot| Record::derive(config, Slot(slot), &pair[0], &pair[1]))
            })
            .collect();
        for from in 0..expected.len() {
            let records = reader.read_records(Slot(from as u64 + 1), 3).unwrap();
            assert_eq!(records, expected[from..expected.len().min(from + 3)]);
        }
    }
}

/// Returns the shard and the certificate of a snapshot of `slot`.
fn create_snapshot_writes(config: &Config, slot: Slot) -> [SnapshotWrite; 2] {
    let snapshot = PayloadId { slot, commitment: Digest([7; 32]), length: SNAPSHOT_BYTES };
    let aggregate = Arc::new(Aggregate::new_genesis_certificate(BlockRef::default()));
    let certificate = Arc::new(SnapshotCertificate { snapshot, aggregate });
    [SnapshotWrite::Shard(create_shard(config, snapshot)), SnapshotWrite::Certificate(certificate)]
}

struct Disk {
    directory: tempfile::TempDir,
    config: Arc<Config>,
    external_paths: ExternalPaths,
}

impl Disk {
    fn new(custody_retention_slots: Option<u64>) -> Disk {
        let config = Arc::new(Config { custody_retention_slots, ..Config::new_uniform(1000, 2) });
        Disk { directory: tempfile::tempdir().unwrap(), config, external_paths: ExternalPaths::default() }
    }

    fn open_store(&self) -> (Store, Recovered) {
        Store::open_audited(self.directory.path(), self.config.clone(), NODE, self.external_paths.clone()).unwrap()
    }

    fn apply_fault(&self, fault: DiskFault) {
        apply_disk_fault(self.directory.path(), &self.config, NODE, fault, None, None).unwrap();
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn write_random_history(&self, seed: u64, step_count: u64) -> Model {
        let (mut store, mut model) = (self.open_store().0, Model::default());
        for step in 0..step_count {
            let writes = model.draw_writes(&self.config, seed, step);
            writes.iter().for_each(|write| model.apply(write));
            write_durably(&mut store, writes);
        }
        model
    }

    fn write_proven_history(&self, slot_count: u64, payload_bytes: u32) -> Vec<Arc<Block>> {
        let (mut store, chain) = (self.open_store().0, create_proven_chain(&self.config, slot_count, payload_bytes));
        for blocks in chain.chunks(8) {
            write_durably(
                &mut store,
                blocks.iter().flat_map(|block| create_slot_writes(&self.config, block)).flatten(),
            );
            for block in blocks.iter().filter(|block| self.config.is_snapshot_block(block)) {
                write_durably(&mut store, create_snapshot_writes(&self.config, block.slot).map(Write::Snapshot));
            }
        }
        // Each opening writes a checkpoint, so after two the log no longer holds a copy of the archived data.
        drop(store);
        (0..2).for_each(|_| drop(self.open_store()));
        chain
    }

    fn corrupt_first_occurrence(&self, name: &str, pattern: &[u8]) {
        let offset = fs::read(self.get_path(name)).unwrap().windows(pattern.len()).position(|bytes| bytes == pattern);
        let file = fs::File::options().write(true).open(self.get_path(name)).unwrap();
        file.write_all_at(&[!pattern[0]], offset.unwrap() as u64).unwrap();
    }
}

fn write_durably(store: &mut Store, writes: impl IntoIterator<Item = Write>) {
    writes.into_iter().for_each(|write| store.append(write).unwrap());
    store.get_flusher().flush().unwrap();
}

fn get_tip_slot(recovered: &Recovered) -> Slot {
    recovered.working_set.get_tip().map_or(Slot::GENESIS, |tip| tip.slot)
}

fn wait_for_damage(store: &mut Store) -> Vec<Damage> {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        let damage = store.take_damage().unwrap();
        if !damage.is_empty() || Instant::now() > deadline {
            return damage;
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the damage that `store` reports until its custody is verified.
fn collect_damage(store: &mut Store) -> Vec<Damage> {
    let (mut damage, deadline) = (Vec::new(), Instant::now() + Duration::from_secs(120));
    while !store.is_custody_verified() {
        assert!(Instant::now() < deadline, "the scrub did not finish");
        damage.extend(store.take_damage().unwrap());
        std::thread::sleep(Duration::from_millis(10));
    }
    damage
}

#[test]
fn restart_recovers_exactly_the_flushed_writes() {
    for seed in 0..6 {
        let (disk, mut model) = (Disk::new(None), Model::default());
        let mut store = disk.open_store().0;
        for step in 0..90 {
            let writes = model.draw_writes(&disk.config, seed, step);
            if derive_index(seed, "crash", &[step], 12) > 0 {
                writes.iter().for_each(|write| model.apply(write));
                write_durably(&mut store, writes);
                continue;
            }
            writes.iter().for_each(|write| store.append(write.clone()).unwrap());
            drop(store);
            disk.apply_fault(DiskFault::DropUnsynced);
            let recovered;
            (store, recovered) = disk.open_store();
            // A background sync of the archive can make a repaired shard durable without a flush.
            for payload in model.missing_shards.clone() {
                if store.get_reader().read_shard(payload).unwrap().is_some() {
                    let write = Write::Shard(create_shard(&disk.config, payload));
                    assert!(writes.contains(&write), "seed {seed}, step {step}: {payload:?} was never repaired");
                    model.apply(&write);
                }
            }
            assert_eq!(recovered, model.get_recovered(), "seed {seed}, step {step}");
            writes.iter().for_each(|write| model.apply(write));
            write_durably(&mut store, writes);
        }
        model.assert_reads_match(&disk.config, &store);
        assert_eq!(store.take_damage().unwrap(), []);
    }
}

#[test]
fn flush_torn_at_any_offset_recovers_a_prefix_of_its_writes() {
    let disk = Disk::new(None);
    let (chain, mut store) = (create_proven_chain(&disk.config, 2, 0), disk.open_store().0);
    let mut model = Model::default();
    let flushed = create_slot_writes(&disk.config, &chain[0]).concat();
    flushed.iter().for_each(|write| model.apply(write));
    write_durably(&mut store, flushed);
    let read_logs = || ["log-0", "log-1"].map(|name| fs::read(disk.get_path(name)).unwrap());
    let [before, other_log] = read_logs();
    let mut prefixes = vec![model.get_recovered()];
    let torn = create_slot_writes(&disk.config, &chain[1]).concat();
    for write in &torn {
        model.apply(write);
        prefixes.push(model.get_recovered());
    }
    prefixes.dedup();
    write_durably(&mut store, torn);
    drop(store);
    let [after, _] = read_logs();
    let differs = |offset: &usize| before[*offset] != after[*offset];
    let (start, end) = ((0..after.len()).find(differs).unwrap(), (0..after.len()).rfind(differs).unwrap() + 1);
    let mut seen_indices = BTreeSet::new();
    // The log's unit tests cover every offset. Each offset here costs several syncs.
    for offset in (start..end).step_by(37).chain([end]) {
        fs::write(disk.get_path("log-0"), [&after[..offset], &before[offset..]].concat()).unwrap();
        fs::write(disk.get_path("log-1"), &other_log).unwrap();
        let recovered = disk.open_store().1;
        seen_indices.insert(prefixes.iter().position(|prefix| *prefix == recovered).expect("the state is a prefix"));
    }
    assert_eq!(seen_indices.len(), prefixes.len());
}

/// Inverts four non-zero bytes of every file. Most zero bytes are unused space of a log or an index.
fn invert_bytes(disk: &Disk, seed: u64) {
    let paths = BTreeSet::from_iter(fs::read_dir(&disk.directory).unwrap().map(|entry| entry.unwrap().path()));
    for (path, file_index) in paths.iter().zip(0..) {
        let (mut bytes, mut offsets) = (fs::read(path).unwrap(), BTreeSet::new());
        for attempt in 0..4096 {
            let offset = derive_index(seed, "corrupt", &[NODE.0.into(), file_index, attempt], bytes.len());
            if offsets.len() < 4 && bytes.get(offset).is_some_and(|&byte| byte != 0) {
                offsets.insert(offset);
            }
        }
        offsets.into_iter().for_each(|offset| bytes[offset] = !bytes[offset]);
        fs::write(path, bytes).unwrap();
    }
    fs::write(paths.first().unwrap().with_file_name("damage"), []).unwrap();
}

#[test]
fn corrupt_disk_serves_nothing_wrong_and_heals_by_syncing() {
    let mut fallback_count = 0;
    for seed in 0..24 {
        let disk = Disk::new(None);
        let mut model = disk.write_random_history(seed, 30);
        (0..=seed % 3).for_each(|round| invert_bytes(&disk, seed * 3 + round));
        let (mut store, recovered) = disk.open_store();
        let kept_count = model.chain.iter().filter(|block| block.slot <= get_tip_slot(&recovered)).count();
        assert_eq!(recovered.working_set.get_tip(), model.chain[..kept_count].last(), "seed {seed}");
        if kept_count < model.chain.len() {
            fallback_count += 1;
            write_durably(&mut store, [create_commit(&disk.config, &model.chain[kept_count..])]);
        }
        drop(store);
        let (mut store, recovered) = disk.open_store();
        let lost: Vec<_> = recovered.missing_shards.iter().filter(|id| model.shards.contains_key(id)).collect();
        assert!(lost.len() < model.shards.len() / 2, "seed {seed} lost {} shards", lost.len());
        let repairs: Vec<_> =
            recovered.missing_shards.iter().map(|id| Write::Shard(create_shard(&disk.config, *id))).collect();
        repairs.iter().for_each(|write| model.apply(write));
        write_durably(&mut store, repairs);
        model.assert_reads_match(&disk.config, &store);
    }
    assert!(fallback_count > 0, "no seed corrupted the chain");
}

#[test]
fn scrub_finds_old_damage_and_reopening_keeps_intact_shards() {
    let disk = Disk::new(None);
    let chain = disk.write_proven_history(4200, 0);
    let lost_payload = chain[4].get_payload_id();
    disk.corrupt_first_occurrence("shards-0000000000", &lost_payload.commitment.0);
    let (mut store, recovered) = disk.open_store();
    assert_eq!(recovered.missing_shards, []);
    assert_eq!(wait_for_damage(&mut store), [Damage::Shard(lost_payload)]);
    assert!(!store.is_custody_verified());
    drop(store);

    disk.corrupt_first_occurrence("chain-0000000000", &chain[19].commitment.0);
    let (mut store, recovered) = disk.open_store();
    assert_eq!(get_tip_slot(&recovered), Slot(4200));
    while !wait_for_damage(&mut store).contains(&Damage::Chain(Slot(20))) {}
    drop(store);
    let (mut store, recovered) = disk.open_store();
    assert_eq!(get_tip_slot(&recovered), Slot(19));
    assert!(matches!(store.read(Read::Chain { after_slot: Slot(30), limit: 1 }), Ok(ReadResult::Chain(None))));
    write_durably(&mut store, [create_commit(&disk.config, &chain[19..])]);
    let reader = store.get_reader();
    assert_eq!(reader.iter_blocks(Slot(0)).collect::<Result<Vec<_>, _>>().unwrap(), chain);
    assert!(chain[5..4199].iter().all(|block| reader.read_shard(block.get_payload_id()).unwrap().is_some()));
}

#[test]
fn sync_over_a_corrupt_block_keeps_the_certificates_and_entries_of_later_ones() {
    let disk = Disk::new(None);
    let chain = disk.write_proven_history(200, 0);
    let get_length = || fs::metadata(disk.get_path("chain-0000000000")).unwrap().len();
    let intact_length = get_length();
    disk.corrupt_first_occurrence("chain-0000000000", &chain[19].commitment.0);
    let mut store = disk.open_store().0;
    write_durably(&mut store, [create_commit(&disk.config, &chain[19..])]);
    let read_blocks: Vec<_> = store.get_reader().iter_voted_blocks(Slot(0)).map(Result::unwrap).collect();
    let add_certificate = |block: Arc<Block>| {
        let certificate = create_aggregate(&disk.config, Statement::new_vote(block.get_ref()));
        (block.clone(), Some(certificate).filter(|_| block.slot != Slot(20)))
    };
    assert_eq!(read_blocks, chain.into_iter().map(add_certificate).collect::<Vec<_>>());
    assert!(get_length() < intact_length + 1200, "{intact_length} bytes became {}", get_length());
}

#[test]
fn blocks_without_a_compact_form_are_read_back_unchanged() {
    let disk = Disk::new(None);
    let changes: [fn(&mut Header); 4] = [
        |header| Arc::make_mut(&mut header.parent_certificate).signers = (0..700).map(NodeId).collect(),
        |header| header.pre_state = Digest([1; 32]),
        |header| Arc::make_mut(header.evidence.as_mut().unwrap()).statement.block.id = Digest([2; 32]),
        |header| _ = Arc::make_mut(header.evidence.as_mut().unwrap()).signers.insert(NodeId(5000)),
    ];
    let mut chain = create_proven_chain(&disk.config, 2, 0);
    let create_next = |parent: &Block| create_child(&disk.config, parent, create_payload_id(parent.slot + 1, 0), true);
    for change_header in changes {
        let mut block = Block::clone(&create_next(chain.last().unwrap()));
        let mut header = Header::clone(&block);
        change_header(&mut header);
        block.bid.header = Hashed::new(header);
        chain.extend([Arc::new(block.clone()), create_next(&block)]);
    }
    let mut store = disk.open_store().0;
    for blocks in chain.chunks(1) {
        write_durably(&mut store, [create_commit(&disk.config, blocks)]);
        let segment = store.get_reader().read_chain(blocks[0].slot - 1, 1).unwrap().unwrap();
        assert_eq!(Write::Commit(segment), create_commit(&disk.config, blocks));
    }
}

#[test]
fn reports_the_shards_that_survived_a_fallback_of_the_tip() {
    let disk = Disk::new(None);
    let chain = disk.write_proven_history(1400, 2_000_000);
    disk.corrupt_first_occurrence("chain-0000000000", &chain[19].commitment.0);
    let (mut store, recovered) = disk.open_store();
    let first_index = recovered.working_set.shards.last().unwrap().payload.slot.0 as usize;
    write_durably(&mut store, [create_commit(&disk.config, &chain[19..])]);
    let expected: Vec<_> = chain[first_index..1399].iter().map(|block| block.get_payload_id()).collect();
    assert!(!expected.is_empty());
    assert_eq!(store.take_found_shards(), expected);
}

#[test]
fn custody_is_verified_only_after_the_scrub_has_reported_old_damage() {
    let disk = Disk::new(None);
    let lost_payload = disk.write_proven_history(300, 0)[4].get_payload_id();
    disk.corrupt_first_occurrence("shards-0000000000", &lost_payload.commitment.0);
    let (mut store, mut damage, start) = (disk.open_store().0, Vec::new(), Instant::now());
    while !store.is_custody_verified() {
        assert!(start.elapsed() < Duration::from_secs(30), "the scrub did not finish");
        damage.extend(store.take_damage().unwrap());
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(damage, [Damage::Shard(lost_payload)]);
}

#[test]
fn repaired_shards_survive_a_power_loss_exactly_if_they_were_synced() {
    let disk = Disk::new(None);
    let chain = create_proven_chain(&disk.config, 4, 2_000_000);
    let shards: Vec<_> = chain[..3].iter().map(|block| create_shard(&disk.config, block.get_payload_id())).collect();
    let mut store = disk.open_store().0;
    write_durably(&mut store, [create_commit(&disk.config, &chain)]);
    store.write_repaired_shards(&shards[..2]).unwrap().sync_files().unwrap();
    store.confirm_repaired_shards(&shards[..1]).unwrap();
    drop(store.write_repaired_shards(&shards[2..]).unwrap());
    drop(store);
    disk.apply_fault(DiskFault::DropUnsynced);
    let (store, recovered) = disk.open_store();
    assert_eq!(recovered.missing_shards, [shards[2].payload]);
    assert_eq!(store.get_reader().read_shard(shards[1].payload).unwrap().as_ref(), Some(&shards[1]));
}

#[test]
fn stale_and_empty_disks_lose_later_data() {
    let disk = Disk::new(None);
    let chain = disk.write_proven_history(60, 2_000_000);
    let reader = Reader::open(disk.directory.path(), disk.config.clone(), NODE);
    let tip_payload = chain[59].get_payload_id();
    assert_eq!(reader.read_shard(tip_payload).unwrap(), None);
    assert_eq!(reader.read_logged_shard(tip_payload).unwrap(), Some(create_shard(&disk.config, tip_payload)));
    disk.apply_fault(DiskFault::Stale { slot_count: 10 });
    let recovered = disk.open_store().1;
    assert_eq!((get_tip_slot(&recovered), recovered.working_set.safety.lease_slot), (Slot(50), Slot(50)));
    assert_eq!(reader.iter_blocks(Slot(0)).count(), 50);
    let has_shard = |index: usize| reader.read_shard(chain[index].get_payload_id()).unwrap().is_some();
    assert_eq!([48, 49, 55].map(has_shard), [true, false, false]);
    disk.apply_fault(DiskFault::Empty);
    assert_eq!(disk.open_store().1, Recovered::default());
}

#[test]
fn expired_shards_are_kept_until_they_are_audited() {
    let host_directory = tempfile::tempdir().unwrap();
    let path = host_directory.path().join("audited-slot.json");
    let external_paths = ExternalPaths { audited_slot: Some(path.clone()), ..Default::default() };
    let disk = Disk { external_paths, ..Disk::new(Some(40)) };
    let chain = disk.write_proven_history(300, 1000);
    let list_holdings = || {
        let reader = disk.open_store().0.get_reader();
        [0, 100, 280].map(|index| reader.read_shard(chain[index].get_payload_id()).unwrap().is_some())
    };
    assert_eq!(list_holdings(), [true; 3]);
    let [corrupt_text, last_text] = [format_number(100).replace(" 100", " 300"), format_number(300)];
    for (text, expected) in
        [("", [true; 3]), (&corrupt_text, [true; 3]), ("100", [false, true, true]), (&last_text, [false, false, true])]
    {
        fs::write(&path, text).unwrap();
        assert_eq!(list_holdings(), expected, "audited slot {text:?}");
    }
}

#[test]
fn disk_use_matches_estimate_with_and_without_retention() {
    for retention in [None, Some(200)] {
        let disk = Disk::new(retention);
        let chain = disk.write_proven_history(1000, 2_000_000);
        let entries = fs::read_dir(disk.directory.path()).unwrap();
        let used: u64 = entries.map(|entry| entry.unwrap().metadata().unwrap().blocks() * 512).sum();
        let ratio = used as f64 / estimate_disk_bytes(&disk.config, NODE, 1000, 2_000_000) as f64;
        assert!((0.8..1.2).contains(&ratio), "retention {retention:?}: used {used} bytes, {ratio} of the estimate");
        let (store, recovered) = disk.open_store();
        let has_shard = |index: usize| store.get_reader().read_shard(chain[index].get_payload_id()).unwrap().is_some();
        assert_eq!([0, 798].map(has_shard), [retention.is_none(), true]);
        assert_eq!(recovered.missing_shards, []);
    }
}

#[test]
fn expired_shards_stay_until_a_certified_snapshot_follows_them() {
    let disk = Disk::new(Some(1));
    let (mut store, chain) = (disk.open_store().0, create_proven_chain(&disk.config, 60, 2_000_000));
    write_durably(&mut store, chain.iter().flat_map(|block| create_slot_writes(&disk.config, block)).flatten());
    let mut expected = SnapshotCustody::default();
    let writes = [32, 48].into_iter().flat_map(|slot| create_snapshot_writes(&disk.config, Slot(slot)));
    for (write, (first_slot, file_count)) in writes.zip([(1, 1), (32, 2), (32, 3), (48, 2)]) {
        expected.apply(write.clone());
        write_durably(&mut store, [Write::Snapshot(write)]);
        drop(store);
        disk.apply_fault(DiskFault::DropUnsynced);
        let recovered;
        (store, recovered) = disk.open_store();
        assert_eq!((&recovered.snapshot_custody, &recovered.missing_shards[..]), (&expected, &[][..]));
        let read_shard = |payload| store.get_reader().read_shard(payload).unwrap();
        assert!(expected.shards.iter().all(|shard| read_shard(shard.payload).as_ref() == Some(shard)));
        let first_block = chain.iter().find(|block| read_shard(block.get_payload_id()).is_some()).unwrap();
        assert_eq!(first_block.slot, Slot(first_slot));
        let names = fs::read_dir(disk.directory.path()).unwrap().map(|entry| entry.unwrap().file_name());
        assert_eq!(names.filter(|name| name.to_string_lossy().starts_with("snapshot-")).count(), file_count);
    }
}

#[test]
fn lost_snapshot_shard_is_reported_and_stale_disk_has_no_later_snapshot() {
    let disk = Disk::new(Some(1));
    disk.write_proven_history(72, 2_000_000);
    let (mut store, recovered) = disk.open_store();
    let snapshot = recovered.snapshot_custody.certificate.unwrap().snapshot;
    fs::write(disk.get_path("snapshot-shard-0000000064"), [1; 100]).unwrap();
    assert_eq!(store.get_reader().read_shard(snapshot).unwrap(), None);
    assert_eq!(store.take_damage().unwrap(), [Damage::Shard(snapshot)]);
    assert_eq!(collect_damage(&mut store), [], "the loss is reported once");
    drop(store);
    disk.apply_fault(DiskFault::Stale { slot_count: 20 });
    assert_eq!(disk.open_store().1.snapshot_custody, SnapshotCustody::default());
}

#[test]
fn full_disk_fails_permanently_and_loses_nothing_flushed() {
    let disk = Disk::new(None);
    let model = disk.write_random_history(1, 5);
    let mut store = disk.open_store().0;
    store.append(Write::Safety(SafetyState::default())).unwrap();
    store.set_disk_full(true);
    assert!(store.get_flusher().flush().unwrap_err().to_string().contains("No space left on device"));
    store.set_disk_full(false);
    assert!(store.get_flusher().flush().is_err() && store.append(Write::Safety(SafetyState::default())).is_err());
    drop(store);
    assert_eq!(disk.open_store().1, model.get_recovered());
}

#[test]
fn waits_for_a_writer_that_is_exiting() {
    let disk = Disk::new(None);
    let store = disk.open_store();
    let (directory, config) = (disk.directory.path().to_owned(), disk.config.clone());
    let successor = std::thread::spawn(move || Store::open(&directory, config, NODE).is_ok());
    std::thread::sleep(std::time::Duration::from_millis(200));
    drop(store);
    assert!(successor.join().unwrap());
}

#[test]
fn refuses_second_writer_and_another_node() {
    let disk = Disk::new(None);
    let open_as = |node| Store::open(disk.directory.path(), disk.config.clone(), node).err().unwrap().to_string();
    let store = disk.open_store();
    assert!(open_as(NODE).contains("lock"));
    drop(store);
    assert!(open_as(NodeId(3)).contains("belongs to node 0"));
}

#[test]
fn snapshot_survives_restart_unless_it_is_above_the_tip() {
    let disk = Disk::new(None);
    disk.write_proven_history(20, 0);
    let backend = slotsim_backend::ModelledBackend::new(disk.config.clone());
    disk.open_store().0.write_snapshot(Snapshot { slot: Slot(15), state: backend.create_genesis_state() });
    let snapshot = disk.open_store().1.into_stored_state(&backend).snapshot.unwrap();
    assert_eq!((snapshot.slot, snapshot.state.get_root()), (Slot(15), backend.get_genesis_root()));
    disk.apply_fault(DiskFault::Stale { slot_count: 10 });
    assert_eq!(disk.open_store().1.snapshot, None);
}
