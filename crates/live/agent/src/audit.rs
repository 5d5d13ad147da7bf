//! Gives the checker read access to the nodes' stores.

mod node_failure;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use backon::{BlockingRetryable, ConstantBuilder};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rayon::prelude::*;
use slotsim_control::layout::{Durability, Layout, iter_nodes, read_number, write_number};
use slotsim_regeneration::{LackingShards, RegenerationClient, is_unrebuilt};
use slotsim_results::{Audit, DiskTime, RunDirectory, find_chain_end};
use slotsim_store::{Reader, StoreError};
use slotsim_types::{Bitmap, ChainSegment, Config, Fragment, NodeId, PayloadId, ProtocolTime, Slot};

use self::node_failure::NodeFailureDetector;

/// Holds an upper bound of the slot in a corrupt `audited-slot.json` that was replaced. Validators do not read it.
const RELEASE_BOUND_FILE: &str = "release-bound.json";

/// A failed read of a store or an event log is repeated for 3 s.
pub const READ_RETRIES: ConstantBuilder =
    ConstantBuilder::new().with_delay(Duration::from_millis(50)).with_max_times(60);

/// A thread takes at least this many nodes, which outweighs the cost of waking it.
pub(crate) const MIN_TASK_NODE_COUNT: usize = 32;

/// Fails if the directory at `path` was moved or unmounted, which makes every file in it appear absent.
pub fn check_directory(path: &Path) -> io::Result<()> {
    let result = path.metadata().map(drop);
    result.map_err(|error| io::Error::other(format!("cannot access {}: {error}", path.display())))
}

/// Where a store is searched for a shard.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum ShardSearch {
    Archive,
    ArchiveAndLog,
    /// Like `Archive`, and the store must be readable even if its node has failed.
    RequiredArchive,
    /// The archive from before the first disk fault at or after this time.
    UndoArchive(ProtocolTime),
}

/// The validators that have a shard of one payload.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ShardHolders {
    /// After the first audit of the payload, it includes those that hold their shard only in the model.
    pub holders: Bitmap,
    /// Those of `holders` that have no file.
    pub fileless: Bitmap,
    /// Before that audit: those that hold their shard in the model, and whose files have lost it.
    pub lost: Bitmap,
}

/// Reads the stores of a run, whether their nodes are up or down. Corrupt data counts as absent. So does data that
/// cannot be read, after which [`Stores::check_access`] fails unless that node has failed and is down.
pub trait Stores: Send + Sync {
    fn read_chain(&self, node: NodeId, after_slot: Slot, limit: u32) -> Option<ChainSegment>;

    /// Like [`Stores::read_chain`], before the disk faults from `time` on.
    fn read_earlier_chain(
        &self,
        node: NodeId,
        after_slot: Slot,
        limit: u32,
        _time: ProtocolTime,
    ) -> Option<ChainSegment> {
        self.read_chain(node, after_slot, limit)
    }

    /// Returns for each of `payloads` those of `validators` that hold their shard. Each store is read once.
    fn list_holders(&self, validators: &Bitmap, payloads: &[PayloadId], search: ShardSearch) -> Vec<Bitmap>;

    /// Like [`Stores::list_holders`], for the checker, which has audited the payloads up to `audited_slot`.
    fn audit_holders(
        &self,
        validators: &Bitmap,
        payloads: &[PayloadId],
        search: ShardSearch,
        _audited_slot: Slot,
    ) -> Vec<ShardHolders> {
        let lists = self.list_holders(validators, payloads, search).into_iter();
        lists.map(|holders| ShardHolders { holders, ..ShardHolders::default() }).collect()
    }

    fn filter_holders(&self, validators: &Bitmap, payload: PayloadId, search: ShardSearch) -> Bitmap {
        self.list_holders(validators, &[payload], search).pop().unwrap_or_default()
    }

    fn read_shards(&self, validators: &Bitmap, payload: PayloadId) -> Vec<(NodeId, Fragment)>;

    /// Returns the certified snapshot of each of `validators` that has one.
    fn list_snapshots(&self, validators: &Bitmap) -> Vec<PayloadId>;

    /// See [`Audit::release_shards`].
    fn release_shards(&self, audited_slot: Slot) -> io::Result<()>;

    /// See [`Audit::get_released_slot`].
    fn get_released_slot(&self) -> Slot;

    /// Returns the nodes of the hosts that a request did not reach since the previous call.
    fn take_unread_nodes(&self) -> Bitmap {
        Bitmap::default()
    }

    /// See [`Audit::repeat_writes`].
    fn repeat_writes(&self) {}

    /// See [`Audit::take_fileless_holders`].
    fn take_fileless_holders(&self) -> BTreeMap<Slot, Bitmap> {
        BTreeMap::new()
    }

    /// See [`Audit::list_damaged_nodes`].
    fn list_damaged_nodes(&self) -> Vec<(u32, Bitmap)> {
        Vec::new()
    }

    /// Undoes the effect of earlier reads on `check_access` and `take_unread_nodes`, because the caller repeats them.
    fn forget_failed_reads(&self) {}

    /// Declares that no further slot will record the loss of a host, so that a read of a newly lost one is abandoned.
    fn start_final_audit(&self) {}

    /// Allows reads to use every core of this machine. It is off while nodes run there on the wall clock.
    fn set_parallel(&self, is_parallel: bool);

    /// Fails once a read was abandoned, so that its result says nothing about the stores.
    fn check_access(&self) -> io::Result<()>;
}

/// Stores in this machine's file system.
pub struct LocalStores {
    readers: Arc<[Reader]>,
    /// Indexed by node: the run directory of its host, and the directory of its store.
    directories: Arc<[(PathBuf, PathBuf)]>,
    /// Indexed by node. Empty if every store must be readable.
    failure_detectors: Arc<[NodeFailureDetector]>,
    audited_slot_paths: BTreeSet<PathBuf>,
    /// It is verified after the directory of an audited slot has been pinned.
    run_directory: Option<RunDirectory>,
    retention_slot_count: Option<u64>,
    is_parallel: AtomicBool,
    is_corrupt_shard_an_error: bool,
    /// The error of the first read that was abandoned.
    failure: Mutex<Option<String>>,
}

impl LocalStores {
    /// `get_layout` returns the directory that holds a node.
    pub fn open<'a>(config: &Arc<Config>, get_layout: impl Fn(NodeId) -> &'a Layout) -> LocalStores {
        let open_reader = |node| {
            Reader::open(&get_layout(node).get_node_arguments(config, node).data_directory, config.clone(), node)
        };
        let create_detector =
            |node| NodeFailureDetector::new(get_layout(node).get_node_arguments(config, node).event_log);
        let get_directories = |node| {
            (get_layout(node).get_root().into(), get_layout(node).get_node_arguments(config, node).data_directory)
        };
        LocalStores {
            directories: iter_nodes(config).map(get_directories).collect(),
            readers: iter_nodes(config).map(open_reader).collect(),
            failure_detectors: iter_nodes(config).map(create_detector).collect(),
            audited_slot_paths: iter_nodes(config).map(|node| get_layout(node).get_audited_slot_path()).collect(),
            run_directory: None,
            retention_slot_count: config.custody_retention_slots,
            is_parallel: AtomicBool::new(true),
            is_corrupt_shard_an_error: false,
            failure: Mutex::default(),
        }
    }

    /// Makes the unreadable store of a failed node an error too.
    pub fn require_every_store(self) -> LocalStores {
        LocalStores { failure_detectors: Arc::default(), ..self }
    }

    /// Makes a shard that fails its checksum an error, and not an absent one.
    pub fn require_intact_shards(self) -> LocalStores {
        LocalStores { is_corrupt_shard_an_error: true, ..self }
    }

    /// Makes a write fail if another run has taken the path of `directory`, which holds the stores.
    pub fn require_run_directory(self, directory: &RunDirectory) -> LocalStores {
        LocalStores { run_directory: Some(directory.clone()), ..self }
    }

    /// Returns a handle of the same stores, whose [`Stores::check_access`] covers only its own reads.
    pub fn create_handle(&self) -> LocalStores {
        LocalStores {
            readers: self.readers.clone(),
            directories: self.directories.clone(),
            failure_detectors: self.failure_detectors.clone(),
            audited_slot_paths: self.audited_slot_paths.clone(),
            run_directory: self.run_directory.clone(),
            retention_slot_count: self.retention_slot_count,
            is_parallel: self.is_parallel.load(Ordering::Relaxed).into(),
            is_corrupt_shard_an_error: self.is_corrupt_shard_an_error,
            failure: Mutex::default(),
        }
    }

    fn read_store<T, E: Display>(&self, node: NodeId, read: impl Fn(&Reader) -> Result<Option<T>, E>) -> Option<T> {
        let has_failed = || self.failure_detectors.get(node.as_usize()).is_some_and(NodeFailureDetector::has_failed);
        self.read_required_store(node, |reader| {
            read(reader).or_else(|error| if has_failed() { Ok(None) } else { Err(error) })
        })
    }

    /// Repeats `read` on the store of `node` while it fails, and records its last error.
    fn read_required_store<T, E: Display>(
        &self,
        node: NodeId,
        read: impl Fn(&Reader) -> Result<Option<T>, E>,
    ) -> Option<T> {
        let reader = self.readers.get(node.as_usize())?;
        let result = (|| read(reader)).retry(READ_RETRIES).when(|_| self.failure.lock().is_none()).call();
        result.inspect_err(|error| _ = self.failure.lock().get_or_insert(error.to_string())).ok()?
    }

    /// Returns `None` if the files of `node` are the only source, as on the wall clock or after the run.
    fn connect_regenerator(&self, node: NodeId) -> anyhow::Result<Option<RegenerationClient>> {
        let (run_directory, data_directory) = &self.directories[node.as_usize()];
        let client = RegenerationClient::connect(run_directory).ok();
        let is_incomplete =
            is_unrebuilt(data_directory) && client.as_ref().map_or(Ok(true), RegenerationClient::is_replaying)?;
        anyhow::ensure!(
            !is_incomplete,
            "{} is not regenerated yet; `slotsim resume` completes it",
            data_directory.display()
        );
        Ok(client)
    }

    fn attach_backup(&self, node: NodeId, reader: &Reader) -> anyhow::Result<Reader> {
        let backup = self.connect_regenerator(node)?.map(|client| client.into_backup(node)).transpose()?;
        Ok(reader.attach_backup(backup))
    }

    /// Sends `query` to the regenerator of the host with the stores of `validators`, if it has one.
    fn query_regenerator<T>(
        &self,
        validators: &Bitmap,
        query: impl Fn(RegenerationClient) -> io::Result<T>,
    ) -> Option<T> {
        // All stores of a running host have one regenerator, which only an unrebuilt store requires.
        let directories = validators.iter().filter_map(|node| Some((node, &self.directories.get(node.as_usize())?.1)));
        let (node, _) = directories.max_by_key(|(_, directory)| is_unrebuilt(directory))?;
        self.read_required_store(node, |_| anyhow::Ok(self.connect_regenerator(node)?.map(&query).transpose()?))
    }

    /// Applies [`LocalStores::require_intact_shards`] to a shard that a read has not found.
    fn check_absent_shard(&self, validator: NodeId, payload: PayloadId) {
        if self.is_corrupt_shard_an_error
            && self.read_required_store(validator, |reader| reader.has_corrupt_shard(payload.slot).map(Some))
                == Some(true)
        {
            let (slot, directory) = (payload.slot, self.directories[validator.as_usize()].1.display());
            let message =
                format!("the disk has corrupted the shard of slot {slot} in {directory}: it fails its checksum");
            self.failure.lock().get_or_insert(message);
        }
    }

    /// Returns for each of `payloads` whether `validator` has its shard.
    fn verify_shards(&self, validator: NodeId, payloads: &[PayloadId], search: ShardSearch) -> Option<Vec<bool>> {
        let read = |reader: &Reader| {
            let mut flags = reader.verify_shards(payloads)?;
            for (is_held, &payload) in flags.iter_mut().zip(payloads) {
                if !*is_held && matches!(search, ShardSearch::ArchiveAndLog | ShardSearch::UndoArchive(_)) {
                    *is_held = reader.read_logged_shard(payload)?.is_some();
                }
                if !*is_held {
                    self.check_absent_shard(validator, payload);
                }
            }
            Ok::<_, StoreError>(Some(flags))
        };
        match search {
            ShardSearch::RequiredArchive => self.read_required_store(validator, read),
            ShardSearch::UndoArchive(time) => {
                self.read_store(validator, |reader| reader.open_undo_readers(time)?.first().map_or(Ok(None), read))
            }
            _ => self.read_store(validator, read),
        }
    }

    /// Returns the highest slot that has left the custody of any store, and so bounds what they can have deleted.
    fn find_last_deletable_slot(&self) -> Option<Slot> {
        let slot_count = self.retention_slot_count?;
        let find_slot = |node| {
            let custody = self.read_store(node, |reader| reader.read_snapshot_custody().map(Some))?;
            let snapshot_slot = custody.certificate.as_ref()?.snapshot.slot;
            let tip_slot = find_chain_end(snapshot_slot, |slot, limit| self.read_chain(node, slot, limit));
            Some(custody.get_custody_start(tip_slot, slot_count) - 1)
        };
        (0..self.readers.len() as u32).map(NodeId).filter_map(find_slot).max()
    }

    fn map_validators<T: Send>(&self, validators: &Bitmap, read: impl Fn(NodeId) -> Option<T> + Send + Sync) -> Vec<T> {
        match self.is_parallel.load(Ordering::Relaxed) {
            true => Vec::from_iter(validators.iter())
                .into_par_iter()
                .with_min_len(MIN_TASK_NODE_COUNT)
                .filter_map(read)
                .collect(),
            false => validators.iter().filter_map(read).collect(),
        }
    }
}

impl Stores for LocalStores {
    fn read_chain(&self, node: NodeId, after_slot: Slot, limit: u32) -> Option<ChainSegment> {
        self.read_store(node, |reader| anyhow::Ok(self.attach_backup(node, reader)?.read_chain(after_slot, limit)?))
    }

    fn read_earlier_chain(
        &self,
        node: NodeId,
        after_slot: Slot,
        limit: u32,
        time: ProtocolTime,
    ) -> Option<ChainSegment> {
        match self.read_store(node, |reader| reader.open_undo_readers(time).map(|readers| readers.into_iter().next())) {
            Some(reader) => self.read_store(node, |_| reader.read_chain(after_slot, limit)),
            None => self.read_chain(node, after_slot, limit),
        }
    }

    fn list_holders(&self, validators: &Bitmap, payloads: &[PayloadId], search: ShardSearch) -> Vec<Bitmap> {
        self.audit_holders(validators, payloads, search, Slot::GENESIS).into_iter().map(|it| it.holders).collect()
    }

    fn audit_holders(
        &self,
        validators: &Bitmap,
        payloads: &[PayloadId],
        search: ShardSearch,
        audited_slot: Slot,
    ) -> Vec<ShardHolders> {
        let flags = self.map_validators(validators, |node| Some((node, self.verify_shards(node, payloads, search)?)));
        let collect_holders = |(index, &payload): (usize, &PayloadId)| {
            let mut holders = Bitmap::from_iter(flags.iter().filter(|(_, flags)| flags[index]).map(|(node, _)| *node));
            let lacking = validators.subtract(&holders);
            // The first audit of each payload tells the host which shards it may restore from now on.
            let is_report_due = lacking.is_empty() && audited_slot > Slot::GENESIS && payload.slot > audited_slot;
            let host_nodes = if is_report_due { holders.iter().take(1).collect() } else { lacking.clone() };
            let query =
                |client: RegenerationClient| client.report_lacking_shards(lacking.clone(), payload, audited_slot);
            let LackingShards { regenerable, unaudited } =
                self.query_regenerator(&host_nodes, query).unwrap_or_default();
            holders.union_with(&regenerable);
            ShardHolders { holders, fileless: regenerable, lost: unaudited }
        };
        payloads.iter().enumerate().map(collect_holders).collect()
    }

    /// It reads only files. If one lacks an audited shard, it waits until the host has restored that.
    fn read_shards(&self, validators: &Bitmap, payload: PayloadId) -> Vec<(NodeId, Fragment)> {
        let read_own_shard = |reader: &Reader| match reader.read_stored_shard(payload)? {
            None => reader.read_logged_shard(payload),
            shard => Ok(shard),
        };
        let mut shards =
            self.map_validators(validators, |node| Some((node, self.read_required_store(node, read_own_shard)?)));
        let lacking = validators.subtract(&shards.iter().map(|(node, _)| *node).collect());
        lacking.iter().for_each(|node| self.check_absent_shard(node, payload));
        self.query_regenerator(&lacking, |client| client.restore_shards(lacking.clone(), payload));
        let read_shard = |node| {
            let shard = self.read_required_store(node, read_own_shard);
            // Only `ShardSearch::UndoArchive` names such a holder.
            let read_undo_shard = |reader: &Reader| {
                let readers = reader.open_undo_readers(ProtocolTime::MIN)?;
                readers.iter().find_map(|reader| read_own_shard(reader).transpose()).transpose()
            };
            Some((node, shard.or_else(|| self.read_required_store(node, read_undo_shard))?))
        };
        shards.extend(self.map_validators(&lacking, read_shard));
        shards
    }

    fn list_snapshots(&self, validators: &Bitmap) -> Vec<PayloadId> {
        self.map_validators(validators, |node| {
            Some(self.read_store(node, |reader| reader.read_snapshot_custody().map(Some))?.certificate?.snapshot)
        })
    }

    fn release_shards(&self, audited_slot: Slot) -> io::Result<()> {
        let stored_slots = self.audited_slot_paths.iter().filter_map(|path| read_number(path).ok()??.try_into().ok());
        let (slot, released_slot) = (stored_slots.map(Slot).fold(audited_slot, Slot::max), self.get_released_slot());
        let write_files = |path: &Path| {
            if released_slot > slot {
                write_number(&path.with_file_name(RELEASE_BOUND_FILE), released_slot.0 as i64, Durability::Synced)?;
            }
            write_number(path, slot.0 as i64, Durability::Synced)
        };
        self.audited_slot_paths.iter().try_for_each(|path| {
            let write_pinned_files = || {
                let directory = slotsim_files::PinnedDirectory::open(&path.with_file_name("."))?;
                self.run_directory.iter().try_for_each(RunDirectory::verify_identity)?;
                write_files(&directory.get_path().join(path.file_name().unwrap_or_default()))
            };
            let describe_error =
                |error: anyhow::Error| format!("cannot write {}: {}", path.display(), error.root_cause());
            write_pinned_files().map_err(|error| io::Error::other(describe_error(error)))
        })
    }

    fn get_released_slot(&self) -> Slot {
        let read_slot = |path: PathBuf| match read_number(&path) {
            Ok(number) => number?.try_into().ok().map(Slot),
            Err(_) => self.find_last_deletable_slot(),
        };
        let paths = self.audited_slot_paths.iter().flat_map(|it| [it.clone(), it.with_file_name(RELEASE_BOUND_FILE)]);
        paths.filter_map(read_slot).max().unwrap_or_default()
    }

    fn forget_failed_reads(&self) {
        *self.failure.lock() = None;
    }

    fn set_parallel(&self, is_parallel: bool) {
        self.is_parallel.store(is_parallel, Ordering::Relaxed);
    }

    fn check_access(&self) -> io::Result<()> {
        self.audited_slot_paths.iter().filter_map(|path| path.parent()).try_for_each(check_directory)?;
        self.failure.lock().as_ref().map_or(Ok(()), |failure| Err(io::Error::other(failure.clone())))
    }
}

/// Adapts [`Stores`] to the checker, which reads one shard at a time.
#[derive(Clone)]
pub struct StoreAudit {
    config: Arc<Config>,
    pub stores: Arc<dyn Stores>,
    /// The reading of the run's clock when the check of the open slot began; `None` if the clock is not running.
    pub clock_time: Option<ProtocolTime>,
    /// Increases with each read and each checked slot, which tells a slow check from one that hangs.
    pub step_count: Arc<AtomicU64>,
    /// See [`Audit::set_audited_time`].
    audited_time: Option<ProtocolTime>,
    /// The payload of the latest call of `get_shard_holders`, its holders, and the shards that were read ahead.
    payload: Option<PayloadId>,
    holders: Bitmap,
    shards: HashMap<NodeId, Fragment>,
    /// In a result of `create_payload_audits`: its payload, and the validators whose archives have it.
    archive_holders: Option<(PayloadId, Bitmap)>,
}

impl StoreAudit {
    pub fn new(config: &Arc<Config>, stores: Arc<dyn Stores>) -> StoreAudit {
        StoreAudit {
            config: config.clone(),
            stores,
            clock_time: None,
            step_count: Arc::default(),
            audited_time: None,
            payload: None,
            holders: Bitmap::default(),
            shards: HashMap::new(),
            archive_holders: None,
        }
    }

    pub fn count_step(&self) {
        self.step_count.fetch_add(1, Ordering::Relaxed);
    }
}

impl Audit for StoreAudit {
    fn read_chain(&mut self, node: NodeId, after_slot: Slot, limit: u32) -> Option<ChainSegment> {
        self.count_step();
        match self.audited_time {
            Some(time) => self.stores.read_earlier_chain(node, after_slot, limit, time),
            None => self.stores.read_chain(node, after_slot, limit),
        }
    }

    fn set_audited_time(&mut self, time: Option<ProtocolTime>) {
        self.audited_time = time;
    }

    fn repeat_writes(&mut self) {
        self.stores.repeat_writes();
    }

    fn take_fileless_holders(&mut self) -> BTreeMap<Slot, Bitmap> {
        self.stores.take_fileless_holders()
    }

    fn list_damaged_nodes(&mut self) -> Vec<(u32, Bitmap)> {
        self.stores.list_damaged_nodes()
    }

    /// A validator that has not saved the slot has its shard only in its log. Logs are slow to search, so they are left
    /// out once the archives alone show W holders beyond any third (P3). A shortage counts only if every store is readable.
    fn get_shard_holders(&mut self, payload: PayloadId) -> Bitmap {
        self.count_step();
        let mut holders = match self.archive_holders.take_if(|(id, _)| *id == payload) {
            Some((_, holders)) => holders,
            None => self.stores.filter_holders(&self.config.iter_validators().collect(), payload, ShardSearch::Archive),
        };
        let undo_search = self.audited_time.map(ShardSearch::UndoArchive);
        for search in [ShardSearch::ArchiveAndLog, ShardSearch::RequiredArchive].into_iter().chain(undo_search) {
            if self.config.sum_stake(&holders) < self.config.get_holder_threshold() + self.config.get_total_stake() / 3
            {
                let others = self.config.iter_validators().filter(|&validator| !holders.contains(validator)).collect();
                holders.union_with(&self.stores.filter_holders(&others, payload, search));
            }
        }
        (self.payload, self.holders) = (Some(payload), holders.clone());
        self.shards.clear();
        holders
    }

    fn create_payload_audits(&mut self, payloads: &[PayloadId]) -> Option<Vec<Box<dyn Audit + Send>>> {
        (self.payload, self.shards) = Default::default();
        let validators = self.config.iter_validators().collect();
        // An abandoned read returns no holders.
        let mut holders = self.stores.list_holders(&validators, payloads, ShardSearch::Archive).into_iter();
        let create_audit = |&payload| -> Box<dyn Audit + Send> {
            Box::new(StoreAudit {
                archive_holders: Some((payload, holders.next().unwrap_or_default())),
                ..self.clone()
            })
        };
        Some(payloads.iter().map(create_audit).collect())
    }

    fn filter_shard_holders(&mut self, validators: &Bitmap, payload: PayloadId) -> Bitmap {
        self.count_step();
        self.stores.filter_holders(validators, payload, ShardSearch::Archive)
    }

    fn filter_working_set_holders(&mut self, validators: &Bitmap, payload: PayloadId) -> Bitmap {
        self.count_step();
        self.stores.filter_holders(validators, payload, ShardSearch::ArchiveAndLog)
    }

    fn get_disk_time(&self) -> DiskTime {
        DiskTime::Ahead(self.clock_time)
    }

    fn list_chain_ends(&mut self, starts: &[(NodeId, Slot)]) -> Vec<Slot> {
        let stores = &self.stores;
        let find_end =
            |&(node, slot)| find_chain_end(slot, |after_slot, limit| stores.read_chain(node, after_slot, limit));
        starts.par_iter().map(find_end).collect()
    }

    fn check_access(&self) -> io::Result<()> {
        self.stores.check_access()
    }

    fn release_shards(&mut self, audited_slot: Slot) -> io::Result<()> {
        self.stores.release_shards(audited_slot)
    }

    fn get_released_slot(&mut self) -> Slot {
        self.stores.get_released_slot()
    }

    fn take_unread_nodes(&mut self) -> Option<Bitmap> {
        Some(self.stores.take_unread_nodes())
    }

    fn list_snapshots(&mut self) -> Vec<PayloadId> {
        self.stores.list_snapshots(&self.config.iter_validators().collect())
    }

    /// A rebuild reads W consecutive holders, so they are read together. One at a time, each costs a round trip.
    fn read_shard(&mut self, validator: NodeId, payload: PayloadId) -> Option<Fragment> {
        if self.payload.replace(payload) != Some(payload) {
            (self.holders, self.shards) = Default::default();
        }
        if !self.shards.contains_key(&validator) {
            let (later, earlier): (Vec<_>, Vec<_>) = self.holders.iter().partition(|&holder| holder > validator);
            let validators = [validator].into_iter().chain(later).chain(earlier);
            let validators = validators.take(self.config.get_sufficient_holder_count()).collect();
            self.shards = self.stores.read_shards(&validators, payload).into_iter().collect();
        }
        self.shards.remove(&validator)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use slotsim_node::{EventLogWriter, LogEntry, LogItem};
    use slotsim_results::{FailureKind, Measurement};
    use slotsim_types::{Aggregate, SnapshotCertificate, SnapshotWrite, Write};

    use super::*;

    #[test]
    fn unreadable_store_of_a_failed_node_is_an_error_only_if_too_few_holders_remain() {
        let (directory, config) = (tempfile::tempdir().unwrap(), Arc::new(Config::new_uniform(4, 1)));
        let layout = Layout::new(directory.path()).unwrap();
        let arguments = layout.get_node_arguments(&config, NodeId(0));
        std::fs::create_dir_all(layout.get_node_directory(&config, NodeId(0))).unwrap();
        std::fs::write(arguments.data_directory, "").unwrap();
        let failure = Measurement::UnplannedFailure {
            kind: FailureKind::NodeExit,
            node: Some(NodeId(0)),
            host: None,
            wall_time_lost: 0,
        };
        let mut log = EventLogWriter::open(&arguments.event_log).unwrap();
        log.append_entry(&LogEntry { time: ProtocolTime::ZERO, item: LogItem::Measurement(failure) });
        log.write_frames().unwrap();

        let mut audit = StoreAudit::new(&config, Arc::new(LocalStores::open(&config, |_| &layout)));
        let payload = PayloadId { slot: Slot(1), commitment: Default::default(), length: 1 };
        assert!(audit.filter_working_set_holders(&config.iter_validators().collect(), payload).is_empty());
        audit.check_access().unwrap();
        assert!(audit.get_shard_holders(payload).is_empty());
        assert!(audit.check_access().unwrap_err().to_string().contains("validator-0"));

        let mut audit = StoreAudit::new(&config, Arc::new(LocalStores::open(&config, |_| &layout)));
        assert!(audit.read_shard(NodeId(0), payload).is_none());
        audit.check_access().expect_err("the unreadable shard of a holder counts as absent");
    }

    #[test]
    fn audited_slot_is_synced_before_it_releases_a_shard() {
        let (directory, config) = (tempfile::tempdir().unwrap(), Arc::new(Config::new_uniform(4, 1)));
        let layout = Layout::new(directory.path()).unwrap();
        let stores = LocalStores::open(&config, |_| &layout);
        stores.release_shards(Slot(10)).unwrap();
        // This device accepts a write and fails the sync.
        std::os::unix::fs::symlink("/dev/null", layout.get_audited_slot_path().with_added_extension("tmp")).unwrap();
        stores.release_shards(Slot(20)).unwrap_err();
        assert_eq!(stores.get_released_slot(), Slot(10));
    }

    #[test]
    fn empty_audited_slot_file_counts_only_slots_out_of_custody_as_released() {
        let config = Arc::new(Config { custody_retention_slots: Some(32), ..Config::new_uniform(4, 1) });
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        let data_directory = layout.get_node_arguments(&config, NodeId(2)).data_directory;
        let (mut store, _) = slotsim_store::Store::open(&data_directory, config.clone(), NodeId(2)).unwrap();
        let snapshot = PayloadId { slot: Slot(64), commitment: Default::default(), length: 1 };
        let aggregate = Arc::new(Aggregate::new_genesis_certificate(Default::default()));
        let certificate = SnapshotCertificate { snapshot, aggregate };
        store.append(Write::Snapshot(SnapshotWrite::Certificate(certificate.into()))).unwrap();
        let stores = LocalStores::open(&config, |_| &layout);
        stores.release_shards(Slot(10)).unwrap();
        assert_eq!(stores.get_released_slot(), Slot(10));
        std::fs::write(layout.get_audited_slot_path(), "").unwrap();
        stores.release_shards(Slot(10)).unwrap();
        assert_eq!(stores.get_released_slot(), Slot(30));
        assert_eq!(LocalStores::open(&config, |_| &layout).get_released_slot(), Slot(30));
        assert_eq!(read_number(&layout.get_audited_slot_path()).unwrap(), Some(10), "unaudited shards are released");
    }

    #[test]
    fn corrupt_audited_slot_releases_no_unaudited_shard() {
        let (directory, config) = (tempfile::tempdir().unwrap(), Arc::new(Config::new_uniform(4, 1)));
        let layout = Layout::new(directory.path()).unwrap();
        let stores = LocalStores::open(&config, |_| &layout);
        stores.release_shards(Slot(100)).unwrap();
        assert_eq!(stores.get_released_slot(), Slot(100));
        let text = std::fs::read_to_string(layout.get_audited_slot_path()).unwrap();
        std::fs::write(layout.get_audited_slot_path(), text.replacen("100", "900", 1)).unwrap();
        assert!(stores.get_released_slot() <= Slot(100), "a flipped bit has raised the audited slot");
    }

    #[test]
    fn only_data_that_a_successful_read_lacks_is_absent() {
        let (directory, config) = (tempfile::tempdir().unwrap(), Arc::new(Config::new_uniform(4, 1)));
        let layout = Layout::new(directory.path()).unwrap();
        let stores = LocalStores::open(&config, |_| &layout);
        let result = Cell::new(Err("transient error"));
        assert_eq!(stores.read_store(NodeId(0), |_| result.replace(Ok(Some(7)))), Some(7));
        let payload = PayloadId { slot: Slot(1), commitment: Default::default(), length: 1 };
        assert!(
            stores.filter_holders(&[NodeId(0)].into_iter().collect(), payload, ShardSearch::ArchiveAndLog).is_empty()
        );
        stores.check_access().unwrap();

        // Every read below a regular file fails with `ENOTDIR`.
        std::fs::write(layout.get_nodes_directory(), "").unwrap();
        assert!(stores.filter_holders(&[NodeId(0)].into_iter().collect(), payload, ShardSearch::Archive).is_empty());
        assert!(stores.check_access().unwrap_err().to_string().contains("validator-0"));

        let stores = stores.create_handle();
        stores.check_access().unwrap();
        drop(directory);
        stores.check_access().unwrap_err();
    }
}
