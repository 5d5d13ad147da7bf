//! A merge of reports gives the results of one recorder, and notices what a report lacks.

use rayon::prelude::*;
use slotsim_fuzz::{MergePlan, find_merge_difference, generate_case};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::derive_index;
use slotsim_virtual::{ReadSchedule, RunOptions, run_in_memory};
use std::ops::Range;

fn parse_scenario(text: &str) -> Scenario {
    Scenario::parse("case", text, &Overrides::default(), &slotsim_core::voting::list_rule_names()).unwrap()
}

fn assert_seeds_merge_equally(seeds: Range<u64>) {
    let compare_seed = |seed| {
        let scenario = parse_scenario(&generate_case(seed));
        let expected = run_in_memory(&scenario, RunOptions { thread_count: Some(1), ..Default::default() }).unwrap();
        let has_retention = scenario.get_settings().protocol.custody_retention_slots.is_some();
        let is_sparse = !has_retention && derive_index(seed, "read schedule", &[], 4) > 0;
        let plan = MergePlan {
            report_slot_count: [1, 3, 7, 20, 200][derive_index(seed, "report length", &[], 5)],
            read_schedule: if is_sparse { ReadSchedule::Sparse } else { ReadSchedule::EachSlot },
            is_final_attempt: false,
        };
        Some(format!("seed {seed}: {}", find_merge_difference(&scenario, plan, &expected.summary)?))
    };
    let differences: Vec<_> = seeds.into_par_iter().filter_map(compare_seed).collect();
    assert!(differences.is_empty(), "{} seeds differ:\n{}", differences.len(), differences.join("\n"));
}

/// `SLOTSIM_MERGE_SEEDS` sets the number of seeds.
#[test]
#[ignore = "needs much CPU time"]
fn drawn_scenarios_merge_to_the_results_of_one_recorder() {
    assert_seeds_merge_equally(0..std::env::var("SLOTSIM_MERGE_SEEDS").map_or(300, |count| count.parse().unwrap()));
}
