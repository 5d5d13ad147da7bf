//! What a `crash` fault does to the disk of a stopped node.

use crate::{
    archive::sync_archive,
    bad_sector::{read_file, read_range, write_range},
    coded_snapshots::delete_coded_snapshots,
    error::{IoContext, Result, allow_missing},
    layout::{Layout, decode_checked, encode_checked, open_writable},
    recovery::{Recovery, write_damage_hint},
    table::{TableKind, drop_unsynced_values},
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_files::{Durability, replace_file, sync_directory_files};
use slotsim_types::{Config, Nanos, NodeId, SafetyState, Slot, WorkingSet, derive_index};
use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

const CORRUPTED_BYTES_PER_FILE: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Deletes every file.
    Empty,
    /// Moves the tip back by at least `slot_count` slots and discards all later data, votes included.
    Stale { slot_count: u64 },
    /// Inverts four non-zero bytes of every file, chosen by `seed`.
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

/// The new bytes of a file, by offset.
type ByteChanges = BTreeMap<u64, u8>;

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
        DiskFault::Stale { slot_count } => roll_back(&layout, slot_count, plan_file)?,
        DiskFault::Corrupt { seed } => corrupt_files(&layout, seed, plan_file)?,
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

fn roll_back(layout: &Arc<Layout>, slot_count: u64, plan_file: Option<DamagePlanFile>) -> Result<()> {
    let mut recovery = Recovery::run(layout)?;
    let old_tip_slot: Slot = read_or_create_plan(layout, plan_file, || Ok(recovery.state.get_tip_slot()))?;
    let tip = recovery.archive.chain.find_tip(recovery.state.get_tip_slot().min(old_tip_slot - slot_count))?;
    let lock = tip.as_ref().map(|tip| tip.blocks[0].get_ref()).unwrap_or_default();
    let safety = SafetyState { lease_slot: lock.slot, lock };
    recovery.state.working_set = WorkingSet { tip, safety, ..WorkingSet::default() };
    recovery.state.missing_shards.retain(|payload| payload.slot < lock.slot);
    // Replaying the old generations would put the removed blocks back into the archive. One checkpoint exists throughout.
    sync_archive(layout, &recovery.archive.take_unsynced_paths())?;
    delete_file(&layout.get_log_path(recovery.checkpoint_file_index ^ 1))?;
    recovery.write_checkpoint()?;
    delete_file(&layout.get_log_path(recovery.checkpoint_file_index))?;
    recovery.archive.roll_back(old_tip_slot, lock.slot)?;
    if crate::snapshot::read_snapshot(layout, lock.slot)?.is_none() {
        delete_file(&layout.get_snapshot_path())?;
    }
    delete_coded_snapshots(layout, |slot| slot > lock.slot)
}

fn corrupt_files(layout: &Layout, seed: u64, plan_file: Option<DamagePlanFile>) -> Result<()> {
    let create_plan = || {
        let mut plan = BTreeMap::new();
        for (path, file_index) in layout.list_files()?.iter().zip(0..) {
            let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            plan.insert(name, select_corrupt_bytes(path, [seed, layout.node.0.into(), file_index])?);
        }
        Ok(plan)
    };
    for (name, changes) in read_or_create_plan(layout, plan_file, create_plan)? {
        let path = layout.directory.join(name);
        let file = open_writable(&path)?;
        changes
            .into_iter()
            .try_for_each(|(offset, byte)| write_range(&file, &[byte], offset))
            .add_context("corrupt", &path)?;
    }
    // A hole that the next start missed would later end the node, as an unplanned failure.
    write_damage_hint(layout)
}

/// Zero bytes are spared because most of them are unused space of a log or an index.
fn select_corrupt_bytes(path: &Path, [seed, node, file_index]: [u64; 3]) -> Result<ByteChanges> {
    const MAX_ATTEMPTS: u64 = 4096;
    let select_bytes = |file: fs::File| {
        let (length, mut changes, mut byte) = (file.metadata()?.len(), ByteChanges::new(), [0]);
        for attempt in 0..MAX_ATTEMPTS {
            if length == 0 || changes.len() as u64 == CORRUPTED_BYTES_PER_FILE {
                break;
            }
            let offset = derive_index(seed, "corrupt", &[node, file_index, attempt], length as usize) as u64;
            read_range(&file, &mut byte, offset)?;
            changes.extend((byte != [0]).then_some((offset, !byte[0])));
        }
        Ok(changes)
    };
    fs::File::open(path).and_then(select_bytes).add_context("read", path)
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
