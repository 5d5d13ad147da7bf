//! What tells that a store has lost flushed data: the position of its latest flush, and the file that records a loss.

use crate::{
    bad_sector::{PagedFile, read_file},
    error::{IoContext, Result},
    layout::{ExternalPaths, Layout, decode_checked, delete_file, encode_checked, open_writable, sync_path},
    log::{FlushRecord, LogPosition, StorePosition, read_rotations},
};
use slotsim_files::{Durability, replace_file};
use slotsim_journal::{HostJournal, JournalContents, Ticket};
use slotsim_types::{Config, NodeId};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

/// The host journal holds a position as one number, with the offset in this many low bits.
const OFFSET_BITS: u32 = 38;

/// Writes [`ExternalPaths::flush_position`]. It needs no sync, because an earlier position is still a true bound.
pub(crate) struct FlushPositionFile {
    path: PathBuf,
    file: fs::File,
    seed: u64,
}

impl FlushPositionFile {
    pub fn open(layout: &Layout) -> Result<Option<FlushPositionFile>> {
        let Some(path) = layout.external_paths.flush_position.clone() else { return Ok(None) };
        let file = open_writable(&path)?;
        if read_position_file(layout)?.is_none() {
            // It may be a bad sector, which fails every write of less than a page.
            file.set_len(0).add_context("truncate", &path)?;
        }
        Ok(Some(FlushPositionFile { file, path, seed: layout.seed }))
    }

    pub fn write_position(&self, position: LogPosition) -> Result<()> {
        self.file.write_bytes(&encode_checked(self.seed, &position), 0).add_context("write", &self.path)
    }
}

/// Notes a `position` that counts once `ticket` is durable.
pub(crate) fn set_journaled_position(journal: &HostJournal, position: LogPosition, ticket: Ticket) {
    journal.set_position(position.rotation << OFFSET_BITS | position.offset, ticket);
}

/// Returns the latest durable flush of `node` since `journal` was created, without reading a file.
pub fn get_journaled_position(journal: &HostJournal, node: NodeId) -> Option<StorePosition> {
    let position = journal.get_durable_position(node.as_usize());
    (position > 0).then_some((position >> OFFSET_BITS, position % (1 << OFFSET_BITS)))
}

/// Returns a position up to which the log has been durable; the lowest one if the file is absent or corrupt.
pub(crate) fn read_flush_position(layout: &Layout) -> Result<LogPosition> {
    let journaled = layout.external_paths.journal.as_ref().and_then(|it| get_journaled_position(it, layout.node));
    let journaled = journaled.map(|(rotation, offset)| LogPosition { rotation, offset });
    Ok(journaled.max(read_position_file(layout)?).unwrap_or_default())
}

fn read_position_file(layout: &Layout) -> Result<Option<LogPosition>> {
    let bytes = layout.external_paths.flush_position.as_deref().map(read_file).transpose()?.flatten();
    Ok(bytes.and_then(|bytes| decode_checked(layout.seed, &bytes)))
}

/// Returns the position in [`ExternalPaths::flush_position`]; `None` if it is absent, unreadable or being written.
pub fn read_latest_flush(
    directory: &Path,
    config: Arc<Config>,
    node: NodeId,
    external_paths: ExternalPaths,
) -> Option<StorePosition> {
    let position = read_flush_position(&Layout::new_audited(directory, config, node, external_paths));
    position.ok()?.to_store_position()
}

/// Durably raises [`ExternalPaths::flush_position`] to the latest flush of `node` in `journal`. A store that is restored after the
/// deletion of that journal then shows its loss if it lacks that flush.
pub fn preserve_journaled_position(
    journal: &JournalContents,
    directory: &Path,
    config: Arc<Config>,
    node: NodeId,
    external_paths: ExternalPaths,
) -> Result<()> {
    let layout = Layout::new_audited(directory, config, node, external_paths);
    let mut records = journal.records.iter().rev().filter_map(|it| borsh::from_slice::<FlushRecord>(&it.payload).ok());
    let end = records.find(|record| record.node == node).and_then(|record| record.decode_end(layout.seed));
    let Some((end, path)) = end.zip(layout.external_paths.flush_position.as_ref()) else { return Ok(()) };
    let position = read_position_file(&layout)?.unwrap_or_default().max(end);
    replace_file(path, &encode_checked(layout.seed, &position), Durability::Synced).add_context("replace", path)
}

/// Returns whether a store that no process has open records a loss, or has a log that ends before its latest flush.
/// It changes no file.
pub fn has_lost_flushed_data(
    directory: &Path,
    config: Arc<Config>,
    node: NodeId,
    external_paths: ExternalPaths,
) -> Result<bool> {
    let layout = Layout::new_audited(directory, config, node, external_paths);
    Ok(read_loss(&layout)?.is_some() || read_flush_position(&layout)? > read_rotations(&layout)?[1].1.get_end())
}

/// Records a loss durably. The next checkpoint erases every other sign of it.
pub(crate) fn write_loss(layout: &Layout, description: &str) -> Result<()> {
    let path = layout.get_loss_path();
    replace_file(&path, description.as_bytes(), Durability::Synced).add_context("replace", &path)
}

pub(crate) fn read_loss(layout: &Layout) -> Result<Option<String>> {
    Ok(read_file(&layout.get_loss_path())?.map(|bytes| String::from_utf8_lossy(&bytes).into_owned()))
}

pub(crate) fn delete_loss(layout: &Layout) -> Result<()> {
    delete_file(&layout.get_loss_path())?;
    sync_path(&layout.directory)
}
