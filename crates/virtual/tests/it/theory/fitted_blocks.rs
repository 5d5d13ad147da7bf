//! A `fit-deadline` builder with the margin m aims at 1 - m of the budget. With the error sigma, a share
//! Phi(ln(1 - m) / sigma) of the blocks that the deadline limits are no-ops.

use crate::theory::scenarios::{HOP_MS, run_on_uniform_network};
use crate::theory::statistics::assert_frequency;
use slotsim_results::RowOutcome;
use slotsim_virtual::RunOutcome;
use statrs::distribution::{ContinuousCDF, Normal};

/// The deadline less the block's hop and the proof's two.
const BUDGET_MS: f64 = 900.0 - 3.0 * HOP_MS;

fn run_builders(slot_count: u64, strategy: &str, settings: &str) -> RunOutcome {
    run_on_uniform_network(&format!(
        "slots = {slot_count}\nvalidators.count = 61\n{settings}
         builders.strategies = [{{ builders = 'all', strategy = '{strategy}' }}]"
    ))
}

#[test]
fn noop_rate_throughput_and_bids_follow_from_the_margin_and_the_error() {
    for (margin, sigma) in [(0.2, 0.2), (0.05, 0.1), (0.5, 0.4)] {
        let settings = format!(
            "builders.count = 1\nbuilders.safety_margin = {margin}\nprover = {{ cost = '2s', estimate_error = {sigma} }}"
        );
        let RunOutcome { rows, summary, .. } = run_builders(1200, "fit-deadline", &settings);
        let noop_rate = Normal::standard().cdf(f64::ln(1.0 - margin) / sigma);
        assert_frequency("no-op", rows.iter().map(|row| row.outcome == RowOutcome::Noop), noop_rate);

        let payload_bytes = 1000.0 * (1.0 - margin) * BUDGET_MS / 2000.0;
        let expected_rate = payload_bytes * summary.slots.outcomes.proven as f64 / (1200.0 * 12.0);
        assert!((summary.proven_bytes_per_second.unwrap() - expected_rate).abs() < 0.2, "{summary}");
        assert_eq!(summary.proposer_revenue, rows.iter().map(|row| row.bid_value.unwrap()).sum::<u64>());
        // A builder bids up to its chance times the value.
        let bid_shares = rows.iter().map(|row| row.bid_value.unwrap() as f64 / row.block_value.unwrap() as f64);
        assert!((bid_shares.fold(0.0, f64::max) - (1.0 - noop_rate)).abs() < 0.005);
    }
}

#[test]
fn builder_shrinks_only_the_blocks_that_it_could_not_prove_and_loses_their_value() {
    let settings = "builders.count = 2\nbuilders.speeds = [1, 1.1]\nprover.cost.uniform = ['500ms', '1000ms']
        economics = { size_weight = 0, cost_weight = '100%' }";
    let [whole, fitted] = ["honest", "fit-deadline"].map(|strategy| run_builders(100, strategy, settings).rows);
    for (whole, fitted) in whole.iter().zip(&fitted) {
        let max_cost_ms = 0.8 * BUDGET_MS * [1.0, 1.1][fitted.builder.unwrap() as usize];
        let expected_share = (max_cost_ms / whole.proving_cost_ms.unwrap()).min(1.0);
        let shares = [
            fitted.proving_cost_ms.unwrap() / whole.proving_cost_ms.unwrap(),
            f64::from(fitted.payload_bytes.unwrap()) / 1000.0,
            fitted.block_value.unwrap() as f64 / whole.block_value.unwrap() as f64,
            fitted.final_value.unwrap() as f64 / whole.final_value.unwrap() as f64,
        ];
        assert!(shares.iter().all(|share| (share - expected_share).abs() < 0.002), "{shares:?} in {fitted:?}");
        assert_eq!(fitted.outcome, RowOutcome::Proven);
    }
    assert!(whole.iter().any(|row| row.outcome == RowOutcome::Noop));
}
