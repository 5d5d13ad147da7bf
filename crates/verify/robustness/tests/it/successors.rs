//! The successor grid at 30 validators.

use slotsim_robustness::{FAMILIES, Family, GridResult, GridRun};
use slotsim_scenario::Overrides;

const VALIDATOR_COUNT: u32 = 30;

fn run_family(family: &Family, delay_ms: i64, voting_rule: &str) -> GridResult {
    let assignments = vec!["builders.count=4".into(), format!("protocol.voting_rule={voting_rule}")];
    let overrides = &Overrides { assignments, slots: None, seed: None };
    GridRun { family, validator_count: VALIDATOR_COUNT, delay_ms, overrides }.run_attacks().unwrap()
}

#[test]
#[ignore = "needs much CPU time"]
fn no_attack_costs_an_honest_successor() {
    for family in &FAMILIES {
        for delay_ms in [0, 100] {
            let result = run_family(family, delay_ms, "view-merge");
            assert!(
                result.are_promises_kept && result.lost_slots.is_empty(),
                "{}, {delay_ms} ms: {result:?}",
                family.name
            );
            assert!((1..result.attack_count).contains(&result.proven_count), "{}: one outcome only", family.name);
        }
    }
}

#[test]
fn split_view_produces_every_share_and_costs_slots_without_evidence() {
    let family = FAMILIES.iter().find(|family| family.name == "split").unwrap();
    for delay_ms in [0, 100] {
        let result = run_family(family, delay_ms, "view-merge");
        assert!((0..=VALIDATOR_COUNT).step_by(3).all(|count| result.timely_counts.contains(&count)), "{result:?}");
        assert!(!run_family(family, delay_ms, "frozen-only").lost_slots.is_empty());
    }
}

#[test]
fn every_requested_split_is_reached_with_a_large_proof() {
    let family = FAMILIES.iter().find(|family| family.name == "split-300kB").unwrap();
    for delay_ms in [0, 100] {
        let splits = run_family(family, delay_ms, "view-merge").group_splits();
        assert!(
            splits.len() > 10 && splits.iter().all(|(requested, reached)| reached.contains(requested)),
            "{splits:?}"
        );
    }
}
