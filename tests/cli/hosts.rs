//! Runs over several hosts, all on loopback. Each host has a directory of its own, which no other process reads.

use std::fs;
use std::net::Ipv4Addr;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::{Output, Stdio};

use nix::sys::signal::Signal;
use slotsim_node::PortReservation;
use slotsim_results::SlotRow;

use crate::cluster::{Process, Workspace, assert_output, erase_directory, get_text, reserve_cores, wait_until};

/// A replay from genesis needs no data, so only a later checkpoint lets a loss be too large.
pub const FREQUENT_CHECKPOINTS: &str = "--checkpoint-interval 300ms";

/// Waits until a checkpoint from after the call is complete, which the deletion of its predecessors on host 0 shows.
pub fn wait_for_checkpoint(workspace: &Workspace) {
    for _ in 0..2 {
        let mut latest_path = None;
        wait_until("host 0 has a checkpoint", || {
            let entries =
                fs::read_dir(workspace.get_path("disks/host-0/hosts/0/checkpoints")).into_iter().flatten().flatten();
            let paths =
                entries.map(|entry| entry.path()).filter(|path| path.to_string_lossy().ends_with("host-0.part"));
            latest_path = paths.max_by_key(|path| path.metadata().and_then(|metadata| metadata.modified()).ok());
            latest_path.is_some()
        });
        wait_until("the checkpoint is deleted", || !latest_path.as_ref().unwrap().exists());
    }
}

/// Returns the options for five hosts, and the reservation that keeps other runs off their ports.
pub fn create_host_options() -> (String, PortReservation) {
    let ports = PortReservation::reserve(Ipv4Addr::LOCALHOST.into(), 3).unwrap();
    let first_port = ports.get_addresses()[0].peer.port();
    (format!("--hosts 127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5 --first-port {first_port}"), ports)
}

pub fn spawn_host(workspace: &Workspace, index: usize) -> Process {
    let mut command = workspace.create_command(&format!("host out/bundle.json --index {index} --directory disks"));
    // The kernel continues a stopped member of the test's own process group when the shell that has started that group exits.
    workspace.spawn_command(command.process_group(0).stdout(Stdio::piped()).stderr(Stdio::piped()))
}

pub fn spawn_cluster(workspace: &Workspace, options: &str) -> (Process, [Process; 5]) {
    let run = workspace.spawn(&format!("run small.toml --output out {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    (run, [0, 1, 2, 3, 4].map(|index| spawn_host(workspace, index)))
}

/// Writes `./launch`, which waits for all hosts as `srun --wait=0 --kill-on-bad-exit=0` does. Host `$i` first runs the
/// shell command `prelude`. The file `launcher.pid` holds the id of their process group.
pub fn write_launcher(workspace: &Workspace, prelude: &str) {
    let start_host = format!("({prelude}\nprintf %s \"$bundle\" | \"$@\" --index $i)");
    let script =
        format!("#!/bin/sh\necho $$ >launcher.pid\nbundle=$(cat)\nfor i in 0 1 2 3 4; do {start_host} & done; wait\n");
    fs::write(workspace.get_path("launch"), script).unwrap();
    fs::set_permissions(workspace.get_path("launch"), fs::Permissions::from_mode(0o755)).unwrap();
}

pub fn kill_process(process: Process) {
    process.send_signal(Signal::SIGKILL);
    process.wait_for_output();
}

/// Asserts that the failures of a run have changed no row, or on the wall clock have broken no promise.
#[track_caller]
pub fn assert_run_has_recovered(workspace: &Workspace, output: &Output) -> Vec<SlotRow> {
    match workspace.open_run().read_summary().is_ok_and(|summary| summary.clock.as_deref() == Some("wall")) {
        true => workspace.assert_promises_hold_after_outage(output),
        false => workspace.assert_run_is_undisturbed(output),
    }
}

#[test]
fn resumed_coordinator_finishes_without_a_lost_host() {
    let (workspace, (options, _ports)) = (Workspace::new(14, ""), create_host_options());
    let (run, [hosts @ .., last_host]) = spawn_cluster(&workspace, &format!("{options} --failover-timeout 5s"));
    workspace.wait_for_saved_slot(0, 2);
    assert_output(&workspace.execute("host out/bundle.json --index 5"), 2, "the run has 5 hosts");

    // Host 4 has validator 4 alone.
    [run, last_host].into_iter().for_each(kill_process);
    let output = workspace.execute("resume out");
    workspace.assert_run_is_undisturbed(&output);
    assert!(get_text(&output).contains("host 4 (127.0.0.5) is lost"), "{}", get_text(&output));
    // The hosts share one clock, so the measured offset is within the method's error bound.
    let clock = &workspace.open_run().read_summary().unwrap().engine_figures["host_clocks"][1];
    assert!(clock["offset_ms"].as_f64().unwrap().abs() <= clock["max_round_trip_ms"].as_f64().unwrap(), "{clock}");
    for host in hosts {
        assert_output(&host.wait_for_output(), 0, "");
    }
}

#[test]
#[ignore = "needs many processes"]
fn hosts_rejoin_on_the_protocol_clock() {
    assert_hosts_rejoin("paced");
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn hosts_rejoin_on_the_wall_clock() {
    let _lock = reserve_cores();
    assert_hosts_rejoin("wall");
}

/// Restarts a host with its old disk and one with an empty disk, without the coordinator.
fn assert_hosts_rejoin(clock: &str) {
    let (workspace, (options, _ports)) = (Workspace::new(30, ""), create_host_options());
    let (run, [_other_hosts @ .., old_disk_host, empty_disk_host]) =
        spawn_cluster(&workspace, &format!("{options} --clock {clock}"));
    workspace.wait_for_saved_slot(0, 3);
    [run, old_disk_host, empty_disk_host].into_iter().for_each(kill_process);
    wait_until("the host's nodes have ended", || workspace.fetch_json(4, "/v1/status").is_none());
    erase_directory(&workspace.get_path("disks/host-4"));

    let _restarted_hosts = [3, 4].map(|index| spawn_host(&workspace, index));
    assert_run_has_recovered(&workspace, &workspace.execute("resume out"));
    // The two hosts have validators 3 and 4, and builder 1.
    let examined = workspace.open_run().read_summary().unwrap().promises.recovery.examined;
    assert_eq!(examined.get("caught_up_nodes").copied().unwrap_or(0), if clock == "wall" { 3 } else { 0 });
}

#[test]
fn launcher_passes_the_bundle_on_standard_input() {
    let (workspace, (options, _ports)) = (Workspace::new(6, ""), create_host_options());
    write_launcher(&workspace, "");
    workspace.assert_promises_hold(
        &workspace.execute(&format!("run small.toml --output out {options} --launcher ./launch --clock fast")),
    );
    assert!(get_text(&workspace.execute("check out")).contains("payloads read again"));
    assert_eq!(fs::metadata(workspace.get_path("out/bundle.json")).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
#[ignore = "needs many processes"]
fn host_that_cannot_start_ends_the_run_with_its_cause() {
    let (workspace, (options, _ports)) = (Workspace::new(6, ""), create_host_options());
    let command =
        format!("run small.toml --output out {options} --launcher ./launch --host-directory disks --clock fast");
    for (prelude, extra_options, expected_texts) in [
        ("[ $i = 3 ] && sleep 1 && ulimit -n 100", "", ["host 3 (127.0.0.4) cannot start", "needs 258, has 100"]),
        ("[ $i = 2 ] && exit 127", "--host-timeout 3s", ["host 2 (127.0.0.3)", "not answered within --host-timeout"]),
    ] {
        write_launcher(&workspace, prelude);
        // The output ends only once every host has exited.
        let output = workspace.execute(&format!("{command} {extra_options}"));
        expected_texts.into_iter().for_each(|text| assert_output(&output, 2, text));
        assert!(!workspace.get_path("out").exists());
    }
    write_launcher(&workspace, "");
    workspace.assert_promises_hold(&workspace.execute(&command));
}
