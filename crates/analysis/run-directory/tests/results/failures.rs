//! Unplanned failures: their entries in the summary, and the slots that they mark.

use crate::support::*;
use slotsim_results::{FailureKind::*, *};
use slotsim_types::*;

fn add_failure(run: &mut Run, time: Nanos, kind: FailureKind, node: u32, host: Option<u32>) {
    let failure = Measurement::UnplannedFailure { kind, node: Some(NodeId(node)), host, wall_time_lost: 2 * SECOND };
    run.add_measurement(time, node, failure);
}

/// Restarts `node` from its disk at the start of `slot`. It signs again two slots later.
fn add_restart(run: &mut Run, slot: u64, kind: FailureKind, node: u32, host: Option<u32>) {
    run.restart_node(node, slot, slot, slot - 2, false);
    add_failure(run, get_time(slot, 0), kind, node, host);
}

/// Kills `node` at the start of slot 5, and never restarts it.
fn add_exit(run: &mut Run, node: u32) {
    run.alter_events(|slot, reporter, _| reporter != node || slot < 5);
    run.add_measurement(get_time(5, 0), node, Measurement::NodeDown(NodeId(node)));
    add_failure(run, get_time(5, 0), NodeExit, node, None);
}

fn create_run(faults: &str) -> Run {
    Run::with_scenario(10, &"p".repeat(20), &format!("faults = [{faults}]"), |_, _| {})
}

fn list_marked_ranges(run: Run) -> Vec<(u64, u64)> {
    run.check().0.slots.marked_slots.ranges
}

#[test]
fn host_restart_is_one_failure_that_marks_from_the_first_unsaved_slot_until_its_nodes_sign() {
    let mut run = create_run("");
    [3, 4, 11].into_iter().for_each(|node| add_restart(&mut run, 6, HostRestart, node, Some(1)));
    let (summary, rows) = run.check();
    let marked_slots: SlotSet = (5..=8).collect();
    let expected = UnplannedFailure {
        kind: HostRestart,
        slot: 6,
        nodes: vec![3, 4, 11],
        host: Some(1),
        marked_slots,
        wall_seconds_lost: 2.0,
    };
    assert_eq!(summary.unplanned_failures, [expected]);
    let labels: Vec<_> = rows[3..9].iter().map(|row| row.unplanned_failure.as_str()).collect();
    assert_eq!(labels, ["", "host-restart", "host-restart", "host-restart", "host-restart", ""]);
    let text = summary.to_string();
    assert!(
        text.contains("host-restart in slot 6 (validators 3-4; builder 1; host 1): marked 4 slots (5-8), lost 2.0 s"),
        "{text}"
    );
    assert!(text.contains("TIMING INVALID: unplanned failures (host-restart) marked 4 of 20 slots"), "{text}");
    assert!(!text.contains("overloaded"), "{text}");
}

#[test]
fn failure_after_the_save_of_the_previous_slot_does_not_mark_that_slot() {
    for (offset_ms, first_slot) in [(199, 5), (201, 6)] {
        let mut run = create_run("");
        add_failure(&mut run, get_time(6, offset_ms), MessageLoss, 3, None);
        assert_eq!(list_marked_ranges(run), [(first_slot, 7)]);
    }
}

#[test]
fn failure_during_a_finality_stall_marks_every_unsaved_slot() {
    let mut run = Run::new("pppeeepppp");
    add_failure(&mut run, get_time(6, 500), MessageLoss, 3, None);
    assert_eq!(list_marked_ranges(run), [(3, 7)]);
}

#[test]
fn failure_marks_the_slots_that_clocks_ahead_of_true_time_have_reached() {
    for node in [3, 11] {
        let mut run = create_run("{ kind = 'clock-offset', validators = '0-9', builders = '0-1', amount = '600%' }");
        add_restart(&mut run, 12, NodeExit, node, None);
        run.inputs.sort_by_key(|&(time, ..)| time);
        run.inputs.iter_mut().for_each(|(time, ..)| *time = (*time - get_time(6, 0)).max(0));
        assert_eq!(list_marked_ranges(run), [(6, 14)], "node {node}");
    }
}

fn assert_marks_wait_with_the_chain(other_faults: &str) {
    let fault = "{ kind = 'clock-offset', validators = '0-9', builders = '0-1', amount = '600%', slots = '1-5' }";
    let mut run = create_run(&format!("{fault}, {other_faults}"));
    // The chain works on slot 11 in slot 5 of true time, and then waits.
    run.inputs.sort_by_key(|&(time, ..)| time);
    for (time, ..) in run.inputs.iter_mut().filter(|(time, ..)| *time < get_time(12, 0)) {
        *time = (*time - get_time(6, 0)).max(0);
    }
    run.add_measurement(get_time(9, 0), 3, Measurement::NodeDown(NodeId(3)));
    add_failure(&mut run, get_time(9, 0), NodeExit, 3, None);
    run.add_event(get_time(9, 2), 3, Event::Started { saved_slot: Slot(10), is_restart: true });
    run.add_event(get_time(9, 4), 3, Event::Recovered { first_slot: Slot(13) });
    assert_eq!(list_marked_ranges(run), [(9, 13)], "the marks do not end with the recovery");
}

#[test]
fn marks_do_not_advance_while_the_chain_waits_for_true_time() {
    assert_marks_wait_with_the_chain("");
}

#[test]
fn marks_do_not_advance_while_the_chain_waits_under_a_second_offset() {
    assert_marks_wait_with_the_chain("{ kind = 'clock-offset', validators = '0', amount = '10%', slots = '6-11' }");
    for (validators, amount) in [("0-5", "600%"), ("0-9", "-200%"), ("0-9", "10%")] {
        assert_marks_wait_with_the_chain(&format!(
            "{{ kind = 'clock-offset', validators = '{validators}', amount = '{amount}', slots = '6-11' }}"
        ));
    }
}

#[test]
fn marks_advance_with_a_quorum_of_clocks_that_is_ahead_while_nothing_is_saved() {
    let faults = "faults = [{ kind = 'clock-offset', validators = '0-6', builders = '0-1', amount = '600%' }]";
    let mut run = Run::with_scenario(10, &format!("{}{}", "p".repeat(10), "e".repeat(20)), faults, |_, _| {});
    add_failure(&mut run, get_time(12, 0), NodeExit, 3, None);
    run.add_measurement(get_time(12, 0), 3, Measurement::NodeDown(NodeId(3)));
    run.inputs.sort_by_key(|&(time, ..)| time);
    run.inputs.iter_mut().for_each(|(time, ..)| *time = (*time - get_time(6, 0)).max(0));
    run.inputs.retain(|&(time, ..)| time < get_time(15, 0));
    run.add_measurement(get_time(15, 0), 0, Measurement::TimerHostDelay(0));
    assert_eq!(list_marked_ranges(run), [(6, 21)]);
}

#[test]
fn marked_slots_are_in_no_rate_percentile_or_reason() {
    let mut run = Run::new("pppppnepnp");
    add_restart(&mut run, 6, NodeExit, 3, None);
    run.add_measurement(get_time(6, 900), 0, Measurement::TimerHostDelay(SECOND));
    let (summary, rows) = run.check();
    let slots = &summary.slots;
    assert_eq!(slots.outcomes, Outcomes { proven: 7, noop: 2, empty: 1, unsaved: 0 });
    assert_eq!(slots.marked_outcomes, Outcomes { proven: 2, noop: 1, empty: 1, unsaved: 0 });
    assert_eq!((slots.fault_free.slot_count, slots.fault_free.proven_count), (6, 5));
    assert_eq!((slots.noop_reasons.values().sum::<u64>(), slots.empty_reasons.len()), (1, 0));
    assert_eq!(slots.builders.iter().map(|builder| builder.noops).sum::<u64>(), 1);
    assert_eq!(summary.time_to_save_ms.unwrap().count, 6 * 12);
    assert_eq!(summary.histograms.block_arrival_ms.iter().map(|bin| bin.1).sum::<u64>(), 6 * 10);
    assert_eq!(summary.host_overloaded_slots.slot_count, 0);
    assert_eq!(*slots, SlotStatistics::from_rows(&Run::new("p").options.config, &rows));
}

#[test]
fn marked_and_overloaded_slots_share_the_limit_of_valid_timing() {
    for (overloaded_slot, expected_status) in [(6, 0), (50, 3)] {
        let mut run = Run::new(&"p".repeat(400));
        add_restart(&mut run, 6, NodeTimeout, 3, None);
        run.add_measurement(get_time(overloaded_slot, 900), 0, Measurement::TimerHostDelay(SECOND));
        let summary = run.check().0;
        assert_eq!(summary.get_exit_status(), expected_status, "{summary}");
    }
}

#[test]
fn stalls_are_listed_and_mark_nothing() {
    let mut run = create_run("");
    for (offset_ms, node) in [(100, 1), (100, 2), (700, 2)] {
        add_failure(&mut run, get_time(6, offset_ms), FailureKind::Stall, node, Some(0));
    }
    let (summary, expected) = (run.check().0, create_run("").check().0);
    let nodes: Vec<_> = summary.unplanned_failures.iter().map(|failure| failure.nodes.clone()).collect();
    assert_eq!(nodes, [vec![1, 2], vec![2]]);
    assert_eq!(Summary { unplanned_failures: Vec::new(), ..summary }, expected);
}

#[test]
fn repeated_reports_of_consecutive_slots_are_one_failure() {
    let mut run = create_run("");
    [4, 5, 6, 12].into_iter().for_each(|slot| add_failure(&mut run, get_time(slot, 500), NodeStopped, 3, None));
    let failures = run.check().0.unplanned_failures;
    let failures: Vec<_> = failures.into_iter().map(|it| (it.marked_slots.ranges, it.wall_seconds_lost)).collect();
    assert_eq!(failures, [(vec![(4, 7)], 6.0), (vec![(12, 13)], 2.0)]);
}

#[test]
fn node_that_stays_down_marks_slots_until_a_fault_holds_it_down() {
    for (crashed_validator, last_slot) in [(3, 9), (4, 20)] {
        let mut run = create_run(&format!("{{ kind = 'crash', validators = '{crashed_validator}', slots = '9-12' }}"));
        add_exit(&mut run, 3);
        assert_eq!(list_marked_ranges(run), [(4, last_slot)]);
    }
}

#[test]
fn slow_recovery_marks_slots_unless_a_fault_explains_it() {
    let pause = "{ kind = 'pause', validators = '3', slots = '7-13' }";
    for (fault, expected) in [("", &[(5, 15)][..]), (pause, &[(5, 9), (13, 15)])] {
        let mut run = create_run(fault);
        add_restart(&mut run, 6, NodeExit, 3, None);
        run.alter_events(|_, _, event| !matches!(event, Event::Recovered { .. }));
        run.add_event(get_time(14, 0), 3, Event::Recovered { first_slot: Slot(15) });
        assert_eq!(list_marked_ranges(run), expected);
    }
}

#[test]
fn promises_are_checked_in_marked_slots() {
    let mut run = create_run("");
    add_restart(&mut run, 6, NodeExit, 3, None);
    run.disks.holders.insert(Slot(6), create_bitmap(0..6));
    let summary = run.check().0;
    assert_eq!((summary.get_exit_status(), summary.promises.availability.violations[0].slot), (1, 6));
}

#[test]
fn validator_that_a_fault_holds_down_across_a_resume_stands_in_for_no_later_vote_or_view() {
    let mut run = create_run("{ kind = 'crash', validators = '9', slots = '3-20' }");
    run.alter_events(|slot, node, event| {
        if let (15, Event::ViewFrozen(frozen)) = (slot, &mut *event) {
            frozen.view = View::Late;
        }
        let is_vote = matches!(event, Event::Attested(Statement { kind: StatementKind::Vote, .. }));
        !(node == 9 && slot >= 3 || is_vote && slot == 12 && node >= 6)
    });
    run.add_measurement(get_time(3, 0), 9, Measurement::NodeDown(NodeId(9)));
    run.add_measurement(get_time(6, 0), 9, Measurement::NodeUnobserved(NodeId(9)));
    add_failure(&mut run, get_time(6, 0), Resume, 9, None);
    add_restart(&mut run, 6, Resume, 3, None);
    let promises = run.check().0.promises;
    let slots = [promises.agreement, promises.validity].map(|promise| Some(promise.first_violation?.slot));
    assert_eq!(slots, [Some(11), Some(15)]);
}

#[test]
fn recovery_that_a_fault_delays_marks_the_slots_of_its_proposer_and_those_after_the_fault() {
    use slotsim_spec::ProposerRules;
    let config = create_run("").options.config;
    let node = config.get_scheduled_proposer(Slot(12));
    let mut run = create_run(&format!(
        "{{ kind = 'clock-offset', validators = '{node}-{node}', slots = '2-15', amount = '2h' }}"
    ));
    add_restart(&mut run, 4, NodeExit, node.0, None);
    run.alter_events(|_, _, event| !matches!(event, Event::Recovered { .. }));
    run.add_event(get_time(16, 0), node.0, Event::Recovered { first_slot: Slot(18) });
    let proposed_slots = (8..16).filter(|&slot| config.get_scheduled_proposer(Slot(slot)) == node);
    let expected: SlotSet = (3..=7).chain(proposed_slots.flat_map(|slot| [slot - 1, slot])).chain(15..=18).collect();
    assert_eq!(list_marked_ranges(run), expected.ranges);
}

#[test]
fn builder_that_restarts_during_a_stall_marks_it_only_while_it_lacks_its_state() {
    for (is_lagging, last_slot) in [(false, 8), (true, 15)] {
        let mut run = Run::new("ppppeeeeeeeeepp");
        add_restart(&mut run, 5, NodeExit, 11, None);
        run.add_event(get_time(5, 9), 11, Event::ExecutionLag { is_lagging });
        assert_eq!(list_marked_ranges(run), [(4, last_slot)]);
    }
}

#[test]
fn stopped_validators_are_the_cause_of_their_stall() {
    let mut run = Run::new("pppeeepppp");
    for (slot, node) in (4..=6).flat_map(|slot| (0..10).map(move |node| (slot, node))) {
        add_failure(&mut run, get_time(slot, 0), NodeStopped, node, None);
    }
    let (summary, rows) = run.check();
    assert_eq!(summary.stalls[0].cause, StallCause::ValidatorsDown);
    assert_eq!(rows[4].loss_cause, Some(LossCause::ProposerPaused));
}

#[test]
fn attacks_in_marked_slots_are_not_counted() {
    let mut run = create_run("{ kind = 'withhold-proof', slots = '1-20' }");
    add_restart(&mut run, 6, NodeExit, 3, None);
    let attacks = run.check().0.attacks.into_values().next().unwrap();
    assert_eq!((attacks.attack_count, attacks.missed_slots.ranges), (16, vec![(1, 4), (9, 20)]));
}

#[test]
fn rollback_and_gap_after_a_lost_event_log_are_violations() {
    for (saved_slot, skipped_slot, expected) in [(6, 0, None), (2, 0, Some(3)), (6, 12, Some(13))] {
        let mut run = create_run("");
        run.add_measurement(get_time(8, 0), 3, Measurement::NodeUnobserved(NodeId(3)));
        run.restart_node(3, 8, 10, saved_slot, false);
        run.alter_events(|_, node, event| {
            node != 3 || !matches!(event, Event::Saved(record) if record.slot.0 == skipped_slot)
        });
        assert_eq!(run.check().0.promises.order.first_violation.map(|finding| finding.slot), expected);
    }
}

#[test]
fn builder_that_never_regains_its_state_leaves_recovery_incomplete() {
    for (is_lagging, expected) in [(false, PromiseStatus::Holds), (true, PromiseStatus::Incomplete)] {
        let mut run = create_run("");
        run.restart_node(11, 5, 6, 3, false);
        run.add_event(get_time(6, 9), 11, Event::ExecutionLag { is_lagging: true });
        run.add_event(get_time(15, 0), 11, Event::ExecutionLag { is_lagging });
        assert_eq!(run.check().0.promises.recovery.status, expected);
    }
}

/// Returns the marks of a recovery of validator 3 from slot 4 to slot 18, while `fault` is in force in slots 2 to 15.
fn list_marked_ranges_of_long_recovery(fault: &str) -> Vec<(u64, u64)> {
    let mut run = create_run(&format!("{{ {fault}, slots = '2-15' }}"));
    add_restart(&mut run, 4, NodeExit, 3, None);
    run.alter_events(|_, _, event| !matches!(event, Event::Recovered { .. }));
    run.add_event(get_time(16, 0), 3, Event::Recovered { first_slot: Slot(18) });
    list_marked_ranges(run)
}

#[test]
fn recovering_validator_that_would_complete_the_quorum_marks_slots() {
    assert_eq!(list_marked_ranges_of_long_recovery("kind = 'pause', validators = '7-9'"), [(3, 18)]);
}

#[test]
fn recovering_validator_that_would_complete_the_quorum_of_its_side_of_a_partition_marks_slots() {
    let ranges = list_marked_ranges_of_long_recovery("kind = 'partition', groups = [{ validators = '7-9' }]");
    assert_eq!(ranges, [(3, 18)], "slots that lack only validator 3 are unmarked");
    let fault = "kind = 'partition', one_way = true, groups = [{ validators = '7-9' }]";
    assert_eq!(list_marked_ranges_of_long_recovery(fault), [(3, 18)]);
}

#[test]
fn recovering_validator_that_decides_no_quorum_of_a_partition_marks_only_its_proposals() {
    for validators in ["3-5", "8-9", "6-9"] {
        let fault = format!("kind = 'partition', groups = [{{ validators = '{validators}' }}]");
        assert_eq!(list_marked_ranges_of_long_recovery(&fault), [(3, 7), (9, 10), (12, 13), (15, 18)], "{validators}");
    }
}

/// Returns the availability of a live run with 100 proven slots. Its client gets the nth of `results` in slot n + 5.
fn check_live_availability(settings: &str, results: &[RetrievalResult]) -> PromiseResult {
    let mut run = Run::with_scenario(10, &"p".repeat(100), settings, |_, _| {});
    for (index, &result) in (0..).zip(results) {
        let (node, requested_at) = (NodeId(index % 10), get_time(u64::from(index) + 5, 0));
        let retrieval = Measurement::Retrieval { node, slot: Slot(2), result, requested_at };
        run.add_measurement(requested_at, node.0, retrieval);
    }
    finish_live_run(run)
}

/// Returns the availability of `run` as that of a live run.
fn finish_live_run(mut run: Run) -> PromiseResult {
    let mut recorder = Recorder::new_in_memory(run.options.clone());
    run.feed(&mut recorder, 1, u64::from(u32::MAX));
    let report = EngineReport { is_complete: true, clock: Some("paced".into()), ..Default::default() };
    recorder.finish_with_rows([], &mut run.disks, report).unwrap().0.promises.availability
}

#[test]
fn live_run_in_which_no_node_answers_a_retrieval_leaves_availability_incomplete() {
    for results in [&[][..], &[RetrievalResult::Refused]] {
        let status = check_live_availability("", results).status;
        assert_eq!(status, PromiseStatus::Incomplete, "availability holds without an answered retrieval");
    }
}

#[test]
fn live_run_whose_payloads_expire_during_a_request_needs_no_answer() {
    assert_eq!(check_live_availability("protocol.custody_retention_slots = 2", &[]).status, PromiseStatus::Holds);
}

#[test]
fn refusals_are_counted_and_leave_availability_incomplete_if_they_are_the_majority_or_the_answers_end() {
    use RetrievalResult::*;
    for (refusal_count, later_results, expected) in [
        (15, &[][..], PromiseStatus::Holds),
        (16, &[], PromiseStatus::Incomplete),
        (80, &[Correct], PromiseStatus::Incomplete),
        (40, &[Correct; 38], PromiseStatus::Incomplete),
        (40, &[Correct; 39], PromiseStatus::Holds),
        (16, &[TimedOut], PromiseStatus::Violated),
        (16, &[Failed], PromiseStatus::Violated),
    ] {
        let promise =
            check_live_availability("", &[&[Correct], &[Refused; 80][..refusal_count], later_results].concat());
        assert_eq!((promise.status, promise.examined["refused_retrievals"]), (expected, refusal_count as u64));
    }
}

#[test]
fn closed_ports_of_running_nodes_leave_availability_incomplete_after_an_answer() {
    use RetrievalResult::*;
    for (count, expected) in [(15, PromiseStatus::Holds), (16, PromiseStatus::Incomplete)] {
        assert_eq!(check_live_availability("", &[&[Correct], &[Unreachable; 16][..count]].concat()).status, expected);
    }
    let promise = check_live_availability("", &[&[Correct, Refused], &[Unreachable; 15][..]].concat());
    let expected = "1 requests were refused, and 15 connections to running nodes failed";
    assert!(format!("{promise:?}").contains(expected), "{promise:?}");
}

#[test]
fn closed_port_of_a_node_that_is_down_is_no_refusal() {
    let mut run = create_run("");
    run.restart_node(3, 6, 9, 4, false);
    for (slot, result) in [(5, RetrievalResult::Correct)].into_iter().chain([(7, RetrievalResult::Unreachable); 16]) {
        let (node, requested_at) = (NodeId(3), get_time(slot, 0));
        run.add_measurement(requested_at, 3, Measurement::Retrieval { node, slot: Slot(2), result, requested_at });
    }
    assert_eq!(finish_live_run(run).status, PromiseStatus::Holds);
}

#[test]
fn node_that_stays_unobserved_makes_agreement_incomplete_unless_it_was_down() {
    for (is_down, expected) in [(false, PromiseStatus::Incomplete), (true, PromiseStatus::Holds)] {
        let mut run = create_run(if is_down { "{ kind = 'crash', validators = '3', slots = '8-20' }" } else { "" });
        run.alter_events(|slot, node, _| node != 3 || slot < 8);
        if is_down {
            run.add_measurement(get_time(8, 0), 3, Measurement::NodeDown(NodeId(3)));
        }
        run.add_measurement(get_time(8, 1), 3, Measurement::NodeUnobserved(NodeId(3)));
        let summary = run.check().0;
        assert_eq!(summary.promises.agreement.status, expected, "{summary}");
        assert_eq!(summary.to_string().contains("the events of validator 3 are missing"), !is_down, "{summary}");
    }
}

#[test]
fn exit_after_a_lost_event_log_marks_the_slots_since_that_loss() {
    let mut run = create_run("");
    run.alter_events(|slot, node, _| node != 3 || !(8..10).contains(&slot));
    run.add_measurement(get_time(8, 0), 3, Measurement::NodeUnobserved(NodeId(3)));
    add_restart(&mut run, 10, NodeExit, 3, None);
    assert_eq!(list_marked_ranges(run), [(8, 12)]);
}

#[test]
fn validator_that_restarts_during_a_stall_marks_the_end_of_that_stall() {
    let faults = "faults = [{ kind = 'delay', slots = '5-13', amount = '300ms' }]";
    let mut run = Run::with_scenario(10, "ppppeeeeeeeeepppp", faults, |_, _| {});
    run.restart_node(3, 7, 7, 3, false);
    add_failure(&mut run, get_time(7, 0), NodeExit, 3, None);
    assert_eq!(list_marked_ranges(run), [(4, 10), (14, 14)]);
}

#[test]
fn validator_that_is_paused_during_a_whole_slot_has_no_missing_events() {
    for (times, expected) in [
        ("slots = '5-20'", vec![]),
        ("slots = '5-10'", vec![(11, 12)]),
        ("slots = '10-20', offset = '500ms'", vec![(10, 10)]),
        ("slots = '10', duration = '10ms'", vec![(10, 12)]),
    ] {
        let mut run = create_run(&format!("{{ kind = 'pause', validators = '3-3', {times} }}"));
        run.alter_events(|slot, node, event| {
            let is_view_absent = node < 3 && (10..=12).contains(&slot) && matches!(event, Event::ViewFrozen(_));
            !is_view_absent && (node != 3 || slot < 5)
        });
        run.add_measurement(get_time(5, 0), 3, Measurement::NodeUnobserved(NodeId(3)));
        assert_eq!(list_marked_ranges(run), expected, "{times}");
    }
}

#[test]
fn views_that_are_missing_with_the_event_log_of_a_lost_host_mark_their_slots() {
    for is_log_lost in [true, false] {
        let mut run = create_run("");
        run.alter_events(|slot, node, event| {
            let is_view_absent = node < 3 && (10..=12).contains(&slot) && matches!(event, Event::ViewFrozen(_));
            !is_view_absent && (node != 3 || slot < 5)
        });
        let measurement = if is_log_lost { Measurement::NodeUnobserved } else { Measurement::NodeDown };
        run.add_measurement(get_time(5, 0), 3, measurement(NodeId(3)));
        let (summary, rows) = run.check();
        assert!(rows[9..12].iter().all(|row| row.reason == Reason::ViewsMissing || !is_log_lost));
        let expected: SlotSet = (10..=12).filter(|_| is_log_lost).collect();
        assert_eq!(rows.iter().filter(|row| row.is_marked()).map(|row| row.slot).collect::<SlotSet>(), expected);
        assert_eq!(summary.slots.marked_slots, expected);
    }
}

#[test]
fn mark_for_missing_events_subtracts_each_arrival_once() {
    let mut run = create_run("");
    run.alter_events(|_, node, event| node > 3 || node < 3 && !matches!(event, Event::ViewFrozen(_)));
    run.add_measurement(get_time(1, 0), 3, Measurement::NodeUnobserved(NodeId(3)));
    assert_eq!(list_marked_ranges(run), [(1, 20)]);
}

/// Returns a run that lacks the events of validator 3 from `loss_slot` on, until a failure of `kind` restarts it in slot 12.
fn create_run_with_lost_events(faults: &str, loss_slot: u64, kind: FailureKind, is_disk_lost: bool) -> Run {
    let mut run = create_run(faults);
    run.restart_node(3, 12, 12, if is_disk_lost { 0 } else { loss_slot - 2 }, is_disk_lost);
    run.alter_events(|slot, node, _| node != 3 || !(loss_slot..12).contains(&slot));
    run.add_measurement(get_time(loss_slot, 0), 3, Measurement::NodeUnobserved(NodeId(3)));
    add_failure(&mut run, get_time(12, 0), kind, 3, Some(1));
    run
}

#[test]
fn failure_of_a_host_marks_the_slots_whose_events_were_lost_with_it() {
    for (kind, is_disk_lost) in [(HostLost, true), (Resume, true), (HostRestart, false)] {
        let (summary, rows) = create_run_with_lost_events("", 9, kind, is_disk_lost).check();
        assert_eq!(summary.unplanned_failures[0].marked_slots.ranges, [(9, 14)], "{kind}");
        assert_eq!((rows[8].timely_count, &rows[8].unplanned_failure), (9, &kind.to_string()));
        assert!(rows.iter().all(|row| row.is_marked() || row.timely_count == 10), "{kind}");
    }
}

#[test]
fn failure_of_a_host_does_not_mark_the_slots_since_an_old_copy() {
    assert_eq!(list_marked_ranges(create_run_with_lost_events("", 3, HostLost, true)), [(11, 14)]);
}

#[test]
fn pause_before_the_failure_of_a_host_is_a_loss_of_events_only_with_the_disk() {
    for (is_disk_lost, first_slot) in [(false, 10), (true, 9)] {
        let pause = "{ kind = 'pause', validators = '3-3', slots = '10-11' }";
        let run = create_run_with_lost_events(pause, 9, Resume, is_disk_lost);
        assert_eq!(list_marked_ranges(run), [(first_slot, 14)]);
    }
}

#[test]
fn paused_validator_is_not_down_because_its_event_log_ends() {
    use slotsim_spec::ProposerRules;
    let node = create_run("").options.config.get_scheduled_proposer(Slot(12));
    for (is_down, cause) in [(false, LossCause::ProposerPaused), (true, LossCause::ProposerDown)] {
        let faults = format!("faults = [{{ kind = 'pause', validators = '{node}-{node}', slots = '10-20' }}]");
        let mut run = Run::with_scenario(10, "pppppppppppepppppppp", &faults, |_, _| {});
        run.alter_events(|slot, reporter, _| reporter != node.0 || slot < 10);
        if is_down {
            run.add_measurement(get_time(10, 0), node.0, Measurement::NodeDown(node));
        }
        run.add_measurement(get_time(10, 1), node.0, Measurement::NodeUnobserved(node));
        let row = &run.check().1[11];
        assert_eq!(
            (row.loss_cause, row.proposer_down, row.down_validator_count),
            (Some(cause), is_down, is_down.into())
        );
    }
}

#[test]
fn restart_during_a_pause_changes_no_cause_of_an_unmarked_slot() {
    use slotsim_spec::ProposerRules;
    let node = create_run("").options.config.get_scheduled_proposer(Slot(12));
    let faults = format!("faults = [{{ kind = 'pause', validators = '{node}-{node}', slots = '4-20' }}]");
    let mut run = Run::with_scenario(10, "pppppppppppepppppppp", &faults, |_, _| {});
    run.alter_events(|slot, reporter, _| reporter != node.0 || slot < 4);
    let failure =
        Measurement::UnplannedFailure { kind: FailureKind::NodeExit, node: Some(node), host: None, wall_time_lost: 0 };
    run.add_measurement(get_time(6, 0), node.0, Measurement::NodeDown(node));
    run.add_measurement(get_time(6, 0), node.0, failure);
    let row = &run.check().1[11];
    assert!(
        row.loss_cause == Some(LossCause::ProposerPaused) || !row.unplanned_failure.is_empty(),
        "the restart changed the cause of an unmarked slot"
    );
}

/// Returns a run with an empty slot 12, and the proposer of that slot. `faults` has `NODE` in place of its index.
fn create_run_with_paused_proposer(faults: &str) -> (Run, u32) {
    use slotsim_spec::ProposerRules;
    let node = create_run("").options.config.get_scheduled_proposer(Slot(12)).0;
    let faults = format!("faults = [{}]", faults.replace("NODE", &format!("validators = '{node}-{node}'")));
    (Run::with_scenario(10, "pppppppppppepppppppp", &faults, |_, _| {}), node)
}

#[test]
fn failure_during_a_pause_keeps_the_state_that_an_undisturbed_run_shows() {
    let pause = "{ kind = 'pause', NODE, slots = '4-20' }";
    let crash_and_pause = format!("{{ kind = 'crash', NODE, slots = '3-4' }}, {pause}");
    // A node whose `crash` ends during a pause is down in an undisturbed run too.
    for (faults, is_down) in [(pause, false), (&crash_and_pause, true)] {
        let [mut expected_rows, rows, rows_after_two_failures] = [&[][..], &[6], &[6, 8]].map(|failure_slots| {
            let (mut run, node) = create_run_with_paused_proposer(faults);
            run.alter_events(|slot, reporter, _| reporter != node || slot < 3);
            for &slot in failure_slots.iter().chain(is_down.then_some(&3)) {
                run.add_measurement(get_time(slot, 0), node, Measurement::NodeDown(NodeId(node)));
            }
            failure_slots.iter().for_each(|&slot| add_failure(&mut run, get_time(slot, 0), Resume, node, None));
            let rows = run.check().1.into_iter().skip(9);
            Vec::from_iter(rows.map(|row| {
                (row.reason, row.loss_cause, row.proposer_down, row.down_validator_count, row.unplanned_failure)
            }))
        });
        assert_eq!(expected_rows[2].2, is_down);
        // Slot 20 is unsaved when the pause ends.
        // Slots 17 to 19 lose the arrivals of a node that was up.
        let first_marked_index = if is_down { 10 } else { 7 };
        expected_rows[first_marked_index..].iter_mut().for_each(|row| row.4 = Resume.to_string());
        assert_eq!(rows, expected_rows, "{faults}");
        assert_eq!(rows_after_two_failures, expected_rows, "{faults}");
    }
}

#[test]
fn recovery_that_a_pause_interrupts_changes_no_cause_of_an_unmarked_slot() {
    // The second pause ends within slot 12, in which an undisturbed node can still propose.
    for (times, is_marked) in [("slots = '7-13'", false), ("slots = '7-12', duration = '6010ms'", true)] {
        let (mut run, node) = create_run_with_paused_proposer(&format!("{{ kind = 'pause', NODE, {times} }}"));
        add_restart(&mut run, 6, NodeExit, node, None);
        run.alter_events(|_, _, event| !matches!(event, Event::Recovered { .. }));
        run.add_event(get_time(14, 0), node, Event::Recovered { first_slot: Slot(15) });
        let row = &run.check().1[11];
        assert_eq!(row.is_marked(), is_marked, "{times}");
        assert!(is_marked || row.loss_cause == Some(LossCause::ProposerPaused), "{:?}", row.loss_cause);
    }
}

#[test]
fn failure_of_a_paused_node_marks_the_slot_within_which_its_pause_began() {
    for (times, restart_slot, first_slot) in [
        ("slots = '9-13', offset = '600ms'", 14, 9),
        ("slots = '9-13'", 14, 10),
        ("slots = '9-11', offset = '600ms'", 12, 9),
        // The row of slot 9 is still open for arrivals when this pause ends.
        ("slots = '9-11'", 12, 9),
    ] {
        let mut run = create_run(&format!("{{ kind = 'pause', validators = '3-3', {times} }}"));
        run.restart_node(3, 11, restart_slot, 7, false);
        run.alter_events(|slot, node, _| node != 3 || !(9..restart_slot).contains(&slot));
        add_failure(&mut run, get_time(11, 0), NodeExit, 3, None);
        assert_eq!(list_marked_ranges(run), [(first_slot, restart_slot + 2)], "{times}");
    }
}

/// Removes the events of `node` from slot 5 on, as `resume` of an old copy finds them after the loss of its disk.
fn remove_event_log(run: &mut Run, node: u32) {
    run.alter_events(|slot, reporter, _| reporter != node || slot < 5);
    run.add_measurement(get_time(5, 0), node, Measurement::NodeUnobserved(NodeId(node)));
}

#[test]
fn missing_events_change_no_reason_of_an_unmarked_slot() {
    // Exactly Q validators are timely for slot 10, and only validator 3 for slot 12, whose builder is node 10.
    let create_split_run = || {
        let mut run = Run::new("pppppppppppnpnpppppp");
        run.alter_events(|slot, node, event| {
            match event {
                Event::ViewFrozen(view) if slot == 10 && node >= 7 => {
                    (view.view, view.proof_received_at) = (View::Late, None)
                }
                Event::ViewFrozen(view) if slot == 12 && node == 3 => {
                    (view.view, view.proof_received_at) = (View::Timely, Some(get_time(12, 210)))
                }
                _ => {}
            }
            true
        });
        let proof = create_proof(&*run.options.backend, &run.options.config, &run.disks.blocks[13], Digest::default());
        run.add_event(get_time(14, 1100), 10, Event::ProofPublished(proof));
        run
    };
    let expected_rows = create_split_run().check().1;
    for (node, changed_slots) in [(3, &[10, 12][..]), (10, &[14])] {
        let mut run = create_split_run();
        remove_event_log(&mut run, node);
        let rows = run.check().1;
        let changed_rows = rows.iter().zip(&expected_rows).filter(|(row, expected)| row.reason != expected.reason);
        let marks = Vec::from_iter(changed_rows.map(|(row, _)| (row.slot, row.is_marked())));
        assert_eq!(marks, Vec::from_iter(changed_slots.iter().map(|&slot| (slot, true))));
        assert!(rows.iter().all(|row| row.reason != Reason::Timely || !row.is_marked()));
    }
}

#[test]
fn missing_events_make_no_attack_miss() {
    let mut run = create_run("{ kind = 'split-view', slots = '3-10', recipients = '0-9' }");
    remove_event_log(&mut run, 3);
    let attacks = run.check().0.attacks.into_values().next().unwrap();
    assert_eq!((attacks.attack_count, attacks.first_miss), (2, None));
}

#[test]
fn slots_that_are_marked_for_missing_events_belong_to_a_listed_failure() {
    let mut run = Run::new("pppppppppeppeppppppp");
    [3, 4].into_iter().for_each(|node| remove_event_log(&mut run, node));
    let summary = run.check().0;
    let marked_slots = SlotSet::from_iter([10, 13]);
    assert_eq!(summary.slots.marked_slots, marked_slots);
    let expected =
        UnplannedFailure { kind: Resume, slot: 5, nodes: vec![3, 4], host: None, marked_slots, wall_seconds_lost: 0.0 };
    assert_eq!(summary.unplanned_failures, [expected]);
}

#[test]
fn events_of_a_node_whose_log_is_lost_during_its_crash_are_missing_once_that_ends() {
    let faults = "faults = [{ kind = 'crash', validators = '3-3', slots = '4-11' }]";
    let mut run = Run::with_scenario(10, "pppppppppeppeppppppp", faults, |_, _| {});
    run.add_measurement(get_time(4, 0), 3, Measurement::NodeDown(NodeId(3)));
    remove_event_log(&mut run, 3);
    assert_eq!(list_marked_ranges(run), [(13, 13)]);
}

#[test]
fn validator_is_not_down_in_the_slot_in_which_its_event_log_ends_before_a_pause() {
    for times in ["slots = '10-20'", "slots = '9-20', offset = '1000ms'", "slots = '10-20', offset = '10ms'"] {
        let mut run = create_run(&format!("{{ kind = 'pause', validators = '3-3', {times} }}"));
        run.alter_events(|slot, node, _| node != 3 || slot < 10);
        run.add_measurement(get_time(9, 907), 3, Measurement::NodeUnobserved(NodeId(3)));
        assert!(run.check().1.iter().all(|row| row.down_validator_count == 0), "{times}");
    }
    let mut run = create_run("");
    run.add_measurement(get_time(5, 0), 3, Measurement::NodeUnobserved(NodeId(3)));
    add_exit(&mut run, 3);
    assert_eq!(run.check().1[4].down_validator_count, 1);
}

#[test]
fn failure_of_a_validator_marks_the_slot_whose_proposer_its_last_missing_prevote_selects() {
    for (kind, node, expected) in [(NodeExit, 3, (5, 9)), (NodeStopped, 3, (5, 8)), (NodeStopped, 11, (5, 7))] {
        let mut run = Run::with_scenario(10, &"p".repeat(20), "protocol.proposer_selection = 'skip-absent'", |_, _| {});
        match kind {
            NodeExit => add_restart(&mut run, 6, kind, node, None),
            _ => add_failure(&mut run, get_time(6, 0), kind, node, None),
        }
        assert_eq!(list_marked_ranges(run), [expected], "{kind}, {node}");
    }
}

#[test]
fn event_log_that_ends_between_a_view_and_a_pause_lacks_no_event() {
    for (log_end_ms, expected) in [(907, vec![]), (100, vec![(9, 9)])] {
        let faults = "faults = [{ kind = 'pause', validators = '3-3', slots = '10-20' }]";
        let mut run = Run::with_scenario(10, "ppppppppnppppppppppp", faults, |_, _| {});
        run.inputs.retain(|&(time, node, _)| node.0 != 3 || time <= get_time(9, log_end_ms));
        run.add_measurement(get_time(9, log_end_ms), 3, Measurement::NodeUnobserved(NodeId(3)));
        assert_eq!(list_marked_ranges(run), expected, "{log_end_ms}");
    }
}

#[test]
fn marks_continue_after_a_pause_with_the_first_unsaved_slot() {
    // The rows from slot 10 on also lose the arrivals of a validator.
    for (node, target, first_slot) in [(3, "validators = '3-3'", 10), (11, "builders = '1-1'", 13)] {
        let mut run = create_run(&format!("{{ kind = 'pause', {target}, slots = '4-13' }}"));
        run.restart_node(node, 5, 14, 2, false);
        add_failure(&mut run, get_time(5, 0), NodeExit, node, None);
        let first_slots = Vec::from_iter(list_marked_ranges(run).into_iter().map(|range| range.0));
        assert_eq!(first_slots, [4, first_slot], "{target}");
    }
}

#[test]
fn marks_after_a_pause_cover_the_unsaved_block_and_omit_the_empty_slots_after_it() {
    let faults = "faults = [{ kind = 'pause', validators = '3-3', slots = '4-19' }, \
                  { kind = 'crash', builders = 'all', slots = '11-19' }]";
    let mut run = Run::with_scenario(10, "ppppppppppeeeeeeeeeppppp", faults, |_, _| {});
    run.restart_node(3, 5, 20, 2, false);
    add_failure(&mut run, get_time(5, 0), NodeExit, 3, None);
    assert_eq!(list_marked_ranges(run), [(4, 6), (10, 10), (20, 22)]);
}

/// Returns a run in which `fault` keeps validator 3 from receiving in slots 6 to 20. If it exits in `exit_slot`, it restarts
/// in `restart_slot`. Otherwise it reports the proofs and records of those slots in slot 21.
fn create_run_with_delayed_validator(fault: &str, exit_and_restart_slots: Option<(u64, u64)>) -> Run {
    let mut run = Run::with_scenario(10, &"p".repeat(30), &format!("faults = [{fault}]"), |_, _| {});
    let mut delayed_events = Vec::new();
    run.alter_events(|slot, node, event| {
        let is_delayed = node == 3 && (6..=20).contains(&slot);
        match event {
            Event::Saved(_) if is_delayed => delayed_events.push(event.clone()),
            Event::ViewFrozen(view) if is_delayed && exit_and_restart_slots.is_none() => {
                delayed_events.push(Event::LateProofReceived { block: view.block, received_at: get_time(21, 0) })
            }
            _ => {}
        }
        !is_delayed
    });
    if let Some((exit_slot, restart_slot)) = exit_and_restart_slots {
        run.add_measurement(get_time(exit_slot, 0), 3, Measurement::NodeDown(NodeId(3)));
        add_failure(&mut run, get_time(exit_slot, 0), NodeExit, 3, None);
        run.add_event(get_time(restart_slot, 2), 3, Event::Started { saved_slot: Slot(4), is_restart: true });
        run.add_event(get_time(21, 4), 3, Event::Recovered { first_slot: Slot(23) });
    }
    delayed_events.into_iter().for_each(|event| run.add_event(get_time(21, 3), 3, event));
    run
}

const LONG_PAUSE: &str = "{ kind = 'pause', validators = '3-3', slots = '6-20' }";

/// Requires each unmarked row to equal that of an undisturbed run, except that its slowest save is unknown in `lost_save_slots`.
fn assert_unmarked_rows_match(fault: &str, rows: &[SlotRow], lost_save_slots: std::ops::Range<u64>) {
    let expected_rows = create_run_with_delayed_validator(fault, None).check().1;
    for (row, mut expected) in rows.iter().zip(expected_rows).filter(|(row, _)| !row.is_marked()) {
        if lost_save_slots.contains(&row.slot) {
            assert!(expected.time_to_save_max_ms > expected.time_to_save_p50_ms, "slot {}", row.slot);
            (expected.time_to_save_p99_ms, expected.time_to_save_max_ms) = (None, None);
        }
        assert_eq!(*row, expected);
    }
}

#[test]
fn failure_of_a_paused_validator_marks_the_rows_that_would_have_its_arrivals() {
    for (exit_slot, expected) in [(10, vec![(9, 11), (17, 23)]), (20, vec![(17, 23)]), (21, vec![(17, 23)])] {
        let (summary, rows) = create_run_with_delayed_validator(LONG_PAUSE, Some((exit_slot, 21))).check();
        assert_eq!(summary.slots.marked_slots.ranges, expected, "exit in slot {exit_slot}");
        assert_eq!(summary.unplanned_failures[0].marked_slots.ranges, expected, "exit in slot {exit_slot}");
        let expected_rows = create_run_with_delayed_validator(LONG_PAUSE, None).check().1;
        let changed_rows = rows.iter().zip(expected_rows).filter(|(row, it)| row.proof_p99_ms != it.proof_p99_ms);
        assert_eq!(Vec::from_iter(changed_rows.map(|(row, _)| row.slot)), [17, 18, 19, 20]);
    }
}

#[test]
fn failure_after_a_pause_marks_no_row_that_has_the_arrivals_of_the_validator() {
    let mut run = create_run_with_delayed_validator(LONG_PAUSE, None);
    add_failure(&mut run, get_time(21, 500), NodeExit, 3, None);
    let rows = run.check().1;
    assert_eq!(rows.iter().position(SlotRow::is_marked), Some(20));
    assert_unmarked_rows_match(LONG_PAUSE, &rows, 0..0);
}

#[test]
fn saves_that_the_failure_of_a_paused_node_prevents_rank_last() {
    for exit_slot in [6, 10, 20, 21] {
        let rows = create_run_with_delayed_validator(LONG_PAUSE, Some((exit_slot, 21))).check().1;
        assert_unmarked_rows_match(LONG_PAUSE, &rows, 5..20);
    }
}

#[test]
fn saves_that_the_failure_of_a_partitioned_node_prevents_rank_last() {
    let partition = "{ kind = 'partition', groups = [{ validators = '3-3' }], slots = '6-20' }";
    let rows = create_run_with_delayed_validator(partition, Some((12, 12))).check().1;
    assert!(!rows[..10].iter().any(SlotRow::is_marked));
    assert_unmarked_rows_match(partition, &rows[..15], 5..12);
}

#[test]
fn arrivals_of_a_validator_that_a_partition_keeps_recovering_rank_last() {
    let partition = "{ kind = 'partition', groups = [{ validators = '3-3' }], slots = '6-20' }";
    let [expected, mut row] =
        [None, Some((12, 12))].map(|slots| create_run_with_delayed_validator(partition, slots).check().1.remove(15));
    assert_eq!((row.is_marked(), row.block_p99_ms, row.payload_p99_ms, row.proof_p99_ms), (false, None, None, None));
    // The recording does not show whether the undisturbed validator would have had the items on time.
    assert_eq!((row.payload_delay_ms, row.proof_delay_ms), (None, None));
    (row.payload_delay_ms, row.proof_delay_ms) = (expected.payload_delay_ms, expected.proof_delay_ms);
    assert_eq!(row, expected);
}

/// Returns a run with `fault` in which validator 3 exits in slot 10, and reports only saves from its view of `first_lost_slot` on.
fn create_run_with_lost_views(fault: &str, first_lost_slot: u64) -> Run {
    let mut run = create_run(fault);
    run.alter_events(|slot, node, event| {
        let is_lost = slot > first_lost_slot || slot == first_lost_slot && matches!(event, Event::ViewFrozen(_));
        node != 3 || slot >= 10 || !is_lost || matches!(event, Event::Saved(_))
    });
    add_restart(&mut run, 10, NodeExit, 3, None);
    run
}

#[test]
fn failure_of_a_delayed_validator_marks_the_rows_that_lack_its_proof_arrival() {
    for fault in [
        "{ kind = 'slow-disk', validators = '3-3', amount = '2s', slots = '6-14' }",
        // The fsync ends after the fault.
        "{ kind = 'slow-disk', validators = '3-3', amount = '5s', slots = '6' }",
        "{ kind = 'delay', groups = [{ validators = '3-3' }], amount = '3s', slots = '6-9' }",
    ] {
        let summary = create_run_with_lost_views(fault, 7).check().0;
        assert_eq!(summary.slots.marked_slots.ranges[0].0, 7, "{fault}");
        assert!(!summary.slots.delay_bound.exceeded, "{fault}");
        // No earlier slot is marked if the validator has reported its arrivals.
        assert_eq!(list_marked_ranges(create_run_with_lost_views(fault, 10))[0].0, 9, "{fault}");
    }
}

#[test]
fn missing_arrival_that_a_failure_does_not_cause_still_exceeds_the_delay_bound() {
    for (fault, first_lost_slot, first_marked_slot) in [
        ("{ kind = 'partition', groups = [{ validators = '3-3' }], slots = '7-9' }", 7, 9),
        // The rows up to slot 5 are final before the failure.
        ("{ kind = 'delay', groups = [{ validators = '3-3' }], amount = '60s', slots = '4-9' }", 4, 6),
    ] {
        let summary = create_run_with_lost_views(fault, first_lost_slot).check().0;
        assert_eq!(summary.slots.marked_slots.ranges[0].0, first_marked_slot, "{fault}");
        assert!(summary.slots.delay_bound.exceeded, "{fault}");
    }
}

#[test]
fn summary_does_not_understate_the_saves_that_a_failure_prevents() {
    let [expected, actual] = [None, Some((10, 21))]
        .map(|slots| create_run_with_delayed_validator(LONG_PAUSE, slots).check().0.time_to_save_ms.unwrap());
    assert!(expected.p99 > Some(10_000.0) && expected.max >= expected.p99, "{expected:?}");
    assert_eq!((actual.p50.is_some(), actual.p99, actual.max), (true, None, None));
}

#[test]
fn refusals_after_the_last_answer_leave_availability_incomplete_although_they_are_a_minority() {
    let results = [&[RetrievalResult::Correct; 40][..], &[RetrievalResult::Refused; 16]].concat();
    assert_eq!(check_live_availability("", &results).status, PromiseStatus::Incomplete);
}
