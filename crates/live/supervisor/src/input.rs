//! What a driver tells the supervisor.

use std::collections::BTreeSet;
use std::sync::Arc;

use slotsim_types::{NodeId, ProtocolTime, Slot};

use crate::checkpoint::{CheckpointId, PartDigest, Party};
use crate::failure::Failure;
use crate::generation::GenerationId;
use crate::log::Log;
use crate::message::{HostLoad, Message};
use crate::settings::{HostIndex, JoinedHost};
use crate::store::{Inventory, StoreVersions};

#[derive(Clone, Debug)]
pub enum Input {
    /// [`TICK_INTERVAL`](crate::TICK_INTERVAL) has passed. A driver skips the ticks that it has missed, so that the time in
    /// which its process was stopped counts toward no timeout.
    Tick,
    Message(Message),
    /// Appends `data` to the log exactly once, at a time that is at least `min_time` and after the bound. `request_id`
    /// counts the inputs of the process from 1. The driver limits how many are pending.
    SubmitInput {
        request_id: u64,
        min_time: ProtocolTime,
        data: Arc<[u8]>,
        /// See [`InputEntry::is_transient`](crate::InputEntry::is_transient).
        is_transient: bool,
    },
    /// Appends the host to the log exactly once, which gives it an index. Only a run that can replay admits it.
    Join(JoinedHost),
    /// Asks for a bound of at least this time.
    RequestBound(ProtocolTime),
    /// Like `RequestBound`, but has no effect if the bound exceeds `max_previous` when the request is committed.
    RequestConditionalBound {
        max_previous: ProtocolTime,
        time: ProtocolTime,
    },
    /// Asks for a new generation, because a store or a part is not as it was validated.
    RequestRecovery,
    /// Asks for a new generation, unless one has started after `generation`.
    ReportFailure {
        generation: GenerationId,
        failure: Failure,
    },
    /// This process has a durable copy of the part of `owner`, whose bytes have `digest`.
    PartStored {
        checkpoint: CheckpointId,
        owner: Party,
        digest: PartDigest,
    },
    /// This process cannot save its part, so the next checkpoint need not wait for this one.
    AbandonCheckpoint(CheckpointId),
    /// Answers [`Output::VerifyCheckpoint`](crate::Output::VerifyCheckpoint).
    CheckpointVerified {
        generation: GenerationId,
        /// The owners of the parts in this directory that match their digests.
        intact_parts: BTreeSet<Party>,
        /// The nodes whose stores cannot return to the checkpoint.
        mismatched_nodes: BTreeSet<NodeId>,
    },

    /// Host: answers [`Output::Fence`](crate::Output::Fence).
    Fenced {
        generation: GenerationId,
        inventory: Inventory,
    },
    /// Host: its replayed stores are durable. [`Output::EndReplay`](crate::Output::EndReplay) follows unless a fence does.
    /// In an [admission-only](crate::Start::is_admission_only) generation it has only prepared the replay, and a fence follows.
    ReplayFinished(GenerationId),
    /// Host: answers [`Output::FinishRebuild`](crate::Output::FinishRebuild) with the nodes whose stores are complete.
    RebuildFinished {
        generation: GenerationId,
        nodes: BTreeSet<NodeId>,
    },
    /// Host: the durable versions of its stores, which the coordinator and the voters record.
    /// Coordinator: the versions that a host has sent with its events.
    StoreVersions(StoreVersions),
    /// Host: a node has saved this slot, and the flushes on which that depends are durable. The next
    /// generation forgets the report unless it is in the log.
    ReportSavedSlot(Slot),
    /// Host: the members that its nodes' messages do not reach now.
    SilentPeers(BTreeSet<HostIndex>),
    /// Host: its recent load. No nodes are moved for a join, a leave or a slow host until every member has reported one.
    Load(HostLoad),
    /// Host: asks the other hosts to take its nodes. [`Output::Exit`](crate::Output::Exit) or
    /// [`Output::RefuseHandover`](crate::Output::RefuseHandover) follows.
    Leave,
    /// Host: its directory has other contents than at its start, as after a late mount. A driver sends this only before the
    /// first [`Output::WriteLog`](crate::Output::WriteLog).
    DirectoryChanged(StoredState),

    /// Coordinator: whether its large packets to `host`, which answers small ones, are lost. It causes a failover only if
    /// that can replay.
    LargePacketLoss {
        host: HostIndex,
        is_present: bool,
    },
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
