//! Closed standard streams, SIGHUP and Ctrl-Z.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;

use nix::sys::signal::Signal;
use slotsim_results::RowOutcome;

use crate::cluster::{Process, Workspace, get_parent_pid, get_process_state, wait_until};
use crate::hosts::{create_host_options, spawn_cluster, write_launcher};

/// Writes to it fail with `EPIPE`.
fn create_closed_pipe() -> OwnedFd {
    io::pipe().unwrap().1.into()
}

/// Writes to it fail with `EIO`.
fn create_closed_terminal() -> OwnedFd {
    nix::pty::openpty(None, None).unwrap().slave
}

fn spawn_with_output(workspace: &Workspace, arguments: &str, output: OwnedFd) -> Process {
    workspace.spawn_command(workspace.create_command(arguments).stdout(output.try_clone().unwrap()).stderr(output))
}

fn is_stopped(pid: i32) -> bool {
    get_process_state(pid) == Some('T')
}

/// Pauses validator `index` for 4 s of protocol time, holds the clock of `run` within that time, and returns its pid.
fn pause_validator(workspace: &Workspace, run: &Process, index: usize) -> i32 {
    workspace.wait_for_saved_slot(0, 1);
    wait_until("every pid is known", || workspace.read_endpoints().iter().all(|endpoint| endpoint.pid.is_some()));
    let pid = workspace.read_pid(index).unwrap();
    run.hold_clock_at(workspace.inject_fault(&format!("pause --validators {index} --duration 4s")) + 7);
    wait_until("the validator is paused", || workspace.is_paused(index));
    pid
}

#[test]
fn commands_keep_their_exit_status_and_results_without_standard_streams() {
    for create_output in [create_closed_pipe, create_closed_terminal] {
        let workspace = Workspace::new(3, "");
        for (arguments, expected_status) in [
            ("run small.toml --output out --clock fast", 0),
            ("run small.toml --output virtual --engine virtual", 0),
            ("sweep small.toml --output sweep --seeds 2 --vary timing.observation_deadline=60%,75%", 0),
            ("check out", 0),
            ("resume out", 0),
            ("report out", 0),
            ("fuzz --seeds 1", 0),
            ("host missing.json --index 0", 2),
        ] {
            let output = spawn_with_output(&workspace, arguments, create_output()).wait_for_output();
            assert_eq!(output.status.code(), Some(expected_status), "{arguments}");
        }
        for name in ["out/summary.json", "virtual/report.html", "sweep/means.csv"] {
            assert!(workspace.get_path(name).exists(), "{name}");
        }
    }
}

#[test]
fn printed_scenario_may_meet_a_closed_pipe_but_not_a_full_disk() {
    let (workspace, full_device) = (Workspace::new(1, ""), File::options().write(true).open("/dev/full").unwrap());
    for (output, expected_status) in [(create_closed_pipe(), 0), (full_device.into(), 2)] {
        let process = spawn_with_output(&workspace, "scenarios standard", output);
        assert_eq!(process.wait_for_output().status.code(), Some(expected_status));
    }
}

#[test]
fn ctrl_c_writes_results_after_it_has_ended_the_reader_of_the_pipe() {
    let workspace = Workspace::new(1000, "");
    let run = spawn_with_output(&workspace, "run small.toml --output out", create_closed_pipe());
    workspace.wait_for_saved_slot(0, 2);
    run.send_signal(Signal::SIGINT);
    assert_eq!(run.wait_for_output().status.code(), Some(3));
    assert!(!workspace.open_run().read_summary().unwrap().complete);
    assert!(workspace.get_path("out/report.html").exists());
}

#[test]
#[ignore = "needs many processes"]
fn coordinator_and_launcher_survive_sighup_and_a_closed_pipe() {
    let (workspace, (options, _ports)) = (Workspace::new(5, ""), create_host_options());
    write_launcher(&workspace, "echo starting");
    let arguments = format!("run small.toml --output out {options} --launcher ./launch");
    let run = spawn_with_output(&workspace, &arguments, create_closed_pipe());
    workspace.wait_for_saved_slot(0, 1);
    run.send_signal(Signal::SIGHUP);
    workspace.assert_promises_hold(&run.wait_for_output());
}

#[test]
fn ctrl_z_stops_every_process_and_sigcont_ends_no_pause_fault() {
    let workspace = Workspace::new(16, "");
    let run = workspace.spawn_run();
    let paused_pid = pause_validator(&workspace, &run, 6);
    let agent_pid = get_parent_pid(paused_pid);
    let mut pids = vec![agent_pid, get_parent_pid(agent_pid)];
    pids.extend(workspace.read_endpoints().iter().filter_map(|endpoint| endpoint.pid));
    for _ in 0..3 {
        run.send_signal(Signal::SIGTSTP);
        wait_until("every process is stopped", || pids.iter().copied().all(is_stopped));
        run.send_signal(Signal::SIGCONT);
        wait_until("every process continues", || !pids.iter().copied().any(is_stopped));
        assert!(workspace.is_paused(6));
    }
    let rows = workspace.assert_promises_hold(&run.wait_for_output());
    assert!(rows[12..].iter().any(|row| row.outcome == RowOutcome::Proven));
}

#[test]
#[ignore = "needs many processes"]
fn ctrl_z_of_a_host_stops_its_own_nodes() {
    let (workspace, (options, _ports)) = (Workspace::new(16, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &options);
    // Host 1 has validators 1 and 6.
    let paused_pid = pause_validator(&workspace, &run, 6);
    let pids = [get_parent_pid(paused_pid), workspace.read_pid(1).unwrap()];
    hosts[1].send_signal(Signal::SIGTSTP);
    wait_until("the host and its nodes are stopped", || pids.into_iter().all(is_stopped));
    assert!(!is_stopped(workspace.read_pid(0).unwrap()));
    // The kernel sends these two to a stopped job whose shell exits.
    hosts[1].send_signal(Signal::SIGHUP);
    hosts[1].send_signal(Signal::SIGCONT);
    wait_until("the host and validator 1 continue", || !pids.into_iter().any(is_stopped));
    assert!(workspace.is_paused(6));
    workspace.assert_promises_hold(&run.wait_for_output());
}
