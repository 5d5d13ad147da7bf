//! Ctrl-C and SIGKILL of `run`, and `resume`.

use std::fs;

use nix::sys::signal::{Signal, kill};
use nix::sys::stat::Mode;
use nix::unistd::{Pid, mkfifo};
use slotsim_results::{RowOutcome, RunState};
use slotsim_robustness::CLOCK_LEAD_SLOTS;

use crate::cluster::{Workspace, assert_output, get_parent_pid, get_process_state, wait_until};
use crate::hosts::{create_host_options, kill_process, spawn_cluster};
use crate::resume::{read_files, skip_to_time};
use crate::stale_state::SHORT_SLOTS;

#[test]
#[ignore = "runs in real time"]
fn resumes_after_sigkill_and_after_ctrl_c() {
    let workspace = Workspace::new_exclusive(30, "");
    let run = workspace.spawn_run();
    workspace.wait_for_saved_slot(0, 3);
    assert_output(&workspace.execute("resume out"), 2, "in use by another slotsim process");
    run.hold_clock_at(workspace.inject_fault("pause --validators 6 --duration 3s") + 5);
    let pids: Vec<i32> = workspace.read_endpoints().iter().map(|endpoint| endpoint.pid.unwrap()).collect();
    wait_until("validator 6 is paused", || workspace.is_paused(6));
    let served_records = workspace.fetch_json(0, "/v1/slots?from=1&limit=100").unwrap();

    run.send_signal(Signal::SIGKILL);
    run.wait_for_output();
    wait_until("every node has ended", || pids.iter().all(|&pid| get_process_state(pid).is_none()));
    assert_eq!(workspace.open_run().read_manifest().unwrap().state, RunState::Incomplete);
    assert_output(&workspace.execute("check out"), 3, "slotsim resume out");

    let list_urls = || workspace.read_endpoints().into_iter().map(|endpoint| endpoint.url).collect::<Vec<_>>();
    let (expected_urls, resumed_run) = (list_urls(), workspace.spawn("resume out"));
    wait_until("validator 0 has restarted", || {
        assert_eq!(list_urls(), expected_urls);
        workspace.read_pid(0).is_some_and(|pid| pid != pids[0])
    });
    workspace.wait_for_saved_slot(0, served_records.as_array().unwrap().len() as u64 + 6);
    let pids: Vec<i32> = workspace.read_endpoints().iter().filter_map(|endpoint| endpoint.pid).collect();
    resumed_run.send_signal(Signal::SIGINT);
    assert_output(&resumed_run.wait_for_output(), 3, "slotsim resume out");
    assert!(pids.iter().all(|&pid| get_process_state(pid).is_none()));
    assert!(!workspace.open_run().read_summary().unwrap().complete);

    let rows = workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));
    for (record, row) in served_records.as_array().unwrap().iter().zip(&rows) {
        assert_eq!(record["post_state"], serde_json::to_value(row.post_state).unwrap());
        assert_eq!(record["block_id"], serde_json::to_value(row.block_id).unwrap());
    }
    assert!(rows[24..].iter().any(|row| row.outcome == RowOutcome::Proven));
    workspace.assert_run_is_undisturbed(&workspace.execute("check out"));
}

/// In each of these runs, a restart from disk changes outcomes long after the nodes have recovered.
#[test]
#[ignore = "three runs of up to 22 nodes"]
fn killed_validators_change_no_later_row_under_message_loss_or_skip_absent() {
    let skip_absent =
        "slots = 30\nvalidators.count = 20\nprover.cost = '2ms'\nprotocol.proposer_selection = 'skip-absent'";
    for (settings, slot, validator_count) in [
        (
            "slots = 120\nvalidators.count = 7\nfaults = [{ kind = 'loss', amount = '25%', slots = '20-100' }]".into(),
            2,
            1,
        ),
        (format!("{skip_absent}\nfaults = [{{ kind = 'pause', validators = '2-6', slots = '17-19' }}]"), 11, 2),
        (format!("{skip_absent}\nnetwork.time_scale = 0.4"), 11, 2),
    ] {
        let workspace = Workspace::new(1, "");
        fs::write(workspace.get_path("small.toml"), format!("builders.count = 2\npayload.size = '5kB'\n{settings}"))
            .unwrap();
        let run = workspace.spawn("run small.toml --output out --clock fast --checkpoint-interval 200ms");
        run.hold_clock_at(slot + CLOCK_LEAD_SLOTS);
        workspace.wait_for_saved_slot(6, slot - 1);
        let pids = Vec::from_iter((0..validator_count).map(|index| workspace.read_pid(index).unwrap()));
        pids.into_iter().for_each(|pid| kill(Pid::from_raw(pid), Signal::SIGKILL).unwrap());
        let output = run.wait_for_output();
        workspace.assert_run_is_undisturbed(&output);
        assert_output(&output, 0, "node-exit in slot");
    }
}

#[test]
#[ignore = "needs many processes"]
fn ctrl_c_during_a_stall_of_the_agent_writes_incomplete_results() {
    let workspace = Workspace::new(1000, "");
    let run = workspace.spawn("run small.toml --output out --clock paced --host-timeout 1h");
    workspace.wait_for_saved_slot(0, 2);
    let node_pid = workspace.read_pid(0).unwrap();
    kill(Pid::from_raw(get_parent_pid(node_pid)), Signal::SIGSTOP).unwrap();
    run.send_signal(Signal::SIGINT);
    wait_until("validator 0 has ended", || get_process_state(node_pid).is_none());
    assert_output(&run.wait_for_output(), 3, "a host has not stopped its nodes within 12s");
    assert!(!workspace.open_run().read_summary().unwrap().complete);
    assert_output(&workspace.execute("check out"), 3, "slotsim resume out");
}

#[test]
fn disk_mode_is_applied_once_if_the_host_is_killed_before_it_records_that() {
    let fault = r#"faults = [{ kind = "crash", validators = "6", slots = "2-299", disk = "corrupt" }]"#;
    let workspace = Workspace::new(330, fault);
    let run = workspace.spawn("run small.toml --output out --clock paced --set timing.slot=1s");
    workspace.wait_for_saved_slot(0, 2);
    kill_process(run);
    // The clock continues with slot 301.
    skip_to_time(&workspace, 301 * 1_000_000_000);
    // Opening a FIFO that has no reader blocks, so the validator never starts after its disk is damaged.
    let directory = workspace.get_path("out/nodes/validator-6");
    fs::remove_file(directory.join("stderr.log")).unwrap();
    mkfifo(&directory.join("stderr.log"), Mode::S_IRWXU).unwrap();
    // Leaves the files of a kill just before the record, and returns whether the store has changed.
    let read_store = || {
        let mut files = read_files(&directory.join("data"));
        // A restart deletes the undo directory, and the next one has the logged shards of the damaged store.
        files.retain(|path, _| !["/generation-", "/undo-"].iter().any(|name| path.to_string_lossy().contains(name)));
        files
    };
    let resume_until_record = || {
        let previous_files = read_store();
        let run = workspace.spawn("resume out");
        wait_until("the disk mode is recorded", || directory.join("disk-fault.json").exists());
        kill_process(run);
        fs::remove_file(directory.join("disk-fault.json")).unwrap();
        read_store() != previous_files
    };
    assert!(resume_until_record());
    let is_applied_again = resume_until_record();
    drop(workspace);
    assert!(!is_applied_again, "the disk mode is applied again");
}

#[test]
#[ignore = "needs root"]
fn coordinator_whose_disk_is_full_for_a_moment_loses_no_row_or_command() {
    let (workspace, (options, _ports)) = (Workspace::new(60, ""), create_host_options());
    let execute_script = |script| {
        let mut command = std::process::Command::new("sh");
        assert_output(&command.args(["-ec", script]).current_dir(workspace.get_path("")).output().unwrap(), 0, "");
    };
    // The mount is private to this thread and its children.
    // SAFETY: the call takes no pointer.
    assert_eq!(unsafe { nix::libc::unshare(nix::libc::CLONE_NEWNS) }, 0);
    execute_script("mount --make-rprivate /; mkdir out; mount -t tmpfs -o size=64m none out");
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS} --checkpoint-interval 500ms"));
    run.hold_clock_at(50);
    workspace.wait_for_saved_slot(0, 8);
    execute_script("! cat /dev/zero >out/filler");
    let command = workspace.spawn("fault out withhold-proof --slots 55");
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(workspace.fetch_json(0, "/v1/status").unwrap()["slot"].as_u64() < Some(40), "the clock has not waited");
    fs::remove_file(workspace.get_path("out/filler")).unwrap();
    assert_output(&command.wait_for_output(), 0, "accepted");

    kill_process(run);
    execute_script("! cat /dev/zero >out/filler");
    let run = workspace.spawn("resume out");
    std::thread::sleep(std::time::Duration::from_secs(3));
    fs::remove_file(workspace.get_path("out/filler")).unwrap();
    assert_eq!(workspace.assert_run_is_undisturbed(&run.wait_for_output())[54].fault, "withhold-proof");
    workspace.assert_promises_hold(&workspace.execute("check out"));
    execute_script("umount --lazy out");
}
