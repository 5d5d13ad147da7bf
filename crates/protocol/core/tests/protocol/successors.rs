//! Slot 4 keeps its block whatever happens to the proof, the payload or the certificate of slot 3, with 100 ms added to
//! every hop (O4, A1, A2, A4 to A6). Each schedule needs one rule, which `crates/verify/fuzz/mutations` removes.

use crate::support::*;
use slotsim_backend::ModelledBackend;
use slotsim_core::testing::{Cluster, LATENCY};
use slotsim_spec::ProposerRules;
use slotsim_types::{
    Announcement, Availability, Backend, Bid, Block, Config, Event, Hashed, Header, Input, MILLISECOND, Message, Nanos,
    NodeId, ProtocolTime, SigningDomain, Slot, Statement, StatementKind, View,
};
use std::sync::{Arc, mpsc};

/// Q = 8 and W = 4, and five `late` observations are evidence.
const VALIDATOR_COUNT: u32 = 12;
const HOP_DELAY: Nanos = LATENCY + 100 * MILLISECOND;
const SLOT_3_BUILDER: NodeId = NodeId(12);
const SLOT_4_BUILDER: NodeId = NodeId(13);
const SLOT_4_START: ProtocolTime = ProtocolTime::from_nanos(4800 * MILLISECOND);
const SLOT_3_DEADLINE: ProtocolTime = ProtocolTime::from_nanos(4500 * MILLISECOND);
const SAMPLING: Availability = Availability::Sampling { sample_count: 2 };

/// `get_extra_delay` returns the delay beyond `HOP_DELAY`, or `None` to drop the message.
fn create_delayed_cluster(
    availability: Availability,
    get_extra_delay: impl Fn(ProtocolTime, NodeId, NodeId, &Message) -> Option<Nanos> + 'static,
) -> Cluster {
    let mut cluster = create_configured_cluster(Config { availability, ..Config::new_uniform(VALIDATOR_COUNT, 3) });
    cluster.filter =
        Box::new(move |now, from, to, message| Some(HOP_DELAY - LATENCY + get_extra_delay(now, from, to, message)?));
    cluster
}

/// Returns the delay after which a message that is sent at `now` arrives just after the deadline of slot 3.
fn get_delay_past_deadline(now: ProtocolTime) -> Nanos {
    (SLOT_3_DEADLINE + MILLISECOND - HOP_DELAY - now).max(0)
}

/// Returns the extra delay that makes the proof of slot 3 late for the validators from `timely_count` on.
fn split_views(timely_count: u32, now: ProtocolTime, to: NodeId, message: &Message) -> Nanos {
    let is_late = (timely_count..VALIDATOR_COUNT).contains(&to.0) && is_proof_of(message, 3);
    if is_late { get_delay_past_deadline(now) } else { 0 }
}

fn run_slots(mut cluster: Cluster) -> String {
    cluster.run_until_slot(8);
    assert_agreement(&cluster, &[SLOT_4_BUILDER], 5)
}

fn get_split_outcomes(timely_count: u32) -> &'static str {
    if timely_count >= 4 { "PPPPP" } else { "PPNPP" }
}

/// A1 and A2. No evidence reaches a builder: with more validators than these, it would be too late for a second bid.
#[test]
fn no_split_costs_the_successor() {
    for timely_count in 0..=VALIDATOR_COUNT {
        let cluster = create_delayed_cluster(Availability::Full, move |now, _, to, message| {
            let is_evidence = matches!(message, Message::Announcement(Announcement::Observations(_)));
            (!is_evidence || to.0 < VALIDATOR_COUNT).then(|| split_views(timely_count, now, to, message))
        });
        assert_eq!(run_slots(cluster), get_split_outcomes(timely_count), "{timely_count} timely");
    }
}

#[test]
fn builder_bids_once_in_a_slot_without_faults() {
    let mut cluster = create_cluster(VALIDATOR_COUNT, 3);
    let bid_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = bid_count.clone();
    drop_messages(&mut cluster, move |_, _, _, message| {
        counter.set(counter.get() + u32::from(matches!(message, Message::Bid(bid) if bid.header.slot == Slot(4))));
        matches!(message.get_announcement(), Some(Announcement::BlockWithEvidence(..)))
    });
    assert_eq!(run_slots(cluster), "PPPPP");
    assert_eq!(bid_count.get(), 3);
}

/// A4: the only bid at the start of the slot omits a proof that every validator had.
#[test]
fn proposer_waits_for_a_bid_that_has_evidence() {
    let cluster = create_delayed_cluster(Availability::Full, |_, from, to, message| match message {
        Message::Bid(bid) if bid.header.slot == Slot(4) && from != SLOT_4_BUILDER => Some(60 * MILLISECOND),
        _ => (to != SLOT_4_BUILDER || !is_proof_of(message, 3)).then_some(0),
    });
    assert_eq!(run_slots(cluster), "PPPPP");
}

/// A4: the observations reach the proposer 50 ms into its slot.
#[test]
fn proposer_waits_for_evidence() {
    let cluster = create_delayed_cluster(Availability::Full, |now, _, to, message| match message {
        Message::Aggregate(aggregate)
            if aggregate.statement.slot == Slot(3) && aggregate.statement.kind.get_view().is_some() =>
        {
            Some((SLOT_4_START + 50 * MILLISECOND - HOP_DELAY - now).max(0))
        }
        _ => Some(split_views(6, now, to, message)),
    });
    assert_eq!(run_slots(cluster), "PPPPP");
}

/// O4. With every second validator informed, neither statement has enough signers alone.
#[test]
fn late_certificate_costs_no_successor() {
    for informed_step in [None, Some(2)] {
        for timely_count in [2, 6, 10] {
            let mut cluster = create_delayed_cluster(Availability::Full, move |now, _, to, message| {
                let is_certificate = matches!(message.get_announcement(),
                    Some(Announcement::PrevoteCertificate(certificate, _)) if certificate.statement.slot == Slot(3));
                Some(if is_certificate {
                    get_delay_past_deadline(now)
                } else {
                    split_views(timely_count, now, to, message)
                })
            });
            cluster.run_until(SLOT_3_DEADLINE - MILLISECOND);
            let mut events = cluster.hosts.iter().flat_map(|host| &host.events);
            let certificate = events.find_map(|event| match event {
                Event::CertificateFormed(certificate) if certificate.statement.slot == Slot(3) => {
                    Some(certificate.clone())
                }
                _ => None,
            });
            let message = Message::Announcement(Announcement::PrevoteCertificate(certificate.unwrap(), None));
            for node in informed_step.into_iter().flat_map(|step| (0..VALIDATOR_COUNT).step_by(step)) {
                let input = Input::Message {
                    from: SLOT_3_BUILDER,
                    received_at: cluster.now.to_node_time(0),
                    message: message.clone(),
                };
                cluster.deliver_input(NodeId(node), input);
            }
            assert_eq!(
                run_slots(cluster),
                get_split_outcomes(timely_count),
                "{timely_count} timely, {informed_step:?}"
            );
        }
    }
}

/// B1: clients could not decode such a header.
#[test]
fn block_that_contains_uncertified_views_is_invalid() {
    let is_prevoted = |kind| {
        let mut cluster = create_cluster(4, 1);
        drop_messages(
            &mut cluster,
            |_, _, _, message| matches!(message, Message::Bid(bid) if bid.header.slot == Slot(4)),
        );
        cluster.run_until(SLOT_4_START);
        let (config, tip) = (cluster.protocol.config.clone(), cluster.hosts[0].disk.working_set.tip.clone().unwrap());
        let (proof, mut evidence) = (find_published_proof(&cluster, 3), tip.prevote_certificate.clone());
        Arc::make_mut(&mut evidence).statement.kind = kind;
        let header = Hashed::new(Header {
            slot: Slot(4),
            parent_certificate: tip.prevote_certificate,
            pre_state: proof.claim.post_state,
            parent_proof: Some(proof),
            evidence: Some(evidence),
            ..Header::clone(&tip.blocks[0])
        });
        let (backend, proposer) = (ModelledBackend::new(config.clone()), config.get_scheduled_proposer(Slot(4)));
        let signature = backend.sign(proposer, SigningDomain::Block, header.get_digest());
        let bid = Bid { signature: backend.sign(header.builder, SigningDomain::Bid, header.get_digest()), header };
        let message = Message::Announcement(Announcement::Block(Arc::new(Block { bid, signature })));
        cluster.deliver_message(NodeId(0), proposer, message);
        cluster.run_until(SLOT_4_START + 10 * MILLISECOND);
        list_statements(&cluster, NodeId(0)).iter().any(|statement| statement.slot == Slot(4))
    };
    assert!(is_prevoted(StatementKind::Observation(View::Timely)));
    assert!(!is_prevoted(StatementKind::UncertifiedView(View::Timely)));
}

/// A6: the builder of slot 3 serves every validator and no builder, and does not bid for slot 4.
fn run_with_unserved_builders(availability: Availability, is_withheld: fn(&Message, u64) -> bool) -> String {
    run_slots(create_delayed_cluster(availability, move |_, from, to, message| {
        let is_bid = matches!(message, Message::Bid(bid) if bid.header.slot == Slot(4));
        (from != SLOT_3_BUILDER || !(is_bid || (to.0 >= VALIDATOR_COUNT && is_withheld(message, 3)))).then_some(0)
    }))
}

#[test]
fn builders_obtain_a_proof_that_only_validators_were_sent() {
    assert_eq!(run_with_unserved_builders(Availability::Full, is_proof_of), "PPPPP");
}

#[test]
fn builders_rebuild_a_payload_of_which_only_shards_were_sent() {
    assert_eq!(run_with_unserved_builders(SAMPLING, is_payload_data_of), "PPPPP");
}

/// A6.
#[test]
fn builders_request_shards_earlier_from_slow_uplinks() {
    let get_request_time = |uplink_bits_per_second| {
        let mut config = Config { availability: SAMPLING, ..Config::new_uniform(VALIDATOR_COUNT, 3) };
        for placement in &mut config.placements[..VALIDATOR_COUNT as usize] {
            placement.uplink_bits_per_second = uplink_bits_per_second;
        }
        let mut cluster = create_configured_cluster(config);
        let (sender, request_times) = mpsc::channel();
        cluster.filter = Box::new(move |now, from, to, message| {
            if from == SLOT_4_BUILDER && matches!(message, Message::ShardRequest(payload) if payload.slot == Slot(3)) {
                sender.send(now).unwrap();
            }
            (to != SLOT_4_BUILDER || !is_payload_data_of(message, 3)).then_some(0)
        });
        cluster.run_until(SLOT_3_DEADLINE);
        request_times.try_recv().unwrap()
    };
    assert!(get_request_time(100_000) + 50 * MILLISECOND < get_request_time(1_000_000_000));
}

/// A6: validator 0 needs 100 ms to send a shard.
#[test]
fn shard_of_this_slot_evicts_queued_shards_of_the_previous_slot() {
    let run_into_slot_4 = |config| {
        let mut cluster = create_configured_cluster(config);
        let (sender, shards) = mpsc::channel();
        drop_messages(&mut cluster, move |_, from, to, message| {
            if let Message::Shard(shard) = message {
                sender.send((from, to, shard.clone())).unwrap();
            }
            false
        });
        cluster.run_until(SLOT_4_START + 300 * MILLISECOND);
        (cluster, shards)
    };
    let mut config = Config { availability: SAMPLING, ..Config::new_uniform(VALIDATOR_COUNT, 3) };
    let shards: Vec<_> = run_into_slot_4(config.clone()).1.try_iter().map(|(_, _, shard)| shard).collect();
    let get_shard = |slot| shards.iter().find(|shard| shard.payload.slot == Slot(slot)).unwrap();
    let shard_bytes = Message::Shard(get_shard(3).clone()).get_wire_size(&config);
    config.placements[0].uplink_bits_per_second = 80 * shard_bytes as u64;

    let (mut cluster, sent_shards) = run_into_slot_4(config);
    sent_shards.try_iter().for_each(drop);
    for (builder, slot) in [(12, 3), (13, 3), (14, 3), (14, 4)] {
        let message = Message::ShardRequest(get_shard(slot).payload);
        cluster.deliver_message(NodeId(0), NodeId(builder), message);
        cluster.run_until(cluster.now + 10 * MILLISECOND);
    }
    cluster.run_until(cluster.now + 500 * MILLISECOND);
    let answers = sent_shards.try_iter().filter(|(from, to, _)| *from == NodeId(0) && to.0 >= VALIDATOR_COUNT);
    assert_eq!(answers.map(|(_, _, shard)| shard.payload.slot.0).collect::<Vec<_>>(), [3, 4]);
}

/// A5: seven validators are served, three are not and two are down, so only `proven` has evidence and it needs one
/// of the three.
fn run_with_unserved_validators(
    availability: Availability,
    get_extra_delay: impl Fn(&[NodeId], NodeId, NodeId, &Message) -> Option<Nanos> + 'static,
) -> String {
    let others = list_non_proposers(&create_cluster(VALIDATOR_COUNT, 3), 1..=6);
    let (down, unserved) = (others[..2].to_vec(), others[2..5].to_vec());
    let mut cluster = create_delayed_cluster(availability, move |_, from, to, message| {
        let is_withheld = from == SLOT_3_BUILDER && unserved.contains(&to) && is_payload_data_of(message, 3);
        get_extra_delay(&unserved, from, to, message).filter(|_| !is_withheld)
    });
    cluster.run_until(SLOT_3_DEADLINE - MILLISECOND);
    down.iter().for_each(|&node| cluster.crash_node(node));
    run_slots(cluster)
}

#[test]
fn builders_push_the_shards_that_the_quorum_needs() {
    let outcomes = run_with_unserved_validators(SAMPLING, |unserved, from, _, message| {
        (!unserved.contains(&from) || !matches!(message, Message::ShardPushRequest { .. })).then_some(0)
    });
    assert_eq!(outcomes, "PPPPP");
}

/// A shard takes so long that the request arrives before the payload is rebuilt, and that the proposer's is too late.
#[test]
fn validators_request_their_missing_shards_at_the_deadline() {
    let outcomes = run_with_unserved_validators(SAMPLING, |unserved, _, to, message| {
        let is_slow = matches!(message, Message::Shard(_)) && (to.0 >= VALIDATOR_COUNT || unserved.contains(&to));
        match message {
            _ if !is_payload_data_of(message, 3) => Some(0),
            Message::Gossip(_) => None,
            _ => Some(if is_slow { 105 * MILLISECOND } else { 0 }),
        }
    });
    assert_eq!(outcomes, "PPPPP");
}

#[test]
fn proposer_sends_the_shards_that_no_other_builder_has() {
    let outcomes = run_with_unserved_validators(Availability::Full, |unserved, _, to, message| {
        let is_cut_off = matches!(message, Message::Gossip(_)) && (to.0 >= VALIDATOR_COUNT || unserved.contains(&to));
        let delay = if matches!(message, Message::PayloadChunk(_)) { 300 * MILLISECOND } else { 0 };
        // With the evidence, these validators would request their shards from one of its signers.
        let is_evidence =
            matches!(message, Message::Announcement(Announcement::Observations(_))) && unserved.contains(&to);
        (!is_evidence && (!is_cut_off || !is_payload_data_of(message, 3))).then_some(delay)
    });
    assert_eq!(outcomes, "PPPPP");
}

/// A2: the highest bidder offers only `noop`, and both outcomes have evidence.
#[test]
fn proven_with_data_outranks_a_higher_noop_bid() {
    let cluster = create_delayed_cluster(Availability::Full, |now, from, to, message| {
        let is_proven =
            matches!(message, Message::Bid(bid) if bid.header.slot == Slot(4) && bid.header.parent_proof.is_some());
        (!is_proven || from != SLOT_4_BUILDER).then(|| split_views(6, now, to, message))
    });
    assert_eq!(run_slots(cluster), "PPPPP");
}

/// A2 and A4: the `proven` bids arrive 30 ms into the slot, and show that builders can supply the shards.
#[test]
fn proposer_with_early_samples_waits_for_a_proven_bid() {
    let cluster = create_delayed_cluster(SAMPLING, |now, _, to, message| match message {
        Message::Bid(bid) if bid.header.slot == Slot(4) && bid.header.parent_proof.is_some() => Some(50 * MILLISECOND),
        _ => Some(split_views(6, now, to, message)),
    });
    assert_eq!(run_slots(cluster), "PPPPP");
}

/// A4: five validators are `timely`, the payload reaches the proposer after the deadline, and the `noop` bids overtake the
/// `proven` ones.
#[test]
fn proposer_with_a_late_payload_waits_for_the_proven_bids() {
    let proposer = Config::new_uniform(VALIDATOR_COUNT, 3).get_scheduled_proposer(Slot(4));
    let timely_count = 5 + u32::from(proposer.0 <= 5);
    let cluster = create_delayed_cluster(Availability::Full, move |now, _, to, message| match message {
        Message::Bid(bid) if bid.header.slot == Slot(4) && bid.header.parent_proof.is_some() => Some(50 * MILLISECOND),
        _ if to == proposer && is_payload_data_of(message, 3) => Some(get_delay_past_deadline(now)),
        _ => Some(split_views(timely_count, now, to, message)),
    });
    assert_eq!(run_slots(cluster), "PPPPP");
}

/// A2: four validators get their shards and samples early, but only three of them serve theirs. A second builder gets
/// the payload, bids `proven`, and withholds it too.
#[test]
fn early_samples_and_a_colluding_bidder_cost_no_successor() {
    let (proposer, others) = {
        let cluster = create_cluster(VALIDATOR_COUNT, 3);
        (cluster.protocol.config.get_scheduled_proposer(Slot(4)), list_non_proposers(&cluster, 1..=6))
    };
    let cluster = create_delayed_cluster(SAMPLING, move |_, from, to, message| {
        let payload = match message {
            Message::Shard(fragment) | Message::PayloadChunk(fragment) => Some(&fragment.payload),
            Message::Gossip(gossip) => gossip.get_payload_id(),
            _ => None,
        };
        let (withholders, recipients) = ([SLOT_3_BUILDER, NodeId(14), others[0]], [proposer, others[1], others[2]]);
        let is_withheld = withholders.contains(&from)
            && !withholders.contains(&to)
            && (from == others[0] || !recipients.contains(&to));
        (!is_withheld || payload.is_none_or(|payload| payload.slot != Slot(3))).then_some(LATENCY - HOP_DELAY)
    });
    assert_eq!(run_slots(cluster), "PPNPP");
}

/// A4: `late` evidence forms before the slot, and the `timely` observations reach the proposer 50 ms into it.
#[test]
fn proposer_with_early_data_waits_for_timely_observations() {
    let proposer = Config::new_uniform(VALIDATOR_COUNT, 3).get_scheduled_proposer(Slot(4));
    let cluster = create_delayed_cluster(Availability::Full, move |now, _, to, message| match message {
        Message::Aggregate(aggregate)
            if aggregate.statement.slot == Slot(3) && aggregate.statement.kind.get_view() == Some(View::Timely) =>
        {
            Some((SLOT_4_START + 50 * MILLISECOND - HOP_DELAY - now).max(0))
        }
        _ if to == proposer => Some(0),
        _ => Some(split_views(6, now, to, message)),
    });
    assert_eq!(run_slots(cluster), "PPPPP");
}

/// A4: `late` evidence forms, and the first aggregates of the `timely` observations are lost.
#[test]
fn proposer_with_early_data_requests_timely_observations_again() {
    let proposer = Config::new_uniform(VALIDATOR_COUNT, 3).get_scheduled_proposer(Slot(4));
    let cluster = create_delayed_cluster(Availability::Full, move |now, _, to, message| match message {
        Message::Aggregate(aggregate)
            if (aggregate.statement.slot, aggregate.statement.kind.get_view()) == (Slot(3), Some(View::Timely))
                && now < SLOT_3_DEADLINE + 50 * MILLISECOND =>
        {
            None
        }
        _ if to != proposer && is_proof_of(message, 3) => Some(split_views(6, now, to, message)),
        _ => Some(LATENCY - HOP_DELAY),
    });
    assert_eq!(run_slots(cluster), "PPPPP");
}

/// A5: Q validators are `timely`, but one of them does not prevote, and no unserved validator's own request is answered.
#[test]
fn builders_push_shards_despite_conclusive_evidence() {
    let (proposer, others) = {
        let cluster = create_cluster(VALIDATOR_COUNT, 3);
        (cluster.protocol.config.get_scheduled_proposer(Slot(4)), list_non_proposers(&cluster, 1..=6))
    };
    let cluster = create_delayed_cluster(SAMPLING, move |now, from, to, message| {
        let (abstainer, unserved) = (others[0], &others[1..5]);
        let is_withheld = |statement: Statement| {
            (from, statement.kind, statement.slot) == (abstainer, StatementKind::Prevote, Slot(4))
        };
        let is_dropped = match message {
            Message::Attestation(attestation) => is_withheld(attestation.statement),
            // A retry makes the abstainer a relay, whose aggregate contains its own prevote.
            Message::Aggregate(aggregate) => is_withheld(aggregate.statement),
            Message::Bid(bid) => {
                from == SLOT_4_BUILDER && bid.header.slot == Slot(4) && bid.header.parent_proof.is_some()
            }
            Message::ShardPushRequest { .. } | Message::PayloadRequest { .. } => from != proposer,
            _ => now < SLOT_3_DEADLINE && unserved.contains(&to) && is_payload_data_of(message, 3),
        };
        (!is_dropped).then_some(0)
    });
    assert_eq!(run_slots(cluster), "PPPPP");
}

/// A5: four validators are down, so the quorum needs every other one, and the four `late` ones are too few for
/// evidence. Those and the builders receive nothing of the payload except as an answer to a request for a shard, and
/// that answer takes longer than the prevote round.
#[test]
fn late_validators_request_their_shards_from_the_signers_of_timely_evidence() {
    let config = Config::new_uniform(VALIDATOR_COUNT, 3);
    let proposers: Vec<_> = (1..=8).map(|slot| config.get_scheduled_proposer(Slot(slot))).collect();
    let down: Vec<_> = config.iter_validators().filter(|node| !proposers.contains(node)).take(4).collect();
    let others = config.iter_validators().filter(|node| !down.contains(node) && *node != proposers[3]);
    let timely: Vec<_> = others.take(4).collect();
    let mut cluster = create_cluster(VALIDATOR_COUNT, 3);
    cluster.filter = Box::new(move |now, from, to, message| {
        let is_answer = matches!(message, Message::Shard(_)) && timely.contains(&from);
        match is_payload_data_of(message, 3) && !timely.contains(&to) && now < SLOT_4_START + 600 * MILLISECOND {
            true => is_answer.then_some(310 * MILLISECOND),
            false => Some(0),
        }
    });
    down.iter().for_each(|&node| cluster.crash_node(node));
    assert_eq!((down.len(), run_slots(cluster).as_str()), (4, "PPPPP"));
}
