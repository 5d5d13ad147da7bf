//! Finds the steps of the wall clock from its offset against `CLOCK_MONOTONIC`, which no scheduling delay changes.

use std::ops::RangeInclusive;

use slotsim_types::Nanos;

/// A step counts if it exceeds the slot length divided by this. That is the host delay which distorts a slot, and eight
/// times the drift at which a host corrects its clock.
const MAX_STEP_DIVISOR: Nanos = 50;

#[derive(Default)]
pub struct ClockStepDetector {
    /// The previous reading, and the bounds of its offset.
    previous: Option<(Nanos, RangeInclusive<Nanos>)>,
}

impl ClockStepDetector {
    /// Takes the reading `now`, made within `monotonic_times`. Returns the start and end of the times that a step since the
    /// previous reading has changed. After a step back, the nodes wait until the clock shows the start again.
    pub fn record_reading(
        &mut self,
        now: Option<Nanos>,
        monotonic_times: RangeInclusive<Nanos>,
        slot_duration: Nanos,
    ) -> Option<(Nanos, Nanos)> {
        let reading = now.map(|now| (now, now - monotonic_times.end()..=now - monotonic_times.start()));
        let ((start, old_offsets), (now, offsets)) =
            std::mem::replace(&mut self.previous, reading.clone()).zip(reading)?;
        let min_step = (offsets.start() - old_offsets.end()).max(old_offsets.start() - offsets.end());
        (min_step > slot_duration / MAX_STEP_DIVISOR).then_some((start, start.max(now)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_in_either_direction_is_found_and_a_scheduling_delay_is_not() {
        for (now, monotonic_times, expected) in [
            (5520, 20..=20, Some((5000, 5520))),
            (4520, 20..=20, Some((5000, 5000))),
            (5045, 20..=20, Some((5000, 5045))),
            (5044, 20..=20, None),
            (5900, 900..=900, None),
            (5020, 20..=900, None),
            (5900, 20..=900, None),
        ] {
            let mut detector = ClockStepDetector::default();
            assert_eq!(detector.record_reading(Some(5000), 0..=0, 1200), None);
            assert_eq!(detector.record_reading(Some(now), monotonic_times, 1200), expected, "{now}");
        }
    }
}
