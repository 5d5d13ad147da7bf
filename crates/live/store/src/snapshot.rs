//! A builder's snapshot file.

use crate::{
    bad_sector::read_file,
    error::{IoContext, Result},
    layout::{Layout, decode_checked, encode_checked},
};
use slotsim_files::{Durability, replace_file};
use slotsim_types::{Blob, Slot, Snapshot};

/// The contents of the file, which a checkpoint takes from memory because the file may be damaged or still being written.
pub(crate) enum BuilderSnapshot {
    Encoded((Slot, Blob)),
    Decoded(Snapshot),
}

impl BuilderSnapshot {
    pub fn get_slot(&self) -> Slot {
        let (BuilderSnapshot::Encoded((slot, _)) | BuilderSnapshot::Decoded(Snapshot { slot, .. })) = self;
        *slot
    }

    pub fn encode(&self) -> (Slot, Blob) {
        match self {
            BuilderSnapshot::Encoded(encoded) => encoded.clone(),
            BuilderSnapshot::Decoded(snapshot) => (snapshot.slot, snapshot.state.encode_snapshot()),
        }
    }
}

/// Replaces the snapshot atomically. A crash leaves the old one or the new one.
pub(crate) fn write_snapshot(layout: &Layout, slot: Slot, state: Blob) -> Result<()> {
    layout.sync_journal()?;
    let path = layout.get_snapshot_path();
    let bytes = encode_checked(layout.seed, &(slot, state));
    replace_file(&path, &bytes, Durability::Synced).add_context("replace", &path)
}

/// Returns the slot and the encoded state of the snapshot, unless it is absent or corrupt.
pub(crate) fn read_snapshot(layout: &Layout) -> Result<Option<(Slot, Blob)>> {
    let bytes = read_file(&layout.get_snapshot_path())?;
    Ok(bytes.and_then(|bytes| decode_checked(layout.seed, &bytes)))
}
