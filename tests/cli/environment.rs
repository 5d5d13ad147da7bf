//! Runs that wrappers start or stop, and runs below unusual paths.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use nix::sys::signal::Signal;

use crate::cluster::{Workspace, assert_output, wait_until};

#[test]
fn signal_that_arrives_twice_at_once_still_leaves_results() {
    // The kernel could merge two equal signals.
    assert_signals_leave_results(&[Signal::SIGSTOP, Signal::SIGTERM, Signal::SIGINT, Signal::SIGCONT]);
}

#[test]
fn warning_of_a_batch_system_does_not_kill_a_run() {
    assert_signals_leave_results(&[Signal::SIGUSR1, Signal::SIGUSR2, Signal::SIGTERM]);
}

fn assert_signals_leave_results(signals: &[Signal]) {
    let workspace = Workspace::new(1_000_000, "");
    let run = workspace.spawn("run small.toml --engine virtual --output out");
    wait_until("the run has a row", || {
        fs::read_to_string(workspace.get_path("out/slots.csv")).is_ok_and(|text| text.lines().count() > 1)
    });
    for &signal in signals {
        run.send_signal(signal);
    }
    assert_output(&run.wait_for_output(), 3, "slotsim resume out");
    assert!(!workspace.open_run().read_summary().unwrap().complete);
}

#[test]
fn live_run_resets_an_inherited_sigchld() {
    let workspace = Workspace::new(8, "faults = [{ kind = 'crash', validators = '3', slots = '2' }]");
    let mut command = Command::new("env");
    command.args(["--ignore-signal=CHLD", "--block-signal=CHLD", env!("CARGO_BIN_EXE_slotsim")]);
    command.args(["run", "small.toml", "--clock", "fast", "--output", "out"]).current_dir(workspace.get_path(""));
    assert_eq!(workspace.assert_promises_hold(&command.output().unwrap())[1].down_validator_count, 1);
}

#[test]
fn live_run_refuses_a_path_that_is_not_utf8() {
    let workspace = Workspace::new(4, "");
    let directory = workspace.get_path("").join(OsStr::from_bytes(b"r\xe9sultats"));
    fs::create_dir(&directory).unwrap();
    std::os::unix::fs::symlink(&directory, workspace.get_path("link")).unwrap();
    assert_output(&workspace.execute("run small.toml --output link/out"), 2, "is not UTF-8");
    assert_eq!(fs::read_dir(directory).unwrap().count(), 0);
}

#[test]
#[ignore = "needs root"]
fn file_system_in_memory_counts_as_memory_and_needs_no_size() {
    let workspace = Workspace::new(4, "");
    let execute_on_ramfs = |arguments: &str| {
        let script = format!("mkdir -p ram && mount -t ramfs ramfs ram && exec \"$0\" {arguments} --output ram/out");
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_slotsim")]);
        command.current_dir(workspace.get_path("")).output().unwrap()
    };
    assert_output(&execute_on_ramfs("run small.toml --clock fast"), 0, "holds");
    assert_output(&execute_on_ramfs("sweep small.toml --vary payload.size=1kB --seeds 1"), 0, "runs.csv");
    let output = execute_on_ramfs("run max-payload --set validators.count=4 --slots 10000000");
    assert_output(&output, 2, "memory: needs");
    assert_output(&output, 2, "its files count as memory");
}
