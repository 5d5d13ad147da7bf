//! Lets a node hold the memory of downloads only while it has one of its host's leases.

use crate::payload_cache::PayloadCache;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, OwnedRwLockWriteGuard, RwLock, RwLockReadGuard},
    time::sleep,
};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// One node's claim on a lease of its host.
pub trait DownloadLease: Send + Sync {
    /// Takes or renews the lease. If that fails, the node counts as waiting for several poll intervals.
    fn acquire(&self) -> bool;
    /// Also returns the freed memory to the system.
    fn release(&self);
    fn has_waiting_node(&self) -> bool;
}

#[derive(Default)]
pub(crate) struct LeaseGate {
    /// Each retrieval holds it for reading. It is locked for writing while the node has no lease.
    lock: Arc<RwLock<()>>,
    request: Notify,
    /// Each retrieval that waits for the lease holds a clone.
    waiter_token: Arc<()>,
}

impl LeaseGate {
    /// Must precede the first retrieval.
    pub fn close_gate(&self) -> OwnedRwLockWriteGuard<()> {
        self.lock.clone().try_write_owned().expect("no retrieval has started")
    }

    /// The node keeps its lease until the result is dropped.
    pub async fn wait_for_lease(&self) -> RwLockReadGuard<'_, ()> {
        let _token = self.waiter_token.clone();
        self.request.notify_one();
        self.lock.read().await
    }

    /// Returns whether the node waits for the end of its retrievals to release its lease. The caller must hold the lease.
    pub fn is_closing(&self) -> bool {
        self.lock.try_read().is_err()
    }
}

/// Opens `gate`, which `guard` keeps closed, while the node has `lease`.
///
/// The node keeps the lease until it holds no payload in memory. If another node waits, it waits until the retrievals that
/// have begun end or are [preempted](crate::preemption), and moves the payloads of its unfinished responses to files.
pub(crate) async fn manage_lease(
    gate: &LeaseGate,
    mut guard: OwnedRwLockWriteGuard<()>,
    lease: &dyn DownloadLease,
    payloads: &PayloadCache,
) {
    loop {
        while Arc::strong_count(&gate.waiter_token) == 1 {
            gate.request.notified().await;
        }
        if !lease.acquire() {
            sleep(POLL_INTERVAL).await;
            continue;
        }
        drop(guard);
        let use_lease = async {
            let is_idle = || payloads.buffers.count_buffers()[0] == 0 && gate.lock.try_write().is_ok();
            while !is_idle() && !lease.has_waiting_node() {
                sleep(POLL_INTERVAL).await;
            }
            let guard = gate.lock.clone().write_owned().await;
            // The responses advance first, because a payload that no file can take is retrieved again.
            sleep(POLL_INTERVAL).await;
            payloads.evict_cached();
            payloads.buffers.move_buffers_to_files().await;
            guard
        };
        guard = tokio::select! {
            guard = use_lease => guard,
            guard = renew_lease(lease) => guard,
        };
        lease.release();
        if lease.has_waiting_node() {
            // That node polls first.
            sleep(2 * POLL_INTERVAL).await;
        }
    }
}

/// Never returns.
async fn renew_lease<T>(lease: &dyn DownloadLease) -> T {
    loop {
        sleep(POLL_INTERVAL).await;
        // After an expiry the failure counts as a wait, which makes this node free its memory too.
        lease.acquire();
    }
}
