//! Seven validators' stores with real shards, on several hosts in one process.

use crate::common::{create_aggregate, create_child, create_genesis};
use anyhow::{Result, ensure};
use slotsim_backend::RealBackend;
use slotsim_regeneration::{
    CatalogPart, HostRequest, HostStores, Hosts, RegenerationClient, Regenerator, SavedCatalog, mark_unrebuilt,
};
use slotsim_store::{ExternalPaths, Reader, Store, StoreError};
use slotsim_types::*;
use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};
use tempfile::TempDir;

pub const NODE_HOSTS: [usize; 7] = [0, 0, 1, 1, 2, 2, 2];
pub const LOST_NODES: [NodeId; 3] = [NodeId(4), NodeId(5), NodeId(6)];

/// What a store returns for each chain read and each shard read.
pub type Contents = (Vec<Option<ChainSegment>>, Vec<Option<Fragment>>);

#[derive(Default)]
pub struct Network {
    /// Whether host 1 does not answer.
    pub is_partitioned: AtomicBool,
    /// The payloads whose shards host 1 was asked for.
    pub requested_payload_count: AtomicUsize,
    /// While it is held, no host answers.
    pub response_lock: Mutex<()>,
    /// The threads that have asked a host.
    pub requesting_threads: Mutex<HashSet<thread::ThreadId>>,
}

struct TestHosts {
    hosts: Vec<(usize, Bitmap)>,
    source_hosts: Vec<(usize, Bitmap)>,
    files: Vec<HostStores>,
    network: Arc<Network>,
}

impl Hosts for TestHosts {
    fn list_hosts(&self) -> &[(usize, Bitmap)] {
        &self.hosts
    }

    fn list_source_hosts(&self) -> &[(usize, Bitmap)] {
        &self.source_hosts
    }

    fn get_member_count(&self) -> usize {
        self.files.len()
    }

    fn send_request(&self, host_index: usize, nodes: &Bitmap, request: &HostRequest) -> Result<Vec<u8>> {
        self.network.requesting_threads.lock().unwrap().insert(thread::current().id());
        drop(self.network.response_lock.lock());
        ensure!(host_index != 1 || !self.network.is_partitioned.load(Ordering::SeqCst), "no route");
        if let (1, HostRequest::ReadShards { payloads, .. }) = (host_index, request) {
            self.network.requested_payload_count.fetch_add(payloads.len(), Ordering::SeqCst);
        }
        self.files[host_index].answer_request(nodes, request)
    }
}

pub struct Cluster {
    pub config: Arc<Config>,
    pub stores: BTreeMap<NodeId, Store>,
    pub regenerators: Vec<Regenerator>,
    pub network: Arc<Network>,
    pub chain: Vec<(Arc<Block>, Arc<dyn EncodedPayload>)>,
    pub node_hosts: [usize; 7],
    /// The stores that moved nodes have left, with the index of their host.
    pub previous_stores: Vec<(usize, NodeId)>,
    files: Vec<HostStores>,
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
    /// Every seventh slot is empty, and every fifth a no-op. Another `payload_bytes` gives another timeline of the same run.
    pub fn start(custody_retention_slots: Option<u64>, payload_bytes: u32) -> Cluster {
        Cluster::start_on_hosts(NODE_HOSTS, custody_retention_slots, payload_bytes)
    }

    pub fn start_on_hosts(node_hosts: [usize; 7], custody_retention_slots: Option<u64>, payload_bytes: u32) -> Cluster {
        let config =
            Arc::new(Config { custody_retention_slots, max_payload_bytes: 100_000, ..Config::new_uniform(7, 1) });
        let backend = Arc::new(RealBackend::from_seed(config.clone()).unwrap());
        let (state, mut parent, mut chain) = (backend.create_genesis_state(), create_genesis(&config), Vec::new());
        for slot in (1..=60).filter(|slot| slot % 7 != 0).map(Slot) {
            let payload = backend.build_payload(&*state, slot, config.get_builder_id(0), payload_bytes, &[]);
            parent = create_child(&config, &parent, payload.get_id(), parent.slot.0 % 5 != 0);
            chain.push((parent.clone(), payload));
        }
        let directories = Vec::from_iter((0..=node_hosts[6]).map(|_| tempfile::tempdir().unwrap()));
        let roots = directories.iter().map(|directory| directory.path().to_owned());
        let files = Vec::from_iter(roots.map(|root| {
            let moved_stores =
                Vec::from_iter((0..7).map(NodeId).map(|node| (node, root.join(format!("{node}.moved")))));
            HostStores::new(&root.clone(), config.clone(), move |node| root.join(node.to_string()))
                .with_moved_stores(move || Ok(moved_stores.iter().filter(|it| it.1.exists()).cloned().collect()))
        }));
        let regenerators =
            files.iter().map(|files| Regenerator::start(files.clone(), backend.clone()).unwrap()).collect();
        let (stores, network, previous_stores) = Default::default();
        let mut cluster =
            Cluster { config, stores, regenerators, network, chain, node_hosts, previous_stores, files, directories };
        for (host_index, regenerator) in cluster.regenerators.iter().enumerate() {
            regenerator.restart_from_stores(cluster.create_hosts(0..7), &cluster.list_nodes(host_index)).unwrap();
        }
        (0..7).for_each(|index| cluster.open_store(NodeId(index)));
        cluster
    }

    pub fn list_nodes(&self, host_index: usize) -> Vec<NodeId> {
        self.config.iter_validators().filter(|node| self.node_hosts[node.as_usize()] == host_index).collect()
    }

    pub fn create_hosts(&self, nodes: impl Iterator<Item = u32>) -> Arc<dyn Hosts> {
        let mut hosts = BTreeMap::<usize, Bitmap>::new();
        nodes.for_each(|index| _ = hosts.entry(self.node_hosts[index as usize]).or_default().insert(NodeId(index)));
        let mut source_hosts = hosts.clone();
        self.previous_stores.iter().for_each(|&(host, node)| _ = source_hosts.entry(host).or_default().insert(node));
        Arc::new(TestHosts {
            hosts: hosts.into_iter().collect(),
            source_hosts: source_hosts.into_iter().collect(),
            files: self.files.clone(),
            network: self.network.clone(),
        })
    }

    pub fn get_root(&self, node: NodeId) -> &Path {
        self.directories[self.node_hosts[node.as_usize()]].path()
    }

    pub fn get_directory(&self, node: NodeId) -> PathBuf {
        self.get_root(node).join(node.to_string())
    }

    pub fn connect_backup(&self, node: NodeId) -> ExternalPaths {
        let backup = RegenerationClient::connect(self.get_root(node)).unwrap().into_backup(node).unwrap();
        ExternalPaths { backup: Some(backup), ..Default::default() }
    }

    pub fn open_store(&mut self, node: NodeId) {
        let result =
            Store::open_audited(&self.get_directory(node), self.config.clone(), node, self.connect_backup(node));
        self.stores.insert(node, result.unwrap().0);
    }

    /// Commits the blocks of `slots`. Each node has its own commit boundaries and signers, and gets no shard of one slot.
    pub fn commit_blocks(&mut self, node: NodeId, slots: std::ops::RangeInclusive<u64>) {
        let (config, store) = (&self.config, self.stores.get_mut(&node).unwrap());
        let chain = Vec::from_iter(self.chain.iter().filter(|(block, _)| slots.contains(&block.slot.0)));
        for commit in chain.chunks(1 + node.as_usize() % 3) {
            for (_, payload) in commit.iter().filter(|(block, _)| block.slot.0 != 27 + u64::from(node.0)) {
                store.append(Write::Shard(payload.get_shard(node))).unwrap();
            }
            let blocks = Vec::from_iter(commit.iter().map(|(block, _)| block.clone()));
            let (tip, signers) =
                (blocks.last().unwrap().get_ref(), config.iter_validators().filter(|&it| it != node).collect());
            let vote_certificate =
                Some(Arc::new(Aggregate { signers, ..*create_aggregate(config, Statement::new_vote(tip)) }));
            let prevote_certificate = create_aggregate(config, Statement::new_prevote(tip));
            store.append(Write::Commit(ChainSegment { blocks, prevote_certificate, vote_certificate })).unwrap();
        }
        store.get_flusher().flush().unwrap();
    }

    pub fn commit_everywhere(&mut self, slots: std::ops::RangeInclusive<u64>) {
        (0..7).for_each(|index| self.commit_blocks(NodeId(index), slots.clone()));
    }

    pub fn save_catalog(&self, host_index: usize) -> SavedCatalog {
        let mut catalog = self.regenerators[host_index].save_catalog(ProtocolTime::from_nanos(1)).unwrap();
        assert!(self.regenerators[host_index].add_spare_shards(&mut catalog).unwrap());
        catalog
    }

    /// Takes a checkpoint, loses host 2, and starts to replay its nodes on host 0.
    pub fn lose_host(&mut self) {
        let catalogs =
            [0, 2].map(|host_index| self.regenerators[host_index].save_catalog(ProtocolTime::from_nanos(1)).unwrap());
        self.lose_host_at_checkpoint(&catalogs);
    }

    /// `catalogs` are those of hosts 0 and 2.
    pub fn lose_host_at_checkpoint(&mut self, catalogs: &[SavedCatalog; 2]) {
        let checkpoints = LOST_NODES
            .map(|node| self.stores.remove(&node).unwrap().save_checkpoint(ProtocolTime::from_nanos(1)).unwrap());
        LOST_NODES.iter().for_each(|node| self.node_hosts[node.as_usize()] = 0);
        let restore_files = |target: &Path| {
            let copy_file = |(name, _)| fs::copy(self.directories[2].path().join(&name), target.join(&name)).map(drop);
            catalogs[1].list_file_lengths().into_iter().try_for_each(copy_file)
        };
        let parts = catalogs.each_ref().map(|catalog| CatalogPart { catalog, restore_files: &restore_files });
        self.regenerators[0].start_replay(self.create_hosts(0..7), &self.list_nodes(0), &parts).unwrap();
        fs::remove_dir_all(&self.directories[2]).unwrap();
        for (node, checkpoint) in LOST_NODES.into_iter().zip(&checkpoints) {
            let (directory, paths) = (self.get_directory(node), self.connect_backup(node));
            mark_unrebuilt(&directory).unwrap();
            let store = Store::open_for_replay(&directory, self.config.clone(), node, paths, Some(checkpoint));
            self.stores.insert(node, store.unwrap());
        }
    }

    pub fn finish_replay(&mut self) {
        LOST_NODES.iter().for_each(|node| self.stores.get_mut(node).unwrap().finish_replay(None).unwrap());
        self.regenerators[0].finish_replay();
    }

    fn collect_contents(&self, read: impl Fn(Read) -> Result<ReadResult, StoreError>) -> Contents {
        let chain_reads = (0..=60).map(|slot| Read::Chain { after_slot: Slot(slot), limit: 1 + slot as u32 % 3 });
        let mut contents = Contents::default();
        for request in chain_reads.chain(self.chain.iter().map(|(block, _)| Read::Shard(block.get_payload_id()))) {
            wait_until("the read completes", || {
                match read(request) {
                    Ok(ReadResult::Chain(segment)) => contents.0.push(segment),
                    Ok(ReadResult::Shard(shard)) => contents.1.push(shard),
                    Err(error) if error.is_rebuild_pending() => return false,
                    Err(error) => panic!("{request:?} failed: {error}"),
                }
                true
            });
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
