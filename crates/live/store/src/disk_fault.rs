//! What a `crash` fault does to the disk of a stopped node.

use crate::{
    archive::sync_archive,
    bad_sector::read_file,
    coded_snapshots::delete_snapshot_files,
    error::{IoContext, Result, allow_missing},
    layout::{Layout, decode_checked, encode, encode_checked},
    recovery::Recovery,
    snapshot::read_snapshot,
    table::{TableKind, drop_unsynced_values},
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_files::{Durability, replace_file, sync_directory_files};
use slotsim_machine::DiskDamage;
use slotsim_types::{Config, Nanos, NodeId, Slot, WorkingSet};
use std::{fs, path::Path, sync::Arc};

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
    pub fault_time: Nanos,
}

/// Applies `fault` durably to the store of `node` in `directory`. It fails if a process has that store open.
pub fn apply_disk_fault(
    directory: &Path,
    config: &Arc<Config>,
    node: NodeId,
    fault: DiskFault,
    plan_file: Option<DamagePlanFile>,
) -> Result<()> {
    let layout = Layout::new(directory, config.clone(), node);
    let _lock = layout.acquire_lock()?;
    match fault {
        DiskFault::Empty => layout.list_files()?.iter().try_for_each(|path| delete_file(path))?,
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
    let seed = layout.seed ^ fault_time as u64;
    if let Some(plan) = read_file(path)?.and_then(|bytes| decode_checked(seed, &bytes)) {
        return Ok(plan);
    }
    let plan = create_plan()?;
    replace_file(path, &encode_checked(seed, &plan), Durability::Synced).add_context("replace", path)?;
    Ok(plan)
}

fn delete_file(path: &Path) -> Result<()> {
    allow_missing(fs::remove_file(path)).add_context("delete", path).map(drop)
}

/// The new checkpoint lists every lost shard, so what the next start finds does not depend on the scrub.
fn remove_items(layout: &Arc<Layout>, damage: DiskDamage, plan_file: Option<DamagePlanFile>) -> Result<()> {
    let mut recovery = Recovery::run(layout)?;
    let Recovery { state, archive, .. } = &mut recovery;
    let (old_tip_slot, old_snapshot_slot) =
        read_or_create_plan(layout, plan_file, || Ok((state.get_tip_slot(), layout.get_snapshot_slot())))?;
    let old_checkpoint = encode(&*state);
    let max_tip_slot = damage.get_max_tip_slot(old_tip_slot);
    if let Some(max_tip_slot) = max_tip_slot {
        let tip = archive.chain.find_tip(state.get_tip_slot().min(max_tip_slot))?;
        state.working_set = WorkingSet { tip, safety: state.working_set.safety, ..WorkingSet::default() };
    }
    damage.apply_to_working_set(&mut state.working_set);
    let tip_slot = state.get_tip_slot();
    let is_truncated = |slot| max_tip_slot.is_some() && slot > tip_slot;
    let is_certificate_lost = |slot| is_truncated(slot) || damage.is_snapshot_certificate_lost(slot);

    // An expired shard counts as deleted, also if its file is still there and the damage lowers the start of custody.
    let snapshot_slot = if is_certificate_lost(old_snapshot_slot) { Slot::GENESIS } else { old_snapshot_slot };
    let custody_start = layout.config.get_custody_start(tip_slot, snapshot_slot);
    let expired_slots = custody_start.0..layout.config.get_custody_start(old_tip_slot, old_snapshot_slot).0;
    let mut lost_slots = damage.list_lost_shard_slots(tip_slot);
    lost_slots.extend(expired_slots.map(Slot));
    lost_slots.retain(|slot| layout.config.is_validator(layout.node) && (custody_start..tip_slot).contains(slot));
    state.missing_shards.retain(|payload| payload.slot < tip_slot);
    for &slot in &lost_slots {
        state.missing_shards.extend(archive.find_proven_payload(slot)?);
    }

    // Replaying the old rotations would put the removed items back into the archive. One checkpoint exists throughout.
    if recovery.has_writes || encode(&recovery.state) != old_checkpoint {
        sync_archive(layout, &recovery.archive.take_unsynced_paths())?;
        delete_file(&layout.get_log_path(recovery.checkpoint_file_index ^ 1))?;
        recovery.write_checkpoint()?;
        delete_file(&layout.get_log_path(recovery.checkpoint_file_index))?;
    }
    recovery.archive.roll_back(old_tip_slot, tip_slot)?;
    lost_slots.into_iter().try_for_each(|slot| recovery.archive.remove_shard(slot))?;
    if damage.is_snapshot_lost() || (max_tip_slot.is_some() && read_snapshot(layout, tip_slot)?.is_none()) {
        delete_file(&layout.get_snapshot_path())?;
    }
    delete_snapshot_files(layout, TableKind::SnapshotCertificates, is_certificate_lost)?;
    delete_snapshot_files(layout, TableKind::SnapshotShards, |slot| {
        is_truncated(slot) || damage.is_snapshot_shard_lost(slot)
    })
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
