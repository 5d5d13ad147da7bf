//! One row of `slots.csv` and `slots.parquet`.

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use slotsim_types::Digest;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, Serialize, Deserialize)]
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
}

impl std::fmt::Display for Reason {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// The first step that failed in an empty slot; `docs/reference/results.md` describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, Serialize, Deserialize)]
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
}

impl std::fmt::Display for LossCause {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// The type of a table column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnType {
    Integer,
    Float,
    Boolean,
    Text,
}

/// What decides the values of a column.
#[derive(Clone, Copy, PartialEq)]
enum ColumnSource {
    /// The run's inputs alone, so the values are equal on both engines.
    Model,
    /// The keys and the backend too, as for ids and roots.
    Keys,
    /// The speed of the host.
    Host,
}

/// Returns whether `name` is a column of `slots.csv` that is equal on both engines. `model_digest` covers exactly these.
pub fn is_model_column(name: &str) -> bool {
    SlotRow::COLUMN_SOURCES.contains(&(name, ColumnSource::Model))
}

/// Bytes that are already encoded, and so get no length prefix.
struct RawBytes(Vec<u8>);

impl BorshSerialize for RawBytes {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&self.0)
    }
}

macro_rules! define_row {
    ($($(#[$attribute:meta])* $name:ident: $type:ty => ($column_type:ident, $source:ident),)*) => {
        /// The results of one slot; `docs/reference/results.md` describes every column.
        ///
        /// Times are in milliseconds from the start of the slot, unless stated otherwise.
        #[derive(Clone, Debug, Default, PartialEq, BorshSerialize, Serialize, Deserialize)]
        // A table of an earlier version lacks the columns that were appended since.
        #[serde(default)]
        pub struct SlotRow {
            $($(#[$attribute])* pub $name: $type,)*
        }

        impl SlotRow {
            /// The name and type of each column, in order.
            pub const COLUMNS: &[(&str, ColumnType)] = &[$((stringify!($name), ColumnType::$column_type),)*];

            const COLUMN_SOURCES: &[(&str, ColumnSource)] = &[$((stringify!($name), ColumnSource::$source),)*];

            /// Returns the `model_digest` of a table that ends with this row, and whose earlier rows have `digest`.
            pub fn extend_model_digest(&self, digest: Digest) -> Digest {
                let mut bytes = Vec::new();
                $(if ColumnSource::$source == ColumnSource::Model {
                    borsh::to_writer(&mut bytes, &self.$name).expect("a cell is not NaN");
                })*
                Digest::compute("slotsim/model-row", &(digest, RawBytes(bytes)))
            }

            /// Returns the digest of a table of the first `column_count` columns, whose earlier rows have `digest`.
            pub(crate) fn extend_digest(&self, digest: Digest, column_count: usize) -> Digest {
                let cells = [$(borsh::to_vec(&self.$name).expect("a cell is not NaN"),)*];
                Digest::compute("slotsim/row", &(digest, RawBytes(cells[..column_count.min(cells.len())].concat())))
            }
        }
    };
}

define_row! {
    slot: u64 => (Integer, Model),
    block_id: Option<Digest> => (Text, Keys),
    proposer: u32 => (Integer, Model),
    /// The builder's index among the builders.
    builder: Option<u32> => (Integer, Model),
    outcome: RowOutcome => (Text, Model),
    reason: Reason => (Text, Model),
    pre_state: Option<Digest> => (Text, Keys),
    post_state: Option<Digest> => (Text, Keys),
    payload_bytes: Option<u32> => (Integer, Model),
    proving_cost_ms: Option<f64> => (Float, Model),
    timely_count: u32 => (Integer, Model),
    prevote_count: u32 => (Integer, Model),
    vote_count: u32 => (Integer, Model),
    saved_in_slot: Option<u64> => (Integer, Model),
    /// The kinds of the injected faults, joined by `+`.
    fault: String => (Text, Model),
    proposer_down: bool => (Boolean, Model),
    down_validator_count: u32 => (Integer, Model),
    bid_value: Option<u64> => (Integer, Model),
    /// What the block is worth when the builders bid.
    block_value: Option<u64> => (Integer, Model),
    prover_cpu_ms: Option<f64> => (Float, Host),
    payload_release_ms: Option<f64> => (Float, Model),
    proof_release_ms: Option<f64> => (Float, Model),
    block_p50_ms: Option<f64> => (Float, Model),
    block_p99_ms: Option<f64> => (Float, Model),
    payload_received_count: u64 => (Integer, Model),
    payload_p10_ms: Option<f64> => (Float, Model),
    payload_p50_ms: Option<f64> => (Float, Model),
    payload_p90_ms: Option<f64> => (Float, Model),
    payload_p99_ms: Option<f64> => (Float, Model),
    payload_max_ms: Option<f64> => (Float, Model),
    proof_received_count: u64 => (Integer, Model),
    proof_p50_ms: Option<f64> => (Float, Model),
    proof_p99_ms: Option<f64> => (Float, Model),
    prevote_certificate_ms: Option<f64> => (Float, Model),
    vote_certificate_ms: Option<f64> => (Float, Model),
    /// From the payload's first honest holder to its 99th percentile arrival.
    payload_delay_ms: Option<f64> => (Float, Model),
    /// The same for the proof.
    proof_delay_ms: Option<f64> => (Float, Model),
    /// From the Q-th vote to the vote certificate.
    vote_delay_ms: Option<f64> => (Float, Model),
    /// From the start of the following slot, like the next two columns.
    time_to_save_p50_ms: Option<f64> => (Float, Model),
    time_to_save_p99_ms: Option<f64> => (Float, Model),
    time_to_save_max_ms: Option<f64> => (Float, Model),
    bytes: u64 => (Integer, Model),
    messages: u64 => (Integer, Model),
    duplicate_bytes: u64 => (Integer, Model),
    repaired_shard_count: u64 => (Integer, Model),
    host_lateness_p99_ms: Option<f64> => (Float, Host),
    host_lateness_max_ms: Option<f64> => (Float, Host),
    proof_host_lateness_p99_ms: Option<f64> => (Float, Host),
    /// From the previous slot's observation deadline until this slot's proposer had evidence.
    evidence_delay_ms: Option<f64> => (Float, Model),
    loss_cause: Option<LossCause> => (Text, Model),
    /// The block that was proposed for an empty slot, and its builder's index.
    victim_block_id: Option<Digest> => (Text, Keys),
    victim_builder: Option<u32> => (Integer, Model),
    payload_host_lateness_p99_ms: Option<f64> => (Float, Host),
    vote_host_lateness_p99_ms: Option<f64> => (Float, Host),
    wall_time_to_save_p99_ms: Option<f64> => (Float, Host),
    /// Validators that had the block by the observation deadline, and so froze a view of it.
    block_received_count: u64 => (Integer, Model),
    /// The kinds of the unplanned failures that mark the slot, joined by `+`.
    unplanned_failure: String => (Text, Model),
    /// What the block is worth at the end of the slot, and earns its builder if it is proven.
    final_value: Option<i64> => (Integer, Model),
    noop_penalty: Option<u64> => (Integer, Model),
    /// Whether a rational builder withheld its proof; `None` if the builder had no such option.
    option_exercised: Option<bool> => (Boolean, Model),
}

impl SlotRow {
    /// Returns whether an unplanned failure may have changed the slot, so that rates and percentiles leave it out.
    pub fn is_marked(&self) -> bool {
        !self.unplanned_failure.is_empty()
    }

    /// Returns whether the slot has no injected fault, and its builder did not withhold the proof for profit.
    pub fn is_fault_free(&self) -> bool {
        self.fault.is_empty() && self.option_exercised != Some(true)
    }
}
