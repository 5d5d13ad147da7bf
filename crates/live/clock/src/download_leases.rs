//! The leases that limit how many nodes of a host hold the memory of downloads at one time.

use slotsim_types::{MILLISECOND, MonotonicTime, NodeId};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

pub const DOWNLOAD_LEASE_COUNT: usize = 32;
/// It exceeds every node id.
const NODE_ID_COUNT: u64 = 1 << 20;
/// A node that has been killed or stopped loses its lease after this time.
const LEASE_MILLISECONDS: u64 = 5000;
/// A node counts as waiting for this long after it has found no lease.
const WAIT_MILLISECONDS: u64 = 100;

/// It is valid if all its bytes are zero.
#[derive(Default)]
#[repr(C)]
pub struct DownloadLeases {
    /// Each is the millisecond of its expiry times [`NODE_ID_COUNT`], plus its node.
    leases: [AtomicU64; DOWNLOAD_LEASE_COUNT],
    /// The millisecond until which some node counts as waiting.
    wait_end: AtomicU64,
}

fn to_milliseconds(time: MonotonicTime) -> u64 {
    (time.as_nanos() / MILLISECOND) as u64
}

fn is_holder(lease: u64, node: NodeId) -> bool {
    lease > 0 && lease % NODE_ID_COUNT == u64::from(node.0)
}

impl DownloadLeases {
    /// Renews the lease of `node`, or takes a free one. Returns false if there is none.
    pub fn acquire_lease(&self, node: NodeId, now: MonotonicTime) -> bool {
        self.acquire_limited_lease(node, now, DOWNLOAD_LEASE_COUNT)
    }

    /// Like [`Self::acquire_lease`], if only `lease_count` leases exist. Every node must pass the same count.
    pub fn acquire_limited_lease(&self, node: NodeId, now: MonotonicTime, lease_count: usize) -> bool {
        let (now, leases) = (to_milliseconds(now), &self.leases[..lease_count]);
        let new_lease = (now + LEASE_MILLISECONDS) * NODE_ID_COUNT + u64::from(node.0);
        let has_lease = replace_lease(leases, |lease| is_holder(lease, node), new_lease)
            || replace_lease(leases, |lease| lease / NODE_ID_COUNT <= now, new_lease);
        if !has_lease {
            self.wait_end.fetch_max(now + WAIT_MILLISECONDS, SeqCst);
        }
        has_lease
    }

    pub fn release_lease(&self, node: NodeId) {
        replace_lease(&self.leases, |lease| is_holder(lease, node), 0);
    }

    pub fn has_waiting_node(&self, now: MonotonicTime) -> bool {
        to_milliseconds(now) < self.wait_end.load(SeqCst)
    }
}

/// Replaces the first of `leases` that `is_replaceable` accepts, and returns whether there was one.
fn replace_lease(leases: &[AtomicU64], is_replaceable: impl Fn(u64) -> bool, new_lease: u64) -> bool {
    let replace = |lease| is_replaceable(lease).then_some(new_lease);
    leases.iter().any(|lease| lease.fetch_update(SeqCst, SeqCst, replace).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn further_node_gets_a_lease_only_after_a_release_or_an_expiry() {
        let leases = DownloadLeases::default();
        let get_time = |milliseconds: u64| MonotonicTime::from_nanos(milliseconds as i64 * MILLISECOND);
        let count_holders = |nodes: std::ops::Range<u32>, milliseconds| {
            nodes.filter(|&node| leases.acquire_lease(NodeId(node), get_time(milliseconds))).count()
        };
        assert_eq!(count_holders(0..32, 0), DOWNLOAD_LEASE_COUNT);
        assert!(!leases.has_waiting_node(get_time(0)));
        assert_eq!(count_holders(0..100, 0), DOWNLOAD_LEASE_COUNT);
        assert_eq!([0, WAIT_MILLISECONDS].map(|time| leases.has_waiting_node(get_time(time))), [true, false]);
        leases.release_lease(NodeId(0));
        assert_eq!(count_holders(32..100, 0), 1);
        assert_eq!(count_holders(1..11, LEASE_MILLISECONDS - 1), 10);
        assert_eq!(count_holders(100..200, LEASE_MILLISECONDS), DOWNLOAD_LEASE_COUNT - 10);
    }
}
