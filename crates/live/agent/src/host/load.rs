//! Measures for how much of the wall time a host has work, from which the coordinator finds slow hosts.

use std::time::{Duration, Instant};

#[derive(Default)]
pub struct LoadMeter {
    /// The time of the last sample, and whether the host was busy then.
    last_sample: Option<(Instant, bool)>,
    busy_duration: Duration,
    total_duration: Duration,
}

impl LoadMeter {
    /// A sample that is more than `interval` late shows that the process got no core, which counts as busy.
    pub fn add_sample(&mut self, now: Instant, is_busy: bool, interval: Duration) {
        if let Some((sampled_at, was_busy)) = self.last_sample.replace((now, is_busy)) {
            let duration = now - sampled_at;
            self.busy_duration += if was_busy { duration } else { duration.saturating_sub(interval) };
            self.total_duration += duration;
        }
    }

    /// Returns the busy fraction of the time since the previous call.
    pub fn take_busy_share(&mut self) -> Option<f32> {
        let [busy_duration, total_duration] = [&mut self.busy_duration, &mut self.total_duration].map(std::mem::take);
        (!total_duration.is_zero()).then(|| busy_duration.div_duration_f32(total_duration))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_and_late_samples_count_as_busy() {
        let (mut meter, start) = (LoadMeter::default(), Instant::now());
        for (milliseconds, is_busy) in [(0, true), (20, false), (40, false), (100, false), (120, true)] {
            meter.add_sample(start + Duration::from_millis(milliseconds), is_busy, Duration::from_millis(20));
        }
        assert_eq!([meter.take_busy_share(), meter.take_busy_share()], [Some(0.5), None]);
    }
}
