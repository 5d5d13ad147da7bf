//! Sweeps whose seeds or values change, and the coverage of those that add seeds until their intervals are narrow.

use crate::sweep::{COSTS, VirtualRunner, create_grid, execute_sweep, open_or_create, write_and_read_table};
use rand::{Rng, SeedableRng, rngs::StdRng};
use slotsim_sweep::{Estimate, RateSample, StoppingRule};
use std::path::Path;

/// Returns the rows of every table, without the cells that depend on the machine or on the names of the runs.
fn read_tables(path: &Path) -> Vec<String> {
    let rows =
        ["runs.csv", "means.csv", "differences.csv"].into_iter().flat_map(|name| write_and_read_table(path, name));
    let rows = rows.filter(|row| row.get("metric").is_none_or(|name| name != "cpu_seconds_per_slot"));
    let format_row = |mut row: std::collections::BTreeMap<String, String>| {
        row.remove("cpu_seconds_per_slot");
        assert!(row.remove("run").is_none_or(|run| path.join(run).join("summary.json").exists()));
        format!("{row:?}")
    };
    rows.map(format_row).collect()
}

#[test]
fn changed_grid_executes_only_new_runs_and_has_the_tables_of_a_fresh_sweep() {
    let output = tempfile::tempdir().unwrap();
    for (dimensions, seed_count, expected_count) in [
        (&[][..], 1, 1),
        (&[COSTS], 1, 1),
        (&[COSTS, "builders.count=4,3"], 1, 2),
        (&[COSTS, "builders.count=4,3"], 2, 4),
        (&[COSTS, "builders.count=2,3,4"], 2, 4),
        (&["builders.count=3", "prover.cost=2s,1ms"], 1, 1),
        (&[COSTS, "builders.count=2,3,4"], 2, 0),
    ] {
        let (grid, fresh_output) =
            (create_grid(dimensions, &["prover.cost=100ms"], seed_count).unwrap(), tempfile::tempdir().unwrap());
        let names = execute_sweep(&grid, output.path(), VirtualRunner::default());
        assert_eq!(names.len(), expected_count, "{dimensions:?} with {seed_count} seeds: {names:?}");
        assert!(!output.path().join("means.csv").exists(), "the tables of the previous grid remain");
        execute_sweep(&grid, fresh_output.path(), VirtualRunner::default());
        assert_eq!(read_tables(output.path()), read_tables(fresh_output.path()));
    }
}

#[test]
fn simultaneous_commands_give_their_new_points_different_directories() {
    let output = tempfile::tempdir().unwrap();
    open_or_create(output.path(), &create_grid(&["prover.cost=1ms"], &[], 1).unwrap()).unwrap();
    let grids = ["prover.cost=1ms,2ms", "prover.cost=1ms,3ms"].map(|text| create_grid(&[text], &[], 1).unwrap());
    let directories =
        grids.each_ref().map(|grid| slotsim_sweep::SweepDirectory::prepare(output.path(), grid.get_manifest()));
    let names = directories.map(|directory| {
        let mut directory = directory.unwrap();
        directory.store_manifest().unwrap();
        directory.get_run_name(directory.get_manifest().list_runs()[1])
    });
    assert_eq!(names, ["point-001-seed-5", "point-002-seed-5"]);
}

/// Asserts that the final interval has at most `width`, and covers `expected_mean`. `--nocapture` prints the figures.
fn assert_final_coverage<T>(
    draw_sample: impl Fn(&mut StdRng) -> T,
    estimate_mean: impl Fn(&[T]) -> Option<Estimate>,
    expected_mean: f64,
    width: f64,
) {
    const TRIAL_COUNT: usize = 4000;
    let (mut random, mut covered_count, mut total_seed_count) = (StdRng::seed_from_u64(1), 0, 0);
    for _ in 0..TRIAL_COUNT {
        let (mut rule, mut samples, mut next_count) = (StoppingRule::default(), Vec::new(), Some(3));
        let mut interval = (0.0, f64::INFINITY);
        while let Some(seed_count) = next_count {
            samples.resize_with(seed_count as usize, || draw_sample(&mut random));
            interval = estimate_mean(&samples).unwrap().interval.unwrap();
            next_count = rule.select_seed_count(seed_count, (interval.1 - interval.0) / width, 100_000).unwrap();
        }
        assert!(interval.1 - interval.0 <= width);
        covered_count += usize::from((interval.0..=interval.1).contains(&expected_mean));
        total_seed_count += samples.len();
    }
    let coverage = covered_count as f64 / TRIAL_COUNT as f64;
    println!(
        "mean {expected_mean}, width {width}: coverage {coverage:.3} with {} seeds",
        total_seed_count / TRIAL_COUNT
    );
    assert!(coverage >= 0.936, "coverage {coverage} of {expected_mean} at the width {width}");
}

#[test]
fn final_interval_of_a_figure_covers_its_mean() {
    let draw_normal = |random: &mut StdRng| (0..12).map(|_| random.random::<f64>()).sum::<f64>();
    // These widths need 4, 10, 25 and 64 seeds on average.
    for width in [3.0, 1.43, 0.83, 0.5] {
        assert_final_coverage(draw_normal, |values| Estimate::from_values(values, 0.0..=12.0), 6.0, width);
    }
}

#[test]
fn final_interval_of_a_rate_covers_its_mean() {
    for (rate, seed_spread, width) in [(0.001, 0.0, 0.2), (0.004, 0.0, 0.3), (0.2, 0.5, 6.0)] {
        let draw_sample = |random: &mut StdRng| {
            let rate = rate * (1.0 + seed_spread * random.random_range(-1.0..1.0));
            RateSample::from_events(&Vec::from_iter((0..200).map(|_| random.random_bool(rate)))).unwrap()
        };
        assert_final_coverage(draw_sample, Estimate::from_independent_rates, 100.0 * rate, width);
    }
}

#[test]
fn width_beyond_the_seed_limit_is_refused() {
    let mut rule = StoppingRule::default();
    assert_eq!(rule.select_seed_count(3, 1000.0, 500).unwrap(), Some(14));
    assert!(rule.select_seed_count(14, 100.0, 500).unwrap_err().to_string().contains("more than 500 seeds"));
    assert_eq!(rule.select_seed_count(400, 1.1, 500).unwrap(), Some(500));
    assert_eq!(rule.select_seed_count(500, 0.99, 500).unwrap(), None);
}
