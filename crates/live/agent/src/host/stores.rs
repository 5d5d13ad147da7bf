//! The versions of a host's stores. Each store has a stamp with the generation in which a host took it over.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use slotsim_control::layout::{
    Durability, Layout, create_directory, get_role_and_index, iter_nodes, read_json, sync_path, write_checked_json,
};
use slotsim_journal::HostJournal;
use slotsim_store::{
    ExternalPaths, RunGeneration, STAMP_FILE_PREFIX, StoreProgress, get_journaled_position, has_lost_flushed_data,
    read_latest_flush, read_store_progress,
};
use slotsim_supervisor::{GenerationId, LossCause, StoreReport, StoreVersion, StoreVersions};
use slotsim_types::{Config, NodeId};

use super::io_errors::{discard_invalid_data, retry_io_errors};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Stamp {
    generation: GenerationId,
    /// The generation in the write-ahead log until the node opens the store. A log with any third one has been replaced.
    inherited_generation: Option<RunGeneration>,
    /// Increases with each loss of data.
    incarnation: u32,
    /// Such a store counts as lost whatever it holds, so it reports no damage until its node is ready.
    is_unrepaired: bool,
}

impl Stamp {
    fn create_report(self) -> StoreReport {
        let Stamp { generation, incarnation, is_unrepaired, .. } = self;
        let version = StoreVersion { generation, incarnation, position: (0, 0) };
        StoreReport { version, is_unrepaired, ..StoreReport::default() }
    }
}

fn is_same_incarnation(first: StoreVersion, second: StoreVersion) -> bool {
    (first.generation, first.incarnation) == (second.generation, second.incarnation)
}

#[derive(Default)]
struct HostedStore {
    /// Held during a write of the stamp. `report` stays readable while a disk hangs.
    write_lock: Mutex<()>,
    /// `None` until this process has stamped the store.
    report: Mutex<Option<StoreReport>>,
    /// The flush position at the latest stamp. A loss leaves that file unchanged, so that the node can report the loss.
    position_at_stamp: Mutex<Option<(u64, u64)>>,
}

pub struct HostedStores {
    layout: Layout,
    config: Arc<Config>,
    /// `None` on the wall clock.
    journal: Option<Arc<HostJournal>>,
    /// Indexed by node.
    stores: Vec<HostedStore>,
}

impl HostedStores {
    pub fn new(layout: Layout, config: Arc<Config>, journal: Option<Arc<HostJournal>>) -> HostedStores {
        HostedStores { stores: iter_nodes(&config).map(|_| HostedStore::default()).collect(), layout, config, journal }
    }

    fn get_directory(&self, node: NodeId) -> PathBuf {
        self.layout.get_node_arguments(&self.config, node).data_directory
    }

    /// An absent directory has no entries.
    fn list_entries(&self, node: NodeId) -> Result<Vec<fs::DirEntry>> {
        let directory = self.get_directory(node);
        match fs::read_dir(&directory).and_then(Iterator::collect) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            result => result.with_context(|| format!("cannot list {}", directory.display())),
        }
    }

    /// A temporary file, which a kill during the first stamp leaves, does not count.
    fn has_files(&self, node: NodeId) -> Result<bool> {
        Ok(self.list_entries(node)?.iter().any(|entry| entry.path().extension() != Some("tmp".as_ref())))
    }

    /// The name has the generation's number, so that a restore over a later timeline leaves the stamp of that in place,
    /// like its other files.
    fn get_stamp_path(&self, node: NodeId, number: u64) -> PathBuf {
        self.get_directory(node).join(format!("{STAMP_FILE_PREFIX}{number}.json"))
    }

    fn iter_stamp_numbers(&self, node: NodeId) -> Result<impl Iterator<Item = u64>> {
        Ok(self.list_entries(node)?.into_iter().filter_map(|entry| {
            entry.file_name().to_str()?.strip_prefix(STAMP_FILE_PREFIX)?.strip_suffix(".json")?.parse().ok()
        }))
    }

    /// An absent or corrupt stamp is older than any other.
    fn read_stamp(&self, node: NodeId) -> Result<Stamp> {
        let Some(number) = self.iter_stamp_numbers(node)?.max() else { return Ok(Stamp::default()) };
        Ok(discard_invalid_data(read_json(&self.get_stamp_path(node, number)))?.flatten().unwrap_or_default())
    }

    fn read_flush_position(&self, node: NodeId) -> Option<(u64, u64)> {
        if let Some(position) = self.journal.as_ref().and_then(|journal| get_journaled_position(journal, node)) {
            return Some(position);
        }
        let arguments = self.layout.get_node_arguments(&self.config, node);
        read_latest_flush(
            &arguments.data_directory,
            self.config.clone(),
            node,
            ExternalPaths { journal: self.journal.clone(), ..arguments.get_external_store_paths() },
        )
    }

    fn write_stamp(&self, node: NodeId, stamp: Stamp) -> Result<()> {
        let directory = self.get_directory(node);
        if !directory.exists() {
            create_directory(&directory)?;
            sync_path(&self.layout.get_node_directory(&self.config, node))?;
        }
        let inherited_generation = read_store_progress(&directory, &self.config, node)?.generation;
        let stamp = Stamp { inherited_generation, ..stamp };
        write_checked_json(&self.get_stamp_path(node, stamp.generation.number), &stamp, Durability::Synced)?;
        for number in self.iter_stamp_numbers(node)?.filter(|&number| number != stamp.generation.number) {
            let path = self.get_stamp_path(node, number);
            fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        let (store, mut stamped) = (&self.stores[node.as_usize()], stamp.create_report());
        // The position would otherwise change with the next sync.
        self.journal.iter().try_for_each(|journal| journal.sync_records()).context("cannot sync the host journal")?;
        let position = self.read_flush_position(node);
        *store.position_at_stamp.lock() = position;
        let mut report = store.report.lock();
        // The end of a repair must not lower the version below a recorded one.
        if let Some(previous) = report.filter(|previous| is_same_incarnation(previous.version, stamped.version)) {
            stamped.version = previous.version;
        }
        *report = Some(stamped);
        Ok(())
    }

    /// Reads a store that no process has open; `None` if it is absent. Fails for the store of another node or run, and
    /// if it stays unreadable.
    pub fn read_store(&self, node: NodeId) -> Result<Option<(StoreReport, StoreProgress)>> {
        retry_io_errors(|| self.read_store_once(node))
    }

    /// Like [`HostedStores::read_store`], but the store of another node or run counts as absent.
    pub fn read_report(&self, node: NodeId) -> Result<Option<StoreReport>> {
        Ok(discard_invalid_data(self.read_store(node))?.flatten().map(|(report, _)| report))
    }

    fn read_store_once(&self, node: NodeId) -> Result<Option<(StoreReport, StoreProgress)>> {
        let (arguments, stamp) = (self.layout.get_node_arguments(&self.config, node), self.read_stamp(node)?);
        let (directory, paths) = (
            &arguments.data_directory,
            ExternalPaths { journal: self.journal.clone(), ..arguments.get_external_store_paths() },
        );
        let (mut report, progress) = (stamp.create_report(), read_store_progress(directory, &self.config, node)?);
        if let Some((number, id)) = progress.generation.filter(|_| progress.generation != stamp.inherited_generation) {
            report.version.generation = GenerationId { number, id };
        }
        report.version.position = progress.log_end.unwrap_or_default();
        (report.tip_slot, report.lock_slot) = (progress.tip_slot, progress.lock_slot);
        if !stamp.is_unrepaired {
            report.is_damaged = (progress.log_end.is_some() && !progress.is_intact)
                || has_lost_flushed_data(directory, self.config.clone(), node, paths)?;
        }
        Ok(self.has_files(node)?.then_some((report, progress)))
    }

    /// Makes the write-ahead log of the store of `node` durable.
    pub fn sync_log(&self, node: NodeId) -> Result<()> {
        let directory = self.get_directory(node);
        retry_io_errors(|| slotsim_store::sync_log(&directory).map_err(Into::into).and_then(|()| sync_path(&directory)))
    }

    /// Returns what this process knows of a store that it has stamped.
    pub fn get_report(&self, node: NodeId) -> Option<StoreReport> {
        *self.stores[node.as_usize()].report.lock()
    }

    /// Call it when `node` has moved to another host.
    pub fn forget_store(&self, node: NodeId) {
        *self.stores[node.as_usize()].report.lock() = None;
    }

    /// Returns the durable version of each store that this process has stamped.
    pub fn read_versions(&self) -> StoreVersions {
        let read_version = |node: NodeId| {
            let known = self.get_report(node)?;
            let (store, position) = (&self.stores[node.as_usize()], self.read_flush_position(node));
            let may_precede_loss =
                known.is_unrepaired && known.version.position == (0, 0) && position == *store.position_at_stamp.lock();
            let mut report = store.report.lock();
            let report = report.as_mut()?;
            // Otherwise the position may be that of an earlier incarnation.
            if is_same_incarnation(report.version, known.version) && !may_precede_loss {
                report.version.position = report.version.position.max(position.unwrap_or_default());
            }
            Some((node, report.version))
        };
        iter_nodes(&self.config).filter_map(read_version).collect()
    }

    pub fn has_stamp(&self, node: NodeId) -> Result<bool> {
        Ok(self.iter_stamp_numbers(node)?.next().is_some())
    }

    pub fn read_generation(&self, node: NodeId) -> Result<GenerationId> {
        Ok(self.read_report(node)?.map(|report| report.version.generation).unwrap_or_default())
    }

    /// Stamps a store that has passed the validation.
    pub fn adopt_store(&self, node: NodeId, generation: GenerationId, is_unrepaired: bool) -> Result<()> {
        let (_guard, stamp) = (self.stores[node.as_usize()].write_lock.lock(), self.read_stamp(node)?);
        self.write_stamp(node, Stamp { generation, is_unrepaired: is_unrepaired || stamp.is_unrepaired, ..stamp })
    }

    /// Records that the store has lost data, or that a fault is about to damage it.
    pub fn mark_unrepaired(&self, node: NodeId, generation: GenerationId) -> Result<()> {
        let _guard = self.stores[node.as_usize()].write_lock.lock();
        let incarnation = self.get_report(node).map_or(0, |report| report.version.incarnation + 1);
        self.write_stamp(node, Stamp { generation, incarnation, is_unrepaired: true, ..Stamp::default() })
    }

    /// Records that the node was ready, unless its store has lost data since `version`.
    pub fn mark_repaired(&self, node: NodeId, version: StoreVersion) -> Result<()> {
        let _guard = self.stores[node.as_usize()].write_lock.lock();
        let stamp = self.read_stamp(node)?;
        let is_unchanged = |report: StoreReport| report.is_unrepaired && is_same_incarnation(report.version, version);
        if self.get_report(node).is_some_and(is_unchanged) && is_unchanged(stamp.create_report()) {
            self.write_stamp(node, Stamp { is_unrepaired: false, ..stamp })?;
        }
        Ok(())
    }

    /// Renames a lost store if it may hold blocks of another timeline. One that was stamped in `adopted_in`, the generation
    /// in which its host last took it over, only lacks data, and its node repairs it.
    pub fn isolate_store(&self, node: NodeId, cause: LossCause, adopted_in: GenerationId) -> Result<()> {
        let generation = self.read_generation(node)?;
        let is_own = self.get_report(node).is_some_and(|report| report.version.generation == generation);
        match is_own || (cause != LossCause::Foreign && generation >= adopted_in) {
            true => Ok(()),
            false => self.rename_store(node, cause),
        }
    }

    /// Renames a lost store, unless no node has written to it.
    pub fn rename_store(&self, node: NodeId, cause: LossCause) -> Result<()> {
        let has_data = |entry: fs::DirEntry| {
            !entry.file_name().to_string_lossy().starts_with(STAMP_FILE_PREFIX)
                && !entry.metadata().is_ok_and(|metadata| metadata.len() == 0)
        };
        if !self.list_entries(node)?.into_iter().any(has_data) {
            return Ok(());
        }
        let (source, (role, index)) = (self.get_directory(node), get_role_and_index(&self.config, node));
        let mut targets = (1..).map(|number| source.with_extension(format!("lost-{number}")));
        let target = targets.find(|path| !path.exists()).expect("a name is unused");
        fs::rename(&source, &target).with_context(|| format!("cannot rename {}", source.display()))?;
        let target = self.layout.expand_paths(&target.to_string_lossy());
        eprintln!("warning: the store of {role} {index} is {cause}; it is now {target}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use slotsim_store::{DiskFault, Store, apply_disk_fault};
    use slotsim_types::{SafetyState, Write};

    use super::*;
    use crate::host::flush_records::start_record_threads;

    const NODE: NodeId = NodeId(0);
    const GENERATION: GenerationId = GenerationId { number: 2, id: 77 };

    fn flush_write(stores: &HostedStores, GenerationId { number, id }: GenerationId) {
        let arguments = stores.layout.get_node_arguments(&stores.config, NODE);
        let paths = arguments.get_external_store_paths();
        let (mut store, _) = Store::open_in_generation(
            &arguments.data_directory,
            stores.config.clone(),
            NODE,
            paths,
            Some((number, id)),
        )
        .unwrap();
        store.acknowledge_loss().unwrap();
        store.append(Write::Safety(SafetyState::default())).unwrap();
        store.get_flusher().flush().unwrap();
    }

    fn create_stores() -> (tempfile::TempDir, HostedStores) {
        let root = tempfile::tempdir().unwrap();
        let stores = HostedStores::new(Layout::new(root.path()).unwrap(), Config::new_uniform(4, 1).into(), None);
        assert_eq!(stores.read_store(NODE).unwrap(), None);
        fs::create_dir(stores.layout.get_flush_position_directory()).unwrap();
        stores.adopt_store(NODE, GENERATION, false).unwrap();
        flush_write(&stores, GENERATION);
        (root, stores)
    }

    #[test]
    fn store_whose_first_stamp_was_interrupted_is_absent() {
        let (_root, stores) = create_stores();
        let node = NodeId(1);
        fs::create_dir_all(stores.get_directory(node)).unwrap();
        fs::write(stores.get_stamp_path(node, 1).with_added_extension("tmp"), "{").unwrap();
        assert_eq!(stores.read_store(node).unwrap(), None);
    }

    #[test]
    fn version_never_decreases_during_an_injected_fault_and_its_repair() {
        for fault in [DiskFault::Empty, DiskFault::Stale { slot_count: 1 }, DiskFault::Corrupt { seed: 1 }] {
            let ((_root, stores), mut recorded_version) = (create_stores(), StoreVersion::default());
            let mut assert_store_is_valid = |is_unrepaired| {
                recorded_version = recorded_version.max(stores.read_versions()[&NODE]);
                let (report, _) = stores.read_store(NODE).unwrap().unwrap();
                assert!(report.version >= recorded_version && !report.is_damaged, "{fault:?}: {report:?}");
                assert_eq!(report.is_unrepaired, is_unrepaired, "{fault:?}");
                report.version
            };
            assert_store_is_valid(false);
            stores.mark_unrepaired(NODE, GENERATION).unwrap();
            let version = assert_store_is_valid(true);
            apply_disk_fault(&stores.get_directory(NODE), &stores.config, NODE, fault, None, None).unwrap();
            assert_store_is_valid(true);
            flush_write(&stores, GENERATION);
            assert_store_is_valid(true);
            let flushed_version = stores.read_versions()[&NODE];
            stores.mark_repaired(NODE, version).unwrap();
            assert_eq!(stores.get_report(NODE).unwrap().version, flushed_version, "{fault:?}");
            assert_store_is_valid(false);
        }
    }

    #[test]
    fn unrepaired_store_is_behind_its_recorded_version_only_if_it_lacks_a_flush() {
        let (_root, stores) = create_stores();
        let directory = stores.get_directory(NODE);
        stores.mark_unrepaired(NODE, GENERATION).unwrap();
        apply_disk_fault(&directory, &stores.config, NODE, DiskFault::Empty, None, None).unwrap();
        flush_write(&stores, GENERATION);
        let paths = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
        let backup = Vec::from_iter(paths.filter(|path| path.is_file()).map(|path| (fs::read(&path).unwrap(), path)));
        flush_write(&stores, GENERATION);
        let recorded_version = stores.read_versions()[&NODE];
        assert!(stores.read_store(NODE).unwrap().unwrap().0.version >= recorded_version);

        fs::remove_dir_all(&directory).unwrap();
        fs::create_dir(&directory).unwrap();
        backup.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        let (report, _) = stores.read_store(NODE).unwrap().unwrap();
        assert!(report.is_unrepaired && report.version < recorded_version, "{report:?}, {recorded_version:?}");
    }

    #[test]
    fn copy_that_lacks_the_flush_before_a_signature_counts_as_lost() {
        let (_root, stores) = create_stores();
        let (recorded_version, stores) = (Arc::new(Mutex::new(stores.read_versions()[&NODE])), Arc::new(stores));
        // The first host never answers, and the second one fails its first request.
        let senders = [u32::MAX, 1].map(|mut failure_count| {
            let recorded_version = recorded_version.clone();
            move |versions: StoreVersions| {
                if failure_count > 0 {
                    failure_count -= 1;
                    anyhow::bail!("the host is down");
                }
                *recorded_version.lock() = versions[&NODE];
                Ok(())
            }
        });
        let table = start_record_threads(stores.clone(), senders).unwrap();
        assert_copy_without_last_flush_is_lost(&stores, || {
            assert!(table.wait_for_record(std::time::Duration::MAX));
            *recorded_version.lock()
        });
    }

    #[test]
    #[should_panic(expected = "the copy passes as intact")]
    fn copy_that_lacks_a_flush_which_no_host_has_answered_counts_as_lost() {
        let (_root, stores) = create_stores();
        let (recorded_version, stores) = (stores.read_versions()[&NODE], Arc::new(stores));
        let table = start_record_threads(stores.clone(), [|_| anyhow::bail!("the host is silent")]).unwrap();
        assert_copy_without_last_flush_is_lost(&stores, || {
            table.wait_for_record(slotsim_clock::FlushRecordTable::RECORD_TIMEOUT);
            recorded_version
        });
    }

    /// On one machine every record is in the run directory, so a restore of that returns the record of the copy's time too.
    #[test]
    #[should_panic(expected = "the copy passes as intact")]
    fn copy_that_is_restored_with_all_of_its_records_counts_as_lost() {
        let (_root, stores) = create_stores();
        let restored_record = stores.read_versions()[&NODE];
        assert_copy_without_last_flush_is_lost(&stores, || restored_record);
    }

    /// Copies the store and its flush position, flushes, and restores the copy. `finish_flush` returns once the node would
    /// sign, with the version that is recorded by then.
    fn assert_copy_without_last_flush_is_lost(stores: &HostedStores, finish_flush: impl FnOnce() -> StoreVersion) {
        let directories = [stores.get_directory(NODE), stores.layout.get_flush_position_directory()];
        let paths = directories.iter().flat_map(|it| fs::read_dir(it).unwrap()).map(|entry| entry.unwrap().path());
        let backup = Vec::from_iter(paths.filter(|path| path.is_file()).map(|path| (fs::read(&path).unwrap(), path)));
        flush_write(stores, GENERATION);
        let recorded_version = finish_flush();
        let flushed_version = stores.read_store(NODE).unwrap().unwrap().0.version;

        for directory in &directories {
            fs::remove_dir_all(directory).unwrap();
            fs::create_dir(directory).unwrap();
        }
        backup.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        let (report, _) = stores.read_store(NODE).unwrap().unwrap();
        assert!(report.version < flushed_version, "the copy has the last flush");
        assert!(report.is_damaged || report.version < recorded_version, "the copy passes as intact");
    }

    #[test]
    fn store_has_the_generation_of_its_log_unless_its_stamp_inherited_that() {
        let ((_root, stores), [next, foreign]) = (create_stores(), [5, 6].map(|id| GenerationId { number: 3, id }));
        stores.adopt_store(NODE, next, false).unwrap();
        assert_eq!(stores.read_generation(NODE).unwrap(), next);
        flush_write(&stores, foreign);
        assert_eq!(stores.read_generation(NODE).unwrap(), foreign);
    }

    #[test]
    fn unreadable_file_is_an_error_and_no_loss() {
        for name in [format!("{STAMP_FILE_PREFIX}{}.json", GENERATION.number), "log-0".into()] {
            let (_root, stores) = create_stores();
            let path = stores.get_directory(NODE).join(&name);
            fs::remove_file(&path).unwrap();
            // Every access to a link to itself fails with `ELOOP`.
            std::os::unix::fs::symlink(&name, path).unwrap();
            let error = discard_invalid_data(stores.read_store_once(NODE)).unwrap_err();
            assert!(error.to_string().contains(&name), "{error}");
        }
    }

    #[test]
    fn readiness_before_a_second_loss_does_not_repair_it() {
        let (_root, stores) = create_stores();
        stores.mark_unrepaired(NODE, GENERATION).unwrap();
        let version = stores.read_versions()[&NODE];
        stores.mark_unrepaired(NODE, GENERATION).unwrap();
        stores.mark_repaired(NODE, version).unwrap();
        assert!(stores.read_store(NODE).unwrap().unwrap().0.is_unrepaired);
    }

    #[test]
    fn lost_store_stays_only_if_it_is_of_the_latest_adoption() {
        for (cause, number, expected) in
            [(LossCause::Outdated, 2, true), (LossCause::Outdated, 3, false), (LossCause::Foreign, 1, false)]
        {
            let (_root, stores) = create_stores();
            let stores = HostedStores::new(stores.layout, stores.config, None);
            stores.isolate_store(NODE, cause, GenerationId { number, ..GENERATION }).unwrap();
            assert_eq!(stores.has_files(NODE).unwrap(), expected, "{cause}, generation {number}");
            assert_eq!(stores.get_directory(NODE).with_extension("lost-1").exists(), !expected);
        }
    }
}
