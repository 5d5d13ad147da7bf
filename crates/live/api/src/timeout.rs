//! Timeouts on the run's clock, which need not keep pace with the wall clock.

use slotsim_types::ProtocolTime;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Bounds the polling of a clock that has stopped just before a deadline.
const MIN_SLEEP: Duration = Duration::from_millis(50);
/// Bounds the wall time that one pause of the process takes from a timeout.
const MAX_SLEEP: Duration = Duration::from_secs(1);
/// A sleep that took this long included a pause. It counts with at most its requested length on the run's clock too.
const MIN_PAUSED_SLEEP: Duration = Duration::from_secs(2);

/// Returns the output of `future`, or `None` after a period of `timeout` in which `get_progress` has not changed.
///
/// A period ends when `timeout` has passed on both `get_time` and the wall clock. The run's clock waits for the nodes
/// but not for the server's thread, so one that skips idle time must not shorten it. Nor must a pause of the process.
pub(crate) async fn wait_while_progressing<T>(
    future: impl Future<Output = T>,
    timeout: Duration,
    get_time: impl Fn() -> ProtocolTime,
    get_progress: impl Fn() -> u64,
) -> Option<T> {
    let expiry = async {
        loop {
            let (progress, mut run_time) = (get_progress(), get_time());
            let (mut wall_remaining, mut run_remaining) = (timeout, timeout);
            while !wall_remaining.max(run_remaining).is_zero() {
                let interval = wall_remaining.max(run_remaining).clamp(MIN_SLEEP, MAX_SLEEP);
                let (wall_start, run_start) = (Instant::now(), run_time);
                sleep(interval).await;
                run_time = get_time().max(run_start);
                let mut run_elapsed = Duration::from_nanos(run_time.abs_diff(run_start));
                if wall_start.elapsed() >= MIN_PAUSED_SLEEP {
                    run_elapsed = run_elapsed.min(interval);
                }
                wall_remaining = wall_remaining.saturating_sub(interval);
                run_remaining = run_remaining.saturating_sub(run_elapsed);
            }
            if get_progress() == progress {
                break;
            }
        }
    };
    tokio::select! {
        biased;
        output = future => Some(output),
        () = expiry => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{Nanos, SECOND};

    /// Waits with a timeout of 10 s for a future that takes 1,000 s. Both functions take wall seconds. Returns the wall
    /// seconds until the timeout, if any.
    async fn measure_timeout(get_run_seconds: fn(u64) -> u64, get_progress: fn(u64) -> u64) -> Option<u64> {
        let start = Instant::now();
        let get_seconds = || start.elapsed().as_secs();
        let get_time = || ProtocolTime::from_nanos(get_run_seconds(get_seconds()) as Nanos * SECOND);
        let (future, timeout) = (sleep(Duration::from_secs(1000)), Duration::from_secs(10));
        wait_while_progressing(future, timeout, get_time, || get_progress(get_seconds()))
            .await
            .is_none()
            .then(get_seconds)
    }

    #[tokio::test(start_paused = true)]
    async fn expires_once_the_timeout_has_passed_on_both_clocks() {
        assert_eq!(measure_timeout(|seconds| seconds, |_| 0).await, Some(10));
        assert_eq!(measure_timeout(|seconds| seconds / 20, |_| 0).await, Some(200));
        assert_eq!(measure_timeout(|seconds| seconds * 20, |_| 0).await, Some(10));
        assert_eq!(measure_timeout(|seconds| seconds.saturating_sub(300), |_| 0).await, Some(310));
        assert_eq!(measure_timeout(|seconds| seconds.min(9), |_| 0).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn pause_of_the_process_does_not_use_up_the_timeout() {
        // The process is paused from 2 s to 402 s of wall time.
        for (clock_divisor, expected_seconds) in [(1, 409), (20, 580)] {
            let start = Instant::now();
            let get_time = || ProtocolTime::from_nanos(start.elapsed().as_nanos() as Nanos / clock_divisor);
            let expiry = wait_while_progressing(std::future::pending::<()>(), Duration::from_secs(10), get_time, || 0);
            tokio::join!(expiry, async {
                sleep(Duration::from_millis(2100)).await;
                tokio::time::advance(Duration::from_secs(400)).await;
            });
            assert_eq!(start.elapsed().as_secs(), expected_seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn expires_only_after_a_period_without_progress() {
        assert_eq!(measure_timeout(|seconds| seconds, |seconds| seconds.min(45)).await, Some(60));
        assert_eq!(measure_timeout(|seconds| seconds, |seconds| seconds / 9).await, None);
    }
}
