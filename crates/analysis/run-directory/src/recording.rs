//! The *recording* of a run, kept in `evidence.bin`. It is the checker's only input, during the run and in `check`.

use crate::{
    FailureKind, RetrievalResult, arrivals::Arrivals, attacks::AttackTarget, economics::SlotEconomics,
    histogram::Histogram, recheck::seal::Seal,
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{
    Aggregate, Bitmap, Block, BlockRef, Digest, Nanos, NodeId, PayloadId, PrevoteRefusal, Record, Slot, Statement, View,
};
use std::{collections::BTreeMap, sync::Arc};

/// Earlier files stay readable because no struct of this file changes: new data is a new last variant of an enum.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Entry {
    Frame(Box<Frame>),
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
    /// It follows a frame. One that precedes a frame with a disk loss leaves out the repairs that may have ended before that loss.
    Custody(CustodyAudit),
    /// It precedes the frame that it describes, unless it is the default.
    Conditions(Box<SlotConditions>),
    /// At the start, at each `resume` and after `End`.
    Seal(Seal),
    /// One for each failed retrieval of the preceding frame.
    Retrieval(RetrievalAudit),
    State(StateAudit),
    /// It precedes the frame that it describes.
    Arrivals(Arrivals),
    /// It precedes each frame that has a failure, and each in which an earlier failure may mark slots.
    Failures(FrameFailures),
    /// It precedes each frame of an engine whose disks are ahead of the checker.
    ShardWrites(ShardWrites),
    /// It precedes the frame in which these blocks were proposed.
    AttackTargets(Vec<(BlockRef, AttackTarget)>),
    /// It precedes the frame of its slot.
    Economics(SlotEconomics),
    /// The `fault` column of the blocks that [`SlotFaults::label`] of their slot may not describe. It precedes a frame.
    BlockFaults(Vec<(BlockRef, String)>),
    /// The sets of at least Q validators that no partition separated at some time of a frame. It precedes each frame with a
    /// partition during or after an unplanned failure. Earlier recordings have it only after a `Failures`.
    QuorumSides(Vec<Bitmap>),
    /// It precedes the frame that it describes, unless it is empty.
    OffsetArrivals(crate::arrivals::OffsetArrivals),
    /// The injected clock offsets of a slot's candidates for proposer when its evidence formed. It precedes that frame.
    CandidateOffsets(Vec<(Slot, NodeId, Nanos)>),
    /// It precedes each frame of a run that has a `clock-offset`.
    FastClocks(FastClocks),
    /// The validators by the highest injected offset of their clocks during the next frame, if it is positive.
    MaxClockOffsets(BTreeMap<Nanos, Bitmap>),
    /// It replaces a failed `State` if the disks of these validators, which could not be read, may have had what was missing.
    UnreadState(Bitmap),
    /// For payloads of the next entry, the nodes whose disks its audit did not reach. For any other payload, the disk of every
    /// unobserved validator counts as unread.
    UnreadDisks(BTreeMap<Slot, Bitmap>),
    /// The nodes that a fault pauses during all of the next frame, unless there are none.
    FullyPausedNodes(Bitmap),
    /// It replaces `MaxClockOffsets` if it is shorter.
    SparseMaxClockOffsets(Vec<(NodeId, Nanos)>),
    /// The nodes by the last slot in which an fsync of the next frame can end under `slow-disk`, if that slot follows the frame.
    FsyncEndSlots(BTreeMap<Slot, Bitmap>),
    /// The run is on the wall clock. From here on, an unplanned failure marks no slot and invalidates the timing.
    WallClock,
}

/// For each slot after that of a frame, the validators whose clocks an injected offset made show it during that frame.
pub(crate) type FastClocks = BTreeMap<Slot, Bitmap>;

impl Entry {
    /// Returns whether it names only existing nodes and actions, where the checker uses them as indices.
    pub fn is_well_formed(&self, node_count: usize) -> bool {
        match self {
            Entry::Frame(frame) => frame.is_well_formed(node_count),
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
pub(crate) struct StateAudit {
    /// Whether any disk had the certificate of a snapshot.
    pub has_snapshot: bool,
    /// The slot of the snapshot, or slot 0, from which execution reached the final state; `None` if there was none.
    pub base_slot: Option<Slot>,
}

/// Everything that happened during one slot of true time. Events in it may concern other slots.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Frame {
    pub slot: Slot,
    pub faults: SlotFaults,
    /// The distinct actions of all nodes.
    pub actions: Vec<Action>,
    pub histories: Vec<History>,
    /// In order of time.
    pub milestones: Vec<Milestone>,
    pub samples: BTreeMap<(Slot, SampleKind), Histogram>,
    pub counters: BTreeMap<(Slot, CounterKind), u64>,
    pub retrievals: Vec<(NodeId, Slot, RetrievalResult)>,
    pub host_delay: Option<HostDelay>,
}

impl Frame {
    /// Iterates over the blocks that were proposed during the frame, with their builders.
    pub fn iter_proposals(&self) -> impl Iterator<Item = (BlockRef, NodeId)> {
        self.milestones.iter().filter_map(|milestone| match milestone.kind {
            MilestoneKind::Proposed { builder } => Some((milestone.block, builder)),
            _ => None,
        })
    }

    /// Returns `None` for a frame in a recording of version 1, which has no such count.
    pub fn get_queue_drop_count(&self) -> Option<u64> {
        self.counters.get(&(self.slot, CounterKind::QueueDrops)).copied()
    }

    /// Returns whether every history names only existing nodes and actions.
    pub fn is_well_formed(&self, node_count: usize) -> bool {
        self.histories.iter().all(|history| {
            history.nodes.is_within(node_count as u32)
                && history.action_indices.iter().all(|&index| (index as usize) < self.actions.len())
        })
    }
}

/// What the fault schedule says about a slot. It labels rows and delimits the fault model, and decides no outcome.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SlotFaults {
    /// The kinds of the injected faults, joined by `+`.
    pub label: String,
    /// Like `clock_offset`, it adds to the sets of earlier frames.
    pub byzantine: Bitmap,
    /// Nodes whose clock a fault offsets by more than half a slot.
    pub clock_offset: Bitmap,
    /// Whether running nodes may be unable to respond to each other in time.
    pub is_communication_impaired: bool,
}

impl SlotFaults {
    pub fn iter_kinds(&self) -> impl Iterator<Item = &str> {
        self.label.split_terminator('+')
    }
}

/// What the fault schedule says about single nodes during a slot.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SlotConditions {
    /// Those of [`SlotFaults::byzantine`] that have no fault now. Version 3 lists them only before their first fault.
    pub dormant_byzantine: Bitmap,
    pub paused: Bitmap,
    /// Validators whose clock was behind by more than `clock_skew`.
    pub slow_clocks: Bitmap,
    /// The validators that froze a `timely` view of each block, although in true time an arrival was late.
    pub late_views: BTreeMap<BlockRef, Bitmap>,
}

/// An event without its node and time.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Action {
    Started {
        saved_slot: Slot,
        is_restart: bool,
    },
    Recovered {
        first_slot: Slot,
    },
    Down,
    DiskLost,
    Attested(Statement),
    PrevoteWithheld {
        block: BlockRef,
        reason: PrevoteRefusal,
    },
    ViewFrozen(ViewReport),
    Saved(Record),
    Unobserved,
    /// A queue of the node's modelled link dropped at least one message during the frame.
    QueueFull,
    Unreachable,
    ExecutionLag {
        is_lagging: bool,
    },
    CaughtUp {
        saved_slot: Slot,
    },
    /// The slot of a start's timestamp, which may precede the frame. Its `Started` follows, unless it `is_replayed`.
    StartSlot {
        slot: Slot,
        is_replayed: bool,
    },
    DiskReplaced,
    ShardLost {
        slot: Slot,
    },
    ShardsKept {
        slot: Slot,
    },
    DiskUnreadable,
    FutureDiskLoss {
        slot: Slot,
    },
}

impl Action {
    /// Returns the slot that the action concerns; slot 0 if it concerns none.
    pub fn get_slot(&self) -> Slot {
        match self {
            Action::Started { saved_slot: slot, .. } | Action::Recovered { first_slot: slot } => *slot,
            Action::ExecutionLag { .. }
            | Action::Down
            | Action::DiskLost
            | Action::DiskReplaced
            | Action::ShardLost { .. }
            | Action::ShardsKept { .. }
            | Action::DiskUnreadable
            | Action::FutureDiskLoss { .. }
            | Action::Unobserved
            | Action::QueueFull
            | Action::Unreachable => Slot::GENESIS,
            Action::CaughtUp { saved_slot: slot } | Action::StartSlot { slot, .. } => *slot,
            Action::Attested(statement) => statement.slot,
            Action::PrevoteWithheld { block, .. } | Action::ViewFrozen(ViewReport { block, .. }) => block.slot,
            Action::Saved(record) => record.slot,
        }
    }
}

/// A frozen view, with each recorded arrival time reduced to whether it is within the observation deadline.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ViewReport {
    pub block: BlockRef,
    pub view: View,
    pub is_block_on_time: bool,
    pub is_payload_on_time: bool,
    pub is_proof_on_time: bool,
    pub has_invalid_proof: bool,
}

/// The nodes that performed exactly this sequence of actions during a frame.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct History {
    pub nodes: Bitmap,
    /// Indices into [`Frame::actions`].
    pub action_indices: Vec<u32>,
}

/// A step of a block's proposer or builder, with its true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Milestone {
    pub time: Nanos,
    pub block: BlockRef,
    pub kind: MilestoneKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum MilestoneKind {
    Proposed {
        builder: NodeId,
    },
    PayloadPublished,
    ProofPublished,
    PrevoteCertificate,
    VoteCertificate,
    /// Like the next one, a step of a candidate for proposer of `slot`. The milestone's block is the parent.
    EvidenceFormed {
        slot: Slot,
        view: View,
    },
    BidReceived {
        slot: Slot,
        view: View,
    },
    ProofOverdue,
    OmittedObservationsRequested,
}

/// A time measured from the start of the slot that it concerns; for `Saved`, from the start of the following slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum SampleKind {
    BlockArrival,
    PayloadArrival,
    ProofArrival,
    VoteSent,
    Saved,
    /// `Saved` on the wall clock.
    WallSaved,
    /// Like the next one, a duration.
    PayloadHostDelay,
    VoteHostDelay,
}

impl SampleKind {
    pub const COUNT: usize = 8;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum CounterKind {
    Bytes,
    Messages,
    DuplicateBytes,
    ProverCpu,
    RepairedShards,
    /// Messages that the full queue of a modelled link dropped during the slot.
    QueueDrops,
    /// Those of them that requested or supplied the payload of the counter's slot.
    RetrievalQueueDrops,
    /// Of [`crate::Measurement::ForcedRelease`].
    ForcedReleases,
    InputsAfterDeadline,
    /// Validators that reported [`slotsim_types::Event::DeletionOverdue`].
    OverdueDeletions,
    /// Validators that first received the payload after their view, but within the deadline on a clock that had stepped back.
    EarlyViews,
}

impl CounterKind {
    pub const COUNT: usize = 11;
}

/// The delay that the host added during a slot.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct HostDelay {
    /// Over proofs and deadline timers together.
    pub p99: Nanos,
    pub max: Nanos,
    pub proof_p99: Option<Nanos>,
}

/// What the audit found on the disks after a frame, once a validator has lost disk contents.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct CustodyAudit {
    /// The validators that have not yet repaired their shards.
    pub unrepaired: Bitmap,
    /// The payloads that the frame's losses left with fewer than W holders, and those holders. A payload that expired before
    /// the audit has its possible holders instead, and W or more of those leave its loss undecided.
    pub lost_payloads: Vec<(Slot, Bitmap)>,
}

/// The circumstances in which `node` failed to retrieve the payload of `slot`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetrievalAudit {
    pub node: NodeId,
    pub slot: Slot,
    /// The first slot whose faults can have affected the retrieval.
    pub first_slot: Slot,
    /// Each holder of a shard, with the probability that the injected faults let it answer one request.
    pub holders: Vec<(NodeId, f64)>,
}

/// What the audit found on the disks for a proven payload.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct PayloadAudit {
    pub slot: Slot,
    pub holders: Bitmap,
    pub is_rebuilt: bool,
    /// The root after re-execution; `None` if this or an earlier payload could not be rebuilt.
    pub post_state: Option<Digest>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ShardWrites {
    /// The validators that wrote or repaired their shard of each payload during the frame.
    pub writers: BTreeMap<PayloadId, Bitmap>,
    /// Every earlier audit read the disks in this slot or before; `None` if the clock could not be read.
    pub clock_slot: Option<Slot>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FrameFailures {
    /// In order of time, each with the highest slot that a node had saved during the frame by then.
    pub reports: Vec<(FailureReport, Slot)>,
    /// The nodes that a fault holds down at the end of the frame.
    pub crashed: Bitmap,
}

/// A [`crate::Measurement::UnplannedFailure`] with its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct FailureReport {
    pub time: Nanos,
    pub kind: FailureKind,
    pub host: Option<u32>,
    pub node: Option<NodeId>,
    pub wall_time_lost: Nanos,
}
