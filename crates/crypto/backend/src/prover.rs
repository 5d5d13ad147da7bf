//! The mock prover: it consumes CPU time and computes nothing that a proof depends on.

use slotsim_types::{Nanos, SECOND};
use std::{
    hint::black_box,
    sync::atomic::{AtomicBool, Ordering},
};

/// Hashes between two reads of the clock: about 20 microseconds, so that the system call is a small share.
const HASHES_PER_CLOCK_READ: usize = 256;

/// Hashes until the calling thread has used `cpu_time` or `is_cancelled` is set, and returns the CPU time used.
///
/// Time during which the thread is preempted or stopped does not count.
pub fn burn_cpu_time(cpu_time: Nanos, is_cancelled: &AtomicBool) -> Nanos {
    let start = get_thread_cpu_time();
    let mut digest = blake3::hash(&start.to_le_bytes());
    loop {
        let elapsed = get_thread_cpu_time() - start;
        if elapsed >= cpu_time || is_cancelled.load(Ordering::Relaxed) {
            return elapsed;
        }
        for _ in 0..HASHES_PER_CLOCK_READ {
            digest = black_box(blake3::hash(digest.as_bytes()));
        }
    }
}

/// Returns the CPU time that the calling thread has used since it started.
pub fn get_thread_cpu_time() -> Nanos {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid, writable `timespec`.
    let status = unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    assert_eq!(status, 0, "clock_gettime(CLOCK_THREAD_CPUTIME_ID) failed");
    time.tv_sec * SECOND + time.tv_nsec
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::MILLISECOND;

    #[test]
    fn advances_thread_cpu_clock_by_requested_time() {
        let start = get_thread_cpu_time();
        let used = burn_cpu_time(20 * MILLISECOND, &AtomicBool::new(false));
        assert!(used >= 20 * MILLISECOND);
        assert!(get_thread_cpu_time() - start >= used);
    }

    #[test]
    fn returns_early_when_cancelled() {
        assert!(burn_cpu_time(60 * SECOND, &AtomicBool::new(true)) < 60 * SECOND);
    }
}
