//! In the built-in `gossip-overload`, only the overload and the attack together cost honest successors.

use slotsim_results::{RowOutcome, SlotRow};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

/// Includes five attacks.
const SLOT_COUNT: u64 = 20;

fn run_arm(arm_assignments: &[&str]) -> Vec<SlotRow> {
    let assignments = ["validators.count=300", "extra_slots=4"].iter().chain(arm_assignments);
    let overrides =
        Overrides { assignments: assignments.map(ToString::to_string).collect(), slots: Some(SLOT_COUNT), seed: None };
    let scenario = Scenario::load("gossip-overload", &overrides, &slotsim_core::voting::list_rule_names()).unwrap();
    run_in_memory(&scenario, RunOptions::default()).unwrap().rows
}

fn list_slots(rows: &[SlotRow], outcome: RowOutcome) -> Vec<u64> {
    rows.iter().filter(|row| row.outcome == outcome).map(|row| row.slot).collect()
}

#[test]
fn either_cause_alone_leaves_every_block_proven() {
    for assignment in ["faults=[]", "payload.overrides=[]"] {
        assert_eq!(
            list_slots(&run_arm(&[assignment]), RowOutcome::Proven),
            Vec::from_iter(1..=SLOT_COUNT),
            "{assignment}"
        );
    }
}

#[test]
fn both_causes_cost_honest_successors_of_attacked_blocks() {
    let rows = run_arm(&[]);
    let lost_pairs: Vec<_> = rows.array_windows().filter(|[_, row]| row.outcome == RowOutcome::Empty).collect();
    assert!(!lost_pairs.is_empty());
    for [parent, row] in lost_pairs {
        assert!(parent.fault.contains("withhold-proof") && row.fault.is_empty() && !row.proposer_down, "{row:?}");
        assert_ne!(row.victim_builder, parent.builder, "slot {}", row.slot);
    }
}

#[test]
fn view_merge_loses_no_slot_to_both_causes() {
    let rows = run_arm(&["protocol.voting_rule=view-merge"]);
    for outcome in [RowOutcome::Empty, RowOutcome::Unsaved] {
        assert_eq!(list_slots(&rows, outcome), [0; 0], "{outcome:?}");
    }
}
