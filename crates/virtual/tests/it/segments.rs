//! A long run on many threads runs segments of slots in parallel, and equals a sequential run.

use slotsim_results::{RunDirectory, Summary};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{CheckpointSchedule, ENGINE_NAME, RunOptions, RunProgress, check, resume, run, run_in_memory};
use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering},
};

const THREAD_COUNT: usize = 8;

/// Returns `standard` with few nodes and small payloads.
fn load_scenario(slot_count: u64, assignments: &[&str]) -> Scenario {
    let sizes = ["validators.count=7", "builders.count=3", "payload.max_size=100kB"];
    let assignments = sizes.iter().chain(assignments).map(|assignment| assignment.to_string()).collect();
    Scenario::load("standard", &Overrides { assignments, slots: Some(slot_count), seed: None }, &["view-merge"])
        .unwrap()
}

fn create_options<'a>(thread_count: usize) -> RunOptions<'a> {
    RunOptions { thread_count: Some(thread_count), checkpoints: CheckpointSchedule::Periodic, ..Default::default() }
}

/// Returns the accepted and the rejected guesses.
fn get_segment_counts(summary: &Summary) -> [u64; 2] {
    ["accepted_segment_count", "rejected_segment_count"].map(|name| summary.engine_figures[name].as_u64().unwrap())
}

/// Returns the result of [`get_segment_counts`].
fn assert_sequential_results(scenario: &Scenario) -> [u64; 2] {
    let [expected, outcome] = [1, THREAD_COUNT].map(|thread_count| {
        run_in_memory(scenario, RunOptions { thread_count: Some(thread_count), ..Default::default() }).unwrap()
    });
    assert_eq!(outcome.summary.digest, expected.summary.digest);
    assert_eq!(outcome.summary.engine_figures["events_per_slot"], expected.summary.engine_figures["events_per_slot"]);
    assert_eq!(outcome.statuses, expected.statuses);
    get_segment_counts(&outcome.summary)
}

/// If few guesses are accepted, some field remembers the distant past. It must take part in [`slotsim_types::Expiry`].
#[test]
fn interrupted_and_resumed_segments_write_the_files_of_a_sequential_run() {
    let (parent, scenario) = (tempfile::tempdir().unwrap(), load_scenario(9600, &[]));
    let [sequential, parallel] = ["sequential", "parallel"].map(|name| {
        RunDirectory::create(Some(&parent.path().join(name)), "test", ENGINE_NAME, &scenario.to_toml()).unwrap()
    });
    let expected = run(&scenario, &sequential, create_options(1)).unwrap();

    let interrupt = AtomicBool::new(false);
    let on_progress = &mut |progress: RunProgress| interrupt.store(progress.slot.0 >= 1100, Ordering::Relaxed);
    let options =
        RunOptions { on_progress: Some(on_progress), interrupt: Some(&interrupt), ..create_options(THREAD_COUNT) };
    assert!(!run(&scenario, &parallel, options).unwrap().complete);

    let mut first_slot = u64::MAX;
    let on_progress = &mut |progress: RunProgress| first_slot = first_slot.min(progress.slot.0);
    let options = RunOptions { on_progress: Some(on_progress), ..create_options(THREAD_COUNT) };
    let summary = resume(&parallel, options).unwrap().summary;
    assert_eq!(first_slot, 1080 + 127, "expected the end of the segment after the checkpoint of slot 1080");
    let [accepted_count, rejected_count] = get_segment_counts(&summary);
    assert!(accepted_count >= 60 && rejected_count <= 2, "{accepted_count} accepted, {rejected_count} rejected");

    assert_eq!((summary.digest, &summary.promises), (expected.digest, &expected.promises));
    for name in ["slots.csv", "nodes.csv"] {
        let [actual, expected] = [&parallel, &sequential].map(|run| fs::read(run.get_path().join(name)).unwrap());
        assert!(actual == expected, "{name} differs");
    }
    assert_eq!(check(&parallel).unwrap().get_exit_status(), 0);
}

/// The forecast takes these blocks for no-ops, so a draft whose client retrieves one of their payloads has a wrong timing.
#[test]
#[ignore = "simulates 25,000 slots"]
fn segments_continue_after_a_wrong_guess() {
    let faults = "faults=[{kind='withhold-proof',probability='1%',release_at='40%'}]";
    let [accepted_count, rejected_count] = assert_sequential_results(&load_scenario(8400, &[faults]));
    assert!(accepted_count >= 40 && rejected_count >= 1, "{accepted_count} accepted, {rejected_count} rejected");
}

/// BBR keeps its estimates for as long as a connection is in use.
#[test]
#[ignore = "simulates 25,000 slots"]
fn run_whose_states_never_converge_soon_does_without_segments() {
    let counts = assert_sequential_results(&load_scenario(8400, &["network.congestion_control=bbr"]));
    // The first draft starts at time 0, and so is right.
    assert_eq!(counts, [1, 2]);
}

#[test]
fn interrupt_before_the_first_segment_leaves_a_run_that_resumes() {
    let budget = "economics.proving_budget={ mean = '70%', deviation = '1%' }";
    let (parent, scenario) = (tempfile::tempdir().unwrap(), load_scenario(9600, &[budget]));
    let directory = RunDirectory::create(Some(parent.path()), "test", ENGINE_NAME, &scenario.to_toml()).unwrap();
    let interrupt = AtomicBool::new(true);
    let create_options = || RunOptions { interrupt: Some(&interrupt), ..create_options(THREAD_COUNT) };
    assert_eq!(run(&scenario, &directory, create_options()).unwrap().get_exit_status(), 3);
    assert!(directory.read_rows().unwrap().is_empty());
    assert_eq!(resume(&directory, create_options()).unwrap().summary.get_exit_status(), 3);
}
