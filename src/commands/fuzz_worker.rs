//! Runs the seeds of `slotsim fuzz` in a child process. A process that aborts or is killed for lack of memory cannot
//! report anything, so its parent tracks the seeds that it was running.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{Command, ExitStatus};

use crate::engine::INCOMPLETE;

/// A message of a worker is a seed and one of these bytes.
const STARTED: u8 = 0;
const PASSED: u8 = 1;
const FAILED: u8 = 2;

pub struct WorkerReport {
    pub status: ExitStatus,
    /// The finished seeds that have failed.
    pub failure_count: u64,
    pub last_started_seed: Option<u64>,
    /// The seeds up to `last_started_seed` that have no result.
    pub unfinished_seeds: Vec<u64>,
}

/// Repeats this command with `--worker` for `seeds`, and waits until that process has ended.
pub fn supervise_worker(seeds: &RangeInclusive<u64>) -> io::Result<WorkerReport> {
    let (mut socket, worker_socket) = UnixStream::pair()?;
    let mut worker = Command::new(std::env::current_exe()?)
        .args(["fuzz", "--worker", &seeds.start().to_string(), &seeds.end().to_string()])
        .args(std::env::args_os().skip(2))
        .stdin(OwnedFd::from(worker_socket))
        .spawn()?;
    let (mut unfinished_seeds, mut last_started_seed, mut failure_count) = (BTreeSet::new(), None, 0);
    let mut message = [0; 9];
    while socket.read_exact(&mut message).is_ok() {
        let [seed_bytes @ .., state] = message;
        let seed = u64::from_le_bytes(seed_bytes);
        if state != STARTED {
            unfinished_seeds.remove(&seed);
            failure_count += u64::from(state == FAILED);
        } else if last_started_seed < Some(seed) {
            // A thread that has taken a lower seed may not have reported it yet.
            unfinished_seeds.extend(last_started_seed.map_or(*seeds.start(), |last_seed| last_seed + 1)..=seed);
            last_started_seed = Some(seed);
        }
    }
    let unfinished_seeds = Vec::from_iter(unfinished_seeds);
    Ok(WorkerReport { status: worker.wait()?, failure_count, last_started_seed, unfinished_seeds })
}

/// A worker's socket to its parent, which is its standard input.
pub struct SupervisorConnection(UnixStream);

impl SupervisorConnection {
    /// Also makes this process exit when its parent does.
    pub fn open() -> io::Result<SupervisorConnection> {
        std::thread::Builder::new().spawn(|| {
            _ = io::copy(&mut io::stdin(), &mut io::sink());
            std::process::exit(INCOMPLETE.into())
        })?;
        Ok(SupervisorConnection(io::stdin().as_fd().try_clone_to_owned()?.into()))
    }

    /// Sends `seed` before and after `run`, which returns whether it has passed.
    pub fn track_seed(&self, seed: u64, run: impl FnOnce() -> bool) {
        // A write fails only after the parent has exited.
        let send_state = |state| _ = (&self.0).write_all(&[&seed.to_le_bytes()[..], &[state]].concat());
        send_state(STARTED);
        send_state(if run() { PASSED } else { FAILED });
    }
}
