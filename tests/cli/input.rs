//! Invalid input and failed preflights exit with status 2 and start nothing.

use std::fs;
use std::process::{Command, Output};

use crate::cluster::{Workspace, assert_output, get_text};

fn execute_with_limit(workspace: &Workspace, limit: &str, arguments: &str) -> Output {
    let script = format!("ulimit {limit} && exec '{}' {arguments}", env!("CARGO_BIN_EXE_slotsim"));
    Command::new("sh").args(["-c", &script]).current_dir(workspace.get_path("")).output().unwrap()
}

#[test]
fn refuses_invalid_input() {
    let workspace = Workspace::new(5, "");
    for (arguments, expected_text) in [
        ("run quikstart", "did you mean `quickstart`"),
        ("run small.toml --set timing.slot=12", "timing.slot"),
        ("sweep small.toml --vary timing.slot=5s,12s", "--set timing.speedup=1"),
        ("search small.toml --minimize timing.slot=5s..12s --subject-to noop_percent<5", "--set timing.speedup=1"),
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

    let output = execute_with_limit(&workspace, "-n 100", "run small.toml --output out");
    assert_output(&output, 2, "open files per process: needs 265, has 100");
    assert!(!workspace.get_path("out").exists());
}

#[test]
fn run_fits_the_address_space_that_the_preflight_names() {
    let (workspace, arguments) = (Workspace::new(5, ""), "run small.toml --output out --clock fast");
    let output = execute_with_limit(&workspace, "-v 200000", arguments);
    assert_output(&output, 2, "has 204.8 MB; raise `ulimit -v`");
    let text = get_text(&output);
    let needed = text.split_once("address space per process: needs ").unwrap().1.split_once(',').unwrap().0;
    // The message rounds to a tenth of its unit.
    let limit_kib = needed.parse::<bytesize::ByteSize>().unwrap().as_u64() * 105 / 100 / 1024;
    workspace.assert_promises_hold(&execute_with_limit(&workspace, &format!("-v {limit_kib}"), arguments));
}

#[test]
fn real_backend_beyond_the_erasure_code_is_refused_before_the_run_starts() {
    let workspace = Workspace::new(2, "");
    for command in [
        "run small.toml --engine virtual --set virtual.real_backend=true",
        "run small.toml",
        "sweep small.toml --vary virtual.real_backend=false,true",
    ] {
        let output = workspace.execute(&format!("{command} --set validators.count=49154 --output out"));
        assert_output(&output, 2, "cannot rebuild a payload from 16385 of 49154 shards");
        assert!(!workspace.get_path("out").exists(), "{command}");
    }
}
