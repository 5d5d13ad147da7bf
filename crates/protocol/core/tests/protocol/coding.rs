//! Other coding rates and custody counts (P1), and shards that are no codeword (P7).

use crate::support::*;
use slotsim_backend::{MiscodingBackend, RealBackend};
use slotsim_fixtures::create_uniform_config;
use slotsim_test_cluster::{Cluster, Disk};
use slotsim_types::{Availability, Config, EncodingCheck, Input, Message, NodeId, Slot};
use std::sync::Arc;

fn create_miscoding_cluster(config: Config, miscoded_slot: Option<Slot>) -> Cluster {
    let inner = Box::new(RealBackend::from_seed(Arc::new(config.clone())).unwrap());
    Cluster::new(config, Arc::new(MiscodingBackend { inner, is_miscoded: move |slot| Some(slot) == miscoded_slot }))
}

/// Ten validators with three shards each, of which seven rebuild a payload.
fn create_replicated_config() -> Config {
    Config { data_shard_count: Some(7), custody_count: Some(3), ..create_uniform_config(10, 2) }
}

fn assert_miscoded_block_is_a_noop(availability: Availability, encoding_check: EncodingCheck) {
    let config = Config { availability, encoding_check, ..create_uniform_config(4, 2) };
    let mut cluster = create_miscoding_cluster(config, Some(Slot(2)));
    cluster.run_until_slot(6);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 4), "PNPP");
}

#[test]
fn miscoded_payload_gets_no_proof() {
    assert_miscoded_block_is_a_noop(Availability::Full, EncodingCheck::Proof);
    assert_miscoded_block_is_a_noop(Availability::Sampling { sample_count: 3 }, EncodingCheck::Proof);
}

#[test]
fn recipients_reject_a_miscoded_payload() {
    assert_miscoded_block_is_a_noop(Availability::Full, EncodingCheck::Recipients);
}

#[test]
fn samples_of_several_custody_shards_come_from_custodians_or_from_the_builder() {
    for is_builder_silent in [true, false] {
        let config = Config { availability: Availability::Sampling { sample_count: 3 }, ..create_replicated_config() };
        let mut cluster = create_miscoding_cluster(config, None);
        drop_messages(&mut cluster, move |_, from, _, message| {
            matches!(message, Message::Sample(_)) && (from.0 >= 10) == is_builder_silent
        });
        cluster.run_until_slot(5);
        assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 3), "PPP");
    }
}

#[test]
fn repaired_validators_alone_rebuild_if_their_shards_are_distinct_enough() {
    // Validator i holds shards i, i + 3 and i + 6, so these have nine and five distinct ones.
    for (survivors, expected) in [([0, 1, 2], true), ([0, 3, 6], false)] {
        let mut cluster = create_miscoding_cluster(create_replicated_config(), None);
        cluster.run_until_slot(4);
        let payload = *cluster.hosts[0].disk.shards.keys().next().unwrap();
        for node in survivors.map(NodeId) {
            cluster.crash_node(node);
            cluster.hosts[node.as_usize()].disk = Disk::default();
            cluster.restart_node(node);
        }
        cluster.run_until_slot(14);
        list_nodes(&cluster).into_iter().for_each(|node| cluster.crash_node(node));
        survivors.into_iter().for_each(|index| cluster.restart_node(NodeId(index)));
        cluster.deliver_input(NodeId(0), Input::PayloadRequested(payload));
        cluster.run_until_slot(24);
        assert_eq!(cluster.hosts[0].retrieved_payloads[0].1.is_some(), expected, "{survivors:?}");
    }
}
