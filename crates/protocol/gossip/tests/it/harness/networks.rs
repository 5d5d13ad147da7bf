//! The networks and faults on which gossip is tested and measured.

use super::Simulation;
use slotsim_link::{NetworkEffect, NetworkRule, Profile, Topology, TopologyOptions};
use slotsim_types::{Config, GossipMode, NodeId, derive_random};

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
        validators.truncate(config.get_witness_threshold() as usize - 1);
        validators
    }
}

/// Applies `effect` to every pair of nodes.
pub fn add_network_effect(simulation: &mut Simulation, effect: NetworkEffect) {
    simulation.conditions.rules.push(NetworkRule { effect, node_groups: None, one_way: false });
}

pub(super) fn get_plain_options(config: &Config) -> TopologyOptions {
    TopologyOptions {
        seed: config.seed,
        time_scale: 1.0,
        tick: 1,
        pair_spread: 0.0,
        jitter: 0.0,
        max_queue_delay: config.timing.slot_duration,
        // Gossipsub over TCP has no priorities: a control message waits behind payload data.
        has_priority_queues: config.gossip.mode != GossipMode::Whole,
        transport: config.transport,
        uplink_buffer: None,
        congestion_control: config.congestion_control,
        packet_loss: 0.0,
    }
}
