//! The figures of `nodes.csv`.

use crate::support::*;
use slotsim_results::*;
use slotsim_types::*;
use std::collections::BTreeMap;

fn read_node_rows(mut run: Run) -> Vec<BTreeMap<String, String>> {
    let parent = tempfile::tempdir().unwrap();
    let directory = RunDirectory::create(Some(parent.path()), "test", "virtual", "").unwrap();
    run.complete(Recorder::create(&directory, run.options.clone()).unwrap(), 1);
    csv::Reader::from_path(parent.path().join(NODES_CSV_FILE)).unwrap().deserialize().map(Result::unwrap).collect()
}

#[test]
fn first_row_has_a_number_in_each_numeric_column() {
    for (name, cell) in &read_node_rows(Run::new("pp"))[0] {
        let is_text = ["role", "region", "class", "host", "faults"].contains(&name.as_str());
        assert!(is_text || cell.parse::<f64>().is_ok(), "{name} is {cell:?}");
    }
}

#[test]
fn mean_arrival_times_are_not_rounded_and_may_be_negative() {
    let mut run = Run::new("pp");
    run.alter_events(|slot, node, event| {
        if let Event::ViewFrozen(view) = event {
            view.block_received_at = get_time(slot, 0).to_node_time(0) + if node == 0 { 1_100_000 } else { -700_000 };
        }
        true
    });
    let rows = read_node_rows(run);
    assert_eq!([&rows[0]["block_mean_ms"], &rows[1]["block_mean_ms"]], ["1.1", "-0.7"]);
}

#[test]
fn repeated_report_of_a_statement_counts_once() {
    let mut run = Run::new("pp");
    let statements =
        run.inputs.iter().filter(|(.., input)| matches!(input, crate::support::Input::Event(Event::Attested(_))));
    run.inputs.extend(Vec::from_iter(statements.cloned()));
    let (block_count, rows) = (run.disks.blocks.len().to_string(), read_node_rows(run));
    assert_eq!([&rows[0]["prevote_count"], &rows[0]["vote_count"]], [&block_count; 2]);
}

#[test]
fn counts_end_with_the_extra_slots() {
    let mut run = Run::with_scenario(10, "ppp", "extra_slots = 2", |_, _| {});
    // A clock that is ahead lets validator 0 prevote in slot 6 before that slot begins.
    run.inputs.iter_mut().find(|(time, ..)| *time == get_time(6, 30)).unwrap().0 = get_time(6, -1);
    let rows = read_node_rows(run);
    assert_eq!(rows[0]["prevote_count"], "5");
    assert_eq!([&rows[0]["vote_count"], &rows[0]["timely_view_count"], &rows[0]["saved_slot"]], ["5", "5", "10"]);
}
