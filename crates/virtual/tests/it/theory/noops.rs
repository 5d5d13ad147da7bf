//! Without faults, a block is a no-op exactly if its proving time exceeds the deadline less three hops: the block's to
//! the builder, and the proof's through a relay. In these runs the relays alone are fewer than W.

use crate::theory::scenarios::{HOP_MS, run_on_uniform_network};
use crate::theory::statistics::assert_frequency;
use slotsim_results::RowOutcome;
use statrs::distribution::{ContinuousCDF, LogNormal, Pareto, Uniform};

const MAX_PROVING_MS: f64 = 900.0 - 3.0 * HOP_MS;

fn assert_noop_rate(validator_count: u32, speed: f64, cost: &str, cost_ms: impl ContinuousCDF<f64, f64>) {
    let rows = run_on_uniform_network(&format!(
        "slots = 1500\nvalidators.count = {validator_count}\nbuilders = {{ count = 1, speeds = [{speed}] }}
         prover.cost.{cost}"
    ))
    .rows;
    let noops = rows.iter().map(|row| row.outcome == RowOutcome::Noop);
    assert_frequency("no-op", noops, cost_ms.sf(MAX_PROVING_MS * speed));
    for row in rows {
        let is_late = row.proving_cost_ms.unwrap() / speed > MAX_PROVING_MS;
        assert_eq!(row.outcome, if is_late { RowOutcome::Noop } else { RowOutcome::Proven }, "{row:?}");
    }
}

#[test]
fn noop_rate_is_the_tail_of_lognormal_proving_times() {
    let cost_ms = LogNormal::new(750_f64.ln(), 0.23).unwrap();
    assert_noop_rate(64, 1.0, "lognormal = { median = '750ms', sigma = 0.23 }", cost_ms);
}

#[test]
fn noop_rate_is_the_tail_of_uniform_proving_times_on_a_fast_builder() {
    assert_noop_rate(61, 2.0, "uniform = ['1600ms', '1800ms']", Uniform::new(1600.0, 1800.0).unwrap());
}

#[test]
fn noop_rate_is_the_tail_of_pareto_proving_times_on_a_slow_builder() {
    assert_noop_rate(60, 0.5, "pareto = { minimum = '300ms', shape = 4 }", Pareto::new(300.0, 4.0).unwrap());
}
