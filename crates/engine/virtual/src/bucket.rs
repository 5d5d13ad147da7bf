//! The events of the windows that have one midpoint, sorted into a *visit* for each node.
//!
//! The nodes' states do not fit in the cache together, and a visit loads one only once (`journal/virtual-engine-windows.md`).

use crate::event::PendingEvent;
use slotsim_types::StateParts;

/// A longer visit is not left to the insertion sort.
const MAX_INSERTION_SORT_LENGTH: u32 = 24;

#[derive(Clone, Copy)]
pub struct Visit {
    pub node_index: u32,
    /// The visit has the events at `start_index..end_index`.
    start_index: u32,
    pub end_index: u32,
    /// The union of those of its events.
    pub state_parts: StateParts,
}

#[derive(Clone, Copy, Default)]
struct NodeCounter {
    /// A count of events, and then the index of the next one.
    value: u32,
    state_parts: StateParts,
}

pub struct SortedBucket {
    /// Sorted by node index, and so mostly by the node's address, and then in each node's order.
    events: Vec<PendingEvent>,
    /// The events before this index have been popped.
    next_index: usize,
    visits: Vec<Visit>,
    /// Indexed by node, and zero between calls.
    node_counters: Vec<NodeCounter>,
    /// A bit for each node that has an event, and zero between calls.
    node_words: Vec<u64>,
}

impl SortedBucket {
    pub fn new(node_count: usize) -> SortedBucket {
        SortedBucket {
            events: Vec::new(),
            next_index: 0,
            visits: Vec::new(),
            node_counters: vec![NodeCounter::default(); node_count],
            node_words: vec![0; node_count.div_ceil(64)],
        }
    }

    /// Replaces the contents with `events`. A counting sort groups them by node.
    pub fn replace_events(&mut self, events: &[PendingEvent]) {
        let (node_counters, node_words) = (&mut self.node_counters[..], &mut self.node_words[..]);
        for event in events {
            let counter = &mut node_counters[event.node_index as usize];
            counter.value += 1;
            counter.state_parts |= event.state_parts;
            node_words[event.node_index as usize / 64] |= 1 << (event.node_index % 64);
        }
        self.visits.clear();
        let (mut end_index, mut max_length) = (0, 0);
        for (word, word_index) in node_words.iter_mut().zip(0..) {
            let mut word = std::mem::take(word);
            while word != 0 {
                let node_index = 64 * word_index + word.trailing_zeros();
                let counter = &mut node_counters[node_index as usize];
                max_length = max_length.max(counter.value);
                let start_index = end_index;
                end_index += std::mem::replace(&mut counter.value, end_index);
                self.visits.push(Visit { node_index, start_index, end_index, state_parts: counter.state_parts });
                word &= word - 1;
            }
        }
        self.events.resize(events.len(), events[0]);
        let sorted_events = &mut self.events[..];
        for event in events {
            let index = &mut node_counters[event.node_index as usize].value;
            sorted_events[*index as usize] = *event;
            *index += 1;
        }
        self.visits.iter().for_each(|visit| node_counters[visit.node_index as usize] = NodeCounter::default());
        self.next_index = 0;
        if max_length > MAX_INSERTION_SORT_LENGTH {
            self.sort_long_visits();
        }
        sort_by_insertion(&mut self.events);
    }

    fn sort_long_visits(&mut self) {
        for &Visit { start_index, end_index, .. } in &self.visits {
            if end_index - start_index > MAX_INSERTION_SORT_LENGTH {
                self.events[start_index as usize..end_index as usize].sort_unstable_by_key(PendingEvent::get_rank);
            }
        }
    }

    #[inline(always)]
    pub fn get_visits(&self) -> &[Visit] {
        &self.visits
    }

    /// Returns the events of the consecutive `visits`, which have not started.
    #[inline(always)]
    pub fn get_events(&self, visits: &[Visit]) -> &[PendingEvent] {
        let (Some(first), Some(last)) = (visits.first(), visits.last()) else { return &[] };
        &self.events[first.start_index as usize..last.end_index as usize]
    }

    /// Removes and returns the next event if its index is below `end_index`.
    #[inline(always)]
    pub fn pop_event(&mut self, end_index: usize) -> Option<PendingEvent> {
        let event = *self.events.get(self.next_index).filter(|_| self.next_index < end_index)?;
        self.next_index += 1;
        Some(event)
    }

    /// Adds an event of the node whose event was popped last. It takes the index of a popped event if there is one, and
    /// otherwise moves the later events beyond their visits' `end_index`.
    #[inline(always)]
    pub fn push_event(&mut self, event: PendingEvent) {
        if self.next_index == 0 {
            self.events.insert(0, event);
        } else {
            self.next_index -= 1;
        }
        let mut index = self.next_index;
        while let Some(&next) = self.events.get(index + 1).filter(|next| next.precedes(&event)) {
            self.events[index] = next;
            index += 1;
        }
        self.events[index] = event;
    }
}

/// Sorts each run of one node's events. One loop over all runs mispredicts fewer branches than a loop for each.
fn sort_by_insertion(events: &mut [PendingEvent]) {
    for mut index in 1..events.len() {
        if events[index].precedes(&events[index - 1]) {
            let event = events[index];
            while index > 0 && event.precedes(&events[index - 1]) {
                events[index] = events[index - 1];
                index -= 1;
            }
            events[index] = event;
        }
    }
}
