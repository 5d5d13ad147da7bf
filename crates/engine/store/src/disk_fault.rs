//! What a `crash` fault does to the disk of a stopped node.

use crate::{
    coded_snapshots::delete_coded_snapshots,
    error::{IoContext, Result, allow_missing},
    layout::{Layout, open_writable},
    recovery::{Recovery, write_damage_hint},
    table::{TableKind, drop_unsynced_values},
};
use slotsim_types::{Config, NodeId, SafetyState, WorkingSet, derive_index};
use std::{fs, os::unix::fs::FileExt, path::Path, sync::Arc};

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

/// Applies `fault` to the store of `node` in `directory`. It fails if a process has that store open.
pub fn apply_disk_fault(directory: &Path, config: &Arc<Config>, node: NodeId, fault: DiskFault) -> Result<()> {
    let layout = Layout::new(directory, config.clone(), node);
    let _lock = layout.acquire_lock()?;
    match fault {
        DiskFault::Empty => layout.list_files()?.iter().try_for_each(|path| delete_file(path)),
        DiskFault::Stale { slot_count } => roll_back(&layout, slot_count),
        // A hole that the next start missed would later end the node, as an unplanned failure.
        DiskFault::Corrupt { seed } => (layout.list_files()?.iter().zip(0..))
            .try_for_each(|(path, file_index)| corrupt_file(path, [seed, node.0.into(), file_index]))
            .and_then(|()| write_damage_hint(&layout)),
        DiskFault::DropUnsynced => drop_unsynced(&layout),
    }
}

fn delete_file(path: &Path) -> Result<()> {
    allow_missing(fs::remove_file(path)).add_context("delete", path).map(drop)
}

fn roll_back(layout: &Arc<Layout>, slot_count: u64) -> Result<()> {
    let mut recovery = Recovery::run(layout)?;
    let old_tip_slot = recovery.state.get_tip_slot();
    let tip = recovery.archive.chain.find_tip(old_tip_slot - slot_count)?;
    let lock = tip.as_ref().map(|tip| tip.blocks[0].get_ref()).unwrap_or_default();
    let safety = SafetyState { lease_slot: lock.slot, lock };
    recovery.state.working_set = WorkingSet { tip, safety, ..WorkingSet::default() };
    recovery.state.missing_shards.retain(|payload| payload.slot < lock.slot);
    recovery.archive.roll_back(old_tip_slot, lock.slot)?;
    if crate::snapshot::read_snapshot(layout, lock.slot)?.is_none() {
        delete_file(&layout.get_snapshot_path())?;
    }
    // Replaying the old generations would put the removed blocks back into the archive.
    (0..2).try_for_each(|file_index| delete_file(&layout.get_log_path(file_index)))?;
    recovery.write_checkpoint()?;
    delete_coded_snapshots(layout, |slot| slot > lock.slot)
}

/// Zero bytes are spared because most of them are unused space of a log or an index.
fn corrupt_file(path: &Path, [seed, node, file_index]: [u64; 3]) -> Result<()> {
    const MAX_ATTEMPTS: u64 = 4096;
    let file = open_writable(path)?;
    let corrupt = || {
        let (length, mut corrupted_count, mut byte) = (file.metadata()?.len(), 0, [0]);
        for attempt in 0..MAX_ATTEMPTS {
            let offset = derive_index(seed, "corrupt", &[node, file_index, attempt], length as usize) as u64;
            if file.read_at(&mut byte, offset)? == 1 && byte != [0] {
                file.write_all_at(&[!byte[0]], offset)?;
                corrupted_count += 1;
            }
            if corrupted_count == CORRUPTED_BYTES_PER_FILE {
                break;
            }
        }
        Ok(())
    };
    corrupt().add_context("corrupt", path)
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
