//! Seven validators' stores with real shards, on several hosts in one process.

use crate::chain::{ChainEntry, Rewrites, build_chain};
use crate::common::create_aggregate;
use slotsim_backend::{PayloadRecipe, RealBackend};
use slotsim_input_log::{InputEntry, InputLogWriter};
use slotsim_regeneration::{
    CatalogPart, HostStores, LackingShards, RegenerationClient, Regenerator, SavedCatalog, mark_unrebuilt,
};
use slotsim_store::{ExternalPaths, Reader, Store, StoreCheckpoint, StoreError};
use slotsim_types::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};
use tempfile::{NamedTempFile, TempDir};

pub const LOST_NODES: [NodeId; 3] = [NodeId(4), NodeId(5), NodeId(6)];
const CHECKPOINT_TIME: ProtocolTime = ProtocolTime::from_nanos(1);

/// What a store returns for each chain read and each shard read.
pub type Contents = (Vec<Option<ChainSegment>>, Vec<Option<Fragment>>);

#[derive(Clone, Copy)]
pub struct Settings<'a> {
    pub node_hosts: [usize; 7],
    pub custody_retention_slots: Option<u64>,
    /// Another value gives another timeline of the same run.
    pub payload_bytes: u32,
    pub slot_count: u64,
    pub get_recipe: &'a dyn Fn(Slot) -> PayloadRecipe,
    pub rewrites: Rewrites<'a>,
}

pub const BUILDER: NodeId = NodeId(7);
pub const SETTINGS: Settings = Settings {
    node_hosts: [0, 0, 1, 1, 2, 2, 2],
    custody_retention_slots: None,
    payload_bytes: 3000,
    slot_count: 60,
    get_recipe: &|_| PayloadRecipe::new(BUILDER),
    rewrites: Rewrites { noop_slots: &[], rewritten_slots: &[] },
};

pub struct Checkpoint {
    node_hosts: [usize; 7],
    /// The catalog of each host, and the contents of its file.
    parts: Vec<(SavedCatalog, Vec<u8>)>,
    pub stores: Vec<StoreCheckpoint>,
}

pub struct Cluster {
    pub config: Arc<Config>,
    pub stores: BTreeMap<NodeId, Store>,
    pub regenerators: Vec<Regenerator>,
    pub chain: Vec<ChainEntry>,
    node_hosts: [usize; 7],
    input_log: NamedTempFile,
    pub directories: Vec<TempDir>,
}

pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(Instant::now() < deadline, "timed out before {description}");
        thread::sleep(Duration::from_millis(5));
    }
}

impl Cluster {
    pub fn start(settings: Settings) -> Cluster {
        let Settings { node_hosts, custody_retention_slots, payload_bytes, slot_count, get_recipe, rewrites } =
            settings;
        let config =
            Arc::new(Config { custody_retention_slots, max_payload_bytes: 100_000, ..Config::new_uniform(7, 1) });
        let backend = Arc::new(RealBackend::from_seed(config.clone()).unwrap());
        let chain = build_chain((&config, &backend), slot_count, payload_bytes, get_recipe, rewrites);
        let directories = Vec::from_iter((0..=node_hosts[6]).map(|_| tempfile::tempdir().unwrap()));
        let input_log = NamedTempFile::new().unwrap();
        let start_regenerator = |directory: &TempDir| {
            let root = directory.path().to_owned();
            let stores = HostStores {
                config: config.clone(),
                run_directory: root.clone(),
                get_data_directory: Box::new(move |node| root.join(node.to_string())),
                input_log_path: Some(input_log.path().into()),
            };
            Regenerator::start(stores, backend.clone()).unwrap()
        };
        let (regenerators, stores) = (directories.iter().map(start_regenerator).collect(), BTreeMap::new());
        let mut cluster = Cluster { config, stores, regenerators, chain, node_hosts, input_log, directories };
        cluster.write_input_log(&[]);
        for (host_index, regenerator) in cluster.regenerators.iter().enumerate() {
            regenerator.restart_from_stores(&cluster.list_nodes(host_index)).unwrap();
        }
        (0..7).for_each(|index| cluster.open_store(NodeId(index)));
        cluster
    }

    /// Makes the input log unreadable until [`Cluster::write_input_log`]. No payload may have been generated before.
    pub fn block_generation(&self) {
        fs::write(self.input_log.path(), [0; 64]).unwrap();
    }

    pub fn write_input_log(&self, entries: &[InputEntry]) {
        let path = self.input_log.path().with_extension("new");
        fs::write(&path, []).unwrap();
        InputLogWriter::initialize(&path).unwrap().append_entries(entries).unwrap();
        fs::rename(path, self.input_log.path()).unwrap();
    }

    pub fn list_nodes(&self, host_index: usize) -> Vec<NodeId> {
        self.config.iter_validators().filter(|node| self.node_hosts[node.as_usize()] == host_index).collect()
    }

    pub fn get_payload_id(&self, slot: u64) -> PayloadId {
        self.chain.iter().find(|entry| entry.block.slot == Slot(slot)).unwrap().payload.get_id()
    }

    fn get_root(&self, node: NodeId) -> &Path {
        self.directories[self.node_hosts[node.as_usize()]].path()
    }

    pub fn get_directory(&self, node: NodeId) -> PathBuf {
        self.get_root(node).join(node.to_string())
    }

    pub fn connect_client(&self, node: NodeId) -> RegenerationClient {
        RegenerationClient::connect(self.get_root(node)).unwrap()
    }

    pub fn connect_backup(&self, node: NodeId) -> ExternalPaths {
        ExternalPaths { backup: Some(self.connect_client(node).into_backup(node).unwrap()), ..Default::default() }
    }

    pub fn open_store(&mut self, node: NodeId) {
        let result =
            Store::open_audited(&self.get_directory(node), self.config.clone(), node, self.connect_backup(node));
        self.stores.insert(node, result.unwrap().0);
    }

    /// Tells the host of `nodes` what an audit of `slot` does, which has not found their shards.
    pub fn report_lacking_shards(&self, nodes: &[NodeId], slot: u64, audited_slot: u64) -> LackingShards {
        let (client, validators) = (self.connect_client(nodes[0]), nodes.iter().copied().collect());
        client.report_lacking_shards(validators, self.get_payload_id(slot), Slot(audited_slot)).unwrap()
    }

    /// Tells host 0 that the payloads up to `slot` have had their first audit.
    pub fn set_audited_slot(&self, slot: u64) {
        self.connect_client(NodeId(0))
            .report_lacking_shards(Bitmap::default(), self.get_payload_id(1), Slot(slot))
            .unwrap();
    }

    /// Commits the blocks of `slots`. Each node has its own commit boundaries and signers, and gets no shard of one slot.
    pub fn commit_blocks(&mut self, node: NodeId, slots: RangeInclusive<u64>) {
        let (config, store) = (&self.config, self.stores.get_mut(&node).unwrap());
        let chain = Vec::from_iter(self.chain.iter().filter(|entry| slots.contains(&entry.block.slot.0)));
        for commit in chain.chunks(1 + node.as_usize() % 3) {
            for entry in commit.iter().filter(|entry| entry.block.slot.0 != 27 + u64::from(node.0)) {
                store.append(Write::Shard(entry.payload.get_shard(node))).unwrap();
            }
            let blocks = Vec::from_iter(commit.iter().map(|entry| entry.block.clone()));
            let (tip, signers) =
                (blocks.last().unwrap().get_ref(), config.iter_validators().filter(|&it| it != node).collect());
            let vote_certificate =
                Some(Arc::new(Aggregate { signers, ..*create_aggregate(config, Statement::new_vote(tip)) }));
            let prevote_certificate = create_aggregate(config, Statement::new_prevote(tip));
            store.append(Write::Commit(ChainSegment { blocks, prevote_certificate, vote_certificate })).unwrap();
        }
        store.get_flusher().flush().unwrap();
    }

    pub fn commit_everywhere(&mut self, slots: RangeInclusive<u64>) {
        (0..7).for_each(|index| self.commit_blocks(NodeId(index), slots.clone()));
    }

    pub fn take_checkpoint(&mut self) -> Checkpoint {
        let save_part = |(regenerator, directory): (&Regenerator, &TempDir)| {
            let catalog = regenerator.save_catalog().unwrap();
            let bytes = fs::read(directory.path().join(catalog.get_file_length().0)).unwrap();
            (catalog, bytes)
        };
        let parts = self.regenerators.iter().zip(&self.directories).map(save_part).collect();
        let stores = self.stores.values_mut().map(|store| store.save_checkpoint(CHECKPOINT_TIME).unwrap()).collect();
        Checkpoint { node_hosts: self.node_hosts, parts, stores }
    }

    /// Deletes the stores of `lost_nodes`, and starts their replay from `checkpoint` on the hosts of `node_hosts`.
    pub fn start_replay(&mut self, checkpoint: &Checkpoint, lost_nodes: &[NodeId], node_hosts: [usize; 7]) {
        for node in lost_nodes {
            self.stores.remove(node);
            fs::remove_dir_all(self.get_directory(*node)).unwrap();
        }
        self.node_hosts = node_hosts;
        for host in BTreeSet::from_iter(lost_nodes.iter().map(|node| node_hosts[node.as_usize()])) {
            let nodes = self.list_nodes(host);
            let owners = BTreeSet::from_iter(nodes.iter().map(|node| checkpoint.node_hosts[node.as_usize()]));
            let parts = Vec::from_iter(owners.into_iter().map(|owner| {
                let (catalog, bytes) = &checkpoint.parts[owner];
                (catalog, move |root: &Path| fs::write(root.join(catalog.get_file_length().0), bytes))
            }));
            let parts = parts.iter().map(|(catalog, restore_files)| CatalogPart { catalog, restore_files });
            self.regenerators[host].start_replay(&nodes, &Vec::from_iter(parts)).unwrap();
        }
        for &node in lost_nodes {
            let (directory, paths) = (self.get_directory(node), self.connect_backup(node));
            mark_unrebuilt(&directory).unwrap();
            let checkpoint = Some(&checkpoint.stores[node.as_usize()]);
            let store = Store::open_for_replay(&directory, self.config.clone(), node, paths, checkpoint);
            self.stores.insert(node, store.unwrap());
        }
    }

    /// Takes a checkpoint, loses host 2, and starts to replay its nodes on host 0.
    pub fn lose_host(&mut self) {
        let checkpoint = self.take_checkpoint();
        self.start_replay(&checkpoint, &LOST_NODES, [0, 0, 1, 1, 0, 0, 0]);
    }

    pub fn finish_replay(&mut self, lost_nodes: &[NodeId]) {
        lost_nodes.iter().for_each(|node| self.stores.get_mut(node).unwrap().finish_replay(None).unwrap());
        self.regenerators.iter().for_each(Regenerator::finish_replay);
    }

    pub fn wait_for_regeneration(&self) {
        wait_until("the regeneration completes", || {
            self.regenerators
                .iter()
                .all(|regenerator| regenerator.check_recipes().map(|()| regenerator.is_complete()).unwrap())
        });
    }

    fn collect_contents(&self, read: impl Fn(Read) -> Result<ReadResult, StoreError>) -> Contents {
        let slots = 0..=self.chain.last().unwrap().block.slot.0;
        let chain_reads = slots.map(|slot| Read::Chain { after_slot: Slot(slot), limit: 1 + slot as u32 % 3 });
        let mut contents = Contents::default();
        for request in chain_reads.chain(self.chain.iter().map(|entry| Read::Shard(entry.payload.get_id()))) {
            match complete_read(|| read(request)) {
                ReadResult::Chain(segment) => contents.0.push(segment),
                ReadResult::Shard(shard) => contents.1.push(shard),
            }
        }
        contents
    }

    /// Returns what the model reads.
    pub fn read_store(&self, node: NodeId) -> Contents {
        self.collect_contents(|read| self.stores[&node].read(read))
    }

    pub fn read_files(&self, node: NodeId) -> Contents {
        let reader = Reader::open(&self.get_directory(node), self.config.clone(), node);
        self.collect_contents(|read| reader.read(read))
    }
}

/// Repeats `read` while it waits for a payload.
pub fn complete_read<T>(read: impl Fn() -> Result<T, StoreError>) -> T {
    let mut result = None;
    wait_until("the read completes", || result.insert(read()).as_ref().err().is_none_or(|it| !it.is_rebuild_pending()));
    result.unwrap().unwrap()
}

pub fn count_shards((_, shards): &Contents) -> u64 {
    shards.iter().flatten().count() as u64
}

/// Returns a cluster whose nodes have committed the first 50 slots, all of which are audited.
pub fn start_cluster(settings: Settings) -> Cluster {
    let mut cluster = Cluster::start(settings);
    cluster.commit_everywhere(1..=50);
    cluster.set_audited_slot(49);
    cluster
}
