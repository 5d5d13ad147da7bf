//! Errors of the environment. Each stops the run with its cause, and none counts as lost data or hides a loss.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_results::FailureKind;
use slotsim_store::ArchiveFiles;
use slotsim_types::Slot;

use crate::cluster::{Workspace, assert_output, get_text, wait_until};
use crate::hosts::{create_host_options, spawn_cluster};
use crate::store_damage::OPTIONS;

fn kill_validator(workspace: &Workspace) {
    kill(Pid::from_raw(workspace.read_pid(0).unwrap()), Signal::SIGKILL).unwrap();
}

#[test]
#[ignore = "waits for timeouts in real time"]
fn node_that_cannot_start_stops_the_run_without_disturbing_it() {
    let workspace = Workspace::new(20, "");
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS}"));
    run.hold_clock_at(10);
    workspace.wait_for_saved_slot(0, 5);
    fs::remove_file(workspace.get_path("out/rebuild/fingerprints")).unwrap();
    kill_validator(&workspace);
    let output = run.wait_for_output();
    assert_output(&output, 3, "times in a row");
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));
    assert_output(&output, 3, "cannot open rebuild/fingerprints");
}

#[test]
#[ignore = "waits for timeouts in real time"]
fn host_without_nodes_does_not_prolong_a_failing_replay() {
    let (workspace, (options, _ports)) = (Workspace::new(2000, ""), create_host_options());
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{OPTIONS} {options}"));
    run.hold_clock_at(10);
    workspace.wait_for_saved_slot(0, 5);
    fs::remove_file(workspace.get_path("disks/host-0/rebuild/fingerprints")).unwrap();
    kill_validator(&workspace);
    wait_until("the replay has begun", || workspace.read_generation() > 1);
    run.release_clock();
    let port = options.rsplit(' ').next().unwrap();
    let _joined_host =
        workspace.spawn(&format!("host out/bundle.json --join --address 127.0.0.6:{port} --directory disks"));
    wait_until("the run stops", || workspace.get_path("out/summary.json").exists());
    let output = run.wait_for_output();
    assert_output(&output, 3, "times in a row");
    let text = get_text(&output);
    let slots = BTreeSet::from_iter(text.split("unexpectedly in slot ").skip(1).map(|it| it.split(' ').next()));
    // The first exit precedes the replay.
    assert!(text.contains("has joined") && slots.len() <= 3, "{text}");
}

#[test]
#[ignore = "waits for timeouts in real time"]
fn unreadable_checkpoint_is_kept_for_the_next_resume() {
    let workspace = Workspace::new(40, "");
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS} --checkpoint-interval 100ms"));
    let [path, moved_path] = ["out/hosts/0/checkpoints/objects", "objects"].map(|name| workspace.get_path(name));
    wait_until("a checkpoint is complete", || {
        let times = slotsim_store::list_checkpoint_times(&workspace.get_path("out/nodes/validator-0/data")).unwrap();
        let parts = fs::read_dir(path.with_file_name("")).into_iter().flatten().flatten();
        times.len() > 1 && parts.count() > 1
    });
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "slotsim resume");
    fs::rename(&path, &moved_path).unwrap();
    // Every access to a link to itself fails with `ELOOP`.
    symlink(&path, &path).unwrap();
    assert_output(&workspace.execute("resume out"), 2, "Too many levels of symbolic links");
    fs::remove_file(&path).and_then(|()| fs::rename(moved_path, &path)).unwrap();
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));
}

#[test]
fn payload_whose_shards_are_all_damaged_before_the_final_audit_on_several_hosts_is_regenerated() {
    const DAMAGED_SLOT: u64 = 3;
    /// No validator's periodic scrub takes a step in this slot.
    const FINAL_SLOT: u64 = 15;
    let (workspace, (options, _ports)) = (Workspace::new(FINAL_SLOT - 2, ""), create_host_options());
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{OPTIONS} {options}"));
    run.hold_clock_at(FINAL_SLOT);
    (0..7).for_each(|index| workspace.wait_for_saved_slot(index, FINAL_SLOT - 2));
    for endpoint in &workspace.read_endpoints()[..7] {
        let file = File::options().write(true).open(endpoint.data_directory.join("shards-0000000000")).unwrap();
        // Erases the slot's index entry.
        file.write_all_at(&[0; 12], 8 + 12 * DAMAGED_SLOT).unwrap();
        for name in ["log-0", "log-1"] {
            let file = File::options().write(true).open(endpoint.data_directory.join(name)).unwrap();
            file.write_all_at(&vec![0; file.metadata().unwrap().len() as usize], 0).unwrap();
        }
    }
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
    assert!(
        workspace
            .open_run()
            .read_summary()
            .unwrap()
            .unplanned_failures
            .iter()
            .any(|it| it.kind == FailureKind::StoreDamage)
    );
    let config = workspace.open_run().read_config().unwrap();
    for (node, endpoint) in config.iter_validators().zip(&workspace.read_endpoints()) {
        wait_until("the host has restored the shard", || {
            let mut files = ArchiveFiles::open(&endpoint.data_directory, config.clone().into(), node);
            files.read_shard_index(&[Slot(DAMAGED_SLOT)]).unwrap() == [true]
        });
    }
}
