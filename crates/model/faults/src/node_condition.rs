//! The combined effect of the faults that an engine applies to one node.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;
use slotsim_types::Nanos;

/// The state of a crashed node's disk at its restart. Of overlapping crashes, the mode listed last applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema, Saveable)]
#[serde(rename_all = "kebab-case")]
pub enum DiskMode {
    /// Every write that a flush has taken survives, as when only the process dies.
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

#[derive(Clone, Copy, Default)]
pub struct NodeCondition {
    pub crash_count: i64,
    /// The most damaging mode among the crashes since the node was last up.
    pub disk_mode: Option<DiskMode>,
    pub pause_count: i64,
    pub clock_offset: Nanos,
    pub disk_full_count: i64,
    pub disk_delay: Nanos,
}
