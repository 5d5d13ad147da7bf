//! Tells a node's files from a copy of them. The store itself notices an older copy, unless the position of its latest
//! flush was restored with it.

use crate::NodeArguments;
use slotsim_files::{Durability, replace_file};
use slotsim_types::{Config, MILLISECOND, Nanos, NodeId, SECOND};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io, sync::Arc};

/// A write gives a file equal change and modification times, and a restore that keeps the latter does not.
const MAX_CHANGE_TIME_LEAD: Nanos = 100 * MILLISECOND;

/// The inode and the change time of the store's `identity` file, which no copy has both of. It is kept beside the event log.
pub struct StoreFingerprint {
    path: PathBuf,
    text: String,
    is_replaced: bool,
}

impl StoreFingerprint {
    /// Notes durably if the store was replaced. It must precede the opening of the store, which erases the signs of that.
    pub fn record_replacement(arguments: &NodeArguments) -> io::Result<()> {
        if is_store_replaced(arguments)? { mark_store_replaced(arguments) } else { Ok(()) }
    }

    /// Reads the fingerprint of the open store, and keeps it if it is the first.
    pub fn read(arguments: &NodeArguments) -> io::Result<StoreFingerprint> {
        let (path, text) = (get_fingerprint_path(arguments), compute_fingerprint(arguments)?);
        if !path.try_exists()? {
            replace_file(&path, text.as_bytes(), Durability::Synced)?;
        }
        Ok(StoreFingerprint { is_replaced: read_stored_fingerprint(&path)? != text.as_bytes(), path, text })
    }

    pub fn is_replaced(&self) -> bool {
        self.is_replaced
    }

    /// Keeps the present fingerprint, once the event log has the replacement durably.
    pub fn acknowledge_replacement(&mut self) -> io::Result<()> {
        match std::mem::take(&mut self.is_replaced) {
            true => replace_file(&self.path, self.text.as_bytes(), Durability::Synced),
            false => Ok(()),
        }
    }
}

/// Makes the next start of a node that is down log that its store may be an older copy.
pub fn mark_store_replaced(arguments: &NodeArguments) -> io::Result<()> {
    replace_file(&get_fingerprint_path(arguments), b"replaced", Durability::Synced)
}

/// Returns whether the store of a node that is down is a copy, or lacks flushed writes. It changes no file.
pub fn may_store_lack_data(arguments: &NodeArguments, config: &Arc<Config>) -> anyhow::Result<bool> {
    let (node, paths) = (NodeId(arguments.id), arguments.get_external_store_paths());
    Ok(is_store_replaced(arguments)?
        || slotsim_store::has_lost_flushed_data(&arguments.data_directory, config.clone(), node, paths)?)
}

fn get_fingerprint_path(arguments: &NodeArguments) -> PathBuf {
    arguments.event_log.with_extension("store")
}

/// A bad sector is read as zeros, which match no store.
fn read_stored_fingerprint(path: &Path) -> io::Result<Vec<u8>> {
    Ok(slotsim_store::read_file(path).map_err(io::Error::other)?.unwrap_or_default())
}

fn read_metadata(path: &Path) -> io::Result<Option<fs::Metadata>> {
    path.try_exists()?.then(|| fs::metadata(path)).transpose()
}

fn compute_fingerprint(arguments: &NodeArguments) -> io::Result<String> {
    let metadata = read_metadata(&arguments.data_directory.join("identity"))?;
    Ok(metadata.map(|file| format!("{} {}.{:09}", file.ino(), file.ctime(), file.ctime_nsec())).unwrap_or_default())
}

/// Returns whether the store is a copy that the node has not started from yet. An incremental restore skips `identity`,
/// which never changes, but not the flush position.
pub fn is_store_replaced(arguments: &NodeArguments) -> io::Result<bool> {
    let position_metadata = arguments.flush_position_file.as_deref().map(read_metadata).transpose()?.flatten();
    let is_position_restored = position_metadata.is_some_and(|file| {
        (file.ctime() - file.mtime()).saturating_mul(SECOND)
            > MAX_CHANGE_TIME_LEAD + file.mtime_nsec() - file.ctime_nsec()
    });
    let path = get_fingerprint_path(arguments);
    Ok(is_position_restored
        || path.try_exists()? && read_stored_fingerprint(&path)? != compute_fingerprint(arguments)?.as_bytes())
}
