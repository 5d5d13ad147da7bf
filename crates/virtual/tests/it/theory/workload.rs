//! The sizes, costs and values of blocks have the documented distributions.

use crate::theory::scenarios::run_scenario;
use crate::theory::statistics::{assert_distribution, assert_frequency};
use slotsim_results::SlotRow;
use statrs::distribution::{ContinuousCDF, LogNormal, Normal, Uniform};

#[test]
fn sizes_costs_and_values_have_their_distributions_and_are_independent() {
    let rows = run_scenario(
        "slots = 6000\nvalidators.count = 4\nbuilders.count = 1\npayload.size.mixture = [
             { weight = 3, value = { uniform = ['1kB', '31kB'] } },
             { weight = 1, value = { uniform = ['100kB', '1MB'] } },
         ]",
    )
    .rows;
    let get_size = |row: &SlotRow| f64::from(row.payload_bytes.unwrap());
    let get_cost = |row: &SlotRow| row.proving_cost_ms.unwrap();
    let get_base_value = |row: &SlotRow| {
        let factor = 1.0 + 0.25 * (get_size(row) / 1e6 - 1.0) + 0.25 * (get_cost(row) / 172.0 - 1.0);
        row.block_value.unwrap() as f64 / factor
    };
    let get_value_ratio = |row: &SlotRow| row.final_value.unwrap() as f64 / row.block_value.unwrap() as f64;
    let compute_quantiles = |row| {
        [
            0.75 * Uniform::new(1e3, 31e3).unwrap().cdf(get_size(row))
                + 0.25 * Uniform::new(1e5, 1e6).unwrap().cdf(get_size(row)),
            LogNormal::new(172_f64.ln(), 0.2).unwrap().cdf(get_cost(row)),
            LogNormal::new(5e7_f64.ln(), 0.5).unwrap().cdf(get_base_value(row)),
            Normal::new(1.0, 0.3).unwrap().cdf(get_value_ratio(row)),
        ]
    };
    let quantiles: Vec<_> = rows.iter().map(compute_quantiles).collect();
    let names = ["size", "cost", "base value", "final value"];
    for (index, name) in names.iter().enumerate() {
        assert_distribution(name, quantiles.iter().map(|row| row[index]), |quantile| quantile);
        for (other_index, other_name) in names[..index].iter().enumerate() {
            let matches = quantiles.iter().map(|row| (row[index] < 0.5) == (row[other_index] < 0.5));
            assert_frequency(&format!("{name} and {other_name} on the same side of their medians"), matches, 0.5);
        }
    }
}
