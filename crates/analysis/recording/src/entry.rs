//! The entries of a recording. They are the checker's only input, during the run and in `check`.

use crate::{
    arrivals::{Arrivals, OffsetArrivals, TrueTimes},
    attacks::AttackTarget,
    batch::{BatchFailures, FastClocks, OffsetChanges, SlotBatch, SlotConditions},
    economics::{BlockEconomics, SlotEconomics},
    input::FailureKind,
    shard_log::ShardLog,
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, Bitmap, Block, BlockRef, Digest, Nanos, NodeId, PayloadId, ProtocolTime, Slot};
use std::{collections::BTreeMap, sync::Arc};

/// Earlier files stay readable because no struct of an entry changes: new data is a new last variant of an enum.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    Batch(Box<SlotBatch>),
    /// The next committed blocks, read from the disk of `node`, and the vote certificate of the last.
    Chain {
        node: NodeId,
        blocks: Vec<Arc<Block>>,
        certificate: Arc<Aggregate>,
    },
    Payload(PayloadAudit),
    /// The holders of retained payloads at the end of the run.
    Holdings(Vec<(Slot, Bitmap)>),
    /// The run ended, with this [`crate::EngineReport`] as JSON.
    End(String),
    /// It follows a batch. One that precedes a batch with a disk loss leaves out the repairs that may have ended before that loss.
    Custody(CustodyAudit),
    /// It precedes the batch that it describes, unless it is the default.
    Conditions(Box<SlotConditions>),
    /// At the start, at each `resume` and after `End`.
    Seal(Seal),
    /// One for each failed retrieval of the preceding batch.
    Retrieval(RetrievalAudit),
    State(StateAudit),
    /// It precedes the batch that it describes.
    Arrivals(Arrivals),
    /// It precedes each batch that has a failure, and each in which an outage may continue.
    Failures(BatchFailures),
    /// It precedes each batch of a live run on the wall clock, or after a disturbance.
    ShardWrites(ShardWrites),
    /// It precedes the batch in which these blocks were proposed.
    AttackTargets(Vec<(BlockRef, AttackTarget)>),
    /// It precedes the batch of its slot.
    Economics(SlotEconomics),
    /// The `fault` column of the blocks that [`crate::SlotFaults::label`] of their slot may not describe. It precedes a batch.
    BlockFaults(Vec<(BlockRef, String)>),
    /// Recording version 5 has it. It is ignored.
    QuorumSides(Vec<Bitmap>),
    /// Recording version 5 has it in place of `TrueTimes`.
    OffsetArrivals(OffsetArrivals),
    /// The injected clock offsets of a slot's candidates for proposer when its evidence formed. It precedes that batch.
    CandidateOffsets(Vec<(Slot, NodeId, Nanos)>),
    /// It precedes each batch of a run that has a `clock-offset`.
    FastClocks(FastClocks),
    /// The validators by the highest injected offset of their clocks during the next batch, if it is positive.
    MaxClockOffsets(BTreeMap<Nanos, Bitmap>),
    /// It replaces a failed `State` if the disks of these validators, which could not be read, may have had what was missing.
    UnreadState(Bitmap),
    /// For payloads of the next entry, the nodes whose disks its audit did not reach. For any other payload, the disk of every
    /// unobserved validator counts as unread.
    UnreadDisks(BTreeMap<Slot, Bitmap>),
    /// Recording version 5 has it. It is ignored.
    FullyPausedNodes(Bitmap),
    /// It replaces `MaxClockOffsets` if it is shorter.
    SparseMaxClockOffsets(Vec<(NodeId, Nanos)>),
    /// The nodes by the last slot in which an fsync of the next batch can end under `slow-disk`, if that slot follows the batch.
    FsyncEndSlots(BTreeMap<Slot, Bitmap>),
    /// The run is on the wall clock. From here on, an unplanned failure marks no slot and invalidates the timing.
    WallClock,
    /// It precedes the batch that it describes.
    TrueTimes(TrueTimes),
    /// A hash of the events of the next batch, with which a live run compares its replays.
    EventDigest {
        slot: Slot,
        digest: u64,
    },
    /// The failures that the generations up to `generation_number` have replayed since the previous such entry.
    Replays {
        generation_number: u64,
        failures: Vec<ReplayedFailure>,
    },
    /// Those of the next batch, unless there are none.
    OffsetChanges(OffsetChanges),
    BlockEconomics(BlockEconomics),
    /// By the payload's slot, the validators that repaired their shard during the next batch. Only `resume` reads it.
    Repairs(BTreeMap<Slot, Bitmap>),
    /// Those of the next batch. From them, `resume` derives each `Retrieval` that an interruption has cut off.
    FailedRetrievals(Vec<FailedRetrieval>),
    /// The length and the hash of what the run has durably written to each file of its trace. Only `resume` reads it.
    TracePrefixes(BTreeMap<String, (u64, [u8; 32])>),
    /// Something else has changed the file with this name, and the run could not write it again.
    ChangedFile(String),
    /// The bytes that the node's downlink could carry during the next `Retrieval`, if they are fewer than the payload has.
    DownlinkCapacity(u64),
    /// Those that succeeded during the next batch, unless there are none. Only the recorder reads it.
    SlowRetrievals(Vec<SlowRetrieval>),
    /// That of the next `Retrieval`.
    DownlinkExcess(DownlinkExcess),
    /// The reads of the disks lack something that the checker needs.
    MissingAudit {
        slot: Slot,
        message: String,
    },
    /// The first audit did not find the shards that these validators had written of the payload of `slot`.
    MissingShards {
        slot: Slot,
        validators: Bitmap,
    },
    /// The number of payloads in the `Holdings` whose files the final audit has not read again.
    UnreadHoldings(u64),
    /// It precedes each batch of a live run that is audited on a ledger. Only `resume` reads it.
    ShardLog(ShardLog),
}

/// A successful retrieval of the payload of `slot` that took so long that `node` cannot have had the payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Saveable)]
pub struct SlowRetrieval {
    pub node: NodeId,
    pub slot: Slot,
    pub requested_at: ProtocolTime,
    pub returned_at: ProtocolTime,
}

/// A failed retrieval and successful ones of the same node, which together exceed its downlink.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct DownlinkExcess {
    /// The other payloads, which the node returned.
    pub returned_count: u32,
    /// The bytes of all these payloads, without the node's own shards.
    pub missing_bytes: u64,
    /// The bytes that the downlink could carry from the first request to the last timeout.
    pub capacity_bytes: u64,
}

/// A retrieval of the payload of `slot` by `node` that has failed and is yet to be audited.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FailedRetrieval {
    pub node: NodeId,
    pub slot: Slot,
    pub requested_at: ProtocolTime,
    pub failed_at: ProtocolTime,
    /// The validators whose disks had a shard; `None` if the checker did not know the payload before the batch.
    pub holders: Option<Bitmap>,
}

/// An unplanned failure that has cost only wall time.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ReplayedFailure {
    pub time: ProtocolTime,
    pub kind: FailureKind,
    pub host: Option<u32>,
    pub nodes: Bitmap,
    pub wall_time_lost: Nanos,
}

impl Entry {
    /// Returns whether it names only existing nodes and actions, where the checker uses them as indices.
    pub fn is_well_formed(&self, node_count: usize) -> bool {
        match self {
            Entry::Batch(batch) => batch.is_well_formed(node_count),
            Entry::Failures(failures) => {
                failures.reports.iter().filter_map(|(report, _)| report.node).all(|node| node.as_usize() < node_count)
            }
            Entry::ShardWrites(writes) => writes.writers.values().all(|nodes| nodes.is_within(node_count as u32)),
            _ => true,
        }
    }
}

/// The attempt, under a custody retention limit, to recover the final state from the validators' disks.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StateAudit {
    /// Whether any disk had the certificate of a snapshot.
    pub has_snapshot: bool,
    /// The slot of the snapshot, or slot 0, from which execution reached the final state; `None` if there was none.
    pub base_slot: Option<Slot>,
}

/// What the audit found on the disks after a batch, once a validator has lost disk contents.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CustodyAudit {
    /// The validators that have not yet repaired their shards.
    pub unrepaired: Bitmap,
    /// The payloads that the batch's losses left with fewer than W holders, and those holders. A payload that expired before
    /// the audit has its possible holders instead, and W or more of those leave its loss undecided.
    pub lost_payloads: Vec<(Slot, Bitmap)>,
}

/// The circumstances in which `node` failed to retrieve the payload of `slot`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RetrievalAudit {
    pub node: NodeId,
    pub slot: Slot,
    /// The first slot whose faults can have affected the retrieval.
    pub first_slot: Slot,
    /// Each holder of a shard, with the probability that the injected faults let it answer one request.
    pub holders: Vec<(NodeId, f64)>,
}

/// What the audit found on the disks for a proven payload.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Saveable)]
pub struct PayloadAudit {
    pub slot: Slot,
    pub holders: Bitmap,
    pub is_rebuilt: bool,
    /// The root after re-execution; `None` if this or an earlier payload could not be rebuilt.
    pub post_state: Option<Digest>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ShardWrites {
    /// The validators that wrote or repaired their shard of each payload during the batch.
    pub writers: BTreeMap<PayloadId, Bitmap>,
    /// Every earlier audit read the disks in this slot or before; `None` if the clock could not be read.
    pub clock_slot: Option<Slot>,
}

/// By path in the run directory. A later seal adds to the earlier ones.
pub type Seal = BTreeMap<String, SealedFile>;

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum SealedFile {
    /// The whole document as JSON, so that a change can be named.
    Document(String),
    Digest(Digest),
    Directory,
    Absent,
}
