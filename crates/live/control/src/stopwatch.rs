//! Measures the wall time that a loop has observed, for timeouts.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A longer gap between two readings means that the observer itself was stopped, and counts as this much.
const MAX_INTERVAL: Duration = Duration::from_millis(250);

pub struct Stopwatch {
    read_at: Instant,
    time: Duration,
}

impl Stopwatch {
    pub fn start() -> Stopwatch {
        Stopwatch { read_at: Instant::now(), time: Duration::ZERO }
    }

    pub fn read_time(&mut self) -> Duration {
        self.time += std::mem::replace(&mut self.read_at, Instant::now()).elapsed().min(MAX_INTERVAL);
        self.time
    }
}

/// A [`Stopwatch`] that a thread of its own reads, for observers that block. It stops only with the whole process.
pub struct ProcessStopwatch(Arc<Mutex<Stopwatch>>);

impl ProcessStopwatch {
    pub fn start() -> ProcessStopwatch {
        let stopwatch = Arc::new(Mutex::new(Stopwatch::start()));
        let reference = Arc::downgrade(&stopwatch);
        thread::spawn(move || {
            while let Some(stopwatch) = reference.upgrade() {
                stopwatch.lock().read_time();
                thread::sleep(MAX_INTERVAL / 4);
            }
        });
        ProcessStopwatch(stopwatch)
    }

    pub fn read_time(&self) -> Duration {
        self.0.lock().read_time()
    }
}

/// Tells for how long a value has stayed the same.
#[derive(Clone)]
pub struct ChangeTimer<T>(Option<(T, Duration)>);

impl<T> Default for ChangeTimer<T> {
    fn default() -> Self {
        ChangeTimer(None)
    }
}

impl<T: PartialEq> ChangeTimer<T> {
    /// `now` is the reading of a [`Stopwatch`].
    pub fn measure_age(&mut self, value: T, now: Duration) -> Duration {
        self.0.take_if(|(known, _)| *known != value);
        now - self.0.get_or_insert((value, now)).1
    }
}
