//! Power losses of stores that share a host journal. Their nodes take turns, so each flush depends on all earlier ones.

use super::*;
use slotsim_journal::{HostJournal, JournalContents};
use slotsim_store::{has_lost_flushed_data, preserve_journaled_position, stage_journal};

const NODE_COUNT: u64 = 3;
const PAGE_BYTES: usize = 4096;

type Files = BTreeMap<PathBuf, Vec<u8>>;

struct Host {
    disk: Disk,
    journal: HostJournal,
    directories: BTreeMap<NodeId, PathBuf>,
}

impl Host {
    fn new(capacity: u64) -> Host {
        let (disk, journal) = (Disk::new(None), HostJournal::create(NODE_COUNT as usize).unwrap());
        journal.create_file(&disk.get_path("journal"), 7, capacity, 0).unwrap();
        let directories =
            (0..NODE_COUNT).map(|index| (NodeId(index as u32), disk.get_path(&index.to_string()))).collect();
        Host { disk, journal, directories }
    }

    fn open_stores(&self) -> Vec<Store> {
        let open_store = |(&node, directory): (&NodeId, &PathBuf)| {
            let journal = Some(Arc::new(HostJournal::open(&self.journal.get_table_path(), node.as_usize()).unwrap()));
            let flush_position = Some(directory.with_extension("position"));
            let paths = ExternalPaths { journal, flush_position, ..ExternalPaths::default() };
            Store::open_audited(directory, self.disk.config.clone(), node, paths).unwrap().0
        };
        self.directories.iter().map(open_store).collect()
    }

    fn read_files(&self) -> Files {
        let list_paths = |it: &PathBuf| [it.join("log-0"), it.join("log-1"), it.with_extension("position")];
        let paths = self.directories.values().flat_map(list_paths).chain([self.disk.get_path("journal")]);
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    /// Returns the number of flushes that the stores have if their files are `files`. They must be a prefix of all.
    fn recover_flushes(mut self, files: &Files) -> u64 {
        files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        let contents = JournalContents::read(&files[&self.disk.get_path("journal")][..]).unwrap().unwrap();
        stage_journal(&contents, &self.disk.config, &self.directories).unwrap().write_files().unwrap();
        self.journal = HostJournal::create(NODE_COUNT as usize).unwrap();
        self.journal.create_file(&self.disk.get_path("journal"), 8, PAGE_BYTES as u64, 0).unwrap();
        let stores = self.open_stores();
        assert_eq!(stores.iter().find_map(Store::get_loss_description), None);
        let numbers = Vec::from_iter(stores.iter().map(|store| store.get_recovered().working_set.safety.lease_slot.0));
        let flush_count = *numbers.iter().max().unwrap();
        assert!(numbers.iter().all(|number| number + NODE_COUNT > flush_count), "{numbers:?} is no prefix");
        flush_count
    }

    fn write_flush(&self, stores: &mut [Store], number: u64) {
        let shard = create_shard(&self.disk.config, create_payload_id(Slot(number), 2_000_000));
        let safety = SafetyState { lease_slot: Slot(number), ..SafetyState::default() };
        let writes = [Write::Shard(shard.clone()), Write::Discard(shard.payload), Write::Safety(safety)];
        write_durably(&mut stores[(number % NODE_COUNT) as usize], writes);
    }
}

/// Returns each page from `cached`, or with probability `1 / loss_divisor` from `durable`.
fn lose_pages(durable: &Files, mut cached: Files, loss_divisor: usize, seed: u64) -> Files {
    for (file_index, (path, bytes)) in cached.iter_mut().enumerate() {
        for (index, (page, old_page)) in bytes.chunks_mut(PAGE_BYTES).zip(durable[path].chunks(PAGE_BYTES)).enumerate()
        {
            if derive_index(seed, "page", &[file_index as u64, index as u64], loss_divisor) == 0 {
                page.copy_from_slice(old_page);
            }
        }
    }
    cached
}

#[test]
fn power_loss_leaves_a_prefix_of_the_flushes_with_every_synced_one() {
    let mut lost_counts = BTreeSet::new();
    for seed in 0..20 {
        let host = Host::new(256 << 10);
        let (mut stores, journal_path) = (host.open_stores(), host.disk.get_path("journal"));
        (1..=25).for_each(|number| host.write_flush(&mut stores, number));
        host.journal.trim_records(|| Ok(())).unwrap();
        let mut durable = host.read_files();
        (26..=40).for_each(|number| host.write_flush(&mut stores, number));
        host.journal.sync_records().unwrap();
        durable.insert(journal_path.clone(), fs::read(&journal_path).unwrap());
        (41..=48).for_each(|number| host.write_flush(&mut stores, number));
        assert!(!host.journal.is_durable(host.journal.create_ticket()));
        let files = lose_pages(&durable, host.read_files(), 1 + seed as usize % 5, seed);
        drop(stores);
        lost_counts.insert(48 - host.recover_flushes(&files));
    }
    assert!(lost_counts.len() > 3 && lost_counts.last() == Some(&8), "{lost_counts:?}");
}

#[test]
fn store_that_is_restored_after_the_deletion_of_the_journal_shows_whether_it_lacks_a_flush() {
    let (host, node) = (Host::new(256 << 10), NodeId(0));
    let mut stores = host.open_stores();
    (1..=5).for_each(|number| host.write_flush(&mut stores, number));
    let durable = host.read_files();
    host.write_flush(&mut stores, 6);
    drop(stores);
    let (cached, directory, config) = (host.read_files(), &host.directories[&node], &host.disk.config);
    let contents = JournalContents::read(&cached[&host.disk.get_path("journal")][..]).unwrap().unwrap();
    let get_paths =
        || ExternalPaths { flush_position: Some(directory.with_extension("position")), ..ExternalPaths::default() };
    let is_lost_with_logs = |files: &Files| {
        fs::create_dir_all(directory).unwrap();
        for path in ["log-0", "log-1"].map(|name| directory.join(name)) {
            fs::write(&path, &files[&path]).unwrap();
        }
        has_lost_flushed_data(directory, config.clone(), node, get_paths()).unwrap()
    };
    durable.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    assert!(!is_lost_with_logs(&durable), "the power loss has left a sign of flush 6 outside the journal");

    fs::remove_dir_all(directory).unwrap();
    preserve_journaled_position(&contents, directory, config.clone(), node, get_paths()).unwrap();
    assert!(!directory.exists());
    assert_eq!([&durable, &cached].map(is_lost_with_logs), [true, false]);
}

#[test]
fn power_loss_keeps_the_synced_flushes_of_a_rotation_whose_start_is_only_in_the_journal() {
    for seed in 0..12 {
        let host = Host::new(1 << 20);
        let (mut stores, journal_path) = (host.open_stores(), host.disk.get_path("journal"));
        let mut durable = host.read_files();
        let read_second_logs = || host.directories.values().map(|directory| fs::read(directory.join("log-1")).unwrap());
        let mut synced_count = 0;
        while read_second_logs().any(|bytes| bytes[0] == 0) {
            synced_count += 1;
            host.write_flush(&mut stores, synced_count);
            assert!(
                !host.journal.is_durable(host.journal.create_ticket()),
                "flush {synced_count} has waited for a sync"
            );
            durable.insert(journal_path.clone(), fs::read(&journal_path).unwrap());
            host.journal.sync_records().unwrap();
        }
        (1..=6).for_each(|offset| host.write_flush(&mut stores, synced_count + offset));
        let files = lose_pages(&durable, host.read_files(), 1 + seed as usize % 3, seed);
        drop(stores);
        assert!(host.recover_flushes(&files) >= synced_count);
    }
}

#[test]
fn old_copy_of_the_journal_erases_no_flush_across_rotations_and_a_full_ring() {
    for capacity in [64 << 10, 4 << 20] {
        let host = Host::new(capacity);
        let (mut stores, journal_path) = (host.open_stores(), host.disk.get_path("journal"));
        (1..=3).for_each(|number| host.write_flush(&mut stores, number));
        let old_journal = fs::read(&journal_path).unwrap();
        (4..=300).for_each(|number| host.write_flush(&mut stores, number));
        let mut files = host.read_files();
        drop(stores);
        files.insert(journal_path, old_journal);
        assert_eq!(host.recover_flushes(&files), 300);
    }
}

#[test]
fn flush_that_bypasses_a_full_journal_syncs_its_dependencies() {
    let host = Host::new(8 << 10);
    let mut stores = host.open_stores();
    for (number, expected) in [(1, false), (2, true)] {
        host.write_flush(&mut stores, number);
        assert_eq!(host.journal.is_durable(host.journal.create_ticket()), expected);
    }
}

#[test]
fn restart_removes_a_staged_commit_whose_votes_may_be_lost() {
    let host = Host::new(64 << 10);
    let config = &host.disk.config;
    let Write::Commit(segment) = create_commit(config, &create_proven_chain(config, 2, 1000)) else { unreachable!() };
    host.open_stores()[0].stage_commit(&segment).unwrap();
    assert_eq!(host.open_stores()[0].get_reader().iter_blocks(Slot::GENESIS).count(), 0);
}

#[test]
fn flush_position_advances_with_a_sync_while_its_node_is_idle() {
    let host = Host::new(64 << 10);
    let (mut stores, directory) = (host.open_stores(), &host.directories[&NODE]);
    let journal = Some(Arc::new(HostJournal::open(&host.journal.get_table_path(), 1).unwrap()));
    let paths =
        ExternalPaths { journal, flush_position: Some(directory.with_extension("position")), ..Default::default() };
    let read_position = || slotsim_store::read_latest_flush(directory, host.disk.config.clone(), NODE, paths.clone());
    let old_position = read_position();
    host.write_flush(&mut stores, 3);
    assert_eq!(read_position(), old_position);
    host.journal.sync_records().unwrap();
    assert!(read_position() > old_position);
}
