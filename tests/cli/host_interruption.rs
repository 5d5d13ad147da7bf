//! Stops every host of a run on loopback, as a Slurm time limit does, and resumes the run.

use std::fs;
use std::process::{Command, Output};

use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use serde_json::Value;
use slotsim_results::{PromiseStatus, RowOutcome, RunDirectory};

use crate::cluster::{
    Process, Workspace, assert_output, assert_promises_hold, erase_directory, get_process_state, get_text, wait_until,
};
use crate::hosts::{create_host_options, kill_process, spawn_cluster, spawn_host, write_launcher};

/// Waits until validator 0 has saved `slot_count` more slots than `records` holds, and replaces them with its records.
fn wait_for_progress(workspace: &Workspace, records: &mut Vec<Value>, slot_count: usize) {
    workspace.wait_for_saved_slot(0, (records.len() + slot_count) as u64);
    let served: Vec<Value> = serde_json::from_value(workspace.fetch_json(0, "/v1/slots").unwrap()).unwrap();
    assert_eq!(served[..records.len()], *records);
    *records = served;
}

/// Sends `signal` to the coordinator and every launched host at once.
fn signal_job(workspace: &Workspace, run: Process, signal: Signal) -> Output {
    let group = fs::read_to_string(workspace.get_path("launcher.pid")).unwrap().trim().parse().unwrap();
    killpg(Pid::from_raw(group), signal).unwrap();
    run.send_signal(signal);
    run.wait_for_output()
}

#[track_caller]
fn assert_interrupted_without_violation(workspace: &Workspace) {
    let output = workspace.execute("check out");
    assert_output(&output, 3, "slotsim resume out");
    assert!(!get_text(&output).to_lowercase().contains("violated"), "{}", get_text(&output));
}

#[track_caller]
fn assert_run_continues(workspace: &Workspace, output: &Output, records: &[Value]) {
    let rows = workspace.assert_run_is_undisturbed(output);
    for (record, row) in records.iter().zip(&rows) {
        assert_eq!(record["block_id"], serde_json::to_value(row.block_id).unwrap());
        assert_eq!(record["post_state"], serde_json::to_value(row.post_state).unwrap());
    }
    assert!(rows[records.len() + 2..].iter().any(|row| row.outcome == RowOutcome::Proven), "{}", get_text(output));
    workspace.assert_run_is_undisturbed(&workspace.execute("check out"));
}

fn copy_directory(workspace: &Workspace, source: &str, destination: &str) {
    let status = Command::new("cp").args(["-a", source, destination]).current_dir(workspace.get_path("")).status();
    assert!(status.unwrap().success());
}

#[test]
#[ignore = "needs many processes"]
fn launched_run_resumes_after_sigterm_and_sigkill_of_the_job_and_on_other_machines() {
    let (workspace, (options, _ports)) = (Workspace::new(32, ""), create_host_options());
    write_launcher(&workspace, "");
    let mut records = Vec::new();
    let run = workspace.spawn(&format!("run small.toml --output out {options} --launcher ./launch"));
    wait_for_progress(&workspace, &mut records, 3);
    assert_output(&signal_job(&workspace, run, Signal::SIGTERM), 3, "slotsim resume out");
    assert_interrupted_without_violation(&workspace);

    copy_directory(&workspace, "out", "copy");
    assert_output(&workspace.execute("resume copy"), 2, "its launcher \"./launch\" is not run");
    let names = ["127.0.0.1"; 10].join(",");
    assert_output(&workspace.execute(&format!("resume out --hosts {names}")), 2, "names 10 hosts for 9 nodes");

    let run = workspace.spawn("resume out");
    wait_for_progress(&workspace, &mut records, 7);
    signal_job(&workspace, run, Signal::SIGKILL);
    assert_interrupted_without_violation(&workspace);

    let output = workspace.execute("resume out --hosts 127.0.0.6,127.0.0.7,127.0.0.8,127.0.0.9,127.0.0.1");
    assert_run_continues(&workspace, &output, &records);
    // Host 0 keeps its machine, and the others take the new ones in order.
    for (endpoint, number) in workspace.read_endpoints().iter().zip([1, 6, 7, 8, 9]) {
        assert!(endpoint.url.starts_with(&format!("http://127.0.0.{number}:")), "{}", endpoint.url);
    }
    assert_eq!(
        workspace.open_run().read_summary().unwrap().promises.recovery.examined.get("restarts").unwrap_or(&0),
        &0
    );

    assert!(get_text(&workspace.execute("check out")).contains("payloads read again"));
    erase_directory(&workspace.get_path("out/host-data/host-2"));
    assert_output(&workspace.execute("check out"), 3, "the stores of host 2 are not in the run directory");
}

#[test]
#[ignore = "needs many processes"]
fn resume_refuses_the_data_of_another_run_and_counts_old_and_absent_host_data_as_lost() {
    let (workspace, (options, _ports)) = (Workspace::new(24, ""), create_host_options());
    write_launcher(&workspace, "");
    let create_command = |output: &str, host_directory: &str| {
        format!("run small.toml --output {output} {options} --launcher ./launch --host-directory {host_directory}")
    };
    workspace.execute(&format!("{} --slots 1", create_command("other", "other-disks")));
    let (run, mut records) = (workspace.spawn(&create_command("out", "disks")), Vec::new());
    wait_for_progress(&workspace, &mut records, 1);
    fs::create_dir_all(workspace.get_path("old/hosts/4")).unwrap();
    copy_directory(&workspace, "disks/host-4/nodes", "old/nodes");
    copy_directory(&workspace, "disks/host-4/hosts/4/supervisor.log", "old/hosts/4/supervisor.log");
    copy_directory(&workspace, "disks/host-4/genesis.json", "old/genesis.json");
    wait_for_progress(&workspace, &mut records, 9);
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "slotsim resume out");

    let host_path = workspace.get_path("disks/host-4");
    erase_directory(&host_path);
    ["out", "disks"].iter().for_each(|name| copy_directory(&workspace, name, &format!("{name}-copy")));
    copy_directory(&workspace, "old", "disks-copy/host-4");
    let output = workspace.execute("resume out-copy --launcher ./launch --host-directory disks-copy");
    assert_output(&output, 0, "all five promises hold");
    let copy = RunDirectory::open(&workspace.get_path("out-copy")).unwrap();
    assert_promises_hold(&copy, &output);

    copy_directory(&workspace, "other-disks/host-4", "disks/host-4");
    assert_output(&workspace.execute("resume out"), 2, "belongs to another run");
    fs::create_dir(workspace.get_path("out/host-data")).unwrap();
    fs::rename(&host_path, workspace.get_path("out/host-data/host-4")).unwrap();
    assert_output(&workspace.execute("check out"), 3, "host-4 belongs to another run");
    erase_directory(&workspace.get_path("out/host-data"));
    assert_interrupted_without_violation(&workspace);
    assert_run_continues(&workspace, &workspace.execute("resume out --lost-hosts 4"), &records);
    assert_eq!(copy.read_summary().unwrap().model_digest, workspace.open_run().read_summary().unwrap().model_digest);
    assert!(get_text(&workspace.execute("check out")).contains("payloads were not audited again"));
}

#[test]
#[ignore = "needs many processes"]
fn stop_of_all_hosts_is_no_loss_of_their_disks_and_hosts_may_start_before_resume() {
    let (workspace, (options, _ports)) = (Workspace::new(16, ""), create_host_options());
    let ((run, hosts), mut records) = (spawn_cluster(&workspace, &format!("{options} --host-timeout 4s")), Vec::new());
    wait_for_progress(&workspace, &mut records, 3);
    hosts.iter().for_each(|host| host.send_signal(Signal::SIGKILL));
    assert_output(&run.wait_for_output(), 3, "slotsim resume out");
    assert_interrupted_without_violation(&workspace);

    let hosts = [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    assert_run_continues(&workspace, &workspace.execute("resume out"), &records);
    assert_eq!(workspace.open_run().read_summary().unwrap().promises.recovery.status, PromiseStatus::Holds);
    hosts.into_iter().for_each(|host| assert_output(&host.wait_for_output(), 0, ""));
}

#[test]
fn resume_replaces_hosts_that_linger_after_an_interruption() {
    let (workspace, (options, _ports)) = (Workspace::new(16, ""), create_host_options());
    write_launcher(&workspace, "");
    let ((run, hosts), mut records) = (spawn_cluster(&workspace, &options), Vec::new());
    wait_for_progress(&workspace, &mut records, 3);
    let pid = workspace.read_pid(0).unwrap();
    // The coordinator waits for the stopped host, and is killed before it has released the others.
    hosts[4].send_signal(Signal::SIGSTOP);
    run.send_signal(Signal::SIGINT);
    wait_until("validator 0 has ended", || get_process_state(pid).is_none());
    kill_process(run);
    hosts[4].send_signal(Signal::SIGCONT);

    let output = workspace.execute("resume out --launcher ./launch --host-directory disks");
    assert_run_continues(&workspace, &output, &records);
    hosts.into_iter().for_each(|host| assert_output(&host.wait_for_output(), 0, ""));
}
