//! What builders offer, and how long they prove.

use crate::{BidBasis, Nanos, NodeId, Slot};

/// What a builder offers in one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BidPlan {
    pub value: u64,
    pub payload_bytes: u32,
    /// The declared proving cost: CPU time at builder speed 1.
    pub proving_cost: Nanos,
}

/// A builder's choice between releasing the proof of its block and withholding it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProofOption {
    /// The offset in the slot until which the builder holds the proof.
    pub decision_time: Nanos,
    /// Whether it then withholds the proof.
    pub is_exercised: bool,
}

/// The builders' offers and speeds, as drawn from a scenario.
pub trait Workload: Send + Sync {
    fn get_bid_plan(&self, slot: Slot, builder: NodeId, basis: BidBasis) -> BidPlan;

    /// Returns the CPU time that `builder` needs for a proof of the declared `proving_cost`.
    fn get_proving_time(&self, slot: Slot, builder: NodeId, proving_cost: Nanos) -> Nanos;

    /// Returns the CPU time and the index of each proof system that works, by increasing time.
    fn list_proving_times(&self, slot: Slot, builder: NodeId, proving_cost: Nanos) -> Vec<(Nanos, u8)> {
        vec![(self.get_proving_time(slot, builder, proving_cost), 0)]
    }

    /// Returns `None` if `builder` releases its proof of `slot` at once. The honest builder never calls it.
    fn find_proof_option(&self, _slot: Slot, _builder: NodeId, _basis: BidBasis) -> Option<ProofOption> {
        None
    }
}
