//! A backlog on a slow downlink drains, although it is longer than the request timeout of gossip.

use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

/// Three of the ten validators have links that carry 4.5 payloads a slot.
fn assert_backlog_drains(gossip: &str) {
    let text = format!(
        r#"
        seed = 1
        slots = 150
        validators.count = 10
        builders.count = 2
        payload.size = "2MB"
        prover.cost = "2%"
        network.gossip = "{gossip}"
        network.classes = [
            {{ name = "home", share = "30%", uplink = "6Mbit/s", downlink = "6Mbit/s", access_latency = "10ms" }},
            {{ name = "hosted", share = "70%", uplink = "1Gbit/s", downlink = "1Gbit/s", access_latency = "1ms" }},
        ]
        "#
    );
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &slotsim_core::voting::list_rule_names());
    let run = run_in_memory(&scenario.unwrap(), RunOptions::default()).unwrap();
    // With a permanent backlog, at most nine validators are timely in any later slot.
    let timely_counts: Vec<u32> = run.rows[130..].iter().map(|row| row.timely_count).collect();
    assert!(timely_counts.contains(&10), "timely_count in the last 20 slots: {timely_counts:?}");
    assert_eq!(run.summary.promises.availability.violation_count, 0);
}

#[test]
fn backlog_drains_under_segmented_gossip() {
    assert_backlog_drains("segmented");
}

#[test]
fn backlog_drains_under_announced_gossip() {
    assert_backlog_drains("announced");
}
