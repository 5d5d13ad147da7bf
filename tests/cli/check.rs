//! `check` passes on intact results, and fails on missing or tampered ones.

use std::fs;
use std::process::Output;

use serde_json::Value;

use crate::cluster::{Workspace, assert_output, get_text};
use crate::compatibility::extract_run;

/// Runs `check` while the file `name` of the run has the bytes that `change_bytes` returns.
fn check_with_change(workspace: &Workspace, name: &str, change_bytes: impl Fn(&[u8]) -> Vec<u8>) -> Output {
    let path = workspace.get_path(&format!("out/{name}"));
    let bytes = fs::read(&path).unwrap();
    let changed_bytes = change_bytes(&bytes);
    assert!(changed_bytes != bytes, "{name} is unchanged");
    fs::write(&path, changed_bytes).unwrap();
    let output = workspace.execute("check out");
    fs::write(&path, bytes).unwrap();
    output
}

fn check_with_replacement(workspace: &Workspace, name: &str, old: &str, new: &str) -> Output {
    check_with_change(workspace, name, |bytes| String::from_utf8_lossy(bytes).replacen(old, new, 1).into_bytes())
}

/// Runs `check` while the files or directories `names` of the run are absent.
fn check_without(workspace: &Workspace, names: &[impl AsRef<str>]) -> Output {
    let get_paths = |(index, name): (usize, &_)| {
        let name: &str = AsRef::as_ref(name);
        (workspace.get_path(&format!("out/{name}")), workspace.get_path(&format!("removed-{index}")))
    };
    let paths: Vec<_> = names.iter().enumerate().map(get_paths).collect();
    paths.iter().for_each(|(path, removed_path)| fs::rename(path, removed_path).unwrap());
    let output = workspace.execute("check out");
    paths.iter().for_each(|(path, removed_path)| fs::rename(removed_path, path).unwrap());
    output
}

/// Returns the JSON pointer of every number and boolean in `value`, and in the first item of each of its lists.
fn list_leaves(value: &Value, pointer: &str) -> Vec<String> {
    match value {
        Value::Object(fields) => {
            fields.iter().flat_map(|(key, field)| list_leaves(field, &format!("{pointer}/{key}"))).collect()
        }
        Value::Array(items) => items.first().map_or(Vec::new(), |item| list_leaves(item, &format!("{pointer}/0"))),
        Value::Number(_) | Value::Bool(_) => vec![pointer.to_owned()],
        _ => Vec::new(),
    }
}

/// Asserts that a change of any figure in the summary fails the check, except those whose pointer starts with one of
/// `noted_prefixes`, which it must name in a note.
fn assert_every_figure_is_checked(workspace: &Workspace, noted_prefixes: &[&str]) {
    let summary: Value = serde_json::from_slice(&fs::read(workspace.get_path("out/summary.json")).unwrap()).unwrap();
    let pointers = list_leaves(&summary, "");
    assert!(pointers.iter().any(|pointer| pointer == "/time_to_save_ms/p99"));
    for pointer in pointers.iter().filter(|pointer| *pointer != "/format_version") {
        let mut changed = summary.clone();
        let leaf = changed.pointer_mut(pointer).unwrap();
        *leaf = leaf.as_bool().map_or_else(|| (leaf.as_f64().unwrap() as i64 + 1).into(), |value| (!value).into());
        let output = check_with_change(workspace, "summary.json", |_| changed.to_string().into_bytes());
        match noted_prefixes.iter().find(|prefix| pointer[1..].starts_with(**prefix)) {
            Some(field) => assert_output(&output, 0, field),
            None => assert_output(&output, 1, &format!("{} is", pointer[1..].replace('/', "."))),
        }
    }
}

fn assert_result_files_are_checked(workspace: &Workspace) {
    let output = check_with_replacement(workspace, "slots.csv", ",proven,", ",noop,");
    assert_output(&output, 1, "slots.csv differs");
    let output = check_with_replacement(workspace, "slots.csv", ",timely,", ",split-view,");
    assert_output(&output, 1, "differs");
    let deadline = r#"observation_deadline = "75%""#;
    let output = check_with_replacement(workspace, "scenario.toml", deadline, &deadline.replace("75", "80"));
    assert_output(&output, 1, "timing.observation_deadline is");
    let output = check_with_replacement(workspace, "manifest.json", "\"complete\"", "\"incomplete\"");
    assert_output(&output, 3, "manifest.json says incomplete");
    for name in ["evidence.bin", "slots.csv", "slots.parquet", "summary.json"] {
        assert_output(&check_with_change(workspace, name, |bytes| bytes[..bytes.len() / 2].to_vec()), 3, "incomplete");
        assert_output(&check_without(workspace, &[name]), 3, name);
    }
    assert_output(&check_without(workspace, &["scenario.toml"]), 3, "scenario.toml");
    workspace.assert_promises_hold(&workspace.execute("check out"));
}

fn assert_stores_are_checked(workspace: &Workspace, validator_count: usize) {
    let list_files = |name: &str| -> Vec<_> {
        (0..validator_count).map(|index| format!("nodes/validator-{index}/data/{name}-0000000000")).collect()
    };
    assert_output(&check_without(workspace, &list_files("chain")), 3, "validator 0 lacks blocks");
    assert_output(&check_without(workspace, &["nodes/validator-1"]), 3, "validator 1 lacks a shard");
    assert_output(&check_without(workspace, &["nodes/builder-0"]), 3, "builder 0 lacks blocks");
    assert_output(&check_without(workspace, &list_files("shards")[..1]), 3, "validator 0 lacks a shard");
    let flip_last_byte = |bytes: &[u8]| [&bytes[..bytes.len() - 1], &[!bytes[bytes.len() - 1]]].concat();
    assert_output(&check_with_change(workspace, &list_files("chain")[0], flip_last_byte), 3, "lacks blocks");
    let directories: Vec<_> = (1..validator_count).map(|index| format!("nodes/validator-{index}")).collect();
    assert_output(&check_without(workspace, &directories), 1, "payload lost: 1 shards remained after the run");
}

#[test]
fn notices_changes_to_a_live_run() {
    let workspace = Workspace::new(8, "");
    workspace.assert_promises_hold(&workspace.spawn_run().wait_for_output());
    let output = workspace.execute("check out");
    workspace.assert_promises_hold(&output);
    assert!(!get_text(&output).contains("note"), "{}", get_text(&output));
    assert_result_files_are_checked(&workspace);
    assert_stores_are_checked(&workspace, 7);
}

#[test]
fn notices_changes_to_a_virtual_run_and_ignores_their_layout() {
    let workspace = Workspace::new(8, "[trace]\nslots = '2'");
    workspace.assert_promises_hold(&workspace.execute("run small.toml --engine virtual --output out"));
    assert_output(&workspace.execute("check out"), 0, "payloads were not audited again");
    assert_result_files_are_checked(&workspace);
    assert_every_figure_is_checked(&workspace, &[]);
    let output = check_with_replacement(&workspace, "scenario.toml", "extra_slots = ", "extra_slots = 1");
    assert_output(&output, 1, "extra_slots is");
    let output = check_with_replacement(&workspace, "manifest.json", "small.toml", "standard");
    assert_output(&output, 1, "manifest.json differs");
    assert_output(&check_with_replacement(&workspace, "trace.jsonl", "attested", "saved"), 3, "trace.jsonl");
    let output = check_with_change(&workspace, "evidence.bin", |bytes| bytes[..bytes.len() - 1].to_vec());
    assert_output(&output, 3, "ends before its seal");

    assert_output(&workspace.execute("run small.toml --engine virtual --output other --seed 2"), 0, "");
    let other_table = fs::read(workspace.get_path("other/slots.parquet")).unwrap();
    assert_output(&check_with_change(&workspace, "slots.parquet", |_| other_table.clone()), 1, "slots.parquet differs");

    for name in ["scenario.toml", "manifest.json", "summary.json", "slots.csv"] {
        let convert_line_ends = |bytes: &[u8]| String::from_utf8_lossy(bytes).replace('\n', "\r\n").into_bytes();
        workspace.assert_promises_hold(&check_with_change(&workspace, name, convert_line_ends));
    }
}

#[test]
fn run_and_check_name_the_faults_that_fewer_slots_drop() {
    let workspace = Workspace::new(20, "[[faults]]\nkind = 'crash'\nvalidators = '0-0'\nslots = '15-16'");
    let output = workspace.execute("run small.toml --engine virtual --output out --slots 8");
    assert_output(&output, 0, "warning: --slots drops crash in slots 15-16");
    assert_output(&workspace.execute("check out"), 0, "--slots dropped crash in slots 15-16");
    assert_eq!(workspace.open_run().read_summary().unwrap().dropped_faults, ["crash in slots 15-16"]);
}

#[test]
fn notices_changes_to_runs_without_a_seal() {
    let workspace = extract_run("0.2.0", "virtual-finished");
    assert_output(&workspace.execute("check out"), 0, "this run has no seal");
    assert_result_files_are_checked(&workspace);
    assert_every_figure_is_checked(&workspace, &["finality_stalls"]);

    let workspace = extract_run("0.2.0", "live-finished");
    assert_result_files_are_checked(&workspace);
    assert_stores_are_checked(&workspace, 4);
}
