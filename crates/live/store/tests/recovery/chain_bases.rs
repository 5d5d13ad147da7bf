//! Stores that share the old part of their chains.

use super::*;
use slotsim_store::{ArchiveFiles, CHAIN_FILE_SLOTS, CommittedBlock, DamagePlanFile};
use slotsim_types::ProtocolTime;

const FILE_NAME: &str = "chain-0000000000";
const BASE_NAME: &str = "chain-0000000000.base";

struct Group {
    disk: Disk,
    chain: Vec<Arc<Block>>,
}

impl Group {
    fn new() -> Group {
        let mut disk = Disk::new(None);
        disk.external_paths.chain_bases = Some(disk.get_path("bases"));
        Group { chain: create_proven_chain(&disk.config, CHAIN_FILE_SLOTS + 300, 0), disk }
    }

    fn get_directory(&self, node: u32) -> PathBuf {
        self.disk.get_path(&node.to_string())
    }

    fn open_store(&self, node: u32) -> Store {
        let Disk { config, external_paths, .. } = &self.disk;
        Store::open_audited(&self.get_directory(node), config.clone(), NodeId(node), external_paths.clone()).unwrap().0
    }

    /// Commits the first `sync_length` blocks at once, which leaves them without certificates, and the others one by one.
    fn write_store(&self, node: u32, sync_length: usize) {
        let (mut store, (synced_blocks, blocks)) = (self.open_store(node), self.chain.split_at(sync_length));
        let commits = [synced_blocks].into_iter().chain(blocks.chunks(1));
        write_durably(&mut store, commits.map(|blocks| create_commit(&self.disk.config, blocks)));
        // This write starts a rotation.
        write_durably(&mut store, [Write::Safety(SafetyState::default())]);
    }

    fn open_files(&self, node: u32) -> ArchiveFiles {
        ArchiveFiles::open(&self.get_directory(node), self.disk.config.clone(), NodeId(node))
    }

    fn read_chain(&self, node: u32) -> Vec<CommittedBlock> {
        let mut files = self.open_files(node);
        let first_block = files.read_next_block(Slot::GENESIS).unwrap();
        std::iter::successors(first_block, |parent| files.read_next_block(parent.block.slot).unwrap()).collect()
    }
}

#[test]
fn stores_of_a_group_share_equal_entries_and_keep_their_own_certificates() {
    let group = Group::new();
    for (node, sync_length) in [(0, 1), (64, 1), (128, 100), (1, 1)] {
        group.write_store(node, sync_length);
        let chain = group.read_chain(node);
        assert!(chain.iter().map(|committed| &committed.block).eq(&group.chain));
        assert_eq!(chain.iter().filter(|committed| committed.vote_certificate.is_none()).count(), sync_length - 1);
        let length = group.get_directory(node).join(FILE_NAME).metadata().unwrap().len();
        assert!(length < 50_000 + 600 * sync_length as u64, "node {node} has {length} bytes");
        assert_eq!(group.open_store(node).get_loss_description(), None);
    }
    let [first_inode, inodes @ ..] =
        [0, 64, 128, 1].map(|node| group.get_directory(node).join(BASE_NAME).metadata().unwrap().ino());
    assert_eq!(inodes.map(|inode| inode == first_inode), [true, true, false]);
}

#[test]
fn faults_of_one_store_reach_no_other_and_stay_reversible() {
    for fault in [DiskFault::Empty, DiskFault::Stale { slot_count: 1000 }] {
        let (group, time) = (Group::new(), 5);
        [0, 64].into_iter().for_each(|node| group.write_store(node, 1));
        let checkpoint = group.open_store(0).save_checkpoint(ProtocolTime::from_nanos(time)).unwrap();
        let plan_file =
            DamagePlanFile { path: &group.disk.get_path("plan"), fault_time: ProtocolTime::from_nanos(time + 1) };
        apply_disk_fault(&group.get_directory(0), &group.disk.config, NODE, fault, Some(plan_file), None).unwrap();
        let expected_length = if fault == DiskFault::Empty { 0 } else { group.chain.len() - 1000 };
        assert_eq!([0, 64].map(|node| group.read_chain(node).len()), [expected_length, group.chain.len()]);

        let mut store = group.open_store(0);
        store.rewind(Some(&checkpoint)).unwrap();
        let result = store.read(Read::Chain { after_slot: Slot(4000), limit: 3 }).unwrap();
        assert!(matches!(result, ReadResult::Chain(Some(segment)) if segment.blocks == group.chain[4000..4003]));
    }
}

#[test]
fn damaged_base_is_a_hole_that_a_rebuild_fills_in_the_own_file() {
    let group = Group::new();
    group.write_store(0, 1);
    let expected = group.read_chain(0);
    group.disk.corrupt_first_occurrence(&format!("0/{BASE_NAME}"), &group.chain[19].commitment.0);
    assert_eq!(group.read_chain(0).len(), 19);
    assert!(group.open_files(0).restore_block(&expected[19]).unwrap());
    assert!(group.read_chain(0) == expected);
    group.write_store(64, 1);
    assert!(group.read_chain(64) == expected);
}

#[test]
fn file_that_a_rebuild_has_not_completed_becomes_no_base() {
    let group = Group::new();
    let (mut store, directory) = (group.open_store(0), group.get_directory(0));
    write_durably(&mut store, group.chain.chunks(1).map(|blocks| create_commit(&group.disk.config, blocks)));
    let expected = group.read_chain(0);
    fs::remove_file(directory.join(FILE_NAME)).unwrap();
    group.open_files(0).restore_block(&expected[0]).unwrap();
    write_durably(&mut store, [Write::Safety(SafetyState::default())]);
    drop(store);
    assert!(!directory.join(BASE_NAME).exists());
}
