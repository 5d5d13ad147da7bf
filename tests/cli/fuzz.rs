//! `slotsim fuzz`.

use crate::cluster::{Workspace, assert_output, wait_until};
use slotsim_fuzz::is_process_of_run;
use std::process::Command;

/// The kernel sends SIGKILL at the limit of CPU time, as it does for lack of memory.
#[test]
fn killed_fuzzer_names_its_running_seeds() {
    let script = "ulimit -t 1 && exec \"$0\" fuzz --seeds 20 --threads 1";
    let output = Command::new("sh").args(["-c", script, env!("CARGO_BIN_EXE_slotsim")]).output().unwrap();
    assert_output(&output, 1, "it was running when the process ended with signal");
    assert_output(&output, 1, "slotsim fuzz --first-seed");
    assert_output(&output, 1, "of 20 seeds failed");
}

#[test]
fn seeds_that_a_killed_fuzzer_ran_together_run_again() {
    let script = "ulimit -t 1 && exec \"$0\" fuzz --seeds 20 --threads 4";
    let output = Command::new("sh").args(["-c", script, env!("CARGO_BIN_EXE_slotsim")]).output().unwrap();
    assert_output(&output, 1, "run again, one at a time");
    assert_output(&output, 1, "of 20 seeds failed");
}

/// Otherwise a live case would pass without a kill or a transfer.
#[test]
fn fuzzer_recognizes_the_nodes_of_its_run() {
    let workspace = Workspace::new(5000, "");
    let _run = workspace.spawn_run();
    wait_until("a node runs", || workspace.read_pid(0).is_some());
    let (pid, parent) = (workspace.read_pid(0).unwrap(), workspace.get_path("").canonicalize().unwrap());
    assert!(is_process_of_run(&parent.join("out"), pid));
    assert!(!is_process_of_run(&parent.join("other"), pid));
}

#[test]
#[ignore = "takes minutes"]
fn both_engines_give_the_same_results_for_a_sample_of_seeds() {
    let output = Workspace::new(1, "").create_command("fuzz --engine live --seeds 8 --threads 2").output().unwrap();
    assert_output(&output, 0, "0 of 8 seeds failed");
}
