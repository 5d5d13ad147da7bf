//! Converts between a store and the canonical state of its disk.

use super::Store;
use crate::{
    backup::BackupLink,
    error::{IoContext, Result},
    layout::{ExternalPaths, Layout},
    recovery::Recovery,
    seal::verify_seal,
    snapshot::{BuilderSnapshot, read_snapshot, write_snapshot},
    state::State,
};
use slotsim_machine::DiskState;
use slotsim_types::{Config, NodeId};
use std::{fs, path::Path, sync::Arc};

impl Store {
    /// Creates `directory`, which must not exist, and in it a store of `node` with `disk`. The backup of `external_paths`
    /// supplies the chain up to the tip, and the shards of that chain.
    pub fn create_from_state(
        directory: &Path,
        config: Arc<Config>,
        node: NodeId,
        external_paths: ExternalPaths,
        DiskState { working_set, missing_shards, snapshot, snapshot_custody }: DiskState,
    ) -> Result<Store> {
        fs::create_dir(directory).add_context("create", directory)?;
        let layout = Layout::new_audited(directory, config, node, external_paths);
        let lock = layout.acquire_lock()?;
        let mut recovery = Recovery::new(&layout);
        recovery.state =
            State { working_set, missing_shards: missing_shards.into_iter().collect(), ..State::default() };
        recovery.archive.snapshots.write_custody(&snapshot_custody)?;
        snapshot.into_iter().try_for_each(|(slot, state)| write_snapshot(&layout, slot, state))?;
        let flusher = recovery.write_checkpoint()?;
        recovery.state.report_extent(&layout)?;
        Ok(Store::start(recovery, flusher, lock)?.assume_verified())
    }

    fn assume_verified(mut self) -> Store {
        self.is_custody_verified = true;
        self
    }

    /// Returns what the appended writes have made of the disk.
    pub fn get_disk_state(&self) -> DiskState {
        DiskState {
            working_set: self.state.working_set.clone(),
            missing_shards: self.state.missing_shards.iter().copied().collect(),
            snapshot: self.snapshot.as_ref().map(BuilderSnapshot::encode),
            snapshot_custody: self.snapshot_custody.clone(),
        }
    }
}

/// Like [`Store::get_disk_state`], for a store that no process has open. It tells `backup` what a disk fault has left.
pub fn read_disk_state(
    directory: &Path,
    config: &Arc<Config>,
    node: NodeId,
    backup: Arc<BackupLink>,
) -> Result<DiskState> {
    let external_paths = ExternalPaths { backup: Some(backup), ..ExternalPaths::default() };
    let layout = Layout::new_audited(directory, config.clone(), node, external_paths);
    let _lock = layout.acquire_lock()?;
    let mut recovery = Recovery::replay_log(&layout)?;
    verify_seal(&mut recovery)?;
    recovery.state.report_extent(&layout)?;
    Ok(DiskState {
        snapshot: read_snapshot(&layout)?,
        snapshot_custody: recovery.archive.snapshots.read_custody()?,
        working_set: recovery.state.working_set,
        missing_shards: recovery.state.missing_shards.into_iter().collect(),
    })
}
