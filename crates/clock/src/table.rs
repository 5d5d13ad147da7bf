//! The memory that the processes of a host share. Every access is sequentially consistent.

use memmap2::MmapRaw;
use nix::sys::memfd::{MFdFlags, memfd_create};
use slotsim_types::{Nanos, NodeId, Slot};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU8, AtomicU64, AtomicUsize, Ordering::SeqCst};

/// The table keeps the wall time at which each of this many recent slots began.
pub(crate) const SLOT_HISTORY_LENGTH: usize = 256;

/// A value on a cache line of its own.
#[repr(C, align(64))]
pub(crate) struct Padded<T>(pub T);

#[repr(C, align(64))]
pub(crate) struct Header {
    /// Nodes may handle inputs up to this time. It is also the clock's reading.
    pub horizon: AtomicI64,
    /// Deadlines and timeouts up to this time may fire.
    pub gate: AtomicI64,
    /// Every input before this time has been handled, and its events are in the log.
    pub watermark: AtomicI64,
    /// The time of the next fault that the host agent must apply. The horizon stays below it.
    pub barrier: AtomicI64,
    /// The horizon waits here for the checker.
    pub checker_limit: AtomicI64,
    /// The horizon stands still while the coordinator has added more fault commands than the agent has passed on.
    pub added_command_count: AtomicU64,
    pub applied_command_count: AtomicU64,
    pub forced_release_count: AtomicU64,
    /// Increases when the keeper wakes every node because the watermark is held.
    pub probe_count: AtomicU64,
    /// Increases after `needs_reconnection` of any [`Source`] was set.
    pub reconnection_count: AtomicU64,
    /// These three never change. Node `i` runs on host `i` modulo `host_count`.
    node_count: AtomicUsize,
    host_count: AtomicUsize,
    host_index: AtomicUsize,
    /// The earliest time that a node has put into any entry since the keeper's scan began. The scan may have passed
    /// that entry already.
    pub earliest_change: Padded<AtomicI64>,
    /// The monotonic time at which the host's datagrams so far will have left at the paced rate.
    paced_time: Padded<AtomicI64>,
    /// Pairs of a slot and the monotonic time of its start, indexed by the slot modulo their number.
    pub slot_starts: [(AtomicU64, AtomicI64); SLOT_HISTORY_LENGTH],
}

/// Whether the clock waits for a node.
pub(crate) mod membership {
    /// It is down or paused, and holds nothing.
    pub const DETACHED: u8 = 0;
    /// The host agent has started or continued it. It holds the clock at its `join_time`.
    pub const JOINING: u8 = 1;
    pub const ATTACHED: u8 = 2;
    /// It did not answer in time. It holds nothing until it attaches itself again.
    pub const RELEASED: u8 = 3;
}

#[repr(C, align(128))]
pub(crate) struct Entry {
    /// The earliest arrival among the messages that senders have announced since the node last took this value.
    pub inbox_time: AtomicI64,
    /// The earliest timestamp that the node has not finished.
    pub next_time: AtomicI64,
    /// The same among the inputs that can lead to a message on which a frozen view depends.
    pub active_time: AtomicI64,
    /// A waiting node is woken when the horizon reaches the first value, or the gate the second.
    pub wake_horizon: AtomicI64,
    pub wake_gate: AtomicI64,
    pub join_time: AtomicI64,
    /// Increases whenever the node shows that it is not stuck.
    pub heartbeat: AtomicU64,
    pub membership: AtomicU8,
    pub is_waiting: AtomicBool,
    /// Whether the sockets have not delivered a message that was announced.
    pub is_missing_message: AtomicBool,
    /// The number of messages that senders have announced.
    pub announced_count: AtomicU64,
    /// The buffer space of the datagrams that were sent since the node last read its sockets.
    pub unread_datagram_bytes: AtomicU64,
}

/// What another host has sent to a node of this one.
#[repr(C)]
pub(crate) struct Source {
    pub announced_sequence: AtomicU64,
    /// The messages up to this one hold nothing.
    pub written_off_sequence: AtomicU64,
    pub needs_reconnection: AtomicBool,
}

/// A mapping of a host's clock. It lives in memory only, for as long as any process has it open.
#[derive(Debug)]
pub struct ClockTable {
    file: File,
    memory: MmapRaw,
}

impl PartialEq for ClockTable {
    fn eq(&self, other: &ClockTable) -> bool {
        self.memory.as_ptr() == other.memory.as_ptr()
    }
}

impl ClockTable {
    /// Creates a stopped clock that reads `start_time`, with every node detached.
    pub fn create(node_count: usize, start_time: Nanos) -> io::Result<ClockTable> {
        ClockTable::create_for_host(node_count, (0, 1), start_time)
    }

    /// The same for host `host_index` of `host_count`, in a run of `node_count` nodes.
    pub fn create_for_host(
        node_count: usize,
        (host_index, host_count): (usize, usize),
        start_time: Nanos,
    ) -> io::Result<ClockTable> {
        let file = File::from(memfd_create("slotsim-clock", MFdFlags::MFD_CLOEXEC)?);
        let source_bytes = node_count.next_multiple_of(host_count) * size_of::<Source>();
        file.set_len((ENTRY_OFFSET + node_count * size_of::<Entry>() + source_bytes) as u64)?;
        let table = ClockTable { memory: MmapRaw::map_raw(&file)?, file };
        let header = table.get_header();
        for time in [&header.horizon, &header.gate, &header.watermark, &header.barrier] {
            time.store(start_time, SeqCst);
        }
        header.checker_limit.store(Nanos::MAX, SeqCst);
        header.node_count.store(node_count, SeqCst);
        header.host_count.store(host_count, SeqCst);
        header.host_index.store(host_index, SeqCst);
        table.get_entries().iter().for_each(|entry| entry.inbox_time.store(Nanos::MAX, SeqCst));
        Ok(table)
    }

    /// Opens the table that another process names with [`ClockTable::get_path`].
    pub fn open(path: &Path) -> io::Result<ClockTable> {
        let file = File::options().read(true).write(true).open(path)?;
        let memory = MmapRaw::map_raw(&file)?;
        if memory.len() < ENTRY_OFFSET {
            return Err(io::Error::other(format!("{} bytes are too few for a clock", memory.len())));
        }
        Ok(ClockTable { file, memory })
    }

    /// Returns a path that is valid while this value exists.
    pub fn get_path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }

    pub(crate) fn get_header(&self) -> &Header {
        // SAFETY: the mapping is page-aligned and long enough, and all fields are atomics that start as zeros.
        unsafe { &*self.memory.as_ptr().cast() }
    }

    pub(crate) fn get_entries(&self) -> &[Entry] {
        let count =
            self.get_header().node_count.load(SeqCst).min((self.memory.len() - ENTRY_OFFSET) / size_of::<Entry>());
        // SAFETY: as for the header; `ENTRY_OFFSET` keeps the alignment, and `count` entries fit after it.
        unsafe { std::slice::from_raw_parts(self.memory.as_ptr().add(ENTRY_OFFSET).cast(), count) }
    }

    pub(crate) fn get_entry(&self, node: NodeId) -> &Entry {
        &self.get_entries()[node.as_usize()]
    }

    /// Returns the sources of the local node `node`, indexed by host.
    pub(crate) fn get_sources(&self, node: NodeId) -> &[Source] {
        let offset = ENTRY_OFFSET + size_of_val(self.get_entries());
        let count = (self.memory.len() - offset) / size_of::<Source>();
        // SAFETY: as for the entries, which the sources follow.
        let sources: &[Source] = unsafe { std::slice::from_raw_parts(self.memory.as_ptr().add(offset).cast(), count) };
        &sources[node.as_usize() - self.get_host_index()..][..self.get_host_count()]
    }

    pub fn get_host_count(&self) -> usize {
        self.get_header().host_count.load(SeqCst)
    }

    pub(crate) fn get_host_index(&self) -> usize {
        self.get_header().host_index.load(SeqCst)
    }

    /// Returns the index of the host of `node`, unless that is this host.
    pub fn find_remote_host(&self, node: NodeId) -> Option<usize> {
        Some(node.as_usize() % self.get_host_count()).filter(|&index| index != self.get_host_index())
    }

    pub(crate) fn iter_host_nodes(&self, host_index: usize) -> impl Iterator<Item = NodeId> + use<> {
        (host_index as u32..self.get_entries().len() as u32).step_by(self.get_host_count()).map(NodeId)
    }

    /// Reserves `duration` of the host's network interface at the monotonic time `now`, and returns how long the caller
    /// must wait so that at most `burst_duration` of earlier reservations is ahead of it.
    pub fn reserve_send_time(&self, now: Nanos, duration: Nanos, burst_duration: Nanos) -> Nanos {
        let paced_time = &self.get_header().paced_time.0;
        paced_time.fetch_max(now, SeqCst);
        (paced_time.fetch_add(duration, SeqCst) - burst_duration - now).max(0)
    }

    /// Moves a table that no keeper advances, and that only mirrors other hosts' clocks, forward to `time`.
    pub fn mirror_time(&self, time: Nanos) {
        self.get_header().horizon.fetch_max(time, SeqCst);
    }

    /// Returns the clock's reading. No node has handled a later input.
    pub fn get_time(&self) -> Nanos {
        self.get_header().horizon.load(SeqCst)
    }

    /// Returns the time before which every node has finished its inputs.
    pub fn get_watermark(&self) -> Nanos {
        self.get_header().watermark.load(SeqCst)
    }

    /// Lets the clock run until just before `time`, where it waits for the next call.
    pub fn set_barrier(&self, time: Nanos) {
        self.get_header().barrier.store(time, SeqCst);
    }

    /// Returns the barrier if every node has finished the inputs before it.
    pub fn find_reached_barrier(&self) -> Option<Nanos> {
        Some(self.get_header().barrier.load(SeqCst)).filter(|&barrier| barrier <= self.get_watermark())
    }

    /// Stops the clock until [`ClockTable::set_applied_command_count`] has reached `count`.
    pub fn set_added_command_count(&self, count: usize) {
        self.get_header().added_command_count.store(count as u64, SeqCst);
    }

    pub fn get_applied_command_count(&self) -> usize {
        self.get_header().applied_command_count.load(SeqCst) as usize
    }

    pub fn set_applied_command_count(&self, count: usize) {
        self.get_header().applied_command_count.store(count as u64, SeqCst);
    }

    /// Makes the clock wait at `time` for the next call, for at most [`crate::HOLD_TIMEOUT`].
    pub fn set_checker_limit(&self, time: Nanos) {
        self.get_header().checker_limit.store(time, SeqCst);
    }

    /// Makes the clock wait for `node`, which starts or continues at `time`.
    pub fn attach_node(&self, node: NodeId, time: Nanos) {
        let entry = self.get_entry(node);
        entry.join_time.store(time, SeqCst);
        entry.membership.store(membership::JOINING, SeqCst);
        self.get_header().earliest_change.0.fetch_min(time, SeqCst);
    }

    /// Stops waiting for `node`, which is down or paused.
    pub fn detach_node(&self, node: NodeId) {
        self.get_entry(node).membership.store(membership::DETACHED, SeqCst);
    }

    /// Returns how often the clock has given up waiting for a node, a host or a message. It also increases with every
    /// slot that begins without one of the first two.
    pub fn get_forced_release_count(&self) -> u64 {
        self.get_header().forced_release_count.load(SeqCst)
    }

    /// Returns the monotonic time at which the clock reached `slot`, if that was recent.
    pub fn find_slot_start(&self, slot: Slot) -> Option<Nanos> {
        let (known_slot, time) = &self.get_header().slot_starts[slot.0 as usize % SLOT_HISTORY_LENGTH];
        (known_slot.load(SeqCst) == slot.0).then(|| time.load(SeqCst))
    }
}

const ENTRY_OFFSET: usize = size_of::<Header>().next_multiple_of(align_of::<Entry>());
