//! Clusters and assertions that the tests share.

use slotsim_backend::{ModelledBackend, RealBackend};
use slotsim_core::testing::Cluster;
use slotsim_spec::ProposerRules;
use slotsim_types::{Block, Config, Event, Message, NodeId, Outcome, Proof, ProtocolTime, Slot, Statement};
use std::sync::Arc;

pub fn create_cluster(validator_count: u32, builder_count: u32) -> Cluster {
    create_configured_cluster(Config::new_uniform(validator_count, builder_count))
}

pub fn create_configured_cluster(config: Config) -> Cluster {
    let backend = Arc::new(ModelledBackend::new(Arc::new(config.clone())));
    Cluster::new(config, backend)
}

pub fn create_real_cluster(validator_count: u32, builder_count: u32) -> Cluster {
    let config = Config::new_uniform(validator_count, builder_count);
    let backend = Arc::new(RealBackend::from_seed(Arc::new(config.clone())).unwrap());
    Cluster::new(config, backend)
}

pub fn list_nodes(cluster: &Cluster) -> Vec<NodeId> {
    (0..cluster.hosts.len() as u32).map(NodeId).collect()
}

/// Drops the messages for which `is_dropped(slot, from, to, message)` holds.
pub fn drop_messages(cluster: &mut Cluster, is_dropped: impl Fn(u64, NodeId, NodeId, &Message) -> bool + 'static) {
    let config = cluster.protocol.config.clone();
    cluster.filter = Box::new(move |now: ProtocolTime, from, to, message| {
        (!is_dropped(config.get_slot_at(now).0, from, to, message)).then_some(0)
    });
}

/// Asserts that `nodes` have saved the same chained records up to at least `slot`, and returns their outcomes: one
/// letter a slot from slot 1 on, `P` for proven, `N` for no-op and `-` for empty.
pub fn assert_agreement(cluster: &Cluster, nodes: &[NodeId], slot: usize) -> String {
    let expected = cluster.get_records(nodes[0]);
    for &node in nodes {
        let records = cluster.get_records(node);
        for (record, expected_record) in records.iter().zip(&expected) {
            assert_eq!(record, expected_record, "fork: nodes {node} and {} differ in slot {}", nodes[0], record.slot);
        }
    }
    for &node in nodes {
        let record_count = cluster.get_records(node).len();
        assert!(record_count >= slot, "node {node} saved {record_count} slots, expected {slot}");
    }
    assert!(expected.windows(2).all(|pair| pair[0].post_state == pair[1].pre_state));
    assert!(
        expected.iter().all(|record| (record.outcome == Outcome::Proven) == (record.pre_state != record.post_state))
    );
    let get_letter = |outcome| match outcome {
        Outcome::Proven => 'P',
        Outcome::Noop => 'N',
        Outcome::Empty => '-',
    };
    expected[..slot].iter().map(|record| get_letter(record.outcome)).collect()
}

/// Returns the outcomes of `slots` if exactly those whose proposer is in `down` are lost.
pub fn predict_outcomes(cluster: &Cluster, slots: std::ops::RangeInclusive<u64>, down: &[NodeId]) -> String {
    slots
        .map(|slot| if down.contains(&cluster.protocol.config.get_scheduled_proposer(Slot(slot))) { '-' } else { 'P' })
        .collect()
}

pub fn is_proof_of(message: &Message, slot: u64) -> bool {
    message.get_proof().is_some_and(|proof| proof.claim.block.slot == Slot(slot))
}

pub fn is_payload_data_of(message: &Message, slot: u64) -> bool {
    let payload = match message {
        Message::Gossip(message) => message.get_payload_id(),
        Message::Shard(fragment) | Message::ShardRange(fragment) | Message::PayloadChunk(fragment) => {
            Some(&fragment.payload)
        }
        _ => None,
    };
    payload.is_some_and(|payload| payload.slot == Slot(slot))
}

pub fn find_published_proof(cluster: &Cluster, slot: u64) -> Arc<Proof> {
    let proof = cluster.hosts.iter().flat_map(|host| &host.events).find_map(|event| match event {
        Event::ProofPublished(proof) if proof.claim.block.slot == Slot(slot) => Some(proof.clone()),
        _ => None,
    });
    proof.expect("the proof is published")
}

pub fn find_proposed_block(cluster: &Cluster, slot: u64) -> Arc<Block> {
    let block = cluster.hosts.iter().flat_map(|host| &host.events).find_map(|event| match event {
        Event::Proposed(block) if block.slot == Slot(slot) => Some(block.clone()),
        _ => None,
    });
    block.expect("the block is proposed")
}

pub fn list_non_proposers(cluster: &Cluster, slots: std::ops::RangeInclusive<u64>) -> Vec<NodeId> {
    let config = &cluster.protocol.config;
    config
        .iter_validators()
        .filter(|&node| !slots.clone().any(|slot| config.is_proposer_candidate(Slot(slot), node)))
        .collect()
}

pub fn list_statements(cluster: &Cluster, node: NodeId) -> Vec<Statement> {
    let events = cluster.hosts[node.as_usize()].events.iter();
    events.filter_map(|event| if let Event::Attested(statement) = event { Some(*statement) } else { None }).collect()
}
