//! The time-ordered queue of a node's messages, timers and completions.

use crate::wall::urgency::Urgency;
use slotsim_types::{Nanos, ProtocolTime};
use std::collections::BTreeMap;

/// Returns items by due time, then in the order of insertion, whatever their urgency.
pub struct TimeQueue<T> {
    /// Indexed by [`Urgency`], and keyed by due time and sequence number.
    lanes: [BTreeMap<(ProtocolTime, u64), T>; Urgency::ALL.len()],
    sequence: u64,
    slack: Nanos,
}

impl<T> TimeQueue<T> {
    pub fn new(slack: Nanos) -> TimeQueue<T> {
        TimeQueue { lanes: Default::default(), sequence: 0, slack }
    }

    pub fn push(&mut self, due: ProtocolTime, urgency: Urgency, item: T) {
        self.sequence += 1;
        self.lanes[urgency as usize].insert((due, self.sequence), item);
    }

    /// Removes the earliest item if `is_ready` accepts its due time and the item.
    pub fn pop_if(&mut self, is_ready: impl FnOnce(ProtocolTime, &T) -> bool) -> Option<(ProtocolTime, T)> {
        let entry = self.lanes.iter_mut().filter_map(BTreeMap::first_entry).min_by_key(|entry| *entry.key())?;
        let due = entry.key().0;
        is_ready(due, entry.get()).then(|| (due, entry.remove()))
    }

    /// Returns the latest time at which the event loop may wake.
    pub fn get_wake_time(&self) -> ProtocolTime {
        let get_due_time =
            |urgency: Urgency| self.lanes[urgency as usize].keys().next().map_or(ProtocolTime::MAX, |key| key.0);
        get_due_time(Urgency::Prompt).min(get_due_time(Urgency::Deferrable).saturating_add(self.slack))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slack_delays_wake_time_but_not_order() {
        let mut queue = TimeQueue::new(10);
        queue.push(ProtocolTime::from_nanos(5), Urgency::Deferrable, "chunk");
        assert_eq!(queue.get_wake_time(), ProtocolTime::from_nanos(15));
        queue.push(ProtocolTime::from_nanos(8), Urgency::Prompt, "deadline");
        queue.push(ProtocolTime::from_nanos(5), Urgency::Prompt, "proof");
        queue.push(ProtocolTime::from_nanos(9), Urgency::Deferrable, "late chunk");
        assert_eq!(queue.get_wake_time(), ProtocolTime::from_nanos(5));
        let items: Vec<_> = std::iter::from_fn(|| queue.pop_if(|due, _| due <= ProtocolTime::from_nanos(8))).collect();
        assert_eq!(
            items,
            [(5, "chunk"), (5, "proof"), (8, "deadline")].map(|(time, item)| (ProtocolTime::from_nanos(time), item))
        );
        assert_eq!(queue.get_wake_time(), ProtocolTime::from_nanos(19));
    }
}
