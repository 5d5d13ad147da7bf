//! The times at which an uplink is reserved.

use slotsim_types::{Nanos, ProtocolTime};
use std::cell::Cell;

/// Disjoint intervals in order of time. A connection that waits for its window leaves gaps, which later messages fill.
#[derive(Clone, Debug, Default)]
pub(crate) struct Calendar {
    intervals: Vec<Interval>,
    /// The index of the interval after the latest result of [`Calendar::find_start`], where the next reservation mostly is.
    gap_index: Cell<usize>,
}

#[derive(Clone, Copy, Debug)]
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
        let index = self.find_index(ready_at);
        let current = self.intervals.get(index).filter(|interval| interval.start <= ready_at);
        self.gap_index.set(index + usize::from(current.is_some()));
        current.map_or(ready_at, |interval| interval.end)
    }

    /// Reserves the first `duration` of free time from `ready_at`, in as many gaps as that takes, and returns its end.
    #[inline(always)]
    pub fn reserve_time(&mut self, ready_at: ProtocolTime, duration: Nanos) -> ProtocolTime {
        let (index, end) = (self.gap_index.get().min(self.intervals.len()), ready_at + duration);
        let (earlier, later) = self.intervals.split_at_mut(index);
        if later.first().is_some_and(|next| next.start <= end) || earlier.last().is_some_and(|last| last.end > ready_at)
        {
            return self.reserve_any_gaps(ready_at, duration);
        }
        match earlier.last_mut() {
            Some(previous) if previous.end == ready_at => previous.end = end,
            _ => self.intervals.insert(index, Interval { start: ready_at, end }),
        }
        end
    }

    /// The general case of [`Calendar::reserve_time`].
    fn reserve_any_gaps(&mut self, ready_at: ProtocolTime, duration: Nanos) -> ProtocolTime {
        let first_index = self.find_index(ready_at - 1);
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
        match self.intervals[..] {
            // A sender with a backlog asks for the first interval, and one without for the end.
            [first, ..] if first.end > time => 0,
            [.., last] if last.end <= time => self.intervals.len(),
            _ => self.intervals.partition_point(|interval| interval.end <= time),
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
        for count in 1..=258 {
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
