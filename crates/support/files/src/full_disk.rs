//! Waits for a disk that is full for a moment.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

/// An operation fails if its disk stays full for this long.
pub const FULL_DISK_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

static IS_WAIT_ENABLED: AtomicBool = AtomicBool::new(false);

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
    retry_until_timeout(timeout, operation)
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

fn retry_until_timeout<T>(timeout: Duration, mut operation: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut failure_time = None;
    loop {
        match operation() {
            Err(error) if is_disk_full(&error) && failure_time.get_or_insert_with(Instant::now).elapsed() < timeout => {
                std::thread::sleep(RETRY_INTERVAL)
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
            let result = retry_until_timeout(timeout, || errors.next().map_or(Ok(()), |error| Err(error.into())));
            assert_eq!(result.err().as_ref().and_then(Errno::from_io_error), expected);
        }
    }
}
