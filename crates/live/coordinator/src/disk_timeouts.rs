//! The timeouts after which a coordinator whose own disk hangs exits.

use std::path::Path;
use std::time::Duration;

use slotsim_control::layout::Layout;

use crate::options::DEFAULT_HOST_TIMEOUT;
use crate::supervision::{DiskProbe, ExitTimer, run_with_timeout};

/// How long the checker gets for each further step, after a failure has ended the run.
pub const CHECKER_STOP_TIMEOUT: Duration = Duration::from_secs(30);
const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(5);
const EXIT_MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns a timer that ends this process, and with it the nodes of a run on one machine. Several hosts wait for `resume`.
pub fn start_exit_timer(directory: &Path, host_timeout: Duration) -> ExitTimer {
    let path = directory.display().to_string();
    ExitTimer::start(Duration::MAX, move || {
        // The standard streams may be files on the same disk, so the exit neither waits for them nor flushes them.
        run_with_timeout(EXIT_MESSAGE_TIMEOUT, move || {
            eprintln!(
                "error: the coordinator hangs in a read or write of {path}, and --host-timeout is {host_timeout:?}"
            );
            eprintln!("The run is incomplete. Continue it with: slotsim resume {path}");
        });
        signal_hook::low_level::exit(slotsim_results::EXIT_INCOMPLETE.into())
    })
}

/// Ends this process if `resume` hangs in `directory` before it has read the run's own `--host-timeout` from the plan.
pub fn start_read_timer(directory: &Path, host_timeout: Option<Duration>) -> ExitTimer {
    let host_timeout = host_timeout.unwrap_or(DEFAULT_HOST_TIMEOUT);
    let timer = start_exit_timer(directory, host_timeout);
    timer.reset_timeout(host_timeout.saturating_add(DISK_PROBE_INTERVAL));
    timer
}

/// Ends this process if the disk of the run directory hangs before the result is dropped.
pub fn start_disk_probe(layout: &Layout, host_timeout: Duration) -> DiskProbe {
    let timeout = host_timeout + CHECKER_STOP_TIMEOUT - DISK_PROBE_INTERVAL;
    let timer = start_exit_timer(layout.get_absolute_root(), host_timeout);
    DiskProbe::start(layout.get_absolute_root().join("disk-probe"), DISK_PROBE_INTERVAL, timeout, timer)
}
