//! The networks and faults on which gossip is tested and measured.

use super::{Simulation, SlotReport};
use slotsim_link::{LinkClass, NetworkEffect, NetworkRule, NodeAssignment, Profile, Region, Topology, TopologyOptions};
use slotsim_types::{Config, GossipMode, MILLISECOND, NodeId, SECOND, Timing, derive_random};

/// Published results of rust-libp2p gossipsub under Shadow, in the set-up of [`create_shadow_network`].
pub struct ShadowResult {
    pub payload_bytes: u32,
    /// p10, p50 and p90 of the completion time in milliseconds, and copies per node.
    pub figures: [f64; 4],
}

pub const SHADOW_RESULTS: [ShadowResult; 2] = [
    ShadowResult { payload_bytes: 2_000_000, figures: [3188.0, 4885.0, 5861.0, 4.6] },
    ShadowResult { payload_bytes: 128 * 1024, figures: [251.0, 376.0, 455.0, 6.1] },
];

/// Returns the `global` profile at a `time_scale` of 10, as in the standard run.
pub fn create_global_network(config: Config) -> Simulation {
    create_scaled_global_network(config, 10.0)
}

pub fn create_scaled_global_network(config: Config, time_scale: f64) -> Simulation {
    let profile = Profile::new_global();
    let assignments = profile.assign_nodes(config.seed, config.validator_count, config.builder_count);
    let options = TopologyOptions { time_scale, pair_spread: 0.2, jitter: 0.1, ..get_plain_options(&config) };
    Simulation::new(config, Topology::new(&profile, &assignments, options))
}

/// Returns 1,000 nodes with 50 Mbit/s up and 100 down, except a publisher with 1 Gbit/s.
pub fn create_shadow_network(seed: u64) -> Simulation {
    create_uniform_network(create_unscaled_config(999, GossipMode::Whole, seed), (1000, 1000))
}

/// Returns the set-up of the study behind EIP-8411: 500 nodes with 50 Mbit/s up and 100 down, and 32 KiB chunks.
pub fn create_eip_8411_network(mode: GossipMode, seed: u64) -> Simulation {
    let mut config = create_unscaled_config(499, mode, seed);
    config.gossip.chunk_bytes = 32 * 1024;
    // The study has no slots, so this one outlasts the slowest delivery.
    config.timing.slot_duration *= 5;
    config.timing.observation_deadline *= 5;
    create_uniform_network(config, (50, 100))
}

/// Runs `slot_count` slots on each of `simulations`, and merges their completion times and chunk bytes.
pub fn measure_pooled(
    simulations: impl Iterator<Item = Simulation>,
    slot_count: u32,
    payload_bytes: u32,
) -> SlotReport {
    let mut pooled = SlotReport { payload_bytes, ..SlotReport::default() };
    for mut simulation in simulations {
        for _ in 0..slot_count {
            let report = simulation.run_slot(payload_bytes);
            assert_eq!(report.completion_times.len(), simulation.get_running_count() - 1, "a node did not complete");
            pooled.completion_times.extend(report.completion_times);
            pooled.sent_chunk_bytes += report.sent_chunk_bytes;
        }
    }
    pooled.completion_times.sort_unstable();
    pooled
}

/// Returns the figures of `report` in the order of [`ShadowResult::figures`].
pub fn get_shadow_figures(report: &SlotReport) -> [f64; 4] {
    let [p10, p50, p90] = [10, 50, 90].map(|percent| report.get_percentile_ms(percent));
    [p10, p50, p90, report.get_copies_per_node()]
}

/// Which third of the validators fails.
#[derive(Clone, Copy, Debug)]
pub enum Third {
    Contiguous,
    Random,
    Fastest,
}

impl Third {
    pub const ALL: [Third; 3] = [Third::Contiguous, Third::Random, Third::Fastest];

    pub fn select_validators(self, config: &Config) -> Vec<NodeId> {
        let mut validators: Vec<NodeId> = config.iter_validators().collect();
        validators.sort_by_cached_key(|node| match self {
            Third::Contiguous => 0,
            Third::Random => derive_random(config.seed, "third", &[node.0.into()]),
            Third::Fastest => !config.placements[node.as_usize()].uplink_bits_per_second,
        });
        validators.truncate(config.get_witness_threshold() - 1);
        validators
    }
}

/// Applies `effect` to every pair of nodes.
pub fn add_network_effect(simulation: &mut Simulation, effect: NetworkEffect) {
    simulation.conditions.rules.push(NetworkRule { effect, node_groups: None, one_way: false });
}

/// Returns the standard parameters for a 12 s slot, with one builder.
fn create_unscaled_config(validator_count: u32, mode: GossipMode, seed: u64) -> Config {
    let mut config = Config { seed, ..Config::new_uniform(validator_count, 1) };
    let timing = config.timing;
    config.timing = Timing {
        slot_duration: 10 * timing.slot_duration,
        observation_deadline: 10 * timing.observation_deadline,
        relay_timeout: 10 * timing.relay_timeout,
        ..timing
    };
    config.gossip.mode = mode;
    config.gossip.heartbeat = 700 * MILLISECOND;
    config.gossip.forward_timeout = SECOND;
    config
}

/// Returns a network with 50 ms between all nodes, in which they know the block in advance. `builder_megabits` is the
/// builder's uplink and downlink.
fn create_uniform_network(config: Config, builder_megabits: (u64, u64)) -> Simulation {
    let create_class = |(uplink, downlink): (u64, u64)| LinkClass {
        name: format!("{uplink}/{downlink}"),
        weight: 1,
        uplink_bits_per_second: uplink * 1_000_000,
        downlink_bits_per_second: downlink * 1_000_000,
        access_latency: 0,
    };
    let profile = Profile {
        regions: vec![Region { name: "uniform".into(), weight: 1 }],
        round_trip_times: vec![vec![100 * MILLISECOND]],
        classes: [(50, 100), builder_megabits].map(create_class).into(),
    };
    let assignments: Vec<NodeAssignment> = (0..config.get_node_count() as u32)
        .map(|node| NodeAssignment { region: 0, class: config.is_builder(NodeId(node)).into() })
        .collect();
    let topology = Topology::new(&profile, &assignments, get_plain_options(&config));
    let mut simulation = Simulation::new(config, topology);
    simulation.has_block_delay = false;
    simulation
}

fn get_plain_options(config: &Config) -> TopologyOptions {
    TopologyOptions {
        seed: config.seed,
        time_scale: 1.0,
        pair_spread: 0.0,
        jitter: 0.0,
        max_queue_delay: config.timing.slot_duration,
        // Gossipsub over TCP has no priorities: a control message waits behind the data that the host has written.
        has_priority_queues: config.gossip.mode != GossipMode::Whole,
        transport: config.transport,
        packet_loss: 0.0,
    }
}
