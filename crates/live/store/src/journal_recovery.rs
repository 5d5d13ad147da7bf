//! Brings the logs of a host's stores to one consistent point after its processes have ended without syncing them.
//!
//! A power loss keeps any subset of the unsynced pages. One node's commit may then outlast another node's lock on which it
//! depends, so the logs get every flush that the host journal has, and lose every flush after the first absent one.

use crate::{
    error::{Result, allow_missing},
    layout::{Layout, get_log_path},
    log::{FlushRecord, FlushTag, Rotation, read_log_file, read_rotations},
    staged_logs::StagedLogs,
};
use rayon::prelude::*;
use slotsim_journal::JournalContents;
use slotsim_types::{Config, NodeId};
use std::{
    collections::BTreeMap,
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

/// A flush in a log file that has a record in the journal, or should have one.
struct LoggedFlush {
    file_index: usize,
    start_offset: u64,
    tag: FlushTag,
    is_complete: bool,
}

/// Applies `journal` to the closed stores in `directories`, in memory. It changes no log that has lost nothing and depends
/// on nothing lost.
pub fn stage_journal(
    journal: &JournalContents,
    config: &Arc<Config>,
    directories: &BTreeMap<NodeId, PathBuf>,
) -> Result<StagedLogs> {
    let paths = directories.values().flat_map(|directory| [0, 1].map(|index| get_log_path(directory, index)));
    let logs = StagedLogs::new(paths.collect());
    let mut records = BTreeMap::<_, Vec<_>>::new();
    for record in journal.records.iter().filter_map(|it| borsh::from_slice::<FlushRecord>(&it.payload).ok()) {
        records.entry(record.node).or_default().push(record);
    }
    let restore_store = |(&node, directory): (&NodeId, &PathBuf)| {
        let layout = Layout::new(directory, config.clone(), node);
        restore_flushes(&logs, &layout, records.get(&node).map_or(&[], Vec::as_slice))?;
        Ok((list_flushes(&layout, journal.id)?, layout))
    };
    let stores = directories.par_iter().map(restore_store).collect::<Result<Vec<_>>>()?;
    let end = find_consistent_end(journal, stores.iter().flat_map(|(flushes, _)| flushes));
    stores.par_iter().try_for_each(|(flushes, layout)| {
        let find_first = |index| flushes.iter().find(|it| it.file_index == index && it.tag.journal_offsets.end > end);
        (0..2).filter_map(find_first).try_for_each(|flush| erase_suffix(&logs, layout, flush))
    })?;
    Ok(logs)
}

/// Writes to each log file the `records` of its rotation that it lacks.
fn restore_flushes(logs: &StagedLogs, layout: &Layout, records: &[FlushRecord]) -> Result<()> {
    restore_rotation_start(logs, layout, records)?;
    for (file_index, rotation) in read_rotations(layout)? {
        let is_of_rotation = |record: &&FlushRecord| record.offset > 0 && Some(record.rotation_id) == rotation.id;
        write_records(logs, layout, file_index, records.iter().filter(is_of_rotation))?;
    }
    Ok(())
}

/// Only the start of the latest rotation can be absent from its file, since the log is synced before the next one.
fn restore_rotation_start(logs: &StagedLogs, layout: &Layout, records: &[FlushRecord]) -> Result<()> {
    let Some(record) = records.iter().rfind(|record| record.offset == 0) else { return Ok(()) };
    let (rotations, started) = (read_rotations(layout)?, Rotation::decode(layout.seed, &record.frames));
    for ((_, previous), (file_index, overwritten)) in rotations.iter().zip(rotations.iter().rev()) {
        // The file may instead have a later rotation, or one of another timeline.
        let is_replaceable = overwritten.number < started.number
            || (overwritten.number == started.number && overwritten.id.is_none_or(|id| Some(id) == started.id));
        if previous.id == Some(record.rotation_id) && is_replaceable {
            write_records(logs, layout, *file_index, [record])?;
        }
    }
    Ok(())
}

fn write_records<'a>(
    logs: &StagedLogs,
    layout: &Layout,
    file_index: usize,
    records: impl IntoIterator<Item = &'a FlushRecord>,
) -> Result<()> {
    let (path, bytes) = (layout.get_log_path(file_index), read_log_file(layout, file_index)?);
    for FlushRecord { offset, frames, .. } in records {
        if !bytes.get(*offset as usize..).is_some_and(|bytes| bytes.starts_with(frames)) {
            logs.stage_write(path.clone(), *offset, frames.clone());
        }
    }
    Ok(())
}

fn list_flushes(layout: &Layout, journal_id: u64) -> Result<Vec<LoggedFlush>> {
    let mut flushes = Vec::new();
    for (file_index, rotation) in read_rotations(layout)? {
        let end_offset = rotation.get_end().offset;
        for (start_offset, tag) in rotation.tags.into_iter().filter(|(_, tag)| tag.journal_id == journal_id) {
            flushes.push(LoggedFlush { file_index, start_offset, is_complete: tag.end_offset <= end_offset, tag });
        }
    }
    Ok(flushes)
}

/// Returns the journal offset of the first flush after the boundary that neither the journal nor its log has. The logs
/// count too, so that a damaged journal or an old copy of it erases no intact flush.
fn find_consistent_end<'a>(journal: &JournalContents, flushes: impl Iterator<Item = &'a LoggedFlush> + Clone) -> u64 {
    let logged_offsets = flushes.clone().filter(|flush| flush.is_complete).map(|flush| &flush.tag.journal_offsets);
    let offsets = journal.records.iter().map(|record| &record.offsets).chain(logged_offsets);
    let mut ends = BTreeMap::from_iter(offsets.filter(|it| !it.is_empty()).map(|it| (it.start, it.end)));
    let mut end = flushes.map(|flush| flush.tag.journal_boundary).fold(journal.boundary, u64::max);
    while let Some(next_end) = ends.remove(&end) {
        end = next_end;
    }
    end
}

/// Overwrites `flush` and the rest of its file with zeros.
fn erase_suffix(logs: &StagedLogs, layout: &Layout, flush: &LoggedFlush) -> Result<()> {
    let length = read_log_file(layout, flush.file_index)?.len() - flush.start_offset as usize;
    logs.stage_write(layout.get_log_path(flush.file_index), flush.start_offset, vec![0; length]);
    Ok(())
}

/// Makes the log of the store in `directory` durable, if it has one. Its node may be running.
pub fn sync_log(directory: &Path) -> io::Result<()> {
    (0..2).map(|file_index| get_log_path(directory, file_index)).try_for_each(|path| {
        allow_missing(File::open(&path).and_then(|file| slotsim_files::sync_or_rewrite(&file, &path))).map(drop)
    })
}
