//! Runs one case on a live cluster under client load.

use crate::{Case, Evaluation, evaluate_run, evaluation::list_history_failures};
use anyhow::{Context, Result, ensure};
use slotsim_history::{CheckOptions, RecordOptions, check_history, read_history, record_history};
use slotsim_results::{RunDirectory, RunState};
use slotsim_scenario::Overrides;
use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Time for starting and stopping the nodes, and for the slots that follow the scenario's.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(180);

pub struct LiveOptions {
    pub slotsim_path: PathBuf,
    /// Receives `scenario.toml`, `output.log`, `history.jsonl` and the run directory `run`.
    pub case_directory: PathBuf,
    pub client_count: u32,
}

pub fn run_live(case: &Case, overrides: &Overrides, options: &LiveOptions) -> Result<Evaluation> {
    let (scenario, directory) = (case.load_scenario(overrides)?, &options.case_directory);
    fs::create_dir(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let [scenario_path, log_path, run_path] = ["scenario.toml", "output.log", "run"].map(|name| directory.join(name));
    fs::write(&scenario_path, scenario.to_toml())?;
    let log = File::create(&log_path)?;
    let start_slotsim = |arguments: &[&Path]| -> Result<Child> {
        let mut command = Command::new(&options.slotsim_path);
        command.args(arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log.try_clone()?);
        command.spawn().with_context(|| format!("cannot start {}", options.slotsim_path.display()))
    };
    let slot_duration = Duration::from_nanos(scenario.create_config(Default::default()).timing.slot_duration as u64);
    let total_timeout = slot_duration * scenario.get_slot_count() as u32 + TIMEOUT_MARGIN;
    let record_options = RecordOptions {
        run_directory: run_path.clone(),
        history_path: directory.join("history.jsonl"),
        client_count: options.client_count,
        final_slot: scenario.get_slot_count(),
        stop_slot: None,
        total_timeout,
        idle_timeout: total_timeout,
        seed: overrides.seed.unwrap_or(1),
        allow_remote: false,
    };
    let describe_log = || format!("see {}", log_path.display());

    let mut child = start_slotsim(&["run".as_ref(), &scenario_path, "--output".as_ref(), &run_path])?;
    if let Some(kill_slot) = case.kill_slot {
        // The block of the slot before is saved early in `kill_slot`.
        let options = RecordOptions { stop_slot: Some(kill_slot - 1), ..record_options.clone() };
        record_clients(&mut child, &options, Child::kill).with_context(describe_log)?;
        let run = RunDirectory::open(&run_path)?;
        let is_incomplete = run.read_manifest()?.state != RunState::Complete;
        ensure!(
            is_incomplete,
            "the run is marked complete: no client saw slot {} saved in time to kill it",
            kill_slot - 1
        );
        ensure!(!run.read_rows()?.is_empty(), "the killed run has no rows");
        child = start_slotsim(&["resume".as_ref(), &run_path])?;
    }
    record_clients(&mut child, &record_options, |_| Ok(())).with_context(describe_log)?;

    let run = RunDirectory::open(&run_path)?;
    let mut evaluation =
        evaluate_run(case, &scenario, &run.read_summary().with_context(describe_log)?, &run.read_rows()?);
    let check_options = CheckOptions { impaired_slots: case.impaired_slots.into(), ..CheckOptions::default() };
    let report = check_history(&read_history(&record_options.history_path)?, &check_options)?;
    evaluation.broken_promises.extend(list_history_failures(&report));
    fs::write(directory.join("history.txt"), report.to_string())?;
    evaluation.history = Some(report);
    Ok(evaluation)
}

/// Records until the clients are done or `child` exits, then calls `on_done` and waits for `child`.
fn record_clients(
    child: &mut Child,
    options: &RecordOptions,
    on_done: impl FnOnce(&mut Child) -> std::io::Result<()>,
) -> Result<()> {
    let stop = AtomicBool::new(false);
    let result = thread::scope(|scope| {
        let recorder = scope.spawn(|| record_history(options, &stop));
        while !recorder.is_finished() && matches!(child.try_wait(), Ok(None)) {
            thread::sleep(POLL_INTERVAL);
        }
        stop.store(true, Ordering::Relaxed);
        recorder.join().expect("the recorder does not panic")
    });
    if result.is_ok() { on_done(child) } else { child.kill() }?;
    child.wait()?;
    result
}
