//! `slotsim worker`: a run in segments on several machines, which are processes on this one.

use std::fs;
use std::net::Ipv4Addr;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::{Output, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_node::PortReservation;

use crate::cluster::{Process, Workspace, assert_output, wait_until};
use crate::host_membership::start_ssh_server;
use crate::segment_defects::spawn_with_defect;
use crate::segments::{
    RUN, assert_equals_virtual_run, list_first_slots, list_pids, read_attempts, wait_until_workers_are_gone,
};

/// Returns the options for `host_count` hosts, and the reservation that keeps other runs off the port.
fn create_options(host_count: usize) -> (String, PortReservation) {
    let ports = PortReservation::reserve(Ipv4Addr::LOCALHOST.into(), 1).unwrap();
    let (hosts, port) = (vec!["127.0.0.1"; host_count].join(","), ports.get_addresses()[0].peer.port());
    (format!("--hosts {hosts} --first-port {port}"), ports)
}

fn spawn_coordinator(workspace: &Workspace, arguments: &str) -> Process {
    let run = workspace.spawn(arguments);
    wait_until("worker.json exists", || workspace.get_path("out/worker.json").exists());
    run
}

fn format_worker_arguments(workspace: &Workspace, name: &str) -> String {
    format!(
        "worker out/worker.json --name {name} --directory {}",
        workspace.get_path("").canonicalize().unwrap().join("scratch").display()
    )
}

/// Its tasks cannot pass the scenario's last slot until the result has released its clock.
fn spawn_worker(workspace: &Workspace, name: &str) -> Process {
    let mut command = workspace.create_command(&format_worker_arguments(workspace, name));
    workspace.spawn_command(command.process_group(0).stdout(Stdio::piped()).stderr(Stdio::piped()))
}

fn list_workers(workspace: &Workspace, outcome: &str) -> Vec<String> {
    read_attempts(workspace)
        .into_iter()
        .filter(|attempt| attempt["outcome"] == outcome)
        .map(|it| it["worker"].clone())
        .collect()
}

fn write_script(workspace: &Workspace, name: &str, text: &str) {
    fs::write(workspace.get_path(name), format!("#!/bin/sh\n{text}\n")).unwrap();
    fs::set_permissions(workspace.get_path(name), fs::Permissions::from_mode(0o755)).unwrap();
}

#[test]
fn workers_join_leave_vanish_and_outlast_an_interrupted_or_killed_coordinator() {
    let (workspace, (options, _ports)) = (Workspace::new(12, ""), create_options(1));
    let mut run = spawn_coordinator(&workspace, &format!("{RUN} {options} --failover-timeout 3s"));
    let wait_for_task = || {
        wait_until("only the last task runs", || {
            !list_first_slots(&workspace, "completed").is_empty() && list_pids(&workspace, "node-template").len() == 10
        })
    };
    for (name, signal) in [("leaving", Signal::SIGTERM), ("killed", Signal::SIGKILL)] {
        let worker = spawn_worker(&workspace, name);
        wait_for_task();
        worker.send_signal(signal);
        worker.wait_for_output();
        wait_until_workers_are_gone(&workspace, "scratch");
    }
    let worker = spawn_worker(&workspace, "=last");
    wait_for_task();
    let node_pids = list_pids(&workspace, "node-template");
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        run.send_signal(signal);
        run.wait_for_output();
        run = workspace.spawn("resume out");
        workspace.wait_for_saved_slot(0, 1);
        assert_eq!(list_pids(&workspace, "node-template"), node_pids, "{signal}");
    }
    assert_output(&worker.wait_for_output(), 0, "");
    assert_equals_virtual_run(&workspace, &run.wait_for_output());
    assert_eq!(list_workers(&workspace, "accepted"), ["leaving", "'=last"]);
    wait_until_workers_are_gone(&workspace, "scratch");
}

#[test]
fn report_from_a_damaged_disk_is_repeated_on_another_worker() {
    let (workspace, (options, _ports)) = (Workspace::new(12, ""), create_options(2));
    let run = spawn_coordinator(&workspace, &format!("{RUN} {options}"));
    let damaged_worker =
        spawn_with_defect(&workspace, &format_worker_arguments(&workspace, "damaged"), "shards 0-7 validator-2");
    wait_until("the first segment has a result", || list_first_slots(&workspace, "completed") == [0]);
    let worker = spawn_worker(&workspace, "intact");
    wait_until("the second worker has joined", || fs::read_dir(workspace.get_path("scratch")).unwrap().count() == 2);
    [&damaged_worker, &worker].into_iter().for_each(Process::release_clock);
    assert_equals_virtual_run(&workspace, &run.wait_for_output());
    assert_eq!(
        (list_workers(&workspace, "unanswered"), list_workers(&workspace, "accepted").contains(&"intact".into())),
        (vec!["damaged".into()], true)
    );
}

#[test]
fn two_different_results_of_one_task_stop_the_run_for_good() {
    let (workspace, (options, _ports)) = (Workspace::new(20, ""), create_options(2));
    let arguments =
        format!("run small.toml --output out --segments --segment-slots 20 {options} --failover-timeout 2s");
    let run = spawn_coordinator(&workspace, &arguments);
    let defect = "nodes 0-19 faults=[{ kind = 'withhold-proof', slots = '5' }]";
    let first_worker = spawn_with_defect(&workspace, &format_worker_arguments(&workspace, "first"), defect);
    first_worker.hold_clock_at(2);
    wait_until("the first worker has its nodes", || list_pids(&workspace, "node-template").len() >= 10);
    // Its task continues, and sends its result by itself.
    first_worker.send_signal(Signal::SIGSTOP);
    let _second_worker = spawn_worker(&workspace, "second");
    wait_until("the second worker has a result", || list_workers(&workspace, "completed") == ["second"]);
    first_worker.release_clock();
    assert_output(&run.wait_for_output(), 3, "two results of slots 0-19 have different end states");
    first_worker.send_signal(Signal::SIGCONT);
    assert_output(
        &workspace.execute("resume out --hosts 127.0.0.1 --launcher env --host-directory scratch"),
        3,
        "two results of slots 0-19",
    );
}

/// Runs 28 slots. The result of slots 8-15 is checked before a duplicate with `defect` arrives.
fn run_with_late_duplicate(workspace: &Workspace, defect: &str) -> Output {
    let (options, _ports) = create_options(2);
    let run = spawn_coordinator(workspace, &format!("{RUN} {options} --failover-timeout 2s"));
    let first_worker = spawn_with_defect(workspace, &format_worker_arguments(workspace, "first"), defect);
    first_worker.hold_clock_at(10);
    wait_until("the first worker runs slots 8-15", || {
        list_first_slots(workspace, "completed") == [0] && list_pids(workspace, "node-template").len() >= 10
    });
    // Its task continues, and sends its result by itself.
    first_worker.send_signal(Signal::SIGSTOP);
    let second_worker = spawn_worker(workspace, "second");
    wait_until("slots 8-15 are checked", || list_first_slots(workspace, "accepted") == [0, 8]);
    first_worker.hold_clock_at(16);
    wait_until("the duplicate has arrived", || list_first_slots(workspace, "duplicate").contains(&8));
    second_worker.release_clock();
    run.wait_for_output()
}

#[test]
fn wrong_download_that_only_a_duplicate_has_is_a_violation() {
    let workspace = Workspace::new(28, "");
    let output = run_with_late_duplicate(&workspace, "download 8-15 10");
    assert_output(&output, 1, "returned a wrong payload");
    assert_output(&workspace.execute("check out"), 1, "returned a wrong payload");
}

#[test]
fn shard_that_only_a_duplicate_lacks_repeats_the_task() {
    let workspace = Workspace::new(28, "");
    let output = run_with_late_duplicate(&workspace, "shards 8-15 validator-2");
    assert_output(&output, 0, "slots 8-15 run again");
    assert_equals_virtual_run(&workspace, &output);
}

#[test]
fn run_that_no_worker_joins_stops_after_the_host_timeout() {
    let (workspace, (options, _ports)) = (Workspace::new(4, ""), create_options(1));
    let run = workspace.spawn(&format!("{RUN} {options} --failover-timeout 1s --host-timeout 2s"));
    wait_until("the run has stopped", || workspace.get_path("out/summary.json").exists());
    assert_output(&run.wait_for_output(), 3, "no worker has answered for 2s");
}

#[test]
fn worker_of_another_build_is_refused() {
    let (workspace, (options, _ports)) = (Workspace::new(4, ""), create_options(1));
    let _run = spawn_coordinator(&workspace, &format!("{RUN} {options}"));
    workspace.switch_to_other_build();
    assert_output(&workspace.execute("worker out/worker.json"), 2, "but the run needs build");
}

#[test]
fn launcher_starts_the_workers_and_its_failure_leaves_no_directory() {
    let (workspace, (options, _ports)) = (Workspace::new(12, ""), create_options(2));
    let arguments =
        format!("{RUN} {options} --launcher ./launch --host-directory {}", workspace.get_path("scratch").display());
    write_script(&workspace, "launch", "exit 7");
    assert_output(&workspace.execute(&arguments), 2, "no worker has started");
    assert!(!workspace.get_path("out").exists());
    write_script(
        &workspace,
        "launch",
        "input=$(cat)\nfor name in a b; do printf %s \"$input\" | \"$@\" --name $name & done; wait",
    );
    assert_equals_virtual_run(&workspace, &workspace.execute(&arguments));
    assert_eq!(fs::read_dir(workspace.get_path("scratch")).unwrap().count(), 0);
}

#[test]
fn ssh_leaves_no_copy_of_the_program() {
    let (workspace, (options, _ports)) = (Workspace::new(4, ""), create_options(1));
    write_script(&workspace, "ssh", "while [ \"$1\" != -- ]; do shift; done; exec sh -c \"$3\"");
    let mut command = workspace
        .create_command(&format!("{RUN} {options} --ssh --host-directory {}", workspace.get_path("scratch").display()));
    command.env("PATH", format!("{}:{}", workspace.get_path("").display(), std::env::var("PATH").unwrap()));
    assert_equals_virtual_run(&workspace, &command.output().unwrap());
    assert_eq!(list_workers(&workspace, "accepted")[0], "127.0.0.1");
    assert_eq!(fs::read_dir(workspace.get_path("scratch")).unwrap().count(), 0);
}

#[test]
#[ignore = "needs root and sshd"]
fn ssh_starts_a_killed_worker_again_and_tolerates_a_machine_that_is_down() {
    let (workspace, (options, ports)) = (Workspace::new(12, ""), create_options(1));
    let _server = start_ssh_server(&workspace, ports.get_addresses()[0].api.port());
    let hold_path = workspace.get_path("hold");
    fs::write(&hold_path, "").unwrap();
    // The remote shell gets no variable of this one.
    fs::rename(workspace.get_path("bin/ssh"), workspace.get_path("bin/real-ssh")).unwrap();
    let remote_command = format!("\"export SLOTSIM_CLOCK_HOLD={}; $3\"", hold_path.display());
    write_script(
        &workspace,
        "bin/ssh",
        &format!("while [ \"$1\" != -- ]; do shift; done; exec real-ssh -o BatchMode=yes \"$2\" {remote_command}"),
    );
    let options = options.replace("127.0.0.1", "127.0.0.2,127.0.0.9");
    let mut command =
        workspace.create_command(&format!("{RUN} {options} --ssh --failover-timeout 2s --host-directory"));
    command.arg(workspace.get_path("the workers' $files"));
    command.env("PATH", format!("{}:{}", workspace.get_path("bin").display(), std::env::var("PATH").unwrap()));
    let run = workspace.spawn_command(command.stdout(Stdio::piped()).stderr(Stdio::piped()));
    wait_until("the first segment has a result", || list_first_slots(&workspace, "completed") == [0]);
    kill(Pid::from_raw(list_pids(&workspace, "worker")[0]), Signal::SIGKILL).unwrap();
    fs::remove_file(hold_path).unwrap();
    let output = run.wait_for_output();
    assert_output(&output, 0, "ssh to 127.0.0.2 has ended");
    assert_output(&output, 0, "connect to host 127.0.0.9");
    assert_equals_virtual_run(&workspace, &output);
    wait_until_workers_are_gone(&workspace, "the workers' $files");
}
