//! The guided schedule on one host, with nodes that forward each message and answer in a seeded order.

use slotsim_clock::{Scheduler, Window};
use slotsim_types::{Nanos, NodeId, ProtocolTime, derive_index};
use std::collections::BTreeSet;
use std::sync::Arc;

const NODE_COUNT: usize = 8;
const LOOKAHEAD: Nanos = 2;
const SLOT_DURATION: Nanos = 500;
const END_TIME: Nanos = 5 * SLOT_DURATION;
const SEED_COUNT: u64 = 40;

/// The arrival and the recipient.
type Message = (Nanos, NodeId);

fn iter_nodes() -> impl Iterator<Item = NodeId> {
    (0..NODE_COUNT as u32).map(NodeId)
}

fn forward_message(seed: u64, (arrival, node): Message) -> Message {
    let draw = |stream, bound| derive_index(seed, stream, &[arrival as u64, node.0.into()], bound);
    (arrival + 2 * LOOKAHEAD + draw("delay", 90) as Nanos, NodeId(draw("recipient", NODE_COUNT) as u32))
}

fn list_first_messages() -> Vec<Message> {
    Vec::from_iter(iter_nodes().flat_map(|node| [0, 10, 20].map(|arrival| (arrival, node))))
}

fn predict_messages(seed: u64) -> Vec<Message> {
    let iter_path = |first| std::iter::successors(Some(first), |&message| Some(forward_message(seed, message)));
    let paths = list_first_messages().into_iter().map(iter_path);
    let mut messages = Vec::from_iter(paths.flat_map(|path| path.take_while(|message| message.0 < END_TIME)));
    messages.sort();
    messages
}

struct Host {
    seed: u64,
    scheduler: Scheduler<Message>,
    guide_id: u64,
    grants: Vec<(NodeId, Vec<Message>)>,
    grant_count: u64,
    /// Those that were handled before an earlier or simultaneous one had arrived.
    early_messages: BTreeSet<Message>,
    handled_messages: Vec<Message>,
}

impl Host {
    fn new(seed: u64) -> Host {
        let mut scheduler = Scheduler::new(Arc::new(Window::new(vec![LOOKAHEAD; NODE_COUNT])), 3);
        let guide_id = scheduler.enable_guide(SLOT_DURATION);
        for node in iter_nodes() {
            scheduler.hold_node(node);
            scheduler.attach_node(node);
        }
        list_first_messages()
            .into_iter()
            .for_each(|message| scheduler.queue_message(message.1, ProtocolTime::from_nanos(message.0), message));
        let (grants, early_messages, handled_messages) = Default::default();
        Host { seed, scheduler, guide_id, grants, grant_count: 0, early_messages, handled_messages }
    }

    fn extend_guide(&mut self, messages: &[Message]) {
        let list_times = |node| Vec::from_iter(messages.iter().filter(|it| it.1 == node).map(|it| it.0));
        let times = Vec::from_iter(iter_nodes().map(list_times));
        let times =
            Vec::from_iter(times.iter().map(|it| Vec::from_iter(it.iter().copied().map(ProtocolTime::from_nanos))));
        let nodes = iter_nodes().zip(&times).map(|(node, times)| (node, &times[..], &times[..]));
        self.scheduler.extend_guide(self.guide_id, ProtocolTime::from_nanos(END_TIME), nodes);
    }

    /// Returns once no node can run before `end_time`.
    fn run_until(&mut self, end_time: Nanos) {
        loop {
            self.scheduler.advance_clock(self.scheduler.get_minima(), ProtocolTime::from_nanos(end_time - 1));
            while let Some((node, grant, messages)) = self.scheduler.take_grant() {
                assert!(
                    grant.horizon
                        < ProtocolTime::from_nanos(end_time).min(self.scheduler.get_watermark() + 2 * SLOT_DURATION)
                );
                self.grants.push((node, messages));
            }
            if self.grants.is_empty() {
                return;
            }
            self.grant_count += 1;
            let index = derive_index(self.seed, "grant", &[self.grant_count], self.grants.len());
            let (node, messages) = self.grants.swap_remove(index);
            self.handled_messages.extend(&messages);
            for next in messages.into_iter().map(|message| forward_message(self.seed, message)) {
                let later_messages = self.handled_messages.iter().filter(|it| it.1 == next.1 && it.0 >= next.0);
                self.early_messages.extend(later_messages);
                self.scheduler.queue_message(next.1, ProtocolTime::from_nanos(next.0), next);
            }
            self.scheduler.finish_grant(node, ProtocolTime::MAX);
        }
    }

    #[track_caller]
    fn assert_complete(&mut self) {
        self.run_until(END_TIME);
        self.handled_messages.sort();
        assert_eq!((self.scheduler.get_mismatch(), self.scheduler.get_watermark().as_nanos()), (None, END_TIME));
        assert!(self.early_messages.is_empty() && self.handled_messages == predict_messages(self.seed));
    }
}

#[test]
fn right_prediction_keeps_the_order_with_fewer_grants_and_stops_at_any_barrier() {
    for seed in 0..SEED_COUNT {
        let [mut guided, mut unguided] = [seed; 2].map(Host::new);
        guided.extend_guide(&predict_messages(seed));
        let barrier = 1 + derive_index(seed, "barrier", &[], END_TIME as usize) as Nanos;
        guided.run_until(barrier);
        assert_eq!(
            (guided.scheduler.get_watermark(), guided.scheduler.get_input_time()),
            (ProtocolTime::from_nanos(barrier), ProtocolTime::from_nanos(barrier))
        );
        guided.assert_complete();
        unguided.assert_complete();
        assert!(guided.grant_count < unguided.grant_count, "seed {seed}");
    }
}

#[test]
fn prediction_can_start_late_and_be_replaced_beyond_the_clock() {
    for seed in 0..SEED_COUNT {
        let (mut host, messages) = (Host::new(seed), predict_messages(seed));
        let (old_messages, old_id) = ([&messages[..], &[(END_TIME - 1, NodeId(0))]].concat(), host.guide_id);
        host.run_until(700);
        host.extend_guide(&old_messages);
        host.run_until(1300);
        host.guide_id = host.scheduler.truncate_guide(ProtocolTime::from_nanos(1300));
        host.scheduler.extend_guide(old_id, ProtocolTime::from_nanos(END_TIME), std::iter::empty());
        host.extend_guide(&messages);
        assert!(host.scheduler.is_guided());
        host.assert_complete();
    }
}

#[test]
fn wrong_prediction_is_reported_before_the_watermark_passes_a_wrong_order() {
    let mut wrong_order_count = 0;
    for seed in 0..4 * SEED_COUNT {
        let (mut host, mut messages) = (Host::new(seed), predict_messages(seed));
        let index = derive_index(seed, "index", &[], messages.len() / 2);
        let (is_missing, (arrival, node)) = (seed % 4 == 0, messages[index]);
        match is_missing {
            true => messages.insert(index, (arrival, node)),
            false => _ = messages.remove(index),
        }
        host.extend_guide(&messages);
        host.run_until(END_TIME);
        let mismatch = host.scheduler.get_mismatch().unwrap_or_else(|| panic!("seed {seed} has no mismatch"));
        assert_eq!(
            (mismatch.node, mismatch.arrival.as_nanos(), mismatch.is_missing),
            (node, arrival, is_missing),
            "seed {seed}"
        );
        let first_wrong_time = host.early_messages.first().map_or(END_TIME, |message| message.0);
        assert!(host.scheduler.get_watermark() <= ProtocolTime::from_nanos(first_wrong_time), "seed {seed}");
        wrong_order_count += u32::from(first_wrong_time < END_TIME);
    }
    assert!(wrong_order_count > 0);
}
