//! The signals of a terminal: Ctrl-Z stops the nodes too, and a hang-up does not end a run.
//!
//! Child processes have their own process groups, so the terminal's SIGTSTP does not reach them.

use std::collections::HashSet;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::{self, SigHandler, SigSet, Signal, kill, raise};
use nix::unistd::Pid;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use procfs::process::{Process, all_processes};
use signal_hook::consts::{SIGCONT, SIGSTOP, SIGTSTP};
use signal_hook::iterator::Signals;
use slotsim_results::{DirectoryIdentity, EXIT_INCOMPLETE};

/// A thread that is blocked on a disk for longer than this stops when its system call returns.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

static SUSPENSION_LOCK: RwLock<()> = RwLock::new(());
static WATCHED_DIRECTORIES: Mutex<Vec<Weak<DirectoryIdentity>>> = Mutex::new(Vec::new());

/// Ignores SIGHUP and the warnings of batch systems, SIGUSR1 and SIGUSR2. Makes SIGTSTP stop this process and its `slotsim`
/// descendants until it receives SIGCONT.
///
/// A blocked signal and an ignored SIGCHLD survive `exec`, so it resets both. Call it before any thread starts.
pub fn install_job_control() -> io::Result<()> {
    for signal in [Signal::SIGHUP, Signal::SIGUSR1, Signal::SIGUSR2] {
        // SAFETY: ignoring a signal installs no handler.
        unsafe { signal::signal(signal, SigHandler::SigIgn) }?;
    }
    // SAFETY: the default disposition installs no handler.
    unsafe { signal::signal(Signal::SIGCHLD, SigHandler::SigDfl) }?;
    SigSet::empty().thread_set_mask()?;
    let last_signal = Arc::new(AtomicUsize::new(0));
    for signal in [SIGTSTP, SIGCONT] {
        signal_hook::flag::register_usize(signal, last_signal.clone(), signal as usize)?;
    }
    let mut signals = Signals::new([SIGTSTP])?;
    let handle_signals = move || {
        for _ in signals.forever() {
            let _guard = SUSPENSION_LOCK.write();
            let stopped_pids = stop_descendants();
            // SIGCONT may have arrived meanwhile.
            if last_signal.load(Ordering::SeqCst) == SIGTSTP as usize {
                let _ = raise(Signal::SIGSTOP);
            }
            let result =
                WATCHED_DIRECTORIES.lock().iter().filter_map(Weak::upgrade).try_for_each(|it| it.verify_path());
            if let Err(error) = result {
                // The descendants would write to the files of another run.
                stopped_pids.iter().rev().for_each(|&pid| _ = kill(pid, Signal::SIGKILL));
                slotsim_console::eprintln!("error: {error}");
                std::process::exit(EXIT_INCOMPLETE.into());
            }
            // Children continue before their parent, which therefore has not reaped them and never finds them stopped.
            for &pid in stopped_pids.iter().rev() {
                let _ = kill(pid, Signal::SIGCONT);
            }
        }
    };
    thread::Builder::new().name("job-control".into()).spawn(handle_signals).map(drop)
}

/// While `directory` exists, a suspension ends this process and its descendants if the directory was replaced meanwhile.
pub fn watch_directory(directory: &Arc<DirectoryIdentity>) {
    let mut directories = WATCHED_DIRECTORIES.lock();
    directories.retain(|directory| directory.strong_count() > 0);
    directories.push(Arc::downgrade(directory));
}

/// Defers Ctrl-Z until the guard is dropped. Hold it to start, stop or continue a child process.
pub fn defer_suspension() -> RwLockReadGuard<'static, ()> {
    SUSPENSION_LOCK.read()
}

/// Stops the descendants that run this executable, and returns them with parents before their children.
///
/// It omits those that are already stopped, as by a `pause` fault. A launcher keeps running, and so keeps its connections.
fn stop_descendants() -> Vec<Pid> {
    let executable = std::env::current_exe().ok();
    let (mut parent_pids, mut stopped_pids) = (HashSet::from([Pid::this().as_raw()]), Vec::new());
    while !parent_pids.is_empty() {
        // A process that cannot be read has ended.
        let children: Vec<_> = (all_processes().into_iter().flatten().flatten())
            .filter(|process| process.stat().is_ok_and(|stat| parent_pids.contains(&stat.ppid)))
            .collect();
        let mut stopping_children: Vec<_> =
            children.iter().filter(|child| child.exe().ok() == executable && !has_received_stop(child)).collect();
        for pid in stopping_children.iter().map(|child| Pid::from_raw(child.pid)) {
            let _ = kill(pid, Signal::SIGSTOP);
            stopped_pids.push(pid);
        }
        // A process can start, pause or continue its own children until its last thread has stopped.
        let started_at = Instant::now();
        while !stopping_children.is_empty() && started_at.elapsed() < STOP_TIMEOUT {
            thread::sleep(POLL_INTERVAL);
            stopping_children.retain(|child| read_thread_states(child).any(|state| !"TZX".contains(state)));
        }
        parent_pids = children.iter().map(|child| child.pid).collect();
    }
    stopped_pids
}

/// The pending signals are read first, because the kernel dequeues SIGSTOP and stops the first thread in one step.
fn has_received_stop(process: &Process) -> bool {
    process.status().is_ok_and(|status| status.shdpnd & (1 << (SIGSTOP - 1)) != 0)
        || read_thread_states(process).any(|state| state == 'T')
}

fn read_thread_states(process: &Process) -> impl Iterator<Item = char> {
    process.tasks().into_iter().flatten().filter_map(|task| Some(task.ok()?.stat().ok()?.state))
}
