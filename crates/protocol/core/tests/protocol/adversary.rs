//! Schedules in which one rule alone keeps a promise. `crates/verify/fuzz/mutations` removes each rule and expects its test
//! here to fail.
//!
//! All have four validators (Q = 3, W = 2) and attack the outcome of the block of slot 3.

use crate::support::*;
use slotsim_backend::ModelledBackend;
use slotsim_core::Protocol;
use slotsim_core::testing::{Cluster, Disk, LATENCY};
use slotsim_spec::ProposerRules;
use slotsim_types::{
    Announcement, Availability, Backend, Bid, BidBasis, BidPlan, Block, Config, Event, Hashed, Header, Input,
    MILLISECOND, Message, Nanos, NodeId, Outcome, SigningDomain, Slot, Statement, StatementKind, Workload,
};
use std::sync::Arc;

/// It wins every auction that it takes part in.
const HIGH_BIDDER: NodeId = NodeId(5);
const LOW_BIDDER: NodeId = NodeId(4);

struct FixedWorkload;

impl Workload for FixedWorkload {
    fn get_bid_plan(&self, _slot: Slot, builder: NodeId, _basis: BidBasis) -> BidPlan {
        BidPlan { value: builder.0.into(), payload_bytes: 100_000, proving_cost: 172 * MILLISECOND }
    }

    fn get_proving_time(&self, _slot: Slot, _builder: NodeId, proving_cost: Nanos) -> Nanos {
        proving_cost
    }
}

/// Returns a cluster and its validators, of which the first proposes slot 4.
fn create_attacked_cluster(availability: Availability) -> (Cluster, [NodeId; 4]) {
    let config = Arc::new(Config { availability, ..Config::new_uniform(4, 2) });
    let validators = std::array::from_fn(|index| NodeId((config.get_scheduled_proposer(Slot(4)).0 + index as u32) % 4));
    let backend = Arc::new(ModelledBackend::new(config.clone()));
    let protocol = Protocol::new(config, &*backend, Arc::new(FixedWorkload)).unwrap();
    (Cluster::with_nodes(protocol, backend, Box::new(slotsim_core::create_node)), validators)
}

fn is_vote_certificate(message: &Message) -> bool {
    matches!(message.get_announcement(), Some(Announcement::VoteCertificate(..)))
}

/// Returns whether `message` can show that block 4 is certified.
fn certifies_block_4(message: &Message) -> bool {
    match (message, message.get_announcement()) {
        (Message::SyncResponse(segment), _) => segment.blocks.iter().any(|block| block.slot == Slot(4)),
        (_, Some(Announcement::PrevoteCertificate(certificate, _))) => certificate.statement.slot == Slot(4),
        (_, Some(Announcement::Block(block) | Announcement::BlockWithEvidence(block, _))) => {
            block.get_parent().slot == Slot(4)
        }
        _ => false,
    }
}

/// Runs into slot 4 with evidence for both outcomes of block 3. Block 4 proves it, and its proposer forms the
/// certificates that `is_dropped` allows but announces no vote certificate. From then on that proposer is cut off, and
/// the only bids are those of `LOW_BIDDER`, which keeps offering a second successor that makes block 3 a no-op.
fn offer_conflicting_successors(
    cluster: &mut Cluster,
    [proposer, _, late, other_late]: [NodeId; 4],
    is_dropped: impl Fn(NodeId, &Message) -> bool + 'static,
) {
    let config = cluster.protocol.config.clone();
    let (start, cutoff) = (config.get_slot_start(Slot(4)), config.get_prevote_deadline(Slot(4)));
    cluster.filter = Box::new(move |now, from, to, message| {
        let is_dropped = (is_proof_of(message, 3) && [late, other_late, LOW_BIDDER].contains(&to))
            || (now >= start && (to == LOW_BIDDER || from == HIGH_BIDDER))
            || (now >= start && from == proposer && is_vote_certificate(message))
            || (now >= cutoff && (from == proposer || to == proposer))
            || is_dropped(to, message);
        (!is_dropped).then_some(0)
    });
    cluster.run_until(cutoff);
}

/// Ends every network fault, and returns the outcomes that `nodes` agree on. The latest ones must be proven.
fn heal_and_agree(cluster: &mut Cluster, nodes: &[NodeId]) -> String {
    drop_messages(cluster, |_, _, _, _| false);
    let slot = cluster.protocol.config.get_slot_at(cluster.now).0;
    cluster.run_until_slot(slot + 10);
    let outcomes = assert_agreement(cluster, nodes, slot as usize + 8);
    assert!(outcomes.ends_with("PPP"), "{outcomes}");
    outcomes
}

fn wipe_node(cluster: &mut Cluster, node: NodeId) {
    cluster.crash_node(node);
    cluster.hosts[node.as_usize()].disk = Disk::default();
    cluster.restart_node(node);
}

fn count_record_holders(cluster: &Cluster, slot: usize) -> usize {
    list_nodes(cluster).into_iter().filter(|&node| cluster.get_records(node).len() >= slot).count()
}

fn assert_saves_past(cluster: &Cluster, node: NodeId, slot: u64) {
    let saved_slot = cluster.get_status(node).saved_slot;
    assert!(
        saved_slot > Slot(slot),
        "the chain halted: node {node} saved slot {saved_slot}, expected more than {slot}"
    );
}

/// With one round, the only node that saw a quorum for block 4 would save block 3 as proven.
#[test]
fn quorum_that_one_node_saw_saves_nothing() {
    let (mut cluster, validators) = create_attacked_cluster(Availability::Full);
    offer_conflicting_successors(&mut cluster, validators, |_, message| certifies_block_4(message));
    cluster.run_until_slot(10);
    assert_eq!(cluster.get_records(validators[1])[2].outcome, Outcome::Noop);
    let nodes = list_nodes(&cluster);
    assert!(heal_and_agree(&mut cluster, &nodes).starts_with("PPN-"));
}

#[test]
fn locked_validators_refuse_a_conflicting_successor() {
    let (mut cluster, validators) = create_attacked_cluster(Availability::Full);
    offer_conflicting_successors(&mut cluster, validators, |_, _| false);
    assert_eq!(count_record_holders(&cluster, 3), 1);
    cluster.run_until_slot(10);
    let nodes = list_nodes(&cluster);
    assert!(heal_and_agree(&mut cluster, &nodes).starts_with("PPP"));
}

#[test]
fn record_survives_the_wipe_of_the_only_holder_of_its_vote_certificate() {
    let (mut cluster, validators) = create_attacked_cluster(Availability::Full);
    offer_conflicting_successors(&mut cluster, validators, |_, _| false);
    assert_eq!((count_record_holders(&cluster, 3), cluster.get_records(validators[0]).len()), (1, 3));
    wipe_node(&mut cluster, validators[0]);
    cluster.run_until_slot(10);
    let nodes = list_nodes(&cluster);
    assert!(heal_and_agree(&mut cluster, &nodes).starts_with("PPP"));
}

/// R2: two of the three validators that locked block 4 are wiped in turn, the second once the first signs again.
#[test]
fn wiped_validator_signs_only_after_regaining_its_lock() {
    let (mut cluster, validators) = create_attacked_cluster(Availability::Full);
    let [_, first, second, unlocked] = validators;
    let is_wiping = std::rc::Rc::new(std::cell::Cell::new(false));
    let is_hidden_from_all = is_wiping.clone();
    offer_conflicting_successors(&mut cluster, validators, move |to, message| {
        certifies_block_4(message) && (to == unlocked || is_hidden_from_all.get())
    });
    assert_eq!(count_record_holders(&cluster, 3), 1);
    is_wiping.set(true);
    for (node, slot) in [(first, 12), (second, 24)] {
        wipe_node(&mut cluster, node);
        cluster.run_until_slot(slot);
        if !cluster.hosts[node.as_usize()].events.iter().any(|event| matches!(event, Event::Recovered { .. })) {
            break;
        }
    }
    let nodes = list_nodes(&cluster);
    assert!(heal_and_agree(&mut cluster, &nodes).starts_with("PPP"));
}

/// V4: the vote would help to save block 3 as proven, after a prevote that helps to save it as a no-op.
#[test]
fn clock_that_steps_back_allows_no_vote_below_a_prevote() {
    let (mut cluster, validators) = create_attacked_cluster(Availability::Full);
    let config = cluster.protocol.config.clone();
    offer_conflicting_successors(
        &mut cluster,
        validators,
        |_, message| matches!(message.get_announcement(), Some(Announcement::PrevoteCertificate(certificate, _)) if certificate.statement.slot >= Slot(4)),
    );
    let slot = (5..).map(Slot).find(|&slot| config.get_scheduled_proposer(slot) != validators[0]).unwrap();
    let node = *validators[1..].iter().find(|&&node| node != config.get_scheduled_proposer(slot)).unwrap();
    cluster.run_until(config.get_prevote_deadline(slot));
    let last_statement = *list_statements(&cluster, node).last().unwrap();
    assert_eq!((last_statement.kind, last_statement.slot), (StatementKind::Prevote, slot));

    let certificate = cluster.hosts[validators[0].as_usize()].disk.working_set.certificates.last().unwrap().clone();
    let (vote, received_at) = (Statement::new_vote(certificate.statement.block), config.get_prevote_deadline(Slot(4)));
    assert_eq!(vote.slot, Slot(4));
    cluster.hosts[node.as_usize()].clock_offset = received_at - cluster.now;
    let message = Message::Announcement(Announcement::PrevoteCertificate(certificate, None));
    cluster
        .deliver_input(node, Input::Message { from: validators[0], received_at: received_at.to_node_time(0), message });
    cluster.run_until(cluster.now + 10 * MILLISECOND);
    assert!(!list_statements(&cluster, node).contains(&vote));
}

/// V3: two validators are timely, which is evidence, and the other two can obtain no shard.
#[test]
fn block_is_not_proven_until_a_quorum_holds_its_shards() {
    let (mut cluster, [holder, other_holder, ..]) = create_attacked_cluster(Availability::Full);
    drop_messages(&mut cluster, move |_, _, to, message| {
        is_payload_data_of(message, 3) && ![holder, other_holder].contains(&to)
    });
    cluster.run_until_slot(12);
    assert_saves_past(&cluster, holder, 3);
    let has_shard = |disk: &Disk| disk.shards.iter().any(|(id, shard)| id.slot == Slot(3) && shard.is_some());
    let holder_count = cluster.hosts[..4].iter().filter(|host| has_shard(&host.disk)).count();
    let outcome = cluster.get_records(holder)[2].outcome;
    assert_eq!(outcome, Outcome::Noop, "{holder_count} validators hold a shard, expected 3 for a proven block");
}

/// A2: a faulty validator completes `timely` evidence, and it and the highest bidder then withhold the payload.
#[test]
fn highest_bidder_cannot_halt_the_chain_by_withholding_shards() {
    let (mut cluster, [honest, faulty, ..]) = create_attacked_cluster(Availability::Sampling { sample_count: 1 });
    let deadline = cluster.protocol.config.get_observation_deadline(Slot(3));
    cluster.filter = Box::new(move |now, from, to, message| {
        let is_withheld =
            if now < deadline { ![honest, faulty].contains(&to) } else { [faulty, HIGH_BIDDER].contains(&from) };
        (!(is_withheld && is_payload_data_of(message, 3))).then_some(0)
    });
    cluster.run_until_slot(16);
    assert_saves_past(&cluster, honest, 12);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 12), "PPNPPPPPPPPP");
}

/// A2: the highest bidder lacks every other builder's proof, so it offers no-ops that timely validators refuse.
#[test]
fn highest_bidder_cannot_halt_the_chain_by_omitting_a_proof() {
    let (mut cluster, validators) = create_attacked_cluster(Availability::Full);
    drop_messages(&mut cluster, |_, _, to, message| match message {
        Message::Bid(bid) => bid.header.slot == Slot(3) && bid.header.builder == HIGH_BIDDER,
        _ => to == HIGH_BIDDER && message.get_proof().is_some(),
    });
    cluster.run_until_slot(12);
    assert_saves_past(&cluster, validators[0], 8);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 9), "P".repeat(9));
}

fn crash_all_after_deadline_3(cluster: &mut Cluster) {
    cluster.run_until(cluster.protocol.config.get_observation_deadline(Slot(3)) + 50 * MILLISECOND);
    list_nodes(cluster).into_iter().for_each(|node| cluster.crash_node(node));
}

/// O1 and A1: after the restart only the validators' disks hold the proof, and only their shards the payload.
#[test]
fn timely_proof_survives_a_restart_of_every_node() {
    let (mut cluster, validators) = create_attacked_cluster(Availability::Full);
    crash_all_after_deadline_3(&mut cluster);
    let nodes = list_nodes(&cluster);
    nodes.iter().for_each(|&node| cluster.restart_node(node));
    cluster.run_until_slot(12);
    assert_saves_past(&cluster, validators[0], 3);
    assert!(heal_and_agree(&mut cluster, &nodes).starts_with("PPP"));
}

/// R4: one of three holders stays down and one loses its shard, so only a no-op lets the chain continue.
#[test]
fn view_whose_shard_is_lost_becomes_late() {
    let (mut cluster, [holder, _down, damaged, late]) = create_attacked_cluster(Availability::Full);
    drop_messages(&mut cluster, move |_, _, to, message| to == late && is_payload_data_of(message, 3));
    crash_all_after_deadline_3(&mut cluster);
    cluster.hosts[damaged.as_usize()].disk.working_set.shards.clear();
    let nodes = [holder, damaged, late, LOW_BIDDER, HIGH_BIDDER];
    nodes.iter().for_each(|&node| cluster.restart_node(node));
    cluster.run_until_slot(20);
    assert_saves_past(&cluster, holder, 3);
    assert_eq!(assert_agreement(&cluster, &nodes, 3), "PPN");
}

/// P3: the proposer also signs a second bid for the same payload, whose block leaves the tree at the next commit.
#[test]
fn discarded_sibling_with_the_same_payload_removes_no_shard() {
    let (mut cluster, validators) = create_attacked_cluster(Availability::Sampling { sample_count: 1 });
    let config = cluster.protocol.config.clone();
    let (proposer, backend) = (config.get_scheduled_proposer(Slot(3)), ModelledBackend::new(config.clone()));
    // Every validator has the first block by now, and the vote certificate has not formed.
    cluster.run_until(config.get_slot_start(Slot(3)) + 2 * LATENCY);
    let block = find_proposed_block(&cluster, 3);
    let header = Hashed::new(Header { bid_value: block.bid_value + 1, ..Header::clone(&block) });
    let bid_signature = backend.sign(block.builder, SigningDomain::Bid, header.get_digest());
    let signature = backend.sign(proposer, SigningDomain::Block, header.get_digest());
    let sibling = Arc::new(Block { bid: Bid { header, signature: bid_signature }, signature });
    for node in validators {
        let message = Message::Announcement(Announcement::Block(sibling.clone()));
        cluster.deliver_message(node, proposer, message);
    }
    cluster.run_until_slot(8);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 5), "PPPPP");
}

/// R3: a sync request can go to the builder of a block whose parent is unknown, and B1 has not yet checked that block.
#[test]
fn orphan_with_an_unknown_builder_causes_no_message_to_it() {
    let (mut cluster, _) = create_attacked_cluster(Availability::Full);
    let config = cluster.protocol.config.clone();
    let (proposer, backend) = (config.get_scheduled_proposer(Slot(5)), ModelledBackend::new(config.clone()));
    let is_proposer = |node| (3..=5).any(|slot| config.get_scheduled_proposer(Slot(slot)) == node);
    let isolated_node = config.iter_validators().find(|&node| !is_proposer(node)).unwrap();
    let node_count = config.get_node_count();
    drop_messages(&mut cluster, move |slot, _, to, message| {
        assert!(to.as_usize() < node_count, "{message:?} is addressed to node {to}");
        slot >= 4 && to == isolated_node
    });
    cluster.run_until(config.get_slot_start(Slot(5)) + 2 * LATENCY);
    let block = find_proposed_block(&cluster, 5);
    assert_eq!((block.slot, block.get_parent().slot), (Slot(5), Slot(4)));
    let header = Hashed::new(Header { builder: NodeId(u32::MAX), ..Header::clone(&block) });
    let signature = backend.sign(proposer, SigningDomain::Block, header.get_digest());
    let orphan = Arc::new(Block { bid: Bid { header, signature: block.bid.signature }, signature });
    let message = Message::Announcement(Announcement::Block(orphan));
    cluster.deliver_message(isolated_node, proposer, message);
    cluster.run_until_slot(7);
}
