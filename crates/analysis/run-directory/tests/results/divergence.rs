//! The slots that an unplanned failure marks after its nodes have recovered.

use crate::support::*;
use slotsim_results::{FailureKind, Measurement};
use slotsim_types::{Event, NodeId, SECOND};

fn create_run(fault: &str) -> Run {
    Run::with_scenario(10, &"p".repeat(50), &format!("faults = [{{ {fault} }}]"), |_, _| {})
}

/// Moves the saves of slots 8 to 19 to slot 20.
fn stall_votes(run: &mut Run) {
    for (time, _, input) in &mut run.inputs {
        if matches!(input, Input::Event(Event::Saved(_))) && (get_time(8, 0)..get_time(20, 0)).contains(time) {
            *time = get_time(20, 0);
        }
    }
}

/// Returns the marks of a failure of validator 3 in `slot`. If it restarts, it signs again two slots later.
fn list_marked_ranges(mut run: Run, kind: FailureKind, slot: u64) -> Vec<(u64, u64)> {
    if kind != FailureKind::Stall {
        run.restart_node(3, slot, slot, slot - 2, false);
    }
    let failure = Measurement::UnplannedFailure { kind, node: Some(NodeId(3)), host: None, wall_time_lost: SECOND };
    run.add_measurement(get_time(slot, 0), 3, failure);
    let summary = run.check().0;
    assert_eq!(summary.unplanned_failures[0].marked_slots, summary.slots.marked_slots);
    summary.slots.marked_slots.ranges
}

#[test]
fn restart_marks_the_slots_of_a_later_message_loss() {
    let create_run = || create_run("kind = 'loss', amount = '25%', slots = '20-30'");
    assert_eq!(list_marked_ranges(create_run(), FailureKind::NodeExit, 6), [(5, 8), (19, 31)]);
    assert_eq!(list_marked_ranges(create_run(), FailureKind::NodeExit, 40), [(39, 42)]);
    assert_eq!(list_marked_ranges(create_run(), FailureKind::Stall, 6), []);
    // `restart_changes_later_outcomes_only_under_message_loss` exempts these slots.
    let run = Run::with_scenario(
        10,
        &"p".repeat(120),
        "faults = [{ kind = 'loss', amount = '25%', slots = '20-100' }]",
        |_, _| {},
    );
    assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, 3), [(2, 5), (19, 101)]);
}

#[test]
fn restart_marks_the_rest_of_its_stall_of_the_votes() {
    for (last_fault_slot, restart_slot, expected) in [(24, 7, (6, 25)), (50, 7, (6, 36)), (50, 4, (3, 6))] {
        let mut run = create_run(&format!("kind = 'delay', amount = '125ms', slots = '2-{last_fault_slot}'"));
        stall_votes(&mut run);
        assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, restart_slot), [expected]);
    }
}

#[test]
fn delay_that_stalls_no_votes_extends_no_marks() {
    assert_eq!(list_marked_ranges(create_run("kind = 'delay', amount = '20ms'"), FailureKind::NodeExit, 7), [(6, 9)]);
}

#[test]
fn votes_that_a_restart_interrupts_are_a_stall_only_if_later_ones_are_late_too() {
    for (save_slot, expected) in [(10, (7, 10)), (20, (7, 36))] {
        let mut run = create_run("kind = 'delay', amount = '20ms'");
        for (time, _, input) in &mut run.inputs {
            if matches!(input, Input::Event(Event::Saved(_))) && *time >= get_time(8, 0) {
                *time = get_time(save_slot, 0).max(*time);
            }
        }
        for index in 0..4 {
            run.restart_node(index, 8, 8, 6, false);
            let (kind, node) = (FailureKind::Resume, Some(NodeId(index)));
            let failure = Measurement::UnplannedFailure { kind, node, host: None, wall_time_lost: SECOND };
            run.add_measurement(get_time(8, 0), index, failure);
        }
        assert_eq!(run.check().0.slots.marked_slots.ranges, [expected]);
    }
}

#[test]
fn loss_of_no_messages_extends_no_marks() {
    assert_eq!(list_marked_ranges(create_run("kind = 'loss', amount = '0%'"), FailureKind::NodeExit, 7), [(6, 9)]);
}

#[test]
fn restart_under_skip_absent_marks_the_faults_that_another_proposer_can_meet() {
    for (selection, kind, fault_slots, expected) in [
        ("skip-absent", FailureKind::NodeExit, "14-15", &[(5, 9), (13, 16)][..]),
        ("skip-absent", FailureKind::NodeExit, "78-90", &[(5, 9), (77, 82)]),
        ("skip-absent", FailureKind::NodeExit, "82-90", &[(5, 9)]),
        ("skip-absent", FailureKind::Stall, "14-15", &[]),
        ("scheduled", FailureKind::NodeExit, "14-15", &[(5, 8)]),
    ] {
        let text = format!(
            "protocol.proposer_selection = '{selection}'\n\
             faults = [{{ kind = 'crash', validators = '5', slots = '{fault_slots}' }}]"
        );
        let run = Run::with_scenario(10, &"p".repeat(100), &text, |_, _| {});
        assert_eq!(list_marked_ranges(run, kind, 6), expected, "{kind}: {text}");
    }
}

/// The scripted blocks arrive after 20 ms, and the deadline is at 900 ms.
#[test]
fn restart_under_skip_absent_marks_a_later_arrival_near_the_deadline() {
    for (selection, slot, payload_ms, proof_ms, expected) in [
        ("skip-absent", 14, 100, 870, &[(5, 9), (13, 15)][..]),
        ("skip-absent", 14, 100, 930, &[(5, 9), (13, 15)]),
        ("skip-absent", 14, 870, 180, &[(5, 9), (13, 15)]),
        ("skip-absent", 14, 100, 850, &[(5, 9)]),
        ("skip-absent", 14, 870, 950, &[(5, 9)]),
        ("skip-absent", 82, 100, 870, &[(5, 9)]),
        ("scheduled", 14, 100, 870, &[(5, 8)]),
    ] {
        let text = format!("protocol.proposer_selection = '{selection}'");
        let mut run = Run::with_scenario(10, &"p".repeat(100), &text, |_, _| {});
        let [payload_time, proof_time] = [payload_ms, proof_ms].map(|offset_ms| get_time(slot, offset_ms));
        for (time, _, input) in
            run.inputs.iter_mut().filter(|it| (get_time(slot, 0)..get_time(slot + 1, 0)).contains(&it.0))
        {
            match input {
                Input::Event(Event::ProofPublished(_)) => *time = proof_time,
                Input::Event(Event::PayloadReceived { received_at, .. }) => {
                    (*time, *received_at) = (payload_time, payload_time)
                }
                Input::Event(Event::ViewFrozen(view)) => {
                    view.payload_received_at = Some(payload_time);
                    view.proof_received_at = (proof_ms <= 900).then_some(proof_time);
                }
                _ => {}
            }
        }
        let case = format!("{text}, slot {slot}, payload at {payload_ms} ms, proof at {proof_ms} ms");
        assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, 6), expected, "{case}");
    }
}

/// Returns the marks of a restart in `restart_slot` if all builders are down in slots 10 to 15, and slot 18 has the next block.
fn list_marked_ranges_around_stall(restart_slot: u64) -> Vec<(u64, u64)> {
    let text = "faults = [{ kind = 'crash', builders = 'all', slots = '10-15' }]";
    let mut run = Run::with_scenario(10, "pppppppppeeeeeeeepppppp", text, |_, _| {});
    [10, 11].into_iter().for_each(|builder| run.restart_node(builder, 10, 16, 8, false));
    list_marked_ranges(run, FailureKind::NodeExit, restart_slot)
}

#[test]
fn stall_after_a_marked_block_marks_its_end() {
    assert_eq!(
        list_marked_ranges_around_stall(7),
        [(6, 9), (16, 18)],
        "the end of a stall after a marked block is unmarked"
    );
}

#[test]
fn stall_after_an_unmarked_block_has_no_marks() {
    assert_eq!(list_marked_ranges_around_stall(6), [(5, 8)]);
}

const TIMING_FAULTS: [&str; 3] = [
    "kind = 'delay', amount = '3s'",
    "kind = 'clock-offset', validators = '4-9', amount = '3s'",
    "kind = 'slow-disk', validators = 'all', amount = '3s'",
];

/// Returns the marks of a restart in `restart_slot` if `fault` is in force in slots 10 to 15.
fn list_marked_ranges_under_fault(fault: &str, outcomes: &str, restart_slot: u64) -> Vec<(u64, u64)> {
    let run = Run::with_scenario(10, outcomes, &format!("faults = [{{ {fault}, slots = '10-15' }}]"), |_, _| {});
    list_marked_ranges(run, FailureKind::NodeExit, restart_slot)
}

#[test]
fn stall_under_a_timing_fault_is_marked_after_a_marked_block() {
    // The fsyncs of the `slow-disk` can last until slot 20.
    for (fault, last_slot) in TIMING_FAULTS.into_iter().zip([18, 18, 21]) {
        assert_eq!(list_marked_ranges_under_fault(fault, "pppppppppeeeeeeeepppppp", 7), [(6, last_slot)], "{fault}");
    }
}

#[test]
fn timing_fault_extends_no_marks_without_a_stall_or_a_marked_tip() {
    for fault in TIMING_FAULTS {
        assert_eq!(list_marked_ranges_under_fault(fault, &"p".repeat(23), 7), [(6, 9)], "{fault}");
        assert_eq!(list_marked_ranges_under_fault(fault, "pppppppppeeeeeeeepppppp", 6), [(5, 8)], "{fault}");
    }
}

#[test]
fn omit_proof_is_marked_only_after_a_marked_block() {
    for (restart_slot, expected) in [(6, (5, 8)), (7, (6, 21)), (12, (11, 21)), (22, (21, 24))] {
        let text = "protocol.voting_rule = 'frozen-only'\nfaults = [{ kind = 'omit-proof', slots = '10-20' }]";
        let run = Run::with_scenario(10, &"p".repeat(50), text, |_, _| {});
        assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, restart_slot), [expected]);
    }
}

#[test]
fn stall_under_omit_proof_extends_no_marks_under_view_merge() {
    let text = "faults = [{ kind = 'omit-proof', slots = '10-20' }]";
    let run = Run::with_scenario(10, "pppppppppeeeeeeeeeeepppppp", text, |_, _| {});
    assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, 7), [(6, 9)]);
}

/// The fsyncs can last until slot 25.
#[test]
fn restart_marks_the_slots_of_the_slow_fsyncs_that_it_discards() {
    for (validator, restart_slot, expected) in [(3, 8, (7, 26)), (3, 9, (8, 26)), (4, 9, (8, 11)), (3, 26, (25, 28))] {
        let run = create_run(&format!("kind = 'slow-disk', validators = '{validator}', slots = 8, amount = '10s'"));
        assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, restart_slot), [expected]);
    }
}

#[test]
fn stall_after_a_marked_block_is_marked_while_slow_fsyncs_can_be_pending() {
    let text = "faults = [{ kind = 'slow-disk', validators = '4-9', slots = 8, amount = '10s' }]";
    for (restart_slot, expected) in [(7, (6, 26)), (6, (5, 8))] {
        let run = Run::with_scenario(10, &format!("pppppppppeeee{}", "p".repeat(20)), text, |_, _| {});
        assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, restart_slot), [expected]);
    }
}

#[test]
fn proof_fault_is_marked_only_under_a_delay_after_a_marked_block() {
    for fault in ["'withhold-proof'", "'split-view'", "'prover-killer'", "'slow-builder', factor = 2"] {
        for (delay_slots, restart_slot, expected) in
            [("2-30", 12, (11, 21)), ("2-16", 12, (11, 17)), ("2-30", 6, (5, 8)), ("2-8", 12, (11, 14))]
        {
            let text = format!(
                "faults = [{{ kind = {fault}, slots = '10-20' }}, \
                 {{ kind = 'delay', amount = '497ms', slots = '{delay_slots}' }}]"
            );
            let run = Run::with_scenario(10, &"p".repeat(50), &text, |_, _| {});
            assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, restart_slot), [expected], "{text}");
        }
    }
}

#[test]
fn proof_near_the_deadline_is_marked_under_a_delay_after_a_marked_block() {
    for (proof_ms, expected) in [(870, (6, 11)), (700, (6, 9))] {
        let mut run = create_run("kind = 'delay', amount = '497ms'");
        for (time, _, input) in &mut run.inputs {
            if matches!(input, Input::Event(Event::ProofPublished(proof)) if proof.claim.block.slot.0 == 10) {
                *time = get_time(10, proof_ms);
            }
        }
        assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, 7), [expected]);
    }
}

/// The proof is released at 180 ms, and arrives at 400 ms.
#[test]
fn early_proof_is_marked_under_a_delay_only_if_two_hops_reach_the_deadline() {
    for (hop_ms, expected) in [(300, (6, 9)), (380, (6, 11))] {
        let mut run = create_run(&format!("kind = 'delay', amount = '{hop_ms}ms'"));
        for (time, _, input) in &mut run.inputs {
            if let Input::Event(Event::ViewFrozen(view)) = input
                && *time == get_time(10, 905)
            {
                (view.block_received_at, view.proof_received_at) = (get_time(10, hop_ms), Some(get_time(10, 400)));
            }
        }
        assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, 7), [expected]);
    }
}

/// Validator 3 signs again two slots after `restart_slot`, and the fsyncs can last until slot 25.
#[test]
fn recovery_marks_the_slots_of_the_slow_fsyncs_that_it_avoids() {
    for (validator, restart_slot, expected) in [(3, 7, (6, 26)), (3, 6, (5, 26)), (3, 5, (4, 7)), (4, 7, (6, 9))] {
        let run = create_run(&format!("kind = 'slow-disk', validators = '{validator}', slots = 8, amount = '10s'"));
        assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, restart_slot), [expected]);
    }
}

/// The fsyncs can last until slot 41.
#[test]
fn vote_stall_after_a_marked_block_is_marked_while_slow_fsyncs_can_be_pending() {
    for (restart_slot, expected) in [(6, (5, 42)), (3, (2, 5))] {
        let mut run = create_run("kind = 'slow-disk', validators = '4-9', slots = 8, amount = '19700ms'");
        stall_votes(&mut run);
        assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, restart_slot), [expected]);
    }
}

#[test]
fn partition_with_a_quorum_does_not_end_the_marks_of_a_proof_fault() {
    for faults in [
        "{ kind = 'omit-proof', slots = '10-20' }",
        "{ kind = 'withhold-proof', slots = '10-20' }, { kind = 'delay', amount = '497ms' }",
    ] {
        let text = format!(
            "protocol.voting_rule = 'frozen-only'\n\
             faults = [{faults}, {{ kind = 'partition', slots = '16-30', groups = [{{ validators = '0' }}] }}]"
        );
        let run = Run::with_scenario(10, &"p".repeat(50), &text, |_, _| {});
        assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, 7), [(6, 21)], "{text}");
    }
}

#[test]
fn partition_interrupts_the_marks_of_a_stall_only_without_a_quorum() {
    for (validators, slots, expected) in [("0", "14-22", [(6, 9), (16, 18)]), ("0-4", "14-16", [(6, 9), (17, 18)])] {
        let text = format!(
            "faults = [{{ kind = 'crash', builders = 'all', slots = '10-15' }}, \
             {{ kind = 'partition', slots = '{slots}', groups = [{{ validators = '{validators}' }}] }}]"
        );
        let mut run = Run::with_scenario(10, "pppppppppeeeeeeeepppppp", &text, |_, _| {});
        [10, 11].into_iter().for_each(|builder| run.restart_node(builder, 10, 16, 8, false));
        assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, 7), expected, "{text}");
    }
}

#[test]
fn omit_proof_is_marked_under_view_merge_while_proofs_can_be_late() {
    for (other_fault, noop_count, expected) in
        [(", { kind = 'withhold-proof', slots = '10-20' }", 0, (11, 21)), ("", 6, (11, 18))]
    {
        let text = format!("faults = [{{ kind = 'omit-proof', slots = '10-20' }}{other_fault}]");
        let outcomes = format!("{}{}{}", "p".repeat(11), "n".repeat(noop_count), "p".repeat(20));
        let run = Run::with_scenario(10, &outcomes, &text, |_, _| {});
        assert_eq!(list_marked_ranges(run, FailureKind::NodeExit, 12), [expected], "{text}");
    }
}

/// The fsyncs that are pending during the failure end before slot 40. A quorum is 7 of the 10 validators.
#[test]
fn later_empty_slots_renew_the_marks_only_if_the_quorum_needs_a_slow_disk() {
    for (validators, expected) in [("0", false), ("4-7", true)] {
        let text = format!("faults = [{{ kind = 'slow-disk', validators = '{validators}', amount = '10s' }}]");
        for period in 3..=8 {
            let outcomes: String =
                (1..=80).map(|slot| if slot >= 7 && (slot - 7) % period == 0 { 'e' } else { 'p' }).collect();
            let run = Run::with_scenario(10, &outcomes, &text, |_, _| {});
            let ranges = list_marked_ranges(run, FailureKind::NodeExit, 7);
            assert_eq!(ranges.iter().any(|range| range.1 >= 40), expected, "{text}, period {period}: {ranges:?}");
        }
    }
}
