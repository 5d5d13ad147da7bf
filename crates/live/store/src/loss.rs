//! What tells that a store has lost flushed data: the position of its latest flush, and the file that records a loss.

use crate::{
    bad_sector::{PagedFile, read_file},
    error::{IoContext, Result},
    layout::{
        CHECKSUM_BYTES, ExternalPaths, Layout, decode_checked, delete_file, encode_checked, open_writable, sync_path,
    },
    log::{LogPosition, StorePosition, read_rotations},
};
use slotsim_files::{Durability, replace_file};
use slotsim_journal::Ticket;
use slotsim_types::{Config, NodeId};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

/// The length of the durable position. That of the latest flush to the host journal may follow it.
const POSITION_BYTES: usize = 16 + CHECKSUM_BYTES;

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
        if read_flush_position(layout)? == LogPosition::default() {
            // It may be a bad sector, which fails every write of less than a page.
            file.set_len(0).add_context("truncate", &path)?;
        }
        Ok(Some(FlushPositionFile { file, path, seed: layout.seed }))
    }

    /// Notes a `position` that counts once `ticket` is durable in the host journal with `journal_id`.
    pub fn write_journaled_position(&self, position: LogPosition, journal_id: u64, ticket: Ticket) -> Result<()> {
        let bytes = encode_checked(self.seed ^ journal_id, &(position, ticket.0));
        self.file.write_bytes(&bytes, POSITION_BYTES as u64).add_context("write", &self.path)
    }

    pub fn write_position(&self, position: LogPosition) -> Result<()> {
        self.file.write_bytes(&encode_checked(self.seed, &position), 0).add_context("write", &self.path)
    }
}

/// Returns a position up to which the log has been durable; the lowest one if the file is absent or corrupt.
pub(crate) fn read_flush_position(layout: &Layout) -> Result<LogPosition> {
    let bytes = layout.external_paths.flush_position.as_deref().map(read_file).transpose()?.flatten();
    let (durable, journaled) = bytes.as_deref().and_then(|it| it.split_at_checked(POSITION_BYTES)).unwrap_or_default();
    let journaled_position = layout.external_paths.journal.as_ref().and_then(|journal| {
        let (position, ticket): (LogPosition, u64) = decode_checked(layout.seed ^ journal.get_id(), journaled)?;
        journal.is_durable(Ticket(ticket)).then_some(position)
    });
    Ok(journaled_position.max(decode_checked(layout.seed, durable)).unwrap_or_default())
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
