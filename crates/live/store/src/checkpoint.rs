//! A store's part of a checkpoint of the run.

use crate::{
    archive::Archive,
    error::{IoContext, Result},
    journal_recovery::sync_log,
    layout::{ExternalPaths, Layout, sync_path},
    log::read_rotations,
    recovery::Recovery,
    seal::verify_seal,
    snapshot::read_snapshot,
    state::{History, State},
    undo::{create_marker, find_undo_directory, list_checkpoint_times},
};
use slotsim_state::Saveable;
use slotsim_types::{Blob, ChainSegment, Config, NodeId, ProtocolTime, Slot, SnapshotCustody};
use std::{path::Path, sync::Arc};

/// Everything that a store held at one time, except the entries of its `chain` and `shards` files. The tip's id covers
/// the chain, and the chain's commitments cover the shards.
#[derive(Clone, Debug, Default, PartialEq, Saveable)]
pub struct StoreCheckpoint {
    pub(crate) time: ProtocolTime,
    pub(crate) state: State,
    pub(crate) staged_commits: Vec<ChainSegment>,
    pub(crate) snapshot: Option<(Slot, Blob)>,
    pub(crate) snapshot_custody: SnapshotCustody,
}

impl StoreCheckpoint {
    pub(crate) fn get_custody_start(&self, config: &Config) -> Slot {
        config.get_custody_start(self.state.get_tip_slot(), self.snapshot_custody.get_certified_slot())
    }

    /// Makes the store keep the undo data of this checkpoint.
    pub(crate) fn create_marker(&self, layout: &Layout) -> Result<()> {
        create_marker(&layout.directory, self.time, self.get_custody_start(&layout.config))
    }
}

/// Like [`crate::Store::save_checkpoint`], for a store that no process has open.
pub fn save_closed_checkpoint(
    directory: &Path,
    config: &Arc<Config>,
    node: NodeId,
    external_paths: ExternalPaths,
    time: ProtocolTime,
) -> Result<StoreCheckpoint> {
    let layout = Layout::new_audited(directory, config.clone(), node, external_paths);
    let _lock = layout.acquire_lock()?;
    let mut recovery = Recovery::replay_log(&layout)?;
    verify_seal(&mut recovery)?;
    let Recovery { state, mut archive, .. } = recovery;
    let checkpoint = StoreCheckpoint {
        time,
        state: State { generation: None, ..state },
        staged_commits: Vec::new(),
        snapshot: read_snapshot(&layout)?,
        snapshot_custody: archive.snapshots.read_custody()?,
    };
    checkpoint.create_marker(&layout).map(|()| checkpoint)
}

/// Ensures that the store in `directory` can be rewound to its saved checkpoints also after a power loss, whatever that
/// does to the host journal. The log holds every archive entry that is not synced.
pub fn sync_checkpoint(directory: &Path) -> Result<()> {
    sync_log(directory).add_context("sync the log in", directory)?;
    sync_path(directory)
}

/// Returns whether the store of `node` in `directory` has reached `checkpoint` and has its undo data. It changes no file,
/// and reads only the log and one chain entry.
pub fn can_rewind_store(
    directory: &Path,
    config: &Arc<Config>,
    node: NodeId,
    checkpoint: &StoreCheckpoint,
) -> Result<bool> {
    if !list_checkpoint_times(directory)?.contains(&checkpoint.time) {
        return Ok(false);
    }
    let (layout, State { working_set, history: expected, .. }) =
        (Layout::new(directory, config.clone(), node), &checkpoint.state);
    let mut history = History::default();
    for (_, rotation) in read_rotations(&layout)? {
        history = rotation.checkpoint.map_or(history, |state| state.history);
        rotation.writes.iter().for_each(|write| history.add_write(write));
    }
    // A replay needs nothing of the log, so the archive decides if the log is damaged.
    let tip = Archive::new(&layout).chain.get_block(checkpoint.state.get_tip_slot())?;
    Ok(find_undo_directory(directory, checkpoint.time)?.is_some()
        || match tip {
            Some(committed) => working_set.get_tip() == Some(&committed.block),
            None => working_set.tip.is_none() || history == *expected || history.write_count > expected.write_count,
        })
}
