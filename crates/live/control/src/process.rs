//! Starts processes that cannot outlive their parent.

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use anyhow::{Result, ensure};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::Signal;
use nix::unistd::{Pid, getppid};
use slotsim_clock::ClockMode;

const PARENT_VARIABLE: &str = "SLOTSIM_PARENT_PID";

/// Returns a command that runs `slotsim <subcommand>`.
///
/// After [`bind_to_parent`], the kernel sends SIGKILL to the child, even a stopped one, when the *thread* that spawned it
/// ends. The child has its own process group, so that Ctrl-C reaches the coordinator alone.
pub fn create_child_command(subcommand: &str) -> Command {
    // This path still names the running program after a rebuild has replaced its file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(std::env::args_os().next().unwrap_or_else(|| "slotsim".into())).arg(subcommand).process_group(0);
    // A `pre_exec` hook would replace `posix_spawn` by `fork`, which copies the page tables of the agent for every node.
    command.env(PARENT_VARIABLE, Pid::this().to_string());
    command
}

/// Starts `command`, and a thread that writes `input` to its standard input.
pub fn spawn_with_input(command: &mut Command, input: Arc<[u8]>) -> io::Result<Child> {
    let mut child = command.stdin(Stdio::piped()).spawn()?;
    let mut pipe = child.stdin.take().expect("the standard input is a pipe");
    std::thread::spawn(move || pipe.write_all(&input));
    Ok(child)
}

/// In a child of [`create_child_command`]: makes the end of the parent kill this process. Call it on the main thread.
pub fn bind_to_parent() -> Result<()> {
    let Ok(parent_pid) = std::env::var(PARENT_VARIABLE) else { return Ok(()) };
    set_pdeathsig(Signal::SIGKILL)?;
    ensure!(getppid().to_string() == parent_pid, "the parent process {parent_pid} has ended");
    Ok(())
}

/// On the wall clock, lowers the priority of the calling thread, and of the threads that it starts later, below that of the nodes.
///
/// The protocol clock waits for the coordinator, so there a lower priority would only let other programs hold the run.
pub fn lower_thread_priority(clock: ClockMode) {
    if clock == ClockMode::Wall {
        // SAFETY: `nice` accesses no memory. It cannot fail for a positive increment.
        unsafe { nix::libc::nice(10) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn priority_is_lowered_only_on_the_wall_clock() {
        // SAFETY: `nice` accesses no memory.
        let read_niceness = || unsafe { nix::libc::nice(0) };
        for (clock, increment) in [(ClockMode::Paced, 0), (ClockMode::Fast, 0), (ClockMode::Wall, 10)] {
            let thread = std::thread::spawn(move || {
                lower_thread_priority(clock);
                read_niceness()
            });
            assert_eq!(thread.join().unwrap(), (read_niceness() + increment).min(19));
        }
    }
}
