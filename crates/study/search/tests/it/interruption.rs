//! A search that is interrupted after a given number of simulated slots.

use slotsim_scenario::Overrides;
use slotsim_search::{Direction, ExecutionOptions, Goal, Progress, Search, SearchOptions};
use slotsim_sweep::{Metric, Retention};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{fs, path::Path, sync::OnceLock};

fn create_search(voting_rule: &str) -> Search {
    let assignments = vec![
        format!("protocol.voting_rule={voting_rule}"),
        "faults=[{kind='withhold-proof',slots='2',release_at='80%'}]".into(),
    ];
    Search::new(SearchOptions {
        scenario: "quickstart".into(),
        overrides: Overrides { assignments, slots: Some(60), seed: None },
        variables: vec!["builders.count=2,3".parse().unwrap()],
        goal: Goal::Extreme { metric: Metric::find_by_name("kilobytes_per_node_slot").unwrap(), candidate_count: 2 },
        direction: Direction::Maximize,
        seed_count: None,
    })
    .unwrap()
}

/// Calls `is_interrupted` with the number of slots that it has simulated.
fn execute_in(
    path: &Path,
    search: &Search,
    retention: Option<Retention>,
    is_interrupted: impl Fn(u64) -> bool + Sync,
) -> (anyhow::Result<(String, u8)>, u64) {
    let (interrupt, slot_count) = (AtomicBool::new(false), AtomicU64::new(0));
    let on_progress = &|progress| {
        if matches!(progress, Progress::SlotFinished) {
            interrupt.store(is_interrupted(slot_count.fetch_add(1, Relaxed)), Relaxed);
        }
    };
    let options = ExecutionOptions { thread_count: 1, retention, interrupt: &interrupt, on_progress };
    let result = search.open_directory(Some(path), retention).and_then(|directory| search.execute(&directory, options));
    (result, slot_count.load(Relaxed))
}

fn execute_search(voting_rule: &str, max_slot_count: u64) -> anyhow::Result<(String, u8)> {
    execute_in(tempfile::tempdir()?.path(), &create_search(voting_rule), None, |count| count >= max_slot_count).0
}

fn read_results(path: &Path) -> [String; 3] {
    ["trials.csv", "search.json", "scenario.toml"].map(|name| fs::read_to_string(path.join(name)).unwrap())
}

#[test]
fn repeated_search_reuses_its_finished_runs_and_gives_the_same_files() {
    let (search, fresh_output) = (create_search("view-merge"), tempfile::tempdir().unwrap());
    let (_, total_count) = execute_in(fresh_output.path(), &search, None, |_| false);
    for retention in [None, Some(Retention::Summary)] {
        let output = tempfile::tempdir().unwrap();
        let (result, first_count) = execute_in(output.path(), &search, retention, |count| count >= total_count / 2);
        assert!(result.unwrap_err().to_string().contains("repeat the command"));
        // A kill can cut off the last line.
        let progress_path = output.path().join("progress.jsonl");
        fs::write(&progress_path, [fs::read(&progress_path).unwrap(), b"\n[[9,".into()].concat()).unwrap();
        let (result, second_count) = execute_in(output.path(), &search, retention, |_| false);
        assert_eq!((result.unwrap().1, read_results(output.path())), (0, read_results(fresh_output.path())));
        assert!(
            first_count + second_count <= total_count + 68,
            "{first_count} and {second_count} of {total_count} slots"
        );
        assert_eq!(execute_in(output.path(), &search, retention, |_| false).1, 0);

        let error = execute_in(output.path(), &create_search("frozen-only"), retention, |_| false).0.unwrap_err();
        assert!(error.to_string().contains("holds a search with another scenario"), "{error}");
        assert_eq!(read_results(output.path()), read_results(fresh_output.path()));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn suspended_search_changes_no_file_of_the_next_one() {
    let (parent, search) = (tempfile::tempdir().unwrap(), create_search("view-merge"));
    let (_, total_count) = execute_in(&parent.path().join("fresh"), &search, None, |_| false);
    for (suspension_count, retention) in [(total_count - 1, None), (100, Some(Retention::All))] {
        let (path, expected) = (parent.path().join(suspension_count.to_string()), OnceLock::new());
        let (result, _) = execute_in(&path, &search, retention, |count| {
            if count == suspension_count {
                fs::remove_dir_all(&path).unwrap();
                execute_in(&path, &create_search("frozen-only"), None, |_| false).0.unwrap();
                expected.set(read_results(&path)).unwrap();
            }
            false
        });
        assert_eq!((Some(&read_results(&path)), path.join("runs").exists()), (expected.get(), false));
        assert!(result.unwrap_err().to_string().contains("was moved, deleted or replaced"));
    }
}

#[test]
fn violation_outranks_the_interrupt() {
    // During the first run, the first batch, and a later batch.
    for max_slot_count in [20, 80, 300] {
        let (text, exit_status) = execute_search("view-merge-unsigned", max_slot_count).unwrap();
        assert!(text.contains("was interrupted") && text.contains("The first violated validity"), "{text}");
        assert_eq!(exit_status, 1);
        assert!(execute_search("view-merge", max_slot_count).unwrap_err().to_string().contains("was interrupted"));
    }
}
