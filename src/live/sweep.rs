//! The runs of `slotsim sweep --engine live`.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::Result;
use slotsim_live::{ClockMode, Deployment, Notification, PreparedRun, RunOptions};
use slotsim_results::{RunDirectory, Summary};
use slotsim_scenario::Scenario;

use crate::progress::SweepProgress;

/// Runs the preflight, and returns the disk space of the nodes.
pub fn estimate_sweep_run_bytes(scenario: Scenario, path: &Path) -> Result<u64> {
    Ok(prepare_run(scenario, path)?.get_disk_bytes())
}

pub fn execute_sweep_run(
    scenario: &Scenario,
    directory: &RunDirectory,
    interrupt: &Arc<AtomicBool>,
    progress: &SweepProgress,
    mut on_slot: impl FnMut(u64),
) -> Result<Summary> {
    let on_notification = &mut |notification| match notification {
        Notification::Progress { slot, final_slot, .. } => on_slot(slot.min(final_slot).0),
        Notification::Warning(message) => progress.print_line(&format!("warning: {message}")),
        _ => {}
    };
    prepare_run(scenario.clone(), directory.get_path())?.run(directory, RunOptions { on_notification, interrupt })
}

/// No client follows the runs of a sweep, so they skip idle time.
fn prepare_run(scenario: Scenario, path: &Path) -> Result<PreparedRun> {
    PreparedRun::new(scenario, Deployment { clock: ClockMode::Fast, ..Deployment::default() }, path)
}
