//! Ctrl-C and SIGKILL of `run`, and `resume`.

use nix::sys::signal::Signal;
use slotsim_results::{RowOutcome, RunState};

use crate::cluster::{Workspace, assert_output, get_process_state, wait_until};

#[test]
fn resumes_after_sigkill_and_after_ctrl_c() {
    let workspace = Workspace::new(30, "");
    let run = workspace.spawn_run();
    workspace.wait_for_saved_slot(0, 3);
    assert_output(&workspace.execute("resume out"), 2, "in use by another slotsim process");
    assert_output(&workspace.execute("fault out pause --validators 6 --duration 3s"), 0, "accepted");
    let pids: Vec<i32> = workspace.read_endpoints().iter().map(|endpoint| endpoint.pid.unwrap()).collect();
    wait_until("validator 6 is stopped", || get_process_state(pids[6]) == Some('T'));
    let served_records = workspace.fetch_json(0, "/v1/slots?from=1&limit=100").unwrap();

    run.send_signal(Signal::SIGKILL);
    run.wait_for_output();
    wait_until("every node has ended", || pids.iter().all(|&pid| get_process_state(pid).is_none()));
    assert_eq!(workspace.open_run().read_manifest().unwrap().state, RunState::Incomplete);
    assert_output(&workspace.execute("check out"), 3, "slotsim resume out");

    let list_urls = || workspace.read_endpoints().into_iter().map(|endpoint| endpoint.url).collect::<Vec<_>>();
    let (expected_urls, resumed_run) = (list_urls(), workspace.spawn("resume out"));
    wait_until("validator 0 has restarted", || {
        assert_eq!(list_urls(), expected_urls);
        workspace.read_pid(0).is_some_and(|pid| pid != pids[0])
    });
    workspace.wait_for_saved_slot(0, served_records.as_array().unwrap().len() as u64 + 6);
    let pids: Vec<i32> = workspace.read_endpoints().iter().filter_map(|endpoint| endpoint.pid).collect();
    resumed_run.send_signal(Signal::SIGINT);
    assert_output(&resumed_run.wait_for_output(), 3, "slotsim resume out");
    assert!(pids.iter().all(|&pid| get_process_state(pid).is_none()));
    assert!(!workspace.open_run().read_summary().unwrap().complete);

    let rows = workspace.assert_promises_hold_after_outage(&workspace.execute("resume out"));
    for (record, row) in served_records.as_array().unwrap().iter().zip(&rows) {
        assert_eq!(record["post_state"], serde_json::to_value(row.post_state).unwrap());
        assert_eq!(record["block_id"], serde_json::to_value(row.block_id).unwrap());
    }
    assert!(rows[24..].iter().any(|row| row.outcome == RowOutcome::Proven));
    workspace.assert_promises_hold_after_outage(&workspace.execute("check out"));
}
