//! Runs the unfinished runs of a sweep on a pool of threads.

use crate::directory::must_repeat_run;
use crate::{Grid, Retention, Run, RunEngine, SweepDirectory};
use anyhow::{Context, Result};
use slotsim_results::{Error, Summary};
use std::{
    sync::Mutex,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering},
    thread,
};

/// A run that is still disturbed after this many repetitions stays unfinished.
const MAX_REPETITION_COUNT: usize = 2;

/// The engine of a sweep, and the receiver of its progress.
pub trait Runner: RunEngine + Sync {
    fn get_retention(&self) -> Retention {
        Retention::All
    }

    /// Called once for each run that this process attempted.
    fn handle_result(&self, run: Run, result: Result<Summary>);

    /// Called for each run that another process has finished.
    fn handle_foreign_run(&self, _run: Run) {}
}

/// Executes `runs` in order, `thread_count` at a time, until `interrupt` is set. A failed run does not stop the others, unless
/// the directory was replaced.
///
/// Returns the runs that other processes of this sweep are executing. It takes over those whose process has ended meanwhile.
pub fn execute_runs(
    grid: &Grid,
    directory: &SweepDirectory,
    runs: &[Run],
    thread_count: usize,
    interrupt: &AtomicBool,
    runner: &impl Runner,
) -> Vec<Run> {
    let (next_index, busy_runs) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
    let is_stopped = || interrupt.load(Ordering::Relaxed) || directory.verify_identity().is_err();
    thread::scope(|scope| {
        for _ in 0..thread_count.min(runs.len()) {
            scope.spawn(|| {
                while !is_stopped()
                    && let Some(&run) = runs.get(next_index.fetch_add(1, Ordering::Relaxed))
                {
                    match directory.try_lock_run(run) {
                        Ok(Some(_lock)) => {
                            match execute_undisturbed_run(grid, directory, run, interrupt, runner).transpose() {
                                Some(result) => runner.handle_result(run, result),
                                None => runner.handle_foreign_run(run),
                            }
                        }
                        Ok(None) => busy_runs.lock().expect("no thread panics while it holds the list").push(run),
                        Err(error) => runner.handle_result(run, Err(error)),
                    }
                }
            });
        }
    });
    let busy_runs = busy_runs.into_inner().expect("no thread has panicked");
    match busy_runs.len() < runs.len() {
        true => execute_runs(grid, directory, &busy_runs, thread_count, interrupt, runner),
        false => busy_runs,
    }
}

/// Returns `None` if `run` has already finished.
fn execute_undisturbed_run(
    grid: &Grid,
    directory: &SweepDirectory,
    run: Run,
    interrupt: &AtomicBool,
    runner: &impl Runner,
) -> Result<Option<Summary>> {
    if directory.open_finished_run(run)?.is_some() {
        return Ok(None);
    }
    let locked_run = directory.lock_run_directory(run)?.context(Error::InUse(directory.get_run_path(run)))?;
    // `resume` may have finished the run just before it released the lock.
    if directory.open_finished_run(run)?.is_some() {
        return Ok(None);
    }
    let (manifest, scenario) = (grid.get_manifest(), grid.create_scenario(run)?);
    let execute_run = || locked_run.execute_run(&manifest.scenario, &manifest.engine, &scenario, runner);
    let (_, mut summary) = execute_run()?;
    for _ in 0..MAX_REPETITION_COUNT {
        if must_repeat_run(&summary) && !interrupt.load(Ordering::Relaxed) {
            (_, summary) = execute_run()?;
        }
    }
    if runner.get_retention() != Retention::All && directory.open_finished_run(run)?.is_some() {
        locked_run.reduce_run(runner.get_retention())?;
    }
    Ok(Some(summary))
}
