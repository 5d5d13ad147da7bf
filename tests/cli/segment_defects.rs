//! Defects of the planner, a node or a worker must not reach the results of a run in segments.

use std::process::{Output, Stdio};

use slotsim_results::PromiseStatus;

use crate::cluster::{Process, Workspace, assert_output};
use crate::segments::{RUN, assert_equals_virtual_run, list_first_slots, read_summary};

/// It changes the state of validator 3 at slot 16, and no block.
pub const NODE_DEFECT: &str = "nodes 8-15 faults=[{ kind = 'crash', validators = '3', slots = '15' }]";

/// `crates/live/segments/src/test_hooks.rs` describes `defect`.
pub fn spawn_with_defect(workspace: &Workspace, arguments: &str, defect: &str) -> Process {
    let mut command = workspace.create_command(arguments);
    workspace.spawn_command(command.env("SLOTSIM_SEGMENT_DEFECT", defect).stdout(Stdio::piped()).stderr(Stdio::piped()))
}

fn run_with_defect(workspace: &Workspace, defect: &str) -> Output {
    spawn_with_defect(workspace, RUN, defect).wait_for_output()
}

#[test]
fn plan_that_is_wrong_from_one_slot_on_changes_no_row() {
    let workspace = Workspace::new(28, "");
    let output = run_with_defect(&workspace, "plan faults=[{ kind = 'withhold-proof', slots = '11' }]");
    assert_output(&output, 0, "the plan differs from the nodes at slot 16");
    let counts = assert_equals_virtual_run(&workspace, &output);
    assert_eq!((counts.rejected_count, list_first_slots(&workspace, "accepted")), (2, vec![0, 8]));
}

#[test]
fn node_that_differs_at_a_boundary_costs_that_boundary() {
    let workspace = Workspace::new(28, "");
    let output = run_with_defect(&workspace, NODE_DEFECT);
    assert_output(&output, 0, "the plan differs from the nodes at slot 16");
    let counts = assert_equals_virtual_run(&workspace, &output);
    assert_eq!((counts.rejected_count, list_first_slots(&workspace, "accepted")), (1, vec![0, 8, 24]));
}

#[test]
fn shard_that_is_missing_twice_is_a_violation() {
    let workspace = Workspace::new(16, "");
    assert_output(&run_with_defect(&workspace, "shards 8-15 validator-2"), 1, "slots 8-15 run again");
    assert_eq!(read_summary(&workspace, "out").promises.availability.status, PromiseStatus::Violated);
    assert_eq!(list_first_slots(&workspace, "unanswered"), [8]);
}

#[test]
fn shard_that_fails_its_checksum_in_every_attempt_stops_the_run_without_a_violation() {
    let workspace = Workspace::new(4, "");
    let output = run_with_defect(&workspace, "checksums 0-6 validator-2");
    assert_output(&output, 3, "slots 0-6 fail on every worker: the disk has corrupted the shard of slot");
    assert_eq!(read_summary(&workspace, "out").promises.availability.violation_count, 0);
}

#[test]
fn result_of_another_task_is_refused_and_resume_repeats_only_the_missing_task() {
    let workspace = Workspace::new(12, "");
    let output = run_with_defect(&workspace, "slots 8-14 2");
    assert_output(
        &output,
        3,
        "slots 8-14 fail on every worker: its result is refused: it covers slots 0-1; expected slots 8-14",
    );
    assert_eq!(list_first_slots(&workspace, "failed"), [8; 5]);
    assert_eq!(assert_equals_virtual_run(&workspace, &workspace.execute("resume out")).repeated_count, 5);
}

#[test]
fn task_whose_guiding_run_differs_is_repeated_on_the_conservative_schedule() {
    let workspace = Workspace::new(12, "");
    let output =
        workspace.create_command(RUN).env("SLOTSIM_GUIDE_FAULT", "loss slots=10-11 amount=90%").output().unwrap();
    assert_output(&output, 0, "slots 8-14 need the conservative schedule");
    assert_equals_virtual_run(&workspace, &output);
    assert_eq!(read_summary(&workspace, "out").schedule_mismatch_count, 1);
}
