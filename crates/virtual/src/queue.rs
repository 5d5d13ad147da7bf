//! The event queue of one partition: a two-level timing wheel of small keys.

use slotsim_types::Nanos;
use std::{cmp::Reverse, collections::BinaryHeap};

/// A fine bucket spans 2^15 ns = 33 us, a coarse bucket 8.4 ms, and the coarse wheel 2.1 s.
const FINE_SHIFT: u32 = 15;
const COARSE_SHIFT: u32 = FINE_SHIFT + BUCKET_COUNT.ilog2();
const BUCKET_COUNT: usize = 256;

/// A fine bucket with at least `MIN_DISTRIBUTED_KEY_COUNT` keys is distributed into `BIN_COUNT` bins and then sorted by
/// insertion, unless a bin has more than `MAX_BIN_LENGTH` keys.
const MIN_DISTRIBUTED_KEY_COUNT: usize = 24;
const BIN_COUNT: usize = 256;
const MAX_BIN_LENGTH: u32 = 32;

/// The queue sorts further buckets until it has this many keys in order, so that their events can be prefetched.
const MIN_SORTED_KEY_COUNT: usize = 32;

/// It stops this far ahead of the lowest key, because a push among the sorted keys moves the later ones.
const MAX_SORTED_DURATION: Nanos = 6 << FINE_SHIFT;

/// Orders events by `time`, then by `order`, which is unique and does not depend on the partitioning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventKey {
    pub time: Nanos,
    pub order: u64,
    /// The index of the node in its partition.
    pub node_index: u32,
    /// The index of the event in the partition's slab.
    pub event_index: u32,
}

impl EventKey {
    /// Returns `(time, order)` as one integer, which compares without branches.
    #[inline(always)]
    fn get_rank(&self) -> i128 {
        i128::from(self.time) << 64 | i128::from(self.order)
    }
}

/// A ring of unsorted buckets, addressed by absolute bucket number.
struct Wheel {
    buckets: Box<[Vec<EventKey>; BUCKET_COUNT]>,
    occupancy: [u64; BUCKET_COUNT / 64],
    /// The allocations of emptied buckets. The latest is reused first, while it is still in the cache.
    spare_buckets: Vec<Vec<EventKey>>,
}

impl Wheel {
    fn new() -> Wheel {
        Wheel {
            buckets: Box::new([const { Vec::new() }; BUCKET_COUNT]),
            occupancy: [0; BUCKET_COUNT / 64],
            spare_buckets: Vec::new(),
        }
    }

    #[inline]
    fn push(&mut self, number: i64, key: EventKey) {
        let index = number as usize % BUCKET_COUNT;
        let bucket = &mut self.buckets[index];
        if bucket.is_empty() {
            *bucket = self.spare_buckets.pop().unwrap_or_default();
            self.occupancy[index / 64] |= 1 << (index % 64);
        }
        bucket.push(key);
        slotsim_types::prefetch_line(bucket.as_ptr().wrapping_add(bucket.len() + 2));
    }

    /// Returns the first number at or above `first_number` whose bucket is occupied.
    #[inline]
    fn find_occupied(&self, first_number: i64) -> Option<i64> {
        let mut number = first_number;
        for _ in 0..=self.occupancy.len() {
            let index = number as usize % BUCKET_COUNT;
            let word = self.occupancy[index / 64] >> (index % 64);
            if word != 0 {
                return Some(number + i64::from(word.trailing_zeros()));
            }
            number = (number | 63) + 1;
        }
        None
    }

    /// Moves the keys of bucket `number` to the end of `keys`.
    #[inline]
    fn take_bucket(&mut self, number: i64, keys: &mut Vec<EventKey>) {
        let index = number as usize % BUCKET_COUNT;
        if !self.buckets[index].is_empty() {
            keys.append(&mut self.buckets[index]);
            self.spare_buckets.push(std::mem::take(&mut self.buckets[index]));
        }
        self.occupancy[index / 64] &= !(1 << (index % 64));
    }
}

/// A priority queue for keys that are mostly pushed shortly ahead of the last key popped.
pub struct EventQueue {
    /// The keys of all fine buckets up to `fine_number`, in increasing order. The first `popped_count` are removed.
    current: Vec<EventKey>,
    popped_count: usize,
    fine_number: i64,
    /// Keys less than `BUCKET_COUNT` fine buckets ahead of `fine_number`.
    fine: Wheel,
    /// Later keys, less than `BUCKET_COUNT` coarse buckets ahead.
    coarse: Wheel,
    overflow: BinaryHeap<Reverse<EventKey>>,
    /// The lowest time in `coarse` and `overflow`.
    distant_time: Nanos,
    scratch: Vec<EventKey>,
}

impl EventQueue {
    pub fn new(start_time: Nanos) -> EventQueue {
        EventQueue {
            current: Vec::new(),
            popped_count: 0,
            fine_number: start_time >> FINE_SHIFT,
            fine: Wheel::new(),
            coarse: Wheel::new(),
            overflow: BinaryHeap::new(),
            distant_time: Nanos::MAX,
            scratch: Vec::new(),
        }
    }

    #[inline(always)]
    pub fn push(&mut self, key: EventKey) {
        let number = key.time >> FINE_SHIFT;
        if (1..BUCKET_COUNT as i64).contains(&(number - self.fine_number)) {
            self.fine.push(number, key)
        } else {
            self.push_outside_fine_wheel(key.time, key.order, key.node_index, key.event_index)
        }
    }

    /// Takes the fields, so that the caller's key stays in registers. Copying it from the stack stalls on the stores.
    #[inline(never)]
    fn push_outside_fine_wheel(&mut self, time: Nanos, order: u64, node_index: u32, event_index: u32) {
        let key = EventKey { time, order, node_index, event_index };
        if key.time >> FINE_SHIFT <= self.fine_number {
            let index = self.peek_keys().partition_point(|other| other.get_rank() < key.get_rank());
            self.current.insert(self.popped_count + index, key);
        } else {
            self.distant_time = self.distant_time.min(key.time);
            if (key.time >> COARSE_SHIFT) - self.get_coarse_number() < BUCKET_COUNT as i64 {
                self.coarse.push(key.time >> COARSE_SHIFT, key);
            } else {
                self.overflow.push(Reverse(key));
            }
        }
    }

    /// Removes and returns the lowest key if its time is below `horizon`.
    #[inline]
    pub fn pop_before(&mut self, horizon: Nanos) -> Option<EventKey> {
        while self.current.len() - self.popped_count < MIN_SORTED_KEY_COUNT
            && let Some(number) = self.find_next_bucket(horizon)
        {
            self.sort_bucket(number);
        }
        let key = *self.current.get(self.popped_count).filter(|key| key.time < horizon)?;
        self.popped_count += 1;
        Some(key)
    }

    /// Returns keys that are likely to be popped next, in that order.
    #[inline]
    pub fn peek_keys(&self) -> &[EventKey] {
        &self.current[self.popped_count..]
    }

    /// Returns the lowest time in the queue, or `Nanos::MAX` if it is empty.
    pub fn get_next_time(&self) -> Nanos {
        if let Some(key) = self.peek_keys().first() {
            return key.time;
        }
        let fine_keys = self.fine.find_occupied(self.fine_number + 1).into_iter();
        let fine_keys = fine_keys.flat_map(|number| &self.fine.buckets[number as usize % BUCKET_COUNT]);
        fine_keys.fold(self.distant_time, |time, key| time.min(key.time))
    }

    #[inline]
    fn get_coarse_number(&self) -> i64 {
        self.fine_number >> (COARSE_SHIFT - FINE_SHIFT)
    }

    /// Returns the next occupied fine bucket, unless it starts at or after `horizon` or too far after the lowest key.
    #[inline]
    fn find_next_bucket(&self, horizon: Nanos) -> Option<i64> {
        let limit =
            self.peek_keys().first().map_or(horizon, |key| horizon.min(key.time.saturating_add(MAX_SORTED_DURATION)));
        if (self.fine_number + 1) << FINE_SHIFT >= limit {
            return None;
        }
        let distant_number = if self.distant_time == Nanos::MAX { i64::MAX } else { self.distant_time >> FINE_SHIFT };
        let number = self.fine.find_occupied(self.fine_number + 1).unwrap_or(i64::MAX).min(distant_number);
        (number <= (limit - 1) >> FINE_SHIFT).then_some(number)
    }

    /// Appends the keys of the next occupied fine bucket, `number`, to `current`.
    fn sort_bucket(&mut self, number: i64) {
        if self.popped_count >= 4 * MIN_SORTED_KEY_COUNT {
            self.current.drain(..std::mem::take(&mut self.popped_count));
        }
        let start = self.current.len();
        self.fine_number = number;
        self.fine.take_bucket(number, &mut self.current);
        if number == self.distant_time >> FINE_SHIFT {
            self.cascade();
        }
        sort_keys(&mut self.current[start..], &mut self.scratch);
    }

    /// Moves the distant keys of the current coarse bucket to the fine wheel.
    fn cascade(&mut self) {
        let coarse_number = self.get_coarse_number();
        let mut keys = std::mem::take(&mut self.scratch);
        self.coarse.take_bucket(coarse_number, &mut keys);
        while let Some(&Reverse(key)) = self.overflow.peek().filter(|key| key.0.time >> COARSE_SHIFT == coarse_number) {
            self.overflow.pop();
            keys.push(key);
        }
        for key in keys.drain(..) {
            match key.time >> FINE_SHIFT {
                number if number == self.fine_number => self.current.push(key),
                number => self.fine.push(number, key),
            }
        }
        self.scratch = keys;
        let coarse_keys = self.coarse.find_occupied(coarse_number + 1).into_iter();
        let coarse_keys = coarse_keys.flat_map(|number| &self.coarse.buckets[number as usize % BUCKET_COUNT]);
        let overflow_time = self.overflow.peek().map_or(Nanos::MAX, |key| key.0.time);
        self.distant_time = coarse_keys.fold(overflow_time, |time, key| time.min(key.time));
    }
}

/// Sorts the keys of one fine bucket. Many keys are first distributed by time, which takes linear time.
fn sort_keys(keys: &mut [EventKey], scratch: &mut Vec<EventKey>) {
    if keys.len() >= MIN_DISTRIBUTED_KEY_COUNT {
        let get_bin = |key: &EventKey| (key.time >> (FINE_SHIFT - BIN_COUNT.ilog2())) as usize % BIN_COUNT;
        let (mut offsets, mut total, mut max_bin_length) = ([0u32; BIN_COUNT], 0, 0);
        keys.iter().for_each(|key| offsets[get_bin(key)] += 1);
        for offset in &mut offsets {
            max_bin_length = max_bin_length.max(*offset);
            total += std::mem::replace(offset, total);
        }
        if max_bin_length > MAX_BIN_LENGTH {
            return keys.sort_unstable_by_key(EventKey::get_rank);
        }
        scratch.extend_from_slice(keys);
        for key in scratch.drain(..) {
            let offset = &mut offsets[get_bin(&key)];
            keys[*offset as usize] = key;
            *offset += 1;
        }
    }
    for end in 1..keys.len() {
        let (key, mut index) = (keys[end], end);
        while index > 0 && keys[index - 1].get_rank() > key.get_rank() {
            keys[index] = keys[index - 1];
            index -= 1;
        }
        keys[index] = key;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{SECOND, derive_index};

    #[test]
    fn sorts_long_buckets_with_spread_and_with_equal_times() {
        for time_count in [1, 300, 4 << FINE_SHIFT] {
            let create_key = |order| {
                let time = SECOND + derive_index(1, "time", &[order], time_count) as Nanos;
                EventKey { time, order, node_index: 0, event_index: 0 }
            };
            let (mut queue, mut expected) = (EventQueue::new(0), Vec::from_iter((0..3000).map(create_key)));
            expected.iter().for_each(|&key| queue.push(key));
            expected.sort();
            assert!(std::iter::from_fn(|| queue.pop_before(2 * SECOND)).eq(expected), "{time_count} times");
        }
    }

    #[test]
    fn pops_the_same_keys_as_a_binary_heap() {
        for seed in 0..20 {
            let mut now = -SECOND;
            let (mut queue, mut reference) = (EventQueue::new(now), BinaryHeap::new());
            for step in 0..20_000 {
                let draw = |stream, bound| derive_index(seed, stream, &[step], bound);
                let delay = draw("delay", 1 << draw("magnitude", 35)) as Nanos;
                if draw("operation", 5) < 2 {
                    let key = EventKey { time: now + delay, order: step ^ 0x5555, node_index: 0, event_index: 0 };
                    queue.push(key);
                    reference.push(Reverse(key));
                } else {
                    let horizon = now + delay;
                    let expected = reference.peek().map(|key| key.0).filter(|key| key.time < horizon);
                    assert_eq!(queue.pop_before(horizon), expected, "seed {seed}, step {step}");
                    now = expected.map_or(horizon, |_| reference.pop().unwrap().0.time);
                }
                assert_eq!(queue.get_next_time(), reference.peek().map_or(Nanos::MAX, |key| key.0.time));
            }
        }
    }
}
