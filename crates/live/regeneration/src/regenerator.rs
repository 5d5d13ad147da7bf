//! What a host's agent calls.

use crate::catalog::{Catalog, CatalogIndex, SavedCatalog};
use crate::damage_flags::DamageFlags;
use crate::entry_file::{EntryFile, PrefixHasher};
use crate::generator::{Generator, UnknownRecipe};
use crate::holdings::{Holdings, export_chain, export_holdings, import_holdings};
use crate::host_stores::HostStores;
use crate::messages::{DAMAGE_FILE_NAME, DIRECTORY_NAME, FINGERPRINT_FILE_NAME, QUERY_SOCKET_NAME, REPORT_SOCKET_NAME};
use crate::saved_states::{read_saved_state, save_states};
use crate::service::{receive_reports, serve_queries};
use crate::shared::{Backlog, Shared, State};
use crate::state_cache::StateSource;
use crate::writer::run_writer;
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use slotsim_backend::RealBackend;
use slotsim_files::SocketDirectory;
use slotsim_recording::RegenerationCounts;
use slotsim_store::{ArchiveReport, CommittedBlock};
use slotsim_types::{NodeId, Slot};
use std::os::unix::net::{UnixDatagram, UnixListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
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
    run_directory: PathBuf,
    catalog_hasher: Mutex<PrefixHasher>,
}

/// The name differs in each `epoch`, because a checkpoint's encoder remembers the hashes of a file by its name.
fn create_entry_file(run_directory: &Path, epoch: u64) -> io::Result<EntryFile> {
    EntryFile::open(run_directory, format!("{DIRECTORY_NAME}/entries-{epoch}.bin"))
}

impl Regenerator {
    /// Starts with an empty catalog.
    pub fn start(stores: HostStores, backend: Arc<RealBackend>) -> io::Result<Regenerator> {
        let run_directory = &stores.run_directory.clone();
        let directory = SocketDirectory::create(&run_directory.join(DIRECTORY_NAME))?;
        let listener = directory.bind_unlinked(QUERY_SOCKET_NAME, UnixListener::bind)?;
        let reports = directory.bind_unlinked(REPORT_SOCKET_NAME, UnixDatagram::bind)?;
        listener.set_nonblocking(true)?;
        reports.set_nonblocking(true)?;
        let fingerprints = fs::File::create(run_directory.join(DIRECTORY_NAME).join(FINGERPRINT_FILE_NAME))?;
        let file = create_entry_file(run_directory, 0)?;
        let damage_path = run_directory.join(DIRECTORY_NAME).join(DAMAGE_FILE_NAME);
        let damage_flags = DamageFlags::create(&damage_path, stores.config.get_node_count())?;
        let state_file = tempfile::tempfile_in(run_directory.join(DIRECTORY_NAME))?;
        let shared = Arc::new(Shared {
            generator: Generator::new(stores.config.clone(), backend, stores.input_log_path.as_deref(), state_file),
            stores,
            payloads: Default::default(),
            reports,
            state: State::new(Catalog { index: CatalogIndex::default(), file, fingerprints }, damage_flags).into(),
            backlog_condition: Default::default(),
            write_lock: Default::default(),
        });
        let create_thread = |name: &str| thread::Builder::new().name(format!("regen-{name}"));
        let [receiver, server, writer, saver, reader] = [(); 5].map(|()| shared.clone());
        create_thread("reports").spawn(move || receive_reports(&receiver))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().thread_name("regen-answer").build()?;
        let listener = runtime.block_on(async { tokio::net::UnixListener::from_std(listener) })?;
        create_thread("queries").spawn(move || runtime.block_on(serve_queries(server, listener)))?;
        create_thread("writer").spawn(move || run_writer(&writer))?;
        create_thread("states").spawn(move || save_states(&saver))?;
        *shared.generator.states.source.lock() = Some(Arc::new(move |slot| read_saved_state(&reader, slot)));
        Ok(Regenerator { shared, run_directory: run_directory.into(), catalog_hasher: Mutex::default() })
    }

    /// Replaces the catalog, before the nodes of `holdings` open stores that have nothing up to their tips. The slots of `chain`
    /// increase, and may pass those tips.
    pub fn load_holdings(
        &self,
        chain: &[CommittedBlock],
        holdings: &Holdings,
        states: Option<StateSource>,
    ) -> Result<()> {
        *self.shared.generator.states.source.lock() = states;
        let mut state = self.shared.start_epoch();
        self.reset_state(&mut state, &[])?;
        state.is_replaying = false;
        import_holdings(&mut state.catalog, chain, holdings)
    }

    /// Returns the blocks above `after_slot` on the chain with the highest tip, each with the certificates that most nodes have.
    pub fn read_chain(&self, after_slot: Slot) -> Result<Vec<CommittedBlock>> {
        Ok(export_chain(&mut self.shared.lock_state().catalog, after_slot)?)
    }

    /// Returns what each node holds, relative to `chain`.
    pub fn read_holdings(&self, chain: &[CommittedBlock]) -> Result<Holdings> {
        Ok(export_holdings(&mut self.shared.lock_state().catalog, chain)?)
    }

    /// Returns the shards that this regenerator has supplied.
    pub fn get_counts(&self) -> RegenerationCounts {
        self.shared.lock_state().counts
    }

    /// Replaces the catalog by what the stores of `nodes` hold, which restart from their disks.
    pub fn restart_from_stores(&self, nodes: &[NodeId]) -> Result<()> {
        self.reset_state(&mut self.shared.start_epoch(), nodes)?;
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
        let Shared { stores, .. } = &*self.shared;
        let slots = Vec::from_iter((0..self.shared.import_chain(node, Slot(u64::MAX))?.0).map(Slot));
        let flags = stores.open_archive(node).read_shard_index(&slots)?;
        let snapshot_slot = stores.open_archive(node).read_snapshot_slot()?;
        let index = &mut self.shared.lock_state().catalog.index;
        index.nodes.entry(node).or_default().snapshot_slot = snapshot_slot;
        let is_missing =
            |&slot: &Slot| !flags[slot.0 as usize] && index.find_held_entry(&stores.config, node, slot).is_some();
        let missing_slots = slots.into_iter().filter(is_missing).collect();
        index.nodes.entry(node).or_default().missing_slots = missing_slots;
        Ok(())
    }

    /// Gives each of `nodes` an empty archive, and forgets the other nodes.
    fn reset_state(&self, state: &mut State, nodes: &[NodeId]) -> io::Result<()> {
        (state.backlog, state.failure, state.wait_cause, state.is_replaying) = (Backlog::default(), None, None, true);
        state.lost_nodes.clear();
        if state.catalog.file.is_damaged {
            state.catalog.file = create_entry_file(&self.run_directory, state.epoch)?;
            state.catalog.index = CatalogIndex::default();
        }
        state.detached_nodes = nodes.iter().copied().collect();
        state.catalog.index.nodes = nodes.iter().map(|&node| (node, Default::default())).collect();
        Ok(())
    }

    /// The clock must hold.
    pub fn save_catalog(&self) -> io::Result<SavedCatalog> {
        self.shared.lock_state().catalog.save_state()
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
    pub fn start_replay(&self, nodes: &[NodeId], parts: &[CatalogPart]) -> Result<()> {
        let (mut state, mut node_count) = (self.shared.start_epoch(), 0);
        let mut backlog = std::mem::take(&mut state.backlog);
        backlog.retain_nodes(|node| state.damage_flags.nodes.contains(node) && nodes.contains(node));
        self.reset_state(&mut state, nodes)?;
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
            fs::remove_dir_all(&import_directory)?;
        }
        // A checkpoint is complete only once the checker has passed its time, and so has audited what any node had saved.
        let tip_slot = nodes.iter().map(|&node| state.catalog.index.get_tip_slot(node)).max().unwrap_or_default();
        state.audited_slot = state.audited_slot.max(tip_slot - 1);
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
        state.is_replaying = false;
        for (&node, archive) in state.catalog.index.nodes.iter().filter(|it| self.shared.stores.is_unrebuilt(*it.0)) {
            state.backlog.add_slots(node, 0..archive.tip_slot.0 + 1);
            state.lost_nodes.insert(node);
        }
        // The replay has written them again.
        for (slot, node) in std::mem::take(&mut state.backlog.unaudited_shards) {
            state.apply_report(node, ArchiveReport::Suspect(slot));
        }
        self.shared.backlog_condition.notify_one();
    }

    /// Like [`Regenerator::finish_replay`] directly after [`Regenerator::start_replay`], for nodes that are down and do not replay.
    /// Their stores must have everything that follows the checkpoint.
    pub fn regenerate_from_checkpoint(&self) {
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

    /// Returns whether the store of `node` still has to be restored. It reads no file.
    pub fn is_store_incomplete(&self, node: NodeId) -> bool {
        self.shared.lock_state().backlog.incomplete_nodes.contains(&node)
    }

    /// Returns once the stores are complete, or a step has failed.
    pub fn wait_for_writes(&self) {
        let is_writing =
            |state: &State| !state.is_replaying && state.backlog.has_writes() && state.wait_cause.is_none();
        while is_writing(&self.shared.lock_state()) {
            thread::sleep(WRITE_POLL_INTERVAL);
        }
    }

    /// Returns whether a fault may damage the store of `node`. Its undo data would lack what is not restored yet.
    pub fn can_damage_store(&self, node: NodeId) -> bool {
        let state = self.shared.lock_state();
        !state.is_replaying && !state.backlog.incomplete_nodes.contains(&node)
    }

    /// Describes the regeneration for which a read or a disk fault may be waiting.
    pub fn get_wait_cause(&self) -> Option<String> {
        let state = self.shared.lock_state();
        let cause = state.wait_cause.as_ref().map(|cause| format!("the regeneration of stores ({cause})"));
        cause.or_else(|| (!state.backlog.ranges.is_empty()).then(|| "the regeneration of stores".into()))
    }

    /// Returns a number that increases while a regeneration makes progress.
    pub fn get_step_count(&self) -> u64 {
        self.shared.lock_state().step_count + self.shared.generator.step_count.load(Ordering::Relaxed)
    }

    /// Fails if a payload that a store lacks cannot be generated.
    pub fn check_recipes(&self) -> Result<(), UnknownRecipe> {
        self.shared.lock_state().failure.map_or(Ok(()), Err)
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
