//! The agent's duties for the host journal: it recovers the previous one, commits the watermark and trims the ring.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rayon::prelude::*;
use slotsim_channel::generate_random_bytes;
use slotsim_clock::ClockTable;
use slotsim_control::layout::{Layout, iter_nodes};
use slotsim_journal::{HostJournal, JournalContents};
use slotsim_node::remove_uncommitted_events;
use slotsim_store::{
    SectorReader, StagedLogs, preserve_journaled_position, read_store_progress, select_journal_capacity, stage_journal,
    sync_log,
};
use slotsim_supervisor::{Input, Lineage};
use slotsim_types::{Config, Nanos, NodeId, ProtocolTime, Slot};

use super::clock::ProtocolClock;
use super::directory::lock_directory;
use super::io_errors::{discard_invalid_data, retry_io_errors};
use super::jobs::JobContext;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The journal is synced when a slot ends, when one is saved, and at least this often, which keeps the recorded versions recent.
const COMMIT_INTERVAL: Duration = Duration::from_millis(50);
const TRIM_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A device serves concurrent syncs faster than consecutive ones.
const SYNC_THREAD_COUNT: usize = 8;

fn get_journal_path(layout: &Layout, host_index: usize) -> PathBuf {
    layout.get_host_directory(host_index).join("journal")
}

fn list_store_directories(layout: &Layout, config: &Config) -> BTreeMap<NodeId, PathBuf> {
    let get_entry = |node| (node, layout.get_node_arguments(config, node).data_directory);
    iter_nodes(config).map(get_entry).filter(|(_, directory)| directory.is_dir()).collect()
}

/// Shows this process the stores with the flushes in the journal of a host whose nodes have ended. It changes no file.
pub fn stage_host_journal(
    layout: &Layout,
    config: &Arc<Config>,
    host_index: usize,
) -> Result<Option<(JournalContents, StagedLogs)>> {
    let path = get_journal_path(layout, host_index);
    if !path.exists() {
        return Ok(None);
    }
    let contents = retry_io_errors(|| Ok(JournalContents::read(SectorReader(File::open(&path)?))?));
    let Some(contents) = contents.with_context(|| format!("cannot read {}", path.display()))? else { return Ok(None) };
    let logs = stage_journal(&contents, config, &list_store_directories(layout, config))?;
    Ok(Some((contents, logs)))
}

impl JobContext {
    fn get_journal_path(&self) -> PathBuf {
        get_journal_path(&self.layout, self.host_index)
    }

    fn list_store_directories(&self) -> BTreeMap<NodeId, PathBuf> {
        list_store_directories(&self.layout, &self.config)
    }

    /// Stages the journal of an earlier process, if there is one. It must precede any read of the stores.
    pub fn stage_previous_journal(&self) -> Result<Option<StagedLogs>> {
        Ok(self.lock_previous_journal()?.map(|(.., logs)| logs))
    }

    /// Writes the flushes in the journal of an earlier process to the stores.
    pub fn apply_previous_journal(&self) -> Result<Option<JournalContents>> {
        let Some((_lock, contents, logs)) = self.lock_previous_journal()? else { return Ok(None) };
        Ok(logs.write_files().map(|()| Some(contents))?)
    }

    /// Returns the lock of the directory, and the result of [`stage_host_journal`].
    fn lock_previous_journal(&self) -> Result<Option<(File, JournalContents, StagedLogs)>> {
        if self.lock.get().is_some() || !self.get_journal_path().exists() {
            return Ok(None);
        }
        let lock = lock_directory(&self.layout, self.host_index)?;
        Ok(stage_host_journal(&self.layout, &self.config, self.host_index)?
            .map(|(contents, logs)| (lock, contents, logs)))
    }

    /// An admission-only generation lists no loss, so an invalid store can be restored after the `previous` journal is deleted.
    /// Its flush position then tells whether it lacks a flush of that journal.
    pub fn preserve_flush_positions(&self, previous: &JournalContents, lineage: &Lineage) -> Result<()> {
        let is_hosted = |node: &NodeId| lineage.node_hosts[node.as_usize()] == self.host_index;
        iter_nodes(&self.config).filter(is_hosted).filter(|&it| self.validate_store(it).is_some()).try_for_each(
            |node| {
                let arguments = self.layout.get_node_arguments(&self.config, node);
                retry_io_errors(|| {
                    let (directory, paths) = (&arguments.data_directory, arguments.get_external_store_paths());
                    Ok(preserve_journaled_position(previous, directory, self.config.clone(), node, paths)?)
                })
            },
        )
    }

    /// Replaces the `previous` journal, and starts the threads of the new one. The directory must be locked.
    pub fn start_journal(
        self: &Arc<Self>,
        previous: Option<JournalContents>,
        start_time: ProtocolTime,
        on_failure: impl FnOnce(anyhow::Error) + Send + 'static,
    ) -> Result<()> {
        let Some(ProtocolClock { journal, table, .. }) = self.clock.clone() else { return Ok(()) };
        previous
            .iter()
            .try_for_each(|previous| self.finish_journal_recovery(ProtocolTime::from_nanos(previous.durable_time)))?;
        let host_count = self.bundle.as_ref().map_or(1, |bundle| bundle.plan.hosts.len());
        let (path, id) = (self.get_journal_path(), u64::from_le_bytes(generate_random_bytes()?));
        // The logs now have its flushes, and the disk may lack space for two journals.
        _ = fs::remove_file(&path);
        (journal.create_file(&path, id, select_journal_capacity(&self.config, host_count), start_time.as_nanos()))
            .with_context(|| format!("cannot create {}", path.display()))?;
        let (context, committed_journal) = (self.clone(), journal.clone());
        thread::spawn(move || {
            let Err(error) = context.commit_watermarks(&committed_journal, &table);
            on_failure(anyhow::Error::new(error).context(format!("cannot sync {}", path.display())));
        });
        let context = self.clone();
        thread::spawn(move || context.trim_journal(&journal));
        Ok(())
    }

    /// A restart from disk may replace a block that no store has committed, so the checker must not read that it was final.
    /// It would also take a record whose flush a power loss has erased for a rollback of its node.
    fn finish_journal_recovery(&self, durable_time: ProtocolTime) -> Result<()> {
        let directories = self.list_store_directories();
        let read_tip_slot = |(&node, path): (&NodeId, &PathBuf)| {
            let result = retry_io_errors(|| Ok(read_store_progress(path, &self.config, node)?));
            Some(discard_invalid_data(result).transpose()?.map(|progress| (node, progress.tip_slot)))
        };
        let tip_slots: BTreeMap<_, _> = directories.par_iter().filter_map(read_tip_slot).collect::<Result<_>>()?;
        let host_tip_slot = tip_slots.values().copied().max().unwrap_or_default();
        directories.par_iter().try_for_each(|(&node, directory)| {
            // The node syncs its log again when it starts, and fails alone.
            _ = sync_log(directory);
            let path = self.layout.get_node_arguments(&self.config, node).event_log;
            let node_tip_slot = tip_slots.get(&node).copied().unwrap_or(host_tip_slot);
            Ok(remove_uncommitted_events(&path, durable_time, node_tip_slot, host_tip_slot)?)
        })
    }

    fn commit_watermarks(&self, journal: &HostJournal, table: &ClockTable) -> io::Result<std::convert::Infallible> {
        let (mut committed_at, mut durable_saved_slot) = (Instant::now(), Slot::GENESIS);
        loop {
            let (watermark, durable_watermark) = (table.get_watermark(), table.get_durable_watermark());
            let is_new_slot = self.config.get_slot_at(watermark) > self.config.get_slot_at(durable_watermark);
            let saved_slot = table.get_saved_slot();
            if is_new_slot || saved_slot > durable_saved_slot || committed_at.elapsed() >= COMMIT_INTERVAL {
                journal.sync_records()?;
                journal.write_durable_time(watermark.as_nanos())?;
                table.raise_durable_watermark(watermark);
                if saved_slot > table.get_published_slot() {
                    self.supervisor.send_input(Input::ReportSavedSlot(saved_slot));
                }
                (committed_at, durable_saved_slot) = (Instant::now(), saved_slot);
            } else {
                journal.check_failure()?;
                thread::sleep(POLL_INTERVAL);
            }
        }
    }

    /// While trimming fails, the ring fills, and each node then syncs its own log and meets the error itself.
    fn trim_journal(&self, journal: &HostJournal) {
        loop {
            thread::sleep(TRIM_POLL_INTERVAL);
            if journal.is_half_full() {
                _ = journal.trim_records(|| self.sync_logs());
            }
        }
    }

    fn sync_logs(&self) -> io::Result<()> {
        let directories = Vec::from_iter(self.list_store_directories().into_values());
        thread::scope(|scope| {
            let chunks = directories.chunks(directories.len() / SYNC_THREAD_COUNT + 1);
            let threads =
                Vec::from_iter(chunks.map(|chunk| scope.spawn(|| chunk.iter().try_for_each(|it| sync_log(it)))));
            threads.into_iter().try_for_each(|thread| thread.join().expect("a sync does not panic"))
        })
    }

    /// Deletes this process's journal after its nodes have ended. If that fails, the next process applies it.
    pub fn delete_journal(&self) {
        if let Some(ProtocolClock { journal, .. }) = self.clock.as_ref().filter(|_| self.lock.get().is_some()) {
            let result = self.sync_logs().and_then(|()| journal.write_durable_time(Nanos::MAX));
            _ = result.and_then(|()| fs::remove_file(self.get_journal_path()));
        }
    }
}
