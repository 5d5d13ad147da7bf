//! The timers that a node sets.

use crate::{BroadcastId, GossipTimer, Slot};
use slotsim_state::Saveable;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum Timer {
    /// The observation deadline of this slot.
    Deadline(Slot),
    /// The start of a slot that the validator proposes, or for which it holds an early block.
    SlotStart(Slot),
    /// The time to bid for this slot.
    Bid(Slot),
    /// A builder sends the shards of its block, after the prover and the gossip have started.
    Shards,
    Broadcast(BroadcastId),
    /// A relay's batch of attestations is due.
    Batch(u64),
    /// A proposer checks whether it has enough observations of this slot.
    ObservationCollection(Slot),
    Sampling(Slot),
    Sync(u64),
    Retrieval(u64),
    /// A round of repair may start, or its requests may have timed out.
    Repair,
    /// A rebuilder checks the progress of the collection with this id.
    RepairCollection(u64),
    Gossip(GossipTimer),
    /// Reserved for the wrappers that inject faults.
    Fault(u64),
    /// A step in spreading the proofs of this slot's blocks.
    Proof(ProofTimer, Slot),
    /// A builder asks validators for what it lacks of this slot's blocks (A6).
    EarlyRequests(Slot),
    /// A validator's uplink is free for further answers to builders (A6).
    Uploads,
    /// A node for which this slot is not complete demands its observations (O5).
    ObservationDemand(Slot),
    /// A validator requests this slot's block, of which it has only seen data.
    BlockRequest(Slot),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum ProofTimer {
    Forward,
    Query,
    Request,
    /// The oldest pending verification has ended. This timer and the next have no slot.
    Verification,
    GossipHeartbeat,
    /// [`GossipTimer::Repair`] of one proof. The blocks and the proof systems of a slot differ in `commitment_prefix`.
    GossipRepair {
        commitment_prefix: u32,
    },
    /// [`GossipTimer::Overdue`] of the proof topic.
    GossipOverdue,
}
