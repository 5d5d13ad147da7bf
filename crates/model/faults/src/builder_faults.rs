//! What a faulty builder does to its block in one slot. These faults interact, so one wrapper carries them all out.

use crate::key::{AnyKey, Key};
use crate::resolver::Resolver;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use slotsim_types::{Nanos, ProofSystemMask};
use slotsim_values::error::SettingResult;
use slotsim_values::selection::{NodeSet, Recipients};
use slotsim_values::units::{Share, SlotTime};

const RELEASE_AT: Key<SlotTime> =
    Key::new("release_at", "when the rest get it, from the start of the slot. Default: never.");
const RECIPIENTS: Key<Recipients> = Key::new("recipients", "the validators that get it on schedule. Default: none.");

/// The last thing that a vanishing builder sends for its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum VanishPoint {
    Bid,
    Payload,
}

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
    /// `prover-killer`: the declared cost. The workload applies it, so no wrapper needs to.
    pub proving_cost: Option<InjectedCost>,
    /// `prover-outage`: the systems that give no proof. The workload applies it.
    pub failed_systems: ProofSystemMask,
    pub vanish: Option<VanishPoint>,
    pub withhold_payload: Option<Withholding>,
    pub withhold_proof: Option<Withholding>,
    pub split_view: Option<SplitRelease>,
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
    /// `withhold-shards`: the number of coded shards that the builder sends.
    pub released_shard_count: Option<usize>,
    /// A coalition has chosen the builder to win the slot. The workload applies it.
    pub bids_whole_value: bool,
    /// `secret-proof`: the builder's coalition times the proof. Its layer applies it.
    pub has_secret_proof: bool,
}

impl BuilderFaults {
    /// Returns whether a fault decides when the proof is released, which leaves a `rational` builder no option.
    pub fn decides_proof_release(&self) -> bool {
        self.withhold_proof.is_some() || self.split_view.is_some() || self.vanish.is_some() || self.has_secret_proof
    }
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
pub struct SplitRelease {
    pub recipients: NodeSet,
    /// When the proof is sent to `recipients`, as an offset from the start of the slot.
    pub early_release_at: Nanos,
    /// When the proof is sent to the other nodes, as an offset from the start of the slot.
    pub late_release_at: Nanos,
    /// Whether each recipient's copy is held back beyond `early_release_at`, so that it arrives just before the deadline.
    pub is_timed_per_recipient: bool,
}

impl Withholding {
    pub(crate) const KEYS: &[&dyn AnyKey] = &[&RELEASE_AT, &RECIPIENTS];

    pub(crate) fn resolve_keys(resolver: &Resolver) -> SettingResult<Withholding> {
        Ok(Withholding {
            release_at: resolver.resolve_optional_delay(&RELEASE_AT)?,
            recipients: resolver.select_recipients(&RECIPIENTS, Share::ZERO)?,
        })
    }

    pub(crate) fn merge_with(&mut self, other: &Withholding) {
        self.release_at = self.release_at.zip(other.release_at).map(|(own, other)| own.max(other));
        self.recipients.intersect_with(&other.recipients);
    }
}

impl SplitRelease {
    pub(crate) fn merge_with(&mut self, other: &SplitRelease) {
        self.recipients.intersect_with(&other.recipients);
        self.early_release_at = self.early_release_at.max(other.early_release_at);
        self.late_release_at = self.late_release_at.max(other.late_release_at);
        self.is_timed_per_recipient |= other.is_timed_per_recipient;
    }
}

/// Sets `merged` to `fault`, or combines it with the fault of the same kind that is already there.
pub(crate) fn merge_fault<T: Clone>(merged: &mut Option<T>, fault: &T, merge_with: impl FnOnce(&mut T, &T)) {
    match merged {
        Some(merged) => merge_with(merged, fault),
        None => *merged = Some(fault.clone()),
    }
}
