//! Runs the unfinished runs of a sweep on a pool of threads.

use crate::directory::must_repeat_run;
use crate::{Grid, Retention, Run, SweepDirectory};
use anyhow::{Context, Result};
use slotsim_results::{Error, MANIFEST_FILE, RunDirectory, Summary, lock_directory};
use slotsim_scenario::Scenario;
use std::{
    fs,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering},
    thread,
};

/// A run that is still disturbed after this many repetitions stays unfinished.
const MAX_REPETITION_COUNT: usize = 2;

/// The engine of a sweep, and the receiver of its progress.
pub trait Runner: Sync {
    /// Runs `scenario` into `directory`, which is new.
    fn execute_run(&self, scenario: &Scenario, directory: &RunDirectory) -> Result<Summary>;

    fn get_retention(&self) -> Retention {
        Retention::All
    }

    /// Called once for each run that was attempted. `Ok(None)` means that another process has the run.
    fn handle_result(&self, run: Run, result: Result<Option<Summary>>);
}

/// Executes `runs` in order, `thread_count` at a time, until `interrupt` is set. A failed run does not stop the others.
pub fn execute_runs(
    grid: &Grid,
    directory: &SweepDirectory,
    runs: &[Run],
    thread_count: usize,
    interrupt: &AtomicBool,
    runner: &impl Runner,
) {
    let next_index = AtomicUsize::new(0);
    thread::scope(|scope| {
        for _ in 0..thread_count.min(runs.len()) {
            scope.spawn(|| {
                while !interrupt.load(Ordering::Relaxed)
                    && let Some(&run) = runs.get(next_index.fetch_add(1, Ordering::Relaxed))
                {
                    let mut result = execute_run(grid, directory, run, runner);
                    for _ in 0..MAX_REPETITION_COUNT {
                        if matches!(&result, Ok(Some(summary)) if must_repeat_run(summary))
                            && !interrupt.load(Ordering::Relaxed)
                        {
                            result = execute_run(grid, directory, run, runner);
                        }
                    }
                    runner.handle_result(run, result);
                }
            });
        }
    });
}

fn execute_run(grid: &Grid, directory: &SweepDirectory, run: Run, runner: &impl Runner) -> Result<Option<Summary>> {
    let Some(_lock) = directory.try_lock_run(run)? else { return Ok(None) };
    if directory.open_finished_run(run)?.is_some() {
        return Ok(None);
    }
    // An unfinished or disturbed run starts again.
    let path = directory.get_run_path(run);
    if path.exists() {
        let run_lock = match lock_directory(&path) {
            Err(Error::InUse(_)) => return Ok(None),
            result => result?,
        };
        // `resume` may have finished the run just before it released the lock.
        if directory.open_finished_run(run)?.is_some() {
            return Ok(None);
        }
        // NFS cannot remove a directory that holds an open lock file. From here on, the absent manifest stops `resume`.
        let manifest_path = path.join(MANIFEST_FILE);
        if manifest_path.exists() {
            fs::remove_file(&manifest_path).with_context(|| format!("cannot remove {}", manifest_path.display()))?;
        }
        drop(run_lock);
        fs::remove_dir_all(&path).with_context(|| format!("cannot remove the unfinished run {}", path.display()))?;
    }
    let (manifest, scenario) = (grid.get_manifest(), grid.create_scenario(run)?);
    let run_directory = RunDirectory::create(Some(&path), &manifest.scenario, &manifest.engine, &scenario.to_toml())?;
    let summary = runner.execute_run(&scenario, &run_directory)?;
    directory.reduce_run(run, runner.get_retention())?;
    Ok(Some(summary))
}
