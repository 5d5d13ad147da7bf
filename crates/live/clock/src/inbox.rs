//! The messages that wait for one node. The scheduler's lock is held during every call, so these rarely allocate.

use slotsim_types::ProtocolTime;
use std::collections::VecDeque;

/// An inbox that a burst has grown returns to this capacity once it is empty.
const RETAINED_CAPACITY: usize = 32;

/// Each message with its arrival, earliest first.
pub struct Inbox<M>(VecDeque<(ProtocolTime, M)>);

impl<M> Inbox<M> {
    pub fn new() -> Inbox<M> {
        Inbox(VecDeque::new())
    }

    pub fn insert_message(&mut self, arrival: ProtocolTime, message: M) {
        self.0.insert(self.0.partition_point(|&(other, _)| other <= arrival), (arrival, message));
    }

    pub fn iter_messages(&self) -> impl Iterator<Item = &M> {
        self.0.iter().map(|(_, message)| message)
    }

    /// Returns `ProtocolTime::MAX` if the inbox has no message with this `index`.
    pub fn get_arrival(&self, index: usize) -> ProtocolTime {
        self.0.get(index).map_or(ProtocolTime::MAX, |&(arrival, _)| arrival)
    }

    pub fn take_messages_before(&mut self, time: ProtocolTime) -> Vec<M> {
        let message_count = self.0.partition_point(|&(arrival, _)| arrival < time);
        let messages = self.0.drain(..message_count).map(|(_, message)| message).collect();
        if self.0.is_empty() {
            self.0.shrink_to(RETAINED_CAPACITY);
        }
        messages
    }
}
