//! The protocol clock of the live engine.

use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_results::{RowOutcome, SlotRow};

use crate::cluster::{Workspace, assert_output, get_parent_pid, get_process_state, reserve_cores, wait_until};

/// Much longer than the failover timeout that the tests set.
const STOP_DURATION: Duration = Duration::from_millis(6250);

fn list_outcomes(rows: &[SlotRow]) -> Vec<(RowOutcome, u32)> {
    rows.iter().map(|row| (row.outcome, row.timely_count)).collect()
}

#[test]
fn both_modes_have_the_outcomes_of_the_virtual_engine() {
    // The deadline is at 375 ms, and the proofs of slots 2 and 3 miss it by 10 ms on either side.
    let settings = r#"prover.overrides = [{ slots = "2", cost = "365ms" }, { slots = "3", cost = "385ms" }]
    faults = [
        { kind = "withhold-payload", slots = "5" },
        { kind = "crash", validators = "0-2", slots = "7", offset = "100ms" },
        { kind = "pause", validators = "3", slots = "13", offset = "100ms" },
    ]"#;
    let [expected, paced, fast] = ["--engine virtual", "--clock paced", "--clock fast"].map(|option| {
        let workspace = Workspace::new(16, settings);
        let rows = workspace.assert_promises_hold(&workspace.execute(&format!("run small.toml --output out {option}")));
        let summary = workspace.open_run().read_summary().unwrap();
        assert_eq!(summary.clock.as_deref(), option.strip_prefix("--clock "));
        assert_eq!(summary.wall_time_to_save_ms.is_some(), summary.clock.is_some());
        let expected_parts: &[&str] =
            if summary.clock.is_some() { &["clock", "CPU times", "disk times"] } else { &["time", "disks"] };
        assert!(expected_parts.iter().all(|part| summary.modelled.contains(&part.to_string())), "{summary}");
        assert!(summary.to_string().contains("ms (protocol time)"), "{summary}");
        list_outcomes(&rows)
    });
    assert_eq!(expected[1..3], [(RowOutcome::Proven, 7), (RowOutcome::Noop, 0)]);
    assert_eq!((&paced, &fast), (&expected, &expected));
}

#[test]
fn wall_clock_keeps_the_promises() {
    let _lock = reserve_cores();
    let workspace = Workspace::new(8, r#"faults = [{ kind = "crash", validators = "0", slots = "2" }]"#);
    workspace.assert_promises_hold(&workspace.execute("run small.toml --output out --clock wall"));
    let summary = workspace.open_run().read_summary().unwrap();
    assert_eq!(summary.clock.as_deref(), Some("wall"));
    assert_eq!(summary.modelled, ["network links", "proofs"]);
    assert!(!summary.to_string().contains("protocol time"), "{summary}");
    assert_output(&workspace.execute("run small.toml --engine virtual --clock wall"), 2, "--clock needs --engine live");
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn node_that_is_stopped_from_outside_invalidates_the_timing_on_the_wall_clock() {
    let (_lock, workspace) = (reserve_cores(), Workspace::new(20, ""));
    let run = workspace.spawn("run small.toml --output out --clock wall");
    workspace.wait_for_saved_slot(0, 1);
    let pid = Pid::from_raw(workspace.read_pid(6).unwrap());
    kill(pid, Signal::SIGSTOP).unwrap();
    workspace.wait_for_saved_slot(0, 14);
    kill(pid, Signal::SIGCONT).unwrap();
    assert_output(&run.wait_for_output(), 3, "node-stopped");
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn stop_that_is_reported_many_slots_late_disturbs_the_run_on_the_wall_clock() {
    let (_lock, workspace) = (reserve_cores(), Workspace::new(1000, ""));
    let run = workspace.spawn("run small.toml --output out --clock wall --allow-overload");
    workspace.wait_for_saved_slot(0, 1);
    let agent_pid = get_parent_pid(workspace.read_pid(0).unwrap());
    kill(Pid::from_raw(agent_pid), Signal::SIGSTOP).unwrap();
    wait_until("the agent has stopped", || get_process_state(agent_pid) == Some('T'));
    let stop_slot = workspace.fetch_json(0, "/v1/status").unwrap()["slot"].as_u64().unwrap();
    workspace.wait_for_saved_slot(0, stop_slot + 10);
    kill(Pid::from_raw(agent_pid), Signal::SIGCONT).unwrap();
    workspace.wait_for_saved_slot(0, stop_slot + 16);
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "node-stopped");
    let summary = workspace.open_run().read_summary().unwrap();
    assert!(summary.disturbed_from_slot.is_some_and(|slot| slot <= stop_slot) && !summary.timing_valid, "{summary}");
}

#[test]
#[ignore = "needs many processes"]
fn stopping_every_process_loses_no_slot() {
    let workspace = Workspace::new(12, "");
    let run = workspace.spawn("run small.toml --output out --failover-timeout 3s --host-timeout 4s");
    workspace.wait_for_saved_slot(0, 2);
    let mut pids: Vec<i32> = workspace.read_endpoints().iter().map(|endpoint| endpoint.pid.unwrap()).collect();
    let agent_pid = get_parent_pid(pids[0]);
    pids.extend([agent_pid, get_parent_pid(agent_pid)]);
    pids.iter().for_each(|&pid| kill(Pid::from_raw(pid), Signal::SIGSTOP).unwrap());
    sleep(STOP_DURATION);
    pids.iter().rev().for_each(|&pid| kill(Pid::from_raw(pid), Signal::SIGCONT).unwrap());
    let rows = workspace.assert_promises_hold(&run.wait_for_output());
    assert_eq!(list_outcomes(&rows), [(RowOutcome::Proven, 7); 12]);
}

#[test]
fn injected_faults_and_resume_work_on_the_fast_clock() {
    let workspace = Workspace::new(100_000, "");
    let run = workspace.spawn("run small.toml --output out --clock fast");
    workspace.wait_for_saved_slot(0, 1);
    assert_output(&workspace.execute("fault out crash --validators 5 --duration 1s"), 0, "accepted");
    let read_saved_slot = || workspace.fetch_json(0, "/v1/status").unwrap()["saved_slot"].as_u64().unwrap();
    workspace.wait_for_saved_slot(0, read_saved_slot() + 20);
    let saved_slot = read_saved_slot();
    run.send_signal(Signal::SIGKILL);
    run.wait_for_output();

    let run = workspace.spawn("resume out");
    workspace.wait_for_saved_slot(0, saved_slot + 60);
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "slotsim resume out");
    let (summary, rows) = (workspace.open_run().read_summary().unwrap(), workspace.open_run().read_rows().unwrap());
    assert!(summary.host_overloaded_slots.slot_count == 0 && summary.clock.as_deref() == Some("fast"));
    assert!(summary.promises.iter().all(|(_, promise)| promise.violation_count == 0));
    // The crash lasts exactly two slots, although they take only milliseconds.
    let crash_rows = rows.iter().filter(|row| row.fault == "crash" && row.down_validator_count == 1);
    assert_eq!(crash_rows.count(), 2);
}
