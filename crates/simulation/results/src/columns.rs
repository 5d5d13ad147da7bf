//! The columns of `slots.csv` and `slots.parquet`. `docs/reference/results.md` describes each.
//!
//! To add a column, append one entry: its name, its type and its computation. The tables, the digest, `check`, `diff` and
//! the report's data derive from this list. A name ends in its unit, such as `_ms`, `_bytes` or `_count`. The report scales
//! a column in `_ms` with the slot length, unless its name contains `wall_` or `host_lateness`.

use crate::{
    histogram::to_milliseconds,
    reason::{LossCause, Reason, RowOutcome},
    recording::{CounterKind::*, MilestoneKind::*, SampleKind::*},
    slot_data::{SlotData, SlotSaves},
    table::{Cell, ColumnType},
};
use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use slotsim_types::{Digest, Nanos};

/// An entry is `name: type = compute;`. With `, then update`, the cell changes until every running node has saved the slot.
macro_rules! define_columns {
    ($($(#[$attribute:meta])* $name:ident: $type:ty = $compute:expr $(, then $update:expr)?;)*) => {
        /// The results of one slot. Times are in milliseconds from the start of the slot, unless stated otherwise.
        #[derive(Clone, Debug, Default, PartialEq, BorshSerialize, Serialize, Deserialize)]
        // A table of an earlier version lacks the columns that were appended since.
        #[serde(default)]
        pub struct SlotRow {
            $($(#[$attribute])* pub $name: $type,)*
        }

        impl SlotRow {
            /// The name and type of each column, in order.
            pub const COLUMNS: &[(&str, ColumnType)] = &[$((stringify!($name), <$type as Cell>::COLUMN_TYPE),)*];

            pub(crate) fn from_slot(slot: &SlotData) -> SlotRow {
                SlotRow { $($name: ($compute as fn(&SlotData) -> $type)(slot),)* }
            }

            pub(crate) fn update_from_saves(&mut self, saves: &SlotSaves) {
                $($(self.$name = ($update as fn(&SlotSaves) -> $type)(saves);)?)*
            }

            fn encode_cells(&self) -> Vec<Vec<u8>> {
                vec![$(borsh::to_vec(&self.$name).expect("a cell is not NaN"),)*]
            }
        }
    };
}

define_columns! {
    slot: u64 = |slot| slot.number.0;
    block_id: Option<Digest> = |slot| slot.record?.block_id;
    proposer: u32 = |slot| slot.proposer.0;
    /// The builder's index among the builders.
    builder: Option<u32> = |slot| slot.record?.builder;
    outcome: RowOutcome = |slot| slot.outcome;
    reason: Reason = |slot| slot.reason;
    pre_state: Option<Digest> = |slot| Some(slot.record?.pre_state);
    post_state: Option<Digest> = |slot| Some(slot.record?.post_state);
    payload_bytes: Option<u32> = |slot| Some(slot.terms?.payload_length);
    proving_cost_ms: Option<f64> = |slot| Some(to_milliseconds(slot.terms?.proving_cost));
    timely_count: u32 = |slot| slot.block.timely.len() as u32;
    prevote_count: u32 = |slot| slot.block.prevoters.len() as u32;
    vote_count: u32 = |slot| slot.block.voters.len() as u32;
    saved_in_slot: Option<u64> = |slot| Some(slot.record.and(slot.activity.saved_in_slot)?.0);
    /// The kinds of the injected faults, joined by `+`.
    fault: String = |slot| slot.activity.fault_label.clone();
    proposer_down: bool = |slot| slot.activity.absent_candidates.contains(&slot.proposer);
    down_validator_count: u32 = |slot| slot.activity.down_validator_count;
    bid_value: Option<u64> = |slot| Some(slot.terms?.bid_value);
    /// What the block is worth when the builders bid.
    block_value: Option<u64> = |slot| slot.get_block_value();
    prover_cpu_ms: Option<f64> =
        |slot| Some(slot.get_count(ProverCpu) as Nanos).filter(|&time| time > 0).map(to_milliseconds);
    payload_release_ms: Option<f64> = |slot| slot.get_milestone_ms(PayloadPublished);
    proof_release_ms: Option<f64> = |slot| slot.get_milestone_ms(ProofPublished);
    block_p50_ms: Option<f64> = |slot| slot.get_percentile_ms(BlockArrival, 50);
    block_p99_ms: Option<f64> = |slot| slot.get_percentile_ms(BlockArrival, 99);
    payload_received_count: u64 = |slot| slot.get_samples(PayloadArrival).get_count();
    payload_p10_ms: Option<f64> = |slot| slot.get_percentile_ms(PayloadArrival, 10);
    payload_p50_ms: Option<f64> = |slot| slot.get_percentile_ms(PayloadArrival, 50);
    payload_p90_ms: Option<f64> = |slot| slot.get_percentile_ms(PayloadArrival, 90);
    payload_p99_ms: Option<f64> = |slot| slot.get_percentile_ms(PayloadArrival, 99);
    payload_max_ms: Option<f64> = |slot| slot.get_percentile_ms(PayloadArrival, 100);
    proof_received_count: u64 = |slot| slot.get_samples(ProofArrival).get_count();
    proof_p50_ms: Option<f64> = |slot| slot.get_percentile_ms(ProofArrival, 50);
    proof_p99_ms: Option<f64> = |slot| slot.get_percentile_ms(ProofArrival, 99);
    prevote_certificate_ms: Option<f64> = |slot| slot.get_milestone_ms(PrevoteCertificate);
    vote_certificate_ms: Option<f64> = |slot| slot.get_milestone_ms(VoteCertificate);
    /// From the payload's first honest holder to its 99th percentile arrival.
    payload_delay_ms: Option<f64> = |slot| slot.get_payload_delay_ms();
    /// The same for the proof.
    proof_delay_ms: Option<f64> = |slot| slot.get_proof_delay_ms();
    /// From the Q-th vote to the vote certificate.
    vote_delay_ms: Option<f64> = |slot| slot.get_vote_delay_ms();
    /// From the start of the following slot, like the next two columns.
    time_to_save_p50_ms: Option<f64> = |_| None, then |saves| saves.get_percentile_ms(saves.times, 50);
    time_to_save_p99_ms: Option<f64> = |_| None, then |saves| saves.get_percentile_ms(saves.times, 99);
    time_to_save_max_ms: Option<f64> = |_| None, then |saves| saves.get_percentile_ms(saves.times, 100);
    bytes: u64 = |slot| slot.get_count(Bytes);
    messages: u64 = |slot| slot.get_count(Messages);
    duplicate_bytes: u64 = |slot| slot.get_count(DuplicateBytes);
    repaired_shard_count: u64 = |slot| slot.get_count(RepairedShards);
    host_lateness_p99_ms: Option<f64> = |slot| Some(to_milliseconds(slot.activity.host_delay?.p99));
    host_lateness_max_ms: Option<f64> = |slot| Some(to_milliseconds(slot.activity.host_delay?.max));
    proof_host_lateness_p99_ms: Option<f64> = |slot| Some(to_milliseconds(slot.activity.host_delay?.proof_p99?));
    /// From the previous slot's observation deadline until this slot's proposer had evidence.
    evidence_delay_ms: Option<f64> = |slot| slot.get_evidence_delay_ms();
    loss_cause: Option<LossCause> = |slot| slot.loss_cause;
    /// The block that was proposed for an empty slot, and its builder's index.
    victim_block_id: Option<Digest> = |slot| slot.get_victim_builder().map(|_| slot.block.id);
    victim_builder: Option<u32> = |slot| slot.get_victim_builder();
    payload_host_lateness_p99_ms: Option<f64> = |slot| slot.get_percentile_ms(PayloadHostDelay, 99);
    vote_host_lateness_p99_ms: Option<f64> = |slot| slot.get_percentile_ms(VoteHostDelay, 99);
    wall_time_to_save_p99_ms: Option<f64> = |_| None, then |saves| saves.get_percentile_ms(saves.wall_times, 99);
    /// Validators that had the block by the observation deadline, and so froze a view of it.
    block_received_count: u64 = |slot| slot.get_samples(BlockArrival).get_count();
    /// The kinds of the unplanned failures that mark the slot, joined by `+`.
    unplanned_failure: String =
        |slot| Vec::from_iter(slot.activity.failure_kinds.iter().map(ToString::to_string)).join("+");
    /// What the block is worth at the end of the slot, and earns its builder if it is proven.
    final_value: Option<i64> = |slot| Some(slot.get_economics()?.final_value);
    noop_penalty: Option<u64> = |slot| slot.get_noop_penalty();
    /// Whether a rational builder withheld its proof; `None` if the builder had no such option.
    option_exercised: Option<bool> = |slot| slot.is_option_exercised();
    /// Validators that regarded as available a payload that cannot be rebuilt; `None` for any other payload.
    false_acceptance_count: Option<u32> = |slot| Some(slot.block.list_false_acceptors()?.len() as u32);
    false_acceptance_percent: Option<f64> =
        |slot| Some(100.0 * slot.block.list_false_acceptors()?.len() as f64 / f64::from(slot.config.validator_count));
    /// `None` if no validator was Byzantine during the slot.
    proposer_byzantine: Option<bool> =
        |slot| (!slot.activity.byzantine.is_empty()).then(|| slot.activity.byzantine.contains(slot.proposer));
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

    /// Returns the digest of a table of the first `column_count` columns, whose earlier rows have `digest`.
    pub(crate) fn extend_digest(&self, digest: Digest, column_count: usize) -> Digest {
        /// Beyond these columns, trailing empty cells are omitted, so that a column which a run leaves empty keeps its digest.
        const FIXED_COLUMN_COUNT: usize = 60;
        const EMPTY_CELL: [u8; 1] = [0];
        let mut cells = self.encode_cells();
        cells.truncate(column_count);
        while cells.len() > FIXED_COLUMN_COUNT && cells.pop_if(|cell| *cell == EMPTY_CELL).is_some() {}
        Digest::compute("slotsim/row", &(digest, RawBytes(cells.concat())))
    }
}

/// Bytes that are already encoded, and so get no length prefix.
struct RawBytes(Vec<u8>);

impl BorshSerialize for RawBytes {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&self.0)
    }
}
