//! The messages that wait for one node. The scheduler's lock is held during every call, so these rarely allocate.

use crate::window::Impact;
use slotsim_types::{MAX_HELD_BYTES, MAX_HELD_INPUT_COUNT, Nanos};
use std::collections::VecDeque;

struct QueuedMessage<M> {
    /// The arrival and the sequence number.
    key: (Nanos, u64),
    hold_time: Nanos,
    byte_count: usize,
    message: M,
}

/// A lane that a burst has grown returns to this capacity once it is empty.
const RETAINED_CAPACITY: usize = 32;

pub struct Inbox<M> {
    /// Indexed by [`Impact`], and sorted by key. The hold times of a lane are then sorted too.
    lanes: [VecDeque<QueuedMessage<M>>; 2],
    message_count: u64,
    /// The size of the messages in `lanes`.
    byte_count: usize,
}

impl<M> Inbox<M> {
    pub fn new() -> Inbox<M> {
        Inbox { lanes: Default::default(), message_count: 0, byte_count: 0 }
    }

    pub fn insert_message(&mut self, arrival: Nanos, impact: Impact, tolerance: Nanos, message: M, byte_count: usize) {
        self.byte_count += byte_count;
        self.message_count += 1;
        let (lane, key) = (&mut self.lanes[impact as usize], (arrival, self.message_count));
        let index = lane.partition_point(|queued| queued.key < key);
        lane.insert(
            index,
            QueuedMessage { key, hold_time: impact.get_hold_time(arrival, tolerance), byte_count, message },
        );
    }

    pub fn get_first_arrival(&self) -> Option<Nanos> {
        self.lanes.iter().filter_map(VecDeque::front).map(|queued| queued.key.0).min()
    }

    pub fn get_hold_time(&self) -> Nanos {
        self.lanes.iter().filter_map(VecDeque::front).map(|queued| queued.hold_time).min().unwrap_or(Nanos::MAX)
    }

    /// Of the messages that arrive before `time`, removes those that follow [`MAX_HELD_INPUT_COUNT`] others or
    /// [`MAX_HELD_BYTES`].
    pub fn truncate_before(&mut self, time: Nanos) {
        let mut counts = self.lanes.each_ref().map(|lane| lane.partition_point(|queued| queued.key.0 < time));
        let later_messages = self.lanes.iter().zip(counts).flat_map(|(lane, count)| lane.range(count..));
        let later_bytes: usize = later_messages.map(|queued| queued.byte_count).sum();
        while let total_count @ 1.. = counts.iter().sum::<usize>() {
            let lanes = self.lanes.iter_mut().zip(&mut counts).filter(|(_, count)| **count > 0);
            let (lane, count) = lanes.max_by_key(|(lane, count)| lane[**count - 1].key).expect("a count is positive");
            *count -= 1;
            let remaining_bytes = self.byte_count - lane[*count].byte_count;
            if total_count <= MAX_HELD_INPUT_COUNT && remaining_bytes - later_bytes < MAX_HELD_BYTES {
                return;
            }
            lane.remove(*count);
            self.byte_count = remaining_bytes;
        }
    }

    /// Returns the messages by arrival, then in the order of their insertion.
    pub fn take_messages_before(&mut self, time: Nanos) -> Vec<M> {
        let take_message = || {
            let lane = self.lanes.iter_mut().filter(|lane| !lane.is_empty()).min_by_key(|lane| lane[0].key)?;
            let queued = lane.pop_front_if(|queued| queued.key.0 < time)?;
            self.byte_count -= queued.byte_count;
            if lane.is_empty() {
                lane.shrink_to(RETAINED_CAPACITY);
            }
            Some(queued.message)
        };
        std::iter::from_fn(take_message).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn impact_changes_the_hold_time_but_not_the_order() {
        let mut inbox = Inbox::new();
        let inputs = [(7, Impact::Low), (9, Impact::High), (7, Impact::High), (2, Impact::Low), (7, Impact::Low)];
        for (index, (arrival, impact)) in inputs.into_iter().enumerate() {
            inbox.insert_message(arrival, impact, 100, index, 0);
        }
        assert_eq!((inbox.get_first_arrival(), inbox.get_hold_time()), (Some(2), 7));
        assert_eq!(inbox.take_messages_before(9), [3, 0, 2, 4]);
        assert_eq!((inbox.get_first_arrival(), inbox.get_hold_time()), (Some(9), 9));
    }
}
