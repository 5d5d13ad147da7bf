//! Repaired shards (P4), which bypass the log so that they add nothing to the flush of a vote.

use crate::{
    archive::{Archive, sync_archive},
    error::Result,
    layout::Layout,
};
use slotsim_types::{Fragment, Slot};
use std::{path::PathBuf, sync::Arc};

/// Repaired shards that are written and not yet durable.
#[must_use]
pub struct ShardSync {
    layout: Arc<Layout>,
    paths: Vec<PathBuf>,
}

impl ShardSync {
    /// Writes those of `shards` that are in custody at `tip_slot` to the archive.
    pub(crate) fn write_shards(layout: &Arc<Layout>, shards: &[Fragment], tip_slot: Slot) -> Result<ShardSync> {
        let mut archive = Archive::new(layout);
        for shard in shards.iter().filter(|shard| layout.has_custody(shard.payload.slot, tip_slot)) {
            if !archive.has_other_payload(shard.payload)? {
                archive.insert_shard(shard)?;
            }
        }
        Ok(ShardSync { layout: layout.clone(), paths: archive.take_unsynced_paths() })
    }

    /// Blocks until the shards are durable. Any thread may call it.
    pub fn sync_files(self) -> Result<()> {
        if self.paths.is_empty() { Ok(()) } else { sync_archive(&self.layout, &self.paths) }
    }
}
