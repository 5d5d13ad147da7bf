//! Turns the hosts' reports into the figures of `summary.json`.

use std::collections::BTreeMap;

use serde_json::json;
use slotsim_clock::ClockMode;
use slotsim_control::host_state::ClockFigures;
use slotsim_control::host_state::HostState;
use slotsim_control::resources::CpuTime;
use slotsim_results::{EngineReport, RegenerationCounts};
use slotsim_types::{Config, MILLISECOND, Nanos};

fn convert_to_milliseconds(duration: Nanos) -> f64 {
    duration as f64 / MILLISECOND as f64
}

/// Returns `None` for a host that never reached the coordinator.
fn describe_clock(clock: ClockFigures) -> Option<serde_json::Value> {
    (clock.sample_count > 0).then(|| {
        json!({
            "offset_ms": convert_to_milliseconds(clock.offset),
            "max_correction_ms": convert_to_milliseconds(clock.max_correction),
            "min_round_trip_ms": convert_to_milliseconds(clock.min_round_trip),
            "mean_round_trip_ms": convert_to_milliseconds(clock.mean_round_trip),
            "max_round_trip_ms": convert_to_milliseconds(clock.max_round_trip),
        })
    })
}

/// Returns a report without its wall time and completion.
pub fn create_engine_report(config: &Config, clock: ClockMode, hosts: &[HostState]) -> EngineReport {
    let add_host = |sum: CpuTime, host: &HostState| {
        sum.add_scaled(host.cpu_time, config.timing.slot_duration as f64 / host.measured_duration as f64)
    };
    let per_slot = hosts.iter().filter(|host| host.measured_duration > 0).fold(CpuTime::default(), add_host);
    let get_wall_slot = |host: &HostState| host.measured_wall_duration as f64 / host.measured_duration as f64;
    let wall_slot =
        hosts.iter().map(get_wall_slot).fold(0.0, f64::max) * convert_to_milliseconds(config.timing.slot_duration);
    let max_signal_delay = hosts.iter().map(|host| host.max_signal_delay).max().unwrap_or(0);
    let exits = || hosts.iter().flat_map(|host| &host.unexpected_exits);
    let figures = [
        ("host_count", json!(hosts.len())),
        ("startup_seconds", json!(hosts.iter().map(|host| host.startup_seconds).fold(0.0, f64::max))),
        ("wall_ms_per_slot", json!(wall_slot)),
        ("node_cpu_seconds_per_slot", json!(per_slot.node_seconds)),
        ("supervisor_cpu_seconds_per_slot", json!(per_slot.supervisor_seconds)),
        ("host_busy_seconds_per_slot", json!(per_slot.host_busy_seconds)),
        ("max_fault_signal_delay_ms", json!(convert_to_milliseconds(max_signal_delay))),
        ("max_validator_memory_bytes", json!(hosts.iter().map(|host| host.max_validator_memory_bytes).max())),
        ("max_private_memory_bytes", json!(hosts.iter().map(|host| host.max_private_memory_bytes).sum::<u64>())),
        ("host_clocks", hosts.iter().map(|host| json!(host.clock.and_then(describe_clock))).collect()),
        ("unexpected_exits", exits().map(|exit| json!(exit.description)).collect()),
    ];
    let mut counter_figures = BTreeMap::<_, f64>::new();
    for host in hosts.iter().filter(|host| host.measured_duration > 0) {
        for (name, &count) in &host.counters {
            let maximum = counter_figures.entry(format!("max_host_{name}_per_slot")).or_default();
            *maximum = maximum.max(count as f64 * config.timing.slot_duration as f64 / host.measured_duration as f64);
        }
    }
    let counter_figures = counter_figures.into_iter().map(|(name, value)| (name, json!(value)));
    let timed_parts = ["clock", "CPU times", "disk times"].into_iter().filter(|_| clock != ClockMode::Wall);
    let links = (config.transport != slotsim_types::TransportModel::Host).then_some("network links");
    let mut regenerated_shards = RegenerationCounts::default();
    hosts.iter().for_each(|host| regenerated_shards += host.regenerated_shards);
    EngineReport {
        regenerated_shards,
        clock: Some(clock.to_string()),
        mode: Some("sequential".into()),
        cpu_seconds_per_slot: per_slot.node_seconds + per_slot.supervisor_seconds,
        modelled: timed_parts.chain(links).chain(["proofs"]).map(String::from).collect(),
        failures: exits().filter(|exit| exit.is_failure).map(|exit| exit.description.clone()).collect(),
        figures: figures.into_iter().map(|(name, value)| (name.to_owned(), value)).chain(counter_figures).collect(),
        ..EngineReport::default()
    }
}
