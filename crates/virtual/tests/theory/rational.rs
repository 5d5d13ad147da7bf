//! A rational builder waits only as long as its proof can still be delivered, and bids by the time of its release.

use crate::scenarios::run_scenario;
use slotsim_results::{Reason, RowOutcome, SlotRow};

/// No option is exercised at a volatility of 0%.
fn run_rational_builders(settings: &str) -> Vec<SlotRow> {
    run_scenario(&format!(
        "slots = 60\nvalidators.count = 30\npayload.size = '20kB'\neconomics.value_volatility = '0%'
         builders = {{ count = 3, strategies = [{{ builders = 'all', strategy = 'rational' }}] }}\n{settings}"
    ))
    .rows
}

#[test]
fn default_decision_time_lets_the_proof_reach_a_quorum() {
    for settings in [
        // A configured budget skips the pilots, so the time is the estimate.
        "prover.proof_wire_size = '9kB'\nnetwork.gossip = 'whole'
         economics.proving_budget = { mean = '75%', deviation = '0%' }",
        "prover.proof_wire_size = '9kB'\nnetwork.gossip = 'whole'",
        "prover.proof_wire_size = '300kB'\nnetwork.packet_loss = '3%'",
        "protocol.proof_threshold = 2
         prover.systems = [{ name = 'a', proof_wire_size = '1MB', cost_factor = 0.5 }, { name = 'b' }]",
    ] {
        let rows = run_rational_builders(settings);
        assert_eq!(rows.iter().filter(|row| row.reason != Reason::Timely).count(), 0, "{settings}");
        assert!(rows.iter().all(|row| row.proof_release_ms > Some(300.0)), "the option is too short: {settings}");
    }
}

#[test]
fn bids_allow_for_a_decision_time_after_the_budget() {
    let one_proof = "prover.proof_wire_size = '300kB'";
    // An honest builder sends the large proof early, so its budget is far later than a rational builder's.
    let two_proofs = "protocol.proof_threshold = 2
        prover.systems = [{ name = 'a', proof_wire_size = '1MB', cost_factor = 0.5 }, { name = 'b' }]";
    for (prover, decision_time, outcome, bid_shares) in [
        (one_proof, "40%", RowOutcome::Proven, 0.8..1.0),
        (one_proof, "75%", RowOutcome::Noop, 0.0..0.2),
        (two_proofs, "72%", RowOutcome::Noop, 0.0..0.2),
    ] {
        let settings = format!("{prover}\neconomics.decision_time = '{decision_time}'");
        for row in run_rational_builders(&settings) {
            let bid_share = row.bid_value.unwrap() as f64 / row.block_value.unwrap() as f64;
            assert!(row.outcome == outcome && bid_shares.contains(&bid_share), "{bid_share} at {decision_time}");
        }
    }
}

#[test]
fn default_decision_time_ignores_late_proofs_that_the_voting_rule_accepts() {
    for seed in 1..=3 {
        let [expected_ms, release_ms] = ["view-merge", "view-merge-unsigned"].map(|rule| {
            let settings = format!("seed = {seed}\nprover.proof_wire_size = '300kB'\nprotocol.voting_rule = '{rule}'");
            run_rational_builders(&settings)[0].proof_release_ms.unwrap()
        });
        assert!((release_ms - expected_ms).abs() < 100.0, "seed {seed}: {release_ms} ms instead of {expected_ms}");
    }
}
