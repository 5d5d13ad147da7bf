//! Shows the notifications of a live run.

use anyhow::Result;
use indicatif::FormattedDuration;
use slotsim_live::Notification;
use slotsim_report::LiveServer;
use slotsim_results::{RunDirectory, Summary};

use crate::engine::register_interrupt;
use crate::progress::ProgressDisplay;

/// Calls `run` with options that display progress and stop on Ctrl-C, and serves the report meanwhile.
pub fn drive_live(
    directory: &RunDirectory,
    run: impl FnOnce(slotsim_live::RunOptions) -> Result<Summary>,
) -> Result<Summary> {
    let (interrupt, mut display) = (register_interrupt()?, ProgressDisplay::new());
    let server = LiveServer::start(directory, &crate::engine::AnyEngine)?;
    display.print_line(&format!("live report: {}", server.get_url()));
    let on_notification = &mut |notification| match notification {
        Notification::StartingHosts { launcher: Some(command) } => {
            display.print_line(&format!("starting the hosts with: {command}"))
        }
        Notification::StartingHosts { launcher: None } => display.print_line(&format!(
            "waiting for the hosts, as there is no --launcher or --ssh. Copy {}/bundle.json to each, and run there: \
             slotsim host bundle.json --index N --directory DIR",
            directory.get_path().display()
        )),
        Notification::Listening { node_count, duration, estimate } => {
            let estimate =
                estimate.map(|time| format!("; the run takes about {}", FormattedDuration(time))).unwrap_or_default();
            display.print_line(&format!("{node_count} nodes are listening after {duration:.1?}{estimate}"))
        }
        Notification::Progress { slot, final_slot, results, findings } => {
            server.set_progress(results.saved_slot, *findings);
            display.show_slot(slot, final_slot, &results)
        }
        Notification::Waiting(cause) => display.show_wait(&cause),
        Notification::SlowHosts(names) => display.slow_hosts = names,
        Notification::Notice(message) => display.print_line(&message),
        Notification::Warning(message) => display.print_line(&format!("warning: {message}")),
        Notification::Stopping => {
            display.clear();
            display.print_line("stopping the nodes and finishing the check")
        }
    };
    let result = run(slotsim_live::RunOptions { on_notification, interrupt: &interrupt });
    server.finish();
    result
}
