//! The Linux system calls that the standard library, `rustix` and `socket2` do not wrap. All `unsafe` code is here.

use rustix::event::{EventfdFlags, eventfd};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use slotsim_types::{Nanos, SECOND};
use socket2::SockAddr;
use std::fs::File;
use std::io::{self, IoSlice, Read, Write};
use std::mem::{MaybeUninit, zeroed};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::SystemTime;
use std::{array, ptr};

/// The most datagrams that one call receives.
pub const RECEIVE_BATCH_SIZE: usize = 16;

/// Space for one `SCM_TIMESTAMPNS` control message, aligned for its header.
type ControlBuffer = [u64; 4];

/// Returns `CLOCK_REALTIME`, the clock of kernel receive timestamps and the one that hosts have in common.
pub fn get_unix_time() -> Nanos {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_nanos() as Nanos)
}

fn check_status(status: impl TryInto<usize>) -> io::Result<usize> {
    status.try_into().map_err(|_| io::Error::last_os_error())
}

/// Makes the allocator keep freed memory, so that the chunks of each slot reuse the pages of earlier slots without
/// page faults, and makes all threads share one arena.
pub fn retain_freed_memory() {
    #[cfg(target_env = "gnu")]
    for (parameter, value) in
        [(libc::M_TRIM_THRESHOLD, 32 << 20), (libc::M_MMAP_THRESHOLD, 8 << 20), (libc::M_ARENA_MAX, 1)]
    {
        // SAFETY: `mallopt` takes no pointer and is thread-safe.
        unsafe { libc::mallopt(parameter, value) };
    }
}

/// Returns to the kernel the freed memory that [`retain_freed_memory`] has kept.
pub fn release_freed_memory() {
    // SAFETY: `malloc_trim` takes no pointer and is thread-safe.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0)
    };
}

/// Touches `byte_count` bytes of heap, which [`retain_freed_memory`] keeps for later allocations.
pub fn prefault_heap(byte_count: usize) {
    const BLOCK_BYTES: usize = 1 << 20;
    std::hint::black_box(vec![vec![1u8; BLOCK_BYTES]; byte_count.div_ceil(BLOCK_BYTES)]);
}

/// Keeps the calling thread from preempting the one that wakes it, which is a worker of the switch. Its share of the
/// cores stays the same.
pub fn use_batch_scheduling() {
    set_scheduling_policy(libc::SCHED_BATCH);
}

fn set_scheduling_policy(policy: libc::c_int) {
    // SAFETY: the pointer comes from a reference. Neither policy that is used needs privileges.
    unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: 0 }) };
}

/// Lets any normal thread preempt this one, and the threads that it starts afterwards.
pub fn use_idle_scheduling() {
    set_scheduling_policy(libc::SCHED_IDLE);
    // That policy also implies the idle I/O class, in which an fsync waits for seconds behind any other program's I/O.
    const IOPRIO_WHO_PROCESS: libc::c_int = 1;
    const DEFAULT_BEST_EFFORT_PRIORITY: libc::c_int = 2 << 13 | 4;
    // SAFETY: `ioprio_set` takes no pointer. Any thread may choose the best-effort class.
    unsafe { libc::syscall(libc::SYS_ioprio_set, IOPRIO_WHO_PROCESS, 0, DEFAULT_BEST_EFFORT_PRIORITY) };
}

static RESUME_TIME: AtomicI64 = AtomicI64::new(0);

/// Installs the `SIGCONT` handler that [`get_resume_time`] relies on.
pub fn watch_resumption() {
    extern "C" fn record_resume_time(_signal: libc::c_int) {
        RESUME_TIME.store(get_unix_time(), Ordering::Relaxed);
    }
    // SAFETY: the handler only reads the clock and stores an atomic integer, which is async-signal-safe.
    unsafe { libc::signal(libc::SIGCONT, record_resume_time as *const () as libc::sighandler_t) };
}

/// Returns the Unix time at which the process last continued after `SIGSTOP`, or 0.
pub fn get_resume_time() -> Nanos {
    RESUME_TIME.load(Ordering::Relaxed)
}

/// Waits until a descriptor is ready, or returns at once unless `should_block`. A signal ends the wait.
pub fn poll_descriptors(descriptors: &mut [libc::pollfd], should_block: bool) -> io::Result<()> {
    // SAFETY: the pointer and the count describe `descriptors`.
    let status = unsafe { libc::poll(descriptors.as_mut_ptr(), descriptors.len() as _, -i32::from(should_block)) };
    match check_status(status) {
        Err(error) if error.kind() != io::ErrorKind::Interrupted => Err(error),
        _ => Ok(()),
    }
}

/// A `timerfd`. Unlike the timeout of `poll`, it has no slack that grows with the length of the wait.
pub struct WakeTimer(OwnedFd);

impl WakeTimer {
    pub fn new() -> io::Result<WakeTimer> {
        Ok(WakeTimer(timerfd_create(TimerfdClockId::Realtime, TimerfdFlags::CLOEXEC)?))
    }

    /// Makes the descriptor unreadable until `unix_time`, and readable from then on.
    pub fn set_expiry(&self, unix_time: Nanos) -> io::Result<()> {
        let it_value = Timespec { tv_sec: unix_time / SECOND, tv_nsec: unix_time % SECOND };
        timerfd_settime(
            &self.0,
            TimerfdTimerFlags::ABSTIME,
            &Itimerspec { it_interval: Timespec::default(), it_value },
        )?;
        Ok(())
    }
}

impl AsRawFd for WakeTimer {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

/// An `eventfd`, with which other threads end the event loop's wait.
pub struct Notifier(File);

impl Notifier {
    pub fn new() -> io::Result<Notifier> {
        Ok(Notifier(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?.into()))
    }

    pub fn set_readable(&self) {
        // It fails only if the counter is full, and the descriptor is then readable.
        let _ = (&self.0).write(&1u64.to_ne_bytes());
    }

    pub fn clear_readable(&self) {
        // It fails only if the counter is already zero.
        let _ = (&self.0).read(&mut [0; 8]);
    }
}

impl AsFd for Notifier {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Makes the kernel record when each packet arrives. Accepted sockets inherit the option from their listener.
pub fn enable_receive_timestamps(socket: &impl AsRawFd) -> io::Result<()> {
    let is_enabled: libc::c_int = 1;
    let (value, length) = ((&raw const is_enabled).cast(), size_of_val(&is_enabled) as libc::socklen_t);
    // SAFETY: `value` and `length` describe `is_enabled`.
    check_status(unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, value, length) })
        .map(drop)
}

fn create_header(vectors: *mut libc::iovec, vector_count: usize) -> libc::msghdr {
    // SAFETY: all zeros is a valid `msghdr`.
    let mut header: libc::msghdr = unsafe { zeroed() };
    (header.msg_iov, header.msg_iovlen) = (vectors, vector_count as _);
    header
}

fn create_receive_header(vectors: &mut [libc::iovec], control: &mut ControlBuffer) -> libc::msghdr {
    let mut header = create_header(vectors.as_mut_ptr(), vectors.len());
    (header.msg_control, header.msg_controllen) = (control.as_mut_ptr().cast(), size_of::<ControlBuffer>() as _);
    header
}

fn create_vector<T>(buffer: &mut [T]) -> libc::iovec {
    libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: size_of_val(buffer) }
}

/// Returns the timestamp that the kernel attached, or else the current time.
///
/// # Safety
/// The kernel must have filled in `header`, and its control buffer must be alive.
unsafe fn get_receipt_time(header: &libc::msghdr) -> Nanos {
    // SAFETY: the caller guarantees a valid control buffer, and the type tells that it holds a `timespec`.
    unsafe {
        match libc::CMSG_FIRSTHDR(header).as_ref() {
            Some(control) if control.cmsg_level == libc::SOL_SOCKET && control.cmsg_type == libc::SCM_TIMESTAMPNS => {
                let time = libc::CMSG_DATA(libc::CMSG_FIRSTHDR(header)).cast::<libc::timespec>().read_unaligned();
                time.tv_sec * SECOND + time.tv_nsec
            }
            _ => get_unix_time(),
        }
    }
}

/// Receives up to [`RECEIVE_BATCH_SIZE`] datagrams into equal parts of `buffer`, and passes each with its receipt time
/// to `on_datagram`. A longer datagram is truncated. Returns their number.
pub fn receive_datagrams(
    socket: &impl AsRawFd,
    buffer: &mut [MaybeUninit<u8>],
    mut on_datagram: impl FnMut(&[u8], Nanos),
) -> io::Result<usize> {
    let mut parts = buffer.chunks_exact_mut(buffer.len() / RECEIVE_BATCH_SIZE);
    let mut vectors: [_; RECEIVE_BATCH_SIZE] =
        array::from_fn(|_| [create_vector(parts.next().expect("the buffer has a part for each datagram"))]);
    let mut controls = [ControlBuffer::default(); RECEIVE_BATCH_SIZE];
    let mut headers: [_; RECEIVE_BATCH_SIZE] = array::from_fn(|index| libc::mmsghdr {
        msg_hdr: create_receive_header(&mut vectors[index], &mut controls[index]),
        msg_len: 0,
    });
    // SAFETY: every header points to live, writable buffers of the stated sizes.
    let count = check_status(unsafe {
        libc::recvmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), headers.len() as _, 0, ptr::null_mut())
    })?;
    for (header, [vector]) in headers.iter().zip(&vectors).take(count) {
        // SAFETY: the kernel filled in `header` and the first `msg_len` bytes of its buffer.
        let (datagram, receipt_time) = unsafe {
            let datagram = std::slice::from_raw_parts(vector.iov_base.cast(), header.msg_len as usize);
            (datagram, get_receipt_time(&header.msg_hdr))
        };
        on_datagram(datagram, receipt_time);
    }
    Ok(count)
}

/// Sends each group of slices as one datagram to its address, and returns how many were sent. An error concerns the
/// first datagram.
pub fn send_datagrams(socket: &impl AsRawFd, datagrams: &[(SockAddr, [IoSlice; 3])]) -> io::Result<usize> {
    let mut headers: Vec<libc::mmsghdr> = datagrams
        .iter()
        .map(|(address, slices)| {
            let mut header = create_header(slices.as_ptr().cast_mut().cast(), slices.len());
            (header.msg_name, header.msg_namelen) = (address.as_ptr().cast_mut().cast(), address.len());
            libc::mmsghdr { msg_hdr: header, msg_len: 0 }
        })
        .collect();
    // SAFETY: `IoSlice` has the layout of `iovec`, and the kernel only reads the addresses and slices, which are alive.
    check_status(unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), headers.len() as _, 0) })
}

/// Appends up to `body_remainder` bytes of a stream to `body`, which must have that much spare capacity, and reads
/// the following bytes into `overflow`. Returns the total number of bytes, and the receipt time of the last.
pub fn receive_stream(
    socket: &impl AsRawFd,
    body: &mut Vec<u8>,
    body_remainder: usize,
    overflow: &mut [u8],
) -> io::Result<(usize, Nanos)> {
    let mut vectors = [create_vector(&mut body.spare_capacity_mut()[..body_remainder]), create_vector(overflow)];
    let mut control = ControlBuffer::default();
    let mut header = create_receive_header(&mut vectors, &mut control);
    // SAFETY: `header` points to live, writable buffers of the stated sizes, which the kernel fills in order.
    unsafe {
        let byte_count = check_status(libc::recvmsg(socket.as_raw_fd(), &mut header, 0))?;
        body.set_len(body.len() + byte_count.min(body_remainder));
        Ok((byte_count, get_receipt_time(&header)))
    }
}
