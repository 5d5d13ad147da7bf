//! Damage to the files from which a live run derives its results, while their writer is down.

use std::fs;

use crate::cluster::{Workspace, assert_output, wait_until};
use crate::hosts::kill_process;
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
    for name in ["out/measurements-0.bin", "out/measurements-1.bin"] {
        fs::write(workspace.get_path(name), "damage").unwrap();
    }
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));
    assert_eq!(read_traffic(&workspace, "out"), read_traffic(&workspace, "expected"));
    let [found, expected] =
        ["out", "expected"].map(|name| fs::read_to_string(workspace.get_path(name).join("arrivals.csv")));
    assert_eq!(found.unwrap(), expected.unwrap());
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
