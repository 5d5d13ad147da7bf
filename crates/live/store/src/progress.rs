//! Reads how far a store has come, without changing it.

use crate::{
    bad_sector::read_file,
    error::Result,
    layout::Layout,
    log::{StorePosition, read_rotations},
    state::{History, HistoryDigest, RunGeneration},
    table_kind::TableKind,
};
use slotsim_types::{Config, NodeId, Slot, Write};
use std::{path::Path, sync::Arc};

/// The highest slots in the write-ahead log and the file names of a store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreProgress {
    pub tip_slot: Slot,
    pub lock_slot: Slot,
    /// False if the log is absent or corrupt, so that the node may have reached higher slots.
    pub is_intact: bool,
    /// `None` if the log is absent.
    pub log_end: Option<StorePosition>,
    /// The highest slot in the name of an archive or snapshot file.
    pub file_slot: Slot,
    /// That of the latest intact checkpoint.
    pub generation: Option<RunGeneration>,
    /// It is valid only if `is_intact`.
    pub history: HistoryDigest,
}

/// Reads the store of `node` in `directory`. It fails if a read fails, and for a store that the node would refuse to open.
pub fn read_store_progress(directory: &Path, config: &Arc<Config>, node: NodeId) -> Result<StoreProgress> {
    let layout = Layout::new(directory, config.clone(), node);
    layout.check_identity(&read_file(&layout.get_identity_path())?.unwrap_or_default())?;
    let rotations = read_rotations(&layout)?.map(|(_, rotation)| rotation);
    let log_end = rotations.last().and_then(|rotation| rotation.get_end().to_store_position());
    let parse_slot = |path: &Path| TableKind::ALL.iter().find_map(|kind| kind.parse_first_slot(path));
    let file_slot = layout.list_files()?.iter().filter_map(|path| parse_slot(path)).max().unwrap_or_default();
    let mut progress = StoreProgress { log_end, file_slot, ..StoreProgress::default() };
    let mut history = History::default();
    for rotation in rotations {
        if let Some(state) = rotation.checkpoint {
            let (tip_slot, lock_slot) = (state.get_tip_slot(), state.working_set.safety.lock.slot);
            progress = StoreProgress {
                tip_slot,
                lock_slot,
                is_intact: true,
                log_end,
                file_slot,
                generation: state.generation,
                ..progress
            };
            history = state.history;
        }
        progress.is_intact &= !rotation.has_gap;
        for write in rotation.writes {
            history.add_write(&write);
            match write {
                Write::Safety(safety) => progress.lock_slot = safety.lock.slot,
                Write::Commit(segment) => {
                    progress.tip_slot = segment.blocks.last().map_or(progress.tip_slot, |block| block.slot)
                }
                _ => {}
            }
        }
    }
    Ok(StoreProgress { history: history.get_digest(), ..progress })
}
