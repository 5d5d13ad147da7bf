//! What an engine supplies besides the nodes' events.

use crate::regeneration::RegenerationCounts;
use crate::segment_counts::SegmentCounts;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;
use slotsim_types::{Nanos, NodeId, PayloadId, ProtocolTime, Slot};
use std::collections::BTreeMap;

/// Something that the engine measured or did. It counts toward the slot that contains its time.
///
/// Event logs store the index of the variant, so new variants go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub enum Measurement {
    /// Bytes and messages sent on links. A slot's measurements add up.
    Traffic {
        byte_count: u64,
        message_count: u64,
    },
    /// One sample of the delay that the host added to the delivery of a proof.
    ProofHostDelay(Nanos),
    /// One sample of the delay that the host added to a deadline timer.
    TimerHostDelay(Nanos),
    /// The CPU time that a prover used for the block of `slot`.
    ProverCpu {
        slot: Slot,
        cpu_time: Nanos,
    },
    /// A client's request to `node` for the proven payload of `slot` ended. No event log holds this variant.
    Retrieval {
        node: NodeId,
        slot: Slot,
        result: RetrievalResult,
        requested_at: ProtocolTime,
    },
    /// The node stopped: it crashed, was killed or failed a write. Its next `Event::Started` ends the outage.
    NodeDown(NodeId),
    /// The node's disk lost durable data (`empty`, `stale` or `corrupt`). It must precede the next `Event::Started`.
    DiskLost(NodeId),
    /// The node's host stopped answering, so its events from here on may be missing. Until it starts or reports a record
    /// again, it counts as down, and as a possible voter.
    NodeUnobserved(NodeId),
    /// The full queue of the modelled link of `node` dropped messages with this [`slotsim_types::Message::get_retrieval_slot`].
    QueueDrops {
        node: NodeId,
        retrieval_slot: Option<Slot>,
        message_count: u64,
    },
    /// One sample of the longest delay that hosts added to a node's chunks and shards of a slot.
    PayloadHostDelay(Nanos),
    /// The same for blocks, attestations and certificates.
    VoteHostDelay(Nanos),
    /// In event logs of version 1: the protocol clock ran on without a node or a message, which the entry does not name.
    ForcedRelease,
    /// A node handled a message after a deadline that the message preceded.
    InputAfterDeadline,
    /// The wall time from the start of the slot after `slot` until a node saved the block of `slot`.
    WallTimeToSave {
        slot: Slot,
        duration: Nanos,
    },
    /// The node's host has recently failed to answer the coordinator, so other hosts may not have reached it either.
    NodeUnreachable(NodeId),
    /// A failure that no fault asked for and that was not replayed. The engine records one for each affected node, beside `NodeDown`, `DiskLost` and
    /// `NodeUnobserved`, or one without a node if it affects none in particular.
    UnplannedFailure {
        kind: FailureKind,
        node: Option<NodeId>,
        host: Option<u32>,
        wall_time_lost: Nanos,
    },
    /// The validator's store accepted its shard of `payload`.
    ShardWritten {
        node: NodeId,
        payload: PayloadId,
    },
    /// The node is about to answer clients as caught up, for the first time since its start.
    CaughtUp {
        node: NodeId,
        saved_slot: Slot,
    },
    /// The time is that of the node's last start among the entries that a reader of its log skipped as already checked.
    /// No event log holds this variant.
    SkippedStart(NodeId),
    /// Whether the disk of `validator` had its shard of `slot` when a retrieval failed. With these, the checker does not
    /// read the disks, which may have changed since. No event log holds this variant.
    ShardAtFailure {
        validator: NodeId,
        slot: Slot,
        is_held: bool,
    },
    /// The files of the node's store are not those of its previous start, so they may be an old copy. It precedes the
    /// `Event::Started` that shows whether they are.
    DiskReplaced(NodeId),
    /// The validator has found its shard of `slot`, and perhaps later ones, corrupt or deleted.
    ShardLost {
        node: NodeId,
        slot: Slot,
    },
    /// The store of a validator that has lost data still has shards up to `slot`, which its chain no longer reaches. It precedes
    /// the `Event::Started`.
    ShardsKept {
        node: NodeId,
        slot: Slot,
    },
    /// The audit of this slot cannot read the node's disk, whose host is lost only in a later slot. No event log holds this variant.
    DiskUnreadable(NodeId),
    /// The validator has verified its store, and has its shard of each unexpired payload up to `saved_slot` that is not
    /// lost (P5). Under a retention limit, a live validator records it in each slot in which that holds.
    CustodyComplete {
        node: NodeId,
        saved_slot: Slot,
    },
    /// `DiskLost` for a node whose host is lost only in the later `slot`. The audits cannot read the disk from now on, but the
    /// fault model counts the loss from `slot` on. No event log holds this variant.
    FutureDiskLoss {
        node: NodeId,
        slot: Slot,
    },
    /// A prover started on the block of `slot`. Its `ProverCpu` follows when it finishes or is cancelled.
    ProverStarted {
        slot: Slot,
    },
    /// `WallTimeToSave` for a `slot` before the latest start of `node`. It counts only if that save is no catch-up.
    WallTimeToSaveAfterRestart {
        node: NodeId,
        slot: Slot,
        duration: Nanos,
    },
    /// The node began or ceased to have seeded retrievals without an answer or a timeout. A stop of the node ends them too.
    PendingRetrievals {
        node: NodeId,
        is_pending: bool,
    },
    /// A stop or the next block of its builder ended a prover of the block of `slot`, which reports its `ProverCpu` but gives no proof.
    ProverKilled {
        slot: Slot,
    },
    /// The restarting validator has its shard of each proven payload below `tip_slot`, except those of the `ShardsMissing` that
    /// follow. A `ShardWritten` follows for each shard of its working set.
    CustodyRestored {
        node: NodeId,
        tip_slot: Slot,
    },
    ShardsMissing {
        node: NodeId,
        first_slot: Slot,
        last_slot: Slot,
    },
    /// The validator has removed its shard of `payload`, if any, from its working set.
    ShardDiscarded {
        node: NodeId,
        payload: PayloadId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Saveable)]
pub enum RetrievalResult {
    /// The response matches the payload commitment.
    Correct,
    /// The response does not match the payload commitment.
    Wrong,
    /// The node answered that the payload is unavailable. Before recording version 6, this includes timeouts.
    Failed,
    /// The node did not try to retrieve the payload: its API was at a limit, or its disk had failed.
    Refused,
    /// The connection to the node failed or broke, as it does if the node is down.
    Unreachable,
    /// The node's retrieval reached its timeout.
    TimedOut,
}

impl RetrievalResult {
    /// Returns whether the node tried to retrieve the payload and returned none.
    pub fn is_failure(self) -> bool {
        matches!(self, RetrievalResult::Failed | RetrievalResult::TimedOut)
    }
}

/// Event logs and recordings store the index of the variant, so new variants go last.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    Saveable
)]
#[serde(rename_all = "kebab-case")]
pub enum FailureKind {
    /// The clock waited for a node, a host or the checker, which returned. It marks no slot.
    Stall,
    /// A node's process exited.
    NodeExit,
    /// A node did not answer for the failover timeout, and was restarted.
    NodeTimeout,
    /// A host's agent restarted with its disks.
    HostRestart,
    /// The disks of a host's nodes were lost.
    HostLost,
    /// The run was resumed.
    Resume,
    /// A node's process was stopped. Like the next two, it occurs only on the wall clock, and is recorded in each slot
    /// while it lasts.
    NodeStopped,
    HostUnreachable,
    /// A host dropped a message.
    MessageLoss,
    /// A replay gave other events than the checker had already taken.
    ReplayMismatch,
    /// Files of a node's archive were damaged, and have been rebuilt outside the model.
    StoreDamage,
}

impl FailureKind {
    /// Returns whether the engine records the failure in each slot while it lasts.
    pub fn is_repeated(self) -> bool {
        matches!(self, FailureKind::NodeStopped | FailureKind::HostUnreachable | FailureKind::MessageLoss)
    }

    /// Returns whether the processes of its nodes end, and lose the messages that wait for them.
    pub fn is_restart(self) -> bool {
        use FailureKind::*;
        matches!(self, NodeExit | NodeTimeout | HostRestart | HostLost | Resume)
    }

    /// Returns whether the failure changes the run unless it is replayed.
    pub fn is_disturbing(self) -> bool {
        self.is_restart() || self.is_repeated() || self == FailureKind::ReplayMismatch
    }
}

impl std::fmt::Display for FailureKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// What the engine reports about a run when it ends.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct EngineReport {
    /// False if the run was interrupted. Events at or after the watermark are then discarded.
    pub is_complete: bool,
    pub wall_seconds: f64,
    /// User and kernel CPU time of every process of the run, per slot.
    pub cpu_seconds_per_slot: f64,
    /// What the engine replaced by a model, such as `signatures`.
    pub modelled: Vec<String>,
    /// Failures that no injected fault explains, such as a node that panicked. They make the run incomplete.
    pub failures: Vec<String>,
    /// The faults that `--slots` dropped or shortened. The recorder sets it.
    #[serde(default)]
    pub dropped_faults: Vec<String>,
    /// `timing.speedup`. The recorder sets it.
    #[serde(default)]
    pub speedup: Option<f64>,
    /// The mode of the live engine's clock.
    #[serde(default)]
    pub clock: Option<String>,
    #[serde(default)]
    pub schedule_mismatch_count: u64,
    #[serde(default)]
    pub regenerated_shards: RegenerationCounts,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mode: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub segments: Option<SegmentCounts>,
    /// The host of each node at the end of a live run, for `nodes.csv`.
    #[serde(skip)]
    pub node_hosts: Vec<String>,
    /// Engine-specific figures, which become `engine_figures` in `summary.json`.
    pub figures: BTreeMap<String, serde_json::Value>,
}
