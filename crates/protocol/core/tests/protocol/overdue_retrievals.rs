//! A client's retrieval whose whole shards never arrive, with real bytes.

use crate::support::create_real_cluster;
use slotsim_core::testing::Cluster;
use slotsim_types::{Blob, Input, Message, Nanos, NodeId, PayloadId, ShardPart};
use std::{cell::Cell, rc::Rc};

const CLIENT_NODE: NodeId = NodeId(7);
const REQUEST_SLOT: u64 = 12;

/// `get_delay` takes the sender of a part and the number of earlier parts, and drops it with `None`. Also returns the number
/// of parts that were requested. N is 7 and K is 3, and a shard has 5 parts.
fn start_retrieval(get_delay: fn(NodeId, u32) -> Option<Nanos>) -> (Cluster, PayloadId, Rc<Cell<u32>>) {
    let mut cluster = create_real_cluster(7, 1);
    cluster.run_until_slot(REQUEST_SLOT);
    let id = *cluster.hosts[0].disk.shards.keys().find(|id| id.slot.0 == 2).unwrap();
    let (request_count, mut part_count) = (Rc::new(Cell::new(0)), 0);
    let counter = request_count.clone();
    cluster.filter = Box::new(move |_, from, _, message| match message {
        Message::Shard(shard) if shard.payload == id => None,
        Message::RetrievalPart(_) => {
            part_count += 1;
            get_delay(from, part_count - 1)
        }
        _ => {
            counter.set(counter.get() + u32::from(matches!(message, Message::RetrievalPartRequest { .. })));
            Some(0)
        }
    });
    cluster.deliver_input(CLIENT_NODE, Input::PayloadRequested(id));
    (cluster, id, request_count)
}

fn assert_retrieved(mut cluster: Cluster, id: PayloadId, slot_count: u64) {
    cluster.run_until_slot(REQUEST_SLOT + slot_count);
    let results = &cluster.hosts[CLIENT_NODE.as_usize()].retrieved_payloads;
    assert_eq!(Vec::from_iter(results.iter().map(|(_, result)| result.as_ref().map(|payload| payload.id))), [Ok(id)]);
}

#[test]
fn requests_each_part_of_k_shards_once() {
    let (cluster, id, request_count) = start_retrieval(|_, _| Some(0));
    assert_retrieved(cluster, id, 1);
    assert_eq!(request_count.get(), 3 * 5);
}

#[test]
fn succeeds_despite_silent_holders_loss_and_delay() {
    let networks: [fn(NodeId, u32) -> Option<Nanos>; 3] = [
        |from, _| (from.0 >= 4).then_some(0),
        |_, part_count| (part_count % 2 == 0).then_some(0),
        |_, _| Some(600 * slotsim_types::MILLISECOND),
    ];
    for get_delay in networks {
        let (cluster, id, _) = start_retrieval(get_delay);
        assert_retrieved(cluster, id, 8);
    }
}

#[test]
fn replaces_the_holders_whose_parts_are_false() {
    let (mut cluster, id, _) = start_retrieval(|from, _| (from.0 >= 4).then_some(100 * slotsim_types::MILLISECOND));
    for _ in 0..200 {
        cluster.run_until(cluster.now + 5 * slotsim_types::MILLISECOND);
        for (holder, part_index) in (0..4).flat_map(|holder| [0, 1, 2, 3, 4, u32::MAX].map(|index| (holder, index))) {
            let fragment = slotsim_types::Fragment { payload: id, index: holder, data: Blob(vec![1; 6000].into()) };
            let part = Box::new(ShardPart { part_index, part_count: 5, fragment });
            cluster.deliver_message(CLIENT_NODE, NodeId(holder), Message::RetrievalPart(part));
        }
    }
    assert_retrieved(cluster, id, 3);
}

#[test]
fn backs_off_without_responses_and_stops_when_the_retrieval_fails() {
    let (mut cluster, _, request_count) = start_retrieval(|_, _| None);
    cluster.run_until_slot(REQUEST_SLOT + 9);
    assert!((5..=60).contains(&request_count.get()), "{request_count:?}");
    request_count.set(0);
    cluster.run_until_slot(REQUEST_SLOT + 12);
    assert_eq!(request_count.get(), 0);
}
