//! `supervisor.log`: a header, two regions for the recorded store versions, and then the appended [`LogWrite`]s.
//!
//! Each item is a frame. A write is stored with the checksum of the archive that it needs and, since format 2, with the length
//! of the file's prefix that was durable before it. The versions share the file with the bound, so that no copy of a running
//! run has a recent bound without recent versions.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use slotsim_files::{Durability, PinnedDirectory, replace_file, sync_parent_directory};
use slotsim_supervisor::{Log, LogWrite, StoreVersions, StoredState};

use crate::archive::{ARCHIVE_FILE_NAME, Archive};
use crate::frame::{decode_frame, encode_frame};

pub const LOG_FILE_NAME: &str = "supervisor.log";
const FORMAT_VERSION: u32 = 2;
const HEADER_BYTES: usize = 32;
/// The largest encoding of a node's id and version.
const MAX_VERSION_BYTES: usize = 50;

pub(crate) struct LogFile {
    pub path: PathBuf,
    pub archive: Archive,
    /// If it is set, `path` and the archive's path resolve through it.
    pinned_directory: Option<PinnedDirectory>,
    node_count: usize,
    region_bytes: usize,
    /// `None` until the first write.
    file: Option<File>,
    /// The length of the file when it was read; `None` if it did not exist.
    initial_length: Option<u64>,
    synced_length: u64,
    /// All that follows `synced_length`. A failed writeback may drop any of it, so a retry writes it again.
    unsynced_bytes: Vec<u8>,
    /// Selects the region for the versions. It increases with each sync, so the other region is always durable.
    sync_count: u64,
    versions: StoreVersions,
    are_versions_unsynced: bool,
}

impl LogFile {
    /// Reads the file up to its first invalid frame, and marks the log as damaged unless a power loss explains that frame.
    pub fn read_file(directory: &Path, node_count: usize) -> Result<(LogFile, StoredState)> {
        let path = directory.join(LOG_FILE_NAME);
        let contents = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            result => Some(result.with_context(|| format!("cannot read {}", path.display()))?),
        };
        let initial_length = contents.as_ref().map(|bytes| bytes.len() as u64);
        let mut bytes = contents.unwrap_or_default();
        if let Some(((version, stored_count), _)) = decode_frame::<(u32, usize)>(&bytes) {
            let name = path.display();
            ensure!(
                version <= FORMAT_VERSION,
                "{name} has format {version}, and this build reads up to {FORMAT_VERSION}"
            );
            ensure!(
                stored_count == node_count,
                "{name} is of another run, with {stored_count} nodes instead of {node_count}"
            );
        }
        let region_bytes = HEADER_BYTES + node_count * MAX_VERSION_BYTES;
        let mut end = HEADER_BYTES + 2 * region_bytes;
        bytes.resize(bytes.len().max(end), 0);
        let header = encode_frame(&(FORMAT_VERSION, node_count));
        bytes[..header.len()].copy_from_slice(&header);
        let regions = bytes[HEADER_BYTES..end].chunks(region_bytes).filter_map(decode_frame::<(u64, StoreVersions)>);
        let (sync_count, versions) = regions.map(|(region, _)| region).max().unwrap_or_default();
        let mut stored = StoredState { recorded_versions: versions.clone(), ..StoredState::default() };
        let mut archive = Archive::create_empty(directory);
        while let Some(((write, checksum), length)) = decode_frame::<(LogWrite, u32)>(&bytes[end..]) {
            if let Some(input_count) = write.get_archive_length() {
                let Some((file, inputs)) = Archive::read_file(directory, input_count, checksum)? else { break };
                (archive, stored.log) = (file, Log::with_archive(inputs));
            }
            if stored.log.apply_write(&write).is_err() {
                break;
            }
            end += length;
        }
        if has_durable_write(&bytes, end) {
            stored.log.mark_damaged();
        }
        bytes.truncate(end);
        let file = LogFile {
            path,
            archive,
            pinned_directory: None,
            node_count,
            region_bytes,
            file: None,
            initial_length,
            synced_length: 0,
            unsynced_bytes: bytes,
            sync_count: sync_count + 1,
            versions,
            are_versions_unsynced: false,
        };
        Ok((file, stored))
    }

    /// Keeps every later write in the directory that has the file's path now, which must exist.
    pub fn pin_directory(&mut self) -> Result<()> {
        let path = self.path.with_file_name(".");
        let directory = PinnedDirectory::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        let root = self.pinned_directory.insert(directory).get_path();
        (self.path, self.archive.path) = (root.join(LOG_FILE_NAME), root.join(ARCHIVE_FILE_NAME));
        Ok(())
    }

    /// Returns whether another file has appeared at the path before the first write.
    pub fn is_replaced(&self) -> bool {
        self.file.is_none() && self.read_length() != self.initial_length
    }

    fn reopen_directory(&self) {
        self.pinned_directory.iter().for_each(PinnedDirectory::reopen_working_directory);
    }

    fn read_length(&self) -> Option<u64> {
        self.reopen_directory();
        fs::metadata(&self.path).ok().map(|metadata| metadata.len())
    }

    /// Appends `writes`, and saves `versions` if the log has ever been written. After an error, call it again.
    pub fn write_changes(&mut self, writes: &[LogWrite], versions: &StoreVersions) -> io::Result<()> {
        if self.file.is_none() && !writes.is_empty() {
            self.create_file()?;
        }
        if let Some(index) = writes.iter().rposition(|write| write.get_archive_length().is_some()) {
            self.reopen_directory();
            for write in writes {
                if let Some(input_count) = write.get_archive_length() {
                    self.archive.write_inputs(input_count, write.get_new_archived_inputs())?;
                }
            }
            return self.replace_contents(&writes[index..], versions);
        }
        let Some(file) = &self.file else { return Ok(()) };
        let needs_sync = writes.iter().any(LogWrite::needs_sync);
        if *versions != self.versions || (needs_sync && self.are_versions_unsynced) {
            let offset = HEADER_BYTES + (self.sync_count % 2) as usize * self.region_bytes;
            file.write_all_at(&encode_frame(&(self.sync_count, versions)), offset as u64)?;
            self.versions.clone_from(versions);
            self.are_versions_unsynced = true;
        }
        if writes.is_empty() {
            return Ok(());
        }
        let mut bytes = [&self.unsynced_bytes[..], &self.encode_writes(writes, self.synced_length)].concat();
        file.write_all_at(&bytes, self.synced_length)?;
        if needs_sync {
            file.sync_data()?;
            self.synced_length += std::mem::take(&mut bytes).len() as u64;
            self.sync_count += u64::from(std::mem::take(&mut self.are_versions_unsynced));
        }
        self.unsynced_bytes = bytes;
        Ok(())
    }

    fn encode_writes(&self, writes: &[LogWrite], durable_length: u64) -> Vec<u8> {
        let encode_write = |write| encode_frame(&(write, self.archive.get_checksum(), durable_length));
        Vec::from_iter(writes.iter().map(encode_write)).concat()
    }

    fn replace_contents(&mut self, writes: &[LogWrite], versions: &StoreVersions) -> io::Result<()> {
        let mut bytes = encode_frame(&(FORMAT_VERSION, self.node_count));
        bytes.resize(HEADER_BYTES, 0);
        let mut region = encode_frame(&(self.sync_count, versions));
        region.resize(self.region_bytes, 0);
        // The replacement is atomic, so no frame of it can be torn.
        bytes.extend([region.repeat(2), self.encode_writes(writes, u64::MAX)].concat());
        replace_file(&self.path, &bytes, Durability::Synced)?;
        self.file = Some(File::options().write(true).open(&self.path)?);
        (self.synced_length, self.unsynced_bytes) = (bytes.len() as u64, Vec::new());
        (self.versions, self.are_versions_unsynced) = (versions.clone(), false);
        self.sync_count += 1;
        Ok(())
    }

    /// Writes the valid contents again, because the previous process may have left some in the page cache alone.
    fn create_file(&mut self) -> io::Result<()> {
        if self.is_replaced() {
            return Err(io::Error::other("another file has taken its place; start this process again"));
        }
        let directory = self.path.parent().expect("the path is in a directory");
        let new_directories = Vec::from_iter(directory.ancestors().take_while(|path| !path.join(".").exists()));
        fs::create_dir_all(directory)?;
        new_directories.into_iter().try_for_each(sync_parent_directory)?;
        let result = replace_file(&self.path, &self.unsynced_bytes, Durability::Synced);
        self.initial_length = self.read_length();
        result?;
        self.file = Some(File::options().write(true).open(&self.path)?);
        self.synced_length = std::mem::take(&mut self.unsynced_bytes).len() as u64;
        Ok(())
    }
}

/// Returns whether the write at `offset`, which could not be applied, was complete or durable. A power loss can also leave intact
/// frames after a torn one, but only those that were written before the same sync.
fn has_durable_write(bytes: &[u8], offset: usize) -> bool {
    let mut position = offset;
    while position < bytes.len() {
        let Some((_, length)) = decode_frame::<(LogWrite, u32)>(&bytes[position..]) else {
            position += 1;
            continue;
        };
        // A frame of format 1 has no length, and so cannot show that the earlier one was unsynced.
        let durable_length = decode_frame::<(LogWrite, u32, u64)>(&bytes[position..]).map(|((.., it), _)| it);
        if position == offset || durable_length.is_none_or(|length| length > offset as u64) {
            return true;
        }
        position += length;
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOG: &[u8] = include_bytes!("../tests/format-1.bin");
    const NODE_COUNT: usize = 2;

    fn read_bytes(bytes: &[u8], node_count: usize) -> Result<(LogFile, StoredState)> {
        let directory = tempfile::tempdir()?;
        fs::write(directory.path().join(LOG_FILE_NAME), bytes)?;
        LogFile::read_file(directory.path(), node_count)
    }

    /// Returns the offset and the contents of each write of [`LOG`].
    fn list_writes() -> Vec<(usize, LogWrite)> {
        let mut offset = HEADER_BYTES + 2 * read_bytes(LOG, NODE_COUNT).unwrap().0.region_bytes;
        Vec::from_iter(std::iter::from_fn(|| {
            let ((write, _), length) = decode_frame::<(LogWrite, u32)>(&LOG[offset..])?;
            offset += length;
            Some((offset - length, write))
        }))
    }

    #[test]
    fn invalid_frame_is_damage_only_if_a_later_one_follows_its_sync() {
        let writes = Vec::from_iter(list_writes().into_iter().map(|(_, write)| write));
        let (last_write, earlier_writes) = writes.split_last().unwrap();
        for is_synced in [false, true] {
            let (directory, versions) = (tempfile::tempdir().unwrap(), StoreVersions::new());
            let open_file = || LogFile::read_file(directory.path(), NODE_COUNT).unwrap();
            let mut file = open_file().0;
            file.write_changes(&earlier_writes[..1], &versions).unwrap();
            // A decoded write needs no sync, and the first write of a process syncs the whole file.
            file.write_changes(&earlier_writes[1..], &versions).unwrap();
            let damaged_offset = file.read_length().unwrap() as usize - 1;
            let mut file = if is_synced { open_file().0 } else { file };
            file.write_changes(std::slice::from_ref(last_write), &versions).unwrap();
            assert!(!open_file().1.log.is_damaged());
            let mut bytes = fs::read(&file.path).unwrap();
            bytes[damaged_offset] ^= 1;
            fs::write(&file.path, bytes).unwrap();
            assert_eq!(open_file().1.log.is_damaged(), is_synced);
        }
    }

    #[test]
    fn compaction_writes_no_file_to_a_directory_that_has_replaced_the_pinned_one() {
        let (parent, versions) = (tempfile::tempdir().unwrap(), StoreVersions::new());
        let [path, moved_path] = ["run", "moved"].map(|name| parent.path().join(name));
        fs::create_dir(&path).unwrap();
        let mut file = LogFile::read_file(&path, NODE_COUNT).unwrap().0;
        file.pin_directory().unwrap();
        fs::rename(&path, &moved_path).and_then(|()| fs::create_dir(&path)).unwrap();
        file.write_changes(&[list_writes().remove(0).1], &versions).unwrap();
        file.replace_contents(&[], &versions).unwrap();
        assert!(moved_path.join(LOG_FILE_NAME).exists());
        fs::remove_dir_all(&moved_path).unwrap();
        file.replace_contents(&[], &versions).unwrap_err();
        assert_eq!(fs::read_dir(&path).unwrap().count(), 0, "the log is in the directory of another run");
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn compaction_follows_a_new_working_directory_only_of_the_same_run() {
        let (directory, versions) = (tempfile::tempdir().unwrap(), StoreVersions::new());
        let [working_path, lock_path] = ["working-directory", "lock"].map(|name| directory.path().join(name));
        let create_working_directory = || {
            _ = fs::remove_dir_all(&working_path);
            fs::create_dir_all(working_path.join("probe")).unwrap();
        };
        create_working_directory();
        let _lock = File::create(&lock_path).unwrap();
        let mut file = LogFile::read_file(directory.path(), NODE_COUNT).unwrap().0;
        file.pin_directory().unwrap();
        let compaction = [list_writes().remove(0).1];
        assert!(compaction[0].get_archive_length().is_some());
        // The first write also creates the file.
        for _ in 0..2 {
            create_working_directory();
            file.write_changes(&compaction, &versions).unwrap();
        }
        fs::remove_file(&lock_path).unwrap();
        create_working_directory();
        file.write_changes(&compaction, &versions).unwrap_err();
        let _next_lock = File::create(&lock_path).unwrap();
        file.write_changes(&compaction, &versions).unwrap_err();
    }

    #[test]
    fn truncated_file_is_not_damaged() {
        for length in 0..LOG.len() {
            assert!(!read_bytes(&LOG[..length], NODE_COUNT).unwrap().1.log.is_damaged(), "length {length}");
        }
    }

    #[test]
    fn flipped_bit_leaves_older_versions_or_a_shorter_log_that_is_damaged_if_writes_follow() {
        let ((_, intact), writes) = (read_bytes(LOG, NODE_COUNT).unwrap(), list_writes());
        let (first_write, last_write) = (writes[0].0, writes[writes.len() - 1].0);
        for offset in 0..LOG.len() {
            let mut bytes = LOG.to_vec();
            bytes[offset] ^= 1;
            let (file, stored) = read_bytes(&bytes, NODE_COUNT).unwrap();
            let expected_lengths = if offset < first_write { LOG.len()..=LOG.len() } else { first_write..=offset };
            assert!(expected_lengths.contains(&file.unsynced_bytes.len()), "offset {offset}");
            assert_eq!(stored.log.is_damaged(), (first_write..last_write).contains(&offset), "offset {offset}");
            assert!(stored.recorded_versions.is_empty() || stored.recorded_versions == intact.recorded_versions);
        }
    }

    #[test]
    fn later_format_and_other_node_count_are_refused() {
        let get_error = |bytes, node_count| read_bytes(bytes, node_count).err().unwrap().to_string();
        assert!(get_error(LOG, 3).ends_with("is of another run, with 2 nodes instead of 3"));
        assert!(
            get_error(&encode_frame(&(3u32, NODE_COUNT)), 2).ends_with("has format 3, and this build reads up to 2")
        );
    }

    #[test]
    fn largest_versions_fit_their_region() {
        let generation = slotsim_supervisor::GenerationId { number: u64::MAX, id: u64::MAX };
        let version =
            slotsim_supervisor::StoreVersion { generation, incarnation: u32::MAX, position: (u64::MAX, u64::MAX) };
        let versions = StoreVersions::from_iter((0..1000).map(|index| (slotsim_types::NodeId(!index), version)));
        assert!(encode_frame(&(u64::MAX, versions)).len() <= read_bytes(&[], 1000).unwrap().0.region_bytes);
    }
}
