//! `explain`, `diff` and `nodes.csv`.

use std::collections::HashMap;
use std::fs;

use crate::changed_files::{replace_seed, rewrite_sealed_manifest};
use crate::cluster::{Workspace, assert_output, get_text};

const WITHHELD_PROOF: &str = "faults = [{ kind = 'withhold-proof', slots = '3', recipients = '1' }]";

/// Asserts that the command succeeds and prints each of `expected_texts`, whatever the widths of its columns.
#[track_caller]
fn assert_texts(workspace: &Workspace, arguments: &str, expected_texts: &[&str]) {
    let output = workspace.execute(arguments);
    assert_output(&output, 0, "");
    let text = get_text(&output).split_whitespace().collect::<Vec<_>>().join(" ");
    for expected in expected_texts {
        assert!(text.contains(expected), "expected `{expected}` in: {}", get_text(&output));
    }
}

fn read_nodes(workspace: &Workspace) -> Vec<HashMap<String, String>> {
    csv::Reader::from_path(workspace.get_path("out/nodes.csv")).unwrap().deserialize().map(Result::unwrap).collect()
}

#[test]
fn explain_and_nodes_csv_describe_a_fault_on_both_engines() {
    for (options, host) in [("--engine virtual", ""), ("--clock fast --set trace.slots=2-4", "localhost")] {
        let faults =
            "faults = [{ kind = 'withhold-proof', slots = '3' }, { kind = 'crash', slots = '6', validators = '5' }]";
        let workspace = Workspace::new(14, faults);
        let rows =
            workspace.assert_promises_hold(&workspace.execute(&format!("run small.toml --output out {options}")));
        let (builder, proposer, bid_value) = (rows[2].builder.unwrap(), rows[2].proposer, rows[2].bid_value.unwrap());
        let expected_texts = [
            "Slot 3: noop (proof-missing) The builder sent no proof.",
            "3 view frozen (late, no proof) 7 validators 7",
            "4 block (parent no-op)",
            &format!("{bid_value} gwei, chosen builder {builder} validator {proposer}"),
            "Messages and events of validator 2",
            &format!("3 shard builder {builder} validator 2"),
        ];
        assert_texts(&workspace, "explain out --slot 3 --node validator-2", &expected_texts);
        assert_output(&workspace.execute("check out"), 0, "");

        let nodes = read_nodes(&workspace);
        let list_cells = |name: &str| nodes.iter().map(|node| node[name].as_str()).collect::<Vec<_>>();
        let mut expected_faults = [""; 9];
        (expected_faults[5], expected_faults[7 + builder as usize]) = ("crash", "withhold-proof");
        assert_eq!(list_cells("faults"), expected_faults);
        assert_eq!(list_cells("role"), [&["validator"; 7][..], &["builder"; 2]].concat());
        assert_eq!(list_cells("host"), [host; 9]);
        assert_eq!(list_cells("restart_count").concat(), "000001000");
        assert_eq!(list_cells("noop_count")[7 + builder as usize], "1");
        let compute_sum = |name| list_cells(name).iter().map(|cell| cell.parse::<u64>().unwrap()).sum::<u64>();
        let summary = workspace.open_run().read_summary().unwrap();
        assert_eq!(compute_sum("proven_count"), 2 * summary.slots.outcomes.proven);
        // The nodes' totals also cover slot 0 and the extra slots.
        let row_bytes = summary.slots.traffic.bytes;
        assert!((row_bytes..2 * row_bytes).contains(&compute_sum("sent_bytes")));
    }
}

#[test]
fn nodes_csv_keeps_a_name_as_text_and_is_sealed() {
    let network = "network.regions = [{ name = '=1+1, \"x\"', share = '100%' }]\nnetwork.round_trip_times = [['2ms']]";
    let workspace = Workspace::new(3, network);
    workspace.assert_promises_hold(&workspace.execute("run small.toml --engine virtual --output out"));
    assert_eq!(read_nodes(&workspace)[0]["region"], "'=1+1, \"x\"");
    let path = workspace.get_path("out/nodes.csv");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("builder", "validator")).unwrap();
    assert_output(&workspace.execute("check out"), 3, "nodes.csv");
}

#[test]
fn explain_covers_the_first_and_the_last_slot_and_rejects_others() {
    let workspace = Workspace::new(3, WITHHELD_PROOF);
    workspace.assert_promises_hold(&workspace.execute("run small.toml --engine virtual --output out"));
    assert_texts(&workspace, "explain out --slot 1 --node 8", &["gwei, chosen", "Messages and events of builder 1"]);
    assert_texts(
        &workspace,
        "explain out --slot 3 --node 1",
        &["Path of the proof to validator 1", "4 vote certificate"],
    );
    for (arguments, expected) in [
        ("out --slot 4", "rows for 3 slots"),
        ("out --slot 0", "--slot 0 has no row"),
        ("out --slot 1 --node builder-2", "builder-0 to builder-1"),
        (". --slot 1", "manifest.json"),
    ] {
        assert_output(&workspace.execute(&format!("explain {arguments}")), 2, expected);
    }
}

#[test]
fn explain_shows_no_messages_of_a_different_replay_or_an_untraced_live_run_of_an_earlier_version() {
    let workspace = Workspace::new(3, "seed = 5");
    workspace.assert_promises_hold(&workspace.execute("run small.toml --engine virtual --output out"));
    replace_seed(&workspace, 6);
    assert_output(&workspace.execute("run small.toml --clock fast --output live"), 0, "");
    rewrite_sealed_manifest(&workspace, "live", |manifest| manifest["program_version"] = "0.5.0".into());
    for (directory, expected) in [("out", "replays slot 2 differently"), ("live", "--set trace.slots=1-3")] {
        let output = workspace.execute(&format!("explain {directory} --slot 2"));
        assert_output(&output, 3, expected);
        assert!(get_text(&output).contains("Slot 2: proven") && !get_text(&output).contains("Timeline"));
    }
}

#[test]
fn traced_live_run_has_the_arrivals_of_the_virtual_run() {
    let workspace = Workspace::new(4, "trace = {}\nfaults = [{ kind = 'split-view', slots = '2' }]");
    let [expected, found] = [("virtual", "--engine virtual"), ("live", "--clock fast")].map(|(name, option)| {
        assert_output(&workspace.execute(&format!("run small.toml {option} --output {name}")), 0, "");
        assert_output(&workspace.execute(&format!("explain {name} --slot 2")), 0, "arrivals.parquet");
        ["csv", "parquet"]
            .map(|extension| fs::read(workspace.get_path(&format!("{name}/arrivals.{extension}"))).unwrap())
    });
    assert!(found == expected);
}

#[test]
fn diff_lists_the_settings_metrics_and_slots_that_differ() {
    let workspace = Workspace::new(10, "");
    for options in ["a", "b", "c --set faults=[{kind='withhold-proof',slots='3-4,8'}]", "d --slots 5"] {
        assert_output(&workspace.execute(&format!("run small.toml --engine virtual --output {options}")), 0, "");
    }
    assert_texts(
        &workspace,
        "diff a b",
        &["settings are equal", "metrics are equal", "Every column is equal in the 10 slots"],
    );
    let expected_texts = [
        "faults.0.kind - withhold-proof",
        "noop_percent 0 30 +30.00 [",
        "proven (timely) noop (proof-missing) 3 3-4, 8",
    ];
    assert_texts(&workspace, "diff a c", &expected_texts);
    assert_texts(&workspace, "diff a d", &["slots 10 5", "outcomes are equal in the 5 slots"]);
    fs::remove_file(workspace.get_path("b/summary.json")).unwrap();
    assert_output(&workspace.execute("diff a b"), 2, "b has not ended");
}

#[test]
fn diff_and_explain_use_the_data_file_that_each_run_had() {
    let workspace = Workspace::new(4, "workload = { file = 'blocks.csv', order = 'sequence' }");
    for (directory, proving_ms) in [("a", 1000), ("b", 10_000)] {
        fs::write(
            workspace.get_path("blocks.csv"),
            format!("proving_ms,payload_bytes\n1000,5000\n{proving_ms},5000\n"),
        )
        .unwrap();
        assert_output(&workspace.execute(&format!("run small.toml --engine virtual --output {directory}")), 0, "");
    }
    fs::remove_file(workspace.get_path("blocks.csv")).unwrap();
    assert_texts(&workspace, "diff a b", &["workload.table.csv 3 lines, hash", "noop (proof-late) 2 2, 4"]);
    assert_texts(&workspace, "explain b --slot 2", &["2 proof overdue builder"]);
}

/// Returns the transit time in a line of the listing of validator 0, if it has a message between two nodes.
fn parse_transit_time(line: &str) -> Option<f64> {
    let cells: Vec<&str> = line.split_whitespace().collect();
    let is_loopback = cells.ends_with(&["validator", "0", "validator", "0"]);
    let [sent_ms, received_ms] = [0, 1].map(|index| cells.get(index)?.parse::<f64>().ok());
    let is_message = cells.iter().filter(|cell| ["validator", "builder"].contains(cell)).count() == 2;
    (is_message && !is_loopback).then_some(received_ms? - sent_ms?)
}

#[test]
fn explain_shows_no_transit_time_below_the_delay_of_repeated_messages() {
    let workspace = Workspace::new(30, "faults = [{ kind = 'delay', amount = '1200ms', slots = '1-20' }]");
    workspace.execute("run small.toml --output out --engine virtual");
    let output = workspace.execute("explain out --slot 10 --node 0");
    assert_output(&output, 0, "");
    let text = get_text(&output);
    let listing = text.split_once("Messages and events of").unwrap().1;
    let transit_times: Vec<f64> = listing.lines().filter_map(parse_transit_time).collect();
    assert!(!transit_times.is_empty() && transit_times.iter().all(|&time_ms| time_ms >= 1200.0), "{listing}");
}

#[test]
fn explain_pairs_no_receipt_of_a_message_from_before_its_slots() {
    let workspace = Workspace::new(24, "");
    let scenario = "slots = 24\nvalidators.count = 10\nbuilders.count = 2\n\
                    faults = [{ kind = 'delay', amount = '3700ms', slots = '1-20' }]";
    fs::write(workspace.get_path("delay.toml"), scenario).unwrap();
    assert_output(&workspace.execute("run delay.toml --output out --engine virtual"), 0, "");
    for slot in 5..=8 {
        let output = workspace.execute(&format!("explain out --slot {slot} --node 0"));
        assert_output(&output, 0, "");
        let text = get_text(&output);
        let listing = text.split_once("Messages and events of").unwrap().1;
        assert!(listing.contains("observation (late)"), "{listing}");
        // The delay exceeds the three listed slots, so no message has both of its ends in them.
        assert_eq!(listing.lines().find_map(parse_transit_time), None, "{listing}");
    }
}

#[test]
fn explain_lists_transit_times_long_after_a_clock_offset() {
    let fault = "faults = [{ kind = 'clock-offset', validators = '3', amount = '1500ms', slots = '2-3' }]";
    let workspace = Workspace::new(30, fault);
    assert_output(&workspace.execute("run small.toml --output out --engine virtual"), 0, "");
    let text = get_text(&workspace.execute("explain out --slot 25 --node 0"));
    let listing = text.split_once("Messages and events of").unwrap().1;
    assert!(listing.lines().any(|line| line.contains("block") && parse_transit_time(line).is_some()), "{listing}");
}
