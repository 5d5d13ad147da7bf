//! The link model against the runs on real networks in `real-networks/`, which `docs/concepts/calibration.md` describes.

use serde_json::Value;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};
use std::{fs, path::Path};

const WARM_UP_SLOT_COUNT: usize = 2;

/// Returns the medians over `rows` of the p50 and the p99 of the payload and of the proof, from their release.
fn compute_median_delays(rows: &[Value]) -> [f64; 4] {
    [("payload", "p50"), ("payload", "p99"), ("proof", "p50"), ("proof", "p99")].map(|(name, percentile)| {
        let get_time = |row: &Value, suffix| row[format!("{name}_{suffix}_ms")].as_f64();
        let get_delay = |row| Some(get_time(row, percentile)? - get_time(row, "release")?);
        compute_median(rows[WARM_UP_SLOT_COUNT..].iter().filter_map(get_delay).collect())
    })
}

/// Returns the rows of a `slots.csv` without quoted cells. A cell that is not a number becomes null.
fn read_numeric_rows(path: &Path) -> Vec<Value> {
    let text = fs::read_to_string(path).unwrap();
    let (header, body) = text.split_once('\n').unwrap();
    let parse_row = |line: &str| header.split(',').zip(line.split(',').map(|cell| cell.parse::<f64>().ok())).collect();
    body.lines().map(parse_row).collect()
}

fn compute_median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[(values.len() - 1) / 2].midpoint(values[values.len() / 2])
}

fn compute_relative_errors(directory: &Path) -> [f64; 4] {
    let assignments = ["network.transport=tcp", "network.time_scale=1", "network.uplink_buffer=50ms"];
    let overrides = Overrides { assignments: assignments.map(String::from).into(), ..Overrides::default() };
    let text = fs::read_to_string(directory.join("scenario.toml")).unwrap();
    let scenario = Scenario::parse("test", &text, &overrides, &slotsim_core::voting::list_rule_names()).unwrap();
    let modelled_rows = serde_json::to_value(run_in_memory(&scenario, RunOptions::default()).unwrap().rows).unwrap();
    let modelled = compute_median_delays(modelled_rows.as_array().unwrap());
    let real = compute_median_delays(&read_numeric_rows(&directory.join("slots.csv")));
    std::array::from_fn(|index| (modelled[index] / real[index] - 1.0).abs())
}

#[track_caller]
fn assert_calibrated(algorithm: &str) {
    let entries =
        fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/real-networks")).unwrap().map(Result::unwrap);
    let runs = entries.filter(|entry| entry.file_name().to_string_lossy().contains(algorithm));
    let errors: Vec<f64> = runs.flat_map(|entry| compute_relative_errors(&entry.path())).collect();
    assert_eq!(errors.len(), 36);
    assert!(errors.iter().filter(|&&error| error > 0.2).count() <= 4, "{errors:.2?}");
    assert!(compute_median(errors) < 0.1);
}

#[test]
#[ignore = "needs much CPU time"]
fn cubic_is_within_20_percent_in_32_of_36_figures() {
    assert_calibrated("cubic");
}

#[test]
#[ignore = "needs much CPU time"]
fn bbr_is_within_20_percent_in_32_of_36_figures() {
    assert_calibrated("bbr");
}
