//! The files of a run directory across an early interrupt, and after an edit.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;

use nix::sys::signal::Signal;
use serde_json::Value;
use slotsim_recording::{Entry, SealedFile};
use slotsim_results::{SlotRow, convert_csv_to_parquet};
use slotsim_types::Digest;

use crate::cluster::{Workspace, assert_output, wait_until};
use crate::resume::read_files;

/// Applies `edit_manifest` to the manifest of the run `name`, and seals it as if another version had written it.
pub fn rewrite_sealed_manifest(workspace: &Workspace, name: &str, edit_manifest: impl FnOnce(&mut Value)) {
    let path = workspace.get_path(name).join("manifest.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    edit_manifest(&mut manifest);
    fs::write(path, manifest.to_string()).unwrap();
    manifest.as_object_mut().unwrap().remove("state");
    append_seal(workspace, name, "manifest.json", SealedFile::Document(manifest.to_string()));
}

fn append_seal(workspace: &Workspace, run_name: &str, file_name: &str, file: SealedFile) {
    let (seal, recording_path) =
        (BTreeMap::from([(file_name.into(), file)]), workspace.get_path(run_name).join("evidence.bin"));
    let body = snap::raw::Encoder::new().compress_vec(&borsh::to_vec(&Entry::Seal(seal)).unwrap()).unwrap();
    let prefix = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
    let mut recording = fs::File::options().append(true).open(recording_path).unwrap();
    recording.write_all(&[prefix.as_flattened(), &body].concat()).unwrap();
}

/// Gives the virtual run `out` the scenario and the recording of another seed, which stands for a build with other nodes.
pub fn replace_seed(workspace: &Workspace, seed: u64) {
    assert_output(
        &workspace.execute(&format!("run small.toml --engine virtual --set seed={seed} --output other")),
        0,
        "",
    );
    for name in ["scenario.toml", "evidence.bin"] {
        fs::copy(workspace.get_path("other").join(name), workspace.get_path("out").join(name)).unwrap();
    }
}

#[test]
fn live_run_that_is_interrupted_before_its_first_slot_resumes_to_readable_results() {
    let workspace = Workspace::new(3, "");
    let run = workspace.spawn("run small.toml --clock fast --output out");
    run.hold_clock_at(0);
    wait_until("a node answers", || workspace.fetch_json(0, "/v1/status").is_some());
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "");
    assert_eq!(workspace.assert_promises_hold(&workspace.execute("resume out")).len(), 3);
    workspace.assert_promises_hold(&workspace.execute("check out"));
}

#[test]
fn edited_inputs_of_a_virtual_run_are_refused_and_change_no_file() {
    let workspace = Workspace::new(12, "seed = 5");
    assert_output(&workspace.execute("run small.toml --engine virtual --output out"), 0, "");
    // This is what a kill after the final seal leaves.
    let read_text = |name: &str| fs::read_to_string(workspace.get_path("out").join(name)).unwrap();
    fs::write(workspace.get_path("out/manifest.json"), read_text("manifest.json").replace("complete", "incomplete"))
        .unwrap();
    for (name, text, expected) in [
        ("scenario.toml", read_text("scenario.toml").replace("slots = 12", "slots = 11"), "slots is 11, not 12"),
        ("manifest.json", read_text("manifest.json").replace("small.toml", "other.toml"), "scenario is"),
        ("inputs.bin", String::new(), "not the file with which the run started"),
    ] {
        let path = workspace.get_path("out").join(name);
        let original = fs::read(&path);
        fs::write(&path, text).unwrap();
        let files = read_files(&workspace.get_path("out"));
        for command in ["resume out", "fork out --slot 4 --output new", "explain out --slot 2"] {
            let output = workspace.execute(command);
            assert_output(&output, 2, &format!("{name} was changed"));
            assert_output(&output, 2, expected);
        }
        assert!(read_files(&workspace.get_path("out")) == files && !workspace.get_path("new").exists());
        original.map_or_else(|_| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
    }
    fs::write(workspace.get_path("out/scenario.toml"), read_text("scenario.toml") + "# A comment is no edit.\n")
        .unwrap();
    workspace.assert_promises_hold(&workspace.execute("resume out"));
}

/// Versions before 0.7.0 sealed the table as they read it back.
#[test]
fn check_reports_a_table_that_was_sealed_with_its_damage() {
    let workspace = Workspace::new(4, "");
    assert_output(&workspace.execute("run small.toml --engine virtual --output out"), 0, "");
    let path = workspace.get_path("out/slots.csv");
    let text = fs::read_to_string(&path).unwrap().replacen(",proven,", ",noop,", 1);
    fs::write(&path, &text).unwrap();
    convert_csv_to_parquet(&path, &path.with_extension("parquet"), SlotRow::COLUMNS).unwrap();
    let add_line = |digest, line: &str| Digest::compute("slotsim/seal", &(digest, Vec::from_iter(line.split(','))));
    append_seal(&workspace, "out", "slots.csv", SealedFile::Digest(text.lines().fold(Digest::default(), add_line)));
    assert_output(&workspace.execute("check out"), 1, "slots.csv differs from the recording");
}
