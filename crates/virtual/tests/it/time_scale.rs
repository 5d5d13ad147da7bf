//! A run with 1.2 s slots is the run with 12 s slots, divided by ten.

use serde_json::Value;
use slotsim_scenario::{BUILTIN_SCENARIOS, Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

const MAX_SLOT_COUNT: u64 = 110;

/// Exact times are rounded to 1 us in a row.
const TIME_TOLERANCE_MS: f64 = 0.002;

/// Percentiles of arrivals come from a histogram, in which rounding can move a sample to the adjacent bin.
const BIN_WIDTH_MS: f64 = 0.5;
const HISTOGRAM_SUFFIXES: [&str; 6] = ["_p10_ms", "_p50_ms", "_p90_ms", "_p99_ms", "_max_ms", "_delay_ms"];

const SEED_COUNT: u64 = 8;

fn parse_scenario(text: &str, slot: &str, seed: u64) -> Scenario {
    let parse_with_slots = |slots| {
        let assignments = ["validators.count=16".into(), "builders.count=4".into(), format!("timing.slot={slot}")];
        let overrides = Overrides { assignments: assignments.into(), slots, seed: Some(seed) };
        Scenario::parse("test", text, &overrides, &slotsim_core::voting::list_rule_names()).unwrap()
    };
    parse_with_slots(Some(parse_with_slots(None).get_slot_count().min(MAX_SLOT_COUNT)))
}

fn list_rows(scenario: &Scenario) -> Vec<Value> {
    let rows = run_in_memory(scenario, RunOptions::default()).unwrap().rows;
    assert_eq!(rows.len() as u64, scenario.get_slot_count());
    rows.iter().map(|row| serde_json::to_value(row).unwrap()).collect()
}

/// Describes the first cell of `slots.csv` in which the 1.2 s run is not the 12 s run divided by ten.
fn find_difference(text: &str, seed: u64) -> Option<String> {
    let [short_rows, long_rows] = ["1.2s", "12s"].map(|slot| list_rows(&parse_scenario(text, slot, seed)));
    for (short_row, long_row) in short_rows.iter().zip(long_rows) {
        for (column, short_value) in short_row.as_object().unwrap() {
            let long_value = &long_row[column];
            let is_equivalent = match short_value.as_f64().zip(long_value.as_f64()) {
                Some((short_time, long_time)) if column.ends_with("_ms") => {
                    let is_binned = HISTOGRAM_SUFFIXES.iter().any(|suffix| column.ends_with(suffix));
                    let tolerance = TIME_TOLERANCE_MS + if is_binned { BIN_WIDTH_MS } else { 0.0 };
                    (short_time - long_time / 10.0).abs() <= tolerance
                }
                // A block's hash covers its proving cost in nanoseconds.
                _ if column.ends_with("block_id") => short_value.is_null() == long_value.is_null(),
                _ => short_value == long_value,
            };
            if !is_equivalent {
                let slot = &short_row["slot"];
                return Some(format!("slot {slot}, {column}: {short_value} at 1.2 s, {long_value} at 12 s"));
            }
        }
    }
    None
}

#[track_caller]
fn assert_rows_follow_the_slot(name: &str, text: &str) {
    let differences: Vec<_> = (1..=SEED_COUNT).filter_map(|seed| Some((seed, find_difference(text, seed)?))).collect();
    assert_eq!(differences, [], "{name}");
}

#[test]
fn each_explicit_key_makes_the_runs_differ() {
    for text in
        ["network.time_scale = 10", "virtual.work_time_factor = 1", "prover.cost = '1ms'", "timing.clock_skew = '2ms'"]
    {
        assert!(find_difference(&format!("slots = 3\n{text}"), 1).is_some(), "{text}");
    }
}

#[test]
fn defaults_follow_the_slot() {
    assert_rows_follow_the_slot("defaults", "");
}

#[test]
#[ignore = "needs much CPU time"]
fn builtin_scenarios_follow_the_slot() {
    for builtin in BUILTIN_SCENARIOS {
        assert_rows_follow_the_slot(builtin.name, builtin.text);
    }
}

#[test]
#[ignore = "needs much CPU time"]
fn other_modes_and_faults_follow_the_slot() {
    for text in [
        "protocol.availability = 'sampling'",
        "slots = 20\npayload.size = '300kB'\nnetwork.gossip = 'announced'",
        "slots = 20\nnetwork.gossip = 'announced'",
        "slots = 20\nnetwork = { gossip = 'whole', transport = 'tcp-warm', packet_loss = '1%' }",
        "timing.observation_deadline = '98%'\nfaults = [{ kind = 'split-view', slots = 2, every = 4 }]",
        "faults = [{ kind = 'crash', validators = '0-1', slots = '40-41', disk = 'stale' },
                   { kind = 'crash', validators = '2-3', slots = '60-61', disk = 'corrupt' },
                   { kind = 'clock-offset', validators = 4, slots = '10-12', amount = '-3s/12s' },
                   { kind = 'slow-disk', validators = 5, slots = '20-22', amount = '5%' },
                   { kind = 'loss', slots = '30-32', amount = '5%' }]",
    ] {
        assert_rows_follow_the_slot(text, text);
    }
}
