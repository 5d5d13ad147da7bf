//! `warmup_slots` changes the figures of a run, and none of its rows.

use crate::common::{create_scenario, format_fault};
use slotsim_results::{RowOutcome, SlotRow};
use slotsim_scenario::{Scenario, Settings};
use slotsim_virtual::{RunOptions, run_in_memory};

#[test]
fn figures_leave_out_the_warmup_and_the_rows_stay() {
    let faults = format_fault("prover-outage", "3-4,20", "") + &format_fault("delay", "6", "amount = \"90ms\"");
    let scenario = create_scenario(1, 20, &format!("[transactions]\nrate = 20\n{faults}"));
    let [whole, run] = [None, Some(10)].map(|warmup_slots| {
        let settings = Settings { warmup_slots, ..scenario.get_settings().clone() };
        run_in_memory(&Scenario::from_settings(settings, &["view-merge"]).unwrap(), RunOptions::default()).unwrap()
    });
    let (summary, slots, rows) = (&run.summary, &run.summary.slots, &run.rows[10..]);
    assert_eq!((summary.digest, slots.outcomes), (whole.summary.digest, whole.summary.slots.outcomes));
    assert_eq!(summary.promises, whole.summary.promises);
    let count_noops = |rows: &[SlotRow]| rows.iter().filter(|row| row.outcome == RowOutcome::Noop).count() as u64;
    assert_eq!((slots.noop_reasons.values().sum::<u64>(), count_noops(rows)), (1, 1));
    assert!(slots.warmup_outcomes.noop >= 2 && slots.warmup_outcomes.noop == count_noops(&run.rows[..10]));
    assert_eq!(slots.noop_run_lengths.iter().map(|run| (run.length, run.count)).collect::<Vec<_>>(), [(1, 1)]);
    let count_samples = |bins: &[(f64, u64)]| bins.iter().map(|&(_, count)| count).sum::<u64>();
    let arrival_count: u64 = rows.iter().map(|row| row.block_received_count).sum();
    assert_eq!(count_samples(&summary.histograms.block_arrival_ms), arrival_count);
    let proven_bytes: u64 = rows.iter().map(|row| u64::from(row.get_proven_bytes())).sum();
    assert!((summary.proven_bytes_per_second.unwrap() - proven_bytes as f64 / (30.0 * 12.0)).abs() < 0.001);
    assert_eq!(count_samples(&summary.histograms.transaction_latency_ms), proven_bytes / 250);
    assert_eq!(summary.histograms.unsaved_transaction_count, whole.summary.histograms.unsaved_transaction_count);
    assert_eq!(summary.proposer_revenue, rows.iter().filter_map(|row| row.bid_value).sum::<u64>());
}
