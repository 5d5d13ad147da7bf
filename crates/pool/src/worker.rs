//! The worker: polls the pool, and keeps one process for each attempt that the pool lists.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use slotsim_channel::generate_random_bytes;
use tempfile::TempDir;

use crate::attempt_process::{AttemptProcess, remove_directory};
use crate::attempt_table::AttemptTable;
use crate::connection::{Connection, Credentials, is_refused};
use crate::messages::{Closure, PollResponse, Request, WorkerId};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const DIRECTORY_PREFIX: &str = "slotsim-worker-";
const LOCK_FILE: &str = "lock";
/// The longest step of the clock that measures [`WorkerOptions::linger`], so that a suspended worker does not time out.
const MAX_TIME_STEP: Duration = Duration::from_secs(10);

pub struct WorkerOptions<'a> {
    pub credentials: Credentials,
    /// For messages and tables only.
    pub name: String,
    /// The worker keeps its files in a new subdirectory, and removes those that killed workers have left.
    pub directory: &'a Path,
    /// How long the worker waits for a pool that does not answer.
    pub linger: Duration,
    /// Whether the pool's owner has started this worker, which then exits as soon as the pool's port is closed.
    pub is_launched: bool,
    /// Once it is true, the worker leaves the pool.
    pub interrupt: &'a AtomicBool,
    /// Returns a command that calls [`execute_attempt`](crate::execute_attempt).
    pub create_command: &'a dyn Fn() -> Command,
    /// The name of the input that `compute_capacity` gets.
    pub setup_input: &'a str,
    /// Returns how many attempts this machine can run at once. The pool learns of an error.
    pub compute_capacity: &'a dyn Fn(&[u8]) -> Result<usize>,
}

/// Executes tasks until the pool closes. No process or file of the worker remains afterwards.
pub fn run_worker(options: &WorkerOptions) -> Result<()> {
    let id = WorkerId(u64::from_le_bytes(generate_random_bytes()?));
    let mut worker = Worker { options, id, connection: Connection::new(&options.credentials), has_connected: false };
    let result = worker.execute_tasks();
    if worker.has_connected {
        let error = result.as_ref().err().map(|error| format!("{error:#}"));
        // The pool also notices the missing polls.
        _ = worker.connection.try_request::<()>(&Request::Leave { worker: id, name: options.name.clone(), error });
    }
    result
}

struct Worker<'a> {
    options: &'a WorkerOptions<'a>,
    id: WorkerId,
    connection: Connection,
    has_connected: bool,
}

impl Worker<'_> {
    fn execute_tasks(&mut self) -> Result<()> {
        let options = self.options;
        let read_setup = || Request::ReadInput(options.setup_input.into());
        let Some(setup) = self.send_request::<Vec<u8>>(read_setup)? else { return Ok(()) };
        let (directory, _lock) = create_directory(options.directory)
            .with_context(|| format!("cannot create a directory in {}", options.directory.display()))?;
        let capacity = (options.compute_capacity)(&setup)?;
        thread::scope(|scope| {
            let mut table = AttemptTable::<Vec<u8>, AttemptProcess>::new(self.id, options.name.clone(), capacity);
            loop {
                let create_poll = || {
                    table.iter_processes().for_each(|(_, process)| process.detect_exit());
                    Request::Poll(table.create_poll(AttemptProcess::read_status))
                };
                let assignments = match self.send_request::<PollResponse>(create_poll)? {
                    Some(Ok(assignments)) => assignments,
                    Some(Err(Closure::Interrupted)) if !options.is_launched => {
                        thread::sleep(POLL_INTERVAL);
                        continue;
                    }
                    Some(Err(Closure::Ended)) if !options.is_launched => {
                        slotsim_console::eprintln!("The coordinator has ended the run.");
                        return Ok(());
                    }
                    _ => return Ok(()),
                };
                let changes = table.apply_assignments(assignments);
                for process in changes.removed_processes {
                    // The removal of its files can take longer than the pool's timeout.
                    scope.spawn(move || drop(process));
                }
                for assignment in changes.new_assignments {
                    let (command, main_thread) = ((options.create_command)(), thread::current());
                    let (placement, wake_worker) = ((directory.path(), capacity), move || main_thread.unpark());
                    let process = AttemptProcess::start(
                        command,
                        &options.credentials,
                        assignment.clone(),
                        placement,
                        wake_worker,
                    )?;
                    table.insert_process(assignment, process);
                }
                thread::park_timeout(POLL_INTERVAL);
            }
        })
    }

    /// Repeats a request until the pool answers. Returns `None` if the worker should exit without an error.
    fn send_request<T: borsh::BorshDeserialize>(
        &mut self,
        mut create_request: impl FnMut() -> Request,
    ) -> Result<Option<T>> {
        let mut silent_time = Duration::ZERO;
        while !self.options.interrupt.load(Ordering::Relaxed) {
            let started_at = Instant::now();
            match self.connection.try_request(&create_request()) {
                Ok(response) => {
                    self.has_connected = true;
                    return response.map(Some).map_err(|message| anyhow!(message));
                }
                Err(error) if self.options.is_launched && is_refused(&error) => return Ok(None),
                Err(error) if silent_time >= self.options.linger => {
                    let addresses = &self.options.credentials.addresses;
                    bail!("the coordinator at {addresses:?} has not answered for {:?}: {error:#}", self.options.linger)
                }
                Err(_) => thread::sleep(POLL_INTERVAL),
            }
            silent_time += started_at.elapsed().min(MAX_TIME_STEP);
        }
        Ok(None)
    }
}

/// Returns a private directory in `parent`, and the lock that marks it as in use.
fn create_directory(parent: &Path) -> Result<(TempDir, File)> {
    fs::create_dir_all(parent)?;
    for entry in
        fs::read_dir(parent)?.flatten().filter(|it| it.file_name().to_string_lossy().starts_with(DIRECTORY_PREFIX))
    {
        if File::options().write(true).open(entry.path().join(LOCK_FILE)).is_ok_and(|file| file.try_lock().is_ok()) {
            remove_directory(&entry.path());
        }
    }
    let mut builder = tempfile::Builder::new();
    builder.prefix(DIRECTORY_PREFIX).permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700));
    let directory = builder.tempdir_in(parent.canonicalize()?)?;
    // The file gets its name once it is locked, so no other worker takes the directory for an abandoned one.
    let temporary_path = directory.path().join("lock.tmp");
    let lock = File::create(&temporary_path)?;
    lock.lock()?;
    fs::rename(temporary_path, directory.path().join(LOCK_FILE))?;
    Ok((directory, lock))
}
