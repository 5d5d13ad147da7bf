//! `network.transport = "host"`, and the modelled algorithms on both engines.

use crate::cluster::{Workspace, assert_output, reserve_cores};
use crate::engine_agreement::assert_engines_agree;

#[test]
fn host_transport_needs_the_wall_clock_and_no_time_scale() {
    let workspace = Workspace::new(4, "network.transport = 'host'");
    for (options, expected) in [
        ("--engine virtual", "--clock wall"),
        ("--clock fast", "--clock wall"),
        ("--clock wall --set network.time_scale=10", "cannot scale a real network"),
    ] {
        assert_output(&workspace.execute(&format!("run small.toml --output out {options}")), 2, expected);
        assert!(!workspace.get_path("out").exists(), "{options}");
    }
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn host_transport_does_not_apply_the_described_latency_on_the_wall_clock() {
    let _lock = reserve_cores();
    let settings = r#"network.transport = "host"
    network.congestion_control = "reno"
    network.regions = [{ name = "remote", share = "100%" }]
    network.round_trip_times = [["60s"]]"#;
    let workspace = Workspace::new(8, settings);
    let rows =
        workspace.assert_promises_hold(&workspace.execute("run small.toml --output out --clock wall --allow-overload"));
    assert!(rows.iter().any(|row| row.timely_count > 0), "{rows:?}");
}

#[test]
#[ignore = "needs much CPU time"]
fn engines_agree_on_gossiped_proofs_under_cubic_and_bbr() {
    for (algorithm, gossip) in [("cubic", "whole"), ("bbr", "announced")] {
        let settings = format!(
            "network.congestion_control = '{algorithm}'\nnetwork.gossip = '{gossip}'\nprover.proof_wire_size = '300kB'\n\
             network.classes = [{{ name = 'slow', share = '100%', uplink = '5Mbit/s', downlink = '1Gbit/s' }}]"
        );
        assert_engines_agree(&Workspace::new(8, &settings), "--clock fast");
    }
}
