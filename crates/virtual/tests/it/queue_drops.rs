//! The engine reports the messages that full link queues drop, and only those.

use crate::common::{create_scenario, format_fault};
use slotsim_results::Summary;
use slotsim_virtual::{RunOptions, run_in_memory};

/// Runs 200 kB payloads over links of the given rates, of which 1 Mbit/s needs 1.6 s for one copy.
fn run_with_links(uplink: &str, downlink: &str, faults: &str, thread_count: usize) -> Summary {
    let toml = format!(
        "size = \"200kB\"\n[network]\ntime_scale = 1\nprofile = \"lan\"\ngossip = \"whole\"\n\
         classes = [{{ name = \"slow\", share = \"100%\", uplink = \"{uplink}\", downlink = \"{downlink}\" }}]\n{faults}"
    );
    let options = RunOptions { thread_count: Some(thread_count), ..Default::default() };
    run_in_memory(&create_scenario(1, 10, &toml), options).unwrap().summary
}

#[test]
fn drops_of_each_direction_are_counted_at_any_thread_count() {
    for (uplink, downlink) in [("1Mbit/s", "1Gbit/s"), ("1Gbit/s", "1Mbit/s")] {
        let counts = [1, 3].map(|thread_count| run_with_links(uplink, downlink, "", thread_count).queue_drop_count);
        assert!(counts[0] > Some(0) && counts[0] == counts[1], "uplink {uplink}, downlink {downlink}: {counts:?}");
    }
}

#[test]
fn injected_loss_and_partitions_are_no_queue_drops() {
    let faults = format_fault("loss", "3-10", "amount = \"20%\"")
        + &format_fault("partition", "12-15", "groups = [{ validators = \"0-2\" }]");
    assert_eq!(run_with_links("1Gbit/s", "1Gbit/s", &faults, 1).queue_drop_count, Some(0));
}
