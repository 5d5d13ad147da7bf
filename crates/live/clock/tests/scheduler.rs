//! The scheduler of one host, with messages that are their own arrival times.

use slotsim_clock::{Grant, Impact, NodeTimes, Scheduler, Window};
use slotsim_types::{MAX_HELD_BYTES, MAX_HELD_INPUT_COUNT, Nanos, NodeId};
use std::sync::Arc;

const TOLERANCE: Nanos = 20;
const LOOKAHEAD: Nanos = 3;
const LIMIT: Nanos = 9999;
const NODES: [NodeId; 2] = [NodeId(0), NodeId(1)];

fn create_times(time: Nanos) -> NodeTimes {
    NodeTimes::NONE.with_input(time)
}

fn take_grants(scheduler: &mut Scheduler<Nanos>, limit: Nanos) -> Vec<(NodeId, Grant, Vec<Nanos>)> {
    scheduler.advance_clock(scheduler.get_minima(), limit);
    std::iter::from_fn(|| scheduler.take_grant()).collect()
}

/// Returns a scheduler whose nodes have started and reported `times`.
fn start_nodes(times: [NodeTimes; 2]) -> Scheduler<Nanos> {
    let mut scheduler = Scheduler::new(Arc::new(Window::new(TOLERANCE, vec![LOOKAHEAD; 2])), 2);
    for node in NODES {
        assert_eq!(scheduler.hold_node(node), 0);
        scheduler.attach_node(node);
    }
    assert_eq!(take_grants(&mut scheduler, 0).len(), 2);
    NODES.into_iter().zip(times).for_each(|(node, times)| scheduler.finish_grant(node, times));
    scheduler
}

#[test]
fn clock_never_passes_a_node_that_has_not_answered() {
    let mut scheduler = start_nodes([100, 200].map(create_times));
    let [(node, grant, _)] = take_grants(&mut scheduler, LIMIT).try_into().unwrap();
    assert!((100..=100 + 2 * LOOKAHEAD + TOLERANCE).contains(&grant.horizon));
    scheduler.block_node(node);
    assert_eq!((take_grants(&mut scheduler, LIMIT), scheduler.get_watermark()), (vec![], 100));
    scheduler.finish_grant(node, create_times(500));
    assert_eq!(take_grants(&mut scheduler, LIMIT)[0].0, NODES[1]);
}

#[test]
fn deadline_waits_for_every_message_that_precedes_it() {
    let deadline = NodeTimes { next_time: 110, hold_time: 110, active_time: Nanos::MAX, is_gated: true };
    let mut scheduler = start_nodes([create_times(100), deadline]);
    assert_eq!(take_grants(&mut scheduler, LIMIT).len(), 1);
    [110, 300].into_iter().for_each(|arrival| scheduler.queue_message(NODES[1], arrival, Impact::High, arrival, 0));
    scheduler.finish_grant(NODES[0], create_times(500));
    let [(node, grant, messages)] = take_grants(&mut scheduler, LIMIT).try_into().unwrap();
    assert_eq!((node, messages), (NODES[1], vec![110]));
    assert!(grant.gate >= 110);
}

#[test]
fn paused_node_keeps_its_messages_and_a_crashed_one_only_those_still_in_flight() {
    let mut scheduler = start_nodes([100, 100].map(create_times));
    scheduler.pause_node(NODES[0]);
    scheduler.detach_node(NODES[1]);
    for (node, arrival) in NODES.into_iter().flat_map(|node| [(node, 300), (node, 505)]) {
        scheduler.queue_message(node, arrival, Impact::High, arrival, 0);
    }
    assert_eq!((take_grants(&mut scheduler, 499), scheduler.get_watermark()), (vec![], 500));
    assert_eq!(scheduler.hold_node(NODES[1]), 500);
    NODES.into_iter().for_each(|node| scheduler.attach_node(node));
    let grants =
        take_grants(&mut scheduler, LIMIT).into_iter().map(|(_, grant, messages)| (grant.resume_time, messages));
    assert_eq!(grants.collect::<Vec<_>>(), [(500, vec![300, 505]), (500, vec![505])]);
}

#[test]
fn node_that_exits_restarts_after_every_time_that_any_host_can_have_reached() {
    let mut scheduler = start_nodes([100, 700].map(create_times));
    take_grants(&mut scheduler, LIMIT);
    scheduler.finish_grant(NODES[0], create_times(900));
    scheduler.promise_minima(LIMIT);
    let remote_time = scheduler.predict_time(scheduler.get_minima(), LIMIT);
    let restart_time = scheduler.hold_node(NODES[1]);
    assert!(restart_time > remote_time && remote_time > 700);
    assert_eq!((take_grants(&mut scheduler, LIMIT), scheduler.get_watermark()), (vec![], restart_time));
}

#[test]
fn input_of_low_impact_holds_the_horizon_less_and_the_gate_as_much() {
    for (impact, is_gated, expected_count) in
        [(Impact::High, false, 1), (Impact::Low, false, 2), (Impact::Low, true, 1)]
    {
        let mut scheduler = start_nodes([NodeTimes::NONE, NodeTimes { is_gated, ..create_times(100 + 3 * TOLERANCE) }]);
        scheduler.queue_message(NODES[0], 100, impact, 100, 0);
        assert_eq!(take_grants(&mut scheduler, LIMIT).len(), expected_count);
    }
}

#[test]
fn paused_node_holds_a_bounded_number_of_messages_and_loses_none_that_arrives_after_the_pause() {
    assert_held_count(1, MAX_HELD_INPUT_COUNT);
    assert_held_count(MAX_HELD_BYTES / 8, 8);
}

fn assert_held_count(byte_count: usize, expected_count: usize) {
    let mut scheduler = Scheduler::new(Arc::new(Window::new(TOLERANCE, vec![LOOKAHEAD; 2])), 2);
    let (node, data) = (NODES[0], Arc::new(()));
    scheduler.pause_node(node);
    for time in 0..LIMIT {
        scheduler.advance_clock(scheduler.get_minima(), time);
        let impact = [Impact::Low, Impact::High][time as usize % 2];
        scheduler.queue_message(node, time + 2, impact, (time + 2, data.clone()), byte_count);
        assert!(Arc::strong_count(&data) <= expected_count + 3, "at time {time}");
    }
    scheduler.attach_node(node);
    scheduler.advance_clock(scheduler.get_minima(), 2 * LIMIT);
    let arrivals = scheduler.take_grant().unwrap().2.into_iter().map(|(arrival, _)| arrival);
    assert!(arrivals.eq((2..).take(expected_count).chain([LIMIT, LIMIT + 1])));
}
