//! Stores that are corrupted or restored by something other than a fault.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use nix::sys::signal::Signal;
use slotsim_results::FailureKind;

use crate::cluster::{Process, Workspace, assert_output, wait_until};
use crate::hosts::{create_host_options, kill_process, spawn_cluster, spawn_host};
use crate::resume::read_files;

pub const OPTIONS: &str = "--clock fast --set timing.slot=120ms --set prover.cost=1ms";

/// Interrupts `run` 10 slots after validator 1 is ready, and asserts that no promise is violated.
pub fn interrupt_run(workspace: &Workspace, run: Process) {
    let mut status = None;
    wait_until("validator 1 is ready", || {
        status = workspace.fetch_json(1, "/v1/status").filter(|status| status["ready"] == true);
        status.is_some()
    });
    workspace.wait_for_saved_slot(1, status.unwrap()["slot"].as_u64().unwrap() + 10);
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "slotsim resume");
    // Another run may take these ports before the next `resume`.
    fs::remove_file(workspace.get_path("out/endpoints.json")).unwrap();
}

pub fn read_disk_loss_counts(workspace: &Workspace) -> Vec<u64> {
    let mut reader = csv::Reader::from_path(workspace.get_path("out/nodes.csv")).unwrap();
    let index = reader.headers().unwrap().iter().position(|name| name == "disk_loss_count").unwrap();
    reader.records().map(|record| record.unwrap()[index].parse().unwrap()).collect()
}

#[test]
fn each_corrupt_chain_entry_is_repaired_and_named_as_an_unplanned_failure() {
    let workspace = Workspace::new(1000, "");
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS}"));
    for slot in [3, 12] {
        workspace.wait_for_saved_slot(1, slot + 2);
        let path = format!("/v1/slots/{slot}");
        let expected = workspace.fetch_json(1, &path).unwrap();
        let chain = File::options().write(true).open(workspace.get_path("out/nodes/validator-1/data/chain-0000000000"));
        // Erases the slot's index entry.
        chain.unwrap().write_all_at(&[0; 12], 8 + 12 * slot).unwrap();
        wait_until("the record is served again", || workspace.fetch_json(1, &path).as_ref() == Some(&expected));
    }
    interrupt_run(&workspace, run);
    let mut failures = workspace.open_run().read_summary().unwrap().unplanned_failures;
    failures.retain(|failure| failure.kind == FailureKind::NodeExit);
    assert_eq!(failures.len(), 2, "{failures:?}");
    assert!(failures.iter().all(|failure| failure.nodes == [1] && failure.marked_slots.slot_count > 0), "{failures:?}");
}

#[test]
fn store_whose_changed_files_are_restored_counts_as_one_lost_disk_like_an_erased_one() {
    let fault = r#"faults = [{ kind = "crash", validators = "2", slots = "2-3", disk = "empty" }]"#;
    let workspace = Workspace::new(1000, fault);
    interrupt_run(&workspace, workspace.spawn(&format!("run small.toml --output out {OPTIONS}")));
    let paths = ["log-0", "log-1", "chain-0000000000", "shards-0000000000"]
        .map(|name| workspace.get_path("out/nodes/validator-1/data").join(name));
    let copies = paths.map(|path| (fs::read(&path).unwrap(), path));
    interrupt_run(&workspace, workspace.spawn("resume out"));
    copies.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    interrupt_run(&workspace, workspace.spawn("resume out"));
    assert_eq!(read_disk_loss_counts(&workspace), [0, 1, 1, 0, 0, 0, 0, 0, 0]);
}

#[test]
fn snapshot_of_a_whole_node_directory_counts_as_one_lost_disk() {
    let workspace = Workspace::new(1000, "");
    interrupt_run(&workspace, workspace.spawn(&format!("run small.toml --output out {OPTIONS}")));
    let copies = read_files(&workspace.get_path("out/nodes/validator-1"));
    interrupt_run(&workspace, workspace.spawn("resume out"));
    // A snapshot keeps the change time of the files that it does not change.
    for (path, bytes) in copies.iter().filter(|(path, bytes)| fs::read(path).ok().as_ref() != Some(bytes)) {
        fs::write(path, bytes).unwrap();
    }
    interrupt_run(&workspace, workspace.spawn("resume out"));
    assert_eq!(read_disk_loss_counts(&workspace), [0, 1, 0, 0, 0, 0, 0, 0, 0]);
}

#[test]
fn host_that_restarts_from_a_snapshot_of_its_file_system_counts_as_lost_disks() {
    assert_host_snapshot_is_one_lost_disk("../../hosts/4/supervisor.log");
}

#[test]
fn host_snapshot_with_a_current_time_bound_counts_as_lost_disks() {
    assert_host_snapshot_is_one_lost_disk("data/generation-1.json");
}

/// Restores the logs and the flush position of the only node of host 4, and the file `name` in that node's directory.
fn assert_host_snapshot_is_one_lost_disk(name: &str) {
    let (workspace, (options, _ports)) = (Workspace::new(1000, ""), create_host_options());
    let (run, [_hosts @ .., host]) = spawn_cluster(&workspace, &format!("{options} {OPTIONS}"));
    workspace.wait_for_saved_slot(4, 3);
    // Writing the old contents in place keeps every inode and leaves no sign in the file times, like a snapshot.
    let paths = [name, "../../flush-positions/4", "events.log", "data/log-0", "data/log-1"]
        .map(|name| workspace.get_path("disks/host-4/nodes/validator-4").join(name));
    let copies = paths.map(|path| (fs::read(&path).unwrap(), path));
    let slot = workspace.fetch_json(4, "/v1/status").unwrap()["slot"].as_u64().unwrap();
    workspace.wait_for_saved_slot(4, slot + 15);
    kill_process(host);
    let identity = File::open(workspace.get_path("disks/host-4/nodes/validator-4/data/identity")).unwrap();
    wait_until("validator 4 has closed its store", || identity.try_lock().is_ok());
    identity.unlock().unwrap();
    copies.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    let _host = spawn_host(&workspace, 4);
    interrupt_run(&workspace, run);
    assert_eq!(read_disk_loss_counts(&workspace), [0, 0, 0, 0, 1, 0, 0, 0, 0]);
}
