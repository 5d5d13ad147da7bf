//! The messages that wait for one node. The scheduler's lock is held during every call, so these rarely allocate.

use crate::window::Impact;
use slotsim_types::{MessageClasses, ProtocolTime};
use std::collections::VecDeque;

struct QueuedMessage<M> {
    /// The arrival and the sequence number.
    key: (ProtocolTime, u64),
    message: M,
}

/// A lane that a burst has grown returns to this capacity once it is empty.
const RETAINED_CAPACITY: usize = 32;

const SILENT_LANE: usize = Impact::ALL.len();

pub struct Inbox<M> {
    /// One for each [`Impact`], and then [`SILENT_LANE`]. Each is sorted by key.
    lanes: [VecDeque<QueuedMessage<M>>; SILENT_LANE + 1],
    silent_classes: MessageClasses,
    message_count: u64,
}

impl<M> Inbox<M> {
    pub fn new() -> Inbox<M> {
        Inbox { lanes: Default::default(), silent_classes: MessageClasses::NONE, message_count: 0 }
    }

    pub fn insert_message(&mut self, arrival: ProtocolTime, impact: Impact, class: MessageClasses, message: M) {
        self.message_count += 1;
        let lane_index = if class.intersects(self.silent_classes) { SILENT_LANE } else { impact as usize };
        self.insert_in_lane(lane_index, QueuedMessage { key: (arrival, self.message_count), message });
    }

    fn insert_in_lane(&mut self, lane_index: usize, queued: QueuedMessage<M>) {
        let lane = &mut self.lanes[lane_index];
        lane.insert(lane.partition_point(|other| other.key < queued.key), queued);
    }

    /// If some class is no longer silent, every silent message becomes one of low impact, as all bulk data is.
    pub fn set_silent_classes(&mut self, classes: MessageClasses) {
        if std::mem::replace(&mut self.silent_classes, classes).union(classes) != classes {
            while let Some(queued) = self.lanes[SILENT_LANE].pop_front() {
                self.insert_in_lane(Impact::Low as usize, queued);
            }
        }
    }

    /// Returns [`ProtocolTime::MAX`] if there is no such message.
    pub fn get_first_arrival(&self, impact: Impact) -> ProtocolTime {
        self.get_lane_time(impact as usize)
    }

    pub fn get_first_silent_arrival(&self) -> ProtocolTime {
        self.get_lane_time(SILENT_LANE)
    }

    fn get_lane_time(&self, lane_index: usize) -> ProtocolTime {
        self.lanes[lane_index].front().map_or(ProtocolTime::MAX, |queued| queued.key.0)
    }

    /// Returns the messages by arrival, then in the order of their insertion.
    pub fn take_messages_before(&mut self, time: ProtocolTime) -> Vec<M> {
        let take_message = || {
            let lane = self.lanes.iter_mut().filter(|lane| !lane.is_empty()).min_by_key(|lane| lane[0].key)?;
            let queued = lane.pop_front_if(|queued| queued.key.0 < time)?;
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
    fn lanes_do_not_change_the_order() {
        let (mut inbox, none, shards) = (Inbox::new(), MessageClasses::NONE, MessageClasses::SHARDS);
        inbox.set_silent_classes(shards);
        let [high, low, _] = Impact::ALL;
        let inputs = [(7, low, shards), (9, high, none), (7, high, none), (2, low, none), (7, low, none)];
        for (index, (arrival, impact, class)) in inputs.into_iter().enumerate() {
            inbox.insert_message(ProtocolTime::from_nanos(arrival), impact, class, index);
        }
        assert_eq!([high, low].map(|impact| inbox.get_first_arrival(impact).as_nanos()), [7, 2]);
        assert_eq!(inbox.take_messages_before(ProtocolTime::from_nanos(9)), [3, 0, 2, 4]);
        assert_eq!(inbox.get_first_arrival(high).as_nanos(), 9);
    }
}
