//! A penalty that grows with the no-ops above a target holds the exercise rate at that target. Mazorra et al.
//! (arXiv 2509.24849) report that dynamic penalties lower it from 0.82% to 0.096%.

use crate::theory::scenarios::run_on_uniform_network;
use crate::theory::statistics::assert_frequency;
use slotsim_results::RowOutcome;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{ChainTotals, Digest, ParentTotals, Slot, Workload};

/// Returns whether the builder withholds in each of 200,000 slots of `epbs`, if every other block is proven.
fn list_exercises(assignments: &[&str]) -> Vec<bool> {
    let overrides =
        Overrides { assignments: assignments.iter().map(|&it| it.into()).collect(), ..Overrides::default() };
    let scenario = Scenario::load("epbs", &overrides, &["committee"]).unwrap();
    let (config, workload) =
        (scenario.create_config(Digest::default()), scenario.create_workload(&scenario.create_shared_fault_schedule()));
    let mut totals = ChainTotals::default();
    let decide_slot = |slot| {
        let option = workload.find_proof_option(slot, config.get_builder_id(0), totals.get_bid_basis(&config, slot));
        let is_exercised = option.unwrap().is_exercised;
        totals = ParentTotals { totals, payload_length: 0 }.apply_outcome(&config, slot, !is_exercised);
        is_exercised
    };
    (1..=200_000).map(Slot).map(decide_slot).collect()
}

#[test]
fn epbs_has_the_published_exercise_rates() {
    assert_frequency("constant penalty", list_exercises(&[]), 0.0082);
    assert_frequency("growing penalty", list_exercises(&["protocol.noop_target=0.1%"]), 0.00096);
}

#[test]
fn penalty_follows_the_noops_of_the_chain_and_deters_builders() {
    let rows = run_on_uniform_network(
        "slots = 1500\nvalidators.count = 7\nbuilders.count = 3\nprotocol.noop_target = '2%'
         builders.strategies = [{ builders = 'all', strategy = 'rational' }]
         economics = { value_volatility = '150%', noop_penalty = '5%', penalty_step = '30%' }",
    )
    .rows;
    let (mut excess_noops, mut noop_count) = (0.0, 0);
    for row in &rows {
        let is_noop = row.outcome == RowOutcome::Noop;
        assert_eq!(row.option_exercised, Some(is_noop));
        let expected_penalty = f64::from(is_noop) * (0.05 + 0.3 * excess_noops) * row.bid_value.unwrap() as f64;
        assert!((row.noop_penalty.unwrap_or(0) as f64 - expected_penalty).abs() < 2.0, "{row:?}");
        excess_noops = f64::max(excess_noops + f64::from(is_noop) - 0.02, 0.0);
        noop_count += u32::from(is_noop);
    }
    // The constant part alone would give about 300. The target allows 30, and about 6 more raise the penalty.
    assert!((30..=42).contains(&noop_count), "{noop_count} no-ops");
}
