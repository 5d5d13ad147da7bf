//! Restarts at an earlier time, and what follows from them: rollbacks and double signing.

use crate::support::*;
use slotsim_results::*;
use slotsim_types::*;

const NODE: NodeId = NodeId(3);

fn list_messages(promise: &PromiseResult) -> Vec<&str> {
    promise.violations.iter().map(|finding| finding.message.as_str()).collect()
}

/// Returns a run in which the host of [`NODE`] is lost in slot 15, with the events from `unobserved_slot` on.
fn create_run(unobserved_slot: u64) -> Run {
    let mut run = Run::new(&"p".repeat(20));
    run.alter_events(|slot, node, _| node != NODE.0 || slot < unobserved_slot);
    run.add_measurement(get_time(unobserved_slot, 0), NODE.0, Measurement::NodeUnobserved(NODE));
    run.add_measurement(get_time(15, 0), NODE.0, Measurement::DiskLost(NODE));
    run
}

/// Checks `run` with the inputs of `record_inputs`, which arrive after slot 15 whatever their times.
fn check_with_late_inputs(mut run: Run, record_inputs: impl Fn(&mut EventCollector)) -> Promises {
    let mut recorder = Recorder::new_in_memory(run.options.clone());
    run.feed(&mut recorder, 1, 16);
    let mut collector = recorder.create_collector();
    record_inputs(&mut collector);
    recorder.advance([&mut collector], get_time(16, 0), &mut run.disks).unwrap();
    run.complete(recorder, 1).0.promises
}

fn record_empty_start(collector: &mut EventCollector, slot: u64) {
    collector.record_event(NODE, get_time(slot, 0), &Event::Started { saved_slot: Slot(0), is_restart: true });
}

#[test]
fn restart_before_the_slots_that_recovery_covers_violates_order() {
    let message = "time decreased: validator 3 restarted in slot 12 after it had been active in slot 14";
    for (slot, expected) in [(12, vec![message]), (13, vec![])] {
        let promises = check_with_late_inputs(create_run(15), |collector| record_empty_start(collector, slot));
        assert_eq!(list_messages(&promises.order), expected);
        let replay = |collector: &mut EventCollector| {
            collector.record_measurement(get_time(slot, 0), Measurement::SkippedStart(NODE))
        };
        assert_eq!(list_messages(&check_with_late_inputs(create_run(15), replay).order), expected);
    }
}

#[test]
fn start_that_arrives_late_or_again_is_no_violation() {
    let promises = check_with_late_inputs(create_run(5), |collector| record_empty_start(collector, 6));
    assert_eq!(promises.order.violation_count, 0);
    for slot in [0, 6] {
        let mut run = create_run(15);
        run.restart_node(NODE.0, 5, 6, 3, false);
        let replay = |collector: &mut EventCollector| {
            collector.record_measurement(get_time(slot, 2), Measurement::SkippedStart(NODE))
        };
        assert_eq!(check_with_late_inputs(run, replay).order.violation_count, 0);
    }
}

#[test]
fn node_that_is_caught_up_below_a_reported_slot_violates_order_despite_a_lost_disk() {
    for (saved_slot, expected) in [
        (2, vec!["rollback: validator 3 was caught up at slot 2, and it had reported slot 3 before its restart"]),
        (
            7,
            vec![
                "rollback: validator 3 was caught up at slot 7, and another node had reported slot 8 before its restart",
            ],
        ),
        (8, vec![]),
    ] {
        let mut run = Run::new(&"p".repeat(20));
        run.restart_node(NODE.0, 5, 10, 0, true);
        run.add_measurement(
            get_time(10, 5),
            NODE.0,
            Measurement::CaughtUp { node: NODE, saved_slot: Slot(saved_slot) },
        );
        assert_eq!(list_messages(&run.check().0.promises.order), expected);
    }
}

#[test]
fn second_signature_violates_agreement_whether_or_not_the_log_of_the_first_is_lost() {
    let block = BlockRef { slot: Slot(9), id: Digest::compute("other block", &()) };
    let (prevote, vote) = (Statement::new_prevote(block), Statement::new_vote(block));
    for (unobserved_slot, statement) in [(5, prevote), (15, prevote), (15, vote)] {
        let promises = check_with_late_inputs(create_run(unobserved_slot), |collector| {
            record_empty_start(collector, 6);
            collector.record_event(NODE, get_time(9, 50), &Event::Attested(statement));
        });
        let finding = promises.agreement.first_violation.unwrap_or_else(|| panic!("{unobserved_slot}: {statement:?}"));
        assert!(finding.slot == 9 && finding.message.starts_with("validator 3 "), "{finding:?}");
    }
}

/// V5. The validator votes in slot 9, saves slot 8, and stops.
#[test]
fn intact_disk_may_lack_only_the_records_that_followed_its_latest_flush_and_vote() {
    for (saved_slot, has_voted, has_observed, expected_count) in
        [(7, true, false, 0), (6, true, false, 1), (7, false, false, 1), (7, true, true, 1)]
    {
        let mut run = Run::new(&"p".repeat(20));
        run.alter_events(|slot, node, event| match event {
            Event::Attested(statement) if (slot, node) == (9, NODE.0) => match statement.kind {
                StatementKind::Vote => has_voted,
                StatementKind::Observation(_) => has_observed,
                _ => true,
            },
            _ => true,
        });
        run.restart_node(NODE.0, 10, 12, saved_slot, false);
        let order = run.check().0.promises.order;
        assert_eq!(order.violation_count, expected_count, "{saved_slot}, {has_voted}, {has_observed}");
    }
}

#[test]
fn replaced_store_explains_lost_records_only_at_the_next_start() {
    for (replacement_slot, expected_count) in [(15, 0), (5, 1)] {
        let mut run = Run::new(&"p".repeat(20));
        run.restart_node(NODE.0, 5, 5, 3, false);
        run.restart_node(NODE.0, 15, 15, 9, false);
        run.add_measurement(get_time(replacement_slot, 1), NODE.0, Measurement::DiskReplaced(NODE));
        assert_eq!(run.check().0.promises.order.violation_count, expected_count, "slot {replacement_slot}");
    }
}

#[test]
fn proof_without_a_timely_view_is_undecided_only_if_a_view_is_among_the_lost_events() {
    for (unobserved_slot, expected) in [(10, PromiseStatus::Incomplete), (11, PromiseStatus::Violated)] {
        let mut run = create_run(unobserved_slot);
        run.alter_events(|slot, _, event| {
            if let (10, Event::ViewFrozen(frozen)) = (slot, event) {
                frozen.view = View::Late;
            }
            true
        });
        assert_eq!(run.check().0.promises.validity.status, expected, "unobserved from slot {unobserved_slot}");
    }
}
