//! A fork from a checkpoint equals a run of the fork's scenario, whichever random faults it removes or adds.

use slotsim_fuzz::generate_case;
use slotsim_results::RunDirectory;
use slotsim_scenario::{FileCache, Overrides, Scenario};
use slotsim_types::{Slot, derive_index};
use slotsim_virtual::{CheckpointSchedule, ENGINE_NAME, RunOptions, fork, run, run_in_memory};

const SEEDS: std::ops::Range<u64> = 0..8;

fn compare_fork(seed: u64, source_faults: &str, fork_faults: &str) {
    let (rules, parent) = (slotsim_core::voting::list_rule_names(), tempfile::tempdir().unwrap());
    let create_directory = |name, scenario: &Scenario| {
        RunDirectory::create(Some(&parent.path().join(name)), name, ENGINE_NAME, &scenario.to_toml()).unwrap()
    };
    let overrides = Overrides { assignments: vec![source_faults.into()], ..Default::default() };
    let scenario = Scenario::parse("case", &generate_case(seed), &overrides, &rules).unwrap();
    let slot = Slot(1 + derive_index(seed, "fork-slot", &[], scenario.get_slot_count() as usize) as u64);
    let (source, checkpoints) =
        (create_directory("source", &scenario), CheckpointSchedule::Slots(vec![slot - 12, slot - 3, slot - 1]));
    run(&scenario, &source, RunOptions { thread_count: Some(3), checkpoints, ..Default::default() }).unwrap();

    let scenario = scenario.fork_at(slot.0, &[fork_faults.into()], &rules, &FileCache::default()).unwrap();
    let output = create_directory("fork", &scenario);
    let summary = fork(&source, slot, &output, RunOptions::default()).unwrap();
    let expected = run_in_memory(&scenario, RunOptions::default()).unwrap().summary;
    assert_eq!((summary.digest, summary.promises), (expected.digest, expected.promises), "seed {seed}, slot {slot}");
}

#[test]
#[ignore = "needs much CPU time"]
fn fork_from_checkpoint_equals_replay_under_random_faults() {
    for seed in SEEDS {
        let case: toml::Table = generate_case(seed).parse().unwrap();
        let faults = format!("faults={}", case["faults"]);
        compare_fork(seed, &faults, "faults=[]");
        compare_fork(seed, "faults=[]", &faults);
    }
}
