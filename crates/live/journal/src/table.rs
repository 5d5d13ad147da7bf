//! The journal's counters, in memory that the processes of a host share.

use memmap2::MmapRaw;
use nix::sys::memfd::{MFdFlags, memfd_create};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};

#[repr(C, align(64))]
pub(crate) struct Counters {
    pub id: AtomicU64,
    pub capacity: AtomicU64,
    /// The records before this offset may be overwritten.
    pub start: AtomicU64,
    pub reserved_end: AtomicU64,
    /// The total length of the complete records.
    pub completed_bytes: AtomicU64,
    /// The value of `completed_bytes` at the start of a completed sync.
    pub synced_bytes: AtomicU64,
    pub boundary: AtomicU64,
    /// That of the journal's file in the process that has created the table.
    pub descriptor: AtomicI32,
    pub has_failed: AtomicBool,
}

/// Each writer has a cache line of its own.
#[repr(C, align(64))]
pub(crate) struct WriterState {
    /// 0, or 1 plus a lower bound of the offset of its incomplete record.
    pub pending_offset: AtomicU64,
    pub durable_position: AtomicU64,
    /// It is durable once `latest_ticket` is.
    pub latest_position: AtomicU64,
    pub latest_ticket: AtomicU64,
}

#[derive(Debug)]
pub(crate) struct SharedTable {
    file: File,
    memory: MmapRaw,
}

impl SharedTable {
    pub fn create(writer_count: usize) -> io::Result<SharedTable> {
        let file = File::from(memfd_create("slotsim-journal", MFdFlags::MFD_CLOEXEC)?);
        file.set_len((size_of::<Counters>() + writer_count * size_of::<WriterState>()) as u64)?;
        Ok(SharedTable { memory: MmapRaw::map_raw(&file)?, file })
    }

    pub fn open(path: &Path) -> io::Result<SharedTable> {
        let file = File::options().read(true).write(true).open(path)?;
        let memory = MmapRaw::map_raw(&file)?;
        if memory.len() < size_of::<Counters>() {
            return Err(io::Error::other(format!("a file of {} bytes is no journal table", memory.len())));
        }
        Ok(SharedTable { file, memory })
    }

    pub fn get_path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }

    pub fn get_counters(&self) -> &Counters {
        // SAFETY: the mapping is page-aligned and long enough, and all fields are atomics that start as zeros.
        unsafe { &*self.memory.as_ptr().cast() }
    }

    pub fn get_writers(&self) -> &[WriterState] {
        let writer_count = (self.memory.len() - size_of::<Counters>()) / size_of::<WriterState>();
        // SAFETY: the slice is the aligned remainder of the mapping.
        unsafe { std::slice::from_raw_parts(self.memory.as_ptr().add(size_of::<Counters>()).cast(), writer_count) }
    }
}
