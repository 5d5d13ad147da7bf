//! Tasks on real node processes.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, os};

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_backend::RealBackend;
use slotsim_clock::ClockTable;
use slotsim_control::setup::parse_scenario;
use slotsim_results::{EngineReport, Merge, MergeStatus, RecorderOptions, Summary};
use slotsim_segments::task::{
    GuideMismatch, Phase, PlannedChain, Progress, RunSetup, Task, TaskResult, TaskSettings, TaskStart, run_task,
};
use slotsim_types::{NodeId, Slot};

macro_rules! list_tests {
    ($($name:ident),* $(,)?) => { &[$((stringify!($name), $name)),*] };
}

pub const TESTS: &[(&str, fn())] = list_tests![
    chained_end_states_give_the_state_and_the_results_of_one_task,
    killed_node_fails_the_task_and_leaves_no_process,
    stopped_node_fails_the_task_after_the_timeout,
    full_disk_fails_the_task_with_that_cause,
    probe_downloads_payloads_in_a_task_that_starts_late,
    deferred_checks_give_the_results_of_immediate_ones_under_forged_signatures,
    invalid_signature_that_a_node_has_deferred_is_a_mismatch,
];

const NODE_TIMEOUT: Duration = Duration::from_secs(120);

const SMALL_RUN: &str = r#"
slots = 40
extra_slots = 24
validators.count = 13
builders.count = 3
payload.max_size = "50kB"
prover.cost = "1ms"
"#;

/// With a boundary at each multiple of 4, faults begin and end both at and between boundaries, and damage earlier segments.
const NODE_FAULTS: &str = r#"
faults = [
    { kind = "crash", validators = "0", slots = "4-7" },
    { kind = "crash", validators = "1", slots = "7-9", disk = "drop-unsynced" },
    { kind = "crash", validators = "2", slots = "11-15", disk = "empty" },
    { kind = "crash", validators = "3", slots = "23-24", disk = "stale" },
    { kind = "disk-full", validators = "3", slots = "25-28" },
    { kind = "crash", validators = "4", slots = "32-35", disk = "corrupt" },
    { kind = "crash", builders = "0", slots = "12-17", disk = "empty" },
    { kind = "crash", builders = "1", slots = "30-32", disk = "stale" },
    { kind = "pause", validators = "5", slots = "6-13" },
    { kind = "slow-disk", validators = "8", slots = "15-21", amount = "900ms" },
]
"#;

fn create_run(faults: &str) -> RunSetup {
    RunSetup::create(&parse_scenario(&[SMALL_RUN, faults].concat()).unwrap()).unwrap()
}

fn create_task(start: TaskStart, end_slot: u64) -> Task {
    Task { start, end_slot: Slot(end_slot), is_guided: true, returns_end_state: true }
}

/// Both the task and its result pass their encodings. `on_progress` also gets the task's directory.
fn run_slots(
    run: &RunSetup,
    task: Task,
    node_timeout: Duration,
    on_progress: impl Fn(&Path, Progress) + Sync,
) -> Result<TaskResult> {
    let (run, task) = borsh::from_slice(&borsh::to_vec(&(run, task))?)?;
    let (directory, plan) = (tempfile::tempdir()?, PlannedChain { pieces: &[], states: Arc::new(|_| Ok(None)) });
    let on_progress = &|progress| on_progress(directory.path(), progress);
    let result =
        run_task(&run, &task, &plan, &TaskSettings { directory: directory.path(), node_timeout, on_progress })?;
    Ok(borsh::from_slice(&borsh::to_vec(&result)?)?)
}

/// Runs a task up to each of `end_slots`, from the end state of the previous one.
fn run_chain(run: &RunSetup, end_slots: impl IntoIterator<Item = u64>) -> Vec<TaskResult> {
    let mut results = Vec::<TaskResult>::new();
    for end_slot in end_slots {
        let state = results.last_mut().map(|result| Box::new(result.end_state.take().unwrap()));
        let start = state.map_or(TaskStart::Genesis, TaskStart::Reached);
        let result = run_slots(run, create_task(start, end_slot), NODE_TIMEOUT, |_, _| {}).unwrap();
        assert!(result.start_digest.as_ref() == results.last().map(|it| &it.end_digest), "slot {}", result.start_slot);
        results.push(result);
    }
    results
}

fn merge_reports(run: &RunSetup, results: &[TaskResult]) -> Summary {
    let (scenario, config) = (parse_scenario(&run.genesis.scenario).unwrap(), run.genesis.config.clone());
    let backend = Arc::new(RealBackend::new(config.clone(), &run.genesis.public_keys, []).unwrap());
    let mut merge = Merge::new_in_memory(RecorderOptions::new(&scenario, config, backend));
    let statuses = results.iter().map(|result| merge.apply_report(result.report.clone(), false).unwrap());
    let status = { statuses }.find(|status| !matches!(status, MergeStatus::Open));
    assert!(matches!(status, Some(MergeStatus::Finished)), "{status:?}");
    merge.finish(EngineReport { is_complete: true, ..EngineReport::default() }).unwrap()
}

fn chained_end_states_give_the_state_and_the_results_of_one_task() {
    let run = create_run(NODE_FAULTS);
    let (whole, parts) = (run_chain(&run, [68]), run_chain(&run, (4..=68).step_by(4)));
    assert_eq!(whole[0].end_digest.describe_difference(&parts[16].end_digest), None);
    assert_eq!(whole[0].chain, Vec::from_iter(parts.iter().flat_map(|part| part.chain.clone())));
    assert!(parts.iter().any(|part| part.regenerated_shards.segment_boundary > 0));
    assert!(parts.iter().chain(&whole).all(|part| part.regenerated_shards.store_damage == 0));

    let [expected, summary] = [whole, parts].map(|results| merge_reports(&run, &results));
    assert_eq!((summary.get_exit_status(), summary.model_digest), (0, expected.model_digest), "{summary}");
}

fn probe_downloads_payloads_in_a_task_that_starts_late() {
    let run = create_run("");
    let count_retrievals = |end_slots: &[u64]| {
        let promises =
            serde_json::to_value(merge_reports(&run, &run_chain(&run, end_slots.to_vec())).promises).unwrap();
        let mut counts = promises.as_object().unwrap().values().map(|it| it["examined"]["client_retrievals"].as_u64());
        counts.find_map(|count| count).unwrap()
    };
    // The probe needs a payload that its task has saved, which a task of two slots lacks.
    let unprobed_count = count_retrievals(&Vec::from_iter((2..=68).step_by(2)));
    assert!(count_retrievals(&[2, 4, 68]) > unprobed_count);
}

/// Opens the clock of each task that this process has started.
fn open_clock_tables() -> Vec<ClockTable> {
    let paths = fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    let is_table =
        |path: &PathBuf| path.read_link().is_ok_and(|target| target.to_string_lossy().contains("slotsim-clock"));
    Vec::from_iter(paths.filter(is_table)).iter().map(|path| ClockTable::open(path).unwrap()).collect()
}

fn deferred_checks_give_the_results_of_immediate_ones_under_forged_signatures() {
    let run = create_run(
        r#"faults = [
            { kind = "invalid-proof", slots = "3", every = 9 },
            { kind = "replay-proof", slots = "7" },
            { kind = "false-sync", validators = "1" },
            { kind = "invalid-signature", validators = "2" },
            { kind = "equivocate", validators = "3" },
            { kind = "crash", validators = "4", slots = "14-16", disk = "empty" },
        ]"#,
    );
    let [deferred, immediate] = [true, false].map(|is_guided| {
        let max_count = AtomicU64::new(0);
        let on_progress = |_: &Path, _| {
            let counts = open_clock_tables().into_iter().map(|table| table.get_deferred_signature_count(NodeId(0)));
            max_count.fetch_max(counts.sum(), Ordering::Relaxed);
        };
        on_progress("".as_ref(), Progress { phase: Phase::Expand, slot: Slot(0) });
        let (earlier_count, task) = (max_count.load(Ordering::Relaxed), create_task(TaskStart::Genesis, 68));
        let result = run_slots(&run, Task { is_guided, ..task }, NODE_TIMEOUT, on_progress).unwrap();
        assert_eq!(max_count.into_inner() > earlier_count, is_guided);
        result
    });
    assert_eq!(deferred.end_digest.describe_difference(&immediate.end_digest), None);
    let [summary, expected] = [deferred, immediate].map(|result| merge_reports(&run, &[result]));
    assert_eq!((summary.get_exit_status(), summary.model_digest), (0, expected.model_digest), "{summary}");
}

fn invalid_signature_that_a_node_has_deferred_is_a_mismatch() {
    // This stands for a guide that misses a rejection. The batch fails before the crashes, and otherwise at the end.
    let allow_deferral = |_: &Path, progress| {
        if progress == (Progress { phase: Phase::Run, slot: Slot(3) }) {
            open_clock_tables().iter().for_each(|table| (0..20).for_each(|slot| table.allow_deferral(Slot(slot))));
        }
    };
    for (crash_slot, expected_text) in [(8, "in slot 7"), (30, "in slot 12")] {
        let run = create_run(&format!(
            r#"faults = [
                {{ kind = "crash", validators = "0", slots = "2", disk = "empty" }},
                {{ kind = "invalid-proof", slots = "5" }},
                {{ kind = "crash", validators = "all", slots = "{crash_slot}" }},
            ]"#
        ));
        let task = Task { is_guided: false, ..create_task(TaskStart::Genesis, 12) };
        let error = run_slots(&run, task, NODE_TIMEOUT, allow_deferral).err().unwrap();
        let text = error.to_string();
        assert!(error.is::<GuideMismatch>() && text.contains(expected_text), "{text}");
        assert!(text.ends_with("a signature whose check was deferred is invalid"), "{text}");
    }
}

/// Lists the running children of the main thread, with their names.
fn list_children() -> Vec<(Pid, String)> {
    let pids = fs::read_to_string(format!("/proc/self/task/{}/children", std::process::id())).unwrap();
    let read_name = |pid: &str| {
        let name = fs::read_to_string(PathBuf::from_iter(["/proc", pid, "comm"])).unwrap();
        (Pid::from_raw(pid.parse().unwrap()), name.trim().into())
    };
    pids.split_whitespace().map(read_name).collect()
}

/// Returns the error of a task in which `disturb` gets the directory once the nodes have finished slot 2.
fn run_disturbed_task(node_timeout: Duration, disturb: impl Fn(&Path) + Sync) -> String {
    let on_progress = |directory: &Path, progress| {
        if progress == (Progress { phase: Phase::Run, slot: Slot(3) }) {
            disturb(directory);
        }
    };
    // The clock stops before the disk fault until slot 2 is closed, so the task cannot end before the disturbance.
    let run = create_run(r#"faults = [{ kind = "crash", validators = "0", slots = "2", disk = "empty" }]"#);
    let error = run_slots(&run, create_task(TaskStart::Genesis, 20), node_timeout, on_progress).err().unwrap();
    assert_eq!(list_children(), []);
    format!("{error:#}")
}

fn signal_node(name: &str, signal: Signal) {
    kill(list_children().into_iter().find(|child| child.1 == name).unwrap().0, signal).unwrap();
}

fn killed_node_fails_the_task_and_leaves_no_process() {
    let error = run_disturbed_task(NODE_TIMEOUT, |_| signal_node("node-5", Signal::SIGKILL));
    assert!(error.starts_with("validator 5 ended unexpectedly in slot 3 (signal: 9"), "{error}");
}

fn stopped_node_fails_the_task_after_the_timeout() {
    let error = run_disturbed_task(Duration::from_secs(5), |_| signal_node("node-14", Signal::SIGSTOP));
    assert!(error.starts_with("builder 1 did not answer for 5s in slot 3"), "{error}");
}

fn full_disk_fails_the_task_with_that_cause() {
    let error = run_disturbed_task(NODE_TIMEOUT, |directory| {
        // The node replaces its file once that is deleted, and every write to the device fails with `ENOSPC`.
        let path = directory.join("nodes/validator-6/data/chain-0000000000");
        fs::remove_file(&path).and_then(|()| os::unix::fs::symlink("/dev/full", &path)).unwrap();
    });
    assert!(error.starts_with("validator 6 ended") && error.contains("No space left on device"), "{error}");
}
