//! The spreading of the proof of slot 3 (F1 to F5), and what a large one requires (V6, A5).

use crate::support::*;
use slotsim_core::testing::Cluster;
use slotsim_spec::ProposerRules;
use slotsim_types::{
    Announcement, Config, Event, GossipMode, Input, MILLISECOND, Message, NodeId, PrevoteRefusal, Slot, View,
};
use std::{cell::RefCell, rc::Rc};

/// Six groups, so that no group passes a proof to every other.
const VALIDATOR_COUNT: u32 = 36;
/// The builder of slot 3, of three.
const PROVER: NodeId = NodeId(VALIDATOR_COUNT);
const LARGE_PROOF_BYTES: u32 = 300_000;

fn create_cluster_with_proof_size(validator_count: u32, proof_wire_bytes: u32) -> Cluster {
    create_configured_cluster(Config { proof_wire_bytes, ..Config::new_uniform(validator_count, 3) })
}

fn count_events(cluster: &Cluster, is_counted: impl Fn(&Event) -> bool) -> usize {
    cluster.hosts.iter().flat_map(|host| &host.events).filter(|event| is_counted(event)).count()
}

fn count_timely_views(cluster: &Cluster) -> usize {
    count_events(
        cluster,
        |event| matches!(event, Event::ViewFrozen(frozen) if (frozen.block.slot, frozen.view) == (Slot(3), View::Timely)),
    )
}

/// Runs until the proof is computed, and gives it to `holders` in the name of `from`.
fn deliver_proof(cluster: &mut Cluster, from: NodeId, holders: &[NodeId]) {
    cluster.run_until(cluster.protocol.config.get_slot_start(Slot(3)) + 200 * MILLISECOND);
    let message = Message::Announcement(Announcement::Proof(find_published_proof(cluster, 3)));
    for &holder in holders {
        cluster.deliver_message(holder, from, message.clone());
    }
}

#[test]
fn proof_that_one_relay_gets_reaches_every_group() {
    let mut cluster = create_cluster(VALIDATOR_COUNT, 3);
    let mut is_sent = false;
    cluster.filter = Box::new(move |_, from, _, message| {
        (from != PROVER || !is_proof_of(message, 3) || !std::mem::replace(&mut is_sent, true)).then_some(0)
    });
    cluster.run_until_slot(5);
    assert_eq!(count_timely_views(&cluster), VALIDATOR_COUNT as usize);
}

#[test]
fn proof_that_any_one_node_gets_directly_reaches_every_validator() {
    for proof_wire_bytes in [256, LARGE_PROOF_BYTES] {
        for holder in (0..VALIDATOR_COUNT + 3).map(NodeId).filter(|&holder| holder != PROVER) {
            let mut cluster = create_cluster_with_proof_size(VALIDATOR_COUNT, proof_wire_bytes);
            drop_messages(&mut cluster, |_, from, _, message| from == PROVER && is_proof_of(message, 3));
            deliver_proof(&mut cluster, PROVER, &[holder]);
            cluster.run_until_slot(4);
            assert_eq!(count_timely_views(&cluster), VALIDATOR_COUNT as usize, "{holder}, {proof_wire_bytes} bytes");
        }
    }
}

/// F3: no copy reaches the first group before its queries, and then only those from validators.
#[test]
fn group_without_the_proof_gets_it_from_the_next_group() {
    let mut cluster = create_cluster(VALIDATOR_COUNT, 3);
    let config = cluster.protocol.config.clone();
    let group = config.list_validator_groups().remove(0);
    let query_time = config.get_observation_deadline(Slot(3)) - config.get_delay_bound();
    cluster.filter = Box::new(move |now, from, to, message| {
        let is_withheld = now < query_time || config.is_builder(from);
        (!is_withheld || !is_proof_of(message, 3) || !group.contains(&to)).then_some(0)
    });
    cluster.run_until_slot(4);
    assert_eq!(count_timely_views(&cluster), VALIDATOR_COUNT as usize);
}

/// F8: two of a group's four members neither forward the proof nor ask for it, and one of them is its proof relay.
/// See journal/bugs/protocol/acknowledging-relay-blocks-backup-relays.md.
#[test]
#[should_panic(expected = "validators lack the proof at the deadline")]
fn builder_answers_the_half_of_a_group_that_lacks_a_large_proof() {
    let mut cluster = create_cluster_with_proof_size(16, 20_000);
    let config = cluster.protocol.config.clone();
    let group = config.list_validator_groups().remove(0);
    let query_time = config.get_observation_deadline(Slot(3)) - config.get_delay_bound();
    cluster.filter = Box::new(move |now, from, to, message| {
        let is_answer = config.is_builder(from) && now >= query_time && matches!(message, Message::Relay { .. });
        let is_withheld = is_proof_of(message, 3) && group[2..].contains(&to) && !is_answer;
        let is_omitted = group[..2].contains(&from) && matches!(message, Message::ProofQuery(_));
        let is_forward = group[..2].contains(&from) && is_proof_of(message, 3);
        (!is_withheld && !is_omitted && !is_forward).then_some(0)
    });
    cluster.run_until_slot(4);
    assert_eq!(count_timely_views(&cluster), 16, "validators lack the proof at the deadline");
}

/// A copy from its own group tells the holder that the group has the proof, so it forwards nothing.
#[test]
fn proof_that_a_faulty_relay_gives_to_one_member_reaches_every_validator() {
    let mut cluster = create_cluster(VALIDATOR_COUNT, 3);
    let group = cluster.protocol.config.list_validator_groups().remove(0);
    drop_messages(&mut cluster, |_, from, _, message| from == PROVER && is_proof_of(message, 3));
    // Builders would otherwise ask the holder, and pass the proof on.
    (VALIDATOR_COUNT + 1..VALIDATOR_COUNT + 3).for_each(|builder| cluster.crash_node(NodeId(builder)));
    deliver_proof(&mut cluster, group[0], &[group[5]]);
    cluster.run_until_slot(5);
    let late_count = count_events(
        &cluster,
        |event| matches!(event, Event::LateProofReceived { block, .. } if block.slot == Slot(3)),
    );
    assert_eq!((count_timely_views(&cluster), late_count), (1, VALIDATOR_COUNT as usize - 1));
}

#[test]
fn large_proof_is_not_sent_once_for_each_holder() {
    let mut cluster = create_cluster_with_proof_size(VALIDATOR_COUNT, LARGE_PROOF_BYTES);
    let copy_counts = Rc::new(RefCell::new([0; VALIDATOR_COUNT as usize + 3]));
    let recorder = copy_counts.clone();
    drop_messages(&mut cluster, move |_, from, to, message| {
        recorder.borrow_mut()[to.as_usize()] += usize::from(from != PROVER && is_proof_of(message, 3));
        from == PROVER && is_proof_of(message, 3)
    });
    deliver_proof(&mut cluster, PROVER, &(0..VALIDATOR_COUNT / 2).map(NodeId).collect::<Vec<_>>());
    cluster.run_until_slot(5);
    assert_eq!(count_timely_views(&cluster), VALIDATOR_COUNT as usize);
    assert_eq!(copy_counts.borrow()[..VALIDATOR_COUNT as usize].iter().max(), Some(&2), "one copy from each relay");
}

#[test]
fn validator_prevotes_proven_only_with_the_whole_proof() {
    for (proof_wire_bytes, expected_refusal_count) in [(256, 0), (LARGE_PROOF_BYTES, 3)] {
        let mut cluster = create_cluster_with_proof_size(10, proof_wire_bytes);
        drop_messages(&mut cluster, |_, _, to, message| to.0 < 3 && is_proof_of(message, 3));
        cluster.run_until_slot(8);
        assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 6), "PPPPPP");
        let refusal_count = count_events(&cluster, |event| {
            matches!(event, Event::PrevoteWithheld { reason: PrevoteRefusal::ProofMissing, .. })
        });
        assert_eq!(refusal_count, expected_refusal_count, "{proof_wire_bytes} bytes");
    }
}

#[test]
fn block_is_charged_for_the_small_proof_inside_it() {
    let get_block_size = |proof_wire_bytes| {
        let mut cluster = create_cluster_with_proof_size(4, proof_wire_bytes);
        cluster.run_until_slot(5);
        let block = cluster.hosts[0].disk.iter_blocks().nth(2).unwrap().clone();
        Announcement::Block(block).get_wire_size(&cluster.protocol.config)
    };
    assert_eq!(get_block_size(8000) - get_block_size(1000), 7000);
}

/// Returns the number of other validators that the proposer of slot 4 queries for a withheld proof of 4 MB.
fn count_proposer_queries(mode: GossipMode, uplink_bits_per_second: u64) -> usize {
    let mut config = Config { proof_wire_bytes: 4_000_000, ..Config::new_uniform(12, 3) };
    let proposer = config.get_scheduled_proposer(Slot(4));
    config.gossip.mode = mode;
    config.placements[proposer.as_usize()].uplink_bits_per_second = uplink_bits_per_second;
    let mut cluster = create_configured_cluster(config.clone());
    let query_count = Rc::new(RefCell::new(0));
    let (counter, deadline) = (query_count.clone(), config.get_observation_deadline(Slot(3)));
    cluster.filter = Box::new(move |now, from, to, message| {
        let is_query = matches!(message, Message::ProofQuery(block) if block.slot == Slot(3));
        *counter.borrow_mut() += usize::from(is_query && now == deadline && from == proposer && to != proposer);
        (!is_proof_of(message, 3) && !matches!(message, Message::ProofGossip(_))).then_some(0)
    });
    cluster.run_until_slot(4);
    query_count.take()
}

/// F5: under `whole` gossip the bids share the proposer's downlink with the copies of the proof.
#[test]
fn proposer_limits_proof_queries_to_its_link_rate_under_whole_gossip() {
    let count_queries = |mode| [50_000_000, 500_000_000, 10_000_000_000].map(|rate| count_proposer_queries(mode, rate));
    assert_eq!(count_queries(GossipMode::Whole), [2, 3, 8]);
    assert_eq!(count_queries(GossipMode::Segmented), [8, 8, 8]);
}

/// Seven validators are timely, three late and two down, so only `proven` has evidence and it needs a late one.
#[test]
fn proposer_sends_a_large_proof_that_the_quorum_needs() {
    let mut cluster = create_cluster_with_proof_size(12, LARGE_PROOF_BYTES);
    let others = list_non_proposers(&cluster, 1..=6);
    let (down, late) = (others[..2].to_vec(), others[2..5].to_vec());
    down.iter().for_each(|&node| cluster.crash_node(node));
    drop_messages(&mut cluster, move |slot, from, to, message| match message {
        Message::ProofOffer(_) | Message::ProofQuery(_) => late.contains(&to) || late.contains(&from),
        _ => slot == 3 && late.contains(&to) && is_proof_of(message, 3),
    });
    cluster.run_until_slot(7);
    assert_eq!(count_timely_views(&cluster), 7);
    assert_eq!(assert_agreement(&cluster, &[NodeId(12)], 5), "PPPPP");
}

/// F5 and A2: only the group of the next proposer, whose uplink has the given rate, gets the proof from the builder.
/// Returns how many others have the proof at the start of slot 4, and the outcomes.
fn run_with_one_timely_group(uplink_bits_per_second: u64) -> (usize, String) {
    let mut config = Config { proof_wire_bytes: LARGE_PROOF_BYTES, ..Config::new_uniform(12, 3) };
    let (proposer, groups) = (config.get_scheduled_proposer(Slot(4)), config.list_validator_groups());
    config.placements[proposer.as_usize()].uplink_bits_per_second = uplink_bits_per_second;
    let mut cluster = create_configured_cluster(config);
    drop_messages(&mut cluster, move |_, from, to, message| {
        let group = groups.iter().find(|group| group.contains(&to) && !group.contains(&proposer));
        let is_withheld = group.is_some_and(|group| from != proposer && !group.contains(&from));
        matches!(message, Message::ProofOffer(_)) || (is_withheld && is_proof_of(message, 3))
    });
    cluster.run_until(cluster.protocol.config.get_slot_start(Slot(4)) - MILLISECOND);
    let holder_count = count_events(&cluster, |event| matches!(event, Event::LateProofReceived { .. }));
    cluster.run_until_slot(7);
    assert_eq!(count_timely_views(&cluster), 4);
    (holder_count, assert_agreement(&cluster, &[NodeId(12)], 5))
}

#[test]
fn next_proposer_supplies_the_groups_that_lack_a_large_proof() {
    assert_eq!(run_with_one_timely_group(500_000_000), (8, "PPPPP".into()));
}

#[test]
fn proposer_that_cannot_supply_a_large_proof_in_time_prefers_noop() {
    assert_eq!(run_with_one_timely_group(1_000_000), (0, "PPNPP".into()));
}

/// A2: the proposer of slot 4 gets neither the payload nor the proof before its slot ends, and `late_count` other
/// validators get the proof after the deadline. The bids for whose builder and view `is_dropped` holds do not arrive.
fn run_with_slow_proposer(late_count: usize, is_dropped: fn(u32, View) -> bool) -> String {
    let mut cluster = create_cluster_with_proof_size(12, LARGE_PROOF_BYTES);
    let config = cluster.protocol.config.clone();
    let (proposer, late) = (config.get_scheduled_proposer(Slot(4)), list_non_proposers(&cluster, 4..=4));
    let late: Vec<_> = late.into_iter().step_by(2).take(late_count).collect();
    cluster.filter = Box::new(move |now, from, to, message| {
        let is_lost = match message {
            Message::Bid(bid) => bid.header.slot == Slot(4) && is_dropped(from.0, bid.header.get_claimed_view()),
            _ if to == proposer => {
                config.get_slot_at(now) <= Slot(4) && (is_proof_of(message, 3) || is_payload_data_of(message, 3))
            }
            _ => late.contains(&to) && is_proof_of(message, 3) && now < config.get_observation_deadline(Slot(3)),
        };
        (!is_lost).then_some(0)
    });
    cluster.run_until_slot(7);
    assert_eq!(count_timely_views(&cluster), 11 - late_count);
    assert_agreement(&cluster, &[NodeId(12)], 5)
}

#[test]
fn proposer_without_the_data_overrules_late_evidence_that_needs_its_own_view() {
    assert_eq!(run_with_slow_proposer(4, |builder, view| builder == 14 && view == View::Timely), "PPPPP");
    assert_eq!(run_with_slow_proposer(4, |builder, view| builder != 12 && view == View::Timely), "PPNPP");
    assert_eq!(run_with_slow_proposer(5, |builder, view| builder == 14 && view == View::Timely), "PPNPP");
}

#[test]
fn proposer_without_the_data_relies_on_half_of_the_validators_and_every_bidder() {
    assert_eq!(run_with_slow_proposer(5, |builder, _| builder == 14), "PPPPP");
    assert_eq!(run_with_slow_proposer(6, |builder, _| builder == 14), "PPNPP");
}

#[test]
fn proof_that_precedes_a_late_block_is_reported() {
    let mut cluster = create_cluster(7, 3);
    let receiver = list_non_proposers(&cluster, 3..=4)[0];
    let config = &cluster.protocol.config;
    let deadline = config.get_observation_deadline(Slot(3));
    drop_messages(&mut cluster, move |slot, _, to, message| slot == 3 && to == receiver && !is_proof_of(message, 3));
    cluster.run_until_slot(5);
    let arrival_times: Vec<_> = (cluster.hosts[receiver.as_usize()].events.iter())
        .filter_map(|event| match event {
            Event::LateProofReceived { block, received_at } if block.slot == Slot(3) => Some(*received_at),
            _ => None,
        })
        .collect();
    assert!(matches!(arrival_times[..], [received_at] if received_at < deadline), "{arrival_times:?}");
}

#[test]
fn late_proof_is_reported_once_also_after_its_block_is_pruned() {
    for has_earlier_copy in [false, true] {
        let mut cluster = create_cluster(7, 3);
        drop_messages(&mut cluster, |_, _, _, message| is_proof_of(message, 3));
        let config = cluster.protocol.config.clone();
        let (receiver, from) = (list_non_proposers(&cluster, 3..=4)[0], NodeId(7));
        let times = [config.get_observation_deadline(Slot(3)) + MILLISECOND, config.get_slot_start(Slot(7))];
        for received_at in times.into_iter().skip(usize::from(!has_earlier_copy)) {
            cluster.run_until(received_at);
            let message = Message::Announcement(Announcement::Proof(find_published_proof(&cluster, 3)));
            cluster.deliver_input(receiver, Input::Message { from, received_at: received_at.to_node_time(0), message });
        }
        let is_report =
            |event: &&Event| matches!(event, Event::LateProofReceived { block, .. } if block.slot == Slot(3));
        assert_eq!(cluster.hosts[receiver.as_usize()].events.iter().filter(is_report).count(), 1);
    }
}
