//! With k of n proof systems that miss independently, the share of no-ops is a binomial tail.

use crate::theory::scenarios::{HOP_MS, run_on_uniform_network, run_scenario};
use crate::theory::statistics::assert_frequency;
use slotsim_results::{Reason, RowOutcome};
use statrs::distribution::{Binomial, ContinuousCDF, DiscreteCDF, Normal};

const NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];

fn format_systems(keys: &str) -> String {
    format!("prover.systems = [{}]", NAMES.map(|name| format!("{{ name = '{name}', {keys} }}")).join(","))
}

fn compute_noop_probability(threshold: u64, miss_probability: f64) -> f64 {
    Binomial::new(1.0 - miss_probability, 5).unwrap().cdf(threshold - 1)
}

#[test]
fn independent_outages_give_the_binomial_tail() {
    assert!((compute_noop_probability(3, 0.15) - 0.0266).abs() < 0.0001);
    let faults =
        NAMES.map(|name| format!("{{ kind = 'prover-outage', systems = ['{name}'], probability = 0.15 }}")).join(",");
    for (threshold, slot_count) in [(3, 4000), (5, 400)] {
        let outcome = run_on_uniform_network(&format!(
            "slots = {slot_count}\nvalidators.count = 7\nbuilders.count = 1\nprotocol.proof_threshold = {threshold}\n{}\nfaults = [{faults}]",
            format_systems("cost_sigma = 0.1")
        ));
        assert!(outcome.rows.iter().all(|row| matches!(row.reason, Reason::Timely | Reason::ProofMissing)));
        let noops = outcome.rows.iter().map(|row| row.outcome == RowOutcome::Noop);
        assert_frequency("no-op", noops, compute_noop_probability(threshold, 0.15));
    }
}

#[test]
fn lognormal_proving_times_give_the_binomial_tail_unless_they_are_correlated() {
    // The deadline less the block's hop and the proof's two.
    let miss_probability = Normal::standard().sf(f64::ln((900.0 - 3.0 * HOP_MS) / 700.0) / 0.25);
    for (correlation, probability) in [(0, compute_noop_probability(3, miss_probability)), (1, miss_probability)] {
        let outcome = run_on_uniform_network(&format!(
            "slots = 800\nvalidators.count = 61\nbuilders.count = 1\nprover.cost = '350ms'\nprover.correlation = {correlation}\n{}",
            format_systems("cost_factor = 2, cost_sigma = 0.25")
        ));
        assert_frequency("no-op", outcome.rows.iter().map(|row| row.outcome == RowOutcome::Noop), probability);
    }
}

#[test]
fn each_proof_travels_as_soon_as_it_is_computed() {
    for gossip in ["segmented", "whole", "announced"] {
        let get_proof_delay_ms = |first_factor: f64| {
            let rows = run_scenario(&format!(
                "slots = 12\nvalidators.count = 40\nbuilders.count = 2\npayload.size = '1kB'\nnetwork.gossip = '{gossip}'
                 prover.cost = '400ms'\nprotocol.proof_threshold = 2
                 prover.systems = [{{ name = 'large', proof_wire_size = '1MB', cost_factor = {first_factor} }}, {{ name = 'small' }}]"
            ))
            .rows;
            assert!(rows.iter().all(|row| row.reason == Reason::Timely), "{gossip}");
            rows.iter().map(|row| row.proof_p50_ms.unwrap() - row.proof_release_ms.unwrap()).sum::<f64>() / 12.0
        };
        // A large proof that is finished early no longer delays the complete one.
        let [early_ms, simultaneous_ms] = [0.1, 1.0].map(get_proof_delay_ms);
        assert!(early_ms < simultaneous_ms / 2.0, "{gossip}: {early_ms} ms and {simultaneous_ms} ms");
    }
}

#[test]
fn prover_cpu_time_includes_the_provers_that_are_cancelled() {
    // The slow prover runs from its block until the builder's next block, or until the crash 600 ms into slot 6.
    let rows = run_on_uniform_network(
        "slots = 10\nvalidators.count = 4\nbuilders.count = 1\nprotocol.proof_threshold = 1\nprover.cost = '100ms'
         prover.systems = [{ name = 'fast' }, { name = 'slow', cost_factor = 30 }]
         faults = [{ kind = 'crash', builders = '0', slots = 6, offset = '600ms' }]",
    )
    .rows;
    for (index, expected_ms) in [(2, 100.0 + 1200.0), (5, 100.0 + 600.0)] {
        let cpu_ms = rows[index].prover_cpu_ms.unwrap();
        assert!((cpu_ms - expected_ms).abs() < 2.0 * HOP_MS, "{cpu_ms} ms in slot {}", index + 1);
    }
}

#[test]
fn prover_cpu_time_is_unknown_while_a_prover_runs() {
    let rows = run_on_uniform_network(
        "slots = 6\nvalidators.count = 4\nbuilders = { count = 2, win_shares = [1, 0] }\nprotocol.proof_threshold = 1
         prover = { cost = '100ms', systems = [{ name = 'fast' }, { name = 'slow', cost_factor = 300 }] }
         faults = [{ kind = 'choose-winner', builders = '1-1', slots = 2 }]",
    )
    .rows;
    assert_eq!((rows[1].builder, rows[1].prover_cpu_ms), (Some(1), None));
}
