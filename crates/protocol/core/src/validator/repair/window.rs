//! The limit on a requester's outstanding shards, which follows the capacity that the slot path leaves.

use slotsim_state::Saveable;
use slotsim_types::{Config, Nanos, PayloadId};

/// The limits count shards. One above this size counts in proportion, which bounds the bytes in flight at 128 MiB.
const UNIT_BYTES: u32 = 128 << 10;
pub const MIN_WINDOW_SIZE: usize = 32;
const INITIAL_WINDOW_SIZE: usize = 128;
const MAX_WINDOW_SIZE: usize = 1024;

/// The bytes of a full window of large shards.
pub const MAX_WINDOW_BYTES: usize = MAX_WINDOW_SIZE * UNIT_BYTES as usize;

/// Returns the part of the window that a request for `payloads` occupies.
pub fn compute_cost(config: &Config, payloads: &[PayloadId]) -> usize {
    payloads.iter().map(|payload| config.get_shard_length(payload.length).div_ceil(UNIT_BYTES) as usize).sum()
}

/// How long a request took to complete.
#[derive(Clone, Copy, Saveable)]
pub struct Latency {
    pub total: Nanos,
    /// From its latest retry. Timeouts follow this, because `total` includes them: message loss would raise both in turn.
    pub last_attempt: Nanos,
}

#[derive(Saveable)]
pub struct Window {
    size: usize,
    /// The latencies of the requests that completed since the last adjustment.
    latencies: Vec<Latency>,
    /// The median of [`Latency::last_attempt`] at the last adjustment.
    attempt_latency: Nanos,
    /// The lowest median of [`Latency::total`], which estimates the latency without queueing.
    base_latency: Nanos,
}

impl Default for Window {
    fn default() -> Window {
        Window { size: INITIAL_WINDOW_SIZE, latencies: Vec::new(), attempt_latency: 0, base_latency: Nanos::MAX }
    }
}

impl Window {
    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn get_attempt_latency(&self) -> Nanos {
        self.attempt_latency
    }

    pub fn record_latency(&mut self, latency: Latency) {
        self.latencies.push(latency);
    }

    pub fn halve(&mut self) {
        self.size = (self.size / 2).max(MIN_WINDOW_SIZE);
    }

    /// Resizes the window after a round that filled it, so that a round takes `idle_duration`. Where a single
    /// request takes longer than that, queueing may add a half to its latency.
    pub fn adjust_size(&mut self, idle_duration: Nanos) {
        if self.latencies.is_empty() {
            return self.halve();
        }
        let median_index = self.latencies.len() / 2;
        let mut find_median = |get_time: fn(&Latency) -> Nanos| {
            get_time(self.latencies.select_nth_unstable_by_key(median_index, get_time).1).max(1)
        };
        let latency = find_median(|latency| latency.total);
        self.attempt_latency = find_median(|latency| latency.last_attempt);
        self.latencies.clear();
        // The smallest window causes no queueing, so it also detects that the network has become slower.
        self.base_latency = if self.size == MIN_WINDOW_SIZE { latency } else { self.base_latency.min(latency) };
        let target_latency = idle_duration.max(self.base_latency * 3 / 2);
        let size = (self.size as Nanos).saturating_mul(target_latency) / latency;
        self.size = (size as usize).clamp(self.size / 2, self.size * 2).clamp(MIN_WINDOW_SIZE, MAX_WINDOW_SIZE);
    }

    pub fn discard_latencies(&mut self) {
        self.latencies.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the size after rounds with an idle duration of 600 ns and a latency of `get_latency(size)`.
    fn get_final_size(get_latency: impl Fn(Nanos) -> Nanos) -> usize {
        let mut window = Window::default();
        for _ in 0..20 {
            let total = get_latency(window.size as Nanos);
            window.record_latency(Latency { total, last_attempt: total });
            window.adjust_size(600);
        }
        window.size
    }

    #[test]
    fn converges_to_the_capacity_of_the_idle_duration() {
        assert_eq!(get_final_size(|size| 2 * size), 300);
    }

    #[test]
    fn grows_to_the_maximum_if_latency_does_not_depend_on_size() {
        assert_eq!([300, 2000].map(|latency| get_final_size(|_| latency)), [MAX_WINDOW_SIZE; 2]);
    }
}
