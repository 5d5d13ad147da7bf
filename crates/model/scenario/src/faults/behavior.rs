//! What a faulty builder or validator does in one slot.

use crate::VanishPoint;
use slotsim_types::Nanos;
use slotsim_values::selection::NodeSet;

/// The proving cost that a `prover-killer` declares: the higher of these two.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct InjectedCost {
    pub fixed_cost: Nanos,
    /// Multiplies the cost that the workload draws for the slot.
    pub drawn_cost_factor: f64,
}

/// The faults of one builder's block in one slot. The default is an honest builder. Where two entries of the schedule
/// have the same kind, each setting takes the more damaging value.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct BuilderFaults {
    /// `slow-builder`: multiplies the CPU time of the proof, but not its declared cost.
    pub proving_time_factor: Option<f64>,
    /// `prover-killer`: the declared cost. [`crate::ScenarioWorkload`] applies it, so no wrapper needs to.
    pub proving_cost: Option<InjectedCost>,
    pub vanish: Option<VanishPoint>,
    pub withhold_payload: Option<Withholding>,
    pub withhold_proof: Option<Withholding>,
    pub split_view: Option<SplitView>,
    /// The builder publishes a proof that does not verify.
    pub invalid_proof: bool,
    /// The builder publishes an earlier block's proof.
    pub replay_proof: bool,
    pub bad_encoding: bool,
    /// The block drops its parent's proof and declares the parent a no-op.
    pub omit_proof: bool,
    /// `withhold-snapshot`: the only nodes to which the builder sends a snapshot during the slot.
    pub snapshot_recipients: Option<NodeSet>,
    /// The snapshots that the builder sends during the slot are of another state.
    pub false_snapshot: bool,
}

/// A payload or proof that only some validators get on schedule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Withholding {
    /// When the other nodes get it, as an offset from the start of the slot; `None` for never.
    pub release_at: Option<Nanos>,
    /// The validators that get it on schedule. It may be empty.
    pub recipients: NodeSet,
}

/// A proof that is timed to reach only some validators by the observation deadline.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SplitView {
    pub recipients: NodeSet,
    /// When the proof is sent to `recipients`, as an offset from the start of the slot.
    pub early_release_at: Nanos,
    /// When the proof is sent to the other nodes, as an offset from the start of the slot.
    pub late_release_at: Nanos,
    /// Whether each recipient's copy is held back beyond `early_release_at`, so that it arrives just before the deadline.
    pub is_timed_per_recipient: bool,
}

impl Withholding {
    pub(super) fn merge_with(&mut self, other: &Withholding) {
        self.release_at = self.release_at.zip(other.release_at).map(|(own, other)| own.max(other));
        self.recipients.intersect_with(&other.recipients);
    }
}

impl SplitView {
    pub(super) fn merge_with(&mut self, other: &SplitView) {
        self.recipients.intersect_with(&other.recipients);
        self.early_release_at = self.early_release_at.max(other.early_release_at);
        self.late_release_at = self.late_release_at.max(other.late_release_at);
        self.is_timed_per_recipient |= other.is_timed_per_recipient;
    }
}

/// The faults of one validator in one slot. The default is an honest validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ValidatorFaults {
    pub equivocate: bool,
    pub false_observation: bool,
    pub false_sync: bool,
    pub invalid_signature: bool,
}
