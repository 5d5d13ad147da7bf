//! Waits for a disk that is full for a moment.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

/// An operation fails if its disk stays full for this long.
pub const FULL_DISK_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

static IS_WAIT_ENABLED: AtomicBool = AtomicBool::new(false);
static OUTAGE: Outage = Outage(Mutex::new(None));

/// The times of the first and the latest failure since a retry last succeeded. All operations of a process share one timeout,
/// because a process that stops still writes several files.
struct Outage(Mutex<Option<(Instant, Instant)>>);

impl Outage {
    /// Returns for how long the disk has been full. A failure more than `max_gap` after the previous one begins a new outage.
    fn record_failure(&self, now: Instant, max_gap: Duration) -> Duration {
        let mut times = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let first_time = times.filter(|&(_, latest)| now - latest <= max_gap).map_or(now, |(first, _)| first);
        *times = Some((first_time, now));
        now - first_time
    }

    fn record_end(&self) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = None;
    }
}

/// Makes [`retry_while_full`] wait in this process. That suits a process whose clock waits for it.
pub fn enable_full_disk_wait() {
    IS_WAIT_ENABLED.store(true, Ordering::Relaxed);
}

/// Returns whether `error` is `ENOSPC` or `EDQUOT`.
pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Repeats the idempotent `operation` while its disk is full, after [`enable_full_disk_wait`].
///
/// An `operation` that syncs must also write the data, because a failed sync marks the unwritten pages clean.
pub fn retry_while_full<T>(operation: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let timeout = if IS_WAIT_ENABLED.load(Ordering::Relaxed) { FULL_DISK_TIMEOUT } else { Duration::ZERO };
    retry_until_timeout(&OUTAGE, timeout, operation)
}

/// Applies [`retry_while_full`] to each write, which writes nothing if it fails.
pub struct RetryingWriter<W>(pub W);

impl<W: io::Write> io::Write for RetryingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        retry_while_full(|| self.0.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        retry_while_full(|| self.0.flush())
    }
}

fn retry_until_timeout<T>(
    outage: &Outage,
    timeout: Duration,
    mut operation: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let mut has_failed = false;
    loop {
        match operation() {
            // A stopping coordinator waits up to two timeouts for its hosts before it writes the results.
            Err(error) if is_disk_full(&error) && outage.record_failure(Instant::now(), 2 * timeout) < timeout => {
                has_failed = true;
                std::thread::sleep(RETRY_INTERVAL)
            }
            Ok(value) if has_failed => {
                outage.record_end();
                return Ok(value);
            }
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::io::Errno;

    #[test]
    fn only_a_full_disk_is_retried_and_only_until_the_timeout() {
        for (timeout, errors, expected) in [
            (FULL_DISK_TIMEOUT, [Errno::NOSPC, Errno::DQUOT], None),
            (FULL_DISK_TIMEOUT, [Errno::NOSPC, Errno::IO], Some(Errno::IO)),
            (Duration::ZERO, [Errno::NOSPC, Errno::IO], Some(Errno::NOSPC)),
        ] {
            let mut errors = errors.into_iter();
            let result = retry_until_timeout(&Outage(Mutex::new(None)), timeout, || {
                errors.next().map_or(Ok(()), |error| Err(error.into()))
            });
            assert_eq!(result.err().as_ref().and_then(Errno::from_io_error), expected);
        }
    }

    #[test]
    fn operation_does_not_wait_again_for_an_outage_that_has_timed_out() {
        let (outage, start) = (Outage(Mutex::new(None)), Instant::now());
        let record_failure =
            |count: u32| outage.record_failure(start + count * FULL_DISK_TIMEOUT, 2 * FULL_DISK_TIMEOUT);
        assert_eq!([0, 1, 2, 5].map(record_failure), [0, 1, 2, 0].map(|count| count * FULL_DISK_TIMEOUT));
        outage.record_end();
        assert_eq!(record_failure(6), Duration::ZERO);
    }
}
