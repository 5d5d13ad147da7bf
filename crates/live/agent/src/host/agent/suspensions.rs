//! Finds the times at which the agent was suspended, from the gaps between the iterations of its event loop.

use std::mem;

use slotsim_types::{MILLISECOND, Nanos, SECOND};

use super::POLL_INTERVAL;

/// A longer gap is a suspension even without SIGCONT. A shorter one can be a scheduling delay.
const MIN_SUSPENSION_DURATION: Nanos = SECOND;
/// A gap of up to this length is the event loop's own wait.
const MAX_IDLE_GAP: Nanos = 2 * POLL_INTERVAL;
/// Another thread forwards SIGCONT, which can therefore arrive this long after the gap.
const MAX_SIGNAL_DELAY: Nanos = 500 * MILLISECOND;

#[derive(Default)]
pub struct SuspensionDetector {
    /// SIGCONT has arrived since the previous iteration.
    pub has_continued: bool,
    /// The time of the previous iteration.
    active_at: Option<Nanos>,
    /// The start and end of each gap to which a SIGCONT can still belong.
    recent_gaps: Vec<(Nanos, Nanos)>,
}

impl SuspensionDetector {
    /// Returns the start and end of a suspension, if the iteration at `now` finds one.
    pub fn record_iteration(&mut self, now: Option<Nanos>) -> Option<(Nanos, Nanos)> {
        let has_continued = mem::take(&mut self.has_continued);
        let (start, now) = mem::replace(&mut self.active_at, now).zip(now)?;
        // After a step back of the wall clock, the nodes wait until it shows `start` again.
        if start - now > MIN_SUSPENSION_DURATION {
            return Some((start, start));
        }
        self.recent_gaps.retain(|&(_, end)| now - end <= MAX_SIGNAL_DELAY);
        self.recent_gaps.extend((now - start > MAX_IDLE_GAP).then_some((start, now)));
        if has_continued {
            // A suspension that leaves no longer gap is in this wait or the previous one.
            let longest_gap = self.recent_gaps.drain(..).max_by_key(|&(start, end)| end - start);
            return longest_gap.or(Some((start - MAX_IDLE_GAP, now)));
        }
        (now - start > MIN_SUSPENSION_DURATION).then_some((start, now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All times are in milliseconds. SIGCONT arrives just before the iteration at `signal_time`.
    fn list_suspensions(iteration_times: &[Nanos], signal_time: Option<Nanos>) -> Vec<(Nanos, Nanos)> {
        let mut detector = SuspensionDetector::default();
        let suspensions = iteration_times.iter().filter_map(|&time| {
            detector.has_continued |= signal_time == Some(time);
            detector.record_iteration(Some(time * MILLISECOND))
        });
        suspensions.map(|(start, end)| (start / MILLISECOND, end / MILLISECOND)).collect()
    }

    #[test]
    fn gap_of_under_a_second_is_a_suspension_only_with_sigcont() {
        let times = [0, 20, 820, 870, 890, 1400, 1420];
        for signal_time in [820, 870, 890] {
            assert_eq!(list_suspensions(&times, Some(signal_time)), [(20, 820)], "SIGCONT at {signal_time} ms");
        }
        assert_eq!(list_suspensions(&times, Some(1420)), [(890, 1400)]);
        assert_eq!(list_suspensions(&times, None), []);
        assert_eq!(list_suspensions(&[0, 1300, 1320], None), [(0, 1300)]);
    }

    #[test]
    fn clock_step_back_of_over_a_second_is_a_suspension_at_the_time_before_it() {
        assert_eq!(list_suspensions(&[7980, 8000, 3020, 3040], None), [(8000, 8000)]);
        assert_eq!(list_suspensions(&[7980, 8000, 7990, 8010], None), []);
    }

    #[test]
    fn sigcont_without_a_long_gap_is_a_suspension_during_the_last_waits() {
        let times = [100, 120, 150, 151, 171];
        assert_eq!(list_suspensions(&times, Some(150)), [(80, 150)]);
        assert_eq!(list_suspensions(&times, Some(151)), [(110, 151)]);
        assert_eq!(list_suspensions(&times, None), []);
    }
}
