//! Damage to the files from which a live run derives its results, while their writer is down.

use std::fs;
use std::process::Output;

use slotsim_node::PortReservation;
use slotsim_results::BatchReader;

use crate::cluster::{Workspace, assert_output, get_text, wait_until};
use crate::hosts::{create_host_options, kill_process, spawn_cluster, spawn_host};
use crate::store_damage::OPTIONS;

/// Returns the traffic and `first_measured_slot` of each node, which are the last columns of `nodes.csv`.
fn read_traffic(workspace: &Workspace, name: &str) -> Vec<Vec<String>> {
    let text = fs::read_to_string(workspace.get_path(name).join("nodes.csv")).unwrap();
    text.lines().map(|line| line.rsplit(',').take(3).map(String::from).collect()).collect()
}

#[test]
#[ignore = "runs in real time"]
fn damaged_measurements_are_derived_from_the_event_logs() {
    let workspace = Workspace::new(16, "[trace]");
    assert_output(&workspace.execute(&format!("run small.toml --output expected {OPTIONS}")), 0, "");
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS}"));
    run.hold_clock_at(9);
    workspace.wait_for_saved_slot(0, 7);
    kill_process(run);
    workspace.assert_run_is_undisturbed(&resume_with_damaged_measurements(&workspace));
    assert_eq!(read_traffic(&workspace, "out"), read_traffic(&workspace, "expected"));
    let [found, expected] =
        ["out", "expected"].map(|name| fs::read_to_string(workspace.get_path(name).join("arrivals.csv")));
    assert_eq!(found.unwrap(), expected.unwrap());
}

#[test]
#[ignore = "needs many processes"]
fn damaged_measurements_are_derived_from_the_logs_of_hosts_that_restart_with_another_build() {
    let (workspace, _ports) = kill_run_on_hosts();
    let _hosts = [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    assert_traffic_is_restored(&workspace);
}

#[test]
#[ignore = "needs many processes"]
fn corrupt_log_from_which_measurements_would_be_derived_costs_no_host() {
    let (workspace, _ports) = kill_run_on_hosts();
    let path = workspace.get_path("disks/host-4/nodes/validator-4/events.log");
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.iter().rposition(|&byte| byte != 0).unwrap() / 3;
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
    let _hosts = [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    let output = resume_with_damaged_measurements(&workspace);
    assert_output(&output, 3, "measurements-0.bin was changed");
    assert!(!get_text(&output).contains("is lost"), "{}", get_text(&output));
    assert_eq!(workspace.open_run().read_rows().unwrap().len(), 16);
}

/// Returns a run on five hosts whose processes were killed after slot 7, and which cannot replay.
fn kill_run_on_hosts() -> (Workspace, PortReservation) {
    let (workspace, (options, ports)) = (Workspace::new(16, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &format!("{OPTIONS} {options}"));
    run.hold_clock_at(9);
    workspace.wait_for_saved_slot(0, 7);
    [run].into_iter().chain(hosts).for_each(kill_process);
    workspace.switch_to_other_build();
    (workspace, ports)
}

/// Kills no node, and so every log keeps the events that the first coordinator has checked.
#[test]
#[ignore = "runs in real time"]
fn damaged_measurements_are_derived_from_the_logs_of_hosts_on_the_wall_clock() {
    let (workspace, (options, _ports)) = (Workspace::new_exclusive(16, ""), create_host_options());
    let (run, _hosts) = spawn_cluster(&workspace, &format!("--clock wall {options}"));
    let mut batches = BatchReader::default();
    workspace.wait_for_saved_slot(0, 2);
    wait_until("slot 2 is checked", || {
        batches.read_batches(&workspace.open_run()).is_ok() && batches.get_last_saved_slot() >= 2
    });
    kill_process(run);
    assert_traffic_is_restored(&workspace);
}

fn resume_with_damaged_measurements(workspace: &Workspace) -> Output {
    for index in 0..4 {
        fs::write(workspace.get_path(&format!("out/measurements-{index}.bin")), "damage").unwrap();
    }
    workspace.execute("resume out")
}

fn assert_traffic_is_restored(workspace: &Workspace) {
    let output = resume_with_damaged_measurements(workspace);
    let traffic = read_traffic(workspace, "out");
    assert!(traffic[1..].iter().all(|row| row[0] == "0"), "{traffic:?}: {}", get_text(&output));
    workspace.assert_promises_hold_after_outage(&output);
}

#[test]
#[ignore = "runs in real time"]
fn event_log_that_is_truncated_during_a_crash_is_written_again() {
    // The restart precedes the check of its slot.
    let fault = "{ kind = 'crash', validators = 1, slots = '4-5', offset = '30%', duration = '120%', disk = 'empty' }";
    let workspace = Workspace::new(12, &format!("faults = [{fault}]"));
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS}"));
    run.hold_clock_at(5);
    let read_time = || workspace.fetch_json(0, "/v1/status")?["run_time_ms"].as_i64();
    wait_until("the clock is in slot 5", || read_time().is_some_and(|time| time >= 5 * 120));
    fs::write(workspace.get_path("out/nodes/validator-1/events.log"), []).unwrap();
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
}
