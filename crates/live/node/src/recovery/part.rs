//! One node's part of a checkpoint.

use crate::event_log::LogSuffix;
use crate::{EventLogError, LogEntry};
use slotsim_machine::Machine;
use slotsim_state::{Environment, LoadResult, Saveable, SavedState};
use slotsim_store::StoreCheckpoint;
use slotsim_switch::Packet;
use slotsim_types::ProtocolTime;
use std::path::Path;

/// Any host can load it, without the parts of other nodes.
#[derive(Clone, Saveable)]
pub struct NodePart {
    /// A [`SavedFiles`] and a [`ReplayOutcome`]. The state of the process follows if the node runs.
    pub(crate) state: SavedState,
    /// The messages in flight to the node.
    pub(crate) packets: Vec<Packet>,
}

impl NodePart {
    pub fn load_store_checkpoint(&self) -> LoadResult<StoreCheckpoint> {
        Ok(self.state.create_loader(&Environment::default()).load_value::<SavedFiles>()?.store)
    }
}

/// Whether a fault has stopped a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum ReplayOutcome {
    Running,
    Crashed,
    /// The node stays down until its `disk-full` fault ends, even if a crash ends earlier.
    FailedWrite,
}

impl ReplayOutcome {
    pub(crate) fn new(machine: &Machine<()>) -> ReplayOutcome {
        match machine.process {
            Some(_) => ReplayOutcome::Running,
            None if machine.has_failed_write() => ReplayOutcome::FailedWrite,
            None => ReplayOutcome::Crashed,
        }
    }
}

/// The state that a node has also while it is down.
#[derive(Saveable)]
pub(crate) struct SavedFiles {
    pub store: StoreCheckpoint,
    /// The entries that a busy core has logged for the checkpoint's time or later.
    pub early_entries: Vec<LogEntry>,
}

impl SavedFiles {
    pub fn new(store: StoreCheckpoint, event_log_path: &Path, time: ProtocolTime) -> Result<SavedFiles, EventLogError> {
        let LogSuffix { entries: early_entries, damage, .. } = LogSuffix::read_file(event_log_path, time)?;
        damage.map_or(Ok(SavedFiles { store, early_entries }), Err)
    }
}
