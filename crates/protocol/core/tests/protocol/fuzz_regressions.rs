//! Directed tests of bugs that the fuzzer found, and that no stored case reaches (`journal/decisions/fuzzing.md`).

use crate::support::*;
use slotsim_core::testing::{Disk, LATENCY};
use slotsim_spec::{ProposerRules, views::Arrivals, voting::find_rule};
use slotsim_strategy::{BidAssessment, HeadStatus, find_strategy};
use slotsim_types::{Announcement, Bid, Config, Event, Hashed, Header, Message, NodeId, SECOND, Slot, View};
use std::{cell::Cell, rc::Rc, sync::Arc};

/// No `ClockStepped` reports the correction, so only a pending timer can notice it.
#[test]
fn timers_continue_after_a_clock_before_genesis() {
    let (mut cluster, nodes) = (create_cluster(4, 1), [2, 4]);
    cluster.run_until_slot(4);
    nodes.iter().for_each(|&index| cluster.hosts[index].clock_offset = -7200 * SECOND);
    cluster.run_until_slot(8);
    nodes.iter().for_each(|&index| cluster.hosts[index].clock_offset = 0);
    cluster.run_until_slot(14);
    assert!(assert_agreement(&cluster, &list_nodes(&cluster), 12).ends_with("PP"));
    let is_timely =
        |event: &Event| matches!(event, Event::ViewFrozen(it) if (it.block.slot, it.view) == (Slot(12), View::Timely));
    assert!(cluster.hosts[2].events.iter().any(is_timely));
}

#[test]
fn sole_builder_replays_in_the_slot_in_which_it_has_fetched_the_chain() {
    let (mut cluster, builder) = (create_cluster(4, 1), NodeId(4));
    let config = cluster.protocol.config.clone();
    cluster.run_until(config.get_slot_start(Slot(4)) + 1);
    cluster.crash_node(builder);
    cluster.hosts[builder.as_usize()].disk = Disk::default();
    cluster.restart_node(builder);
    cluster.run_until(config.get_observation_deadline(Slot(4)) - 1);
    assert_eq!(cluster.get_node(builder).get_saved_state().map(|saved| saved.slot), Some(Slot(4)));
}

/// A2.
#[test]
fn proposer_answers_a_bid_on_a_lower_parent_with_the_certificate_of_its_head() {
    let mut cluster = create_cluster(4, 1);
    cluster.run_until_slot(5);
    let (block, answer_count) = (find_proposed_block(&cluster, 4), Rc::new(Cell::new(0)));
    let (builder, head, counter) = (block.builder, block.get_ref(), answer_count.clone());
    drop_messages(&mut cluster, move |_, _, to, message| {
        let is_answer = matches!(message.get_announcement(), Some(Announcement::PrevoteCertificate(it, _)) if it.statement.block == head);
        counter.set(counter.get() + u32::from(to == builder && is_answer));
        false
    });
    let header = Hashed::new(Header { slot: Slot(5), ..Header::clone(&block.bid.header) });
    let message = Message::Bid(Arc::new(Bid { header, signature: block.bid.signature }));
    let proposer = cluster.protocol.config.get_scheduled_proposer(Slot(5));
    cluster.deliver_message(proposer, builder, message);
    assert_eq!(answer_count.get(), 1);
}

/// C5: the validator gets a certificate only as the answer to its own request.
#[test]
fn validator_requests_a_snapshot_certificate_that_it_missed() {
    let mut cluster =
        create_configured_cluster(Config { custody_retention_slots: Some(1), ..Config::new_uniform(7, 2) });
    let mut answer_time = None;
    cluster.filter = Box::new(move |now, from, to, message| match message {
        Message::SnapshotCertificateRequest if from == NodeId(0) => {
            answer_time = Some(now + LATENCY);
            Some(0)
        }
        Message::SnapshotCertificate(_) if to == NodeId(0) => (answer_time == Some(now)).then_some(0),
        Message::SnapshotAttestation(_) if to == NodeId(0) => None,
        _ => Some(0),
    });
    cluster.run_until_slot(46);
    assert!(cluster.hosts[0].disk.snapshot_custody.get_certified_slot() >= Slot(16));
}

/// A2: both bids have the same support and value.
#[test]
fn proven_bid_wins_a_tie() {
    let mut cluster = create_cluster(4, 2);
    cluster.run_until_slot(3);
    let proven = Header { builder: NodeId(4), ..Header::clone(&find_proposed_block(&cluster, 2).bid.header) };
    let noop = Header { builder: NodeId(5), parent_proof: None, ..proven.clone() };
    let assessment = BidAssessment::default();
    assert!(assessment.get_rank(&proven) > assessment.get_rank(&noop));
}

/// A1: `timely` evidence can follow `late` evidence, and the validators may lack the shards even then.
#[test]
fn builder_with_late_evidence_bids_noop_and_also_a_proof_that_was_on_time() {
    let config = Config::new_uniform(4, 2);
    let deadline = config.get_observation_deadline(Slot(3));
    for (proof_time, has_timely_evidence, bids_proven) in
        [(deadline, false, true), (deadline + 1, false, false), (deadline + 1, true, true)]
    {
        let head = HeadStatus {
            bid_slot: Slot(4),
            arrivals: Arrivals { slot: Slot(3), block: deadline, payload: Some(deadline), proof: Some(proof_time) },
            can_extend_proof: true,
            has_payload: true,
            has_timely_evidence,
            has_late_evidence: true,
            is_conclusive: has_timely_evidence,
            ..HeadStatus::default()
        };
        let outcomes =
            find_strategy(&config).unwrap().choose_outcomes(&config, find_rule("view-merge").unwrap(), &head);
        assert_eq!((outcomes.bids_proven, outcomes.bids_noop), (bids_proven, true), "proof_time = {proof_time}");
    }
}
