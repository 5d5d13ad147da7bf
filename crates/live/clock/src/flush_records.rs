//! Lets a node on the wall clock wait until another host has recorded its flush, in memory that it shares with its agent.

use memmap2::MmapRaw;
use nix::sys::memfd::{MFdFlags, memfd_create};
use rustix::thread::futex::{self, Flags, Timespec};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant};

const ALL_WAITERS: u32 = i32::MAX as u32;

/// The requests of all nodes of a host are numbered from 1. A record covers every earlier request.
#[repr(C)]
struct Counters {
    requested: AtomicU32,
    recorded: AtomicU32,
    /// The latest request whose wait has timed out.
    overdue: AtomicU32,
}

#[derive(Debug)]
pub struct FlushRecordTable {
    file: File,
    memory: MmapRaw,
}

impl FlushRecordTable {
    /// How long a flush waits. A host that is silent for longer disturbs the run in any case.
    pub const RECORD_TIMEOUT: Duration = Duration::from_millis(200);

    pub fn create() -> io::Result<FlushRecordTable> {
        FlushRecordTable::map_file(memfd_create("slotsim-flush-records", MFdFlags::MFD_CLOEXEC)?.into())
    }

    /// Opens the table that another process names with [`FlushRecordTable::get_path`].
    pub fn open(path: &Path) -> io::Result<FlushRecordTable> {
        let file = File::options().read(true).write(true).open(path)?;
        match file.metadata()?.len() {
            length if length == size_of::<Counters>() as u64 => FlushRecordTable::map_file(file),
            length => Err(io::Error::other(format!("a file of {length} bytes is no table of flush records"))),
        }
    }

    fn map_file(file: File) -> io::Result<FlushRecordTable> {
        file.set_len(size_of::<Counters>() as u64)?;
        Ok(FlushRecordTable { memory: MmapRaw::map_raw(&file)?, file })
    }

    /// Returns a path that is valid while this value exists.
    pub fn get_path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }

    fn get_counters(&self) -> &Counters {
        // SAFETY: the mapping is page-aligned and long enough, and all fields are atomics that start as zeros.
        unsafe { &*self.memory.as_ptr().cast() }
    }

    /// Requests a record of the finished flushes, and returns whether it was made within `timeout`. After a timeout no call
    /// waits until that record arrives, so that silent hosts or a stopped agent delay the nodes only once.
    pub fn wait_for_record(&self, timeout: Duration) -> bool {
        let (Counters { requested, recorded, overdue }, started_at) = (self.get_counters(), Instant::now());
        let request = requested.fetch_add(1, SeqCst) + 1;
        _ = futex::wake(requested, Flags::empty(), ALL_WAITERS);
        loop {
            let latest = recorded.load(SeqCst);
            if latest >= request || latest < overdue.load(SeqCst) {
                return latest >= request;
            }
            let Some(remaining) = timeout.checked_sub(started_at.elapsed()) else {
                overdue.fetch_max(request, SeqCst);
                return false;
            };
            // Each error only asks for another iteration.
            _ = futex::wait(recorded, Flags::empty(), latest, Timespec::try_from(remaining).ok().as_ref());
        }
    }

    /// Returns the latest request, once that is later than `previous_request`.
    pub fn wait_for_request(&self, previous_request: u32) -> u32 {
        let requested = &self.get_counters().requested;
        loop {
            match requested.load(SeqCst) {
                request if request > previous_request => return request,
                request => _ = futex::wait(requested, Flags::empty(), request, None),
            }
        }
    }

    /// Call it when another host has recorded versions that were read after `request`.
    pub fn confirm_record(&self, request: u32) {
        let recorded = &self.get_counters().recorded;
        if recorded.fetch_max(request, SeqCst) < request {
            _ = futex::wake(recorded, Flags::empty(), ALL_WAITERS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flushes_do_not_wait_from_a_timeout_until_its_record_arrives() {
        let agent_table = FlushRecordTable::create().unwrap();
        let node_table = FlushRecordTable::open(&agent_table.get_path()).unwrap();
        assert!(!node_table.wait_for_record(Duration::from_millis(1)));
        assert!(!node_table.wait_for_record(Duration::MAX));

        agent_table.confirm_record(agent_table.wait_for_request(0));
        let node = std::thread::spawn(move || node_table.wait_for_record(Duration::MAX));
        agent_table.confirm_record(agent_table.wait_for_request(2));
        assert!(node.join().unwrap());
    }
}
