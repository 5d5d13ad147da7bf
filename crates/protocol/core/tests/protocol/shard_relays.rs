//! P6: shards pass relays, and no relay can make a validator `late`.

use crate::support::*;
use slotsim_backend::RealBackend;
use slotsim_core::testing::Cluster;
use slotsim_types::{Availability, Config, Event, MILLISECOND, Message, NodeId, Slot, View};
use std::{cell::RefCell, rc::Rc, sync::Arc};

/// There are six ranges of four shards.
const VALIDATOR_COUNT: u32 = 24;
const SAMPLING: Availability = Availability::Sampling { sample_count: 4 };

fn create_config(availability: Availability) -> Config {
    Config { availability, shard_message_limit: Some(6), ..Config::new_uniform(VALIDATOR_COUNT, 3) }
}

/// Runs `cluster` past slot 3, and returns the number of `timely` views of that slot's block.
fn count_timely_views(cluster: &mut Cluster) -> u32 {
    cluster.run_until_slot(5);
    let events = cluster.hosts.iter().flat_map(|host| &host.events);
    let is_timely = |event: &&Event| matches!(event, Event::ViewFrozen(frozen) if frozen.block.slot == Slot(3) && frozen.view == View::Timely);
    events.filter(is_timely).count() as u32
}

/// Records the recipient of each message with shards of slot 3 that a builder sends, and whether it is a range.
fn record_builder_messages(cluster: &mut Cluster) -> Rc<RefCell<Vec<(u32, bool)>>> {
    let messages = Rc::new(RefCell::new(Vec::new()));
    let log = messages.clone();
    cluster.filter = Box::new(move |_, from, to, message| {
        if from.0 >= VALIDATOR_COUNT && is_payload_data_of(message, 3) && !matches!(message, Message::Gossip(_)) {
            log.borrow_mut().push((to.0, matches!(message, Message::ShardRange(_))));
        }
        // The shards overtake the block.
        let is_block = matches!(message, Message::Announcement(announcement) if announcement.get_block().is_some());
        Some(if is_block && to.0 < VALIDATOR_COUNT { 20 * MILLISECOND } else { 0 })
    });
    messages
}

#[test]
fn builder_sends_one_message_for_each_range() {
    for config in [Availability::Full, SAMPLING].map(create_config) {
        let backend = Arc::new(RealBackend::from_seed(Arc::new(config.clone())).unwrap());
        let mut cluster = Cluster::new(config, backend);
        let messages = record_builder_messages(&mut cluster);
        assert_eq!(count_timely_views(&mut cluster), VALIDATOR_COUNT);
        let ranges: Vec<_> = messages.take().into_iter().map(|(relay, is_range)| (relay / 4, is_range)).collect();
        assert_eq!(ranges, Vec::from_iter((0..6).map(|index| (index, true))));
    }
}

#[test]
fn builder_chooses_no_relay_that_is_down_or_slow() {
    let mut config = create_config(SAMPLING);
    config.placements[..4].iter_mut().for_each(|placement| placement.uplink_bits_per_second = 1_000_000);
    let mut cluster = create_configured_cluster(config.clone());
    let messages = record_builder_messages(&mut cluster);
    assert_eq!(count_timely_views(&mut cluster), VALIDATOR_COUNT);
    assert_eq!(messages.borrow()[..4], [0, 1, 2, 3].map(|validator| (validator, false)));

    let mut relays = list_non_proposers(&cluster, 1..=3);
    relays.retain(|validator| messages.borrow().contains(&(validator.0, true)));
    assert!(!relays.is_empty());
    let mut cluster = create_configured_cluster(config);
    let messages = record_builder_messages(&mut cluster);
    relays.iter().for_each(|&relay| cluster.crash_node(relay));
    assert_eq!(count_timely_views(&mut cluster), VALIDATOR_COUNT - relays.len() as u32);
    assert!(relays.iter().all(|relay| !messages.borrow().contains(&(relay.0, true))));
}

/// A third of the validators answer no sampler, 100 ms are added to every hop, and all relays or none forward shards.
#[test]
fn faulty_relays_and_custodians_make_no_validator_late() {
    for availability in [Availability::Full, SAMPLING] {
        for is_forwarding in [true, false] {
            let mut cluster = create_configured_cluster(create_config(availability));
            cluster.filter = Box::new(move |_, from, to, message| match message {
                Message::Shard(shard) if from.0 < VALIDATOR_COUNT && shard.index == to.0 && !is_forwarding => None,
                Message::Shard(shard) if from == NodeId(shard.index) && shard.index % 3 == 0 => None,
                _ => Some(100 * MILLISECOND),
            });
            assert_eq!(count_timely_views(&mut cluster), VALIDATOR_COUNT, "{availability:?}, {is_forwarding}");
        }
    }
}

#[test]
fn validators_request_their_own_shards_before_samplers_ask_the_builder() {
    let mut cluster = create_configured_cluster(create_config(SAMPLING));
    drop_messages(&mut cluster, |_, from, to, message| match message {
        Message::SampleRequest { validator, .. } => {
            assert_eq!(*validator, from);
            false
        }
        _ => matches!(message, Message::Shard(shard) if from.0 < VALIDATOR_COUNT && shard.index == to.0),
    });
    assert_eq!(count_timely_views(&mut cluster), VALIDATOR_COUNT);
}
