//! The selection of proposers under `skip-absent` (S2 to S4).

use crate::support::*;
use slotsim_backend::ModelledBackend;
use slotsim_core::testing::{Cluster, Disk};
use slotsim_spec::ProposerRules;
use slotsim_types::{
    Aggregate, Announcement, Backend, Bitmap, Block, BlockRef, Config, Digest, Event, Header, MILLISECOND, Message,
    Nanos, NodeId, ProposerSelection, SigningDomain, Slot, Statement, StatementKind,
};
use std::{cell::Cell, rc::Rc, sync::Arc};

fn create_config(validator_count: u32, seed: u64) -> Config {
    Config { seed, proposer_selection: ProposerSelection::SkipAbsent, ..Config::new_uniform(validator_count, 2) }
}

fn has_candidate_outside(config: &Config, slot: u64, down: &[NodeId]) -> bool {
    config.iter_proposer_candidates(Slot(slot)).any(|candidate| !down.contains(&candidate))
}

fn list_proposers(cluster: &Cluster, slot: u64) -> Vec<NodeId> {
    let is_proposal = |event: &Event| matches!(event, Event::Proposed(block) if block.slot == Slot(slot));
    list_nodes(cluster)
        .into_iter()
        .filter(|node| cluster.hosts[node.as_usize()].events.iter().any(is_proposal))
        .collect()
}

/// Asserts that each of `slots` is proven, with one proposal, unless all of its candidates are in `down`.
fn assert_slots_proven(cluster: &Cluster, slots: std::ops::RangeInclusive<u64>, down: &[NodeId]) {
    let config = &cluster.protocol.config;
    let nodes: Vec<_> = list_nodes(cluster).into_iter().filter(|node| !down.contains(node)).collect();
    let outcomes = assert_agreement(cluster, &nodes, *slots.end() as usize);
    for slot in slots.filter(|&slot| has_candidate_outside(config, slot, down)) {
        let result = (outcomes.as_bytes()[slot as usize - 1], list_proposers(cluster, slot).len());
        assert_eq!(result, (b'P', 1), "seed {}, slot {slot}: {outcomes}", config.seed);
    }
}

#[test]
fn third_down_costs_only_slots_without_a_running_candidate() {
    let mut cluster = create_configured_cluster(create_config(12, 1));
    let down = [0, 1, 2, 3].map(NodeId);
    cluster.run_until_slot(3);
    down.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_until_slot(65);
    assert!(predict_outcomes(&cluster, 8..=60, &down).matches('-').count() > 10);
    assert_slots_proven(&cluster, 8..=60, &down);
}

#[test]
fn slots_after_recovery_are_proven_when_the_thirds_swap() {
    for seed in 0..20 {
        let mut cluster = create_configured_cluster(create_config(9, seed));
        let (first, second) = ([0, 1, 2].map(NodeId), [3, 4, 5].map(NodeId));
        first.iter().for_each(|&node| cluster.crash_node(node));
        cluster.run_until(cluster.protocol.config.get_slot_start(Slot(10)));
        second.iter().for_each(|&node| cluster.crash_node(node));
        first.iter().for_each(|&node| cluster.restart_node(node));
        cluster.run_until_slot(18);
        // R1 and R2: the restarted third signs from slot 13.
        assert_slots_proven(&cluster, 13..=16, &second);
    }
}

#[test]
fn nodes_with_different_heads_and_empty_disks_converge_after_a_partition_and_a_restart() {
    for seed in 0..10 {
        let mut cluster = create_configured_cluster(create_config(10, seed));
        // Validators 0 to 2 stop at slot 3, and from slot 8 on no side has a quorum.
        drop_messages(&mut cluster, |slot, from, to, _| {
            let get_side = |node: NodeId| (node.0 < 3, slot >= 8 && node.0 < 6);
            (4..40).contains(&slot) && get_side(from) != get_side(to)
        });
        cluster.run_until(cluster.protocol.config.get_slot_start(Slot(40)));
        let nodes = list_nodes(&cluster);
        nodes.iter().for_each(|&node| cluster.crash_node(node));
        cluster.hosts[7..10].iter_mut().for_each(|host| host.disk = Disk::default());
        nodes.iter().for_each(|&node| cluster.restart_node(node));
        cluster.run_until_slot(52);
        assert_slots_proven(&cluster, 45..=50, &[]);
    }
}

#[test]
fn fault_free_run_sends_no_more_messages() {
    let count_messages = |proposer_selection| {
        let mut cluster = create_configured_cluster(Config { proposer_selection, ..create_config(36, 1) });
        let count = Rc::new(Cell::new(0));
        let counter = count.clone();
        cluster.filter = Box::new(move |_, _, _, message| {
            assert!(!matches!(message, Message::Heartbeat(_)));
            counter.set(counter.get() + 1);
            Some(0)
        });
        cluster.run_until_slot(22);
        assert_slots_proven(&cluster, 1..=20, &[]);
        count.get()
    };
    let [scheduled_count, count] = [ProposerSelection::Scheduled, ProposerSelection::SkipAbsent].map(count_messages);
    // In either mode, a proposer that happens to be a relay sends a few messages to itself, which are not counted.
    assert!(count <= scheduled_count + scheduled_count / 200, "{count} messages, expected {scheduled_count}");
}

#[test]
fn block_of_another_candidate_is_invalid_after_a_certified_slot() {
    let mut cluster = create_configured_cluster(create_config(16, 1));
    let config = cluster.protocol.config.clone();
    let bid = Rc::new(Cell::new(None));
    let intercepted_bid = bid.clone();
    cluster.filter = Box::new(move |_, _, to, message| match message {
        Message::Bid(bid) if bid.header.slot == Slot(5) => {
            intercepted_bid.set(Some((to, bid.clone())));
            None
        }
        _ => Some(0),
    });
    cluster.run_until(config.get_slot_start(Slot(5)));
    let ((proposer, bid), backend) = (bid.take().unwrap(), ModelledBackend::new(config.clone()));
    let other = config.iter_proposer_candidates(Slot(5)).find(|&candidate| candidate != proposer).unwrap();
    for (signer, expected_prevote) in [(other, false), (proposer, true)] {
        let signature = backend.sign(signer, SigningDomain::Block, bid.header.get_digest());
        let message = Message::Announcement(Announcement::Block(Arc::new(Block { bid: (*bid).clone(), signature })));
        cluster.deliver_message(NodeId(0), signer, message);
        cluster.run_until(cluster.now + config.timing.aggregator_timeout);
        let has_prevoted = list_statements(&cluster, NodeId(0)).iter().any(|statement| statement.slot == Slot(5));
        assert_eq!(has_prevoted, expected_prevote, "signer {signer}");
    }
}

/// The worst case: a third is Byzantine, and every certificate omits whichever honest candidates help that third.
#[test]
fn choice_of_signers_cannot_exclude_honest_proposers() {
    let config = create_config(1000, 1);
    let is_byzantine = |node: &NodeId| node.0 < 333;
    let genesis = Block::new_genesis(&config, Digest::default());
    let is_captured = |slot: Slot| {
        let honest: Vec<_> = config.iter_proposer_candidates(slot).filter(|node| !is_byzantine(node)).collect();
        let signers: Bitmap = config.iter_validators().filter(|node| !honest.contains(node)).collect();
        let statement = Statement::new_prevote(BlockRef { slot: slot - 2, ..BlockRef::default() });
        let parent_certificate =
            Arc::new(Aggregate { statement, signers, ..Aggregate::clone(&genesis.parent_certificate) });
        let parent = Header { slot: slot - 1, parent_certificate, ..Header::clone(&genesis) };
        config.iter_proposers(slot, &parent).any(|node| is_byzantine(&node))
    };
    // (2/3)^4 of the slots have only honest candidates.
    let honest_count = (2..10_002).filter(|&slot| !is_captured(Slot(slot))).count();
    assert!((1800..2200).contains(&honest_count), "{honest_count} of 10,000 slots have an honest proposer");
}

/// Returns the seeds among the first 40 for which `accepts_candidates` holds for the candidates of slots 4 and 5.
fn list_seeds(accepts_candidates: impl Fn(&[NodeId], &[NodeId]) -> bool) -> Vec<u64> {
    let is_accepted = |&seed: &u64| {
        let config = create_config(7, seed);
        let [first, second] = [4, 5].map(|slot| config.iter_proposer_candidates(Slot(slot)).collect::<Vec<_>>());
        accepts_candidates(&first, &second)
    };
    let seeds: Vec<_> = (0..40).filter(is_accepted).collect();
    assert!(!seeds.is_empty(), "no seed below 40 draws such candidates");
    seeds
}

/// Returns a cluster in which the first candidate of slot 4 receives no prevotes for its block, and receives the other
/// validators' acknowledgements of that slot `acknowledgement_offset` after its prevote deadline.
fn create_cluster_with_failed_proposer(seed: u64, acknowledgement_offset: Nanos) -> Cluster {
    let mut cluster = create_configured_cluster(create_config(7, seed));
    let config = cluster.protocol.config.clone();
    let proposer = config.get_scheduled_proposer(Slot(4));
    let acknowledgement_time = config.get_prevote_deadline(Slot(4)) + acknowledgement_offset;
    cluster.filter = Box::new(move |now, from, to, message| match message {
        _ if config.get_slot_at(now) != Slot(4) || to != proposer => Some(0),
        Message::Aggregate(aggregate) if aggregate.statement.kind == StatementKind::Prevote => None,
        Message::RelayAcknowledgement(_) if from != to => Some((acknowledgement_time - now).max(0)),
        _ => Some(0),
    });
    cluster
}

#[test]
fn proposer_of_an_uncertified_block_yields_the_next_slot() {
    for seed in list_seeds(|first, second| first[0] == second[0] && second[1] != second[0]) {
        let mut cluster = create_cluster_with_failed_proposer(seed, 50 * MILLISECOND);
        cluster.run_until_slot(9);
        let config = &cluster.protocol.config;
        assert_eq!(list_proposers(&cluster, 4), [config.get_scheduled_proposer(Slot(4))], "seed {seed}");
        assert_eq!(list_proposers(&cluster, 5), [config.iter_proposer_candidates(Slot(5)).nth(1).unwrap()]);
        assert_slots_proven(&cluster, 5..=6, &[]);
    }
}

#[test]
fn proposer_of_an_uncertified_block_keeps_the_next_slot_after_a_timely_acknowledgement() {
    for seed in list_seeds(|first, second| first[0] == second[0] && second[1] != second[0]) {
        let mut cluster = create_cluster_with_failed_proposer(seed, -50 * MILLISECOND);
        cluster.run_until_slot(9);
        let proposer = cluster.protocol.config.get_scheduled_proposer(Slot(5));
        assert_eq!(list_proposers(&cluster, 4), [proposer], "seed {seed}");
        assert_eq!(list_proposers(&cluster, 5), [proposer], "seed {seed}");
        assert_slots_proven(&cluster, 5..=6, &[]);
    }
}

#[test]
fn proposer_of_an_uncertified_block_takes_the_next_slot_if_no_other_candidate_is_up() {
    let has_at_most_three_candidates = |second: &[NodeId]| second.iter().copied().collect::<Bitmap>().len() <= 3;
    for seed in list_seeds(|first, second| first[0] == second[0] && has_at_most_three_candidates(second)) {
        let mut cluster = create_cluster_with_failed_proposer(seed, 50 * MILLISECOND);
        let config = cluster.protocol.config.clone();
        cluster.run_until(config.get_prevote_deadline(Slot(4)));
        let proposer = config.get_scheduled_proposer(Slot(5));
        let down: Bitmap = config.iter_proposer_candidates(Slot(5)).filter(|&node| node != proposer).collect();
        down.iter().for_each(|node| cluster.crash_node(node));
        cluster.run_until_slot(12);
        assert_slots_proven(&cluster, 5..=5, &down.iter().collect::<Vec<_>>());
    }
}

/// Slot 3 is empty, so S3 applies to slot 5. Its second candidate receives the heartbeat 50 ms into that slot, and
/// the certificate of slot 4 only with the bids.
#[test]
fn candidate_with_a_late_head_waits_for_a_late_heartbeat() {
    for seed in list_seeds(|first, second| second[1] != second[0] && second[1] != first[0]) {
        let mut cluster = create_configured_cluster(create_config(7, seed));
        let config = cluster.protocol.config.clone();
        let slow_candidate = config.iter_proposer_candidates(Slot(5)).nth(1).unwrap();
        let heartbeat_time = config.get_slot_start(Slot(5)) + 50 * MILLISECOND;
        let certificate_time = config.get_slot_start(Slot(5)) - config.timing.bid_cutoff;
        cluster.filter = Box::new(move |now, _, to, message| match (message, message.get_announcement()) {
            (Message::Bid(bid), _) if bid.header.slot == Slot(3) => None,
            (Message::Heartbeat(Slot(5)), _) if to == slow_candidate => Some(heartbeat_time - now),
            (
                _,
                Some(Announcement::PrevoteCertificate(certificate, _) | Announcement::VoteCertificate(certificate, _)),
            ) if to == slow_candidate && certificate.statement.slot == Slot(4) => Some((certificate_time - now).max(0)),
            _ => Some(0),
        });
        cluster.run_until_slot(9);
        assert_slots_proven(&cluster, 5..=6, &[]);
    }
}
