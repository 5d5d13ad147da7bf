//! The scheduler of one host, with messages that are their own arrival times.

use slotsim_clock::{Grant, Scheduler, Window};
use slotsim_types::{Nanos, NodeId, ProtocolTime, derive_index};
use std::sync::Arc;

const LOOKAHEAD: Nanos = 5;
const LIMIT: Nanos = 9999;
const NODES: [NodeId; 2] = [NodeId(0), NodeId(1)];

fn take_grants(scheduler: &mut Scheduler<Nanos>, limit: Nanos) -> Vec<(NodeId, Grant, Vec<Nanos>)> {
    scheduler.advance_clock(scheduler.get_minima(), ProtocolTime::from_nanos(limit));
    std::iter::from_fn(|| scheduler.take_grant()).collect()
}

/// Returns a scheduler whose nodes have started and reported `next_times`.
fn start_nodes(next_times: [Nanos; 2]) -> Scheduler<Nanos> {
    let mut scheduler = Scheduler::new(Arc::new(Window::new(vec![LOOKAHEAD; 2])), 2);
    for node in NODES {
        assert_eq!(scheduler.hold_node(node), ProtocolTime::ZERO);
        scheduler.attach_node(node);
    }
    assert_eq!(take_grants(&mut scheduler, 0).len(), 2);
    NODES
        .into_iter()
        .zip(next_times)
        .for_each(|(node, time)| scheduler.finish_grant(node, ProtocolTime::from_nanos(time)));
    scheduler
}

#[test]
fn clock_never_passes_a_node_that_has_not_answered() {
    let mut scheduler = start_nodes([100, 200]);
    let [(node, grant, _)] = take_grants(&mut scheduler, LIMIT).try_into().unwrap();
    assert!((100..100 + 2 * LOOKAHEAD).contains(&grant.horizon.as_nanos()));
    scheduler.block_node(node);
    assert_eq!((take_grants(&mut scheduler, LIMIT), scheduler.get_watermark().as_nanos()), (vec![], 100));
    scheduler.finish_grant(node, ProtocolTime::from_nanos(500));
    assert_eq!(take_grants(&mut scheduler, LIMIT)[0].0, NODES[1]);
}

#[test]
fn input_waits_for_every_message_that_precedes_it_or_is_simultaneous() {
    let mut scheduler = start_nodes([100, 110]);
    assert_eq!(take_grants(&mut scheduler, LIMIT).len(), 1);
    [110, 300]
        .into_iter()
        .for_each(|arrival| scheduler.queue_message(NODES[1], ProtocolTime::from_nanos(arrival), arrival));
    scheduler.finish_grant(NODES[0], ProtocolTime::from_nanos(500));
    let [(node, _, messages)] = take_grants(&mut scheduler, LIMIT).try_into().unwrap();
    assert_eq!((node, messages), (NODES[1], vec![110]));
}

#[test]
fn crashed_node_gets_only_the_messages_that_arrive_from_its_restart_on() {
    let mut scheduler = start_nodes([Nanos::MAX, 100]);
    scheduler.detach_node(NODES[1]);
    [300, 499, 500]
        .into_iter()
        .for_each(|arrival| scheduler.queue_message(NODES[1], ProtocolTime::from_nanos(arrival), arrival));
    assert_eq!((take_grants(&mut scheduler, 499), scheduler.get_watermark().as_nanos()), (vec![], 500));
    assert_eq!(scheduler.hold_node(NODES[1]), ProtocolTime::from_nanos(500));
    scheduler.attach_node(NODES[1]);
    let [(_, grant, messages)] = take_grants(&mut scheduler, LIMIT).try_into().unwrap();
    assert_eq!((grant.start_time.as_nanos(), messages), (500, vec![500]));
}

#[test]
fn node_that_exits_restarts_after_every_time_that_any_host_can_have_reached() {
    let mut scheduler = start_nodes([100, 700]);
    take_grants(&mut scheduler, LIMIT);
    scheduler.finish_grant(NODES[0], ProtocolTime::from_nanos(900));
    scheduler.promise_minima(ProtocolTime::from_nanos(LIMIT));
    let remote_time = scheduler.predict_time(scheduler.get_minima(), ProtocolTime::from_nanos(LIMIT));
    let restart_time = scheduler.hold_node(NODES[1]);
    assert!(restart_time > remote_time && remote_time > ProtocolTime::from_nanos(700));
    assert_eq!((take_grants(&mut scheduler, LIMIT), scheduler.get_watermark()), (vec![], restart_time));
}

/// The answer to a grant that preceded a fault command does not cover the command's events.
#[test]
fn requested_report_holds_the_clock_until_a_later_grant_is_answered() {
    let mut scheduler = start_nodes([100, 900]);
    assert_eq!(take_grants(&mut scheduler, LIMIT).len(), 1);
    let request_time = scheduler.get_input_time();
    scheduler.request_report(NODES[0]);
    scheduler.finish_grant(NODES[0], ProtocolTime::MAX);
    let [(node, ..)] = take_grants(&mut scheduler, LIMIT).try_into().unwrap();
    assert_eq!((node, scheduler.get_watermark()), (NODES[0], request_time));
    scheduler.finish_grant(node, ProtocolTime::MAX);
    assert_eq!(take_grants(&mut scheduler, LIMIT)[0].0, NODES[1]);
}

/// Each message causes another, at the least latency or slightly above it. The nodes answer in a seeded order.
#[test]
fn no_message_arrives_at_or_before_a_horizon_that_its_recipient_was_granted() {
    const NODE_COUNT: usize = 9;
    for seed in 0..50 {
        let draw = |stream, step, bound| derive_index(seed, stream, &[step], bound);
        let lookaheads = Vec::from_iter((0..NODE_COUNT as u64).map(|node| 1 + draw("lookahead", node, 20) as Nanos));
        let mut scheduler = Scheduler::new(Arc::new(Window::new(lookaheads.clone())), 4);
        for node in (0..NODE_COUNT as u32).map(NodeId) {
            scheduler.hold_node(node);
            scheduler.attach_node(node);
            scheduler.queue_message(node, ProtocolTime::ZERO, 0);
        }
        let (mut grants, mut horizons) = (Vec::new(), [-1; NODE_COUNT]);
        for step in 0..2000 {
            grants.extend(take_grants(&mut scheduler, Nanos::MAX / 2));
            grants.iter().for_each(|(node, grant, _)| horizons[node.as_usize()] = grant.horizon.as_nanos());
            let (node, _, arrivals) = grants.swap_remove(draw("grant", step, grants.len()));
            for arrival in arrivals {
                let to = draw("recipient", step + arrival as u64, NODE_COUNT);
                let arrival = arrival + lookaheads[node.as_usize()] + lookaheads[to] + draw("delay", step, 3) as Nanos;
                assert!(arrival > horizons[to], "seed {seed}, step {step}");
                scheduler.queue_message(NodeId(to as u32), ProtocolTime::from_nanos(arrival), arrival);
            }
            scheduler.finish_grant(node, ProtocolTime::MAX);
        }
    }
}
