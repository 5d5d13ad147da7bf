//! In the built-in `gossip-overload`, only the overload and the attack together split the views.

use slotsim_results::{RowOutcome, SlotRow};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

const VALIDATOR_COUNT: u32 = 300;
const SEEDS: [u64; 3] = [1, 2, 3];
const SLOT_COUNT: u64 = 20;
const ATTACKS_PER_SEED: usize = 5;

fn run_arm(seed: u64, voting_rule: &str, arm_assignment: Option<&str>) -> Vec<SlotRow> {
    let assignments = [
        format!("validators.count={VALIDATOR_COUNT}"),
        format!("protocol.voting_rule={voting_rule}"),
        "extra_slots=4".into(),
    ];
    let assignments = assignments.into_iter().chain(arm_assignment.map(String::from)).collect();
    let overrides = Overrides { assignments, slots: Some(SLOT_COUNT), seed: Some(seed) };
    let scenario = Scenario::load("gossip-overload", &overrides, &slotsim_core::voting::list_rule_names()).unwrap();
    run_in_memory(&scenario, RunOptions::default()).unwrap().rows
}

/// Returns whether at least a tenth of the validators had each view.
fn has_split_views(row: &SlotRow) -> bool {
    (VALIDATOR_COUNT / 10..=VALIDATOR_COUNT * 9 / 10).contains(&row.timely_count)
}

#[test]
fn either_cause_alone_splits_no_views_and_leaves_every_block_proven_even_under_frozen_only() {
    for seed in SEEDS {
        for assignment in ["faults=[]", "payload.overrides=[]"] {
            for row in run_arm(seed, "frozen-only", Some(assignment)) {
                assert!(row.outcome == RowOutcome::Proven && !has_split_views(&row), "{seed}, {assignment}: {row:?}");
            }
        }
    }
}

#[test]
fn both_causes_split_the_views_in_four_of_five_attacks_and_cost_no_slot_under_three_rules() {
    for seed in SEEDS {
        for voting_rule in ["view-merge", "view-merge-unsigned", "committee"] {
            let rows = run_arm(seed, voting_rule, None);
            assert_eq!(rows.iter().filter(|row| !row.fault.is_empty()).count(), ATTACKS_PER_SEED);
            let split_count = rows.iter().filter(|row| has_split_views(row)).count();
            assert!(split_count >= ATTACKS_PER_SEED - 1, "{seed}, {voting_rule}: {split_count} split views");
            for row in rows {
                let has_late_views = row.timely_count <= VALIDATOR_COUNT * 9 / 10;
                assert_eq!(has_late_views, !row.fault.is_empty(), "{seed}, {voting_rule}: {row:?}");
                let is_attacker_noop = row.outcome == RowOutcome::Noop && !row.fault.is_empty();
                assert!(row.outcome == RowOutcome::Proven || is_attacker_noop, "{seed}, {voting_rule}: {row:?}");
            }
        }
    }
}

#[test]
fn both_causes_cost_frozen_only_the_honest_successors_of_a_third_of_the_attacks() {
    let lost_counts = SEEDS.map(|seed| {
        let rows = run_arm(seed, "frozen-only", None);
        let lost_pairs: Vec<_> = rows.array_windows().filter(|[_, row]| row.outcome == RowOutcome::Empty).collect();
        for [parent, row] in &lost_pairs {
            assert!(has_split_views(parent) && row.fault.is_empty() && !row.proposer_down, "{seed}: {row:?}");
        }
        lost_pairs.len()
    });
    assert!(!lost_counts.contains(&0), "{lost_counts:?}");
    assert!(3 * lost_counts.iter().sum::<usize>() >= SEEDS.len() * ATTACKS_PER_SEED, "{lost_counts:?}");
}
