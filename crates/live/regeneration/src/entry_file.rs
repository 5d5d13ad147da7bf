//! The append-only file that holds the encoded chain entries of a catalog.

use slotsim_state::Saveable;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::mem;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

const BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Saveable)]
pub struct Location {
    offset: u64,
    length: usize,
    pub hash: u64,
}

/// Hashes the prefixes of a growing file, without reading its old bytes again.
#[derive(Default)]
pub struct PrefixHasher {
    path: PathBuf,
    length: u64,
    hasher: Xxh3Default,
}

impl PrefixHasher {
    /// Returns the hash of the first `offsets.end` bytes of the file at `path`. It reads at least those of `offsets`.
    pub fn hash_file(&mut self, path: &Path, offsets: Range<u64>) -> io::Result<u64> {
        let PrefixHasher { length, mut hasher, .. } =
            Some(mem::take(self)).filter(|it| it.path == path && it.length <= offsets.start).unwrap_or_default();
        let mut file = BufReader::with_capacity(BUFFER_BYTES, File::open(path)?);
        file.seek(SeekFrom::Start(length))?;
        io::copy(&mut file.by_ref().take(offsets.start - length), &mut hasher)?;
        *self = PrefixHasher { path: path.into(), length: offsets.start, hasher: hasher.clone() };
        io::copy(&mut file.take(offsets.end - offsets.start), &mut hasher)?;
        Ok(hasher.digest())
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hasher_reads_only_from_the_previous_start_unless_the_range_begins_earlier() {
        let (file, mut hasher) = (tempfile::NamedTempFile::new().unwrap(), PrefixHasher::default());
        let bytes = Vec::from_iter(0..100);
        std::fs::write(&file, &bytes).unwrap();
        assert_eq!(hasher.hash_file(file.path(), 20..50).unwrap(), xxh3_64(&bytes[..50]));
        file.as_file().write_all_at(&[0], 10).unwrap();
        assert_eq!(hasher.hash_file(file.path(), 40..80).unwrap(), xxh3_64(&bytes[..80]));
        assert_ne!(hasher.hash_file(file.path(), 0..80).unwrap(), xxh3_64(&bytes[..80]));
    }
}
