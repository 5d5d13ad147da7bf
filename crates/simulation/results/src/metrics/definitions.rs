//! Every metric. `docs/guides/sweeps.md` describes each.
//!
//! To add a metric, append one entry. Sweeps, their tables and plots, `search` and `diff` derive from this list, and
//! `with_summary_line` adds a metric to the summary and the report of a run. Names follow the rule in `columns.rs`.

use super::{Metric, MetricSource::*, Reduction};
use crate::{Percentiles, Reason, RowOutcome, SlotRow, Summary, compute_percentiles};

const SLOT_PERCENT: &str = "% of slots";
const VALIDATOR_PERCENT: &str = "% of validators";

/// By default, a sweep prints the first five.
pub const METRICS: &[Metric] = &[
    Metric::new("noop_percent", "No-ops", SLOT_PERCENT, RowRate(|row| Some(row.outcome == RowOutcome::Noop))),
    Metric::new("lost_percent", "Lost slots", SLOT_PERCENT, RowRate(|row| Some(is_lost(row)))),
    Metric::new(
        "proven_percent",
        "Proven blocks",
        SLOT_PERCENT,
        RowRate(|row| Some(row.outcome == RowOutcome::Proven)),
    ),
    Metric::new(
        "late_proof_accepted_percent",
        "Late proofs accepted",
        SLOT_PERCENT,
        RowRate(|row| Some(row.reason == Reason::LateProofAccepted)),
    ),
    Metric::new(
        "timely_proof_dropped_percent",
        "Timely proofs dropped",
        SLOT_PERCENT,
        RowRate(|row| Some(row.reason == Reason::TimelyProofDropped)),
    ),
    Metric::new(
        "split_view_noop_percent",
        "No-ops after a split view",
        SLOT_PERCENT,
        RowRate(|row| {
            Some(row.outcome == RowOutcome::Noop && matches!(row.reason, Reason::SplitView | Reason::DataUncertain))
        }),
    ),
    Metric::new(
        "fault_free_proven_percent",
        "Proven, without a fault",
        "% of such slots",
        RowRate(|row| row.is_fault_free().then_some(row.outcome == RowOutcome::Proven)),
    ),
    Metric::new(
        "fault_free_noop_percent",
        "No-ops, without a fault",
        "% of such slots",
        RowRate(|row| row.is_fault_free().then_some(row.outcome == RowOutcome::Noop)),
    ),
    Metric::new(
        "faulty_proven_percent",
        "Proven, with a fault",
        "% of such slots",
        RowRate(|row| (!row.fault.is_empty()).then_some(row.outcome == RowOutcome::Proven)),
    ),
    Metric::new(
        "violation_count",
        "Promise violations",
        "count",
        Figure(|run| Some(run.promises.iter().map(|(_, promise)| promise.violation_count as f64).sum())),
    ),
    Metric::new("lost_payload_count", "Lost payloads", "count", Figure(|run| Some(run.lost_payload_count as f64)))
        .with_summary_line("payloads", |count| format!("{count} lost")),
    Metric::new(
        "missed_attack_count",
        "Attacks that missed their target",
        "count",
        Figure(|run| Some(run.attacks.values().map(|result| result.missed_slots.slot_count).sum::<u64>() as f64)),
    ),
    Metric::new("stalled_percent", "Finality stalled", SLOT_PERCENT, SlotRate(|run| &run.finality_stalls)),
    Metric::new(
        "longest_noop_run",
        "Longest no-op run",
        "blocks",
        Figure(|run| Some(run.slots.noop_run_lengths.last().map_or(0, |entry| entry.length) as f64)),
    ),
    Metric::new(
        "payload_over_bound_percent",
        "Payload delay above the bound",
        SLOT_PERCENT,
        SlotRate(|run| &run.slots.delay_bound.payload.slots),
    ),
    Metric::new(
        "proof_over_bound_percent",
        "Proof delay above the bound",
        SLOT_PERCENT,
        SlotRate(|run| &run.slots.delay_bound.proof.slots),
    ),
    Metric::new(
        "vote_over_bound_percent",
        "Vote delay above the bound",
        SLOT_PERCENT,
        SlotRate(|run| &run.slots.delay_bound.vote.slots),
    ),
    Metric::new(
        "evidence_over_bound_percent",
        "Evidence delay above the bound",
        SLOT_PERCENT,
        SlotRate(|run| &run.slots.delay_bound.evidence.slots),
    ),
    Metric::new(
        "block_p99_ms",
        "Block arrival, p99",
        "ms",
        Figure(|run| Some(get_percentiles(&run.histograms.block_arrival_ms)?.p99)),
    ),
    Metric::new(
        "payload_p50_ms",
        "Payload arrival, p50",
        "ms",
        Figure(|run| Some(get_percentiles(&run.histograms.payload_arrival_ms)?.p50)),
    ),
    Metric::new(
        "payload_p99_ms",
        "Payload arrival, p99",
        "ms",
        Figure(|run| Some(get_percentiles(&run.histograms.payload_arrival_ms)?.p99)),
    ),
    Metric::new(
        "proof_p50_ms",
        "Proof arrival, p50",
        "ms",
        Figure(|run| Some(get_percentiles(&run.histograms.proof_arrival_ms)?.p50)),
    ),
    Metric::new(
        "proof_p99_ms",
        "Proof arrival, p99",
        "ms",
        Figure(|run| Some(get_percentiles(&run.histograms.proof_arrival_ms)?.p99)),
    ),
    Metric::new("time_to_save_p50_ms", "Time to save, p50", "ms", Figure(|run| Some(run.time_to_save_ms?.p50))),
    Metric::new("time_to_save_p99_ms", "Time to save, p99", "ms", Figure(|run| Some(run.time_to_save_ms?.p99))),
    Metric::new(
        "kilobytes_per_node_slot",
        "Traffic",
        "kB per node and slot",
        Figure(|run| compute_per_node_slot(run, run.slots.traffic.bytes as f64 / 1000.0)),
    ),
    Metric::new(
        "messages_per_node_slot",
        "Messages",
        "per node and slot",
        Figure(|run| compute_per_node_slot(run, run.slots.traffic.messages as f64)),
    ),
    Metric::new(
        "duplicate_percent",
        "Duplicate chunks",
        "% of bytes",
        Figure(|run| compute_ratio(100.0 * run.slots.traffic.duplicate_bytes as f64, run.slots.traffic.bytes as f64)),
    )
    .with_limits(0.0, 100.0),
    Metric::new(
        "option_exercise_percent",
        "Options exercised",
        "% of rational builders' blocks",
        RowRate(|row| row.option_exercised),
    ),
    Metric::new(
        "builder_profit_per_slot",
        "Builders' profit",
        "gwei per slot",
        Figure(|run| {
            compute_ratio(
                run.slots.builders.iter().map(|builder| builder.profit as f64).sum(),
                count_unmarked_slots(run),
            )
        }),
    )
    .with_limits(f64::NEG_INFINITY, f64::INFINITY),
    Metric::new(
        "cpu_seconds_per_slot",
        "Simulator CPU time",
        "s per slot",
        Figure(|run| Some(run.cpu_seconds_per_slot)),
    )
    .into_simulator_cost(),
    Metric::new(
        "false_acceptance_percent",
        "False acceptance",
        VALIDATOR_PERCENT,
        RowFigure(Reduction::Mean, |row| row.false_acceptance_percent),
    )
    .with_limits(0.0, 100.0)
    .with_summary_line("false accepts", |percent| {
        format!("{percent:.4}% of the validators regarded a payload that cannot be rebuilt as available, on average")
    }),
    Metric::new(
        "false_acceptance_bound_percent",
        "False acceptance, analytic bound",
        VALIDATOR_PERCENT,
        Figure(|run| run.coding.as_ref()?.false_acceptance_bound_percent),
    )
    .with_limits(0.0, 100.0),
    Metric::new(
        "tolerated_failure_count",
        "Failures that a payload survives",
        "validators",
        Figure(|run| run.coding.as_ref()?.tolerated_failure_count.map(f64::from)),
    ),
    Metric::new(
        "compromised_percent",
        "Lost by honest proposers, or wrongly decided",
        SLOT_PERCENT,
        RowRate(|row| {
            let is_wrong = matches!(row.reason, Reason::LateProofAccepted | Reason::TimelyProofDropped);
            Some(is_wrong || (is_lost(row) && row.proposer_byzantine != Some(true)))
        }),
    ),
];

fn compute_ratio(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator > 0.0).then(|| numerator / denominator)
}

fn count_unmarked_slots(run: &Summary) -> f64 {
    (run.slot_count - run.slots.marked_slots.slot_count) as f64
}

fn compute_per_node_slot(run: &Summary, total: f64) -> Option<f64> {
    compute_ratio(total, (f64::from(run.validator_count) + f64::from(run.builder_count)) * count_unmarked_slots(run))
}

fn get_percentiles(histogram: &[(f64, u64)]) -> Option<Percentiles> {
    compute_percentiles(histogram.iter().copied())
}

fn is_lost(row: &SlotRow) -> bool {
    matches!(row.outcome, RowOutcome::Empty | RowOutcome::Unsaved)
}
