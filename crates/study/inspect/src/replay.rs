//! Replays a virtual run with a trace.

use anyhow::{Result, ensure};
use slotsim_results::{RunDirectory, SlotRow};
use slotsim_scenario::Scenario;
use slotsim_virtual::{ENGINE_NAME, RunOptions, RunProgress};
use std::{
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

/// Runs `scenario` into the empty `output_directory` until `last_slot` has ended, and returns the rows so far.
///
/// The scenario keeps its length, because faults end with the last slot.
pub fn replay_until(
    scenario: &Scenario,
    last_slot: u64,
    output_directory: &Path,
    mut options: RunOptions,
) -> Result<Vec<SlotRow>> {
    let directory = RunDirectory::create(Some(output_directory), "replay", ENGINE_NAME, &scenario.to_toml())?;
    let is_interrupted = || options.interrupt.is_some_and(|interrupt| interrupt.load(Ordering::Relaxed));
    let stop_flag = AtomicBool::new(false);
    let on_progress = &mut |progress: RunProgress| {
        stop_flag.store(progress.slot.0 >= last_slot || is_interrupted(), Ordering::Relaxed);
        if let Some(on_progress) = &mut options.on_progress {
            on_progress(RunProgress {
                final_slot: progress.final_slot.min(slotsim_types::Slot(last_slot)),
                ..progress
            });
        }
    };
    let replay_options = RunOptions {
        thread_count: options.thread_count,
        on_progress: Some(on_progress),
        interrupt: Some(&stop_flag),
        ..Default::default()
    };
    slotsim_virtual::run(scenario, &directory, replay_options)?;
    ensure!(!is_interrupted(), "the replay was interrupted");
    Ok(directory.read_rows()?)
}
