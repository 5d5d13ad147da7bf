//! What a refused `resume` leaves in the run directory.

use std::fs;

use crate::cluster::{Workspace, assert_output, erase_directory, wait_until};
use crate::hosts::kill_process;
use crate::resume::read_files;
use crate::store_damage::OPTIONS;

#[test]
#[ignore = "runs in real time"]
fn refusal_after_a_power_loss_changes_no_log() {
    let workspace = Workspace::new(40, "");
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS}"));
    run.hold_clock_at(4);
    workspace.wait_for_saved_slot(0, 2);
    let directory = workspace.get_path("out/nodes/validator-0/data");
    let logs = ["log-0", "log-1"].map(|name| (directory.join(name), fs::read(directory.join(name)).unwrap()));
    run.hold_clock_at(8);
    workspace.wait_for_saved_slot(0, 6);
    kill_process(run);
    wait_until("the agent has ended", || slotsim_results::lock_directory(&workspace.get_path("out/hosts/0")).is_ok());
    // A power loss leaves the later flushes only in the host journal.
    logs.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    (1..7).for_each(|index| erase_directory(&workspace.get_path(&format!("out/nodes/validator-{index}/data"))));
    let expected = read_files(&directory);
    // This build could replay the run from genesis.
    workspace.switch_to_other_build();
    assert_output(&workspace.execute("resume out"), 2, "would be lost");
    assert!(read_files(&directory) == expected, "the refusal has changed a log");
}
