//! Appends to the log.

use crate::entry::InputEntry;
use crate::error::InputLogError;
use crate::frame::{FILE_HEADER_BYTES, FILE_NAME, MARKER_BYTES, encode_file_header, encode_frame, encode_marker};
use crate::reader::InputLogReader;
use slotsim_files::{Durability, replace_file, rewrite_pages};
use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

/// A log has one writer at a time.
pub struct InputLogWriter {
    path: PathBuf,
    file: File,
    /// The start of the next frame.
    offset: u64,
    entry_count: u64,
}

impl InputLogWriter {
    /// Opens or creates the log in `directory`. It commits an interrupted append that is complete, and removes any other.
    pub fn open(directory: &Path) -> Result<InputLogWriter, InputLogError> {
        let (mut reader, path) = (InputLogReader::open(directory), directory.join(FILE_NAME));
        let (mut entry_count, mut last_frame) = (0, reader.offset..reader.offset);
        while let Some(entries) = reader.read_entries()? {
            entry_count += entries.len() as u64;
            last_frame = last_frame.end..reader.offset;
        }
        let file = open_for_append(&path, last_frame).map_err(|cause| InputLogError::new(&path, cause))?;
        Ok(InputLogWriter { path, file, offset: reader.offset, entry_count })
    }

    /// Makes later errors name the file in `directory`, for a log that was opened through another path.
    pub fn set_reported_directory(&mut self, directory: &Path) {
        self.path = directory.join(FILE_NAME);
    }

    /// Starts a log in the empty file at `path`.
    pub fn initialize(path: &Path) -> Result<InputLogWriter, InputLogError> {
        let file = std::fs::write(path, encode_file_header()).and_then(|()| File::options().write(true).open(path));
        let file = file.map_err(|cause| InputLogError::new(path, cause))?;
        Ok(InputLogWriter { path: path.into(), file, offset: FILE_HEADER_BYTES, entry_count: 0 })
    }

    pub fn get_entry_count(&self) -> u64 {
        self.entry_count
    }

    /// Makes `entries` durable, and then visible to followers.
    ///
    /// After an error the file may or may not have them, as after a crash. Repeat the call, or append nothing more.
    pub fn append_entries(&mut self, entries: &[InputEntry]) -> Result<(), InputLogError> {
        if entries.is_empty() {
            return Ok(());
        }
        self.offset = slotsim_files::retry_while_full(|| self.write_frame(entries))
            .map_err(|cause| InputLogError::new(&self.path, cause))?;
        self.entry_count += entries.len() as u64;
        Ok(())
    }

    /// Returns the end of the frame.
    fn write_frame(&self, entries: &[InputEntry]) -> io::Result<u64> {
        let frame = encode_frame(entries)?;
        self.file.write_all_at(&frame, self.offset)?;
        commit_frame(&self.file, self.offset + frame.len() as u64)
    }
}

/// Returns the end of the frame whose body ends at `marker_offset`.
fn commit_frame(file: &File, marker_offset: u64) -> io::Result<u64> {
    file.sync_data()?;
    file.write_all_at(&encode_marker(marker_offset), marker_offset)?;
    Ok(marker_offset + MARKER_BYTES)
}

/// Opens the file, makes the frame at the offsets `last_frame` durable, and removes what follows it.
fn open_for_append(path: &Path, last_frame: Range<u64>) -> io::Result<File> {
    if !path.try_exists()? {
        replace_file(path, &encode_file_header(), Durability::Synced)?;
    }
    let file = File::options().write(true).open(path)?;
    if last_frame.end > FILE_HEADER_BYTES {
        rewrite_pages(path, last_frame.clone())?;
        commit_frame(&file, last_frame.end - MARKER_BYTES)?;
    }
    file.set_len(last_frame.end).map(|()| file)
}
