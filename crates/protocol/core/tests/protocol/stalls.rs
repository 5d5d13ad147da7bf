//! Progress after a slot without a block under every voting rule (A1, A2), and resources in a long stall (A8, A9).

use crate::support::*;
use slotsim_backend::{ModelledBackend, RealBackend};
use slotsim_core::testing::{Cluster, LATENCY};
use slotsim_core::{Protocol, create_node, voting::list_rule_names};
use slotsim_spec::ProposerRules;
use slotsim_types::{
    Announcement, Availability, Backend, BidBasis, BidPlan, Config, Event, GossipMode, Header, MILLISECOND, Message,
    Nanos, NodeId, ProposerSelection, Slot, StatementKind, Workload,
};
use std::sync::Arc;

/// The last builder wins every slot, with a payload of this length.
struct SoleWinnerWorkload(u32);

impl Workload for SoleWinnerWorkload {
    fn get_bid_plan(&self, _slot: Slot, builder: NodeId, _basis: BidBasis) -> BidPlan {
        BidPlan { value: builder.0.into(), payload_bytes: self.0, proving_cost: 172 * MILLISECOND }
    }

    fn get_proving_time(&self, _slot: Slot, _builder: NodeId, proving_cost: Nanos) -> Nanos {
        proving_cost
    }
}

/// Only the real backend leaves the state of an empty payload unchanged.
fn create_rule_cluster(rule_name: &str, mut config: Config, payload_bytes: u32) -> Cluster {
    config.voting_rule.name = rule_name.into();
    let config = Arc::new(config);
    let backend: Arc<dyn Backend> = match payload_bytes {
        0 => Arc::new(RealBackend::from_seed(config.clone()).unwrap()),
        _ => Arc::new(ModelledBackend::new(config.clone())),
    };
    let protocol = Protocol::new(config, &*backend, Arc::new(SoleWinnerWorkload(payload_bytes))).unwrap();
    Cluster::with_nodes(protocol, backend, Box::new(create_node))
}

fn run_with_withheld_payload(rule_name: &str, builder_count: u32, payload_bytes: u32) -> String {
    let mut cluster = create_rule_cluster(rule_name, Config::new_uniform(4, builder_count), payload_bytes);
    drop_messages(&mut cluster, |_, _, _, message| is_payload_data_of(message, 3));
    cluster.run_until_slot(9);
    let records = cluster.get_records(NodeId(0));
    records.iter().map(|record| format!("{:?}", record.outcome).remove(0)).collect()
}

#[test]
fn withheld_payload_of_the_highest_bidder_costs_no_later_slot() {
    for rule_name in list_rule_names() {
        assert_eq!(run_with_withheld_payload(rule_name, 3, 100_000), "PPNPPPP", "{rule_name}");
    }
}

#[test]
fn withheld_empty_payload_costs_no_later_slot() {
    for rule_name in list_rule_names() {
        assert_eq!(run_with_withheld_payload(rule_name, 3, 0), "PPNPPPP", "{rule_name}");
    }
}

#[test]
fn withheld_payload_of_the_only_builder_costs_at_most_one_later_slot() {
    for rule_name in list_rule_names() {
        let outcomes = run_with_withheld_payload(rule_name, 1, 100_000);
        assert!(["PPNPPPP", "PPNEPPP"].contains(&outcomes.as_str()), "{rule_name}: {outcomes}");
    }
}

#[test]
fn large_proof_that_only_builders_have_costs_at_most_one_later_slot() {
    for rule_name in list_rule_names() {
        let config = Config { proof_wire_bytes: 300_000, ..Config::new_uniform(4, 3) };
        let mut cluster = create_rule_cluster(rule_name, config, 100_000);
        drop_messages(&mut cluster, |_, _, to, message| to.0 < 4 && is_proof_of(message, 3));
        cluster.run_until_slot(9);
        let outcomes = assert_agreement(&cluster, &list_nodes(&cluster), 7);
        assert!(["PPNPPPP", "PPN-PPP"].contains(&outcomes.as_str()), "{rule_name}: {outcomes}");
    }
}

/// Slot 4 gets no block or no certificate. `get_bid_delay` receives the time until slot 5 starts and a bid for that slot.
fn assert_block_3_is_proven(get_bid_delay: fn(&Config, Nanos, &Header) -> Option<Nanos>) {
    for rule_name in ["view-merge-unsigned", "frozen-only", "committee"] {
        for (has_block, proof_wire_bytes) in [(false, 1000), (true, 1000), (false, 300_000), (true, 300_000)] {
            let config = Config { proof_wire_bytes, ..Config::new_uniform(4, 2) };
            let mut cluster = create_rule_cluster(rule_name, config, 100_000);
            let config = cluster.protocol.config.clone();
            cluster.filter = Box::new(move |now, _, _, message| match message {
                Message::Bid(bid) if bid.header.slot == Slot(4) && !has_block => None,
                Message::Bid(bid) if bid.header.slot == Slot(5) => {
                    get_bid_delay(&config, config.get_slot_start(Slot(5)) - now, &bid.header)
                }
                Message::Aggregate(it) if (it.statement.kind, it.statement.slot.0) == (StatementKind::Prevote, 4) => {
                    None
                }
                _ => Some(0),
            });
            cluster.run_until_slot(9);
            let outcomes = assert_agreement(&cluster, &list_nodes(&cluster), 7);
            assert_eq!(
                outcomes, "PPP-PPP",
                "{rule_name}, has_block = {has_block}, proof_wire_bytes = {proof_wire_bytes}"
            );
        }
    }
}

/// A4: the bids arrive after both timeouts.
#[test]
fn fallback_bid_that_overtakes_the_proven_bid_drops_no_timely_proof() {
    assert_block_3_is_proven(|config, time_to_start, header| {
        let proof_delay = if header.parent_proof.is_some() { MILLISECOND } else { 0 };
        Some(time_to_start + config.timing.prevote_deadline / 2 + proof_delay)
    });
}

/// A2, A4: only the `noop` bid of builder 5, the highest bidder, arrives. The other `proven` bid arrives inside the slot.
#[test]
fn lost_proven_bid_of_the_highest_bidder_drops_no_timely_proof() {
    assert_block_3_is_proven(|config, time_to_start, header| match header.parent_proof {
        Some(_) => (header.builder != NodeId(5)).then_some(time_to_start + config.timing.prevote_deadline / 8),
        None => Some(0),
    });
}

/// A4: builders 4 and 5 lack the proof of block 3. The higher `noop` bid, of builder 5, arrives just before slot 5.
#[test]
fn held_noop_bid_outranks_a_lower_bid() {
    let mut cluster = create_rule_cluster("frozen-only", Config::new_uniform(4, 3), 100_000);
    let arrival_time = cluster.protocol.config.get_slot_start(Slot(5)) - MILLISECOND;
    cluster.filter = Box::new(move |now, from, _, message| match message {
        Message::Bid(bid) if bid.header.slot == Slot(4) => None,
        Message::Bid(bid) if (bid.header.slot, from) == (Slot(5), NodeId(6)) => None,
        Message::Bid(bid) if (bid.header.slot, from) == (Slot(5), NodeId(5)) => {
            Some((arrival_time - LATENCY - now).max(0))
        }
        _ => (!is_proof_of(message, 3)).then_some(0),
    });
    cluster.run_until_slot(6);
    let block = find_proposed_block(&cluster, 5);
    assert_eq!((block.get_parent().slot, block.builder), (Slot(3), NodeId(5)));
}

/// A1: a Byzantine proposer of slot 5 could sign it.
#[test]
fn slot_without_a_block_causes_no_noop_bid() {
    for rule_name in ["view-merge-unsigned", "frozen-only", "committee"] {
        for proof_wire_bytes in [1000, 300_000] {
            let config = Config { proof_wire_bytes, ..Config::new_uniform(4, 2) };
            let mut cluster = create_rule_cluster(rule_name, config, 100_000);
            drop_messages(&mut cluster, move |_, _, _, message| {
                let Message::Bid(bid) = message else { return false };
                assert!(
                    bid.header.slot != Slot(5) || bid.header.parent_proof.is_some(),
                    "{rule_name}, proof_wire_bytes = {proof_wire_bytes}: `noop` bid for slot 5"
                );
                bid.header.slot == Slot(4)
            });
            cluster.run_until_slot(9);
            assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 7), "PPP-PPP", "{rule_name}");
        }
    }
}

/// A1: the builders lose the proof of block 4, and fetch it from the validators that report `timely`.
#[test]
fn restart_of_all_nodes_drops_no_timely_proof() {
    for rule_name in list_rule_names() {
        for proof_wire_bytes in [1000, 300_000] {
            let config = Config { proof_wire_bytes, ..Config::new_uniform(7, 2) };
            let mut cluster = create_rule_cluster(rule_name, config, 100_000);
            cluster.run_until_slot(5);
            let nodes = list_nodes(&cluster);
            nodes.iter().for_each(|&node| cluster.crash_node(node));
            nodes.iter().for_each(|&node| cluster.restart_node(node));
            cluster.run_until_slot(11);
            let outcomes = assert_agreement(&cluster, &nodes, 9);
            assert_eq!(outcomes, "PPPP--PPP", "{rule_name}, proof_wire_bytes = {proof_wire_bytes}");
        }
    }
}

/// A1: no proposer has the proof of block 3, and the builders see too few `late` observations to know that.
#[test]
fn proposer_that_refuses_every_bid_causes_a_noop_bid() {
    let config = Config { proof_wire_bytes: 300_000, ..Config::new_uniform(16, 2) };
    let mut cluster = create_rule_cluster("frozen-only", config, 100_000);
    let proposers: Vec<_> = (4..=8).map(|slot| cluster.protocol.config.get_scheduled_proposer(Slot(slot))).collect();
    drop_messages(&mut cluster, move |_, _, to, message| proposers.contains(&to) && is_proof_of(message, 3));
    cluster.run_until_slot(9);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 7), "PPN--PP");
}

/// F6: under `frozen-only`, two `late` validators of four would leave slot 4 without a quorum for either outcome.
#[test]
fn gossiped_proof_that_overtakes_its_block_is_timely() {
    let mut config = Config { proof_wire_bytes: 300_000, ..Config::new_uniform(4, 1) };
    config.gossip.mode = GossipMode::Whole;
    let mut cluster = create_rule_cluster("frozen-only", config, 100_000);
    let proposer = cluster.protocol.config.get_scheduled_proposer(Slot(3));
    let arrival_time = cluster.protocol.config.get_slot_start(Slot(3)) + 250 * MILLISECOND;
    cluster.filter = Box::new(move |now, _, to, message| {
        let block = message.get_announcement().and_then(|announcement| announcement.get_block());
        let is_delayed = block.is_some_and(|block| block.slot == Slot(3)) && to.0 < 4 && to != proposer;
        Some(if is_delayed { (arrival_time - now).max(0) } else { 0 })
    });
    cluster.run_until_slot(8);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 6), "PPPPPP");
}

/// Returns the items in the memory of all nodes, and those in their working sets.
fn count_items(cluster: &Cluster) -> (usize, usize) {
    let statuses = list_nodes(cluster).into_iter().map(|node| cluster.get_status(node));
    let working_sets = cluster.hosts.iter().map(|host| &host.disk.working_set);
    (
        statuses.map(|status| status.buffered_item_count).sum(),
        working_sets.map(|set| set.blocks.len() + set.shards.len() + set.timely_views.len()).sum(),
    )
}

#[test]
fn memory_and_disk_stay_bounded_through_2000_uncertified_blocks() {
    let mut cluster = create_cluster(4, 2);
    drop_messages(&mut cluster, |slot, _, _, message| {
        (3..2003).contains(&slot)
            && matches!(message, Message::Aggregate(aggregate) if aggregate.statement.kind == StatementKind::Prevote)
    });
    cluster.run_until_slot(100);
    let expected_counts = count_items(&cluster);
    for slot in [200, 2000] {
        cluster.run_until_slot(slot);
        assert_eq!(find_proposed_block(&cluster, slot - 1).get_parent().slot, Slot(2));
        assert_eq!(count_items(&cluster), expected_counts, "slot {slot}");
    }
    cluster.run_until_slot(2006);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 2004), format!("PP{}PP", "-".repeat(2000)));
}

/// Asserts that in no slot up to 2,000 the nodes hold more than 50 blocks each, with their shards and views.
/// Returns the item counts by slot.
fn assert_bounded_items(cluster: &mut Cluster) -> std::collections::BTreeMap<u64, (usize, usize)> {
    let mut counts = std::collections::BTreeMap::new();
    let max_count = 3 * 50 * cluster.hosts.len();
    for slot in 2..=2000 {
        cluster.run_until_slot(slot);
        let (memory_count, disk_count) = count_items(cluster);
        assert!(
            memory_count.max(disk_count) <= max_count,
            "slot {slot}: {memory_count} items in memory, {disk_count} on disk"
        );
        counts.insert(slot, (memory_count, disk_count));
    }
    counts
}

/// Returns the outcomes.
fn run_vote_stall(mut cluster: Cluster) -> String {
    assert_bounded_items(&mut cluster);
    assert_agreement(&cluster, &list_nodes(&cluster), 1900)
}

/// V8: each of these blocks is saved later, and a node holds it and its shard in memory until then.
#[test]
fn memory_stays_bounded_while_blocks_are_certified_and_votes_are_lost() {
    let mut cluster = create_cluster(4, 2);
    drop_messages(
        &mut cluster,
        |_, _, _, message| matches!(message, Message::Aggregate(aggregate) if aggregate.statement.kind == StatementKind::Vote),
    );
    assert_eq!(run_vote_stall(cluster), "P".repeat(1900));
}

/// V8: nobody but the proposer votes in time, and its announcement of the late votes' certificate is lost too.
#[test]
fn memory_stays_bounded_while_certificates_are_lost_until_the_deadline() {
    let mut cluster = create_cluster(7, 2);
    let config = cluster.protocol.config.clone();
    cluster.filter = Box::new(move |now, _, _, message| {
        let slot = config.get_slot_at(now);
        let is_certificate = matches!(
            message.get_announcement(),
            Some(Announcement::PrevoteCertificate(..) | Announcement::VoteCertificate(..))
        );
        let lossy_times = config.get_slot_start(slot) + 2 * LATENCY..config.get_observation_deadline(slot);
        (!is_certificate || !lossy_times.contains(&now)).then_some(0)
    });
    assert_eq!(run_vote_stall(cluster), "P".repeat(1900));
}

/// A10: each certificate follows the prevotes of the next slot, as on very slow disks.
#[test]
fn memory_stays_bounded_while_prevotes_take_longer_than_a_slot() {
    let mut cluster = create_cluster(4, 2);
    let delay = cluster.protocol.config.timing.slot_duration * 5 / 4;
    cluster.filter = Box::new(move |_, _, _, message| match message {
        Message::Aggregate(aggregate) if aggregate.statement.kind == StatementKind::Prevote => Some(delay),
        Message::LateVote(..) => Some(delay),
        _ => Some(0),
    });
    assert!(run_vote_stall(cluster).matches('P').count() > 900);
}

/// V8: the first copy of each late vote is lost.
#[test]
fn lost_late_votes_are_repeated() {
    let mut cluster = create_cluster(4, 2);
    let mut latest_slots = [Slot::GENESIS; 4];
    cluster.filter = Box::new(move |_, from, _, message| match message {
        Message::Aggregate(aggregate) if aggregate.statement.kind == StatementKind::Vote => None,
        Message::LateVote(slot, ..) => {
            (std::mem::replace(&mut latest_slots[from.0 as usize], *slot) == *slot).then_some(0)
        }
        _ => Some(0),
    });
    assert_eq!(run_vote_stall(cluster), "P".repeat(1900));
}

/// V8: no block is certified without the late votes for its parent.
#[test]
fn memory_stays_bounded_while_all_votes_and_late_votes_are_lost() {
    let mut cluster = create_cluster(4, 2);
    drop_messages(&mut cluster, |slot, _, _, message| match message {
        Message::Aggregate(aggregate) => slot < 2003 && aggregate.statement.kind == StatementKind::Vote,
        Message::LateVote(..) => slot < 2003,
        _ => false,
    });
    let counts = assert_bounded_items(&mut cluster);
    // The counts have a period of 42 slots, so a single leaked item fails this comparison.
    for slot in 100..=2000 - 42 {
        assert_eq!(counts[&(slot + 42)], counts[&slot], "slot {slot}");
    }
    cluster.run_until_slot(2007);
    // A10 leaves a block in every third slot from 33, so the first after the loss is of slot 2004.
    let expected_outcomes = format!("{}{}PP", "P".repeat(32), "-".repeat(1971));
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 2005), expected_outcomes);
}

/// A10: a bid on the block of the previous slot arrives after both timeouts of A4.
#[test]
fn memory_stays_bounded_while_bids_on_the_head_are_late() {
    let mut cluster = create_cluster(4, 2);
    let config = cluster.protocol.config.clone();
    cluster.filter = Box::new(move |now, _, to, message| match (message, message.get_announcement()) {
        (Message::Aggregate(aggregate), _) if aggregate.statement.kind == StatementKind::Vote => None,
        // Builders would fetch the head that these name.
        (_, Some(Announcement::Observations(_))) if config.is_builder(to) => None,
        (_, Some(Announcement::PrevoteCertificate(certificate, _))) => {
            let next_slot = certificate.statement.slot + 1;
            let offset = if config.is_builder(to) { config.timing.prevote_deadline * 2 / 3 } else { -2 * LATENCY };
            Some((config.get_slot_start(next_slot) + offset - now).max(0))
        }
        _ => Some(0),
    });
    assert!(run_vote_stall(cluster).matches('P').count() > 900);
}

/// A9: only its proposer has the certificate of block 3 until slot 40, and nobody hears that proposer.
#[test]
fn timely_block_is_proven_if_its_certificate_appears_after_a_long_stall() {
    let mut cluster = create_cluster(7, 2);
    let proposer = cluster.protocol.config.get_scheduled_proposer(Slot(3));
    let certificate_time = cluster.protocol.config.get_slot_start(Slot(3)) + 10 * MILLISECOND;
    let end_time = cluster.protocol.config.get_slot_start(Slot(40));
    cluster.filter = Box::new(move |now, from, _, message| {
        let is_lost_prevote = matches!(message, Message::Aggregate(aggregate)
            if aggregate.statement.kind == StatementKind::Prevote && (4..43).contains(&aggregate.statement.slot.0));
        (!is_lost_prevote && (from != proposer || !(certificate_time..end_time).contains(&now))).then_some(0)
    });
    cluster.run_until_slot(48);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 45), format!("PPP{}PPP", "-".repeat(39)));
}

/// Without heartbeats every candidate of S3 proposes, so each validator samples several blocks that have no shards.
#[test]
fn sampling_timers_of_several_blocks_in_a_slot_do_not_multiply() {
    let mut cluster = create_configured_cluster(Config {
        availability: Availability::Sampling { sample_count: 2 },
        proposer_selection: ProposerSelection::SkipAbsent,
        shard_message_limit: Some(6),
        ..Config::new_uniform(9, 2)
    });
    drop_messages(&mut cluster, |slot, from, to, message| {
        let is_hidden_bid = matches!(message, Message::Bid(_)) && from.0 % 2 == to.0 % 2;
        let is_aggregate = matches!(message, Message::Aggregate(it) if it.statement.kind == StatementKind::Prevote);
        is_hidden_bid
            || (slot == 2 && is_aggregate)
            || matches!(message, Message::Heartbeat(_))
            || is_payload_data_of(message, 3)
    });
    cluster.run_until_slot(3);
    let (config, initial_count) = (cluster.protocol.config.clone(), cluster.hosts[0].timer_count);
    while cluster.now < config.get_observation_deadline(Slot(3)) {
        cluster.run_until(cluster.now + config.timing.relay_timeout);
        let timer_count = cluster.hosts[0].timer_count - initial_count;
        assert!(timer_count < 200, "validator 0 had {timer_count} timers in slot 3");
    }
    let is_publication = |event: &Event| matches!(event, Event::PayloadPublished(block) if block.slot == Slot(3));
    assert!(cluster.hosts[9..].iter().all(|builder| builder.events.iter().any(is_publication)));
}
