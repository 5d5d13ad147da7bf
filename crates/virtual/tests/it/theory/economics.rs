//! Win shares, options and profits follow the formulas of docs/concepts/economics.md.

use crate::theory::scenarios::{run_on_uniform_network, run_scenario};
use crate::theory::statistics::assert_frequency;
use slotsim_results::RowOutcome;
use statrs::distribution::{ContinuousCDF, Normal};

fn assert_win_shares(settings: &str, expected_shares: &[f64]) {
    let builder_count = expected_shares.len();
    let text =
        format!("slots = 5000\nextra_slots = 50\npayload.size = '1kB'\nbuilders.count = {builder_count}\n{settings}");
    let rows = run_scenario(&text).rows;
    for (builder, &share) in (0..).zip(expected_shares) {
        assert_frequency(&format!("builder {builder}"), rows.iter().map(|row| row.builder == Some(builder)), share);
    }
}

#[test]
fn unlisted_builders_divide_the_remaining_win_share() {
    assert_win_shares("validators.count = 8", &[0.44, 0.42, 0.10, 0.02, 0.02]);
}

#[test]
fn win_shares_are_scaled_if_all_builders_are_listed() {
    assert_win_shares("validators.count = 7\nbuilders.win_shares = [0.1, 0.3, 0.0]", &[0.25, 0.75, 0.0]);
}

#[test]
fn win_share_of_a_crashed_builder_is_divided_in_proportion() {
    let settings = "validators.count = 10\nbuilders.win_shares = [0.5, 0.4, 0.1]
                    faults = [{ kind = 'crash', builders = '0' }]";
    // The builder can bid for slot 1 before it crashes.
    assert_win_shares(settings, &[0.5 / 5000.0, 0.8, 0.2]);
}

const RATIONAL_BUILDER: &str = "validators.count = 5\neconomics.value_volatility = '200%'
    builders = { count = 1, strategies = [{ builders = 'all', strategy = 'rational' }] }\nprover.cost = '100ms'";

#[test]
fn option_is_exercised_as_often_as_a_brownian_value_is_negative() {
    for decision_percent in [20, 70] {
        let text = format!("{RATIONAL_BUILDER}\nslots = 5000\neconomics.decision_time = '{decision_percent}%'");
        let rows = run_on_uniform_network(&text).rows;
        let probability = Normal::standard().cdf(-1.0 / (2.0 * (f64::from(decision_percent) / 100.0).sqrt()));
        assert_frequency("exercised", rows.iter().map(|row| row.option_exercised.unwrap()), probability);
        assert!(rows.iter().all(|row| row.option_exercised == Some(row.outcome == RowOutcome::Noop)));
    }
}

#[test]
fn profit_is_the_value_of_proven_blocks_less_bids_and_penalties() {
    let outcome = run_on_uniform_network(&format!("{RATIONAL_BUILDER}\nslots = 500\neconomics.noop_penalty = '200%'"));
    let (noops, proven): (Vec<_>, Vec<_>) = outcome.rows.iter().partition(|row| row.outcome == RowOutcome::Noop);
    assert!(!noops.is_empty());
    let bids: u64 = outcome.rows.iter().map(|row| row.bid_value.unwrap()).sum();
    let penalties: u64 = noops.iter().map(|row| 2 * row.bid_value.unwrap()).sum();
    let revenue: i64 = proven.iter().map(|row| row.final_value.unwrap()).sum();
    let builder = &outcome.summary.slots.builders[0];
    assert_eq!((builder.bids_paid, builder.penalties_paid), (bids, penalties));
    assert_eq!(builder.profit, revenue - (bids + penalties) as i64);
}
