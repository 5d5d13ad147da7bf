//! Invalid input and failed preflights exit with status 2 and start nothing.

use std::fs;
use std::process::Command;

use crate::cluster::{Workspace, assert_output, get_text};

#[test]
fn refuses_invalid_input() {
    let workspace = Workspace::new(5, "");
    for (arguments, expected_text) in [
        ("run quikstart", "did you mean `quickstart`"),
        ("run small.toml --set timing.slot=12", "timing.slot"),
        ("run small.toml --threads 0", "--threads"),
        ("run small.toml --engine virtual --hosts localhost", "--hosts needs --engine live"),
        ("check missing", "missing"),
        ("resume missing", "missing"),
        ("fault missing crsh", "did you mean `crash`"),
    ] {
        assert_output(&workspace.execute(arguments), 2, expected_text);
    }
    assert!(!workspace.get_path("runs").exists());
}

#[test]
fn never_overwrites_a_directory() {
    let workspace = Workspace::new(5, "");
    fs::create_dir(workspace.get_path("out")).unwrap();
    fs::write(workspace.get_path("out/notes.txt"), "text").unwrap();
    assert_output(&workspace.spawn_run().wait_for_output(), 2, "not empty");
    assert_eq!(fs::read_dir(workspace.get_path("out")).unwrap().count(), 1);
}

#[test]
fn preflight_names_each_unmet_limit_and_the_value_needed() {
    let workspace = Workspace::new(5, "");
    let oversized_run =
        "run max-payload --output out --slots 10000000 --set validators.count=10000 --set timing.slot=100ms";
    let output = workspace.execute(&format!("{oversized_run} --clock wall"));
    assert_output(&output, 2, "cores: needs ");
    assert_output(&output, 2, "disk: needs ");
    let output = workspace.execute(oversized_run);
    assert_output(&output, 2, "disk: needs ");
    assert!(!get_text(&output).contains("cores: needs "));

    let script = format!("ulimit -n 100 && exec '{}' run small.toml --output out", env!("CARGO_BIN_EXE_slotsim"));
    let output = Command::new("sh").args(["-c", &script]).current_dir(workspace.get_path("")).output().unwrap();
    assert_output(&output, 2, "open files per process: needs 265, has 100");
    assert!(!workspace.get_path("out").exists());
}
