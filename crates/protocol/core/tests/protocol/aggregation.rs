//! Relays that are down, silent or dishonest, and partitions.

use crate::support::*;
use slotsim_core::testing::Cluster;
use slotsim_spec::ProposerRules;
use slotsim_types::{
    Announcement, Config, MILLISECOND, Message, Nanos, NodeId, ObservationMode, ProtocolTime, Slot, StatementKind,
    derive_random,
};
use std::sync::mpsc;

#[test]
fn exactly_a_quorum_loses_only_the_slots_of_absent_proposers() {
    for seed in 0..6 {
        let mut cluster = create_cluster(100, 3);
        let mut validators: Vec<_> = cluster.protocol.config.iter_validators().collect();
        // Seed 0 stops the validators that come first in their groups, which are the preferred relays.
        let stream = if seed == 0 { "group" } else { "down" };
        validators.sort_by_key(|node| derive_random(seed.max(1), stream, &[node.0.into()]));
        if seed == 0 {
            validators = (0..10).flat_map(|rank| validators.iter().skip(rank).step_by(10)).copied().collect();
        }
        let (down, up) = validators.split_at(33);
        cluster.run_until_slot(3);
        down.iter().for_each(|&node| cluster.crash_node(node));
        cluster.run_until_slot(22);
        assert_eq!(assert_agreement(&cluster, up, 15)[2..], predict_outcomes(&cluster, 3..=15, down), "seed {seed}");
    }
}

#[test]
fn relays_that_acknowledge_and_forward_nothing_cost_no_slot() {
    let mut cluster = create_cluster(49, 2);
    let config = cluster.protocol.config.clone();
    drop_messages(&mut cluster, move |slot, from, _, message| {
        let is_proposer = [slot, slot + 1].iter().any(|&slot| config.get_scheduled_proposer(Slot(slot)) == from);
        from.0 < 16
            && !is_proposer
            && matches!(message, Message::Announcement(_) | Message::Aggregate(_) | Message::Attestation(_))
    });
    cluster.run_until_slot(16);
    let honest: Vec<_> = (16..51).map(NodeId).collect();
    assert_eq!(assert_agreement(&cluster, &honest, 12), "P".repeat(12));
}

/// Adds `delay` to every hop. The result yields each message to a validator whose announcement satisfies `is_counted`, as its
/// time and whether the proposer sent it.
fn delay_every_hop(
    cluster: &mut Cluster,
    delay: Nanos,
    is_counted: fn(&Announcement) -> bool,
) -> mpsc::Receiver<(ProtocolTime, bool)> {
    let (config, (sender, receiver)) = (cluster.protocol.config.clone(), mpsc::channel());
    cluster.filter = Box::new(move |now, from, to, message| {
        if config.is_validator(to) && message.get_announcement().is_some_and(is_counted) {
            _ = sender.send((now, matches!(message, Message::Relay { .. })));
        }
        Some(if from == to { 0 } else { delay })
    });
    receiver
}

fn is_block_of_slot_3(announcement: &Announcement) -> bool {
    announcement.get_block().is_some_and(|block| block.slot == Slot(3))
}

fn is_vote_certificate_of_slot_3(announcement: &Announcement) -> bool {
    matches!(announcement, Announcement::VoteCertificate(certificate, _) if certificate.statement.slot == Slot(3))
}

#[test]
fn slow_round_trips_add_few_relays_and_seldom_repeat_the_direct_attempt() {
    // A member gets a certificate through one relay and directly. It gets a block through seven relays and directly, and again
    // after a round trip without prevotes. Until then, 42 members get a probe at each timeout.
    for (delay_ms, is_counted, max_copy_count) in
        [(90, is_vote_certificate_of_slot_3 as fn(&_) -> _, 2 * 196 + 14), (280, is_block_of_slot_3, 9 * 196 + 12 * 42)]
    {
        let mut cluster = create_cluster(196, 2);
        let copies = delay_every_hop(&mut cluster, delay_ms * MILLISECOND, is_counted);
        cluster.run_until_slot(5);
        let copy_count = copies.try_iter().count();
        assert!((196..=max_copy_count).contains(&copy_count), "{copy_count} copies at {delay_ms} ms");
    }
}

#[test]
fn slow_round_trips_and_failed_relays_cost_no_slot() {
    let mut cluster = create_cluster(196, 3);
    delay_every_hop(&mut cluster, 90 * MILLISECOND, is_block_of_slot_3);
    let (down, up): (Vec<_>, Vec<_>) =
        list_non_proposers(&cluster, 3..=6).into_iter().partition(|node| node.0 % 3 == 0);
    cluster.run_until_slot(3);
    down.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_until_slot(8);
    assert!(!assert_agreement(&cluster, &up, 5).contains('-'));
}

#[test]
fn probe_repeats_a_direct_attempt_that_was_lost_entirely() {
    // Under O6 the proposer would start a second broadcast of the block.
    let mut config = Config { observation_mode: ObservationMode::Always, ..Config::new_uniform(196, 2) };
    // Every group has had its direct attempt by 180 ms. The probes pass at 240 ms, and the repetition follows at 300 ms.
    config.timing.prevote_deadline = 330 * MILLISECOND;
    let mut cluster = create_configured_cluster(config.clone());
    let (proposer, start) = (config.get_scheduled_proposer(Slot(3)), config.get_slot_start(Slot(3)));
    let outage = start..start + 200 * MILLISECOND;
    cluster.filter = Box::new(move |now, from, to, _| {
        (from != proposer || to == from || config.is_builder(to) || !outage.contains(&now)).then_some(0)
    });
    cluster.run_until_slot(6);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 4), "PPPP");
}

#[test]
fn direct_attempt_occupies_the_uplink_for_about_one_timeout() {
    let mut config = Config::new_uniform(196, 2);
    let proposer = config.get_scheduled_proposer(Slot(3));
    // It sends 30 kB, or under 60 blocks, in one timeout.
    config.placements[proposer.as_usize()].uplink_bits_per_second = 4_000_000;
    let mut cluster = create_configured_cluster(config);
    let copies = delay_every_hop(&mut cluster, 90 * MILLISECOND, is_block_of_slot_3);
    cluster.run_until_slot(5);
    let times = Vec::from_iter(copies.try_iter().filter(|&(_, is_direct)| is_direct).map(|(time, _)| time));
    let max_burst_size = times.chunk_by(|left, right| left == right).map(<[_]>::len).max().unwrap();
    // The six relays of each of the 14 groups are not paced.
    assert!((15..=6 * 14).contains(&max_burst_size), "{max_burst_size} messages at once");
}

#[test]
fn only_a_side_with_a_quorum_saves_and_memory_stays_bounded() {
    for (majority_count, has_quorum) in [(8, true), (7, false)] {
        let mut cluster = create_cluster(12, 2);
        let is_in_majority = move |node: NodeId| node.0 < majority_count || node.0 == 12;
        drop_messages(&mut cluster, move |slot, from, to, _| {
            (4..204).contains(&slot) && is_in_majority(from) != is_in_majority(to)
        });
        cluster.run_until_slot(204);
        assert_eq!(cluster.get_status(NodeId(0)).saved_slot.0 > 190, has_quorum);
        assert_eq!(cluster.get_status(NodeId(11)).saved_slot.0, 2);
        assert!(list_nodes(&cluster).iter().all(|&node| cluster.get_status(node).buffered_item_count < 50));
        cluster.run_until_slot(209);
        assert_agreement(&cluster, &list_nodes(&cluster), 207);
    }
}

/// A slow relay forwards a request of slot 3, and then the block of slot 4, just before the deadline of slot 4.
#[test]
fn late_solicitations_do_not_redirect_an_observation() {
    let find_observation_relay = |has_slow_relay: bool, member: NodeId, slow_relay: NodeId| {
        let config = Config { observation_mode: ObservationMode::Always, ..Config::new_uniform(16, 2) };
        let mut cluster = create_configured_cluster(config.clone());
        let (sender, relays) = mpsc::channel();
        drop_messages(&mut cluster, move |_, from, to, message| {
            if let Message::Attestation(attestation) = message
                && matches!(attestation.statement.kind, StatementKind::Observation(_))
                && (from, attestation.statement.slot) == (member, Slot(4))
            {
                sender.send(to).unwrap();
            }
            from == slow_relay
        });
        cluster.run_until(config.get_observation_deadline(Slot(4)) - MILLISECOND);
        if has_slow_relay {
            let block = find_proposed_block(&cluster, 4);
            for announcement in [Announcement::ObservationRequest(Slot(3)), Announcement::Block(block)] {
                cluster.deliver_message(member, slow_relay, Message::Announcement(announcement));
            }
        }
        cluster.run_until_slot(5);
        relays.try_recv().unwrap_or(member)
    };
    let cluster = create_cluster(16, 2);
    let non_proposers = list_non_proposers(&cluster, 1..=5);
    let slow_relay = non_proposers[0];
    let groups = cluster.protocol.config.list_validator_groups();
    let members = groups.iter().find(|members| members.contains(&slow_relay)).unwrap();
    for &member in members.iter().filter(|&&node| node != slow_relay) {
        let expected = find_observation_relay(false, member, slow_relay);
        assert_ne!(expected, slow_relay);
        assert_eq!(find_observation_relay(true, member, slow_relay), expected, "member {member}");
    }
}
