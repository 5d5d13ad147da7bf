//! Stops processes, and stalls their disk syncs.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::libc::{SYS_fdatasync, SYS_fsync};
use nix::sys::ptrace;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use procfs::process::{Process, all_processes};

/// Returns the children of `parent` that have not ended.
pub fn list_children(parent: Pid) -> Result<Vec<Pid>> {
    let stats = all_processes()?.filter_map(|process| process.ok()?.stat().ok());
    let children = stats.filter(|stat| stat.ppid == parent.as_raw() && stat.state != 'Z');
    Ok(children.map(|stat| Pid::from_raw(stat.pid)).collect())
}

pub fn is_running(pid: Pid) -> bool {
    Process::new(pid.as_raw()).is_ok_and(|process| process.is_alive())
}

fn ignore_ended_process(result: nix::Result<()>) -> nix::Result<()> {
    if result == Err(Errno::ESRCH) { Ok(()) } else { result }
}

pub fn send_signal(pids: &[Pid], signal: Signal) -> Result<()> {
    Ok(pids.iter().try_for_each(|&pid| ignore_ended_process(kill(pid, signal)))?)
}

/// Sends SIGSTOP, and SIGCONT after `duration`.
pub fn stop_processes(pids: &[Pid], duration: Duration) -> Result<()> {
    send_signal(pids, Signal::SIGSTOP)?;
    sleep(duration);
    send_signal(pids, Signal::SIGCONT)
}

/// Blocks each thread of `pids` at its next `fsync` or `fdatasync`, until `wait_for_end` returns. Its argument is set
/// once a thread is blocked.
///
/// The processes see a disk that hangs, and the real disk is unaffected. Tracing descendants needs no privileges.
pub fn stall_syncs(pids: &[Pid], wait_for_end: impl FnOnce(&AtomicBool) -> Result<()>) -> Result<()> {
    let has_blocked_sync = AtomicBool::new(false);
    thread::scope(|scope| {
        let (end_sender, end) = mpsc::channel();
        // The kernel detaches and resumes all tracees when their tracer thread ends.
        let tracer = scope.spawn(|| trace_syncs(pids, &has_blocked_sync, end));
        let result = wait_for_end(&has_blocked_sync);
        drop(end_sender);
        tracer.join().expect("the tracer does not panic").and(result)
    })
}

/// Returns once `end` is disconnected.
fn trace_syncs(pids: &[Pid], has_blocked_sync: &AtomicBool, end: Receiver<()>) -> Result<()> {
    let tasks = pids.iter().filter_map(|pid| Process::new(pid.as_raw()).ok()?.tasks().ok()).flatten().flatten();
    for thread_id in tasks.map(|task| Pid::from_raw(task.tid)) {
        let result = ptrace::seize(thread_id, ptrace::Options::PTRACE_O_TRACESYSGOOD);
        ignore_ended_process(result.and_then(|()| ptrace::interrupt(thread_id)))
            .with_context(|| format!("cannot trace thread {thread_id}"))?;
    }
    while end.try_recv() == Err(TryRecvError::Empty) {
        let flags = WaitPidFlag::WNOHANG | WaitPidFlag::__WALL | WaitPidFlag::__WNOTHREAD;
        match waitpid(None, Some(flags))? {
            WaitStatus::PtraceSyscall(thread_id) if is_syncing(thread_id) => {
                has_blocked_sync.store(true, Ordering::Relaxed)
            }
            WaitStatus::PtraceSyscall(thread_id) | WaitStatus::PtraceEvent(thread_id, ..) => {
                ignore_ended_process(ptrace::syscall(thread_id, None))?;
            }
            WaitStatus::Stopped(thread_id, signal) => ignore_ended_process(ptrace::syscall(thread_id, signal))?,
            _ => sleep(Duration::from_micros(100)),
        }
    }
    Ok(())
}

fn is_syncing(thread_id: Pid) -> bool {
    let text = std::fs::read_to_string(format!("/proc/{thread_id}/syscall")).unwrap_or_default();
    matches!(text.split(' ').next().and_then(|number| number.parse().ok()), Some(number) if [SYS_fsync, SYS_fdatasync].contains(&number))
}
