//! Estimates memory and address space. `journal/decisions/preflight.md` has the measurements behind the constants.

use nix::sys::resource::{RLIM_INFINITY, Resource, getrlimit};
use slotsim_clock::ClockMode;
use slotsim_control::layout::iter_nodes;
use slotsim_node::{BUFFERED_PAYLOAD_COUNT, MAX_POOLED_TRANSFERS};
use slotsim_scenario::{FaultKind, Scenario, remove_workload_tables};
use slotsim_types::{Availability, Config, GossipMode, GossipsubLibrary};

use crate::threads::MAX_SERVING_NODE_COUNT;

const VALIDATOR_BASE_BYTES: f64 = 4e6;
const BUILDER_BASE_BYTES: f64 = 30e6;
/// Of the coordinator and the host agent together.
const SUPERVISOR_BASE_BYTES: f64 = 180e6;
// The working memory of each role, beyond its gossip buffers, as a multiple of the maximum payload size.
const VALIDATOR_PAYLOAD_COUNT: f64 = 1.0;
const BUILDER_PAYLOAD_COUNT: f64 = 12.0;
const SUPERVISOR_PAYLOAD_COUNT: f64 = 10.0;
/// The proofs that a node holds while it receives and forwards them. `whole` gossip counts those in its link queues instead.
const BUFFERED_PROOF_COUNT: f64 = 3.0;
/// Of all validators together under `sampling`, in which only a few rebuild a payload at a time.
const SAMPLING_TOTAL_PAYLOAD_COUNT: f64 = 100.0;
/// What a validator adds when it rebuilds the payloads that it missed in an outage.
const REBUILT_PAYLOAD_COUNT: f64 = 1.5;
/// The shards in a validator's working set, log buffer and checkpoint. Among few validators each is nearly a payload.
const BUFFERED_SHARD_COUNT: f64 = 10.0;
/// What a builder adds to itself, to the validators and to the switch while it replays payloads after a crash.
const REPLAYED_PAYLOAD_COUNT: f64 = 20.0;
/// The same for all builders of a host after `resume`. Every run counts it, so that one which fits can also be resumed.
const RESUME_TOTAL_PAYLOAD_COUNT: f64 = 60.0;
/// What a validator adds for verifying and coding a snapshot (journal/decisions/retention.md).
const SNAPSHOT_BYTES: f64 = 8e6;
/// What a node process holds for each byte of the scenario that it parses (journal/decisions/fault-schedule.md).
const BYTES_PER_SCENARIO_BYTE: f64 = 16.0;
const SWITCH_BASE_BYTES_PER_NODE: f64 = 0.1e6;
const SWITCH_PAYLOADS_PER_NODE: f64 = 5.0;
// On the protocol clock, validators share their template's pages and read payloads and proofs in the host's mapping.
const MAPPED_VALIDATOR_BASE_BYTES: f64 = 1.5e6;
const MAPPED_SHARD_COUNT: f64 = 16.0;
const MAPPED_REBUILT_PAYLOAD_COUNT: f64 = 2.5;
/// Under overloaded gossip, some validators rebuild the payloads that they have missed.
const OVERLOAD_PAYLOAD_COUNT: f64 = 0.5;
/// The validators of a host that code a snapshot or rebuild a payload at one time. They release the memory afterwards.
const CODING_VALIDATOR_COUNT: f64 = 64.0;
/// What each host's guiding run holds for each node of the whole run.
const GUIDE_BYTES_PER_NODE: f64 = 40e3;
/// What one download adds to its node until the next deadlines: a fixed part, and a multiple of the payload.
const DOWNLOAD_BASE_BYTES: f64 = 1.5e6;
const DOWNLOAD_PAYLOAD_COUNT: f64 = 5.0;
/// What a pending transfer adds to each builder: the entries of three half-full B-trees, and two copies in lists.
const PENDING_TRANSFER_BYTES: f64 = 320.0;
/// The memory of the largest node divided by the mean of its role.
const MAX_TO_MEAN_RATIO: f64 = 2.5;
/// The mappings of the executable and its libraries.
const PROGRAM_BYTES: f64 = 64e6;
const THREAD_STACK_BYTES: f64 = 2.2e6;
/// The address space that glibc reserves for each arena after the first.
const ARENA_BYTES: f64 = (64 << 20) as f64;
const MAX_ARENA_SHARE: f64 = 0.125;

/// The mean peak memory of a process of each role.
pub struct MemoryEstimate {
    validator_bytes: f64,
    builder_bytes: f64,
    supervisor_bytes: f64,
    /// The part of a node's memory that may be in the host agent's switch instead.
    switch_bytes_per_node: f64,
    payload_bytes: f64,
    /// The part of `builder_bytes` that is for replayed payloads.
    replay_bytes: f64,
    /// What each of [`CODING_VALIDATOR_COUNT`] validators adds to `validator_bytes`.
    coding_bytes: f64,
}

impl MemoryEstimate {
    pub fn new(scenario: &Scenario, config: &Config, clock: ClockMode) -> MemoryEstimate {
        let payload_bytes = f64::from(config.max_payload_bytes);
        // The constants were measured under the default code.
        let coded_payload_bytes = payload_bytes.max(config.get_coding_work_bytes(config.max_payload_bytes).into());
        let in_flight_bytes = match config.gossip.mode {
            GossipMode::Segmented => 0.0,
            GossipMode::Announced => payload_bytes,
            GossipMode::Whole => estimate_in_flight_bytes(scenario, config),
        };
        let gossip_bytes = BUFFERED_PAYLOAD_COUNT as f64 * payload_bytes + in_flight_bytes;
        let validator_payload_bytes = match config.availability {
            Availability::Full => gossip_bytes + VALIDATOR_PAYLOAD_COUNT * coded_payload_bytes,
            _ => (SAMPLING_TOTAL_PAYLOAD_COUNT * payload_bytes / f64::from(config.validator_count)).min(gossip_bytes),
        };
        let has_outages = scenario.get_settings().faults.iter().any(|fault| fault.kind.get_definition().causes_outage);
        let has_builder_crash = (scenario.get_settings().faults.iter())
            .any(|fault| fault.kind == FaultKind::Crash && fault.builders.is_some());
        let replayed_count = if has_builder_crash { REPLAYED_PAYLOAD_COUNT } else { 0.0 };
        let replay_bytes =
            replayed_count.max(RESUME_TOTAL_PAYLOAD_COUNT / f64::from(config.builder_count)) * payload_bytes;
        let proof_count = if config.gossip.mode == GossipMode::Whole { 0.0 } else { BUFFERED_PROOF_COUNT };
        let proof_bytes = proof_count * f64::from(config.proof_wire_bytes);
        let scenario_text = scenario.to_toml();
        let snapshot_bytes =
            if scenario.get_final_slot().0 < config.get_snapshot_interval() { 0.0 } else { SNAPSHOT_BYTES };
        let shard_bytes = f64::from(config.get_shard_length(config.max_payload_bytes));
        let estimate = MemoryEstimate {
            validator_bytes: VALIDATOR_BASE_BYTES
                + proof_bytes
                + validator_payload_bytes
                + BUFFERED_SHARD_COUNT * shard_bytes
                + if has_outages { REBUILT_PAYLOAD_COUNT * coded_payload_bytes } else { 0.0 }
                + snapshot_bytes
                + remove_workload_tables(&scenario_text).len() as f64 * BYTES_PER_SCENARIO_BYTE,
            builder_bytes: BUILDER_BASE_BYTES
                + proof_bytes
                + gossip_bytes
                + BUILDER_PAYLOAD_COUNT * coded_payload_bytes
                + replay_bytes
                + scenario_text.len() as f64 * BYTES_PER_SCENARIO_BYTE,
            supervisor_bytes: SUPERVISOR_BASE_BYTES + SUPERVISOR_PAYLOAD_COUNT * payload_bytes,
            switch_bytes_per_node: SWITCH_BASE_BYTES_PER_NODE
                + replay_bytes * f64::from(config.builder_count) / config.get_node_count() as f64
                + in_flight_bytes.min(SWITCH_PAYLOADS_PER_NODE * payload_bytes),
            payload_bytes,
            replay_bytes,
            coding_bytes: 0.0,
        };
        if clock == ClockMode::Wall {
            return estimate;
        }
        MemoryEstimate {
            validator_bytes: MAPPED_VALIDATOR_BASE_BYTES
                + MAPPED_SHARD_COUNT * shard_bytes
                + if config.gossip.mode == GossipMode::Segmented {
                    0.0
                } else {
                    OVERLOAD_PAYLOAD_COUNT * payload_bytes
                }
                + if has_outages { MAPPED_REBUILT_PAYLOAD_COUNT * payload_bytes } else { 0.0 },
            builder_bytes: estimate.builder_bytes - in_flight_bytes,
            supervisor_bytes: estimate.supervisor_bytes
                + slotsim_switch::get_mapping_capacity(config) as f64
                + GUIDE_BYTES_PER_NODE * config.get_node_count() as f64,
            coding_bytes: snapshot_bytes,
            ..estimate
        }
    }

    pub fn get_total_bytes(&self, validator_count: f64, builder_count: f64) -> f64 {
        // A host with only some of the builders needs more after `resume` than their share of the total.
        let resume_bytes = builder_count.min(1.0) * RESUME_TOTAL_PAYLOAD_COUNT * self.payload_bytes;
        self.supervisor_bytes
            + validator_count * self.validator_bytes
            + validator_count.min(CODING_VALIDATOR_COUNT) * self.coding_bytes
            + builder_count * self.builder_bytes
            + (resume_bytes - builder_count * self.replay_bytes).max(0.0)
    }

    /// Returns what clients add with one download from each of [`MAX_SERVING_NODE_COUNT`] of the host's nodes.
    pub fn get_client_bytes(&self, node_count: f64) -> f64 {
        node_count.min(MAX_SERVING_NODE_COUNT) * (DOWNLOAD_BASE_BYTES + DOWNLOAD_PAYLOAD_COUNT * self.payload_bytes)
    }

    /// Returns the address space of the largest process, which has up to `thread_count` threads.
    pub fn get_address_space_bytes(&self, node_count: f64, thread_count: f64) -> f64 {
        let agent_bytes = self.supervisor_bytes + node_count * self.switch_bytes_per_node;
        let heap_bytes = agent_bytes.max(MAX_TO_MEAN_RATIO * self.validator_bytes.max(self.builder_bytes));
        (PROGRAM_BYTES + thread_count * THREAD_STACK_BYTES + heap_bytes) / (1.0 - MAX_ARENA_SHARE)
    }
}

/// Returns what the most pending transfers add to the `builder_count` builders of a host.
pub fn estimate_transfer_bytes(builder_count: f64) -> f64 {
    builder_count * MAX_POOLED_TRANSFERS as f64 * PENDING_TRANSFER_BYTES
}

/// Returns the mean bytes that a node holds for `whole` gossip's messages that have not reached their modelled arrival.
///
/// The host delivers a message at once, and its recipient holds it while it waits on the modelled uplink and downlink,
/// for up to `max_queue_delay` on each.
fn estimate_in_flight_bytes(scenario: &Scenario, config: &Config) -> f64 {
    let recipient_count = match config.gossip.library {
        GossipsubLibrary::Rust | GossipsubLibrary::Nim => config.gossip.mesh_degree,
        // Every peer may request the message from each node that announces it.
        GossipsubLibrary::Go => config.gossip.peer_count,
    };
    let node_count = config.get_node_count() as f64;
    let recipient_count = f64::from(recipient_count).min(node_count - 1.0);
    let message_bytes = config.max_payload_bytes as usize + config.proof_wire_bytes as usize;
    let max_queue_delay = scenario.get_settings().network.max_queue_delay.to_duration(config.timing.slot_duration).0;
    let count_queued_messages = |sender| {
        let upload_time = scenario.get_topology().get_upload_time(sender, message_bytes).max(1);
        recipient_count.min(1.0 + 2.0 * max_queue_delay as f64 / upload_time as f64)
    };
    iter_nodes(config).map(count_queued_messages).sum::<f64>() * message_bytes as f64 / node_count
}

/// Returns the limit of `ulimit -v` in bytes, if there is one.
pub fn get_address_space_limit() -> Option<u64> {
    getrlimit(Resource::RLIMIT_AS).ok().map(|(soft_limit, _)| soft_limit).filter(|&limit| limit != RLIM_INFINITY)
}

/// Keeps the allocator's arenas, one a thread by default, within a share of `ulimit -v`. Call it before any thread starts.
pub fn limit_allocator_arenas() {
    #[cfg(target_env = "gnu")]
    if let Some(limit) = get_address_space_limit() {
        let arena_count = 1.0 + limit as f64 * MAX_ARENA_SHARE / ARENA_BYTES;
        // SAFETY: `mallopt` takes no pointer and is thread-safe.
        unsafe { nix::libc::mallopt(nix::libc::M_ARENA_MAX, arena_count as i32) };
    }
}

/// Bounds the free memory at the end of each arena, which `release_freed_memory` cannot return. By default glibc raises that
/// bound to twice the largest block that was freed, up to 64 MiB, and each replay's threads get further arenas.
pub fn limit_retained_memory() {
    #[cfg(target_env = "gnu")]
    for (parameter, value) in [(nix::libc::M_TRIM_THRESHOLD, 1 << 20), (nix::libc::M_MMAP_THRESHOLD, 8 << 20)] {
        // SAFETY: `mallopt` takes no pointer and is thread-safe.
        unsafe { nix::libc::mallopt(parameter, value) };
    }
}

#[cfg(test)]
mod tests {
    use slotsim_core::voting::list_rule_names;
    use slotsim_scenario::Overrides;

    use super::*;
    use slotsim_control::setup::create_unkeyed_config;

    /// The scenario, slots, validators, builders, megabytes of payload, other settings, and the measured peak in gigabytes.
    type MeasuredRun = (&'static str, u64, u32, u32, Option<u32>, &'static str, f64);

    /// In these, each node held its own copy of each payload, as it does on the wall clock.
    #[rustfmt::skip]
    const MEASURED_RUNS: &[MeasuredRun] = &[
        ("gossip-overload", 22, 30, 4, None, "", 3.66),
        ("gossip-overload", 35, 200, 40, None, "", 35.9),
        ("gossip-overload", 35, 50, 40, None, "", 18.01),
        ("max-payload", 100, 40, 4, Some(6), "network.gossip=announced", 1.98),
        ("max-payload", 12, 1000, 40, None, "", 8.91),
        ("max-payload", 14, 30, 4, None, "network.gossip=whole network.mesh.library=go-libp2p", 1.15),
        ("max-payload", 14, 30, 4, Some(16), "network.gossip=whole network.mesh.library=go-libp2p", 8.44),
        ("max-payload", 14, 30, 4, Some(16), "network.gossip=whole", 6.35),
        ("max-payload", 14, 30, 4, Some(6), "network.gossip=whole network.mesh.library=go-libp2p", 3.31),
        ("max-payload", 14, 30, 4, Some(6), "network.gossip=whole network.profile=lan", 2.14),
        ("max-payload", 14, 30, 4, Some(6), "network.gossip=whole", 2.28),
        ("max-payload", 20, 200, 4, None, "network.gossip=whole", 3.91),
        ("max-payload", 20, 50, 4, None, "network.gossip=announced", 0.87),
        ("max-payload", 20, 50, 4, None, "network.gossip=segmented", 0.73),
        ("max-payload", 20, 50, 4, Some(16), "network.gossip=announced", 4.95),
        ("max-payload", 20, 50, 4, Some(16), "network.gossip=segmented", 3.99),
        ("max-payload", 20, 50, 4, Some(6), "protocol.availability=sampling", 1.01),
        ("max-payload", 30, 50, 40, None, "network.gossip=whole", 2.89),
        ("max-payload", 50, 24, 4, Some(16), "network.gossip=whole network.mesh.library=go-libp2p", 8.25),
        ("max-payload", 60, 24, 4, Some(16), "network.gossip=whole", 6.32),
        ("noop-run", 100, 50, 8, None, "", 0.89),
        ("partition", 100, 50, 8, None, "", 1.16),
        ("partition", 58, 400, 40, None, "", 4.48),
        ("prover-killer", 100, 50, 8, None, "", 0.86),
        ("quickstart", 22, 7, 4, None, "", 0.13),
        ("real-time-prover", 100, 50, 8, None, "", 0.87),
        ("standard", 100, 10_000, 40, None, "protocol.availability=sampling", 28.0),
        ("standard", 100, 50, 8, None, "", 0.83),
        ("third-down", 100, 50, 8, None, "", 0.95),
    ];

    #[rustfmt::skip]
    const MAPPED_RUNS: &[MeasuredRun] = &[
        ("gossip-overload", 22, 30, 4, None, "", 1.29),
        ("max-payload", 14, 30, 4, Some(16), "network.gossip=whole", 2.32),
        ("max-payload", 20, 200, 4, None, "network.gossip=whole", 0.59),
        ("max-payload", 20, 50, 4, Some(16), "network.gossip=announced", 3.15),
        ("max-payload", 20, 50, 4, Some(16), "network.gossip=segmented", 1.98),
        ("max-payload", 20, 50, 4, Some(6), "protocol.availability=sampling", 0.89),
        ("partition", 60, 100, 8, None, "", 1.0),
        ("quickstart", 22, 7, 4, None, "", 0.09),
        ("standard", 200, 50, 8, None, "", 0.94),
        ("standard", 30, 100, 3, None, "prover.proof_wire_size=4MB payload.size=100kB payload.max_size=100kB", 0.3),
        ("third-down", 100, 50, 8, None, "", 0.8),
    ];

    #[test]
    fn estimate_covers_each_measured_peak_with_a_bounded_margin() {
        assert_peaks_are_covered(MEASURED_RUNS, ClockMode::Wall);
        assert_peaks_are_covered(MAPPED_RUNS, ClockMode::Fast);
    }

    fn assert_peaks_are_covered(runs: &[MeasuredRun], clock: ClockMode) {
        for run @ &(name, slot_count, validator_count, builder_count, payload_megabytes, settings, peak_gigabytes) in
            runs
        {
            let payload = payload_megabytes.map(|size| format!("payload.size={size}MB payload.max_size={size}MB"));
            let counts = format!("validators.count={validator_count} builders.count={builder_count}");
            let settings = [&counts, &payload.unwrap_or_default(), settings].join(" ");
            let assignments = settings.split_whitespace().map(String::from).collect();
            let scenario = Scenario::load(
                name,
                &Overrides { assignments, slots: Some(slot_count), seed: None },
                &list_rule_names(),
            )
            .unwrap();
            let estimate = MemoryEstimate::new(&scenario, &create_unkeyed_config(&scenario), clock);
            let bytes = estimate.get_total_bytes(validator_count.into(), builder_count.into());
            let expected_bytes = peak_gigabytes * 1e9..f64::max(2.5 * peak_gigabytes, 1.0) * 1e9;
            assert!(expected_bytes.contains(&bytes), "{run:?}: {bytes}");
        }
    }

    #[test]
    fn estimate_covers_the_measured_peak_with_large_proofs() {
        let text = "slots = 30\nvalidators.count = 100\nbuilders.count = 3\nprover.proof_wire_size = \"4MB\"\n\
                    payload = { size = \"100kB\", max_size = \"100kB\" }";
        let scenario = slotsim_control::setup::parse_scenario(text).unwrap();
        let bytes = MemoryEstimate::new(&scenario, &create_unkeyed_config(&scenario), ClockMode::Wall)
            .get_total_bytes(100.0, 3.0);
        assert!((1.4e9..2.1 * 1.4e9).contains(&bytes), "{bytes}");
    }

    #[test]
    fn estimate_covers_the_measured_peaks_with_large_shards_and_replaying_builders() {
        let crash = "{ kind = 'crash', builders = 'all', slots = '31', disk = 'empty' }";
        for (validator_count, builder_count, megabytes, fault, peak_bytes) in [
            (3, 2, 8, "", 0.85e9),
            (3, 2, 8, crash, 1.21e9),
            (4, 12, 8, "", 1.44e9),
            (4, 12, 8, crash, 2.94e9),
            (16, 8, 8, crash, 2.88e9),
            (4, 40, 2, crash, 2.67e9),
            (30, 40, 2, crash, 3.74e9),
            // These were killed in slot 60 and resumed.
            (3, 2, 8, "", 1.24e9),
            (16, 8, 8, "", 2.36e9),
            (4, 40, 2, "", 1.61e9),
        ] {
            let text = format!(
                "slots = 42\nvalidators.count = {validator_count}\nbuilders.count = {builder_count}\nfaults = [{fault}]\n\
                 payload = {{ size = '{megabytes}MB', max_size = '{megabytes}MB' }}"
            );
            let scenario = slotsim_control::setup::parse_scenario(&text).unwrap();
            let estimate = MemoryEstimate::new(&scenario, &create_unkeyed_config(&scenario), ClockMode::Wall);
            let bytes = estimate.get_total_bytes(validator_count.into(), builder_count.into());
            assert!((peak_bytes..2.1 * peak_bytes).contains(&bytes), "{text}: {bytes}");
        }
    }

    #[test]
    fn estimate_covers_the_measured_peak_of_one_of_eight_hosts_after_resume() {
        let text = "slots = 72\nvalidators.count = 8\nbuilders.count = 8\npayload = { size = '8MB', max_size = '8MB' }";
        let scenario = slotsim_control::setup::parse_scenario(text).unwrap();
        let bytes = MemoryEstimate::new(&scenario, &create_unkeyed_config(&scenario), ClockMode::Wall)
            .get_total_bytes(1.0, 1.0);
        assert!((0.63e9..2.1 * 0.63e9).contains(&bytes), "{bytes}");
    }

    #[test]
    fn address_space_covers_the_measured_peak_of_the_switch() {
        let overrides = Overrides { assignments: vec!["validators.count=50".into()], ..Overrides::default() };
        let scenario = Scenario::load("gossip-overload", &overrides, &list_rule_names()).unwrap();
        let bytes = MemoryEstimate::new(&scenario, &create_unkeyed_config(&scenario), ClockMode::Wall)
            .get_address_space_bytes(90.0, 0.0);
        assert!((1.82e9..3.64e9).contains(&(bytes * (1.0 - MAX_ARENA_SHARE))), "{bytes}");
    }
}
