//! The scenarios and the directories that earlier versions wrote still open. `tests/fixtures/create.sh` made them.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::{fs, io};

use base64::prelude::{BASE64_STANDARD, Engine};
use flate2::read::GzDecoder;
use slotsim_history::{CheckOptions, check_history, read_history};
use slotsim_node::PortReservation;
use slotsim_results::{RowOutcome, RunDirectory, RunState, SlotRow, Summary, compute_percentiles, read_save_times};

use crate::cluster::{Workspace, assert_output, assert_run_is_checked, get_text, reserve_cores};
use crate::hosts::write_launcher;

const VERSIONS: [&str; 7] = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"];

fn get_fixture_path(version: &str, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(version).join(name)
}

/// Returns a workspace whose `out` is the directory `name` of `version`.
pub fn extract_run(version: &str, name: &str) -> Workspace {
    let workspace = Workspace::new(1, "");
    let mut command = Command::new("tar");
    command.args(["--extract", "--no-same-owner", "--file"]).arg(get_fixture_path(version, &format!("{name}.tar.xz")));
    assert!(command.current_dir(workspace.get_path("")).status().unwrap().success());
    workspace
}

#[track_caller]
fn assert_report_is_written(workspace: &Workspace, directory: &str) {
    assert_output(&workspace.execute(&format!("report {directory}")), 0, "report.html");
    assert!(fs::metadata(workspace.get_path(&format!("{directory}/report.html"))).unwrap().len() > 0);
}

/// Asserts that `check` and `report` open an interrupted run, and returns its rows.
#[track_caller]
fn check_interrupted_run(workspace: &Workspace, directory: &str) -> Vec<SlotRow> {
    assert_output(&workspace.execute(&format!("check {directory}")), 3, "the run was interrupted");
    assert_report_is_written(workspace, directory);
    let run = RunDirectory::open(&workspace.get_path(directory)).unwrap();
    assert_eq!(run.read_manifest().unwrap().state, RunState::Incomplete);
    let rows = run.read_rows().unwrap();
    assert!(rows.iter().any(|row| row.outcome == RowOutcome::Proven));
    rows
}

#[test]
fn scenario_still_runs() {
    for version in VERSIONS {
        let workspace = Workspace::new(1, "");
        fs::copy(get_fixture_path(version, "scenario.toml"), workspace.get_path("old.toml")).unwrap();
        let rows = workspace.assert_promises_hold(&workspace.execute("run old.toml --engine virtual --output out"));
        assert_eq!((rows[1].outcome, rows[2].down_validator_count), (RowOutcome::Noop, 1));
    }
}

#[test]
fn finished_runs_keep_their_verdicts_and_results() {
    for version in VERSIONS {
        for name in ["virtual-finished", "virtual-overloaded", "live-finished"] {
            let workspace = extract_run(version, name);
            let read_results = || {
                ["slots.csv", "summary.json", "evidence.bin"]
                    .map(|name| fs::read(workspace.get_path(&format!("out/{name}"))).unwrap())
            };
            let expected_results = read_results();
            let output = workspace.execute("check out");
            // A retrieval failed on full link queues, which these versions excused.
            if matches!((version, name), ("0.1.0" | "0.2.0", "virtual-overloaded")) {
                assert_output(&output, 1, "failed to return the payload");
                assert_report_is_written(&workspace, "out");
                continue;
            }
            workspace.assert_promises_hold(&output);
            // Only a live run has stores, from which `check` rebuilds the payloads.
            assert_eq!(get_text(&output).contains("payloads read again"), name == "live-finished", "{name}");
            assert!(!get_text(&output).contains("excused retrievals"), "{name}");
            assert_report_is_written(&workspace, "out");
            workspace.assert_promises_hold(&workspace.execute("resume out"));
            assert!(read_results() == expected_results, "{name}");
        }
    }
}

#[test]
fn save_times_of_the_slots_add_up_to_the_summary() {
    for version in VERSIONS {
        let workspace = extract_run(version, "live-finished");
        let histograms = read_save_times(&workspace.open_run()).unwrap();
        let mut bins: Vec<_> =
            histograms.into_values().flatten().map(|(time, count)| (time, u64::from(count))).collect();
        bins.sort_by(|first, second| first.0.total_cmp(&second.0));
        let expected = workspace.open_run().read_summary().unwrap().time_to_save_ms.unwrap();
        let found = compute_percentiles(bins.into_iter()).unwrap();
        assert_eq!(
            (found.count, [found.p50, found.p99, found.max].map(Some)),
            (expected.count, [expected.p50, expected.p99, expected.max])
        );
    }
}

/// Resumes the run `live-interrupted` of `version` in `workspace`, and returns whether it proves a block after slot 14.
fn resume_live_run(workspace: &Workspace, version: &str, assert_verdict: impl Fn(&Output) -> Vec<SlotRow>) -> bool {
    let earlier_rows = check_interrupted_run(workspace, "out");
    let rows = assert_verdict(&workspace.execute("resume out"));
    for (row, earlier_row) in rows[..earlier_rows.len()].iter().zip(earlier_rows) {
        // Since 0.3.0, `proof_delay_ms` excludes the hosts' delay, and an empty slot has a `loss_cause`.
        assert_eq!(row.proof_delay_ms.is_some(), earlier_row.proof_delay_ms.is_some());
        assert!(row.proof_delay_ms <= earlier_row.proof_delay_ms);
        assert_eq!(row.loss_cause.is_some(), row.outcome == RowOutcome::Empty);
        assert_eq!(row.block_received_count > 0, earlier_row.block_p50_ms.is_some());
        let earlier_row = SlotRow { block_received_count: row.block_received_count, ..earlier_row };
        assert_eq!(*row, SlotRow { proof_delay_ms: row.proof_delay_ms, loss_cause: row.loss_cause, ..earlier_row });
    }
    let manifest = workspace.open_run().read_manifest().unwrap();
    assert_eq!((manifest.build_id.is_some(), manifest.resume_build_ids.len()), (version >= "0.3.0", 1));
    assert_verdict(&workspace.execute("check out"));
    rows[14..].iter().any(|row| row.outcome == RowOutcome::Proven)
}

#[test]
#[ignore = "needs many processes"]
fn interrupted_live_run_continues_from_its_node_data() {
    for version in &VERSIONS[2..] {
        let workspace = extract_run(version, "live-interrupted");
        assert!(resume_live_run(&workspace, version, |output| workspace.assert_promises_hold_after_outage(output)));
    }
    // These versions had only the wall clock. On the paced clock, no outcome depends on the load of the machine.
    for version in &VERSIONS[..2] {
        let workspace = extract_run(version, "live-interrupted");
        let path = workspace.get_path("out/plan.json");
        fs::write(&path, fs::read_to_string(&path).unwrap().replacen('{', r#"{"clock": "paced","#, 1)).unwrap();
        // The fixture of 0.1.0 has overloaded slots up to slot 6.
        let may_be_invalid = |summary: &Summary| {
            summary.slots.marked_slots.slot_count > 0
                && summary.host_overloaded_slots.last_range.is_none_or(|(_, slot)| slot <= 6)
        };
        assert!(resume_live_run(&workspace, version, |output| assert_run_is_checked(
            &workspace.open_run(),
            output,
            may_be_invalid
        )));
    }
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn interrupted_run_on_the_wall_clock_proves_a_block_unless_every_slot_is_overloaded() {
    let _lock = reserve_cores();
    for version in &VERSIONS[..2] {
        let workspace = extract_run(version, "live-interrupted");
        let has_proven_block =
            resume_live_run(&workspace, version, |output| workspace.assert_promises_hold_after_outage(output));
        let ranges = workspace.open_run().read_summary().unwrap().host_overloaded_slots.ranges;
        // A proven block needs the bids of the previous slot, and the block of the next one.
        let is_overloaded = |slot| ranges.iter().any(|&(first, last)| (first - 1..=last + 1).contains(&slot));
        assert!(has_proven_block || (15..=20).all(is_overloaded), "{version}: overloaded slots {ranges:?}");
    }
}

#[test]
#[ignore = "runs in real time"]
fn interrupted_run_with_retention_continues_from_its_snapshot() {
    for version in &VERSIONS[2..] {
        let workspace = extract_run(version, "live-retention");
        let earlier_rows = check_interrupted_run(&workspace, "out");
        // The only builder must retrieve the state from the validators' snapshot shards.
        fs::remove_dir_all(workspace.get_path("out/nodes/builder-0/data")).unwrap();
        let rows = workspace.assert_promises_hold_after_outage(&workspace.execute("resume out"));
        assert!(rows.iter().zip(&earlier_rows).all(|(row, earlier_row)| row.outcome == earlier_row.outcome));
        assert!(rows[40..].iter().any(|row| row.outcome == RowOutcome::Proven));
        workspace.assert_promises_hold_after_outage(&workspace.execute("check out"));
    }
}

#[test]
#[ignore = "needs many processes"]
fn interrupted_run_on_two_hosts_continues_at_other_addresses() {
    for version in &VERSIONS[2..] {
        let workspace = extract_run(version, "hosts-interrupted");
        let earlier_rows = check_interrupted_run(&workspace, "out");
        let ports = PortReservation::reserve(Ipv4Addr::LOCALHOST.into(), 5).unwrap();
        let options = format!("--hosts 127.0.0.3,127.0.0.4 --first-port {}", ports.get_addresses()[0].peer.port());
        write_launcher(&workspace, "[ $i -lt 2 ] || exit");
        let rows = workspace.assert_promises_hold_after_outage(
            &workspace.execute(&format!("resume out {options} --launcher ./launch")),
        );
        assert!(rows.iter().zip(&earlier_rows).all(|(row, earlier_row)| row.block_id == earlier_row.block_id));
        assert!(rows[14..].iter().any(|row| row.outcome == RowOutcome::Proven));
        let output = workspace.execute("check out");
        workspace.assert_promises_hold_after_outage(&output);
        assert!(get_text(&output).contains("payloads read again"));
    }
}

#[test]
fn interrupted_virtual_run_finishes_and_loses_no_row() {
    for version in VERSIONS {
        // Another proving cost stands for nodes that behave differently, whether or not today's nodes do.
        // Since 0.3.0 the recording seals the scenario, so that edit is a violation.
        for is_changed in [false, true].into_iter().filter(|&is_changed| !is_changed || version < "0.3.0") {
            let workspace = extract_run(version, "virtual-interrupted");
            let earlier_rows = check_interrupted_run(&workspace, "out");
            if is_changed {
                let path = workspace.get_path("out/scenario.toml");
                fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"10ms\"", "\"20ms\"")).unwrap();
            }
            let output = workspace.execute("resume out");
            let rows = workspace.assert_promises_hold(&output);
            workspace.assert_promises_hold(&workspace.execute("check out"));
            if rows.starts_with(&earlier_rows) {
                assert!(!is_changed && !workspace.get_path("out/earlier-results-1").exists());
            } else {
                assert_output(&output, 0, "The earlier results are unchanged in out/earlier-results-1");
                assert_eq!(check_interrupted_run(&workspace, "out/earlier-results-1"), earlier_rows);
            }
        }
    }
}

#[test]
fn sweep_still_has_a_report() {
    for version in &VERSIONS[1..] {
        let workspace = extract_run(version, "sweep");
        let read_file = |name: &str| fs::read(workspace.get_path("out").join(name)).unwrap();
        let stored_table = read_file("runs.parquet");
        assert_report_is_written(&workspace, "out");
        assert_eq!(read_file("runs.parquet"), stored_table);
        assert!(String::from_utf8(read_file("differences.csv")).unwrap().contains(",noop_percent,"));
    }
}

#[test]
fn client_history_keeps_its_verdict() {
    for version in &VERSIONS[1..] {
        let history = read_history(&extract_run(version, "history").get_path("out/history.jsonl")).unwrap();
        assert_eq!(check_history(&history, &CheckOptions::default()).unwrap().get_exit_status(), 0);
    }
}

#[test]
fn finished_run_on_two_hosts_keeps_its_verdict() {
    for version in &VERSIONS[3..] {
        let workspace = extract_run(version, "hosts-finished");
        let output = workspace.execute("check out");
        workspace.assert_promises_hold(&output);
        assert!(get_text(&output).contains("payloads read again"));
        assert_report_is_written(&workspace, "out");
    }
}

#[test]
fn report_keeps_a_stored_explanation() {
    for version in &VERSIONS[3..] {
        let workspace = extract_run(version, "virtual-explained");
        assert_report_is_written(&workspace, "out");
        let page = fs::read_to_string(workspace.get_path("out/report.html")).unwrap();
        // In base64, gzip data starts with `H4sI`.
        let data =
            BASE64_STANDARD.decode(page.split(['>', '<', '"']).find(|text| text.starts_with("H4sI")).unwrap()).unwrap();
        assert!(io::read_to_string(GzDecoder::new(&*data)).unwrap().contains("25688822 gwei, chosen"));
    }
}

#[test]
fn scenario_that_a_search_found_still_runs() {
    for version in &VERSIONS[3..] {
        let workspace = extract_run(version, "search");
        fs::rename(workspace.get_path("out"), workspace.get_path("search")).unwrap();
        workspace.assert_promises_hold(&workspace.execute("run search/scenario.toml --engine virtual --output out"));
    }
}

#[test]
fn check_keeps_the_exercised_options_of_proofs_without_cost() {
    let workspace = extract_run("0.6.0", "virtual-zero-cost-proofs");
    let rows = workspace.open_run().read_rows().unwrap();
    let exercised_count = rows.iter().filter(|row| row.option_exercised == Some(true)).count();
    assert!(exercised_count > 0);
    assert_output(&workspace.execute("check out"), 0, &format!("exercised in {exercised_count} of "));
}
