//! The ways in which a run can violate a promise.

use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;

/// `summary.json` has the names of the variants, so they must not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Saveable)]
#[serde(rename_all = "kebab-case")]
pub enum ViolationKind {
    /// Agreement, and recovery if the node had restarted: its record differs from the chain's or from another node's.
    ConflictingRecord,
    /// The same promises: the store of a node holds another chain than the committed one.
    ConflictingChain,
    /// Agreement: an honest validator contradicted its own prevote, vote, lock or view.
    ConflictingStatement,
    /// Agreement: a committed block has an invalid vote certificate.
    InvalidCertificate,
    /// Agreement: no disk has a vote certificate for a slot that a node reported as saved.
    MissingCertificate,
    /// Agreement: a node saved a slot before Q validators had voted for a successor.
    SaveWithoutQuorum,
    /// Agreement: `check` found a result file that differs from the recording.
    ChangedFile,
    /// Agreement and validity.
    NoopChangedState,
    /// Validity: an accepted proof has a wrong claim or signature.
    InvalidProof,
    /// Validity: an honest validator froze a `timely` view although an arrival was late on its own clock.
    FalseTimelyView,
    /// Validity: a block is proven although no honest validator was timely.
    LateProofAccepted,
    /// Validity: the same, except for validators whose clocks were behind by more than `clock_skew`.
    LateProofOnSlowClocks,
    /// Validity under `view-merge`: a block is a no-op although Q non-faulty validators were timely.
    TimelyProofDropped,
    /// Validity: executing the payload does not give the saved post-state.
    WrongPostState,
    /// Validity: the payload could not be rebuilt when its block was saved as proven.
    UnavailablePayloadAccepted,
    /// Availability: the remaining shards do not rebuild a proven payload.
    PayloadLost,
    /// Availability: the payload would be lost with a third of the validators down.
    TooFewHolders,
    /// Availability: the store of a validator lacks a shard that it had written and synced.
    ShardNotStored,
    /// Availability: a client got bytes that do not match the commitment.
    WrongPayloadReturned,
    /// Availability: a node that could reach W holders returned no payload.
    RetrievalFailed,
    /// Order: a committed block is not a child of the previous one.
    Fork,
    /// Order: the parent or the pre-state of a record is not that of the chain.
    BrokenLink,
    /// Order: a node skipped a slot.
    Gap,
    /// Order: a node reported, restarted at or was caught up at a slot below an earlier one.
    Rollback,
    /// Order: a node restarted at a time before its earlier activity.
    TimeDecreased,
    /// Recovery: a restarted node did not catch up, or did not sign again.
    NodeNotRecovered,
    /// Recovery: under custody retention, the validators' disks do not yield the final state.
    StateLost,
}
