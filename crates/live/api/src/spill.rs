//! Temporary files for the payloads of downloads that do not fit in memory.

use crate::descriptors::get_descriptor_shares;
use bytes::Bytes;
use slotsim_types::Config;
use std::{fs::File, io::Write, os::unix::fs::FileExt, path::Path};
use xxhash_rust::xxh3::xxh3_64;

/// What a stalled response holds besides the shared buffer.
pub(crate) const PART_BYTES: usize = 32_768;
const MAX_FILES: u64 = 512;
const MAX_TOTAL_BYTES: u64 = 1 << 30;
/// No file is written to a disk with less free space, so that clients cannot make the node's store fail.
const MIN_AVAILABLE_BYTES: u64 = 1 << 30;

/// Returns how many files may exist at a time.
pub(crate) fn get_max_file_count(config: &Config) -> usize {
    MAX_FILES.min(MAX_TOTAL_BYTES / u64::from(config.max_payload_bytes)).min(get_descriptor_shares(config).spill_files)
        as usize
}

/// It has no name and is never synced. The kernel frees it when it is dropped or the process ends.
pub(crate) struct SpillFile {
    file: File,
    length: usize,
    part_checksums: Vec<u64>,
}

impl SpillFile {
    /// Returns `None` if the disk is nearly full or fails.
    pub fn create(directory: &Path, bytes: &[u8]) -> Option<SpillFile> {
        rustix::fs::statvfs(directory).ok().filter(|disk| disk.f_bavail * disk.f_frsize >= MIN_AVAILABLE_BYTES)?;
        let mut file = tempfile::tempfile_in(directory).ok()?;
        file.write_all(bytes).ok()?;
        let part_checksums = bytes.chunks(PART_BYTES).map(xxh3_64).collect();
        Some(SpillFile { file, length: bytes.len(), part_checksums })
    }

    /// Returns `None` if the read fails or the part is corrupt.
    pub fn read_part(&self, part_index: usize) -> Option<Bytes> {
        let offset = part_index * PART_BYTES;
        let mut part = vec![0; PART_BYTES.min(self.length - offset)];
        self.file.read_exact_at(&mut part, offset as u64).ok()?;
        (xxh3_64(&part) == self.part_checksums[part_index]).then(|| part.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn has_no_name_and_never_returns_a_corrupt_or_truncated_part() {
        let directory = tempfile::tempdir().unwrap();
        let spill_file = SpillFile::create(directory.path(), &[7; 2 * PART_BYTES + 5]).unwrap();
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
        assert_eq!(spill_file.read_part(2).unwrap(), [7; 5][..]);
        spill_file.file.write_all_at(&[8], 100).unwrap();
        spill_file.file.set_len(2 * PART_BYTES as u64 + 4).unwrap();
        assert_eq!([0, 1, 2].map(|index| spill_file.read_part(index).is_some()), [false, true, false]);
    }
}
