//! Reads that return zeros for a bad sector, so that the checksums report it as corruption (R4), and writes that
//! replace one.
//!
//! An error of a whole file or disk stays an error. It may end, and nodes that share the disk would all have discarded
//! intact data meanwhile.

use crate::error::{IoContext, Result, allow_missing};
use std::{
    fs::File,
    io::{self, Seek, SeekFrom},
    num::NonZeroU64,
    os::unix::fs::FileExt,
    path::Path,
};

pub(crate) const PAGE_BYTES: u64 = 4096;

/// A page is a bad sector if this many reads of it fail, each after a successful read of another page from the disk.
const CONFIRMATION_COUNT: usize = 3;

pub trait PagedFile {
    fn get_length(&self) -> io::Result<u64>;
    fn read_bytes(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_bytes(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn evict_pages(&self, offset: u64) -> io::Result<()>;
}

impl PagedFile for File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_bytes(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_bytes(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        slotsim_files::retry_while_full(|| self.write_all_at(bytes, offset))
    }

    fn evict_pages(&self, offset: u64) -> io::Result<()> {
        /// The kernel evicts only the folios that lie wholly inside the range.
        const MAX_FOLIO_BYTES: u64 = 2 << 20;
        slotsim_files::evict_pages(self, offset - offset % MAX_FOLIO_BYTES, NonZeroU64::new(MAX_FOLIO_BYTES))
    }
}

pub(crate) fn is_media_error(result: &io::Result<()>) -> bool {
    result.as_ref().is_err_and(|error| error.raw_os_error() == Some(libc::EIO))
}

/// Fills `buffer` from `offset`, with zeros in place of bad sectors.
pub fn read_range(file: &impl PagedFile, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
    let result = file.read_bytes(buffer, offset);
    if !is_media_error(&result) {
        return result;
    }
    while !buffer.is_empty() {
        let (part, remainder) = buffer.split_at_mut(buffer.len().min((PAGE_BYTES - offset % PAGE_BYTES) as usize));
        read_within_page(file, part, offset)?;
        (offset, buffer) = (offset + part.len() as u64, remainder);
    }
    Ok(())
}

fn read_within_page(file: &impl PagedFile, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let mut result = file.read_bytes(buffer, offset);
    for _ in 0..CONFIRMATION_COUNT {
        if !is_media_error(&result) || !is_error_local(file)? {
            return result;
        }
        result = file.read_bytes(buffer, offset);
    }
    if is_media_error(&result) {
        buffer.fill(0);
        return Ok(());
    }
    result
}

/// Writes `bytes` at `offset`. The rest of a bad sector becomes zeros, which can extend `file` to the end of that page.
pub fn write_range(file: &impl PagedFile, mut bytes: &[u8], mut offset: u64) -> io::Result<()> {
    let result = file.write_bytes(bytes, offset);
    if !is_media_error(&result) {
        return result;
    }
    while !bytes.is_empty() {
        let (part, remainder) = bytes.split_at(bytes.len().min((PAGE_BYTES - offset % PAGE_BYTES) as usize));
        write_within_page(file, part, offset)?;
        (offset, bytes) = (offset + part.len() as u64, remainder);
    }
    Ok(())
}

/// The kernel reads an uncached page before it changes a part of it. A write of the whole page needs no read.
fn write_within_page(file: &impl PagedFile, bytes: &[u8], offset: u64) -> io::Result<()> {
    // Two threads that write to one bad sector must not both replace it.
    static REPLACEMENT_LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _guard = REPLACEMENT_LOCK.lock();
    let result = file.write_bytes(bytes, offset);
    if !is_media_error(&result) {
        return result;
    }
    let (mut page, page_offset) = ([0; PAGE_BYTES as usize], offset - offset % PAGE_BYTES);
    let stored_length = file.get_length()?.saturating_sub(page_offset).min(PAGE_BYTES);
    read_within_page(file, &mut page[..stored_length as usize], page_offset)?;
    page[(offset - page_offset) as usize..][..bytes.len()].copy_from_slice(bytes);
    file.write_bytes(&page, page_offset)
}

/// Returns whether the disk returns the first or the last page of `file`. A file with one page has no other to compare
/// with, and holds no chain entry or log frame.
fn is_error_local(file: &impl PagedFile) -> io::Result<bool> {
    let length = file.get_length()?;
    let is_readable = |offset| file.evict_pages(offset).and_then(|()| file.read_bytes(&mut [0], offset)).is_ok();
    Ok(length <= PAGE_BYTES || is_readable(0) || is_readable(length - 1))
}

/// Returns the contents of the file at `path` as [`read_range`] does; `None` if it is absent.
pub fn read_file(path: &Path) -> Result<Option<Vec<u8>>> {
    let read_contents = |file: File| {
        let mut bytes = vec![0; file.get_length()? as usize];
        match read_range(&file, &mut bytes, 0) {
            // The writer has shrunk a log file that another process is reading.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(bytes),
            result => result.map(|()| bytes),
        }
    };
    allow_missing(File::open(path).and_then(read_contents)).add_context("read", path)
}

/// A file outside the store whose bad sectors are read as zeros.
pub struct SectorReader(pub File);

impl io::Read for SectorReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.0.read(buffer) {
            Err(error) if error.raw_os_error() == Some(libc::EIO) => {
                let offset = self.0.stream_position()?;
                let length = self.0.get_length()?.saturating_sub(offset).min(buffer.len() as u64);
                read_range(&self.0, &mut buffer[..length as usize], offset)?;
                self.0.seek(SeekFrom::Start(offset + length)).map(|_| length as usize)
            }
            result => result,
        }
    }
}

impl Seek for SectorReader {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.0.seek(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{
        cell::{Cell, RefCell},
        ops::Range,
    };

    const FILE_BYTES: u64 = 4 * PAGE_BYTES;

    /// Four pages of ones. The next `failure_count` reads that touch `bad_pages` fail.
    struct FailingFile {
        bad_pages: Range<u64>,
        error_number: i32,
        failure_count: Cell<usize>,
        /// The contents after the writes, which reads ignore.
        written_bytes: RefCell<Vec<u8>>,
    }

    impl FailingFile {
        fn new(bad_pages: Range<u64>, error_number: i32, failure_count: usize) -> FailingFile {
            let written_bytes = vec![1; FILE_BYTES as usize].into();
            FailingFile { bad_pages, error_number, failure_count: failure_count.into(), written_bytes }
        }
    }

    impl PagedFile for FailingFile {
        fn get_length(&self) -> io::Result<u64> {
            Ok(FILE_BYTES)
        }

        fn read_bytes(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
            let mut pages = offset / PAGE_BYTES..(offset + buffer.len() as u64).div_ceil(PAGE_BYTES);
            if self.failure_count.get() > 0 && pages.any(|page| self.bad_pages.contains(&page)) {
                self.failure_count.update(|count| count - 1);
                return Err(io::Error::from_raw_os_error(self.error_number));
            }
            buffer.fill(1);
            Ok(())
        }

        fn write_bytes(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
            for boundary in [offset, offset + bytes.len() as u64] {
                if !boundary.is_multiple_of(PAGE_BYTES) {
                    self.read_bytes(&mut [0], boundary)?;
                }
            }
            self.written_bytes.borrow_mut()[offset as usize..][..bytes.len()].copy_from_slice(bytes);
            Ok(())
        }

        fn evict_pages(&self, _offset: u64) -> io::Result<()> {
            Ok(())
        }
    }

    /// Reads from offset 100 to the end, and returns the offsets of the zeros.
    fn list_zero_offsets(bad_pages: Range<u64>, error_number: i32, failure_count: usize) -> io::Result<Vec<u64>> {
        let mut buffer = vec![2; FILE_BYTES as usize - 100];
        read_range(&FailingFile::new(bad_pages, error_number, failure_count), &mut buffer, 100)?;
        assert!(!buffer.contains(&2));
        Ok((100..).zip(buffer).filter(|(_, byte)| *byte == 0).map(|(offset, _)| offset).collect())
    }

    #[test]
    fn only_bad_sectors_are_read_as_zeros() {
        for pages in [0..1, 1..3, 3..4] {
            let expected = Vec::from_iter((pages.start * PAGE_BYTES).max(100)..pages.end * PAGE_BYTES);
            assert_eq!(list_zero_offsets(pages, libc::EIO, usize::MAX).unwrap(), expected);
        }
    }

    #[test]
    fn write_replaces_only_a_confirmed_bad_sector() {
        for (failure_count, expected_byte) in [(1, 1), (2, 1), (5, 1), (usize::MAX, 0)] {
            let file = FailingFile::new(1..2, libc::EIO, failure_count);
            write_range(&file, &[7; 200], 4000).unwrap();
            let mut expected = vec![1; FILE_BYTES as usize];
            expected[4000..4200].fill(7);
            expected[4200..8192].fill(expected_byte);
            assert_eq!(file.written_bytes.take(), expected, "{failure_count} failures");
        }
        let file = FailingFile::new(0..4, libc::EIO, usize::MAX);
        write_range(&file, &[7; 200], 4000).unwrap_err();
        assert_eq!(file.written_bytes.take(), [1; FILE_BYTES as usize]);
    }

    #[test]
    fn drop_unsynced_keeps_a_file_whose_first_page_is_bad() {
        let file = FailingFile::new(0..1, libc::EIO, usize::MAX);
        assert_eq!(crate::table::read_retained_length(&file).unwrap(), FILE_BYTES);
    }

    #[test]
    fn transient_error_loses_nothing() {
        for failure_count in 1..=CONFIRMATION_COUNT + 1 {
            assert_eq!(list_zero_offsets(1..2, libc::EIO, failure_count).unwrap(), [0u64; 0]);
        }
    }

    #[test]
    fn unreadable_file_and_other_errors_stay_errors() {
        assert!(list_zero_offsets(0..4, libc::EIO, usize::MAX).is_err());
        assert!(list_zero_offsets(1..2, libc::ENOMEM, usize::MAX).is_err());
    }
}
