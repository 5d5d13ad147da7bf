//! The verdicts of a live run whose checker lags behind its nodes.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;
use nix::sys::stat::Mode;
use slotsim_results::{BatchReader, RunDirectory};
use slotsim_types::MILLISECOND;

use crate::cluster::{Workspace, assert_output, wait_until};
use crate::hosts::kill_process;

/// Returns a workspace with the run `virtual`, in which all nodes save slot 5 and then lose their disks at the start of slot 7.
fn create_workspace() -> Workspace {
    create_workspace_with_faults(
        "{ kind = 'crash', validators = 'all', builders = 'all', slots = 6, offset = '30%', disk = 'empty' }",
    )
}

fn create_workspace_with_faults(faults: &str) -> Workspace {
    let workspace = Workspace::new(16, &format!("faults = [{faults}]"));
    assert_output(&workspace.execute("run small.toml --engine virtual --output virtual"), 1, "payload lost");
    workspace
}

#[test]
#[ignore = "runs in real time"]
fn loss_of_all_disks_has_the_results_of_the_virtual_run() {
    let workspace = create_workspace();
    let run = workspace.spawn("run small.toml --clock fast --output out");
    wait_until("a node answers", || workspace.fetch_json(0, "/v1/status").is_some());
    // The nodes reach the checker's limit during each suspension.
    for _ in 0..30 {
        run.send_signal(Signal::SIGSTOP);
        sleep(Duration::from_millis(150));
        run.send_signal(Signal::SIGCONT);
        sleep(Duration::from_millis(5));
    }
    assert_output(&run.wait_for_output(), 1, "payload lost");
    assert_results_of_virtual_run(&workspace);
}

#[test]
fn resume_just_before_the_loss_of_all_disks_has_the_results_of_the_virtual_run() {
    resume_in_slot_6(create_workspace());
}

#[test]
#[ignore = "runs in real time"]
fn replay_that_ends_at_a_crash_and_a_loss_of_disks_has_the_results_of_the_virtual_run() {
    resume_in_slot_6(create_workspace_with_faults(
        "{ kind = 'crash', validators = 'all', slots = 6, offset = '30%', disk = 'empty' }, \
         { kind = 'crash', builders = 'all', slots = 7, disk = 'empty' }",
    ));
}

/// The builders' work on the large payload of slot 7 begins in slot 6 and ends in slot 7, so they need the bound there.
#[test]
#[ignore = "runs in real time"]
fn resume_during_work_that_extends_past_the_loss_of_all_disks_has_the_results_of_the_virtual_run() {
    let fault = "{ kind = 'crash', validators = 'all', builders = 'all', slots = 6, offset = '95%', disk = 'empty' }";
    let settings = "virtual.work_time_factor = 19\npayload.max_size = '16MB'\nworkload.file = 'blocks.csv'";
    let workspace = Workspace::new(16, &format!("{settings}\nfaults = [{fault}]"));
    let rows = (1..=20).map(|slot| format!("10,{}\n", if slot == 7 { 4_000_000 } else { 1000 }));
    fs::write(workspace.get_path("blocks.csv"), format!("proving_ms,payload_bytes\n{}", String::from_iter(rows)))
        .unwrap();
    assert_output(&workspace.execute("run small.toml --engine virtual --output virtual"), 1, "payload lost");

    let run = workspace.spawn("run small.toml --clock fast --output out");
    run.hold_clock_at(6);
    workspace.wait_for_saved_slot(0, 4);
    let mut batches = BatchReader::default();
    wait_until("slot 5, in which slot 4 is saved, is checked", || {
        batches.read_batches(&workspace.open_run()).is_ok() && batches.get_last_saved_slot() >= 4
    });
    // The check of slot 6 blocks when it opens this file.
    let path = workspace.get_path("out/measurements-0.bin");
    fs::remove_file(&path).unwrap();
    nix::unistd::mkfifo(&path, Mode::S_IRWXU).unwrap();
    run.release_clock();
    wait_until("the validators have crashed", || (0..7).all(|index| workspace.read_pid(index).is_none()));
    kill_process(run);
    fs::remove_file(&path).unwrap();
    assert_output(&workspace.execute("resume out"), 1, "payload lost");
    assert_results_of_virtual_run(&workspace);
}

/// Kills and resumes the live run before slot 6 is checked. Its replay must not reach the faults of slot 7.
fn resume_in_slot_6(workspace: Workspace) {
    let run = workspace.spawn("run small.toml --clock fast --output out");
    run.hold_clock_at(6);
    // The clock reaches slot 6 only once the bound covers it.
    let read_time = || workspace.fetch_json(0, "/v1/status")?["run_time_ms"].as_i64();
    let slot_duration =
        RunDirectory::open(&workspace.get_path("virtual")).unwrap().read_config().unwrap().timing.slot_duration;
    wait_until("the clock is in slot 6", || read_time() >= Some(6 * slot_duration / MILLISECOND));
    kill_process(run);
    assert_output(&workspace.execute("resume out"), 1, "payload lost");
    assert_results_of_virtual_run(&workspace);
}

fn assert_results_of_virtual_run(workspace: &Workspace) {
    let [found, expected] = ["out", "virtual"].map(|name| {
        let summary = RunDirectory::open(&workspace.get_path(name)).unwrap().read_summary().unwrap();
        let verdicts = Vec::from_iter(summary.promises.iter().map(|(_, promise)| promise.status));
        (summary.model_digest, summary.lost_payload_count, verdicts)
    });
    assert_eq!(found, expected, "the live run differs from the virtual run");
}
