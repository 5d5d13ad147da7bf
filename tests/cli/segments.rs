//! `slotsim run --segments` without failures.

use std::collections::BTreeMap;
use std::fs;
use std::process::Output;

use slotsim_fuzz::{find_count_difference, find_sequential_difference, list_processes};
use slotsim_results::{RunDirectory, SegmentCounts, Summary};

use crate::cluster::{Workspace, assert_output, get_text, wait_until};
use crate::engine_agreement::NODE_FAULTS;

pub const RUN: &str = "run small.toml --output out --segments --segment-slots 8";

pub fn read_summary(workspace: &Workspace, name: &str) -> Summary {
    RunDirectory::open(&workspace.get_path(name)).unwrap().read_summary().unwrap()
}

/// Returns the cells of each row of `segments.csv` by column.
pub fn read_attempts(workspace: &Workspace) -> Vec<BTreeMap<String, String>> {
    let reader = csv::Reader::from_path(workspace.get_path("out/segments.csv"));
    reader.into_iter().flat_map(csv::Reader::into_deserialize).map(Result::unwrap).collect()
}

/// Returns the first slot of each attempt that has `outcome`, in order of slot.
pub fn list_first_slots(workspace: &Workspace, outcome: &str) -> Vec<u64> {
    let attempts = read_attempts(workspace).into_iter().filter(|attempt| attempt["outcome"] == outcome);
    let mut slots = Vec::from_iter(attempts.map(|attempt| attempt["first_slot"].parse().unwrap()));
    slots.sort();
    slots
}

/// Returns the processes of `slotsim SUBCOMMAND` that have their files in the workspace. Nodes are forks of `node-template`.
pub fn list_pids(workspace: &Workspace, subcommand: &str) -> Vec<i32> {
    list_processes(&workspace.get_path("").canonicalize().unwrap(), subcommand)
}

pub fn wait_until_workers_are_gone(workspace: &Workspace, directory: &str) {
    wait_until("the workers have ended and removed their files", || {
        ["worker", "node-template"].iter().all(|subcommand| list_pids(workspace, subcommand).is_empty())
            && fs::read_dir(workspace.get_path(directory)).into_iter().flatten().next().is_none()
    });
}

/// Asserts that the run in `out` has the results of a virtual run, and has left no temporary file.
#[track_caller]
pub fn assert_equals_virtual_run(workspace: &Workspace, output: &Output) -> SegmentCounts {
    let summary = read_summary(workspace, "out");
    assert_output(output, 0, "segments");
    assert_output(&workspace.execute("run small.toml --output virtual --engine virtual"), 0, "");
    let expected = read_summary(workspace, "virtual");
    assert_eq!((summary.complete, summary.model_digest), (true, expected.model_digest), "{}", get_text(output));
    let sequential_summary = workspace.get_path("sequential").exists().then(|| read_summary(workspace, "sequential"));
    assert_eq!(find_count_difference(&expected, sequential_summary.as_ref(), &summary), None);
    assert!(!workspace.get_path("out/segments").exists() && !workspace.get_path("out/worker.json").exists());
    summary.segments.unwrap()
}

#[test]
fn segments_give_the_rows_ids_and_roots_of_a_sequential_run_with_the_same_keys() {
    let workspace = Workspace::new(40, NODE_FAULTS);
    assert_output(&workspace.execute("run small.toml --output sequential --clock fast"), 0, "");
    let output = workspace.execute(&format!("{RUN} --keys-from sequential"));
    let rows = workspace.assert_promises_hold(&output);
    let sequential_rows = RunDirectory::open(&workspace.get_path("sequential")).unwrap().read_rows().unwrap();
    assert!(rows.iter().any(|row| row.block_id.is_some()));
    assert_eq!(find_sequential_difference(&sequential_rows, &rows), None);
    let counts = assert_equals_virtual_run(&workspace, &output);
    assert!(counts.accepted_count >= 5 && (counts.rejected_count, counts.repeated_count) == (0, 0), "{counts:?}");
    assert_eq!(list_first_slots(&workspace, "accepted").len() as u64, counts.accepted_count);
    assert_eq!(
        ["out", "sequential"].map(|name| read_summary(&workspace, name).mode.unwrap()),
        ["segments", "sequential"]
    );
    for attempt in read_attempts(&workspace) {
        let read_number = |name: &str| attempt[name].parse::<f64>().unwrap();
        assert!(
            ["queued_at_s", "started_at_s", "ended_at_s", "checked_at_s"].map(read_number).is_sorted(),
            "{attempt:?}"
        );
        assert!(read_number("start_s") > 0.0 && read_number("user_cpu_s") > 0.0, "{attempt:?}");
    }

    for (arguments, expected_text) in [
        ("check out", "deleted its stores"),
        ("report out", "report.html"),
        ("explain out --slot 20", "slot 20"),
        ("fork out --slot 20 --output fork", "proven"),
        ("diff out sequential", ""),
        ("resume out", "already complete"),
    ] {
        assert_output(&workspace.execute(arguments), 0, expected_text);
    }
}

#[test]
fn options_that_conflict_with_segments_are_refused_before_any_file_exists() {
    let workspace = Workspace::new(8, "");
    for (options, expected_text) in [
        ("--segments --clock paced", "implies --clock fast"),
        ("--segments --clock wall", "implies --clock fast"),
        ("--segments --engine virtual", "needs --engine live"),
        ("--segments --schedule guided", "cannot be used with"),
        ("--segments --checkpoint-interval 1s", "cannot be used with"),
        ("--segments --segment-slots 0", "--segment-slots"),
        ("--segment-slots 8", "--segments"),
        ("--segments --hosts 127.0.0.1 --launcher false --first-port 0", "invalid value '0' for '--first-port"),
    ] {
        assert_output(&workspace.execute(&format!("run small.toml --output out {options}")), 2, expected_text);
        assert!(!workspace.get_path("out").exists(), "{options}");
    }
}

#[test]
fn coordinator_serves_accepted_records_and_refuses_what_needs_a_sequential_run() {
    let workspace = Workspace::new(16, "");
    let run = workspace.spawn(RUN);
    workspace.wait_for_saved_slot(0, 5);
    for path in ["/v1/slots/5", "/v1/slots/5/proof", "/v1/slots/5/certificate", "/v1/genesis"] {
        assert!(workspace.fetch_json(0, path).is_some(), "{path}");
    }
    let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent();
    let get_url = |path| format!("{}{path}", workspace.read_endpoints()[0].url);
    for response in
        [agent.get(get_url("/v1/slots/5/payload")).call(), agent.post(get_url("/v1/transactions")).send("{}")]
    {
        let mut response = response.unwrap();
        assert_eq!(response.status(), 501);
        assert!(response.body_mut().read_to_string().unwrap().contains("need a sequential run"));
    }
    drop(agent);
    assert_output(&workspace.execute("fault out crash --validators 0"), 2, "need a sequential run");
    let record = workspace.fetch_json(0, "/v1/slots/5").unwrap();
    let rows = workspace.assert_promises_hold(&run.wait_for_output());
    assert_eq!(record["post_state"], serde_json::json!(rows[4].post_state));
}

/// Runs in segments of 8 slots, and requires the virtual run's results, no repetition and three quarters of the boundaries.
fn assert_short_segments_agree(workspace: &Workspace, arguments: &str) {
    let [output, virtual_output] = [("out", "--segments --segment-slots 8"), ("virtual", "--engine virtual")]
        .map(|(name, options)| workspace.execute(&format!("run {arguments} --output {name} {options}")));
    let text = format!("{arguments}: {}", get_text(&output));
    assert_eq!(output.status.code(), virtual_output.status.code(), "{text}");
    let [summary, expected] = ["out", "virtual"].map(|name| read_summary(workspace, name));
    assert_eq!(
        (summary.model_digest, find_count_difference(&expected, None, &summary)),
        (expected.model_digest, None),
        "{text}"
    );
    let counts = summary.segments.unwrap();
    assert_eq!((counts.rejected_count, counts.repeated_count), (0, 0), "{text}");
    assert!(4 * counts.skipped_boundary_count <= summary.slot_count / 8, "{text}");
}

#[test]
#[ignore = "needs much CPU time"]
fn every_built_in_scenario_runs_in_short_segments() {
    let names = String::from_utf8(Workspace::new(1, "").execute("scenarios").stdout).unwrap();
    for name in names.lines().filter_map(|line| line.split_whitespace().next()) {
        let options =
            if name == "quickstart" { "" } else { "--slots 20 --set validators.count=10 --set builders.count=3" };
        assert_short_segments_agree(&Workspace::new(1, ""), &format!("{name} {options}"));
    }
}

/// Boundaries fall inside a run of no-ops, a partition, an outage and a repair. The last faults reach before their segments.
#[test]
#[ignore = "needs much CPU time"]
fn boundaries_inside_long_faults_hold() {
    let faults = "faults = [
        { kind = 'withhold-proof', slots = '5-11' },
        { kind = 'partition', groups = [{ validators = '0-2' }], slots = '14-18' },
        { kind = 'crash', validators = '0-1', builders = '1', slots = '22-26' },
        { kind = 'crash', validators = '2', slots = '38', disk = 'empty' },
        { kind = 'bandwidth', validators = '2', slots = '39-42', downlink = '100kbit/s' },
        { kind = 'crash', validators = '3', slots = '49', disk = 'stale' },
        { kind = 'crash', validators = '4', slots = '57', disk = 'corrupt' },
    ]";
    assert_short_segments_agree(&Workspace::new(68, faults), "small.toml");
}

#[test]
#[ignore = "needs much CPU time"]
fn every_kind_of_fault_runs_across_a_boundary() {
    let faults = [
        "'slow-builder'",
        "'prover-killer'",
        "'prover-outage'",
        "'vanish'",
        "'withhold-payload'",
        "'withhold-proof'",
        "'withhold-shards'",
        "'split-view'",
        "'invalid-proof'",
        "'replay-proof'",
        "'bad-encoding'",
        "'omit-proof'",
        "'withhold-snapshot', builders = '0'",
        "'false-snapshot', builders = '0'",
        "'equivocate', validators = '0'",
        "'false-observation', validators = '0'",
        "'false-sync', validators = '0'",
        "'invalid-signature', validators = '0'",
        "'late-proposer', validators = '0', amount = '20%'",
        "'no-forward', validators = '0'",
        "'choose-winner', builders = '0'",
        "'withhold-block', validators = '0', builders = '0'",
        "'secret-proof', validators = '0', builders = '0'",
        "'withhold-certificate', validators = '0'",
        "'replay-messages', validators = '0'",
        "'fork', validators = '0'",
        "'crash', validators = '1'",
        "'pause', validators = '2'",
        "'clock-offset', validators = '1', amount = '30ms'",
        "'clock-drift', validators = '2', amount = '5ms'",
        "'bandwidth', validators = '1', uplink = '1Mbit/s'",
        "'disk-full', validators = '2'",
        "'slow-disk', validators = '1', amount = '40ms'",
        "'partition', groups = [{ validators = '0-2' }]",
        "'delay', amount = '20ms'",
        "'loss', amount = '5%'",
    ];
    let entries = (1..)
        .zip(faults)
        .map(|(index, fault)| format!("{{ kind = {fault}, slots = '{}-{}' }}", 8 * index - 3, 8 * index + 1));
    let workspace =
        Workspace::new(8 * faults.len() as u64 + 12, &format!("faults = [{}]", Vec::from_iter(entries).join(",")));
    assert_short_segments_agree(&workspace, "small.toml");
}
