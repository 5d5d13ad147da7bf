//! The draws that decide what a `crash` fault does to a disk, on either engine.

use slotsim_types::{Config, NodeId, ProtocolTime, derive_random};

const MAX_STALE_SLOT_COUNT: u64 = 32;

/// Returns the seed for the damage to the disk of `node`, which restarts at `time`.
pub fn derive_disk_seed(config: &Config, node: NodeId, time: ProtocolTime) -> u64 {
    derive_random(config.seed, "disk-fault", &[node.0.into(), config.get_time_counter(time)])
}

/// Returns how many slots a `stale` disk is behind.
pub fn count_stale_slots(seed: u64) -> u64 {
    1 + seed % MAX_STALE_SLOT_COUNT
}
