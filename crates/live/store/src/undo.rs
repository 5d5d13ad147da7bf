//! What keeps a store's archive readable as of each kept checkpoint.
//!
//! A *marker* is an empty file whose name has the time of a checkpoint and the start of custody at that time. Retention
//! deletes no shard from there on. An *undo directory* preserves the archive from before the disk fault at its time,
//! and the shards that were only in the log.

use crate::{
    bad_sector::{SectorReader, read_file, read_range},
    error::{IoContext, Result, allow_missing},
    layout::{
        Layout, MARKER_FILE_PREFIX, decode_checked, delete_file, encode_checked, list_directory, open_writable,
        sync_path,
    },
    table_kind::{TableKind, get_base_path},
};
use slotsim_files::retry_while_full;
use slotsim_types::{Fragment, ProtocolTime, Slot};
use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

const UNDO_DIRECTORY_PREFIX: &str = "undo-";
const LOGGED_SHARDS_FILE: &str = "logged-shards";

fn parse_marker(path: &Path) -> Option<(ProtocolTime, Slot)> {
    let (time, slot) = path.file_name()?.to_str()?.strip_prefix(MARKER_FILE_PREFIX)?.rsplit_once('-')?;
    Some((ProtocolTime::from_nanos(time.parse().ok()?), Slot(slot.parse().ok()?)))
}

/// It also accepts an incomplete undo directory, which has an extension.
fn parse_undo_time(path: &Path) -> Option<ProtocolTime> {
    path.file_stem()?.to_str()?.strip_prefix(UNDO_DIRECTORY_PREFIX)?.parse().ok().map(ProtocolTime::from_nanos)
}

fn iter_markers(directory: &Path) -> Result<impl Iterator<Item = (ProtocolTime, Slot)> + use<>> {
    Ok(list_directory(directory)?.into_iter().filter_map(|path| parse_marker(&path)))
}

pub(crate) fn create_marker(directory: &Path, time: ProtocolTime, custody_start: Slot) -> Result<()> {
    open_writable(&directory.join(format!("{MARKER_FILE_PREFIX}{time}-{}", custody_start.0))).map(drop)
}

/// Returns the times of the checkpoints for which the store in `directory` keeps its undo data.
pub fn list_checkpoint_times(directory: &Path) -> Result<Vec<ProtocolTime>> {
    Ok(iter_markers(directory)?.map(|(time, _)| time).collect())
}

/// Returns the lowest slot whose shard a replay may read.
pub(crate) fn find_first_retained_slot(directory: &Path) -> Result<Slot> {
    Ok(iter_markers(directory)?.map(|(_, custody_start)| custody_start).min().unwrap_or(Slot(u64::MAX)))
}

/// Deletes what the store in `directory` keeps for the checkpoints before `time`. Its node may be running.
pub fn discard_undo_data(directory: &Path, time: ProtocolTime) -> Result<()> {
    let paths = list_directory(directory)?;
    for path in paths.iter().filter(|path| parse_marker(path).is_some_and(|marker| marker.0 < time)) {
        delete_file(path)?;
    }
    for path in paths.iter().filter(|path| parse_undo_time(path).is_some_and(|fault_time| fault_time < time)) {
        // No marker may outlast its undo directory.
        sync_path(directory)?;
        allow_missing(fs::remove_dir_all(path)).add_context("delete", path)?;
    }
    Ok(())
}

/// Iterates over the complete undo directories of the store in `directory`.
pub(crate) fn iter_undo_directories(directory: &Path) -> Result<impl Iterator<Item = PathBuf> + use<>> {
    let paths = list_directory(directory)?.into_iter();
    Ok(paths.filter(|path| path.extension().is_none() && parse_undo_time(path).is_some()))
}

/// Returns the undo directories of the disk faults at or after `time`, the earliest first.
pub(crate) fn list_undo_directories(directory: &Path, time: ProtocolTime) -> Result<Vec<PathBuf>> {
    let mut paths =
        Vec::from_iter(iter_undo_directories(directory)?.filter(|path| parse_undo_time(path) >= Some(time)));
    paths.sort_by_key(|path| parse_undo_time(path));
    Ok(paths)
}

/// Returns the undo directory of the first disk fault at or after `time`.
pub(crate) fn find_undo_directory(directory: &Path, time: ProtocolTime) -> Result<Option<PathBuf>> {
    Ok(list_undo_directories(directory, time)?.into_iter().next())
}

/// Returns where an undo directory has the index of its table file at `path`.
pub(crate) fn get_index_path(path: &Path) -> PathBuf {
    path.with_extension("index")
}

/// Preserves the synced archive before the disk fault at `fault_time`, unless that is done or no replay can follow.
pub(crate) fn preserve_archive(
    layout: &Layout,
    fault_time: ProtocolTime,
    list_logged_shards: impl FnOnce() -> Result<Vec<Fragment>>,
) -> Result<()> {
    let path = layout.directory.join(format!("{UNDO_DIRECTORY_PREFIX}{fault_time}"));
    // A store with a backup can also replay from genesis, which has no marker. A new coordinator then audits every slot.
    let can_replay = layout.external_paths.backup.is_some() || iter_markers(&layout.directory)?.next().is_some();
    if path.exists() || !can_replay {
        return Ok(());
    }
    let (temporary_path, sources) = (path.with_extension("tmp"), layout.list_files()?);
    let logged_shards = encode_checked(layout.seed, &list_logged_shards()?);
    let create_directory = || {
        allow_missing(fs::remove_dir_all(&temporary_path))?;
        fs::create_dir(&temporary_path)?;
        for kind in [TableKind::Chain, TableKind::Shards] {
            let mut sources = sources.iter().filter(|source| kind.parse_first_slot(source).is_some());
            sources
                .try_for_each(|source| preserve_file(source, kind.get_data_start(&layout.config), &temporary_path))?;
        }
        let mut shard_file = File::create(temporary_path.join(LOGGED_SHARDS_FILE))?;
        shard_file.write_all(&logged_shards).and_then(|()| shard_file.sync_data())?;
        slotsim_files::sync_path(&temporary_path)?;
        fs::rename(&temporary_path, &path)
    };
    retry_while_full(create_directory).add_context("create", &path)?;
    sync_path(&layout.directory)
}

/// Returns the shards that were only in the log when the undo directory at `path` was created. Version 0.6.0 kept none.
pub(crate) fn read_preserved_shards(layout: &Layout, path: &Path) -> Result<Vec<Fragment>> {
    let bytes = read_file(&path.join(LOGGED_SHARDS_FILE))?;
    Ok(bytes.and_then(|bytes| decode_checked(layout.seed, &bytes)).unwrap_or_default())
}

/// A synced value is never overwritten, so a hard link and a copy of the index preserve a table file.
fn preserve_file(source: &Path, data_start: u64, directory: &Path) -> io::Result<()> {
    let (file, target) = (File::open(source)?, directory.join(source.file_name().unwrap_or_default()));
    let mut index = vec![0; file.metadata()?.len().min(data_start) as usize];
    read_range(&file, &mut index, 0)?;
    link_or_copy_file(source, &target)?;
    allow_missing(link_or_copy_file(&get_base_path(source), &get_base_path(&target)))?;
    let mut index_file = File::create(get_index_path(&target))?;
    index_file.write_all(&index).and_then(|()| index_file.sync_data())
}

/// Some file systems, such as exFAT and many SMB mounts, have no hard links.
fn link_or_copy_file(source: &Path, target: &Path) -> io::Result<()> {
    fs::hard_link(source, target).or_else(|_| {
        let (mut source_file, mut target_file) = (SectorReader(File::open(source)?), File::create_new(target)?);
        io::copy(&mut source_file, &mut target_file).and_then(|_| target_file.sync_data())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_that_cannot_be_linked_is_copied() {
        // No link crosses file systems.
        let (source, directory) = (Path::new("/proc/version"), tempfile::tempdir().unwrap());
        preserve_file(source, 0, directory.path()).unwrap();
        assert_eq!(fs::read(directory.path().join("version")).unwrap(), fs::read(source).unwrap());
    }
}
