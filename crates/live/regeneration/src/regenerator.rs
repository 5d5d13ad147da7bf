//! What a host's agent calls.

use crate::catalog::{Catalog, CatalogIndex, SavedCatalog};
use crate::damage_flags::DamageFlags;
use crate::decoder::Decoder;
use crate::entry_file::{EntryFile, PrefixHasher};
use crate::host_files::HostStores;
use crate::hosts::Hosts;
use crate::messages::{DAMAGE_FILE_NAME, DIRECTORY_NAME, FINGERPRINT_FILE_NAME, QUERY_SOCKET_NAME, REPORT_SOCKET_NAME};
use crate::service::{poll_custody_windows, receive_reports, serve_queries};
use crate::shared::{Backlog, Shared, State};
use crate::spare_files::SpareFiles;
use crate::spare_selection::update_spare_files;
use crate::writer::run_writer;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use slotsim_backend::RealBackend;
use slotsim_files::SocketDirectory;
use slotsim_types::{NodeId, ProtocolTime, Slot};
use std::os::unix::net::{UnixDatagram, UnixListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

const WRITE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The catalog in one host's part of a checkpoint.
pub struct CatalogPart<'a> {
    pub catalog: &'a SavedCatalog,
    /// Restores the part's files below a directory that stands for the run directory.
    pub restore_files: &'a dyn Fn(&Path) -> io::Result<()>,
}

/// Its threads run until the process ends.
pub struct Regenerator {
    shared: Arc<Shared>,
    backend: Arc<RealBackend>,
    run_directory: PathBuf,
    catalog_hasher: Mutex<PrefixHasher>,
    spare_files: Arc<SpareFiles>,
}

/// The name differs in each `epoch`, because a checkpoint's encoder remembers the hashes of a file by its name.
fn create_entry_file(run_directory: &Path, epoch: u64) -> io::Result<EntryFile> {
    EntryFile::open(run_directory, format!("{DIRECTORY_NAME}/entries-{epoch}.bin"))
}

impl Regenerator {
    /// Starts with an empty catalog. `files` are the stores of this host.
    pub fn start(files: HostStores, backend: Arc<RealBackend>) -> io::Result<Regenerator> {
        let run_directory = &files.run_directory.clone();
        let directory = SocketDirectory::create(&run_directory.join(DIRECTORY_NAME))?;
        let listener = directory.bind_unlinked(QUERY_SOCKET_NAME, UnixListener::bind)?;
        let reports = directory.bind_unlinked(REPORT_SOCKET_NAME, UnixDatagram::bind)?;
        listener.set_nonblocking(true)?;
        reports.set_nonblocking(true)?;
        let fingerprints = fs::File::create(run_directory.join(DIRECTORY_NAME).join(FINGERPRINT_FILE_NAME))?;
        let file = create_entry_file(run_directory, 0)?;
        let damage_path = run_directory.join(DIRECTORY_NAME).join(DAMAGE_FILE_NAME);
        let damage_flags = DamageFlags::create(&damage_path, files.config.get_node_count())?;
        let shared = Arc::new(Shared {
            files,
            demand: Default::default(),
            reports,
            state: State::new(Catalog { index: CatalogIndex::default(), file, fingerprints }, damage_flags).into(),
            backlog_condition: Default::default(),
            write_lock: Default::default(),
        });
        let create_thread = |name: &str| thread::Builder::new().name(format!("rebuild-{name}"));
        let [receiver, server, writer, poller] = [(); 4].map(|()| shared.clone());
        create_thread("reports").spawn(move || receive_reports(&receiver))?;
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().thread_name("rebuild-answer").build()?;
        let listener = runtime.block_on(async { tokio::net::UnixListener::from_std(listener) })?;
        create_thread("queries").spawn(move || runtime.block_on(serve_queries(server, listener)))?;
        create_thread("writer").spawn(move || run_writer(&writer))?;
        if shared.files.config.custody_retention_slots.is_some() {
            create_thread("windows").spawn(move || poll_custody_windows(&poller))?;
        }
        let (catalog_hasher, spare_files) = (Mutex::default(), Arc::new(SpareFiles::new(run_directory)));
        Ok(Regenerator { shared, backend, run_directory: run_directory.into(), catalog_hasher, spare_files })
    }

    /// Replaces the catalog by what the stores of `nodes` hold, which restart from their disks.
    pub fn restart_from_stores(&self, hosts: Arc<dyn Hosts>, nodes: &[NodeId]) -> Result<()> {
        self.reset_state(&mut self.shared.start_epoch(), hosts, nodes)?;
        nodes.par_iter().for_each(|&node| {
            // A node fails by itself if its store is unreadable.
            _ = self.import_store(node);
        });
        let mut state = self.shared.lock_state();
        state.detached_nodes.clear();
        state.is_replaying = false;
        // The catalog now has the damage as missing shards, which the protocol repairs.
        Ok(state.damage_flags.nodes.clone().into_iter().try_for_each(|node| state.release_damage_flag(node))?)
    }

    fn import_store(&self, node: NodeId) -> Result<()> {
        let Shared { files, .. } = &*self.shared;
        let slots = Vec::from_iter((0..self.shared.import_chain(node, Slot(u64::MAX))?.0).map(Slot));
        let flags = files.open_archive(node).read_shard_index(&slots)?;
        let snapshot_slot = files.open_archive(node).read_snapshot_slot()?;
        let index = &mut self.shared.lock_state().catalog.index;
        index.nodes.entry(node).or_default().snapshot_slot = snapshot_slot;
        let is_missing =
            |&slot: &Slot| !flags[slot.0 as usize] && index.find_held_entry(&files.config, node, slot).is_some();
        let missing_slots = slots.into_iter().filter(is_missing).collect();
        index.nodes.entry(node).or_default().missing_slots = missing_slots;
        Ok(())
    }

    /// Gives each of `nodes` an empty archive, and forgets the other nodes.
    fn reset_state(&self, state: &mut State, hosts: Arc<dyn Hosts>, nodes: &[NodeId]) -> io::Result<()> {
        (state.backlog, state.shortage, state.wait_cause, state.is_replaying) = (Backlog::default(), None, None, true);
        let (config, spare_files) = (self.shared.files.config.clone(), self.spare_files.clone());
        state.decoder = Some(Decoder { config, backend: self.backend.clone(), hosts, spare_files });
        if state.catalog.file.is_damaged {
            state.catalog.file = create_entry_file(&self.run_directory, state.epoch)?;
            state.catalog.index = CatalogIndex::default();
        }
        state.detached_nodes = nodes.iter().copied().collect();
        state.catalog.index.nodes = nodes.iter().map(|&node| (node, Default::default())).collect();
        Ok(())
    }

    /// The clock must hold at the checkpoint's `time`.
    pub fn save_catalog(&self, time: ProtocolTime) -> io::Result<SavedCatalog> {
        let State { catalog, retention, .. } = &mut *self.shared.lock_state();
        retention.add_checkpoint(time, &self.shared.files.config, &catalog.index);
        catalog.save_state()
    }

    /// Adds to `catalog` the shards that a rebuild of this host's stores would not find on the other hosts. Returns false
    /// if the previous checkpoint must stay in use while [`Regenerator::are_shards_needed`].
    pub fn add_spare_shards(&self, catalog: &mut SavedCatalog) -> Result<bool> {
        let files = update_spare_files(&self.shared, &self.spare_files, &catalog.load_index()?)?;
        Ok(files.map(|files| catalog.spare_files = files).is_some())
    }

    /// Makes the next [`Regenerator::add_spare_shards`] verify every spare file, because a checkpoint will hash or copy them again.
    pub fn request_spare_scrub(&self) {
        self.spare_files.request_full_scrub();
    }

    /// Lets retention delete the shards that only a replay from before `oldest_time` would need.
    pub fn discard_checkpoints(&self, oldest_time: ProtocolTime) {
        self.shared.lock_state().retention.discard_checkpoints(oldest_time);
    }

    /// Fails unless the file of `catalog` is intact from `first_offset` on. Call it after the checkpoint has hashed that file.
    pub fn verify_catalog(&self, catalog: &SavedCatalog, first_offset: u64) -> Result<()> {
        let path = self.run_directory.join(&catalog.file_name);
        let result = self.catalog_hasher.lock().hash_file(&path, first_offset..catalog.file_length);
        let is_intact = result.is_ok_and(|hash| hash == catalog.file_hash);
        let file = &mut self.shared.lock_state().catalog.file;
        file.is_damaged |= !is_intact && file.name == catalog.file_name;
        ensure!(is_intact, "{} is corrupt or unreadable", path.display());
        Ok(())
    }

    /// Returns whether a replay must restore the catalog from the checkpoint.
    pub fn is_catalog_damaged(&self) -> bool {
        self.shared.lock_state().catalog.file.is_damaged
    }

    /// Rewinds the catalog to the checkpoint of `parts`, or to genesis if there are none. No store is written until
    /// [`Regenerator::finish_replay`]. `nodes` are all that the host runs from now on.
    pub fn start_replay(&self, hosts: Arc<dyn Hosts>, nodes: &[NodeId], parts: &[CatalogPart]) -> Result<()> {
        let (mut state, mut node_count) = (self.shared.start_epoch(), 0);
        let mut backlog = std::mem::take(&mut state.backlog);
        backlog.retain_nodes(|node| state.damage_flags.nodes.contains(node) && nodes.contains(node));
        self.reset_state(&mut state, hosts, nodes)?;
        state.backlog = backlog;
        let import_directory = self.run_directory.join(DIRECTORY_NAME).join("import");
        for CatalogPart { catalog, restore_files } in parts {
            let (mut index, mut file) = (catalog.load_index()?, None);
            index.nodes.retain(|node, _| state.detached_nodes.contains(node));
            node_count += index.nodes.len();
            fs::create_dir_all(import_directory.join(DIRECTORY_NAME))?;
            let open_file = || {
                restore_files(&import_directory)
                    .and_then(|()| EntryFile::open(&import_directory, catalog.file_name.clone()))
            };
            state.catalog.import_archives(index, |location| {
                if let Some(file) = &mut file { file } else { file.insert(open_file()?) }.read_entry(location)
            })?;
            self.spare_files.import_files(&catalog.spare_files, &import_directory, restore_files)?;
            fs::remove_dir_all(&import_directory)?;
        }
        // Any checkpoint that completes from now on replaces this one.
        let State { catalog, retention, checkpoint_tips, .. } = &mut *state;
        retention.add_checkpoint(ProtocolTime::ZERO, &self.shared.files.config, &catalog.index);
        *checkpoint_tips = nodes.iter().map(|&node| (node, catalog.index.get_tip_slot(node))).collect();
        ensure!(
            parts.is_empty() || node_count == nodes.len(),
            "the checkpoint describes the archives of {node_count} of the host's {} nodes",
            nodes.len()
        );
        Ok(())
    }

    /// Starts to write the [unrebuilt](crate::mark_unrebuilt) stores. Every node must have finished its replay.
    pub fn finish_replay(&self) {
        let state = &mut *self.shared.lock_state();
        (state.is_replaying, state.backlog.has_unconfirmed_hosts) = (false, true);
        for (&node, archive) in state.catalog.index.nodes.iter().filter(|it| self.shared.files.is_unrebuilt(*it.0)) {
            state.backlog.add_slots(node, 0..archive.tip_slot.0 + 1);
        }
        self.shared.backlog_condition.notify_one();
    }

    /// Like [`Regenerator::finish_replay`] directly after [`Regenerator::start_replay`], for nodes that are down and do not replay.
    /// Their stores must have everything that follows the checkpoint.
    pub fn rebuild_from_checkpoint(&self) {
        self.shared.lock_state().detached_nodes.clear();
        self.finish_replay();
    }

    /// Stops writing the store of `node`, which a fault is about to damage, until it is opened again.
    pub fn suspend_store(&self, node: NodeId) {
        self.shared.start_epoch().detached_nodes.insert(node);
    }

    /// Returns whether the files of this host's stores have everything that is known to have been lost.
    pub fn is_complete(&self) -> bool {
        let state = self.shared.lock_state();
        !state.is_replaying && !state.backlog.has_writes()
    }

    /// Returns whether the store of `node` still has to be rebuilt. It reads no file.
    pub fn is_store_incomplete(&self, node: NodeId) -> bool {
        self.shared.lock_state().backlog.incomplete_nodes.contains(&node)
    }

    /// Returns once the rebuild is complete, or a step of it has failed.
    pub fn wait_for_writes(&self) {
        let is_writing =
            |state: &State| !state.is_replaying && state.backlog.has_writes() && state.wait_cause.is_none();
        while is_writing(&self.shared.lock_state()) {
            thread::sleep(WRITE_POLL_INTERVAL);
        }
    }

    /// Returns whether any host may still need this host's shards. Until then, neither a fault nor retention may delete any.
    pub fn are_shards_needed(&self) -> bool {
        let state = self.shared.lock_state();
        state.is_replaying || state.backlog.has_unconfirmed_hosts
    }

    /// Describes the rebuild for which a read or a disk fault may be waiting.
    pub fn get_wait_cause(&self) -> Option<String> {
        let state = self.shared.lock_state();
        let cause = state.wait_cause.as_ref().map(|cause| format!("the rebuild of stores ({cause})"));
        cause.or_else(|| (!state.backlog.ranges.is_empty()).then(|| "the rebuild of stores".into()))
    }

    /// Returns a number that increases while the rebuild makes progress.
    pub fn get_step_count(&self) -> u64 {
        self.shared.lock_state().step_count
    }

    /// Fails if too few shards remain for a rebuild.
    pub fn check_shards(&self) -> Result<()> {
        self.shared
            .lock_state()
            .shortage
            .map_or(Ok(()), Err)
            .context("a lost or damaged store cannot be rebuilt until the files of more validators are restored")
    }

    /// Returns the nodes whose files were found damaged since the previous call.
    pub fn take_damaged_nodes(&self) -> Vec<NodeId> {
        let State { damaged_nodes, taken_damage_count, .. } = &mut *self.shared.lock_state();
        damaged_nodes[std::mem::replace(taken_damage_count, damaged_nodes.len())..].to_vec()
    }
}

impl Drop for Regenerator {
    fn drop(&mut self) {
        // The next process deletes what remains.
        _ = fs::remove_dir_all(self.run_directory.join(DIRECTORY_NAME));
    }
}
