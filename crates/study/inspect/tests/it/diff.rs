//! What `diff` reads beyond the scenario and the summary.

use serde_json::json;
use slotsim_inspect::compare_runs;
use slotsim_results::{RunDirectory, SLOTS_CSV_FILE};
use slotsim_scenario::{FaultChange, FaultCommand, Overrides, Scenario};
use slotsim_types::ProtocolTime;
use std::fs;
use tempfile::TempDir;

fn create_run() -> TempDir {
    let output = tempfile::tempdir().unwrap();
    let scenario = Scenario::load("quickstart", &Overrides::default(), &["view-merge"]).unwrap();
    let directory = RunDirectory::create(Some(output.path()), "quickstart", "virtual", &scenario.to_toml()).unwrap();
    slotsim_virtual::run(&scenario, &directory, Default::default()).unwrap();
    output
}

#[test]
fn fault_commands_are_settings() {
    let (baseline, run) = (create_run(), create_run());
    let compare_with_commands = |commands: &[FaultCommand]| {
        fs::write(run.path().join("plan.json"), json!({ "fault_commands": commands }).to_string()).unwrap();
        compare_runs([baseline.path(), run.path()]).unwrap()
    };
    assert!(compare_with_commands(&[]).contains("The settings are equal."));
    let change = FaultChange::parse_add("withhold-proof", &[]).unwrap();
    let text = compare_with_commands(&[FaultCommand { time: ProtocolTime::from_nanos(5), change }]);
    assert!(
        text.lines().any(|line| line.starts_with("(fault commands).0") && line.ends_with("withhold-proof")),
        "{text}"
    );
}

#[test]
fn truncated_table_is_an_error() {
    let run = create_run();
    fs::write(run.path().join(SLOTS_CSV_FILE), "").unwrap();
    assert!(format!("{:#}", compare_runs([run.path(); 2]).unwrap_err()).contains("has 0 rows; expected 22"));
}

/// Applies `edit` to the lines of `slots.csv` that follow its header.
fn edit_rows(run: &TempDir, edit: impl Fn(&mut [&str])) {
    let path = run.path().join(SLOTS_CSV_FILE);
    let text = fs::read_to_string(&path).unwrap();
    let mut lines: Vec<_> = text.lines().collect();
    edit(&mut lines[1..]);
    fs::write(path, lines.join("\r\n") + "\r\n").unwrap();
}

#[test]
fn row_order_is_no_difference() {
    let (baseline, run) = (create_run(), create_run());
    let expected = compare_runs([baseline.path(), run.path()]).unwrap();
    edit_rows(&run, |rows| rows.reverse());
    assert_eq!(compare_runs([baseline.path(), run.path()]).unwrap(), expected);
}

#[test]
fn duplicate_row_is_an_error() {
    let run = create_run();
    edit_rows(&run, |rows| rows[4] = rows[3]);
    let error = format!("{:#}", compare_runs([run.path(); 2]).unwrap_err());
    assert!(error.contains("expected slot 5, found slot 4"), "{error}");
}
