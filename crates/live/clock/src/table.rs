//! The clock's reading and limits, in memory that the processes of a host share. Every access is sequentially consistent.

use memmap2::MmapRaw;
use nix::sys::memfd::{MFdFlags, memfd_create};
use slotsim_types::{
    AtomicBootTime, AtomicMonotonicTime, AtomicProtocolTime, BootTime, MonotonicTime, NodeId, ProtocolTime, Slot,
};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// The table keeps the wall time at which each of this many recent slots began.
const SLOT_HISTORY_LENGTH: usize = 256;
/// It exceeds the number of nodes of any run. Only the pages in use take memory.
const MAX_NODE_COUNT: usize = 1 << 17;

#[repr(C)]
struct Fields {
    time: AtomicProtocolTime,
    watermark: AtomicProtocolTime,
    durable_watermark: AtomicProtocolTime,
    /// The time of the next fault that the host agent must apply.
    barrier: AtomicProtocolTime,
    save_time: AtomicProtocolTime,
    checker_limit: AtomicProtocolTime,
    durable_bound: AtomicProtocolTime,
    released_time: AtomicProtocolTime,
    awaited_bound: AtomicProtocolTime,
    reached_time: AtomicProtocolTime,
    saved_slot: AtomicU64,
    published_slot: AtomicU64,
    acknowledged_batch_count: AtomicU64,
    latest_generation: AtomicU64,
    /// The `CLOCK_BOOTTIME` from which the run may have gone on without this host; 0 if it never can.
    lease_end: AtomicBootTime,
    /// Pairs of a slot and the monotonic time of its start, indexed by the slot modulo their number.
    slot_starts: [(AtomicU64, AtomicMonotonicTime); SLOT_HISTORY_LENGTH],
    /// One more than each recent slot in which nodes may defer signatures, indexed like `slot_starts`.
    deferral_slots: [AtomicU64; SLOT_HISTORY_LENGTH],
    /// Indexed by node.
    event_log_lengths: [AtomicU64; MAX_NODE_COUNT],
    /// Indexed by node.
    deferred_signature_counts: [AtomicU64; MAX_NODE_COUNT],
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
    /// Creates a clock that reads 0, and whose limits keep it there.
    pub fn create() -> io::Result<ClockTable> {
        let file = File::from(memfd_create("slotsim-clock", MFdFlags::MFD_CLOEXEC)?);
        file.set_len(size_of::<Fields>() as u64)?;
        Ok(ClockTable { memory: MmapRaw::map_raw(&file)?, file })
    }

    /// Opens the table that another process names with [`ClockTable::get_path`].
    pub fn open(path: &Path) -> io::Result<ClockTable> {
        let file = File::options().read(true).write(true).open(path)?;
        let memory = MmapRaw::map_raw(&file)?;
        if memory.len() != size_of::<Fields>() {
            return Err(io::Error::other(format!("a file of {} bytes is no clock", memory.len())));
        }
        Ok(ClockTable { file, memory })
    }

    /// Returns a path that is valid while this value exists.
    pub fn get_path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }

    fn get_fields(&self) -> &Fields {
        // SAFETY: the mapping is page-aligned and long enough, and all fields are atomics that start as zeros.
        unsafe { &*self.memory.as_ptr().cast() }
    }

    /// Returns the clock's reading. Only the guided schedule lets a node handle a later input.
    pub fn get_time(&self) -> ProtocolTime {
        self.get_fields().time.load(SeqCst)
    }

    pub fn raise_time(&self, time: ProtocolTime) {
        self.get_fields().time.fetch_max(time, SeqCst);
    }

    /// Returns the highest reading to which the hosts have advanced together. Unlike [`ClockTable::get_time`] it does not
    /// jump at the start of a replay, which each host begins at another moment.
    pub fn get_reached_time(&self) -> ProtocolTime {
        self.get_fields().reached_time.load(SeqCst)
    }

    pub fn raise_reached_time(&self, time: ProtocolTime) {
        self.raise_time(time);
        self.get_fields().reached_time.fetch_max(time, SeqCst);
    }

    /// Returns the time before which every node has finished its inputs, and has written their events to its log.
    pub fn get_watermark(&self) -> ProtocolTime {
        self.get_fields().watermark.load(SeqCst)
    }

    pub fn raise_watermark(&self, time: ProtocolTime) {
        self.get_fields().watermark.fetch_max(time, SeqCst);
    }

    /// Returns the length of the event log of `node` after its latest write, or 0. A shorter file is damaged.
    pub fn get_event_log_length(&self, node: NodeId) -> u64 {
        self.get_fields().event_log_lengths[node.as_usize()].load(SeqCst)
    }

    pub fn set_event_log_length(&self, node: NodeId, length: u64) {
        self.get_fields().event_log_lengths[node.as_usize()].store(length, SeqCst);
    }

    /// Lets the nodes act on the signatures of `slot` before they verify them, because the guiding run has rejected none.
    pub fn allow_deferral(&self, slot: Slot) {
        self.get_fields().deferral_slots[slot.0 as usize % SLOT_HISTORY_LENGTH].store(slot.0 + 1, SeqCst);
    }

    pub fn is_deferral_allowed(&self, slot: Slot) -> bool {
        self.get_fields().deferral_slots[slot.0 as usize % SLOT_HISTORY_LENGTH].load(SeqCst) == slot.0 + 1
    }

    /// Returns the number of signatures that `node` had accepted and not verified at the latest write of its event log.
    pub fn get_deferred_signature_count(&self, node: NodeId) -> u64 {
        self.get_fields().deferred_signature_counts[node.as_usize()].load(SeqCst)
    }

    pub fn set_deferred_signature_count(&self, node: NodeId, count: u64) {
        self.get_fields().deferred_signature_counts[node.as_usize()].store(count, SeqCst);
    }

    /// Returns a watermark before which every flush is durable too, so that the events may leave the host.
    pub fn get_durable_watermark(&self) -> ProtocolTime {
        self.get_fields().durable_watermark.load(SeqCst)
    }

    pub fn raise_durable_watermark(&self, time: ProtocolTime) {
        self.get_fields().durable_watermark.fetch_max(time, SeqCst);
    }

    /// Returns the latest reading that the barrier, the checker and the durable bound allow.
    pub fn get_limit(&self) -> ProtocolTime {
        let fields = self.get_fields();
        // The agent lowers the barrier for a fault command before the bound can pass that command.
        let limit = fields.checker_limit.load(SeqCst).min(fields.released_time.load(SeqCst));
        limit.min(self.get_barrier() - 1)
    }

    pub fn get_barrier(&self) -> ProtocolTime {
        self.get_fields().barrier.load(SeqCst)
    }

    /// Lets the clock run until just before `time`.
    pub fn set_barrier(&self, time: ProtocolTime) {
        self.get_fields().barrier.store(time, SeqCst);
    }

    /// Returns the time at which the nodes will be saved, or 0. A crash at that time must not stop its node before.
    pub fn get_save_time(&self) -> ProtocolTime {
        self.get_fields().save_time.load(SeqCst)
    }

    /// Call it before a node can reach `time`.
    pub fn set_save_time(&self, time: ProtocolTime) {
        self.get_fields().save_time.store(time, SeqCst);
    }

    pub fn get_checker_limit(&self) -> ProtocolTime {
        self.get_fields().checker_limit.load(SeqCst)
    }

    pub fn set_checker_limit(&self, time: ProtocolTime) {
        self.get_fields().checker_limit.store(time, SeqCst);
    }

    /// Lets the clock run until `time`, after which the host would continue if it lost power.
    pub fn set_durable_bound(&self, time: ProtocolTime) {
        self.set_held_bound(time, time);
    }

    /// Like [`ClockTable::set_durable_bound`], but lets the clock run only until `released_time`.
    pub fn set_held_bound(&self, time: ProtocolTime, released_time: ProtocolTime) {
        self.get_fields().durable_bound.store(time, SeqCst);
        self.get_fields().released_time.store(released_time, SeqCst);
    }

    pub fn get_released_time(&self) -> ProtocolTime {
        self.get_fields().released_time.load(SeqCst)
    }

    /// The nodes have been sent every fault command up to this time.
    pub fn get_durable_bound(&self) -> ProtocolTime {
        self.get_fields().durable_bound.load(SeqCst)
    }

    /// Asks the agent for a durable bound of at least `time`, which the work of a node has reached.
    pub fn raise_awaited_bound(&self, time: ProtocolTime) {
        self.get_fields().awaited_bound.fetch_max(time, SeqCst);
    }

    pub fn get_awaited_bound(&self) -> ProtocolTime {
        self.get_fields().awaited_bound.load(SeqCst)
    }

    /// Returns the latest slot that a node of this host has saved before the watermark, since
    /// [`ClockTable::reset_saved_slot`].
    pub fn get_saved_slot(&self) -> Slot {
        Slot(self.get_fields().saved_slot.load(SeqCst))
    }

    pub fn raise_saved_slot(&self, slot: Slot) {
        self.get_fields().saved_slot.fetch_max(slot.0, SeqCst);
    }

    pub fn reset_saved_slot(&self) {
        self.get_fields().saved_slot.store(0, SeqCst);
    }

    /// Returns the latest slot whose record the nodes may show to clients.
    pub fn get_published_slot(&self) -> Slot {
        Slot(self.get_fields().published_slot.load(SeqCst))
    }

    pub fn raise_published_slot(&self, slot: Slot) {
        self.get_fields().published_slot.fetch_max(slot.0, SeqCst);
    }

    /// Returns how many of the input log's batches of transfers the nodes may report to clients as durable.
    pub fn get_acknowledged_batch_count(&self) -> u64 {
        self.get_fields().acknowledged_batch_count.load(SeqCst)
    }

    pub fn add_acknowledged_batches(&self, count: u64) {
        self.get_fields().acknowledged_batch_count.fetch_add(count, SeqCst);
    }

    /// Returns the number of the latest generation for which the host was fenced, and which may so have started elsewhere.
    pub fn get_latest_generation(&self) -> u64 {
        self.get_fields().latest_generation.load(SeqCst)
    }

    pub fn raise_latest_generation(&self, number: u64) {
        self.get_fields().latest_generation.fetch_max(number, SeqCst);
    }

    /// Sets the positive `CLOCK_BOOTTIME` from which the run may have gone on without this host.
    pub fn set_lease_end(&self, time: BootTime) {
        self.get_fields().lease_end.store(time, SeqCst);
    }

    /// Returns whether the reading is still that of the run at the `CLOCK_BOOTTIME` `now`.
    pub fn has_lease(&self, now: BootTime) -> bool {
        let lease_end = self.get_fields().lease_end.load(SeqCst);
        lease_end == BootTime::ZERO || now < lease_end
    }

    /// Records that the clock reached `slot` at the monotonic time `now`.
    pub fn record_slot_start(&self, slot: Slot, now: MonotonicTime) {
        let (known_slot, time) = &self.get_fields().slot_starts[slot.0 as usize % SLOT_HISTORY_LENGTH];
        time.store(now, SeqCst);
        known_slot.store(slot.0, SeqCst);
    }

    /// Returns the monotonic time at which the clock reached `slot`, if that was recent.
    pub fn find_slot_start(&self, slot: Slot) -> Option<MonotonicTime> {
        let (known_slot, time) = &self.get_fields().slot_starts[slot.0 as usize % SLOT_HISTORY_LENGTH];
        (known_slot.load(SeqCst) == slot.0).then(|| time.load(SeqCst))
    }
}
