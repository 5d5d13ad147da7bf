//! Unplanned failures: their entries in the summary, and the slots that they mark.

use crate::support::*;
use slotsim_results::{FailureKind::*, *};
use slotsim_types::*;

pub fn add_failure(run: &mut Run, time: ProtocolTime, kind: FailureKind, node: u32, host: Option<u32>) {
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
fn host_restart_is_one_failure_that_marks_its_slots_until_its_nodes_sign() {
    let mut run = create_run("");
    [3, 4, 11].into_iter().for_each(|node| add_restart(&mut run, 6, HostRestart, node, Some(1)));
    let (summary, rows) = run.check();
    let marked_slots: SlotSet = (6..=7).collect();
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
    assert_eq!(labels, ["", "", "host-restart", "host-restart", "", ""]);
    let text = summary.to_string();
    assert!(
        text.contains("host-restart in slot 6 (validators 3-4; builder 1; host 1): marked 2 slots (6-7), lost 2.0 s"),
        "{text}"
    );
    assert!(text.contains("DISTURBED: all five promises hold"), "{text}");
    assert!(!text.contains("overloaded"), "{text}");
}

#[test]
fn marked_slots_are_in_no_rate_percentile_or_reason() {
    let mut run = Run::new("pppppnepnp");
    add_restart(&mut run, 6, NodeExit, 3, None);
    run.add_measurement(get_time(6, 900), 0, Measurement::TimerHostDelay(SECOND));
    let (summary, rows) = run.check();
    let slots = &summary.slots;
    assert_eq!(slots.outcomes, Outcomes { proven: 7, noop: 2, empty: 1, unsaved: 0 });
    assert_eq!(slots.marked_outcomes, Outcomes { proven: 0, noop: 1, empty: 1, unsaved: 0 });
    assert_eq!((slots.fault_free.slot_count, slots.fault_free.proven_count), (8, 7));
    assert_eq!((slots.noop_reasons.values().sum::<u64>(), slots.empty_reasons.len()), (1, 0));
    assert_eq!(slots.builders.iter().map(|builder| builder.noops).sum::<u64>(), 1);
    // Validator 3 restarts before it has saved slot 5.
    assert_eq!(summary.time_to_save_ms.unwrap().count, 8 * 12 - 1);
    assert_eq!(summary.histograms.block_arrival_ms.iter().map(|bin| bin.1).sum::<u64>(), 8 * 10);
    assert_eq!(summary.host_overloaded_slots.slot_count, 0);
    assert_eq!(*slots, SlotStatistics::from_rows(&Run::new("p").options.config, &rows));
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
    assert_eq!(failures, [(vec![(4, 6)], 6.0), (vec![(12, 12)], 2.0)]);
}

#[test]
fn node_that_stays_down_marks_slots_until_a_fault_holds_it_down() {
    for (crashed_validator, last_slot) in [(3, 8), (4, 20)] {
        let mut run = create_run(&format!("{{ kind = 'crash', validators = '{crashed_validator}', slots = '9-12' }}"));
        add_exit(&mut run, 3);
        assert_eq!(list_marked_ranges(run), [(5, last_slot)]);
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
    assert_eq!((attacks.attack_count, attacks.missed_slots.ranges), (18, vec![(1, 5), (8, 20)]));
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

#[test]
fn retrieval_that_outlasts_the_run_leaves_availability_incomplete_unless_its_node_restarts() {
    for (is_pending, is_restarted, expected) in [
        (true, false, PromiseStatus::Incomplete),
        (false, false, PromiseStatus::Holds),
        (true, true, PromiseStatus::Holds),
    ] {
        let (mut run, node) = (create_run(""), NodeId(11));
        run.add_measurement(get_time(3, 0), 11, Measurement::PendingRetrievals { node, is_pending: true });
        run.add_measurement(get_time(4, 0), 11, Measurement::PendingRetrievals { node, is_pending });
        if is_restarted {
            run.restart_node(11, 5, 6, 3, false);
        }
        assert_eq!(run.check().0.promises.availability.status, expected);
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
fn outage_ends_after_the_time_of_a_recovery_that_no_fault_delays() {
    for fault in ["kind = 'pause', validators = '7-9'", "kind = 'partition', groups = [{ validators = '3-5' }]"] {
        assert_eq!(list_marked_ranges_of_long_recovery(fault), [(4, 7)], "{fault}");
    }
}

#[test]
fn node_that_a_pause_keeps_from_starting_marks_no_slot_of_that_pause() {
    let mut run = create_run("{ kind = 'pause', validators = '3-3', slots = '4-13' }");
    run.restart_node(3, 5, 14, 2, false);
    add_failure(&mut run, get_time(5, 0), NodeExit, 3, None);
    assert_eq!(list_marked_ranges(run), [(5, 5), (14, 15)]);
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
fn check_that_lags_until_the_end_leaves_availability_incomplete_on_the_wall_clock() {
    use PromiseStatus::*;
    for (clock, answer_slot, first_late_slot, expected) in [
        ("wall", None, 1, Incomplete),
        ("wall", None, 38, Incomplete),
        ("wall", Some(5), 10, Incomplete),
        ("wall", Some(5), 35, Holds),
        ("wall", Some(38), 1, Incomplete),
        ("paced", None, 1, Holds),
    ] {
        let mut run = Run::with_scenario(10, &"p".repeat(40), "", |_, _| {});
        if let Some(requested_at) = answer_slot.map(|slot| get_time(slot, 0)) {
            let (node, result) = (NodeId(0), RetrievalResult::Correct);
            run.add_measurement(requested_at, 0, Measurement::Retrieval { node, slot: Slot(2), result, requested_at });
        }
        let mut recorder = Recorder::new_in_memory(run.options.clone());
        run.feed(&mut recorder, 1, first_late_slot);
        run.disks.time = Some(get_time(100, 0));
        run.feed(&mut recorder, 1, u64::from(u32::MAX));
        let report = EngineReport { is_complete: true, clock: Some(clock.into()), ..Default::default() };
        let promise = recorder.finish_with_rows([], &mut run.disks, report).unwrap().0.promises.availability;
        assert_eq!(promise.status, expected, "{clock}, {answer_slot:?}, {first_late_slot}: {promise:?}");
        assert_eq!(promise.examined.contains_key("unsampled_payloads"), clock == "wall", "{promise:?}");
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
    assert_eq!(list_marked_ranges(run), [(8, 11)]);
}

#[test]
fn views_that_are_missing_with_the_event_log_of_a_lost_host_disturb_the_run() {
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
        assert_eq!(summary.disturbed_from_slot, is_log_lost.then_some(5));
    }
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
        assert_eq!(summary.unplanned_failures[0].marked_slots.ranges, [(9, 13)], "{kind}");
        assert_eq!((rows[8].timely_count, &rows[8].unplanned_failure), (9, &kind.to_string()));
        assert!(rows.iter().all(|row| row.is_marked() || row.timely_count == 10), "{kind}");
    }
}

#[test]
fn failure_of_a_host_disturbs_the_final_rows_that_lack_its_events() {
    let summary = create_run_with_lost_events("", 3, HostLost, true).check().0;
    assert_eq!((summary.disturbed_from_slot, summary.slots.marked_slots.ranges), (Some(3), vec![(8, 13)]));
}

/// Removes the events of `node` from slot 5 on, as `resume` of an old copy finds them after the loss of its disk.
fn remove_event_log(run: &mut Run, node: u32) {
    run.alter_events(|slot, reporter, _| reporter != node || slot < 5);
    run.add_measurement(get_time(5, 0), node, Measurement::NodeUnobserved(NodeId(node)));
}

#[test]
fn events_of_a_node_whose_log_is_lost_during_its_crash_are_missing_once_that_ends() {
    let faults = "faults = [{ kind = 'crash', validators = '3-3', slots = '4-11' }]";
    let mut run = Run::with_scenario(10, "pppppppppeppeppppppp", faults, |_, _| {});
    run.add_measurement(get_time(4, 0), 3, Measurement::NodeDown(NodeId(3)));
    remove_event_log(&mut run, 3);
    assert_eq!(run.check().0.disturbed_from_slot, Some(12));
}

#[test]
fn refusals_after_the_last_answer_leave_availability_incomplete_although_they_are_a_minority() {
    let results = [&[RetrievalResult::Correct; 40][..], &[RetrievalResult::Refused; 16]].concat();
    assert_eq!(check_live_availability("", &results).status, PromiseStatus::Incomplete);
}
