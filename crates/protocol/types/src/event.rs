//! What nodes report about their own actions. The checker and the result tables are built from these events.

use crate::{
    Aggregate, Block, BlockRef, MessageSummary, NodeId, NodeTime, PayloadId, Proof, Record, Slot, Statement, View,
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub enum Event {
    /// The node started with every record up to `saved_slot` on its disk. Its next `Saved` is for the following slot.
    Started {
        saved_slot: Slot,
        is_restart: bool,
    },
    /// A restarted validator finished R2 and signs again from `first_slot`.
    Recovered {
        first_slot: Slot,
    },
    Proposed(Arc<Block>),
    /// A builder sent out the payload of its block.
    PayloadPublished(BlockRef),
    /// A builder sent out the proof of one system, or has thereby sent out a complete proof of several.
    ProofPublished(Arc<Proof>),
    /// A validator sent a prevote, vote or observation.
    Attested(Statement),
    /// A validator had a block of the current slot and had not prevoted it by the observation deadline.
    PrevoteWithheld {
        block: BlockRef,
        reason: PrevoteRefusal,
    },
    /// A proposer formed a prevote or vote certificate.
    CertificateFormed(Arc<Aggregate>),
    /// A validator froze its view of a block that it knew at the deadline. The view is durable.
    ViewFrozen(FrozenView),
    /// A validator obtained a valid proof at `received_at` on its clock, and it or its block missed the observation
    /// deadline.
    LateProofReceived {
        block: BlockRef,
        received_at: NodeTime,
    },
    /// Gossip delivered a whole payload at `received_at` on the node's clock, which may be after the deadline.
    PayloadReceived {
        payload: PayloadId,
        received_at: NodeTime,
    },
    /// Gossip received `byte_count` bytes of chunks that the node already had. A slot's reports add up.
    DuplicatesReceived {
        slot: Slot,
        byte_count: u32,
    },
    /// A record is visible to clients (V5).
    Saved(Box<Record>),
    /// A validator restored its shard of a proven block (P4).
    ShardRepaired(PayloadId),
    /// A candidate for proposer of `slot` first held evidence (O3) of `view` for `block`.
    EvidenceFormed {
        slot: Slot,
        block: BlockRef,
        view: View,
    },
    /// A candidate for proposer of `slot` received the first bid that gives `parent` the outcome for which `view`
    /// stands: `Timely` for `proven` and `Late` for `noop`. The bid is not yet validated.
    BidReceived {
        slot: Slot,
        parent: BlockRef,
        view: View,
    },
    /// A builder's prover was still running at the observation deadline of its block.
    ProofOverdue(BlockRef),
    /// A builder began or ceased to lack the execution state of its head, without which it cannot bid.
    ExecutionLag {
        is_lagging: bool,
    },
    /// In this slot, a validator keeps expired shards because it knows no recent certified snapshot (C4).
    DeletionOverdue,
    /// Only a traced node reports this event and the next.
    MessageSent {
        to: NodeId,
        message: Box<MessageSummary>,
    },
    /// The node began to handle the message.
    MessageReceived {
        from: NodeId,
        message: Box<MessageSummary>,
    },
    /// The next proposer requested the observations of this block only after its deadline (O5, O6).
    OmittedObservationsRequested(BlockRef),
    /// It follows the `Started` of a restart. The node serves the records of the chain that ends with this block.
    ChainRestored(BlockRef),
    /// A builder that withholds its payload has sent a part of it. Only a fault's wrapper reports this event and the next.
    PayloadPartlyReleased(BlockRef),
    /// What that builder has sent during the slot can rebuild the payload.
    PayloadRebuildable(BlockRef),
    /// It follows the `Started` of a restart, if the node's disk has a lease (V7). That lease ends with this slot.
    LeaseRestored(Slot),
}

/// A view with the arrival times, on the validator's clock, that decided it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct FrozenView {
    pub block: BlockRef,
    pub view: View,
    pub block_received_at: NodeTime,
    /// When the validator had the whole payload or, in sampling mode, its shard and its samples.
    pub payload_received_at: Option<NodeTime>,
    /// When a valid proof arrived.
    pub proof_received_at: Option<NodeTime>,
    pub has_invalid_proof: bool,
}

/// The rule that kept a validator from prevoting a valid block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub enum PrevoteRefusal {
    /// R1.
    Recovering,
    /// V1: the prevote deadline had passed.
    DeadlinePassed,
    /// V1: the validator had prevoted in this slot or a later one.
    AlreadyPrevoted,
    /// V1: the parent is below the lock.
    BelowLock,
    /// V2.
    OutcomeRejected,
    /// V3.
    ShardMissing,
    /// V6.
    ProofMissing,
}
