//! Runs the binary in a temporary directory, and reads what it wrote.

use std::cell::Cell;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Condvar, Mutex};
use std::thread::{available_parallelism, sleep};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_live::Endpoint;
use slotsim_results::{PromiseStatus, RowOutcome, RunDirectory, SlotRow, Summary};
use slotsim_robustness::ClockHold;
use tempfile::TempDir;

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
/// About one for each node of a cluster on the wall clock.
const RESERVED_CORE_COUNT: usize = 8;

/// 7 validators, of which 5 are a quorum.
const SMALL_SCENARIO: &str = r#"
extra_slots = 2
validators.count = 7
builders.count = 2
timing.slot = "500ms"
timing.prevote_deadline = "40%"
payload.size = { uniform = ["1kB", "20kB"] }
prover.cost = "10ms"
network.profile = "lan"
"#;

pub fn wait_until(description: &str, mut is_met: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !is_met() {
        assert!(started_at.elapsed() < WAIT_TIMEOUT, "timed out waiting until {description}");
        sleep(Duration::from_millis(20));
    }
}

/// Deletes a directory in which a process may be creating files.
pub fn erase_directory(path: &Path) {
    assert!(path.is_dir(), "{} does not exist", path.display());
    wait_until(&format!("{} is deleted", path.display()), || fs::remove_dir_all(path).is_ok());
}

/// Returns the state letter of a process; `None` if it has ended, reaped or not.
pub fn get_process_state(pid: i32) -> Option<char> {
    read_process_field(pid, 0)?.chars().next().filter(|state| !"ZX".contains(*state))
}

/// Returns whether a thread of the process still exists. The last one to end releases its ports and locks.
pub fn has_threads(pid: i32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).any(|id| get_process_state(id).is_some())
}

/// Returns the clock tick at which a process has started; `None` if it has ended, reaped or not.
pub fn read_start_time(pid: i32) -> Option<u64> {
    get_process_state(pid).and(read_process_field(pid, 19))?.parse().ok()
}

pub fn get_parent_pid(pid: i32) -> i32 {
    read_process_field(pid, 1).unwrap().parse().unwrap()
}

/// Returns the field of `/proc/PID/stat` with this index among those that follow the name.
fn read_process_field(pid: i32, index: usize) -> Option<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.split(' ').nth(index).map(String::from)
}

pub fn get_text(output: &Output) -> String {
    [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes)).concat()
}

/// Asserts the exit status of a command, and that it printed `expected_text`.
#[track_caller]
pub fn assert_output(output: &Output, expected_status: i32, expected_text: &str) {
    let text = get_text(output);
    assert_eq!(output.status.code(), Some(expected_status), "{text}");
    assert!(text.contains(expected_text), "expected `{expected_text}` in: {text}");
}

thread_local! {
    static HAS_RESERVED_CORES: Cell<bool> = const { Cell::new(false) };
}

fn lock_file(lock: fn(&File) -> std::io::Result<()>) -> File {
    let file = File::create(Path::new(env!("CARGO_TARGET_TMPDIR")).join("cores.lock")).unwrap();
    lock(&file).unwrap();
    file
}

/// The number of reservations in this process, and the exclusive lock that they share.
static RESERVATIONS: Mutex<(usize, Option<File>)> = Mutex::new((0, None));
static RESERVATION_ENDED: Condvar = Condvar::new();

pub struct CoreReservation(());

impl Drop for CoreReservation {
    fn drop(&mut self) {
        HAS_RESERVED_CORES.set(false);
        let (count, lock) = &mut *RESERVATIONS.lock().unwrap();
        *count -= 1;
        lock.take_if(|_| *count == 0);
        RESERVATION_ENDED.notify_one();
    }
}

/// Keeps every test with a [`Workspace`] and no reservation from running until it is dropped, because the wall clock does
/// not wait for a node that gets no core. Reservations overlap only if each has `RESERVED_CORE_COUNT` cores. The caller
/// must not have a workspace yet. Its name must contain `wall_clock`, because `.ci/run` runs those tests in one process.
pub fn reserve_cores() -> CoreReservation {
    let max_count = (available_parallelism().unwrap().get() / RESERVED_CORE_COUNT).max(1);
    let reservations = RESERVATION_ENDED.wait_while(RESERVATIONS.lock().unwrap(), |(count, _)| *count == max_count);
    let (count, lock) = &mut *reservations.unwrap();
    lock.get_or_insert_with(|| lock_file(File::lock));
    *count += 1;
    HAS_RESERVED_CORES.set(true);
    CoreReservation(())
}

/// A background command that is killed when a test ends before it does.
///
/// A run that a [`Workspace`] has started does not begin its last slot before [`Process::wait_for_output`], except on the
/// wall clock. It therefore cannot end before a test has injected its failures, however fast it is.
pub struct Process(Option<Child>, Cell<Option<ClockHold>>);

impl From<Child> for Process {
    fn from(child: Child) -> Process {
        Process(Some(child), Cell::new(None))
    }
}

impl Process {
    pub fn get_pid(&self) -> i32 {
        self.0.as_ref().unwrap().id() as i32
    }

    pub fn send_signal(&self, signal: Signal) {
        // The clock stays held, so that the run cannot finish before it has handled the signal.
        if [Signal::SIGINT, Signal::SIGTERM, Signal::SIGKILL].contains(&signal) {
            self.1.take();
        }
        kill(Pid::from_raw(self.get_pid()), signal).unwrap();
    }

    /// Stops the clock at the start of `slot` instead of the last one, for an injection that must precede `slot`.
    pub fn hold_clock_at(&self, slot: u64) {
        let hold = self.1.take().unwrap();
        hold.hold_at_slot(slot).unwrap();
        self.1.set(Some(hold));
    }

    pub fn release_clock(&self) {
        self.1.take().iter().for_each(|hold| hold.release_clock().unwrap());
    }

    pub fn wait_for_output(mut self) -> Output {
        self.release_clock();
        self.0.take().unwrap().wait_with_output().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(mut child) = self.0.take() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// A working directory with `small.toml`, whose run goes to `out`.
pub struct Workspace(TempDir, #[expect(dead_code, reason = "holds a lock")] Option<File>);

impl Drop for Workspace {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the files of this test remain in {}", self.0.path().display());
        }
    }
}

impl Workspace {
    pub fn new(slot_count: u64, additional_settings: &str) -> Workspace {
        let lock = (!HAS_RESERVED_CORES.get()).then(|| lock_file(File::lock_shared));
        Workspace::with_lock(slot_count, additional_settings, lock)
    }

    /// Like `new`, but no other test has a workspace until this one is dropped, so no other run takes a freed port.
    pub fn new_exclusive(slot_count: u64, additional_settings: &str) -> Workspace {
        Workspace::with_lock(slot_count, additional_settings, Some(lock_file(File::lock)))
    }

    fn with_lock(slot_count: u64, additional_settings: &str, lock: Option<File>) -> Workspace {
        let workspace = Workspace(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), lock);
        let scenario = format!("slots = {slot_count}{SMALL_SCENARIO}{additional_settings}");
        fs::write(workspace.get_path("small.toml"), scenario).unwrap();
        workspace
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Starts `slotsim` with `arguments`, which are separated by spaces.
    pub fn spawn(&self, arguments: &str) -> Process {
        self.spawn_command(self.create_command(arguments).stdout(Stdio::piped()).stderr(Stdio::piped()))
    }

    pub fn spawn_command(&self, command: &mut Command) -> Process {
        static PROCESS_COUNT: AtomicU32 = AtomicU32::new(0);
        let index = PROCESS_COUNT.fetch_add(1, Ordering::Relaxed);
        let hold = ClockHold::new(self.get_path(&format!("clock-hold-{index}")));
        hold.hold_at_last_slot().unwrap();
        hold.apply_to_command(command);
        Process(Some(command.spawn().unwrap()), Cell::new(Some(hold)))
    }

    /// Makes every later command use a build with another id, which cannot replay the runs of this one.
    pub fn switch_to_other_build(&self) {
        let script = r#"cp "$0" other-build && echo >>other-build"#;
        let mut command = Command::new("sh");
        assert_output(
            &command.args(["-c", script, env!("CARGO_BIN_EXE_slotsim")]).current_dir(self.0.path()).output().unwrap(),
            0,
            "",
        );
    }

    pub fn get_program_path(&self) -> PathBuf {
        Some(self.get_path("other-build")).filter(|path| path.exists()).unwrap_or(env!("CARGO_BIN_EXE_slotsim").into())
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(self.get_program_path());
        command.args(arguments.split_whitespace()).current_dir(self.0.path());
        command
    }

    pub fn execute(&self, arguments: &str) -> Output {
        self.spawn(arguments).wait_for_output()
    }

    pub fn spawn_run(&self) -> Process {
        self.spawn("run small.toml --output out")
    }

    pub fn open_run(&self) -> RunDirectory {
        RunDirectory::open(&self.get_path("out")).unwrap()
    }

    pub fn read_endpoints(&self) -> Vec<Endpoint> {
        fs::read(self.get_path("out/endpoints.json"))
            .map_or(Vec::new(), |bytes| serde_json::from_slice(&bytes).unwrap())
    }

    pub fn read_pid(&self, node_index: usize) -> Option<i32> {
        self.read_endpoints().get(node_index)?.pid
    }

    /// Returns the body of a successful response from a node of this run.
    pub fn fetch_bytes(&self, node_index: usize, path: &str) -> Option<Vec<u8>> {
        let url = format!("{}{path}", self.read_endpoints().get(node_index)?.url);
        let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(Duration::from_secs(5))).build();
        config.new_agent().get(url).call().ok()?.body_mut().read_to_vec().ok()
    }

    /// Returns whether a node accepts a request and holds it, as it does under a `pause` fault.
    pub fn is_paused(&self, node_index: usize) -> bool {
        let url = format!("{}/v1/status", self.read_endpoints()[node_index].url);
        let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(Duration::from_millis(500))).build();
        matches!(config.new_agent().get(url).call(), Err(ureq::Error::Timeout(_)))
    }

    pub fn fetch_json(&self, node_index: usize, path: &str) -> Option<serde_json::Value> {
        serde_json::from_slice(&self.fetch_bytes(node_index, path)?).ok()
    }

    /// Executes `slotsim fault out` with `arguments`, and returns the slot in which the fault begins.
    pub fn inject_fault(&self, arguments: &str) -> u64 {
        let output = self.execute(&format!("fault out {arguments}"));
        assert_output(&output, 0, "accepted");
        get_text(&output).split_whitespace().last().unwrap().parse().unwrap()
    }

    /// Returns the number of the latest generation that the coordinator in `out` has started.
    pub fn read_generation(&self) -> u64 {
        let plan: serde_json::Value =
            serde_json::from_slice(&fs::read(self.get_path("out/plan.json")).unwrap()).unwrap();
        plan["generation"]["number"].as_u64().unwrap()
    }

    pub fn wait_for_saved_slot(&self, node_index: usize, slot: u64) {
        wait_until(&format!("node {node_index} saves slot {slot}"), || {
            self.fetch_json(node_index, "/v1/status").is_some_and(|status| status["saved_slot"].as_u64() >= Some(slot))
        });
    }

    /// Asserts that `output` is that of a complete run in `out` in which every promise holds, and returns its rows.
    #[track_caller]
    pub fn assert_promises_hold(&self, output: &Output) -> Vec<SlotRow> {
        assert_promises_hold(&self.open_run(), output)
    }

    /// The same for a run whose unplanned failures were replayed. Its rows are those of a virtual run with its input log.
    #[track_caller]
    pub fn assert_run_is_undisturbed(&self, output: &Output) -> Vec<SlotRow> {
        let (rows, summary) = (self.assert_promises_hold(output), self.open_run().read_summary().unwrap());
        let path = tempfile::tempdir_in(self.0.path()).unwrap().keep();
        assert_output(&self.execute(&format!("fork out --slot 1 --output {}", path.display())), 0, "");
        let expected = RunDirectory::open(&path).unwrap().read_summary().unwrap();
        assert_eq!(summary.model_digest, expected.model_digest, "the rows differ from {}: {summary}", path.display());
        rows
    }

    /// The same for a run whose nodes have restarted from their disks. Only the marked slots may invalidate its timing.
    #[track_caller]
    pub fn assert_promises_hold_after_outage(&self, output: &Output) -> Vec<SlotRow> {
        assert_run_is_checked(&self.open_run(), output, |summary| {
            summary.disturbed_from_slot.is_some() && summary.host_overloaded_slots.slot_count == 0
        })
    }
}

#[track_caller]
pub fn assert_promises_hold(directory: &RunDirectory, output: &Output) -> Vec<SlotRow> {
    assert_run_is_checked(directory, output, |_| false)
}

#[track_caller]
pub fn assert_run_is_checked(
    directory: &RunDirectory,
    output: &Output,
    may_be_invalid: fn(&Summary) -> bool,
) -> Vec<SlotRow> {
    let text = get_text(output);
    let summary: Summary = directory.read_summary().unwrap_or_else(|error| panic!("{error}: {text}"));
    assert!(summary.complete && summary.schedule_mismatch_count == 0, "{text}");
    assert!(summary.promises.iter().all(|(_, promise)| promise.status == PromiseStatus::Holds), "{text}");
    let is_on_wall_clock = matches!(summary.clock.as_deref(), None | Some("wall"));
    let is_valid = summary.timing_valid && summary.disturbed_from_slot.is_none();
    assert!(is_valid || is_on_wall_clock || may_be_invalid(&summary), "{text}");
    assert_eq!(output.status.code(), Some(if is_valid { 0 } else { 3 }), "{text}");
    let rows = directory.read_rows().unwrap();
    assert!(rows.iter().map(|row| row.slot).eq(1..=summary.slot_count), "{text}");
    assert!(rows.iter().any(|row| row.outcome == RowOutcome::Proven), "{text}");
    rows
}
