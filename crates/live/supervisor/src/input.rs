//! What a driver tells the supervisor.

use std::collections::BTreeSet;
use std::sync::Arc;

use slotsim_types::{Nanos, NodeId};

use crate::entry::GenerationId;
use crate::log::Log;
use crate::message::Message;
use crate::settings::HostIndex;
use crate::store::{Inventory, StoreVersions};

#[derive(Clone, Debug)]
pub enum Input {
    /// [`TICK_INTERVAL`](crate::TICK_INTERVAL) has passed. A driver skips the ticks that it has missed, so that the time in
    /// which its process was stopped counts toward no timeout.
    Tick,
    Message(Message),
    /// Appends `data` to the log exactly once, at a time that is at least `min_time` and after the bound. `request_id` is
    /// unique within the process. The driver limits how many are pending.
    SubmitInput {
        request_id: u64,
        min_time: Nanos,
        data: Arc<[u8]>,
    },
    /// Asks for a bound of at least this time.
    RequestBound(Nanos),

    /// Host: answers [`Output::Fence`](crate::Output::Fence).
    Fenced {
        generation: GenerationId,
        inventory: Inventory,
    },
    /// Host: the durable versions of its stores, which the coordinator and the voters record.
    StoreVersions(StoreVersions),
    /// Host: the members that its nodes' messages do not reach now.
    SilentPeers(BTreeSet<HostIndex>),
    /// Host: asks for a new generation, because a store has failed
    /// [`Supervisor::validate_store`](crate::Supervisor::validate_store).
    RequestRecovery,
    /// Host: its directory has other contents than at its start, as after a late mount. A driver sends this only before the
    /// first [`Output::WriteLog`](crate::Output::WriteLog).
    DirectoryChanged(StoredState),

    /// Coordinator: answers [`Output::ListFaultyValidators`](crate::Output::ListFaultyValidators).
    FaultyValidators {
        generation: GenerationId,
        validators: BTreeSet<NodeId>,
    },
    /// Coordinator: answers [`Output::CheckShards`](crate::Output::CheckShards). An error names a payload that lacks shards.
    ShardsChecked {
        generation: GenerationId,
        result: Result<(), String>,
    },
}

/// What a process finds in its directory. It may be empty, an old copy, or of another timeline.
#[derive(Clone, Debug, Default)]
pub struct StoredState {
    pub log: Log,
    /// An earlier result of [`Supervisor::get_recorded_versions`](crate::Supervisor::get_recorded_versions).
    pub recorded_versions: StoreVersions,
}
