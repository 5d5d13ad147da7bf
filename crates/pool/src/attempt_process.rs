//! The process that executes one attempt. A socket on its standard input connects it to its worker.
//!
//! A process of its own can be cancelled at any point, and neither its crash nor its leaks reach another attempt.

use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use parking_lot::Mutex;
use slotsim_files::{Durability, replace_file};

use crate::connection::{Connection, Credentials};
use crate::messages::{Assignment, AttemptId, AttemptStatus, Phase};
use crate::usage::{MachineTimes, ProcessTimes};

const LOG_FILE: &str = "stderr.log";
const LOG_EXCERPT_LINE_COUNT: usize = 10;
/// The descendants of a killed process end a moment later, and can create files until then.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(10);
const REMOVAL_INTERVAL: Duration = Duration::from_millis(20);
/// The phase in which the result goes to the pool.
const UPLOAD_PHASE: &str = "upload";

/// The first message on the socket.
#[derive(BorshSerialize, BorshDeserialize)]
struct Start {
    credentials: String,
    assignment: Assignment<Vec<u8>>,
    directory: String,
    cache_directory: String,
    capacity: usize,
}

/// Each later message, from the attempt to the worker.
#[derive(BorshSerialize, BorshDeserialize)]
enum Update {
    Progress { phase: String, completed_size: u64 },
    Error(String),
    Uploaded,
}

/// Derives an [`AttemptStatus`] from the updates of an attempt.
struct StatusTracker {
    status: AttemptStatus,
    phase_started_at: Instant,
    start_times: MachineTimes,
}

impl StatusTracker {
    fn start() -> Result<StatusTracker> {
        let start_times = MachineTimes::read_totals()?;
        Ok(StatusTracker { status: AttemptStatus::default(), phase_started_at: Instant::now(), start_times })
    }

    fn set_progress(&mut self, name: &str, completed_size: u64) {
        self.status.completed_size = completed_size;
        self.status.progress_count += 1;
        if self.status.phases.last().is_none_or(|phase| phase.name != name) {
            self.status = self.read_status();
            self.status.phases.push(Phase { name: name.into(), duration_ms: 0 });
            self.phase_started_at = Instant::now();
        }
    }

    fn read_status(&self) -> AttemptStatus {
        let mut status = self.status.clone();
        if let Some(phase) = status.phases.last_mut() {
            phase.duration_ms = self.phase_started_at.elapsed().as_millis() as u64;
        }
        status.machine_times = MachineTimes::read_totals().unwrap_or_default().subtract(self.start_times);
        status
    }
}

/// What the code of a task can use.
pub struct AttemptContext {
    connection: Mutex<Connection>,
    worker: Mutex<(UnixStream, StatusTracker)>,
    attempt: AttemptId,
    directory: PathBuf,
    cache_directory: PathBuf,
    capacity: usize,
}

impl AttemptContext {
    /// Returns an empty directory, which the worker removes when the attempt has ended.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns how many attempts share this machine at most.
    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    /// An attempt that does not call this for the pool's `stall_timeout` has failed.
    pub fn report_progress(&self, phase: &str, completed_size: u64) {
        self.worker.lock().1.set_progress(phase, completed_size);
        self.send_update(&Update::Progress { phase: phase.into(), completed_size });
    }

    pub fn read_input(&self, name: &str) -> Result<Vec<u8>> {
        self.connection.lock().read_input(name)
    }

    /// Like [`AttemptContext::read_input`], and keeps the input for the worker's later attempts.
    pub fn read_cached_input(&self, name: &str) -> Result<Vec<u8>> {
        let path = self.cache_directory.join(hex::encode(name));
        if let Ok(bytes) = slotsim_files::read_checksummed_file(&path) {
            return Ok(bytes);
        }
        let bytes = self.read_input(name)?;
        // Other attempts may write the same file, so each has its own temporary one.
        let temporary_path = self.directory.join("input");
        replace_file(&temporary_path, &slotsim_files::append_checksum(bytes.clone()), Durability::Unsynced)
            .and_then(|()| fs::rename(&temporary_path, &path))
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(bytes)
    }

    fn send_update(&self, update: &Update) {
        // Without its worker the process is about to end.
        _ = borsh::to_vec(update).and_then(|bytes| self.worker.lock().0.write_all(&bytes));
    }
}

/// The main function of the command in [`WorkerOptions`](crate::WorkerOptions). It calls `execute_task` on this thread, and
/// sends its result or error. Processes that `execute_task` starts in other process groups must end with this one.
pub fn execute_attempt<T: BorshDeserialize>(
    execute_task: impl FnOnce(T, &Arc<AttemptContext>) -> Result<Vec<u8>>,
) -> Result<()> {
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let start = Start::deserialize_reader(&mut &socket).context("only a worker can start this command")?;
    let context = Arc::new(AttemptContext {
        connection: Connection::for_transfers(&serde_json::from_str(&start.credentials)?).into(),
        worker: (socket.try_clone()?, StatusTracker::start()?).into(),
        attempt: start.assignment.attempt,
        directory: start.directory.into(),
        cache_directory: start.cache_directory.into(),
        capacity: start.capacity,
    });
    let worker_directory = context.cache_directory.clone();
    thread::spawn(move || exit_with_worker(socket, &worker_directory));
    let upload_result = |result: Vec<u8>| {
        let completed_size = context.worker.lock().1.status.completed_size;
        context.report_progress(UPLOAD_PHASE, completed_size);
        let process_times = Some(ProcessTimes::read_own()?);
        let read_status = || AttemptStatus { process_times, ..context.worker.lock().1.read_status() };
        context.connection.lock().write_result(context.attempt, &result, read_status)
    };
    let result = execute_task(borsh::from_slice(&start.assignment.task)?, &context).and_then(upload_result);
    context.send_update(&result.map_or_else(|error| Update::Error(format!("{error:#}")), |()| Update::Uploaded));
    Ok(())
}

/// A worker kills an attempt before it closes the socket, so the end of the socket means that the worker was killed.
fn exit_with_worker(mut socket: UnixStream, worker_directory: &Path) {
    _ = io::copy(&mut socket, &mut io::sink());
    // The new image has no thread that starts processes or writes files, and the `exec` ends the threads of this one.
    let script = r#"for _ in 1 2 3 4 5; do sleep 0.2; rm -rf -- "$0"; done"#;
    _ = Command::new("sh").args(["-c", script]).arg(worker_directory).stderr(Stdio::null()).exec();
    std::process::exit(1);
}

/// The worker's handle. Dropping it kills the process and removes its directory.
pub(crate) struct AttemptProcess {
    /// `None` if it could not be started.
    child: Option<Child>,
    directory: PathBuf,
    tracker: Arc<Mutex<StatusTracker>>,
    reader: Option<thread::JoinHandle<()>>,
}

impl AttemptProcess {
    /// A failure to start is the attempt's error. `on_end` is called when the attempt has a result or an error.
    pub fn start(
        command: Command,
        credentials: &Credentials,
        assignment: Assignment<Vec<u8>>,
        (worker_directory, capacity): (&Path, usize),
        on_end: impl FnOnce() + Send + 'static,
    ) -> Result<AttemptProcess> {
        let directory = worker_directory.join(format!("attempt-{:x}", assignment.attempt.0 as u32));
        let convert_path = |path: &Path| path.to_str().map(String::from).context("the directory's path is not UTF-8");
        let start = Start {
            credentials: serde_json::to_string(credentials)?,
            assignment,
            directory: convert_path(&directory.join("task"))?,
            cache_directory: convert_path(worker_directory)?,
            capacity,
        };
        let tracker = Arc::new(Mutex::new(StatusTracker::start()?));
        let mut process = AttemptProcess { child: None, directory, tracker, reader: None };
        if let Err(error) = process.spawn_child(command, &start, on_end) {
            process.tracker.lock().status.error =
                Some(format!("cannot start a process in {}: {error}", start.directory));
        }
        Ok(process)
    }

    fn spawn_child(
        &mut self,
        mut command: Command,
        start: &Start,
        on_end: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        // The parent of the worker's directory may have been moved, and must not appear again.
        for path in [start.cache_directory.as_ref(), self.directory.as_path(), start.directory.as_ref()] {
            fs::create_dir(path).or_else(|error| if path.is_dir() { Ok(()) } else { Err(error) })?;
        }
        let (mut socket, child_socket) = UnixStream::pair()?;
        let log = File::create(self.directory.join(LOG_FILE))?;
        command.stdin(OwnedFd::from(child_socket)).stdout(log.try_clone()?).stderr(log).process_group(0);
        self.child = Some(command.spawn()?);
        drop(command);
        socket.write_all(&borsh::to_vec(start)?)?;
        let tracker = self.tracker.clone();
        self.reader = Some(thread::Builder::new().spawn(move || {
            let mut reader = BufReader::new(socket);
            while let Ok(update) = Update::deserialize_reader(&mut reader) {
                match update {
                    Update::Progress { phase, completed_size } => tracker.lock().set_progress(&phase, completed_size),
                    Update::Error(error) => tracker.lock().status.error = Some(error),
                    Update::Uploaded => tracker.lock().status.is_uploaded = true,
                }
            }
            on_end();
        })?);
        Ok(())
    }

    /// Gives an attempt whose process has ended without a result an error.
    pub fn detect_exit(&mut self) {
        if self.reader.take_if(|reader| reader.is_finished()).is_none() {
            return;
        }
        let exit_status = self.kill_child();
        if !self.tracker.lock().status.is_uploaded {
            let log =
                String::from_utf8_lossy(&fs::read(self.directory.join(LOG_FILE)).unwrap_or_default()).into_owned();
            let lines = Vec::from_iter(log.lines().map(|line| format!("\n  {line}")));
            let excerpt = lines[lines.len().saturating_sub(LOG_EXCERPT_LINE_COUNT)..].concat();
            let describe_exit = || format!("the task's process has ended ({exit_status}){excerpt}");
            self.tracker.lock().status.error.get_or_insert_with(describe_exit);
        }
    }

    pub fn read_status(&self) -> AttemptStatus {
        self.tracker.lock().read_status()
    }

    /// Returns the exit status as text.
    fn kill_child(&mut self) -> String {
        let Some(mut child) = self.child.take() else { return String::new() };
        // The child is not reaped yet, so its group's id cannot have been reused.
        _ = killpg(Pid::from_raw(child.id() as i32), Signal::SIGKILL);
        child.wait().map_or_else(|error| error.to_string(), |status| status.to_string())
    }
}

impl Drop for AttemptProcess {
    fn drop(&mut self) {
        self.kill_child();
        remove_directory(&self.directory);
    }
}

/// Removes the subdirectories of each large directory below `path` in parallel. A file system that discards each freed block
/// otherwise takes ten times as long. It ignores errors.
fn remove_subdirectories(path: &Path) {
    const THREAD_COUNT: usize = 16;
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    let directories = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
    let paths = Vec::from_iter(directories.map(|entry| entry.path()));
    if paths.len() < THREAD_COUNT {
        return paths.iter().for_each(|path| remove_subdirectories(path));
    }
    thread::scope(|scope| {
        for paths in paths.chunks(paths.len().div_ceil(THREAD_COUNT)) {
            _ = thread::Builder::new().spawn_scoped(scope, || paths.iter().for_each(|it| _ = fs::remove_dir_all(it)));
        }
    });
}

/// Removes a directory in which processes that have just been killed may still create files.
pub fn remove_directory(path: &Path) {
    let started_at = Instant::now();
    if !path.is_symlink() {
        remove_subdirectories(path);
    }
    while let Err(error) = fs::remove_dir_all(path)
        && path.exists()
    {
        if started_at.elapsed() >= REMOVAL_TIMEOUT {
            return slotsim_console::eprintln!("warning: cannot remove {}: {error}", path.display());
        }
        thread::sleep(REMOVAL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attempt_fails_and_creates_nothing_if_the_parent_of_the_worker_directory_is_gone() {
        let directory = tempfile::tempdir().unwrap();
        let credentials = Credentials { addresses: Vec::new(), key: slotsim_channel::ServiceKey::generate().unwrap() };
        let (assignment, parent) =
            (Assignment { attempt: AttemptId(0), task: Vec::new() }, directory.path().join("moved"));
        let process =
            AttemptProcess::start(Command::new("true"), &credentials, assignment, (&parent.join("worker"), 1), || ());
        assert!(process.unwrap().read_status().error.is_some() && !parent.exists());
    }
}
