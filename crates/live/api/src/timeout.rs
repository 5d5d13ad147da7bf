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
/// The wall time for which the run's clock may wait, unless the timeout is longer. A failover should end within it.
const MAX_CLOCK_WAIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Expiry {
    /// The timeout has passed on both clocks.
    Timeout,
    /// The run's clock has not advanced for this much wall time.
    ClockWait(Duration),
}

/// Returns the output of `future`, or an error after a period of `timeout` in which `get_progress` has not changed.
///
/// A period ends when `timeout` has passed on both `get_time` and the wall clock. The run's clock waits for the nodes
/// but not for the server's thread, so one that skips idle time must not shorten it. Nor must a pause of the process.
/// A period also ends once the run's clock has waited for [`MAX_CLOCK_WAIT`], because that clock may never advance again.
/// A wait of `timeout` suffices while `is_time_current` is false.
pub(crate) async fn wait_while_progressing<T>(
    future: impl Future<Output = T>,
    timeout: Duration,
    get_time: impl Fn() -> ProtocolTime,
    is_time_current: impl Fn() -> bool,
    get_progress: impl Fn() -> u64,
) -> Result<T, Expiry> {
    let get_max_clock_wait = || if is_time_current() { MAX_CLOCK_WAIT.max(timeout) } else { timeout };
    let expiry = async {
        loop {
            let (progress, mut run_time) = (get_progress(), get_time());
            let (mut wall_remaining, mut run_remaining, mut clock_wait) = (timeout, timeout, Duration::ZERO);
            while !wall_remaining.max(run_remaining).is_zero() && clock_wait < get_max_clock_wait() {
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
                clock_wait = if run_elapsed.is_zero() { clock_wait + interval } else { Duration::ZERO };
            }
            if get_progress() == progress {
                break if run_remaining.is_zero() { Expiry::Timeout } else { Expiry::ClockWait(clock_wait) };
            }
        }
    };
    tokio::select! {
        biased;
        output = future => Ok(output),
        expiry = expiry => Err(expiry),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{Nanos, SECOND};

    /// Waits with a timeout of 10 s for a future that takes 1,000 s. Both functions take wall seconds. Returns the wall
    /// seconds until the expiry, if any.
    async fn measure_expiry(get_run_seconds: fn(u64) -> u64, get_progress: fn(u64) -> u64) -> Option<(u64, Expiry)> {
        let start = Instant::now();
        let get_seconds = || start.elapsed().as_secs();
        let get_time = || ProtocolTime::from_nanos(get_run_seconds(get_seconds()) as Nanos * SECOND);
        let (future, timeout) = (sleep(Duration::from_secs(1000)), Duration::from_secs(10));
        let result = wait_while_progressing(future, timeout, get_time, || true, || get_progress(get_seconds())).await;
        result.err().map(|expiry| (get_seconds(), expiry))
    }

    async fn measure_timeout(get_run_seconds: fn(u64) -> u64, get_progress: fn(u64) -> u64) -> Option<u64> {
        let (seconds, expiry) = measure_expiry(get_run_seconds, get_progress).await?;
        assert_eq!(expiry, Expiry::Timeout);
        Some(seconds)
    }

    #[tokio::test(start_paused = true)]
    async fn expires_once_the_timeout_has_passed_on_both_clocks() {
        assert_eq!(measure_timeout(|seconds| seconds, |_| 0).await, Some(10));
        assert_eq!(measure_timeout(|seconds| seconds / 20, |_| 0).await, Some(200));
        assert_eq!(measure_timeout(|seconds| seconds * 20, |_| 0).await, Some(10));
        assert_eq!(measure_timeout(|seconds| seconds.saturating_sub(59), |_| 0).await, Some(69));
        assert_eq!(measure_timeout(|seconds| seconds / 59, |_| 0).await, Some(590));
    }

    #[tokio::test(start_paused = true)]
    async fn expires_once_the_run_clock_has_waited_for_a_minute_without_progress() {
        let expiry = Expiry::ClockWait(Duration::from_secs(60));
        assert_eq!(measure_expiry(|seconds| seconds.saturating_sub(300), |_| 0).await, Some((60, expiry)));
        assert_eq!(measure_expiry(|seconds| seconds.min(9), |_| 0).await, Some((69, expiry)));
        assert_eq!(measure_expiry(|_| 0, |seconds| seconds.min(100)).await, Some((180, expiry)));
    }

    #[tokio::test(start_paused = true)]
    async fn wall_clock_suffices_while_the_run_clock_waits_and_is_not_current() {
        let (start, timeout) = (Instant::now(), Duration::from_secs(10));
        let result =
            wait_while_progressing(std::future::pending::<()>(), timeout, || ProtocolTime::ZERO, || false, || 0).await;
        assert_eq!((result, start.elapsed()), (Err(Expiry::ClockWait(timeout)), timeout));
    }

    #[tokio::test(start_paused = true)]
    async fn pause_of_the_process_does_not_use_up_the_timeout() {
        // The process is paused from 2 s to 402 s of wall time.
        for (clock_divisor, expected_seconds) in [(1, 409), (20, 580)] {
            let start = Instant::now();
            let get_time = || ProtocolTime::from_nanos(start.elapsed().as_nanos() as Nanos / clock_divisor);
            let expiry =
                wait_while_progressing(std::future::pending::<()>(), Duration::from_secs(10), get_time, || true, || 0);
            let (result, ()) = tokio::join!(expiry, async {
                sleep(Duration::from_millis(2100)).await;
                tokio::time::advance(Duration::from_secs(400)).await;
            });
            assert_eq!((result, start.elapsed().as_secs()), (Err(Expiry::Timeout), expected_seconds));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn expires_only_after_a_period_without_progress() {
        assert_eq!(measure_timeout(|seconds| seconds, |seconds| seconds.min(45)).await, Some(60));
        assert_eq!(measure_timeout(|seconds| seconds, |seconds| seconds / 9).await, None);
    }
}
