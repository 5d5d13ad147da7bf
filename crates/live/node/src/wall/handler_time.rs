//! Measures the CPU time of the node's handlers with few reads of the thread's CPU clock, which is a system call.

use slotsim_types::{MILLISECOND, Nanos};

/// A handler that returns within this time is taken not to have been preempted.
const MAX_UNMEASURED_DURATION: Nanos = MILLISECOND / 20;

#[derive(Default)]
pub struct HandlerStopwatch {
    /// The thread's CPU time after the previous handler, while the thread has done little else since.
    cpu_time: Option<Nanos>,
}

impl HandlerStopwatch {
    /// Must precede each handler.
    pub fn start_handler(&mut self, get_cpu_time: impl FnOnce() -> Nanos) {
        self.cpu_time.get_or_insert_with(get_cpu_time);
    }

    /// Returns the CPU time of a handler that returned after `duration`.
    pub fn finish_handler(&mut self, duration: Nanos, get_cpu_time: impl FnOnce() -> Nanos) -> Nanos {
        let start = self.cpu_time.expect("`start_handler` was called");
        let end = if duration <= MAX_UNMEASURED_DURATION { start + duration.max(0) } else { get_cpu_time() };
        self.cpu_time = Some(end);
        (end - start).min(duration).max(0)
    }

    /// Must follow a batch of handlers, after which the loop does other work or moves to another thread.
    pub fn finish_batch(&mut self) {
        self.cpu_time = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn excludes_preemption_and_reads_no_clock_for_short_handlers() {
        let mut stopwatch = HandlerStopwatch::default();
        stopwatch.start_handler(|| 1_000_000);
        assert_eq!(stopwatch.finish_handler(10_000, || unreachable!()), 10_000);
        stopwatch.start_handler(|| unreachable!());
        assert_eq!(stopwatch.finish_handler(30 * MILLISECOND, || 1_310_000), 300_000);
        stopwatch.finish_batch();
        stopwatch.start_handler(|| 5_000_000);
        assert_eq!(stopwatch.finish_handler(MILLISECOND, || 5_900_000), 900_000);
    }
}
