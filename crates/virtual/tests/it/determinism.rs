//! A scenario and its seed decide the results, whatever the thread count and across an interrupt.

use crate::common::{create_faulty_scenario, create_scenario, format_fault};
use slotsim_results::RunDirectory;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::Event;
use slotsim_virtual::{ENGINE_NAME, Error, RunOptions, RunProgress, check, resume, run, run_in_memory};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

fn create_directory(path: &Path, scenario: &Scenario) -> RunDirectory {
    RunDirectory::create(Some(path), "test", ENGINE_NAME, &scenario.to_toml()).unwrap()
}

fn read_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Runs `scenario` until slot 17 has been checked.
fn run_and_interrupt(scenario: &Scenario, directory: &RunDirectory, thread_count: usize) {
    let interrupt = AtomicBool::new(false);
    let mut on_progress = |progress: RunProgress| interrupt.store(progress.slot.0 >= 17, Ordering::Relaxed);
    let options = RunOptions {
        thread_count: Some(thread_count),
        on_progress: Some(&mut on_progress),
        interrupt: Some(&interrupt),
        ..Default::default()
    };
    assert_eq!(run(scenario, directory, options).unwrap().get_exit_status(), 3);
}

#[test]
fn results_do_not_depend_on_the_thread_count() {
    // Without skew, spread, jitter and work, many events are simultaneous.
    let simultaneous = "[timing]\nclock_skew = \"0ms\"\n[virtual]\nwork_time_factor = 0.0\n\
                        [network]\nprofile = \"lan\"\njitter = \"0%\"\npair_spread = \"0%\"";
    let lossy_whole = "[network]\ngossip = \"whole\"\ntransport = \"tcp-warm\"\npacket_loss = \"1%\"";
    for (seed, extra_toml) in [(1, ""), (2, ""), (3, simultaneous), (4, lossy_whole)] {
        let scenario = create_faulty_scenario(seed, extra_toml);
        let run_with = |thread_count| {
            let options = RunOptions { thread_count: Some(thread_count), ..Default::default() };
            let outcome = run_in_memory(&scenario, options).unwrap();
            assert_eq!(outcome.summary.get_exit_status(), 0, "seed {seed}: {}", outcome.summary);
            let event_count = outcome.summary.engine_figures["events_per_slot"].clone();
            (outcome.summary.digest, event_count, outcome.statuses, outcome.rows)
        };
        let expected = run_with(1);
        for thread_count in [2, 4, 9] {
            assert_eq!(run_with(thread_count), expected, "seed {seed}, {thread_count} threads");
        }
    }
}

#[test]
fn another_seed_gives_another_digest() {
    let compute_digest =
        |seed| run_in_memory(&create_scenario(seed, 7, ""), Default::default()).unwrap().summary.digest;
    assert_ne!(compute_digest(1), compute_digest(2));
}

#[test]
fn resumed_run_equals_an_uninterrupted_one() {
    let (parent, scenario) = (tempfile::tempdir().unwrap(), create_faulty_scenario(4, ""));
    let [whole, resumed] = ["whole", "resumed"].map(|name| create_directory(&parent.path().join(name), &scenario));
    let expected_digest = run(&scenario, &whole, Default::default()).unwrap().digest;

    run_and_interrupt(&scenario, &resumed, 3);
    assert_eq!(check(&resumed).unwrap().get_exit_status(), 3);
    assert_eq!(resume(&resumed, Default::default()).unwrap().summary.digest, expected_digest);

    let read_csv = |directory: &RunDirectory| fs::read(directory.get_path().join("slots.csv")).unwrap();
    assert_eq!(read_csv(&resumed), read_csv(&whole));
    let summary = check(&resumed).unwrap();
    assert_eq!((summary.get_exit_status(), summary.digest), (0, expected_digest));
    assert!(matches!(resume(&resumed, Default::default()), Err(Error::AlreadyComplete(_))));
}

#[test]
fn run_that_is_interrupted_while_a_node_lags_resumes_unless_a_row_was_changed() {
    let scenario = create_scenario(5, 7, &format_fault("pause", "10-25", "validators = \"6\""));
    let expected = run_in_memory(&scenario, Default::default()).unwrap();
    // Slot 2 is final at the interrupt, and slot 12 waits for the paused validator.
    for (change, mismatch_slot) in
        [(None, None), (Some((2, "timely_count")), Some(2)), (Some((12, "builder")), Some(12))]
    {
        let parent = tempfile::tempdir().unwrap();
        let directory = create_directory(parent.path(), &scenario);
        run_and_interrupt(&scenario, &directory, 1);
        assert!(!expected.rows.starts_with(&directory.read_rows().unwrap()));
        if let Some((slot, column)) = change {
            let path = parent.path().join("slots.csv");
            let text = fs::read_to_string(&path).unwrap();
            let mut lines: Vec<Vec<_>> = text.lines().map(|line| line.split(',').collect()).collect();
            let column_index = lines[0].iter().position(|name| *name == column).unwrap();
            lines[slot][column_index] = "99";
            fs::write(path, lines.iter().map(|cells| cells.join(",") + "\n").collect::<String>()).unwrap();
        }
        match resume(&directory, Default::default()) {
            Err(Error::ReplayMismatch { slot, .. }) => assert_eq!(Some(slot), mismatch_slot),
            result => {
                assert_eq!((result.unwrap().summary.digest, None), (expected.summary.digest, mismatch_slot));
                assert_eq!(directory.read_rows().unwrap(), expected.rows);
            }
        }
    }
}

#[test]
fn resume_that_is_killed_while_it_replaces_the_results_leaves_no_violation_and_is_finished() {
    let names = ["evidence.bin", "slots.csv", "slots.parquet", "nodes.csv", "summary.json"];
    for moved_count in 0..=names.len() {
        let (parent, scenario) = (tempfile::tempdir().unwrap(), create_scenario(5, 7, ""));
        let directory = create_directory(parent.path(), &scenario);
        run_and_interrupt(&scenario, &directory, 1);
        let replay = create_directory(&parent.path().join("replacement.tmp"), &scenario);
        let expected_digest = run(&scenario, &replay, Default::default()).unwrap().digest;
        for name in &names[..moved_count] {
            fs::rename(replay.get_path().join(name), parent.path().join(name)).unwrap();
        }
        assert_eq!(check(&directory).unwrap().get_exit_status(), 3, "{moved_count} files");
        assert_eq!(resume(&directory, Default::default()).unwrap().summary.digest, expected_digest);
        assert_eq!(check(&directory).unwrap().get_exit_status(), 0);
        assert!(!replay.get_path().exists());
    }
}

#[test]
fn resume_reports_a_prefix_that_replays_differently() {
    let (parent, scenario) = (tempfile::tempdir().unwrap(), create_scenario(5, 7, ""));
    let directory = create_directory(parent.path(), &scenario);
    run_and_interrupt(&scenario, &directory, 1);
    fs::write(parent.path().join("scenario.toml"), create_scenario(6, 7, "").to_toml()).unwrap();
    let expected_files = read_files(parent.path());
    assert!(matches!(resume(&directory, Default::default()), Err(Error::ReplayMismatch { slot: 1, .. })));
    assert!(read_files(parent.path()) == expected_files);
}

#[test]
fn run_of_another_build_is_replaced_only_by_a_complete_replay_and_is_kept() {
    let (parent, scenario) = (tempfile::tempdir().unwrap(), create_scenario(5, 7, ""));
    let directory = create_directory(parent.path(), &scenario);
    run_and_interrupt(&scenario, &directory, 1);
    // Another seed stands for nodes that behave differently.
    let changed_scenario = create_scenario(6, 7, "");
    fs::write(parent.path().join("scenario.toml"), changed_scenario.to_toml()).unwrap();
    let manifest_path = parent.path().join("manifest.json");
    let build_id = slotsim_results::get_build_id().unwrap();
    let manifest = fs::read_to_string(&manifest_path).unwrap().replace(&build_id.to_string(), &"0".repeat(64));
    fs::write(manifest_path, manifest).unwrap();
    let expected_files = read_files(parent.path());

    let interrupt = AtomicBool::new(false);
    let mut on_progress = |progress: RunProgress| interrupt.store(progress.slot.0 >= 20, Ordering::Relaxed);
    let options = RunOptions { on_progress: Some(&mut on_progress), interrupt: Some(&interrupt), ..Default::default() };
    assert_eq!(resume(&directory, options).unwrap().summary.get_exit_status(), 3);
    assert!(read_files(parent.path()) == expected_files);

    // What a resume leaves that was killed after its copy.
    fs::create_dir(parent.path().join("earlier-results-1")).unwrap();
    let earlier = resume(&directory, Default::default()).unwrap().earlier_results.unwrap();
    assert_eq!((earlier.slot, &earlier.path), (1, &parent.path().join("earlier-results-2")));
    assert!(read_files(&earlier.path).values().eq(expected_files.values()));
    let expected_digest = run_in_memory(&changed_scenario, Default::default()).unwrap().summary.digest;
    let summary = check(&directory).unwrap();
    assert_eq!((summary.get_exit_status(), summary.digest), (0, expected_digest));
    assert!(directory.read_manifest().unwrap().is_from_build(build_id));
}

#[test]
fn interrupted_resume_keeps_the_earlier_results() {
    let (parent, scenario) = (tempfile::tempdir().unwrap(), create_scenario(5, 7, ""));
    let directory = create_directory(parent.path(), &scenario);
    run_and_interrupt(&scenario, &directory, 1);
    let expected_files = read_files(parent.path());
    assert!(!directory.read_rows().unwrap().is_empty());

    // What a killed replay leaves.
    create_directory(&parent.path().join("replay.tmp"), &scenario);
    let options = RunOptions { interrupt: Some(&AtomicBool::new(true)), ..Default::default() };
    assert_eq!(resume(&directory, options).unwrap().summary.get_exit_status(), 3);
    assert!(read_files(parent.path()) == expected_files);
    assert_eq!(resume(&directory, Default::default()).unwrap().summary.get_exit_status(), 0);
}

#[test]
fn check_fails_on_truncated_or_altered_recording() {
    let (parent, scenario) = (tempfile::tempdir().unwrap(), create_scenario(7, 7, ""));
    let directory = create_directory(parent.path(), &scenario);
    run(&scenario, &directory, Default::default()).unwrap();
    let is_accepted = || check(&directory).is_ok_and(|summary| summary.get_exit_status() == 0);
    assert!(is_accepted());

    let path = parent.path().join(slotsim_results::RECORDING_FILE);
    let mut bytes = fs::read(&path).unwrap();
    let middle = bytes.len() / 2;
    fs::write(&path, &bytes[..middle]).unwrap();
    assert!(!is_accepted());
    bytes[middle] ^= 1;
    fs::write(&path, &bytes).unwrap();
    assert!(!is_accepted());
}

#[test]
fn interrupt_abandons_the_current_slot() {
    let text = "slots = 10\nvalidators.count = 9\nbuilders.count = 2\npayload.size = '1kB'";
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    let (interrupt, mut last_slot, mut frozen_slot) = (&AtomicBool::new(false), 0, 0);
    let observer = &mut |_, _, event: &Event| match event {
        Event::Proposed(block) if block.slot.0 == 5 => interrupt.store(true, Ordering::Relaxed),
        Event::ViewFrozen(view) => frozen_slot = view.block.slot.0,
        _ => {}
    };
    let on_progress = &mut |progress: RunProgress| last_slot = progress.slot.0;
    let options = RunOptions {
        interrupt: Some(interrupt),
        observer: Some(observer),
        on_progress: Some(on_progress),
        ..RunOptions::default()
    };
    let summary = run_in_memory(&scenario, options).unwrap().summary;
    assert_eq!((last_slot, frozen_slot, summary.get_exit_status()), (4, 4, 3));
}
