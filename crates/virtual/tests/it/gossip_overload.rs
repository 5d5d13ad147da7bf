//! In the built-in `gossip-overload`, the overload and the attack together cost honest successors.

use slotsim_results::{RowOutcome, SlotRow};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

/// Includes five attacks.
const SLOT_COUNT: u64 = 20;
const FIRST_OVERLOAD_SLOT: u64 = 11;
const VALIDATOR_COUNT: u32 = 300;

fn run_arm(arm_assignments: &[&str]) -> Vec<SlotRow> {
    let base_assignments = [&format!("validators.count={VALIDATOR_COUNT}"), "extra_slots=4"];
    let assignments = base_assignments.iter().chain(arm_assignments);
    let overrides =
        Overrides { assignments: assignments.map(ToString::to_string).collect(), slots: Some(SLOT_COUNT), seed: None };
    let scenario = Scenario::load("gossip-overload", &overrides, &slotsim_core::voting::list_rule_names()).unwrap();
    run_in_memory(&scenario, RunOptions::default()).unwrap().rows
}

fn list_slots(rows: &[SlotRow], outcome: RowOutcome) -> Vec<u64> {
    rows.iter().filter(|row| row.outcome == outcome).map(|row| row.slot).collect()
}

#[test]
#[ignore = "needs much CPU time"]
fn either_cause_alone_leaves_every_block_proven() {
    for assignment in ["faults=[]", "payload.overrides=[]"] {
        assert_eq!(
            list_slots(&run_arm(&[assignment]), RowOutcome::Proven),
            Vec::from_iter(1..=SLOT_COUNT),
            "{assignment}"
        );
    }
}

/// The overload alone can split the views of an honest block, in about one run in eight, so several seeds are pooled.
#[test]
#[ignore = "needs much CPU time"]
fn both_causes_cost_honest_successors_of_attacked_blocks() {
    let runs = [1, 2, 3, 4].map(|seed| (seed, std::thread::spawn(move || run_arm(&[&format!("seed={seed}")]))));
    let (mut attack_loss_count, mut overload_loss_count) = (0, 0);
    for (seed, run) in runs {
        let rows = run.join().unwrap();
        let lost_pairs = rows.array_windows().filter(|[_, row]| row.outcome == RowOutcome::Empty);
        let (attack_losses, overload_losses): (Vec<_>, Vec<_>) =
            lost_pairs.partition(|[parent, _]| parent.fault.contains("withhold-proof"));
        assert!(!attack_losses.is_empty(), "seed {seed}");
        attack_loss_count += attack_losses.len();
        overload_loss_count += overload_losses.len();
        for [parent, row] in attack_losses {
            assert!(row.fault.is_empty() && !row.proposer_down, "seed {seed}: {row:?}");
            assert_ne!(row.victim_builder, parent.builder, "seed {seed}, slot {}", row.slot);
        }
        for [parent, row] in overload_losses {
            let has_split_views = (1..VALIDATOR_COUNT).contains(&parent.timely_count);
            assert!(
                parent.slot >= FIRST_OVERLOAD_SLOT && has_split_views && !row.proposer_down,
                "seed {seed}: {row:?}"
            );
        }
    }
    assert!(attack_loss_count > 3 * overload_loss_count, "{attack_loss_count} and {overload_loss_count}");
}

#[test]
#[ignore = "needs much CPU time"]
fn view_merge_loses_no_slot_to_both_causes() {
    let rows = run_arm(&["protocol.voting_rule=view-merge"]);
    for outcome in [RowOutcome::Empty, RowOutcome::Unsaved] {
        assert_eq!(list_slots(&rows, outcome), [0; 0], "{outcome:?}");
    }
}
