//! Data in the page cache, which a socket takes by reference. The only copy is then the recipient's read.

use rustix::fs::{MemfdFlags, memfd_create, sendfile};
use std::fs::File;
use std::io::Write;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The most descriptors that a switch uses for such files.
pub const MAX_MEMORY_FILE_COUNT: usize = 192;

/// Shorter data is not worth a system call of its own.
const MIN_DATA_BYTES: usize = 16 << 10;

static FILE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Its contents never change, and a socket keeps the pages that it has taken after the file is closed.
#[derive(Debug)]
pub struct MemoryFile {
    file: File,
    length: usize,
}

impl MemoryFile {
    /// Returns `None` if `data` must be copied to each socket instead.
    pub fn create(data: &[u8]) -> Option<MemoryFile> {
        if data.len() < MIN_DATA_BYTES || FILE_COUNT.load(Relaxed) >= MAX_MEMORY_FILE_COUNT {
            return None;
        }
        let file = memfd_create("slotsim-chunk", MemfdFlags::CLOEXEC).ok()?.into();
        FILE_COUNT.fetch_add(1, Relaxed);
        let mut memory_file = MemoryFile { file, length: data.len() };
        memory_file.file.write_all(data).ok().map(|()| memory_file)
    }

    /// Writes the last `byte_count` bytes to `socket`, and returns how many of them it took.
    pub fn send_suffix(&self, socket: impl AsFd, byte_count: usize) -> rustix::io::Result<usize> {
        sendfile(socket, &self.file, Some(&mut ((self.length - byte_count) as u64)), byte_count)
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        FILE_COUNT.fetch_sub(1, Relaxed);
    }
}
