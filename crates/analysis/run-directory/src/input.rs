//! What an engine supplies besides the nodes' events.

use crate::{FailureKind, auditor::CHAIN_READ_LIMIT};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{Bitmap, ChainSegment, Fragment, Nanos, NodeId, PayloadId, Slot};
use std::collections::BTreeMap;

/// Something that the engine measured or did. It counts toward the slot that contains its time.
///
/// Event logs store the index of the variant, so new variants go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Measurement {
    /// Bytes and messages sent on links. A slot's measurements add up.
    Traffic { byte_count: u64, message_count: u64 },
    /// One sample of the delay that the host added to the delivery of a proof.
    ProofHostDelay(Nanos),
    /// One sample of the delay that the host added to a deadline timer.
    TimerHostDelay(Nanos),
    /// The CPU time that a prover used for the block of `slot`.
    ProverCpu { slot: Slot, cpu_time: Nanos },
    /// A client's request to `node` for the proven payload of `slot` ended. No event log holds this variant.
    Retrieval { node: NodeId, slot: Slot, result: RetrievalResult, requested_at: Nanos },
    /// The node stopped: it crashed, was killed or failed a write. Its next `Event::Started` ends the outage.
    NodeDown(NodeId),
    /// The node's disk lost durable data (`empty`, `stale` or `corrupt`). It must precede the next `Event::Started`.
    DiskLost(NodeId),
    /// The node's host stopped answering, so its events from here on may be missing. Until it starts or reports a record
    /// again, it counts as down, and as a possible voter.
    NodeUnobserved(NodeId),
    /// The full queue of the modelled link of `node` dropped messages with this [`slotsim_types::Message::get_retrieval_slot`].
    QueueDrops { node: NodeId, retrieval_slot: Option<Slot>, message_count: u64 },
    /// One sample of the longest delay that hosts added to a node's chunks and shards of a slot.
    PayloadHostDelay(Nanos),
    /// The same for blocks, attestations and certificates.
    VoteHostDelay(Nanos),
    /// In event logs of version 1: the protocol clock ran on without a node or a message, which the entry does not name.
    ForcedRelease,
    /// A node handled a message after a deadline that the message preceded.
    InputAfterDeadline,
    /// The wall time from the start of the slot after `slot` until a node saved the block of `slot`.
    WallTimeToSave { slot: Slot, duration: Nanos },
    /// The node's host has recently failed to answer the coordinator, so other hosts may not have reached it either.
    NodeUnreachable(NodeId),
    /// A failure that no fault asked for. The engine records one for each affected node, beside `NodeDown`, `DiskLost` and
    /// `NodeUnobserved`, or one without a node if it affects none in particular.
    UnplannedFailure { kind: FailureKind, node: Option<NodeId>, host: Option<u32>, wall_time_lost: Nanos },
    /// The validator's store accepted its shard of `payload`. An engine whose disks are [`DiskTime::Ahead`] records each.
    ShardWritten { node: NodeId, payload: PayloadId },
    /// The node is about to answer clients as caught up, for the first time since its start.
    CaughtUp { node: NodeId, saved_slot: Slot },
    /// The time is that of the node's last start among the entries that a reader of its log skipped as already checked.
    /// No event log holds this variant.
    SkippedStart(NodeId),
    /// Whether the disk of `validator` had its shard of `slot` when a retrieval failed. With these, the checker does not
    /// read the disks, which may have changed since. No event log holds this variant.
    ShardAtFailure { validator: NodeId, slot: Slot, is_held: bool },
    /// The files of the node's store are not those of its previous start, so they may be an old copy. It precedes the
    /// `Event::Started` that shows whether they are.
    DiskReplaced(NodeId),
    /// The validator has found its shard of `slot`, and perhaps later ones, corrupt or deleted.
    ShardLost { node: NodeId, slot: Slot },
    /// The store of a validator that has lost data still has shards up to `slot`, which its chain no longer reaches. It precedes
    /// the `Event::Started`.
    ShardsKept { node: NodeId, slot: Slot },
    /// The audit of this slot cannot read the node's disk, whose host is lost only in a later slot. No event log holds this variant.
    DiskUnreadable(NodeId),
    /// The validator has verified its store, and has its shard of each unexpired payload up to `saved_slot` that is not
    /// lost (P5). Under a retention limit, a live validator records it in each slot in which that holds.
    CustodyComplete { node: NodeId, saved_slot: Slot },
    /// `DiskLost` for a node whose host is lost only in the later `slot`. The audits cannot read the disk from now on, but the
    /// fault model counts the loss from `slot` on. No event log holds this variant.
    FutureDiskLoss { node: NodeId, slot: Slot },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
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

/// The time whose state an [`Audit`] reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskTime {
    Watermark,
    /// The nodes run on during the audit. The value, if known, is a reading of their clock after every earlier read.
    Ahead(Option<Nanos>),
}

/// Read access to the nodes' disks, whether the nodes are up or down. The disks may be ahead of the watermark.
pub trait Audit {
    /// Returns what `Read::Chain { after_slot, limit }` returns on the disk of `node`.
    fn read_chain(&mut self, node: NodeId, after_slot: Slot, limit: u32) -> Option<ChainSegment>;

    /// Returns the validators whose disk holds their intact shard of `payload`, in custody or in the working set.
    ///
    /// It is called when the payload is saved, when disk losses may have destroyed it, and at the end of the run. It may
    /// leave out the working sets if custody alone has W holders beyond any third.
    fn get_shard_holders(&mut self, payload: PayloadId) -> Bitmap;

    /// Returns those of `validators` for which [`Audit::read_shard`] finds a shard.
    fn filter_working_set_holders(&mut self, validators: &Bitmap, payload: PayloadId) -> Bitmap {
        validators.iter().filter(|&validator| self.read_shard(validator, payload).is_some()).collect()
    }

    fn get_disk_time(&self) -> DiskTime {
        DiskTime::Watermark
    }

    /// Returns those of `validators` whose disk has their intact shard of the saved `payload` in custody.
    fn filter_shard_holders(&mut self, validators: &Bitmap, payload: PayloadId) -> Bitmap {
        self.filter_working_set_holders(validators, payload)
    }

    /// Returns the certified snapshot on the disk of each validator that has one. Their shards are read like a payload's.
    fn list_snapshots(&mut self) -> Vec<PayloadId> {
        Vec::new()
    }

    /// Returns the shard of `payload` on the disk of `validator`, in custody or in the working set.
    fn read_shard(&mut self, validator: NodeId, payload: PayloadId) -> Option<Fragment>;

    /// Returns [`find_chain_end`] for the disk of each node, from the slot that is paired with it.
    fn list_chain_ends(&mut self, starts: &[(NodeId, Slot)]) -> Vec<Slot> {
        let find_end =
            |&(node, slot)| find_chain_end(slot, |after_slot, limit| self.read_chain(node, after_slot, limit));
        starts.iter().map(find_end).collect()
    }

    /// Lets the disks delete their expired shards up to `audited_slot`, which not even a resumed audit reads again.
    fn release_shards(&mut self, _audited_slot: Slot) -> std::io::Result<()> {
        Ok(())
    }

    /// Returns the highest slot that [`Audit::release_shards`] was given, also from another copy of the run directory.
    fn get_released_slot(&mut self) -> Slot {
        Slot::GENESIS
    }

    /// Returns the nodes whose disks a read did not reach since the previous call, or `None` if that is unknown.
    fn take_unread_nodes(&mut self) -> Option<Bitmap> {
        None
    }

    /// Fails once a read was abandoned, so that its result says nothing about the disks.
    fn check_access(&self) -> std::io::Result<()> {
        Ok(())
    }
}

/// Returns the slot of the last block that `read_chain` reaches from `after_slot` without a hole, or else `after_slot`.
pub fn find_chain_end(mut after_slot: Slot, mut read_chain: impl FnMut(Slot, u32) -> Option<ChainSegment>) -> Slot {
    while let Some(slot) =
        read_chain(after_slot, CHAIN_READ_LIMIT).and_then(|segment| Some(segment.blocks.last()?.slot))
    {
        after_slot = slot.max(after_slot + 1);
    }
    after_slot
}

/// What [`crate::check_run`] reads besides the files that a [`crate::Recorder`] writes.
pub struct CheckSources<'a> {
    /// The nodes' disks, or why they cannot be read.
    pub stores: Result<&'a mut dyn Audit, String>,
    /// The engine's own copy of the scenario, which stands in for the seal of a run that has none.
    pub scenario_text: Option<&'a str>,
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
    /// The mode of the live engine's clock.
    #[serde(default)]
    pub clock: Option<String>,
    /// The host of each node at the end of a live run, for `nodes.csv`.
    #[serde(skip)]
    pub node_hosts: Vec<String>,
    /// Engine-specific figures, which become `engine_figures` in `summary.json`.
    pub figures: BTreeMap<String, serde_json::Value>,
}
