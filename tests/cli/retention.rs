//! Live runs under `protocol.custody_retention_slots`.

use std::fs;
use std::process::Output;

use nix::sys::signal::Signal;
use slotsim_results::{PromiseStatus, RowOutcome, SlotRow};

use crate::changed_files::rewrite_sealed_manifest;
use crate::cluster::{Process, Workspace, assert_output, reserve_cores, wait_until};
use crate::hosts::kill_process;
use crate::stale_state::interrupt_run;

fn list_data_files(workspace: &Workspace, node: &str, prefix: &str) -> Vec<std::path::PathBuf> {
    let entries = fs::read_dir(workspace.get_path(&format!("out/nodes/{node}/data"))).unwrap().map(Result::unwrap);
    entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix)).map(|entry| entry.path()).collect()
}

fn delete_data_files(workspace: &Workspace, role: &str, node_count: usize, prefix: &str) {
    let paths = (0..node_count).flat_map(|index| list_data_files(workspace, &format!("{role}-{index}"), prefix));
    paths.for_each(|path| fs::remove_file(path).unwrap());
}

/// Runs with payloads that fill a log in a few slots.
fn spawn_run(workspace: &Workspace, options: &str) -> Process {
    let overrides = "--set payload.size=200kB --set payload.max_size=200kB --set timing.slot=250ms";
    workspace.spawn(format!("run small.toml --output out {overrides} {options}").trim_end())
}

#[test]
#[ignore = "runs in real time"]
fn chain_survives_resume_and_empty_builder_disks_and_check_needs_the_snapshot() {
    let settings = "protocol.custody_retention_slots = 1
        faults = [{ kind = 'crash', builders = 'all', slots = '54', disk = 'empty' }]";
    let workspace = Workspace::new(66, settings);
    let run = spawn_run(&workspace, "");
    run.hold_clock_at(54);
    workspace.wait_for_saved_slot(0, 44);
    wait_until("the first shards are deleted", || {
        list_data_files(&workspace, "validator-0", "shards-0000000000").is_empty()
    });
    kill_process(run);
    delete_data_files(&workspace, "builder", 2, "snapshot");
    let rows = workspace.assert_promises_hold_after_outage(&workspace.execute("resume out"));
    assert!(rows[56..].iter().any(|row| row.outcome == RowOutcome::Proven));
    workspace.assert_promises_hold_after_outage(&workspace.execute("check out"));
    delete_data_files(&workspace, "validator", 7, "snapshot-shard");
    assert_output(&workspace.execute("check out"), 1, "state lost");
}

#[test]
fn run_whose_shards_were_deleted_without_a_snapshot_resumes_from_the_audited_state() {
    let settings = "protocol.custody_retention_slots = 1\nfaults = [{ kind = 'withhold-snapshot', slots = '1-26' }]";
    let workspace = Workspace::new(40, settings);
    let run = spawn_run(&workspace, "--checkpoint-interval 1h");
    run.hold_clock_at(26);
    interrupt_run(&workspace, run, 20);
    // This is what version 0.2.0 leaves.
    delete_data_files(&workspace, "validator", 7, "shards-0000000000");
    delete_data_files(&workspace, "builder", 2, "snapshot");
    rewrite_sealed_manifest(&workspace, "out", |manifest| _ = manifest["build_id"].take());
    workspace.switch_to_other_build();

    let (state_path, hidden_path) = (workspace.get_path("out/audit-state.bin"), workspace.get_path("hidden"));
    fs::rename(&state_path, &hidden_path).unwrap();
    assert_output(&workspace.execute("resume out"), 2, "version 0.2.0 has deleted later payloads");
    fs::rename(&hidden_path, &state_path).unwrap();
    let rows = workspace.assert_promises_hold_after_outage(&workspace.execute("resume out"));
    assert!(rows[32..].iter().any(|row| row.outcome == RowOutcome::Proven));
}

/// Asserts that the run is complete, and that skipped or unanswered retrievals are the only finding. Returns its rows.
#[track_caller]
fn assert_only_retrievals_are_missing(workspace: &Workspace, output: &Output) -> Vec<SlotRow> {
    let summary = workspace.open_run().read_summary().unwrap();
    assert!(summary.complete && summary.schedule_mismatch_count == 0, "{summary}");
    // The checker adds these findings last, so any other missing data would come first.
    let availability = &summary.promises.availability;
    assert_eq!(availability.status, PromiseStatus::Incomplete, "{summary}");
    let message = &availability.first_missing_data.as_ref().unwrap().message;
    // A signal during a request leaves that one without an answer.
    assert!(
        message.starts_with("the sample retrievals have gaps") || message.ends_with("answered a retrieval"),
        "{summary}"
    );
    assert_output(output, 3, message);
    assert_eq!(summary.promises.iter().filter(|(_, it)| it.status != PromiseStatus::Holds).count(), 1, "{summary}");
    let rows = workspace.open_run().read_rows().unwrap();
    assert!(rows.iter().map(|row| row.slot).eq(1..=summary.slot_count), "{summary}");
    assert!(rows.iter().any(|row| row.outcome == RowOutcome::Proven), "{summary}");
    rows
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn checker_that_lags_beyond_the_retention_and_a_disk_loss_audits_every_payload_on_the_wall_clock() {
    let settings = "protocol.custody_retention_slots = 8
        faults = [{ kind = 'crash', validators = '0-2', slots = '20', disk = 'empty' }]";
    let (_lock, workspace) = (reserve_cores(), Workspace::new(50, settings));
    let run = spawn_run(&workspace, "--clock wall");
    workspace.wait_for_saved_slot(6, 2);
    run.send_signal(Signal::SIGSTOP);
    workspace.wait_for_saved_slot(6, 46);
    run.send_signal(Signal::SIGCONT);
    let output = run.wait_for_output();
    let promises = workspace.open_run().read_summary().unwrap().promises;
    // The speed of the machine decides whether the check catches up in time to retrieve a retained payload.
    let rows = if promises.availability.status == PromiseStatus::Holds {
        assert!(promises.availability.examined.contains_key("client_retrievals"));
        workspace.assert_promises_hold(&output)
    } else {
        assert_only_retrievals_are_missing(&workspace, &output)
    };
    let proven_count = rows.iter().filter(|row| row.outcome == RowOutcome::Proven).count() as u64;
    assert!(promises.validity.examined["executed_payloads"] >= proven_count);
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn checker_that_lags_until_the_nodes_have_stopped_leaves_availability_incomplete_on_the_wall_clock() {
    let (_lock, workspace) = (reserve_cores(), Workspace::new(40, "protocol.custody_retention_slots = 8"));
    let run = spawn_run(&workspace, "--clock wall");
    workspace.wait_for_saved_slot(6, 2);
    run.send_signal(Signal::SIGSTOP);
    wait_until("the nodes stop", || (0..9).all(|index| workspace.fetch_json(index, "/v1/status").is_none()));
    run.send_signal(Signal::SIGCONT);
    assert_only_retrievals_are_missing(&workspace, &run.wait_for_output());
}

#[test]
#[ignore = "needs much CPU time"]
fn fast_run_deletes_expired_shards_however_long_its_checkpoint_interval_is() {
    let workspace = Workspace::new(230, "protocol.custody_retention_slots = 8");
    let options = "--clock fast --checkpoint-interval 1h --set payload.size=30kB --set prover.cost=1ms";
    workspace.assert_promises_hold(&workspace.execute(&format!("run small.toml --output out {options}")));
    assert!(list_data_files(&workspace, "validator-0", "shards-0000000000").is_empty());
}
