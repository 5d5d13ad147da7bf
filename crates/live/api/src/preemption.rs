//! Takes the lease and the permit from a retrieval that makes no progress, while others wait for them.

use crate::handle::Shared;
use slotsim_types::ProtocolTime;
use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// While a download runs, timeouts, faults and addresses are checked at this interval.
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_millis(50);
/// The time without a new shard after which a retrieval is preempted, by the number of its earlier preemptions. It grows
/// because a preemption discards the shards, so slow validators would otherwise never complete the retrieval.
const STALL_TIMEOUTS: [Duration; 3] = [Duration::from_millis(500), Duration::from_secs(1), Duration::from_secs(2)];

/// Since when the faults have left fewer than W sources, on the wall clock and on the run's clock.
#[derive(Default)]
pub(crate) struct BlockTimer(Option<(Instant, ProtocolTime)>);

impl BlockTimer {
    /// Returns whether `is_blocked` has held for `timeout` on either clock.
    pub fn check_timeout(&mut self, is_blocked: bool, run_time: ProtocolTime, timeout: Duration) -> bool {
        self.0 = is_blocked.then(|| self.0.unwrap_or((Instant::now(), run_time)));
        self.0.is_some_and(|(instant, time)| {
            instant.elapsed().max(Duration::from_nanos((run_time - time).max(0) as u64)) >= timeout
        })
    }
}

fn has_enough_sources(shared: &Shared) -> bool {
    let options = &shared.options;
    options.config.can_rebuild(&(options.list_shard_sources)((options.get_time)()))
}

/// Returns once a retrieval that has received `shard_count` shards must give way to another one.
pub(crate) async fn wait_for_preemption(shared: &Shared, shard_count: &AtomicUsize, preemption_count: usize) {
    let stall_timeout = STALL_TIMEOUTS[preemption_count.min(STALL_TIMEOUTS.len() - 1)];
    let (mut previous_count, mut advanced_at) = (0, Instant::now());
    loop {
        let count = shard_count.load(Ordering::Relaxed);
        if std::mem::replace(&mut previous_count, count) != count {
            advanced_at = Instant::now();
        }
        let is_contended = shared.lease_gate.is_closing() || shared.payloads.buffers.has_restricted_waiter();
        if is_contended && (advanced_at.elapsed() >= stall_timeout || !has_enough_sources(shared)) {
            return;
        }
        sleep(REFRESH_INTERVAL).await;
    }
}

/// Returns false if the faults leave fewer than W sources for `timeout`.
pub(crate) async fn wait_for_sources(shared: &Shared, timeout: Duration) -> bool {
    let mut timer = BlockTimer::default();
    while !has_enough_sources(shared) {
        if timer.check_timeout(true, (shared.options.get_time)(), timeout) {
            return false;
        }
        sleep(REFRESH_INTERVAL).await;
    }
    true
}
