//! The keys of a `[[faults]]` entry.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;
use slotsim_values::error::{SettingError, SettingResult};
use slotsim_values::selection::{IndexRanges, NodeGroup, NodeSelection, Recipients};
use slotsim_values::units::{Amount, Share, SlotTime};

/// The keys that every kind accepts.
const COMMON_KEYS: [&str; 5] = ["kind", "slots", "every", "until", "probability"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Saveable)]
#[derive(Serialize, Deserialize, JsonSchema, strum::Display, strum::IntoStaticStr, strum::VariantArray)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum FaultKind {
    SlowBuilder,
    ProverKiller,
    Vanish,
    WithholdPayload,
    WithholdProof,
    SplitView,
    InvalidProof,
    ReplayProof,
    BadEncoding,
    OmitProof,
    WithholdSnapshot,
    FalseSnapshot,
    Equivocate,
    FalseObservation,
    FalseSync,
    InvalidSignature,
    Crash,
    Pause,
    ClockOffset,
    DiskFull,
    SlowDisk,
    Partition,
    Delay,
    Loss,
}

/// The last thing that a vanishing builder sends for its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum VanishPoint {
    Bid,
    Payload,
}

/// The state of a crashed node's disk at its restart. Of overlapping crashes, the mode listed last applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema, Saveable)]
#[serde(rename_all = "kebab-case")]
pub enum DiskMode {
    /// Every write that a flush has taken survives, as when only the process dies.
    Keep,
    /// Writes since the last fsync are lost, as in a power failure.
    DropUnsynced,
    /// The disk holds an earlier state, as when it is restored from a backup.
    Stale,
    /// Some stored bytes are changed.
    Corrupt,
    /// Everything is lost.
    Empty,
}

/// The cost that `cost_factor` multiplies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum CostBase {
    /// The median of the workload's costs.
    Median,
    /// The cost that the workload draws for the slot.
    Drawn,
}

/// One fault. The kind decides which other keys apply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a table")]
pub struct FaultSettings {
    pub kind: FaultKind,
    /// Default: every slot.
    pub slots: Option<IndexRanges>,
    /// Repeats `slots` with this period, in slots. Node and network faults draw random selections anew each time.
    pub every: Option<u64>,
    /// The last slot of the repetitions. Default: the last slot of the run.
    pub until: Option<u64>,
    /// The probability that the fault applies, drawn per slot. Default: 1.
    pub probability: Option<Share>,
    /// The faulty validators.
    pub validators: Option<NodeSelection>,
    /// The faulty builders. Default for a builder fault: whichever builder wins the slot.
    pub builders: Option<NodeSelection>,
    /// Node and network faults: the start, measured from the start of the first slot. Default: 0.
    pub offset: Option<SlotTime>,
    /// Node and network faults: the length, if the fault ends before its last slot does.
    pub duration: Option<SlotTime>,
    /// `slow-builder`: multiplies the proving time. Default: 6.
    pub factor: Option<f64>,
    /// `prover-killer`: the declared cost as a multiple of `cost_base`. Default: 5.
    pub cost_factor: Option<f64>,
    /// `prover-killer`: default `median`.
    pub cost_base: Option<CostBase>,
    /// `prover-killer`: the declared cost, instead of `cost_factor`.
    pub cost: Option<SlotTime>,
    /// `prover-killer`: the cost rises by a uniform share up to this one. Default: 4%, or 0% with `cost`.
    pub spread: Option<Share>,
    /// `vanish`: default `bid`.
    pub after: Option<VanishPoint>,
    /// `withhold-payload`, `withhold-proof`: when the rest get it, from the start of the slot. Default: never.
    pub release_at: Option<SlotTime>,
    /// The validators that still get a withheld item (default: none), or that get a `split-view` proof in time
    /// (default: half).
    pub recipients: Option<Recipients>,
    /// `split-view`: the proof is sent this long before, and after, the observation deadline. Default: 4%.
    pub margin: Option<SlotTime>,
    /// `crash`: default `keep`.
    pub disk: Option<DiskMode>,
    /// `clock-offset`: the signed offset. `slow-disk`: the time added to each fsync. `delay`: the added one-way
    /// latency. `loss`: the share of messages lost.
    pub amount: Option<Amount>,
    /// Network faults apply between different groups. Unlisted nodes form one more group. Default for `delay` and
    /// `loss`: between all nodes.
    pub groups: Option<Vec<NodeGroup>>,
    /// Network faults: affects only messages from a group to later groups.
    pub one_way: Option<bool>,
}

impl FaultKind {
    /// Returns the keys that this kind accepts besides `kind`, `slots`, `every`, `until` and `probability`.
    pub fn get_parameter_keys(self) -> &'static [&'static str] {
        use FaultKind::*;
        match self {
            SlowBuilder => &["builders", "factor"],
            ProverKiller => &["builders", "cost_factor", "cost_base", "cost", "spread"],
            Vanish => &["builders", "after"],
            WithholdPayload | WithholdProof => &["builders", "release_at", "recipients"],
            WithholdSnapshot => &["builders", "recipients"],
            FalseSnapshot => &["builders"],
            SplitView => &["builders", "recipients", "margin"],
            InvalidProof | ReplayProof | BadEncoding | OmitProof => &["builders"],
            Equivocate | FalseObservation | FalseSync | InvalidSignature => &["validators"],
            Crash => &["validators", "builders", "offset", "duration", "disk"],
            Pause | DiskFull => &["validators", "builders", "offset", "duration"],
            ClockOffset | SlowDisk => &["validators", "builders", "offset", "duration", "amount"],
            Partition => &["groups", "one_way", "offset", "duration"],
            Delay | Loss => &["groups", "one_way", "offset", "duration", "amount"],
        }
    }
}

impl FaultSettings {
    /// Returns whether the fault selects a proposer, which makes each of its slots an occurrence of its own.
    pub(crate) fn has_proposer(&self) -> bool {
        let mut selections = self.validators.iter().chain(self.recipients.iter().map(|recipients| &recipients.0));
        selections.any(NodeSelection::is_proposer) || self.groups.iter().flatten().any(NodeGroup::has_proposer)
    }

    /// Rejects a key that has no effect on this kind of fault.
    pub(crate) fn check_keys(&self) -> SettingResult {
        let accepted_keys = [&COMMON_KEYS, self.kind.get_parameter_keys()].concat();
        let table = toml::Table::try_from(self).map_err(|error| SettingError::new("", error))?;
        match table.keys().find(|key| !accepted_keys.contains(&key.as_str())) {
            Some(key) => Err(SettingError::new(
                key,
                format!("`{}` does not take `{key}`; its keys are: {}", self.kind, accepted_keys.join(", ")),
            )),
            None => Ok(()),
        }
    }
}
