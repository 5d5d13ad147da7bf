//! A run that continues from a saved state equals one that does not.

use crate::common::{create_faulty_scenario, create_scenario, format_fault};
use slotsim_results::{RunDirectory, Summary};
use slotsim_scenario::{FileCache, Scenario, TraceFilter};
use slotsim_types::{NodeId, Slot};
use slotsim_virtual::{
    CheckpointSchedule, ENGINE_NAME, RunOptions, RunProgress, check, fork, replay_with_trace, resume, run,
    run_in_memory,
};
use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering},
};

const TRACE: &str = "[trace]\nvalidators = \"9\"";

struct TestRun {
    directory: RunDirectory,
    _parent: tempfile::TempDir,
}

impl TestRun {
    fn new(scenario: &Scenario) -> TestRun {
        let parent = tempfile::tempdir().unwrap();
        let directory = RunDirectory::create(Some(parent.path()), "test", ENGINE_NAME, &scenario.to_toml()).unwrap();
        TestRun { directory, _parent: parent }
    }

    fn run_until(scenario: &Scenario, last_slot: u64) -> TestRun {
        let test_run = TestRun::new(scenario);
        drive_until(3, last_slot, |options| run(scenario, &test_run.directory, options));
        test_run
    }

    /// Returns the first slot that was simulated.
    fn resume_until(&self, last_slot: u64) -> u64 {
        drive_until(1, last_slot, |options| resume(&self.directory, options))
    }

    fn read_file(&self, name: &str) -> Option<Vec<u8>> {
        fs::read(self.directory.get_path().join(name)).ok()
    }

    fn edit_file(&self, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = self.read_file(name).unwrap();
        edit(&mut bytes);
        fs::write(self.directory.get_path().join(name), bytes).unwrap();
    }

    #[track_caller]
    fn assert_equal_results(&self, expected: &TestRun) {
        for name in ["slots.csv", "slots.parquet", "nodes.csv", "trace.jsonl", "arrivals.csv"] {
            assert!(self.read_file(name) == expected.read_file(name), "{name} differs");
        }
        let read_summary = |run: &TestRun| {
            let summary = run.directory.read_summary().unwrap();
            Summary { wall_seconds: 0.0, cpu_seconds_per_slot: 0.0, engine_figures: Default::default(), ..summary }
        };
        assert_eq!(read_summary(self), read_summary(expected));
        let summary = check(&self.directory).unwrap();
        assert_eq!(summary.get_exit_status(), 0, "{summary}");
    }
}

/// Calls `start` with a checkpoint every 10 slots and an interrupt after `last_slot`. Returns the first slot that it simulated.
fn drive_until<T>(
    thread_count: usize,
    last_slot: u64,
    start: impl FnOnce(RunOptions) -> slotsim_virtual::Result<T>,
) -> u64 {
    let (interrupt, mut first_slot) = (AtomicBool::new(false), u64::MAX);
    let mut on_progress = |progress: RunProgress| {
        first_slot = first_slot.min(progress.slot.0);
        interrupt.store(progress.slot.0 >= last_slot, Ordering::Relaxed);
    };
    let options = RunOptions {
        thread_count: Some(thread_count),
        on_progress: Some(&mut on_progress),
        interrupt: Some(&interrupt),
        checkpoints: CheckpointSchedule::Slots([10, 20, 30, 40].map(Slot).into()),
        ..Default::default()
    };
    start(options).unwrap();
    first_slot
}

#[test]
fn run_that_reloads_its_state_in_every_slot_has_equal_results() {
    let real_backend = format!(
        "[virtual]\nreal_backend = true\n{}",
        format_fault("crash", "2-3", "validators = \"0\"\ndisk = \"empty\"")
    );
    for scenario in [
        create_faulty_scenario(1, ""),
        create_faulty_scenario(4, "[network]\ngossip = \"whole\"\npacket_loss = \"1%\""),
        create_scenario(2, 4, &real_backend).truncate_slots(6, &["view-merge"]).unwrap(),
    ] {
        let run_with = |thread_count, checkpoints| {
            let options = RunOptions { thread_count: Some(thread_count), checkpoints, ..Default::default() };
            let outcome = run_in_memory(&scenario, options).unwrap();
            let event_count = outcome.summary.engine_figures["events_per_slot"].clone();
            (outcome.summary.digest, outcome.summary.promises, event_count, outcome.statuses, outcome.rows)
        };
        let expected = run_with(1, CheckpointSchedule::Never);
        for thread_count in [1, 4] {
            assert_eq!(run_with(thread_count, CheckpointSchedule::Slots((1..50).map(Slot).collect())), expected);
        }
    }
}

#[test]
fn resume_continues_from_latest_checkpoint_at_another_thread_count() {
    let scenario = create_faulty_scenario(2, TRACE);
    let resumed = TestRun::run_until(&scenario, 17);
    assert_eq!([12, 33, u64::MAX].map(|last_slot| resumed.resume_until(last_slot)), [10, 10, 30]);
    resumed.assert_equal_results(&TestRun::run_until(&scenario, u64::MAX));
}

#[test]
fn interrupt_during_a_pilot_stops_it_and_changes_no_result() {
    let text = "slots = 12\nvalidators.count = 200\nbuilders.count = 3\npayload.size = '1kB'\nprover.cost = '890ms'";
    let scenario = Scenario::parse("test", text, &Default::default(), &["view-merge"]).unwrap();
    let resumed = TestRun::new(&scenario);
    let interrupt_pilot = |start: &dyn Fn(RunOptions) -> slotsim_virtual::Result<Summary>| {
        let interrupt = AtomicBool::new(false);
        start(RunOptions {
            on_long_pilot: Some(&mut |_| assert!(!interrupt.swap(true, Ordering::Relaxed))),
            interrupt: Some(&interrupt),
            checkpoints: CheckpointSchedule::Slots([Slot(1)].into()),
            ..Default::default()
        })
    };
    assert!(!interrupt_pilot(&|options| run(&scenario, &resumed.directory, options)).unwrap().complete);
    assert_eq!(resumed.resume_until(11), 0);
    let result = interrupt_pilot(&|options| Ok(resume(&resumed.directory, options)?.summary));
    assert!(matches!(result, Err(slotsim_virtual::Error::Interrupted)), "{result:?}");
    assert_eq!(resumed.resume_until(u64::MAX), 10);
    resumed.assert_equal_results(&TestRun::run_until(&scenario, u64::MAX));
}

#[test]
fn resume_skips_checkpoints_that_are_damaged_or_foreign_or_lack_their_files() {
    let scenario = create_scenario(3, 10, TRACE);
    let (expected, other) =
        (TestRun::run_until(&scenario, u64::MAX), TestRun::run_until(&create_scenario(4, 10, TRACE), 25));
    let flip_bit = |bytes: &mut Vec<u8>| bytes[500] ^= 1;
    let truncate_file = |bytes: &mut Vec<u8>| bytes.truncate(bytes.len() / 2);
    let copy_other = |bytes: &mut Vec<u8>| *bytes = other.read_file("checkpoints/slot-20.bin").unwrap();
    for (name, edit, first_slot) in [
        ("checkpoints/slot-20.bin", &flip_bit as &dyn Fn(&mut Vec<u8>), 10),
        ("checkpoints/slot-20.bin", &copy_other, 10),
        ("evidence.bin", &truncate_file, 10),
        ("slots.csv", &truncate_file, 10),
        ("trace.jsonl", &truncate_file, 10),
        ("evidence.bin", &flip_bit, 0),
    ] {
        let resumed = TestRun::run_until(&scenario, 25);
        resumed.edit_file(name, edit);
        assert_eq!(resumed.resume_until(u64::MAX), first_slot, "{name}");
        resumed.assert_equal_results(&expected);
    }
}

#[test]
fn interrupted_replay_continues_from_its_own_checkpoints() {
    let scenario = create_scenario(3, 7, "");
    let resumed = TestRun::run_until(&scenario, 28);
    fs::remove_dir_all(resumed.directory.get_path().join("checkpoints")).unwrap();
    let rows = resumed.read_file("slots.csv");
    assert_eq!(resumed.resume_until(13), 0);
    assert!(resumed.read_file("slots.csv") == rows);
    assert_eq!([35, u64::MAX].map(|last_slot| resumed.resume_until(last_slot)), [10, 30]);
    resumed.assert_equal_results(&TestRun::run_until(&scenario, u64::MAX));
    assert!(!resumed.directory.get_path().join("replay.tmp").exists());
}

#[test]
fn run_finishes_if_checkpoints_cannot_be_written() {
    let scenario = create_scenario(3, 7, "");
    let blocked = TestRun::new(&scenario);
    fs::write(blocked.directory.get_path().join("checkpoints"), "").unwrap();
    drive_until(1, u64::MAX, |options| run(&scenario, &blocked.directory, options));
    blocked.assert_equal_results(&TestRun::run_until(&scenario, u64::MAX));
}

#[test]
fn fork_from_checkpoint_equals_run_of_its_scenario() {
    let crash = format_fault("crash", "18-32", "validators = \"0-1\"");
    let fast_clock = format_fault("clock-offset", "15-19", "builders = \"0\"\namount = \"12s\"");
    let new_faults = "faults=[{kind='equivocate',validators='2-3'},{kind='split-view'},{kind='clock-offset',validators='4',amount='50ms'}]";
    for (faults, assignments, first_slot) in [
        (&crash, &[][..], 20),
        (&crash, &[new_faults], 20),
        (&crash, &["prover.cost=850ms", "slots=30"], 20),
        (&crash, &["slots=300", "extra_slots=3"], 20),
        (&crash, &["trace.slots=15-26"], 10),
        (&fast_clock, &["payload.size=1kB"], 10),
    ] {
        let scenario = create_scenario(5, 13, faults);
        let source = TestRun::run_until(&scenario, u64::MAX);
        let assignments: Vec<String> = assignments.iter().map(|&text| text.into()).collect();
        let scenario = scenario.fork_at(25, &assignments, &["view-merge"], &FileCache::default()).unwrap();
        let forked = TestRun::new(&scenario);
        let found_slot = drive_until(2, 31, |options| fork(&source.directory, Slot(25), &forked.directory, options));
        assert_eq!((found_slot, forked.resume_until(u64::MAX)), (first_slot, 30), "{assignments:?}");
        forked.assert_equal_results(&TestRun::run_until(&scenario, u64::MAX));
        let [source_rows, rows] = [source, forked].map(|run| run.directory.read_rows().unwrap());
        assert_eq!(rows[..23], source_rows[..23], "{assignments:?}");
        assert_eq!(rows == source_rows, assignments.iter().all(|text| text.starts_with("trace")), "{assignments:?}");
    }
}

#[test]
fn trace_from_checkpoint_equals_trace_from_first_slot() {
    let scenario =
        create_faulty_scenario(2, &format_fault("clock-offset", "18-25", "validators = \"20\"\namount = \"3s\""));
    let source = TestRun::run_until(&scenario, 35);
    let filter = TraceFilter { nodes: (0..34).map(NodeId).collect(), slots: "21-23".parse().unwrap() };
    let replay_source = |first_slot| {
        let replay = TestRun::new(&scenario);
        assert_eq!(
            drive_until(1, 25, |options| replay_with_trace(&source.directory, &filter, &replay.directory, options)),
            first_slot
        );
        replay.read_file("trace.jsonl").unwrap()
    };
    let trace = replay_source(20);
    fs::remove_dir_all(source.directory.get_path().join("checkpoints")).unwrap();
    assert!(!trace.is_empty() && trace == replay_source(0));
}

#[test]
fn parallel_run_without_checkpoints_writes_its_results_after_a_long_sync() {
    let text = "slots = 1000
        extra_slots = 2
        validators.count = 4
        builders.count = 1
        payload.size = '1kB'
        network.classes = [
            { name = 'slow', share = '25%', uplink = '1Gbit/s', downlink = '500kbit/s', access_latency = '1ms' },
            { name = 'hosted', share = '75%', uplink = '1Gbit/s', downlink = '1Gbit/s', access_latency = '1ms' },
        ]
        faults = [{ kind = 'crash', validators = 'class:slow' }]";
    let scenario = Scenario::parse("test", text, &Default::default(), &["view-merge"]).unwrap();
    let (test_run, mut last_slot) = (TestRun::new(&scenario), Slot::GENESIS);
    let on_progress = &mut |progress: RunProgress| last_slot = progress.slot;
    let options = RunOptions { thread_count: Some(2), on_progress: Some(on_progress), ..Default::default() };
    let summary = run(&scenario, &test_run.directory, options).unwrap();
    assert!(last_slot > scenario.get_final_slot());
    assert_eq!(test_run.directory.read_results().unwrap().0.digest, summary.digest);
}
