//! One row of `slots.csv` and `slots.parquet`.

use crate::{
    column::{CellValue, ColumnSource, ColumnType},
    delays::Deliveries,
    explanation::Explanation,
    reason::{LossCause, Reason, RowOutcome},
    slot_data::SlotData,
};
use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use slotsim_recording::{BinScale, CounterKind, Histogram, MilestoneKind, SampleKind, to_milliseconds};
use slotsim_state::Saveable;
use slotsim_types::Digest;

/// Returns whether `name` is a column of `slots.csv` that is equal on both engines. `model_digest` covers exactly these.
pub fn is_model_column(name: &str) -> bool {
    [ColumnSource::Model, ColumnSource::OptionalModel]
        .iter()
        .any(|&source| SlotRow::COLUMN_SOURCES.contains(&(name, source)))
}

/// Returns whether `name` is a column that can differ between two live runs with the same inputs and keys.
pub fn is_host_column(name: &str) -> bool {
    SlotRow::COLUMN_SOURCES.contains(&(name, ColumnSource::Host))
}

/// Bytes that are already encoded, and so get no length prefix.
struct RawBytes(Vec<u8>);

impl BorshSerialize for RawBytes {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&self.0)
    }
}

/// The times to save of one slot, which grow after the rest of its row is final.
pub(crate) struct SaveSamples<'a> {
    pub times: &'a Histogram,
    pub wall_times: &'a Histogram,
    /// These saves rank last, so a percentile that falls among them is unknown.
    pub missing_count: u64,
    pub scale: BinScale,
}

impl SaveSamples<'_> {
    fn get_time_ms(&self, percent: u64) -> Option<f64> {
        self.times
            .get_censored_percentile(self.missing_count, percent)
            .map(|bin| to_milliseconds(self.scale.get_time(bin)))
    }

    fn get_wall_time_ms(&self, percent: u64) -> Option<f64> {
        SaveSamples { times: self.wall_times, ..*self }.get_time_ms(percent)
    }
}

/// An entry is `name: Type [ColumnSource] = value`. The header, the Parquet schema and both digests follow from it.
/// With `=>` instead of `=`, the value is computed from the [`SaveSamples`] once every running node has saved the slot.
/// New columns go last.
macro_rules! define_row {
    (
        |$data:ident, $explanation:ident, $deliveries:ident, $saves:ident|
        $($(#[$attribute:meta])* $name:ident: $type:ty [$source:ident] $(= $value:expr)? $(=> $save_value:expr)?,)*
    ) => {
        /// The results of one slot; `docs/reference/results.md` describes every column.
        ///
        /// Times are in milliseconds from the start of the slot, unless stated otherwise.
        #[derive(Clone, Debug, Default, PartialEq, BorshSerialize, Serialize, Deserialize, Saveable)]
        // A table of an earlier version lacks the columns that were appended since.
        #[serde(default)]
        pub struct SlotRow {
            $($(#[$attribute])* pub $name: $type,)*
        }

        impl SlotRow {
            /// The name and type of each column, in order.
            pub const COLUMNS: &[(&str, ColumnType)] =
                &[$((stringify!($name), <$type as CellValue>::COLUMN_TYPE),)*];

            const COLUMN_SOURCES: &[(&str, ColumnSource)] = &[$((stringify!($name), ColumnSource::$source),)*];

            pub(crate) fn new($data: &SlotData, $explanation: &Explanation, $deliveries: &Deliveries) -> SlotRow {
                SlotRow { $($($name: $value,)?)* ..SlotRow::default() }
            }

            pub(crate) fn with_save_times(&self, $saves: &SaveSamples) -> SlotRow {
                SlotRow { $($($name: $save_value,)?)* ..self.clone() }
            }

            /// Returns the `model_digest` of a table that ends with this row, and whose earlier rows have `digest`.
            pub fn extend_model_digest(&self, digest: Digest) -> Digest {
                let mut bytes = Vec::new();
                $(if ColumnSource::$source == ColumnSource::Model
                    || (ColumnSource::$source == ColumnSource::OptionalModel && self.$name != <$type>::default())
                {
                    borsh::to_writer(&mut bytes, &self.$name).expect("a cell is not NaN");
                })*
                Digest::compute("slotsim/model-row", &(digest, RawBytes(bytes)))
            }

            /// Returns the digest of a table of the first `column_count` columns, whose earlier rows have `digest`.
            pub fn extend_digest(&self, digest: Digest, column_count: usize) -> Digest {
                let cells = [$(borsh::to_vec(&self.$name).expect("a cell is not NaN"),)*];
                Digest::compute("slotsim/row", &(digest, RawBytes(cells[..column_count.min(cells.len())].concat())))
            }
        }
    };
}

define_row! {
    |data, explanation, deliveries, saves|
    slot: u64 [Model] = data.slot.0,
    block_id: Option<Digest> [Keys] = data.record.and_then(|record| record.block_id),
    proposer: u32 [Model] = data.activity.get_proposer(data.run, data.slot).0,
    /// The builder's index among the builders.
    builder: Option<u32> [Model] = data.record.and_then(|record| record.builder),
    outcome: RowOutcome [Model] = data.get_outcome(),
    reason: Reason [Model] = explanation.reason,
    pre_state: Option<Digest> [Keys] = data.record.map(|record| record.pre_state),
    post_state: Option<Digest> [Keys] = data.record.map(|record| record.post_state),
    payload_bytes: Option<u32> [Model] = data.terms.map(|terms| terms.payload_length),
    proving_cost_ms: Option<f64> [Model] = data.terms.map(|terms| to_milliseconds(terms.proving_cost)),
    timely_count: u32 [Model] = explanation.timely_count as u32,
    prevote_count: u32 [Model] = data.block.prevoters.len() as u32,
    vote_count: u32 [Model] = data.block.voters.len() as u32,
    saved_in_slot: Option<u64> [Model] = data.record.and(data.activity.saved_in_slot).map(|slot| slot.0),
    /// The kinds of the injected faults, joined by `+`.
    fault: String [Model] = data.activity.fault_label.clone(),
    proposer_down: bool [Model] = data.activity.is_proposer_down(data.run, data.slot),
    down_validator_count: u32 [Model] = data.activity.down_validator_count,
    bid_value: Option<u64> [Model] = data.terms.map(|terms| terms.bid_value),
    /// What the block is worth when the builders bid.
    block_value: Option<u64> [Model] = data.get_block_value(),
    prover_cpu_ms: Option<f64> [Host] =
data.get_prover_cpu_time().map(to_milliseconds),
    payload_release_ms: Option<f64> [Model] =
        data.get_milestone_offset(MilestoneKind::PayloadPublished).map(to_milliseconds),
    proof_release_ms: Option<f64> [Model] =
        data.get_milestone_offset(MilestoneKind::ProofPublished).map(to_milliseconds),
    block_p50_ms: Option<f64> [Model] = deliveries.get_arrival_ms(SampleKind::BlockArrival, 50),
    block_p99_ms: Option<f64> [Model] = deliveries.get_arrival_ms(SampleKind::BlockArrival, 99),
    payload_received_count: u64 [Model] = data.activity.get_samples(SampleKind::PayloadArrival).get_count(),
    payload_p10_ms: Option<f64> [Model] = deliveries.get_arrival_ms(SampleKind::PayloadArrival, 10),
    payload_p50_ms: Option<f64> [Model] = deliveries.get_arrival_ms(SampleKind::PayloadArrival, 50),
    payload_p90_ms: Option<f64> [Model] = deliveries.get_arrival_ms(SampleKind::PayloadArrival, 90),
    payload_p99_ms: Option<f64> [Model] = deliveries.get_arrival_ms(SampleKind::PayloadArrival, 99),
    payload_max_ms: Option<f64> [Model] = deliveries.get_arrival_ms(SampleKind::PayloadArrival, 100),
    proof_received_count: u64 [Model] = data.activity.get_samples(SampleKind::ProofArrival).get_count(),
    proof_p50_ms: Option<f64> [Model] = deliveries.get_arrival_ms(SampleKind::ProofArrival, 50),
    proof_p99_ms: Option<f64> [Model] = deliveries.get_arrival_ms(SampleKind::ProofArrival, 99),
    prevote_certificate_ms: Option<f64> [Model] =
        data.get_milestone_offset(MilestoneKind::PrevoteCertificate).map(to_milliseconds),
    vote_certificate_ms: Option<f64> [Model] =
        data.get_milestone_offset(MilestoneKind::VoteCertificate).map(to_milliseconds),
    /// From the payload's first honest holder to its 99th percentile arrival.
    payload_delay_ms: Option<f64> [Model] = deliveries.get_payload_delay_ms(),
    /// The same for the proof.
    proof_delay_ms: Option<f64> [Model] = deliveries.get_proof_delay_ms(),
    /// From the Q-th vote to the vote certificate.
    vote_delay_ms: Option<f64> [Model] = deliveries.get_vote_delay_ms(),
    /// From the start of the following slot, like the next two columns.
    time_to_save_p50_ms: Option<f64> [Model] => saves.get_time_ms(50),
    time_to_save_p99_ms: Option<f64> [Model] => saves.get_time_ms(99),
    time_to_save_max_ms: Option<f64> [Model] => saves.get_time_ms(100),
    bytes: u64 [Model] = data.get_count(CounterKind::Bytes),
    messages: u64 [Model] = data.get_count(CounterKind::Messages),
    duplicate_bytes: u64 [Model] = data.get_count(CounterKind::DuplicateBytes),
    repaired_shard_count: u64 [Model] = data.get_count(CounterKind::RepairedShards),
    host_lateness_p99_ms: Option<f64> [Host] = data.activity.host_delay.map(|delay| to_milliseconds(delay.p99)),
    host_lateness_max_ms: Option<f64> [Host] = data.activity.host_delay.map(|delay| to_milliseconds(delay.max)),
    proof_host_lateness_p99_ms: Option<f64> [Host] =
        data.activity.host_delay.and_then(|delay| delay.proof_p99).map(to_milliseconds),
    /// From the previous slot's observation deadline until this slot's proposer had evidence.
    evidence_delay_ms: Option<f64> [Model] = deliveries.get_evidence_delay_ms(),
    loss_cause: Option<LossCause> [Model] = explanation.loss_cause,
    /// The block that was proposed for an empty slot, and its builder's index.
    victim_block_id: Option<Digest> [Keys] = data.find_victim_builder().map(|_| data.block.id),
    victim_builder: Option<u32> [Model] = data.find_victim_builder(),
    payload_host_lateness_p99_ms: Option<f64> [Host] =
        data.get_percentile(SampleKind::PayloadHostDelay, 0, 99).map(to_milliseconds),
    vote_host_lateness_p99_ms: Option<f64> [Host] =
        data.get_percentile(SampleKind::VoteHostDelay, 0, 99).map(to_milliseconds),
    wall_time_to_save_p99_ms: Option<f64> [Host] => saves.get_wall_time_ms(99),
    /// Validators that had the block by the observation deadline, and so froze a view of it.
    block_received_count: u64 [Model] = data.activity.get_samples(SampleKind::BlockArrival).get_count(),
    /// The kinds of the unplanned failures that mark the slot, joined by `+`.
    unplanned_failure: String [Model] =
        Vec::from_iter(data.activity.failure_kinds.iter().map(ToString::to_string)).join("+"),
    /// What the block is worth at the end of the slot, and earns its builder if it is proven.
    final_value: Option<i64> [Model] = data.get_final_value(),
    noop_penalty: Option<u64> [Model] = data.get_noop_penalty(),
    /// Whether a rational builder withheld its proof; `None` if the builder had no such option.
    option_exercised: Option<bool> [Model] = data.is_option_exercised(),
    /// The transactions that wait when the builders bid.
    backlog_bytes: Option<u64> [OptionalModel] = data.backlog_bytes,
    /// The stake of the `timely_count` validators; `None` if the stakes are equal.
    timely_stake_percent: Option<f64> [OptionalModel] = data.run.config.stakes.as_ref()
        .map(|stakes| (1e5 * explanation.timely_stake as f64 / stakes.get_total() as f64).round() / 1e3),
    /// Validators that regarded as available a payload that cannot be rebuilt; `None` for any other payload.
    false_acceptance_count: Option<u32> [OptionalModel] = data.count_false_acceptances(),
}

impl SlotRow {
    pub fn get_proven_bytes(&self) -> u32 {
        self.payload_bytes.filter(|_| self.outcome == RowOutcome::Proven).unwrap_or(0)
    }

    /// Returns whether an unplanned failure may have changed the slot, so that rates and percentiles leave it out.
    pub fn is_marked(&self) -> bool {
        !self.unplanned_failure.is_empty()
    }

    /// Returns whether the slot has no injected fault, and its builder did not withhold the proof for profit.
    pub fn is_fault_free(&self) -> bool {
        self.fault.is_empty() && self.option_exercised != Some(true)
    }
}
