//! Both engines continue beyond their `extra_slots` while a verdict is open.

use crate::cluster::{Workspace, assert_output};

/// Runs `settings` on both engines, and in segments. The builders from index 1 on have the rate `downlink`, and never win.
fn assert_both_outputs(settings: &str, downlink: &str, expected_status: i32, expected_text: &str) {
    let workspace = Workspace::new(1, "");
    let text = format!(
        "{settings}
         extra_slots = 2
         validators.count = 4
         builders = {{ count = 3, win_shares = [1.0] }}
         prover.cost = '10ms'
         network.classes = [
             {{ name = 'fast', share = '100%', uplink = '1Gbit/s', downlink = '1Gbit/s' }},
             {{ name = 'slow', share = '0%', uplink = '100Mbit/s', downlink = '{downlink}' }},
         ]
         network.overrides = [{{ builders = '1-2', class = 'slow' }}]"
    );
    std::fs::write(workspace.get_path("small.toml"), text).unwrap();
    for (directory, options) in [("virtual", "--engine virtual"), ("live", "--clock fast"), ("segments", "--segments")]
    {
        let output = workspace.execute(&format!("run small.toml --output {directory} {options}"));
        assert_output(&output, expected_status, expected_text);
    }
}

/// The only seeded retrieval starts in the last slot, on a builder whose downlink is too slow for it.
#[test]
fn retrieval_that_fails_after_the_extra_slots_violates_availability() {
    assert_both_outputs("slots = 4\npayload.size = '500kB'", "20kbit/s", 1, "failed to return the payload");
}

#[test]
fn builder_that_regains_its_state_after_the_extra_slots_has_recovered() {
    let settings = "slots = 30\npayload.size = '20kB'
        faults = [{ kind = 'crash', builders = '1', slots = '25-30', disk = 'empty' }]";
    assert_both_outputs(settings, "300kbit/s", 0, "all five promises hold");
}
