//! The fault schedule: which fault applies to which node, and when.
//!
//! Builder and validator faults are queried by slot and carried out by wrappers around honest nodes. Node faults are a
//! stream of actions for the engine. Network faults are conditions for the link model. Each is resolved when its slot is
//! first queried.

mod clock_skew;
mod command;
mod disk_damage;
mod entry;
mod fork_windows;
mod interval_cache;
mod node_actions;
mod queries;
mod settings;
mod shard_sources;
mod slot_cache;
mod targets;
mod timing;

pub use command::{FaultChange, FaultCommand, SharedFaultSchedule};
pub use disk_damage::{count_stale_slots, derive_disk_seed};
pub use interval_cache::IntervalCache;
pub use node_actions::{LocalFaults, NodeAction, NodeActionCursor, TimedNodeAction};
pub use queries::FaultSchedule;
pub use settings::{FaultParameters, FaultSettings};
