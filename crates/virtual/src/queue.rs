//! The event queue of one worker, which returns a node's events of one window together.
//!
//! Each node divides time into *windows* that are no longer than its lowest latency. No message that is sent during one
//! of its windows arrives in it, so the node can handle that window's events at its start, in one *visit*. The nodes'
//! states do not fit in the cache together, and a visit loads one only once (`journal/decisions/virtual-engine-windows.md`).

use crate::wheel::{BUCKET_COUNT, Wheel};
use slotsim_types::{Nanos, ProtocolTime};
use std::{cmp::Reverse, collections::BinaryHeap, ops::Range};

/// A coarse bucket spans all fine buckets.
const COARSE_SHIFT: u32 = BUCKET_COUNT.ilog2();

/// The length of a window: a power of two of nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WindowLength {
    shift: u8,
}

impl WindowLength {
    /// Returns the longest length that does not exceed the positive `latency`.
    pub fn from_latency(latency: Nanos) -> WindowLength {
        WindowLength { shift: latency.ilog2() as u8 }
    }

    /// Returns the start of the window that contains `time`.
    #[inline(always)]
    pub fn get_start(self, time: ProtocolTime) -> ProtocolTime {
        ProtocolTime::from_nanos(time.as_nanos() >> self.shift << self.shift)
    }

    pub fn get_end(self, time: ProtocolTime) -> ProtocolTime {
        self.get_start(time).saturating_add(1 << self.shift)
    }
}

/// Orders the events of one node by `time`, then by `order`, which is unique and does not depend on the placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventKey {
    pub time: ProtocolTime,
    pub order: u64,
    /// The index of the node in its worker.
    pub node_index: u32,
    /// The index of the event in the worker's slab.
    pub event_index: u32,
}

impl EventKey {
    /// Returns `(time, order)` as one integer, which compares without branches.
    #[inline(always)]
    fn get_rank(&self) -> i128 {
        i128::from(self.time.as_nanos()) << 64 | i128::from(self.order)
    }
}

/// A two-level timing wheel. A fine bucket is as long as the shortest window, and holds the windows that start with it.
pub struct EventQueue {
    /// Indexed by node.
    window_lengths: Vec<WindowLength>,
    bucket_shift: u8,
    /// Windows are cut at both ends of this interval.
    interval: Range<ProtocolTime>,
    /// Keys after `interval` whose windows started in it.
    postponed_keys: Vec<EventKey>,
    /// The keys that remain of the current visit, lowest last.
    visit_keys: Vec<EventKey>,
    /// The visits of fine bucket `fine_number`.
    visits: Visits,
    fine_number: i64,
    /// Keys less than `BUCKET_COUNT` fine buckets ahead of `fine_number`.
    fine: Wheel<EventKey>,
    /// Later keys, less than `BUCKET_COUNT` coarse buckets ahead.
    coarse: Wheel<EventKey>,
    /// The remaining keys, with the numbers of their fine buckets.
    overflow: BinaryHeap<Reverse<(i64, EventKey)>>,
    /// The lowest number of a fine bucket in `coarse` and `overflow`.
    distant_number: i64,
    scratch: Vec<EventKey>,
}

impl EventQueue {
    pub fn new(window_lengths: Vec<WindowLength>, interval: Range<ProtocolTime>) -> EventQueue {
        let bucket_shift = window_lengths.iter().min().expect("a worker has a node").shift;
        EventQueue {
            visits: Visits::new(window_lengths.len()),
            fine_number: (interval.start.as_nanos() >> bucket_shift) - 1,
            window_lengths,
            bucket_shift,
            interval,
            postponed_keys: Vec::new(),
            visit_keys: Vec::new(),
            fine: Wheel::new(),
            coarse: Wheel::new(),
            overflow: BinaryHeap::new(),
            distant_number: i64::MAX,
            scratch: Vec::new(),
        }
    }

    /// Starts the next interval, which lasts until `end_time`. Every key of the current one must have been popped.
    pub fn start_interval(&mut self, end_time: ProtocolTime) {
        self.interval = self.interval.end..end_time;
        self.fine_number = (self.interval.start.as_nanos() >> self.bucket_shift) - 1;
        std::mem::take(&mut self.postponed_keys).into_iter().for_each(|key| self.push(key));
    }

    #[inline(always)]
    pub fn get_interval_end(&self) -> ProtocolTime {
        self.interval.end
    }

    /// Adds `key`. Its window must not have started, unless it is that of the current visit or `key` is after the interval.
    #[inline(always)]
    pub fn push(&mut self, key: EventKey) {
        let number = self.get_bucket_number(&key);
        if (1..BUCKET_COUNT as i64).contains(&(number - self.fine_number)) {
            self.fine.push(number, key)
        } else {
            self.push_outside_fine_wheel(number, key.time, key.order, key.node_index, key.event_index)
        }
    }

    /// Takes the fields, so that the caller's key stays in registers. Copying it from the stack stalls on the stores.
    #[inline(never)]
    fn push_outside_fine_wheel(
        &mut self,
        number: i64,
        time: ProtocolTime,
        order: u64,
        node_index: u32,
        event_index: u32,
    ) {
        let key = EventKey { time, order, node_index, event_index };
        if number > self.fine_number {
            self.distant_number = self.distant_number.min(number);
            if (number >> COARSE_SHIFT) - (self.fine_number >> COARSE_SHIFT) < BUCKET_COUNT as i64 {
                self.coarse.push(number >> COARSE_SHIFT, key);
            } else {
                self.overflow.push(Reverse((number, key)));
            }
        } else if time >= self.interval.end {
            self.postponed_keys.push(key);
        } else {
            assert!(node_index == self.visits.get_current_node_index(), "the window of {time} ns has started");
            let later_index = self.visit_keys.iter().rposition(|other| other.get_rank() > key.get_rank());
            self.visit_keys.insert(later_index.map_or(0, |index| index + 1), key);
        }
    }

    /// Starts the next visit whose window starts before `horizon`, which must not exceed the end of the interval. Returns
    /// false if there is none.
    #[inline]
    pub fn start_visit(&mut self, horizon: ProtocolTime) -> bool {
        if self.visits.get_remaining_count() == 0 && !self.load_bucket(horizon) {
            return false;
        }
        match self.visits.pop_keys() {
            &[key] => self.visit_keys.push(key),
            keys => {
                self.visit_keys.extend(keys.iter().rev());
                self.visit_keys.sort_unstable_by_key(|key| Reverse(key.get_rank()));
            }
        }
        true
    }

    /// Removes and returns the lowest key of the current visit.
    #[inline]
    pub fn pop_key(&mut self) -> Option<EventKey> {
        if self.visit_keys.last()?.time >= self.interval.end {
            self.postponed_keys.append(&mut self.visit_keys);
        }
        self.visit_keys.pop()
    }

    /// Iterates over all keys in no particular order. No visit may remain.
    pub fn iter_keys(&self) -> impl Iterator<Item = &EventKey> {
        let overflow_keys = self.overflow.iter().map(|Reverse((_, key))| key);
        self.postponed_keys.iter().chain(self.fine.iter_keys()).chain(self.coarse.iter_keys()).chain(overflow_keys)
    }

    /// Returns the visits that follow the current one at once.
    #[inline]
    pub fn get_visits(&self) -> &Visits {
        &self.visits
    }

    /// Returns the start of the next window with a key, or `ProtocolTime::MAX`. No visit may remain.
    pub fn get_next_window_start(&self) -> ProtocolTime {
        ProtocolTime::from_nanos(self.find_next_bucket().saturating_mul(1 << self.bucket_shift))
    }

    #[inline(always)]
    fn get_bucket_number(&self, key: &EventKey) -> i64 {
        self.window_lengths[key.node_index as usize].get_start(key.time).max(self.interval.start).as_nanos()
            >> self.bucket_shift
    }

    fn find_next_bucket(&self) -> i64 {
        self.fine.find_occupied(self.fine_number + 1).unwrap_or(i64::MAX).min(self.distant_number)
    }

    /// Moves the next occupied fine bucket to `visits`. Returns false if it does not start before `horizon`.
    #[inline(never)]
    fn load_bucket(&mut self, horizon: ProtocolTime) -> bool {
        let number = self.find_next_bucket();
        if number > (horizon.as_nanos() - 1) >> self.bucket_shift {
            return false;
        }
        self.fine_number = number;
        if number == self.distant_number {
            self.cascade();
        }
        self.fine.take_bucket(number, &mut self.scratch);
        self.visits.replace_keys(&self.scratch);
        self.scratch.clear();
        true
    }

    /// Moves the distant keys of the current coarse bucket to the fine wheel.
    fn cascade(&mut self) {
        let coarse_number = self.fine_number >> COARSE_SHIFT;
        self.coarse.take_bucket(coarse_number, &mut self.scratch);
        for key in &self.scratch {
            self.fine.push(self.get_bucket_number(key), *key);
        }
        self.scratch.clear();
        while let Some(&Reverse((number, key))) = self.overflow.peek()
            && number >> COARSE_SHIFT == coarse_number
        {
            self.overflow.pop();
            self.fine.push(number, key);
        }
        let coarse_keys = self.coarse.find_occupied(coarse_number + 1).map_or(&[][..], |it| self.coarse.get_bucket(it));
        let overflow_number = self.overflow.peek().map_or(i64::MAX, |entry| entry.0.0);
        self.distant_number = coarse_keys.iter().map(|key| self.get_bucket_number(key)).fold(overflow_number, i64::min);
    }
}

/// The keys of one bucket, grouped by node. The nodes are in order of index, and so mostly of address.
pub struct Visits {
    keys: Vec<EventKey>,
    /// Visit `i` has the keys from `offsets[i]` to `offsets[i + 1]`.
    offsets: Vec<u32>,
    started_count: usize,
    /// Indexed by node, and zero between calls: a count or an offset, and a bit for each node that has a key.
    node_counters: Vec<u32>,
    node_words: Vec<u64>,
}

impl Visits {
    fn new(node_count: usize) -> Visits {
        let (node_counters, node_words) = (vec![0; node_count], vec![0; node_count.div_ceil(64)]);
        Visits { keys: Vec::new(), offsets: vec![0], started_count: 0, node_counters, node_words }
    }

    /// Groups `keys` with a counting sort.
    fn replace_keys(&mut self, keys: &[EventKey]) {
        for key in keys {
            self.node_counters[key.node_index as usize] += 1;
            self.node_words[key.node_index as usize / 64] |= 1 << (key.node_index % 64);
        }
        self.offsets.truncate(1);
        self.started_count = 0;
        let mut offset = 0;
        for (word_index, word) in self.node_words.iter_mut().enumerate() {
            while *word != 0 {
                offset += std::mem::replace(
                    &mut self.node_counters[64 * word_index + word.trailing_zeros() as usize],
                    offset,
                );
                self.offsets.push(offset);
                *word &= *word - 1;
            }
        }
        self.keys.resize(self.keys.len().max(keys.len()), keys[0]);
        for key in keys {
            let offset = &mut self.node_counters[key.node_index as usize];
            self.keys[*offset as usize] = *key;
            *offset += 1;
        }
        keys.iter().for_each(|key| self.node_counters[key.node_index as usize] = 0);
    }

    #[inline]
    pub fn get_started_count(&self) -> usize {
        self.started_count
    }

    #[inline]
    fn get_remaining_count(&self) -> usize {
        self.offsets.len() - 1 - self.started_count
    }

    /// Returns the keys of the visits at `indices`, as far as those exist.
    #[inline]
    pub fn get_keys(&self, indices: Range<usize>) -> &[EventKey] {
        let get_offset = |index: usize| self.offsets[index.min(self.offsets.len() - 1)] as usize;
        &self.keys[get_offset(indices.start)..get_offset(indices.end)]
    }

    #[inline]
    fn pop_keys(&mut self) -> &[EventKey] {
        self.started_count += 1;
        &self.keys[self.offsets[self.started_count - 1] as usize..self.offsets[self.started_count] as usize]
    }

    #[inline]
    fn get_current_node_index(&self) -> u32 {
        self.keys[self.offsets[self.started_count - 1] as usize].node_index
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::derive_index;

    const NODE_COUNT: usize = 70;

    /// Returns the event that `key` causes: one of its own node, or a message that takes at least the recipient's latency.
    fn derive_successor(seed: u64, latencies: &[Nanos], key: EventKey) -> EventKey {
        let draw = |stream, bound| derive_index(seed, stream, &[key.order], bound);
        let delay = draw("delay", 1 << draw("magnitude", 32)) as Nanos;
        let recipient = draw("recipient", 2 * NODE_COUNT);
        let (node_index, latency) = latencies.get(recipient).map_or((key.node_index, 0), |&it| (recipient as u32, it));
        EventKey { time: key.time + latency + delay, order: draw("order", usize::MAX) as u64, node_index, ..key }
    }

    #[test]
    fn each_node_gets_the_keys_of_each_interval_in_the_order_of_a_binary_heap() {
        for seed in 0..24 {
            let draw_latency = |node| (1000 << (seed % 16)) << derive_index(seed, "latency", &[node], 6);
            let latencies: Vec<Nanos> = (0..NODE_COUNT as u64).map(draw_latency).collect();
            let interval_length = 1_000_000 << (seed % 9);
            let lengths = latencies.iter().map(|&latency| WindowLength::from_latency(latency)).collect();
            let (mut queue, mut heap) = (
                EventQueue::new(lengths, ProtocolTime::ZERO..ProtocolTime::from_nanos(interval_length)),
                BinaryHeap::new(),
            );
            for order in 0..200 {
                let key = EventKey { time: ProtocolTime::ZERO, order, node_index: order as u32 % 7, event_index: 0 };
                queue.push(key);
                heap.push(Reverse(key));
            }
            for end_time in (1..=50).map(|count| count * interval_length) {
                let (mut keys, mut expected) = (Vec::new(), Vec::new());
                while queue.get_next_window_start() < ProtocolTime::from_nanos(end_time) {
                    let horizon = queue.get_next_window_start() + 1;
                    while queue.start_visit(horizon) {
                        while let Some(key) = queue.pop_key() {
                            keys.push(key);
                            queue.push(derive_successor(seed, &latencies, key));
                        }
                    }
                }
                while let Some(&Reverse(key)) =
                    heap.peek().filter(|key| key.0.time < ProtocolTime::from_nanos(end_time))
                {
                    heap.pop();
                    expected.push(key);
                    heap.push(Reverse(derive_successor(seed, &latencies, key)));
                }
                keys.sort_by_key(|key| key.node_index);
                expected.sort_by_key(|key| key.node_index);
                assert_eq!(keys, expected, "seed {seed}, until {end_time} ns");
                queue.start_interval(ProtocolTime::from_nanos(end_time + interval_length));
            }
        }
    }
}
