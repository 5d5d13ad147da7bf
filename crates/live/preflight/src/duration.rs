//! Estimates the wall time of a run. `journal/decisions/speed-0.6.0.md` compares the estimates with measurements.

use std::time::Duration;

use slotsim_clock::ClockMode;
use slotsim_control::host_state::HostState;
use slotsim_scenario::Scenario;
use slotsim_switch::count_round_hops;
use slotsim_types::{Config, Nanos, SECOND, Slot};

/// The round trips that a slot takes on several hosts. It is twice the rounds, which covers the agents' time in them.
const ROUND_COUNT: f64 = 55.0;
/// The core time of a slot at 1,000 validators, idle time included, divided by the CPU time that the wall clock requires.
const CORE_TIME_FACTOR: f64 = 0.55;
/// Above 1,000 validators, that factor grows with this power of the validator count.
const CORE_TIME_EXPONENT: f64 = 0.5;
/// The time of a slot on a processor with AVX-512 IFMA, divided by that on one without.
const IFMA_TIME_FACTOR: f64 = 0.6;
/// The part of a slot that more cores do not shorten: these seconds, and this share of the proving time.
const SERIAL_SECONDS: f64 = 0.025;
const SERIAL_PROVING_SHARE: f64 = 0.06;

/// A host's work in one slot of the protocol clock, in slot lengths.
#[derive(Clone, Copy, Debug, Default)]
pub struct SlotWork {
    core_time: f64,
    serial_time: f64,
}

impl SlotWork {
    pub fn new(config: &Config, cpu_seconds: f64, proving_seconds: f64) -> SlotWork {
        let slot_seconds = config.timing.slot_duration as f64 / SECOND as f64;
        let factor = CORE_TIME_FACTOR * (f64::from(config.validator_count) / 1000.0).max(1.0).powf(CORE_TIME_EXPONENT);
        SlotWork {
            core_time: factor * cpu_seconds / slot_seconds,
            serial_time: (SERIAL_SECONDS + SERIAL_PROVING_SHARE * proving_seconds) / slot_seconds,
        }
    }

    /// Returns the number of cores on which a slot spends as long in its serial part as in the rest.
    pub fn estimate_useful_core_count(&self) -> f64 {
        self.core_time / self.serial_time
    }

    pub fn estimate_time_ratio(&self, core_count: f64) -> f64 {
        let processor_factor = if slotsim_pairing::is_ifma_used() { IFMA_TIME_FACTOR } else { 1.0 };
        processor_factor * (self.core_time / core_count + self.serial_time)
    }
}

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
