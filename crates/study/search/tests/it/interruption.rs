//! A search that is interrupted after a given number of simulated slots.

use slotsim_scenario::Overrides;
use slotsim_search::{Direction, ExecutionOptions, Goal, Search, SearchOptions};
use slotsim_sweep::Metric;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

fn execute_search(voting_rule: &str, max_slot_count: u64) -> anyhow::Result<(String, u8)> {
    let assignments = vec![
        format!("protocol.voting_rule={voting_rule}"),
        "faults=[{kind='withhold-proof',slots='2',release_at='80%'}]".into(),
    ];
    let search = Search::new(SearchOptions {
        scenario: "quickstart".into(),
        overrides: Overrides { assignments, slots: Some(60), seed: None },
        variables: vec!["builders.count=2,3".parse()?],
        goal: Goal::Extreme { metric: Metric::find_by_name("noop_percent")?, candidate_count: 2 },
        direction: Direction::Maximize,
        seed_count: None,
    })?;
    let (interrupt, slot_count) = (AtomicBool::new(false), AtomicU64::new(0));
    let on_progress = &|_| interrupt.store(slot_count.fetch_add(1, Relaxed) >= max_slot_count, Relaxed);
    search.execute(
        tempfile::tempdir()?.path(),
        ExecutionOptions { thread_count: 1, retention: None, interrupt: &interrupt, on_progress },
    )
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
