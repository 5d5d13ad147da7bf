//! What a `crash` fault does to the disk of a stopped node.

use crate::{
    archive::sync_archive,
    backup::BackupLink,
    bad_sector::read_file,
    error::{IoContext, Result},
    layout::{ExternalPaths, Layout, decode_checked, delete_file, encode, encode_checked},
    reader::list_unarchived_shards,
    recovery::{Recovery, rewrite_unsynced_files},
    removal::Removal,
    seal::remove_seal,
    snapshot::read_snapshot,
    table::drop_unsynced_values,
    table_kind::TableKind,
    undo::preserve_archive,
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_files::{Durability, replace_file, sync_directory_files};
use slotsim_machine::DiskDamage;
use slotsim_types::{Config, NodeId, ProtocolTime};
use std::{path::Path, sync::Arc};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Deletes every file.
    Empty,
    /// Removes the items of [`DiskDamage::Stale`].
    Stale { slot_count: u64 },
    /// Removes the items of [`DiskDamage::Corrupt`].
    Corrupt { seed: u64 },
    /// Discards what no completed sync covered, as a power loss may.
    DropUnsynced,
}

/// Keeps what a fault has derived from the undamaged store, so that applying it again after an interruption completes the
/// same damage and adds none.
#[derive(Clone, Copy)]
pub struct DamagePlanFile<'a> {
    /// Outside the store's directory.
    pub path: &'a Path,
    /// Tells the faults of one node apart.
    pub fault_time: ProtocolTime,
}

/// Applies `fault` durably to the store of `node` in `directory`. It fails if a process has that store open.
pub fn apply_disk_fault(
    directory: &Path,
    config: &Arc<Config>,
    node: NodeId,
    fault: DiskFault,
    plan_file: Option<DamagePlanFile>,
    backup: Option<Arc<BackupLink>>,
) -> Result<()> {
    let layout = Layout::new_audited(directory, config.clone(), node, ExternalPaths { backup, ..Default::default() });
    let _lock = layout.acquire_lock()?;
    match fault {
        DiskFault::Empty => delete_files(&layout, plan_file)?,
        DiskFault::Stale { slot_count } => remove_items(&layout, DiskDamage::Stale { slot_count }, plan_file)?,
        DiskFault::Corrupt { seed } => remove_items(&layout, DiskDamage::Corrupt { seed }, plan_file)?,
        DiskFault::DropUnsynced => drop_unsynced(&layout)?,
    }
    sync_directory_files(directory).add_context("sync", directory)
}

/// Returns the plan that `plan_file` has for its fault, or else stores the result of `create_plan` there.
fn read_or_create_plan<T: BorshSerialize + BorshDeserialize>(
    layout: &Layout,
    plan_file: Option<DamagePlanFile>,
    create_plan: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let Some(DamagePlanFile { path, fault_time }) = plan_file else { return create_plan() };
    let seed = layout.seed ^ fault_time.as_nanos() as u64;
    if let Some(plan) = read_file(path)?.and_then(|bytes| decode_checked(seed, &bytes)) {
        return Ok(plan);
    }
    let plan = create_plan()?;
    replace_file(path, &encode_checked(seed, &plan), Durability::Synced).add_context("replace", path)?;
    Ok(plan)
}

/// Syncs the archive, and keeps it readable for a replay.
fn prepare_damage(recovery: &mut Recovery, plan_file: Option<DamagePlanFile>) -> Result<()> {
    let layout = recovery.archive.layout.clone();
    sync_archive(&layout, &recovery.archive.take_unsynced_paths())?;
    plan_file
        .map_or(Ok(()), |plan_file| preserve_archive(&layout, plan_file.fault_time, || list_unarchived_shards(&layout)))
}

fn delete_files(layout: &Arc<Layout>, plan_file: Option<DamagePlanFile>) -> Result<()> {
    rewrite_unsynced_files(layout)?;
    let mut recovery = Recovery::replay_log(layout)?;
    prepare_damage(&mut recovery, plan_file)?;
    // After an interruption the log must end where it did, or be empty, since a replay compares its end.
    delete_file(&layout.get_log_path(recovery.checkpoint_file_index ^ 1))?;
    layout.list_files()?.iter().try_for_each(|path| delete_file(path))
}

fn remove_items(layout: &Arc<Layout>, damage: DiskDamage, plan_file: Option<DamagePlanFile>) -> Result<()> {
    let mut recovery = Recovery::run(layout)?;
    remove_seal(&mut recovery)?;
    prepare_damage(&mut recovery, plan_file)?;
    let Recovery { state, archive, .. } = &mut recovery;
    let old_slots = read_or_create_plan(layout, plan_file, || Ok((state.get_tip_slot(), layout.get_snapshot_slot())))?;
    let old_checkpoint = encode(&*state);
    let removal = Removal::apply_to_state(state, archive, damage, old_slots)?;

    // Replaying the old rotations would put the removed items back into the archive. One checkpoint exists throughout.
    if recovery.has_writes || encode(&recovery.state) != old_checkpoint {
        delete_file(&layout.get_log_path(recovery.checkpoint_file_index ^ 1))?;
        recovery.write_checkpoint()?;
        delete_file(&layout.get_log_path(recovery.checkpoint_file_index))?;
    }
    if read_snapshot(layout)?.is_some_and(|(slot, _)| removal.is_builder_snapshot_lost(slot)) {
        delete_file(&layout.get_snapshot_path())?;
    }
    removal.apply_to_archive(&mut recovery.archive)
}

/// The log needs no change, because its frames stay in the process's memory until the flush that syncs them.
fn drop_unsynced(layout: &Layout) -> Result<()> {
    for path in layout.list_files()? {
        if TableKind::ALL.iter().any(|kind| kind.parse_first_slot(&path).is_some()) {
            drop_unsynced_values(&path)?;
        }
    }
    Ok(())
}
