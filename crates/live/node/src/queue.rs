//! The time-ordered queue of a node's messages, timers and completions.

use crate::urgency::Urgency;
use slotsim_types::Nanos;
use std::collections::BTreeMap;

/// Returns items by due time, then in the order of insertion, whatever their urgency.
pub struct TimeQueue<T> {
    /// Indexed by [`Urgency`], and keyed by due time and sequence number.
    lanes: [BTreeMap<(Nanos, u64), T>; Urgency::ALL.len()],
    sequence: u64,
    slack: Nanos,
}

impl<T> TimeQueue<T> {
    pub fn new(slack: Nanos) -> TimeQueue<T> {
        TimeQueue { lanes: Default::default(), sequence: 0, slack }
    }

    pub fn push(&mut self, due: Nanos, urgency: Urgency, item: T) {
        self.sequence += 1;
        self.lanes[urgency as usize].insert((due, self.sequence), item);
    }

    /// Removes the earliest item if `is_ready` accepts its due time and the item.
    pub fn pop_if(&mut self, is_ready: impl FnOnce(Nanos, &T) -> bool) -> Option<(Nanos, T)> {
        let entry = self.lanes.iter_mut().filter_map(BTreeMap::first_entry).min_by_key(|entry| *entry.key())?;
        let due = entry.key().0;
        is_ready(due, entry.get()).then(|| (due, entry.remove()))
    }

    /// Returns the earliest item with its due time.
    pub fn peek(&self) -> Option<(Nanos, &T)> {
        let entries = self.lanes.iter().filter_map(BTreeMap::first_key_value);
        entries.min_by_key(|&(key, _)| key).map(|(key, item)| (key.0, item))
    }

    /// Returns the minimum of `get_time` over the earliest due time of each urgency.
    fn find_min_time(&self, get_time: impl Fn(Urgency, Nanos) -> Nanos) -> Nanos {
        let get_lane_time = |urgency| Some(get_time(urgency, self.lanes[urgency as usize].keys().next()?.0));
        Urgency::ALL.into_iter().filter_map(get_lane_time).min().unwrap_or(Nanos::MAX)
    }

    pub fn get_next_time(&self) -> Nanos {
        self.find_min_time(|_, due| due)
    }

    /// Returns the earliest due time. A passive item counts only if `is_active` selects it.
    pub fn get_active_time(&self, is_active: impl Fn(&T) -> bool) -> Nanos {
        let selected_entry = self.lanes[Urgency::Passive as usize].iter().find(|(_, item)| is_active(item));
        let selected_time = selected_entry.map_or(Nanos::MAX, |(key, _)| key.0);
        self.find_min_time(|urgency, due| if urgency == Urgency::Passive { selected_time } else { due })
    }

    pub fn get_hold_time(&self, tolerance: Nanos) -> Nanos {
        self.find_min_time(|urgency, due| urgency.get_impact().get_hold_time(due, tolerance))
    }

    /// Returns the latest time at which the event loop may wake.
    pub fn get_wake_time(&self) -> Nanos {
        self.find_min_time(|urgency, due| {
            due.saturating_add(if urgency == Urgency::Deferrable { self.slack } else { 0 })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slack_delays_wake_time_but_not_order() {
        let mut queue = TimeQueue::new(10);
        queue.push(5, Urgency::Deferrable, "chunk");
        assert_eq!(queue.get_wake_time(), 15);
        queue.push(8, Urgency::Passive, "deadline");
        queue.push(5, Urgency::Prompt, "proof");
        queue.push(9, Urgency::Deferrable, "late chunk");
        assert_eq!(queue.get_wake_time(), 5);
        let items: Vec<_> = std::iter::from_fn(|| queue.pop_if(|due, _| due <= 8)).collect();
        assert_eq!(items, [(5, "chunk"), (5, "proof"), (8, "deadline")]);
        assert_eq!(queue.get_wake_time(), 19);
    }
}
