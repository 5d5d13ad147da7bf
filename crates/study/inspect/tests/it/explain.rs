//! The timeline and the paths that `explain` prints, and the comparison of a fork with its source.

use slotsim_inspect::{Fork, SlotMessages, SlotQuery};
use slotsim_results::RunDirectory;
use slotsim_scenario::{FileCache, Overrides, Scenario};
use slotsim_virtual::{ENGINE_NAME, RunOptions};
use std::path::Path;

const RULES: &[&str] = &["view-merge"];

fn create_options() -> RunOptions<'static> {
    RunOptions { thread_count: Some(1), ..RunOptions::default() }
}

fn run_scenario(path: &Path, settings: &str) -> RunDirectory {
    let text =
        format!("validators.count = 7\nbuilders.count = 2\npayload.size = '4kB'\nprover.cost = '100ms'\n{settings}");
    let scenario = Scenario::parse("test", &text, &Overrides::default(), RULES).unwrap();
    let directory = RunDirectory::create(Some(path), "test", ENGINE_NAME, &scenario.to_toml()).unwrap();
    slotsim_virtual::run(&scenario, &directory, create_options()).unwrap();
    directory
}

fn explain_slot(directory: &RunDirectory, slot: u64) -> SlotMessages {
    SlotQuery::new(directory.clone(), slot, None).unwrap().describe_messages(create_options()).unwrap()
}

fn run_with_clock_offset(path: &Path, amount: &str) -> RunDirectory {
    let fault = format!("kind = 'clock-offset', validators = 'all', builders = 'all', amount = '{amount}'");
    run_scenario(path, &format!("slots = 60\nfaults = [{{ {fault}, slots = '5-60' }}]"))
}

#[test]
fn timeline_follows_the_clocks_of_the_nodes() {
    for amount in ["100ms", "2.5s", "24s", "-6s"] {
        let path = tempfile::tempdir().unwrap();
        let SlotMessages { text, arrivals, .. } = explain_slot(&run_with_clock_offset(path.path(), amount), 40);
        for expected in ["proof published", ", chosen", "Path of the block", "Path of the proof", "saved (proven)"] {
            assert!(text.contains(expected), "no `{expected}` with an offset of {amount}: {text}");
        }
        assert_eq!(arrivals.iter().filter(|arrival| arrival.is_ranked).count(), 3 * 7, "{amount}");
    }
}

#[test]
fn fork_reports_only_a_difference_that_its_change_cannot_cause() {
    let path = tempfile::tempdir().unwrap();
    let source = run_with_clock_offset(&path.path().join("source"), "24s");
    let fork = Fork::new(source, 40, &["prover.cost=1s".into()], RULES, &FileCache::default()).unwrap();
    let output = fork.create_directory(Some(&path.path().join("fork"))).unwrap();
    fork.run_in(&output, create_options()).unwrap();
    assert_eq!(fork.find_differing_slot(&output).unwrap(), None);
    let other_run = run_scenario(&path.path().join("other"), "slots = 60\nseed = 2");
    assert_eq!(fork.find_differing_slot(&other_run).unwrap(), Some(1));
}

#[test]
fn proof_has_a_path_only_if_one_system_completes_it() {
    for (threshold, has_path) in [(1, true), (2, false)] {
        let path = tempfile::tempdir().unwrap();
        let settings = format!(
            "slots = 6\nprotocol.proof_threshold = {threshold}
             prover.systems = [{{ name = 'a' }}, {{ name = 'b', cost_factor = 9.5 }}]"
        );
        let text = explain_slot(&run_scenario(path.path(), &settings), 3).text;
        assert_eq!(
            (text.contains("Path of the block"), text.contains("Path of the proof")),
            (true, has_path),
            "{text}"
        );
    }
}
