//! How long a client's retrieval lasts, and how many copies it requests.

use crate::support::{create_cluster, create_configured_cluster};
use slotsim_core::testing::Cluster;
use slotsim_types::{
    Availability, Config, Input, MILLISECOND, Message, Nanos, NodeId, PayloadId, ProtocolTime, RetrievalError, SECOND,
    Slot,
};
use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

const CLIENT_NODE: NodeId = NodeId(10);
const REQUEST_SLOT: u64 = 12;

/// Requests an old payload at the start of [`REQUEST_SLOT`]. `get_delay` takes the slot, and drops a message with `None`.
/// Also returns the number of requests that [`CLIENT_NODE`] sends.
fn start_retrieval(get_delay: fn(u64, &Message) -> Option<Nanos>) -> (Cluster, PayloadId, Rc<Cell<u32>>) {
    let mut cluster = create_cluster(10, 1);
    let config = cluster.protocol.config.clone();
    cluster.run_until_slot(REQUEST_SLOT);
    let id = *cluster.hosts[0].disk.shards.keys().find(|id| id.slot.0 == 2).unwrap();
    let request_count = Rc::new(Cell::new(0));
    let counter = request_count.clone();
    cluster.filter = Box::new(move |now, from, _, message| {
        let is_request = matches!(message, Message::ShardRequest(payload) | Message::PayloadRequest { payload, .. } if *payload == id);
        counter.set(counter.get() + u32::from(is_request && from == CLIENT_NODE));
        match message {
            Message::Shard(fragment) | Message::PayloadChunk(fragment) if fragment.payload != id => Some(0),
            _ => get_delay(config.get_slot_at(now).0, message),
        }
    });
    cluster.deliver_input(CLIENT_NODE, Input::PayloadRequested(id));
    (cluster, id, request_count)
}

fn list_successes(cluster: &Cluster) -> Vec<bool> {
    cluster.hosts[CLIENT_NODE.as_usize()].retrieved_payloads.iter().map(|(_, payload)| payload.is_ok()).collect()
}

fn drop_shards(_slot: u64, message: &Message) -> Option<Nanos> {
    (!matches!(message, Message::Shard(_) | Message::RetrievalPart(_))).then_some(0)
}

#[test]
fn retrieval_succeeds_if_shards_become_reachable_after_six_slots() {
    let (mut cluster, ..) = start_retrieval(|slot, message| {
        let is_delivered =
            slot >= REQUEST_SLOT + 6 || !matches!(message, Message::Shard(_) | Message::RebuildStarted(_));
        (is_delivered && !matches!(message, Message::RetrievalPart(_))).then_some(0)
    });
    cluster.run_until_slot(REQUEST_SLOT + 8);
    assert_eq!(list_successes(&cluster), [true]);
}

#[test]
fn retrieval_fails_after_eight_slots_and_then_sends_nothing() {
    let (mut cluster, id, request_count) = start_retrieval(drop_shards);
    cluster.run_until_slot(REQUEST_SLOT + 8);
    assert_eq!(list_successes(&cluster), []);
    cluster.run_until_slot(REQUEST_SLOT + 9);
    assert_eq!(cluster.hosts[CLIENT_NODE.as_usize()].retrieved_payloads, [(id, Err(RetrievalError::Timeout))]);
    assert!(request_count.take() <= 10 * 10, "more than about one pass a slot");
    cluster.run_until_slot(REQUEST_SLOT + 12);
    assert_eq!(request_count.get(), 0);
}

#[test]
fn retrieval_is_unavailable_only_if_fewer_than_w_validators_can_hold_a_shard() {
    // N is 10, and W is 4.
    for (denial_count, down_count, expected) in
        [(6, 0, None), (6, 1, Some(RetrievalError::Timeout)), (7, 0, Some(RetrievalError::Unavailable))]
    {
        let mut cluster = create_cluster(10, 1);
        cluster.run_until_slot(REQUEST_SLOT);
        let id = *cluster.hosts[0].disk.shards.keys().find(|id| id.slot.0 == 2).unwrap();
        cluster.hosts[..denial_count].iter_mut().for_each(|host| drop(host.disk.shards.remove(&id)));
        (10 - down_count..10).for_each(|index| cluster.crash_node(NodeId(index)));
        cluster.deliver_input(CLIENT_NODE, Input::PayloadRequested(id));
        cluster.run_until_slot(REQUEST_SLOT + 9);
        let results = &cluster.hosts[CLIENT_NODE.as_usize()].retrieved_payloads;
        assert_eq!(Vec::from_iter(results.iter().map(|(_, result)| result.clone().err())), [expected]);
    }
}

#[test]
fn late_acknowledgement_stops_the_requests_to_further_rebuilders() {
    let mut cluster = create_cluster(10, 2);
    cluster.crash_node(CLIENT_NODE);
    cluster.run_until_slot(3);
    cluster.crash_node(NodeId(11));
    cluster.run_until_slot(REQUEST_SLOT);
    let requested_slots = Rc::new(RefCell::new(Vec::new()));
    let slots = requested_slots.clone();
    cluster.filter = Box::new(move |_, from, to, message| match message {
        Message::PayloadRequest { payload, .. } if from == CLIENT_NODE && to.0 < 10 => {
            slots.borrow_mut().push(payload.slot.0);
            Some(0)
        }
        Message::RebuildStarted(_) => Some(80 * MILLISECOND),
        Message::PayloadChunk(_) => Some(600 * MILLISECOND),
        _ => Some(0),
    });
    cluster.restart_node(CLIENT_NODE);
    cluster.run_until_slot(REQUEST_SLOT + 12);
    assert_eq!(requested_slots.borrow().iter().filter(|&&slot| slot == 1).count(), 2, "{requested_slots:?}");
}

#[test]
fn clock_steps_before_genesis_do_not_shorten_a_retrieval() {
    for step_count in [8, 24] {
        let (mut cluster, ..) =
            start_retrieval(|slot, message| drop_shards(slot, message).or((slot >= REQUEST_SLOT + 5).then_some(0)));
        for step_index in 0..step_count {
            cluster.set_clock_offset(CLIENT_NODE, -100 * SECOND + step_index * MILLISECOND);
            cluster.run_until(cluster.now + 130 * MILLISECOND);
        }
        cluster.run_until_slot(REQUEST_SLOT + 8);
        assert_eq!(list_successes(&cluster), [true], "step_count {step_count}");
    }
}

/// After a backward step, the pending deadline timer expires before the clock reads the deadline, and is set for it again.
/// Each step thus adds one deadline, which must not count as a slot of the retrieval's age.
#[test]
fn backward_clock_steps_do_not_shorten_a_retrieval() {
    let (mut cluster, ..) =
        start_retrieval(|slot, message| drop_shards(slot, message).or((slot >= REQUEST_SLOT + 6).then_some(0)));
    for step_count in 1..=6 {
        cluster.set_clock_offset(CLIENT_NODE, -20 * MILLISECOND * step_count as Nanos);
        cluster.run_until_slot(REQUEST_SLOT + step_count);
    }
    cluster.run_until_slot(REQUEST_SLOT + 8);
    assert_eq!(list_successes(&cluster), [true]);
}

#[test]
fn samples_that_would_be_late_leave_the_uplink_to_a_retrieval() {
    let mut config = Config { availability: Availability::Sampling { sample_count: 1 }, ..Config::new_uniform(4, 5) };
    // Validator 0 sends 12 shards a slot.
    config.placements[0].uplink_bits_per_second = 4_000_000;
    let mut cluster = create_configured_cluster(config.clone());
    let payloads = Rc::new(RefCell::new(Vec::new()));
    let sent_payloads = payloads.clone();
    cluster.filter = Box::new(move |_, _, _, message| {
        if let Message::Shard(shard) = message {
            sent_payloads.borrow_mut().push(shard.payload);
        }
        Some(0)
    });
    cluster.run_until(config.get_slot_start(Slot(REQUEST_SLOT)) + 600 * MILLISECOND);
    let earlier_payloads = payloads.take();
    let [retrieved, sampled] =
        [2, REQUEST_SLOT].map(|slot| *earlier_payloads.iter().find(|id| id.slot.0 == slot).unwrap());
    for payload in std::iter::repeat_n(sampled, 200).chain([retrieved]) {
        let input = Input::Message {
            from: NodeId(1),
            received_at: cluster.now.to_node_time(0),
            message: Message::ShardRequest(payload),
        };
        cluster.deliver_input(NodeId(0), input);
    }
    cluster.run_until_slot(REQUEST_SLOT + 8);
    assert!(payloads.borrow().contains(&retrieved));
}

/// C6
#[test]
fn slow_replay_pauses_while_three_earlier_builders_recover() {
    let mut cluster = create_cluster(4, 4);
    cluster.run_until_slot(100);
    for builder in (4..8).map(NodeId) {
        cluster.crash_node(builder);
        cluster.hosts[builder.as_usize()].disk = Default::default();
        cluster.restart_node(builder);
    }
    let (request_counts, config) = (Rc::new(RefCell::new([0; 8])), cluster.protocol.config.clone());
    let counts = request_counts.clone();
    cluster.filter = Box::new(move |now, from, to, message| {
        let is_request = matches!(message, Message::PayloadRequest { .. } | Message::ShardRequest(_));
        counts.borrow_mut()[from.as_usize()] += u32::from(is_request && config.get_slot_at(now).0 >= 109);
        let is_slow = config.is_builder(to) && matches!(message, Message::PayloadChunk(_) | Message::Shard(_));
        Some(if is_slow { 1500 * MILLISECOND } else { 0 })
    });
    cluster.run_until_slot(112);
    let counts = request_counts.take();
    assert!(counts[4..7].iter().all(|&count| count > 10 * counts[7]), "{counts:?}");
}

/// Runs 4 retrievals at a time, and returns the number of failures in 60. Each connection to
/// [`CLIENT_NODE`] carries a payload in `transfer_slots`, and drops a message that would wait for more than a slot.
fn count_failures_on_slow_connections(transfer_slots: Nanos) -> usize {
    let mut cluster = create_cluster(10, 1);
    let config = cluster.protocol.config.clone();
    cluster.run_until_slot(70);
    let ids: Vec<PayloadId> = cluster.hosts[0].disk.shards.keys().copied().filter(|id| id.slot.0 <= 60).collect();
    let (mut finish_times, payload_length) = ([ProtocolTime::ZERO; 11], ids[0].length);
    cluster.filter = Box::new(move |now, from, to, message| match message {
        Message::Shard(_) | Message::PayloadChunk(_) | Message::RetrievalPart(_)
            if to == CLIENT_NODE && message.get_retrieval_slot() <= Some(Slot(60)) =>
        {
            let (finish_time, slot_duration) = (&mut finish_times[from.as_usize()], config.timing.slot_duration);
            let start = Some(now.max(*finish_time)).filter(|&start| start - now <= slot_duration)?;
            let byte_count = message.get_wire_size(&config) as Nanos;
            *finish_time = start + transfer_slots * slot_duration * byte_count / Nanos::from(payload_length);
            Some(*finish_time - now)
        }
        _ => Some(0),
    });
    let (mut request_count, mut slot) = (0, 70);
    while list_successes(&cluster).len() < ids.len() {
        while request_count < ids.len().min(list_successes(&cluster).len() + 4) {
            cluster.deliver_input(CLIENT_NODE, Input::PayloadRequested(ids[request_count]));
            request_count += 1;
        }
        slot += 1;
        assert!(slot < 1000, "a retrieval has no result");
        cluster.run_until_slot(slot);
    }
    list_successes(&cluster).into_iter().filter(|is_success| !is_success).count()
}

/// The 10 connections together carry the 4 payloads in 2 slots.
#[test]
fn concurrent_retrievals_succeed_on_slow_connections() {
    assert_eq!(count_failures_on_slow_connections(1), 0);
    assert_eq!(count_failures_on_slow_connections(5), 0, "retrievals fail although every shard is reachable");
}
