//! Unplanned failures of a run in segments on one machine cost only time.

use std::fs;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_history::{CheckOptions, RecordOptions, check_history, read_history, record_history};

use crate::cluster::{Process, Workspace, assert_output, wait_until};
use crate::segments::{
    RUN, assert_equals_virtual_run, list_first_slots, list_pids, read_attempts, wait_until_workers_are_gone,
};

const WORKERS_DIRECTORY: &str = "out/segments/workers";

/// Returns a run of 20 slots whose last segment, from slot 16, has its nodes and cannot end.
fn spawn_held_run(workspace: &Workspace, options: &str) -> Process {
    let run = workspace.spawn(&format!("{RUN} {options}"));
    wait_until("the first segment is accepted", || list_first_slots(workspace, "accepted") == [0]);
    wait_for_nodes(workspace, &[]);
    run
}

/// Waits until a task has its nine nodes and their template, none of which is in `earlier_pids`.
fn wait_for_nodes(workspace: &Workspace, earlier_pids: &[i32]) -> Vec<i32> {
    let mut pids = Vec::new();
    wait_until("a task has its nodes", || {
        pids = list_pids(workspace, "node-template");
        pids.len() == 10 && pids.iter().all(|pid| !earlier_pids.contains(pid))
    });
    pids
}

fn send_signal(pid: i32, signal: Signal) {
    kill(Pid::from_raw(pid), signal).unwrap();
}

#[test]
fn killed_node_and_killed_or_paused_worker_repeat_the_task() {
    let workspace = Workspace::new(20, "");
    let run = spawn_held_run(&workspace, "--failover-timeout 5s");
    let mut pids = wait_for_nodes(&workspace, &[]);
    for signal in [Signal::SIGKILL, Signal::SIGSTOP] {
        send_signal(list_pids(&workspace, "worker")[0], signal);
        pids = wait_for_nodes(&workspace, &pids);
    }
    pids.iter().for_each(|&pid| _ = kill(Pid::from_raw(pid), Signal::SIGKILL));
    let output = run.wait_for_output();
    assert_output(&output, 0, "worker local does not answer");
    let counts = assert_equals_virtual_run(&workspace, &output);
    assert_eq!(
        (counts.repeated_count, list_first_slots(&workspace, "lost"), list_first_slots(&workspace, "failed")),
        (3, vec![16, 16], vec![16])
    );
    wait_until_workers_are_gone(&workspace, WORKERS_DIRECTORY);
}

#[test]
fn interrupted_or_killed_run_leaves_no_process_and_resume_keeps_its_results() {
    let workspace = Workspace::new(20, "");
    let mut run = spawn_held_run(&workspace, "");
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        run.send_signal(signal);
        assert_eq!(run.wait_for_output().status.code(), (signal == Signal::SIGINT).then_some(3));
        wait_until_workers_are_gone(&workspace, WORKERS_DIRECTORY);
        assert_output(&workspace.execute("report out"), 0, "");
        run = workspace.spawn("resume out");
        wait_for_nodes(&workspace, &[]);
    }
    assert_equals_virtual_run(&workspace, &run.wait_for_output());
    assert_eq!(read_attempts(&workspace).iter().filter(|attempt| attempt["first_slot"] != "16").count(), 2);
}

#[test]
fn resume_computes_damaged_results_and_plans_again() {
    let workspace = Workspace::new(20, "");
    let run = spawn_held_run(&workspace, "");
    run.send_signal(Signal::SIGKILL);
    run.wait_for_output();
    wait_until_workers_are_gone(&workspace, WORKERS_DIRECTORY);
    for entry in fs::read_dir(workspace.get_path("out/segments")).unwrap().flatten() {
        if ["result-8", "chain", "state"].iter().any(|prefix| entry.file_name().to_str().unwrap().starts_with(prefix)) {
            fs::write(entry.path(), vec![0; entry.metadata().unwrap().len() as usize]).unwrap();
        }
    }
    assert_equals_virtual_run(&workspace, &workspace.execute("resume out"));
    assert_eq!(read_attempts(&workspace).iter().filter(|attempt| attempt["first_slot"] == "0").count(), 1);
}

#[test]
fn resume_plans_a_damaged_execution_state_again_and_names_a_missing_segments_json() {
    let workspace = Workspace::new(84, "");
    let run = workspace.spawn("run small.toml --output out --segments --segment-slots 80");
    wait_until("the first segment has a result", || list_first_slots(&workspace, "completed") == [0]);
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "");
    let (path, backup_path) = (workspace.get_path("out/segments.json"), workspace.get_path("segments.json"));
    fs::rename(&path, &backup_path).unwrap();
    let output_without_file = workspace.execute("resume out");
    fs::rename(backup_path, path).unwrap();

    let path = workspace.get_path("out/segments/state-64");
    let mut bytes = fs::read(&path).unwrap();
    bytes[0] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(assert_equals_virtual_run(&workspace, &workspace.execute("resume out")).rejected_count, 0);
    assert_eq!(list_first_slots(&workspace, "failed"), [0; 0]);
    assert_output(&output_without_file, 2, "segments.json does not exist");
}

#[test]
fn another_build_refuses_to_resume_and_names_the_build_that_can() {
    let workspace = Workspace::new(4, "");
    let run = workspace.spawn(RUN);
    wait_for_nodes(&workspace, &[]);
    run.send_signal(Signal::SIGINT);
    run.wait_for_output();
    workspace.switch_to_other_build();
    let manifest = workspace.open_run().read_manifest().unwrap();
    assert_output(&workspace.execute("resume out"), 2, &format!("only build {:.8}", manifest.build_id.unwrap()));
    assert_eq!(workspace.open_run().read_manifest().unwrap(), manifest);
}

#[test]
fn clients_see_no_gap_rollback_or_invalid_certificate_across_a_killed_coordinator() {
    let workspace = Workspace::new(20, "faults = [{ kind = 'crash', validators = '0-2', slots = '7-9' }]");
    let options = RecordOptions {
        run_directory: workspace.get_path("out"),
        history_path: workspace.get_path("history.jsonl"),
        client_count: 20,
        final_slot: 20,
        stop_slot: None,
        total_timeout: Duration::from_secs(120),
        idle_timeout: Duration::from_secs(60),
        seed: 1,
        allow_remote: false,
    };
    let stop = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let run = workspace.spawn(RUN);
        let clients = scope.spawn(|| record_history(&options, &stop).unwrap());
        let has_records = || {
            read_history(&options.history_path).is_ok_and(|entries| {
                check_history(&entries, &CheckOptions::default()).is_ok_and(|report| report.saved_slot >= 10)
            })
        };
        wait_until("the clients have the records of two segments", has_records);
        run.send_signal(Signal::SIGKILL);
        run.wait_for_output();
        let run = workspace.spawn("resume out");
        let count_disconnections = || fs::read_to_string(&options.history_path).unwrap().rfind("disconnected");
        wait_until("the clients have reconnected", || {
            count_disconnections().is_some_and(|offset| {
                fs::read_to_string(&options.history_path).unwrap()[offset..].contains("saved_slot")
            })
        });
        workspace.assert_promises_hold(&run.wait_for_output());
        clients.join().unwrap();
    });
    let report = check_history(&read_history(&options.history_path).unwrap(), &CheckOptions::default()).unwrap();
    assert_eq!((report.get_exit_status(), report.saved_slot >= 20), (0, true), "{report}");
}
