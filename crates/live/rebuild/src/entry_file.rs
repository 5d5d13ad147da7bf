//! The append-only file that holds the encoded chain entries of a catalog.

use slotsim_state::Saveable;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

const BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Saveable)]
pub struct Location {
    offset: u64,
    length: usize,
    pub hash: u64,
}

/// Returns the hash of the first `length` bytes of the file at `path`.
pub fn hash_file(path: &Path, length: u64) -> io::Result<u64> {
    let mut hasher = Xxh3Default::new();
    io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, File::open(path)?.take(length)), &mut hasher)?;
    Ok(hasher.digest())
}

pub struct EntryFile {
    /// Relative to the run directory.
    pub name: String,
    file: File,
    written_length: u64,
    /// The bytes after `written_length`. They stay here while the disk is full.
    buffer: Vec<u8>,
    /// Of the bytes as they were appended.
    pub hasher: Xxh3Default,
    /// Whether a read has failed.
    pub is_damaged: bool,
}

impl EntryFile {
    pub fn open(run_directory: &Path, name: String) -> io::Result<EntryFile> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(run_directory.join(&name))?;
        Ok(EntryFile {
            name,
            written_length: file.metadata()?.len(),
            file,
            buffer: Vec::new(),
            hasher: Xxh3Default::new(),
            is_damaged: false,
        })
    }

    pub fn append_entry(&mut self, bytes: &[u8]) -> Location {
        let offset = self.written_length + self.buffer.len() as u64;
        self.buffer.extend_from_slice(bytes);
        self.hasher.update(bytes);
        if self.buffer.len() >= BUFFER_BYTES {
            // The next checkpoint reports an error that lasts.
            _ = self.write_buffer();
        }
        Location { offset, length: bytes.len(), hash: xxh3_64(bytes) }
    }

    /// Returns the length of the file.
    pub fn write_buffer(&mut self) -> io::Result<u64> {
        self.file.write_all_at(&self.buffer, self.written_length)?;
        self.written_length += self.buffer.drain(..).len() as u64;
        Ok(self.written_length)
    }

    pub fn read_entry(&mut self, Location { offset, length, hash }: Location) -> io::Result<Vec<u8>> {
        if let Some(buffer_offset) = offset.checked_sub(self.written_length) {
            return Ok(self.buffer[buffer_offset as usize..][..length].to_vec());
        }
        let mut bytes = vec![0; length];
        if self.file.read_exact_at(&mut bytes, offset).is_err() || xxh3_64(&bytes) != hash {
            self.is_damaged = true;
            return Err(io::Error::other(format!("{} is corrupt or unreadable at offset {offset}", self.name)));
        }
        Ok(bytes)
    }
}
