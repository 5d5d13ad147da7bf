//! Estimates the wall time of a run. `journal/switch.md` compares the estimates with measurements.

use std::time::Duration;

use slotsim_clock::ClockMode;
use slotsim_scenario::Scenario;
use slotsim_switch::count_round_hops;
use slotsim_types::{Nanos, Slot};

use crate::plan::HostState;

/// The rounds of the protocol clock in a slot.
const ROUND_COUNT: f64 = 70.0;

/// `fast_ratio` is the wall time of a slot on a clock that skips idle time, divided by the slot length.
pub fn estimate_duration(scenario: &Scenario, clock: ClockMode, first_slot: Slot, fast_ratio: f64) -> Duration {
    let ratio = match clock {
        ClockMode::Paced => fast_ratio.max(1.0),
        ClockMode::Fast => fast_ratio,
        ClockMode::Wall => 1.0,
    };
    let slot_duration = Duration::from_nanos(scenario.get_settings().timing.slot.0 as u64);
    slot_duration.mul_f64(ratio * (scenario.get_final_slot() + 2 - first_slot.0).0 as f64)
}

/// Returns that ratio for several hosts. Each round waits for the slowest host, and each of its hops for the slowest link.
pub fn estimate_cluster_ratio(hosts: &[&HostState], slot_duration: Nanos) -> f64 {
    let work_ratio = hosts.iter().map(|host| host.estimated_time_ratio).fold(0.0, f64::max);
    let round_trip = hosts
        .iter()
        .filter_map(|host| host.clock.filter(|clock| clock.sample_count > 0))
        .map(|clock| clock.min_round_trip)
        .max();
    work_ratio
        + ROUND_COUNT * f64::from(count_round_hops(hosts.len())) * round_trip.unwrap_or(0) as f64 / slot_duration as f64
}
