//! Ends a coordinator whose own disk hangs. No blocked system call can be cancelled, so it cannot stop in order.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use slotsim_control::stopwatch::Stopwatch;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Dropping it cancels the timer.
pub struct ExitTimer(Sender<Duration>);

impl ExitTimer {
    /// Calls `on_timeout` on another thread after `timeout`. Time in which the process is stopped does not count.
    pub fn start(mut timeout: Duration, on_timeout: impl FnOnce() + Send + 'static) -> ExitTimer {
        let (sender, timeouts) = mpsc::channel();
        thread::spawn(move || {
            let mut stopwatch = Stopwatch::start();
            while stopwatch.read_time() < timeout {
                match timeouts.recv_timeout(POLL_INTERVAL) {
                    Ok(next_timeout) => (timeout, stopwatch) = (next_timeout, Stopwatch::start()),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
            on_timeout();
        });
        ExitTimer(sender)
    }

    pub fn reset_timeout(&self, timeout: Duration) {
        // It fails only once the timer has fired.
        let _ = self.0.send(timeout);
    }
}

/// Runs `task` on another thread, and returns once it has ended or panicked, or after `timeout`.
pub fn run_with_timeout(timeout: Duration, task: impl FnOnce() + Send + 'static) {
    let (sender, completion) = mpsc::channel();
    thread::spawn(move || {
        task();
        sender.send(())
    });
    let _ = completion.recv_timeout(timeout);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fires_after_the_latest_timeout_unless_it_is_dropped() {
        for is_dropped in [false, true] {
            let (sender, receiver) = mpsc::channel();
            let timer = ExitTimer::start(Duration::MAX, move || sender.send(()).unwrap());
            match is_dropped {
                true => drop(timer),
                false => timer.reset_timeout(Duration::from_millis(1)),
            }
            assert_eq!(receiver.recv().is_err(), is_dropped);
        }
    }

    #[test]
    fn blocked_task_does_not_block_its_caller() {
        let (sender, receiver) = mpsc::sync_channel(0);
        run_with_timeout(Duration::from_millis(1), move || sender.send("message").unwrap());
        assert_eq!(receiver.recv(), Ok("message"));
    }
}
