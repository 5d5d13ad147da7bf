//! The outcome of a row, and the names of its causes.

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, Saveable)]
#[serde(rename_all = "lowercase")]
pub enum RowOutcome {
    Proven,
    Noop,
    Empty,
    /// No honest node had saved the slot when the run ended.
    #[default]
    Unsaved,
}

/// Why a slot has its outcome, as derived from the nodes' events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, Serialize, Deserialize, Saveable)]
#[serde(rename_all = "kebab-case")]
pub enum Reason {
    /// Proven, and at least Q validators were timely.
    Timely,
    /// Proven or no-op. Between 1 and Q - 1 validators were timely, and the others lacked mainly the proof.
    SplitView,
    /// Proven, although no honest validator was timely.
    LateProofAccepted,
    /// No-op, although at least Q non-faulty validators were timely.
    TimelyProofDropped,
    PayloadMissing,
    PayloadLate,
    ProofMissing,
    ProofLate,
    ProofInvalid,
    /// Empty: the proposer was down or recovering, and proposed nothing.
    ProposerDown,
    /// Empty: the proposer was up and proposed nothing.
    NoBlock,
    /// Empty: too many validators refused the parent's outcome (V2).
    OutcomeRejected,
    /// Empty: too many validators lacked their shard of the parent (V3).
    ShardMissing,
    /// Empty: too many validators were locked above the parent (V1).
    BelowLock,
    /// Empty: too many validators received the block after the prevote deadline (V1).
    BlockLate,
    /// Empty: too many validators were recovering from a restart (R1).
    ValidatorsRecovering,
    /// Empty: no prevote certificate formed, for none of the reasons above.
    NoQuorum,
    /// Empty: the block was certified, but the chain continued without it.
    Orphaned,
    #[default]
    Unsaved,
    /// Empty: too many validators lacked the parent's proof at its full size (V6).
    ParentProofMissing,
    /// Proven or no-op. Too few views counted, because validators were down, paused, faulty or without the block.
    ViewsMissing,
    /// Empty: too many validators had the block by the prevote deadline, and could not act on it by then.
    ValidatorsBehind,
    /// Empty: Q validators prevoted, but the proposer formed no certificate.
    PrevotesLate,
    /// No-op: the next proposer had evidence for both outcomes, and could not tell that a quorum would have the data (A2).
    DataUncertain,
    /// Proven or no-op. Everything arrived on time, but the payload left the cache before validators derived their shards.
    PayloadEvicted,
    /// Proven or no-op. Everything arrived on time, but clocks that were ahead had frozen the views before the payload arrived.
    ViewsEarly,
    /// Proven or no-op. The payload and the proof were on time, but another condition of the voting rule made views `late`.
    RuleRefused,
    /// No-op: the builder released some shards, but too few for a rebuild.
    ShardsWithheld,
}

impl std::fmt::Display for Reason {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// The first step that failed in an empty slot; `docs/reference/results.md` describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, Serialize, Deserialize, Saveable)]
#[serde(rename_all = "kebab-case")]
pub enum LossCause {
    ProposerDown,
    NoBid,
    BidsRefused,
    CompetingBlocks,
    ValidatorsDown,
    BlockLate,
    BelowLock,
    NoEvidence,
    EvidenceLate,
    BidLate,
    ParentShardLate,
    ParentProofLate,
    PrevotesLate,
    CertificateLate,
    ProposerPaused,
    ValidatorsBehind,
    ClocksDiffer,
}

impl std::fmt::Display for LossCause {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}
