//! The verdicts of a live run whose checker lags behind its nodes.

use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;
use slotsim_results::RunDirectory;

use crate::cluster::{Workspace, assert_output, wait_until};

#[test]
#[ignore = "runs in real time"]
fn loss_of_all_disks_has_the_results_of_the_virtual_run() {
    let fault = "{ kind = 'crash', validators = 'all', builders = 'all', slots = 6, offset = '30%', disk = 'empty' }";
    let workspace = Workspace::new(16, &format!("faults = [{fault}]"));
    assert_output(&workspace.execute("run small.toml --engine virtual --output virtual"), 1, "payload lost");
    let run = workspace.spawn("run small.toml --clock fast --output out");
    wait_until("a node answers", || workspace.fetch_json(0, "/v1/status").is_some());
    // The nodes reach the checker's limit during each suspension.
    for _ in 0..30 {
        run.send_signal(Signal::SIGSTOP);
        sleep(Duration::from_millis(150));
        run.send_signal(Signal::SIGCONT);
        sleep(Duration::from_millis(5));
    }
    assert_output(&run.wait_for_output(), 1, "payload lost");
    let [found, expected] = ["out", "virtual"].map(|name| {
        let summary = RunDirectory::open(&workspace.get_path(name)).unwrap().read_summary().unwrap();
        let verdicts = Vec::from_iter(summary.promises.iter().map(|(_, promise)| promise.status));
        (summary.model_digest, summary.lost_payload_count, verdicts)
    });
    assert_eq!(found, expected);
}
