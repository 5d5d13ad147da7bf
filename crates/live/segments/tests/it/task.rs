//! Tasks on real node processes.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, os};

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_backend::RealBackend;
use slotsim_control::setup::parse_scenario;
use slotsim_results::{EngineReport, Merge, MergeStatus, RecorderOptions, Summary};
use slotsim_segments::task::{
    Phase, PlannedChain, Progress, RunSetup, Task, TaskResult, TaskSettings, TaskStart, run_task,
};
use slotsim_types::Slot;

macro_rules! list_tests {
    ($($name:ident),* $(,)?) => { &[$((stringify!($name), $name)),*] };
}

pub const TESTS: &[(&str, fn())] = list_tests![
    chained_end_states_give_the_state_and_the_results_of_one_task,
    killed_node_fails_the_task_and_leaves_no_process,
    stopped_node_fails_the_task_after_the_timeout,
    full_disk_fails_the_task_with_that_cause,
    probe_downloads_payloads_in_a_task_that_starts_late,
];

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

/// Both the task and its result pass their encodings. `on_progress` also gets the task's directory.
fn run_slots(
    run: &RunSetup,
    (start, end_slot): (TaskStart, u64),
    node_timeout: Duration,
    on_progress: impl Fn(&Path, Progress) + Sync,
) -> Result<TaskResult> {
    let task = Task { start, end_slot: Slot(end_slot), is_guided: true, returns_end_state: true };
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
        let result = run_slots(run, (start, end_slot), Duration::from_secs(120), |_, _| {}).unwrap();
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
    let error = run_slots(&run, (TaskStart::Genesis, 20), node_timeout, on_progress).err().unwrap();
    assert_eq!(list_children(), []);
    format!("{error:#}")
}

fn signal_node(name: &str, signal: Signal) {
    kill(list_children().into_iter().find(|child| child.1 == name).unwrap().0, signal).unwrap();
}

fn killed_node_fails_the_task_and_leaves_no_process() {
    let error = run_disturbed_task(Duration::from_secs(120), |_| signal_node("node-5", Signal::SIGKILL));
    assert!(error.starts_with("validator 5 ended unexpectedly in slot 3 (signal: 9"), "{error}");
}

fn stopped_node_fails_the_task_after_the_timeout() {
    let error = run_disturbed_task(Duration::from_secs(5), |_| signal_node("node-14", Signal::SIGSTOP));
    assert!(error.starts_with("builder 1 did not answer for 5s in slot 3"), "{error}");
}

fn full_disk_fails_the_task_with_that_cause() {
    let error = run_disturbed_task(Duration::from_secs(120), |directory| {
        // The node replaces its file once that is deleted, and every write to the device fails with `ENOSPC`.
        let path = directory.join("nodes/validator-6/data/chain-0000000000");
        fs::remove_file(&path).and_then(|()| os::unix::fs::symlink("/dev/full", &path)).unwrap();
    });
    assert!(error.starts_with("validator 6 ended") && error.contains("No space left on device"), "{error}");
}
