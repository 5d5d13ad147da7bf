//! The fault schedule: which fault applies to which node, and when.
//!
//! Builder and validator faults are queried by slot and carried out by wrappers around honest nodes. Node faults are a
//! stream of actions for the engine. Network faults are conditions for the link model. Each is resolved when its slot is
//! first queried.

mod behavior;
mod command;
mod disk_damage;
mod fault;
mod interval_cache;
mod node_actions;
mod schedule;
mod shard_sources;
mod slot_cache;
mod targets;
mod timing;

pub use behavior::{BuilderFaults, InjectedCost, SplitView, ValidatorFaults, Withholding};
pub use command::{FaultChange, FaultCommand, SharedFaultSchedule};
pub use disk_damage::{count_stale_slots, derive_disk_seed};
pub use interval_cache::IntervalCache;
pub use node_actions::{LocalFaults, NodeAction, NodeActionCursor, TimedNodeAction};
pub use schedule::FaultSchedule;

use crate::fault_settings::{CostBase, DiskMode, FaultKind, FaultSettings, VanishPoint};
