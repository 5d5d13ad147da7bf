//! A rational builder waits only as long as its proof can still be delivered, and bids by the time of its release.

use crate::theory::bids::list_chances;
use crate::theory::scenarios::run_scenario;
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

/// The first proof waits for the decision, and the second is complete only after it.
#[test]
fn chances_match_outcomes_if_a_held_proof_precedes_the_last_one() {
    let slow_uplink = "network.overrides = [{ builders = 'all', class = 'slow' }]\nnetwork.classes = [
            { name = 'fast', share = '100%', uplink = '1Gbit/s', downlink = '1Gbit/s' },
            { name = 'slow', share = '0%', uplink = '20Mbit/s', downlink = '1Gbit/s' },
        ]";
    // The held proof delays the last one on a slow uplink. On a fast one it opens the congestion windows for it.
    for (network, decision_time, costs) in [(slow_uplink, "30%", "['61%', '66%']"), ("", "62%", "['68%', '72%']")] {
        let blocks = list_chances(&format!(
            "slots = 200\nvalidators.count = 20\npayload.size = '20kB'\n{network}
             builders = {{ count = 3, strategies = [{{ builders = 'all', strategy = 'rational' }}] }}
             economics = {{ value_volatility = '0%', decision_time = '{decision_time}' }}
             protocol.proof_threshold = 2\nprover.cost.uniform = {costs}\nprover.proof_wire_size = '1MB'
             prover.systems = [{{ name = 'a', cost_factor = 0.2 }}, {{ name = 'b' }}]"
        ));
        let bias = blocks.iter().map(|&(chance, is_proven)| chance - f64::from(is_proven)).sum::<f64>() / 200.0;
        assert!(bias.abs() < 0.12, "bias {bias} at {decision_time}");
    }
}

#[test]
fn default_decision_time_under_packet_loss_varies_little_with_the_seed() {
    let get_release_ms = |seed| {
        let rows = run_scenario(&format!(
            "seed = {seed}\nslots = 1\nvalidators.count = 30\npayload.size = '20kB'\neconomics.value_volatility = '0%'
             builders = {{ count = 3, strategies = [{{ builders = 'all', strategy = 'rational' }}] }}
             prover = {{ cost = '100ms', proof_wire_size = '300kB' }}\nnetwork.packet_loss = '0.5%'"
        ))
        .rows;
        rows[0].proof_release_ms.unwrap()
    };
    let mut times_ms = Vec::from_iter((1..=8).map(get_release_ms));
    times_ms.sort_by(f64::total_cmp);
    assert!(times_ms[7] - times_ms[0] < 120.0, "{times_ms:?}");
}
