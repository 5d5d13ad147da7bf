//! The `seal` file, which shows whether a store has changed while a fault had its node down.
//!
//! Its node would see such real damage, which would change the run's result. A replay restores the store instead.

use crate::{
    bad_sector::read_file,
    error::{IoContext, Result, StoreError},
    layout::{Layout, delete_file, encode},
    recovery::Recovery,
    snapshot::read_snapshot,
    state::State,
};
use slotsim_files::{Durability, replace_file};
use slotsim_types::{Blob, Slot, SnapshotCustody};
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64;

const SEAL_FILE_NAME: &str = "seal";

fn compute_seal(state: &State, snapshot: Option<(Slot, Blob)>, custody: &SnapshotCustody) -> [u8; 8] {
    xxh3_64(&encode(&(state, snapshot, &custody.certificate, &custody.shards))).to_le_bytes()
}

/// It needs no sync, because a power loss is followed by a replay or by a restart that accepts any damage.
pub(crate) fn write_seal(
    layout: &Layout,
    state: &State,
    snapshot: Option<(Slot, Blob)>,
    custody: &SnapshotCustody,
) -> Result<()> {
    let path = layout.directory.join(SEAL_FILE_NAME);
    replace_file(&path, &compute_seal(state, snapshot, custody), Durability::Unsynced).add_context("replace", &path)
}

/// Fails if the store has a seal that differs from what `recovery` has found.
pub(crate) fn verify_seal(recovery: &mut Recovery) -> Result<()> {
    let Recovery { state, archive, .. } = recovery;
    match read_file(&archive.layout.directory.join(SEAL_FILE_NAME))? {
        Some(seal)
            if seal != compute_seal(state, read_snapshot(&archive.layout)?, &archive.snapshots.read_custody()?) =>
        {
            Err(StoreError::BrokenSeal { path: archive.layout.directory.clone(), node: archive.layout.node })
        }
        _ => Ok(()),
    }
}

/// Verifies and deletes the seal, before the store is changed.
pub(crate) fn remove_seal(recovery: &mut Recovery) -> Result<()> {
    verify_seal(recovery)?;
    discard_seal(&recovery.archive.layout.directory)
}

/// Lets the store in `directory` open whatever it has lost.
pub fn discard_seal(directory: &Path) -> Result<()> {
    delete_file(&directory.join(SEAL_FILE_NAME))
}
