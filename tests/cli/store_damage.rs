//! Stores that are corrupted or restored by something other than a fault.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use nix::sys::signal::Signal;
use slotsim_fuzz::find_row_difference;
use slotsim_results::{FailureKind, RunDirectory};
use slotsim_store::list_checkpoint_times;

use crate::cluster::{Process, Workspace, assert_output, reserve_cores, wait_until};
use crate::hosts::{create_host_options, kill_process, spawn_cluster, spawn_host};
use crate::resume::read_files;

/// No test reaches it, however long it waits on the fast clock.
const SLOT_COUNT: u64 = 100_000;
pub const OPTIONS: &str = "--clock fast --set timing.slot=120ms --set prover.cost=1ms";
const WALL_OPTIONS: &str = "--clock wall --set timing.slot=120ms --set prover.cost=1ms";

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

/// Asserts that the interrupted run has the rows of a virtual run. Only `expected_nodes` have lost a disk, through a fault.
#[track_caller]
fn assert_no_row_has_changed(workspace: &Workspace, expected_nodes: &[usize]) {
    /// The interruption cuts the events of the last slots.
    const INCOMPLETE_ROW_COUNT: usize = 3;
    assert_eq!(
        read_disk_loss_counts(workspace),
        Vec::from_iter((0..9).map(|node| u64::from(expected_nodes.contains(&node))))
    );
    assert_eq!(workspace.open_run().read_summary().unwrap().disturbed_from_slot, None);
    let rows = workspace.open_run().read_rows().unwrap();
    // All runs of 256 slots or more make their retrievals in the same slots.
    let command = format!("run out/scenario.toml --engine virtual --output virtual --slots {}", rows.len().max(256));
    assert_output(&workspace.execute(&command), 0, "");
    let expected = RunDirectory::open(&workspace.get_path("virtual")).unwrap().read_rows().unwrap();
    let row_count = rows.len() - INCOMPLETE_ROW_COUNT;
    assert_eq!(find_row_difference(&expected[..row_count], &rows[..row_count]), None);
}

/// Returns the nodes of each unplanned failure of `kind`.
fn list_failed_nodes(workspace: &Workspace, kind: FailureKind) -> Vec<Vec<u32>> {
    let failures = workspace.open_run().read_summary().unwrap().unplanned_failures;
    failures.into_iter().filter(|failure| failure.kind == kind).map(|failure| failure.nodes).collect()
}

#[test]
fn deleted_and_corrupt_archives_change_no_row_of_a_sync_and_a_repair_from_them() {
    let settings = r#"protocol.custody_retention_slots = 32
faults = [
    { kind = "crash", validators = "5-6", builders = "0", slots = "34-35", disk = "empty" },
    { kind = "crash", validators = "0", slots = "38", disk = "stale" },
]"#;
    let workspace = Workspace::new(44, settings);
    let run = workspace.spawn("run small.toml --output out --set timing.slot=120ms");
    run.hold_clock_at(24);
    // Damage to a shard that has had no audit must cause a replay. The check of slot 23 completes the row of slot 19.
    let count_lines = || fs::read_to_string(workspace.get_path("out/slots.csv")).unwrap_or_default().lines().count();
    wait_until("every archived shard is audited", || count_lines() > 19);
    for index in 0..4 {
        for (path, bytes) in read_files(&workspace.get_path(&format!("out/nodes/validator-{index}/data"))) {
            let name = path.file_name().unwrap().to_str().unwrap();
            match ["chain-", "shards-", "snapshot-"].iter().any(|prefix| name.starts_with(prefix)) {
                true if index < 2 => fs::remove_file(path).unwrap(),
                true => File::options()
                    .write(true)
                    .open(path)
                    .unwrap()
                    .write_all_at(&[0xa5; 64], bytes.len() as u64 - 64)
                    .unwrap(),
                false => {}
            }
        }
    }
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
    assert_eq!(
        BTreeSet::from_iter(list_failed_nodes(&workspace, FailureKind::StoreDamage).concat()),
        [0, 1, 2, 3].into()
    );
    assert_eq!(workspace.read_generation(), 1, "the damage has caused a replay");
    // Without an agent, `check` reads only the files.
    workspace.assert_promises_hold(&workspace.execute("check out"));
}

#[test]
fn shard_that_is_lost_before_its_first_audit_is_replayed_and_named_as_an_unplanned_failure() {
    let workspace = Workspace::new(14, "");
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS} --checkpoint-interval 1h"));
    run.hold_clock_at(5);
    workspace.wait_for_saved_slot(1, 3);
    // The node writes its next shard to the renamed file.
    fs::rename(workspace.get_path("out/nodes/validator-1/data/shards-0000000000"), workspace.get_path("shards"))
        .unwrap();
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
    assert_eq!(BTreeSet::from_iter(list_failed_nodes(&workspace, FailureKind::StoreDamage).concat()), [1].into());
    assert_eq!(workspace.read_generation(), 2);
    workspace.assert_promises_hold(&workspace.execute("check out"));
}

#[test]
fn corrupt_catalog_enters_no_checkpoint() {
    let workspace = Workspace::new(SLOT_COUNT, "");
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS} --checkpoint-interval 100ms"));
    let path = workspace.get_path("out/rebuild/entries-0.bin");
    wait_until("a checkpoint has written the catalog", || path.metadata().is_ok_and(|it| it.len() > 0));
    File::options().write(true).open(path).unwrap().write_all_at(&[0xa5; 8], 0).unwrap();
    let list_times = || list_checkpoint_times(&workspace.get_path("out/nodes/validator-0/data")).unwrap().into_iter();
    let damage_time = list_times().max();
    wait_until("a later checkpoint is complete", || list_times().min() > damage_time);
    interrupt_run(&workspace, run);
    interrupt_run(&workspace, workspace.spawn("resume out"));
    assert_no_row_has_changed(&workspace, &[]);
}

#[test]
fn each_corrupt_chain_entry_is_rebuilt_and_named_as_an_unplanned_failure() {
    let workspace = erase_chain_entries(OPTIONS);
    assert_eq!(list_failed_nodes(&workspace, FailureKind::StoreDamage), [[1], [1]]);
    assert_eq!(workspace.read_generation(), 1, "the damage has caused a replay");
    assert_no_row_has_changed(&workspace, &[]);
}

#[test]
#[ignore = "runs in real time"]
fn each_corrupt_chain_entry_restarts_its_node_on_the_wall_clock() {
    let _lock = reserve_cores();
    assert_eq!(list_failed_nodes(&erase_chain_entries(WALL_OPTIONS), FailureKind::NodeExit), [[1], [1]]);
}

fn erase_chain_entries(options: &str) -> Workspace {
    let workspace = Workspace::new(SLOT_COUNT, "");
    let run = workspace.spawn(&format!("run small.toml --output out {options}"));
    for (index, slot) in [3, 12].into_iter().enumerate() {
        workspace.wait_for_saved_slot(1, slot + 2);
        let path = format!("/v1/slots/{slot}");
        let expected = workspace.fetch_json(1, &path).unwrap();
        let chain = File::options().write(true).open(workspace.get_path("out/nodes/validator-1/data/chain-0000000000"));
        // Erases the slot's index entry.
        chain.unwrap().write_all_at(&[0; 12], 8 + 12 * slot).unwrap();
        wait_until("the record is served again", || workspace.fetch_json(1, &path).as_ref() == Some(&expected));
        if options != WALL_OPTIONS {
            // A host merges the findings of one report that concern one node.
            wait_until("the host reports the damage", || {
                let state = fs::read(workspace.get_path("out/hosts/0/state.json")).unwrap();
                !serde_json::from_slice::<serde_json::Value>(&state).unwrap()["damaged_stores"][index].is_null()
            });
            let status = workspace.fetch_json(1, "/v1/status").unwrap();
            workspace.wait_for_saved_slot(1, status["slot"].as_u64().unwrap() + 1);
            wait_until("the store is rebuilt", || workspace.fetch_json(1, "/v1/status").unwrap()["ready"] == true);
        }
    }
    interrupt_run(&workspace, run);
    workspace
}

#[test]
#[ignore = "needs much CPU time"]
fn store_whose_changed_files_are_restored_changes_no_row() {
    assert_no_row_has_changed(&restore_changed_files(OPTIONS), &[2]);
}

#[test]
#[ignore = "runs in real time"]
fn store_whose_changed_files_are_restored_counts_as_one_lost_disk_on_the_wall_clock() {
    let _lock = reserve_cores();
    assert_eq!(read_disk_loss_counts(&restore_changed_files(WALL_OPTIONS)), [0, 1, 1, 0, 0, 0, 0, 0, 0]);
}

fn restore_changed_files(options: &str) -> Workspace {
    let fault = r#"faults = [{ kind = "crash", validators = "2", slots = "2-3", disk = "empty" }]"#;
    let workspace = Workspace::new(SLOT_COUNT, fault);
    interrupt_run(&workspace, workspace.spawn(&format!("run small.toml --output out {options}")));
    let paths = ["log-0", "log-1", "chain-0000000000", "shards-0000000000"]
        .map(|name| workspace.get_path("out/nodes/validator-1/data").join(name));
    let copies = paths.map(|path| (fs::read(&path).unwrap(), path));
    interrupt_run(&workspace, workspace.spawn("resume out"));
    copies.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    interrupt_run(&workspace, workspace.spawn("resume out"));
    workspace
}

#[test]
#[ignore = "needs much CPU time"]
fn snapshot_of_a_whole_node_directory_changes_no_row() {
    let workspace = Workspace::new(SLOT_COUNT, "");
    interrupt_run(&workspace, workspace.spawn(&format!("run small.toml --output out {OPTIONS}")));
    let copies = read_files(&workspace.get_path("out/nodes/validator-1"));
    interrupt_run(&workspace, workspace.spawn("resume out"));
    // A snapshot keeps the change time of the files that it does not change.
    for (path, bytes) in copies.iter().filter(|(path, bytes)| fs::read(path).ok().as_ref() != Some(bytes)) {
        fs::write(path, bytes).unwrap();
    }
    interrupt_run(&workspace, workspace.spawn("resume out"));
    assert_no_row_has_changed(&workspace, &[]);
}

#[test]
#[ignore = "needs many processes"]
fn host_that_restarts_from_a_snapshot_of_its_file_system_changes_no_row() {
    assert_host_snapshot_changes_no_row("../../hosts/4/supervisor.log");
}

#[test]
#[ignore = "needs many processes"]
fn host_snapshot_with_a_current_time_bound_changes_no_row() {
    assert_host_snapshot_changes_no_row("data/generation-1.json");
}

/// Restores the logs and the flush position of the only node of host 4, and the file `name` in that node's directory.
fn assert_host_snapshot_changes_no_row(name: &str) {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_host_options());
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
    assert_no_row_has_changed(&workspace, &[]);
}
