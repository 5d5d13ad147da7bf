//! The event queue of one partition, which returns the events of the current slot bucket by bucket.

use crate::{
    bucket::SortedBucket,
    event::PendingEvent,
    wheel::{BUCKET_COUNT, Wheel},
    window::{BucketNumber, Windows},
};
use slotsim_types::ProtocolTime;
use std::{cmp::Reverse, collections::BinaryHeap, ops::Range};

pub struct EventQueue {
    /// Indexed by node.
    windows: Vec<Windows>,
    /// Windows are cut at both ends of the current slot.
    slot_times: Range<ProtocolTime>,
    /// The events of bucket `current_number`.
    pub current: SortedBucket,
    current_number: BucketNumber,
    /// Events less than `BUCKET_COUNT` buckets ahead.
    wheel: Wheel,
    /// The other events of the slot.
    overflow: BinaryHeap<Reverse<(BucketNumber, PendingEvent)>>,
    later_slot_events: Vec<PendingEvent>,
}

impl EventQueue {
    pub fn new(windows: Vec<Windows>, slot_times: Range<ProtocolTime>) -> EventQueue {
        EventQueue {
            current: SortedBucket::new(windows.len()),
            current_number: -1,
            windows,
            slot_times,
            wheel: Wheel::new(),
            overflow: BinaryHeap::new(),
            later_slot_events: Vec::new(),
        }
    }

    /// Starts the next slot, which lasts until `end_time`. Every event of the current one must have been popped.
    pub fn start_slot(&mut self, end_time: ProtocolTime) {
        (self.slot_times, self.current_number) = (self.slot_times.end..end_time, -1);
        let mut events = std::mem::take(&mut self.later_slot_events);
        events.extract_if(.., |event| event.time < end_time).for_each(|event| self.push(event));
        self.later_slot_events = events;
    }

    /// Returns the bucket of an event at `time` of a node with `windows`, or `None` if it is in a later slot.
    #[inline(always)]
    pub fn find_bucket_number(&self, windows: Windows, time: ProtocolTime) -> Option<BucketNumber> {
        (time < self.slot_times.end).then(|| windows.get_bucket_number(time - self.slot_times.start))
    }

    /// Adds `event`, whose bucket must follow the current one.
    #[inline(always)]
    pub fn push(&mut self, event: PendingEvent) {
        assert!(self.push_if_later(event), "an event is in a window that has started");
    }

    /// Adds an event of the node whose event is being handled.
    #[inline(always)]
    pub fn push_own(&mut self, event: PendingEvent) {
        if !self.push_if_later(event) {
            self.current.push_event(event);
        }
    }

    /// Adds `event` if its bucket follows the current one, and returns whether it does.
    #[inline(always)]
    fn push_if_later(&mut self, event: PendingEvent) -> bool {
        // With a single use, `event` is written from registers. Copying it from the stack would stall on the stores.
        let (events, overflow_number) =
            match self.find_bucket_number(self.windows[event.node_index as usize], event.time) {
                Some(number) if number <= self.current_number => return false,
                Some(number) if number - self.current_number < BUCKET_COUNT as i64 => {
                    (self.wheel.open_bucket(number), None)
                }
                number => (&mut self.later_slot_events, number),
            };
        events.push(event);
        if let Some(number) = overflow_number {
            self.move_to_overflow(number);
        }
        true
    }

    /// Moves the last of `later_slot_events`, which belongs to bucket `number` of this slot.
    #[inline(never)]
    fn move_to_overflow(&mut self, number: BucketNumber) {
        self.overflow.extend(self.later_slot_events.pop().map(|event| Reverse((number, event))));
    }

    /// Returns the next bucket of the slot that has an event.
    pub fn find_next_bucket(&self) -> Option<BucketNumber> {
        let overflow_number = self.overflow.peek().map(|entry| entry.0.0);
        self.wheel.find_occupied(self.current_number + 1).into_iter().chain(overflow_number).min()
    }

    /// Makes bucket `number` the current one, and returns whether it has an event. No earlier bucket may have one.
    pub fn load_bucket(&mut self, number: BucketNumber) -> bool {
        let has_event = self.find_next_bucket() == Some(number);
        self.current_number = number;
        if has_event {
            while let Some(&Reverse((_, event))) = self.overflow.peek().filter(|entry| entry.0.0 == number) {
                self.overflow.pop();
                self.wheel.open_bucket(number).push(event);
            }
            self.wheel.take_bucket(number, |events| self.current.replace_events(events));
        }
        has_event
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::event::EventKind;
    use slotsim_types::{Nanos, derive_index};

    const NODE_COUNT: usize = 70;

    /// Returns the event that `event` causes: one of its own node, or a message that takes at least both lookaheads.
    fn derive_successor(seed: u64, lookaheads: &[Nanos], event: PendingEvent) -> PendingEvent {
        let draw = |stream, bound| derive_index(seed, stream, &[event.order], bound);
        let delay = draw("delay", 1 << draw("magnitude", 32)) as Nanos;
        let recipient = draw("recipient", 2 * NODE_COUNT);
        let (node_index, latency) = match lookaheads.get(recipient) {
            Some(lookahead) => (recipient as u32, lookahead + lookaheads[event.node_index as usize]),
            None => (event.node_index, 0),
        };
        PendingEvent::new(event.time + latency + delay, draw("order", usize::MAX) as u64, node_index, event.kind)
    }

    #[test]
    fn each_node_gets_the_events_of_each_slot_in_the_order_of_a_binary_heap() {
        for seed in 0..24 {
            let min_lookahead = 500 << (seed % 16);
            let draw_excess = |node| derive_index(seed, "lookahead", &[node], 9 * min_lookahead as usize) as Nanos;
            let lookaheads: Vec<Nanos> = (0..NODE_COUNT as u64).map(|node| min_lookahead + draw_excess(node)).collect();
            let get_slot_end = |slot_count: Nanos| ProtocolTime::from_nanos(slot_count * (1_000_000 << (seed % 9)));
            let windows = lookaheads.iter().map(|&lookahead| Windows::new(lookahead, min_lookahead)).collect();
            let mut queue = EventQueue::new(windows, ProtocolTime::ZERO..get_slot_end(1));
            let mut heap = BinaryHeap::new();
            for order in (0..200).rev() {
                let event = PendingEvent::new(ProtocolTime::ZERO, order, order as u32 % 7, EventKind::Start);
                queue.push(event);
                heap.push(Reverse(event));
            }
            for slot_count in 1..=50 {
                let (mut events, mut expected) = (Vec::new(), Vec::new());
                while let Some(number) = queue.find_next_bucket() {
                    assert!(queue.load_bucket(number));
                    while let Some(event) = queue.current.pop_event(usize::MAX) {
                        events.push(event);
                        match derive_successor(seed, &lookaheads, event) {
                            successor if successor.node_index == event.node_index => queue.push_own(successor),
                            successor => queue.push(successor),
                        }
                    }
                }
                while let Some(&Reverse(event)) = heap.peek().filter(|event| event.0.time < get_slot_end(slot_count)) {
                    heap.pop();
                    expected.push(event);
                    heap.push(Reverse(derive_successor(seed, &lookaheads, event)));
                }
                events.sort_by_key(|event| event.node_index);
                expected.sort_by_key(|event| event.node_index);
                assert_eq!(events, expected, "seed {seed}, slot {slot_count}");
                queue.start_slot(get_slot_end(slot_count + 1));
            }
        }
    }
}
