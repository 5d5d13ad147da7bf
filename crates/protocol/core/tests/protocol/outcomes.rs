//! Proven, no-op and empty slots (O1 to O3, V2, V5, A1).

use crate::support::*;
use slotsim_types::{Announcement, Availability, Config, Input, MILLISECOND, Message, NodeId, Slot, Transfer};

#[test]
fn proves_every_slot_at_every_size() {
    for validator_count in (1..=10).chain([31, 64]) {
        let mut cluster = create_cluster(validator_count, 1 + validator_count % 3);
        cluster.run_until_slot(8);
        assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 6), "PPPPPP", "{validator_count} validators");
    }
}

#[test]
fn proves_every_slot_under_every_voting_rule_and_with_sampling() {
    for name in slotsim_core::voting::list_rule_names() {
        for availability in [Availability::Full, Availability::Sampling { sample_count: 4 }] {
            let mut config = Config { availability, ..Config::new_uniform(20, 3) };
            (config.voting_rule.name, config.voting_rule.committee_size, config.voting_rule.committee_threshold) =
                (name.into(), 9, 5);
            let mut cluster = create_configured_cluster(config);
            drop_messages(&mut cluster, |slot, _, _, message| slot == 3 && message.get_proof().is_some());
            cluster.run_until_slot(8);
            let outcomes = assert_agreement(&cluster, &list_nodes(&cluster), 6);
            assert_eq!(outcomes, "PPNPPP", "{name}, {availability:?}");
        }
    }
}

/// Delivers the proof of slot 3 in time to validators below `timely_count`, and 5 ms late to the others.
fn run_split_view(rule: &str, timely_count: u32) -> String {
    let mut config = Config::new_uniform(10, 2);
    config.voting_rule.name = rule.into();
    let deadline = config.get_observation_deadline(Slot(3));
    let mut cluster = create_configured_cluster(config);
    drop_messages(&mut cluster, |slot, _, to, message| slot == 3 && to.0 < 10 && message.get_proof().is_some());
    cluster.run_until(deadline - MILLISECOND);
    let message = Message::Announcement(Announcement::Proof(find_published_proof(&cluster, 3)));
    for node in (0..10).map(NodeId) {
        let received_at = if node.0 < timely_count { deadline } else { deadline + 5 * MILLISECOND };
        cluster.deliver_input(
            node,
            Input::Message { from: NodeId(11), received_at: received_at.to_node_time(0), message: message.clone() },
        );
    }
    cluster.run_until_slot(8);
    assert_agreement(&cluster, &list_nodes(&cluster), 6)
}

#[test]
fn split_view_costs_no_slot_and_follows_the_witness_threshold() {
    for timely_count in 0..=10 {
        let expected = if timely_count >= 4 { "PPPPPP" } else { "PPNPPP" };
        assert_eq!(run_split_view("view-merge", timely_count), expected, "{timely_count} timely");
    }
}

#[test]
fn weaker_rules_lose_a_slot_or_accept_a_late_proof() {
    assert_eq!(run_split_view("frozen-only", 5), "PPP-PP");
    assert_eq!(run_split_view("view-merge-unsigned", 0), "PPPPPP");
}

#[test]
fn withheld_payload_is_a_noop_and_is_not_requested_afterwards() {
    let mut cluster = create_cluster(10, 2);
    let request_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = request_count.clone();
    drop_messages(&mut cluster, move |slot, _, _, message| {
        let payload = match message {
            Message::Gossip(message) => message.get_payload_id(),
            Message::ShardRequest(payload) | Message::PayloadRequest { payload, .. } => Some(payload),
            Message::Shard(shard) | Message::PayloadChunk(shard) => Some(&shard.payload),
            _ => None,
        };
        let is_withheld = payload.is_some_and(|payload| payload.slot == Slot(3));
        counter.set(counter.get() + u32::from(is_withheld && slot > 5));
        is_withheld
    });
    cluster.run_until_slot(12);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 10), "PPNPPPPPPP");
    assert_eq!(request_count.get(), 0);
}

#[test]
fn transfer_in_a_noop_executes_later_exactly_once() {
    let mut cluster = create_real_cluster(4, 2);
    drop_messages(&mut cluster, |slot, _, _, message| (3..=4).contains(&slot) && message.get_proof().is_some());
    cluster.run_until_slot(3);
    let transfer = Transfer { from: 1, to: 2, amount: 5, nonce: 0 };
    let get_state =
        |cluster: &slotsim_core::testing::Cluster| cluster.get_node(NodeId(5)).get_saved_state().unwrap().state;
    let balance = get_state(&cluster).get_account(1).unwrap().balance;
    for builder in [4, 5] {
        cluster.deliver_input(NodeId(builder), Input::TransfersLogged([transfer].into()));
    }
    cluster.run_until_slot(9);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 7), "PPNNPPP");
    let state = get_state(&cluster);
    assert_eq!(state.get_execution_slot(&transfer.get_id()), Some(Slot(5)));
    assert_eq!(state.get_account(1).map(|account| (account.balance, account.nonce)), Some((balance - 5, 1)));
}
