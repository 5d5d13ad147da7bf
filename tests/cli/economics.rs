//! Rational builders, on both engines.

use slotsim_results::{Reason, RowOutcome};

use crate::cluster::{Workspace, assert_output};

const SETTINGS: &str = r#"
economics = { value_volatility = "400%", noop_penalty = "50%" }
builders.strategies = [{ builders = 0, strategy = "rational" }]
trace = {} # for `explain` on the live engine
"#;

/// Checks the payments of a run, and returns its column `option_exercised`.
fn run_rational_builder(options: &str) -> Vec<Option<bool>> {
    let workspace = Workspace::new(24, SETTINGS);
    let rows = workspace.assert_promises_hold(&workspace.execute(&format!("run small.toml --output out {options}")));
    let mut expected_profits = [0; 2];
    for row in &rows {
        let bid_value = row.bid_value.unwrap();
        assert_eq!(row.option_exercised.is_some(), row.builder == Some(0));
        let revenue = if row.option_exercised == Some(true) {
            assert_eq!((row.reason, row.noop_penalty), (Reason::ProofMissing, Some(bid_value / 2)));
            -(bid_value as i64 / 2)
        } else {
            assert_eq!((row.outcome, row.noop_penalty), (RowOutcome::Proven, None));
            // The decision is at 70% of 500 ms.
            assert_eq!(row.proof_release_ms > Some(345.0), row.builder == Some(0));
            row.final_value.unwrap()
        };
        expected_profits[row.builder.unwrap() as usize] += revenue - bid_value as i64;
    }
    let builders = workspace.open_run().read_summary().unwrap().slots.builders;
    assert_eq!([builders[0].profit, builders[1].profit], expected_profits);
    let exercised_count = rows.iter().filter(|row| row.option_exercised == Some(true)).count();
    let line = format!("exercised in {exercised_count} of {} blocks", builders[0].wins);
    assert_output(&workspace.execute("check out"), 0, &line);
    let slot = rows.iter().find(|row| row.option_exercised == Some(true)).unwrap().slot;
    assert_output(&workspace.execute(&format!("explain out --slot {slot}")), 0, "rational builder withheld its proof");
    rows.iter().map(|row| row.option_exercised).collect()
}

#[test]
fn rational_builder_withholds_the_same_proofs_on_both_engines() {
    assert_eq!(run_rational_builder("--engine virtual"), run_rational_builder("--clock fast"));
}

#[test]
fn both_engines_bid_with_the_measured_proving_budget() {
    let list_bids = |options: &str| {
        let workspace = Workspace::new(4, "");
        let command = format!("run small.toml --output out --set prover.cost=71% {options}");
        Vec::from_iter(workspace.assert_promises_hold(&workspace.execute(&command)).iter().map(|row| row.bid_value))
    };
    let certain_bids = list_bids("--engine virtual --set economics.proving_budget={mean='100%',deviation='0%'}");
    assert_eq!(list_bids("--engine virtual"), certain_bids);
    assert_eq!(list_bids("--clock fast"), certain_bids);
}
