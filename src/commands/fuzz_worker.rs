//! Runs the seeds of `slotsim fuzz` in a child process. A process that aborts or is killed for lack of memory cannot
//! report anything, so its parent names the seeds that it was running.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{Command, ExitStatus};

use crate::engine::INCOMPLETE;

/// Repeats this command with `--worker`. Returns its exit status, and the seeds that it started and did not finish.
pub fn supervise_worker() -> io::Result<(ExitStatus, BTreeSet<u64>)> {
    let (mut socket, worker_socket) = UnixStream::pair()?;
    let mut worker = Command::new(std::env::current_exe()?)
        .args(["fuzz", "--worker"])
        .args(std::env::args_os().skip(2))
        .stdin(OwnedFd::from(worker_socket))
        .spawn()?;
    let (mut running_seeds, mut bytes) = (BTreeSet::new(), [0; 8]);
    while socket.read_exact(&mut bytes).is_ok() {
        let seed = u64::from_le_bytes(bytes);
        if !running_seeds.insert(seed) {
            running_seeds.remove(&seed);
        }
    }
    Ok((worker.wait()?, running_seeds))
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

    /// Sends `seed` before and after `run`.
    pub fn track_seed<T>(&self, seed: u64, run: impl FnOnce() -> T) -> T {
        // A write fails only after the parent has exited.
        let send_seed = || _ = (&self.0).write_all(&seed.to_le_bytes());
        send_seed();
        let result = run();
        send_seed();
        result
    }
}
