//! Starts processes that cannot outlive their parent.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Result, ensure};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::Signal;
use nix::unistd::getppid;

/// The environment variable that names the process with which a child ends.
const PARENT_VARIABLE: &str = "SLOTSIM_PARENT_PID";

/// Returns a command that runs `slotsim <subcommand>`, which must call [`bind_to_parent`] first.
///
/// The kernel sends SIGKILL to the child, even a stopped one, when the *thread* that spawned it ends. The child has its
/// own process group, so that Ctrl-C reaches the coordinator alone.
pub fn create_child_command(subcommand: &str) -> Command {
    // This path still names the running program after a rebuild has replaced its file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(std::env::args_os().next().unwrap_or_else(|| "slotsim".into())).arg(subcommand).process_group(0);
    command.env(PARENT_VARIABLE, std::process::id().to_string());
    command
}

/// Does nothing unless [`create_child_command`] has started this process. Between `fork` and `exec` the same would rule out
/// `posix_spawn`, and each start would copy the page tables of the agent.
pub fn bind_to_parent() -> Result<()> {
    if let Ok(parent) = std::env::var(PARENT_VARIABLE) {
        set_pdeathsig(Signal::SIGKILL)?;
        ensure!(getppid().to_string() == parent, "the parent process {parent} has ended");
    }
    Ok(())
}

/// Lowers the priority of the calling thread, and of the threads that it starts later, below that of the nodes.
pub fn lower_thread_priority() {
    // It cannot fail for a positive increment.
    let _ = rustix::process::nice(10);
}
