//! `slotsim fuzz`.

use crate::cluster::assert_output;
use std::process::Command;

/// The kernel sends SIGKILL at the limit of CPU time, as it does for lack of memory.
#[test]
fn killed_fuzzer_names_its_running_seeds() {
    let script = "ulimit -t 1 && exec \"$0\" fuzz --seeds 1000000 --threads 2";
    let output = Command::new("sh").args(["-c", script, env!("CARGO_BIN_EXE_slotsim")]).output().unwrap();
    assert_output(&output, 1, "it was running when the process ended with signal");
    assert_output(&output, 1, "slotsim fuzz --first-seed");
}
