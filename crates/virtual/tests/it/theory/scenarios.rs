//! Runs scenarios on a network whose delays can be calculated.

use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, RunOutcome, run_in_memory};

/// The time of every message in [`run_on_uniform_network`]. Its first 49 multiples are no edge of a histogram bin.
pub const HOP_MS: f64 = 10.13;
/// Percentiles are rounded up to a multiple of this.
pub const BIN_MS: f64 = 0.5;

/// Runs the scenario in `text`, and asserts that the promises hold.
pub fn run_scenario(text: &str) -> RunOutcome {
    let rule_names = slotsim_core::voting::list_rule_names();
    let scenario = Scenario::parse("test", text, &Overrides::default(), &rule_names).unwrap();
    let outcome = run_in_memory(&scenario, RunOptions { thread_count: Some(1), ..RunOptions::default() }).unwrap();
    assert_eq!(outcome.summary.get_exit_status(), 0, "{}", outcome.summary);
    outcome
}

/// Runs `text` with exact clocks, one latency, and no processing time. A transfer takes at most a few nanoseconds.
pub fn run_on_uniform_network(text: &str) -> RunOutcome {
    run_scenario(&format!(
        "{text}
         payload.size = '1kB'
         timing.clock_skew = '0s'
         virtual.work_time_factor = 0
         [network]
         transport = 'ideal'
         pair_spread = 0
         jitter = 0
         regions = [{{ name = 'region', share = '100%' }}]
         round_trip_times = [['202.6ms']]
         classes = [{{ name = 'link', share = '100%', uplink = '1000Gbit/s', downlink = '1000Gbit/s', access_latency = '0s' }}]"
    ))
}
