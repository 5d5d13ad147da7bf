//! The memory that the nodes of a live run keep after downloads.

use crate::cluster::{Workspace, wait_until};

#[test]
fn node_drops_a_downloaded_payload_from_its_cache() {
    let workspace = Workspace::new(12, "");
    let run = workspace.spawn("run small.toml --output out --clock fast");
    run.hold_clock_at(4);
    let count_cached_payloads = |node_index| {
        let metrics = String::from_utf8(workspace.fetch_bytes(node_index, "/metrics")?).unwrap();
        metrics.lines().find_map(|line| line.strip_prefix("slotsim_http_memory_payloads ")?.parse::<u64>().ok())
    };
    for node_index in 0..7 {
        wait_until("the payload is served", || workspace.fetch_bytes(node_index, "/v1/slots/1/payload").is_some());
        assert!(count_cached_payloads(node_index) >= Some(1));
    }
    run.hold_clock_at(9);
    wait_until("a cache is empty", || (0..7).any(|node_index| count_cached_payloads(node_index) == Some(0)));
    workspace.assert_promises_hold(&run.wait_for_output());
}
