//! The runs of `slotsim sweep --engine live`.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use slotsim_live::{ClockMode, Deployment, DeploymentChanges, Notification, PreparedRun, RunOptions, StartError};
use slotsim_results::{RunDirectory, Summary};
use slotsim_scenario::Scenario;

use crate::progress::SweepProgress;

/// Runs the preflight, and returns the disk space of the nodes.
pub fn estimate_sweep_run_bytes(scenario: Scenario, path: &Path) -> Result<u64> {
    Ok(prepare_run(scenario, path)?.get_disk_bytes())
}

pub fn start_sweep_run(
    scenario: &Scenario,
    directory: &RunDirectory,
    interrupt: &Arc<AtomicBool>,
    progress: &SweepProgress,
    on_slot: impl FnMut(u64),
) -> Result<Summary> {
    let on_notification = &mut create_notification_handler(progress, on_slot);
    prepare_run(scenario.clone(), directory.get_path())?.run(directory, RunOptions { on_notification, interrupt })
}

/// Returns `None` if the files of the run allow no continuation, although this machine could start a new one.
pub fn resume_sweep_run(
    scenario: &Scenario,
    directory: &RunDirectory,
    interrupt: &Arc<AtomicBool>,
    progress: &SweepProgress,
    on_slot: impl FnMut(u64),
) -> Result<Option<Summary>> {
    let (path, on_notification) = (directory.get_path(), &mut create_notification_handler(progress, on_slot));
    let (read_timer, options) = (slotsim_live::start_read_timer(path, None), RunOptions { on_notification, interrupt });
    match slotsim_live::resume(directory, DeploymentChanges::default(), read_timer, options) {
        Err(error) if error.is::<StartError>() && !interrupt.load(Ordering::Relaxed) => {
            prepare_run(scenario.clone(), path)?;
            progress.print_line(&format!(
                "warning: {} starts again, because it cannot continue: {error:#}",
                path.display()
            ));
            Ok(None)
        }
        result => result.map(Some),
    }
}

fn create_notification_handler(progress: &SweepProgress, mut on_slot: impl FnMut(u64)) -> impl FnMut(Notification) {
    move |notification| match notification {
        Notification::Progress { slot, final_slot, .. } => on_slot(slot.min(final_slot).0),
        Notification::Warning(message) => progress.print_line(&format!("warning: {message}")),
        _ => {}
    }
}

/// No client follows the runs of a sweep, so they skip idle time.
fn prepare_run(scenario: Scenario, path: &Path) -> Result<PreparedRun> {
    PreparedRun::new(scenario, Deployment { clock: ClockMode::Fast, ..Deployment::default() }, path)
}
