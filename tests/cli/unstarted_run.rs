//! `slotsim run` in the directory of a run that ended before it could be resumed.

use std::fs;

use crate::cluster::{Workspace, assert_output};

const COMMAND: &str = "run small.toml --engine virtual --output out";

/// `names` are separated by spaces. Each file but `lock` gets `contents`.
fn create_files(names: &str, contents: &str) -> Workspace {
    let workspace = Workspace::new(3, "");
    fs::create_dir(workspace.get_path("out")).unwrap();
    for name in names.split(' ') {
        fs::write(workspace.get_path("out").join(name), if name == "lock" { "" } else { contents }).unwrap();
    }
    workspace
}

#[test]
fn run_replaces_an_unstarted_run() {
    for names in [
        "lock scenario.toml manifest.json.tmp",
        "lock scenario.toml manifest.json bundle.json workload.csv latency.csv.tmp",
        "lock scenario.toml manifest.json launcher.json genesis.json bundle.json evidence.bin slots.csv plan.json.tmp",
    ] {
        let workspace = create_files(names, "header\n");
        assert_output(&workspace.execute(COMMAND), 0, "report.html");
        assert!(!workspace.get_path("out/bundle.json").exists());
    }
}

#[test]
fn run_keeps_results_and_files_of_the_user() {
    for (names, contents) in [
        ("scenario.toml", "slots = 3"),
        ("lock scenario.toml notes.txt", "text"),
        ("lock scenario.toml manifest.json plan.json", "{}"),
        ("lock scenario.toml manifest.json evidence.bin slots.csv", "header\n"),
        ("lock scenario.toml manifest.json bundle.json evidence.bin slots.csv", "header\nrow\n"),
    ] {
        let workspace = create_files(names, contents);
        assert_output(&workspace.execute(COMMAND), 2, "not empty");
        assert_eq!(fs::read_dir(workspace.get_path("out")).unwrap().count(), names.split(' ').count());
        assert_eq!(fs::read_to_string(workspace.get_path("out/scenario.toml")).unwrap(), contents);
    }
}

#[test]
fn run_keeps_a_run_that_is_starting() {
    let workspace = create_files("lock scenario.toml", "slots = 3");
    let _lock = slotsim_results::lock_directory(&workspace.get_path("out")).unwrap();
    assert_output(&workspace.execute(COMMAND), 2, "in use");
    assert_eq!(fs::read_to_string(workspace.get_path("out/scenario.toml")).unwrap(), "slots = 3");
}

#[test]
fn run_keeps_its_own_inputs() {
    for (arguments, name, contents) in [
        ("out/scenario.toml", "out/scenario.toml", "slots = 3\nvalidators.count = 4"),
        ("quickstart --set workload.file=out/workload.csv", "out/workload.csv", "proving_ms,payload_bytes\n1,1000"),
    ] {
        let workspace = create_files("lock scenario.toml bundle.json workload.csv", contents);
        assert_output(&workspace.execute(&format!("run {arguments} --engine virtual --output ./out")), 2, "not empty");
        assert_eq!(fs::read_to_string(workspace.get_path(name)).unwrap(), contents);
    }
}

#[test]
fn run_keeps_the_report_of_a_complete_run_without_data_files() {
    let workspace = Workspace::new(3, "");
    assert_output(&workspace.execute(COMMAND), 0, "report.html");
    for name in ["evidence.bin", "slots.csv", "slots.parquet", "nodes.csv", "summary.json"] {
        fs::remove_file(workspace.get_path("out").join(name)).unwrap();
    }
    assert_output(&workspace.execute(COMMAND), 2, "not empty");
}
