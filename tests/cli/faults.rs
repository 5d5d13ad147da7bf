//! Scheduled, injected and unexpected failures of nodes.

use std::fs;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_results::RowOutcome;

use crate::cluster::{Workspace, assert_output, get_process_state, get_text, wait_until};

#[test]
#[ignore = "runs in real time"]
fn nodes_recover_from_every_disk_mode_and_from_a_full_disk() {
    let faults = r#"faults = [
        { kind = "crash", validators = "0", builders = "0", slots = "3-4", disk = "empty" },
        { kind = "crash", validators = "1", slots = "10", offset = "100ms", disk = "stale" },
        { kind = "crash", validators = "2", slots = "16", disk = "corrupt" },
        { kind = "disk-full", validators = "3", slots = "22-23" },
        { kind = "crash", validators = "all", builders = "all", slots = "29", offset = "50ms", disk = "drop-unsynced" },
    ]"#;
    let workspace = Workspace::new(38, faults);
    let rows = workspace.assert_promises_hold(&workspace.spawn_run().wait_for_output());
    assert!(rows[29..].iter().any(|row| row.outcome == RowOutcome::Proven));
    let summary = workspace.open_run().read_summary().unwrap();
    assert_eq!(summary.engine_figures["unexpected_exits"], serde_json::json!([]));
    assert!(summary.recovery_slots.caught_up.unwrap().count >= 9);
    assert!(fs::read_to_string(workspace.get_path("out/nodes/validator-3/stderr.log")).unwrap().contains("disk"));
}

#[test]
#[ignore = "runs in real time"]
fn clocks_that_step_back_before_a_slot_do_not_lose_it() {
    let faults = r#"faults = [
        { kind = "clock-offset", validators = "all", slots = "2-3", every = 3, offset = "480ms", amount = "-10ms" },
    ]"#;
    let workspace = Workspace::new(15, faults);
    let rows = workspace.assert_promises_hold(&workspace.spawn_run().wait_for_output());
    // A timer that fires early loses every third slot.
    assert!(rows.iter().all(|row| row.outcome == RowOutcome::Proven), "{rows:#?}");
}

#[test]
#[ignore = "runs in real time"]
fn injects_and_ends_faults() {
    let workspace = Workspace::new(30, "");
    let run = workspace.spawn_run();
    workspace.wait_for_saved_slot(0, 1);
    let [crashed_pid, paused_pid] = [5, 6].map(|index| workspace.read_pid(index).unwrap());

    assert_output(&workspace.execute("fault out crash --validators 7"), 2, "validators");
    assert_output(&workspace.execute("fault out pause --end"), 2, "no `pause` fault is in progress");
    for arguments in ["withhold-proof --slots 26-27", "crash --validators 5 --disk empty", "pause validators=6"] {
        assert_output(&workspace.execute(&format!("fault out {arguments}")), 0, "accepted");
    }
    wait_until("validator 5 is down", || workspace.read_pid(5).is_none() && get_process_state(crashed_pid).is_none());
    wait_until("validator 6 is paused", || workspace.is_paused(6));
    for kind in ["crash", "pause"] {
        assert_output(&workspace.execute(&format!("fault out {kind} --end")), 0, "accepted");
    }
    wait_until("validator 5 is up", || workspace.read_pid(5).is_some_and(|pid| pid != crashed_pid));
    wait_until("validator 6 continues", || workspace.fetch_json(6, "/v1/status").is_some());
    assert_eq!(workspace.read_pid(6), Some(paused_pid));

    let rows = workspace.assert_promises_hold(&run.wait_for_output());
    assert!(rows[25..27].iter().all(|row| row.fault.contains("withhold-proof") && row.outcome != RowOutcome::Proven));
    workspace.assert_promises_hold(&workspace.execute("check out"));
}

#[test]
fn reports_unexpected_exits() {
    let workspace = Workspace::new(12, "");
    let run = workspace.spawn_run();
    workspace.wait_for_saved_slot(0, 1);
    for (index, signal) in [(1, Signal::SIGKILL), (2, Signal::SIGABRT)] {
        kill(Pid::from_raw(workspace.read_pid(index).unwrap()), signal).unwrap();
    }
    let output = run.wait_for_output();
    assert_output(&output, 3, "warning: validator 1 ended unexpectedly");
    let failures = workspace.open_run().read_summary().unwrap().failures;
    assert!(failures.len() == 1 && failures[0].contains("validator 2"), "{}", get_text(&output));
    assert_output(&workspace.execute("check out"), 3, "validator 2 ended unexpectedly");
}
