//! Which nodes take part in gossip, and how fast they send.

use slotsim_state::Saveable;
use slotsim_types::{Availability, Config, Nanos, NodeId, SECOND, derive_index};
use std::ops::Range;

/// The nodes that receive payloads, as ranges of node ids.
#[derive(Clone, Debug, Saveable)]
pub(crate) struct Members {
    pub all: Range<u32>,
    /// The members on which others may depend. Every builder may be Byzantine, so these are the validators, unless
    /// only builders are members.
    pub relays: Range<u32>,
}

impl Members {
    pub fn new(config: &Config) -> Members {
        let (validator_count, node_count) = (config.validator_count, config.get_node_count() as u32);
        match config.availability {
            Availability::Full => Members { all: 0..node_count, relays: 0..validator_count },
            Availability::Sampling { .. } => {
                Members { all: validator_count..node_count, relays: validator_count..node_count }
            }
        }
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.all.contains(&node.0)
    }

    /// Returns whether the relays are validators with unequal stakes. Nearly all of them may then be faulty by count.
    pub fn has_unequal_relays(&self, config: &Config) -> bool {
        config.stakes.is_some() && config.is_validator(NodeId(self.relays.start))
    }

    /// Returns a random relay. Validators are drawn by stake.
    pub fn draw_relay(&self, config: &Config, stream: &str, counters: &[u64]) -> NodeId {
        match self.has_unequal_relays(config) {
            true => config.draw_validator_by_stake(stream, counters),
            false => NodeId(self.relays.start + derive_index(config.seed, stream, counters, self.relays.len()) as u32),
        }
    }
}

/// Returns the uplink of `node` in bits per second, at least 1.
pub(crate) fn get_uplink(config: &Config, node: NodeId) -> u64 {
    config.placements[node.as_usize()].uplink_bits_per_second.max(1)
}

/// Returns the time to send `byte_count` bytes at a positive `bits_per_second`.
pub(crate) fn get_transmission_time(config: &Config, byte_count: u64, bits_per_second: u64) -> Nanos {
    let time = u128::from(byte_count) * 8 * SECOND as u128 / u128::from(bits_per_second);
    config.timing.round_to_tick(time.min(Nanos::MAX as u128 / 1024) as Nanos)
}
