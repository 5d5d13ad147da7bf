//! The times at which an uplink is reserved.

use slotsim_state::Saveable;
use slotsim_types::{Nanos, ProtocolTime, prefetch_line};
use std::cell::Cell;

/// Up to `MAX_SCANNED_COUNT` intervals are searched in two scans: of the last one in each block, and of one block.
const MAX_SCANNED_COUNT: usize = 256;
const BLOCK_LENGTH: usize = 8;

/// Disjoint intervals in order of time. A connection that waits for its window leaves gaps, which later messages fill.
#[derive(Clone, Debug, Default, Saveable)]
pub(crate) struct Calendar {
    intervals: Vec<Interval>,
    /// The index that [`Calendar::find_start`] found last, which the next reservation mostly needs.
    #[saveable(cache)]
    found_index: Cell<usize>,
}

#[derive(Clone, Copy, Debug, Saveable)]
struct Interval {
    start: ProtocolTime,
    end: ProtocolTime,
}

impl Calendar {
    /// Returns whether any time after `now` is reserved.
    #[inline]
    pub fn is_active(&self, now: ProtocolTime) -> bool {
        self.intervals.last().is_some_and(|interval| interval.end > now)
    }

    /// Starts loading the first and the last interval.
    #[inline]
    pub fn prefetch_intervals(&self) {
        self.intervals.first().into_iter().chain(self.intervals.last()).for_each(|interval| prefetch_line(interval));
    }

    /// Forgets the intervals that end by `now`.
    #[inline]
    pub fn remove_expired(&mut self, now: ProtocolTime) {
        if self.intervals.first().is_some_and(|interval| interval.end <= now) {
            self.intervals.drain(..self.find_index(now));
        }
    }

    /// Replaces the reservations with those of `source`, and keeps the allocation.
    pub fn copy_from(&mut self, source: &Calendar) {
        self.intervals.clone_from(&source.intervals);
    }

    /// Returns the first free time at or after `ready_at`.
    #[inline]
    pub fn find_start(&self, ready_at: ProtocolTime) -> ProtocolTime {
        self.found_index.set(self.find_index(ready_at));
        let interval = self.intervals.get(self.found_index.get());
        interval.filter(|interval| interval.start <= ready_at).map_or(ready_at, |interval| interval.end)
    }

    /// Reserves the first `duration` of free time from `ready_at`, in as many gaps as that takes, and returns its end.
    #[inline]
    pub fn reserve_time(&mut self, ready_at: ProtocolTime, duration: Nanos) -> ProtocolTime {
        let first_index = match self.intervals.split_at_checked(self.found_index.get()) {
            Some(([.., previous], [next, ..])) if previous.end < ready_at && ready_at <= next.end => {
                self.found_index.get()
            }
            _ => self.find_index(ready_at - 1),
        };
        let (mut merged, mut end_index) = (Interval { start: ready_at, end: ready_at + duration }, first_index);
        let mut finish = merged.end;
        while let Some(next) = self.intervals.get(end_index).filter(|next| next.start <= merged.end) {
            let is_interrupted = next.start < finish;
            merged.start = merged.start.min(next.start);
            merged.end += next.end - next.start.max(ready_at);
            if is_interrupted {
                finish = merged.end;
            }
            end_index += 1;
        }
        if end_index == first_index {
            self.intervals.insert(first_index, merged);
        } else {
            self.intervals[first_index] = merged;
            if end_index > first_index + 1 {
                self.intervals.drain(first_index + 1..end_index);
            }
        }
        finish
    }

    /// Returns the index of the first interval that ends after `time`.
    #[inline]
    fn find_index(&self, time: ProtocolTime) -> usize {
        let is_earlier = |interval: &&Interval| interval.end <= time;
        match self.intervals[..] {
            // A sender with a backlog asks for the first interval, and one without for the end.
            [first, ..] if first.end > time => 0,
            [.., last] if last.end <= time => self.intervals.len(),
            _ if self.intervals.len() > MAX_SCANNED_COUNT => self.intervals.partition_point(|it| is_earlier(&it)),
            // Unlike those of a binary search, these loads do not wait for each other.
            _ => {
                let block_ends = self.intervals.as_chunks::<BLOCK_LENGTH>().0.iter().map(|[.., last]| last);
                let start = BLOCK_LENGTH * block_ends.filter(is_earlier).count();
                start + self.intervals[start..].iter().take(BLOCK_LENGTH - 1).filter(is_earlier).count()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::derive_index;

    #[test]
    fn finds_each_interval_of_short_and_long_calendars() {
        let mut calendar = Calendar::default();
        for count in 1..=MAX_SCANNED_COUNT as Nanos + 2 {
            calendar.reserve_time(ProtocolTime::from_nanos(2 * count - 2), 1);
            assert!(
                (0..2 * count)
                    .all(|time| calendar.find_start(ProtocolTime::from_nanos(time))
                        == ProtocolTime::from_nanos(time | 1)),
                "{count} intervals"
            );
        }
    }

    #[test]
    fn reservations_equal_those_of_a_bitmap() {
        for seed in 0..200 {
            let (mut calendar, mut is_reserved) = (Calendar::default(), [false; 512]);
            for counter in 0..30 {
                let ready_at = derive_index(seed, "ready", &[counter], 200);
                let duration = 1 + derive_index(seed, "duration", &[counter], 10);
                let free_times: Vec<usize> =
                    (ready_at..512).filter(|&time| !is_reserved[time]).take(duration).collect();
                free_times.iter().for_each(|&time| is_reserved[time] = true);
                assert_eq!(
                    calendar.find_start(ProtocolTime::from_nanos(ready_at as Nanos)),
                    ProtocolTime::from_nanos(free_times[0] as Nanos),
                    "seed {seed}"
                );
                let finish = calendar.reserve_time(ProtocolTime::from_nanos(ready_at as Nanos), duration as Nanos);
                assert_eq!(finish, ProtocolTime::from_nanos(free_times[duration - 1] as Nanos + 1), "seed {seed}");
            }
        }
    }
}
