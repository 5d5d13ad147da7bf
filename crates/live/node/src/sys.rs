//! Linux system calls. It calls `libc` only where neither `nix` nor `rustix` has a safe wrapper.

use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, MultiHeaders, RecvMsg, SockaddrStorage, recvmmsg, recvmsg, sendmmsg, setsockopt,
    sockopt,
};
use nix::{cmsg_space, sys::time::TimeSpec};
use rustix::event::{EventfdFlags, PollFd, eventfd, poll};
use rustix::io::Errno;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use slotsim_clock::get_monotonic_time;
use slotsim_types::{AtomicMonotonicTime, MILLISECOND, MonotonicTime, Nanos, SECOND};
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering;
use std::time::SystemTime;

/// The most datagrams that one call receives.
pub const RECEIVE_BATCH_SIZE: usize = 16;

/// Converts a kernel timestamp, which is on `CLOCK_REALTIME`, by its age. The result is never in the future.
fn convert_to_monotonic(timestamp: TimeSpec) -> MonotonicTime {
    let now = get_monotonic_time();
    let age = (SystemTime::UNIX_EPOCH + timestamp.into()).elapsed().unwrap_or_default();
    now - age.as_nanos() as Nanos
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

/// Returns to the kernel the freed memory that the allocator has kept, in every arena.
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

static RESUME_TIME: AtomicMonotonicTime = AtomicMonotonicTime::new(MonotonicTime::ZERO);

extern "C" fn record_resume_time(_signal: libc::c_int) {
    RESUME_TIME.store(get_monotonic_time(), Ordering::Relaxed);
}

/// Installs the `SIGCONT` handler that [`get_resume_time`] relies on.
pub fn watch_resumption() {
    // SAFETY: the handler only reads clocks and stores atomic integers, which is async-signal-safe.
    unsafe { libc::signal(libc::SIGCONT, record_resume_time as *const () as libc::sighandler_t) };
}

/// Returns the monotonic time at which the process last continued after `SIGSTOP`, or 0.
pub fn get_resume_time() -> MonotonicTime {
    RESUME_TIME.load(Ordering::Relaxed)
}

/// Waits until a descriptor is ready, or returns at once unless `should_block`. A signal ends the wait. Returns whether
/// each descriptor is ready.
pub fn poll_descriptors(descriptors: &mut [PollFd], should_block: bool) -> io::Result<Vec<bool>> {
    match poll(descriptors, (!should_block).then_some(&Timespec::default())) {
        Ok(_) | Err(Errno::INTR) => Ok(descriptors.iter().map(|descriptor| !descriptor.revents().is_empty()).collect()),
        Err(error) => Err(error.into()),
    }
}

/// A `timerfd`. Unlike the timeout of `poll`, it has no slack that grows with the length of the wait.
pub struct WakeTimer(OwnedFd);

impl WakeTimer {
    pub fn new() -> io::Result<WakeTimer> {
        Ok(WakeTimer(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?))
    }

    /// Makes the descriptor unreadable until `monotonic_time`, and readable from then on.
    pub fn set_expiry(&self, monotonic_time: MonotonicTime) -> io::Result<()> {
        let it_value =
            Timespec { tv_sec: monotonic_time.as_nanos() / SECOND, tv_nsec: monotonic_time.as_nanos() % SECOND };
        timerfd_settime(
            &self.0,
            TimerfdTimerFlags::ABSTIME,
            &Itimerspec { it_interval: Timespec::default(), it_value },
        )?;
        Ok(())
    }
}

impl AsFd for WakeTimer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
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
pub fn enable_receive_timestamps(socket: &impl AsFd) -> io::Result<()> {
    Ok(setsockopt(socket, sockopt::ReceiveTimestampns, &true)?)
}

/// Returns the timestamp that the kernel attached to `message`, or else the current time.
fn get_receipt_time(message: &RecvMsg<()>) -> MonotonicTime {
    match message.cmsgs().ok().and_then(|mut controls| controls.next()) {
        Some(ControlMessageOwned::ScmTimestampns(time)) => convert_to_monotonic(time),
        _ => get_monotonic_time(),
    }
}

/// Receives up to [`RECEIVE_BATCH_SIZE`] datagrams into equal parts of `buffer`, and passes each with its receipt time
/// to `on_datagram`. A longer datagram is truncated. Returns their number.
pub fn receive_datagrams(
    socket: &impl AsRawFd,
    buffer: &mut [u8],
    mut on_datagram: impl FnMut(&[u8], MonotonicTime),
) -> io::Result<usize> {
    let mut parts: Vec<_> =
        buffer.chunks_exact_mut(buffer.len() / RECEIVE_BATCH_SIZE).map(|part| [IoSliceMut::new(part)]).collect();
    // The headers are not reused, because the kernel overwrites the lengths of their control buffers.
    let mut headers = MultiHeaders::preallocate(RECEIVE_BATCH_SIZE, Some(cmsg_space!(TimeSpec)));
    let mut datagram_count = 0;
    for message in recvmmsg(socket.as_raw_fd(), &mut headers, &mut parts, MsgFlags::empty(), None)? {
        on_datagram(message.iovs().next().unwrap_or_default(), get_receipt_time(&message));
        datagram_count += 1;
    }
    Ok(datagram_count)
}

/// Sends each group of slices as one datagram to its address, and returns how many were sent. An error concerns the
/// first datagram.
pub fn send_datagrams<'a>(
    socket: &impl AsRawFd,
    datagrams: impl Iterator<Item = (SocketAddr, [IoSlice<'a>; 3])>,
) -> io::Result<usize> {
    let (addresses, slices): (Vec<_>, Vec<_>) =
        datagrams.map(|(address, slices)| (Some(SockaddrStorage::from(address)), slices)).unzip();
    let mut headers = MultiHeaders::preallocate(slices.len(), None);
    Ok(sendmmsg(socket.as_raw_fd(), &mut headers, &slices, &addresses, [], MsgFlags::empty())?.count())
}

/// Reads from a stream into `buffers`, in order. Returns the number of bytes, and the receipt time of the last.
pub fn receive_stream(socket: &impl AsRawFd, buffers: [&mut [u8]; 2]) -> io::Result<(usize, MonotonicTime)> {
    let (mut slices, mut control) = (buffers.map(IoSliceMut::new), cmsg_space!(TimeSpec));
    let message = recvmsg(socket.as_raw_fd(), &mut slices, Some(&mut control), MsgFlags::empty())?;
    Ok((message.bytes, get_receipt_time(&message)))
}

/// Returns when a TCP socket last received data in order, as a monotonic time that is exact to one kernel tick.
pub fn get_in_order_receipt_time(socket: &impl AsRawFd) -> io::Result<MonotonicTime> {
    // SAFETY: `tcp_info` consists of integers, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (pointer, mut length) = ((&raw mut info).cast(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: `pointer` is valid for writes of `length` bytes.
    nix::Error::result(unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length)
    })?;
    Ok(get_monotonic_time() - Nanos::from(info.tcpi_last_data_recv) * MILLISECOND)
}

/// Returns the number of packets that `socket` has dropped.
pub fn read_drop_count(socket: &impl AsRawFd) -> io::Result<u32> {
    let mut counters = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let (pointer, mut length) = (counters.as_mut_ptr().cast(), size_of_val(&counters) as libc::socklen_t);
    // SAFETY: `pointer` is valid for writes of `length` bytes.
    nix::Error::result(unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO, pointer, &mut length)
    })?;
    Ok(counters[libc::SK_MEMINFO_DROPS as usize])
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::{TcpListener, TcpStream, UdpSocket};
    use std::time::{Duration, Instant};

    #[test]
    fn receipt_times_precede_the_read() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        enable_receive_timestamps(&socket).unwrap();
        enable_receive_timestamps(&listener).unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (receiver, _) = listener.accept().unwrap();
        // The kernel enables timestamps asynchronously, so the first packets may lack them.
        let deadline = Instant::now() + Duration::from_secs(10);
        loop {
            socket.send_to(&[1], socket.local_addr().unwrap()).unwrap();
            sender.write_all(&[1]).unwrap();
            let read_time = get_monotonic_time();
            let mut receipt_times = [MonotonicTime::MAX, receive_stream(&receiver, [&mut [], &mut [0]]).unwrap().1];
            let _ = receive_datagrams(&socket, &mut [0; RECEIVE_BATCH_SIZE], |_, time| receipt_times[0] = time);
            if receipt_times.iter().all(|time| (read_time - SECOND..read_time).contains(time)) {
                return;
            }
            assert!(Instant::now() < deadline, "{receipt_times:?} are not shortly before {read_time}");
        }
    }
}
