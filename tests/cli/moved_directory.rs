//! A live run whose directory is renamed while it runs.

use std::fs;

use crate::cluster::{Workspace, assert_output, wait_until};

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
