//! What a `crash` fault does to a disk, on either engine.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use slotsim_types::{Config, NodeId, ProtocolTime, derive_random};

const MAX_STALE_SLOT_COUNT: u64 = 32;

/// The state of a crashed node's disk at its restart. Of overlapping crashes, the mode listed last applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum DiskMode {
    /// Every write survives, as when only the process dies.
    Keep,
    /// Writes since the last fsync are lost, as in a power failure.
    DropUnsynced,
    /// The disk holds an earlier state, as when it is restored from a backup.
    Stale,
    /// Some stored bytes are changed.
    Corrupt,
    /// Everything is lost.
    Empty,
}

/// Returns the seed for the damage to the disk of `node`, which restarts at `time`.
pub fn derive_disk_seed(config: &Config, node: NodeId, time: ProtocolTime) -> u64 {
    derive_random(config.seed, "disk-fault", &[node.0.into(), config.get_time_counter(time)])
}

/// Returns how many slots a `stale` disk is behind.
pub fn count_stale_slots(seed: u64) -> u64 {
    1 + seed % MAX_STALE_SLOT_COUNT
}
