//! The backlog is a first-in, first-out queue whose service fails independently in each slot.

use crate::theory::scenarios::{BIN_MS, run_on_uniform_network};
use crate::theory::statistics::assert_frequency;
use slotsim_results::RowOutcome;
use slotsim_virtual::RunOutcome;
use std::collections::VecDeque;

const FAILURE_PROBABILITY: f64 = 0.25;

/// A block holds 125 transactions, and 12 times `rate` arrive in a slot.
fn run_queue(slot_count: u64, rate: f64) -> RunOutcome {
    run_on_uniform_network(&format!(
        "slots = {slot_count}\nvalidators.count = 7\nbuilders.count = 2\nprover.cost = '500ms'
         transactions = {{ rate = {rate}, size = '8B' }}
         faults = [{{ kind = 'prover-killer', probability = {FAILURE_PROBABILITY} }}]"
    ))
}

/// With a capacity of 125 transactions and 62.5 arrivals, the backlog is a reflected random walk. Its steps are those
/// arrivals, and it exceeds k of them with the probability (p / (1 - p))^k.
#[test]
fn backlog_has_the_distribution_of_the_queue() {
    let rows = run_queue(8000, 62.5 / 12.0).rows;
    for step_count in 1..=3 {
        // The walk forgets its state within these slots.
        let backlogs = rows.iter().skip(19).step_by(20).map(|row| row.backlog_bytes.unwrap() as f64 / 500.0);
        let probability = (FAILURE_PROBABILITY / (1.0 - FAILURE_PROBABILITY)).powi(step_count);
        assert_frequency("backlog", backlogs.map(|steps| steps > f64::from(step_count) + 0.5), probability);
    }
}

#[test]
fn sizes_costs_and_latencies_equal_those_of_a_queue_of_single_transactions() {
    // The second rate exceeds the capacity, so over 1% of the transactions still wait.
    for (rate, has_p99) in [(5.0, true), (10.0, false)] {
        let RunOutcome { rows, summary, .. } = run_queue(600, rate);
        let arrival_count = (12.0 * rate) as u64;
        let (mut queue, mut latencies) = (VecDeque::new(), Vec::new());
        for row in &rows {
            let indices = (row.slot - 1) * arrival_count + 1..=row.slot * arrival_count;
            queue.extend(indices.map(|index| index as f64 * 100.0 / rate - 120.0));
            let included_count = queue.len().min(125);
            assert_eq!(
                (row.backlog_bytes, row.payload_bytes),
                (Some(8 * queue.len() as u64), Some(8 * included_count as u32))
            );
            if row.outcome == RowOutcome::Proven {
                assert!((row.proving_cost_ms.unwrap() - 4.0 * included_count as f64).abs() < 0.01);
                let save_ms = 1200.0 * (row.slot + 1) as f64 + row.time_to_save_p50_ms.unwrap();
                latencies.extend(queue.drain(..included_count).map(|arrival_ms| save_ms - arrival_ms));
            }
        }
        assert_eq!(summary.histograms.unsaved_transaction_count, Some(queue.len() as u64));
        latencies.sort_by(f64::total_cmp);
        for (percent, latency) in [(50, summary.transaction_latency_p50_ms), (99, summary.transaction_latency_p99_ms)] {
            let expected = latencies.get((latencies.len() + queue.len()) * percent / 100 - 1);
            assert_eq!([latency.is_some(), expected.is_some()], [percent == 50 || has_p99; 2]);
            if let Some((latency, &expected)) = latency.zip(expected) {
                assert!((expected..=expected * 1.008 + BIN_MS).contains(&latency), "{latency}, expected {expected}");
            }
        }
    }
}

#[test]
fn block_that_waits_for_crashed_nodes_has_a_time_to_save_and_latencies() {
    for (window, min_ms) in [("slots = '11-20'", 12_000.0), ("slots = 11, duration = '100ms'", 1200.0)] {
        let outcome = run_on_uniform_network(&format!(
            "slots = 40\nvalidators.count = 7\nbuilders.count = 2\ntransactions = {{ rate = 0.1, size = '250B' }}
             faults = [{{ kind = 'crash', validators = 'all', builders = 'all', {window} }}]"
        ));
        let (row, summary) = (&outcome.rows[9], &outcome.summary);
        assert!(row.get_proven_bytes() > 0 && row.time_to_save_p50_ms > Some(min_ms), "{row:?}");
        assert!(summary.time_to_save_ms.unwrap().max >= row.time_to_save_max_ms, "{summary}");
        assert_eq!(summary.histograms.unsaved_transaction_count, Some(0), "{window}");
    }
}
