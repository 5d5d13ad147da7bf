//! Traces of messages.

use serde_json::Value;
use slotsim_results::{RunDirectory, SlotRow, TRACE_FILE};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{ENGINE_NAME, RunOptions};

/// Returns the rows and the trace of the quickstart scenario, which has every builder fault.
fn run_quickstart(assignments: &[&str], thread_count: usize) -> (Vec<SlotRow>, Vec<Value>) {
    let overrides =
        Overrides { assignments: assignments.iter().map(|&text| text.into()).collect(), ..Default::default() };
    let scenario = Scenario::load("quickstart", &overrides, &slotsim_core::voting::list_rule_names()).unwrap();
    let path = tempfile::tempdir().unwrap();
    let directory = RunDirectory::create(Some(path.path()), "quickstart", ENGINE_NAME, &scenario.to_toml()).unwrap();
    let options = RunOptions { thread_count: Some(thread_count), ..Default::default() };
    slotsim_virtual::run(&scenario, &directory, options).unwrap();
    let trace = std::fs::read_to_string(path.path().join(TRACE_FILE)).unwrap_or_default();
    (directory.read_rows().unwrap(), trace.lines().map(|line| serde_json::from_str(line).unwrap()).collect())
}

#[test]
fn tracing_changes_no_row_and_does_not_depend_on_the_thread_count() {
    let (rows, trace) = run_quickstart(&["trace={}"], 1);
    assert_eq!(run_quickstart(&[], 1), (rows.clone(), Vec::new()));
    assert!(run_quickstart(&["trace={}"], 3) == (rows, trace));
}

#[test]
fn trace_has_every_message_that_the_row_counts_and_the_winning_bid() {
    let (rows, trace) = run_quickstart(&["trace.slots=2"], 1);
    let list_messages = |event: &'static str, peer: &'static str| {
        trace.iter().filter(move |line| line["event"] == event && line[peer] != line["node"])
    };
    let sizes = list_messages("message_sent", "to").map(|line| line["byte_count"].as_u64());
    let sizes: Vec<u64> = sizes.flatten().collect();
    assert_eq!((sizes.len() as u64, sizes.iter().sum()), (rows[1].messages, rows[1].bytes));

    let block_id = serde_json::json!(rows[2].block_id);
    let is_winning_bid = |line: &&Value| line["kind"] == "bid" && line["block_id"] == block_id;
    let bid = list_messages("message_received", "from").find(is_winning_bid).unwrap();
    assert_eq!(bid["bid_value"].as_u64(), rows[2].bid_value);
    assert_eq!(bid["from"], 7 + rows[2].builder.unwrap());
}

#[test]
fn trace_has_the_messages_of_a_node_whose_clock_is_several_slots_ahead() {
    let faults = "faults=[{ kind = 'clock-offset', validators = '0', amount = '9s' }]";
    let trace = run_quickstart(&["trace.slots=2", faults], 1).1;
    let has_message = trace.iter().any(|line| line["node"] == 0 && line["event"] == "message_received");
    assert!(has_message, "the trace lacks the messages");
}
