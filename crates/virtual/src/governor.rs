//! Adapts the number of worker threads to the cores that other programs leave free.
//!
//! Every round waits for the slowest worker, so a single descheduled one makes a run many times slower than one
//! thread would be. The results do not depend on the thread count.

use cpu_time::ThreadTime;
use std::time::{Duration, Instant};

/// A worker that gets less than `MIN_CPU_SHARE` of a core for `SAMPLE_DURATION` ends the period.
const MIN_CPU_SHARE: f64 = 0.7;
const SAMPLE_DURATION: Duration = Duration::from_millis(60);

/// More threads are tried again after a time that doubles, within these bounds, with each try that fails.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(3200);

/// Halves the thread count after a period with contention, and doubles it after one without.
pub struct ThreadGovernor {
    thread_count: usize,
    max_thread_count: usize,
    retry_interval: Duration,
}

impl ThreadGovernor {
    pub fn new(max_thread_count: usize) -> ThreadGovernor {
        ThreadGovernor { thread_count: max_thread_count, max_thread_count, retry_interval: MIN_RETRY_INTERVAL }
    }

    pub fn get_thread_count(&self) -> usize {
        self.thread_count
    }

    /// Returns the monitor of the calling thread for the current period.
    pub fn create_monitor(&self) -> ContentionMonitor {
        let now = Instant::now();
        ContentionMonitor {
            is_contended: false,
            is_only_worker: self.thread_count == 1,
            retry_at: (self.thread_count < self.max_thread_count).then(|| now + self.retry_interval),
            sample_start: now,
            cpu_clock: ThreadTime::now(),
            blocked_time: Duration::ZERO,
        }
    }

    pub fn finish_period(&mut self, was_contended: bool, duration: Duration) {
        let has_failed_quickly = was_contended && duration < 4 * SAMPLE_DURATION;
        let retry_interval = if has_failed_quickly { self.retry_interval * 2 } else { self.retry_interval * 3 / 4 };
        self.retry_interval = retry_interval.clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
        let thread_count = if was_contended { self.thread_count / 2 } else { self.thread_count * 2 };
        self.thread_count = thread_count.clamp(1, self.max_thread_count);
    }
}

/// Measures the share of a core that one worker gets.
pub struct ContentionMonitor {
    pub is_contended: bool,
    is_only_worker: bool,
    retry_at: Option<Instant>,
    sample_start: Instant,
    cpu_clock: ThreadTime,
    blocked_time: Duration,
}

impl ContentionMonitor {
    /// Returns whether the thread count should change.
    pub fn poll_period_end(&mut self) -> bool {
        let now = Instant::now();
        let elapsed = now - self.sample_start;
        if elapsed >= SAMPLE_DURATION {
            let cpu_share = (self.cpu_clock.elapsed() + self.blocked_time).div_duration_f64(elapsed);
            self.is_contended = cpu_share < MIN_CPU_SHARE && !self.is_only_worker;
            (self.sample_start, self.cpu_clock, self.blocked_time) = (now, ThreadTime::now(), Duration::ZERO);
        }
        self.is_contended || self.retry_at.is_some_and(|retry_at| now >= retry_at)
    }

    /// Runs `operation`, during which the thread needs no core.
    pub fn run_blocking<T>(&mut self, operation: impl FnOnce() -> T) -> T {
        let started_at = Instant::now();
        let result = operation();
        self.blocked_time += started_at.elapsed();
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sheds_threads_under_contention_and_regains_them() {
        let mut governor = ThreadGovernor::new(6);
        let thread_counts = [true, true, true, false, false, false].map(|was_contended| {
            governor.finish_period(was_contended, SAMPLE_DURATION);
            governor.get_thread_count()
        });
        assert_eq!(thread_counts, [3, 1, 1, 2, 4, 6]);
        assert!(governor.retry_interval > MIN_RETRY_INTERVAL);
    }

    #[test]
    fn monitor_reports_a_thread_that_does_not_run() {
        let mut monitor = ThreadGovernor::new(2).create_monitor();
        std::thread::sleep(2 * SAMPLE_DURATION);
        assert!(monitor.poll_period_end() && monitor.is_contended);
    }
}
