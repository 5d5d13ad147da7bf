//! Everything that happened during one slot, in a form that does not depend on how the nodes' events interleave.

use crate::{
    histogram::Histogram,
    input::{FailureKind, RetrievalResult},
    rule_objection::RuleObjection,
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, BlockRef, Nanos, NodeId, PrevoteRefusal, ProtocolTime, Record, Slot, Statement, View};
use std::collections::BTreeMap;

/// Everything that happened during one slot of true time. Events in it may concern other slots.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct SlotBatch {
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

impl SlotBatch {
    /// Returns the nodes that performed each of the batch's actions.
    pub fn group_reporters(&self) -> Vec<Bitmap> {
        let mut reporters = vec![Bitmap::default(); self.actions.len()];
        for history in &self.histories {
            history.action_indices.iter().for_each(|&index| reporters[index as usize].union_with(&history.nodes));
        }
        reporters
    }

    /// Iterates over the blocks that were proposed during the batch, with their builders.
    pub fn iter_proposals(&self) -> impl Iterator<Item = (BlockRef, NodeId)> {
        self.milestones.iter().filter_map(|milestone| match milestone.kind {
            MilestoneKind::Proposed { builder } => Some((milestone.block, builder)),
            _ => None,
        })
    }

    /// Returns the nodes that performed an action which satisfies `is_selected`.
    pub fn list_reporters(&self, is_selected: impl Fn(&Action) -> bool) -> Bitmap {
        let mut nodes = Bitmap::default();
        for history in &self.histories {
            if history.action_indices.iter().any(|&index| is_selected(&self.actions[index as usize])) {
                nodes.union_with(&history.nodes);
            }
        }
        nodes
    }

    /// Returns whether a disk has lost data, or a validator has found shards lost.
    pub fn has_disk_loss(&self) -> bool {
        self.actions.iter().any(|action| matches!(action, Action::DiskLost | Action::ShardLost { .. }))
    }

    /// Returns `None` for a batch in a recording of version 1, which has no such count.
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
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct SlotFaults {
    /// The kinds of the injected faults, joined by `+`.
    pub label: String,
    /// Like `clock_offset`, it adds to the sets of earlier batches.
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

    pub fn has_kind(&self, kind: &str) -> bool {
        self.iter_kinds().any(|known| known == kind)
    }
}

/// What the fault schedule says about single nodes during a slot.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct SlotConditions {
    /// Those of [`SlotFaults::byzantine`] that have no fault now. Version 3 lists them only before their first fault.
    pub dormant_byzantine: Bitmap,
    pub paused: Bitmap,
    /// Validators whose clock was behind by more than `clock_skew`.
    pub slow_clocks: Bitmap,
    /// The validators that froze a `timely` view of each block, although in true time an arrival was late.
    pub late_views: BTreeMap<BlockRef, Bitmap>,
}

/// For each slot after that of a batch, the validators whose clocks an injected offset made show it during that batch.
pub type FastClocks = BTreeMap<Slot, Bitmap>;

/// The true time from which nodes have an injected clock offset, that offset, and those nodes. It is in order of time.
pub type OffsetChanges = Vec<(ProtocolTime, Nanos, Bitmap)>;

/// An event without its node and time.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Saveable)]
pub enum Action {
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
    /// A queue of the node's modelled link dropped at least one message during the batch.
    QueueFull,
    Unreachable,
    ExecutionLag {
        is_lagging: bool,
    },
    CaughtUp {
        saved_slot: Slot,
    },
    /// The slot of a start's timestamp, which may precede the batch. Its `Started` follows, unless it `is_replayed`.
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
    ChainRestored(BlockRef),
    /// It follows the `ViewFrozen` that it explains.
    RuleObjection(RuleObjection),
    /// The block of a `ViewFrozen` arrived after the prevote deadline. It is recorded only if the stakes are unequal, because
    /// the histogram of the arrivals otherwise gives the stake.
    BlockAfterPrevoteDeadline(BlockRef),
    /// The end of a restarted validator's lease. It is recorded only if a fast clock has put it ahead of the true slot.
    FutureLease(Slot),
    PendingRetrievals {
        is_pending: bool,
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
            | Action::FutureLease(_)
            | Action::PendingRetrievals { .. }
            | Action::Unobserved
            | Action::QueueFull
            | Action::Unreachable => Slot::GENESIS,
            Action::CaughtUp { saved_slot: slot } | Action::StartSlot { slot, .. } => *slot,
            Action::Attested(statement) => statement.slot,
            Action::PrevoteWithheld { block, .. } | Action::ViewFrozen(ViewReport { block, .. }) => block.slot,
            Action::ChainRestored(block) | Action::RuleObjection(RuleObjection { block, .. }) => block.slot,
            Action::BlockAfterPrevoteDeadline(block) => block.slot,
            Action::Saved(record) => record.slot,
        }
    }
}

/// A frozen view, with each recorded arrival time reduced to whether it is within the observation deadline.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct ViewReport {
    pub block: BlockRef,
    pub view: View,
    pub is_block_on_time: bool,
    pub is_payload_on_time: bool,
    pub is_proof_on_time: bool,
    pub has_invalid_proof: bool,
}

/// The nodes that performed exactly this sequence of actions during a batch.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct History {
    pub nodes: Bitmap,
    /// Indices into [`SlotBatch::actions`].
    pub action_indices: Vec<u32>,
}

/// A step of a block's proposer or builder, with its true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Saveable)]
pub struct Milestone {
    pub time: ProtocolTime,
    pub block: BlockRef,
    pub kind: MilestoneKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Saveable)]
pub enum MilestoneKind {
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
    PayloadPartlyReleased,
    PayloadRebuildable,
}

/// A time measured from the start of the slot that it concerns; for `Saved`, from the start of the following slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Saveable)]
pub enum SampleKind {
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

    pub fn depends_on_host(self) -> bool {
        matches!(self, SampleKind::WallSaved | SampleKind::PayloadHostDelay | SampleKind::VoteHostDelay)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Saveable)]
pub enum CounterKind {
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
    /// The stake that first received the payload after its view, but within the deadline on a clock that had stepped back.
    EarlyViews,
    /// The provers of the slot's blocks that have started, and those that have reported their CPU time.
    StartedProvers,
    EndedProvers,
    /// Those of the ended provers that a stop of their builder killed, or that its next block cancelled.
    KilledProvers,
    /// Those of the ended and of the killed provers that ended after the slot's observation deadline in true time.
    LateEndedProvers,
    LateKilledProvers,
}

impl CounterKind {
    pub const COUNT: usize = 16;

    pub fn depends_on_host(self) -> bool {
        use CounterKind::*;
        matches!(self, ForcedReleases | InputsAfterDeadline | ProverCpu | StartedProvers)
            || matches!(self, EndedProvers | KilledProvers | LateEndedProvers | LateKilledProvers)
    }
}

/// The delay that the host added during a slot.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct HostDelay {
    /// Over proofs and deadline timers together.
    pub p99: Nanos,
    pub max: Nanos,
    pub proof_p99: Option<Nanos>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Saveable)]
pub struct BatchFailures {
    /// In order of time, each with the highest slot that a node had saved during the batch by then.
    pub reports: Vec<(FailureReport, Slot)>,
    /// The nodes that a fault holds down at the end of the batch.
    pub crashed: Bitmap,
}

/// A [`crate::Measurement::UnplannedFailure`] with its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Saveable)]
pub struct FailureReport {
    pub time: ProtocolTime,
    pub kind: FailureKind,
    pub host: Option<u32>,
    pub node: Option<NodeId>,
    pub wall_time_lost: Nanos,
}
