//! Clocks that are wrong or step.

use crate::support::*;
use slotsim_core::testing::Disk;
use slotsim_spec::ProposerRules;
use slotsim_types::{
    Announcement, Event, Hashed, Header, Input, MILLISECOND, Message, Nanos, NodeId, SECOND, Slot, StatementKind,
};
use std::sync::Arc;

fn assert_no_repeated_vote(cluster: &slotsim_core::testing::Cluster, node: NodeId) {
    for kind in [StatementKind::Prevote, StatementKind::Vote] {
        let slots: Vec<_> = list_statements(cluster, node)
            .iter()
            .filter(|statement| statement.kind == kind)
            .map(|statement| statement.slot)
            .collect();
        assert!(slots.is_sorted_by(|left, right| left < right), "{kind:?}: {slots:?}");
    }
}

fn has_prevoted(cluster: &slotsim_core::testing::Cluster, node: NodeId, slot: u64) -> bool {
    list_statements(cluster, node)
        .iter()
        .any(|statement| statement.kind == StatementKind::Prevote && statement.slot == Slot(slot))
}

#[test]
fn ignores_a_block_for_a_far_future_slot() {
    let mut cluster = create_cluster(4, 1);
    cluster.run_until_slot(4);
    let config = cluster.protocol.config.clone();
    let backend = slotsim_backend::ModelledBackend::new(config.clone());
    let head = cluster.hosts[0].disk.working_set.tip.clone().unwrap();
    for slot in [Slot(1_000_000), Slot(u64::MAX)] {
        use slotsim_types::{Backend, Bid, Block, SigningDomain};
        let parent: &Header = &head.blocks[0];
        let header = Hashed::new(Header {
            slot,
            parent_certificate: head.prevote_certificate.clone(),
            parent_proof: None,
            evidence: None,
            ..parent.clone()
        });
        let from = config.get_scheduled_proposer(slot);
        let signature = backend.sign(from, SigningDomain::Block, header.get_digest());
        let bid = Bid { signature: backend.sign(header.builder, SigningDomain::Bid, header.get_digest()), header };
        let message = Message::Announcement(Announcement::Block(Arc::new(Block { bid, signature })));
        for node in list_nodes(&cluster) {
            let item_count = cluster.get_status(node).buffered_item_count;
            cluster.deliver_input(
                node,
                Input::Message { from, received_at: cluster.now.to_node_time(0), message: message.clone() },
            );
            assert_eq!(cluster.get_status(node).buffered_item_count, item_count);
        }
    }
    cluster.run_until_slot(8);
    assert_eq!(assert_agreement(&cluster, &list_nodes(&cluster), 6), "PPPPPP");
}

#[test]
fn clock_that_steps_back_after_a_vote_repeats_nothing() {
    for step in [SECOND / 2, 2 * SECOND, 7200 * SECOND] {
        let mut cluster = create_cluster(7, 2);
        cluster.run_until(cluster.protocol.config.get_observation_deadline(Slot(4)) + SECOND / 10);
        cluster.hosts[2].clock_offset = -step;
        cluster.run_until_slot(9);
        cluster.hosts[2].clock_offset = 0;
        cluster.run_until_slot(16);
        assert_no_repeated_vote(&cluster, NodeId(2));
        assert_agreement(&cluster, &list_nodes(&cluster), 14);
        assert!(has_prevoted(&cluster, NodeId(2), 13));
    }
}

/// Steps the clock of `node` from `old_offset` to `new_offset` at each tenth of slot 5, and asserts that the slots
/// from 6 on are proven and that every timer sequence continues once.
fn assert_step_loses_no_slot(node: NodeId, old_offset: Nanos, new_offset: Nanos) {
    for tenth in 0..10 {
        let mut cluster = create_cluster(7, 1);
        let config = cluster.protocol.config.clone();
        cluster.set_clock_offset(node, old_offset);
        cluster.run_until(config.get_slot_start(Slot(5)) + tenth * config.timing.slot_duration / 10 + MILLISECOND);
        cluster.set_clock_offset(node, new_offset);
        cluster.run_until_slot(12);
        let outcomes = assert_agreement(&cluster, &list_nodes(&cluster), 10);
        assert_eq!(&outcomes[5..], "PPPPP", "node {node}, {old_offset} to {new_offset} ns at tenth {tenth}");
        let views = cluster.hosts[node.as_usize()]
            .events
            .iter()
            .filter(|event| matches!(event, Event::ViewFrozen(view) if (Slot(7)..Slot(11)).contains(&view.block.slot)));
        assert_eq!(views.count(), if config.is_validator(node) { 4 } else { 0 });
    }
}

#[test]
fn small_step_back_of_any_clock_loses_no_slot() {
    for node in (0..8).map(NodeId) {
        assert_step_loses_no_slot(node, 0, -3 * MILLISECOND);
        assert_step_loses_no_slot(node, 0, -40 * MILLISECOND);
    }
}

#[test]
fn correction_of_a_lagging_clock_loses_no_further_slot() {
    for node in (0..8).map(NodeId) {
        assert_step_loses_no_slot(node, -SECOND / 3, 0);
    }
}

#[test]
fn node_restarted_with_a_clock_hours_ahead_takes_part_once_corrected() {
    let mut cluster = create_cluster(7, 2);
    cluster.run_until_slot(4);
    cluster.crash_node(NodeId(2));
    cluster.hosts[2].clock_offset = 7200 * SECOND;
    cluster.restart_node(NodeId(2));
    cluster.run_until_slot(9);
    cluster.hosts[2].clock_offset = 0;
    cluster.run_until_slot(16);
    assert_agreement(&cluster, &list_nodes(&cluster), 14);
    assert!(has_prevoted(&cluster, NodeId(2), 14) && cluster.get_status(NodeId(2)).is_ready);
    let is_timely = |event: &Event| matches!(event, Event::ViewFrozen(view) if view.block.slot == Slot(14) && view.view == slotsim_types::View::Timely);
    assert!(cluster.hosts[2].events.iter().any(is_timely));
}

#[test]
fn wiped_node_whose_clock_lags_by_a_slot_repeats_nothing() {
    let mut cluster = create_cluster(7, 2);
    let config = cluster.protocol.config.clone();
    cluster.run_until(config.get_prevote_deadline(Slot(5)));
    assert!(has_prevoted(&cluster, NodeId(2), 5));
    cluster.crash_node(NodeId(2));
    cluster.hosts[2].disk = Disk::default();
    cluster.hosts[2].clock_offset = -config.timing.slot_duration;
    cluster.restart_node(NodeId(2));
    cluster.run_until_slot(14);
    let first_slot = cluster.hosts[2]
        .events
        .iter()
        .find_map(|event| if let Event::Recovered { first_slot } = event { Some(*first_slot) } else { None });
    assert!(first_slot > Some(Slot(6)));
    assert_no_repeated_vote(&cluster, NodeId(2));
    assert_agreement(&cluster, &list_nodes(&cluster), 10);
}

/// Returns the timers that `node` handles in ten slots before genesis, after `step_count` slots in which its clock has each
/// of `offsets` in turn, plus a drift.
fn count_timers_after_steps(node: NodeId, offsets: &[Nanos], step_count: u64) -> usize {
    let mut cluster = create_cluster(4, 1);
    let config = cluster.protocol.config.clone();
    for slot in 3..3 + step_count {
        for (tenth, offset) in (1..).zip(offsets) {
            cluster.run_until(config.get_slot_start(Slot(slot)) + tenth * config.timing.slot_duration / 10);
            cluster.set_clock_offset(node, offset + slot as Nanos * MILLISECOND);
        }
    }
    cluster.run_until_slot(step_count + 6);
    cluster.hosts[node.as_usize()].timer_count = 0;
    cluster.run_until_slot(step_count + 16);
    cluster.hosts[node.as_usize()].timer_count
}

#[test]
fn clock_steps_before_genesis_leave_one_sequence_of_each_timer() {
    for node in [NodeId(0), NodeId(4)] {
        for offsets in [&[-7200 * SECOND][..], &[0, -7200 * SECOND]] {
            let [initial_count, timer_count] =
                [1, 40].map(|step_count| count_timers_after_steps(node, offsets, step_count));
            assert!(
                (10..initial_count + 10).contains(&timer_count),
                "node {node}, {offsets:?}: {initial_count} grew to {timer_count}"
            );
        }
    }
}
