//! Observations are signed only when some node may need evidence (O5, O6).

use crate::support::*;
use slotsim_core::testing::Cluster;
use slotsim_spec::ProposerRules;
use slotsim_types::{
    Aggregate, Announcement, BlockRef, BlsSignature, Config, Event, Input, MILLISECOND, Message, Nanos, NodeId,
    ObservationMode, ProtocolTime, Slot, Statement, StatementKind, View, VotingRuleConfig,
};
use std::{cell::Cell, rc::Rc};

const SLOT_3_START: ProtocolTime = ProtocolTime::from_nanos(3600 * MILLISECOND);
const SLOT_4_START: ProtocolTime = ProtocolTime::from_nanos(4800 * MILLISECOND);

/// Returns the signatures and the flushes of all validators.
fn count_operations(cluster: &Cluster) -> [usize; 2] {
    cluster.protocol.config.iter_validators().fold([0, 0], |[signature_count, flush_count], node| {
        [
            signature_count + list_statements(cluster, node).len(),
            flush_count + cluster.hosts[node.as_usize()].flush_count,
        ]
    })
}

#[test]
fn slot_without_faults_costs_the_documented_signatures_and_flushes() {
    for (name, observation_mode, expected) in [
        ("view-merge", ObservationMode::Always, [3, 2]),
        ("view-merge", ObservationMode::OnDemand, [2, 2]),
        ("view-merge", ObservationMode::OnDemandVolatile, [2, 2]),
        ("frozen-only", ObservationMode::OnDemand, [2, 2]),
        ("committee", ObservationMode::OnDemand, [3, 2]),
    ] {
        let config = Config::new_uniform(12, 3);
        // With so many seats, every validator has one.
        let voting_rule =
            VotingRuleConfig { name: name.into(), committee_size: 512, committee_threshold: 257, ..config.voting_rule };
        let mut cluster = create_configured_cluster(Config { voting_rule, observation_mode, ..config });
        let [before, after] = [3, 13].map(|slot| {
            cluster.run_until_slot(slot);
            count_operations(&cluster)
        });
        let counts = [after[0] - before[0], after[1] - before[1]];
        assert_eq!(counts, expected.map(|count| count * 12 * 10), "{name}, {observation_mode:?}");
        assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 11), "P".repeat(11));
    }
}

/// Of 12 validators, three get no proof of slot 3 and two stop before slot 4, so its quorum needs a `late` validator.
/// `get_delay` takes the time, and whether the sender is one of the three.
fn run_with_late_validators(get_delay: impl Fn(ProtocolTime, bool) -> Option<Nanos> + 'static) -> String {
    let mut cluster = create_cluster(12, 3);
    let others = list_non_proposers(&cluster, 1..=6);
    let (down, late) = (others[..2].to_vec(), others[2..5].to_vec());
    cluster.run_until(SLOT_3_START + 100 * MILLISECOND);
    drop_messages(&mut cluster, |_, _, _, message| is_proof_of(message, 3));
    cluster.run_until(SLOT_3_START + 400 * MILLISECOND);
    let message = Message::Announcement(Announcement::Proof(find_published_proof(&cluster, 3)));
    let timely: Vec<_> = list_nodes(&cluster).into_iter().filter(|node| !late.contains(node)).collect();
    cluster.filter = Box::new(move |now, from, to, message| {
        get_delay(now, late.contains(&from)).filter(|_| !(late.contains(&to) && is_proof_of(message, 3)))
    });
    for node in timely {
        let input =
            Input::Message { from: NodeId(12), received_at: cluster.now.to_node_time(0), message: message.clone() };
        cluster.deliver_input(node, input);
    }
    cluster.run_until(cluster.protocol.config.get_observation_deadline(Slot(3)) - MILLISECOND);
    down.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_until_slot(8);
    assert_agreement(&cluster, &[NodeId(13)], 5)
}

/// O5: every hop gains 100 ms once the slot is complete for the other nodes.
#[test]
fn demand_brings_evidence_in_time_within_the_delay_bound() {
    assert_eq!(run_with_late_validators(|_, _| Some(100 * MILLISECOND)), "PPPPP");
}

/// O6: no message of a `late` validator arrives before slot 4.
#[test]
fn proposer_adds_evidence_to_a_block_whose_prevotes_stall() {
    assert_eq!(
        run_with_late_validators(|now, is_from_late| (!is_from_late || now >= SLOT_4_START).then_some(0)),
        "PPPPP"
    );
}

#[test]
fn only_the_deadline_wakes_a_validator_that_does_not_propose() {
    let mut cluster = create_cluster(36, 3);
    cluster.run_until_slot(3);
    cluster.hosts.iter_mut().for_each(|host| host.timer_count = 0);
    cluster.run_until_slot(8);
    for node in list_non_proposers(&cluster, 2..=8) {
        assert_eq!(cluster.hosts[node.as_usize()].timer_count, 5, "validator {node}");
    }
}

/// O7. The proposer of slot 3 shows its certificate to one validator and stops, so slot 4 needs that validator's prevote.
#[test]
fn successor_extends_a_block_whose_certificate_one_validator_holds() {
    let mut cluster = create_cluster(12, 3);
    let (others, proposer) =
        (list_non_proposers(&cluster, 1..=6), cluster.protocol.config.get_scheduled_proposer(Slot(3)));
    let holder = others[0];
    drop_messages(&mut cluster, move |slot, from, to, message| match message {
        Message::SyncRequest { .. } => slot <= 4,
        _ => {
            from == proposer
                && to != proposer
                && matches!(message.get_announcement(), Some(Announcement::PrevoteCertificate(..)))
                && slot == 3
        }
    });
    cluster.run_until(SLOT_3_START + 400 * MILLISECOND);
    let certificate = cluster.hosts[proposer.as_usize()].events.iter().rev().find_map(|event| match event {
        Event::CertificateFormed(certificate) => Some(certificate.clone()),
        _ => None,
    });
    let message = Message::Announcement(Announcement::PrevoteCertificate(certificate.unwrap(), None));
    cluster.deliver_message(holder, proposer, message);
    others[1..4].iter().chain([&proposer]).for_each(|&node| cluster.crash_node(node));
    cluster.run_until_slot(7);
    assert_eq!(assert_agreement(&cluster, &[holder], 4), "PPPP");
}

/// O2. While no block is saved, every response has the blocks above the tip, which the requester already holds.
#[test]
fn requests_for_an_observed_block_end_although_responses_repeat_known_blocks() {
    let mut cluster = create_cluster(4, 1);
    let (node, peer, request_count) = (NodeId(0), NodeId(1), Rc::new(Cell::new(0)));
    let counter = request_count.clone();
    drop_messages(&mut cluster, move |slot, from, _, message| {
        counter.set(counter.get() + u32::from(from == node && matches!(message, Message::SyncRequest { .. })));
        matches!(message.get_announcement(), Some(Announcement::VoteCertificate(..)))
            || (slot >= 2 && matches!(message, Message::Bid(_)))
    });
    cluster.run_until(SLOT_4_START);
    let block = BlockRef { slot: Slot(3), ..BlockRef::default() };
    let statement = Statement { kind: StatementKind::Observation(View::Timely), slot: Slot(3), block };
    let observation = Aggregate { statement, signers: [peer].into_iter().collect(), signature: BlsSignature([0; 48]) };
    let message = Message::Announcement(Announcement::Observations(vec![observation.into()].into()));
    cluster.deliver_message(node, peer, message);
    cluster.run_until_slot(6);
    let earlier_count = request_count.get();
    cluster.run_until_slot(8);
    assert!(earlier_count > 0);
    assert_eq!(request_count.get(), earlier_count);
}
