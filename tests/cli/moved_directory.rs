//! A live run whose directory is renamed or replaced while it runs.

use std::fs;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::cluster::{Workspace, assert_output, erase_directory, get_parent_pid, get_process_state, wait_until};
use crate::hosts::{create_host_options, spawn_cluster};
use crate::resume::read_files;
use crate::store_damage::OPTIONS;

#[test]
fn live_run_stops_when_its_directory_is_renamed() {
    let workspace = Workspace::new(20, "");
    let run = workspace.spawn("run small.toml --clock fast --output out");
    run.hold_clock_at(3);
    wait_until("slot 1 is saved", || {
        workspace.fetch_json(0, "/v1/status").is_some_and(|status| status["saved_slot"].as_u64() >= Some(1))
    });
    fs::rename(workspace.get_path("out"), workspace.get_path("moved")).unwrap();
    wait_until("the agent has ended", || slotsim_results::lock_directory(&workspace.get_path("moved/hosts/0")).is_ok());
    assert_output(&run.wait_for_output(), 3, "was moved, deleted or replaced");
    assert_output(&workspace.execute("resume moved"), 0, "all five promises hold");
}

#[test]
fn live_run_continues_when_its_empty_directories_are_deleted() {
    let workspace = Workspace::new(10, "");
    let run = workspace.spawn("run small.toml --clock fast --output out");
    run.hold_clock_at(3);
    workspace.wait_for_saved_slot(0, 1);
    let mut command = std::process::Command::new("find");
    assert!(
        command
            .arg(workspace.get_path("out/working-directory"))
            .args(["-empty", "-delete"])
            .status()
            .unwrap()
            .success()
    );
    assert_output(&run.wait_for_output(), 0, "all five promises hold");
}

#[test]
#[ignore = "needs many processes"]
fn suspended_host_changes_no_file_of_the_directory_that_takes_its_path() {
    let (workspace, (options, _ports)) = (Workspace::new(14, ""), create_host_options());
    let (run, [_hosts @ .., host]) = spawn_cluster(&workspace, &format!("{options} --failover-timeout 5s"));
    run.hold_clock_at(6);
    workspace.wait_for_saved_slot(4, 2);
    // Host 4 has validator 4 alone.
    wait_until("validator 4 has a pid", || workspace.read_pid(4).is_some());
    let (path, pids) = (workspace.get_path("disks/host-4"), [workspace.read_pid(4).unwrap(), host.get_pid()]);
    assert!(workspace.read_endpoints()[4].data_directory.starts_with(path.canonicalize().unwrap()));
    pids.iter().for_each(|&pid| kill(Pid::from_raw(pid), Signal::SIGSTOP).unwrap());
    wait_until("the host is stopped", || pids.iter().all(|&pid| get_process_state(pid) == Some('T')));

    fs::rename(&path, workspace.get_path("moved")).unwrap();
    ["hosts/4", "nodes/validator-4/data"].iter().for_each(|name| fs::create_dir_all(path.join(name)).unwrap());
    pids.iter().for_each(|&pid| kill(Pid::from_raw(pid), Signal::SIGCONT).unwrap());
    run.release_clock();
    let output = host.wait_for_output();
    let files = read_files(&path);
    assert!(files.is_empty(), "the host has written {:?}", files.keys());
    assert_output(&output, 2, "host-4 was moved, deleted or replaced");
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
}

#[test]
#[ignore = "needs many processes"]
fn suspended_coordinator_of_hosts_changes_no_file_of_the_directory_that_takes_its_path() {
    let (workspace, (options, _ports)) = (Workspace::new(400, ""), create_host_options());
    let (run, _hosts) = spawn_cluster(&workspace, &options);
    workspace.wait_for_saved_slot(0, 2);
    run.send_signal(Signal::SIGSTOP);
    wait_until("the coordinator is stopped", || get_process_state(run.get_pid()) == Some('T'));
    let path = workspace.get_path("out");
    fs::rename(&path, workspace.get_path("moved")).unwrap();
    (0..5).for_each(|index| fs::create_dir_all(path.join(format!("hosts/{index}"))).unwrap());
    run.send_signal(Signal::SIGCONT);
    let output = run.wait_for_output();
    let files = read_files(&path);
    assert!(files.is_empty(), "the coordinator has written {:?}", files.keys());
    // A write that the signal has interrupted fails with another message.
    assert_output(&output, 3, "");
}

#[test]
#[ignore = "runs in real time"]
fn suspended_run_changes_no_file_of_the_next_run_at_its_path() {
    let cases = [Signal::SIGTSTP, Signal::SIGSTOP].map(|signal| [(true, signal), (false, signal)]);
    for (is_directory_kept, signal) in cases.concat() {
        let workspace = Workspace::new(400, "");
        let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS}"));
        workspace.wait_for_saved_slot(0, 2);
        let node_pids = Vec::from_iter(workspace.read_endpoints().iter().filter_map(|endpoint| endpoint.pid));
        let agent_pid = get_parent_pid(node_pids[0]);
        let pids = [node_pids, vec![agent_pid, get_parent_pid(agent_pid)]].concat();
        // Only Ctrl-Z makes the coordinator pass the signals on.
        let send_signal = |sent_signal| match signal {
            Signal::SIGTSTP => run.send_signal(sent_signal),
            _ => pids.iter().for_each(|&pid| _ = kill(Pid::from_raw(pid), sent_signal)),
        };
        send_signal(signal);
        wait_until("every process is stopped", || pids.iter().all(|&pid| get_process_state(pid) == Some('T')));

        let path = workspace.get_path("out");
        if is_directory_kept {
            for entry in fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()) {
                fs::remove_dir_all(&entry).or_else(|_| fs::remove_file(&entry)).unwrap();
            }
        } else {
            erase_directory(&path);
        }
        assert_output(&workspace.execute(&format!("run small.toml --output out --slots 4 {OPTIONS}")), 0, "");
        let expected = read_files(&path);
        send_signal(Signal::SIGCONT);
        let output = run.wait_for_output();
        wait_until("every process has ended", || pids.iter().all(|&pid| get_process_state(pid).is_none()));
        let files = read_files(&path);
        let changed_paths =
            Vec::from_iter(files.keys().chain(expected.keys()).filter(|&it| files.get(it) != expected.get(it)));
        assert!(changed_paths.is_empty(), "after {signal}, the first run has changed {changed_paths:?}");
        assert_output(&output, 3, "was moved, deleted or replaced");
    }
}
